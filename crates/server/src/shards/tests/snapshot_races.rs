//! Checkpoints, page packing and entries beside a snapshot.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use freshledger_merkle::log::{LeafReader, hash_leaf};
use freshledger_merkle::state::{KEY_MAX, KEY_MIN};
use freshledger_replica::RaftIndex;
use freshledger_storage::log::SEGMENT_LEAF_COUNT;

use super::harness::*;
use super::transfer::LARGE_INDEX;
use crate::shards::ShardEvent;

#[test]
fn checkpoint_between_the_advance_of_the_log_and_the_installation_survives_a_restart() {
    let [source_disk, disk] = [Disk::new(), Disk::new()];
    let (source, mut node) = (source_disk.start_node(LARGE_INDEX), disk.start_node(30));
    node.apply_until(31);
    let [source_log, log] = [&source, &node].map(|node| node.shards.find_log(SHARD).unwrap());
    let (size, root) = source_log.get_size_and_root();
    let (reader, leaf_count) = (source_log.blocking_reader(), size - SEGMENT_LEAF_COUNT);
    let mut writer = log.create_segment_writer(1).unwrap();
    for leaf in reader.read_leaves(SEGMENT_LEAF_COUNT, leaf_count, usize::MAX).unwrap() {
        writer.append(&leaf, hash_leaf(&leaf)).unwrap();
    }
    writer.finish().unwrap();
    log.advance_to(0, &source_log.list_sealed_segments(0..1), size, &root).unwrap();
    node.shards.request_checkpoints();
    assert!(matches!(node.receive_event(), ShardEvent::CheckpointSaved(..)));
    let expected = node.version.head;
    drop((log, node));

    let mut node = disk.start_node(0);
    assert_eq!(node.version.head, expected);
    node.apply_until(32);
    assert!(node.is_log_complete());
}

#[test]
fn page_packing_never_publishes_the_version_that_a_snapshot_replaced() {
    let source_disk = Disk::new();
    let source = source_disk.start_node(10);
    for _ in 0..10 {
        let disk = Disk::new();
        let mut node = disk.start_node(1);
        node.add_peer(&source, Link::Intact);
        let shard = node.shards.context.shards.find_shard(SHARD).unwrap();
        let is_finished = AtomicBool::new(false);
        let is_installed = std::thread::scope(|scope| {
            scope.spawn(|| {
                while !is_finished.load(Relaxed) {
                    shard.pack_plain_pages(&KEY_MIN, &KEY_MAX);
                }
            });
            let is_installed = node.fetch_snapshot(RaftIndex(10));
            is_finished.store(true, Relaxed);
            is_installed
        });
        assert!(is_installed);
        assert_eq!(shard.get_version().head, source.version.head);
    }
}

#[test]
fn entry_that_contradicts_a_leaf_beyond_the_state_stops_the_node_until_a_restart() {
    let disk = Disk::new();
    let node = disk.start_node(1);
    // An interrupted snapshot leaves the log longer than the state.
    node.shards.find_log(SHARD).unwrap().append("leaf".into(), hash_leaf(b"leaf")).unwrap();
    node.shards.apply(SHARD, vec![make_entry(2)]);
    assert!(matches!(node.receive_event(), ShardEvent::Failed(_)));
    drop(node);
    assert!(disk.start_node(2).is_log_complete());
}
