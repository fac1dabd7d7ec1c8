//! Decides from proven records whether an active account is a member of a group.

use freshledger_protocol::{
    EntryPosition, Identifier, ObjectKey, ObjectStatus, Principal, Read, UnixTime,
};

use crate::ProvenRead;
use crate::clocks::Clocks;
use crate::interval::{Interval, list_reads_to_repeat};

/// One membership check in progress. Perform its steps like those of a [`Check`](crate::Check).
///
/// The result is `true` only if the unexpired membership and the active account held at one instant. A member
/// who joined after the client's newest head of the group's shard takes a second step, which reads
/// the account again.
#[derive(Debug, Clone)]
pub struct MembershipCheck {
    reads: Vec<Read>,
    /// The newest read of the membership, of the account and of any time, in any order.
    records: Vec<ProvenRead>,
    clocks: Clocks,
}

impl MembershipCheck {
    /// Starts a check of `principal`'s membership of `group`.
    pub fn new(group: &Identifier, principal: &Principal) -> Self {
        let position = EntryPosition::for_principal(principal);
        let reads = vec![
            Read::Entry { object: ObjectKey::for_group(group), position },
            Read::Header { object: ObjectKey::for_account(principal) },
        ];
        Self { reads, records: Vec::new(), clocks: Clocks::default() }
    }

    /// See [`Check::set_client_time`](crate::Check::set_client_time).
    pub fn set_client_time(&mut self, now: UnixTime) {
        self.clocks.client_time = now;
    }

    /// Returns the reads of the next step.
    pub fn reads(&self) -> &[Read] {
        &self.reads
    }

    /// Takes one step's results. Returns `None` if another step is needed.
    ///
    /// # Panics
    /// If `results` do not answer [`Self::reads`] in order.
    pub fn handle_reads(&mut self, mut results: Vec<ProvenRead>) -> Option<bool> {
        assert!(results.iter().map(ProvenRead::read).eq(&self.reads), "results must match reads");
        self.clocks = self.clocks.with_results(&results);
        results.extend(self.records.drain(..).filter(|old| !self.reads.contains(old.read())));
        let now = self.clocks.get_latest_time();
        let is_satisfied = |record: &ProvenRead| match record.read() {
            Read::Entry { .. } => record.entries().iter().any(|entry| !entry.is_expired_at(now)),
            _ => record.status() == ObjectStatus::Active,
        };
        if !results.iter().all(is_satisfied) {
            return Some(false);
        }
        self.reads =
            list_reads_to_repeat(results.iter().map(Interval::for_record)).copied().collect();
        let lacks_time =
            |record: &&ProvenRead| record.entries().iter().any(|it| record.lacks_time_for(it));
        let time =
            results.iter().find(lacks_time).map(|it| Read::Time { object: *it.read().object() });
        self.reads.extend(time.filter(|time| results.iter().all(|record| record.read() != time)));
        self.records = results;
        self.reads.is_empty().then_some(true)
    }
}
