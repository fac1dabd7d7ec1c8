//! Loads the paths of many keys into the CPU cache together.
//!
//! One descent is a chain of dependent cache misses. Advancing several descents in turn lets the CPU
//! overlap their misses. This only reads memory, so it changes no result.

use std::hint::black_box;

use super::node::Node;
use super::prefix::get_bit;
use super::{Key, Query};

/// About as many cache misses as a core keeps in flight.
const LANE_COUNT: usize = 16;

pub(super) fn prefetch_paths(root: &Node, queries: &[Query]) {
    let root_prefix = root.get_prefix();
    // Consecutive keys of one object have the same path. Their first bytes are enough to tell.
    let mut previous_start = None;
    let mut keys = queries.iter().map(|query| &query.first).filter(|key| {
        let start = key.first_chunk::<8>();
        std::mem::replace(&mut previous_start, start) != start
            && root_prefix.locate_key(key).is_eq()
    });
    while let Some(first_key) = keys.next() {
        let mut lanes = [(root, first_key); LANE_COUNT];
        let mut lane_count = 1;
        for key in keys.by_ref().take(LANE_COUNT - 1) {
            lanes[lane_count].1 = key;
            lane_count += 1;
        }
        // A single descent has nothing to overlap with.
        if lane_count > 1 {
            descend_to_pages(&mut lanes[..lane_count]);
            prefetch_pages(&lanes[..lane_count]);
        }
    }
}

fn descend_to_pages(lanes: &mut [(&Node, &Key)]) {
    let mut is_descending = true;
    while std::mem::take(&mut is_descending) {
        for (node, key) in &mut *lanes {
            if let Node::Branch(branch) = node {
                black_box([branch.child_hashes[0][0], branch.child_hashes[1][16]]);
                *node = &branch.children[get_bit(key, branch.prefix.bit_count())];
                is_descending = true;
            } else if let Node::Page(handle) = node {
                black_box(handle.resident.is_locked());
            }
        }
    }
}

fn prefetch_pages(lanes: &[(&Node, &Key)]) {
    // Taking a lock waits for all earlier loads, so every lock is taken before any page is read.
    let mut guards = [const { None }; LANE_COUNT];
    for (guard, (node, _)) in guards.iter_mut().zip(lanes) {
        if let Node::Page(handle) = node {
            *guard = handle.resident.try_read();
        }
    }
    let pages = guards.iter().zip(lanes);
    let pages = pages.filter_map(|(guard, (_, key))| Some((guard.as_deref()?.as_ref()?, key)));
    pages.clone().for_each(|(page, _)| page.prefetch_entries());
    for (page, key) in pages {
        let mut subtree = page.get_root();
        while !subtree.is_leaf() {
            let side = get_bit(key, page.get_bit_count(subtree));
            black_box(page.get_hash(page.get_child(subtree, 1 - side))[16]);
            subtree = page.get_child(subtree, side);
            black_box(page.get_key(subtree.start)[16]);
        }
    }
}
