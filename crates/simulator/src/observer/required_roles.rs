//! Checks that no write with a required role takes effect once its actor's role has ended.

use std::ops::Range;
use std::time::Duration;

use freshledger_protocol::{EntryPosition, ObjectKey, Outcome, Rejection, Write};

use super::Observer;
use super::history::ShardHistory;
use crate::violation::check_property;
use crate::{Counter, Violation};

/// The documented limit on the distance from a timestamp to `valid_until_ms`.
const VALIDITY_MS_MAX: u64 = 8_192;

impl ShardHistory {
    /// Returns the reason for which the actor's condition rejects `write` in the next leaf.
    pub(super) fn find_role_rejection(
        &self,
        write: &Write,
        timestamp_ms: u64,
    ) -> Option<Rejection> {
        let (actor, condition) = (write.actor.as_ref()?, write.get_role_condition()?);
        if !(timestamp_ms + 1..=timestamp_ms + VALIDITY_MS_MAX).contains(&condition.valid_until_ms)
        {
            return Some(Rejection::Expired);
        }
        let positions = [
            EntryPosition::for_principal(&condition.grantee),
            EntryPosition::for_principal(&actor.principal),
            EntryPosition::for_block(&actor.principal),
        ];
        let mut effects = self.iter_effects(write.base_size..self.size());
        let is_stale = effects.any(|effect| {
            effect.object_key == write.body.compute_object_key()
                && positions.iter().any(|position| effect.positions.contains(position))
        });
        is_stale.then_some(Rejection::StaleBase)
    }
}

impl Observer {
    /// Forbids further writes with a required role to `document`, whose actors were checked within `checks`.
    pub(crate) fn record_role_end(&mut self, document: ObjectKey, checks: Range<Duration>) {
        self.role_ends.insert(document, checks);
    }

    /// Checks the next leaf, which holds `write` and `outcome`.
    pub(super) fn check_required_role(
        &mut self,
        write: &Write,
        outcome: Outcome,
    ) -> Result<(), Violation> {
        if write.get_role_condition().is_none() {
            return Ok(());
        }
        let counter = match outcome {
            Outcome::Rejected(Rejection::Expired) => Counter::ExpiredRole,
            Outcome::Rejected(_) => Counter::RejectedGuardedWrite,
            _ => Counter::GuardedWrite,
        };
        self.statistics.add_count(counter, 1);
        let Some(checks) = self.role_ends.get(&write.body.compute_object_key()) else {
            return Ok(());
        };
        check_property!(
            RequiredRole,
            counter != Counter::GuardedWrite
                || self.deadlines.clock_errors.may_extend_expiry(checks.start, checks.end),
            "{write:?} takes effect after its actor's role ended at {:?}",
            checks.end
        );
        Ok(())
    }
}
