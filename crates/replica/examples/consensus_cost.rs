//! Measures the Raft driver alone: one cell of 64 shards on one thread, in virtual time, with a fixed
//! network latency and sync duration. Counts and latencies are exact; the CPU time is real.
//!
//! `cargo run --release -p freshledger-replica --example consensus_cost [SPACING_MAX_US]`

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use freshledger_merkle::state::StateTree;
use freshledger_protocol::{
    Cell, Chain, Epoch, FormatVersion, Head, Manifest, Member, NodeId, ShardId, ShardMask,
    SigningKey,
};
use freshledger_replica::consensus::{Consensus, Startup, Tuning, WalReplay, format_record};
use freshledger_replica::{Output, RaftPosition, ShardVersion, Time};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SHARDS: ShardMask = ShardMask(u64::MAX);
const COMMAND_BYTES: usize = 120;
const RUN_SECONDS: u32 = 3;
const STEP: Duration = Duration::from_micros(50);
const ONE_WAY_LATENCY: Duration = Duration::from_millis(1);
const SYNC_DURATION: Duration = Duration::from_micros(500);
/// An entry starts with its timestamp and command count, and each command with its length.
const ENTRY_HEADER_BYTES: usize = 12;
const LENGTH_BYTES: usize = 4;

fn derive_key(node: u8) -> SigningKey {
    SigningKey::from_seed(&[node; 32])
}

fn build_version(shard: ShardId, position: RaftPosition) -> ShardVersion {
    let head = Head { shard, epoch: Epoch(1), size: 0, log_root: [0; 32], state_root: [0; 32] };
    ShardVersion {
        position,
        head,
        frontier: None,
        state: StateTree::new(),
        is_activated: true,
        roster: Default::default(),
        resets: Arc::default(),
    }
}

fn parse_tuning() -> Tuning {
    let Some(argument) = std::env::args().nth(1) else { return Tuning::default() };
    let microseconds = argument.parse().expect("the argument is batch_spacing_max in microseconds");
    Tuning { batch_spacing_max: Duration::from_micros(microseconds), ..Tuning::default() }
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
        epoch: Epoch(1),
        shards: SHARDS,
        members: members.collect(),
        replacements: Vec::new(),
    }];
    let manifest = Manifest::new(cluster_id, 64, 1, cells);
    let mut wal = WalReplay::default();
    wal.push(1, &format_record(cluster_id, NodeId(node.into()), FormatVersion::NEWEST))
        .expect("the record is valid");
    let checkpoints = SHARDS.iter().map(|shard| build_version(shard, RaftPosition::default()));
    let startup = Startup {
        node: NodeId(node.into()),
        signing_key: derive_key(node),
        root_key,
        manifest: Chain::new(manifest, &derive_key(0)),
        tuning: parse_tuning(),
        seed: [node; 32],
        now: Time::default(),
        wal,
        next_wal_sequence: 2,
        checkpoints: checkpoints.map(Arc::new).collect(),
        mark: None,
        cell_index: None,
        is_vouched: false,
    };
    Consensus::new(startup).expect("the startup is valid")
}

struct Host {
    driver: Consensus,
    /// Frames with their arrival times.
    frames: VecDeque<(Duration, NodeId, Vec<u8>)>,
    /// The end of the running sync, and the last record that it covers.
    sync: Option<(Duration, u64)>,
    unsynced_sequence: Option<u64>,
    has_input: bool,
}

#[derive(Default)]
struct Totals {
    frame_count: u64,
    frame_bytes: u64,
    record_count: u64,
    sync_count: u64,
    /// Flushes that handed entries to the state machines.
    apply_round_count: u64,
    /// From each command's proposal until its coordinator applied it, in microseconds.
    latencies: Vec<u32>,
}

struct Simulation {
    hosts: Vec<Host>,
    now: Duration,
    totals: Totals,
}

impl Simulation {
    fn advance_step(&mut self) {
        self.now += STEP;
        let now = self.now;
        for index in 0..self.hosts.len() {
            let host = &mut self.hosts[index];
            host.has_input |= host.driver.next_deadline() <= now;
            host.driver.handle_time(Time { monotonic: now, unix_ms: 0 });
            while let Some((_, from, frame)) = host.frames.pop_front_if(|frame| frame.0 <= now) {
                host.driver.handle_peer_frame(from, &frame).expect("the frame is valid");
                host.has_input = true;
            }
            if let Some((_, sequence)) = host.sync.take_if(|sync| sync.0 <= now) {
                host.driver.handle_wal_synced(sequence);
                host.has_input = true;
            }
            if std::mem::take(&mut host.has_input) {
                self.flush_host(index);
            }
        }
    }

    fn flush_host(&mut self, index: usize) {
        let (Self { hosts, now, totals }, mut outputs) = (self, Vec::new());
        hosts[index].driver.flush(&mut outputs);
        totals.apply_round_count +=
            u64::from(outputs.iter().any(|output| matches!(output, Output::Apply { .. })));
        for output in outputs {
            match output {
                Output::Send { to, frame } => {
                    totals.frame_count += 1;
                    totals.frame_bytes += frame.len() as u64;
                    if let Some(peer) = hosts.get_mut(to.0 as usize - 1) {
                        peer.frames.push_back((
                            *now + ONE_WAY_LATENCY,
                            NodeId(index as u32 + 1),
                            frame,
                        ));
                    }
                }
                Output::Persist { sequence, .. } => {
                    totals.record_count += 1;
                    hosts[index].unsynced_sequence = Some(sequence);
                }
                Output::Apply { shard, entries } => {
                    for entry in entries {
                        hosts[index].driver.handle_applied(&build_version(shard, entry.position));
                        totals.latencies.extend(
                            list_start_times(&entry.data, index)
                                .map(|start| now.as_micros() as u32 - start),
                        );
                    }
                    hosts[index].has_input = true;
                }
                _ => {}
            }
        }
        let host = &mut hosts[index];
        if let Some(sequence) = host.unsynced_sequence.take_if(|_| host.sync.is_none()) {
            totals.sync_count += 1;
            host.sync = Some((*now + SYNC_DURATION, sequence));
        }
    }

    fn propose_command(&mut self, coordinator: usize, shard: ShardId) {
        let mut command = vec![coordinator as u8; COMMAND_BYTES];
        command[..4].copy_from_slice(&(self.now.as_micros() as u32).to_le_bytes());
        self.hosts[coordinator].driver.propose(shard, command);
        self.hosts[coordinator].has_input = true;
    }
}

/// Returns the proposal times of the commands of `coordinator`, without the cost of decoding.
fn list_start_times(entry_data: &[u8], coordinator: usize) -> impl Iterator<Item = u32> {
    let commands = entry_data
        .get(ENTRY_HEADER_BYTES..)
        .unwrap_or_default()
        .chunks(LENGTH_BYTES + COMMAND_BYTES);
    commands
        .filter(move |command| command.last() == Some(&(coordinator as u8)))
        .filter_map(|command| Some(u32::from_le_bytes(*command[LENGTH_BYTES..].first_chunk()?)))
}

fn measure_load(live_node_count: usize, writes_per_second: u32) {
    let hosts = (1..=5).map(|node| Host {
        driver: start_node(node),
        frames: VecDeque::new(),
        sync: None,
        unsynced_sequence: None,
        has_input: true,
    });
    let mut simulation =
        Simulation { hosts: hosts.collect(), now: Duration::ZERO, totals: Totals::default() };
    for (host_count, end_seconds) in [(5, 1), (live_node_count, 4)] {
        simulation.hosts.truncate(host_count);
        while simulation.now < Duration::from_secs(end_seconds) {
            simulation.advance_step();
        }
    }
    simulation.totals = Totals::default();
    let (mut rng, start) = (StdRng::seed_from_u64(1), Instant::now());
    let (mut arrival, end) =
        (simulation.now, simulation.now + Duration::from_secs(RUN_SECONDS.into()));
    while simulation.now < end {
        while arrival <= simulation.now {
            simulation.propose_command(
                rng.random_range(0..live_node_count),
                ShardId(rng.random_range(0..64)),
            );
            arrival +=
                Duration::from_secs_f64(-(1.0 - rng.random::<f64>()).ln()) / writes_per_second;
        }
        simulation.advance_step();
    }
    let (elapsed, mut totals) = (start.elapsed(), simulation.totals);
    let node_seconds = live_node_count as u64 * u64::from(RUN_SECONDS);
    let entry_count: u64 =
        simulation.hosts.iter().map(|host| host.driver.counters().proposed_entry_count).sum();
    print!("{live_node_count:5} {writes_per_second:8}");
    for count in [
        entry_count,
        totals.frame_count,
        totals.frame_bytes / 1_000,
        totals.record_count,
        totals.sync_count,
        totals.apply_round_count,
    ] {
        print!(" {:8}", count / node_seconds);
    }
    totals.latencies.sort_unstable();
    let [p50, p99] =
        [50, 99].map(|percent| totals.latencies[totals.latencies.len() * percent / 100]);
    println!(" {:8.1} {p50:8} {p99:8}", 100.0 * elapsed.as_secs_f64() / node_seconds as f64);
}

fn main() {
    println!("Writes are for the cell; the other rates are for one node and one second.");
    println!(
        "nodes writes/s  entries   frames  sent kB  records    syncs  applies   core %   p50 us   p99 us"
    );
    for (live_node_count, writes_per_second) in [(5, 100), (3, 10_000), (5, 10_000), (5, 200_000)] {
        measure_load(live_node_count, writes_per_second);
    }
}
