//! Replayed, crossing and conflicting responses.

use freshledger_client::{Decision, Error, ForkKind, InvalidProof, load_cursor, save_cursor};
use freshledger_protocol::wire::{Refusal, Request};
use freshledger_protocol::{Role, ShardId};

use crate::cluster::{Cluster, SHORT_TIMEOUT, build_grant, build_id, build_user, check_access};

#[tokio::test]
async fn replayed_response_is_never_delivered() {
    let cluster = Cluster::start(1).await;
    cluster.ledger.lock().write(build_grant(0, 0));
    let client = cluster.create_client();
    let mut exchanges = cluster.intercept_requests(|_| true);
    let record_response = async {
        let exchange = exchanges.recv().await.unwrap();
        let response = exchange.build_response();
        exchange.send_response(response.clone());
        response
    };
    let (decision, recorded) = tokio::join!(check_access(&client), record_response);
    assert_eq!(decision, Ok(Decision::Allowed(Role::Viewer)));
    cluster.set_handler(|exchange| exchange.send_answer());
    client.revoke(&build_id(0), &build_user(0)).await.unwrap();

    let mut replay = Some(recorded.clone());
    cluster.set_handler(move |exchange| {
        exchange.send_response(replay.take().unwrap_or_else(|| exchange.build_response()));
    });
    assert_eq!(check_access(&cluster.create_client()).await, Ok(Decision::Denied));

    let mut replay = Some(recorded);
    cluster.set_handler(move |exchange| match replay.take() {
        Some(response) => exchange.send_response(response),
        None => exchange.send_refusal(Refusal::NoQuorum),
    });
    let result = check_access(&cluster.create_client().with_timeout(SHORT_TIMEOUT)).await;
    assert!(matches!(result, Err(Error::InvalidProof(InvalidProof::Nonce(_)))), "{result:?}");
}

/// Starts two calls on different nodes. The first node builds its answer at size 2 or 4, the second
/// answers at size 3, and the first node's answer arrives last. Returns the first call's size.
async fn cross_replies(is_late_reply_larger: bool, is_forked: bool) -> Result<u64, Error> {
    let cluster = Cluster::start(1).await;
    let client = cluster.create_client().with_bulk_priority();
    (0..2).for_each(|index| cluster.ledger.lock().write(build_grant(index, 0)));
    let mut exchanges = cluster.intercept_next_node();
    let first_client = client.clone();
    let first_call = tokio::spawn(async move { first_client.fetch_head(ShardId(0)).await });
    let late = exchanges.recv().await.unwrap();
    let smaller_response = (!is_late_reply_larger).then(|| late.build_response());
    cluster.ledger.lock().write(build_grant(2, 0));
    let (late_node, (sender, mut links)) = (late.node, tokio::sync::mpsc::unbounded_channel());
    cluster.set_handler(move |exchange| {
        if exchange.node == late_node {
            return exchange.send_refusal(Refusal::NotActive);
        }
        if let Request::GetConsistencyProof { from, to, .. } = exchange.request {
            sender.send((from, to)).unwrap();
        }
        exchange.send_answer();
    });
    assert_eq!(client.fetch_head(ShardId(0)).await?.size, 3);
    if is_forked {
        cluster.ledger.lock().replace_history(3);
    }
    cluster.ledger.lock().write(build_grant(3, 0));
    late.send_response(smaller_response.unwrap_or_else(|| late.build_response()));
    assert_eq!(links.recv().await, Some(if is_late_reply_larger { (3, 4) } else { (2, 3) }));
    let head = first_call.await.unwrap();
    // On a stalled machine a hedge can answer the first call before the replies cross.
    let head = if client.statistics().hedge_count == 0 {
        head
    } else {
        client.fetch_head(ShardId(0)).await
    };
    Ok(head?.size)
}

#[tokio::test]
async fn older_head_that_arrives_late_is_linked_but_not_delivered() {
    assert_eq!(cross_replies(false, false).await, Ok(4));
}

#[tokio::test]
async fn newer_head_that_crossed_is_delivered_only_with_a_link() {
    assert_eq!(cross_replies(true, false).await, Ok(4));
    assert!(matches!(cross_replies(true, true).await, Err(Error::Fork(_))));
}

#[tokio::test]
async fn fork_and_rollback_are_reported_with_evidence_and_stay_reported() {
    for size in [2, 3, 5] {
        let (cluster, directory) = (Cluster::start(1).await, tempfile::tempdir().unwrap());
        (0..3).for_each(|index| cluster.ledger.lock().write(build_grant(index, 0)));
        let (client, path) = (cluster.create_client(), directory.path().join("cursor"));
        save_cursor(&path, &client.fetch_heads().await.unwrap()).unwrap();
        let cursor = load_cursor(&path, &cluster.root_key.to_public_key()).unwrap();
        let mut original = cluster.ledger.lock().replace_history(size);
        let cursor_result = cluster.create_client().fetch_heads_since(&cursor).await;
        for error in [check_access(&client).await.unwrap_err(), cursor_result.unwrap_err()] {
            let Error::Fork(evidence) = error else { panic!("expected a fork, found {error}") };
            assert_eq!(*evidence.kind() == ForkKind::Rollback, size == 2);
        }
        original.write(build_grant(3, 0));
        *cluster.ledger.lock() = original;
        assert!(cluster.create_client().fetch_heads_since(&cursor).await.is_ok());
        assert!(matches!(check_access(&client).await, Err(Error::Fork(_))));
        assert!(matches!(client.trash(&build_id(0)).await, Err(Error::Fork(_))));
    }
}
