//! Measures one shard's apply, replay and restore; see `journal/duplicate-window.md`.
//!
//! Run with `cargo run --release -p freshledger-replica --example apply_cost`. With the argument
//! `node` it measures all shards of a node in turn; see `journal/apply-cost.md`.

use std::time::{Duration, Instant};

use bytes::Bytes;
use freshledger_merkle::log::MemoryLog;
use freshledger_protocol::limits::WINDOW_DEFAULT;
use freshledger_protocol::{
    Command, CredentialId, DocumentChange, FormatVersion, Identifier, Principal, PublicKey,
    RequestId, Role, ShardId, Write, WriteBody, encode,
};
use freshledger_replica::state_machine::{StateMachine, StateMachineConfig};
use freshledger_replica::{CommittedEntry, EntryData, RaftPosition};

const WRITE_COUNT: u32 = 1 << 19;
const DOCUMENT_COUNT: u32 = WRITE_COUNT / 4;
const RESTORE_COUNT: u32 = 16;

/// A node's shards in a cluster of 15 nodes.
const NODE_SHARD_COUNT: usize = 21;
const NODE_PRELOAD_COUNT: usize = 200_000;
const NODE_SAMPLE_COUNT: usize = 8192;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() {
    let (root_key, shard) = (PublicKey([0; 32]), ShardId(0));
    let config = StateMachineConfig { root_key, shard, shard_count: 1, window: WINDOW_DEFAULT };
    let commands: Vec<Vec<u8>> = (0..WRITE_COUNT).map(build_command).collect();
    if std::env::args().any(|argument| argument == "node") {
        return measure_node(&config, &commands);
    }
    for entry_size in [1, 16, 256] {
        let (mut machine, mut log) = (StateMachine::new(config.clone()), MemoryLog::default());
        let mut durations = Vec::new();
        for commands in commands.chunks(entry_size) {
            let (entry, mut leaves) = (build_entry(commands), Vec::new());
            let start = Instant::now();
            machine.apply(&entry, |leaf, _| leaves.push(Bytes::copy_from_slice(leaf))).unwrap();
            durations.push(start.elapsed() / entry_size as u32);
            leaves.into_iter().for_each(|leaf| log.append(leaf));
        }
        print_median(entry_size, durations);
        if entry_size == 1 {
            measure_recovery(&config, &machine, &log);
        }
    }
}

/// The shards together exceed the CPU caches, as on a node.
fn measure_node(config: &StateMachineConfig, mut commands: &[Vec<u8>]) {
    let mut machines =
        Vec::from_iter((0..NODE_SHARD_COUNT).map(|_| StateMachine::new(config.clone())));
    for (entry_size, count) in
        [(256, NODE_PRELOAD_COUNT), (16, NODE_SAMPLE_COUNT), (1, NODE_SAMPLE_COUNT)]
    {
        let mut durations = Vec::new();
        for entry in commands.split_off(..count).unwrap().chunks(entry_size).map(build_entry) {
            for machine in &mut machines {
                let start = Instant::now();
                machine.apply(&entry, |_, _| {}).unwrap();
                durations.push(start.elapsed() / entry_size as u32);
            }
        }
        print_median(entry_size, durations);
    }
}

fn build_entry(commands: &[Vec<u8>]) -> CommittedEntry {
    let commands = [&[encode(&Command::Upgrade(FormatVersion::NEWEST))], commands].concat();
    let data = encode(&EntryData { timestamp_ms: 0, commands }).into();
    CommittedEntry { position: RaftPosition::default(), data }
}

fn print_median(entry_size: usize, mut durations: Vec<Duration>) {
    durations.sort();
    println!(
        "apply, {entry_size} writes/entry: median {:.1?}/write",
        durations[durations.len() / 2]
    );
}

fn measure_recovery(config: &StateMachineConfig, machine: &StateMachine, log: &MemoryLog) {
    let (start, resident_kib) = (Instant::now(), read_resident_kib());
    let restore =
        |_| StateMachine::restore(config.clone(), machine.version().clone(), log).unwrap();
    let _machines: Vec<_> = (0..RESTORE_COUNT).map(restore).collect();
    let window_kib = (read_resident_kib() - resident_kib) / RESTORE_COUNT;
    println!("restore: {:.0?}, {window_kib} KiB", start.elapsed() / RESTORE_COUNT);

    let (start, mut replayed) = (Instant::now(), StateMachine::new(config.clone()));
    log.leaves().chunks(16_384).for_each(|leaves| replayed.replay_leaves(leaves).unwrap());
    println!("replay: {:.1?}/leaf", start.elapsed() / WRITE_COUNT);
    assert_eq!(replayed.version().head, machine.version().head);
}

fn build_command(index: u32) -> Vec<u8> {
    let build_id = |number: u32| Identifier::parse("id", format!("{number:036}")).unwrap();
    let changes = vec![DocumentChange::Grant(Principal::User(build_id(index)), Role::Editor)];
    let write = Write {
        request_id: RequestId(u128::from(index).to_le_bytes()),
        base_size: index.saturating_sub(1_000).into(),
        if_version: None,
        body: WriteBody::Document { document: build_id(index % DOCUMENT_COUNT), changes },
        actor: None,
    };
    encode(&Command::Write(CredentialId(1), write))
}

fn read_resident_kib() -> u32 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let field = status.lines().find_map(|line| line.strip_prefix("VmRSS:")).unwrap();
    field.trim_end_matches("kB").trim().parse().unwrap()
}
