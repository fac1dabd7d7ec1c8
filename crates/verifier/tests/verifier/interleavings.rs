//! Runs checks under every interleaving of their reads with a history's writes, and compares each
//! result with that history.

use std::collections::BTreeMap;

use freshledger_protocol::Role::{Editor, Owner, Viewer};
use freshledger_protocol::{ObjectKey, Read};
use freshledger_verifier::{Check, CheckResult, MembershipCheck, ProvenRead};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::select;

use crate::history::Change::{DeleteAccount, Grant, Membership, Trash};
use crate::history::Grantee::{Anyone, Group, User};
use crate::history::{Change, HeadTimes, History, Ids, State};
use crate::ledger::build_id;

/// Which heads the client holds, apart from those of the check's own reads.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum HeadSource {
    None,
    /// All heads as of the start of the check.
    BeforeCheck,
    /// All heads after each step, as in a restore.
    AfterStep,
    /// All heads just before each read, from the client's other calls.
    BeforeRead,
}

const HEAD_SOURCES: [HeadSource; 4] =
    [HeadSource::None, HeadSource::BeforeCheck, HeadSource::AfterStep, HeadSource::BeforeRead];

/// The steps of one interleaving so far.
#[derive(Debug, Clone)]
struct Schedule {
    head_source: HeadSource,
    head_times: HeadTimes,
    /// The time of each object's newest read.
    read_times: BTreeMap<ObjectKey, usize>,
    end_time: usize,
    step_count: usize,
}

impl Schedule {
    fn new(head_source: HeadSource) -> Self {
        let head_times = [(head_source == HeadSource::BeforeCheck).then_some(0); _];
        Self { head_source, head_times, read_times: BTreeMap::new(), end_time: 0, step_count: 0 }
    }

    /// Performs the next step's `reads` at every combination of the remaining times.
    fn list_steps(&self, history: &mut History, reads: &[Read]) -> Vec<(Self, Vec<ProvenRead>)> {
        assert!(self.step_count < 20, "the check does not end: {self:?}");
        let times = Vec::from_iter(self.end_time..history.states.len());
        let run_step = |times: Vec<usize>| {
            let mut next = Self { step_count: self.step_count + 1, ..self.clone() };
            let mut results = Vec::new();
            for (read, time) in reads.iter().zip(times) {
                let is_current = self.head_source == HeadSource::BeforeRead;
                let head_times = if is_current { [Some(time); _] } else { self.head_times };
                let result = history.run_read(*read, time, head_times);
                let head_time = &mut next.head_times[result.shard().index()];
                *head_time = Some(time).max(*head_time);
                next.read_times.insert(*read.object(), time);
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
fn list_sequences<T: Copy>(values: &[T], length: usize) -> Vec<Vec<T>> {
    (0..length).fold(vec![Vec::new()], |prefixes, _| {
        let extend_prefix =
            |prefix: Vec<T>| values.iter().map(move |value| [&prefix[..], &[*value]].concat());
        prefixes.into_iter().flat_map(extend_prefix).collect()
    })
}

fn explore_check(history: &mut History, check: &Check, schedule: &Schedule) {
    for (schedule, results) in schedule.list_steps(history, check.reads()) {
        let mut check = check.clone();
        let Some(result) = check.handle_reads(&results) else {
            explore_check(history, &check, &schedule);
            continue;
        };
        for (property, is_satisfied) in [
            ("one instant", has_common_instant(history, &schedule, &result)),
            ("newest state", is_newest_decision(history, &schedule, &result)),
            ("step limit", schedule.step_count <= compute_step_limit(history)),
        ] {
            assert!(is_satisfied, "{property}: {result:?}, {schedule:?}, {:?}", history.states);
        }
    }
}

/// Returns whether an allowed role applied at some time of the check, at the reported version.
fn has_common_instant(history: &mut History, schedule: &Schedule, result: &CheckResult) -> bool {
    let Some(role) = result.decision.role() else { return true };
    (0..=schedule.end_time).any(|time| {
        history.read_document_version(time) == result.version
            && history.states[time].list_roles().contains(&role)
    })
}

/// Returns whether the decision is that of each record's newest read. A group that was not read
/// counts as joined, so a check fails if it skips one that could raise the role.
fn is_newest_decision(history: &History, schedule: &Schedule, result: &CheckResult) -> bool {
    let Ids { document, user, groups } = &history.ids;
    let get_state = |object| schedule.get_read_state(history, object);
    let newest = State {
        is_account_deleted: get_state(ObjectKey::for_account(user)).unwrap().is_account_deleted,
        is_member: [0, 1].map(|index| {
            let group = ObjectKey::for_group(&build_id(&groups[index]));
            get_state(group).is_none_or(|state| state.is_member[index])
        }),
        ..get_state(ObjectKey::for_document(&build_id(document))).unwrap().clone()
    };
    result.decision == newest.compute_decision()
}

/// Returns 2 without group grants. Otherwise 4, and 2 for each change to a membership of the user,
/// or to the grant of a group that the user is in.
fn compute_step_limit(history: &History) -> usize {
    let mut grantees = history.states.iter().flat_map(|state| state.grants.keys());
    if !grantees.any(|grantee| matches!(grantee, Group(_))) {
        return 2;
    }
    let list_group_roles = |state: &State| {
        [0, 1].map(|index| state.is_member[index].then(|| state.grants.get(&Group(index)).copied()))
    };
    let pairs = history.states.windows(2);
    4 + 2 * pairs.filter(|pair| list_group_roles(&pair[0]) != list_group_roles(&pair[1])).count()
}

fn explore_membership(history: &mut History, check: &MembershipCheck, schedule: &Schedule) {
    for (schedule, results) in schedule.list_steps(history, check.reads()) {
        let mut check = check.clone();
        let Some(is_member) = check.handle_reads(results) else {
            explore_membership(history, &check, &schedule);
            continue;
        };
        let states = &history.states[..=schedule.end_time];
        let gives_result =
            |state: &State| is_member == (state.is_member[0] && !state.is_account_deleted);
        assert!(states.iter().any(gives_result), "{is_member}, {schedule:?}, {states:?}");
        assert!(schedule.step_count <= 2, "{schedule:?}");
    }
}

fn explore_history(mut history: History) {
    let Ids { document, user, groups } = history.ids.clone();
    let membership_check = MembershipCheck::new(&build_id(&groups[0]), &user);
    let check = Check::new(&build_id(&document), user);
    for schedule in HEAD_SOURCES.map(Schedule::new) {
        explore_check(&mut history, &check, &schedule);
        explore_membership(&mut history, &membership_check, &schedule);
    }
}

#[test]
fn every_interleaving_of_three_writes_agrees_with_the_history() {
    let changes = [Grant(Anyone, Viewer), Grant(Group(0), Editor), Membership(0), DeleteAccount];
    // Every partition of the document, the account and the group into shards.
    for shards in [[0, 1, 2, 3], [0, 0, 2, 3], [0, 1, 0, 3], [0, 1, 1, 3], [0, 0, 0, 3]] {
        let ids = Ids::for_shards(shards);
        for mask in list_sequences(&[false, true], 3) {
            let initial = changes.into_iter().zip(mask).filter(|(_, is_applied)| *is_applied);
            let initial = Vec::from_iter(initial.map(|(change, _)| change));
            for writes in list_sequences(&changes, 3) {
                explore_history(History::new(ids.clone(), &initial, &writes));
            }
        }
    }
}

fn generate_change() -> impl Strategy<Value = Change> {
    let grantee = select(&[User, Anyone, Group(0), Group(0), Group(1), Group(1)][..]);
    let role = select(&[Viewer, Editor, Editor, Owner][..]);
    prop_oneof![
        3 => (grantee, role).prop_map(|(grantee, role)| Grant(grantee, role)),
        2 => (0..2_usize).prop_map(Membership),
    ]
}

proptest! {
    #[test]
    fn every_interleaving_of_random_writes_to_two_groups_agrees_with_the_history(
        shards in proptest::array::uniform4(0..4_u8),
        initial in vec(generate_change(), 0..6),
        writes in vec(
            prop_oneof![10 => generate_change(), 1 => Just(Trash), 1 => Just(DeleteAccount)],
            5,
        ),
    ) {
        explore_history(History::new(Ids::for_shards(shards), &initial, &writes));
    }
}
