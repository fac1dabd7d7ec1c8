//! Repair of the files that a start needs, while the node runs.

use std::fs;
use std::path::Path;

use super::harness::*;
use super::transfer::LARGE_INDEX;

fn flip_header_bit(path: &Path) {
    let mut bytes = fs::read(path).unwrap();
    bytes[3] ^= 1;
    let mut file = fs::File::options().write(true).open(path).unwrap();
    std::io::Write::write_all(&mut file, &bytes[..4]).unwrap();
}

fn remove_file(path: &Path) {
    fs::remove_file(path).unwrap();
}

fn create_disk() -> Disk {
    let mut disk = Disk::new();
    disk.settings.scrub_interval_seconds = 1.try_into().unwrap();
    disk
}

#[test]
fn shard_survives_a_restart_after_the_scrub_has_repaired_its_files() {
    let disk = create_disk();
    let node = disk.start_node(LARGE_INDEX);
    let paths = ["log/roots", "state/checkpoint", "state/pages"].map(|name| disk.get_path(name));
    let read_files = || paths.each_ref().map(|path| fs::read(path).ok());
    let expected = read_files();
    for damage_file in [flip_header_bit, remove_file] {
        paths.iter().for_each(|path| damage_file(path));
        wait_until(|| read_files() == expected);
    }
    let head = node.version.head;
    drop(node);
    assert_eq!(disk.start_node(0).version.head, head);
}

#[test]
fn damaged_page_index_is_replaced_by_its_next_generation() {
    let disk = create_disk();
    let node = disk.start_node(3);
    let get_index_path = |generation: u64| disk.get_path(&format!("state/{generation:012}.index"));
    for (generation, damage_file) in (0..).zip([remove_file, flip_header_bit]) {
        let read_checkpoint = || fs::read(disk.get_path("state/checkpoint")).unwrap();
        let previous_checkpoint = read_checkpoint();
        damage_file(&get_index_path(generation));
        wait_until(|| read_checkpoint() != previous_checkpoint);
    }
    let head = node.version.head;
    drop(node);
    assert_eq!(disk.start_node(0).version.head, head);
}

#[test]
fn writes_continue_in_the_restored_copies_of_unlinked_open_files() {
    let disk = create_disk();
    let mut node = disk.start_node(3);
    let paths = ["log/000000000000.leaves", "state/pages"].map(|name| disk.get_path(name));
    paths.iter().for_each(|path| remove_file(path));
    wait_until(|| paths.iter().all(|path| path.exists()));
    node.apply_until(6);
    node.shards.request_checkpoints();
    assert!(matches!(node.receive_event(), crate::shards::ShardEvent::CheckpointSaved(..)));
    let head = node.version.head;
    drop(node);
    let mut node = disk.start_node(0);
    assert_eq!(node.version.head, head);
    node.apply_until(9);
}

#[test]
fn disk_is_not_good_while_damage_cannot_be_repaired() {
    let (mut disk, peer_disk) = (create_disk(), Disk::new());
    let node = disk.start_node(3);
    // The repair writes this temporary file.
    fs::create_dir(disk.get_path("state/checkpoint.tmp")).unwrap();
    remove_file(&disk.get_path("state/checkpoint"));
    wait_until(|| !node.shards.is_disk_good(SHARD));
    fs::remove_dir(disk.get_path("state/checkpoint.tmp")).unwrap();
    wait_until(|| node.shards.is_disk_good(SHARD));
    drop(node);

    disk.prevent_warmup();
    let (node, peer) = (disk.start_node(0), peer_disk.start_node(3));
    disk.corrupt_file("state/pages");
    wait_until(|| !node.shards.is_disk_good(SHARD));
    node.add_peer(&peer, Link::Intact);
    wait_until(|| node.shards.is_disk_good(SHARD));
}
