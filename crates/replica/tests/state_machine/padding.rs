//! Padding leaves bound the bytes of a count of leaves.

use freshledger_protocol::DocumentChange::Revoke;
use freshledger_protocol::limits::WINDOW_DEFAULT;
use freshledger_protocol::{FormatVersion, Leaf, LeafContent, Outcome, Write, encode};
use freshledger_replica::state_machine::{ReplayError, StateMachine};

use crate::shard::{TestShard, build_body, build_user};

/// Each change takes about 260 bytes.
fn build_large_write(shard: &mut TestShard, change_count: usize) -> Write {
    let changes = (0..change_count).map(|index| Revoke(build_user(format!("{index:0255}"))));
    shard.build_write(build_body("d", changes))
}

/// Returns the number of padding leaves that follow the write.
fn apply_large_write(shard: &mut TestShard, change_count: usize) -> u64 {
    let write = build_large_write(shard, change_count);
    assert_eq!(shard.apply_write(&write), Some(Outcome::Unchanged));
    shard.log.size() - write.base_size - 1
}

#[test]
fn only_large_writes_beyond_16_mib_of_the_window_are_padded() {
    let mut shard = TestShard::new(2_000);
    assert!((0..64).all(|_| apply_large_write(&mut shard, 1_000) == 0));
    assert_eq!(apply_large_write(&mut shard, 1_000), shard.log.leaves()[64].len() as u64 / 480);
    assert_eq!(shard.decode_leaf(65).content, LeafContent::Padding);
    assert_eq!(apply_large_write(&mut shard, 2), 1);
    assert!((0..2_000).all(|_| apply_large_write(&mut shard, 1) == 0));
    assert_eq!(apply_large_write(&mut shard, 1_000), 0);
}

#[test]
fn no_write_is_padded_below_version_5_and_replay_refuses_such_padding() {
    let mut shard = TestShard::new(WINDOW_DEFAULT);
    shard.leader_version = FormatVersion::V4;
    assert!((0..70).all(|_| apply_large_write(&mut shard, 1_000) == 0));
    let (format_version, content) = (FormatVersion::V5, LeafContent::Padding);
    let padding = encode(&Leaf { format_version, timestamp_ms: 7, content });
    assert_eq!(
        shard.machine.replay_leaves(&[padding]),
        Err(ReplayError::NotApplicable { index: 70 })
    );
}

#[test]
fn a_duplicate_of_a_padded_write_gets_its_first_leaf_and_adds_none() {
    let mut shard = TestShard::new(WINDOW_DEFAULT);
    (0..65).for_each(|_| _ = apply_large_write(&mut shard, 1_000));
    let write = build_large_write(&mut shard, 1_000);
    let sizes = [(); 2].map(|()| (shard.apply_write(&write), shard.log.size()));
    assert!(sizes[0].1 > write.base_size + 500);
    assert_eq!(sizes[0], sizes[1]);
}

#[test]
fn restored_and_replayed_machines_pad_like_the_original() {
    // The window covers under 16 MiB of padded writes, so padding starts and stops.
    let [mut original, mut shard] = [(); 2].map(|()| TestShard::new(20_000));
    let mut padded_states = Vec::new();
    for step in 0..300 {
        let change_count = 400 + step * 7_919 % 601;
        let padding_count = apply_large_write(&mut original, change_count);
        assert_eq!(apply_large_write(&mut shard, change_count), padding_count, "step {step}");
        padded_states.push(padding_count > 0);
        if step == 150 {
            shard.machine = StateMachine::new(shard.config.clone());
            for leaves in shard.log.leaves().chunks(1_000) {
                shard.machine.replay_leaves(leaves).unwrap();
            }
        } else if step % 40 == 0 {
            shard.restore_machine();
        }
    }
    assert_eq!(shard.machine.version().head, original.machine.version().head);
    padded_states.dedup();
    assert!(padded_states.starts_with(&[false, true, false, true]), "{padded_states:?}");
}

#[test]
fn a_stored_window_keeps_the_lengths_of_its_large_leaves() {
    let mut shard = TestShard::new(WINDOW_DEFAULT);
    let snapshot = std::iter::repeat_with(|| {
        apply_large_write(&mut shard, 1_000);
        shard.machine.take_window_snapshot()
    });
    let snapshot = snapshot.take(200).flatten().next().expect("a snapshot is due at 48 MiB");
    let (config, version) = (shard.config.clone(), shard.machine.version().clone());
    shard.machine =
        StateMachine::restore_from_snapshot(config, version, Some(&snapshot), &shard.log).unwrap();
    assert!(apply_large_write(&mut shard, 1_000) > 500);
}

#[test]
fn any_196_608_leaves_take_at_most_128_mib() {
    let mut shard = TestShard::new(WINDOW_DEFAULT);
    (0..600).for_each(|_| _ = apply_large_write(&mut shard, 1_000));
    let ends = shard.log.leaves().iter().scan(0, |offset, leaf| {
        *offset += size_of::<u32>() + leaf.len();
        Some(*offset)
    });
    let offsets = Vec::from_iter([0].into_iter().chain(ends));
    let bytes_max = offsets.iter().zip(&offsets[196_608..]).map(|(start, end)| end - start).max();
    assert!(bytes_max.is_some_and(|it| it <= 128 << 20), "{bytes_max:?}");
}
