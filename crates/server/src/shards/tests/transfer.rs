//! Snapshots, backfill and repair between nodes.

use std::sync::atomic::Ordering::Relaxed;

use freshledger_replica::{CommittedEntry, RaftIndex};

use super::harness::*;
use crate::shards::ShardEvent;

/// At this index the log has one sealed segment, which lies outside the duplicate window.
pub(super) const LARGE_INDEX: u64 = 680;
pub(super) const FIRST_LEAVES_FILE: &str = "log/000000000000.leaves";

fn get_received_bytes(node: &TestNode) -> u64 {
    node.shards.get_counters().transfer_received_bytes.load(Relaxed)
}

#[test]
fn rebuild_resumes_after_disconnections_then_backfills_and_refills_the_archive() {
    let [source_disk, mut disk] = [Disk::new(), Disk::new()];
    let mut source = source_disk.start_node(LARGE_INDEX);
    disk.settings.local_leaves_mib = 0;
    let mut node = disk.start_node(3);
    node.add_peer(&source, Link::CloseAfter { byte_count: 2 << 20 });
    assert!(node.fetch_snapshot(RaftIndex(LARGE_INDEX)));
    assert_eq!(
        (node.version.position, node.version.head),
        (source.version.position, source.version.head)
    );
    drop(node);

    let mut node = disk.start_node(0);
    node.add_peer(&source, Link::Intact);
    node.apply_until(LARGE_INDEX + 1);
    source.apply_until(LARGE_INDEX + 1);
    assert_eq!(node.version.head, source.version.head);
    wait_until(|| !disk.get_path(FIRST_LEAVES_FILE).exists());
    drop(source);
    assert!(node.is_log_complete());
}

#[test]
fn segments_sealed_after_the_checkpoint_survive_a_restart_without_their_entries() {
    // The snapshot includes the segments near the head, and neither of the first two.
    const HEAD_INDEX: u64 = 5 * LARGE_INDEX;
    let [source_disk, disk] = [Disk::new(), Disk::new()];
    disk.start_node(3).apply_until(2 * LARGE_INDEX);
    drop(source_disk.start_node(HEAD_INDEX));
    for segment in 0..2 {
        std::fs::remove_file(source_disk.get_path(&format!("log/{segment:012}.leaves"))).unwrap();
    }
    let source = source_disk.start_node(0);

    // A retired voter starts twice: with its old identity, and as a spare.
    drop(disk.start_node(0));
    let mut node = disk.start_node(0);
    assert_eq!(node.version.position.index, RaftIndex(3));
    node.add_peer(&source, Link::Intact);
    assert!(node.fetch_snapshot(RaftIndex(HEAD_INDEX)));
    wait_until(|| node.is_log_complete());
    source.add_follower(Some(&node), true);
    wait_until(|| source.is_log_complete());
}

#[test]
fn diverged_replica_serves_no_snapshot() {
    let disks = [Disk::new(), Disk::new()];
    let (source, mut node) = (disks[0].start_node(30), disks[1].start_node(0));
    node.add_peer(&source, Link::Intact);
    source.shards.set_uncopyable_shards(SHARD.into());
    assert!(!node.fetch_snapshot(RaftIndex(30)));
}

#[test]
fn snapshot_comes_from_the_source_of_a_move_only_if_the_preferred_peer_belongs_to_it() {
    let disks = [Disk::new(), Disk::new(), Disk::new()];
    let (preferred_peer, source) = (disks[0].start_node(0), disks[1].start_node(30));
    let mut node = disks[2].start_node(0);
    node.add_peer(&preferred_peer, Link::CloseAfter { byte_count: 0 });
    node.add_peer(&source, Link::Intact);
    for (sources, expected) in [(&[1][..], false), (&[0, 1], true)] {
        node.set_move_sources(sources);
        assert_eq!(node.fetch_snapshot(RaftIndex(30)), expected, "sources {sources:?}");
    }
}

#[test]
fn small_gap_is_replayed_instead_of_copied() {
    let disks = [Disk::new(), Disk::new()];
    let (source, mut node) = (disks[0].start_node(100), disks[1].start_node(99));
    node.add_peer(&source, Link::Intact);
    assert!(node.fetch_snapshot(RaftIndex(100)));
    assert_eq!(
        (node.version.position, node.version.head),
        (source.version.position, source.version.head)
    );
    assert!(get_received_bytes(&node) < 300 * WRITES_PER_ENTRY && node.is_log_complete());
}

#[test]
fn altered_response_fails_the_snapshot_and_changes_nothing() {
    let source_disk = Disk::new();
    let source = source_disk.start_node(30);
    // From index 2 the state is copied; from index 28 the leaves are replayed.
    for start_index in [2, 28] {
        let disk = Disk::new();
        let mut node = disk.start_node(start_index);
        node.add_peer(&source, Link::Intact);
        assert!(node.fetch_snapshot(RaftIndex(30)));
        let total_bytes = get_received_bytes(&node) as usize;
        for offset in (1..10).map(|tenth| total_bytes * tenth / 10) {
            let disk = Disk::new();
            let mut node = disk.start_node(start_index);
            node.add_peer(&source, Link::FlipBit { offset });
            assert!(
                !node.fetch_snapshot(RaftIndex(30)),
                "offset {offset} from index {start_index}"
            );
            node.apply_until(30);
            assert!(node.version.head == source.version.head && node.is_log_complete());
        }
    }
}

#[test]
fn lagging_and_forked_sources_are_skipped() {
    let disks = [(); 4].map(|()| Disk::new());
    let (lagging, mut forked) = (disks[0].start_node(9), disks[1].start_node(0));
    let mut data = make_entry(1).data.to_vec();
    data[0] += 1; // The timestamp.
    forked.shards.apply(SHARD, vec![CommittedEntry { data: data.into(), ..make_entry(1) }]);
    let ShardEvent::Applied(entries) = forked.receive_event() else { panic!("expected Applied") };
    forked.version = entries[0].version.clone();
    forked.apply_until(10);

    let mut node = disks[2].start_node(1);
    node.add_peer(&lagging, Link::Intact);
    node.add_peer(&forked, Link::Intact);
    assert!(!node.fetch_snapshot(RaftIndex(10)));
    let current = disks[3].start_node(10);
    node.add_peer(&current, Link::Intact);
    assert!(node.fetch_snapshot(RaftIndex(10)));
    assert_eq!(node.version.head, current.version.head);
}

#[test]
fn corrupt_state_page_is_replaced_by_a_snapshot() {
    let source_disk = Disk::new();
    let source = source_disk.start_node(31);
    for is_found_by_apply in [true, false] {
        let disk = Disk::new();
        drop(disk.start_node(30));
        disk.corrupt_file("state/pages");
        let mut node = disk.start_node(0);
        assert_eq!(node.version.position.index, RaftIndex(30));
        if is_found_by_apply {
            node.shards.apply(SHARD, vec![make_entry(31)]);
            assert!(matches!(node.receive_event(), ShardEvent::SnapshotRequired(SHARD)));
        }
        node.add_peer(&source, Link::Intact);
        assert!(node.fetch_snapshot(RaftIndex(31)));
        assert_eq!(node.version.head, source.version.head);
        node.apply_until(32);
        assert!(node.is_log_complete());
    }
}

#[test]
fn corrupt_leaf_in_the_window_discards_the_state_but_keeps_the_log() {
    let disks = [Disk::new(), Disk::new()];
    // The window reaches back into the sealed segment.
    let source = disks[0].start_node(660);
    drop(disks[1].start_node(660));
    disks[1].corrupt_file(FIRST_LEAVES_FILE);
    // Those of the sealed and the active segment, in any directory of the shard.
    let read_leaves_files = || {
        ["000000000000.leaves", "000000000001.leaves"].map(|name| {
            let entries = disks[1].get_path("").read_dir().unwrap();
            let files = entries.flat_map(|entry| std::fs::read(entry.unwrap().path().join(name)));
            files.max_by_key(Vec::len).unwrap()
        })
    };
    let expected = read_leaves_files();
    let mut node = disks[1].start_node(0);
    assert!(node.version.head.size == 0 && read_leaves_files() == expected);
    assert_eq!(node.shards.find_log(SHARD).unwrap().size(), 0);
    node.add_peer(&source, Link::Intact);
    assert!(node.fetch_snapshot(RaftIndex(660)) && node.is_log_complete());
}

#[test]
fn scrub_repairs_a_segment_that_nobody_reads() {
    let [source_disk, mut disk] = [Disk::new(), Disk::new()];
    disk.settings.scrub_interval_seconds = 1.try_into().unwrap();
    let (source, node) = (source_disk.start_node(40), disk.start_node(30));
    node.add_peer(&source, Link::Intact);
    let read_file = || std::fs::read(disk.get_path(FIRST_LEAVES_FILE)).unwrap();
    let expected = read_file();
    disk.corrupt_file(FIRST_LEAVES_FILE);
    wait_until(|| read_file() == expected);
}
