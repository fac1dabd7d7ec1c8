//! The role that checks and reconciles, without listings and without the log.

use freshledger_client::{ClientConfig, ClientOptions, Error};
use freshledger_protocol::call::{Call, CallKind};
use freshledger_protocol::wire::{Refusal, ShardRequest};
use freshledger_protocol::{
    EntryPosition, Identifier, LeafRead, Nonce, ObjectKey, Principal, Read, ShardId, UnixTime,
};
use freshledger_wire::{Request, Response};
use serde_json::json;

use crate::raw_connection::{NODE, RawConnection, SHARD_COUNT, build_request};
use crate::support::{TIMEOUT, TestCluster, open_client};

const CONFIG: &str = "--config clients/app/client.toml";

fn start_with_checker() -> TestCluster {
    let cluster = TestCluster::start();
    cluster.run_command("credential issue app --role checker --dir .").expect_code(0);
    cluster.run_script(
        "grant team group:staff editor; group add group:staff user:alice; set-parent plan team; \
         grant draft user:bob viewer --expires 30d; grant old user:bob viewer",
    );
    cluster
}

#[test]
fn checker_checks_until_revoked_and_neither_lists_nor_reads_the_log() {
    let cluster = start_with_checker();
    assert_eq!(cluster.check_access(&format!("plan user:alice {CONFIG}")), "editor");
    assert_eq!(cluster.check_access(&format!("draft user:bob {CONFIG}")), "viewer");
    for command in ["acl team", "group list group:staff", "history plan", "changes --all", "audit"]
    {
        cluster.run_json(&format!("{command} {CONFIG}")).expect_error(2, "needs reader");
    }
    cluster.run_json(&format!("delete plan {CONFIG}")).expect_error(2, "needs writer");
    cluster
        .run_command("credential issue other --role checker --default --dir .")
        .expect_error(2, "--default needs");
    cluster.run_successfully("credential revoke app --dir .");
    cluster.wait_until_unauthorized(&format!("check plan user:alice {CONFIG}"));
}

#[test]
fn checker_reconciles_and_keeps_its_cursor_for_an_unknown_id() {
    let cluster = start_with_checker();
    cluster.run_successfully(&format!("heads --save cursor {CONFIG}"));
    cluster.run_script(
        "delete old; trash draft; grant team user:carol viewer; group remove group:staff user:alice; \
         delete-account user:bob",
    );
    cluster.write_file("ids", "plan\ndraft\nold\n");
    let command = format!("reconcile ids --since cursor --save next {CONFIG}");
    let report = cluster.run_successfully(&command);
    for (field, expected) in [
        ("deleted", json!(["old"])),
        ("trashed", json!(["draft"])),
        ("changed", json!(["plan", "draft"])),
        ("changed_groups", json!(["group:staff"])),
        ("deleted_accounts", json!(["user:bob"])),
    ] {
        assert_eq!(report[field], expected, "{field}");
    }
    cluster.write_file("ids", "plan\ndraft\nolt\n");
    cluster.run_json(&command).expect_error(2, "checker cannot search the log");
}

#[tokio::test]
async fn refused_reads_do_not_fail_a_concurrent_check() {
    let cluster = start_with_checker();
    let config = ClientConfig::load(cluster.credential_config_path("app")).unwrap();
    let options = ClientOptions { timeout: TIMEOUT, ..ClientOptions::default() };
    let client = open_client(config, options).await;
    let document = Identifier::parse("document", "plan").unwrap();
    let user = Principal::User(Identifier::parse("user", "bob").unwrap());
    let (check, accounts, leaves) = tokio::join!(
        client.check(&document, &user),
        client.read(Read::Accounts { object: ObjectKey::for_account(&user), limit: 1 }),
        client.read_leaves(ShardId(0), LeafRead::Range { start: 0, count: 1 }),
    );
    check.unwrap();
    assert!(matches!(
        (accounts, leaves),
        (Err(Error::Unauthorized(_)), Err(Error::Unauthorized(_)))
    ));
}

#[tokio::test]
async fn node_refuses_a_checkers_listings_and_log_reads() {
    let cluster = start_with_checker();
    let id = Identifier::parse("id", "staff").unwrap();
    let build_list = |object| Read::List { object, start: EntryPosition::FIRST, limit: 1 };
    let listings = [
        build_list(ObjectKey::for_document(&id)),
        build_list(ObjectKey::for_group(&id)),
        Read::Accounts { object: ObjectKey::for_account(&Principal::User(id)), limit: 1 },
    ]
    .map(|read| {
        let shard = read.object().compute_shard(SHARD_COUNT);
        ShardRequest { reads: vec![read], ..ShardRequest::new(shard, 0) }
    });
    let log_reads =
        [LeafRead::Range { start: 0, count: 1 }, LeafRead::History { start: 0, count: 1 }]
            .map(|read| ShardRequest { leaf_read: Some(read), ..ShardRequest::new(ShardId(0), 0) });
    for request in listings.into_iter().chain(log_reads) {
        let mut connection = RawConnection::open(&cluster, NODE, "app").await;
        let response = connection.run_request(build_request(vec![request])).await;
        assert!(matches!(response, Response::Refused(_, Refusal::Unauthorized(_))), "{response:?}");
    }
}

#[tokio::test]
async fn gateway_refuses_a_checkers_page_of_a_listing() {
    let cluster = start_with_checker();
    let call = Call {
        nonce: Nonce([1; 32]),
        manifest_version: u64::MAX,
        client_time: UnixTime(0),
        known_sizes: Vec::new(),
        kind: CallKind::Listing(Vec::new()),
    };
    let mut connection = RawConnection::open(&cluster, NODE, "app").await;
    let response = connection.run_request(Request::Call(call)).await;
    assert!(matches!(response, Response::Refused(_, Refusal::Unauthorized(_))), "{response:?}");
}
