//! `import` after a narrowing that has not applied, the barrier of its blocks, and its graph of groups.

use freshledger_cluster::InitOptions;
use freshledger_protocol::limits::GROUP_LEVELS_MAX;
use freshledger_protocol::{LeafRead, ObjectKey, ShardId};
use serde_json::{Value, json};

use crate::import_hierarchy::build_id;
use crate::import_order::{build_grant, write_rows};
use crate::support::TestCluster;

#[test]
fn widening_that_depends_on_a_skipped_narrowing_is_withheld() {
    let cluster = TestCluster::start_one_shard();
    let folder_grant = build_grant("team#", "user:eve#");
    let member = json!({ "group": "group:staff#", "principal": "user:eve#" });
    let ended_grant = json!({ "document": "plan#", "principal": "group:staff#", "role": "viewer", "expires_at": "2001-01-01T00:00:00Z" });
    let ended_member = json!({ "group": "group:staff#", "principal": "user:eve#", "expires_at": "2001-01-01T00:00:00Z" });
    let trash = json!({ "document": "plan#", "status": "trashed" });
    let block = json!({ "document": "plan#", "blocked": "user:eve#" });
    let cases = [
        ("untrash plan#", json!({ "document": "plan#", "status": "deleted" }), &folder_grant),
        (
            "set-parent plan# team#",
            json!({ "document": "plan#", "parent": "private#" }),
            &folder_grant,
        ),
        (
            "set-parent plan# team#",
            json!({ "document": "plan#", "parent": "team#", "no_inherit": true }),
            &folder_grant,
        ),
        ("untrash plan#", trash.clone(), &folder_grant),
        (
            "untrash plan#; grant shared# anyone viewer",
            trash,
            &json!({ "document": "team#", "parent": "shared#" }),
        ),
        ("block plan# user:eve#; unblock plan# user:eve#", block, &folder_grant),
        (
            "resume-account user:eve#",
            json!({ "account": "user:eve#", "status": "suspended" }),
            &folder_grant,
        ),
        ("grant plan# group:staff# viewer", ended_grant, &member),
        ("group add group:staff# user:eve#", ended_member, &build_grant("team#", "group:staff#")),
    ];
    for (index, (script, narrowing, widening)) in cases.into_iter().enumerate() {
        let add_suffix = |text: &str| text.replace('#', &index.to_string());
        cluster.run_script(&add_suffix(&format!(
            "set-parent plan# team#; grant other# user:eve# viewer; heads --save cursor; {script}"
        )));
        let rows = [&narrowing, widening, &build_grant("other#", "user:ann#")];
        write_rows(
            &cluster,
            &rows.map(|row| add_suffix(&row.to_string()).parse::<Value>().unwrap()),
        );
        let preview = cluster.run_json("import tree --since cursor --dry-run");
        let output = cluster.run_json("import tree --since cursor");
        assert_eq!(cluster.check_access(&add_suffix("plan# user:eve#")), "denied", "{narrowing}");
        let summary = output.expect_json(1);
        assert_eq!(preview.expect_json(1), summary);
        // An unsafe move withholds the independent grant too.
        let withheld_count = if widening.get("parent").is_some() { 2 } else { 1 };
        let counts = [&summary["superseded_count"], &summary["withheld_count"]];
        assert_eq!(counts, [1, withheld_count], "{narrowing}");
    }
}

#[test]
fn skipped_row_withholds_nothing_if_the_ledger_gives_no_more() {
    let cluster = TestCluster::start_one_shard();
    cluster.run_script(
        "grant plan group:staff owner; revoke plan group:staff; block plan user:ann; trash old; \
         set-parent plan team --no-inherit; suspend-account user:bob",
    );
    let rows = [
        build_grant("plan", "group:staff"),
        json!({ "document": "plan", "blocked": "user:ann" }),
        json!({ "document": "old", "status": "trashed" }),
        json!({ "document": "plan", "parent": "team", "no_inherit": false }),
        json!({ "account": "user:bob", "status": "active" }),
        json!({ "group": "group:staff", "principal": "user:ann" }),
        build_grant("team", "anyone"),
    ];
    write_rows(&cluster, &rows);
    let summary = cluster.run_successfully("import tree");
    assert_eq!([&summary["superseded_count"], &summary["imported_count"]], [5, 2]);
}

/// A write with a required role is valid for 400 ms after its check, so it cannot follow such a leaf.
#[tokio::test]
async fn every_shard_has_a_leaf_after_the_writes_of_a_blocked_actor_have_expired() {
    let cluster = TestCluster::start();
    cluster.run_successfully("set-parent plan team");
    write_rows(&cluster, &[json!({ "document": "team", "blocked": "user:ann" })]);
    let client = cluster.open_client().await;
    let read_timestamp_ms = async |shard, start| {
        let page = client.read_leaves(shard, LeafRead::Range { start, count: 1 }).await.unwrap();
        page.leaves[0].decode().unwrap().timestamp_ms
    };
    // The first import may have been killed before its barrier, so the second has one too.
    for count_name in ["imported_count", "already_imported_count"] {
        let earlier_heads = client.fetch_heads().await.unwrap();
        assert_eq!(cluster.run_successfully("import tree")[count_name], 1);
        let version = cluster.run_successfully("acl team")["version"].as_u64().unwrap();
        let shard_count = client.manifest().shard_count;
        let team_shard = ObjectKey::for_document(&build_id("team")).compute_shard(shard_count);
        let blocked_at_ms = read_timestamp_ms(team_shard, version).await;
        for shard in (0..shard_count).map(ShardId) {
            let size = client.fetch_head(shard).await.unwrap().size;
            assert!(size > earlier_heads.get_head(shard).map_or(0, |it| it.size), "{shard}");
            assert!(read_timestamp_ms(shard, size - 1).await >= blocked_at_ms + 400, "{shard}");
        }
    }
}

#[test]
fn subgroups_on_all_shards_are_validated_as_one_graph() {
    let cluster =
        TestCluster::start_with_options(InitOptions { shard_count: 16, ..InitOptions::default() });
    let build_edge = |group: String, member: String| json!({ "group": format!("group:{group}"), "principal": format!("group:{member}") });
    let cycles = (0..20).flat_map(|it| {
        [("a", "b"), ("b", "a")]
            .map(|(group, member)| build_edge(format!("{group}{it}"), format!("{member}{it}")))
    });
    let chains = (0..20).flat_map(|chain| {
        (0..GROUP_LEVELS_MAX)
            .map(move |it| build_edge(format!("c{chain}-{it}"), format!("c{chain}-{}", it + 1)))
    });
    write_rows(&cluster, &Vec::from_iter(cycles.chain(chains)));
    for _ in 0..2 {
        assert_eq!(cluster.run_json("import tree").expect_json(1)["rejected_count"], 40);
    }
}
