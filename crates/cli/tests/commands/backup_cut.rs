//! Backups whose shards are from different instants.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;
use std::process::Stdio;
use std::time::{Duration, SystemTime};

use freshledger_audit::RangeReader;
use freshledger_client::{SavedHeads, load_cursor, save_cursor};
use freshledger_cluster::InitOptions;
use freshledger_merkle::log::hash_leaf;
use freshledger_protocol::{NodeId, ShardId, ShardMask, encode};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};

use crate::backup::{BACKUP, lose_all_disks, restore_and_start};
use crate::raw_connection::{SHARD_COUNT, find_document};
use crate::support::{TestCluster, build_command};

pub(crate) const PREVIEW: &str = "cluster restore --dir . --from backup --json";

pub(crate) fn start_two_cells() -> TestCluster {
    let options = InitOptions { node_count: 10, shard_count: SHARD_COUNT, ..Default::default() };
    TestCluster::start_with_options(options)
}

pub(crate) fn find_cut_path(cluster: &TestCluster) -> PathBuf {
    let entries = fs::read_dir(cluster.path().join("backup")).unwrap();
    let mut paths = entries.map(|entry| entry.unwrap().path());
    paths.find(|path| path.extension().is_some_and(|extension| extension == "cut")).unwrap()
}

fn parse_reported_time(report: &Value) -> SystemTime {
    humantime::parse_rfc3339(report["last_write_time"].as_str().unwrap()).unwrap()
}

/// For each shard, the number of leaves up to a backup's second fetch, and all leaves of its cut.
type CutLeaves = BTreeMap<ShardId, (u64, Vec<Vec<u8>>)>;

/// Stores the cut that the backup would have, had all later writes preceded its second fetch.
pub(crate) async fn extend_cut(cluster: &TestCluster, edit_leaves: impl FnOnce(&mut CutLeaves)) {
    let heads_path = cluster.path().join("backup/heads.json");
    let heads = load_cursor(&heads_path, &cluster.root_key()).unwrap();
    let client = cluster.open_client().await;
    let later_heads: SavedHeads = client.fetch_heads().await.unwrap();
    let (mut reader, mut leaves) = (RangeReader::new(&client), CutLeaves::new());
    for (head, later) in heads.heads().iter().zip(later_heads.heads()) {
        reader.add_range(head.shard, head.size..later.size);
    }
    while let Some((shard, page)) = reader.read_page().await.unwrap() {
        leaves.entry(shard).or_default().1.extend(page.into_iter().map(|leaf| leaf.bytes));
    }
    leaves.values_mut().for_each(|(count, leaves)| *count = leaves.len() as u64);
    edit_leaves(&mut leaves);
    let mut bytes = encode(&(*b"FLDGCUT1", 1u64, ShardMask::EMPTY, later_heads.to_json(), leaves));
    bytes.extend(hash_leaf(&bytes));
    let roots = Vec::from_iter(heads.heads().iter().flat_map(|head| head.log_root));
    let name = format!("{}.cut", hex::encode(hash_leaf(&roots)));
    fs::write(heads_path.with_file_name(name), bytes).unwrap();
}

#[test]
fn backup_that_reaches_one_cell_late_allows_nothing_that_the_ledger_never_allowed() {
    let cluster = start_two_cells();
    let manifest = cluster.load_manifest().unwrap();
    let [document, parent] =
        [0, 1].map(|cell| find_document(manifest.cells[cell].shards.iter().next().unwrap()));
    cluster
        .run_script(&format!("set-parent {document} {parent}; grant {document} user:eve viewer"));
    let late_nodes = Vec::from_iter((6..=10).map(NodeId));
    late_nodes.iter().for_each(|node| cluster.pause_node(*node).unwrap());
    let mut command = build_command(cluster.path(), &format!("{BACKUP} --timeout 2m"));
    let mut backup = command.stdout(Stdio::null()).spawn().unwrap();
    // Cell 0 has probably answered by then. The result must be right in any case.
    std::thread::sleep(Duration::from_secs(2));
    kill_process(Pid::from_child(&backup), Signal::STOP).unwrap();
    late_nodes.iter().for_each(|node| cluster.resume_node(*node).unwrap());
    for script in [
        format!("clear-parent {document}; revoke {document} user:eve"),
        format!("grant {parent} user:bob editor"),
    ] {
        cluster.run_script(&script);
    }
    kill_process(Pid::from_child(&backup), Signal::CONT).unwrap();
    assert!(backup.wait().unwrap().success());

    lose_all_disks(&cluster);
    restore_and_start(&cluster);
    for user in ["bob", "eve"] {
        let arguments = format!("{document} user:{user} --config reader.toml");
        assert_eq!(cluster.check_access(&arguments), "denied", "{user}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_gives_each_key_its_lowest_value_in_the_cut() {
    let cluster = start_two_cells();
    cluster.run_command("credential issue app --role writer --dir .").expect_code(0);
    cluster.run_script("grant plan group:team editor");
    let users = ["revoked", "lowered", "raised", "expired", "returned", "deleted", "suspended"];
    for user in users {
        cluster.run_successfully(&format!("grant plan user:{user} editor"));
    }
    for member in ["removed", "ended", "kept"] {
        cluster.run_successfully(&format!("group add group:team user:{member}"));
    }
    for document in ["trashed", "untrashed", "purged", "moved", "detached"] {
        cluster.run_successfully(&format!("set-parent {document} plan"));
    }
    cluster.run_script(&format!("set-parent below moved; grant other user:kept viewer; {BACKUP}"));
    cluster.run_script(
        "revoke plan user:revoked; grant plan user:lowered viewer; grant plan user:raised owner; \
         grant plan user:added owner; grant plan user:expired owner --expires 1s; \
         revoke plan user:returned; grant plan user:returned editor; delete-account user:deleted; \
         suspend-account user:suspended; resume-account user:suspended; \
         group remove group:team user:removed; group add group:team user:ended --expires 1s; \
         trash trashed; trash untrashed; untrash untrashed; delete purged; \
         set-parent moved other; clear-parent detached; credential revoke app --dir .",
    );
    // Only the cut may tell the restore of the credential's revocation.
    fs::remove_dir_all(cluster.path().join("revoked-credentials")).unwrap();
    extend_cut(&cluster, |leaves| drop(leaves.values_mut().next().unwrap().1.pop())).await;
    cluster.run_command(PREVIEW).expect_error(4, "do not give the certified root");
    extend_cut(&cluster, |_| {}).await;

    lose_all_disks(&cluster);
    let expected_moves = json!([
        { "document": "detached", "parent": null },
        { "document": "moved", "parent": "other" },
        { "document": "untrashed", "parent": "plan" },
    ]);
    assert_eq!(restore_and_start(&cluster)["concurrent_moves"], expected_moves);
    for client in ["writer", "admin"] {
        fs::remove_file(cluster.path().join(format!("clients/{client}/heads"))).unwrap();
    }
    tokio::time::sleep(Duration::from_secs(1)).await;
    let denied_users =
        ["revoked", "added", "expired", "returned", "deleted", "suspended", "removed", "ended"];
    for user in denied_users {
        assert_eq!(cluster.check_access(&format!("plan user:{user}")), "denied", "{user}");
    }
    for (arguments, expected) in [
        ("plan user:lowered", "viewer"),
        ("plan user:raised", "editor"),
        ("plan user:kept", "editor"),
        ("trashed user:kept", "trashed"),
        ("untrashed user:kept", "denied"),
        ("purged user:kept", "deleted"),
        ("moved user:kept", "denied"),
        ("below user:kept", "denied"),
        ("detached user:kept", "denied"),
    ] {
        assert_eq!(cluster.check_access(arguments), expected, "{arguments}");
    }
    cluster.run_script("set-parent moved other; audit");
    assert_eq!(cluster.check_access("below user:kept"), "viewer");
    let listing = cluster.run_successfully("credential list --dir .");
    assert_eq!(listing["credentials"][3]["status"], "revoked");
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_deletes_no_document_that_left_its_parent_before_the_deletion() {
    let cluster = TestCluster::start();
    let [child, old_parent, new_parent] = [0, 1, 2].map(|shard| find_document(ShardId(shard)));
    cluster.run_script(&format!(
        "set-parent {child} {old_parent}; grant {child} anyone viewer; {BACKUP}"
    ));
    cluster.run_script(&format!(
        "set-parent {new_parent} root; set-parent {child} {new_parent}; \
         delete {old_parent}"
    ));
    // The child's shard answered the second fetch before the move.
    extend_cut(&cluster, |leaves| leaves.get_mut(&ShardId(0)).unwrap().0 = 0).await;
    lose_all_disks(&cluster);
    let report = restore_and_start(&cluster);
    fs::remove_file(cluster.load_client_config().head_file).unwrap();
    assert_eq!(cluster.check_access(&format!("{child} anyone")), "denied");
    for concurrent_move in report["concurrent_moves"].as_array().unwrap() {
        let [document, parent] =
            ["document", "parent"].map(|it| concurrent_move[it].as_str().unwrap());
        cluster.run_successfully(&format!("set-parent {document} {parent}"));
    }
    assert_eq!(cluster.check_access(&format!("{child} anyone")), "viewer");
}

#[test]
fn backup_without_a_cut_reports_the_time_of_its_oldest_shard() {
    let cluster = TestCluster::start();
    let mut times = Vec::new();
    for document in (0..SHARD_COUNT).map(|shard| find_document(ShardId(shard))) {
        cluster.run_successfully(&format!("grant {document} user:bob viewer"));
        std::thread::sleep(Duration::from_millis(500));
        times.push(SystemTime::now());
    }
    cluster.run_successfully(BACKUP);
    let report = cluster.run_command(PREVIEW).expect_json(2);
    assert!(report["has_cut"] == true && parse_reported_time(&report) > times[0], "{report}");

    let cut_path = find_cut_path(&cluster);
    let mut bytes = fs::read(&cut_path).unwrap();
    bytes[8] ^= 1;
    fs::write(&cut_path, bytes).unwrap();
    cluster.run_command(PREVIEW).expect_error(4, "the cut is truncated or altered");
    fs::remove_file(cut_path).unwrap();
    let report = cluster.run_command(PREVIEW).expect_json(2);
    assert!(report["has_cut"] == false && parse_reported_time(&report) < times[0], "{report}");
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_trashes_no_document_that_entered_its_parent_after_the_untrash() {
    let cluster = TestCluster::start();
    let [parent, child] = [0, 1].map(|shard| find_document(ShardId(shard)));
    let heads_path = cluster.path().join("backup/heads.json");
    let scripts = [
        format!("grant root anyone viewer; set-parent {parent} root; trash {parent}"),
        format!("untrash {parent}; set-parent {child} {parent}"),
    ];
    let [earlier, later] = scripts.map(|script| {
        cluster.run_script(&format!("{script}; {BACKUP}"));
        load_cursor(&heads_path, &cluster.root_key()).unwrap()
    });
    // The parent's shard answered the first fetch before the untrash, and the child's after the move.
    let heads = earlier.heads()[..1].iter().chain(&later.heads()[1..]).cloned();
    save_cursor(&heads_path, &SavedHeads::new(later.manifest().clone(), heads)).unwrap();
    extend_cut(&cluster, |_| {}).await;
    lose_all_disks(&cluster);
    let report = restore_and_start(&cluster);
    assert_eq!(report["has_cut"], true);
    fs::remove_file(cluster.load_client_config().head_file).unwrap();
    assert_eq!(cluster.check_access(&format!("{child} anyone")), "denied");
    assert_eq!(report["concurrent_moves"], json!([{ "document": parent, "parent": "root" }]));
    cluster.run_successfully(&format!("set-parent {parent} root"));
    assert_eq!(cluster.check_access(&format!("{child} anyone")), "viewer");
}
