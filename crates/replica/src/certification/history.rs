//! A shard's recently applied heads and states.

use std::collections::VecDeque;
use std::sync::Arc;

use freshledger_protocol::Head;

use super::message::CommittedHead;
use crate::ShardVersion;

/// A second proposal arrives one round trip after the first: far fewer entries than this.
const HEAD_COUNT_MAX: usize = 512;
const VERSION_COUNT_MAX: usize = 128;
/// Leaves by which a retained version may trail the newest. Each pins about 10 KB of old state.
const VERSION_LAG_MAX: u64 = 2_048;

/// Both queues are in strictly ascending order of size, and end with the commit position.
pub(super) struct History {
    /// What the node compares a peer's proposal with. Each head keeps the first position that
    /// produced it, because that is the entry which the most replicas hold.
    heads: VecDeque<CommittedHead>,
    /// What the node can answer from as a coordinator.
    versions: VecDeque<Arc<ShardVersion>>,
}

impl History {
    pub(super) fn new(version: Arc<ShardVersion>) -> Self {
        Self { heads: [CommittedHead::from(&*version)].into(), versions: [version].into() }
    }

    /// Appends the newest version, and keeps the older ones from `size_min` on.
    pub(super) fn push_version(&mut self, version: Arc<ShardVersion>, size_min: Option<u64>) {
        let (size, newest_size) = (version.head.size, self.newest().head.size);
        assert!(size >= newest_size, "the commit position fell from {newest_size} to {size}");
        if size == newest_size {
            self.versions.pop_back();
        } else {
            if self.heads.len() == HEAD_COUNT_MAX {
                self.heads.pop_front();
            }
            self.heads.push_back(CommittedHead::from(&*version));
        }
        let size_min = size_min.unwrap_or(size).max(size.saturating_sub(VERSION_LAG_MAX));
        while self.versions.len() >= VERSION_COUNT_MAX
            || self.versions.front().is_some_and(|oldest| oldest.head.size < size_min)
        {
            self.versions.pop_front();
        }
        self.versions.push_back(version);
    }

    /// Replaces the retained version that has the head and the position of `version`, if any.
    pub(super) fn replace_version(&mut self, version: Arc<ShardVersion>) {
        let mut retained = self.versions.iter_mut();
        if let Some(equal) =
            retained.find(|it| (it.head, it.position) == (version.head, version.position))
        {
            *equal = version;
        }
    }

    /// Returns the head at the commit position.
    pub(super) fn newest(&self) -> &CommittedHead {
        self.heads.back().expect("a history is never empty")
    }

    /// Returns whether the commit position is past `size`, and no head of that size is retained.
    /// It was evicted, or a snapshot skipped it.
    pub(super) fn is_forgotten(&self, size: u64) -> bool {
        size < self.newest().head.size
            && self.find_head(size).is_some_and(|own| own.head.size > size)
    }

    /// Returns the first retained head whose size is at least `size`.
    pub(super) fn find_head(&self, size: u64) -> Option<&CommittedHead> {
        self.heads.get(self.heads.partition_point(|committed| committed.head.size < size))
    }

    /// Returns whether this replica computed exactly `head`.
    pub(super) fn contains_head(&self, head: &Head) -> bool {
        self.newest().head == *head
            || self.find_head(head.size).is_some_and(|own| own.head == *head)
    }

    /// Returns the first retained version whose size is at least `size`.
    pub(super) fn find_version(&self, size: u64) -> Option<&Arc<ShardVersion>> {
        self.versions.get(self.versions.partition_point(|version| version.head.size < size))
    }
}

#[cfg(test)]
mod tests {
    use freshledger_protocol::{PublicKey, ShardId};

    use super::*;
    use crate::state_machine::{StateMachine, StateMachineConfig};

    #[test]
    fn only_an_equal_version_is_replaced() {
        let (root_key, shard) = (PublicKey([0; 32]), ShardId(0));
        let config = StateMachineConfig { root_key, shard, shard_count: 1, window: 1 };
        let old = StateMachine::new(config).version().clone();
        let mut history = History::new(old.clone());
        for (size, is_replaced) in [(1, false), (0, true)] {
            let head = Head { size, ..old.head };
            let version = Arc::new(ShardVersion { head, ..ShardVersion::clone(&old) });
            history.replace_version(version.clone());
            assert_eq!(Arc::ptr_eq(history.find_version(0).unwrap(), &version), is_replaced);
        }
        assert_eq!(Arc::strong_count(&old), 1);
    }
}
