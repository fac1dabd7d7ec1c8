//! Runs the binary against real clusters. The tests assert on counts, never on speed.

use std::io::{BufRead, BufReader};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Command, Output, Stdio};
use std::time::{Duration, Instant, SystemTime};

use freshledger_client::{Client, ClientConfig, ClientOptions, save_cursor};
use freshledger_cluster::{InitOptions, TemporaryCluster};
use rustix::process::{Pid, Signal, kill_process_group};
use serde_json::Value;
use tempfile::TempDir;

const PROGRAM: &str = env!("CARGO_BIN_EXE_freshledger-bench");
const SMALL_RUN: &str = "--records 5000 --warmup 0s --timeout 120s --processes 2";

/// Builds a command whose working and temporary directory is `directory`.
fn build_command(directory: &TempDir, arguments: &str) -> Command {
    let mut command = Command::new(PROGRAM);
    command
        .args(arguments.split_whitespace())
        .env("TMPDIR", directory.path())
        .current_dir(directory);
    command.stdout(Stdio::piped()).stderr(Stdio::piped());
    command
}

fn parse_report(output: Output) -> Value {
    let [stdout, stderr] =
        [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
    assert!(output.status.success(), "{stdout}\n{stderr}");
    serde_json::from_str(&stdout).unwrap()
}

fn get_error(directory: &TempDir, arguments: &str) -> String {
    let output = build_command(directory, arguments).output().unwrap();
    assert_eq!(output.status.code(), Some(2), "{arguments}: {output:?}");
    String::from_utf8(output.stderr).unwrap()
}

/// Counts the files in `directory` and the processes whose command line names it.
fn count_remaining_resources(directory: &Path) -> usize {
    let command_lines = std::fs::read_dir("/proc")
        .unwrap()
        .filter_map(|entry| std::fs::read_to_string(entry.ok()?.path().join("cmdline")).ok());
    let process_count =
        command_lines.filter(|line| line.contains(directory.to_str().unwrap())).count();
    process_count + std::fs::read_dir(directory).unwrap().count()
}

/// Runs a benchmark on its own cluster, and checks that it leaves nothing behind.
fn run_local(arguments: &str) -> Value {
    let directory = TempDir::new().unwrap();
    let arguments = format!("{arguments} {SMALL_RUN} --shards 4 --json");
    let report = parse_report(build_command(&directory, &arguments).output().unwrap());
    assert_eq!(count_remaining_resources(directory.path()), 0);
    report
}

fn assert_all_completed(figures: &Value, expected_count: u64) {
    let counts =
        ["completed_count", "failed_count", "wrong_count"].map(|field| figures[field].as_u64());
    assert_eq!(counts, [Some(expected_count), Some(0), Some(0)], "{figures}");
}

#[test]
fn herd_becomes_ready_with_a_zone_down() {
    let report = run_local(
        "herd --nodes 10 --clients 21 --arrival-window 2s --write-rate 100 --group-share 0.3",
    );
    assert_all_completed(&report, 21);
    // Writes continue past the 2 s until the last client is ready.
    let writes = &report["background_writes"];
    assert_all_completed(writes, writes["completed_count"].as_u64().unwrap().max(200));
    assert_eq!(report["client_count"], 21);
    assert!(
        report["scraped_node_count"].as_u64().unwrap() <= 7,
        "the 3 nodes of a zone are silent"
    );
    for field in [
        "operations_per_second",
        "p50_ms",
        "p99_ms",
        "max_ms",
        "client_cpu_seconds",
        "response_bytes",
    ] {
        assert!(report[field].as_f64().unwrap() > 0.0, "{field}");
    }
    for field in ["server_cpu_seconds", "round_count", "signature_count", "node_memory_bytes_max"] {
        assert!(report[field].as_f64().unwrap() > 0.0, "{field}");
    }
    assert!(report["writes_per_second"].is_number());
    assert_call_types_account_for_the_herd(&report);
    assert_time_table_covers_the_herd(&report);
}

/// `report` is that of 21 clients on 7 live nodes.
fn assert_time_table_covers_the_herd(report: &Value) {
    let floor = &report["floor"];
    assert_eq!([&floor["completed_count"], &floor["failed_fleet_call_count"]], [21, 0], "{floor}");
    let [floor_bytes, real_bytes] = [floor, &report["call_types"]["restore"]["all"]]
        .map(|figures| figures["response_bytes_per_call"].as_f64().unwrap());
    assert!((1.0..real_bytes).contains(&floor_bytes), "{floor_bytes}, {real_bytes}");
    for phase in report["restores"]["durations"].as_array().unwrap() {
        assert_eq!(phase["completed_count"], 21);
    }
    let host_counts = ["node_hosts", "part_hosts"].map(|it| report[it].as_object().unwrap().len());
    assert_eq!(host_counts, [7, 1]);
}

/// `report` is that of 21 clients on two cells, beside writes.
fn assert_call_types_account_for_the_herd(report: &Value) {
    let restores = &report["call_types"]["restore"];
    let get_number = |value: &Value| value.as_f64().unwrap();
    let sum_nodes = |nodes: &Value, get_figure: &dyn Fn(&Value) -> f64| -> f64 {
        nodes.as_object().unwrap().values().map(get_figure).sum()
    };
    let count_calls = |figures: &Value| get_number(&figures["completed_count"]);
    let count_requests =
        |figures: &Value| count_calls(figures) * get_number(&figures["requests_per_call"]);
    assert_eq!(sum_nodes(&restores["by_initial_node"], &count_calls), 2.0 * 21.0);
    let request_count = count_requests(&restores["all"]).round();
    assert_eq!(sum_nodes(&restores["by_serving_node"], &count_requests).round(), request_count);
    assert!(request_count >= 2.0 * 21.0 + get_number(&report["follow_up_count"]));
    let byte_count = 21.0 * get_number(&restores["all"]["response_bytes_per_call"]);
    assert!((1.0..=get_number(&report["response_bytes"]) + 1.0).contains(&byte_count));
    // Each restore has group checks, whose reads follow a frame of its first requests.
    assert_eq!(sum_nodes(&restores["all"]["trip_counts"], &get_number), 21.0);
    assert!(restores["all"]["trip_counts"]["1"].is_null());
    assert_eq!(
        count_calls(&report["call_types"]["write"]["all"]),
        count_calls(&report["background_writes"])
    );
    let count_samples = |node: &Value| {
        node["histograms"]["request_seconds/restore"]["count"].as_f64().unwrap_or(0.0)
    };
    assert!(sum_nodes(&report["nodes"], &count_samples) > 0.0);
}

#[test]
fn fleet_checks_and_writes_beside_a_herd_while_all_nodes_restart() {
    let report = run_local(
        "herd --nodes 5 --clients 4 --arrival-window 1s --fleet-clients 30 --check-rate 1000 \
         --write-rate 100 --fault cluster-restart@300ms",
    );
    assert_all_completed(&report, 4);
    let checks = &report["background_checks"];
    assert_all_completed(checks, checks["completed_count"].as_u64().unwrap().max(100));
    assert!(checks["worst_second_p99_ms"].as_f64().unwrap() > 0.0);
    assert!(report["fleet_traffic"]["connection_count"].as_u64().unwrap() >= 20);
}

#[test]
fn checks_stay_right_while_disks_are_replaced() {
    for fault in ["zone-rollback@200ms", "node-rebuild@200ms --cold-cache"] {
        let report = run_local(&format!(
            "checks --rate 800 --batch 8 --duration 1s --write-rate 200 --fault {fault}"
        ));
        assert_all_completed(&report, 100);
        assert_all_completed(&report["background_writes"], 200);
    }
}

#[test]
fn repeats_report_the_median_and_the_worst_run() {
    let report = run_local("writes --concurrency 8 --duration 500ms --repeats 3");
    let get_rate = |run: &Value| run["operations_per_second"].as_f64().unwrap();
    let mut rates: Vec<_> = report["runs"].as_array().unwrap().iter().map(get_rate).collect();
    rates.sort_by(f64::total_cmp);
    assert_eq!([get_rate(&report["worst"]), get_rate(&report)], rates[..2]);
    assert_eq!([&report["failed_count"], &report["wrong_count"]], [0, 0]);
}

fn start_cluster() -> TemporaryCluster {
    let options = InitOptions { shard_count: 4, ..InitOptions::default() };
    TemporaryCluster::start(PROGRAM, options).unwrap()
}

#[test]
fn running_cluster_is_loaded_once() {
    let (cluster, directory) = (start_cluster(), TempDir::new().unwrap());
    let arguments = format!(
        "herd --config {} {SMALL_RUN} --clients 3 --arrival-window 0s --write-rate 0 --json",
        cluster.client_config_path().display()
    );
    for expects_load in [true, false] {
        let output = build_command(&directory, &arguments).output().unwrap();
        assert_eq!(String::from_utf8_lossy(&output.stderr).contains("loading"), expects_load);
        assert_all_completed(&parse_report(output), 3);
    }
}

#[test]
fn folders_load_in_parts_and_decide_checks() {
    let (cluster, directory) = (start_cluster(), TempDir::new().unwrap());
    let config = format!("--config {} --json", cluster.client_config_path().display());
    for part in ["1/2", "0/2"] {
        let arguments = format!("load {config} --records 5000 --folder-share 0.5 --part {part}");
        parse_report(build_command(&directory, &arguments).output().unwrap());
    }
    let herd = format!("herd {config} {SMALL_RUN} --clients 3 --arrival-window 0s --write-rate 50");
    let output = build_command(&directory, &format!("{herd} --folder-share 0.5")).output();
    assert_all_completed(&parse_report(output.unwrap()), 3);
    for folder_share in [0.0, 0.4] {
        let error = get_error(&directory, &format!("{herd} --folder-share {folder_share}"));
        assert!(error.contains("does not hold this data set"), "{error}");
    }
}

#[test]
fn hierarchy_loads_in_parts_and_decides_checks_beside_moves_and_group_changes() {
    let (cluster, directory) = (start_cluster(), TempDir::new().unwrap());
    let config = format!("--config {} --json", cluster.client_config_path().display());
    let dataset = "--dataset hierarchy";
    for part in ["1/2", "0/2"] {
        let arguments = format!("load {config} --records 5000 {dataset} --part {part}");
        parse_report(build_command(&directory, &arguments).output().unwrap());
    }
    let load =
        "--clients 3 --arrival-window 1s --write-rate 200 --check-rate 500 --probe-share 0.3";
    let output =
        build_command(&directory, &format!("herd {config} {SMALL_RUN} {dataset} {load}")).output();
    assert_all_completed(&parse_report(output.unwrap()), 3);
}

#[test]
fn built_nodes_serve_the_data_set() {
    let options = InitOptions { shard_count: 2, ..InitOptions::default() };
    let (cluster, directory) =
        (TemporaryCluster::create(PROGRAM, options).unwrap(), TempDir::new().unwrap());
    let dataset = "--records 40000 --dataset hierarchy";
    for node in cluster.list_node_ids().unwrap() {
        let path = cluster.node_directory(node).join("node.toml");
        let logs =
            if node.0 % 2 == 0 { format!("--log-directory logs/{node}") } else { String::new() };
        let arguments = format!("build --node-config {} {dataset} {logs} --json", path.display());
        let report = parse_report(build_command(&directory, &arguments).output().unwrap());
        assert!(report["record_count"].as_u64().unwrap() > 30_000, "{report}");
        assert!(get_error(&directory, &arguments).contains("has run or been built"));
    }
    cluster.start_stopped_nodes().unwrap();
    let config = format!("--config {} --json", cluster.client_config_path().display());
    let load =
        "--clients 3 --arrival-window 1s --write-rate 200 --check-rate 500 --probe-share 0.3";
    let arguments =
        format!("herd {config} {dataset} {load} --warmup 0s --timeout 120s --processes 2");
    let output = build_command(&directory, &arguments).output().unwrap();
    assert!(!String::from_utf8_lossy(&output.stderr).contains("loading"));
    assert_all_completed(&parse_report(output), 3);
}

#[test]
fn parts_load_run_and_merge() {
    let cluster = start_cluster();
    let directory = TempDir::new().unwrap();
    let config = format!("--config {}", cluster.client_config_path().display());
    let start_at = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + 120;
    let part_options = format!("--part 0/2 --start-at {start_at} --output 0.json");
    assert!(
        get_error(&directory, &format!("checks {config} {SMALL_RUN} {part_options}"))
            .contains("does not hold this data set")
    );
    for part in ["0/2", "1/2", "1/2"] {
        let arguments = format!("load {config} --records 5000 --part {part} --json");
        let report = parse_report(build_command(&directory, &arguments).output().unwrap());
        assert!(report["record_count"].as_u64().unwrap() > 1_000);
    }
    let start_at = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + 15;
    let processes = [0, 1].map(|index| {
        let arguments = format!(
            "herd {config} {SMALL_RUN} --clients 9 --arrival-window 0s --write-rate 0 --json \
             --part {index}/2 --start-at {start_at} --output {index}.json"
        );
        build_command(&directory, &arguments).spawn().unwrap()
    });
    for (process, expected_count) in processes.into_iter().zip([5, 4]) {
        assert_all_completed(&parse_report(process.wait_with_output().unwrap()), expected_count);
    }
    let merged =
        parse_report(build_command(&directory, "merge 1.json 0.json --json").output().unwrap());
    assert_all_completed(&merged, 9);
    assert_eq!(merged["missing_parts"], serde_json::json!([]));
    assert!(get_error(&directory, "merge 0.json 0.json").contains("every part exactly once"));
    std::fs::write(directory.path().join("1.json"), "").unwrap();
    for files in ["0.json", "0.json 1.json"] {
        let output = build_command(&directory, &format!("merge {files} --json")).output().unwrap();
        assert_eq!(output.status.code(), Some(2), "{output:?}");
        let report: Value = serde_json::from_slice(&output.stdout).unwrap();
        assert_all_completed(&report, 5);
        assert_eq!(report["missing_parts"], serde_json::json!(["part 1/2"]));
        assert!(report["last_ready_ms"].is_null());
    }
}

#[test]
fn missing_peer_program_is_named() {
    let directory = TempDir::new().unwrap();
    let mut command = build_command(&directory, "checks --peer etcd --rate 400 --duration 1s");
    let output = command.env("PATH", directory.path()).output().unwrap();
    assert!(!output.status.success());
    assert!(String::from_utf8_lossy(&output.stderr).contains("needs `etcd` on PATH"), "{output:?}");
}

#[test]
#[ignore = "needs etcd on PATH"]
fn peer_runs_the_same_calls() {
    let arguments = "checks --peer etcd --rate 400 --batch 4 --duration 1s --write-rate 200";
    let report = run_local(arguments);
    assert!(report["peer"]["system"].as_str().unwrap().starts_with("etcd 3."));
    for figures in [&report, &report["peer"]] {
        assert_all_completed(figures, 100);
        assert_all_completed(&figures["background_writes"], 200);
    }
}

#[test]
fn kill_removes_processes_and_files() {
    let directory = TempDir::new().unwrap();
    let arguments =
        format!("checks {SMALL_RUN} --shards 4 --rate 10 --duration 5m --fault zone-down");
    let mut process = build_command(&directory, &arguments).process_group(0).spawn().unwrap();
    let mut lines = BufReader::new(process.stderr.take().unwrap()).lines();
    assert!(lines.any(|line| line.unwrap().contains("measuring")));
    assert!(count_remaining_resources(directory.path()) > 5);
    // SIGINT would be ignored if the tests run as a background job of a shell script.
    kill_process_group(Pid::from_child(&process), Signal::KILL).unwrap();
    process.wait().unwrap();
    let deadline = Instant::now() + Duration::from_secs(60);
    while count_remaining_resources(directory.path()) > 0 {
        assert!(Instant::now() < deadline, "processes or files remain after 60 s");
        std::thread::sleep(Duration::from_millis(20));
    }
}

#[test]
fn invalid_options_are_named() {
    let directory = TempDir::new().unwrap();
    for (arguments, expected) in [
        ("herd --clients 0", "--clients"),
        ("herd --nodes 7", "7 is not a multiple of 5"),
        ("herd --part 0/2", "--start-at"),
        ("herd --config absent.toml --start-at 5", "--start-at"),
        ("herd --config absent.toml --fault node-kill", "cannot be used with"),
        ("herd --config absent.toml", "absent.toml"),
        ("herd --peer etcd --fault node-rebuild", "cannot rejoin"),
        ("checks --zipf nan", "--zipf"),
        ("checks --fault flood", "zone-down"),
        ("checks --fault node-kill@11s", "not within the measured time"),
        ("checks --node-setting storage.cache", "--node-setting"),
        ("writes --write-rate 5", "--write-rate"),
        ("merge absent.json", "absent.json"),
    ] {
        let error = get_error(&directory, arguments);
        assert!(error.contains(expected), "{arguments}: {error}");
    }
    assert_eq!(count_remaining_resources(directory.path()), 0);
}

#[test]
fn reconcile_compares_each_answer_with_the_writes_after_the_cursor() {
    let directory = TempDir::new().unwrap();
    let options = InitOptions { shard_count: 4, ..InitOptions::default() };
    let cluster = TemporaryCluster::start(PROGRAM, options).unwrap();
    let config_path = cluster.client_config_path();
    let common = format!("--records 50000 --json --config {}", config_path.display());
    let run_command = |text: &str| build_command(&directory, &format!("{text} {common}")).output();
    parse_report(run_command("load").unwrap());
    let heads = tokio::runtime::Runtime::new().unwrap().block_on(async {
        let config = ClientConfig::load(&config_path).unwrap();
        let client = Client::open(&config, ClientOptions::default()).await.unwrap();
        client.with_timeout(Duration::from_secs(120)).fetch_heads().await.unwrap()
    });
    save_cursor(&directory.path().join("cursor"), &heads).unwrap();
    let run_reconcile = |writes, groups, accounts, options| {
        let counts =
            format!("--writes {writes} --changed-groups {groups} --deleted-accounts {accounts}");
        let servers = "--servers 4 --documents 3000 --arrival-window 0s --timeout 120s";
        run_command(&format!("reconcile --cursor cursor {counts} {servers} {options}")).unwrap()
    };
    let assert_error = |output: Output, exit_code, expected| {
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(
            output.status.code() == Some(exit_code) && message.contains(expected),
            "{output:?}"
        );
    };
    assert_error(run_reconcile(4000, 9, 3, ""), 2, "--prepare has not run");
    parse_report(run_reconcile(4000, 9, 3, "--prepare --part 0/2"));
    assert_error(run_reconcile(4000, 9, 3, ""), 2, "1 of 2 parts");
    parse_report(run_reconcile(4000, 9, 3, "--prepare --part 1/2"));
    assert_error(
        run_reconcile(4000, 8, 3, ""),
        4,
        "12 ids, expected 11; missing 0 [], unexpected 1",
    );
    for (options, expected_count) in [("", 4), ("--principals 5", 4), ("--part 1/2", 2)] {
        let report = parse_report(run_reconcile(4000, 9, 3, options));
        let counts = ["server_count", "failed_count", "wrong_count"].map(|it| report[it].as_u64());
        assert_eq!(counts, [expected_count, 0, 0].map(Some), "{report}");
    }
    for (writes, groups, accounts) in [(1000, 9, 3), (4000, 8, 3), (4000, 9, 4)] {
        assert_eq!(run_reconcile(writes, groups, accounts, "").status.code(), Some(4));
    }
}
