//! Writes whose remote caller leaves while they wait.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use freshledger_client::{Error, Receipt, Unavailable};

use crate::harness::{Harness, NodeState, TIMEOUT_MS};
use crate::ledger::{build_id, build_user};
use crate::runtime::CallResult;

/// Starts a deletion whose base is cached. Also returns the flag that its caller check reads.
fn start_deletion(harness: &mut Harness) -> (CallResult<Result<Receipt, Error>>, Arc<AtomicBool>) {
    let is_waiting = Arc::new(AtomicBool::new(true));
    let flag = Arc::clone(&is_waiting);
    let result = harness.start_call(async move |client| {
        client.with_caller_check(move || flag.load(Ordering::Relaxed)).delete(&build_id(0)).await
    });
    (result, is_waiting)
}

/// Returns a client that has a base and a receipt for document 0.
pub(crate) fn build_harness() -> Harness {
    let mut harness = Harness::new(0);
    let _result =
        harness.start_call(async |client| client.revoke(&build_id(0), &build_user(0)).await);
    harness.answer_requests();
    harness
}

/// Closes every connection, and refuses new ones.
pub(crate) fn stop_nodes(harness: &mut Harness) {
    harness.states = [NodeState::RefusesConnections; _];
    for node in Vec::from_iter(harness.connections.keys().copied()) {
        harness.reset_connection(node);
    }
}

#[test]
fn write_is_neither_sent_nor_retried_after_its_caller_has_left() {
    for was_sent in [false, true] {
        let mut harness = build_harness();
        if !was_sent {
            stop_nodes(&mut harness);
        }
        let (result, is_waiting) = start_deletion(&mut harness);
        assert_eq!(harness.requests.len(), usize::from(was_sent));
        stop_nodes(&mut harness);
        is_waiting.store(false, Ordering::Relaxed);
        harness.states = [NodeState::Live; _];
        for _ in 0..TIMEOUT_MS / 100 {
            harness.advance_ms(50);
            let requests = harness.answer_requests();
            let mut shard_requests = requests.iter().flat_map(|it| it.list_shard_requests());
            assert!(shard_requests.all(|request| request.writes.is_empty()), "{requests:?}");
        }
        let cause = Error::from(Unavailable::CallerLeft);
        let expected = if was_sent { Error::OutcomeUnknown(Box::new(cause)) } else { cause };
        assert_eq!(result.take(), Some(Err(expected)));
    }
}
