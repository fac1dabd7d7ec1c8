//! Refuses a group as a member if it would form a cycle, or more than 16 levels of groups, and finds
//! the removals that a batch's additions depend on.
//!
//! It applies the writes in order to the edges that were read. A failed addition makes no other invalid,
//! so additions keep no order. One whose paths have lost an edge depends on the earlier removals.
//!
//! No safety rule depends on the refusal. Concurrent writes can pass it, and a check then visits each
//! group once and ignores longer paths.

use std::collections::{BTreeSet, HashMap, HashSet};

use freshledger_protocol::limits::GROUP_LEVELS_MAX;
use freshledger_protocol::{Assignment, Identifier, InputError, Principal, UnixTime, WriteBody};

use super::batch_plan::BatchPlan;
use super::group_reads::Direction::{self, Down, Up};
use super::group_reads::Graph;
use crate::Error;

/// The level of a group with a path that is too long, or that has no end.
const EXCESS_LEVEL: usize = GROUP_LEVELS_MAX + 1;
/// The level of a group with a path to one whose read has failed.
const UNKNOWN_LEVEL: usize = EXCESS_LEVEL + 1;

/// The paths from one group in one direction.
#[derive(Default)]
struct Paths {
    neighbors: BTreeSet<usize>,
    /// The number of groups on the longest, as the groups that lead to this one have counted it.
    level: usize,
    /// The number of neighbors of each level. A changed edge thus costs only the levels that it changes.
    level_counts: [u32; UNKNOWN_LEVEL + 1],
    is_unread: bool,
    /// Whether one has lost an edge in this batch.
    has_removal: bool,
}

impl Paths {
    fn compute_level(&self) -> usize {
        match self.level_counts.iter().rposition(|count| *count > 0) {
            _ if self.is_unread => UNKNOWN_LEVEL,
            Some(level @ (EXCESS_LEVEL | UNKNOWN_LEVEL)) => level,
            level => level.unwrap_or(0) + 1,
        }
    }
}

/// Lists the last change in `body` of each subgroup, and whether it is a member at `now` afterward.
pub(super) fn list_subgroup_changes(
    body: &WriteBody,
    now: UnixTime,
) -> impl Iterator<Item = (&Identifier, &Identifier, bool)> {
    let parent = if let WriteBody::Group { group, .. } = body { Some(group) } else { None };
    let mut subgroups = BTreeSet::new();
    let assignments = parent.into_iter().flat_map(|_| body.list_assignments().rev());
    assignments.filter_map(move |assignment| match assignment {
        Assignment::Entry(Principal::Group(subgroup), access) if subgroups.insert(subgroup) => {
            let is_member = access.is_some_and(|it| it.expires_at.is_none_or(|time| time > now));
            Some((parent?, subgroup, is_member))
        }
        _ => None,
    })
}

#[derive(Default)]
pub(super) struct SubgroupOrder<'g> {
    indexes: HashMap<&'g Identifier, usize>,
    /// By the index of their group, and their direction.
    paths: Vec<[Paths; 2]>,
    /// The most severe error of a read.
    read_error: Option<Error>,
    /// The writes that have removed an edge.
    removals: Vec<usize>,
    /// The edges that it has visited since a caller has reset this.
    pub(super) step_count: usize,
}

impl<'g> SubgroupOrder<'g> {
    /// Takes the failed reads of `graph`. They must precede the edges.
    pub(super) fn add_errors(&mut self, graph: &'g Graph, direction: Direction) {
        for (id, error) in &graph.errors {
            let group = self.add_group(id);
            let paths = &mut self.paths[group][direction as usize];
            (paths.is_unread, paths.level) = (true, UNKNOWN_LEVEL);
            self.read_error = Some(error.clone().keep_more_severe(self.read_error.take()));
        }
    }

    /// Takes an edge that the ledger has.
    pub(super) fn add_edge(&mut self, parent: &'g Identifier, subgroup: &'g Identifier) {
        let (parent, subgroup) = (self.add_group(parent), self.add_group(subgroup));
        self.set_edge(parent, subgroup, true);
    }

    /// Adds the dependencies of the write with `index` and `body`, after those of all earlier writes.
    /// If it returns an error or the write `is_refused` already, that adds no edge.
    pub(super) fn plan_write(
        &mut self,
        plan: &mut BatchPlan,
        (index, body): (usize, &'g WriteBody),
        now: UnixTime,
        is_refused: bool,
    ) -> Result<(), Error> {
        let (mut changes, mut result) = (Vec::new(), Ok(()));
        // All edges of one write have one parent, so no path has two of them.
        for (parent_id, subgroup_id, is_added) in list_subgroup_changes(body, now) {
            let (parent, subgroup) = (self.add_group(parent_id), self.add_group(subgroup_id));
            if is_added == self.paths[parent][Down as usize].neighbors.contains(&subgroup) {
                continue;
            }
            changes.push((parent, subgroup, is_added));
            if is_added && result.is_ok() {
                if self.paths[parent][Up as usize].has_removal
                    || self.paths[subgroup][Down as usize].has_removal
                {
                    plan.require_all(&mut self.removals, index);
                }
                result = self.validate_edge((parent, parent_id), (subgroup, subgroup_id));
            }
        }
        self.removals.extend(changes.iter().any(|(.., is_added)| !is_added).then_some(index));
        for (parent, subgroup, is_added) in changes {
            if result.is_ok() && !is_refused {
                self.set_edge(parent, subgroup, is_added);
            }
            if !is_added {
                self.mark_removal(subgroup, Up);
                self.mark_removal(parent, Down);
            }
        }
        result
    }

    fn add_group(&mut self, id: &'g Identifier) -> usize {
        self.step_count += 1;
        *self.indexes.entry(id).or_insert_with(|| {
            self.paths.push([(); 2].map(|()| Paths { level: 1, ..Paths::default() }));
            self.paths.len() - 1
        })
    }

    fn set_edge(&mut self, parent: usize, subgroup: usize, is_present: bool) {
        let sides = [(subgroup, parent, Up), (parent, subgroup, Down)];
        for (group, neighbor, direction) in sides {
            let level = self.paths[neighbor][direction as usize].level;
            let Paths { neighbors, level_counts, .. } = &mut self.paths[group][direction as usize];
            match is_present {
                true if neighbors.insert(neighbor) => level_counts[level] += 1,
                false if neighbors.remove(&neighbor) => level_counts[level] -= 1,
                _ => return,
            }
        }
        for (group, neighbor, direction) in sides {
            self.update_levels(group, direction);
            if is_present && self.paths[neighbor][direction as usize].has_removal {
                self.mark_removal(group, direction);
            }
        }
    }

    /// Corrects the level of `first`, and of the groups whose paths in `direction` lead to it.
    fn update_levels(&mut self, first: usize, direction: Direction) {
        let (side, mut unvisited) = (direction as usize, vec![first]);
        while let Some(group) = unvisited.pop() {
            let level = self.paths[group][side].compute_level();
            let old_level = std::mem::replace(&mut self.paths[group][side].level, level);
            if level != old_level {
                let start = unvisited.len();
                unvisited.extend(&self.paths[group][1 - side].neighbors);
                for &other in &unvisited[start..] {
                    let counts = &mut self.paths[other][side].level_counts;
                    counts[old_level] -= 1;
                    counts[level] += 1;
                }
                self.step_count += unvisited.len() - start;
            }
        }
    }

    fn mark_removal(&mut self, first: usize, direction: Direction) {
        let (side, mut unvisited) = (direction as usize, vec![first]);
        while let Some(group) = unvisited.pop() {
            self.step_count += 1;
            if !std::mem::replace(&mut self.paths[group][side].has_removal, true) {
                unvisited.extend(&self.paths[group][1 - side].neighbors);
            }
        }
    }

    fn get_level(&self, group: usize, direction: Direction) -> usize {
        self.paths[group][direction as usize].level
    }

    fn validate_edge(
        &mut self,
        (parent, parent_id): (usize, &Identifier),
        (subgroup, subgroup_id): (usize, &Identifier),
    ) -> Result<(), Error> {
        let levels = [self.get_level(parent, Up), self.get_level(subgroup, Down)];
        if let Some(error) = self.read_error.as_ref().filter(|_| levels.contains(&UNKNOWN_LEVEL)) {
            return Err(error.clone());
        }
        let defect = if self.is_above(subgroup, parent) {
            "form a cycle".to_owned()
        } else if levels[0] + levels[1] <= GROUP_LEVELS_MAX {
            return Ok(());
        } else if self.leads_to_cycle(parent, Up) || self.leads_to_cycle(subgroup, Down) {
            "join an existing cycle of groups; remove one of that cycle's memberships".to_owned()
        } else {
            format!("exceed the limit of {GROUP_LEVELS_MAX} levels of groups")
        };
        let [parent, subgroup] = [parent_id, subgroup_id].map(|id| format!("group:{id}"));
        let reason =
            format!("nothing was written: adding {subgroup:?} to {parent:?} would {defect}");
        Err(InputError::new("principal", reason).into())
    }

    /// Returns whether `upper` is `lower`, or a group above it. The levels exclude most groups from the
    /// search, and an addition that has needed one raises a level.
    fn is_above(&mut self, upper: usize, lower: usize) -> bool {
        let paths = &self.paths;
        let is_ordered = |first: usize, second: usize, side: Direction| {
            let [first, second] = [first, second].map(|it| paths[it][side as usize].level);
            first < second || second >= EXCESS_LEVEL
        };
        let (mut unvisited, mut visited) = (vec![lower], HashSet::new());
        while let Some(group) = unvisited.pop() {
            self.step_count += 1;
            if group == upper {
                return true;
            }
            if is_ordered(upper, group, Up)
                && is_ordered(group, upper, Down)
                && visited.insert(group)
            {
                unvisited.extend(&paths[group][Up as usize].neighbors);
            }
        }
        false
    }

    /// Returns whether a path of the highest level from `first` returns to one of its groups.
    fn leads_to_cycle(&mut self, first: usize, direction: Direction) -> bool {
        let (mut next, mut visited) = (Some(first), HashSet::new());
        while let Some(group) = next {
            if !visited.insert(group) {
                return true;
            }
            let neighbors = &self.paths[group][direction as usize].neighbors;
            self.step_count += neighbors.len();
            next =
                neighbors.iter().copied().find(|it| self.get_level(*it, direction) == EXCESS_LEVEL);
        }
        false
    }
}
