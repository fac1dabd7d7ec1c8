//! Which source members state their log roots. Those of release 0.2.0 count without one.

use std::collections::BTreeMap;

use freshledger_protocol::NodeId;

/// A newer member sends roots with each report, but in a frame of their own, which may be lost.
const ROOTLESS_REPORT_COUNT_MAX: u32 = 16;

#[derive(Default)]
pub(super) struct RootSenders {
    /// For each sender, the number of its reports since its last root.
    rootless_report_counts: BTreeMap<NodeId, u32>,
}

impl RootSenders {
    pub(super) fn record_root(&mut self, member: NodeId) {
        self.rootless_report_counts.insert(member, 0);
    }

    /// Forgets a `member` that keeps reporting without roots, because it has returned to release 0.2.0.
    pub(super) fn record_report(&mut self, member: NodeId) {
        let Some(report_count) = self.rootless_report_counts.get_mut(&member) else { return };
        *report_count += 1;
        if *report_count > ROOTLESS_REPORT_COUNT_MAX {
            self.rootless_report_counts.remove(&member);
        }
    }

    pub(super) fn contains(&self, member: &NodeId) -> bool {
        self.rootless_report_counts.contains_key(member)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_consecutive_reports_without_a_root_remove_a_sender() {
        let (mut senders, member) = (RootSenders::default(), NodeId(1));
        for _ in 0..2 {
            senders.record_root(member);
            (0..ROOTLESS_REPORT_COUNT_MAX).for_each(|_| senders.record_report(member));
            assert!(senders.contains(&member));
        }
        senders.record_report(member);
        assert!(!senders.contains(&member));
    }
}
