//! `import` of moves and deletions into a ledger that already has folders.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use freshledger_client::{Client, Error, Receipt, load_cursor};
use freshledger_import::{
    ConflictPolicy, ImportError, ImportOptions, InputRules, ShardClient, Summary, prepare_import,
};
use freshledger_protocol::{Assignment, Identifier, ObjectStatus, Write};
use serde_json::{Value, json};

use crate::import::count_leaves;
use crate::support::TestCluster;

/// Writes `rows`, which are separated by spaces, to the file `tree`.
pub(crate) fn write_tree(cluster: &TestCluster, rows: &str) {
    cluster.write_file("tree", format!("document,parent,status\n{}\n", rows.replace(' ', "\n")));
}

/// Imports `rows` after a dry run, which must predict the summary and write nothing.
#[track_caller]
fn import_tree(cluster: &TestCluster, rows: &str, options: &str, expected_code: i32) -> Value {
    write_tree(cluster, rows);
    let leaf_count = count_leaves(cluster);
    let preview = cluster.run_json(&format!("import tree{options} --dry-run"));
    assert_eq!(count_leaves(cluster), leaf_count);
    let summary = cluster.run_json(&format!("import tree{options}")).expect_json(expected_code);
    assert_eq!(preview.expect_json(expected_code), summary);
    summary
}

/// Returns the rows that put `PREFIX{level}` into `PREFIX{level - 1}`.
fn build_chain(prefix: &str, levels: impl Iterator<Item = usize>) -> String {
    Vec::from_iter(levels.map(|level| format!("{prefix}{level},{prefix}{},", level - 1))).join(" ")
}

fn get_status(cluster: &TestCluster, document: &str) -> Value {
    let output = cluster.run_json(&format!("document-status {document}"));
    serde_json::from_str::<Value>(&output.stdout).unwrap()["status"].clone()
}

#[test]
fn empty_parent_and_active_status_are_applied_or_counted() {
    let cluster = TestCluster::start();
    let summary = import_tree(&cluster, "shared,, plan,shared, memo,,trashed", "", 0);
    assert_eq!([&summary["imported_count"], &summary["unchanged_count"]], [2, 4]);
    cluster.write_file("accounts", "account,status\nuser:ann,active\n");
    cluster.run_script(
        "grant shared user:bob editor; grant memo user:ann owner; suspend-account user:ann; \
         heads --save cursor",
    );
    let (rows, checks) = ("shared,, plan,, memo,,active", ["plan user:bob", "memo user:ann"]);
    assert_eq!(import_tree(&cluster, rows, "", 0)["superseded_lines"], json!([3, 4]));
    assert_eq!(cluster.run_successfully("import accounts")["superseded_count"], 1);
    assert_eq!(checks.map(|it| cluster.check_access(it)), ["editor", "trashed"]);

    let summary = import_tree(&cluster, rows, " --since cursor", 0);
    assert_eq!([&summary["imported_count"], &summary["unchanged_count"]], [2, 4]);
    assert_eq!(cluster.run_successfully("import accounts --since cursor")["imported_count"], 1);
    assert_eq!(checks.map(|it| cluster.check_access(it)), ["denied", "owner"]);

    cluster.run_script("trash memo; set-parent plan shared");
    let summary = import_tree(&cluster, rows, " --since cursor", 0);
    assert_eq!(summary["superseded_lines"], json!([3, 4]));
}

#[test]
fn deletion_is_rejected_while_a_kept_document_is_below_it() {
    let cluster = TestCluster::start();
    import_tree(&cluster, "a,old, b,inner, inner,outer, c,other, d,obsolete,", "", 0);
    // The moves of `a` and `b` are skipped, and the file leaves `d` in the folder that it deletes.
    let rows = "old,,deleted outer,,deleted obsolete,,deleted a,new, b,, d,obsolete,";
    assert_eq!(import_tree(&cluster, rows, "", 1)["rejected_lines"], json!([2, 3]));
    cluster.write_file("statuses", "document,status\nother,deleted\nc,active\n");
    assert_eq!(cluster.run_json("import statuses").expect_json(1)["rejected_lines"], json!([2]));
    let list_statuses = |documents: [&str; 4]| documents.map(|it| get_status(&cluster, it));
    assert_eq!(list_statuses(["a", "b", "c", "d"]), ["active", "active", "active", "deleted"]);

    cluster.run_successfully("heads --save cursor");
    import_tree(&cluster, rows, " --since cursor", 0);
    let expected = ["active", "active", "deleted", "deleted"];
    assert_eq!(list_statuses(["a", "b", "old", "outer"]), expected);
}

#[test]
fn kept_document_is_not_moved_below_a_deleted_folder() {
    let cluster = TestCluster::start();
    cluster.run_script("set-parent inner old; set-parent c folder; set-parent c2 c; delete old");
    let rows = "a,inner, old,,active b,old, folder,obsolete, obsolete,old, c2,c,";
    assert_eq!(import_tree(&cluster, rows, "", 1)["rejected_lines"], json!([2, 4, 6]));
    let rows = "old,,deleted d,old, obsolete,old,";
    assert_eq!(import_tree(&cluster, rows, "", 0)["imported_count"], 2);
    let statuses = ["a", "b", "d"].map(|it| get_status(&cluster, it));
    assert_eq!(statuses, ["active", "active", "deleted"]);
}

#[test]
fn moves_that_form_a_cycle_with_the_ledger_are_rejected() {
    let cluster = TestCluster::start();
    let build_rows = |pattern: &str| {
        Vec::from_iter((0..8).map(|team| pattern.replace('#', &team.to_string()))).join(" ")
    };
    import_tree(&cluster, &build_rows("a#,b#, c#,d#,"), "", 0);
    let summary = import_tree(&cluster, &build_rows("b#,c#, d#,a#,"), "", 1);
    assert_eq!([&summary["imported_count"], &summary["rejected_count"]], [8, 8]);
    for team in 0..8 {
        cluster.run_successfully(&format!("grant a{team} anyone owner"));
        assert_eq!(cluster.check_access(&format!("a{team} anyone")), "owner");
    }
}

#[test]
fn moves_that_exceed_the_ancestor_limit_with_the_ledger_are_rejected() {
    let cluster = TestCluster::start();
    import_tree(&cluster, &build_chain("f", 1..=96), "", 0);
    let summary = import_tree(&cluster, &build_chain("f", 97..=104), "", 1);
    assert_eq!(summary["rejected_lines"], json!([6]));
    // The file shows the 3 levels below `f101`, which do not fit below the 98 of `f97`.
    let rows = format!("f101,f97, {}", build_chain("f", 102..=104));
    assert_eq!(import_tree(&cluster, &rows, "", 1)["rejected_lines"], json!([2]));
    cluster.run_script("grant f0 anyone owner; grant f101 anyone viewer");
    assert_eq!(
        ["f100 anyone", "f104 anyone"].map(|it| cluster.check_access(it)),
        ["owner", "viewer"]
    );
}

#[test]
fn inverted_chain_is_imported_although_each_move_alone_forms_a_cycle() {
    let cluster = TestCluster::start();
    import_tree(&cluster, &build_chain("f", 1..=8), "", 0);
    cluster.run_script("grant f8 anyone owner; heads --save cursor");
    let rows = String::from_iter((0..8).map(|level| format!("f{level},f{}, ", level + 1))) + "f8,,";
    assert_eq!(import_tree(&cluster, &rows, " --since cursor", 0)["imported_count"], 9);
    assert_eq!(cluster.check_access("f0 anyone"), "owner");
}

#[test]
fn only_the_offending_row_of_a_document_is_rejected() {
    let cluster = TestCluster::start_one_shard();
    let import_grants = |rows: &str| {
        cluster.write_file("grants", format!("document,principal,role\n{rows}"));
        cluster.run_json("import grants")
    };
    let groups = String::from_iter((0..255).map(|index| format!("d,group:g{index},editor\n")));
    import_grants(&(groups + "d,user:bob,owner\n")).expect_code(0);
    let rows = "d,user:bob,viewer\nd,group:g0,viewer\nd,group:x,viewer\nd,group:y,viewer\n";
    let summary = import_grants(rows).expect_json(1);
    assert_eq!([&summary["imported_count"], &summary["rejected_count"]], [3, 1]);
    assert_eq!(cluster.check_access("d user:bob"), "viewer");

    import_tree(&cluster, "child,d,", "", 0);
    let summary = import_tree(&cluster, "d,child,trashed", "", 1);
    assert_eq!([&summary["imported_count"], &summary["rejected_count"]], [1, 1]);
    assert_eq!(cluster.check_access("d user:bob"), "trashed");
}

#[test]
fn rejected_deletion_keeps_the_narrowings_of_its_document_and_grants_nothing() {
    let cluster = TestCluster::start_one_shard();
    let build_grant = |user, role| json!({ "document": "d", "principal": user, "role": role });
    let rows = [build_grant("user:bob", "owner"), json!({ "document": "child", "parent": "d" })];
    cluster.write_file("first", rows.map(|row| format!("{row}\n")).concat());
    let rows = [
        json!({ "document": "d", "status": "deleted" }),
        json!({ "document": "child", "parent": null }),
        build_grant("user:bob", "viewer"),
        build_grant("user:eve", "viewer"),
    ];
    cluster.write_file("second", rows.map(|row| format!("{row}\n")).concat());
    cluster.run_successfully("import first");
    assert_eq!(cluster.run_json("import second").expect_json(1)["rejected_lines"], json!([1]));
    assert_eq!(
        ["d user:bob", "d user:eve"].map(|it| cluster.check_access(it)),
        ["viewer", "denied"]
    );
}

#[test]
fn trash_and_suspension_of_another_writer_are_not_replaced_by_a_deletion() {
    let cluster = TestCluster::start_one_shard();
    cluster.run_script("trash contract; suspend-account user:ann");
    let rows = [
        json!({ "document": "contract", "status": "deleted" }),
        json!({ "account": "user:ann", "status": "deleted" }),
    ];
    cluster.write_file("rows", rows.map(|row| format!("{row}\n")).concat());
    assert_eq!(cluster.run_successfully("import rows")["superseded_lines"], json!([1, 2]));
    cluster.run_script("untrash contract; resume-account user:ann");
}

/// Awaits its function with each batch before sending it. An error replaces the batch's results.
#[derive(Clone)]
pub(crate) struct InterceptingClient<F>(pub(crate) Client, pub(crate) F);

impl<F, Interception> ShardClient for InterceptingClient<F>
where
    F: Fn(Client, Vec<Write>) -> Interception + Clone + Send + Sync + 'static,
    Interception: Future<Output = Result<(), Error>> + Send,
{
    fn get_reader(&self) -> Client {
        self.0.clone()
    }

    async fn submit_writes(&self, writes: Vec<Write>) -> Vec<Result<Receipt, Error>> {
        match self.1(self.0.clone(), writes.clone()).await {
            Ok(()) => self.0.submit_writes(writes).await,
            Err(error) => vec![Err(error); writes.len()],
        }
    }
}

/// Imports the file `tree`, since the file `cursor` if that exists.
pub(crate) async fn import_with_client(
    cluster: &TestCluster,
    client: &impl ShardClient,
) -> Result<Summary, ImportError> {
    let cursor_path = cluster.path().join("cursor");
    let root_key = cluster.load_client_config().root_key;
    let options = ImportOptions {
        path: cluster.path().join("tree"),
        rules: InputRules::default(),
        conflict_policy: ConflictPolicy::Reject,
        since: cursor_path.exists().then(|| load_cursor(&cursor_path, &root_key).unwrap()),
    };
    let reader = cluster.open_client().await;
    prepare_import(&reader, &options, &Arc::default()).await?.write_rows(client).await
}

pub(crate) fn build_id(text: &str) -> Identifier {
    Identifier::parse("document", text).unwrap()
}

pub(crate) fn has_assignment(writes: &[Write], predicate: impl Fn(Assignment) -> bool) -> bool {
    writes.iter().flat_map(|write| write.body.list_assignments()).any(predicate)
}

#[tokio::test]
async fn interrupted_import_deletes_no_folder_before_the_moves_out_of_it() {
    let cluster = TestCluster::start();
    let build_rows = |parent| String::from_iter((0..20).map(|it| format!("d{it},{parent}, ")));
    import_tree(&cluster, &build_rows("old"), "", 0);
    cluster.run_successfully("heads --save cursor");
    write_tree(&cluster, &(build_rows("new") + "old,,deleted"));
    cluster.write_file("ids", String::from_iter((0..20).map(|index| format!("d{index}\n"))));
    // Each run loses one shard's moves, and the last run loses none.
    for failed_shard in 0..=4 {
        let client =
            InterceptingClient(cluster.open_client().await, move |_, writes: Vec<Write>| {
                let is_failed = writes[0].body.compute_shard(4).0 >= failed_shard
                    && has_assignment(&writes, |it| matches!(it, Assignment::Parent(..)));
                async move {
                    if is_failed { Err(Error::Unauthorized("injected".into())) } else { Ok(()) }
                }
            });
        assert_eq!(import_with_client(&cluster, &client).await.is_ok(), failed_shard == 4);
        assert_eq!(cluster.run_successfully("reconcile ids")["deleted"], json!([]));
    }
    assert_eq!(get_status(&cluster, "old"), "deleted");
}

#[tokio::test]
async fn deletion_is_rejected_if_a_move_out_of_its_folder_loses_a_race() {
    let cluster = TestCluster::start_one_shard();
    cluster.run_script("set-parent plan old; set-parent inner old; heads --save cursor");
    write_tree(&cluster, "plan,new, old,,deleted");
    let client = cluster.open_client().await;
    let client = InterceptingClient(client, async |client: Client, writes: Vec<Write>| {
        if has_assignment(&writes, |it| matches!(it, Assignment::Parent(..))) {
            client.set_parent(&build_id("plan"), &build_id("inner")).await?;
        }
        Ok(())
    });
    let summary = import_with_client(&cluster, &client).await.unwrap();
    assert_eq!([summary.superseded_lines, summary.rejected_lines], [[2], [3]]);
    assert_eq!(get_status(&cluster, "plan"), "active");
}

#[tokio::test]
async fn deletion_in_flight_does_not_replace_a_concurrent_trash() {
    let cluster = TestCluster::start_one_shard();
    write_tree(&cluster, "plan,,deleted");
    let deletion_count = Arc::new(AtomicUsize::new(0));
    let client = InterceptingClient(cluster.open_client().await, {
        let deletion_count = Arc::clone(&deletion_count);
        move |client: Client, writes: Vec<Write>| {
            let is_deletion = has_assignment(&writes, |it| {
                matches!(it, Assignment::Status(ObjectStatus::Deleted))
            });
            deletion_count.fetch_add(usize::from(is_deletion), Ordering::Relaxed);
            async move { client.trash(&build_id("plan")).await.map(drop) }
        }
    });
    assert_eq!(import_with_client(&cluster, &client).await.unwrap().superseded_lines, [2]);
    assert_eq!(deletion_count.load(Ordering::Relaxed), 1);
    assert_eq!(get_status(&cluster, "plan"), "trashed");
}

#[tokio::test]
async fn untrash_follows_the_deletions_in_its_folder() {
    let cluster = TestCluster::start_one_shard();
    cluster.run_script(
        "grant team anyone viewer; set-parent old team; set-parent plan old; trash team; heads --save cursor",
    );
    write_tree(&cluster, "team,,active old,team,deleted plan,team,");
    let client = InterceptingClient(cluster.open_client().await, |_, writes: Vec<Write>| {
        let is_deletion =
            has_assignment(&writes, |it| matches!(it, Assignment::Status(ObjectStatus::Deleted)));
        std::future::ready(if is_deletion {
            Err(Error::Unauthorized("injected".into()))
        } else {
            Ok(())
        })
    });
    import_with_client(&cluster, &client).await.unwrap_err();
    assert_eq!(cluster.check_access("old anyone"), "trashed");
    cluster.run_successfully("import tree --since cursor");
    assert_eq!(
        ["old anyone", "plan anyone"].map(|it| cluster.check_access(it)),
        ["deleted", "viewer"]
    );
}

#[test]
fn document_whose_move_is_rejected_counts_for_the_depth_of_its_folder() {
    let cluster = TestCluster::start();
    import_tree(&cluster, &(build_chain("f", 1..=99) + " child,folder,"), "", 0);
    cluster.run_script("delete gone; grant child anyone owner; heads --save cursor");
    let summary = import_tree(&cluster, "folder,f99, child,gone,", " --since cursor", 1);
    assert_eq!(summary["rejected_lines"], json!([2, 3]));
    assert_eq!(cluster.check_access("child anyone"), "owner");
}

#[test]
fn move_that_a_deletion_makes_valid_is_applied() {
    let cluster = TestCluster::start();
    cluster.run_successfully("set-parent inner outer");
    write_tree(&cluster, "inner,,deleted outer,inner,");
    cluster.run_successfully("import tree");
    assert_eq!(get_status(&cluster, "outer"), "deleted");
}

/// Imports `rows` with `--since`, and returns the results of `check` before each batch and after the
/// last one, without consecutive duplicates.
pub(crate) async fn list_access_changes(
    cluster: &TestCluster,
    rows: &str,
    check: &str,
) -> Vec<String> {
    cluster.run_successfully("heads --save cursor");
    write_tree(cluster, rows);
    let (sender, mut receiver) = tokio::sync::mpsc::unbounded_channel();
    let client = InterceptingClient(cluster.open_client().await, move |_, _| {
        let (resume_sender, resume_receiver) = tokio::sync::oneshot::channel::<()>();
        sender.send(resume_sender).unwrap();
        async move {
            resume_receiver.await.unwrap();
            Ok(())
        }
    });
    let mut results = Vec::new();
    let import = async move { import_with_client(cluster, &client).await.unwrap() };
    tokio::join!(import, async {
        while let Some(resume_sender) = receiver.recv().await {
            results.push(cluster.check_access(check));
            resume_sender.send(()).unwrap();
        }
    });
    results.push(cluster.check_access(check));
    results.dedup();
    results
}

#[tokio::test]
async fn move_between_deleted_folders_does_not_undo_a_deletion() {
    let cluster = TestCluster::start_one_shard();
    cluster.run_script(
        "grant root anyone viewer; set-parent old root; set-parent new root; set-parent inner old; \
         set-parent child inner; set-parent kept new",
    );
    // `kept` must leave `new` first, which delays that deletion.
    let rows = "old,,deleted new,,deleted child,new, kept,root,";
    assert_eq!(list_access_changes(&cluster, rows, "child anyone").await, ["viewer", "deleted"]);
}

#[tokio::test]
async fn move_into_a_deleted_folder_does_not_inherit_its_grants() {
    let cluster = TestCluster::start_one_shard();
    cluster.run_script("grant shared anyone viewer; set-parent child private");
    let rows = "shared,,deleted child,shared,";
    assert_eq!(list_access_changes(&cluster, rows, "child anyone").await, ["denied", "deleted"]);
}

#[tokio::test]
async fn folder_that_moves_into_a_deleted_one_deletes_no_child_that_leaves_it() {
    let cluster = TestCluster::start_one_shard();
    cluster.run_script("grant child anyone viewer; set-parent child folder; set-parent kept new");
    let rows = "old,,deleted new,,deleted folder,old, child,new, kept,root,";
    assert_eq!(list_access_changes(&cluster, rows, "child anyone").await, ["viewer", "deleted"]);
}

#[test]
fn untrash_is_rejected_above_a_rejected_deletion_or_move() {
    let cluster = TestCluster::start_one_shard();
    let rows = "a,,trashed inner,a, secret,inner, note,secret, b,,trashed moved,b, c,,trashed \
                d,,trashed private,,deleted";
    import_tree(&cluster, rows, "", 0);
    cluster.run_script(
        "grant a anyone viewer; grant b anyone viewer; grant c anyone viewer; grant d anyone viewer; \
         heads --save cursor",
    );
    let rows = [
        json!({ "document": "a", "status": "active" }),
        json!({ "document": "secret", "status": "deleted" }),
        json!({ "document": "note", "status": "active" }),
        json!({ "document": "b", "status": "active" }),
        json!({ "document": "moved", "parent": "private" }),
        json!({ "document": "c", "status": "active" }),
        json!({ "document": "c", "parent": "private" }),
        json!({ "document": "d", "status": "active" }),
    ];
    cluster.write_file("rows", rows.map(|row| format!("{row}\n")).concat());
    let summary = cluster.run_json("import rows --since cursor").expect_json(1);
    let results =
        ["secret", "moved", "c", "d"].map(|it| cluster.check_access(&format!("{it} anyone")));
    assert_eq!(results, ["trashed", "trashed", "trashed", "viewer"]);
    assert_eq!(summary["rejected_lines"], json!([1, 2, 4, 5, 6, 7]));
}

#[test]
fn moves_are_withheld_if_one_relies_on_a_rejected_deletion() {
    let cluster = TestCluster::start_one_shard();
    let rows = "bin,shared, kept,bin, salaries,private, archive,,trashed middle,archive, \
                secret,middle, note,secret, other,private,";
    import_tree(&cluster, rows, "", 0);
    cluster.run_script("grant shared anyone viewer; heads --save cursor");
    let rows = [
        json!({ "document": "bin", "status": "deleted" }),
        json!({ "document": "salaries", "parent": "bin" }),
        json!({ "document": "secret", "status": "deleted" }),
        json!({ "document": "middle", "parent": "shared" }),
        json!({ "document": "kept", "status": "active" }),
        json!({ "document": "note", "status": "active" }),
        json!({ "document": "other", "parent": "shared" }),
    ];
    cluster.write_file("rows", rows.map(|row| format!("{row}\n")).concat());
    let summary = cluster.run_json("import rows --since cursor").expect_json(1);
    let results = ["salaries", "secret", "kept", "other"]
        .map(|document| cluster.check_access(&format!("{document} anyone")));
    assert_eq!(results, ["denied", "trashed", "viewer", "denied"]);
    assert_eq!(summary["rejected_lines"], json!([1, 3]));
    assert_eq!([&summary["rejected_count"], &summary["withheld_count"]], [5, 3]);
}

#[test]
fn rejected_move_does_not_apply_after_the_deletion_of_its_old_parent() {
    let cluster = TestCluster::start_one_shard();
    import_tree(&cluster, "kept,project, draft,old,", "", 0);
    cluster.run_script("grant project anyone viewer; heads --save cursor");
    let rows = [
        json!({ "document": "old", "status": "deleted" }),
        json!({ "document": "bin", "status": "deleted" }),
        json!({ "document": "project", "parent": "bin" }),
        json!({ "document": "draft", "parent": "project" }),
        json!({ "document": "kept", "status": "active" }),
    ];
    cluster.write_file("rows", rows.map(|row| format!("{row}\n")).concat());
    for _ in 0..2 {
        cluster.run_json("import rows --since cursor").expect_code(1);
        let results =
            ["draft", "kept"].map(|document| cluster.check_access(&format!("{document} anyone")));
        assert_eq!(results, ["denied", "viewer"]);
    }
}
