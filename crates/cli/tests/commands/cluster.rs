//! Starting, inspecting, restarting and stopping a cluster.

use std::fs;
use std::io::{BufRead, BufReader};
use std::net::TcpListener;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::Duration;

use freshledger_cluster::{ClusterDirectory, InitOptions, PortReservation};
use freshledger_protocol::NodeId;
use freshledger_transport::{PrivateKey, TextFile, TlsIdentity};
use serde_json::{Value, json};

use crate::support::{
    PROGRAM, TestCluster, build_command, collect_output, list_field, run_command, wait_until,
};

/// Ends a cluster that the command itself has initialized.
struct ClusterGuard(tempfile::TempDir);

impl Drop for ClusterGuard {
    fn drop(&mut self) {
        let Ok(cluster) = ClusterDirectory::open(self.0.path()) else { return };
        cluster.stop_all_nodes().unwrap();
        for node in cluster.get_status().unwrap().nodes {
            let _ = fs::remove_dir_all(node.runtime_directory.unwrap());
        }
    }
}

#[test]
fn up_initializes_and_down_keeps_the_data() {
    let ports = PortReservation::new(30).unwrap();
    let guard = ClusterGuard(tempfile::tempdir().unwrap());
    let run_in_cluster = |arguments: &str| run_command(guard.0.path(), arguments);
    let up = format!("cluster up --dir . --nodes 10 --shards 4 --base-port {}", ports.base_port());
    run_in_cluster(&up).expect_code(0);
    run_in_cluster("grant plan user:alice editor --timeout 2m").expect_code(0);

    let status = run_in_cluster("cluster status --dir . --json").expect_json(0);
    assert_eq!(list_field(&status["nodes"], "state"), ["active"; 10]);
    assert_eq!(list_field(&status["cells"], "tolerated_failure_count"), [2, 2]);
    assert_eq!(
        list_field(&status["shards"], "size").iter().filter_map(|size| size.as_u64()).sum::<u64>(),
        1
    );
    let node = &status["nodes"][9];
    assert_eq!(json!([node["id"], node["cell"], node["zone"]]), json!([10, 1, "a"]));
    assert_eq!(node["address"], format!("127.0.0.1:{}", ports.base_port() + 9));
    let [config, data, runtime] = ["config", "data_directory", "runtime_directory"]
        .map(|field| Path::new(node[field].as_str().unwrap()));
    assert!(config.is_file() && data.is_dir() && runtime.is_dir() && !config.starts_with(data));
    assert!(runtime.to_str().unwrap().starts_with("/dev/shm/freshledger"));

    run_in_cluster(&up).expect_code(0);
    let later_status = run_in_cluster("cluster status --dir . --json").expect_json(0);
    assert_eq!(list_field(&later_status["nodes"], "pid"), list_field(&status["nodes"], "pid"));
    run_in_cluster("cluster up --dir . --shards 8").expect_error(2, "the existing cluster has 4");

    assert_eq!(run_in_cluster("cluster down --dir . --json").expect_json(0)["stopped_count"], 10);
    assert_eq!(run_in_cluster("cluster down --dir . --json").expect_json(0)["stopped_count"], 0);
    run_in_cluster("cluster up --dir .").expect_code(0);
    run_in_cluster("check plan user:alice --timeout 2m").expect_code(0);
}

#[test]
fn status_up_and_down_handle_killed_and_paused_nodes() {
    let cluster = TestCluster::start();
    cluster.kill_node(NodeId(1)).unwrap();
    cluster.pause_node(NodeId(2)).unwrap();
    let status = cluster.read_status();
    assert_eq!(list_field(&status["nodes"], "state")[..2], ["stopped", "paused"]);
    assert_eq!(status["nodes"][0]["pid"], Value::Null);
    assert!(
        list_field(&status["shards"], "leader").iter().all(|leader| **leader != 1 && **leader != 2)
    );
    wait_until(|| {
        cluster.run_command("cluster status --dir .").stdout.contains("tolerates 0 more failures")
    });

    cluster.run_successfully("cluster up --dir .");
    cluster.pause_node(NodeId(3)).unwrap();
    cluster.run_command("cluster down --dir .").expect_code(0);
    let status = cluster.read_status();
    assert_eq!(list_field(&status["nodes"], "state"), ["stopped"; 5]);
    assert_eq!(status["cells"][0]["available"], false);
    let output = cluster.run_command("cluster status --dir .").expect_code(3);
    assert!(output.stdout.contains("UNAVAILABLE"), "{output:?}");
}

#[test]
fn version_and_status_name_the_release_and_the_format_versions() {
    let (release, newest) =
        (env!("CARGO_PKG_VERSION"), freshledger_protocol::FormatVersion::NEWEST.0);
    let cluster = TestCluster::start();
    let version = cluster.run_command("--version").expect_code(0).stdout;
    assert_eq!(version, format!("freshledger {release} (format versions 1 to {newest})\n"));

    cluster.kill_node(NodeId(1)).unwrap();
    let status = cluster.read_status();
    let get_versions = |index: usize| {
        json!(
            ["release", "format_version", "supported_format_version"]
                .map(|field| &status["nodes"][index][field])
        )
    };
    assert_eq!(get_versions(0), json!([null, null, null]));
    assert_eq!(get_versions(1), json!([release, newest, newest]));
    let text = cluster.run_command("cluster status --dir .").stdout;
    assert_eq!(text.matches(&format!("{release:7}  {newest} of {newest}")).count(), 4, "{text}");
}

#[test]
fn foreground_node_is_found_and_its_zombie_is_not() {
    let cluster = TestCluster::create(InitOptions { shard_count: 1, ..InitOptions::default() });
    let arguments = "node --config nodes/1/node.toml";
    let mut child = build_command(cluster.path(), arguments)
        .stdout(Stdio::null())
        .stderr(Stdio::null())
        .spawn()
        .unwrap();
    wait_until(|| cluster.read_status()["nodes"][0]["pid"] == child.id());
    cluster
        .run_command(arguments)
        .expect_error(2, &format!("already running with pid {}", child.id()));

    // The child stays a zombie until `wait`.
    cluster.kill_node(NodeId(1)).unwrap();
    assert!(Path::new(&format!("/proc/{}", child.id())).exists());
    assert_eq!(cluster.read_status()["nodes"][0]["state"], "stopped");
    cluster.run_successfully("cluster up --dir .");
    child.wait().unwrap();
}

#[test]
fn node_waits_for_the_lock_of_its_previous_process() {
    let cluster = TestCluster::create(InitOptions { shard_count: 1, ..InitOptions::default() });
    cluster.start_node(NodeId(1)).unwrap();
    let mut command = build_command(cluster.path(), "node --config nodes/1/node.toml");
    let mut child = command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
    std::thread::sleep(Duration::from_millis(200));
    cluster.kill_node(NodeId(1)).unwrap();
    wait_until(|| cluster.read_status()["nodes"][0]["state"] == "waiting");
    assert_eq!(cluster.find_pid(NodeId(1)).unwrap(), Some(child.id()));
    child.kill().and_then(|()| child.wait()).unwrap();
}

#[test]
fn up_initializes_nothing_on_a_used_port() {
    let ports = PortReservation::new(15).unwrap();
    let _listener = TcpListener::bind(("127.0.0.1", ports.base_port() + 14)).unwrap();
    let directory = tempfile::tempdir().unwrap();
    run_command(directory.path(), &format!("cluster up --dir . --base-port {}", ports.base_port()))
        .expect_error(2, "pass another --base-port");
    assert_eq!(fs::read_dir(&directory).unwrap().count(), 0);
}

#[test]
fn up_names_a_used_port_and_a_node_that_exits() {
    let cluster = TestCluster::create(InitOptions { shard_count: 1, ..InitOptions::default() });
    let address = cluster.load_node_config(NodeId(5)).unwrap().peer_listen_address;
    let listener = TcpListener::bind(address).unwrap();
    cluster.run_json("cluster up --dir .").expect_error(2, &format!("cannot listen on {address}"));
    assert_eq!(cluster.find_pid(NodeId(1)).unwrap(), None);
    drop(listener);
    cluster.write_file("nodes/2/signing.key", "corrupt");
    cluster
        .run_json("cluster up --dir .")
        .expect_error(3, "node 2 exited")
        .expect_error(3, "signing.key");
}

#[test]
fn voucher_needs_confirmation_and_applies_to_one_start() {
    let cluster = TestCluster::start();
    cluster.run_successfully("grant plan user:alice editor");
    let survivors = [1, 2, 3].map(NodeId);
    let simulate_reboot = || {
        cluster.kill_nodes(&cluster.list_node_ids().unwrap()).unwrap();
        for node in survivors {
            fs::remove_dir_all(cluster.load_node_config(node).unwrap().runtime_directory).unwrap();
            cluster.start_node(node).unwrap();
        }
        wait_until(|| {
            list_field(&cluster.read_status()["nodes"], "waiting_for")[..3] == [&json!([4, 5]); 3]
        });
        cluster.run_command("check plan user:alice --timeout 1s").expect_code(3);
    };
    simulate_reboot();
    wait_until(|| {
        cluster.run_command("cluster status --dir .").stdout.contains("waits for nodes 4, 5")
    });
    let vouch = |node: u32, options: &str| {
        cluster.run_command(&format!("vouch --config nodes/{node}/node.toml{options}"))
    };
    vouch(1, "").expect_error(2, "promises are void");
    vouch(4, "").expect_error(2, "not running");
    let confirmations = survivors.map(|node| {
        let pid = cluster.find_pid(node).unwrap().unwrap();
        let confirmation = format!(" --confirm node-{node}-pid-{pid}-disk-is-current");
        vouch(node.0, &confirmation).expect_code(0);
        confirmation
    });
    assert_eq!(cluster.check_access("plan user:alice"), "editor");
    simulate_reboot();
    vouch(1, &confirmations[0]).expect_error(2, "not confirmed");
}

#[test]
fn voucher_is_readable_by_the_nodes_user_under_a_restrictive_umask() {
    let cluster = TestCluster::start_one_shard();
    // A paused node does not delete its voucher.
    cluster.pause_node(NodeId(1)).unwrap();
    let pid = cluster.find_pid(NodeId(1)).unwrap().unwrap();
    let script = format!(
        "umask 077; exec \"$0\" vouch --config copy.toml --confirm node-1-pid-{pid}-disk-is-current"
    );
    let directory = cluster.node_directory(NodeId(1));
    // It does not list the damaged disks either, so another node does.
    let [own_address, other_address] = [1, 2]
        .map(|id| cluster.load_node_config(NodeId(id)).unwrap().metrics_listen_address.to_string());
    let config = cluster.read_file("nodes/1/node.toml").replace(&own_address, &other_address);
    cluster.write_file("nodes/1/copy.toml", config);
    let mut command = Command::new("/bin/sh");
    command.args(["-c", &script, PROGRAM]).current_dir(&directory);
    let vouch = std::thread::spawn(move || collect_output(&mut command));
    let voucher_path = directory.join("node-1.voucher");
    wait_until(|| voucher_path.exists());
    assert_eq!(voucher_path.metadata().unwrap().mode() & 0o777, 0o644);
    cluster.resume_node(NodeId(1)).unwrap();
    vouch.join().unwrap().expect_code(0);
}

#[tokio::test]
async fn rolling_restart_under_load_fails_no_request() {
    let cluster = TestCluster::start();
    let list_pids =
        || (1..=5).map(|id| cluster.find_pid(NodeId(id)).unwrap().unwrap()).collect::<Vec<_>>();
    let old_pids = list_pids();
    let report = cluster.run_under_load("cluster restart --dir .").await;
    assert_eq!(report["restarted"], json!([1, 2, 3, 4, 5]));
    assert!(list_pids().iter().all(|pid| !old_pids.contains(pid)));
}

#[test]
fn rolling_restart_runs_a_command_and_never_weakens_a_degraded_cell() {
    let cluster = TestCluster::start();
    let restart = |timeout: &str, script: &str| {
        let arguments = format!("cluster restart --dir . --timeout {timeout} --command");
        collect_output(build_command(cluster.path(), &arguments).arg(script))
    };
    restart("2m", "echo $NODE_ID $NODE_HOST >> restarts; test $NODE_ID = 1")
        .expect_error(3, "node 2");
    cluster.pause_node(NodeId(5)).unwrap();
    restart("100ms", "echo unexpected >> restarts").expect_error(3, "node 5 is paused");
    assert_eq!(cluster.read_file("restarts"), "1 127.0.0.1\n2 127.0.0.1\n");
}

#[test]
fn expired_certificate_is_renewed_without_a_restart() {
    let cluster = TestCluster::start();
    let root = PrivateKey::load(&cluster.path().join("root.key")).unwrap();
    // Repeated, because a slow node ignores a certificate that expires before the reload.
    wait_until(|| {
        let short_lived = TlsIdentity::issue(&root, NodeId(3), Duration::from_secs(3));
        short_lived.save(&cluster.path().join("nodes/3/tls.pem")).unwrap();
        std::thread::sleep(Duration::from_secs(4));
        cluster.read_status()["nodes"][2]["detail"].to_string().contains("expired")
    });
    cluster
        .run_command("cluster renew-certificates --dir . --node 9")
        .expect_error(2, "not a member");
    cluster
        .run_command("cluster renew-certificates --dir . --validity 6m")
        .expect_error(2, "validity");
    cluster.run_command("cluster renew-certificates --dir . --validity 90d").expect_code(0);
    assert_eq!(cluster.path().join("nodes/3/tls.pem").metadata().unwrap().mode() & 0o777, 0o600);
    cluster.run_successfully("grant plan user:alice editor --node 3");
}

#[test]
fn demo_shows_each_case_and_cleans_up() {
    let directory = tempfile::tempdir().unwrap();
    let output =
        collect_output(build_command(directory.path(), "demo").env("TMPDIR", directory.path()));
    let stdout = output.expect_code(0).stdout;
    for expected in ["allowed as editor", ": denied", ": deleted", "rejected", "unavailable"] {
        assert!(stdout.contains(expected), "expected {expected:?} in {stdout}");
    }
    for expected in ["replaced node 1", "replaced node 2", "5 voters are active again"] {
        assert!(stdout.contains(expected), "expected {expected:?} in {stdout}");
    }
    assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 0);
}

#[test]
fn killed_owner_leaves_no_process_and_no_file() {
    let directory = tempfile::tempdir().unwrap();
    let mut command = build_command(directory.path(), "demo");
    let mut demo = command.env("TMPDIR", directory.path()).stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(demo.stdout.take().unwrap()).lines();
    assert!(lines.any(|line| line.unwrap().contains("every replica is active")));
    let path = fs::read_dir(directory.path()).unwrap().next().unwrap().unwrap().path();
    let cluster = ClusterDirectory::open(&path).unwrap();
    let pid = cluster.find_pid(NodeId(5)).unwrap().unwrap();
    let runtime_directory = cluster.load_node_config(NodeId(5)).unwrap().runtime_directory;
    cluster.pause_node(NodeId(5)).unwrap();
    demo.kill().and_then(|()| demo.wait()).unwrap();
    wait_until(|| !path.exists() && !runtime_directory.exists());
    // A zombie has no executable.
    wait_until(|| !Path::new(&format!("/proc/{pid}/exe")).exists());
}

#[test]
fn start_waits_for_a_port_that_is_released_late() {
    let (cluster, node) = (TestCluster::start_one_shard(), NodeId(1));
    cluster.stop_node(node).unwrap();
    let address = cluster.load_node_config(node).unwrap().listen_address;
    let mut listener = None;
    wait_until(|| {
        listener = std::net::TcpListener::bind(address).ok();
        listener.is_some()
    });
    std::thread::spawn(move || {
        std::thread::sleep(std::time::Duration::from_secs(2));
        drop(listener);
    });
    cluster.start_node(node).unwrap();
}

#[test]
fn cells_of_one_host_divide_its_cores() {
    let options = InitOptions { node_count: 10, shard_count: 2, ..InitOptions::default() };
    let cluster = TestCluster::start_with_options(options);
    let host_core_count = std::thread::available_parallelism().unwrap().get();
    let core_count = host_core_count.div_ceil(2).max(2).min(host_core_count);
    for process_id in list_field(&cluster.read_status()["nodes"], "pid") {
        let count_threads = |name: &str| {
            let tasks = fs::read_dir(format!("/proc/{process_id}/task")).unwrap();
            let names = tasks.flat_map(|task| fs::read_to_string(task?.path().join("comm")));
            names.filter(|actual| actual.trim_end() == name).count()
        };
        // A thread gets its name only once it runs.
        wait_until(|| {
            ["apply", "bulk"].map(count_threads) == [core_count.min(8), core_count.div_ceil(2)]
        });
    }
}
