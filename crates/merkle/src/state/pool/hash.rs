//! Hashes the new nodes of a pool, as many at a time as have the hashes of their children.

use freshledger_hash_lanes::{LANE_COUNT, hash_messages};

use super::{NodeId, Pool, PoolBranch};
use crate::Hash;
use crate::state::block::compute_weight_of_length;
use crate::state::hashing::write_branch_message;

/// Twice the index of a branch among the new ones, plus a side.
type EdgeIndex = u32;

/// The unused edge of the first new branch. It receives the hashes of removed subtrees.
const UNUSED_EDGE: EdgeIndex = 1;

/// The order in which the new branches are hashed. All indexes are among the new branches.
struct Schedule {
    parent_edges: Vec<EdgeIndex>,
    /// For each branch, the number of children whose hash it lacks.
    pending_counts: Vec<u32>,
    /// Its first `ready_count` elements are the branches that lack no hash.
    queue: Vec<u32>,
    ready_count: usize,
}

impl Schedule {
    #[inline]
    fn store_hash(
        &mut self,
        branches: &mut [PoolBranch],
        edge: EdgeIndex,
        hash: &Hash,
        weight: u8,
    ) {
        let (index, side) = (edge as usize / 2, edge as usize % 2);
        (branches[index].child_hashes[side], branches[index].weights[side]) = (*hash, weight);
        self.pending_counts[index] -= 1;
        self.enqueue_if_ready(index);
    }

    /// A conditional jump here would be mispredicted half of the time.
    #[inline]
    fn enqueue_if_ready(&mut self, index: usize) {
        self.queue[self.ready_count] = index as u32;
        self.ready_count += usize::from(self.pending_counts[index] == 0);
    }
}

impl Pool {
    /// Computes the hash and the weight in each edge that leads to a new node.
    pub(super) fn hash_new_nodes(&mut self) {
        let (mut schedule, leaves) = self.plan_hashes();
        for chunk in leaves.chunks(LANE_COUNT) {
            let mut messages = [&[][..]; LANE_COUNT];
            for (message, (id, _)) in messages.iter_mut().zip(chunk) {
                *message = self.get_message(*id);
            }
            for (hash, (id, edge)) in hash_messages(&messages[..chunk.len()]).iter().zip(chunk) {
                let weight = compute_weight_of_length(id.get_value_length());
                schedule.store_hash(self.branches.tail_mut(), *edge, hash, weight);
            }
        }
        let (mut buffers, mut start) = ([[0; _]; LANE_COUNT], 0);
        while start < schedule.ready_count {
            let end = schedule.ready_count.min(start + LANE_COUNT);
            let (branches, mut messages) =
                (&self.branches[self.branches.tail_start()..], [&[][..]; LANE_COUNT]);
            for ((message, buffer), index) in
                messages.iter_mut().zip(&mut buffers).zip(&schedule.queue[start..end])
            {
                let PoolBranch { key_line, bit_count, child_hashes, .. } =
                    &branches[*index as usize];
                *buffer = [0; _];
                *message =
                    write_branch_message(self.get_key(*key_line), *bit_count, child_hashes, buffer);
            }
            let hashes = hash_messages(&messages[..end - start]);
            for (position, hash) in (start..end).zip(&hashes) {
                let (index, branches) =
                    (schedule.queue[position] as usize, self.branches.tail_mut());
                let [left, right] = branches[index].weights;
                schedule.store_hash(
                    branches,
                    schedule.parent_edges[index],
                    hash,
                    left.saturating_add(right),
                );
            }
            start = end;
        }
    }

    /// Returns the schedule, and each new leaf with the edge that leads to it.
    fn plan_hashes(&self) -> (Schedule, Vec<(NodeId, EdgeIndex)>) {
        let (first_branch, first_offset) = (self.branches.tail_start(), self.leaves.tail_start());
        let branches = &self.branches[first_branch..];
        // The last element of each vector receives the writes that do not count.
        let count = branches.len();
        let mut schedule = Schedule {
            parent_edges: vec![UNUSED_EDGE; count + 1],
            pending_counts: vec![0; count],
            queue: vec![0; count + 1],
            ready_count: 0,
        };
        let (mut leaves, mut leaf_count) = (vec![(NodeId::EMPTY, 0); 2 * count + 1], 0);
        for (index, branch) in branches.iter().enumerate() {
            // A removed branch and the first one are never ready.
            let mut pending_count = u32::from(branch.children[1] == NodeId::EMPTY) << 30;
            for (side, id) in branch.children.into_iter().enumerate() {
                let edge = (2 * index + side) as EdgeIndex;
                let child_index = (id.0 as usize).wrapping_sub(first_branch).min(count);
                schedule.parent_edges[child_index] = edge;
                let is_new_leaf = (id.get_kind() == NodeId::LEAF_KIND)
                    & (id.get_field(0, 16) * super::LINE_BYTES >= first_offset);
                leaves[leaf_count] = (id, edge);
                leaf_count += usize::from(is_new_leaf);
                pending_count += u32::from(is_new_leaf | (child_index < count));
            }
            schedule.pending_counts[index] = pending_count;
            schedule.enqueue_if_ready(index);
        }
        leaves.truncate(leaf_count);
        (schedule, leaves)
    }
}
