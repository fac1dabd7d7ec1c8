//! `import` of memberships, parents, expiries and statuses.

use std::sync::Arc;

use freshledger_client::{Client, Error, Receipt};
use freshledger_import::{ConflictPolicy, ImportOptions, InputRules, ShardClient, prepare_import};
use freshledger_protocol::{
    Assignment, Identifier, LeafContent, LeafRead, ObjectKey, Principal, Role, ShardId, UnixTime,
    Write,
};
use serde_json::{Value, json};

use crate::import::count_leaves;
use crate::storage::import_documents;
use crate::support::TestCluster;

const RECORDS: &str = r#"{"document":"root","principal":"group:staff","role":"editor"}
{"document":"team","parent":"root"}
{"document":"plan","parent":"team","status":"active"}
{"document":"memo","principal":"anyone","role":"viewer","expires_at":"2999-01-01T00:00:00Z"}
{"group":"group:staff","principal":"user:ann"}
{"group":"group:staff","principal":"user:bob","expires_at":"2999-01-01T00:00:00Z"}
{"group":"group:staff","principal":"user:expired","expires_at":"2001-01-01T00:00:00Z"}
{"document":"draft","status":"trashed"}
{"document":"old","principal":"anyone","role":"owner"}
{"document":"old","status":"deleted"}
{"account":"user:eve","status":"active"}
{"account":"user:suspended","status":"suspended"}
{"account":"service:deleted","status":"deleted"}
"#;

fn build_id(text: &str) -> Identifier {
    Identifier::parse("id", text).unwrap()
}

/// Runs `import` after a dry run, which must predict its summary and write nothing.
#[track_caller]
fn import_after_dry_run(cluster: &TestCluster, arguments: &str) -> Value {
    let leaf_count = count_leaves(cluster);
    let preview =
        cluster.run_successfully(&format!("import {arguments} --dry-run --config reader.toml"));
    assert_eq!(count_leaves(cluster), leaf_count);
    assert_eq!(cluster.run_successfully(&format!("import {arguments}")), preview);
    preview
}

#[test]
fn every_kind_of_record_is_imported_with_its_actor() {
    let cluster = TestCluster::start();
    cluster.write_file("records", RECORDS);
    let summary = import_after_dry_run(&cluster, "records --actor service:migration");
    assert_eq!([&summary["imported_count"], &summary["deleted_document_count"]], [11, 1]);
    for (arguments, expected) in [
        ("plan user:ann", "editor"),
        ("plan user:bob", "editor"),
        ("plan user:expired", "denied"),
        ("memo user:eve", "viewer"),
        ("memo user:suspended", "denied"),
        ("memo service:deleted", "denied"),
        ("draft anyone", "trashed"),
        ("old anyone", "deleted"),
    ] {
        assert_eq!(cluster.check_access(arguments), expected, "{arguments}");
    }
    let entry = &cluster.run_successfully("history memo")["entries"][0];
    assert_eq!(entry["actor"], "service:migration");
    assert_eq!(entry["changes"][0]["expires_at"], "2999-01-01T00:00:00Z");
    assert_eq!(import_after_dry_run(&cluster, "records")["already_imported_count"], 11);
}

#[test]
fn repeated_import_undoes_no_move_expiry_removal_or_status() {
    let cluster = TestCluster::start_one_shard();
    cluster.write_file("records", RECORDS);
    cluster.run_script(
        "import records; clear-parent team; set-parent plan private; \
         grant memo anyone viewer --expires 1d; group remove group:staff user:ann; \
         group add group:staff user:bob --expires 0s; trash plan; suspend-account user:eve; \
         untrash draft; resume-account user:suspended",
    );
    // The import scans the shorter log, and reads its objects' histories from the longer one.
    for other_document_count in [1, 100] {
        import_documents(&cluster, other_document_count);
        let leaf_count = count_leaves(&cluster);
        let summary = import_after_dry_run(&cluster, "records");
        assert_eq!(summary["superseded_lines"], json!([2, 3, 4, 5, 6, 8, 11, 12]));
        assert_eq!(count_leaves(&cluster), leaf_count);
    }
}

#[test]
fn resumed_import_adds_no_access_to_an_emptied_document_or_group() {
    let cluster = TestCluster::start_one_shard();
    let build_grant = |user, role| {
        format!(
            "{}\n",
            json!({"document": "memo", "principal": format!("user:{user}"), "role": role})
        )
    };
    cluster.write_file("first", build_grant(0, "owner") + &build_grant(1, "owner"));
    // The grants of `memo` fill several batches.
    let grants = String::from_iter((0..10_000).map(|user| build_grant(user, "viewer")));
    cluster.write_file("all", RECORDS.to_owned() + &grants);
    cluster.write_file("records", RECORDS);
    cluster.run_successfully("import first");
    std::thread::scope(|scope| {
        let commands = [
            "revoke-all memo --except user:0",
            "revoke-all plan",
            "revoke-all draft",
            "group remove-all group:staff",
        ];
        cluster.run_script(
            "grant plan anyone viewer; grant draft anyone viewer; group add group:staff user:0",
        );
        for command in commands {
            scope.spawn(|| cluster.run_successfully(command));
        }
    });
    // The short file reads its objects' histories, and the long one scans the log.
    import_documents(&cluster, 100);
    let summary = import_after_dry_run(&cluster, "records");
    assert_eq!(summary["emptied_object_lines"], json!([3, 4, 5, 6, 7]));
    let summary = import_after_dry_run(&cluster, "all");
    let counts = ["emptied_object_count", "superseded_count", "imported_count"];
    assert_eq!(counts.map(|field| &summary[field]), [10_003, 1, 1]);
    for (arguments, expected) in [
        ("memo user:0", "viewer"),
        ("memo user:2", "denied"),
        ("root user:ann", "denied"),
        ("draft anyone", "trashed"),
    ] {
        assert_eq!(cluster.check_access(arguments), expected, "{arguments}");
    }
    cluster.run_script("heads --save cursor; import records --since cursor");
    assert_eq!(cluster.check_access("plan user:ann"), "editor");
}

#[test]
fn edited_file_only_narrows_an_earlier_import() {
    let cluster = TestCluster::start_one_shard();
    cluster.write_file("records", RECORDS);
    let edited = RECORDS.replace("2999", "2002").replace("trashed", "deleted");
    cluster.write_file("edited", edited.replace(r#""parent":"team""#, r#""parent":"public""#));
    cluster.run_successfully("import records");
    let summary = import_after_dry_run(&cluster, "edited");
    assert_eq!(json!([summary["imported_count"], summary["superseded_lines"]]), json!([3, [3]]));
    assert_eq!(import_after_dry_run(&cluster, "records")["superseded_lines"], json!([4, 6, 8]));
    assert_eq!(["memo anyone", "plan user:bob"].map(|it| cluster.check_access(it)), ["denied"; 2]);
    cluster.run_script("heads --save cursor; import edited --since cursor");
    assert_eq!(cluster.run_successfully("acl plan")["parent"], "public");
}

#[test]
fn cycles_long_chains_and_conflicts_are_refused() {
    let cluster = TestCluster::start();
    let command = "import tree --map-column document=id,parent=folder_id";
    let build_chain =
        |length| String::from_iter((0..length).map(|it| format!("{it},{}\n", it + 1)));
    let import_rows = |rows: &str| {
        cluster.write_file("tree", format!("id,folder_id,status\n{rows}"));
        cluster.run_json(command)
    };
    for (rows, expected) in [
        ("x,y\na,b\nb,c\nc,a\n", "line 3: the parents form a cycle"),
        ("a,a\n", "line 2: the parents form a cycle"),
        (&build_chain(101), "line 2: the document exceeds the limit of 100 ancestors"),
        ("a,b\na,\n", "line 3: line 2 gives the same id another parent"),
        ("a,,deleted\na,,active\n", "line 3: line 2 gives the same id another parent or status"),
    ] {
        import_rows(rows).expect_error(2, expected);
    }
    cluster.run_successfully(&format!("{command} --on-conflict last"));
    assert_eq!(count_leaves(&cluster), 0);
    assert_eq!(import_rows(&build_chain(100)).expect_json(0)["imported_count"], 100);
    assert_eq!(import_rows("x,100\n100,99\n").expect_json(1)["rejected_lines"], json!([3]));

    let rows = ["viewer,", "editor,2999-01-01T00:00:00Z", "editor,2001-01-01T00:00:00Z", "viewer,"];
    cluster.write_file("grants", rows.map(|row| format!("x,anyone,{row}\n")).concat());
    cluster.run_successfully(
        "import grants --columns document,principal,role,expires_at --on-conflict highest",
    );
    let entry = &cluster.run_successfully("acl x")["entries"][0];
    assert_eq!([&entry["role"], &entry["expires_at"]], ["editor", "2999-01-01T00:00:00Z"]);
}

/// Narrows three of the records after the import has checked the log for them.
#[derive(Clone)]
struct RacingClient(Client);

impl ShardClient for RacingClient {
    fn get_reader(&self) -> Client {
        self.0.clone()
    }

    async fn submit_writes(&self, writes: Vec<Write>) -> Vec<Result<Receipt, Error>> {
        let [plan, private, memo, staff] = ["plan", "private", "memo", "staff"].map(build_id);
        if writes.iter().any(|write| write.base_size == 0) {
            self.0.set_parent(&plan, &private).await.unwrap();
            self.0.grant_until(&memo, &Principal::Anyone, Role::Viewer, UnixTime(1)).await.unwrap();
            self.0.remove_member(&staff, &"user:ann".parse().unwrap()).await.unwrap();
        }
        self.0.submit_writes(writes).await
    }
}

#[tokio::test]
async fn move_expiry_and_removal_during_the_import_win() {
    let cluster = TestCluster::start_one_shard();
    cluster.write_file("records", RECORDS);
    let (client, path) = (cluster.open_client().await, cluster.path().join("records"));
    let (rules, conflict_policy) = (InputRules::default(), ConflictPolicy::Reject);
    let options = ImportOptions { path, rules, conflict_policy, since: None };
    let import = prepare_import(&client, &options, &Arc::default()).await.unwrap();
    assert_eq!(import.write_rows(&RacingClient(client)).await.unwrap().superseded_lines, [3, 4, 5]);
    let checks = ["plan user:bob", "memo anyone", "team user:ann", "team user:bob"];
    assert_eq!(checks.map(|it| cluster.check_access(it)), ["denied"; 4]);
    // Only the membership is withheld, because it could reach `plan` in its other folder.
    cluster.run_successfully("group add group:staff user:bob");
    assert_eq!(checks.map(|it| cluster.check_access(it)), ["denied", "denied", "denied", "editor"]);
}

#[tokio::test]
async fn hints_name_the_ancestors_in_the_file_and_in_the_ledger() {
    let cluster = TestCluster::start_one_shard();
    let rows = [
        json!({ "document": "a", "parent": "b" }),
        json!({ "document": "b", "parent": "c" }),
        json!({ "document": "b", "principal": "group:g", "role": "viewer" }),
    ];
    cluster.write_file("tree", String::from_iter(rows.map(|row| format!("{row}\n"))));
    cluster.run_script("set-parent c d; grant d group:h viewer; import tree; set-parent z b");
    for document in ["a", "z"] {
        let start =
            cluster.run_successfully(&format!("acl {document}"))["version"].as_u64().unwrap();
        let (client, read) = (cluster.open_client().await, LeafRead::Range { start, count: 1 });
        let leaf = client.read_leaves(ShardId(0), read).await.unwrap().leaves[0].decode().unwrap();
        let LeafContent::Write { write, .. } = leaf.content else { panic!("not a write") };
        let Some(Assignment::Parent(Some(parent), _)) = write.body.list_assignments().next() else {
            panic!("{write:?} is not a move")
        };
        let ancestors = ["c", "d"].map(|id| ObjectKey::for_document(&build_id(id)));
        let mut groups = ["g", "h"].map(|id| ObjectKey::for_group(&build_id(id)));
        groups.sort();
        assert_eq!(parent.ancestor_hints, [ancestors, groups].concat());
    }
}
