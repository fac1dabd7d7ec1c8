//! What a write may name, and what its receipt says about that.

use freshledger_client::{Decision, Error, TargetStatus};
use freshledger_protocol::{DocumentChange, Principal, Role, ShardId, WriteBody};

use crate::cluster::{Cluster, build_id, build_user};

/// Returns a link as given by `token`, and as given by its listed hash.
fn build_link_forms(token: &str) -> [Principal; 2] {
    let link: Principal = format!("link:{token}").parse().unwrap();
    let listed = Principal::parse_listed(&link.to_string()).unwrap();
    [link, listed]
}

fn build_link_grant(link: &Principal) -> WriteBody {
    let changes = vec![DocumentChange::Grant(link.clone(), Role::Viewer)];
    WriteBody::Document { document: build_id(0), changes }
}

#[tokio::test]
async fn new_link_grant_needs_a_token_of_16_bytes() {
    let cluster = Cluster::start(1).await;
    let client = cluster.create_client();
    let [short, short_hash] = build_link_forms("0123456789abcde");
    let [long, long_hash] = build_link_forms("0123456789abcdef");
    for link in [&short, &short_hash, &long_hash] {
        let error = client.write(build_link_grant(link)).await.unwrap_err();
        assert!(matches!(error, Error::InvalidInput(_)), "{error}");
        assert!(error.to_string().contains("at least 16 bytes"), "{error}");
    }
    assert_eq!(client.fetch_head(ShardId(0)).await.unwrap().size, 0);

    let requests = [&short, &long, &short_hash].map(|link| build_link_grant(link).into());
    let results = client.write_many(requests.into()).await;
    assert_eq!(Vec::from_iter(results.iter().map(Result::is_ok)), [false, true, false]);

    client.grant(&build_id(0), &long_hash, Role::Editor).await.unwrap();
    let decision = client.check(&build_id(0), &long).await.unwrap().decision;
    assert_eq!(decision, Decision::Allowed(Role::Editor));
    client.grant(&build_id(1), &long_hash, Role::Editor).await.unwrap_err();
}

#[tokio::test]
async fn existing_short_link_checks_and_revokes() {
    let cluster = Cluster::start(1).await;
    let (client, document) = (cluster.create_client(), build_id(0));
    let forms = build_link_forms("1");
    for revoked in &forms {
        cluster.ledger.lock().write(build_link_grant(&forms[0]));
        let decision = client.check(&document, &forms[0]).await.unwrap().decision;
        assert_eq!(decision, Decision::Allowed(Role::Viewer));
        assert!(client.revoke(&document, revoked).await.unwrap().is_changed);
        assert_eq!(client.check(&document, &forms[0]).await.unwrap().decision, Decision::Denied);
    }
}

#[tokio::test]
async fn receipt_reports_an_unknown_target() {
    let cluster = Cluster::start(1).await;
    let (client, id) = (cluster.create_client(), build_id(0));
    let (user, other_user) = (build_user(0), build_user(1));
    let results = [
        (client.delete(&build_id(1)).await, TargetStatus::UnknownDocument),
        (client.trash(&build_id(2)).await, TargetStatus::UnknownDocument),
        (client.revoke(&id, &user).await, TargetStatus::UnknownDocument),
        (client.grant(&id, &user, Role::Owner).await, TargetStatus::Known),
        (client.grant(&id, &user, Role::Owner).await, TargetStatus::Known),
        (client.revoke(&id, &other_user).await, TargetStatus::UnknownGrant),
        (client.revoke(&id, &user).await, TargetStatus::Known),
        (client.delete(&id).await, TargetStatus::Known),
        (client.remove_member(&id, &user).await, TargetStatus::UnknownGroup),
        (client.add_member(&id, &user).await, TargetStatus::Known),
        (client.remove_member(&id, &other_user).await, TargetStatus::UnknownMember),
        (client.remove_member(&id, &user).await, TargetStatus::Known),
        (client.delete_account(&user).await, TargetStatus::Untracked),
        (client.delete_account(&user).await, TargetStatus::Known),
    ];
    for (index, (result, expected)) in results.into_iter().enumerate() {
        assert_eq!(result.unwrap().target, expected, "write {index}");
    }
}
