//! Chooses the calls of one load host, and compares each answer with the expected one.

use std::collections::VecDeque;
use std::time::Duration;

use freshledger_client::{CheckResult, Client, Decision, Error};
use freshledger_protocol::Role;
use futures_util::future::BoxFuture;
use rand::RngExt;
use rand::rngs::SmallRng;

use crate::CallKind;
use crate::dataset::{AccessKey, Dataset, format_user};
use crate::recording::CallRecord;

/// Half of the calls hold one check, and the others 2 to this many, log-uniform.
const BATCH_SIZE_MAX: f64 = 64.0;
/// The mean of that distribution.
pub(super) const CHECKS_PER_CALL: f64 = 9.3;
/// The share of checks that target the host's last acknowledged revocation.
const FRESHNESS_CHECK_SHARE: f64 = 0.02;
/// Acknowledged grants that a host keeps before it revokes the oldest.
const LIVE_GRANT_COUNT: usize = 8;
const RESTORE_TIMEOUT: Duration = Duration::from_secs(10);

pub(super) type Call = BoxFuture<'static, CallOutcome>;

pub(super) struct CallOutcome {
    kind: CallKind,
    item_count: usize,
    started_at: Duration,
    is_success: bool,
    written_key: Option<AccessKey>,
}

/// Returns `None` for an outage. No node misbehaves, so any other error is a defect.
fn accept_outage<T>(result: Result<T, Error>) -> Option<T> {
    match result {
        Ok(value) => Some(value),
        Err(Error::OutcomeUnknown(cause)) => accept_outage(Err(*cause)),
        Err(Error::Unavailable(_)) => None,
        Err(error) => panic!("a call failed for another reason than an outage: {error:?}"),
    }
}

/// Returns whether every check has an answer. Panics if one is wrong.
fn compare_answers(
    keys: &[AccessKey],
    results: Vec<Result<CheckResult, Error>>,
    expected: &[Decision],
) -> bool {
    let mut answer_count = 0;
    for (index, result) in results.into_iter().enumerate() {
        if let Some(CheckResult { decision, .. }) = accept_outage(result) {
            assert_eq!(decision, expected[index], "wrong answer for {:?}", keys[index]);
            answer_count += 1;
        }
    }
    answer_count == keys.len()
}

pub(super) struct Workload<'a> {
    dataset: &'a Dataset,
    rng: SmallRng,
    live_grants: VecDeque<AccessKey>,
    last_revocation: Option<AccessKey>,
}

impl<'a> Workload<'a> {
    pub(super) fn new(dataset: &'a Dataset, rng: SmallRng) -> Self {
        Self { dataset, rng, live_grants: VecDeque::new(), last_revocation: None }
    }

    fn sample_checks(&mut self, count: usize) -> (Vec<AccessKey>, Vec<Decision>) {
        let sample_check = |_| match &self.last_revocation {
            Some(key) if self.rng.random_bool(FRESHNESS_CHECK_SHARE) => {
                (key.clone(), Decision::Denied)
            }
            _ => self.dataset.sample_check(&mut self.rng),
        };
        (0..count).map(sample_check).unzip()
    }

    pub(super) fn build_check(
        &mut self,
        client: Client,
        kind: CallKind,
        started_at: Duration,
    ) -> Call {
        let item_count = match self.rng.random() {
            true => 1,
            false => self.rng.random_range(1.0..(BATCH_SIZE_MAX + 1.0).log2()).exp2() as usize,
        };
        let (keys, expected) = self.sample_checks(item_count);
        Box::pin(async move {
            let is_success = compare_answers(&keys, client.check_many(&keys).await, &expected);
            CallOutcome { kind, item_count, started_at, is_success, written_key: None }
        })
    }

    pub(super) fn build_restore(
        &mut self,
        client: Client,
        item_count: usize,
        started_at: Duration,
    ) -> Call {
        let (keys, expected) = self.sample_checks(item_count);
        Box::pin(async move {
            let restored = client.with_timeout(RESTORE_TIMEOUT).restore(&keys).await;
            let has_heads = accept_outage(restored.heads).is_some();
            let is_success = compare_answers(&keys, restored.checks, &expected) && has_heads;
            CallOutcome {
                kind: CallKind::Restore,
                item_count,
                started_at,
                is_success,
                written_key: None,
            }
        })
    }

    /// Builds a write that must change the state: a grant to a new user, or its only revocation.
    pub(super) fn build_write(&mut self, client: Client, started_at: Duration) -> Call {
        let must_revoke = self.live_grants.len() > LIVE_GRANT_COUNT;
        let key = self.live_grants.pop_front_if(|_| must_revoke).unwrap_or_else(|| {
            let user = format_user(self.rng.random_range(u64::from(u32::MAX)..u64::MAX));
            (self.dataset.sample_document(&mut self.rng), user)
        });
        Box::pin(async move {
            let (kind, result) = match must_revoke {
                true => (CallKind::Revocation, client.revoke(&key.0, &key.1).await),
                false => (CallKind::Grant, client.grant(&key.0, &key.1, Role::Editor).await),
            };
            let receipt = accept_outage(result);
            assert!(
                receipt.is_none_or(|receipt| receipt.is_changed),
                "{kind:?} of {key:?} changed nothing"
            );
            CallOutcome {
                kind,
                item_count: 1,
                started_at,
                is_success: receipt.is_some(),
                written_key: Some(key),
            }
        })
    }

    pub(super) fn record_outcome(&mut self, now: Duration, outcome: CallOutcome) -> CallRecord {
        let CallOutcome { kind, item_count, started_at, is_success, written_key } = outcome;
        match written_key.filter(|_| is_success) {
            Some(key) if kind == CallKind::Grant => self.live_grants.push_back(key),
            Some(key) => self.last_revocation = Some(key),
            None => {}
        }
        CallRecord {
            began_at_slow_node: false,
            kind,
            item_count: item_count as u32,
            started_at,
            completed_at: is_success.then_some(now),
        }
    }
}
