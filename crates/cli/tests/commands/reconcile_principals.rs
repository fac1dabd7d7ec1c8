//! The groups and accounts of `reconcile`, and its resumption.

use std::collections::BTreeSet;
use std::io::{BufRead, BufReader, Write};
use std::process::Stdio;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use freshledger_audit::Reconciliation;
use freshledger_client::Client;
use freshledger_protocol::{GroupChange, Identifier, Principal, WriteBody};
use futures_util::FutureExt;
use serde_json::json;

use crate::proxy::Proxy;
use crate::support::{TIMEOUT, TestCluster, build_command, wait_until};

fn build_id(number: usize) -> Identifier {
    Identifier::parse("id", number.to_string()).unwrap()
}

async fn add_to_groups(client: &Client, groups: impl Iterator<Item = usize>, member: usize) {
    let changes = vec![GroupChange::Add(Principal::User(build_id(member)))];
    let build_body = |group| WriteBody::Group { group: build_id(group), changes: changes.clone() };
    for result in client.write_many(groups.map(build_body).map(Into::into).collect()).await {
        result.unwrap();
    }
}

/// Runs `arguments`, and returns their result and the number of requests for leaves.
pub(crate) fn count_leaf_reads(
    cluster: &TestCluster,
    arguments: &str,
) -> (serde_json::Value, usize) {
    let (proxy, read_count) = (Proxy::start(cluster), Arc::new(AtomicUsize::new(0)));
    let counter = Arc::clone(&read_count);
    proxy.edit_requests(move |request| {
        counter.fetch_add(request.leaf_read.iter().len(), Ordering::SeqCst);
    });
    let result = cluster.run_successfully(&format!("{arguments} --node 1"));
    (result, read_count.load(Ordering::SeqCst))
}

#[test]
fn groups_and_accounts_are_found_without_the_log() {
    let cluster = TestCluster::start();
    cluster.run_script(
        "grant plan user:a viewer; group add group:old user:a; heads --save cursor; \
         grant plan user:b viewer; group add group:new user:a; group add group:new user:b; \
         group add group:old user:a; delete-account service:gone",
    );
    cluster.write_file("ids", "plan");
    let (result, read_count) =
        count_leaf_reads(&cluster, "reconcile ids --since cursor --save next");
    assert_eq!(result["changed_groups"], json!(["group:new"]));
    assert_eq!(result["deleted_accounts"], json!(["service:gone"]));
    assert_eq!(read_count, 0);
}

#[tokio::test]
async fn each_group_is_reported_once_although_it_changes_between_pages() {
    const GROUP_COUNT: usize = 2_500;
    let cluster = TestCluster::start_one_shard();
    let client = cluster.open_client().await;
    let since = client.fetch_heads().await.unwrap();
    add_to_groups(&client, 0..GROUP_COUNT, 0).await;
    let mut reconciliation = Reconciliation::begin(&client, Some(&since)).await.unwrap();
    let mut groups = reconciliation.read_principal_changes().await.unwrap().unwrap().changed_groups;
    assert!(groups.len() < GROUP_COUNT);
    assert!(reconciliation.read_principal_changes().now_or_never().is_none());
    add_to_groups(&client, (0..GROUP_COUNT).step_by(2), 1).await;
    while let Some(page) = reconciliation.read_principal_changes().await.unwrap() {
        groups.extend(page.changed_groups);
    }
    assert_eq!(groups.len(), GROUP_COUNT);
    let expected = (0..GROUP_COUNT).map(build_id).map(Principal::Group);
    assert_eq!(BTreeSet::from_iter(groups), expected.collect());
}

#[test]
fn principals_limit_the_result() {
    let cluster = TestCluster::start();
    cluster.run_script(
        "grant plan user:a viewer; group add group:same user:a; delete-account user:old; \
         heads --save cursor; group add group:a,b user:a; group add group:mine user:a; \
         group add group:other user:a; delete-account user:mine; delete-account user:other",
    );
    cluster.write_file("ids", "plan");
    let reconcile_list = |text: &str, options: &str| {
        cluster.write_file("list", text);
        cluster.run_json(&format!("reconcile ids --since cursor --principals list {options}"))
    };
    let list = "\u{feff}group:mine\r\n\r\n\"group:a,b\",\r\n group:same\nuser:old\nuser:a\n\
                user:mine\ngroup:mine\n,";
    let result = reconcile_list(list, "--save next").expect_json(0);
    assert_eq!(result["changed_groups"], json!(["group:mine", "group:a,b"]));
    assert_eq!(result["deleted_accounts"], json!(["user:mine"]));
    for (text, cause) in [
        ("group:mine\nmine", "line 2"),
        ("group:mine,Staff", "in double quotes"),
        ("anyone", "expected group:ID, user:ID or service:ID"),
        ("", "holds no group or account"),
    ] {
        reconcile_list(text, "--save refused").expect_error(2, cause);
    }
    assert!(!cluster.path().join("refused").exists());
    reconcile_list("", "--save next --assume-complete").expect_code(0);
}

#[tokio::test(flavor = "multi_thread")]
async fn reconciliation_resumes_after_an_outage_and_after_a_canceled_call() {
    let cluster = TestCluster::start_one_shard();
    let client = cluster.open_client().await;
    let since = client.fetch_heads().await.unwrap();
    let documents = [build_id(0)];
    client.trash(&documents[0]).await.unwrap();
    add_to_groups(&client, 0..1, 0).await;
    // The outage exceeds the timeout, and 60 timeouts leave a slow machine time for the restart.
    let timeout = TIMEOUT / 60;
    let client = client.with_timeout(timeout);
    let mut reconciliation = loop {
        if let Ok(reconciliation) = Reconciliation::begin(&client, Some(&since)).await {
            break reconciliation;
        }
    };
    cluster.kill_nodes(&cluster.list_node_ids().unwrap()).unwrap();
    assert!(reconciliation.reconcile_documents(&documents).now_or_never().is_none());
    let task = tokio::spawn(async move {
        let changes = reconciliation.reconcile_documents(&documents).await.unwrap();
        assert_eq!(changes.trashed, documents);
        let changes = reconciliation.read_principal_changes().await.unwrap().unwrap();
        assert_eq!(changes.changed_groups, [Principal::Group(build_id(0))]);
        assert_eq!(reconciliation.read_principal_changes().await.unwrap(), None);
        reconciliation.check_completeness()
    });
    tokio::time::sleep(timeout + Duration::from_millis(500)).await;
    cluster.start_stopped_nodes().unwrap();
    assert_eq!(task.await.unwrap(), Ok(()));
}

#[test]
fn listed_principal_with_stray_characters_also_stands_for_its_clean_id() {
    let cluster = TestCluster::start_one_shard();
    cluster.run_script(
        "heads --save cursor; delete-account user:kim; delete-account user:ren\u{e9}; \
         group add group:staff user:lee",
    );
    cluster.write_file("documents", "plan\n");
    cluster.write_file("principals", "user: kim\nuser:rene\u{301}\ngroup:staff\u{200b}\n");
    let result =
        cluster.run_successfully("reconcile documents --since cursor --principals principals");
    assert_eq!(result["deleted_accounts"], json!(["user:kim", "user:ren\u{e9}"]));
    assert_eq!(result["changed_groups"], json!(["group:staff"]));
}

#[test]
fn command_outlasts_an_outage_after_another_process_has_stored_newer_heads() {
    let cluster = TestCluster::start_one_shard();
    cluster.run_successfully("delete d0");
    // The outage exceeds the timeout, and 60 timeouts leave a slow machine time for the restart.
    let timeout = TIMEOUT / 60;
    let arguments = format!("reconcile - --timeout {}ms", timeout.as_millis());
    let ids =
        String::from_iter((0..Reconciliation::BATCH_DOCUMENT_COUNT).map(|it| format!("d{it}\n")));
    let mut started = None;
    // An attempt that fails before its first line has not begun.
    wait_until(|| {
        let mut command = build_command(cluster.path(), &arguments);
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        _ = child.stdin.as_mut().unwrap().write_all(ids.as_bytes());
        let mut output = BufReader::new(child.stdout.as_mut().unwrap());
        let has_begun = output.read_line(&mut String::new()).unwrap() > 0;
        started = Some(child);
        has_begun
    });
    let mut child = started.unwrap();
    cluster.run_successfully("grant plan anyone viewer");
    cluster.kill_nodes(&cluster.list_node_ids().unwrap()).unwrap();
    drop(child.stdin.take());
    std::thread::sleep(timeout + Duration::from_millis(500));
    cluster.start_stopped_nodes().unwrap();
    assert_eq!(child.wait().unwrap().code(), Some(0));
}

#[test]
fn checker_reconciles_after_a_replacement_although_a_shard_has_no_write() {
    let cluster = TestCluster::start();
    cluster.run_command("credential issue app --role checker --dir .").expect_code(0);
    cluster.run_script(
        "heads --save cursor; delete-account user:ann; cluster replace --dir . --node 2",
    );
    cluster.write_file("documents", "plan\n");
    let arguments = "reconcile documents --since cursor --config clients/app/client.toml";
    assert_eq!(cluster.run_successfully(arguments)["deleted_accounts"], json!(["user:ann"]));
}
