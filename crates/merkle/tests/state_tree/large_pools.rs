//! Batches that fill the pool, with removals, forks and concurrent readers, compared with a `BTreeMap`.

use freshledger_merkle::state::{Editor, KEY_MAX, KEY_MIN, Key, Query, StateTree, VALUE_BYTES_MAX};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use crate::model::assert_pages_are_canonical;
use crate::paging::MemorySource;
use crate::reference::*;

/// Keys of a few large objects, of many small ones, and of one deep chain.
fn choose_key(random: &mut SmallRng) -> Key {
    let (object_count, principal_count) = match random.random_range(0..10) {
        0 => {
            let (mut key, index) = (KEY_MAX, random.random_range(0..528));
            key[index / 8] ^= 0x80 >> (index % 8);
            return key;
        }
        1..4 => (3, 3_000),
        _ => (4_000, 4),
    };
    let (object, section) = (random.random_range(0..object_count), random.random_range(0..3));
    make_key(DOCUMENT_KIND, object, section, random.random_range(0..principal_count))
}

fn apply_change(random: &mut SmallRng, editor: &mut Editor, model: &mut Model, removal_share: f64) {
    let key = choose_key(random);
    let present_key = model.range(key..).next().map_or(key, |(key, _)| *key);
    if random.random_bool(0.1) {
        editor.unpack_block(&choose_key(random)).unwrap();
    } else if random.random_bool(0.003) {
        let count = 1 << random.random_range(0..8);
        let last = model.range(key..).nth(count).map_or(KEY_MAX, |(key, _)| *key);
        let expected = model.extract_if(key..=last, |_, _| true).count() as u64;
        assert_eq!(editor.remove_expected(&key, &last).unwrap(), expected);
    } else if random.random_bool(removal_share) {
        let key = if random.random() { key } else { present_key };
        let expected = u64::from(model.remove(&key).is_some());
        assert_eq!(editor.remove_expected(&key, &key).unwrap(), expected);
    } else {
        let length_max = if random.random_bool(0.02) { VALUE_BYTES_MAX } else { 130 };
        let value = vec![random.random(); random.random_range(0..=length_max)];
        let key = if random.random_bool(0.8) { key } else { present_key };
        let previous = editor.get(&key).unwrap();
        editor.insert(key, &value).unwrap();
        assert_eq!(previous.as_deref(), model.insert(key, value).as_deref());
    }
}

fn assert_tree_matches(tree: &StateTree, model: &Model) {
    assert_eq!((tree.root(), tree.record_count()), (compute_root(model), model.len() as u64));
    assert_proven(tree, model, &[Query { first: KEY_MIN, last: KEY_MAX, limit: u32::MAX }]);
    assert_pages_are_canonical(&tree.pack());
}

fn run_batches(seed: u64) {
    let (random, source) = (&mut SmallRng::seed_from_u64(seed), MemorySource::new());
    let (mut tree, mut model) = (StateTree::new(), Model::new());
    for step in 0..16 {
        let (old_tree, old_model) = (tree.clone(), model.clone());
        let (change_count, removal_share) = (12_000 >> (step * 3 % 10), f64::from(step / 4) / 3.5);
        // The reader shares the pool's arrays with the editor that appends to them.
        std::thread::scope(|scope| {
            scope.spawn(|| assert_tree_matches(&old_tree, &old_model));
            let mut editor = tree.edit();
            (0..change_count)
                .for_each(|_| apply_change(random, &mut editor, &mut model, removal_share));
            tree = editor.finish_unpacked();
        });
        match random.random_range(0..6) {
            0 => {
                assert_tree_matches(&tree, &model);
                (tree, model) = (old_tree, old_model);
            }
            1 | 2 => {
                tree = tree.pack();
                source.store_and_evict_pages(&tree);
            }
            _ => {}
        }
    }
    assert_tree_matches(&tree, &model);
}

#[test]
fn batches_that_fill_the_pool_match_the_model() {
    (0..3).for_each(run_batches);
}
