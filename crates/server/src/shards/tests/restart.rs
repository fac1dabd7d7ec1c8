//! Applying, checkpoints and restarts of one node.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use freshledger_protocol::{ClusterId, ShardId};
use freshledger_replica::{CommittedEntry, RaftIndex, RaftPosition, ShardVersion};

use super::harness::*;
use crate::shards::{ShardError, ShardEvent};

#[cfg(target_os = "linux")]
#[test]
fn shards_open_concurrently_and_below_the_priority_of_the_caller() {
    let get_niceness = || rustix::process::getpriority_process(None).unwrap();
    let (caller_niceness, barrier) = (get_niceness(), std::sync::Barrier::new(64));
    let results = crate::shards::shard::map_at_low_priority((0..64).map(ShardId).collect(), |id| {
        barrier.wait();
        (id.0, get_niceness())
    });
    let expected_niceness = (caller_niceness + 10).min(19);
    assert_eq!(results, Vec::from_iter((0..64).map(|shard| (shard, expected_niceness))));
    assert_eq!(get_niceness(), caller_niceness);
}

#[test]
fn each_shard_reports_its_entries_in_order() {
    let mut disk = Disk::new();
    disk.manifest.shard_count = 8;
    let node = disk.start_node(0);
    for index in 1..=2000 {
        for shard in (0..8).map(ShardId) {
            let position = RaftPosition { term: 1, index: RaftIndex(index) };
            node.shards.apply(shard, vec![CommittedEntry { position, data: Default::default() }]);
        }
    }
    let mut applied_indexes = [0; 8];
    while applied_indexes != [2000; 8] {
        let ShardEvent::Applied(entries) = node.receive_event() else { panic!("expected Applied") };
        for entry in entries {
            let applied_index = &mut applied_indexes[entry.version.head.shard.index()];
            *applied_index += 1;
            assert_eq!(entry.version.position.index, RaftIndex(*applied_index));
        }
    }
}

#[test]
fn restart_resumes_at_the_checkpoint_with_its_duplicate_window() {
    let disk = Disk::new();
    let mut node = disk.start_node(20);
    let checkpoint_head = node.version.head;
    node.apply_until(40);
    let final_head = node.version.head;
    drop(node);

    let node = disk.start_node(0);
    assert_eq!(node.version.head, checkpoint_head);
    node.shards.apply(SHARD, vec![CommittedEntry { data: make_entry(20).data, ..make_entry(21) }]);
    assert!(
        matches!(node.receive_event(), ShardEvent::Applied(entries) if entries[0].version.head == checkpoint_head)
    );
    drop(node);

    let node = disk.start_node(40);
    assert!(node.version.head == final_head && node.is_log_complete());
}

#[test]
fn shard_with_a_truncated_file_restarts_empty() {
    for name in ["state/checkpoint", "log/000000000000.leaves"] {
        let disk = Disk::new();
        let head = disk.start_node(5).version.head;
        std::fs::write(disk.get_path(name), "").unwrap();
        assert_eq!(disk.start_node(0).version.position, RaftPosition::default());
        assert_eq!(disk.start_node(5).version.head, head);
    }
}

#[test]
fn checkpoint_of_another_cluster_is_refused_and_kept() {
    let mut disk = Disk::new();
    let head = disk.start_node(1).version.head;
    let cluster_id = std::mem::replace(&mut disk.manifest.cluster_id, ClusterId([2; 32]));
    assert!(matches!(disk.open_node(), Err(ShardError::ForeignCheckpoint { .. })));
    disk.manifest.cluster_id = cluster_id;
    assert_eq!(disk.start_node(0).version.head, head);
}

#[test]
fn interval_and_dirty_pages_each_cause_a_checkpoint() {
    for (interval_seconds, cache_mib) in [(1, 1024), (3600, 1)] {
        let mut disk = Disk::new();
        disk.settings.checkpoint_interval_seconds = interval_seconds.try_into().unwrap();
        disk.settings.cache_mib = std::num::NonZero::new(cache_mib);
        let node = disk.start_node(0);
        node.shards.apply(SHARD, (1..=150).map(make_entry).collect());
        let mut events = std::iter::repeat_with(|| node.receive_event());
        let event = events.find(|event| !matches!(event, ShardEvent::Applied(_)));
        assert!(matches!(event, Some(ShardEvent::CheckpointSaved(..))));
    }
}

#[test]
fn backlog_is_reported_in_small_batches() {
    let disk = Disk::new();
    let node = disk.start_node(0);
    node.shards.apply(SHARD, (1..=50).map(make_entry).collect());
    assert!(matches!(node.receive_event(), ShardEvent::Applied(entries) if entries.len() < 10));
}

#[test]
fn apply_thread_bounds_the_replay_while_the_checkpoint_thread_is_blocked() {
    let mut disk = Disk::new();
    disk.manifest.shard_count = 2;
    let node = disk.start_node(0);
    // The checkpoint thread begins its cycle with this shard.
    let shard = node.shards.context.shards.find_shard(SHARD).unwrap();
    let _store = shard.store.lock();
    let data = bytes::Bytes::from(vec![0; 1 << 20]);
    let build_entry =
        |index| CommittedEntry { position: RaftPosition { term: 1, index }, data: data.clone() };
    node.shards.apply(ShardId(1), (1..=600).map(RaftIndex).map(build_entry).collect());
    let saved_indexes =
        std::iter::repeat_with(|| node.receive_event()).filter_map(|event| match event {
            ShardEvent::CheckpointSaved(_, position, _) => Some(position.index),
            _ => None,
        });
    assert_eq!(Vec::from_iter(saved_indexes.take(2)), [257, 514].map(RaftIndex));
}

#[test]
fn failed_checkpoint_stops_the_node() {
    let disk = Disk::new();
    let mut node = disk.start_node(0);
    node.apply_until(1);
    std::fs::remove_dir_all(disk.get_path("state")).unwrap();
    node.shards.request_checkpoints();
    assert!(matches!(node.receive_event(), ShardEvent::Failed(ShardError::Storage(_))));
}

#[test]
fn rebuild_does_not_copy_an_installed_shard_again_after_a_restart() {
    let [source_disk, disk] = [Disk::new(), Disk::new()];
    let mut source = source_disk.start_node(0);
    let [copied_bytes, resumed_bytes] = [100, 101].map(|index| {
        source.apply_until(index);
        let mut node = disk.start_node(0);
        node.add_peer(&source, Link::Intact);
        assert!(node.fetch_snapshot(RaftIndex(index)));
        assert_eq!(node.version.head, source.version.head);
        node.shards.get_counters().transfer_received_bytes.load(Relaxed)
    });
    assert!(resumed_bytes < copied_bytes / 50, "{resumed_bytes} of {copied_bytes} bytes");
}

/// Returns an entry with one write of 1,000 grants to one document.
fn make_large_entry(index: u64, request_number: u64, base_size: u64) -> CommittedEntry {
    use freshledger_protocol::*;
    let role = Role::ALL[request_number as usize % 2];
    let build_user =
        |number| Principal::User(Identifier::parse("user", format!("{number}")).unwrap());
    let body = WriteBody::Document {
        document: Identifier::parse("document", "large".to_owned()).unwrap(),
        changes: (0..1000).map(|number| DocumentChange::Grant(build_user(number), role)).collect(),
    };
    let request_id = RequestId(u128::from(request_number).to_le_bytes());
    let write = Write { request_id, base_size, if_version: None, body, actor: None };
    let commands = vec![encode(&Command::Write(CredentialId(1), write))];
    let data = encode(&freshledger_replica::EntryData { timestamp_ms: index, commands }).into();
    CommittedEntry { position: RaftPosition { term: 1, index: RaftIndex(index) }, data }
}

/// Applies `entries`, and returns the version after the last one.
fn apply_entries(node: &TestNode, entries: Vec<CommittedEntry>) -> Arc<ShardVersion> {
    let position = entries.last().unwrap().position;
    node.shards.apply(SHARD, entries);
    wait_until(|| node.shards.find_version(SHARD).unwrap().position == position);
    node.shards.find_version(SHARD).unwrap()
}

#[test]
fn restart_after_large_writes_reads_only_the_leaves_after_the_stored_window() {
    let disk = Disk::new();
    let node = disk.start_node(0);
    let entries = (1..=800).map(|index| make_large_entry(index, index, index - 1));
    let checkpoint = apply_entries(&node, entries.collect());
    node.shards.request_checkpoints();
    while !matches!(node.receive_event(), ShardEvent::CheckpointSaved(..)) {}
    // Two duplicates, two writes from stale bases, and a current one.
    let list_later_entries = || {
        let writes = [(1, 0), (800, 799), (1001, 3), (1003, 799), (1005, 802)];
        Vec::from_iter((801..).zip(writes).map(|(index, it)| make_large_entry(index, it.0, it.1)))
    };
    let expected = apply_entries(&node, list_later_entries()).head;
    assert_eq!(expected.size, 803);
    drop(node);

    let node = disk.start_node(0);
    // A log without its first leaves shows that the window does not come from them.
    let leaves =
        std::fs::File::options().write(true).open(disk.get_path("log/000000000000.leaves"));
    std::os::unix::fs::FileExt::write_all_at(&leaves.unwrap(), &[0; 4096], 4096).unwrap();
    let shard = node.shards.context.shards.find_shard(SHARD).unwrap();
    assert_eq!(
        shard.restore_machine(node.version.clone()).unwrap().version().head,
        checkpoint.head
    );
    assert_eq!(apply_entries(&node, list_later_entries()).head, expected);
}

#[test]
fn hashes_of_a_complete_segment_are_packed() {
    let mut disk = Disk::new();
    disk.settings.scrub_interval_seconds = 1.try_into().unwrap();
    let node = disk.start_node(super::transfer::LARGE_INDEX);
    let read_hashes = || std::fs::read(disk.get_path("log/000000000000.hashes")).unwrap();
    // Only a packed tile of tier 1 is padded with zeros.
    wait_until(|| read_hashes().windows(192).any(|bytes| bytes == [0; 192]));
    assert!(node.is_log_complete());
}

#[test]
fn only_transfers_to_learners_and_spares_yield_to_waiting_clients() {
    use crate::shards::Recipient::{Learner, Member, Spare};
    let disk = Disk::new();
    let node = disk.start_node(0);
    for (are_clients_waiting, expected_seconds) in [(true, [0, 4, 4]), (false, [0, 0, 0])] {
        node.shards.set_clients_waiting(are_clients_waiting);
        let delays = [Member, Spare, Learner]
            .map(|it| node.shards.context.record_outgoing_chunk(it, 1 << 40));
        assert_eq!(delays.map(|delay| delay.as_secs()), expected_seconds);
    }
}

#[test]
fn warmup_and_scrubs_slow_down_only_while_clients_wait() {
    for (are_clients_waiting, expected_hours) in [(false, [0, 18]), (true, [2, 72])] {
        let disk = Disk::new();
        let node = disk.start_node(0);
        let context = &node.shards.context;
        node.shards.set_clients_waiting(are_clients_waiting);
        // After the shutdown the bytes still count, but the calls do not sleep.
        context.begin_shutdown();
        _ = (context.throttle_warmup(1 << 40), context.throttle_scrub(1 << 40));
        let delays = [&context.contended_limit, &context.scrub_limit]
            .map(|limit| limit.record_bytes(0, std::time::Instant::now()));
        assert_eq!(delays.map(|delay| delay.as_secs() / 3_600), expected_hours);
    }
}
