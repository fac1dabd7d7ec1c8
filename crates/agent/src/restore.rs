//! The agent's restore: which calls get the restore class, and which of them fetches the first heads.
//!
//! A process cannot know that its disk was restored, so every start is a restore. The agent connects
//! at once, but leaves the first heads to the first call that needs them, so that one certificate for
//! each cell serves both that call and readiness. `journal/agent-restore.md` has the alternatives.

use freshledger_client::{CheckBudget, CheckResult, Client, Error};
use freshledger_protocol::{Identifier, Principal, Role};
use parking_lot::Mutex;
use tokio::sync::{RwLock, RwLockReadGuard};
use tokio::time::Instant;

use crate::limits::{RESTORE_CHECKS_MAX, RESTORE_DURATION};

/// The checks of one process that may still use the restore class.
#[derive(Default)]
struct Allowance {
    first_check_at: Option<Instant>,
    used_count: usize,
}

/// What the checks of a request prove besides their decisions.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Detail<'a> {
    /// The highest role and the version. Proving that can cost a restore a second nonce.
    Versions,
    HighestRoles,
    /// Only whether each check's principal has the role at its index.
    Decisions(&'a [Role]),
}

impl<'a> Detail<'a> {
    pub(crate) fn list_sufficient_roles(self) -> &'a [Role] {
        if let Self::Decisions(roles) = self { roles } else { &[] }
    }
}

/// How a batch of checks is sent.
#[derive(Debug, PartialEq, Eq)]
enum CheckMode {
    /// In the restore class, with the heads of all shards, against which its groups are read.
    Restore,
    /// In the restore class. The heads of all shards would cost more than the checks.
    RestorePriority,
    Read,
}

impl Allowance {
    fn choose_mode(&mut self, check_count: usize, shard_count: usize, now: Instant) -> CheckMode {
        let is_first = self.first_check_at.is_none();
        let elapsed = now - *self.first_check_at.get_or_insert(now);
        self.used_count = self.used_count.saturating_add(check_count);
        if elapsed >= RESTORE_DURATION || self.used_count > RESTORE_CHECKS_MAX {
            CheckMode::Read
        } else if is_first || check_count >= shard_count {
            CheckMode::Restore
        } else {
            CheckMode::RestorePriority
        }
    }
}

pub(crate) struct Restore {
    client: Client,
    restore_client: Client,
    shard_count: usize,
    allowance: Mutex<Allowance>,
    /// Each call that may fetch the first heads holds it for reading.
    head_fetches: RwLock<()>,
}

impl Restore {
    pub(crate) fn new(client: &Client) -> Self {
        Self {
            client: client.clone(),
            restore_client: client.with_restore_priority(),
            shard_count: client.manifest().shard_count.into(),
            allowance: Mutex::default(),
            head_fetches: RwLock::new(()),
        }
    }

    /// Returns a result for each of `checks`, in order.
    pub(crate) async fn check_many(
        &self,
        client: &Client,
        budget: Option<&CheckBudget>,
        checks: &[(Identifier, Principal)],
        detail: Detail<'_>,
    ) -> Vec<Result<CheckResult, Error>> {
        if checks.is_empty() {
            return Vec::new();
        }
        let mode =
            self.allowance.lock().choose_mode(checks.len(), self.shard_count, Instant::now());
        let restore_client =
            (mode == CheckMode::RestorePriority).then(|| client.with_restore_priority());
        let client = restore_client.as_ref().unwrap_or(client).with_check_budget(budget);
        let client = client.with_sufficient_roles(detail.list_sufficient_roles());
        if mode != CheckMode::Restore {
            return client.check_many(checks).await;
        }
        let _head_fetch = self.head_fetches.try_read();
        match detail {
            Detail::Versions => client.restore_checks(checks).await,
            _ => client.restore_decisions(checks).await,
        }
    }

    /// Returns the client for a call that begins with the heads of all shards, and a guard to hold
    /// until it has them. Only the first heads of the process are a part of its restore.
    pub(crate) fn begin_head_fetch(&self) -> (&Client, Option<RwLockReadGuard<'_, ()>>) {
        let shards = self.client.manifest().shards();
        if shards.iter().any(|shard| self.client.get_head_age(shard).is_some()) {
            return (&self.client, None);
        }
        (&self.restore_client, self.head_fetches.try_read().ok())
    }

    /// Waits for the calls in progress that fetch the heads of all shards.
    pub(crate) async fn wait_for_head_fetches(&self) {
        drop(self.head_fetches.write().await);
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn first_batch_and_large_ones_restore_until_the_count_is_used() {
        let (mut allowance, now) = (Allowance::default(), Instant::now());
        let modes = [1, 63, 64, RESTORE_CHECKS_MAX - 129, 1, 1, 64]
            .map(|check_count| allowance.choose_mode(check_count, 64, now));
        use CheckMode::{Read, Restore, RestorePriority};
        assert_eq!(
            modes,
            [Restore, RestorePriority, Restore, Restore, RestorePriority, Read, Read]
        );
    }

    #[test]
    fn restore_class_ends_a_fixed_time_after_the_first_check() {
        let (mut allowance, now) = (Allowance::default(), Instant::now());
        let modes = [Duration::ZERO, RESTORE_DURATION / 2, RESTORE_DURATION]
            .map(|elapsed| allowance.choose_mode(64, 64, now + elapsed));
        assert_eq!(modes, [CheckMode::Restore, CheckMode::Restore, CheckMode::Read]);
    }
}
