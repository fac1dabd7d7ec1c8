//! Runs checks of a document and two folders under every interleaving of their reads with moves and
//! other writes, and compares each result with the true history.

use std::collections::BTreeMap;

use freshledger_planner::PlannedCheck;
use freshledger_protocol::{EntryPosition, ObjectKey, Read, Role};
use freshledger_verifier::{CheckResult, Decision, DenialReason, ResultSet};

use self::Change::*;
use crate::history::{History, Ids};
use crate::interleavings::{HeadSource, Schedule, list_sequences};
use crate::ledger::{HandleReads, build_id};

/// Document 0 is the checked one. Each of the three, and the account, has a shard of its own.
const DOCUMENT_COUNT: usize = 3;

/// Every change but a deletion undoes its previous occurrence.
#[derive(Debug, Clone, Copy)]
enum Change {
    Move(usize, usize),
    Grant(usize),
    Trash(usize),
    Delete(usize),
    Suspension,
    Membership,
}

#[derive(Debug, Clone, Default)]
struct State {
    parents: [Option<usize>; DOCUMENT_COUNT],
    has_grant: [bool; DOCUMENT_COUNT],
    is_trashed: [bool; DOCUMENT_COUNT],
    is_deleted: [bool; DOCUMENT_COUNT],
    is_suspended: bool,
    is_member: bool,
}

/// A decision, whether a grant applies or would, and whether the chain is a cycle.
type Verdict = (Decision, bool, bool);

fn toggle_flag(flag: &mut bool, set_text: String, clear_text: String) -> String {
    *flag = !*flag;
    if *flag { set_text } else { clear_text }
}

impl State {
    /// Returns the script of `change`. Only the last document's grant is to the group.
    fn apply_change(&mut self, change: Change, ids: &Ids, documents: &[String]) -> String {
        let (user, group) = (&ids.user, &ids.groups[0]);
        match change {
            Move(index, _) | Grant(index) | Trash(index) if self.is_deleted[index] => {
                self.apply_change(Delete(index), ids, documents)
            }
            Delete(index) => {
                (self.is_deleted[index], self.parents[index]) = (true, None);
                format!("delete {}", documents[index])
            }
            Move(child, parent) if self.parents[child].take() == Some(parent) => {
                format!("clear-parent {}", documents[child])
            }
            Move(child, parent) => {
                self.parents[child] = Some(parent);
                format!("set-parent {} {}", documents[child], documents[parent])
            }
            Grant(index) => {
                let grantee = if index == 2 { format!("group:{group}") } else { user.to_string() };
                let key = format!("{} {grantee}", documents[index]);
                toggle_flag(
                    &mut self.has_grant[index],
                    format!("grant {key} viewer"),
                    format!("revoke {key}"),
                )
            }
            Trash(index) => {
                let id = &documents[index];
                toggle_flag(
                    &mut self.is_trashed[index],
                    format!("trash {id}"),
                    format!("untrash {id}"),
                )
            }
            Suspension => toggle_flag(
                &mut self.is_suspended,
                format!("suspend {user}"),
                format!("resume {user}"),
            ),
            Membership => toggle_flag(
                &mut self.is_member,
                format!("add {group} {user}"),
                format!("remove {group} {user}"),
            ),
        }
    }

    fn compute_verdict(&self) -> Verdict {
        let chain = std::iter::successors(Some(0), |index| self.parents[*index]);
        let chain = Vec::from_iter(chain.take(DOCUMENT_COUNT + 1));
        let has_any = |flags: &[bool]| chain.iter().any(|index| flags[*index]);
        let [first, second, third] = self.has_grant;
        let has_role = !self.is_suspended && has_any(&[first, second, third && self.is_member]);
        match () {
            () if chain.len() > DOCUMENT_COUNT => (Decision::Denied, false, true),
            () if has_any(&self.is_deleted) => (Decision::Deleted, false, false),
            () if has_any(&self.is_trashed) => (Decision::Trashed, has_role, false),
            () if has_role => (Decision::Allowed(Role::Viewer), true, false),
            () => (Decision::Denied, false, false),
        }
    }
}

struct Scenario {
    history: History,
    documents: Vec<String>,
    states: Vec<State>,
    /// The parents that the client predicts in every step, whether or not they are right.
    predicted_parents: BTreeMap<ObjectKey, ObjectKey>,
}

impl Scenario {
    fn new(initial: &[Change], writes: &[Change]) -> Self {
        let documents =
            Vec::from_iter((0..3).map(|shard| Ids::for_shards([shard, 3, 3, 3]).document));
        let (ids, mut state) = (Ids::for_shards([0, 3, 3, 3]), State::default());
        let batches = [initial].into_iter().chain(writes.chunks(1)).map(|batch| {
            let scripts = batch.iter().map(|change| state.apply_change(*change, &ids, &documents));
            (Vec::from_iter(scripts).join(";"), state.clone())
        });
        let (scripts, states): (Vec<_>, _) = batches.unzip();
        let history = History::from_scripts(ids, &scripts);
        Self { history, documents, states, predicted_parents: BTreeMap::new() }
    }

    /// A client with predicted parents also predicts the group.
    fn predict_objects(&self, document: &ObjectKey) -> Vec<ObjectKey> {
        let chain = std::iter::successors(Some(document), |it| self.predicted_parents.get(it));
        let group = (!self.predicted_parents.is_empty())
            .then(|| ObjectKey::for_group(&build_id(&self.history.ids.groups[0])));
        chain.skip(1).copied().chain(group).collect()
    }

    fn explore_check(&mut self, check: &PlannedCheck, schedule: &Schedule) {
        let no_results = ResultSet::default();
        let predicted =
            check.list_predicted_reads(&no_results, |document| self.predict_objects(document));
        let reads = [check.reads(), &predicted].concat();
        for (schedule, mut results) in schedule.list_steps(&mut self.history, &reads) {
            let mut check = check.clone();
            for result in results.split_off(check.reads().len()) {
                if check.confirms_prediction(&results, &no_results, result.read()) {
                    check.add_dependent_read(*result.read());
                    results.push(result);
                }
            }
            match check.handle_reads(&results) {
                Some(result) => self.assert_result(&result, &schedule),
                None => self.explore_check(&check, &schedule),
            }
        }
    }

    /// Only the lack of a role need not hold at one instant, and only if a write intervened.
    fn assert_result(&self, result: &CheckResult, schedule: &Schedule) {
        let verdict = (
            result.decision,
            result.grant.is_some(),
            result.reason == Some(DenialReason::ParentCycle),
        );
        let states = &self.states[..=schedule.end_time];
        let is_exempt = verdict == (Decision::Denied, false, false) && states.len() > 1;
        let has_held = states.iter().any(|state| {
            let actual = state.compute_verdict();
            let is_role_omitted = schedule.is_restore && actual.0 == Decision::Trashed;
            actual == verdict
                || ((states.len() > 1 || is_role_omitted) && (actual.0, false, actual.2) == verdict)
        });
        assert!(is_exempt || has_held, "one instant: {result:?}, {schedule:?}, {states:?}");
        let step_limit = DOCUMENT_COUNT + 2 + 2 * schedule.end_time;
        assert!(schedule.step_count <= step_limit, "step limit: {schedule:?}, {states:?}");
    }

    /// Explores a client without heads, a running one with and without predicted parents, and a restore
    /// that hints lead to both folders.
    fn explore_clients(mut self) {
        let (document, user) = (build_id(&self.documents[0]), self.history.ids.user.clone());
        for head_source in [HeadSource::None, HeadSource::BeforeCheck] {
            self.explore_check(
                &PlannedCheck::new(&document, user.clone()),
                &Schedule::new(head_source),
            );
        }
        for pairs in [&[(0, 1), (1, 2)][..], &[(1, 2)]] {
            let compute_key =
                |index: usize| ObjectKey::for_document(&build_id(&self.documents[index]));
            self.predicted_parents = pairs
                .iter()
                .map(|&(child, parent)| (compute_key(child), compute_key(parent)))
                .collect();
            let schedule = Schedule::new(HeadSource::BeforeCheck);
            self.explore_check(&PlannedCheck::new(&document, user.clone()), &schedule);
        }
        self.predicted_parents.clear();
        self.history.record_greetings();
        let (position, mut check) =
            (EntryPosition::for_principal(&user), PlannedCheck::for_restore(&document, user));
        for folder in &self.documents[1..] {
            check.add_dependent_read(Read::Access {
                object: ObjectKey::for_document(&build_id(folder)),
                position,
            });
        }
        let mut schedule = Schedule::new(HeadSource::AfterStep);
        schedule.is_restore = true;
        self.explore_check(&check, &schedule);
    }
}

fn explore_writes(initial: &[Change], changes: &[Change]) {
    list_sequences(changes, 3)
        .iter()
        .for_each(|writes| Scenario::new(initial, writes).explore_clients());
}

#[test]
fn every_interleaving_of_moves_and_grants_agrees_with_the_history() {
    let changes = [Move(0, 1), Move(1, 2), Move(0, 2), Grant(1), Grant(2), Membership];
    explore_writes(&[Move(0, 1), Move(1, 2), Membership], &changes);
    explore_writes(&[Move(0, 1), Grant(2)], &changes);
}

#[test]
fn every_interleaving_of_moves_trash_and_deletions_agrees_with_the_history() {
    let changes = [Move(0, 1), Move(1, 2), Move(2, 0), Grant(0), Trash(2), Delete(2)];
    explore_writes(&[Move(0, 1), Move(1, 2), Grant(0), Trash(2)], &changes);
}

#[test]
fn every_interleaving_of_moves_and_suspensions_agrees_with_the_history() {
    let changes = [Move(0, 1), Grant(0), Grant(1), Trash(1), Suspension];
    explore_writes(&[Move(0, 1), Grant(0), Trash(1)], &changes);
    explore_writes(&[Grant(1), Grant(0), Suspension], &changes);
}

#[cfg(feature = "broken-variants")]
#[test]
fn broken_variants_decide_on_a_chain_that_never_held() {
    use freshledger_verifier::BrokenVariant::{self, *};
    let cases: [(_, &[_], _); 5] = [
        (IgnoredMove, &[Grant(1)], [Suspension, Move(0, 1)]),
        (IgnoredUntrash, &[Move(0, 1), Grant(0), Trash(1)], [Suspension, Move(0, 1)]),
        (UnvalidatedUpperChain, &[Move(0, 1), Grant(0), Trash(1)], [Grant(0), Trash(1)]),
        (UnvalidatedStatus, &[Move(0, 1)], [Move(0, 1), Delete(1)]),
        (UnvalidatedAccount, &[Grant(0), Suspension], [Grant(0), Suspension]),
    ];
    for (variant, initial, writes) in cases {
        Scenario::new(initial, &writes).explore_clients();
        BrokenVariant::set_enabled(Some(variant));
        let result = std::panic::catch_unwind(|| Scenario::new(initial, &writes).explore_clients());
        BrokenVariant::set_enabled(None);
        let message = result.expect_err(variant.name()).downcast::<String>().unwrap();
        assert!(message.starts_with("one instant"), "{variant:?}: {message}");
    }
}
