//! `--actor PRINCIPAL --require-role ROLE`.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use freshledger_client::{Error, Unavailable, WriteRequest};
use freshledger_protocol::{
    DocumentChange, EntryPosition, Identifier, ObjectKey, Principal, Read, Rejection, Role,
    WriteBody,
};
use serde_json::json;

use crate::backup_cut::start_two_cells;
use crate::partial_backup::SECOND_CELL;
use crate::support::TestCluster;
use crate::upgrade::start_old_cluster;

const AS_ANN: &str = "--actor user:ann --require-role editor";
const MISSING_ROLE: &str = "lacks the required role";

fn build_id(text: &str) -> Identifier {
    Identifier::parse("id", text).unwrap()
}

#[test]
fn every_write_of_a_document_needs_the_role() {
    let cluster = TestCluster::start();
    cluster.run_script(
        "grant team group:staff editor; group add group:staff user:ann; grant team user:bob viewer; \
         set-parent plan team",
    );
    let commands = [
        "grant plan user:eve viewer",
        "revoke plan user:eve",
        "block plan user:eve",
        "unblock plan user:eve",
        "revoke-all plan --keep-inherited",
        "set-parent plan team",
        "trash plan",
        "untrash plan",
        "grant plan user:ann editor",
        "clear-parent plan",
        "trash plan",
        "delete plan",
    ];
    for command in commands {
        let arguments = format!("{command} --actor user:bob --require-role editor");
        cluster.run_json(&arguments).expect_error(1, MISSING_ROLE);
        cluster.run_successfully(&format!("{command} {AS_ANN}"));
    }
    cluster.run_json(&format!("untrash plan {AS_ANN}")).expect_error(1, "is deleted");
    let history = cluster.run_successfully("history plan");
    let last = history["entries"].as_array().unwrap().iter().max_by_key(|it| it["index"].as_u64());
    assert_eq!(
        [&last.unwrap()["actor"], &last.unwrap()["require_role"]],
        [&json!("user:ann"), &json!("editor")]
    );
    assert!(!history.to_string().contains("user:bob"), "{history}");
    cluster.run_successfully("audit");
}

#[test]
fn revocation_of_all_grants_ends_although_it_takes_the_role_of_its_actor() {
    let cluster = TestCluster::start();
    let rows = String::from_iter((0..2_500).map(|index| format!("plan,user:{index},viewer\n")));
    cluster.write_file(
        "grants.csv",
        format!("document,principal,role\nplan,group:staff,owner\n{rows}"),
    );
    cluster.run_script("import grants.csv; group add group:staff user:ann");
    assert_eq!(
        cluster.run_successfully(&format!("revoke-all plan {AS_ANN}"))["revoked_count"],
        2_501
    );
    assert_eq!(cluster.check_access("plan user:ann"), "denied");
}

#[tokio::test(flavor = "multi_thread")]
async fn revocation_of_all_grants_writes_nothing_after_a_block_of_its_actor() {
    let cluster = TestCluster::start();
    cluster.run_script("grant plan user:ann owner; grant plan user:eve viewer");
    let (client, document) = (cluster.open_client().await, build_id("plan"));
    let [ann, bob, eve] = ["ann", "bob", "eve"].map(|name| Principal::User(build_id(name)));
    let revoker = client.with_actor(ann.clone()).with_required_role(Role::Owner);
    let grant_between_passes = async {
        while client.check(&document, &eve).await.unwrap().decision.role().is_some() {}
        client.block(&document, &ann).await.unwrap();
        client.grant(&document, &bob, Role::Owner).await.unwrap();
    };
    // On a slow host, the call ends before the block.
    let (result, ()) = tokio::join!(revoker.revoke_all(&document, &[]), grant_between_passes);
    assert!(matches!(result, Ok(_) | Err(Error::OutcomeUnknown(_))), "{result:?}");
    assert_eq!(cluster.check_access("plan user:bob"), "owner");
}

#[test]
fn role_in_the_trash_permits_no_grant_and_ends_with_a_block_or_a_suspension() {
    let cluster = TestCluster::start();
    cluster.run_script("grant plan user:ann owner; trash plan");
    cluster.run_json(&format!("grant plan user:eve viewer {AS_ANN}")).expect_error(1, MISSING_ROLE);
    for [denial, end] in [["block plan", "unblock plan"], ["suspend-account", "resume-account"]] {
        cluster.run_successfully(&format!("{denial} user:ann"));
        cluster.run_json(&format!("untrash plan {AS_ANN}")).expect_error(1, MISSING_ROLE);
        cluster.run_successfully(&format!("{end} user:ann"));
    }
    cluster.run_successfully(&format!("untrash plan {AS_ANN}"));
}

#[tokio::test(flavor = "multi_thread")]
async fn untrash_permits_no_other_widening_below_a_trashed_folder() {
    let cluster = TestCluster::start();
    cluster.run_script("set-parent plan team; grant plan user:ann editor; trash team");
    let client = cluster.open_client().await;
    for (change, expected_error) in [
        (DocumentChange::Grant(Principal::Anyone, Role::Viewer), Some(Rejection::MissingRole)),
        (DocumentChange::ClearParent, Some(Rejection::MissingRole)),
        (DocumentChange::Revoke(Principal::Anyone), None),
    ] {
        let changes = vec![DocumentChange::Untrash, change];
        let request =
            WriteRequest::from(WriteBody::Document { document: build_id("plan"), changes });
        let request =
            request.with_actor("user:ann".parse().unwrap()).with_required_role(Role::Editor);
        assert_eq!(client.write(request).await.err(), expected_error.map(Error::Rejected));
    }
}

#[test]
fn role_that_cannot_be_checked_is_refused() {
    let cluster = start_old_cluster(5);
    let listed_link = format!("link:sha256:{}", "0".repeat(64));
    for (arguments, reason) in [
        ("trash plan --require-role editor".to_owned(), "--actor"),
        ("trash plan --actor user:ann --require-role chief".to_owned(), "require_role"),
        (format!("trash plan --actor {listed_link} --require-role editor"), "token"),
        (format!("group add group:staff user:ann {AS_ANN}"), "--require-role"),
        (format!("trash plan {AS_ANN}"), "cluster upgrade"),
    ] {
        cluster.run_command(&arguments).expect_error(2, reason);
    }
    assert_eq!(cluster.check_access("plan user:ann"), "editor");
}

/// Each attempt would give the actor its role back, through its own grant or through its group's.
#[tokio::test(flavor = "multi_thread")]
async fn actor_cannot_outlast_a_revocation_of_all_grants_by_granting_again() {
    let cluster = TestCluster::start();
    cluster.run_script("group add group:staff user:ann");
    let (client, ann) = (cluster.open_client().await, "user:ann".parse::<Principal>().unwrap());
    let sharer = client.with_actor(ann.clone()).with_required_role(Role::Editor);
    for (document, grantee) in [("direct", "user:ann"), ("indirect", "group:staff")] {
        let (document, grantee) = (build_id(document), grantee.parse().unwrap());
        client.grant(&document, &grantee, Role::Editor).await.unwrap();
        let grant_count = AtomicU64::new(0);
        let sharing = async {
            loop {
                match sharer.grant(&document, &grantee, Role::Editor).await {
                    Ok(_) => _ = grant_count.fetch_add(1, Ordering::Relaxed),
                    Err(error) => break error,
                }
            }
        };
        let revocation = async {
            while grant_count.load(Ordering::Relaxed) < 3 {
                client.fetch_heads().await.unwrap();
            }
            client.revoke_all(&document, &[]).await.unwrap();
            assert_eq!(client.check(&document, &ann).await.unwrap().decision.role(), None);
        };
        assert_eq!(tokio::join!(sharing, revocation).0, Error::Rejected(Rejection::MissingRole));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn block_needs_the_other_cells_only_for_a_folder_and_holds_without_them() {
    let cluster = start_two_cells();
    let manifest = cluster.load_manifest().unwrap();
    let ids = (0..).map(|index| build_id(&format!("d{index}")));
    let mut ids = ids.filter(|id| {
        let shard = ObjectKey::for_document(id).compute_shard(manifest.shard_count);
        manifest.cells[0].shards.contains(shard)
    });
    let [folder, child] = [(); 2].map(|()| ids.next().unwrap());
    cluster.run_script(&format!("set-parent {child} {folder}"));
    cluster.kill_nodes(&SECOND_CELL).unwrap();
    let (client, ann) = (cluster.open_client().await, "user:ann".parse().unwrap());
    client.block(&child, &ann).await.unwrap();
    let blocker = client.with_timeout(Duration::from_secs(10));
    let Err(Error::OutcomeUnknown(cause)) = blocker.block(&folder, &ann).await else {
        panic!("expected an unknown outcome")
    };
    assert!(matches!(*cause, Error::Unavailable(Unavailable::MissingBarrier(_))), "{cause}");
    let read = Read::Block {
        object: ObjectKey::for_document(&folder),
        position: EntryPosition::for_block(&ann),
    };
    assert!(client.read(read).await.unwrap().block().unwrap().is_blocked);
}
