//! Runs checks under every interleaving of their reads with a history's writes, and compares each
//! result with that history.

use std::collections::BTreeMap;

use freshledger_planner::PlannedCheck;
use freshledger_protocol::Role::{Editor, Owner, Viewer};
use freshledger_protocol::{EntryPosition, ObjectKey, Read};
use freshledger_verifier::{CheckResult, ProvenRead};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::select;

use crate::history::Change::{DeleteAccount, Grant, Membership, Trash};
use crate::history::Grantee::{Anyone, Group, User};
use crate::history::{Change, HeadTimes, History, Ids, State};
use crate::ledger::{HandleReads, build_id};

/// Which heads the client holds, apart from those of the check's own reads.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum HeadSource {
    None,
    /// All heads as of the start of the check, from a head store.
    Saved,
    /// The same heads, from the client's earlier calls.
    BeforeCheck,
    /// All heads after each step, as in a restore.
    AfterStep,
    /// All heads just before each read, from the client's other calls.
    BeforeRead,
}

const HEAD_SOURCES: [HeadSource; 5] = [
    HeadSource::None,
    HeadSource::Saved,
    HeadSource::BeforeCheck,
    HeadSource::AfterStep,
    HeadSource::BeforeRead,
];

/// The steps of one interleaving so far.
#[derive(Debug, Clone)]
pub(crate) struct Schedule {
    head_source: HeadSource,
    head_times: HeadTimes,
    /// The time of each object's newest read.
    read_times: BTreeMap<ObjectKey, usize>,
    pub(crate) end_time: usize,
    pub(crate) step_count: usize,
    pub(crate) is_restore: bool,
}

impl Schedule {
    pub(crate) fn new(head_source: HeadSource) -> Self {
        let has_heads = matches!(head_source, HeadSource::Saved | HeadSource::BeforeCheck);
        let head_times = [has_heads.then_some(0); _];
        let read_times = BTreeMap::new();
        Self { head_source, head_times, read_times, end_time: 0, step_count: 0, is_restore: false }
    }

    /// Performs the next step's `reads` at every combination of the remaining times.
    pub(crate) fn list_steps(
        &self,
        history: &mut History,
        reads: &[Read],
    ) -> Vec<(Self, Vec<ProvenRead>)> {
        assert!(self.step_count < 20, "the check does not end: {self:?}");
        let times = Vec::from_iter(self.end_time..history.states.len());
        let run_step = |times: Vec<usize>| {
            let mut next = Self { step_count: self.step_count + 1, ..self.clone() };
            let mut results = Vec::new();
            for (read, time) in reads.iter().zip(times) {
                let is_current = self.head_source == HeadSource::BeforeRead;
                let head_times = if is_current { [Some(time); _] } else { self.head_times };
                let is_running = is_current || self.head_source == HeadSource::BeforeCheck;
                let result = history.run_read(*read, time, head_times, is_running);
                let head_time = &mut next.head_times[result.shard().index()];
                *head_time = Some(time).max(*head_time);
                let read_time = next.read_times.entry(*read.object()).or_default();
                *read_time = time.max(*read_time);
                next.end_time = next.end_time.max(time);
                results.push(result);
            }
            if self.head_source == HeadSource::AfterStep {
                next.head_times = [Some(next.end_time); _];
            }
            (next, results)
        };
        list_sequences(&times, reads.len()).into_iter().map(run_step).collect()
    }

    /// Returns the state at the time of the newest read of `object`.
    fn get_read_state<'a>(&self, history: &'a History, object: ObjectKey) -> Option<&'a State> {
        self.read_times.get(&object).map(|time| &history.states[*time])
    }
}

/// Lists all sequences of `length` elements of `values`.
pub(crate) fn list_sequences<T: Copy>(values: &[T], length: usize) -> Vec<Vec<T>> {
    (0..length).fold(vec![Vec::new()], |prefixes, _| {
        let extend_prefix =
            |prefix: Vec<T>| values.iter().map(move |value| [&prefix[..], &[*value]].concat());
        prefixes.into_iter().flat_map(extend_prefix).collect()
    })
}

fn list_subsequences<T: Copy>(values: &[T]) -> Vec<Vec<T>> {
    let apply_mask = |mask: Vec<bool>| {
        values.iter().zip(mask).filter_map(|(value, is_kept)| is_kept.then_some(*value)).collect()
    };
    list_sequences(&[false, true], values.len()).into_iter().map(apply_mask).collect()
}

fn explore_check(history: &mut History, check: &PlannedCheck, schedule: &Schedule) {
    for (schedule, results) in schedule.list_steps(history, check.reads()) {
        let mut check = check.clone();
        let Some(result) = check.handle_reads(&results) else {
            explore_check(history, &check, &schedule);
            continue;
        };
        for (property, is_satisfied) in [
            ("one instant", has_common_instant(history, &schedule, &result)),
            ("version", is_granted_at_version(history, &schedule, &result)),
            ("newest state", is_newest_decision(history, &schedule, &result)),
            ("step limit", schedule.step_count <= compute_step_limit(history)),
        ] {
            assert!(is_satisfied, "{property}: {result:?}, {schedule:?}, {:?}", history.states);
        }
    }
}

/// Returns whether an allowed role applied at some time of the check.
fn has_common_instant(history: &History, schedule: &Schedule, result: &CheckResult) -> bool {
    let Some(role) = result.decision.role() else { return true };
    history.states[..=schedule.end_time].iter().any(|state| state.list_roles().contains(&role))
}

/// Returns whether the reported version gave an allowed role to an active account, at some time of
/// the check. Only a restore may omit the version.
fn is_granted_at_version(history: &mut History, schedule: &Schedule, result: &CheckResult) -> bool {
    let Some(role) = result.decision.role() else { return true };
    if result.version.is_none() {
        return schedule.is_restore;
    }
    (0..=schedule.end_time).any(|time| {
        let state = State { is_account_deleted: false, ..history.states[time].clone() };
        history.read_document_version(time) == result.version && state.list_roles().contains(&role)
    })
}

/// Returns whether the decision is that of each record's newest read. A group that was not read
/// counts as joined, and an account as active, so a check fails if it denies without reading them.
fn is_newest_decision(history: &History, schedule: &Schedule, result: &CheckResult) -> bool {
    let Ids { document, user, groups } = &history.ids;
    let get_state = |object| schedule.get_read_state(history, object);
    let newest = State {
        is_account_deleted: get_state(ObjectKey::for_account(user))
            .is_some_and(|state| state.is_account_deleted),
        is_member: [0, 1].map(|index| {
            let group = ObjectKey::for_group(&build_id(&groups[index]));
            get_state(group).is_none_or(|state| state.is_member[index])
        }),
        ..get_state(ObjectKey::for_document(&build_id(document))).unwrap().clone()
    };
    result.decision == newest.compute_decision()
}

/// Returns 2 without group grants. Otherwise 4, and 2 for each change to a membership of the user,
/// to the grant of a group that the user is in, or to whether that grant exceeds the base role.
fn compute_step_limit(history: &History) -> usize {
    let mut grantees = history.states.iter().flat_map(|state| state.grants.keys());
    if !grantees.any(|grantee| matches!(grantee, Group(_))) {
        return 2;
    }
    let list_group_roles = |state: &State| {
        let get_role = |grantee| state.grants.get(&grantee).copied();
        let base_role = get_role(User).max(get_role(Anyone));
        [0, 1].map(|index| {
            let role = get_role(Group(index));
            state.is_member[index].then_some((role, role > base_role))
        })
    };
    let pairs = history.states.windows(2);
    4 + 2 * pairs.filter(|pair| list_group_roles(&pair[0]) != list_group_roles(&pair[1])).count()
}

fn explore_membership(history: &mut History, check: &PlannedCheck, schedule: &Schedule) {
    for (schedule, results) in schedule.list_steps(history, check.reads()) {
        let mut check = check.clone();
        let Some(result) = check.handle_reads(&results) else {
            explore_membership(history, &check, &schedule);
            continue;
        };
        let is_member = result.decision.role().is_some();
        let states = &history.states[..=schedule.end_time];
        let gives_result =
            |state: &State| is_member == (state.is_member[0] && !state.is_account_deleted);
        assert!(states.iter().any(gives_result), "{is_member}, {schedule:?}, {states:?}");
        assert!(schedule.step_count <= 2, "{schedule:?}");
    }
}

/// Explores a restore whose first step includes follow-ups for any of the groups that have a grant.
fn explore_restore(history: &mut History) {
    let check =
        PlannedCheck::for_restore(&build_id(&history.ids.document), history.ids.user.clone());
    let schedule = Schedule { is_restore: true, ..Schedule::new(HeadSource::AfterStep) };
    let has_grant = |index: &usize| {
        history.states.iter().any(|state| state.grants.contains_key(&Group(*index)))
    };
    let indexes = Vec::from_iter((0..2).filter(has_grant));
    let position = EntryPosition::for_principal(&history.ids.user);
    for indexes in list_subsequences(&indexes) {
        let mut check = check.clone();
        for index in indexes {
            let object = ObjectKey::for_group(&build_id(&history.ids.groups[index]));
            check.add_dependent_read(Read::Entry { object, position });
        }
        explore_check(history, &check, &schedule);
    }
}

fn explore_history(mut history: History) {
    let Ids { document, user, groups } = history.ids.clone();
    let membership_check = PlannedCheck::for_membership(&build_id(&groups[0]), user.clone());
    let check = PlannedCheck::new(&build_id(&document), user);
    for schedule in HEAD_SOURCES.map(Schedule::new) {
        explore_check(&mut history, &check, &schedule);
        explore_membership(&mut history, &membership_check, &schedule);
    }
    explore_restore(&mut history);
    history.record_greetings();
    explore_check(&mut history, &check, &Schedule::new(HeadSource::AfterStep));
    explore_restore(&mut history);
}

#[test]
fn every_interleaving_of_three_writes_agrees_with_the_history() {
    let changes = [Grant(Anyone, Viewer), Grant(Group(0), Editor), Membership(0), DeleteAccount];
    // Every partition of the document, the account and the group into shards.
    for shards in [[0, 1, 2, 3], [0, 0, 2, 3], [0, 1, 0, 3], [0, 1, 1, 3], [0, 0, 0, 3]] {
        let ids = Ids::for_shards(shards);
        for initial in list_subsequences(&changes[..3]) {
            for writes in list_sequences(&changes, 3) {
                explore_history(History::new(ids.clone(), &initial, &writes, 0));
            }
        }
    }
}

#[test]
fn every_interleaving_of_untrashes_role_changes_and_the_upgrade_agrees_with_the_history() {
    let ids = Ids::for_shards([0, 1, 2, 3]);
    // `revocation` is the write to another shard that ends the user's access through `grantee`.
    for (grantee, revocation) in
        [(User, DeleteAccount), (Group(0), DeleteAccount), (Group(0), Membership(0))]
    {
        let changes = [Grant(grantee, Viewer), Trash, Grant(grantee, Editor), revocation];
        for initial in list_subsequences(&changes[..2]) {
            let initial = [&[Membership(0)], &initial[..]].concat();
            for writes in list_sequences(&changes, 3) {
                for old_write_count in 1..=initial.len() + writes.len() {
                    explore_history(History::new(ids.clone(), &initial, &writes, old_write_count));
                }
            }
        }
    }
}

#[test]
fn every_interleaving_of_a_revocation_that_passes_the_role_to_a_group_agrees_with_the_history() {
    let initial =
        [Grant(Group(0), Viewer), Membership(0), Grant(User, Editor), Grant(Group(1), Owner)];
    let writes = [Grant(User, Editor), Grant(Group(1), Viewer)];
    for old_write_count in [initial.len() + writes.len(), 0] {
        explore_history(History::new(
            Ids::for_shards([0, 1, 2, 3]),
            &initial,
            &writes,
            old_write_count,
        ));
    }
}

#[cfg(feature = "broken-variants")]
#[test]
fn broken_variants_allow_without_a_common_instant_after_an_untrash() {
    use freshledger_verifier::BrokenVariant;
    BrokenVariant::set_enabled(Some(BrokenVariant::IgnoredUntrash));
    let (initial, writes) = ([Grant(User, Viewer), Trash], [DeleteAccount, Trash]);
    let result = std::panic::catch_unwind(|| {
        explore_history(History::new(Ids::for_shards([0, 1, 2, 3]), &initial, &writes, 0));
    });
    BrokenVariant::set_enabled(None);
    assert!(result.unwrap_err().downcast::<String>().unwrap().starts_with("one instant"));
}

fn generate_change() -> impl Strategy<Value = Change> {
    let grantee = select(&[User, Anyone, Group(0), Group(0), Group(1), Group(1)][..]);
    let role = select(&[Viewer, Editor, Editor, Owner][..]);
    prop_oneof![
        3 => (grantee, role).prop_map(|(grantee, role)| Grant(grantee, role)),
        2 => (0..2_usize).prop_map(Membership),
    ]
}

fn explore_random_histories(case_count: u32) {
    proptest!(ProptestConfig::with_cases(case_count), |(
        shards in proptest::array::uniform4(0..4_u8),
        initial in vec(prop_oneof![10 => generate_change(), 1 => Just(Trash)], 0..6),
        old_write_count in prop_oneof![Just(0), 0..=10_usize],
        writes in vec(
            prop_oneof![10 => generate_change(), 1 => Just(Trash), 1 => Just(DeleteAccount)],
            5,
        ),
    )| {
        explore_history(History::new(Ids::for_shards(shards), &initial, &writes, old_write_count));
    });
}

#[test]
fn every_interleaving_of_random_writes_to_two_groups_agrees_with_the_history() {
    const CASE_COUNT: u32 = 256;
    const THREAD_COUNT: u32 = 8;
    std::thread::scope(|scope| {
        for _ in 0..THREAD_COUNT {
            scope.spawn(|| explore_random_histories(CASE_COUNT / THREAD_COUNT));
        }
    });
}
