//! `reconcile`.

use freshledger_audit::{IncompleteReconciliation, Reconciliation};
use freshledger_protocol::{EntryPosition, Identifier, LeafRead, ObjectKey, Principal, Read};
use futures_util::FutureExt;
use serde_json::{Value, json};

use crate::proxy::{Proxy, expect_invalid_proof};
use crate::support::TestCluster;

#[test]
fn reconcile_reports_exactly_what_the_backup_missed() {
    let cluster = TestCluster::start();
    cluster.run_script(
        "grant same user:a viewer; grant revoked user:a viewer; grant both user:a viewer; \
         grant trashed user:a viewer; trash untrashed; delete old; trash old-trash; \
         group add group:same user:a; delete-account user:old; heads --save cursor",
    );
    cluster.run_script(
        "grant same user:a viewer; revoke revoked user:a; revoke both user:a; trash both; \
         trash trashed; untrash untrashed; delete deleted; delete not-in-backup; \
         group add group:same user:a; group remove group:late user:a; group add group:late user:a; \
         group add group:late user:b; delete-account user:old; delete-account user:new",
    );
    let ids = "same revoked both trashed untrashed deleted old old-trash unknown";
    cluster.write_file("ids", ids.replace(' ', "\n"));

    let mut expected = json!({
        "deleted": ["deleted", "old"],
        "trashed": ["both", "trashed", "old-trash"],
        "document_count": 9,
        "unknown_count": 1,
    });
    assert_eq!(cluster.run_successfully("reconcile ids"), expected);
    expected["changed"] = json!(["revoked", "both", "untrashed"]);
    expected["changed_groups"] = json!(["group:late"]);
    expected["deleted_accounts"] = json!(["user:new"]);
    expected["suspended_accounts"] = json!([]);
    expected["resumed_accounts"] = json!([]);
    assert_eq!(cluster.run_successfully("reconcile ids --since cursor --save next"), expected);
    for list in ["changed", "changed_groups", "deleted_accounts"] {
        expected[list] = json!([]);
    }
    assert_eq!(cluster.run_successfully("reconcile ids --since next"), expected);

    let output = cluster.run_command("reconcile ids --timeout 2m").expect_error(0, "1 of the 9");
    assert!(output.stdout.starts_with("deleted\tdeleted\ndeleted\told\ntrashed\tboth\n"));
    let head_file = cluster.load_client_config().head_file;
    let output = cluster.run_json(&format!("reconcile ids --since {}", head_file.display()));
    output.expect_error(2, "the client's head file");
}

#[tokio::test]
async fn cursor_of_a_finished_reconciliation_never_advances() {
    let cluster = TestCluster::start_one_shard();
    let client = cluster.open_client().await;
    let since = client.fetch_heads().await.unwrap();
    let mut reconciliation = Reconciliation::begin(&client, Some(&since)).await.unwrap();
    reconciliation.assume_complete_list();
    assert_eq!(reconciliation.read_principal_changes().await.unwrap(), None);

    let document = Identifier::parse("document", "plan").unwrap();
    client.revoke(&document, &Principal::Anyone).await.unwrap();
    assert_eq!(reconciliation.read_principal_changes().await.unwrap(), None);
    assert_eq!(reconciliation.cursor().heads()[0].size, 0);
}

#[test]
fn wrong_list_saves_no_cursor() {
    let cluster = TestCluster::start();
    cluster.run_script(
        "grant 007 user:a viewer; grant same user:a viewer; heads --save cursor; revoke 007 user:a",
    );
    let cursor = cluster.read_file("cursor");
    for (ids, cause) in [
        ("", "holds no document"),
        ("\n\n", "holds no document"),
        ("id\nSAME", "any of the 2 ids"),
        ("7\nsame", "lacks \"007\""),
    ] {
        cluster.write_file("ids", ids);
        let output = cluster.run_json("reconcile ids --since cursor --save cursor");
        assert_eq!(output.expect_error(2, cause).expect_json(2)["error"], "bad_input");
        assert_eq!(cluster.read_file("cursor"), cursor);
        cluster.run_successfully("reconcile ids --since cursor --save next --assume-complete");
        assert_eq!(cluster.run_successfully("changes --since next")["document"], "007");
        let heads = |name| serde_json::from_str::<serde_json::Value>(&cluster.read_file(name));
        assert_ne!(heads("next").unwrap()["heads"], heads("cursor").unwrap()["heads"]);
    }
    // A ledger can also hold the documents of other applications, and a list can have a header.
    for (ids, expected) in [("same", json!([])), ("id\n007\nsame", json!(["007"]))] {
        cluster.write_file("ids", ids);
        let result = cluster.run_successfully("reconcile ids --since cursor --save next");
        assert_eq!(result["changed"], expected);
    }
}

#[tokio::test]
async fn cursor_advances_only_after_every_result_was_returned() {
    let cluster = TestCluster::start_one_shard();
    let client = cluster.open_client().await;
    let since = client.fetch_heads().await.unwrap();
    let documents = [Identifier::parse("document", "plan").unwrap()];
    let receipt = client.trash(&documents[0]).await.unwrap();
    for is_batch_cancelled in [false, true] {
        let mut reconciliation = Reconciliation::begin(&client, Some(&since)).await.unwrap();
        if is_batch_cancelled {
            let batch = [documents[0].clone(), Identifier::parse("document", "other").unwrap()];
            assert!(reconciliation.reconcile_documents(&batch).now_or_never().is_none());
        }
        reconciliation.reconcile_documents(&documents).await.unwrap();
        assert_eq!(reconciliation.cursor(), &since);
        while reconciliation.read_principal_changes().await.unwrap().is_some() {}
        let has_advanced = reconciliation.cursor().heads()[0].size > receipt.leaf_index;
        assert_eq!(has_advanced, !is_batch_cancelled);
    }

    let mut reconciliation = Reconciliation::begin(&client, None).await.unwrap();
    assert_eq!(reconciliation.reconcile_documents(&documents).await.unwrap().changed, None);
    assert!(reconciliation.read_principal_changes().await.is_err());
    assert_eq!(reconciliation.check_completeness(), Err(IncompleteReconciliation::UnreadChanges));
    assert!(reconciliation.cursor().heads().is_empty());
}

#[test]
fn id_file_is_read_as_editors_and_spreadsheets_save_it() {
    let cluster = TestCluster::start();
    cluster.run_script("delete a; delete é; delete a,b; delete \"q\"; delete c,");
    let reconcile_file = |bytes: &[u8]| {
        cluster.write_file("ids", bytes);
        cluster.run_json("reconcile ids")
    };
    let utf16 = Vec::from_iter("\u{feff}a\r\né\r\n".encode_utf16().flat_map(u16::to_le_bytes));
    let texts = ["\u{feff}a\r\né\r\n", "a\ré", "id\n\n a\t\n\u{feff}é \n\n", "\"a\",\n,\né;;"];
    for bytes in texts.map(str::as_bytes).into_iter().chain([&utf16[..]]) {
        assert_eq!(reconcile_file(bytes).expect_json(0)["deleted"], json!(["a", "é"]), "{bytes:?}");
    }
    let literal = reconcile_file(b"a,b\n\"a,b\"\n\"q\"\nc,\nx,y\n\"a,z\"").expect_json(0);
    assert_eq!(literal["deleted"], json!(["a,b", "a,b", "\"q\"", "c,"]));
    assert_eq!(reconcile_file(b"").expect_json(0)["document_count"], 0);

    let too_long = format!("x\n{}", "x".repeat(257));
    for (bytes, cause) in [
        (&b"x\na,Title"[..], "line 2 holds the document \"a\""),
        (b"{\"id\": \"a\"}", "line 1 holds the document \"a\""),
        (b"x\na\tTitle", "line 2"),
        (b"x\n\xe9", "line 2: the text is not UTF-8"),
        (too_long.as_bytes(), "256"),
    ] {
        reconcile_file(bytes).expect_error(2, cause);
    }
}

#[test]
fn input_and_output_span_several_batches() {
    let cluster = TestCluster::start();
    let deleted = "d".repeat(250);
    cluster.run_successfully(&format!("delete {deleted}"));
    cluster.write_file("ids", format!("{}{deleted}\n", "active\n".repeat(7)).repeat(5000));
    let result = cluster.run_successfully("reconcile ids");
    assert_eq!(result["document_count"], 40_000);
    assert_eq!(result["deleted"], Value::from(vec![deleted; 5000]));
}

#[test]
fn node_cannot_omit_a_deletion() {
    let cluster = TestCluster::start_one_shard();
    cluster.run_script("heads --save cursor; delete-account user:a; delete gone; trash kept");
    cluster.write_file("ids", "kept\ngone");
    let proxy = Proxy::start(&cluster);
    let result = cluster.run_successfully("reconcile ids --since cursor --node 1");
    assert_eq!([&result["deleted"][0], &result["deleted_accounts"][0]], ["gone", "user:a"]);

    let hidden = ObjectKey::for_document(&Identifier::parse("document", "gone").unwrap());
    proxy.edit_requests(move |request| request.reads.retain(|read| *read.object() != hidden));
    assert_eq!(expect_invalid_proof(&cluster, "reconcile ids").stdout, "");

    proxy.edit_requests(|request| {
        if let Some(LeafRead::Range { start, .. }) = &mut request.leaf_read {
            *start += 1;
        }
        for read in &mut request.reads {
            if let Read::List { start, .. } = read {
                *start = EntryPosition::LAST;
            }
        }
    });
    expect_invalid_proof(&cluster, "reconcile ids --since cursor --save next");
    assert!(!cluster.path().join("next").exists());
}
