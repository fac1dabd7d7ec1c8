//! Replayed and conflicting responses. `../engine/heads.rs` has those that cross.

use freshledger_client::{Decision, Error, ForkKind, InvalidProof, load_cursor, save_cursor};
use freshledger_protocol::Role;
use freshledger_protocol::wire::Refusal;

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
