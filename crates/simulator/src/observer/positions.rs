//! The true commit positions of one shard's replicas over time.

use std::collections::BTreeMap;
use std::ops::Range;

use freshledger_protocol::limits::QUORUM;
use freshledger_protocol::{Epoch, NodeId};

use super::Timestamp;

/// The state of a node's replica from `start` until the node's next sample.
#[derive(Clone, Copy)]
struct Sample {
    start: Timestamp,
    /// `None` unless the replica is active. Otherwise the largest size that any process on its host
    /// has applied, which ReadIndex catch-up makes equal to its commit position.
    active_size: Option<u64>,
}

#[derive(Default)]
struct NodePositions {
    samples: Vec<Sample>,
    /// The largest size ever applied on each of the node's hosts, by host id.
    applied_sizes: BTreeMap<u64, u64>,
}

#[derive(Default)]
pub(super) struct ShardPositions {
    nodes: BTreeMap<NodeId, NodePositions>,
    pub(super) epoch_members: BTreeMap<Epoch, Vec<NodeId>>,
    /// The first size at which each epoch is activated.
    activation_sizes: BTreeMap<Epoch, u64>,
    /// For each leaf, when a majority had applied it. The times are strictly ascending.
    pub(super) majority_times: Vec<Timestamp>,
}

impl ShardPositions {
    pub(super) fn record_activated_head(&mut self, epoch: Epoch, size: u64) {
        self.activation_sizes.entry(epoch).or_insert(size);
    }

    /// Forgets that any node has applied more than `size`.
    pub(super) fn truncate_sizes(&mut self, size: u64) {
        self.activation_sizes.retain(|_, activation_size| *activation_size <= size);
        self.majority_times.truncate(size as usize);
        let sizes = self.nodes.values_mut().flat_map(|node| node.applied_sizes.values_mut());
        sizes.for_each(|applied_size| *applied_size = size.min(*applied_size));
    }

    /// Records that `node` has applied `size` on a host, and returns that host's largest size.
    pub(super) fn record_applied_size(&mut self, node: NodeId, host_id: u64, size: u64) -> u64 {
        let size_max =
            self.nodes.entry(node).or_default().applied_sizes.entry(host_id).or_default();
        *size_max = size.max(*size_max);
        *size_max
    }

    pub(super) fn record_sample(&mut self, node: NodeId, now: Timestamp, active_size: Option<u64>) {
        let samples = &mut self.nodes.entry(node).or_default().samples;
        if samples.last().is_none_or(|last| last.active_size != active_size) {
            samples.push(Sample { start: now, active_size });
        }
    }

    /// Returns the largest size that `node` has ever applied.
    pub(super) fn find_applied_size(&self, node: NodeId) -> u64 {
        let sizes = self.nodes.get(&node).map(|positions| positions.applied_sizes.values());
        sizes.and_then(Iterator::max).copied().unwrap_or(0)
    }

    /// Returns the lowest commit position that `node` has had, while active, since `time`.
    pub(super) fn find_lowest_active_size(&self, node: NodeId, time: Timestamp) -> Option<u64> {
        let samples = &self.nodes.get(&node)?.samples;
        let first_index = samples.partition_point(|sample| sample.start <= time).saturating_sub(1);
        samples[first_index..].iter().filter_map(|sample| sample.active_size).min()
    }

    /// Returns the largest size that three members of the epoch activated at that size have applied.
    pub(super) fn compute_majority_size(&self) -> u64 {
        let mut size_max = u64::MAX;
        for (epoch, &activation_size) in self.activation_sizes.iter().rev() {
            let members = self.epoch_members[epoch].iter();
            let mut sizes: Vec<_> = members.map(|node| self.find_applied_size(*node)).collect();
            sizes.sort_unstable();
            let size = sizes[sizes.len() - QUORUM].min(size_max);
            if size >= activation_size {
                return size;
            }
            size_max = activation_size - 1;
        }
        0
    }

    /// Returns the largest size that a majority had applied before `time`.
    pub(super) fn find_majority_size(&self, time: Timestamp) -> u64 {
        self.majority_times.partition_point(|applied_at| *applied_at < time) as u64
    }

    /// Returns when the state at `size` is current. A write takes effect at the instant that a
    /// majority has applied it: no earlier certificate includes it, and every later nonce's does.
    pub(super) fn find_validity(&self, size: u64) -> Range<Timestamp> {
        let (included, excluded) = self.majority_times.split_at(size as usize);
        *included.last().unwrap_or(&Timestamp(0))..*excluded.first().unwrap_or(&Timestamp::NEVER)
    }
}
