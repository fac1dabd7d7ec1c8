//! Chooses checks and writes, and knows the expected answer to each.
//!
//! Checks and writes choose documents by the same Zipf distribution. One check in five asks for a
//! random user, who is almost always denied. The others ask for a grantee or a member of the group.
//!
//! Each write grants a role to a new user or revokes one of those grants, and must be reported as a
//! change. In a hierarchy, a tenth of them instead add that user to a group or remove it, and a tenth
//! move a new document into a folder, or from there to another. Beside writes, 2% of checks are **freshness probes**: they ask for one of the last 8
//! writes that were acknowledged to other clients in the same process. A stale answer to one is a
//! wrong answer.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use freshledger_protocol::{ObjectKey, Role};
use freshledger_verifier::Decision;
use parking_lot::Mutex;
use rand::RngExt;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand_distr::Zipf;

use crate::dataset::{Dataset, Document, GROUP_DOCUMENT_PERIOD};
use crate::nested_groups::LARGEST_GROUP;
use crate::plan::KeyOptions;

const DENIAL_SHARE: f64 = 0.2;
/// Share of the checks of a document in a folder whose user is chosen from an ancestor's grants.
const INHERITED_SHARE: f64 = 0.5;
const HIERARCHY_INHERITED_SHARE: f64 = 0.8;
/// Shares of a hierarchy's writes.
const MEMBERSHIP_SHARE: f64 = 0.1;
const MOVE_SHARE: f64 = 0.1;
/// Attempts to find documents that suit a move or a membership. A tiny data set may have none.
const SEARCH_ATTEMPT_COUNT: usize = 100;
/// Acknowledged grants that a process keeps before it revokes the oldest.
const LIVE_GRANT_COUNT: usize = 64;
/// A freshness probe targets one of this many most recently acknowledged writes.
const RECENT_WRITE_COUNT: usize = 8;
const HOT_SHARD_DOCUMENTS_MAX: usize = 4_096;

/// The record that gives a [`TemporaryGrant`] its effect.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum AccessRecord {
    /// A grant on this document or folder.
    Grant(u64),
    /// A membership in this group.
    Membership(u64),
    /// The document's parent: first a folder in which the user has a role, then one where it has none.
    Move { granting_folder: u64, denying_folder: u64 },
}

/// Access that is given during the run and ended later. Its user or its document is new, so no other
/// write, in any process or run, touches its key.
#[derive(Debug)]
pub(crate) struct TemporaryGrant {
    pub(crate) document: u64,
    pub(crate) user: u64,
    pub(crate) record: AccessRecord,
    is_revocation_sent: AtomicBool,
}

/// Sets `grant` to `role`, or revokes it.
#[derive(Debug, Clone)]
pub(crate) struct Change {
    pub(crate) grant: Arc<TemporaryGrant>,
    pub(crate) role: Option<Role>,
}

impl Change {
    fn new(document: u64, user: u64, record: AccessRecord, role: Role) -> Self {
        let grant = TemporaryGrant { document, user, record, is_revocation_sent: false.into() };
        Self { grant: Arc::new(grant), role: Some(role) }
    }
}

/// Returns the index of a user or a document that is in no data set. It is not seeded, because a
/// second run on the same cluster must not meet this run's writes.
fn sample_new_index() -> u64 {
    rand::random_range(1 << 41..=u64::MAX)
}

/// Returns `group`, which has a grant on `document`, or more often the document's group below it.
fn choose_member_group(document: &Document, group: u64, rng: &mut SmallRng) -> u64 {
    document.member_group.filter(|it| *it != group && rng.random_ratio(2, 3)).unwrap_or(group)
}

/// One question and its expected answer.
#[derive(Debug)]
pub(crate) struct Check {
    pub(crate) document: u64,
    pub(crate) user: u64,
    pub(crate) expected: Decision,
    /// Set if the check targets a write that was acknowledged just before.
    pub(crate) probed_grant: Option<Arc<TemporaryGrant>>,
}

impl Check {
    /// Returns whether `actual` is right. Call it only after the answer has arrived.
    pub(crate) fn is_correct(&self, actual: Decision) -> bool {
        let is_revocation_sent =
            |grant: &Arc<TemporaryGrant>| grant.is_revocation_sent.load(Ordering::SeqCst);
        actual == self.expected
            || actual == Decision::Denied
                && self.probed_grant.as_ref().is_some_and(is_revocation_sent)
    }
}

/// What a system's answer to a check takes into account.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum CheckScope {
    /// The document's status, the account, and direct and group grants.
    Decision,
    /// The one key of the user's direct grant.
    DirectGrant,
}

#[derive(Debug, Default)]
struct AcknowledgedWrites {
    live_grants: VecDeque<Arc<TemporaryGrant>>,
    recent: VecDeque<Change>,
}

/// The source of one process's operations.
#[derive(Debug)]
pub(crate) struct Workload {
    dataset: Dataset,
    options: KeyOptions,
    scope: CheckScope,
    popularity: Zipf<f64>,
    hot_shard_documents: Vec<u64>,
    /// An active document with a grant to the largest group, if `hot_object_share` needs one.
    largest_group_document: Option<u64>,
    acknowledged: Mutex<AcknowledgedWrites>,
}

impl Workload {
    pub(crate) fn new(
        dataset: Dataset,
        options: KeyOptions,
        scope: CheckScope,
        shard_count: u8,
    ) -> Self {
        let compute_shard = |document: u64| {
            ObjectKey::for_document(&dataset.format_document(document)).compute_shard(shard_count)
        };
        let hot_shard = compute_shard(0);
        let hot_shard_documents = (0..dataset.document_count)
            .filter(|document| compute_shard(*document) == hot_shard)
            .take(if options.hot_shard_share > 0.0 { HOT_SHARD_DOCUMENTS_MAX } else { 0 })
            .collect();
        let search_count = if options.hot_object_share > 0.0 { dataset.document_count } else { 0 };
        let largest_group_document = (0..search_count).find(|index| {
            let document = dataset.get_document(*index);
            document.group == Some(LARGEST_GROUP) && dataset.find_removal(&document).is_none()
        });
        let popularity = Zipf::new(dataset.document_count as f64, options.zipf)
            .expect("the option parser limits the exponent");
        Self {
            dataset,
            options,
            scope,
            popularity,
            hot_shard_documents,
            largest_group_document,
            acknowledged: Mutex::default(),
        }
    }

    fn sample_document(&self, rng: &mut SmallRng) -> u64 {
        (rng.sample(self.popularity) as u64).clamp(1, self.dataset.document_count) - 1
    }

    /// Chooses a check. A probe's write is acknowledged before this returns, so before the call.
    pub(crate) fn sample_check(&self, rng: &mut SmallRng) -> Check {
        if rng.random_bool(self.options.probe_share)
            && let Some(probe) = self.sample_probe(rng)
        {
            return probe;
        }
        let is_hot = rng.random_bool(self.options.hot_document_share);
        let mut index = if is_hot { 0 } else { self.sample_document(rng) };
        let is_group_forced = rng.random_bool(self.options.group_share);
        if is_group_forced {
            index = (index + 1).next_multiple_of(GROUP_DOCUMENT_PERIOD) - 1;
        }
        let document = self.dataset.get_document(index);
        let inherited_share =
            if self.dataset.is_hierarchy() { HIERARCHY_INHERITED_SHARE } else { INHERITED_SHARE };
        let source = match document.parent {
            Some(parent) if !is_group_forced && rng.random_bool(inherited_share) => {
                self.dataset.get_document(self.sample_from_chain(parent, rng))
            }
            _ => document,
        };
        let grant_offset =
            rng.random_range(0..source.grantees.count + u64::from(source.group.is_some()));
        let user = match source.group {
            _ if rng.random_bool(DENIAL_SHARE) => rng.random_range(0..self.dataset.user_count),
            Some(group) if is_group_forced || grant_offset == source.grantees.count => {
                let members = self.dataset.get_members(choose_member_group(&source, group, rng));
                members.get_user(rng.random_range(0..members.count))
            }
            _ => source.grantees.get_user(grant_offset),
        };
        let expected = match self.scope {
            CheckScope::Decision => self.dataset.compute_decision(&document, user),
            CheckScope::DirectGrant => {
                document.find_direct_role(user).map_or(Decision::Denied, Decision::Allowed)
            }
        };
        Check { document: index, user, expected, probed_grant: None }
    }

    /// Returns `first` or one of the ancestors whose roles it inherits.
    fn sample_from_chain(&self, first: u64, rng: &mut SmallRng) -> u64 {
        let level_count = self.dataset.count_granting_levels(&self.dataset.get_document(first));
        let level = self.dataset.list_indexed_chain(first).nth(rng.random_range(0..level_count));
        level.expect("the chain has `level_count` documents").0
    }

    fn sample_probe(&self, rng: &mut SmallRng) -> Option<Check> {
        let recent_index = rng.random_range(0..RECENT_WRITE_COUNT);
        let Change { grant, role } = self.acknowledged.lock().recent.get(recent_index)?.clone();
        Some(Check {
            document: grant.document,
            user: grant.user,
            expected: role.map_or(Decision::Denied, Decision::Allowed),
            probed_grant: Some(grant),
        })
    }

    /// Chooses a write that must change the state: a new grant, or the revocation of an earlier one.
    pub(crate) fn sample_change(&self, rng: &mut SmallRng) -> Change {
        let mut acknowledged = self.acknowledged.lock();
        if acknowledged.live_grants.len() > LIVE_GRANT_COUNT
            && let Some(grant) = acknowledged.live_grants.pop_front()
        {
            grant.is_revocation_sent.store(true, Ordering::SeqCst);
            return Change { grant, role: None };
        }
        drop(acknowledged);
        if self.largest_group_document.is_some() && rng.random_bool(self.options.hot_object_share) {
            return self.sample_hot_object_change(rng);
        }
        if !self.dataset.is_hierarchy() || self.scope == CheckScope::DirectGrant {
            let document = self.sample_active_document(rng);
            return self.build_grant(document, document, rng);
        }
        let sample_special = match rng.random::<f64>() {
            ..MOVE_SHARE => Self::sample_move,
            fraction if fraction < MOVE_SHARE + MEMBERSHIP_SHARE => Self::sample_membership,
            _ => |_: &Self, _: &mut SmallRng| None,
        };
        (0..SEARCH_ATTEMPT_COUNT).find_map(|_| sample_special(self, rng)).unwrap_or_else(|| {
            let document = self.sample_active_document(rng);
            self.build_grant(document, self.sample_from_chain(document, rng), rng)
        })
    }

    /// Adds a member to the largest group, or a grant to the most popular document's top folder.
    fn sample_hot_object_change(&self, rng: &mut SmallRng) -> Change {
        if let Some(document) = self.largest_group_document.filter(|_| rng.random()) {
            let record = AccessRecord::Membership(LARGEST_GROUP);
            return Change::new(document, sample_new_index(), record, Role::Commenter);
        }
        let top_folder = self.dataset.list_indexed_chain(0).last().map_or(0, |(index, _)| index);
        self.build_grant(0, top_folder, rng)
    }

    fn sample_active_document(&self, rng: &mut SmallRng) -> u64 {
        loop {
            let index = match self.hot_shard_documents.choose(rng) {
                Some(index) if rng.random_bool(self.options.hot_shard_share) => *index,
                _ => self.sample_document(rng),
            };
            if self.dataset.find_removal(&self.dataset.get_document(index)).is_none() {
                return index;
            }
        }
    }

    /// Grants a new user a role on `target`, which is `document` or an ancestor.
    fn build_grant(&self, document: u64, target: u64, rng: &mut SmallRng) -> Change {
        let role = *Role::ALL.choose(rng).expect("there are roles");
        Change::new(document, sample_new_index(), AccessRecord::Grant(target), role)
    }

    fn sample_membership(&self, rng: &mut SmallRng) -> Option<Change> {
        let document = self.sample_active_document(rng);
        let source = self.dataset.get_document(self.sample_from_chain(document, rng));
        let record = AccessRecord::Membership(choose_member_group(&source, source.group?, rng));
        Some(Change::new(document, sample_new_index(), record, Role::Commenter))
    }

    fn sample_move(&self, rng: &mut SmallRng) -> Option<Change> {
        let mut sample_folder = || {
            let index = self.dataset.get_document(self.sample_active_document(rng)).parent?;
            Some((index, self.dataset.get_document(index)))
        };
        let ((granting_folder, granting), (denying_folder, denying)) =
            (sample_folder()?, sample_folder()?);
        let user = granting.grantees.get_user(0);
        let role = self.dataset.compute_decision(&granting, user).role()?;
        let record = AccessRecord::Move { granting_folder, denying_folder };
        (self.dataset.compute_decision(&denying, user) == Decision::Denied)
            .then(|| Change::new(sample_new_index(), user, record, role))
    }

    pub(crate) fn record_acknowledgement(&self, change: Change) {
        let mut acknowledged = self.acknowledged.lock();
        if change.role.is_some() {
            acknowledged.live_grants.push_back(Arc::clone(&change.grant));
        }
        acknowledged.recent.truncate(RECENT_WRITE_COUNT - 1);
        acknowledged.recent.push_front(change);
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    const OPTIONS: KeyOptions = KeyOptions {
        zipf: 0.9,
        hot_document_share: 0.0,
        hot_shard_share: 0.0,
        hot_object_share: 0.0,
        group_share: 0.0,
        probe_share: 0.0,
    };

    /// Returns in how many of 100 samples `predicate` holds, on average.
    fn measure_percentage(
        options: KeyOptions,
        predicate: fn(&Workload, &mut SmallRng) -> bool,
    ) -> usize {
        let workload = Workload::new(Dataset::new(1, 400_000), options, CheckScope::Decision, 64);
        let mut rng = SmallRng::seed_from_u64(1);
        (0..50_000).filter(|_| predicate(&workload, &mut rng)).count() / 500
    }

    #[test]
    fn one_check_in_five_is_a_denial() {
        let percentage = measure_percentage(OPTIONS, |workload, rng| {
            workload.sample_check(rng).expected == Decision::Denied
        });
        assert!((18..=21).contains(&percentage), "{percentage}");
    }

    #[test]
    fn options_control_the_skew() {
        for (options, expected) in [
            (OPTIONS, 45..=50),
            (KeyOptions { zipf: 0.0, ..OPTIONS }, 0..=1),
            (KeyOptions { zipf: 0.0, hot_document_share: 0.33, ..OPTIONS }, 32..=34),
        ] {
            let percentage = measure_percentage(options, |workload, rng| {
                workload.sample_check(rng).document < 1_000
            });
            assert!(expected.contains(&percentage), "{options:?}: {percentage}");
        }
    }

    #[test]
    fn group_share_routes_access_through_groups() {
        let options = KeyOptions { group_share: 1.0, ..OPTIONS };
        let percentage = measure_percentage(options, |workload, rng| {
            let check = workload.sample_check(rng);
            let document = workload.dataset.get_document(check.document);
            check.expected.role() > document.find_direct_role(check.user)
        });
        assert!((72..=80).contains(&percentage), "{percentage}");
    }

    #[test]
    fn grants_on_folders_decide_a_fifth_of_the_checks_at_a_folder_share_of_one_half() {
        let dataset = Dataset::new(1, 400_000).with_folders(0.5);
        let workload = Workload::new(dataset, OPTIONS, CheckScope::Decision, 64);
        let mut rng = SmallRng::seed_from_u64(1);
        let inherited_checks =
            (0..10_000).map(|_| workload.sample_check(&mut rng)).filter(|check| {
                check.expected.role()
                    > dataset.get_document(check.document).find_direct_role(check.user)
                    && dataset.get_document(check.document).group.is_none()
            });
        let inherited_count = inherited_checks.count();
        assert!((1_600..=2_200).contains(&inherited_count), "{inherited_count}");
    }

    #[test]
    fn hierarchy_has_mostly_inherited_checks_and_every_kind_of_write() {
        let dataset = Dataset::for_hierarchy(1, 400_000);
        let workload = Workload::new(dataset, OPTIONS, CheckScope::Decision, 64);
        let mut rng = SmallRng::seed_from_u64(1);
        let checks = (0..10_000).map(|_| workload.sample_check(&mut rng));
        let inherited_checks = checks.filter(|check| {
            let document = Document { parent: None, ..dataset.get_document(check.document) };
            check.expected.role() > dataset.compute_decision(&document, check.user).role()
        });
        let inherited_count = inherited_checks.count();
        assert!((4_800..=5_800).contains(&inherited_count), "{inherited_count}");
        let records =
            Vec::from_iter((0..10_000).map(|_| workload.sample_change(&mut rng).grant.record));
        let move_count =
            records.iter().filter(|it| matches!(it, AccessRecord::Move { .. })).count();
        let member_count =
            records.iter().filter(|it| matches!(it, AccessRecord::Membership(_))).count();
        assert!(move_count.abs_diff(1_000) < 100 && member_count.abs_diff(1_000) < 100);
    }

    #[test]
    fn top_folder_and_largest_group_take_their_share_of_writes() {
        let (dataset, mut rng) = (Dataset::for_hierarchy(1, 400_000), SmallRng::seed_from_u64(1));
        let options = KeyOptions { zipf: 0.0, hot_object_share: 0.5, ..OPTIONS };
        let workload = Workload::new(dataset, options, CheckScope::Decision, 64);
        let records =
            Vec::from_iter((0..10_000).map(|_| workload.sample_change(&mut rng).grant.record));
        let (top_folder, _) = dataset.list_indexed_chain(0).last().unwrap();
        for expected in [AccessRecord::Grant(top_folder), AccessRecord::Membership(LARGEST_GROUP)] {
            let count = records.iter().filter(|record| **record == expected).count();
            assert!((2_300..2_800).contains(&count), "{expected:?}: {count}");
        }
    }

    #[test]
    fn hot_shard_takes_its_share_of_writes() {
        let options = KeyOptions { zipf: 0.0, hot_shard_share: 0.33, ..OPTIONS };
        let percentage = measure_percentage(options, |workload, rng| {
            workload
                .hot_shard_documents
                .binary_search(&workload.sample_change(rng).grant.document)
                .is_ok()
        });
        assert!((32..=35).contains(&percentage), "{percentage}");
    }
}
