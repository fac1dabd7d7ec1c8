//! Calls that combine several reads, while another client writes between those reads.

use freshledger_client::{Client, ClientOptions, ClientParts, Decision};
use freshledger_protocol::{
    CredentialRole, DocumentChange, GroupChange, Identifier, NodeId, ObjectKey, Principal, Role,
    ShardMask, WriteBody,
};
use freshledger_wire::Request;

use crate::cluster::{Cluster, OPTIONS, build_grant, build_id, build_user};

const SHARD_COUNT: u8 = 64;

/// How a client got its current heads.
#[derive(PartialEq)]
enum HeadSource {
    Fetched,
    Saved,
}

/// The calls that return a decision.
#[derive(Debug, Clone, Copy)]
enum CheckCall {
    Single,
    Batch,
    Restore,
    WithProof,
}

impl CheckCall {
    const ALL: [Self; 4] = [Self::Single, Self::Batch, Self::Restore, Self::WithProof];

    /// Checks user 0 on document 0.
    async fn run_check(self, client: &Client) -> Decision {
        let checks = [(build_id(0), build_user(0))];
        let [(document, user)] = &checks;
        let result = match self {
            Self::Single => client.check(document, user).await,
            Self::Batch => client.check_many(&checks).await.remove(0),
            Self::Restore => client.restore(&checks).await.checks.remove(0),
            Self::WithProof => {
                client.check_with_proof(document, user).await.map(|saved| saved.result)
            }
        };
        result.unwrap().decision
    }
}

fn build_group_id() -> Identifier {
    build_id(1)
}

fn build_document_write(change: DocumentChange) -> WriteBody {
    WriteBody::Document { document: build_id(0), changes: vec![change] }
}

fn build_group_grant() -> WriteBody {
    build_document_write(DocumentChange::Grant(Principal::Group(build_group_id()), Role::Editor))
}

fn build_membership() -> WriteBody {
    WriteBody::Group { group: build_group_id(), changes: vec![GroupChange::Add(build_user(0))] }
}

/// Applies `initial`, and returns the result of `call` on a client with current heads. The node
/// answers each shard separately, and applies `writes` once, just after it first answers for the
/// shard of `first_object`. It holds back all other answers until then.
async fn run_race<T>(
    head_source: HeadSource,
    initial: &[WriteBody],
    first_object: ObjectKey,
    writes: &[WriteBody],
    call: impl AsyncFnOnce(&Client) -> T,
) -> T {
    let cluster = Cluster::start(SHARD_COUNT).await;
    initial.iter().for_each(|body| cluster.ledger.lock().write(body.clone()));
    let mut client = cluster.create_pinned_client();
    let heads = client.fetch_heads().await.unwrap();
    if head_source == HeadSource::Saved {
        let parts = ClientParts { heads, ..cluster.build_parts(CredentialRole::Reader) };
        let options = ClientOptions { coordinator: Some(NodeId(1)), ..OPTIONS };
        client = Client::from_parts(parts, options).unwrap();
    }
    let (first_shard, mut writes) = (first_object.compute_shard(SHARD_COUNT), writes.to_vec());
    let (mut is_released, mut exchanges) = (false, Vec::new());
    cluster.set_handler(move |exchange| {
        let Some(request) = exchange.get_certified() else { return exchange.send_answer() };
        let mut shards = request.shards.clone();
        shards.sort_by_key(|request| request.shard != first_shard);
        is_released |= shards[0].shard == first_shard;
        exchanges.push((exchange, shards));
        while is_released && let Some((mut exchange, shards)) = exchanges.pop() {
            for shard in shards {
                let Request::Certified(request) = &mut exchange.request else { unreachable!() };
                request.shards = vec![shard];
                exchange.send_answer();
                writes.drain(..).for_each(|body| exchange.ledger.lock().write(body));
            }
        }
    });
    call(&client).await
}

#[tokio::test]
async fn account_deleted_before_its_access_began_is_denied() {
    let account = ObjectKey::for_account(&build_user(0));
    let deletion = WriteBody::DeleteAccount(build_user(0));
    let public_grant = build_document_write(DocumentChange::Grant(Principal::Anyone, Role::Viewer));
    let bodies = [&deletion, &public_grant, &build_membership()];
    let shards = ShardMask::from_iter(bodies.map(|body| body.compute_shard(SHARD_COUNT)));
    assert_eq!(shards.iter().count(), 3, "the race needs three distinct shards");
    let document = ObjectKey::for_document(&build_id(0));
    for call in CheckCall::ALL {
        for (initial, first_object, widening_write) in [
            (vec![], account, public_grant.clone()),
            (vec![build_group_grant()], account, build_membership()),
            (vec![build_group_grant()], document, build_membership()),
        ] {
            let writes = [deletion.clone(), widening_write];
            let run_check = async |client: &Client| call.run_check(client).await;
            let decision =
                run_race(HeadSource::Fetched, &initial, first_object, &writes, run_check).await;
            assert_eq!(decision, Decision::Denied, "{call:?} during {writes:?}");
        }
    }
}

#[tokio::test]
async fn revocation_proven_by_the_second_step_denies() {
    let initial = [build_grant(0, 0), build_group_grant()];
    let writes = [build_document_write(DocumentChange::Revoke(build_user(0)))];
    for call in CheckCall::ALL {
        let document = ObjectKey::for_document(&build_id(0));
        let run_check = async |client: &Client| call.run_check(client).await;
        // With fetched heads, the second step would not read the document.
        let decision = run_race(HeadSource::Saved, &initial, document, &writes, run_check).await;
        assert_eq!(decision, Decision::Denied, "{call:?}");
    }
}

#[tokio::test]
async fn account_deleted_before_it_joined_is_not_a_member() {
    let (group, user) = (build_group_id(), build_user(0));
    let writes = [WriteBody::DeleteAccount(user.clone()), build_membership()];
    let is_member = async |client: &Client| client.is_member(&group, &user).await;
    assert_eq!(
        run_race(HeadSource::Fetched, &[], ObjectKey::for_account(&user), &writes, is_member).await,
        Ok(false)
    );
}

#[tokio::test]
async fn listing_reads_the_accounts_after_the_entries() {
    let (group, writes) = (build_group_id(), [WriteBody::DeleteAccount(build_user(0))]);
    let list_members = async |client: &Client| client.list_members(&group).await.unwrap();
    let object = ObjectKey::for_group(&group);
    let listing =
        run_race(HeadSource::Fetched, &[build_membership()], object, &writes, list_members).await;
    assert!(listing.entries[0].is_deleted);
}

#[tokio::test]
async fn restore_takes_a_second_request_only_for_grants_newer_than_its_heads() {
    let cluster = Cluster::start(SHARD_COUNT).await;
    (0..256).for_each(|index| cluster.ledger.lock().write(build_grant(index, index)));
    let working_set: Vec<_> = (0..256).map(|index| (build_id(index), build_user(index))).collect();
    let client = cluster.create_pinned_client();
    for expected_request_count in [2, 3] {
        let checks = client.restore(&working_set).await.checks;
        assert!(checks.into_iter().all(|result| result.unwrap().decision.role().is_some()));
        assert_eq!(client.statistics().request_count, expected_request_count);
    }
}
