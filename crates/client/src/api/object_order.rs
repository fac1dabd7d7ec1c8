//! Finds the dependencies between a batch's writes to one object. That needs no read.
//!
//! - Two writes to one record keep their order: a reissued grant could undo a later revocation.
//! - A deletion and a write with `if_version` keep their order with every write to their object.
//! - A write with a required role keeps its order with those that can change that role.

use std::collections::{HashMap, HashSet};
use std::mem::{Discriminant, discriminant};

use freshledger_protocol::{Assignment, Identifier, ObjectStatus, Principal, WriteBody};
use freshledger_verifier::WriteRequest;

use super::batch_plan::{AccessOrder, BatchPlan, Dependency};

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Object<'r> {
    Document(&'r Identifier),
    Group(&'r Identifier),
    Account(&'r Principal),
}

/// The kind of an assignment, and any principal that it names.
type Record<'r> = (Discriminant<Assignment<'r>>, Option<&'r Principal>);

/// The writes to one object so far.
#[derive(Default)]
struct ObjectWrites<'r> {
    version: AccessOrder,
    actor_roles: AccessOrder,
    last_writers: HashMap<Record<'r>, usize>,
}

pub(super) struct ObjectOrder<'r> {
    requests: &'r [WriteRequest],
    actors: HashSet<&'r Principal>,
    /// The index of each object's first write. Most have no other, and so need no [`ObjectWrites`].
    first_indexes: HashMap<Object<'r>, usize>,
    repeated_objects: HashMap<usize, ObjectWrites<'r>>,
}

impl<'r> ObjectOrder<'r> {
    pub(super) fn new(requests: &'r [WriteRequest]) -> Self {
        Self {
            requests,
            actors: list_actors(requests),
            first_indexes: HashMap::with_capacity(requests.len()),
            repeated_objects: HashMap::new(),
        }
    }

    /// Adds the dependencies of the write at `index`, after those of all earlier writes.
    pub(super) fn plan_write(&mut self, plan: &mut BatchPlan, index: usize) {
        let Some(object) = find_object(self.requests[index].body()) else { return };
        let first_index = *self.first_indexes.entry(object).or_insert(index);
        if first_index != index {
            let writes = self.repeated_objects.entry(first_index).or_insert_with(|| {
                let mut writes = ObjectWrites::default();
                writes.add_write(plan, first_index, &self.requests[first_index], &self.actors);
                writes
            });
            writes.add_write(plan, index, &self.requests[index], &self.actors);
        }
    }
}

impl<'r> ObjectWrites<'r> {
    fn add_write(
        &mut self,
        plan: &mut BatchPlan,
        index: usize,
        request: &'r WriteRequest,
        actors: &HashSet<&Principal>,
    ) {
        let body = request.body();
        match request.has_if_version() || is_deletion(body) {
            true => self.version.add_writer(plan, index, Dependency::Success),
            false => self.version.add_reader(plan, index, Dependency::Success),
        }
        for assignment in body.list_assignments() {
            let (principal, kind) = match assignment {
                Assignment::Entry(principal, _) | Assignment::Block(principal, _) => {
                    (Some(principal), Dependency::Success)
                }
                Assignment::Status(ObjectStatus::Active) => (None, Dependency::Success),
                // A deletion supersedes any status, and `parents` decides which moves a failure withholds.
                Assignment::Status(_) | Assignment::Parent(..) => (None, Dependency::Order),
            };
            let writer = self.last_writers.insert((discriminant(&assignment), principal), index);
            writer.filter(|it| *it != index).inspect(|it| plan.add_dependency(*it, index, kind));
        }
        if actors.is_empty() || body.find_document().is_none() {
            return;
        }
        if body.list_assignments().any(|it| may_change_role(it, actors)) {
            self.actor_roles.add_writer(plan, index, Dependency::Order);
        } else if request.get_required_role().is_some() {
            self.actor_roles.add_reader(plan, index, Dependency::Order);
        }
    }
}

/// Lists the actors whose roles `requests` require.
pub(super) fn list_actors<'r>(
    requests: impl IntoIterator<Item = &'r WriteRequest>,
) -> HashSet<&'r Principal> {
    requests.into_iter().filter_map(|it| Some(it.get_required_role()?.0)).collect()
}

/// Returns whether `body` changes a document's grant or block of one of `actors`.
pub(super) fn names_actor(body: &WriteBody, actors: &HashSet<&Principal>) -> bool {
    let is_named = |assignment| match assignment {
        Assignment::Entry(principal, _) | Assignment::Block(principal, _) => {
            actors.contains(principal)
        }
        _ => false,
    };
    !actors.is_empty() && body.find_document().is_some() && body.list_assignments().any(is_named)
}

/// Returns whether `body` deletes a document or an account.
pub(super) fn is_deletion(body: &WriteBody) -> bool {
    body.list_assignments().any(|it| matches!(it, Assignment::Status(ObjectStatus::Deleted)))
}

fn may_change_role(assignment: Assignment, actors: &HashSet<&Principal>) -> bool {
    match assignment {
        Assignment::Entry(Principal::Group(_) | Principal::Anyone, _) => true,
        Assignment::Entry(principal, _) | Assignment::Block(principal, _) => {
            actors.contains(principal)
        }
        Assignment::Status(_) | Assignment::Parent(..) => true,
    }
}

/// The other writes have only one possible effect, so their order does not matter.
fn find_object(body: &WriteBody) -> Option<Object<'_>> {
    match body {
        WriteBody::Document { document, .. } => Some(Object::Document(document)),
        WriteBody::Group { group, .. } => Some(Object::Group(group)),
        WriteBody::ResumeAccount(account) => Some(Object::Account(account)),
        _ => body.find_disabled_account().map(Object::Account),
    }
}
