//! Checks that a write takes effect only under the conditions of its call, as
//! `docs/guide/permissions.md` states them. It uses true time and the true log, and nothing that
//! the client computes.

use std::collections::BTreeMap;
use std::time::Duration;

use freshledger_protocol::{
    DocumentChange, EntryPosition, Leaf, ObjectKey, Principal, RequestId, ShardId, Write, WriteBody,
};

use super::reference::Effect;
use super::true_leaf::LoggedWrite;
use super::{Observer, Timestamp};
use crate::violation::{build_violation, check_property};
use crate::{CallId, Counter, Violation};

/// The documented time for which an attempt of a canceled or killed call stays valid.
pub const CANCELLATION_DELAY_MAX: Duration = Duration::from_millis(650);

/// The calls that can have sent an attempt. A frame does not identify one of several concurrent
/// calls with equal bodies, so a check fails only if it fails for each of them.
struct Senders {
    calls: Vec<CallId>,
    is_role_change: bool,
    /// Whether the attempt only writes reverse or departure records.
    is_index_write: bool,
}

/// The end of a call.
pub(crate) struct CallEnd {
    /// When it returned, or was canceled or killed.
    pub(crate) time: Duration,
    /// Its attempts may follow no narrowing that begins after this time.
    pub(crate) valid_until: Duration,
}

#[derive(Default)]
pub(super) struct CallConditions {
    senders: BTreeMap<RequestId, Senders>,
    ends: BTreeMap<CallId, CallEnd>,
    /// The attempt that last widened each entry, unless R7 does not cover that attempt.
    widenings: BTreeMap<(ObjectKey, EntryPosition), Option<RequestId>>,
    /// For each object, the start and the exceptions of each call that has revoked all of its entries.
    revocations: BTreeMap<ObjectKey, Vec<(Duration, Vec<EntryPosition>)>>,
}

/// Returns the link of `body` if it is a grant that names the link by its listed hash.
pub(crate) fn find_listed_link(body: &WriteBody) -> Option<&Principal> {
    let WriteBody::Document { changes, .. } = body else { return None };
    changes.iter().find_map(|change| match change {
        DocumentChange::Grant(grantee @ Principal::Link(link), _) if link.is_listed() => {
            Some(grantee)
        }
        _ => None,
    })
}

impl CallConditions {
    /// Returns the latest `select_time` of the senders of `request_id`, or `Duration::MAX` if one
    /// is in progress.
    fn find_latest_time(
        &self,
        request_id: RequestId,
        select_time: fn(&CallEnd) -> Duration,
    ) -> Duration {
        let get_time = |call| self.ends.get(call).map_or(Duration::MAX, select_time);
        self.senders[&request_id].calls.iter().map(get_time).max().expect("an attempt has a sender")
    }

    /// Checks that the entry at `key` does not rest on a call that ended before a `revoke_all` began.
    fn check_entry(&self, key: (ObjectKey, EntryPosition), event: &str) -> Result<(), Violation> {
        let revocations = self.revocations.get(&key.0).into_iter().flatten();
        let starts = revocations.filter(|(_, except)| !except.contains(&key.1)).map(|it| it.0);
        let (Some(Some(request_id)), Some(start)) = (self.widenings.get(&key), starts.max()) else {
            return Ok(());
        };
        let end_time = self.find_latest_time(*request_id, |end| end.time);
        check_property!(
            RevokeAll,
            start <= end_time,
            "{request_id:?} of a call that ended at {end_time:?} {event} \
             the revocation of all grants that began at {start:?}"
        );
        Ok(())
    }
}

impl Observer {
    /// Records the `calls` that can have sent `write`, unless it is a retry. `is_role_change` states
    /// that each of them names a link by its listed hash.
    pub(crate) fn record_senders(
        &mut self,
        write: &Write,
        calls: Vec<CallId>,
        is_role_change: bool,
    ) {
        let is_index_write = matches!(write.body, WriteBody::Index(_));
        let senders = Senders { calls, is_role_change, is_index_write };
        self.conditions.senders.entry(write.request_id).or_insert(senders);
    }

    pub(crate) fn is_attempt_known(&self, write: &Write) -> bool {
        self.conditions.senders.contains_key(&write.request_id)
    }

    /// Returns the number of attempts, including reissues, that `call` can have sent.
    pub(crate) fn count_attempts(&self, call: CallId) -> usize {
        self.conditions
            .senders
            .values()
            .filter(|it| !it.is_index_write && it.calls.contains(&call))
            .count()
    }

    pub(crate) fn record_call_end(&mut self, call: CallId, end: CallEnd) {
        self.conditions.ends.insert(call, end);
    }

    /// Checks that `write`, which takes effect in `leaf`, follows a narrowing that began after its
    /// call ended only if it has an expiry, or if its object was contended.
    pub(super) fn check_quiet_object(
        &mut self,
        write: &Write,
        effect: &Effect,
        leaf: &Leaf,
    ) -> Result<(), Violation> {
        if !effect.is_widening
            || write.request_id.is_unexpired_at(leaf.timestamp_ms)
            || !self.deadlines.is_covered(write, leaf)
        {
            return Ok(());
        }
        let has_send_time = write.request_id.get_send_time_at(leaf.timestamp_ms).is_some();
        self.statistics.add_count(Counter::WideningWithSendTime, has_send_time.into());
        let end_time = self.conditions.find_latest_time(write.request_id, |end| end.time);
        let narrowing_start = self.deadlines.get_narrowing_start(&effect.object_key);
        if narrowing_start > end_time {
            self.statistics.add_count(Counter::ContendedCanceledWrite, 1);
            check_property!(
                QuietObject,
                self.deadlines.was_contended(write, &effect.object_key, end_time),
                "{write:?} of a call that ended at {end_time:?} follows a narrowing of a quiet \
                 object that began at {narrowing_start:?}"
            );
        }
        Ok(())
    }

    /// Checks `leaf`, the newest of `shard`, against the call that sent its write.
    pub(super) fn check_conditions(
        &mut self,
        shard: ShardId,
        leaf: &Leaf,
    ) -> Result<(), Violation> {
        let history = &self.shards[shard.index()];
        let logged = history.leaves.last().and_then(|leaf| leaf.logged.as_ref());
        let Some(LoggedWrite { write, effect: Some(effect), .. }) = logged else { return Ok(()) };
        let previous = history.find_object(&effect.object_key, history.size() - 1);
        let conditions = &mut self.conditions;
        if conditions.senders[&write.request_id].is_role_change {
            self.statistics.add_count(Counter::RoleChange, 1);
            check_property!(
                RoleChange,
                effect.object.entries.keys().eq(previous.entries.keys()),
                "{write:?} names a link by its hash, and creates its grant"
            );
        }
        if !effect.is_widening {
            return Ok(());
        }
        let is_covered = self.deadlines.is_covered(write, leaf);
        let valid_until = conditions.find_latest_time(write.request_id, |end| end.valid_until);
        let narrowing_start = self.deadlines.get_narrowing_start(&effect.object_key);
        check_property!(
            AbandonedWrite,
            !is_covered || narrowing_start <= valid_until,
            "{write:?}, valid until {valid_until:?}, follows a narrowing that began at {narrowing_start:?}"
        );
        // A widening write has one change.
        let key = (effect.object_key, effect.positions[0]);
        let is_entry = (EntryPosition::FIRST..=EntryPosition::LAST).contains(&key.1);
        conditions.widenings.insert(key, (is_covered && is_entry).then_some(write.request_id));
        conditions.check_entry(key, "takes effect after")
    }

    /// Checks a successful call that began at `start` and revoked the entries of `key`.
    pub(crate) fn check_revoke_all(
        &mut self,
        key: ObjectKey,
        except: &[Principal],
        start: Duration,
    ) -> Result<(), Violation> {
        self.statistics.add_count(Counter::RevokeAll, 1);
        let except = except.iter().map(EntryPosition::for_principal).collect();
        self.conditions.revocations.entry(key).or_default().push((start, except));
        let history = &self.shards[key.compute_shard(self.shards.len() as u8).index()];
        let mut positions = history.find_object(&key, history.size()).entries.keys();
        positions.try_for_each(|position| self.conditions.check_entry((key, *position), "survives"))
    }

    /// Checks that `body`, which a call that began at `started_at` refused as invalid, changes the
    /// role of a link that had no grant at some size that was current during the call.
    pub(crate) fn check_missing_link(
        &mut self,
        started_at: Timestamp,
        body: &WriteBody,
    ) -> Result<(), Violation> {
        let link = find_listed_link(body)
            .ok_or_else(|| build_violation!(ValidResponse, "{body:?} was refused as invalid"))?;
        self.statistics.add_count(Counter::RefusedRoleChange, 1);
        let history = &self.shards[body.compute_shard(self.shards.len() as u8).index()];
        let key = body.compute_object_key();
        let mut sizes = history.find_accepted_size(started_at)..=history.size();
        check_property!(
            Linearizability,
            sizes.any(|size| history.find_object(&key, size).get_entry(link).is_none()),
            "{body:?} was refused, although the link had a grant throughout the call"
        );
        Ok(())
    }
}
