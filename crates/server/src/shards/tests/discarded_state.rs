//! What a node keeps of a shard whose files are unreadable or corrupt.

use std::fs;
use std::sync::atomic::Ordering::Relaxed;

use freshledger_protocol::{Head, encode};
use freshledger_replica::RaftIndex;
use freshledger_storage::state::{PageCache, StateStore};

use super::harness::*;
use super::transfer::{FIRST_LEAVES_FILE, LARGE_INDEX};
use crate::shards::ShardEvent;

/// At this index the duplicate window reaches back into the sealed segment.
const WINDOW_INDEX: u64 = 660;

#[test]
fn corrupt_hashes_under_the_window_are_recomputed_and_the_state_is_kept() {
    let disk = Disk::new();
    let head = disk.start_node(WINDOW_INDEX).version.head;
    disk.corrupt_file("log/000000000000.hashes");
    let node = disk.start_node(0);
    assert!(node.version.head == head && node.is_log_complete());
}

#[test]
fn intact_segments_outlast_a_corrupt_state_and_are_reused() {
    let source_disk = Disk::new();
    let source = source_disk.start_node(LARGE_INDEX);
    // The source cannot provide the sealed segment.
    fs::remove_file(source_disk.get_path(FIRST_LEAVES_FILE)).unwrap();
    let disk = Disk::new();
    drop(disk.start_node(LARGE_INDEX));
    fs::write(disk.get_path("state/checkpoint"), "").unwrap();
    assert_eq!(disk.start_node(0).version.head.size, 0);

    let mut node = disk.start_node(0);
    node.add_peer(&source, Link::Intact);
    assert!(node.fetch_snapshot(RaftIndex(LARGE_INDEX)));
    wait_until(|| node.shards.count_missing_segments() == 0);
    assert!(node.is_log_complete());
    assert_eq!(node.shards.get_counters().fetched_segment_count.load(Relaxed), 0);
}

#[test]
fn leaves_of_a_lost_history_do_not_outlast_a_discarded_state() {
    let source_disk = Disk::new();
    let mut source = source_disk.start_node(WINDOW_INDEX - 10);
    source.apply_forked_entry();
    for uses_snapshot in [true, false] {
        let disk = Disk::new();
        drop(disk.start_node(WINDOW_INDEX));
        disk.corrupt_file(FIRST_LEAVES_FILE);
        let mut node = disk.start_node(0);
        assert_eq!(node.version.head.size, 0);
        node.add_peer(&source, Link::Intact);
        if uses_snapshot {
            assert!(node.fetch_snapshot(source.version.position.index));
        } else {
            node.apply_until(WINDOW_INDEX - 10);
            node.apply_forked_entry();
        }
        node.apply_until(LARGE_INDEX);
        let (head, log) = (node.version.head, node.shards.find_log(SHARD).unwrap());
        assert_eq!(log.get_size_and_root(), (head.size, head.log_root));
        assert!(node.is_log_complete());
        node.shards.request_checkpoints();
        wait_until(|| !disk.get_path("log.previous/000000000000.leaves").exists());
    }
}

#[test]
fn checkpoint_of_an_earlier_release_with_a_longer_log_is_shortened_with_that_log() {
    let disk = Disk::new();
    let mut node = disk.start_node(5);
    let (position, head) = (node.version.position, node.version.head);
    node.apply_until(6);
    node.shards.find_log(SHARD).unwrap().sync().unwrap();
    let encode_metadata = |log_head: Head| {
        encode(&(0u8, disk.manifest.cluster_id, position, head, log_head.size, log_head.log_root))
    };
    let longer = encode_metadata(node.version.head);
    drop(node);
    let open_state =
        || StateStore::open(&disk.get_path("state"), &PageCache::new(1 << 20)).unwrap();
    let (mut store, tree, _) = open_state();
    store.save_checkpoint(&tree, &longer).unwrap();

    let node = disk.start_node(0);
    assert!(node.version.head == head && node.is_log_complete());
    drop(node);
    // That release opens the log at the stored size, as it would after a downgrade.
    assert_eq!(open_state().2, encode_metadata(head));
}

#[test]
fn shard_without_a_snapshot_source_resumes_once_its_pages_are_readable_again() {
    let mut disk = Disk::new();
    disk.prevent_warmup();
    let expected_disk = Disk::new();
    let expected = expected_disk.start_node(32).version.head;
    drop(disk.start_node(30));
    disk.corrupt_file("state/pages");
    let (mut node, peer_disk) = (disk.start_node(0), Disk::new());
    let peer = peer_disk.start_node(30);
    node.add_peer(&peer, Link::Intact);
    for index in [31, 32] {
        node.shards.apply(SHARD, vec![make_entry(index)]);
        assert!(matches!(node.receive_event(), ShardEvent::SnapshotRequired(SHARD)));
    }
    assert!(!node.fetch_snapshot(RaftIndex(32)));
    // The same flips restore the file.
    disk.corrupt_file("state/pages");
    assert!(!node.fetch_snapshot(RaftIndex(33)));
    assert!(node.fetch_snapshot(RaftIndex(32)));
    assert!(node.version.head == expected && node.is_log_complete());
}

#[test]
fn snapshot_frees_the_previous_file_of_each_segment_that_it_copies() {
    let [source_disk, disk] = [Disk::new(), Disk::new()];
    let source = source_disk.start_node(WINDOW_INDEX);
    drop(disk.start_node(WINDOW_INDEX));
    fs::write(disk.get_path("state/checkpoint"), "").unwrap();
    let mut node = disk.start_node(0);
    node.add_peer(&source, Link::Intact);
    assert!(node.fetch_snapshot(RaftIndex(WINDOW_INDEX)));
    assert_eq!(disk.get_path("log.previous").read_dir().unwrap().count(), 0);
}

#[test]
fn missing_file_under_the_window_does_not_make_a_start_depend_on_the_archive() {
    for (name, expected_index) in
        [("log/000000000000.hashes", WINDOW_INDEX), (FIRST_LEAVES_FILE, 0)]
    {
        let disk = Disk::new();
        let node = disk.start_node(WINDOW_INDEX);
        wait_until(|| node.shards.context.archive.identity.is_known());
        drop(node);
        fs::remove_file(disk.get_path(name)).unwrap();
        fs::remove_dir_all(disk.get_path("../../archive")).unwrap();
        assert_eq!(disk.start_node(0).version.position.index, RaftIndex(expected_index));
    }
}
