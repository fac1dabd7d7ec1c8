//! `import`: the command, and the library with forced races.

use std::fs::File;
use std::io::Write as _;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::Stdio;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use freshledger_client::{Client, Error, Receipt, load_cursor};
use freshledger_cluster::InitOptions;
use freshledger_import::{
    ConflictPolicy, ImportError, ImportOptions, InputRules, ShardClient, Summary, prepare_import,
};
use freshledger_protocol::{Identifier, Principal, Write};
use serde_json::json;

use crate::support::{TestCluster, build_command, collect_output, wait_until};

const HEADER: &str = "document,principal,role\n";

fn build_table(document_count: usize) -> String {
    let rows = (0..document_count).map(|index| format!("d{index},anyone,editor\n"));
    HEADER.to_owned() + &rows.collect::<String>()
}

pub(crate) fn count_leaves(cluster: &TestCluster) -> u64 {
    let heads = cluster.run_successfully("heads");
    heads["heads"].as_array().unwrap().iter().map(|head| head["size"].as_u64().unwrap()).sum()
}

/// Starts one shard whose window is so short that a batch has 4 writes.
fn start_with_short_window() -> TestCluster {
    TestCluster::start_with_options(InitOptions {
        shard_count: 1,
        window: 16,
        ..InitOptions::default()
    })
}

#[test]
fn rows_of_one_document_share_writes() {
    let cluster = TestCluster::start();
    let rows: String =
        (0..5000).map(|index| format!("d{},user:u{index},viewer\n", index % 2)).collect();
    cluster.write_file("grants.csv", format!("{HEADER}{rows}{rows}"));
    assert_eq!(cluster.run_successfully("import grants.csv")["imported_count"], 5000);
    assert_eq!(cluster.run_successfully("acl d1")["entries"].as_array().unwrap().len(), 2500);
    assert_eq!(cluster.run_successfully("import grants.csv")["already_imported_count"], 5000);
    assert_eq!(count_leaves(&cluster), 6);
}

#[test]
fn invalid_file_names_the_line_and_writes_nothing() {
    let cluster = TestCluster::start();
    let groups: String = (0..257).map(|index| format!("d1,group:{index:03},viewer\n")).collect();
    for (rows, expected) in [
        ("d1,user:alice,admin", "line 5002: invalid role"),
        (&groups, "line 5258: the document exceeds the limit of 256 group grants"),
        ("d1,anyone,viewer", "line 5002: line 3 gives the same principal another role"),
    ] {
        cluster.write_file("grants.csv", build_table(5000) + rows);
        cluster.run_json("import grants.csv").expect_error(2, expected);
    }
    cluster.run_json("import missing.csv").expect_error(2, "No such file");
    cluster
        .run_json("import grants.csv --on-conflict last --config reader.toml")
        .expect_error(2, "credential");
    assert_eq!(count_leaves(&cluster), 0);
    for (policy, expected) in [("highest", "editor"), ("last", "viewer")] {
        cluster.run_successfully(&format!("import grants.csv --on-conflict {policy}"));
        assert_eq!(cluster.check_access("d1 anyone"), expected);
    }
}

/// Node.js connects a child's standard input to a socket pair, not to a pipe.
#[test]
fn standard_input_may_be_a_socket() {
    let cluster = TestCluster::start_one_shard();
    let (mut sender, receiver) = UnixStream::pair().unwrap();
    sender.write_all(build_table(2).as_bytes()).unwrap();
    sender.shutdown(std::net::Shutdown::Write).unwrap();
    let mut command = build_command(cluster.path(), "import - --json --timeout 2m");
    let output = collect_output(command.stdin(OwnedFd::from(receiver)));
    assert_eq!(output.expect_json(0)["imported_count"], 2);
}

#[test]
fn unknown_column_is_refused_before_any_write_until_it_is_ignored() {
    let cluster = TestCluster::start_one_shard();
    let table =
        "document,principal,role,author,ended_at\na,anyone,viewer,,\nb,anyone,viewer,eve,2020";
    cluster.write_file("grants.csv", table);
    let event =
        json!({ "document": "c", "principal": "anyone", "role": "owner", "event": "remove" });
    cluster.write_file("events.jsonl", event.to_string());
    for (arguments, expected) in [
        ("grants.csv", r#"line 3: unknown columns or keys hold a value: ["author", "ended_at"]"#),
        ("grants.csv --ignore-column author", r#"["ended_at"]"#),
        ("grants.csv --verbatim-ids", "ended_at"),
        ("grants.csv --ignore-column Role", "required column role"),
        ("events.jsonl", r#"["event"]"#),
    ] {
        cluster.run_json(&format!("import {arguments}")).expect_error(2, expected);
    }
    assert_eq!(count_leaves(&cluster), 0);
    cluster.run_successfully("import grants.csv --ignore-column author --ignore-column ended_at");
    assert_eq!(cluster.check_access("b anyone"), "viewer");
}

#[test]
fn damaged_id_is_refused_before_any_write_unless_ids_are_verbatim() {
    let cluster = TestCluster::start_one_shard();
    let cases = [
        ("4.5E+16,anyone", "line 3: the document id \"4.5E+16\" is a number in scientific"),
        ("a,user:\\N", "line 3: the principal id \"\\N\" is an export's marker"),
        ("b,user:eve\u{2060}", "invisible character U+2060"),
        ("c,user:zoe\u{308}", "not in Unicode NFC"),
        ("987654321098765000,anyone", "line 3: the document id is a number rounded to 15 digits"),
    ];
    for (index, (row, expected)) in cases.iter().enumerate() {
        cluster.write_file(&format!("{index}.csv"), format!("{}{row},owner", build_table(1)));
        cluster.run_json(&format!("import {index}.csv")).expect_error(2, expected);
    }
    assert_eq!(count_leaves(&cluster), 0);
    for (index, (row, _)) in cases.iter().enumerate() {
        cluster.run_successfully(&format!("import {index}.csv --verbatim-ids"));
        assert_eq!(cluster.check_access(&row.replace(',', " ")), "owner");
    }
    let rows = "187654321098765000,anyone,owner\n187654321098765001,anyone,owner";
    cluster.write_file("exact.csv", format!("{HEADER}{rows}"));
    assert_eq!(cluster.run_successfully("import exact.csv")["imported_count"], 2);
}

#[test]
fn repeated_import_restores_nothing_however_long_ago_it_changed() {
    let cluster = start_with_short_window();
    cluster.write_file("grants.csv", build_table(4));
    cluster.run_successfully("import grants.csv");
    for command in ["revoke d0 anyone", "grant d1 anyone viewer"] {
        cluster.run_successfully(command);
    }
    // The state machine no longer remembers the two changes after these writes.
    cluster.write_file("other.csv", build_table(40).replace("anyone", "user:bob"));
    cluster.run_successfully("import other.csv");

    let rows = (0..4).rev().map(
        |index| json!({ "document": format!("d{index}"), "principal": "anyone", "role": "editor" }),
    );
    cluster.write_file("renamed.jsonl", rows.map(|row| format!("{row}\n")).collect::<String>());
    for file in ["grants.csv", "renamed.jsonl"] {
        assert_eq!(cluster.run_successfully(&format!("import {file}"))["superseded_count"], 2);
    }
    let mut command = build_command(cluster.path(), "import - --json --timeout 2m");
    let output =
        collect_output(command.stdin(File::open(cluster.path().join("grants.csv")).unwrap()));
    assert_eq!(output.expect_json(0)["superseded_lines"], json!([2, 3]));

    // An edited file lowers imported roles only, and the old version does not undo that.
    cluster.write_file(
        "grants.csv",
        build_table(5).replace("d2,anyone,editor", "d2,anyone,commenter"),
    );
    assert_eq!(cluster.run_successfully("import grants.csv")["imported_count"], 2);
    cluster.write_file("grants.csv", build_table(4));
    assert_eq!(cluster.run_successfully("import grants.csv")["superseded_count"], 3);
    let roles: Vec<_> =
        (0..5).map(|index| cluster.check_access(&format!("d{index} anyone"))).collect();
    assert_eq!(roles, ["denied", "viewer", "commenter", "editor", "editor"]);
}

#[test]
fn renamed_and_edited_file_from_another_client_restores_nothing() {
    // The import scans the shorter log, and reads its documents' histories from the longer one.
    for other_document_count in [1, 100] {
        let cluster = start_with_short_window();
        cluster.write_file("grants.csv", build_table(4));
        cluster.write_file("lower.csv", format!("{HEADER}d2,anyone,viewer"));
        let other_rows = build_table(other_document_count).replace("anyone", "user:bob");
        cluster.write_file("other.csv", other_rows);
        for command in [
            "revoke d4 anyone",
            "import grants.csv",
            "revoke d0 anyone",
            "heads --save cursor",
            "grant d1 anyone viewer",
            "import lower.csv",
            "import other.csv",
            "delete d5",
        ] {
            cluster.run_successfully(command);
        }
        let list_roles =
            || [0, 1, 2, 3, 4, 5, 6].map(|index| cluster.check_access(&format!("d{index} anyone")));

        cluster.write_file("edited.csv", build_table(7));
        let summary = cluster.run_successfully("import edited.csv --config admin.toml");
        assert_eq!(
            list_roles(),
            ["denied", "viewer", "viewer", "editor", "denied", "deleted", "editor"]
        );
        assert_eq!(summary["superseded_lines"], json!([2, 3, 4, 6]));
        assert_eq!(summary["deleted_document_count"], 1);

        cluster.run_successfully("import edited.csv --since cursor");
        assert_eq!(
            list_roles(),
            ["editor", "viewer", "viewer", "editor", "editor", "deleted", "editor"]
        );
    }
}

#[test]
fn revocation_during_validation_wins() {
    let cluster = TestCluster::start();
    let mut command = build_command(cluster.path(), "import - --timeout 2m");
    let mut child = command.stdin(Stdio::piped()).stdout(Stdio::null()).spawn().unwrap();
    let config = cluster.load_client_config();
    wait_until(|| {
        load_cursor(&config.head_file, &config.root_key).is_ok_and(|it| it.heads().len() == 4)
    });
    cluster.run_successfully("revoke d0 anyone");
    child.stdin.as_mut().unwrap().write_all(build_table(2).as_bytes()).unwrap();
    assert!(child.wait().unwrap().success());
    assert_eq!(["d0 anyone", "d1 anyone"].map(|it| cluster.check_access(it)), ["denied", "editor"]);
}

/// Disturbs the import's second batch, after the import has checked the log for it.
#[derive(Clone)]
struct FaultyClient {
    client: Client,
    batch_count: Arc<AtomicUsize>,
    /// The number of documents, from `d0`, whose grant is revoked before the batch is sent.
    revoked_count: usize,
    /// Replaces the results of the batch, which is applied nonetheless.
    error: Option<Error>,
}

impl ShardClient for FaultyClient {
    fn get_reader(&self) -> Client {
        self.client.clone()
    }

    async fn submit_writes(&self, writes: Vec<Write>) -> Vec<Result<Receipt, Error>> {
        if self.batch_count.fetch_add(1, Ordering::Relaxed) != 1 {
            return self.client.submit_writes(writes).await;
        }
        for index in 0..self.revoked_count {
            let document = Identifier::parse("document", format!("d{index}")).unwrap();
            self.client.revoke(&document, &Principal::Anyone).await.unwrap();
        }
        let results = self.client.submit_writes(writes).await;
        results.into_iter().map(|result| self.error.clone().map_or(result, Err)).collect()
    }
}

async fn import_with_fault(
    cluster: &TestCluster,
    revoked_count: usize,
    error: Option<Error>,
) -> Result<Summary, ImportError> {
    let client = cluster.open_client().await;
    let path = cluster.path().join("grants.csv");
    let options = ImportOptions {
        path,
        rules: InputRules::default(),
        conflict_policy: ConflictPolicy::Reject,
        since: None,
    };
    let import = prepare_import(&client, &options, &Arc::default()).await?;
    import
        .write_rows(&FaultyClient { client, batch_count: Arc::default(), revoked_count, error })
        .await
}

#[tokio::test]
async fn revocation_during_the_import_wins() {
    // 10 revocations stay within the batch's window, and 30 push the batch out of it.
    for document_count in [10, 30] {
        let cluster = start_with_short_window();
        let table = build_table(document_count);
        cluster.write_file("grants.csv", table.replace("anyone", "user:bob") + &table);
        let summary = import_with_fault(&cluster, document_count, None).await.unwrap();
        assert_eq!(summary.superseded_count, document_count as u64 - 4);
        for index in 0..document_count {
            let expected =
                json!([{ "principal": "user:bob", "role": "editor", "is_deleted": false }]);
            assert_eq!(cluster.run_successfully(&format!("acl d{index}"))["entries"], expected);
        }
    }
}

#[tokio::test]
async fn revocation_of_a_later_row_is_seen_although_no_write_is_rejected() {
    let cluster = start_with_short_window();
    cluster.write_file("grants.csv", build_table(40));
    assert_eq!(import_with_fault(&cluster, 1, None).await.unwrap().superseded_lines, [2]);
    assert_eq!(count_leaves(&cluster), 39 + 1);
}

#[tokio::test]
async fn lost_receipts_cause_no_second_write() {
    let cluster = start_with_short_window();
    cluster.write_file("grants.csv", build_table(20));
    let error =
        Error::OutcomeUnknown(Box::new(freshledger_client::Unavailable::DeadlinePassed.into()));
    assert_eq!(import_with_fault(&cluster, 0, Some(error)).await.unwrap().imported_count, 20);
    assert_eq!(count_leaves(&cluster), 20);
}

#[tokio::test]
async fn interrupted_import_resumes_and_keeps_revocations() {
    let cluster = start_with_short_window();
    cluster.write_file("grants.csv", build_table(20));
    import_with_fault(&cluster, 0, Some(Error::Unauthorized("injected".to_owned())))
        .await
        .unwrap_err();
    assert_eq!(count_leaves(&cluster), 8);
    for index in 0..10 {
        cluster.run_successfully(&format!("revoke d{index} anyone"));
    }
    assert_eq!(cluster.run_successfully("import grants.csv")["superseded_count"], 10);
    for index in 0..20 {
        let expected = if index < 10 { "denied" } else { "editor" };
        assert_eq!(cluster.check_access(&format!("d{index} anyone")), expected);
    }
}
