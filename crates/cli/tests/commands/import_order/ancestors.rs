//! The ancestors and the restriction of a document during an import, and after a kill.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use freshledger_client::Error;
use freshledger_import::ShardClient;
use freshledger_protocol::{DocumentChange, RequestId, ShardId, Write, WriteBody};
use serde_json::{Value, json};

use crate::import_hierarchy::{InterceptingClient, build_id, import_with_client, write_tree};
use crate::import_order::write_rows;
use crate::support::TestCluster;

/// Imports the file `tree`, and fails each batch after the first `batch_count`. Returns whether it completed.
async fn import_until_killed(cluster: &TestCluster, batch_count: usize) -> bool {
    let sent_count = Arc::new(AtomicUsize::new(0));
    let client = InterceptingClient(cluster.open_client().await, move |_, _| {
        let is_killed = sent_count.fetch_add(1, Ordering::Relaxed) >= batch_count;
        std::future::ready(if is_killed {
            Err(Error::Unauthorized("killed".into()))
        } else {
            Ok(())
        })
    });
    import_with_client(cluster, &client).await.is_ok()
}

/// Two folders trade their documents and their parents, so both documents need a temporary move.
const TRADE_SCRIPT: &str = "set-parent left# workspace#; set-parent right# workspace#; \
    set-parent a# left#; set-parent b# right#; set-parent plan# a#; set-parent secret# b# --no-inherit";

fn write_trade(cluster: &TestCluster, suffix: usize) {
    cluster.run_script(
        &format!("{TRADE_SCRIPT}; heads --save cursor").replace('#', &suffix.to_string()),
    );
    write_tree(
        cluster,
        &"a#,right#, b#,left#, plan#,b#, secret#,a#,".replace('#', &suffix.to_string()),
    );
}

#[tokio::test]
async fn block_and_deletion_of_a_common_ancestor_apply_after_every_kill() {
    let cluster = TestCluster::start_one_shard();
    for count in 1.. {
        write_trade(&cluster, count);
        let is_complete = import_until_killed(&cluster, count).await;
        cluster.run_script(&format!(
            "grant plan{count} user:eve editor; grant secret{count} user:eve editor; block workspace{count} user:eve"
        ));
        let check_documents =
            || ["plan", "secret"].map(|it| cluster.check_access(&format!("{it}{count} user:eve")));
        assert_eq!(check_documents(), ["denied"; 2], "after {count} batches");
        cluster.run_script(&format!("delete workspace{count}; import tree --since cursor"));
        assert_eq!(check_documents(), ["deleted"; 2], "after {count} batches");
        if is_complete {
            assert!(count > 2, "the file needs temporary moves");
            break;
        }
    }
}

#[tokio::test]
async fn repetition_ends_only_the_temporary_restrictions() {
    let cluster = TestCluster::start_one_shard();
    for count in 1.. {
        write_trade(&cluster, count);
        let is_complete = import_until_killed(&cluster, count).await;
        cluster.run_script(&format!(
            "import tree --since cursor; grant workspace{count} anyone viewer"
        ));
        let decisions =
            ["plan", "secret"].map(|it| cluster.check_access(&format!("{it}{count} anyone")));
        assert_eq!(decisions, ["viewer", "denied"], "after {count} batches");
        if is_complete {
            break;
        }
    }
}

#[tokio::test]
async fn plain_move_ends_only_the_temporary_restrictions() {
    let cluster = TestCluster::start_one_shard();
    cluster.run_script("grant shared anyone viewer");
    let mut temporary_count = 0;
    for count in 2.. {
        write_trade(&cluster, count);
        let is_complete = import_until_killed(&cluster, count / 2).await;
        let acl = cluster.run_successfully(&format!("acl plan{count}"));
        temporary_count += usize::from(acl["no_inherit"] == true);
        // This restriction changes nothing if the document has a temporary one.
        let is_restricted = count % 2 == 0;
        if is_restricted {
            let parent = acl["parent"].as_str().unwrap();
            cluster.run_script(&format!("set-parent plan{count} {parent} --no-inherit"));
        }
        let decisions = ["plan", "secret"].map(|name| {
            cluster.run_script(&format!("set-parent {name}{count} shared"));
            cluster.check_access(&format!("{name}{count} anyone"))
        });
        let expected = [if is_restricted { "denied" } else { "viewer" }, "denied"];
        assert_eq!(decisions, expected, "after {} batches", count / 2);
        if is_complete {
            break;
        }
    }
    assert!(temporary_count >= 2, "the file needs temporary moves");
}

#[test]
fn only_an_explicit_value_lifts_a_restriction() {
    let cluster = TestCluster::start_one_shard();
    cluster.run_script("grant shared anyone viewer; set-parent secret team --no-inherit");
    let import_row = |row: Value| {
        write_rows(&cluster, &[row]);
        cluster.run_script("heads --save cursor; import tree --since cursor");
        let summary = cluster.run_successfully("import tree --since cursor");
        assert_eq!([&summary["imported_count"], &summary["superseded_count"]], [0, 0]);
        cluster.check_access("secret anyone")
    };
    for (row, expected) in [
        (json!({ "document": "secret", "parent": "shared" }), "denied"),
        (json!({ "document": "secret", "parent": null }), "denied"),
        (json!({ "document": "secret", "parent": "shared", "no_inherit": null }), "denied"),
        (json!({ "document": "secret", "parent": null, "no_inherit": false }), "denied"),
        (json!({ "document": "secret", "parent": "shared" }), "viewer"),
        (json!({ "document": "secret", "parent": null, "no_inherit": true }), "denied"),
        (json!({ "document": "secret", "parent": "shared" }), "denied"),
        (json!({ "document": "secret", "parent": "shared", "no_inherit": false }), "viewer"),
    ] {
        assert_eq!(import_row(row.clone()), expected, "{row}");
    }
}

#[test]
fn later_row_without_a_value_keeps_the_restriction_of_an_earlier_row() {
    let cluster = TestCluster::start_one_shard();
    let rows = "same,shared,true\nsame,shared,\nmoved,team,true\nmoved,shared,\n\
        lifted,shared,true\nlifted,shared,false\n";
    cluster.write_file("tree", format!("document,parent,no_inherit\n{rows}"));
    cluster.run_script("grant shared anyone viewer; import tree --on-conflict last");
    let decisions =
        ["same", "moved", "lifted"].map(|it| cluster.check_access(&format!("{it} anyone")));
    assert_eq!(decisions, ["denied", "denied", "viewer"]);
    assert_eq!(cluster.run_successfully("acl moved")["parent"], "shared");
}

#[test]
fn swap_of_two_ancestors_of_one_document_is_withheld() {
    let cluster = TestCluster::start_one_shard();
    cluster.run_script("set-parent plan inner; set-parent inner outer; heads --save cursor");
    write_tree(&cluster, "inner,, outer,inner, plan,outer, old,,deleted");
    let summary = cluster.run_json("import tree --since cursor").expect_json(1);
    assert_eq!([&summary["withheld_count"], &summary["imported_count"]], [3, 1]);
    assert_eq!(cluster.run_successfully("acl plan")["parent"], "inner");
    cluster.run_script("set-parent plan outer; import tree --since cursor");
    assert_eq!(cluster.run_successfully("acl outer")["parent"], "inner");
}

/// Writes what release 0.4.0 wrote when it moved `document` into a placeholder.
async fn move_into_placeholder(cluster: &TestCluster, document: &str) {
    let client = cluster.open_client().await;
    let changes = vec![DocumentChange::for_move(Some(build_id("import-placeholder-1-2")), true)];
    let mut request_id = RequestId(rand::random());
    request_id.0[..8].copy_from_slice(b"import\0\x02");
    let write = Write {
        request_id,
        base_size: client.fetch_head(ShardId(0)).await.unwrap().size,
        if_version: None,
        body: WriteBody::Document { document: build_id(document), changes },
        actor: None,
    };
    client.submit_writes(vec![write]).await.remove(0).unwrap();
}

#[tokio::test]
async fn repetition_completes_the_moves_that_release_0_4_left_in_a_placeholder() {
    let cluster = TestCluster::start_one_shard();
    cluster.run_script(
        "set-parent import-placeholder-1-2 import-placeholder-1-1; set-parent plan team; \
         set-parent memo gone; grant workspace anyone viewer; grant memo anyone viewer; heads --save cursor",
    );
    move_into_placeholder(&cluster, "plan").await;
    move_into_placeholder(&cluster, "memo").await;
    write_tree(&cluster, "team,workspace, plan,team, memo,gone,");
    cluster.run_script("delete gone; import tree --since cursor");
    let decisions = ["plan anyone", "memo anyone"].map(|it| cluster.check_access(it));
    assert_eq!(decisions, ["viewer", "deleted"]);
}
