//! The order of an import's writes, and the rows that it withholds.

mod ancestors;
mod narrowings;
mod old_format;

use freshledger_client::{Client, Error, Unavailable};
use freshledger_protocol::{Assignment, ObjectStatus, ShardId, Write};
use serde_json::{Value, json};

use crate::import_hierarchy::{
    InterceptingClient, build_id, has_assignment, import_with_client, list_access_changes,
    write_tree,
};
use crate::proxy::Proxy;
use crate::support::{TestCluster, run_command};

pub(crate) fn write_rows(cluster: &TestCluster, rows: &[Value]) {
    cluster.write_file("tree", String::from_iter(rows.iter().map(|row| format!("{row}\n"))));
}

pub(crate) fn build_grant(document: &str, principal: &str) -> Value {
    json!({ "document": document, "principal": principal, "role": "viewer" })
}

#[test]
fn only_widenings_that_can_reach_a_rejected_deletion_are_withheld() {
    let cluster = TestCluster::start();
    cluster.run_script(
        "set-parent secret project; set-parent note secret; set-parent page note; \
         grant secret group:staff viewer; grant project user:bob owner; heads --save cursor",
    );
    let rows = [
        json!({ "document": "secret", "status": "deleted" }),
        json!({ "document": "note", "status": "active" }),
        build_grant("project", "user:eve"),
        build_grant("page", "user:eve"),
        json!({ "group": "group:staff", "principal": "user:eve" }),
        build_grant("project", "user:bob"),
        build_grant("other", "user:eve"),
        json!({ "document": "sibling", "parent": "project" }),
    ];
    write_rows(&cluster, &rows);
    let preview = cluster.run_json("import tree --since cursor --dry-run").expect_json(1);
    let summary = cluster.run_json("import tree --since cursor").expect_json(1);
    assert_eq!(summary, preview);
    let checks = [
        "secret user:eve",
        "page user:eve",
        "secret user:bob",
        "other user:eve",
        "sibling user:bob",
    ];
    let expected = ["denied", "denied", "viewer", "viewer", "viewer"];
    assert_eq!(checks.map(|it| cluster.check_access(it)), expected);
    assert_eq!(summary["rejected_lines"], json!([1]));
    assert_eq!([&summary["rejected_count"], &summary["withheld_count"]], [4, 3]);
}

#[test]
fn dry_run_predicts_a_move_that_a_deletion_makes_valid() {
    let cluster = TestCluster::start_one_shard();
    cluster.run_successfully("set-parent inner outer");
    write_tree(&cluster, "inner,,deleted outer,inner,");
    let preview = cluster.run_successfully("import tree --dry-run");
    assert_eq!(cluster.run_successfully("import tree"), preview);
}

#[tokio::test]
async fn document_leaves_its_folder_before_that_moves() {
    let cluster = TestCluster::start_one_shard();
    cluster.run_script("grant shared anyone viewer; set-parent child folder");
    let rows = "folder,shared, child,private,";
    assert_eq!(list_access_changes(&cluster, rows, "child anyone").await, ["denied"]);
}

#[tokio::test]
async fn move_within_a_moved_folder_keeps_the_access_of_that_folder() {
    let cluster = TestCluster::start_one_shard();
    cluster.run_script(
        "grant team anyone viewer; set-parent old team; set-parent new team; set-parent child old",
    );
    let rows = "team,archive, child,new,";
    assert_eq!(list_access_changes(&cluster, rows, "child anyone").await, ["viewer"]);
}

#[tokio::test]
async fn repetition_finishes_the_move_of_a_detached_document() {
    let cluster = TestCluster::start_one_shard();
    cluster.run_script(
        "set-parent child team; set-parent new team; grant team user:eve viewer; \
         grant new user:bob viewer; grant bin user:bob viewer; heads --save cursor",
    );
    // `team` must move after `child`, and `child` must not inherit from `new` outside the trash.
    write_tree(&cluster, "team,bin, bin,,trashed child,new,");
    let client = InterceptingClient(cluster.open_client().await, |_, writes: Vec<Write>| {
        let is_move = has_assignment(&writes, |it| matches!(it, Assignment::Parent(_, false)));
        std::future::ready(if is_move {
            Err(Error::Unauthorized("injected".into()))
        } else {
            Ok(())
        })
    });
    import_with_client(&cluster, &client).await.unwrap_err();
    assert_eq!(cluster.check_access("child user:eve"), "denied");
    assert_eq!(cluster.run_successfully("import tree --since cursor")["imported_count"], 2);
    cluster.run_successfully("untrash bin");
    assert_eq!(cluster.check_access("child user:eve"), "viewer");
}

#[tokio::test]
async fn no_widening_follows_a_move_that_a_concurrent_writer_makes_invalid() {
    let cluster = TestCluster::start_one_shard();
    cluster.run_script("set-parent secret project; heads --save cursor");
    let rows =
        [json!({ "document": "secret", "parent": "private" }), build_grant("project", "anyone")];
    write_rows(&cluster, &rows);
    let client = cluster.open_client().await;
    let client = InterceptingClient(client, async |client: Client, _: Vec<Write>| {
        client.set_parent(&build_id("private"), &build_id("secret")).await.map(drop)
    });
    let summary = import_with_client(&cluster, &client).await.unwrap();
    assert_eq!(cluster.check_access("secret anyone"), "denied");
    assert_eq!((summary.rejected_lines, summary.withheld_count), (vec![1], 1));
}

#[tokio::test]
async fn suspensions_that_time_out_do_not_prevent_trashes() {
    let cluster = TestCluster::start_one_shard();
    let accounts =
        (0..50).map(|it| json!({ "account": format!("user:{it}"), "status": "suspended" }));
    let trash = json!({ "document": "plan", "status": "trashed" });
    write_rows(&cluster, &Vec::from_iter(accounts.chain([trash])));
    let client = InterceptingClient(cluster.open_client().await, |_, writes: Vec<Write>| {
        let has_suspension =
            has_assignment(&writes, |it| matches!(it, Assignment::Status(ObjectStatus::Suspended)));
        let timeout = Error::from(Unavailable::Timeout(ShardId(0)));
        std::future::ready(if has_suspension { Err(timeout) } else { Ok(()) })
    });
    import_with_client(&cluster, &client).await.unwrap_err();
    assert_eq!(cluster.check_access("plan anyone"), "trashed");
}

#[test]
fn only_the_narrowing_part_of_a_row_reaches_a_document_whose_deletion_is_rejected() {
    let cluster = TestCluster::start_one_shard();
    cluster.run_script(
        "set-parent secret project; set-parent note secret; grant secret user:bob owner; \
         grant project user:eve editor --expires 30d; heads --save cursor",
    );
    let rows = [
        json!({ "document": "secret", "status": "deleted" }),
        json!({ "document": "note", "status": "active" }),
        build_grant("secret", "user:bob"),
        build_grant("project", "user:eve"),
    ];
    let get_grant = || {
        let entry = cluster.run_successfully("acl project")["entries"][0].take();
        json!([entry["role"], entry["expires_at"].is_null()])
    };
    write_rows(&cluster, &rows);
    let preview = cluster.run_json("import tree --since cursor --dry-run").expect_json(1);
    assert_eq!(cluster.run_json("import tree --since cursor").expect_json(1), preview);
    assert_eq!(cluster.check_access("note user:bob"), "viewer");
    assert_eq!(get_grant(), json!(["viewer", false]));

    write_rows(&cluster, &rows[1..]);
    assert_eq!(cluster.run_successfully("import tree --since cursor")["imported_count"], 1);
    assert_eq!(get_grant(), json!(["viewer", true]));
}

#[tokio::test]
async fn kept_document_is_not_moved_into_a_folder_that_is_deleted_during_an_earlier_round() {
    let cluster = TestCluster::start_one_shard();
    write_tree(&cluster, "team,root, drafts,team, plan,target,");
    let client = cluster.open_client().await;
    let client = InterceptingClient(client, async |client: Client, _: Vec<Write>| {
        _ = client.delete(&build_id("target")).await;
        Ok(())
    });
    assert_eq!(import_with_client(&cluster, &client).await.unwrap().rejected_lines, [4]);
    assert_eq!(cluster.check_access("plan anyone"), "denied");
}

#[test]
fn file_repairs_a_cycle_and_moves_a_document_within_it() {
    let cluster = TestCluster::start_one_shard();
    cluster.run_script("set-parent plan a; set-parent a b; grant c anyone viewer");
    // The second move passes its validation before the first is applied, as concurrent moves can.
    let (proxy, mut directory) = (Proxy::start(&cluster), Some(cluster.path().to_owned()));
    proxy.edit_requests(move |request| {
        if let Some(directory) = directory.take_if(|_| !request.writes.is_empty()) {
            let arguments = "set-parent b c --config admin.toml --node 2 --timeout 2m";
            run_command(&directory, arguments).expect_code(0);
        }
    });
    cluster.run_script("set-parent c a --node 1; heads --save cursor");
    assert_eq!(cluster.run_json("check plan anyone").expect_json(1)["reason"], "parent_cycle");
    write_tree(&cluster, "c,, plan,c,");
    cluster.run_successfully("import tree --since cursor");
    assert_eq!(cluster.check_access("plan anyone"), "viewer");
}
