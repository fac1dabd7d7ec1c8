//! A start that cannot read a file fails, and changes nothing.

use std::fs::{self, Permissions};
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::Path;
use std::process::Stdio;

use freshledger_protocol::wire::ShardRequest;
use freshledger_protocol::{NodeId, ShardId};

use crate::raw_connection::{RawConnection, fetch_endpoint};
use crate::storage::{
    get_data_directory, import_documents, start_cluster, wait_until_checkpointed,
};
use crate::support::{TestCluster, build_command, copy_directory, wait_until};

const NODE: NodeId = NodeId(1);

/// Starts [`NODE`], which must exit with 3 and log `expected_text`.
#[track_caller]
fn expect_failed_start(cluster: &TestCluster, expected_text: &str) {
    let mut command = build_command(cluster.path(), "node --config nodes/1/node.toml");
    let log_file = fs::File::create(cluster.path().join("start.log")).unwrap();
    let mut child = command.stdout(Stdio::null()).stderr(log_file).spawn().unwrap();
    wait_until(|| {
        child.try_wait().unwrap().is_some()
            || cluster.read_file("start.log").contains("node started")
    });
    child.kill().unwrap();
    let (code, log) = (child.wait().unwrap().code(), cluster.read_file("start.log"));
    assert!(code == Some(3) && log.contains(expected_text), "code={code:?}, log={log}");
}

/// Runs `action` while `path` is a link to itself, so that opening it fails with ELOOP.
fn run_with_unreadable_file(path: &Path, action: impl FnOnce()) {
    let moved_path = path.with_extension("moved");
    fs::rename(path, &moved_path).unwrap();
    symlink(path, path).unwrap();
    action();
    fs::rename(&moved_path, path).unwrap();
}

#[tokio::test]
async fn unreadable_segment_under_the_duplicate_window_keeps_the_checkpoint() {
    let cluster = start_cluster("");
    import_documents(&cluster, 66_000);
    let mut connection = RawConnection::open(&cluster, NODE, "writer").await;
    let head = connection.fetch_answer(ShardRequest::new(ShardId(0), 0)).await.head;
    wait_until_checkpointed(&cluster, NODE, &head);
    cluster.stop_node(NODE).unwrap();
    let directory = get_data_directory(&cluster, NODE).join("shards/00");
    let read_checkpoint = || fs::read(directory.join("state/checkpoint")).unwrap();
    let expected = read_checkpoint();
    for name in ["000000000000.leaves", "000000000000.hashes"] {
        let path = directory.join("log").join(name);
        run_with_unreadable_file(&path, || expect_failed_start(&cluster, "os error 40"));
        assert_eq!(read_checkpoint(), expected);
    }
    cluster.start_stopped_nodes().unwrap();
    assert_eq!(cluster.check_access("d7 user:a --node 1"), "editor");
}

#[test]
fn mark_that_proves_a_rollback_outlasts_a_read_error_and_an_untrusted_directory() {
    let cluster = TestCluster::start_one_shard();
    let config = cluster.load_node_config(NODE).unwrap();
    let old_directory = cluster.path().join("old");
    cluster.stop_node(NODE).unwrap();
    copy_directory(&config.data_directory, &old_directory);
    cluster.start_stopped_nodes().unwrap();
    wait_until(|| fetch_endpoint(&cluster, NODE, "/ready").is_ok_and(|(code, _)| code == 200));
    cluster.run_successfully("grant plan user:alice editor --node 1");
    cluster.stop_node(NODE).unwrap();
    copy_directory(&old_directory, &config.data_directory);

    let mark_path = config.runtime_directory.join("mark");
    run_with_unreadable_file(&mark_path, || expect_failed_start(&cluster, "os error 40"));
    fs::set_permissions(&config.runtime_directory, Permissions::from_mode(0o777)).unwrap();
    expect_failed_start(&cluster, "shows that data_directory is old");
    fs::set_permissions(&config.runtime_directory, Permissions::from_mode(0o700)).unwrap();
    cluster.start_stopped_nodes().unwrap();
    wait_until(|| cluster.read_file("nodes/1/node.log").contains("data_directory is old"));
}
