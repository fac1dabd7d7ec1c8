//! `audit --archive` on archives that lack segments, which a node or a certified root must explain.

use std::fs;
use std::path::PathBuf;

use freshledger_protocol::NodeId;
use serde_json::{Value, json};

use crate::audit_archive::audit_copy;
use crate::storage::{get_archived_path, get_data_directory, import_documents, start_cluster};
use crate::support::{TestCluster, copy_directory, wait_until};

const NODE: NodeId = NodeId(1);

fn get_leaves_name(segment: u64) -> String {
    format!("{segment:012}.leaves")
}

fn get_index_name(segment: u64) -> String {
    format!("index/{segment:012}.index")
}

/// Waits until `node` has verified its archived copy of `segment`, and so removed its local one.
fn wait_until_archived(cluster: &TestCluster, node: NodeId, segment: u64) {
    let name = get_leaves_name(segment);
    let local_path = get_data_directory(cluster, node).join("shards/00/log").join(&name);
    let archived_path = get_archived_path(cluster, node).with_file_name(name);
    wait_until(|| archived_path.exists() && !local_path.exists());
}

/// Copies the archive of `NODE` without the files `removed_names`, and returns the shard's directory.
fn copy_archive(cluster: &TestCluster, removed_names: &[String]) -> PathBuf {
    let (archive, copy) =
        (get_data_directory(cluster, NODE).join("archive"), cluster.path().join("copy"));
    copy_directory(&archive, &copy);
    let first_path = get_archived_path(cluster, NODE);
    let directory = copy.join(first_path.parent().unwrap().strip_prefix(archive).unwrap());
    removed_names.iter().for_each(|name| fs::remove_file(directory.join(name)).unwrap());
    directory
}

fn summarize_report(code: Option<i32>, report: &Value) -> Value {
    json!([code, report["findings"][0]["kind"], report["findings"][0]["index"]])
}

#[test]
fn loss_of_the_newest_segments_and_damage_after_a_gap_are_findings() {
    let cluster = start_cluster("local_leaves_mib = 0");
    import_documents(&cluster, 202_000);
    wait_until_archived(&cluster, NODE, 2);
    let audit_beside_node = || {
        let output = cluster.run_json("audit --archive copy --state state");
        summarize_report(output.code, &serde_json::from_str(&output.stdout).unwrap())
    };
    fs::remove_dir_all(copy_archive(&cluster, &[])).unwrap();
    assert_eq!(audit_beside_node(), json!([4, "dropped", 0]));
    copy_archive(&cluster, &[get_leaves_name(2), get_index_name(2)]);
    assert_eq!(audit_beside_node(), json!([4, "dropped", 131_072]));

    cluster.stop_node(NODE).unwrap();
    let audit_after_gap = |removed_name: String, alters_leaf: bool| {
        let directory =
            copy_archive(&cluster, &[get_leaves_name(0), get_index_name(0), removed_name]);
        let path = directory.join(get_leaves_name(2));
        let mut bytes = fs::read(&path).unwrap();
        *bytes.last_mut().unwrap() ^= u8::from(alters_leaf);
        fs::write(&path, bytes).unwrap();
        fs::remove_dir_all(cluster.path().join("state")).unwrap();
        let (code, report) = audit_copy(&cluster, " --state state");
        summarize_report(code, &report)
    };
    assert_eq!(audit_after_gap(get_leaves_name(1), false), json!([4, "dropped", 65_536]));
    assert_eq!(audit_after_gap(get_index_name(2), true), json!([4, "altered", 131_072]));
    assert_eq!(audit_after_gap(get_index_name(2), false), json!([3, null, null]));
}

#[test]
fn upload_that_stops_during_a_backfill_is_no_finding() {
    let cluster = start_cluster("local_leaves_mib = 0");
    import_documents(&cluster, 136_000);
    (1..=5).for_each(|node| wait_until_archived(&cluster, NodeId(node), 1));
    cluster.stop_node(NODE).unwrap();
    // This is the archive after the newer segment, and the node has only the older one left to upload.
    let leaves_path = get_archived_path(&cluster, NODE);
    fs::remove_file(leaves_path.parent().unwrap().join(get_index_name(0))).unwrap();
    let local_directory = get_data_directory(&cluster, NODE).join("shards/00/log");
    fs::rename(&leaves_path, local_directory.join(get_leaves_name(0))).unwrap();
    cluster.start_node(NODE).unwrap();
    wait_until_archived(&cluster, NODE, 0);
    cluster.stop_node(NODE).unwrap();

    copy_archive(&cluster, &[get_leaves_name(0)]);
    let (code, report) = audit_copy(&cluster, "");
    assert_eq!(summarize_report(code, &report), json!([3, null, null]));
    assert_eq!(report["shards"][0]["missing_segment"], 0);
}

#[test]
fn absent_segment_passes_only_if_the_members_confirm_that_it_is_not_archived() {
    let cluster = start_cluster("");
    import_documents(&cluster, 65_536);
    let first_path = get_archived_path(&cluster, NODE);
    let archive = get_data_directory(&cluster, NODE).join("archive");
    let cluster_directory = first_path.ancestors().nth(2).unwrap().strip_prefix(&archive).unwrap();
    let copy = cluster.path().join("copy");
    let summarize_audit = || {
        let output = cluster.run_json("audit --archive copy --state state");
        let report: Value = serde_json::from_str(&output.stdout).unwrap();
        json!([output.code, report["valid"], report["unverified_leaf_count"]])
    };
    copy_directory(&archive, &copy);
    assert_eq!(summarize_audit(), json!([0, true, 65_536]));
    fs::remove_file(copy.join(cluster_directory).join("identity")).unwrap();
    assert_eq!(summarize_audit(), json!([3, false, 65_536]));
    copy_directory(&archive, &copy);
    cluster.stop_node(NODE).unwrap();
    assert_eq!(summarize_audit(), json!([3, false, 65_536]));
}
