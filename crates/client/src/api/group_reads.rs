//! Reads the groups above and below some groups.

use std::collections::{BTreeMap, BTreeSet};

use freshledger_protocol::limits::{CHECK_PAGE_MAX, GROUP_LEVELS_MAX};
use freshledger_protocol::{EntryPosition, Identifier, ObjectKey, Principal, Read, UnixTime};
use freshledger_verifier::ProvenRead;

use super::pacer::Pacer;
use crate::Error;
use crate::call::CallContext;

/// The groups in one direction that a call reads beyond those of its writes.
const NEIGHBOR_COUNT_MAX: usize = 65_536;

#[derive(Clone, Copy)]
pub(super) enum Direction {
    Up,
    Down,
}

/// What was read in one direction.
#[derive(Default)]
pub(super) struct Graph {
    /// Each group with each of its neighbors.
    pub(super) edges: Vec<(Identifier, Identifier)>,
    /// The error of each group whose edges are unknown.
    pub(super) errors: BTreeMap<Identifier, Error>,
    /// Whether other writes need a part of the timeout.
    has_other_writes: bool,
    /// The error of each cell, by index, that a read has waited for in vain. No later one does.
    cell_errors: BTreeMap<usize, Error>,
}

impl CallContext<'_> {
    /// Reads the unexpired edges from `groups` in `direction`, level by level.
    pub(super) async fn read_graph(
        self,
        groups: BTreeSet<Identifier>,
        direction: Direction,
        has_other_writes: bool,
    ) -> Graph {
        let mut graph = Graph { has_other_writes, ..Graph::default() };
        let mut level = Vec::from_iter(groups.iter().cloned());
        let (count_max, mut visited) = (groups.len() + NEIGHBOR_COUNT_MAX, groups);
        let mut pacer = Pacer::new(self);
        for _ in 0..GROUP_LEVELS_MAX {
            let mut edges = self.read_neighbors(level, direction, &mut graph).await;
            if let Direction::Up = direction {
                edges = self.remove_absent_edges(edges, &mut graph).await;
            }
            level = Vec::new();
            for (group, neighbor) in edges {
                pacer.count_item(0).await;
                let is_new = visited.len() < count_max && visited.insert(neighbor.clone());
                level.extend(is_new.then(|| neighbor.clone()));
                graph.edges.push((group, neighbor));
            }
        }
        graph
    }

    /// Performs `reads`, so that a stopped cell leaves time for the paths that do not need it.
    async fn read_level(self, reads: &[Read], graph: &mut Graph) -> Vec<Result<ProvenRead, Error>> {
        let half_timeout = (self.deadline - self.runtime.get_time()) / 2;
        let deadline = self.deadline - half_timeout * u32::from(graph.has_other_writes);
        let context = Self { deadline, ..self };
        let compute_shard = |read: &Read| read.object().compute_shard(self.state.shard_count);
        let find_error =
            |read| graph.cell_errors.get(&self.state.get_cell_index(compute_shard(read)));
        let errors = Vec::from_iter(reads.iter().map(|read| find_error(read).cloned()));
        let sent = reads.iter().zip(&errors).filter(|(_, error)| error.is_none());
        let mut results =
            context.read_many(&Vec::from_iter(sent.map(|it| *it.0))).await.into_iter();
        let results = reads.iter().zip(errors).map(|(read, error)| {
            let result = error.map_or_else(|| results.next().expect("each read has a result"), Err);
            result.inspect_err(|it| {
                context.record_cell_error(&mut graph.cell_errors, compute_shard(read), it);
            })
        });
        results.collect()
    }

    /// Pairs each of `groups` with its subgroups, or with the targets of its reverse records.
    async fn read_neighbors(
        self,
        groups: Vec<Identifier>,
        direction: Direction,
        graph: &mut Graph,
    ) -> Vec<(Identifier, Identifier)> {
        let mut pages = Vec::from_iter(groups.into_iter().map(|it| (it, EntryPosition::FIRST)));
        let mut edges = Vec::new();
        while !pages.is_empty() {
            let reads = Vec::from_iter(pages.iter().map(|&(ref group, start)| {
                let (object, limit) = (ObjectKey::for_group(group), CHECK_PAGE_MAX);
                match direction {
                    Direction::Up => Read::Reverse { object, start, limit },
                    Direction::Down => Read::Subgroups { object, start, limit },
                }
            }));
            let results = self.read_level(&reads, graph).await;
            let now = self.runtime.get_unix_time();
            for ((group, _), result) in std::mem::take(&mut pages).into_iter().zip(results) {
                match result {
                    Ok(page) => {
                        let neighbors = list_groups(&page, now);
                        edges.extend(neighbors.map(|it| (group.clone(), it.clone())));
                        pages.extend(page.find_next_start().map(|start| (group, start)));
                    }
                    Err(error) => _ = graph.errors.insert(group, error),
                }
            }
        }
        edges
    }

    /// Keeps the pairs of `edges` whose first group is a member of the second.
    async fn remove_absent_edges(
        self,
        edges: Vec<(Identifier, Identifier)>,
        graph: &mut Graph,
    ) -> Vec<(Identifier, Identifier)> {
        let reads = Vec::from_iter(edges.iter().map(|(subgroup, parent)| Read::Entry {
            object: ObjectKey::for_group(parent),
            position: EntryPosition::for_principal(&Principal::Group(subgroup.clone())),
        }));
        let results = self.read_level(&reads, graph).await.into_iter().zip(edges);
        let now = self.runtime.get_unix_time();
        let present = results.filter_map(|(result, edge)| match result {
            Ok(read) => read.entries().iter().any(|it| !it.is_expired_at(now)).then_some(edge),
            Err(error) => {
                graph.errors.insert(edge.0, error);
                None
            }
        });
        present.collect()
    }
}

fn list_groups(page: &ProvenRead, now: UnixTime) -> impl Iterator<Item = &Identifier> {
    let entries = page.entries().iter().filter(move |entry| !entry.is_expired_at(now));
    let subgroups = entries.filter_map(|entry| {
        if let Principal::Group(group) = &entry.principal { Some(group) } else { None }
    });
    subgroups.chain(page.reverse_records().iter().map(|record| &record.target))
}
