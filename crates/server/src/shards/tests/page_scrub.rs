//! Detection and repair of damaged state pages.

use freshledger_merkle::state::{KEY_MAX, KEY_MIN, PAGE_BYTES};

use super::harness::*;

const PAGE_FILE: &str = "state/pages";

#[test]
fn scrub_repairs_pages_that_nobody_reads() {
    let source_disk = Disk::new();
    let source = source_disk.start_node(3);
    for are_pages_resident in [true, false] {
        let mut disk = Disk::new();
        disk.settings.scrub_interval_seconds = 1.try_into().unwrap();
        let mut node = disk.start_node(3);
        if !are_pages_resident {
            drop(node);
            disk.prevent_warmup();
            node = disk.start_node(0);
            node.add_peer(&source, Link::Intact);
        }
        let read_file = || std::fs::read(disk.get_path(PAGE_FILE)).unwrap();
        let expected = read_file();
        disk.corrupt_file(PAGE_FILE);
        // The file is compared directly, because a read through the tree would queue the repair.
        for page in node.version.state.list_pages(&KEY_MIN, usize::MAX) {
            let location = page.location().unwrap();
            let start = location.slot as usize * PAGE_BYTES + usize::from(location.offset);
            let range = start..start + usize::from(page.summary().encoded_bytes);
            wait_until(|| read_file()[range.clone()] == expected[range.clone()]);
        }
    }
}

#[test]
fn failed_read_triggers_a_repair_from_the_peer_with_the_same_records() {
    let disks = [Disk::new(), Disk::new(), Disk::new()];
    let (lagging_peer, current_peer) = (disks[0].start_node(0), disks[1].start_node(1));
    drop(disks[2].start_node(1));
    disks[2].corrupt_file(PAGE_FILE);
    let node = disks[2].start_node(0);
    let state = &node.version.state;
    let pages = state.list_pages(&KEY_MIN, usize::MAX);
    let results = pages.iter().map(|page| state.get(page.summary().prefix.first_key()));
    assert!(results.filter(Result::is_err).count() > 1);

    node.add_peer(&lagging_peer, Link::Intact);
    node.add_peer(&current_peer, Link::Intact);
    let expected = current_peer.version.state.scan(&KEY_MIN, &KEY_MAX, usize::MAX);
    wait_until(|| state.scan(&KEY_MIN, &KEY_MAX, usize::MAX) == expected);
}
