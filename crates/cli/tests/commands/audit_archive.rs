//! `audit --archive` on damaged and incomplete copies of an archive.

use std::fs;

use freshledger_protocol::{LeafRead, NodeId};
use serde_json::{Value, json};

use crate::proxy::Proxy;
use crate::storage::{get_archived_path, get_data_directory, import_documents, start_cluster};
use crate::support::{TestCluster, copy_directory, wait_until};

const LEAVES: [&str; 2] = ["000000000000.leaves", "000000000001.leaves"];
const INDEXES: [&str; 2] = ["index/000000000000.index", "index/000000000001.index"];

/// Returns the exit code and the report. The timeout is short, because it bounds the wait for an upload.
pub(crate) fn audit_copy(cluster: &TestCluster, options: &str) -> (Option<i32>, Value) {
    let mut result = (None, Value::Null);
    wait_until(|| {
        let output =
            cluster.run_command(&format!("audit --archive copy --json --timeout 2s{options}"));
        result = (output.code, serde_json::from_str(&output.stdout).unwrap());
        result.1["error"] != "unavailable"
    });
    result
}

#[test]
fn audit_tells_a_damaged_archive_from_an_incomplete_one() {
    let cluster = start_cluster("local_leaves_mib = 0");
    import_documents(&cluster, 136_000);
    let data_directory = get_data_directory(&cluster, NodeId(1));
    wait_until(|| !data_directory.join("shards/00/log/000000000001.leaves").exists());
    cluster.stop_node(NodeId(1)).unwrap();
    cluster.run_successfully("audit --state replayed");
    let (archive, copy) = (data_directory.join("archive"), cluster.path().join("copy"));
    let first_path = get_archived_path(&cluster, NodeId(1));
    let shard_directory = copy.join(first_path.parent().unwrap().strip_prefix(&archive).unwrap());
    let reset_copy = || {
        copy_directory(&archive, &copy);
        copy_directory(&cluster.path().join("replayed"), &cluster.path().join("state"));
    };
    let summarize_audit = || {
        let (code, report) = audit_copy(&cluster, " --state state");
        let finding = &report["findings"][0];
        json!([code, finding["kind"], finding["index"], report["unverified_leaf_count"]])
    };

    for name in [LEAVES[1], INDEXES[1]] {
        reset_copy();
        let path = shard_directory.join(name);
        fs::write(&path, [fs::read(&path).unwrap(), b"appended".to_vec()].concat()).unwrap();
        assert_eq!(summarize_audit(), json!([4, "altered", 65_536, 0]), "{name}");
    }
    for (removed_names, expected) in [
        // Archives of earlier releases have no indexes.
        (&INDEXES[..], json!([0, null, null, 0])),
        // A node keeps its newest segments, but this one is stopped and cannot confirm that.
        (&[LEAVES[1], INDEXES[1]], json!([3, null, null, 65_536])),
        (&[LEAVES, INDEXES].concat(), json!([3, null, null, 131_072])),
        // A backfill archives the oldest segments last.
        (&[LEAVES[0], INDEXES[0]], json!([3, null, null, 131_072])),
        // An upload begins with the index, and a node may have stopped during its last one.
        (&[LEAVES[1]], json!([3, null, null, 65_536])),
        (&[LEAVES[0]], json!([4, "dropped", 0, 0])),
        (&LEAVES, json!([4, "dropped", 0, 0])),
    ] {
        reset_copy();
        removed_names.iter().for_each(|name| fs::remove_file(shard_directory.join(name)).unwrap());
        assert_eq!(summarize_audit(), expected, "{removed_names:?}");
    }

    // A missing segment does not hide an altered one after it.
    reset_copy();
    for name in [LEAVES[0], INDEXES[0]] {
        fs::remove_file(shard_directory.join(name)).unwrap();
    }
    let path = shard_directory.join(LEAVES[1]);
    let mut bytes = fs::read(&path).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    fs::write(&path, bytes).unwrap();
    assert_eq!(summarize_audit(), json!([4, "altered", 65_536, 0]));
}

#[test]
fn findings_outrank_a_head_file_that_cannot_be_stored() {
    let cluster = start_cluster("");
    import_documents(&cluster, 65_536);
    let path = get_archived_path(&cluster, NodeId(1));
    let archive = get_data_directory(&cluster, NodeId(1)).join("archive");
    let path = cluster.path().join("copy").join(path.strip_prefix(archive).unwrap());
    fs::create_dir_all(path.parent().unwrap()).unwrap();
    fs::write(path, "damaged").unwrap();
    let config = cluster.read_file("client.toml").replace("clients/writer/heads", "missing/heads");
    cluster.write_file("missing.toml", config);
    let output = cluster.run_json("audit --archive copy --state state --config missing.toml");
    let report = output.expect_error(4, "heads cannot be stored").expect_json(4);
    assert_eq!(report["findings"][0]["index"], 0);
}

#[test]
fn any_later_index_shows_that_a_segment_is_missing() {
    let cluster = start_cluster("local_leaves_mib = 0");
    import_documents(&cluster, 202_000);
    let data_directory = get_data_directory(&cluster, NodeId(1));
    wait_until(|| !data_directory.join("shards/00/log/000000000002.leaves").exists());
    cluster.stop_node(NodeId(1)).unwrap();
    let shard_directory = get_archived_path(&cluster, NodeId(1)).parent().unwrap().to_owned();
    for name in [&LEAVES[..], &INDEXES, &["000000000002.leaves"]].concat() {
        fs::remove_file(shard_directory.join(name)).unwrap();
    }
    copy_directory(&data_directory.join("archive"), &cluster.path().join("copy"));
    let (code, report) = audit_copy(&cluster, "");
    assert_eq!((code, &report["shards"][0]["missing_segment"]), (Some(3), &json!(0)));
}

#[test]
fn audit_without_state_verifies_the_segments_of_a_failed_audit_again() {
    let cluster = start_cluster("local_leaves_mib = 0");
    import_documents(&cluster, 136_000);
    let data_directory = get_data_directory(&cluster, NodeId(1));
    wait_until(|| !data_directory.join("shards/00/log/000000000001.leaves").exists());
    let (archive, copy) = (data_directory.join("archive"), cluster.path().join("copy"));
    let first_path = get_archived_path(&cluster, NodeId(1));
    let shard_directory = copy.join(first_path.parent().unwrap().strip_prefix(&archive).unwrap());
    fs::create_dir_all(&shard_directory).unwrap();
    for name in LEAVES {
        fs::copy(first_path.with_file_name(name), shard_directory.join(name)).unwrap();
    }
    let fail_audit_after_archive = || {
        let proxy = Proxy::start(&cluster);
        proxy.edit_requests(|request| {
            request.leaf_read.take_if(|it| matches!(it, LeafRead::Range { start: 131_072.., .. }));
        });
        let (code, report) = audit_copy(&cluster, " --node 1");
        assert!(code == Some(4) && report["findings"].is_null(), "{report}");
    };

    fail_audit_after_archive();
    let path = shard_directory.join(LEAVES[0]);
    let original = fs::read(&path).unwrap();
    let mut altered = original.clone();
    *altered.last_mut().unwrap() ^= 1;
    fs::write(&path, altered).unwrap();
    let report = cluster.run_json("audit --archive copy").expect_json(4);
    assert_eq!(report["findings"][0]["kind"], "altered");

    // The replay still resumes.
    fs::write(&path, original).unwrap();
    fail_audit_after_archive();
    let report = cluster.run_successfully("audit --archive copy");
    assert_eq!(report["replayed_leaf_count"], 136_000 - 131_072);
    assert_eq!(report["archived_leaf_count"], 131_072);
}
