//! Detects that a learner holds entries which its cell has lost.
//!
//! A cell that was recovered from three lost disks reuses indexes, and may reuse terms. So an index
//! proves nothing, and the learner compares log roots with those that the voters have at the same index.
//! While the cell is still shorter than the learner's log, only the voters' commit indexes show that.
//!
//! A [member](crate::consensus::divergence) uses the same comparison of roots.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use freshledger_protocol::limits::QUORUM;
use freshledger_protocol::{NodeId, ShardMask};

use super::message::{LearnerMessage, RootPrefix, truncate_root};
use crate::consensus::Consensus;

/// Covers the entries that a learner applies while a voter's message is in flight.
const ROOT_COUNT_MAX: usize = 512;

pub(in crate::consensus) struct HistoryCheck {
    /// The log roots after the last applied entries, in ascending order of index.
    own_roots: VecDeque<(u64, RootPrefix)>,
    voters: BTreeMap<NodeId, Comparison>,
    /// The highest index at which a voter had the same root.
    verified_index: u64,
    /// The index that must be verified before the shard serves.
    required_index: u64,
    /// An index of the learner's log. A voter must have committed it when it answers a ping that was
    /// sent from `expected_at` on.
    expected_index: u64,
    expected_at: Duration,
    is_ahead: bool,
}

#[derive(Default)]
struct Comparison {
    /// The oldest root that the learner has not reached. Under load it may never reach the newest.
    pending: Option<(u64, RootPrefix)>,
    /// The result of the last comparison, if there was one.
    is_equal: Option<bool>,
    /// Whether the voter has sent a root from before all of `own_roots`, and none was compared since.
    is_too_old: bool,
}

impl Comparison {
    fn is_different(&self) -> bool {
        self.is_equal == Some(false)
    }
}

impl HistoryCheck {
    pub(in crate::consensus) fn new(index: u64, log_root: RootPrefix) -> Self {
        Self {
            own_roots: [(index, log_root)].into(),
            voters: BTreeMap::new(),
            verified_index: 0,
            required_index: index,
            expected_index: index,
            expected_at: Duration::ZERO,
            is_ahead: false,
        }
    }

    pub(in crate::consensus) fn record_own_root(&mut self, index: u64, log_root: RootPrefix) {
        if self.own_roots.len() == ROOT_COUNT_MAX {
            self.own_roots.pop_front();
        }
        self.own_roots.push_back((index, log_root));
        for comparison in self.voters.values_mut() {
            let reached = comparison.pending.take_if(|(voter_index, _)| *voter_index <= index);
            if let Some((_, voter_root)) = reached.filter(|(voter_index, _)| *voter_index == index)
            {
                (comparison.is_equal, comparison.is_too_old) =
                    (Some(voter_root == log_root), false);
                if voter_root == log_root {
                    self.verified_index = index;
                }
            }
        }
    }

    pub(in crate::consensus) fn record_voter_root(
        &mut self,
        voter: NodeId,
        index: u64,
        log_root: RootPrefix,
    ) {
        let comparison = self.voters.entry(voter).or_default();
        match self.own_roots.binary_search_by_key(&index, |(own_index, _)| *own_index) {
            Ok(offset) => {
                comparison.is_equal = Some(self.own_roots[offset].1 == log_root);
                comparison.is_too_old = false;
                if !comparison.is_different() {
                    self.verified_index = self.verified_index.max(index);
                }
            }
            Err(offset) if offset == self.own_roots.len() => {
                comparison.pending.get_or_insert((index, log_root));
            }
            Err(0) => comparison.is_too_old = true,
            Err(_) => {}
        }
    }

    pub(in crate::consensus) fn retain_voters(&mut self, is_answering: impl Fn(NodeId) -> bool) {
        self.voters.retain(|voter, _| is_answering(*voter));
    }

    /// Takes the commit index of each answering voter, with the time of the ping that it answered.
    /// If one has reached the expected index, they must reach `last_index` by `deadline`.
    pub(super) fn compare_indexes(
        &mut self,
        commits: impl Iterator<Item = (u64, Duration)>,
        last_index: u64,
        deadline: Duration,
    ) {
        let (mut is_reached, mut overdue_count) = (false, 0);
        for (commit_index, sent_at) in commits {
            is_reached |= commit_index >= self.expected_index;
            overdue_count += usize::from(sent_at >= self.expected_at);
        }
        self.is_ahead = !is_reached && (self.is_ahead || overdue_count >= QUORUM);
        if self.is_ahead {
            self.required_index = last_index;
        } else if is_reached && last_index > self.expected_index {
            (self.expected_index, self.expected_at) = (last_index, deadline);
        }
    }

    /// Returns whether the learner holds an entry that the answering voters have not committed in time.
    pub(super) fn is_ahead(&self) -> bool {
        self.is_ahead
    }

    pub(super) fn is_verified(&self) -> bool {
        !self.is_ahead && self.verified_index >= self.required_index
    }

    /// One faulty voter must not stop every learner, so this needs a quorum.
    pub(in crate::consensus) fn has_diverged(&self) -> bool {
        self.voters.values().filter(|comparison| comparison.is_different()).count() >= QUORUM
    }

    /// Returns whether the roots of three voters differ, or are too old for a comparison.
    pub(in crate::consensus) fn may_have_diverged(&self) -> bool {
        self.voters.values().filter(|it| it.is_different() || it.is_too_old).count() >= QUORUM
    }

    /// Returns whether the last compared root of `voter` was equal, or `None` if none was compared.
    pub(in crate::consensus) fn has_equal_root(&self, voter: NodeId) -> Option<bool> {
        self.voters.get(&voter)?.is_equal
    }

    /// Returns whether the root of a voter differs, and fewer than three are equal.
    pub(in crate::consensus) fn is_disputed(&self) -> bool {
        self.voters.values().any(Comparison::is_different)
            && self.voters.values().filter(|it| it.is_equal == Some(true)).count() < QUORUM
    }
}

impl Consensus {
    /// Answers the subscription that accompanies each ping of a learner.
    pub(in crate::consensus) fn send_log_roots(&mut self) {
        let subscribers = self.context.learners.feed.take_new_subscribers();
        for learner in Vec::from_iter(subscribers.filter(|it| !self.context.moves.is_partner(*it)))
        {
            let message = self.build_log_roots();
            self.context.learners.outbox.send(learner, message);
        }
    }

    pub(in crate::consensus) fn build_log_roots(&self) -> LearnerMessage {
        let shards = self.replicas.shards().iter().filter(|shard| self.is_active(*shard));
        self.build_shard_roots(shards.collect())
    }

    pub(in crate::consensus) fn build_shard_roots(&self, shards: ShardMask) -> LearnerMessage {
        let roots = shards.iter().map(|shard| {
            let (index, log_root) = self.replicas.get(shard).get_applied_root();
            (shard, (index, truncate_root(&log_root)))
        });
        LearnerMessage::LogRoots(roots.collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn only_three_different_roots_at_one_index_are_a_divergence() {
        let mut check = HistoryCheck::new(7, [7; _]);
        check.record_voter_root(NodeId(1), 7, [0; _]);
        check.record_voter_root(NodeId(2), 6, [0; _]);
        check.record_voter_root(NodeId(3), 8, [0; _]);
        check.record_own_root(8, [8; _]);
        assert!(!check.has_diverged() && !check.is_verified());
        check.record_voter_root(NodeId(2), 8, [0; _]);
        assert!(check.has_diverged() && !check.is_verified());
    }

    #[test]
    fn three_roots_from_before_the_checkpoint_are_a_possible_divergence_until_one_is_compared() {
        let mut check = HistoryCheck::new(7, [7; _]);
        for (voter, expected) in [(1, false), (2, false), (3, true)] {
            check.record_voter_root(NodeId(voter), 6, [0; _]);
            assert_eq!(check.may_have_diverged(), expected, "{voter} voters");
        }
        check.record_voter_root(NodeId(1), 8, [8; _]);
        assert!(check.may_have_diverged() && !check.has_diverged());
        check.record_own_root(8, [8; _]);
        assert!(!check.may_have_diverged());
    }

    #[test]
    fn a_common_prefix_does_not_verify_a_learner_that_was_ahead() {
        let mut check = HistoryCheck::new(7, [7; _]);
        check.compare_indexes([(7, SECOND)].into_iter(), 9, 2 * SECOND);
        (8..=9).for_each(|index| check.record_own_root(index, [index as u8; _]));
        for (voter_count, sent_at, expected) in
            [(5, SECOND, false), (2, 2 * SECOND, false), (3, 2 * SECOND, true)]
        {
            check.compare_indexes(std::iter::repeat_n((8, sent_at), voter_count), 9, 3 * SECOND);
            assert_eq!(check.is_ahead(), expected, "{voter_count} voters at {sent_at:?}");
        }
        check.record_voter_root(NodeId(1), 8, [8; _]);
        check.compare_indexes([(9, 2 * SECOND)].into_iter(), 9, 3 * SECOND);
        assert!(!check.is_ahead() && !check.is_verified());
        check.record_voter_root(NodeId(1), 9, [9; _]);
        assert!(check.is_verified());
    }
}
