//! No sequence of frames makes an active leader or follower panic.
#![no_main]

use std::sync::LazyLock;

use freshledger_fuzz::{build_startup, build_time};
use freshledger_protocol::{NodeId, ShardId};
use freshledger_replica::consensus::{Consensus, FrameError, Startup};
use freshledger_replica::{Output, ShardVersion};

/// A manifest stamp, and a vector of five incarnations.
const HEADER_BYTES: usize = 16 + 4 + 5 * 12;
const FRAME_BYTES_MAX: usize = 256;
const TICK_MS: u64 = 25;

static STARTUPS: LazyLock<[Startup; 5]> = LazyLock::new(|| [1, 2, 3, 4, 5].map(build_startup));

/// Completes the node's syncs and applies at once, and returns its frames.
fn flush_node(node: &mut Consensus, now_ms: u64) -> Vec<(NodeId, Vec<u8>)> {
    let (mut outputs, mut frames) = (Vec::new(), Vec::new());
    node.handle_time(build_time(now_ms));
    node.flush(&mut outputs);
    for output in outputs {
        match output {
            Output::Send { to, frame } => frames.push((to, frame)),
            Output::Persist { sequence, .. } => node.handle_wal_synced(sequence),
            Output::Apply { entries, .. } => {
                let (position, empty) =
                    (entries.last().unwrap().position, &STARTUPS[0].checkpoints[0]);
                node.handle_applied(&ShardVersion { position, ..ShardVersion::clone(empty) });
            }
            _ => {}
        }
    }
    frames
}

libfuzzer_sys::fuzz_target!(|input: (bool, Vec<(u8, &[u8])>)| {
    let mut nodes = STARTUPS.clone().map(|startup| Consensus::new(startup).unwrap());
    let (mut now_ms, mut last_frame) = (0, Vec::new());
    while !nodes.iter().all(|node| node.is_active(ShardId(0))) {
        now_ms += TICK_MS;
        for index in 0..nodes.len() {
            for (to, frame) in flush_node(&mut nodes[index], now_ms) {
                nodes[to.0 as usize - 1]
                    .handle_peer_frame(NodeId(index as u32 + 1), &frame)
                    .unwrap();
                last_frame = frame;
            }
        }
    }
    let (is_follower, messages) = input;
    let node = &mut nodes[usize::from(is_follower)];
    let header = &last_frame[..HEADER_BYTES];
    node.handle_peer_frame(NodeId(3), &[header, &[0; 4]].concat())
        .expect("HEADER_BYTES matches the format");
    for (sender, bytes) in messages {
        let from = NodeId(u32::from(sender % 6));

        drop(node.handle_peer_frame(from, bytes));
        // Also as one message behind a valid header, padded or cut to the length that decodes.
        let frame = [header, &1u32.to_le_bytes(), bytes, &[0; 64]].concat();
        for length in HEADER_BYTES..frame.len().min(FRAME_BYTES_MAX) {
            if !matches!(
                node.handle_peer_frame(from, &frame[..length]),
                Err(FrameError::Malformed(_))
            ) {
                break;
            }
        }
        now_ms += TICK_MS;
        flush_node(node, now_ms);
    }
});
