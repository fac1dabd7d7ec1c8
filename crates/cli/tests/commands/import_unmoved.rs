//! `import` beside documents whose move is skipped, or whose chain is invalid.

use freshledger_client::Client;
use freshledger_protocol::Write;
use serde_json::json;

use crate::import_hierarchy::{
    InterceptingClient, build_id, import_with_client, list_access_changes, write_tree,
};
use crate::import_order::{build_grant, write_rows};
use crate::support::TestCluster;

fn write_move_and_grants(cluster: &TestCluster) {
    let move_row = json!({ "document": "secret", "parent": "private" });
    write_rows(
        cluster,
        &[move_row, build_grant("project", "anyone"), build_grant("other", "anyone")],
    );
}

#[test]
fn grant_does_not_reach_a_document_whose_move_is_skipped() {
    for (script, options, count_name) in [
        (
            "heads --save cursor; revoke-all secret --keep-inherited",
            " --since cursor",
            "emptied_object_count",
        ),
        ("heads", "", "superseded_count"),
    ] {
        let cluster = TestCluster::start_one_shard();
        write_tree(&cluster, "secret,project,");
        cluster.run_script(&format!("import tree; {script}"));
        write_move_and_grants(&cluster);
        let preview = cluster.run_json(&format!("import tree{options} --dry-run"));
        let output = cluster.run_json(&format!("import tree{options}"));
        let decisions = ["secret anyone", "other anyone"].map(|it| cluster.check_access(it));
        assert_eq!(decisions, ["denied", "viewer"]);
        let summary = output.expect_json(1);
        assert_eq!(preview.expect_json(1), summary);
        assert_eq!([count_name, "withheld_count", "rejected_count"].map(|it| &summary[it]), [1; 3]);
    }
}

#[test]
fn summary_of_withheld_rows_says_how_to_apply_a_skipped_move() {
    let cluster = TestCluster::start_one_shard();
    write_tree(&cluster, "secret,project,");
    cluster.run_script("import tree; heads --save cursor");
    write_move_and_grants(&cluster);
    let output = cluster.run_command("import tree");
    assert_eq!(output.code, Some(1));
    assert!(
        output.stdout.contains("skipped moves or apply them with --since"),
        "{}",
        output.stdout
    );
    assert_eq!(cluster.run_successfully("import tree --since cursor")["rejected_count"], 0);
}

#[tokio::test]
async fn grant_does_not_reach_a_document_that_is_emptied_during_its_move() {
    let cluster = TestCluster::start_one_shard();
    cluster.run_script("set-parent secret project; heads --save cursor");
    write_move_and_grants(&cluster);
    let client = cluster.open_client().await;
    let client = InterceptingClient(client, async |client: Client, _: Vec<Write>| {
        client.revoke_own_grants(&build_id("secret"), &[]).await.map(drop)
    });
    let summary = import_with_client(&cluster, &client).await.unwrap();
    assert_eq!(cluster.check_access("secret anyone"), "denied");
    assert_eq!((summary.emptied_object_count, summary.withheld_count), (1, 1));
}

/// Gives `page` the 101 ancestors `level98` to `level0`, `team` and `shared`. `drafts` is in `team`.
fn start_with_overlong_chain() -> TestCluster {
    let cluster = TestCluster::start_one_shard();
    let levels = String::from_iter((1..99).map(|it| format!("level{it},level{}, ", it - 1)));
    write_tree(&cluster, &(levels + "page,level98, level0,team, drafts,team,"));
    cluster.run_script("import tree; set-parent team shared");
    cluster
}

#[tokio::test]
async fn overlong_descendant_does_not_inherit_from_the_folder_that_its_ancestor_leaves() {
    let cluster = start_with_overlong_chain();
    cluster.run_successfully("grant shared anyone viewer");
    let rows = "team,private, level98,drafts,";
    assert_eq!(list_access_changes(&cluster, rows, "page anyone").await, ["denied"]);
    cluster.run_successfully("grant private anyone viewer");
    assert_eq!(cluster.check_access("page anyone"), "viewer");
}

#[tokio::test]
async fn overlong_document_is_not_allowed_on_its_way_into_the_trash() {
    for rows in ["page,drafts,", "level98,drafts, page,level98,"] {
        let cluster = start_with_overlong_chain();
        cluster.run_successfully("grant page anyone viewer");
        let rows = format!("team,bin, bin,,trashed {rows}");
        let decisions = list_access_changes(&cluster, &rows, "page anyone").await;
        assert!(!decisions.contains(&"viewer".to_owned()), "{rows}: {decisions:?}");
    }
}

#[test]
fn overlong_document_whose_move_is_rejected_stays_denied() {
    let cluster = start_with_overlong_chain();
    cluster.run_script(
        "grant page anyone viewer; set-parent old bin; delete bin; heads --save cursor",
    );
    write_tree(&cluster, "team,, page,old,");
    assert_eq!(
        cluster.run_json("import tree --since cursor").expect_json(1)["rejected_lines"],
        json!([3])
    );
    assert_eq!(cluster.check_access("page anyone"), "denied");
}

#[test]
fn dry_run_predicts_the_rejection_of_an_unchanged_parent_in_an_overlong_chain() {
    let cluster = start_with_overlong_chain();
    cluster.run_successfully("heads --save cursor");
    write_tree(&cluster, "page,level98, level98,level97,");
    let preview = cluster.run_json("import tree --since cursor --dry-run");
    let summary = cluster.run_json("import tree --since cursor").expect_json(1);
    assert_eq!(summary["rejected_lines"], json!([2]));
    assert_eq!(preview.expect_json(1), summary);
}

/// An import cannot list descendants, so it does not know that the chain of `page` is overlong.
#[tokio::test]
async fn unlisted_overlong_document_is_not_allowed_on_its_way_into_the_trash() {
    let cluster = start_with_overlong_chain();
    cluster.run_successfully("grant page anyone viewer");
    let rows = "team,bin, bin,,trashed level98,drafts,";
    let decisions = list_access_changes(&cluster, rows, "page anyone").await;
    assert!(!decisions.contains(&"viewer".to_owned()), "{decisions:?}");
}

#[tokio::test]
async fn unlisted_document_that_stays_overlong_is_not_allowed_during_a_swap() {
    let cluster = start_with_overlong_chain();
    cluster.run_successfully("grant page anyone viewer");
    let rows = "level0,shared, team,level0, level1,team,";
    assert!(!list_access_changes(&cluster, rows, "page anyone").await.contains(&"viewer".into()));
    // Any first move would take `level1` out of a folder that the file gives it too.
    assert_eq!(cluster.run_json("import tree --since cursor").expect_json(1)["withheld_count"], 3);
    assert_eq!(cluster.run_successfully("acl level1")["parent"], "level0");
}

#[tokio::test]
async fn unlisted_document_that_becomes_overlong_does_not_inherit_from_a_new_ancestor() {
    let cluster = start_with_overlong_chain();
    cluster.run_script("clear-parent team; grant drafts anyone viewer");
    let rows = "team,shared, level1,drafts,";
    assert!(!list_access_changes(&cluster, rows, "page anyone").await.contains(&"viewer".into()));
    assert_eq!(cluster.check_access("level98 anyone"), "viewer");
}

#[test]
fn unlisted_overlong_descendant_of_a_document_whose_deletion_is_rejected_stays_denied() {
    let cluster = start_with_overlong_chain();
    cluster.run_script("grant page anyone viewer; set-parent note level0; heads --save cursor");
    write_rows(
        &cluster,
        &[
            json!({ "document": "team", "parent": null }),
            json!({ "document": "level0", "status": "deleted" }),
            json!({ "document": "note", "status": "active" }),
        ],
    );
    let summary = cluster.run_json("import tree --since cursor").expect_json(1);
    assert_ne!(cluster.check_access("page anyone"), "viewer");
    assert_eq!((&summary["rejected_lines"], &summary["withheld_count"]), (&json!([2]), &json!(1)));
}

#[tokio::test]
async fn placeholder_that_another_writer_has_changed_is_not_used() {
    let cluster = TestCluster::start_one_shard();
    cluster.run_script(
        "set-parent child team; set-parent team root; grant import-placeholder-1-1 anyone viewer; \
         trash import-placeholder-2-2; set-parent import-placeholder-3-1 shared; \
         grant shared anyone viewer",
    );
    let rows = "team,bin, bin,,trashed new,team, child,new,";
    assert_eq!(list_access_changes(&cluster, rows, "child anyone").await, ["denied", "trashed"]);
    assert_eq!(cluster.run_successfully("acl child")["parent"], "new");
}
