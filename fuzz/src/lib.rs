//! What the fuzz targets share.
//!
//! The targets run on the stable toolchain, and need a C++ compiler.
//!
//! ```sh
//! cargo install --locked cargo-fuzz
//! cargo fuzz run --sanitizer none peer_frame -- -max_total_time=300 -len_control=0 -max_len=512
//! ```
//!
//! `wal_reader` creates files for every input, so set `TMPDIR` to a memory-backed directory. A
//! failing input is saved under `fuzz/artifacts/`; pass its path after the target's name to repeat
//! it.

use std::time::Duration;

use freshledger_protocol::{
    Cell, Chain, FormatVersion, Manifest, Member, NodeId, ShardId, SigningKey,
};
use freshledger_replica::Time;
use freshledger_replica::consensus::{Startup, Tuning, WalReplay, format_record};
use freshledger_replica::state_machine::{StateMachine, StateMachineConfig};
use libfuzzer_sys::arbitrary::{self, Arbitrary};

/// A change to valid bytes at an offset, taken modulo their length. Starting from valid bytes gets a
/// target past hashes and signatures that random input never matches.
#[derive(Debug, Arbitrary)]
pub enum Edit {
    Xor(u16, u8),
    Insert(u16, Vec<u8>),
    Remove(u16, u16),
    /// Overwrites the bytes at the first offset with those at the second.
    Copy(u16, u16, u16),
}

pub fn apply_edits(original: &[u8], edits: &[Edit]) -> Vec<u8> {
    let mut bytes = original.to_vec();
    for edit in edits {
        let length = bytes.len();
        if length == 0 {
            break;
        }
        let to_index = |offset: &u16| usize::from(*offset) % length;
        match edit {
            Edit::Xor(offset, mask) => bytes[to_index(offset)] ^= mask,
            Edit::Insert(offset, inserted) => {
                bytes.splice(to_index(offset)..to_index(offset), inserted.iter().copied());
            }
            Edit::Remove(offset, count) => {
                bytes.drain(to_index(offset)..length.min(to_index(offset) + usize::from(*count)));
            }
            Edit::Copy(destination, source, count) => {
                let (destination, source) = (to_index(destination), to_index(source));
                let count = usize::from(*count).min(length - destination.max(source));
                bytes.copy_within(source..source + count, destination);
            }
        }
    }
    bytes
}

pub fn build_time(elapsed_ms: u64) -> Time {
    Time { monotonic: Duration::from_millis(elapsed_ms), unix_ms: elapsed_ms }
}

/// Returns the first start of `node`, one of the members 1 to 5 of a cell with one shard.
pub fn build_startup(node: u8) -> Startup {
    let derive_key = |seed: u8| SigningKey::from_seed(&[seed; 32]);
    let (root_key, shard) = (derive_key(0).public_key(), ShardId(0));
    let cluster_id = root_key.to_cluster_id();
    let members = (1..=5u8).map(|member| Member {
        id: NodeId(member.into()),
        public_key: derive_key(member).public_key(),
        zone: member.to_string(),
        address: format!("node{member}:1"),
        peer_address: format!("node{member}:2"),
    });
    let cell = Cell {
        epoch: freshledger_protocol::limits::FIRST_EPOCH,
        shards: shard.into(),
        members: members.collect(),
        replacements: Vec::new(),
    };
    let manifest = Manifest::new(cluster_id, 1, 1, vec![cell]);
    let machine =
        StateMachine::new(StateMachineConfig { root_key, shard, shard_count: 1, window: 1 });
    let mut wal = WalReplay::default();
    wal.push(1, &format_record(cluster_id, NodeId(node.into()), FormatVersion::NEWEST)).unwrap();
    Startup {
        node: NodeId(node.into()),
        signing_key: derive_key(node),
        root_key,
        manifest: Chain::new(manifest, &derive_key(0)),
        tuning: Tuning::default(),
        seed: [node; 32],
        now: build_time(0),
        wal,
        next_wal_sequence: 2,
        checkpoints: vec![machine.version().clone()],
        mark: None,
        cell_index: None,
        is_vouched: false,
    }
}
