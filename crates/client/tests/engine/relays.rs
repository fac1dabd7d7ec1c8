//! A gateway's requests, which the engine sends once and does not verify.

use std::sync::Arc;
use std::time::Duration;

use freshledger_client::engine::Runtime;
use freshledger_client::{RelayEvent, RelayedRequest};
use freshledger_protocol::wire::{CertifiedRequest, Refusal, ShardRequest};
use freshledger_protocol::{Nonce, ShardId, ShardMask};
use freshledger_wire::schedule::Class;
use freshledger_wire::{FollowUpRequest, Request, Response};
use parking_lot::Mutex;

use crate::harness::{Harness, NodeState};

type Events = Arc<Mutex<Vec<RelayEvent>>>;

fn build_request(nonce_byte: u8) -> Request {
    let shards = [0, 1].map(|shard| ShardRequest::new(ShardId(shard), 0)).into();
    let nonce = Nonce([nonce_byte; _]);
    Request::Certified(CertifiedRequest { nonce, manifest_version: 1, is_bulk: false, shards })
}

fn relay_request(harness: &mut Harness, request: Request) -> Events {
    let events = Events::default();
    let sink = Arc::clone(&events);
    harness.client.relay_request(RelayedRequest {
        class: Class::Restore,
        deadline: harness.runtime.get_time() + Duration::from_millis(50),
        request,
        sink: Arc::new(move |event| sink.lock().push(event)),
    });
    harness.advance_ms(0);
    events
}

#[test]
fn each_shard_gets_one_answer_or_failure_and_no_retry() {
    let mut harness = Harness::new(1);
    let events = relay_request(&mut harness, build_request(1));
    let request = harness.take_request();
    assert_eq!(request.request, build_request(1));
    let response = harness.build_response(&request.select_shard(1));
    harness.send_response(&request, response.clone(), None);
    harness.reset_connection(request.node);
    harness.advance_ms(2_000);
    let failure = RelayEvent::Failed(ShardMask(0b01), Refusal::NotActive);
    assert_eq!(*events.lock(), [RelayEvent::Response(request.node, response), failure]);
    assert!(harness.requests.is_empty() && harness.client.trusted_heads().heads().is_empty());
}

#[test]
fn refusal_moves_the_next_round_but_not_the_follow_up() {
    let (mut harness, node, spare) = Harness::with_spare(1);
    let events = relay_request(&mut harness, build_request(1));
    let request = harness.take_request();
    harness.send_response(&request, Response::Refused(ShardMask(0b01), Refusal::Lagging), None);
    assert_eq!(*events.lock(), [RelayEvent::Failed(ShardMask(0b01), Refusal::Lagging)]);
    relay_request(&mut harness, build_request(2));
    assert_eq!((request.node, harness.take_request().node), (node, spare));
    let reads = vec![(ShardId(1), Vec::new())];
    for (nonce_byte, expected) in [(1, node), (2, spare)] {
        let follow_up = FollowUpRequest { nonce: Nonce([nonce_byte; _]), reads: reads.clone() };
        relay_request(&mut harness, Request::FollowUp(follow_up));
        assert_eq!(harness.take_request().node, expected);
    }
}

#[test]
fn avoided_node_loses_its_connection() {
    let (mut harness, node, spare) = Harness::with_spare(1);
    harness.client.avoid_node(node);
    relay_request(&mut harness, build_request(1));
    assert_eq!(harness.take_request().node, spare);
    assert!(!harness.connections.contains_key(&node));
}

#[test]
fn cell_is_unreachable_only_if_no_node_accepts_a_connection() {
    for (state, is_unreachable) in [
        (NodeState::DropsPackets, true),
        (NodeState::RefusesConnections, true),
        (NodeState::Paused, false),
    ] {
        let mut harness = Harness::new(1);
        harness.states[..5].fill(state);
        relay_request(&mut harness, build_request(1));
        harness.advance_ms(900);
        let events = relay_request(&mut harness, build_request(2));
        let failure = RelayEvent::Failed(ShardMask(0b11), Refusal::Unreachable(ShardMask(0b11)));
        assert_eq!(*events.lock(), Vec::from_iter(is_unreachable.then_some(failure)), "{state:?}");
    }
}
