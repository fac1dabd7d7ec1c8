//! Random batches against a model that applies their writes one at a time.

use std::collections::{BTreeMap, BTreeSet};

use freshledger_client::{Error, Receipt, Unavailable, WriteRequest};
use freshledger_protocol::{
    DocumentChange, EntryPosition, GroupChange, IndexWrite, ObjectKey, ObjectStatus, Principal,
    Read, Rejection, Role, ShardId, WriteBody,
};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use crate::final_deletions::run_writes;
use crate::harness::{Harness, TIMEOUT_MS};
use crate::ledger::{build_id, build_user};

const DOCUMENT_COUNT: usize = 8;
const GROUP_COUNT: usize = 4;
const SEED_COUNT: u64 = 150;
/// The only shard of the second cell.
const REMOTE_SHARD: ShardId = ShardId(2);

/// Documents and groups are named by their indexes.
#[derive(Debug, Clone, Copy, PartialEq)]
enum Change {
    Move(usize, Option<usize>),
    /// Moves a document, which then inherits no role. A later move keeps that.
    Restrict(usize, usize),
    Delete(usize),
    SetTrash(usize, bool),
    /// Grants or revokes one user's role.
    SetGrant(usize, bool),
    /// Adds the second group to the first, or removes it.
    SetSubgroup(usize, usize, bool),
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Condition {
    None,
    CurrentVersion,
    WrongVersion,
    /// The caller gives the write an error.
    Withheld,
}

type Item = (Change, Condition);

impl Change {
    fn generate(generator: &mut SmallRng) -> Self {
        let [document, parent] = [(); 2].map(|()| generator.random_range(0..DOCUMENT_COUNT));
        let [group, subgroup] = [(); 2].map(|()| generator.random_range(0..GROUP_COUNT));
        match generator.random_range(0..12) {
            0..4 => Self::Move(document, Some(parent)),
            4 => Self::Move(document, None),
            5 => Self::Delete(document),
            6..9 => Self::SetGrant(document, generator.random()),
            _ => Self::SetSubgroup(group, subgroup, generator.random_bool(0.6)),
        }
    }

    /// Generates a change of a document, of any kind that decides the user's access.
    fn generate_access_change(generator: &mut SmallRng) -> Self {
        let [document, parent] = [(); 2].map(|()| generator.random_range(0..DOCUMENT_COUNT));
        match generator.random_range(0..14) {
            0..6 => Self::Move(document, Some(parent)),
            6 => Self::Move(document, None),
            7 => Self::Restrict(document, parent),
            8 => Self::Delete(document),
            9 => Self::SetTrash(document, generator.random()),
            _ => Self::SetGrant(document, generator.random_bool(0.4)),
        }
    }

    fn to_body(self) -> WriteBody {
        let (document, change) = match self {
            Self::Move(id, parent) => (id, DocumentChange::for_parent(parent.map(build_id))),
            Self::Restrict(id, parent) => {
                (id, DocumentChange::for_move(Some(build_id(parent)), true))
            }
            Self::Delete(id) => (id, DocumentChange::Delete),
            Self::SetTrash(id, true) => (id, DocumentChange::Trash),
            Self::SetTrash(id, false) => (id, DocumentChange::Untrash),
            Self::SetGrant(id, true) => (id, DocumentChange::Grant(build_user(0), Role::Viewer)),
            Self::SetGrant(id, false) => (id, DocumentChange::Revoke(build_user(0))),
            Self::SetSubgroup(group, subgroup, is_added) => {
                let build_change = if is_added { GroupChange::Add } else { GroupChange::Remove };
                let changes = vec![build_change(Principal::Group(build_id(subgroup)))];
                return WriteBody::Group { group: build_id(group), changes };
            }
        };
        WriteBody::Document { document: build_id(document), changes: vec![change] }
    }

    fn compute_object(self) -> ObjectKey {
        self.to_body().compute_object_key()
    }

    fn is_revocation(self) -> bool {
        matches!(
            self,
            Self::SetGrant(_, false) | Self::SetSubgroup(_, _, false) | Self::SetTrash(_, true)
        )
    }
}

#[derive(Debug, Clone, Default, PartialEq)]
struct Model {
    parents: BTreeMap<usize, usize>,
    deleted: BTreeSet<usize>,
    trashed: BTreeSet<usize>,
    restricted: BTreeSet<usize>,
    granted: BTreeSet<usize>,
    subgroups: BTreeSet<(usize, usize)>,
}

impl Model {
    fn list_chain(&self, first: Option<usize>) -> Vec<usize> {
        std::iter::successors(first, |id| self.parents.get(id).copied()).collect()
    }

    fn contains_group(&self, group: usize, other: usize) -> bool {
        let mut edges = self.subgroups.iter().filter(|(parent, _)| *parent == group);
        group == other || edges.any(|(_, subgroup)| self.contains_group(*subgroup, other))
    }

    fn is_valid(&self, change: Change) -> bool {
        match change {
            Change::Move(id, parent) => {
                let (old_chain, new_chain) = (self.list_chain(Some(id)), self.list_chain(parent));
                !new_chain.contains(&id)
                    && !old_chain.iter().chain(&new_chain).any(|it| self.deleted.contains(it))
            }
            Change::Restrict(id, parent) => self.is_valid(Change::Move(id, Some(parent))),
            Change::Delete(id) | Change::SetGrant(id, _) | Change::SetTrash(id, _) => {
                !self.deleted.contains(&id)
            }
            Change::SetSubgroup(group, subgroup, is_added) => {
                !is_added || !self.contains_group(subgroup, group)
            }
        }
    }

    fn apply_change(&mut self, change: Change) {
        match change {
            Change::Move(id, Some(parent)) => _ = self.parents.insert(id, parent),
            Change::Move(id, None) => _ = self.parents.remove(&id),
            Change::Delete(id) => {
                self.deleted.insert(id);
                self.parents.remove(&id);
                self.granted.remove(&id);
                self.trashed.remove(&id);
                self.restricted.remove(&id);
            }
            Change::Restrict(id, parent) => {
                self.parents.insert(id, parent);
                self.restricted.insert(id);
            }
            Change::SetTrash(id, true) => _ = self.trashed.insert(id),
            Change::SetTrash(id, false) => _ = self.trashed.remove(&id),
            Change::SetGrant(id, true) => _ = self.granted.insert(id),
            Change::SetGrant(id, false) => _ = self.granted.remove(&id),
            Change::SetSubgroup(group, other, true) => _ = self.subgroups.insert((group, other)),
            Change::SetSubgroup(group, other, false) => _ = self.subgroups.remove(&(group, other)),
        }
    }

    fn is_deleted(&self, id: usize) -> bool {
        self.list_chain(Some(id)).iter().any(|it| self.deleted.contains(it))
    }

    /// Lists the documents that the user may read.
    fn list_allowed(&self) -> impl Iterator<Item = usize> {
        (0..DOCUMENT_COUNT).filter(|id| {
            let chain = self.list_chain(Some(*id));
            let decides = |it: &&usize| self.granted.contains(it) || self.restricted.contains(it);
            chain.iter().find(decides).is_some_and(|it| self.granted.contains(it))
                && !chain.iter().any(|it| self.trashed.contains(it) || self.deleted.contains(it))
        })
    }
}

/// The environment of a batch.
#[derive(Clone, Copy, Default)]
struct Faults {
    has_failing_items: bool,
    has_stopped_cell: bool,
    has_other_writers: bool,
    /// Whether its changes come from [`Change::generate_access_change`].
    has_access_changes: bool,
}

struct Scenario {
    harness: Harness,
    generator: SmallRng,
    faults: Faults,
}

impl Scenario {
    fn generate_change(&mut self) -> Change {
        match self.faults.has_access_changes {
            true => Change::generate_access_change(&mut self.generator),
            false => Change::generate(&mut self.generator),
        }
    }

    /// Answers the requests of `call` in random order, and runs `interfere` before each.
    fn run_call<T: 'static>(
        &mut self,
        is_cell_stopped: bool,
        mut interfere: impl FnMut(&mut Harness, &mut SmallRng),
        call: impl AsyncFnOnce(freshledger_client::Client) -> T + 'static,
    ) -> T {
        let Self { harness, generator, .. } = self;
        let result = harness.start_call(call);
        for _ in 0..=TIMEOUT_MS / 25 {
            while !harness.requests.is_empty() {
                let index = generator.random_range(0..harness.requests.len());
                let request = harness.requests.remove(index).unwrap();
                let mut shards = request.list_shard_requests().iter().map(|it| it.shard);
                if !(is_cell_stopped && shards.any(|shard| shard == REMOTE_SHARD)) {
                    interfere(harness, generator);
                    harness.send_answer(&request);
                }
            }
            if let Some(output) = result.take() {
                return output;
            }
            harness.advance_ms(25);
        }
        panic!("the call has outlasted its timeout");
    }

    /// Uses a new client, because the last one may still wait for the stopped cell.
    fn read_ledger(&mut self, reads: Vec<Read>) -> Vec<freshledger_client::ProvenRead> {
        let mut reader = Harness::new(0);
        std::mem::swap(&mut reader.ledger, &mut self.harness.ledger);
        let results = reader.start_call(async move |client| client.read_many(&reads).await);
        reader.answer_requests();
        std::mem::swap(&mut reader.ledger, &mut self.harness.ledger);
        results.take().unwrap().into_iter().map(Result::unwrap).collect()
    }

    fn read_model(&mut self) -> Model {
        let build_read = |object, principal| Read::Entry {
            object,
            position: EntryPosition::for_principal(&principal),
        };
        let pairs = (0..GROUP_COUNT).flat_map(|it| (0..GROUP_COUNT).map(move |other| (it, other)));
        let documents = (0..DOCUMENT_COUNT).map(|id| ObjectKey::for_document(&build_id(id)));
        let reads = documents.map(|object| build_read(object, build_user(0))).chain(
            pairs.clone().map(|(group, other)| {
                let object = ObjectKey::for_group(&build_id(group));
                build_read(object, Principal::Group(build_id(other)))
            }),
        );
        let (mut model, results) = (Model::default(), self.read_ledger(reads.collect()));
        for (id, read) in results[..DOCUMENT_COUNT].iter().enumerate() {
            let is_parent =
                |it: &usize| read.parent().is_some_and(|parent| parent.document == build_id(*it));
            model.parents.extend((0..DOCUMENT_COUNT).find(is_parent).map(|parent| (id, parent)));
            model.deleted.extend((read.status() == ObjectStatus::Deleted).then_some(id));
            model.trashed.extend((read.status() == ObjectStatus::Trashed).then_some(id));
            model.restricted.extend(read.header().filter(|it| it.is_restricted()).map(|_| id));
            model.granted.extend(read.entries().first().map(|_| id));
        }
        let edges = pairs.zip(&results[DOCUMENT_COUNT..]);
        model.subgroups.extend(edges.filter(|(_, it)| !it.entries().is_empty()).map(|it| it.0));
        model
    }

    fn write_first_state(&mut self) -> Model {
        let mut model = Model::default();
        for _ in 0..24 {
            let change = self.generate_change();
            if model.is_valid(change) && !matches!(change, Change::Delete(_)) {
                model.apply_change(change);
                let call = async move |client: freshledger_client::Client| {
                    client.write(change.to_body()).await
                };
                match change {
                    // Only the client writes the reverse record of a subgroup.
                    Change::SetSubgroup(..) => _ = self.run_call(false, |_, _| {}, call).unwrap(),
                    // It also writes that of a child, and keeps a restriction.
                    Change::Move(..) | Change::Restrict(..) => {
                        run_writes(&mut self.harness, vec![change.to_body()]).remove(0).unwrap();
                    }
                    _ => self.harness.ledger.write(change.to_body()),
                }
            }
        }
        model
    }

    fn generate_items(&mut self, mut model: Model) -> Vec<Item> {
        let (mut items, mut objects) = (Vec::new(), BTreeSet::new());
        while items.len() < 12 {
            let change = self.generate_change();
            let may_fail = self.faults.has_failing_items && self.generator.random_bool(0.25);
            if !model.is_valid(change) && !may_fail {
                continue;
            }
            let condition = match self.generator.random_range(0..3) {
                0 if may_fail => Condition::WrongVersion,
                1 if may_fail => Condition::Withheld,
                0 | 1 if !objects.contains(&change.compute_object()) => Condition::CurrentVersion,
                _ => Condition::None,
            };
            if model.is_valid(change) {
                model.apply_change(change);
            }
            objects.insert(change.compute_object());
            items.push((change, condition));
        }
        items
    }

    fn run_batch(&mut self, items: &[Item]) -> Vec<Result<Receipt, Error>> {
        let reads = items.iter().map(|it| Read::Header { object: it.0.compute_object() });
        let headers = self.read_ledger(reads.collect());
        let (mut requests, mut errors) = (Vec::new(), BTreeMap::new());
        for (index, (&(change, condition), header)) in items.iter().zip(headers).enumerate() {
            let request = WriteRequest::from(change.to_body());
            requests.push(match condition {
                Condition::CurrentVersion => request.if_version(header.version()),
                Condition::WrongVersion => request.if_version(Some(1 << 40)),
                Condition::None | Condition::Withheld => request,
            });
            if condition == Condition::Withheld {
                errors.insert(index, Unavailable::CallerLeft.into());
            }
        }
        let (faults, mut write_count) = (self.faults, 0);
        // Each makes a write stale or rejects it for a departure, so that later ones could overtake it.
        let interfere = |harness: &mut Harness, generator: &mut SmallRng| {
            if !faults.has_other_writers || write_count == 12 || generator.random_bool(0.6) {
                return;
            }
            write_count += 1;
            let document = build_id(generator.random_range(0..DOCUMENT_COUNT));
            let object = ObjectKey::for_document(&document);
            let is_conditional =
                |it: &Item| it.0.compute_object() == object && it.1 == Condition::CurrentVersion;
            if items.iter().any(is_conditional) || generator.random() {
                let documents = vec![build_id(1_000)];
                let depart = IndexWrite::Depart { ancestor: document, parent: None, documents };
                return harness.ledger.write(depart.into());
            }
            let grant = DocumentChange::Grant(build_user(1), Role::Viewer);
            for change in [grant, DocumentChange::Revoke(build_user(1))] {
                let (document, changes) = (document.clone(), vec![change]);
                harness.ledger.write(WriteBody::Document { document, changes });
            }
        };
        let call = async move |client: freshledger_client::Client| {
            client.write_many_except(requests, errors).await
        };
        self.run_call(faults.has_stopped_cell, interfere, call)
    }
}

/// Returns the index of the write whose failure has withheld the one with `error`.
fn find_cause(error: &Error) -> Option<usize> {
    match error {
        Error::Unavailable(
            Unavailable::EarlierMoveFailed(index) | Unavailable::EarlierWriteFailed(index),
        ) => Some(*index),
        _ => error.to_string().split_once("write at index ")?.1.split_once(',')?.0.parse().ok(),
    }
}

/// Applies the writes that have succeeded to `model`, and returns the first violation.
fn check_results(
    model: &mut Model,
    items: &[Item],
    results: &[Result<Receipt, Error>],
    faults: Faults,
) -> Result<(), (usize, &'static str)> {
    // Each document whose move has failed, with the folders that it was to leave.
    let (mut stranded, mut failed_conditions) = (Vec::new(), BTreeSet::new());
    for (index, (&(change, condition), result)) in items.iter().zip(results).enumerate() {
        let require = |holds: bool, violation| holds.then_some(()).ok_or((index, violation));
        let is_valid = model.is_valid(change)
            && matches!(condition, Condition::None | Condition::CurrentVersion);
        let object = change.compute_object();
        let is_first_write = items[..index].iter().all(|it| it.0.compute_object() != object);
        let Err(error) = result else {
            let is_repeated = matches!(change, Change::Delete(id) if model.deleted.contains(&id));
            require(is_valid || is_repeated, "an invalid write has succeeded")?;
            let may_follow = change.is_revocation() || !failed_conditions.contains(&object);
            require(may_follow, "it follows a failed condition on its object")?;
            if let Change::Delete(folder) | Change::Move(folder, _) = change {
                let is_kept = |(id, folders): &(usize, Vec<usize>)| {
                    folders.contains(&folder) && model.list_chain(Some(*id)).contains(&folder)
                };
                // A move whose chain cannot be read withholds every deletion, but only the moves on its
                // known part.
                let is_exempt = faults.has_stopped_cell && matches!(change, Change::Move(..));
                require(is_exempt || !stranded.iter().any(is_kept), "it has kept a document")?;
            }
            if condition == Condition::CurrentVersion || matches!(change, Change::Delete(_)) {
                failed_conditions.remove(&object);
            }
            model.apply_change(change);
            continue;
        };
        let is_outage = matches!(error, Error::Unavailable(_) | Error::OutcomeUnknown(_));
        match find_cause(error) {
            Some(cause) => {
                require(cause < index && results[cause].is_err(), "no failure withholds it")?;
                require(!change.is_revocation(), "a revocation is withheld")?;
            }
            None if is_outage && faults.has_stopped_cell && condition != Condition::Withheld => {
                let is_plain = matches!(change, Change::SetGrant(..)) && is_first_write;
                let is_local = object.compute_shard(3) != REMOTE_SHARD;
                require(!(is_plain && is_local), "it does not need the stopped cell")?;
            }
            None => require(!is_valid, "a valid write has failed")?,
        }
        if *error == Error::Rejected(Rejection::VersionMismatch) {
            failed_conditions.insert(object);
        }
        if let Change::Move(id, parent) = change
            && !model.is_deleted(id)
        {
            let new_chain = model.list_chain(parent);
            let folders = model.list_chain(model.parents.get(&id).copied()).into_iter();
            let has_cause = find_cause(error).is_some();
            // The chains of a withheld move are not those that its caller has meant.
            let folders = folders.filter(|it| !has_cause && !new_chain.contains(it));
            stranded.push((id, folders.collect()));
        }
    }
    Ok(())
}

/// Compares `last_model` with the states that `model` takes if no condition fails. A batch is not atomic,
/// so it may stop in any of them.
fn check_failure_effects(
    mut model: Model,
    items: &[Item],
    results: &[Result<Receipt, Error>],
    last_model: &Model,
) -> Result<(), (usize, &'static str)> {
    let mut permitted = BTreeSet::from_iter(model.list_allowed());
    for (&(change, _), result) in items.iter().zip(results) {
        if model.is_valid(change) {
            model.apply_change(change);
            permitted.extend(model.list_allowed());
        } else if result.is_ok() && matches!(change, Change::Move(..) | Change::Restrict(..)) {
            // Only a failure has made this move valid, so the batch has no intended result.
            return Ok(());
        }
    }
    let lost = (0..DOCUMENT_COUNT).find(|id| last_model.is_deleted(*id) && !model.is_deleted(*id));
    let exposed = last_model.list_allowed().find(|id| !permitted.contains(id));
    let violation = lost.map(|id| (id, "a failure has deleted this document"));
    violation.or(exposed.map(|id| (id, "a failure has exposed this document"))).map_or(Ok(()), Err)
}

/// Returns the counts of applied and of withheld writes.
fn run_seeds(faults: Faults) -> [usize; 2] {
    let mut counts = [0; 2];
    let seed_count = if faults.has_access_changes { 4 * SEED_COUNT } else { SEED_COUNT };
    for seed in 0..seed_count {
        let generator = SmallRng::seed_from_u64(seed);
        let mut scenario = Scenario { harness: Harness::new(seed), generator, faults };
        let first_model = scenario.write_first_state();
        let items = scenario.generate_items(first_model.clone());
        let (results, mut model) = (scenario.run_batch(&items), first_model.clone());
        let describe = || {
            let lines = items.iter().zip(&results).enumerate().map(|(index, (item, result))| {
                format!("\n{index}: {item:?} {:?}", result.as_ref().err())
            });
            format!("seed {seed}, {first_model:?}{}", String::from_iter(lines))
        };
        assert_eq!(check_results(&mut model, &items, &results, faults), Ok(()), "{}", describe());
        assert_eq!(scenario.read_model(), model, "{}", describe());
        let effects = check_failure_effects(first_model.clone(), &items, &results, &model);
        assert_eq!(effects, Ok(()), "{}", describe());
        counts[0] += results.iter().flatten().count();
        counts[1] += results.iter().filter_map(|it| find_cause(it.as_ref().err()?)).count();
    }
    counts
}

#[test]
fn valid_batch_applies_completely() {
    assert_eq!(run_seeds(Faults::default()), [12 * SEED_COUNT as usize, 0]);
}

#[test]
fn valid_batch_applies_completely_beside_other_writers() {
    let faults = Faults { has_other_writers: true, ..Faults::default() };
    assert_eq!(run_seeds(faults), [12 * SEED_COUNT as usize, 0]);
}

#[test]
fn failed_write_withholds_the_deletions_and_widenings_that_depend_on_it() {
    let faults = Faults { has_failing_items: true, has_other_writers: true, ..Faults::default() };
    let counts = run_seeds(faults);
    assert!(counts[0] > 800 && counts[1] > 100, "{counts:?}");
}

#[test]
fn stopped_cell_withholds_the_deletions_and_widenings_that_depend_on_it() {
    let faults = Faults { has_failing_items: true, has_stopped_cell: true, ..Faults::default() };
    let counts = run_seeds(faults);
    assert!(counts[0] > 300 && counts[1] > 100, "{counts:?}");
}

#[test]
fn failed_write_deletes_and_exposes_no_document() {
    let faults = Faults { has_failing_items: true, has_access_changes: true, ..Faults::default() };
    let counts = run_seeds(faults);
    assert!(counts[0] > 2_400 && counts[1] > 400, "{counts:?}");
}

#[test]
fn stopped_cell_deletes_and_exposes_no_document() {
    let faults = Faults {
        has_failing_items: true,
        has_stopped_cell: true,
        has_access_changes: true,
        ..Faults::default()
    };
    let counts = run_seeds(faults);
    assert!(counts[0] > 800 && counts[1] > 400, "{counts:?}");
}

#[test]
fn valid_batch_of_access_changes_applies_completely() {
    let faults = Faults { has_access_changes: true, ..Faults::default() };
    assert_eq!(run_seeds(faults), [48 * SEED_COUNT as usize, 0]);
}

/// Random batches seldom have one failure, moves that build on it, and then a deletion.
#[test]
fn no_deletion_after_a_rejected_move_and_another_loses_a_document() {
    let mut first_model = Model::default();
    let first_moves = [(1, 0), (2, 0), (3, 1)].map(|(id, parent)| Change::Move(id, Some(parent)));
    first_moves.into_iter().for_each(|change| first_model.apply_change(change));
    let parents = || (0..4).map(Some).chain([None]);
    let moves = (1..4).flat_map(|id| parents().map(move |parent| Change::Move(id, parent)));
    for (first, second) in moves.clone().flat_map(|it| moves.clone().map(move |other| (it, other)))
    {
        for folder in 0..3 {
            let (generator, faults) = (SmallRng::seed_from_u64(0), Faults::default());
            let mut scenario = Scenario { harness: Harness::new(0), generator, faults };
            first_moves.iter().for_each(|change| scenario.harness.ledger.write(change.to_body()));
            let items = [
                (first, Condition::WrongVersion),
                (second, Condition::None),
                (Change::Delete(folder), Condition::None),
            ];
            let (results, last_model) = (scenario.run_batch(&items), scenario.read_model());
            let effects = check_failure_effects(first_model.clone(), &items, &results, &last_model);
            assert_eq!(effects, Ok(()), "{items:?} {results:?}");
        }
    }
}
