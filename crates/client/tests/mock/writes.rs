//! Retries, reissues and cancellation of writes.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use freshledger_client::{Client, Decision, Error, WriteRequest};
use freshledger_protocol::wire::Refusal;
use freshledger_protocol::{
    CredentialRole, DocumentChange, Rejection, RequestId, Role, ShardId, Write, WriteBody,
};
use freshledger_wire::Response;

use crate::cluster::{
    Cluster, Exchange, OPTIONS, SHORT_TIMEOUT, build_grant, build_id, build_user, check_access,
};

fn build_revocation() -> WriteBody {
    WriteBody::Document {
        document: build_id(0),
        changes: vec![DocumentChange::Revoke(build_user(0))],
    }
}

/// Passes the first request with a write to `handler`, and answers all other requests.
fn handle_first_write(cluster: &Cluster, handler: impl FnOnce(Exchange) + Send + 'static) {
    let mut handler = Some(handler);
    cluster.set_handler(move |exchange| {
        match handler.take_if(|_| exchange.get_write().is_some()) {
            Some(handler) => handler(exchange),
            None => exchange.send_answer(),
        }
    });
}

fn move_write_outside_window(exchange: &mut Exchange) {
    let freshledger_wire::Request::Certified(request) = &mut exchange.request else {
        unreachable!("the request holds a write");
    };
    request.shards[0].writes[0].base_size = u64::MAX / 2;
}

#[tokio::test]
async fn retry_repeats_the_write_byte_for_byte_with_a_new_nonce() {
    let cluster = Cluster::start(1).await;
    cluster.ledger.lock().write(build_grant(1, 1));
    let client = cluster.create_client();
    let mut writes = cluster.intercept_requests(|exchange| exchange.get_write().is_some());
    let run_nodes = async {
        let first = writes.recv().await.unwrap();
        first.build_response();
        first.close_connection();
        let second = writes.recv().await.unwrap();
        assert_eq!(first.get_write().unwrap().base_size, 1);
        assert_eq!(first.get_write(), second.get_write());
        assert_ne!(first.get_certified().unwrap().nonce, second.get_certified().unwrap().nonce);
        second.send_answer();
    };
    let receipt = tokio::join!(client.write(build_grant(0, 0)), run_nodes).0.unwrap();
    assert_eq!((receipt.leaf_index, receipt.size, receipt.is_changed), (1, 2, true));
}

#[tokio::test]
async fn stale_base_is_reissued_unless_the_caller_chose_the_base() {
    let cluster = Cluster::start(1).await;
    handle_first_write(&cluster, |exchange| {
        exchange.ledger.lock().write(build_revocation());
        exchange.send_answer();
    });
    let client = cluster.create_client();
    assert_eq!(client.write(build_grant(0, 0)).await.unwrap().leaf_index, 2);
    assert_eq!(check_access(&client).await, Ok(Decision::Allowed(Role::Viewer)));
    client.write(build_revocation()).await.unwrap();
    let request_id = RequestId([7; 16]);
    let write =
        Write { request_id, base_size: 0, if_version: None, body: build_grant(0, 0), actor: None };
    assert_eq!(
        client.write(WriteRequest::from_write_unchecked(write)).await,
        Err(Error::Rejected(Rejection::StaleBase))
    );
}

#[tokio::test]
async fn grant_that_always_conflicts_backs_off() {
    let cluster = Cluster::start(1).await;
    cluster.set_handler(|exchange| {
        if exchange.get_write().is_some() {
            exchange.ledger.lock().write(build_revocation());
        }
        exchange.send_answer();
    });
    let client = cluster.create_client();
    assert!(client.with_timeout(SHORT_TIMEOUT).write(build_grant(0, 0)).await.is_err());
    let attempt_count = client.fetch_head(ShardId(0)).await.unwrap().size / 2;
    assert!(attempt_count <= 32, "attempt_count is {attempt_count}");
}

#[tokio::test]
async fn reissue_after_a_backoff_fetches_a_new_base() {
    let cluster = Cluster::start(1).await;
    let client = cluster.create_pinned_client();
    let mut writes = cluster.intercept_requests(|exchange| exchange.get_write().is_some());
    let run_node = async {
        for _ in 0..2 {
            let rejected = writes.recv().await.unwrap();
            cluster.ledger.lock().write(build_revocation());
            rejected.send_answer();
        }
        cluster.ledger.lock().write(build_revocation());
        let third = writes.recv().await.unwrap();
        assert_eq!(third.get_write().unwrap().base_size, 5);
        third.send_answer();
    };
    assert_eq!(tokio::join!(client.write(build_grant(0, 0)), run_node).0.unwrap().leaf_index, 5);
}

#[tokio::test]
async fn reissued_grant_does_not_undo_a_later_revocation_of_its_batch() {
    for has_concurrent_write in [false, true] {
        let cluster = Cluster::start(1).await;
        let mut bodies = vec![build_revocation(), build_grant(0, 0), build_revocation()];
        if has_concurrent_write {
            let concurrent = bodies.remove(0);
            handle_first_write(&cluster, |exchange| {
                exchange.ledger.lock().write(concurrent);
                exchange.send_answer();
            });
        }
        let client = cluster.create_client();
        let results = client.write_many(bodies.into_iter().map(Into::into).collect()).await;
        assert_eq!(check_access(&client).await, Ok(Decision::Denied));
        assert!(results.into_iter().map(|result| result.unwrap().leaf_index).is_sorted());
    }
}

#[tokio::test]
async fn canceled_or_expired_write_is_neither_retried_nor_reissued() {
    for is_canceled in [true, false] {
        let cluster = Cluster::start(1).await;
        let client = cluster.create_client();
        client.fetch_heads().await.unwrap();
        let mut writes = cluster.intercept_requests(|exchange| exchange.get_write().is_some());
        let late = if is_canceled {
            tokio::select! {
                result = client.write(build_grant(0, 0)) => panic!("unexpected {result:?}"),
                exchange = writes.recv() => exchange.unwrap(),
            }
        } else {
            let result = client.with_timeout(SHORT_TIMEOUT).write(build_grant(0, 0)).await;
            assert!(matches!(result, Err(Error::OutcomeUnknown(_))), "{result:?}");
            writes.recv().await.unwrap()
        };
        let request_count = client.statistics().request_count;
        cluster.ledger.lock().write(build_revocation());
        if is_canceled {
            late.send_refusal(Refusal::NoQuorum)
        } else {
            late.send_answer()
        }
        tokio::time::sleep(Duration::from_millis(200)).await;
        assert_eq!(client.statistics().request_count, request_count);
        assert_eq!(check_access(&client).await, Ok(Decision::Denied));
    }
}

#[tokio::test]
async fn write_outside_the_window_is_reissued_only_if_it_was_never_applied() {
    for (was_applied, expected) in
        [(true, Decision::Denied), (false, Decision::Allowed(Role::Viewer))]
    {
        let cluster = Cluster::start_with_window(1, 8).await;
        handle_first_write(&cluster, move |exchange| {
            if was_applied {
                exchange.build_response();
            }
            (0..100).for_each(|_| exchange.ledger.lock().write(build_revocation()));
            exchange.close_connection();
        });
        let client = cluster.create_client();
        let receipt = client.write(build_grant(0, 0)).await.unwrap();
        assert_eq!(receipt.leaf_index, if was_applied { 0 } else { 100 });
        assert_eq!(check_access(&client).await, Ok(expected));
    }
}

#[tokio::test]
async fn false_claim_of_an_expired_window_leaves_the_outcome_unknown() {
    let cluster = Cluster::start(1).await;
    handle_first_write(&cluster, |mut exchange| {
        move_write_outside_window(&mut exchange);
        let response = exchange.build_response();
        assert!(
            matches!(&response, Response::Certified(it) if it.answers[0].write_leaf_indexes == [None])
        );
        exchange.send_response(response);
    });
    let client = cluster.create_client();
    assert!(matches!(client.write(build_grant(0, 0)).await, Err(Error::OutcomeUnknown(_))));
    assert_eq!(client.fetch_head(ShardId(0)).await.unwrap().size, 0);
}

#[tokio::test]
async fn only_a_write_that_was_not_sent_has_a_definite_error() {
    let cluster = Cluster::start(1).await;
    let reader = Client::from_parts(cluster.build_parts(CredentialRole::Reader), OPTIONS).unwrap();
    assert!(matches!(reader.trash(&build_id(0)).await, Err(Error::Unauthorized(_))));
    assert_eq!(reader.statistics().request_count, 0);

    let client = cluster.create_client();
    cluster.set_handler(|exchange| exchange.send_refusal(Refusal::NoQuorum));
    let result = client.with_timeout(Duration::from_millis(50)).trash(&build_id(0)).await;
    assert!(matches!(result, Err(Error::Unavailable(_))));

    cluster.set_handler(|exchange| match exchange.get_write() {
        Some(_) => exchange.send_refusal(Refusal::Unauthorized("revoked".into())),
        None => exchange.send_answer(),
    });
    let expected = Error::OutcomeUnknown(Box::new(Error::Unauthorized("revoked".into())));
    assert_eq!(client.trash(&build_id(0)).await, Err(expected));
}

#[tokio::test]
async fn caller_is_checked_after_each_base_is_chosen() {
    // The caller disconnects during the request for the base, or during the rejected first attempt.
    for is_write_sent in [false, true] {
        let cluster = Cluster::start(1).await;
        let is_connected = Arc::new(AtomicBool::new(true));
        let connection = Arc::clone(&is_connected);
        cluster.set_handler(move |exchange| {
            if exchange.get_write().is_some() == is_write_sent
                && connection.swap(false, Ordering::SeqCst)
            {
                exchange.ledger.lock().write(build_revocation());
            }
            exchange.send_answer();
        });
        let client = cluster.create_pinned_client();
        let proxy = client.with_caller_check(move || is_connected.load(Ordering::SeqCst));
        let result = proxy.write(build_grant(0, 0)).await;
        assert!(matches!(result, Err(Error::Unavailable(_))), "{result:?}");
        assert_eq!(check_access(&client).await, Ok(Decision::Denied));
    }
}

#[tokio::test]
async fn write_is_not_sent_after_the_stated_deadline() {
    let cluster = Cluster::start(1).await;
    let client = cluster.create_pinned_client();
    client.fetch_heads().await.unwrap();
    let result = client.with_deadline(Instant::now()).write(build_grant(0, 0)).await;
    assert!(matches!(result, Err(Error::Unavailable(_))), "{result:?}");
    assert_eq!(client.fetch_head(ShardId(0)).await.unwrap().size, 0);
}

#[tokio::test]
async fn grant_succeeds_although_another_principal_is_revoked_before_each_attempt() {
    let cluster = Cluster::start(1).await;
    cluster.set_handler(|exchange| {
        exchange.ledger.lock().write(build_revocation());
        exchange.send_answer();
    });
    assert!(cluster.create_pinned_client().write(build_grant(0, 1)).await.unwrap().is_changed);
}

#[tokio::test]
async fn reissued_grant_has_expired_when_its_call_returns_an_unknown_outcome() {
    // A false claim that the window has ended makes the call fail long before its deadline.
    for is_answered in [false, true] {
        let cluster = Cluster::start(1).await;
        let client = cluster.create_pinned_client();
        client.fetch_heads().await.unwrap();
        let writer = client.with_timeout(if is_answered { OPTIONS.timeout } else { SHORT_TIMEOUT });
        let mut writes = cluster.intercept_requests(|exchange| exchange.get_write().is_some());
        let run_node = async {
            let first = writes.recv().await.unwrap();
            cluster.ledger.lock().write(build_revocation());
            first.send_answer();
            let mut reissue = writes.recv().await.unwrap();
            if is_answered {
                let request = reissue.request.clone();
                move_write_outside_window(&mut reissue);
                reissue.send_answer();
                reissue.request = request;
            }
            reissue
        };
        let (result, reissue) = tokio::join!(writer.write(build_grant(0, 1)), run_node);
        assert!(matches!(result, Err(Error::OutcomeUnknown(_))), "{result:?}");
        cluster.ledger.lock().write(build_revocation());
        reissue.build_response();
        let check = client.check(&build_id(0), &build_user(1)).await.unwrap();
        assert_eq!(check.decision, Decision::Denied, "is_answered is {is_answered}");
    }
}

#[tokio::test]
async fn write_with_a_reissue_id_is_reissued_once_with_the_same_base() {
    let cluster = Cluster::start(1).await;
    cluster.ledger.lock().write(build_revocation());
    let client = cluster.create_pinned_client();
    let mut writes = cluster.intercept_requests(|exchange| exchange.get_write().is_some());
    let write = Write {
        request_id: RequestId([7; 16]),
        base_size: 0,
        if_version: None,
        body: build_grant(0, 0),
        actor: None,
    };
    let request = WriteRequest::from_write_unchecked(write).with_reissue_id(RequestId([8; 16]));
    let run_node = async {
        writes.recv().await.unwrap().send_answer();
        let reissue = writes.recv().await.unwrap();
        reissue.send_answer();
        reissue.get_write().unwrap().clone()
    };
    let (result, Write { request_id, base_size, .. }) =
        tokio::join!(client.write(request), run_node);
    assert_eq!(result, Err(Error::Rejected(Rejection::StaleBase)));
    assert_eq!((base_size, request_id.0.first_chunk()), (0, Some(&[8; 8])));
    assert_ne!(request_id, RequestId([8; 16]), "the reissue has no expiry");
}
