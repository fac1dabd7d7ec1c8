//! Refuses a group as a member if it would form a cycle, or more than 16 levels of groups.
//!
//! No safety rule depends on that refusal. Concurrent writes can pass it, and a check then visits each
//! group once and ignores longer paths.

use std::collections::{BTreeMap, BTreeSet};

use freshledger_protocol::limits::{CHECK_PAGE_MAX, GROUP_LEVELS_MAX};
use freshledger_protocol::{
    Edge, EntryPosition, Identifier, InputError, ObjectKey, Principal, Read, WriteBody,
};
use freshledger_verifier::{ProvenRead, WriteRequest};
use futures_util::future::join;

use super::write_bodies::{adds_subgroup, list_edges};
use super::write_pipeline::WritePipeline;
use crate::Error;
use crate::call::CallContext;

/// The groups in one direction that a call reads beyond those of its writes.
const NEIGHBOR_COUNT_MAX: usize = 65_536;

/// The groups that are directly above or below each group.
type Neighbors = BTreeMap<Identifier, BTreeSet<Identifier>>;

#[derive(Clone, Copy)]
enum Direction {
    Up,
    Down,
}

/// The edges between groups in one direction, and the error of each group whose edges are unknown.
#[derive(Default)]
struct Graph {
    neighbors: Neighbors,
    errors: BTreeMap<Identifier, Error>,
}

impl Graph {
    /// Returns the groups on the longest path from `first`, up to one more than the limit, and whether
    /// a path leads to `target`.
    fn measure_paths(
        &self,
        first: &Identifier,
        target: &Identifier,
    ) -> Result<(usize, bool), Error> {
        let (mut level, mut level_count, mut has_target) = (BTreeSet::from([first]), 0, false);
        while !level.is_empty() && level_count <= GROUP_LEVELS_MAX {
            if let Some(error) = level.iter().find_map(|group| self.errors.get(*group)) {
                return Err(error.clone());
            }
            (level_count, has_target) = (level_count + 1, has_target || level.contains(target));
            level = level.iter().filter_map(|group| self.neighbors.get(*group)).flatten().collect();
        }
        Ok((level_count, has_target))
    }

    fn set_edge(&mut self, first: &Identifier, second: &Identifier, is_present: bool) {
        let neighbors = self.neighbors.entry(first.clone()).or_default();
        _ = if is_present { neighbors.insert(second.clone()) } else { neighbors.remove(second) };
    }
}

/// Lists the parent and the subgroup of each edge that `body` adds if `is_added`, or else removes.
fn list_group_edges(body: &WriteBody, is_added: bool) -> Vec<(Identifier, Identifier)> {
    let edges = list_edges(body, is_added).into_iter().filter_map(|edge| match edge {
        Edge::Member { group, member: Principal::Group(subgroup) } => Some((group, subgroup)),
        _ => None,
    });
    edges.collect()
}

impl WritePipeline<'_> {
    /// Validates each new subgroup among `requests` as if the earlier ones were applied. Returns the
    /// index and the error of each request that must not be sent.
    pub(super) async fn validate_subgroups(self, requests: &[WriteRequest]) -> Vec<(usize, Error)> {
        let bodies = || requests.iter().map(WriteRequest::body).enumerate();
        let additions = || bodies().filter(|(_, body)| adds_subgroup(body));
        if additions().next().is_none() {
            return Vec::new();
        }
        let (parents, subgroups) =
            additions().flat_map(|(_, it)| list_group_edges(it, true)).unzip();
        let (mut up, mut down) = join(
            self.context.read_graph(parents, Direction::Up),
            self.context.read_graph(subgroups, Direction::Down),
        )
        .await;
        let mut errors = Vec::new();
        for (index, body) in bodies() {
            // All edges of one write have one parent, so no path has two of them.
            let added = list_group_edges(body, true);
            match added.iter().try_for_each(|edge| validate_edge(&up, &down, edge)) {
                Ok(()) => {
                    for (edges, is_present) in
                        [(added, true), (list_group_edges(body, false), false)]
                    {
                        for (parent, subgroup) in edges {
                            up.set_edge(&subgroup, &parent, is_present);
                            down.set_edge(&parent, &subgroup, is_present);
                        }
                    }
                }
                Err(error) => errors.push((index, error)),
            }
        }
        errors
    }
}

fn validate_edge(
    up: &Graph,
    down: &Graph,
    (parent, subgroup): &(Identifier, Identifier),
) -> Result<(), Error> {
    let (upper_count, is_above) = up.measure_paths(parent, subgroup)?;
    let (lower_count, is_below) = down.measure_paths(subgroup, parent)?;
    let defect = if is_above || is_below {
        "form a cycle".to_owned()
    } else if upper_count + lower_count > GROUP_LEVELS_MAX {
        format!("exceed the limit of {GROUP_LEVELS_MAX} levels of groups")
    } else {
        return Ok(());
    };
    let [parent, subgroup] = [parent, subgroup].map(|id| format!("group:{id}"));
    let reason = format!("nothing was written: adding {subgroup:?} to {parent:?} would {defect}");
    Err(InputError::new("principal", reason).into())
}

impl CallContext<'_> {
    /// Reads the edges from `groups` in `direction`, level by level.
    async fn read_graph(self, groups: BTreeSet<Identifier>, direction: Direction) -> Graph {
        let (mut graph, mut level) = (Graph::default(), Vec::from_iter(groups.iter().cloned()));
        let (count_max, mut visited) = (groups.len() + NEIGHBOR_COUNT_MAX, groups);
        for _ in 0..GROUP_LEVELS_MAX {
            let mut edges = self.read_neighbors(level, direction, &mut graph).await;
            if let Direction::Up = direction {
                edges = self.remove_absent_edges(edges, &mut graph).await;
            }
            level = Vec::new();
            for (group, neighbor) in edges {
                graph.set_edge(&group, &neighbor, true);
                let is_new = visited.len() < count_max && visited.insert(neighbor.clone());
                level.extend(is_new.then_some(neighbor));
            }
        }
        graph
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
            let results = self.read_many(&reads).await;
            for ((group, _), result) in std::mem::take(&mut pages).into_iter().zip(results) {
                match result {
                    Ok(page) => {
                        edges.extend(list_groups(&page).map(|it| (group.clone(), it.clone())));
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
        let results = self.read_many(&reads).await.into_iter().zip(edges);
        let present = results.filter_map(|(result, edge)| match result {
            Ok(read) => (!read.entries().is_empty()).then_some(edge),
            Err(error) => {
                graph.errors.insert(edge.0, error);
                None
            }
        });
        present.collect()
    }
}

fn list_groups(page: &ProvenRead) -> impl Iterator<Item = &Identifier> {
    let subgroups = page.entries().iter().filter_map(|entry| {
        if let Principal::Group(group) = &entry.principal { Some(group) } else { None }
    });
    subgroups.chain(page.reverse_records().iter().map(|record| &record.target))
}
