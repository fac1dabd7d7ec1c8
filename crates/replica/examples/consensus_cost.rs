//! Measures the CPU time of the Raft driver alone: five nodes and 64 shards on one thread, with a
//! network, a WAL and a state machine that cost nothing.
//!
//! `cargo run --release -p freshledger-replica --example consensus_cost`

use std::sync::Arc;
use std::time::{Duration, Instant};

use freshledger_merkle::state::StateTree;
use freshledger_protocol::{
    Cell, Head, Manifest, Member, NodeId, ShardId, ShardMask, Signed, SigningKey,
};
use freshledger_replica::consensus::{Consensus, Startup, Tuning, WalReplay, format_record};
use freshledger_replica::{Output, RaftPosition, ShardVersion, Time};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

const SHARDS: ShardMask = ShardMask(u64::MAX);
const COMMAND_BYTES: usize = 120;
const RUN_SECONDS: u64 = 5;

fn derive_key(node: u8) -> SigningKey {
    SigningKey::from_seed(&[node; 32])
}

fn build_version(shard: ShardId, position: RaftPosition) -> ShardVersion {
    let head = Head { shard, epoch: 1, size: 0, log_root: [0; 32], state_root: [0; 32] };
    ShardVersion { position, head, state: StateTree::new(), is_activated: true }
}

fn start_node(node: u8) -> Consensus {
    let root_key = derive_key(0).public_key();
    let cluster_id = root_key.to_cluster_id();
    let members = (1..=5u8).map(|member| Member {
        id: NodeId(member.into()),
        public_key: derive_key(member).public_key(),
        zone: member.to_string(),
        address: format!("node{member}:1"),
        peer_address: format!("node{member}:2"),
    });
    let cells = vec![Cell {
        epoch: 1,
        shards: SHARDS,
        members: members.collect(),
        replacements: Vec::new(),
    }];
    let manifest = Manifest { cluster_id, version: 1, shard_count: 64, window: 1, cells };
    let mut wal = WalReplay::default();
    wal.push(1, &format_record(cluster_id, NodeId(node.into()))).expect("the record is valid");
    let checkpoints = SHARDS.iter().map(|shard| build_version(shard, RaftPosition::default()));
    let startup = Startup {
        node: NodeId(node.into()),
        signing_key: derive_key(node),
        root_key,
        manifest: Signed::new(manifest, &derive_key(0)),
        tuning: Tuning::default(),
        seed: [node; 32],
        now: Time::default(),
        wal,
        next_wal_sequence: 2,
        checkpoints: checkpoints.map(Arc::new).collect(),
        mark: None,
        is_vouched: false,
    };
    Consensus::new(startup).expect("the startup is valid")
}

/// Advances the clock by 1 ms and flushes each node once. Returns the bytes sent.
fn step_nodes(nodes: &mut [Consensus], now: &mut Time) -> usize {
    now.monotonic += Duration::from_millis(1);
    let (mut outputs, mut sent_bytes) = (Vec::new(), 0);
    for index in 0..nodes.len() {
        nodes[index].handle_time(*now);
        nodes[index].flush(&mut outputs);
        for output in outputs.drain(..) {
            match output {
                Output::Send { to, frame } => {
                    sent_bytes += frame.len();
                    let from = NodeId(index as u32 + 1);
                    nodes[to.0 as usize - 1]
                        .handle_peer_frame(from, &frame)
                        .expect("the frame is valid");
                }
                Output::Persist { sequence, .. } => nodes[index].handle_wal_synced(sequence),
                Output::Apply { shard, entries } => {
                    for entry in entries {
                        nodes[index].handle_applied(&build_version(shard, entry.position));
                    }
                }
                _ => {}
            }
        }
    }
    sent_bytes
}

fn main() {
    let mut rng = StdRng::seed_from_u64(1);
    println!("writes/s  entries/s  core % a node  MB/s sent a node  dropped");
    for writes_per_ms in [0, 30, 200] {
        let mut nodes: Vec<_> = (1..=5).map(start_node).collect();
        let mut now = Time::default();
        while !nodes.iter().all(|node| SHARDS.iter().all(|shard| node.is_active(shard))) {
            step_nodes(&mut nodes, &mut now);
        }
        let (start, mut sent_bytes) = (Instant::now(), 0);
        for _ in 0..RUN_SECONDS * 1_000 {
            for _ in 0..writes_per_ms {
                let shard = ShardId(rng.random_range(0..64));
                nodes[rng.random_range(0..5)].propose(shard, vec![0; COMMAND_BYTES]);
            }
            sent_bytes += step_nodes(&mut nodes, &mut now);
        }
        let node_seconds = 5.0 * RUN_SECONDS as f64;
        let counters = nodes.iter().map(Consensus::counters);
        println!(
            "{:8}  {:9}  {:13.2}  {:16.2}  {:7}",
            writes_per_ms * 1_000,
            counters.clone().map(|node| node.proposed_entry_count).sum::<u64>() / RUN_SECONDS,
            100.0 * start.elapsed().as_secs_f64() / node_seconds,
            sent_bytes as f64 / 1e6 / node_seconds,
            counters.map(|node| node.dropped_command_count).sum::<u64>(),
        );
    }
}
