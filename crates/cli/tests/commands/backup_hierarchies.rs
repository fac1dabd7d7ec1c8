//! Restores of nested groups, blocks, restrictions and the records that span shards.

use std::fs;

use freshledger_client::{
    Client, ClientConfig, ClientOptions, SavedHeads, load_cursor, save_cursor,
};
use freshledger_protocol::{
    Identifier, IndexWrite, ObjectKey, Principal, Read, ShardId, WriteBody,
};
use serde_json::{Value, json};

use crate::backup::{BACKUP, lose_all_disks, restore_and_start};
use crate::backup_cut::{extend_cut, start_two_cells};
use crate::listing_indexes::count_indexed_grants;
use crate::partial_backup::{SECOND_CELL, back_up_first_cell, restore_with_option};
use crate::raw_connection::SHARD_COUNT;
use crate::support::{TIMEOUT, TestCluster, open_client};
use crate::upgrade::start_old_cluster;

fn build_id(text: &str) -> Identifier {
    Identifier::parse("id", text).unwrap()
}

/// Returns a principal of `kind` whose records are on `shard`.
fn find_principal(kind: &str, shard: ShardId) -> Principal {
    let mut principals = (0..).map(|index| format!("{kind}:{index}").parse().unwrap());
    principals
        .find(|it| ObjectKey::for_memberships(it).compute_shard(SHARD_COUNT) == shard)
        .unwrap()
}

fn restore_from_backup(cluster: &TestCluster) -> Value {
    lose_all_disks(cluster);
    let report = restore_and_start(cluster);
    fs::remove_file(cluster.load_client_config().head_file).unwrap();
    report
}

/// Returns whether the reverse records of `member` are complete, and their groups.
async fn read_reverse_records(client: &Client, member: &Principal) -> (bool, Vec<Principal>) {
    let read = client.read(Read::for_memberships(member, 10)).await.unwrap();
    let groups = read.reverse_records().iter().map(|it| Principal::Group(it.target.clone()));
    (read.index_state().unwrap().is_complete, groups.collect())
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_repeats_the_blocks_restrictions_and_removed_edges_of_the_cut() {
    let cluster = TestCluster::start();
    cluster.run_script(&format!(
        "grant team group:staff editor; group add group:staff group:sales; \
         group add group:sales user:removed; group add group:staff user:blocked; \
         group add group:staff user:returned; group add group:staff user:unblocked; \
         group add group:staff user:kept; block team user:unblocked; set-parent plan team; \
         set-parent salaries team; set-parent old team --no-inherit; trash old; {BACKUP}"
    ));
    cluster.run_script(
        "group remove group:staff group:sales; block team user:blocked; block team user:returned; \
         unblock team user:returned; unblock team user:unblocked; \
         set-parent salaries team --no-inherit; untrash old",
    );
    extend_cut(&cluster, |_| {}).await;
    let report = restore_from_backup(&cluster);
    for user in ["removed", "blocked", "returned", "unblocked"] {
        assert_eq!(cluster.check_access(&format!("plan user:{user}")), "denied", "{user}");
    }
    assert_eq!(cluster.check_access("plan user:kept"), "editor");
    let documents = ["old", "salaries"];
    let moves = documents.map(|it| json!({ "document": it, "parent": "team", "no_inherit": true }));
    assert_eq!(
        [&report["concurrent_moves"], &report["needs_backfill"]],
        [&json!(moves), &json!(false)]
    );
    for document in documents {
        assert_eq!(cluster.check_access(&format!("{document} user:kept")), "denied", "{document}");
    }
    cluster.run_successfully("audit");
}

#[tokio::test(flavor = "multi_thread")]
async fn departure_records_prevent_no_move_or_deletion_of_a_restore() {
    let cluster = TestCluster::start();
    cluster.run_script("grant team anyone viewer; set-parent moved team; set-parent purged team");
    let client = cluster.open_client().await;
    for ancestor in ["moved", "purged"].map(build_id) {
        let (parent, documents) = (Some(build_id("team")), vec![build_id("abandoned")]);
        client
            .write(WriteBody::from(IndexWrite::Depart { ancestor, parent, documents }))
            .await
            .unwrap();
    }
    drop(client);
    cluster.run_script(&format!("{BACKUP}; clear-parent moved; delete purged"));
    extend_cut(&cluster, |_| {}).await;
    restore_from_backup(&cluster);
    assert_eq!(cluster.check_access("moved anyone"), "denied");
    assert_eq!(cluster.check_access("purged anyone"), "deleted");
}

#[tokio::test(flavor = "multi_thread")]
async fn membership_at_a_later_head_gets_its_reverse_record_from_the_cut() {
    let cluster = TestCluster::start();
    let (member, group) = (find_principal("user", ShardId(0)), find_principal("group", ShardId(1)));
    let heads_path = cluster.path().join("backup/heads.json");
    let scripts = [format!("grant plan {group} viewer"), format!("group add {group} {member}")];
    let [earlier, later] = scripts.map(|script| {
        cluster.run_script(&format!("{script}; {BACKUP}"));
        load_cursor(&heads_path, &cluster.root_key()).unwrap()
    });
    // The member's shard answered the first fetch before the addition, and the group's after it.
    let heads = earlier.heads()[..1].iter().chain(&later.heads()[1..]).cloned();
    save_cursor(&heads_path, &SavedHeads::new(later.manifest().clone(), heads)).unwrap();
    extend_cut(&cluster, |_| {}).await;
    restore_from_backup(&cluster);
    assert_eq!(
        read_reverse_records(&cluster.open_client().await, &member).await,
        (true, vec![group])
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn partial_backup_leaves_the_index_incomplete_until_the_next_upgrade() {
    let cluster = start_two_cells();
    let manifest = cluster.load_manifest().unwrap();
    let [healthy, lost] = [0, 1].map(|cell| manifest.cells[cell].shards.iter().next().unwrap());
    let (member, group) = (find_principal("user", lost), find_principal("group", healthy));
    cluster.run_script(&format!(
        "grant plan group:staff viewer; group add group:staff {group}; {BACKUP}; group add {group} {member}"
    ));
    cluster.kill_nodes(&SECOND_CELL).unwrap();
    back_up_first_cell(&cluster);
    assert_eq!(restore_with_option(&cluster, "--keep-newer-shards")["needs_backfill"], true);
    assert_eq!(cluster.check_access(&format!("plan {member}")), "viewer");
    let client = cluster.open_client().await;
    assert_eq!(read_reverse_records(&client, &member).await, (false, Vec::new()));
    cluster.run_script("audit; cluster upgrade --dir .; audit");
    assert_eq!(read_reverse_records(&client, &member).await, (true, vec![group]));
}

#[tokio::test(flavor = "multi_thread")]
async fn backfill_does_not_resume_at_a_position_that_a_restore_has_lost() {
    let cluster = start_old_cluster(5);
    let config = ClientConfig::load(cluster.admin_config_path()).unwrap();
    let options = ClientOptions { timeout: TIMEOUT, ..ClientOptions::default() };
    let (head_file, admin) = (config.head_file.clone(), open_client(config, options).await);
    admin.activate_format().await.unwrap();
    let mut backfill = admin.begin_backfill(None).await.unwrap().unwrap();
    cluster.run_successfully(BACKUP);
    while let (indexed_count, total_count) = backfill.count_leaves()
        && indexed_count < total_count
    {
        assert!(backfill.run_step().await.unwrap());
    }
    // An interrupted `cluster upgrade` leaves this file.
    cluster.write_file("backfill.toml", toml::to_string(&backfill.position()).unwrap());
    admin.flush().await.unwrap();
    drop((admin, backfill));

    lose_all_disks(&cluster);
    fs::remove_file(head_file).unwrap();
    let report = restore_and_start(&cluster);
    cluster.run_successfully("cluster upgrade --dir .");
    assert_eq!(count_indexed_grants(&cluster.open_client().await, "user:ann").await, 1);
    assert_eq!(report["needs_backfill"], true);
}
