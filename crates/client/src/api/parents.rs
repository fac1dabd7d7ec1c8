//! Finds the dependencies between a batch's writes to documents above and below each other, and refuses a move that would form a
//! cycle or too long a chain.
//!
//! It applies the writes in order to the parents that were read. A move then depends on the success of
//! the last move or deletion of each document on its two chains, so it is sent only if those chains are
//! as planned. A move or a deletion of a folder follows the earlier moves through it.
//!
//! A widening depends on the success of every earlier write to its document, to an ancestor and to a
//! descendant, unless both change only grants. A deletion depends on that of the moves of descendants.
//! A document whose chain cannot be read counts as a descendant of any that may have a child.
//!
//! If a batch changes an actor's own grant or block, the writes that require its role keep their order
//! with those changes, and with the moves and deletions, on their ancestors.
//!
//! No safety rule depends on the refusal. Concurrent moves can pass it, and checks then deny.

use std::collections::{BTreeSet, HashMap};

use freshledger_protocol::limits::{ANCESTORS_MAX, OLD_ANCESTORS_MAX};
use freshledger_protocol::{
    Assignment, Identifier, InputError, NewParent, ObjectStatus, WriteBody,
};
use freshledger_verifier::{ProvenRead, WriteRequest};

use super::batch_plan::{AccessOrder, BatchPlan, Dependency};
use super::chain_reads::AncestorHeaders;
use super::write_bodies::{find_deleted_document, find_guarded_move, find_move};
use crate::{DeletionPolicy, Error};

/// What a write to a document can change. Any of them can end some access: a grant may lower a role.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Effect {
    /// Only grants. Roles add up, so two such writes give nothing that neither gives alone.
    Grants,
    /// The status or a block, and no parent.
    Visibility,
    Move,
}

impl Effect {
    pub(super) fn from_body(body: &WriteBody) -> Self {
        match body.list_assignments().all(|it| matches!(it, Assignment::Entry(..))) {
            true => Self::Grants,
            false if find_guarded_move(body).is_some() => Self::Move,
            false => Self::Visibility,
        }
    }

    /// Lists the effects of the earlier writes that a widening with this effect depends on.
    fn list_conflicts(self) -> &'static [Self] {
        match self {
            Self::Grants => &[Self::Visibility, Self::Move],
            _ => &[Self::Grants, Self::Visibility, Self::Move],
        }
    }
}

/// A document whose header was requested. Others refer to it by its index.
struct Document<'h> {
    id: &'h Identifier,
    header: &'h Result<ProvenRead, Error>,
    /// What follows it in a chain, after the writes so far.
    link: Link<'h>,
    order: AccessOrder,
    actor_roles: AccessOrder,
    /// The writes to it, by their [`Effect`].
    own_writes: [Vec<usize>; 3],
    /// The writes to documents that were below it before the write, by their [`Effect`].
    descendant_writes: [Vec<usize>; 3],
    /// The number of the last chain that has had it.
    chain_number: usize,
}

#[derive(Clone, Copy)]
enum Link<'h> {
    Parent(usize),
    TopLevel,
    Deleted,
    /// The document's read has failed.
    Unknown(&'h Error),
    /// Its parent is beyond the limit of ancestors, and was not read.
    Unread,
}

/// Some documents, nearest first, and the link of the last. That is a parent in a cycle or at the limit.
struct Chain<'h> {
    documents: Vec<usize>,
    end: Link<'h>,
    /// Whether it may lack an ancestor.
    is_partial: bool,
}

/// What the moves of a call may do.
#[derive(Clone, Copy)]
pub(super) struct MoveRules {
    pub(super) deletion_policy: DeletionPolicy,
    pub(super) has_exact_ids: bool,
    /// Whether the format version is below 5, where a check follows fewer ancestors.
    pub(super) has_old_limit: bool,
}

pub(super) struct MoveOrder<'h> {
    rules: MoveRules,
    documents: Vec<Document<'h>>,
    indexes: HashMap<&'h Identifier, usize>,
    /// The moves that may leave any folder, and the deletions whose failure would permit one.
    unlocated_moves: Vec<usize>,
    /// Their document, if all have the same.
    unlocated_document: Option<usize>,
    /// The writes whose chain has a failed read or whose id is stray, by their [`Effect`].
    unread_writes: [Vec<usize>; 3],
    /// All writes, by their [`Effect`].
    all_writes: [Vec<usize>; 3],
    childless_documents: &'h BTreeSet<Identifier>,
    chain_count: usize,
    /// The documents that it has visited since a caller has reset this.
    pub(super) step_count: usize,
}

impl<'h> MoveOrder<'h> {
    /// `headers` must have each moved document and each new parent.
    pub(super) fn new(
        headers: &'h AncestorHeaders,
        childless_documents: &'h BTreeSet<Identifier>,
        rules: MoveRules,
    ) -> Self {
        let indexes = HashMap::from_iter(headers.keys().zip(0..));
        let documents = headers.iter().map(|(id, header)| Document {
            id,
            header,
            link: match header.as_ref().map(|it| (it.status(), it.parent())) {
                Ok((_, Some(parent))) => {
                    indexes.get(&parent.document).map_or(Link::Unread, |it| Link::Parent(*it))
                }
                Ok((ObjectStatus::Deleted, None)) => Link::Deleted,
                Ok((_, None)) => Link::TopLevel,
                Err(error) => Link::Unknown(error),
            },
            order: AccessOrder::default(),
            actor_roles: AccessOrder::default(),
            own_writes: Default::default(),
            descendant_writes: Default::default(),
            chain_number: 0,
        });
        Self {
            rules,
            documents: documents.collect(),
            indexes,
            unlocated_moves: Vec::new(),
            unlocated_document: None,
            unread_writes: Default::default(),
            all_writes: Default::default(),
            childless_documents,
            chain_count: 0,
            step_count: 0,
        }
    }

    /// Adds the dependencies of `request`, which has `index`, after those of all earlier writes. A move
    /// also gets its hints, or an error. One that `is_refused` already changes no chain.
    pub(super) fn plan_write(
        &mut self,
        plan: &mut BatchPlan,
        index: usize,
        request: &mut WriteRequest,
        is_refused: bool,
    ) -> Result<(), Error> {
        if let Some(id) = find_deleted_document(request.body()) {
            self.plan_deletion(plan, index, id, is_refused);
            return Ok(());
        }
        let Some((id, parent)) = find_move(request.body()) else {
            self.plan_without_move(plan, index, request.body());
            return Ok(());
        };
        let (document, parent) = (self.indexes[id], parent.map(|it| self.indexes[it]));
        let (old_chain, new_chain) = (self.list_chain(Some(document)), self.list_chain(parent));
        let result = self.validate_move(document, &old_chain, &new_chain);
        for &ancestor in old_chain.documents[1..].iter().chain(&new_chain.documents) {
            self.documents[ancestor].order.add_reader(plan, index, Dependency::Success);
        }
        let [is_deleted, is_parent_deleted] =
            [&old_chain, &new_chain].map(|chain| matches!(chain.end, Link::Deleted));
        let policy = self.rules.deletion_policy;
        // The guard refuses to revive it, and no later write can harm it.
        if is_deleted && policy != DeletionPolicy::Override {
            self.documents[document].order.add_reader(plan, index, Dependency::Success);
            // If the batch's own deletion fails, the document is live, in a chain that the plan lacks.
            let root = old_chain.documents[old_chain.documents.len() - 1];
            if let Some(deletion) = self.documents[root].order.last_writer {
                self.unlocated_document = None;
                self.unlocated_moves.push(deletion);
            }
            return result;
        }
        self.documents[document].order.add_writer(plan, index, Dependency::Success);
        self.plan_widening(plan, index, Effect::Move, &old_chain, &new_chain.documents);
        if !self.only_repeats_link(document, parent, request.body()) {
            self.record_effect(index, Effect::Move, &old_chain);
        }
        if old_chain.is_partial || self.is_stray(document) {
            let is_only = self.unlocated_moves.is_empty() || self.is_unlocated(document);
            self.unlocated_document = is_only.then_some(document);
            self.unlocated_moves.push(index);
        }
        let is_final = is_parent_deleted && policy == DeletionPolicy::RefuseAll;
        if result.is_ok() && !is_refused && !is_final {
            self.documents[document].link = parent.map_or(Link::TopLevel, Link::Parent);
        }
        if let Some(parent) = request.find_new_parent_mut() {
            let chain = new_chain.documents.iter().map(|it| self.documents[*it].id);
            parent.ancestor_hints = NewParent::build_hints(chain, |id| {
                self.documents[self.indexes[id]].header.iter().flat_map(|it| it.list_groups())
            });
        }
        result
    }

    /// Orders `request`, which has `index`, by the roles that it requires, and by those that it changes
    /// if it `names_actor`. It must precede [`Self::plan_write`].
    pub(super) fn plan_roles(
        &mut self,
        plan: &mut BatchPlan,
        index: usize,
        request: &WriteRequest,
        names_actor: bool,
    ) {
        let document = request.body().find_document().and_then(|id| self.indexes.get(id));
        let Some(&document) = document else { return };
        if request.get_required_role().is_some() {
            for ancestor in self.list_chain(Some(document)).documents.into_iter().skip(1) {
                let Document { order, actor_roles, .. } = &mut self.documents[ancestor];
                order.add_reader(plan, index, Dependency::Order);
                actor_roles.add_reader(plan, index, Dependency::Order);
            }
        }
        if names_actor {
            self.documents[document].actor_roles.add_writer(plan, index, Dependency::Order);
        }
    }

    /// Takes a write to `id` that depends on no chain, and may have been sent. If it `is_deletion`, no
    /// move precedes it.
    pub(super) fn record_write(
        &mut self,
        index: usize,
        id: &Identifier,
        effect: Effect,
        is_deletion: bool,
    ) {
        let Some(&document) = self.indexes.get(id) else { return };
        let chain = self.list_chain(Some(document));
        self.record_effect(index, effect, &chain);
        if is_deletion {
            self.documents[document].order.last_writer = Some(index);
            self.documents[document].link = Link::Deleted;
        }
    }

    /// Plans `body`, which is neither a move nor a deletion.
    fn plan_without_move(&mut self, plan: &mut BatchPlan, index: usize, body: &WriteBody) {
        let Some(&document) = body.find_document().and_then(|id| self.indexes.get(id)) else {
            return;
        };
        let (effect, chain) = (Effect::from_body(body), self.list_chain(Some(document)));
        if !body.is_only_narrowing() {
            self.plan_widening(plan, index, effect, &chain, &chain.documents[1..]);
        }
        // The failure of an unblock or an untrash leaves less access, so no later write needs it.
        let lifts_denial = |it: &Assignment| {
            matches!(it, Assignment::Block(_, false) | Assignment::Status(ObjectStatus::Active))
        };
        let others = || body.list_assignments().filter(|it| !lifts_denial(it));
        if others().any(|it| !matches!(it, Assignment::Entry(..))) {
            self.record_effect(index, effect, &chain);
        } else if others().next().is_some() {
            self.record_effect(index, Effect::Grants, &chain);
        }
    }

    /// `chain` is that of the write at `index` before it, and `ancestors` are its document's after it.
    fn plan_widening(
        &mut self,
        plan: &mut BatchPlan,
        index: usize,
        effect: Effect,
        chain: &Chain,
        ancestors: &[usize],
    ) {
        let document = chain.documents[0];
        let may_have_child = !self.childless_documents.contains(self.documents[document].id);
        for &conflict in effect.list_conflicts() {
            // Otherwise any grant in a stopped cell would withhold the move of every folder.
            let affects_descendant = conflict != Effect::Grants
                || effect == Effect::Visibility
                || self.may_deny(&chain.documents[1..]);
            if may_have_child && affects_descendant {
                plan.require_all(&mut self.unread_writes[conflict as usize], index);
            }
            if effect != Effect::Move && matches!(chain.end, Link::Unknown(_)) {
                plan.require_all(&mut self.all_writes[conflict as usize], index);
            }
            let Document { own_writes, descendant_writes, .. } = &mut self.documents[document];
            plan.require_all(&mut descendant_writes[conflict as usize], index);
            plan.require_all(&mut own_writes[conflict as usize], index);
            for &ancestor in ancestors {
                plan.require_all(
                    &mut self.documents[ancestor].own_writes[conflict as usize],
                    index,
                );
            }
        }
    }

    /// Returns whether one of `ancestors` may be in the trash or have a block, which overrides the grants
    /// below it.
    fn may_deny(&self, ancestors: &[usize]) -> bool {
        ancestors.iter().map(|it| &self.documents[*it]).any(
            |Document { header, own_writes, .. }| {
                !own_writes[Effect::Visibility as usize].is_empty()
                    || header.iter().any(|it| {
                        it.status() != ObjectStatus::Active
                            || it.header().is_some_and(|header| header.has_blocks())
                    })
            },
        )
    }

    /// `chain` begins with the document of the write at `index`, and is from before that write.
    fn record_effect(&mut self, index: usize, effect: Effect, chain: &Chain) {
        self.all_writes[effect as usize].push(index);
        if matches!(chain.end, Link::Unknown(_)) || self.is_stray(chain.documents[0]) {
            self.unread_writes[effect as usize].push(index);
        }
        self.documents[chain.documents[0]].own_writes[effect as usize].push(index);
        for &ancestor in &chain.documents[1..] {
            self.documents[ancestor].descendant_writes[effect as usize].push(index);
        }
    }

    fn plan_deletion(
        &mut self,
        plan: &mut BatchPlan,
        index: usize,
        id: &Identifier,
        is_refused: bool,
    ) {
        let document = self.indexes.get(id).copied();
        if !document.is_some_and(|it| self.is_unlocated(it)) {
            plan.require_all(&mut self.unlocated_moves, index);
        }
        let Some(document) = document else { return };
        // It has the same subtree wherever its own move has left it.
        let Document { order, descendant_writes, .. } = &mut self.documents[document];
        order.add_writer(plan, index, Dependency::Order);
        plan.require_all(&mut descendant_writes[Effect::Move as usize], index);
        let chain = self.list_chain(Some(document));
        self.record_effect(index, Effect::Visibility, &chain);
        if !is_refused {
            self.documents[document].link = Link::Deleted;
        }
    }

    /// Returns whether `body` only gives `document` the `parent` that it has, so that its failure leaves
    /// no more access than its success.
    fn only_repeats_link(&self, document: usize, parent: Option<usize>, body: &WriteBody) -> bool {
        matches!(self.documents[document].link, Link::Parent(it) if Some(it) == parent)
            && body.list_assignments().all(|it| matches!(it, Assignment::Parent(_, false)))
            && !self.is_stray(document)
    }

    /// A mistyped id has none of the ancestors of the document that it resembles.
    fn is_stray(&self, document: usize) -> bool {
        !self.rules.has_exact_ids && self.documents[document].id.remove_stray_characters().is_some()
    }

    fn is_unlocated(&self, document: usize) -> bool {
        self.unlocated_document == Some(document)
    }

    /// Lists `first` and up to [`ANCESTORS_MAX`] ancestors, each once, and gives them a new chain number.
    fn list_chain(&mut self, first: Option<usize>) -> Chain<'h> {
        self.chain_count += 1;
        let (mut documents, mut end) = (Vec::new(), first.map_or(Link::TopLevel, Link::Parent));
        while let Link::Parent(index) = end
            && self.documents[index].chain_number != self.chain_count
            && documents.len() <= ANCESTORS_MAX
        {
            self.documents[index].chain_number = self.chain_count;
            documents.push(index);
            end = self.documents[index].link;
        }
        self.step_count += documents.len();
        let is_partial = match end {
            Link::Parent(index) => self.documents[index].chain_number != self.chain_count,
            Link::Unknown(_) | Link::Unread => true,
            Link::TopLevel | Link::Deleted => false,
        };
        Chain { documents, end, is_partial }
    }

    fn validate_move(
        &self,
        document: usize,
        old_chain: &Chain,
        new_chain: &Chain,
    ) -> Result<(), Error> {
        let ancestor_count = new_chain.documents.len();
        let defect = match (old_chain.end, new_chain.end) {
            _ if new_chain.documents.contains(&document) => "form a cycle".to_owned(),
            (_, Link::Parent(_)) if !new_chain.is_partial => {
                "put it below an existing cycle of parents".to_owned()
            }
            _ if ancestor_count > ANCESTORS_MAX => {
                format!("exceed the limit of {ANCESTORS_MAX} ancestors")
            }
            (_, Link::Unknown(error)) => return Err(error.clone()),
            // The guard needs that chain too.
            (Link::Unknown(error), _) if self.rules.deletion_policy != DeletionPolicy::Override => {
                return Err(error.clone());
            }
            _ if self.rules.has_old_limit && ancestor_count > OLD_ANCESTORS_MAX => format!(
                "exceed the limit of {OLD_ANCESTORS_MAX} ancestors, which `cluster upgrade` raises to {ANCESTORS_MAX}"
            ),
            _ => return Ok(()),
        };
        let [document, parent] =
            [document, new_chain.documents[0]].map(|it| self.documents[it].id.as_str());
        let reason =
            format!("nothing was written: moving {document:?} into {parent:?} would {defect}");
        Err(InputError::new("parent", reason).into())
    }
}
