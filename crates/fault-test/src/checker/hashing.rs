//! Recomputes log roots (RFC 6962) and state roots (`docs/reference/state-tree.md`) from SHA-256
//! alone.

use freshledger_protocol::{
    EntryPosition, Hash, Head, Identifier, ObjectKey, Principal, ShardId, encode,
};
use sha2::{Digest, Sha256};

use super::{Property, ShardLog, Violations};
use crate::history::{Operation, Reply};

/// A state key and its value.
pub(super) type StateRecord = (Vec<u8>, Vec<u8>);

fn hash_parts(parts: &[&[u8]]) -> Hash {
    parts.iter().fold(Sha256::new(), Digest::chain_update).finalize().into()
}

/// The roots of a log's maximal complete subtrees, from the left.
#[derive(Default)]
struct LogFrontier {
    size: u64,
    subtree_roots: Vec<Hash>,
}

impl LogFrontier {
    fn append_leaf(&mut self, leaf: &[u8]) {
        let mut hash = hash_parts(&[&[0], leaf]);
        for _ in 0..self.size.trailing_ones() {
            let left = self.subtree_roots.pop().expect("each set bit of size has a subtree");
            hash = hash_parts(&[&[1], &left, &hash]);
        }
        self.subtree_roots.push(hash);
        self.size += 1;
    }

    fn compute_root(&self) -> Hash {
        let roots = self.subtree_roots.iter().rev().copied();
        let root = roots.reduce(|right, left| hash_parts(&[&[1], &left, &right]));
        root.unwrap_or_else(|| hash_parts(&[]))
    }
}

/// Checks that each head of `shard` is a prefix of `log`, and that heads of equal size are equal.
pub(super) fn check_heads(
    shard: ShardId,
    operations: &[&Operation],
    log: &ShardLog,
    violations: &Violations,
) {
    let recorded_heads = operations.iter().filter_map(|operation| match &operation.reply {
        Reply::Heads(heads) => Some(&heads[shard.index()]),
        _ => None,
    });
    let mut heads: Vec<&Head> = recorded_heads.chain(&log.head).collect();
    heads.sort_by_key(|head| head.size);
    heads.dedup();
    for [first, second] in heads.array_windows() {
        if first.size == second.size || first.epoch > second.epoch {
            violations.add(Property::P3, format_args!("{first:?} conflicts with {second:?}"));
        }
    }
    let mut frontier = LogFrontier::default();
    let mut leaves = log.leaves.iter();
    for head in heads {
        let missing_count = (head.size - frontier.size) as usize;
        leaves.by_ref().take(missing_count).for_each(|leaf| frontier.append_leaf(leaf));
        if (head.shard, head.size, head.log_root) != (shard, frontier.size, frontier.compute_root())
        {
            violations.add(Property::P3, format_args!("not a prefix of the final log: {head:?}"));
        }
    }
}

/// Returns the root of `records`, which are sorted by key.
pub(super) fn compute_state_root(records: &[StateRecord]) -> Hash {
    let (first_key, last_key) = match records {
        [] => return [0; 32],
        [(key, value)] => return hash_parts(&[&[2], key, value]),
        [(first_key, _), .., (last_key, _)] => (first_key, last_key),
    };
    let get_bit = |key: &[u8], index: usize| key[index / 8] & (0x80 >> (index % 8));
    let bit_count = (0..first_key.len() * 8)
        .find(|index| get_bit(first_key, *index) != get_bit(last_key, *index))
        .expect("keys are distinct");
    let mut prefix = vec![0; bit_count.div_ceil(8)];
    (0..bit_count).for_each(|index| prefix[index / 8] |= get_bit(first_key, index));
    let left_count = records.partition_point(|(key, _)| get_bit(key, bit_count) == 0);
    let [left, right] = [&records[..left_count], &records[left_count..]].map(compute_state_root);
    hash_parts(&[&[3], &(bit_count as u16).to_le_bytes(), &prefix, &left, &right])
}

/// Encodes a reverse or a departure record, in the section that starts at `first`.
pub(super) fn encode_reverse_record(
    object: ObjectKey,
    first: EntryPosition,
    target: &Identifier,
    written_index: u64,
) -> StateRecord {
    let value = (Principal::Group(target.clone()), 0_u8, Some(written_index));
    (encode(&(object, first.with_target(target))), encode(&value))
}
