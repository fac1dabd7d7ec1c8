//! Nodes whose disks are nearly full, or full.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use freshledger_cluster::InitOptions;
use freshledger_protocol::NodeId;

use crate::raw_connection::fetch_node_metric;
use crate::storage::{get_data_directory, import_documents};
use crate::support::{TestCluster, collect_output, copy_directory, wait_until};

const NAMESPACE_VARIABLE: &str = "FRESHLEDGER_TEST_IN_NAMESPACE";
const NODE: NodeId = NodeId(1);

/// Restarts `node` with a reserve that no disk has, or with the default one.
fn set_nearly_full(cluster: &TestCluster, node: NodeId, is_nearly_full: bool) {
    let (path, table) =
        (cluster.node_config_path(node), "\n[storage]\ndisk_reserve_mib = 4000000000");
    let text = fs::read_to_string(&path).unwrap().replace(table, "");
    fs::write(&path, text + if is_nearly_full { table } else { "" }).unwrap();
    cluster.stop_node(node).unwrap();
    cluster.start_stopped_nodes().unwrap();
}

fn wait_until_growth_is_refused(cluster: &TestCluster, node: NodeId, is_refused: bool) {
    wait_until(|| fetch_node_metric(cluster, node, "growth_refused") == Some(is_refused.into()));
}

#[test]
fn nearly_full_nodes_refuse_growth_and_still_sign_and_apply_revocations() {
    let cluster = TestCluster::start_one_shard();
    let expect_refusal = |node: u32| {
        wait_until(|| {
            let output = cluster.run_command(&format!("grant plan user:eve editor --node {node}"));
            output.expect_code(3).stderr.contains("nearly full")
        })
    };
    set_nearly_full(&cluster, NODE, true);
    expect_refusal(1);
    cluster.run_script("grant plan user:alice editor; grant plan user:bob editor");

    set_nearly_full(&cluster, NodeId(2), true);
    wait_until_growth_is_refused(&cluster, NodeId(3), true);
    expect_refusal(3);
    set_nearly_full(&cluster, NodeId(2), false);
    wait_until_growth_is_refused(&cluster, NodeId(3), false);
    cluster.run_successfully("grant plan user:carol editor");

    // The quorum now needs the nearly full node.
    cluster.kill_nodes(&[NodeId(4), NodeId(5)]).unwrap();
    wait_until_growth_is_refused(&cluster, NodeId(3), true);
    cluster.run_script("revoke plan user:alice --node 1; revoke plan user:bob --node 3");
    for user in ["alice", "bob", "eve"] {
        assert_eq!(cluster.check_access(&format!("plan user:{user} --node 1")), "denied");
    }
}

/// Imports `row_count` grants, and returns the long prefix of their ids.
fn import_long_rows(cluster: &TestCluster, row_count: u32) -> String {
    let id_prefix = "x".repeat(240);
    let rows: String = (0..row_count)
        .map(|index| format!("{id_prefix}{index},user:{id_prefix},editor\n"))
        .collect();
    cluster.write_file("table.csv", format!("document,principal,role\n{rows}"));
    cluster.run_successfully("import table.csv");
    id_prefix
}

/// Runs `test` in a process with its own mount namespace.
fn run_in_mount_namespace(test: impl FnOnce()) {
    if std::env::var_os(NAMESPACE_VARIABLE).is_some() {
        return test();
    }
    let mut command = Command::new("unshare");
    command.args(["--map-root-user", "--mount"]).arg(std::env::current_exe().unwrap());
    command.args(["--ignored", "--exact", std::thread::current().name().unwrap()]);
    let output = collect_output(command.env(NAMESPACE_VARIABLE, "1"));
    assert!(output.stdout.contains("ok. 1 passed"), "{}{}", output.stdout, output.stderr);
}

/// A cluster whose first node has a file system of its own.
struct SmallDisk {
    cluster: TestCluster,
    directory: PathBuf,
}

impl SmallDisk {
    fn start() -> Self {
        let settings = "[storage]\ncheckpoint_interval_seconds = 1".parse().unwrap();
        let options =
            InitOptions { shard_count: 8, window: 4096, settings, ..InitOptions::default() };
        let cluster = TestCluster::create(options);
        let (directory, copy) = (get_data_directory(&cluster, NODE), cluster.path().join("copy"));
        copy_directory(&directory, &copy);
        run_program("mount", &["-t", "tmpfs", "-o", "size=1g", "tmpfs"], &directory);
        run_program("cp", &["-aT", copy.to_str().unwrap()], &directory);
        cluster.start_stopped_nodes().unwrap();
        Self { cluster, directory }
    }

    fn fill_disk(&self, free_bytes: u64) {
        let space = rustix::fs::statvfs(&self.directory).unwrap();
        let length = (space.f_bavail * space.f_frsize - free_bytes).to_string();
        run_program("fallocate", &["-l", &length], &self.directory.join("filler"));
    }
}

impl Drop for SmallDisk {
    fn drop(&mut self) {
        let _ = Command::new("umount").arg("--lazy").arg(&self.directory).status();
    }
}

fn run_program(program: &str, arguments: &[&str], path: &Path) {
    collect_output(Command::new(program).args(arguments).arg(path)).expect_code(0);
}

#[test]
#[ignore = "needs user namespaces, to mount a small file system"]
fn node_with_a_full_disk_restarts_and_applies_revocations() {
    run_in_mount_namespace(|| {
        let disk = SmallDisk::start();
        let cluster = &disk.cluster;
        import_documents(cluster, 1000);
        cluster.kill_node(NODE).unwrap();
        disk.fill_disk(0);
        cluster.start_stopped_nodes().unwrap();
        cluster.kill_nodes(&[NodeId(4), NodeId(5)]).unwrap();
        for index in 0..20 {
            cluster.run_successfully(&format!("revoke d{index} user:a"));
        }
        assert_eq!(cluster.check_access("d19 user:a --node 1"), "denied");

        fs::remove_file(disk.directory.join("filler")).unwrap();
        wait_until_growth_is_refused(cluster, NODE, false);
        cluster.run_successfully("grant plan user:alice editor --node 1");
    });
}

#[test]
#[ignore = "needs user namespaces, to mount a small file system"]
fn node_catches_up_with_less_free_space_than_a_second_copy_of_its_state() {
    run_in_mount_namespace(|| {
        let disk = SmallDisk::start();
        let cluster = &disk.cluster;
        import_documents(cluster, 1_000_000);
        // Peers keep Raft entries for a node that is down, but not for one that went back in time.
        let (shards_directory, backup) =
            (disk.directory.join("shards"), cluster.path().join("backup"));
        let wait_until_checkpointed = || {
            for node in cluster.list_node_ids().unwrap() {
                wait_until(|| fetch_node_metric(cluster, node, "cache_dirty_bytes") == Some(0));
            }
        };
        wait_until_checkpointed();
        cluster.stop_node(NODE).unwrap();
        copy_directory(&shards_directory, &backup);
        cluster.start_stopped_nodes().unwrap();
        import_documents(cluster, 1_160_000);
        wait_until_checkpointed();
        cluster.stop_node(NODE).unwrap();
        copy_directory(&backup, &shards_directory);
        fs::remove_dir_all(disk.directory.join("wal")).unwrap();
        disk.fill_disk(150 << 20);
        cluster.start_stopped_nodes().unwrap();
        assert_eq!(cluster.check_access("d1159999 user:a --node 1"), "editor");
        let log = fs::read_to_string(cluster.node_log_path(NODE)).unwrap();
        assert!(log.contains("a snapshot waits for disk space"));
    });
}

#[test]
#[ignore = "needs user namespaces, to mount a small file system"]
fn catch_up_that_does_not_fit_waits_for_space() {
    run_in_mount_namespace(|| {
        let disk = SmallDisk::start();
        let cluster = &disk.cluster;
        cluster.stop_node(NODE).unwrap();
        let id_prefix = import_long_rows(cluster, 100_000);
        disk.fill_disk(0);
        cluster.start_node(NODE).unwrap();
        let pid = cluster.find_pid(NODE).unwrap();
        let has_logged = |text| cluster.read_file("nodes/1/node.log").contains(text);
        wait_until(|| has_logged("waits for disk space") || has_logged("No space left"));
        assert!(!has_logged("No space left"));

        fs::remove_file(disk.directory.join("filler")).unwrap();
        let arguments = format!("{id_prefix}99999 user:{id_prefix} --node 1");
        assert_eq!(cluster.check_access(&arguments), "editor");
        assert_eq!(cluster.find_pid(NODE).unwrap(), pid);
    });
}

#[test]
#[ignore = "needs user namespaces, to mount a small file system"]
fn nearly_full_volume_of_the_wal_refuses_growth() {
    run_in_mount_namespace(|| {
        let cluster = TestCluster::start_one_shard();
        let directory = get_data_directory(&cluster, NODE).join("wal");
        let copy = cluster.path().join("copy");
        cluster.stop_node(NODE).unwrap();
        copy_directory(&directory, &copy);
        run_program("mount", &["-t", "tmpfs", "-o", "size=100m", "tmpfs"], &directory);
        run_program("cp", &["-aT", copy.to_str().unwrap()], &directory);
        let disk = SmallDisk { cluster, directory };
        disk.cluster.start_stopped_nodes().unwrap();
        wait_until_growth_is_refused(&disk.cluster, NODE, true);
        let read_size = || fetch_node_metric(&disk.cluster, NODE, "disk_size_bytes");
        wait_until(|| read_size() == Some(100 << 20));
    });
}

/// Starts a cluster whose first node has its WAL on a file system of `size_mib`.
fn start_with_wal_volume(size_mib: u32, checkpoint_interval_seconds: u32) -> SmallDisk {
    let settings = format!(
        "[storage]\ncheckpoint_interval_seconds = {checkpoint_interval_seconds}\ndisk_reserve_mib = 32"
    );
    let settings = settings.parse().unwrap();
    let cluster =
        TestCluster::create(InitOptions { shard_count: 1, settings, ..InitOptions::default() });
    cluster.start_stopped_nodes().unwrap();
    cluster.stop_node(NODE).unwrap();
    let directory = get_data_directory(&cluster, NODE).join("wal");
    let copy = cluster.path().join("copy");
    copy_directory(&directory, &copy);
    run_program("mount", &["-t", "tmpfs", "-o", &format!("size={size_mib}m"), "tmpfs"], &directory);
    run_program("cp", &["-aT", copy.to_str().unwrap()], &directory);
    cluster.start_stopped_nodes().unwrap();
    SmallDisk { cluster, directory }
}

#[test]
#[ignore = "needs user namespaces, to mount a small file system"]
fn nearly_full_volume_of_the_wal_blocks_no_revocation_or_checkpoint() {
    run_in_mount_namespace(|| {
        let disk = start_with_wal_volume(100, 1);
        let cluster = &disk.cluster;
        cluster.run_successfully("grant plan user:alice editor --node 1");
        disk.fill_disk(7 << 20);
        wait_until_growth_is_refused(cluster, NODE, true);
        cluster.run_successfully("revoke plan user:alice");
        assert_eq!(cluster.check_access("plan user:alice --node 1"), "denied");
        wait_until(|| fetch_node_metric(cluster, NODE, "cache_dirty_bytes") == Some(0));
    });
}

#[test]
#[ignore = "needs user namespaces, to mount a small file system"]
fn segments_of_the_wal_do_not_count_against_the_reserve() {
    run_in_mount_namespace(|| {
        // The active segment and one spare leave less than `disk_reserve_mib` free.
        let disk = start_with_wal_volume(36, 1);
        wait_until_growth_is_refused(&disk.cluster, NODE, false);
        disk.cluster.run_successfully("grant plan user:alice editor --node 1");
    });
}

#[test]
#[ignore = "needs user namespaces, to mount a small file system"]
fn segments_that_await_a_checkpoint_count_against_the_reserve() {
    run_in_mount_namespace(|| {
        let disk = start_with_wal_volume(44, 3600);
        let cluster = &disk.cluster;
        wait_until_growth_is_refused(cluster, NODE, false);
        // The rows take about 20 MiB of the WAL.
        import_long_rows(cluster, 40_000);
        wait_until_growth_is_refused(cluster, NODE, true);
        cluster.run_successfully("revoke plan user:alice --node 1");
    });
}

#[test]
#[ignore = "needs user namespaces, to mount a small file system"]
fn node_recovers_from_a_corrupt_or_empty_wal_on_a_volume_of_its_own() {
    run_in_mount_namespace(|| {
        let SmallDisk { cluster, directory } = &start_with_wal_volume(100, 1);
        cluster.run_successfully("grant plan user:alice editor --node 1");
        let corrupt_segment: fn(&Path) = |path| fs::write(path, [7; 8192]).unwrap();
        for damage_segment in [corrupt_segment, |path| fs::remove_file(path).unwrap()] {
            cluster.stop_node(NODE).unwrap();
            fs::read_dir(directory).unwrap().for_each(|it| damage_segment(&it.unwrap().path()));
            cluster.start_stopped_nodes().unwrap();
            assert_eq!(cluster.check_access("plan user:alice --node 1"), "editor");
            let kept_files = fs::read_dir(directory.with_extension("damaged")).unwrap();
            let mut contents = kept_files.map(|it| fs::read(it.unwrap().path()).unwrap());
            assert!(contents.any(|bytes| bytes == [7; 8192]));
        }
    });
}

#[test]
#[ignore = "needs user namespaces, to mount a small file system"]
fn corrupt_wal_is_not_copied_into_the_reserve_of_the_data_volume() {
    run_in_mount_namespace(|| {
        let SmallDisk { cluster, directory } = &start_with_wal_volume(100, 1);
        cluster.stop_node(NODE).unwrap();
        let config_path = cluster.node_config_path(NODE);
        let config = fs::read_to_string(&config_path).unwrap();
        let config = config.replace("disk_reserve_mib = 32", "disk_reserve_mib = 4000000000");
        fs::write(config_path, config).unwrap();
        fs::read_dir(directory)
            .unwrap()
            .for_each(|it| fs::write(it.unwrap().path(), [7; 8192]).unwrap());
        cluster.start_node(NODE).unwrap();
        wait_until_growth_is_refused(cluster, NODE, true);
        let kept_files = fs::read_dir(directory.with_extension("damaged"));
        assert_eq!(kept_files.into_iter().flatten().count(), 0);
    });
}
