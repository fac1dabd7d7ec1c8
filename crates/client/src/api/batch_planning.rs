//! Reads the hierarchies that a batch changes, and adds their dependencies to its plan.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering;

use freshledger_protocol::limits::OLD_ANCESTORS_MAX;
use freshledger_protocol::{Identifier, ShardId, UnixTime, WriteBody};
use freshledger_verifier::WriteRequest;
use futures_util::future::{join, join_all, select_ok};
use itertools::Itertools;

use super::chain_reads::{ChainReader, KnownChains};
use super::group_reads::{Direction, Graph};
use super::object_order::{ObjectOrder, list_actors, names_actor};
use super::parents::{Effect, MoveOrder, MoveRules};
use super::subgroups::{SubgroupOrder, list_subgroup_changes};
use super::write_batches::{Batch, Event};
use super::write_bodies::{find_deleted_document, find_guarded_move};
use super::write_pipeline::WritePipeline;
use crate::{DeletionPolicy, Error};

/// A write to a document that has a part in the plan of the chains.
enum ChainWrite {
    /// It depends on the chains.
    Held { is_actor_named: bool },
    /// It depends on no read, and so may be sent during them. Later writes may depend on it.
    Unheld { document: Identifier, effect: Effect, is_deletion: bool },
}

/// The writes of a batch whose order depends on the chains of their documents.
#[derive(Default)]
pub(super) struct MoveWrites {
    /// With their indexes, in ascending order.
    items: Vec<(usize, ChainWrite)>,
    /// Whether they include the writes that require a role, and those that change one.
    orders_roles: bool,
    has_old_limit: bool,
    /// The widened documents that have no child. They are read only if a chain cannot be.
    childless_documents: BTreeSet<Identifier>,
}

/// The changes of subgroups in a batch, and the edges around them.
pub(super) struct SubgroupWrites {
    bodies: Vec<(usize, WriteBody)>,
    /// The first addition. The writes before it depend on no read, and so have no hold.
    first_held_index: usize,
    /// The time at which the expiries of `bodies` are compared.
    now: UnixTime,
    up: Graph,
    down: Graph,
}

impl<'a> Batch<'a> {
    /// Adds the dependencies that need no read, and begins the reads for the others.
    pub(super) async fn begin_plan(&mut self, requests: Vec<WriteRequest>) {
        let mut order = ObjectOrder::new(&requests);
        for (index, request) in requests.iter().enumerate() {
            order.plan_write(&mut self.plan, index);
            self.pacer.count_item(request.body().list_assignments().count()).await;
        }
        drop(order);
        self.requests = requests.into_iter().map(Some).collect();
        if !self.pipeline.client.has_prepared_moves {
            self.begin_chain_reads().await;
        }
        self.begin_graph_reads().await;
        (0..self.requests.len()).for_each(|index| self.plan.release_hold(index));
    }

    /// Returns the pipeline for the reads of a plan. An unavailable cell must leave time for the writes
    /// that do not need it. A single write needs all of its reads, unless it overrides deletions.
    fn build_reader(&self) -> WritePipeline<'a> {
        let pipeline = self.pipeline;
        let is_override = pipeline.client.get_deletion_policy() == DeletionPolicy::Override;
        match self.requests.len() == 1 && !is_override {
            true => pipeline,
            false => pipeline.with_context(pipeline.halve_timeout()),
        }
    }

    async fn begin_chain_reads(&mut self) {
        let (mut writes, mut documents) = (MoveWrites::default(), Vec::new());
        let requests = || self.requests.iter().flatten();
        let actors = list_actors(requests());
        writes.orders_roles = requests().any(|it| names_actor(it.body(), &actors))
            && !requests().filter_map(|it| it.body().find_document()).all_equal();
        // The indexes of the last widening, and of the last that changes more than grants.
        let (mut last_widening, mut last_other_widening) = (0, 0);
        for (index, body) in requests().map(WriteRequest::body).enumerate() {
            if body.find_document().is_some() && !body.is_only_narrowing() {
                last_widening = index;
                if Effect::from_body(body) != Effect::Grants {
                    last_other_widening = index;
                }
            }
            self.pacer.count_item(body.list_assignments().count()).await;
        }
        let (mut has_write, mut has_other_effect, mut holds_deletions) = (false, false, false);
        let (mut shards, mut widened_documents) = (BTreeSet::new(), BTreeSet::new());
        for (index, request) in requests().enumerate() {
            let body = request.body();
            self.pacer.count_item(body.list_assignments().count()).await;
            let Some(id) = body.find_document() else { continue };
            let (effect, is_deletion) =
                (Effect::from_body(body), find_deleted_document(body).is_some());
            let (follows_conflict, precedes_conflict) = match effect {
                Effect::Grants => (has_other_effect, index < last_other_widening),
                _ => (has_write, index < last_widening),
            };
            (has_write, has_other_effect) = (true, has_other_effect || effect != Effect::Grants);
            let is_actor_named = writes.orders_roles && names_actor(body, &actors);
            let uses_role = writes.orders_roles && request.get_required_role().is_some();
            let is_ordered = effect == Effect::Move || is_actor_named || uses_role;
            holds_deletions |= is_ordered;
            let is_dependent_widening = follows_conflict && !body.is_only_narrowing();
            widened_documents.extend(is_dependent_widening.then(|| id.clone()));
            let is_dependent = is_ordered || is_dependent_widening;
            if is_dependent || precedes_conflict {
                let parent = find_guarded_move(body).and_then(|(_, parent)| parent);
                documents.extend(parent.into_iter().chain([id]).cloned());
            }
            if is_dependent || is_deletion && holds_deletions {
                self.plan.add_hold(index);
                shards.insert(self.shards[index]);
                writes.items.push((index, ChainWrite::Held { is_actor_named }));
            } else if is_deletion || precedes_conflict {
                let document = id.clone();
                writes.items.push((index, ChainWrite::Unheld { document, effect, is_deletion }));
            }
        }
        if documents.is_empty() {
            return;
        }
        let (pipeline, context) = (self.pipeline, self.build_reader().context);
        self.tasks.push(Box::pin(async move {
            let started_at = context.runtime.get_time();
            let mut reader = ChainReader::new(context).with_ancestor_limit();
            let headers = reader.read_chains(documents).await;
            writes.has_old_limit = headers.len() > OLD_ANCESTORS_MAX
                && pipeline.with_context(pipeline.halve_timeout()).lacks_index(shards).await;
            if headers.values().any(Result::is_err) {
                widened_documents.retain(|id| headers[id].is_ok());
                let reader = pipeline.with_context(pipeline.halve_timeout());
                writes.childless_documents = reader.find_childless(widened_documents).await;
            }
            Event::ChainsRead(writes, KnownChains { headers, started_at })
        }));
    }

    async fn begin_graph_reads(&mut self) {
        let (mut parents, mut subgroups) = (BTreeSet::new(), BTreeSet::new());
        let (mut bodies, mut first_held_index) = (Vec::new(), None);
        let now = self.pipeline.context.runtime.get_unix_time();
        for (index, request) in self.requests.iter().flatten().enumerate() {
            let changes = Vec::from_iter(list_subgroup_changes(request.body(), now));
            self.pacer.count_item(changes.len()).await;
            for &(parent, subgroup, _) in changes.iter().filter(|(.., is_added)| *is_added) {
                first_held_index.get_or_insert(index);
                parents.insert(parent.clone());
                subgroups.insert(subgroup.clone());
            }
            if !changes.is_empty() {
                bodies.push((index, request.body().clone()));
                first_held_index.inspect(|_| self.plan.add_hold(index));
            }
        }
        let Some(first_held_index) = first_held_index else { return };
        let shards = BTreeSet::from_iter(bodies.iter().map(|(index, _)| self.shards[*index]));
        let (reader, context) = (self.build_reader(), self.pipeline.context);
        let has_other_writes = self.requests.len() > 1;
        self.tasks.push(Box::pin(async move {
            // A node of release 0.3.0 cannot decode these reads. The preparation refuses the writes.
            let (up, down) = match reader.lacks_index(shards).await {
                true => Default::default(),
                false => {
                    let up = context.read_graph(parents, Direction::Up, has_other_writes);
                    join(up, context.read_graph(subgroups, Direction::Down, has_other_writes)).await
                }
            };
            Event::GraphsRead(Box::new(SubgroupWrites { bodies, first_held_index, now, up, down }))
        }));
    }

    pub(super) async fn plan_moves(&mut self, writes: MoveWrites, chains: &KnownChains) {
        let rules = MoveRules {
            deletion_policy: self.pipeline.client.get_deletion_policy(),
            has_exact_ids: self.pipeline.has_exact_ids,
            has_old_limit: writes.has_old_limit,
        };
        let mut order = MoveOrder::new(&chains.headers, &writes.childless_documents, rules);
        for (index, write) in writes.items {
            match write {
                ChainWrite::Unheld { document, effect, is_deletion } => {
                    if self.pacer.check_deadline().is_ok() {
                        order.record_write(index, &document, effect, is_deletion);
                    }
                }
                ChainWrite::Held { is_actor_named } => {
                    let request = self.requests[index].as_mut().expect("a held write is unsent");
                    let result = self.pacer.check_deadline().and_then(|()| {
                        if writes.orders_roles {
                            order.plan_roles(&mut self.plan, index, request, is_actor_named);
                        }
                        let is_refused = self.results[index].is_some();
                        order.plan_write(&mut self.plan, index, request, is_refused)
                    });
                    self.release_write(index, result);
                }
            }
            self.pacer.count_item(std::mem::take(&mut order.step_count)).await;
        }
    }

    pub(super) async fn plan_subgroups(&mut self, writes: &SubgroupWrites) {
        let mut order = SubgroupOrder::default();
        order.add_errors(&writes.up, Direction::Up);
        order.add_errors(&writes.down, Direction::Down);
        let up = writes.up.edges.iter().map(|(subgroup, parent)| (parent, subgroup));
        for (parent, subgroup) in up.chain(writes.down.edges.iter().map(|it| (&it.0, &it.1))) {
            if self.pacer.check_deadline().is_ok() {
                order.add_edge(parent, subgroup);
            }
            self.pacer.count_item(std::mem::take(&mut order.step_count)).await;
        }
        for (index, body) in &writes.bodies {
            let is_held = *index >= writes.first_held_index;
            let is_refused = is_held && self.results[*index].is_some();
            let result = self.pacer.check_deadline().and_then(|()| {
                order.plan_write(&mut self.plan, (*index, body), writes.now, is_refused)
            });
            if is_held {
                self.release_write(*index, result);
            }
            self.pacer.count_item(std::mem::take(&mut order.step_count)).await;
        }
    }

    fn release_write(&mut self, index: usize, result: Result<(), Error>) {
        self.refusals.extend(result.err().map(|error| (index, error)));
        self.plan.release_hold(index);
    }
}

impl WritePipeline<'_> {
    /// Returns those of `documents` that the index proves to have no child.
    async fn find_childless(self, documents: BTreeSet<Identifier>) -> BTreeSet<Identifier> {
        let results = join_all(documents.iter().map(|id| self.needs_barrier(id))).await;
        let has_index = self.context.state.has_index.load(Ordering::Relaxed);
        let pairs = documents.into_iter().zip(results);
        pairs.filter(|(_, result)| has_index && *result == Ok(false)).map(|(id, _)| id).collect()
    }

    /// Returns whether the first cell that answers for one of `shards` is below format version 5.
    async fn lacks_index(self, shards: BTreeSet<ShardId>) -> bool {
        let get_cell_index = |shard| self.context.state.get_cell_index(shard);
        let shards = BTreeMap::from_iter(shards.into_iter().map(|it| (get_cell_index(it), it)));
        let proofs = shards.into_values().map(|shard| Box::pin(self.prove_index(shard)));
        select_ok(proofs).await.is_ok_and(|(proof, _)| !proof.has_index)
    }
}
