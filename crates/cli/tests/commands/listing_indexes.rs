//! The backfill and the audit of the indexes of listings.

use std::fs;
use std::process::Stdio;

use freshledger_client::{Client, ClientConfig, ClientOptions};
use freshledger_protocol::{
    Edge, EntryPosition, Identifier, IndexScope, IndexWrite, Read, WriteBody,
};

use crate::backup::BACKUP;
use crate::backup_cut::PREVIEW;
use crate::support::{TIMEOUT, TestCluster, build_command, list_field, wait_until};
use crate::upgrade::start_old_cluster;

const UPGRADE: &str = "cluster upgrade --dir .";

fn build_id(text: &str) -> Identifier {
    Identifier::parse("id", text).unwrap()
}

/// Returns the number of documents in the grant index of `principal`. The indexes must be complete.
pub(crate) async fn count_indexed_grants(client: &Client, principal: &str) -> usize {
    let (principal, mut count) = (principal.parse().unwrap(), 0);
    for shard in client.manifest().shards().iter() {
        let read = Read::for_grants(&principal, shard, EntryPosition::FIRST, 10_000);
        let page = client.read(read).await.unwrap();
        assert!(page.index_state().unwrap().supports_listings());
        count += page.indexed_grants().len();
    }
    count
}

#[tokio::test(flavor = "multi_thread")]
async fn killed_upgrade_resumes_its_backfill() {
    let cluster = start_old_cluster(5);
    let rows = String::from_iter((0..8_000).map(|index| format!("{index},user:bob,viewer\n")));
    cluster.write_file("grants.csv", format!("document,principal,role\n{rows}"));
    cluster.run_script("import grants.csv; set-parent 7 plan");
    let mut upgrade = build_command(cluster.path(), UPGRADE).stdout(Stdio::null()).spawn().unwrap();
    wait_until(|| {
        let position = fs::read_to_string(cluster.path().join("backfill.toml"));
        position.is_ok_and(|text| text.contains("1024")) || upgrade.try_wait().unwrap().is_some()
    });
    upgrade.kill().unwrap();
    upgrade.wait().unwrap();
    cluster.run_script(&format!("revoke 7999 user:bob; set-parent 8 plan; {UPGRADE}; audit"));
    let client = cluster.open_client().await;
    assert_eq!(count_indexed_grants(&client, "user:bob").await, 7_999);
    let read = Read::for_children(&build_id("plan"), EntryPosition::FIRST, 10);
    assert_eq!(client.read(read).await.unwrap().reverse_records().len(), 2);
    let changes = cluster.run_command("changes --all --json --timeout 2m").expect_code(0).stdout;
    assert_eq!(changes.matches("begin_backfill").count(), 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn audit_reports_a_child_without_its_record_until_a_reindex() {
    let cluster = TestCluster::start();
    cluster.run_script("set-parent plan team; set-parent notes team; audit --state audit");
    let (client, edge) = (
        cluster.open_client().await,
        Edge::Child { child: build_id("plan"), parent: build_id("team") },
    );
    let shard = edge.compute_reverse_shard(client.manifest().shard_count);
    // This writer omits the confirmation that must precede it.
    let prune = IndexWrite::PruneReverse { shard, edges: vec![(edge, u64::MAX)] };
    client.write(WriteBody::from(prune)).await.unwrap();
    for _ in 0..2 {
        let findings = &cluster.run_json("audit --state audit").expect_json(4)["findings"];
        assert_eq!(list_field(findings, "kind"), ["unindexed_child"]);
        assert!(findings[0]["message"].as_str().unwrap().contains("\"plan\""), "{findings}");
    }
    cluster.run_script(&format!("{UPGRADE} --reindex; audit --state audit"));
}

#[tokio::test(flavor = "multi_thread")]
async fn audit_reports_a_grant_without_its_entry_until_a_reindex() {
    let cluster = start_old_cluster(5);
    let config = ClientConfig::load(cluster.path().join("clients/admin/client.toml")).unwrap();
    let options = ClientOptions { timeout: TIMEOUT, ..ClientOptions::default() };
    let admin = Client::open(&config, options).await.unwrap();
    admin.activate_format().await.unwrap();
    // This admin omits the backfill between the two writes.
    for shard in admin.manifest().shards().iter() {
        let (id, scope) = ([1; 16], IndexScope::All);
        for write in [IndexWrite::Begin { shard, id }, IndexWrite::Complete { shard, id, scope }] {
            admin.write(WriteBody::from(write)).await.unwrap();
        }
    }
    drop(admin);
    let findings = &cluster.run_json("audit").expect_json(4)["findings"];
    assert_eq!(list_field(findings, "kind"), ["unindexed_grant"]);
    cluster.run_script(&format!("{UPGRADE} --reindex; audit"));
    assert_eq!(count_indexed_grants(&cluster.open_client().await, "user:ann").await, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn backup_between_the_activation_and_the_backfill_needs_a_backfill() {
    let cluster = start_old_cluster(5);
    let config = ClientConfig::load(cluster.path().join("clients/admin/client.toml")).unwrap();
    let options = ClientOptions { timeout: TIMEOUT, ..ClientOptions::default() };
    Client::open(&config, options).await.unwrap().activate_format().await.unwrap();
    cluster.run_successfully(BACKUP);
    assert_eq!(cluster.run_command(PREVIEW).expect_json(2)["needs_backfill"], true);
    cluster.run_script(&format!("{UPGRADE}; {BACKUP}"));
    assert_eq!(cluster.run_command(PREVIEW).expect_json(2)["needs_backfill"], false);
}
