//! When a replica that lacks a log segment may be active.

use std::time::Duration;

use super::harness::*;
use super::transfer::{FIRST_LEAVES_FILE, LARGE_INDEX};

/// Longer than the delay between two queries of the peers.
const QUERY_WAIT: Duration = Duration::from_secs(3);

/// Returns five copies of one disk. Those from `holder_count` on lack the first segment, like a
/// backup that was taken during a backfill, and cannot store it, so that their backfill never ends.
fn create_disks(holder_count: usize) -> [Disk; 5] {
    let disks = [(); 5].map(|()| Disk::new());
    drop(disks[0].start_node(LARGE_INDEX));
    for disk in &disks[1..] {
        for directory in ["log", "state"] {
            std::fs::create_dir_all(disk.get_path(directory)).unwrap();
            for entry in disks[0].get_path(directory).read_dir().unwrap().map(Result::unwrap) {
                std::fs::copy(entry.path(), disk.get_path(directory).join(entry.file_name()))
                    .unwrap();
            }
        }
    }
    for disk in &disks[holder_count..] {
        let hashes_path = disk.get_path(FIRST_LEAVES_FILE).with_extension("hashes");
        std::fs::remove_file(disk.get_path(FIRST_LEAVES_FILE)).unwrap();
        std::fs::remove_file(&hashes_path).unwrap();
        std::fs::create_dir(hashes_path).unwrap();
    }
    disks
}

/// Asserts that node 4 may not be active with the answers of nodes 1 to 3, but may with node 0's too.
fn assert_all_peers_required(holder_count: usize) {
    let disks = create_disks(holder_count);
    let nodes = disks.each_ref().map(|disk| disk.start_node(0));
    for peer in &nodes[1..4] {
        nodes[4].add_peer(peer, Link::Intact);
    }
    std::thread::sleep(QUERY_WAIT);
    assert!(!nodes[4].shards.is_log_replicated(SHARD));
    nodes[4].add_peer(&nodes[0], Link::Intact);
    wait_until(|| nodes[4].shards.is_log_replicated(SHARD));
    assert_eq!(nodes[4].shards.count_missing_segments(), 1);
}

#[test]
fn missing_segment_needs_three_peers_that_hold_it() {
    assert_all_peers_required(3);
}

#[test]
fn segment_counts_as_lost_only_if_all_peers_lack_it() {
    assert_all_peers_required(0);
}

/// Starts the nodes of `disks`, and makes the last four the peers of each other.
fn start_members<const N: usize>(disks: &[Disk; N]) -> [TestNode; N] {
    let nodes = disks.each_ref().map(|disk| disk.start_node(0));
    for (index, node) in nodes.iter().enumerate().skip(N - 4) {
        let peers = nodes.iter().enumerate().skip(N - 4).filter(|it| it.0 != index);
        peers.for_each(|(_, peer)| node.add_peer(peer, Link::Intact));
    }
    nodes
}

#[test]
fn segment_is_not_given_up_while_a_follower_holds_it_or_a_former_member_is_silent() {
    let disks = create_disks(1);
    let nodes = start_members(&disks);
    let [holder, held, unknown, lost, peer] = &nodes;
    held.add_follower(Some(holder), false);
    unknown.add_follower(None, true);
    lost.add_follower(None, false);
    lost.add_follower(Some(peer), true);
    // The fourth peer of each.
    [held, unknown, lost].iter().for_each(|node| node.add_peer(peer, Link::Intact));
    wait_until(|| lost.shards.is_log_replicated(SHARD));
    std::thread::sleep(QUERY_WAIT);
    assert!(!held.shards.is_log_replicated(SHARD) && !unknown.shards.is_log_replicated(SHARD));

    lost.add_follower(Some(holder), true);
    wait_until(|| !lost.shards.is_log_replicated(SHARD));
}

#[test]
fn segment_that_no_member_holds_is_fetched_from_a_follower() {
    let disks = create_disks(1);
    std::fs::remove_dir(disks[4].get_path(FIRST_LEAVES_FILE).with_extension("hashes")).unwrap();
    let nodes = start_members(&disks);
    nodes[4].add_follower(None, true);
    nodes[4].add_follower(Some(&nodes[0]), true);
    wait_until(|| nodes[4].shards.count_missing_segments() == 0);
    assert!(nodes[4].is_log_complete());
}

#[test]
fn start_during_an_archive_outage_waits_for_the_archive() {
    let mut disk = Disk::new();
    disk.settings.local_leaves_mib = 0;
    let node = disk.start_node(LARGE_INDEX);
    wait_until(|| !disk.get_path(FIRST_LEAVES_FILE).exists());
    drop(node);
    let mut archive_entries = disk.get_path("../../archive").read_dir().unwrap();
    let cluster_path = archive_entries.next().unwrap().unwrap().path();
    let moved_path = cluster_path.with_extension("moved");
    std::fs::rename(&cluster_path, &moved_path).unwrap();
    std::fs::write(&cluster_path, "not a directory").unwrap();

    let node = disk.start_node(0);
    std::thread::sleep(QUERY_WAIT);
    assert!(!node.shards.is_log_replicated(SHARD));
    std::fs::remove_file(&cluster_path).unwrap();
    std::fs::rename(&moved_path, &cluster_path).unwrap();
    wait_until(|| node.shards.is_log_replicated(SHARD));
    assert_eq!(node.shards.count_missing_segments(), 0);
}
