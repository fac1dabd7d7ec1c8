//! Compares checks with the [reference model](crate::reference_model), on random graphs and under random
//! interleavings of reads and writes.

use std::collections::{HashMap, HashSet};

use freshledger_planner::{PlannedCheck, list_proof_reads};
use freshledger_proof::state::{Query as StateQuery, Record, verify_proof};
use freshledger_protocol::{ObjectKey, ObjectStatus, Read, Role, ShardId, UnixTime};
use freshledger_verifier::*;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};

use crate::ledger::*;
use crate::reference_model::*;

/// One call of a client, beside a writer.
struct Run {
    rng: StdRng,
    ledger: TestLedger,
    tracker: HeadTracker,
    /// Each state since the call began.
    states: Vec<Model>,
    /// The remaining writes, last first.
    writes: Vec<String>,
    shared_results: ResultSet,
}

impl Run {
    fn new(mut rng: StdRng, initial_writes: &[String], mut writes: Vec<String>) -> Self {
        let shard_count = *[1, 4, 16].choose(&mut rng).unwrap();
        // An incomplete index lacks the reverse records of the earlier memberships.
        let (index_state, initial_script) = match rng.random_bool(0.75) {
            true => ("complete-index", initial_writes.join(";")),
            false => ("begin-index", initial_writes.join(";").replace("join", "add")),
        };
        let mut ledger = TestLedger {
            signer_clocks: [NOW_MS; _],
            is_always_timed: rng.random_bool(0.25),
            ..TestLedger::new(shard_count, "")
        };
        ledger.apply_script(index_state);
        ledger.apply_script(&initial_script);
        let (mut tracker, mut model) = (ledger.create_tracker(), Model::default());
        initial_writes.iter().for_each(|write| model.apply_write(write));
        if rng.random() {
            ledger.refresh_heads(&mut tracker).unwrap();
        }
        writes.reverse();
        Self { rng, ledger, tracker, states: vec![model], writes, shared_results: <_>::default() }
    }

    fn for_random_graph(seed: u64, write_count: usize) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let [initial_writes, writes] = [rng.random_range(5..60), write_count]
            .map(|count| Vec::from_iter((0..count).map(|_| generate_write(&mut rng))));
        Self::new(rng, &initial_writes, writes)
    }

    fn apply_some_writes(&mut self) {
        for _ in 0..*[0, 0, 1, 2, 2, 4].choose(&mut self.rng).unwrap() {
            let Some(write) = self.writes.pop() else { return };
            let mut state = self.states.last().unwrap().clone();
            state.apply_write(&write);
            self.states.push(state);
            self.ledger.apply_script(&write);
        }
    }

    /// Sends `reads` together, and answers them in a random order between writes.
    fn run_step(&mut self, reads: &[Read]) -> Vec<ProvenRead> {
        let (sending_tracker, mut results) = (self.tracker.clone(), vec![None; reads.len()]);
        let mut indexes = Vec::from_iter(0..reads.len());
        indexes.shuffle(&mut self.rng);
        for index in indexes {
            self.apply_some_writes();
            self.ledger.run_read(&mut self.tracker, reads[index]);
            results[index] = Some(self.ledger.run_read(&mut sending_tracker.clone(), reads[index]));
        }
        results.into_iter().flatten().collect()
    }

    /// Runs `check`, and leaves half of its results to later checks, however stale they become.
    fn run_check(&mut self, mut check: PlannedCheck) -> CheckResult {
        for _ in 0..30 + self.writes.len() {
            let results = self.run_step(check.reads());
            check.record_results(&results);
            for result in results.into_iter().filter(|_| self.rng.random()) {
                self.shared_results.insert_result(result);
            }
            if let Some(result) = check.plan_step(&self.shared_results) {
                return result.unwrap();
            }
        }
        panic!("the check does not end: {check:?}");
    }

    /// Evaluates `query` over unproven records as a gateway does, and then proves only its witnesses.
    fn prove_query(&mut self, query: Query) -> CheckResult {
        let (mut results, mut reads, now) =
            (HashMap::new(), query.list_first_reads(), UnixTime(NOW_MS));
        let proof_reads = loop {
            results.extend(reads.iter().map(|read| (*read, self.read_unproven(*read))));
            let (subject, find_result) =
                (&results[query.get_subject_read()], |read: &Read| results.get(read));
            let conclusion = Conclusion::new(evaluate_check(&query, now, subject, find_result));
            if conclusion.is_proven() {
                break list_proof_reads(&query, now, &conclusion, find_result);
            }
            reads = conclusion.evaluation.missing_reads;
            assert!(!reads.is_empty());
        };
        let mut driver = CheckDriver::new(query);
        driver.record_results(&self.run_step(&proof_reads));
        let CheckStep::Decided(result) = driver.decide_check(&self.shared_results) else {
            panic!("{proof_reads:?} do not decide {driver:?}");
        };
        result
    }

    /// Decodes the records of `read`, without any certificate.
    fn read_unproven(&mut self, read: Read) -> ReadResult<Unproven> {
        let shard = read.object().compute_shard(self.ledger.manifest.shard_count);
        let answer = self.ledger.prove_request(&build_read_request(shard, read), 0);
        let mut queries: Vec<StateQuery> = Vec::new();
        read.append_queries(&mut queries);
        let mut records: [Vec<Record>; 2] = Default::default();
        if !queries.is_empty() {
            let results = verify_proof(&answer.head.state_root, &queries, &answer.state_proof);
            records.iter_mut().zip(results.unwrap().iter()).for_each(|(all, it)| all.extend(it));
        }
        ReadResult::decode_unproven(read, [&records[0], &records[1]], true, Unproven).unwrap()
    }
}

/// The proof of a result that follows every leaf.
struct Unproven;

impl ReadInstant for Unproven {
    fn get_shard(&self) -> ShardId {
        SHARD
    }

    fn get_size(&self) -> u64 {
        u64::MAX
    }

    fn follows_leaf(&self, _: ShardId, _: u64) -> bool {
        true
    }
}

/// Lists the goals of a whole check, and of a decision for a low and a high role.
fn list_goals() -> [Goals; 3] {
    [Goals::ALL, Goals::for_decision(Role::Viewer), Goals::for_decision(Role::Editor)]
}

/// Asserts that `result` is the answer of `model` for `goals`, and that its path exists.
#[track_caller]
fn assert_model_result(
    model: &Model,
    (document, user): (&str, &str),
    goals: Goals,
    result: &CheckResult,
) {
    let expected = model.compute_decision(document, user);
    let is_equal = match (goals.sufficient_role, result.decision) {
        (Some(role), Decision::Allowed(actual)) => {
            role <= actual && expected.role() >= Some(actual)
        }
        (role, actual) => actual == expected.require_role(role.unwrap_or(Role::Viewer)),
    };
    let has_path = result.grant.iter().all(|grant| model.has_explained_path(document, user, grant));
    assert!(is_equal && has_path, "{document}, {user}, {goals:?}: {result:?}, {model:?}");
}

fn start_check(document: &str, user: &str) -> PlannedCheck {
    PlannedCheck::new(&build_id(document), user.parse().unwrap())
}

fn list_pairs(objects: &[&'static str]) -> Vec<(&'static str, &'static str)> {
    objects.iter().flat_map(|object| USERS.map(|user| (*object, user))).collect()
}

#[test]
fn checks_without_concurrent_writes_equal_the_model() {
    let (mut decisions, mut nested_count) = (HashSet::new(), 0);
    for seed in 0..150 {
        let mut run = Run::for_random_graph(seed, 0);
        let model = run.states[0].clone();
        for (document, user) in list_pairs(&DOCUMENTS) {
            let (result, expected) = (
                run.run_check(start_check(document, user)),
                model.compute_decision(document, user),
            );
            for goals in list_goals() {
                let check =
                    PlannedCheck::with_goals(&build_id(document), user.parse().unwrap(), goals);
                assert_model_result(&model, (document, user), goals, &run.run_check(check));
            }
            nested_count += result.grant.iter().filter(|it| it.via_groups.len() > 1).count();
            let role = model.list_roles(document, user).pop_last();
            assert_eq!(
                (result.decision, result.grant.map(|grant| grant.role)),
                (expected, role.filter(|_| expected != Decision::Deleted)),
                "seed {seed}, {document}, {user}"
            );
            decisions.insert((result.decision, result.reason.map(|reason| reason as u8)));
        }
        for (group, user) in list_pairs(&GROUPS) {
            let check = PlannedCheck::for_membership(&build_id(group), user.parse().unwrap());
            let expected = model.is_member(&format!("group:{group}"), user);
            let is_member = run.run_check(check).decision.role().is_some();
            assert_eq!(is_member, expected, "seed {seed}, {group}, {user}");
        }
    }
    // Four roles, two statuses and six reasons.
    assert_eq!(decisions.len(), 12, "{decisions:?}");
    assert!(nested_count > 0);
}

#[test]
fn group_has_the_access_of_the_groups_above_it_on_both_routes() {
    let mut nested_count = 0;
    for seed in 0..60 {
        let mut run = Run::for_random_graph(seed, 0);
        run.ledger.refresh_heads(&mut run.tracker).unwrap();
        run.ledger.is_always_timed = true;
        let model = run.states[0].clone();
        for member in GROUPS.map(|group| format!("group:{group}")) {
            for (document, goals) in
                DOCUMENTS.into_iter().flat_map(|it| list_goals().map(|goals| (it, goals)))
            {
                let object = ObjectKey::for_document(&build_id(document));
                let query = Query::for_document(object, member.parse().unwrap(), goals);
                for result in
                    [run.run_check(PlannedCheck::for_query(query.clone())), run.prove_query(query)]
                {
                    assert_model_result(&model, (document, &member), goals, &result);
                    nested_count +=
                        result.grant.iter().filter(|it| !it.via_groups.is_empty()).count();
                }
            }
            for group in GROUPS {
                let check = PlannedCheck::for_membership(&build_id(group), member.parse().unwrap());
                let expected = model.is_member(&format!("group:{group}"), &member);
                let is_member = run.run_check(check).decision.role().is_some();
                assert_eq!(is_member, expected, "seed {seed}, {group}, {member}");
            }
        }
    }
    assert!(nested_count > 10, "{nested_count}");
}

#[test]
fn evaluation_of_unproven_records_finds_reads_that_prove_the_check_in_one_step() {
    for seed in 0..100 {
        let mut run = Run::for_random_graph(seed, 0);
        run.ledger.refresh_heads(&mut run.tracker).unwrap();
        run.ledger.is_always_timed = true;
        let documents =
            list_pairs(&DOCUMENTS).into_iter().flat_map(|pair| list_goals().map(|it| (pair, it)));
        for ((document, user), goals) in documents {
            let object = ObjectKey::for_document(&build_id(document));
            let result = run.prove_query(Query::for_document(object, user.parse().unwrap(), goals));
            assert_model_result(&run.states[0], (document, user), goals, &result);
        }
        for (group, user) in list_pairs(&GROUPS) {
            let query =
                Query::for_group(ObjectKey::for_group(&build_id(group)), user.parse().unwrap());
            let expected = run.states[0].is_member(&format!("group:{group}"), user);
            assert_eq!(run.prove_query(query).decision.role().is_some(), expected, "seed {seed}");
        }
    }
}

#[test]
fn roles_and_statuses_under_concurrent_writes_held_at_one_instant() {
    for seed in 0..300 {
        let mut run = Run::for_random_graph(seed, 100);
        for (document, user) in list_pairs(&DOCUMENTS) {
            let goals = *list_goals().choose(&mut run.rng).unwrap();
            let check = PlannedCheck::with_goals(&build_id(document), user.parse().unwrap(), goals);
            let CheckResult { decision, reason, grant, .. } = run.run_check(check);
            let has_held = run.states.iter().any(|state| match decision {
                Decision::Allowed(role) => {
                    state.compute_decision(document, user).role().is_some()
                        && state.list_roles(document, user).contains(&role)
                        && state.has_explained_path(document, user, grant.as_ref().unwrap())
                }
                Decision::Trashed => state.inherits_status(document, ObjectStatus::Trashed),
                Decision::Deleted => state.inherits_status(document, ObjectStatus::Deleted),
                // Any other denial may combine the absences of different instants.
                Decision::Denied => match reason {
                    Some(DenialReason::ParentCycle) => !state.has_valid_chain(document),
                    Some(DenialReason::Blocked) => state.is_blocked(document, user),
                    _ => true,
                },
            });
            assert!(has_held, "seed {seed}, {document}, {user}: {decision:?}");
        }
    }
}

#[test]
fn path_that_holds_throughout_allows_beside_concurrent_writes() {
    let path = [
        "restrict d f",
        "set-parent f top",
        "grant d group:a editor",
        "join a group:b",
        "join b group:c",
        "join c user:w",
    ];
    for seed in 0..200 {
        let mut rng = StdRng::seed_from_u64(seed);
        // The writes change other records of the path's objects, and add cycles and further paths.
        let writes = Vec::from_iter((0..60).map(|_| {
            let [first, second] =
                [(); 2].map(|()| *["a", "b", "c", "x", "y"].choose(&mut rng).unwrap());
            let document = *["d", "f", "top"].choose(&mut rng).unwrap();
            let is_fixed =
                first == second || path.contains(&&*format!("join {first} group:{second}"));
            match rng.random_range(0..8) {
                0..=2 if !is_fixed => format!("join {first} group:{second}"),
                3 | 4 if !is_fixed => format!("remove {first} group:{second}"),
                5 => format!("{} x user:w", ["join", "remove"].choose(&mut rng).unwrap()),
                6 => {
                    format!("{} {document} user:v", ["block", "unblock"].choose(&mut rng).unwrap())
                }
                _ => format!(
                    "grant {document} group:y {}",
                    ["viewer", "editor"].choose(&mut rng).unwrap()
                ),
            }
        }));
        let mut run = Run::new(rng, &path.map(String::from), writes);
        for goals in list_goals() {
            let check = PlannedCheck::with_goals(&build_id("d"), "user:w".parse().unwrap(), goals);
            assert!(
                run.run_check(check).decision.role()
                    >= Some(goals.sufficient_role.unwrap_or(Role::Editor)),
                "seed {seed}"
            );
        }
    }
}

/// The writes that create and remove each edge of the only path from `d0` to `user:u`.
const EDGES: [[&str; 2]; 14] = [
    ["set-parent d0 d1", "clear-parent d0"],
    ["set-parent d1 d2", "clear-parent d1"],
    ["grant d2 group:g0 editor", "revoke d2 group:g0"],
    ["join g0 group:g1", "remove g0 group:g1"],
    ["join g1 group:g2", "remove g1 group:g2"],
    ["join g2 user:u", "remove g2 user:u"],
    ["unblock d0 user:u", "block d0 user:u"],
    ["unblock d3 user:u", "block d3 user:u"],
    ["set-parent d0 d1", "restrict d0 d1"],
    ["set-parent d1 d2", "restrict d1 d2"],
    ["resume user:u", "suspend user:u"],
    ["untrash d0", "trash d0"],
    ["untrash d2", "trash d2"],
    ["untrash d3", "trash d3"],
];

/// Removes another edge before it restores the missing one. Returns whether a check allows.
fn allows_broken_path(seed: u64) -> bool {
    let mut rng = StdRng::seed_from_u64(seed);
    let mut missing_index = rng.random_range(0..EDGES.len());
    let creations = EDGES.iter().map(|[creation, _]| *creation).chain(["set-parent d2 d3"]);
    let initial_writes =
        Vec::from_iter(creations.chain([EDGES[missing_index][1]]).map(String::from));
    let mut writes = Vec::new();
    for _ in 0..24 {
        let is_other = |index: &usize| EDGES[*index][0] != EDGES[missing_index][0];
        let next_index =
            *Vec::from_iter((0..EDGES.len()).filter(is_other)).choose(&mut rng).unwrap();
        writes.extend([EDGES[next_index][1], EDGES[missing_index][0]].map(String::from));
        missing_index = next_index;
    }
    let mut run = Run::new(rng, &initial_writes, writes);
    let decisions = list_goals().map(|goals| {
        run.run_check(PlannedCheck::with_goals(&build_id("d0"), "user:u".parse().unwrap(), goals))
            .decision
    });
    assert!(run.states.iter().all(|it| it.compute_decision("d0", "user:u").role().is_none()));
    decisions.iter().any(|decision| decision.role().is_some())
}

const BROKEN_PATH_SEEDS: std::ops::Range<u64> = 0..1_000;

#[test]
fn path_whose_edges_never_exist_all_at_once_does_not_allow() {
    for seed in BROKEN_PATH_SEEDS {
        assert!(!allows_broken_path(seed), "seed {seed}");
    }
}

#[cfg(feature = "broken-variants")]
#[test]
fn broken_variants_allow_by_a_path_whose_edges_never_exist_all_at_once() {
    use BrokenVariant::*;
    for variant in [
        UnvalidatedAccount,
        IgnoredResumption,
        IgnoredUntrash,
        IgnoredMove,
        UnvalidatedUpperChain,
        UnvalidatedLowerChain,
        IgnoredEdgeStart,
        IgnoredUnblockStart,
        IgnoredRestriction,
        AllowFromReverse,
    ] {
        BrokenVariant::set_enabled(Some(variant));
        let is_detected = BROKEN_PATH_SEEDS.into_iter().any(allows_broken_path);
        BrokenVariant::set_enabled(None);
        assert!(is_detected, "{variant:?}");
    }
}
