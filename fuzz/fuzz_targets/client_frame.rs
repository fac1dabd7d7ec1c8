//! A frame has one encoding, and no sequence of requests makes a session panic or leak.
#![no_main]

#[allow(dead_code, reason = "this target uses only a part of the service's test harness")]
#[path = "../../crates/service/tests/session/harness.rs"]
mod harness;

use freshledger_fuzz::{Edit, apply_edits};
use freshledger_protocol::{DocumentChange, NodeId, Nonce, ShardId, ShardMask, decode, encode};
use freshledger_wire::schedule::Class;
use freshledger_wire::{FollowUpRequest, Request, RequestFrame, ResponseFrame};
use harness::{Harness, build_reads, build_request, build_schedule, build_writes};

fn build_frame(kind: usize) -> RequestFrame {
    let requests = [
        build_request([build_reads(0, 256)]),
        build_request([build_writes(&[DocumentChange::Trash]), build_reads(1, 1)]),
        Request::GetConsistencyProof { shard: ShardId(0), from: 1, to: 2 },
        Request::GetStatus,
        Request::WatchMember(NodeId(2)),
        Request::FollowUp(FollowUpRequest {
            nonce: Nonce([1; 32]),
            reads: [0, 1].map(|shard| (ShardId(shard), build_reads(shard, 1).reads)).into(),
        }),
    ];
    let schedule = Class::ALL.get(kind % 6).copied().and_then(build_schedule);
    RequestFrame {
        id: 1,
        request: requests[kind / 6 % requests.len()].clone(),
        schedule,
        declaration: None,
    }
}

libfuzzer_sys::fuzz_target!(|steps: Vec<(u8, Vec<Edit>, u8, Option<u8>)>| {
    let mut harness = Harness::new(1);
    harness.connections[0].backend.cold_shards = ShardMask(0b10);
    for (kind, edits, delay_ms, size) in steps {
        let bytes = apply_edits(&encode(&build_frame(kind.into())), &edits);
        if let Ok(frame) = decode::<RequestFrame>(&bytes) {
            assert_eq!(encode(&frame), bytes);
            harness.send_request(0, frame.request, frame.schedule);
        }
        harness.advance_ms(delay_ms.into());
        let action_index = usize::from(delay_ms % 4);
        if action_index < harness.count_actions()[0] {
            harness.complete_action(0, action_index, size.map(u64::from));
        }
        for frame in harness.connections[0].frames.drain(..) {
            let bytes = apply_edits(&encode(&frame), &edits);
            assert!(
                decode::<ResponseFrame>(&bytes).ok().is_none_or(|frame| encode(&frame) == bytes)
            );
        }
    }
    harness.close_connection(0);
    harness.assert_idle();
});
