//! Replay and restore reject logs that a correct state machine did not write.

use std::sync::Arc;

use bytes::Bytes;
use freshledger_merkle::log::MemoryLog;
use freshledger_merkle::state::StateTree;
use freshledger_protocol::DocumentChange::Grant;
use freshledger_protocol::{FormatVersion, Leaf, LeafContent, Outcome, Role, Write, encode};
use freshledger_replica::ShardVersion;
use freshledger_replica::state_machine::{ReplayError, RestoreError, StateMachine};

use crate::shard::{TestShard, build_body, build_user};

fn build_shard() -> TestShard {
    let mut shard = TestShard::new(100);
    for index in 0..5 {
        let body = build_body("d", [Grant(build_user(index), Role::Viewer)]);
        let write = Write { base_size: 0, ..shard.build_write(body) };
        shard.apply_write(&write);
    }
    shard
}

#[test]
fn replay_names_the_first_altered_dropped_reordered_or_repeated_leaf() {
    let shard = build_shard();
    let replay_edited = |edit: &dyn Fn(&mut Vec<Bytes>)| {
        let mut leaves = shard.log.leaves().to_vec();
        edit(&mut leaves);
        StateMachine::new(shard.config.clone()).replay_leaves(&leaves)
    };
    let mut wrong_outcome = shard.decode_leaf(2);
    if let LeafContent::Write { outcome, .. } = &mut wrong_outcome.content {
        *outcome = Outcome::Unchanged;
    }
    let wrong_version = Leaf { format_version: FormatVersion(7), ..shard.decode_leaf(2) };
    let mismatch = Err(ReplayError::Mismatch { index: 2 });
    assert_eq!(replay_edited(&|_| {}), Ok(()));
    assert_eq!(replay_edited(&|leaves| leaves[2] = encode(&wrong_outcome).into()), mismatch);
    assert_eq!(replay_edited(&|leaves| leaves[2] = encode(&wrong_version).into()), mismatch);
    assert_eq!(replay_edited(&|leaves| drop(leaves.remove(2))), mismatch);
    assert_eq!(replay_edited(&|leaves| leaves.swap(2, 3)), mismatch);
    let repeated = replay_edited(&|leaves| leaves[2] = leaves[1].clone());
    assert_eq!(repeated, Err(ReplayError::NotApplicable { index: 2 }));
    let truncated = replay_edited(&|leaves| leaves[2].truncate(20));
    assert_eq!(truncated, Err(ReplayError::Malformed { index: 2 }));
}

#[test]
fn restore_rejects_any_corrupt_byte_in_the_window() {
    let shard = build_shard();
    for offset in 0..shard.log.leaves()[2].len() {
        let mut leaves: Vec<Vec<u8>> =
            shard.log.leaves().iter().map(|leaf| leaf.to_vec()).collect();
        leaves[2][offset] ^= 1;
        let log: MemoryLog = leaves.into_iter().map(Bytes::from).collect();
        let result =
            StateMachine::restore(shard.config.clone(), shard.machine.version().clone(), &log);
        assert!(matches!(
            result,
            Err(RestoreError::HeadMismatch("log_root") | RestoreError::MalformedLeaf(2))
        ));
    }
}

#[test]
fn restore_rejects_a_state_tree_with_another_root() {
    let shard = build_shard();
    let version =
        ShardVersion { state: StateTree::new(), ..ShardVersion::clone(shard.machine.version()) };
    let result = StateMachine::restore(shard.config, Arc::new(version), &shard.log);
    assert_eq!(result.err(), Some(RestoreError::HeadMismatch("state_root")));
}
