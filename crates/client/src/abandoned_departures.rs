//! The departure records that a client's ended calls have not removed. A background task and its later
//! moves retry that.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use freshledger_protocol::Identifier;

/// A deletion removes the records that exceed this, like those of a client that was killed.
const RECORD_COUNT_MAX: usize = 131_072;
/// Keeps a call from repeating the removal that has just failed.
const RETRY_DELAY: Duration = Duration::from_secs(2);

/// The ancestor that may have a record, and the moving document that it names.
pub(crate) type DepartureKey = (Identifier, Identifier);

/// Each record, with the time at which its removal last failed.
#[derive(Default)]
pub(crate) struct AbandonedDepartures(BTreeMap<DepartureKey, Instant>);

impl AbandonedDepartures {
    pub(crate) fn add_records(
        &mut self,
        keys: impl IntoIterator<Item = DepartureKey>,
        now: Instant,
    ) {
        let keys = keys.into_iter().take(RECORD_COUNT_MAX - self.0.len());
        self.0.extend(keys.map(|key| (key, now)));
    }

    /// Takes up to `count_max` records that are due at `now`, and whose two documents satisfy `is_reachable`.
    pub(crate) fn take_due_records(
        &mut self,
        now: Instant,
        count_max: usize,
        is_reachable: impl Fn(&Identifier) -> bool,
    ) -> Vec<DepartureKey> {
        let due = self.0.extract_if(.., |(ancestor, document), failed_at| {
            now >= *failed_at + RETRY_DELAY && is_reachable(document) && is_reachable(ancestor)
        });
        due.take(count_max).map(|(key, _)| key).collect()
    }
}
