//! The dependencies between a batch's writes, and which writes may be sent next. It does no I/O.
//!
//! A write depends only on writes with lower indexes, so the graph has no cycle. Its edges come from
//! [`object_order`](super::object_order), [`parents`](super::parents) and
//! [`subgroups`](super::subgroups). The last two assume that the earlier writes succeed, and require
//! that wherever the assumption matters.

/// What a write needs from an earlier one.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Dependency {
    /// It has ended, with any result.
    Order,
    /// It has ended. If it has failed, a deletion or a widening is not sent.
    Success,
}

/// Why a write has failed. Of several failures, the first in this order is reported.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum FailureKind {
    /// The ledger's state or the input prevents it, which the plan has not predicted.
    Final,
    /// A repetition can succeed.
    Transient,
    /// The plan has refused it, and has planned the later writes without its effect.
    Planned,
}

/// The write whose failure withholds those that depend on it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Failure {
    pub(super) kind: FailureKind,
    pub(super) index: usize,
}

/// A write, or a join that ends with its predecessors and fails with any of them.
#[derive(Default)]
struct Node {
    /// Its unfinished predecessors and its holds.
    wait_count: usize,
    successors: Vec<(usize, Dependency)>,
    /// A predecessor's until it has ended, and then its own.
    failure: Option<Failure>,
    /// Whether a predecessor has failed, other than the write of `failure`.
    has_further_failure: bool,
    has_ended: bool,
}

/// The first nodes are the writes, by their indexes in the batch.
pub(super) struct BatchPlan {
    nodes: Vec<Node>,
    write_count: usize,
    ready_indexes: Vec<usize>,
}

impl BatchPlan {
    /// Each write begins with one hold.
    pub(super) fn new(write_count: usize) -> Self {
        let nodes = (0..write_count).map(|_| Node { wait_count: 1, ..Node::default() });
        Self { nodes: nodes.collect(), write_count, ready_indexes: Vec::new() }
    }

    /// Keeps the write at `index` from becoming ready while it may get further dependencies.
    pub(super) fn add_hold(&mut self, index: usize) {
        self.nodes[index].wait_count += 1;
    }

    pub(super) fn release_hold(&mut self, index: usize) {
        self.nodes[index].wait_count -= 1;
        self.ready_indexes.extend((self.nodes[index].wait_count == 0).then_some(index));
    }

    /// Makes `later`, which has a hold, depend on `earlier`, which may have ended.
    pub(super) fn add_dependency(&mut self, earlier: usize, later: usize, kind: Dependency) {
        if self.nodes[earlier].has_ended {
            return self.inherit_failure(earlier, later, kind);
        }
        let successors = &mut self.nodes[earlier].successors;
        if successors.last() != Some(&(later, kind)) {
            successors.push((later, kind));
            self.nodes[later].wait_count += 1;
        }
    }

    /// Makes `later` depend on the success of all `earlier` nodes. It replaces those by one join, so
    /// that each costs one edge however many writes depend on the list.
    pub(super) fn require_all(&mut self, earlier: &mut Vec<usize>, later: usize) {
        if earlier.len() > 1 {
            let join = self.nodes.len();
            self.nodes.push(Node::default());
            earlier.drain(..).for_each(|it| self.add_dependency(it, join, Dependency::Success));
            self.nodes[join].has_ended = self.nodes[join].wait_count == 0;
            earlier.push(join);
        }
        earlier.iter().for_each(|it| self.add_dependency(*it, later, Dependency::Success));
    }

    /// Removes the writes that wait for nothing, and returns their indexes in ascending order.
    pub(super) fn take_ready_indexes(&mut self) -> Vec<usize> {
        self.ready_indexes.sort_unstable();
        std::mem::take(&mut self.ready_indexes)
    }

    /// Returns the failure of a write whose success the ready write at `index` depends on.
    pub(super) fn find_earlier_failure(&self, index: usize) -> Option<Failure> {
        self.nodes[index].failure
    }

    /// Returns whether the ready write at `index` can be planned again by itself: one write that it
    /// follows has failed for good, and no other write's plan rests on its own.
    pub(super) fn may_plan_again(&self, index: usize) -> bool {
        let Node { failure, has_further_failure, .. } = self.nodes[index];
        failure.is_some_and(|it| it.kind == FailureKind::Final)
            && !has_further_failure
            && !self.has_successors(index)
    }

    pub(super) fn has_successors(&self, index: usize) -> bool {
        !self.nodes[index].successors.is_empty()
    }

    /// Ends the write at `index`, which was ready.
    pub(super) fn finish_write(&mut self, index: usize, failure: Option<Failure>) {
        self.nodes[index].failure = failure;
        let (mut next_node, mut ended_joins) = (Some(index), Vec::new());
        while let Some(node) = next_node {
            self.nodes[node].has_ended = true;
            for (successor, kind) in std::mem::take(&mut self.nodes[node].successors) {
                self.inherit_failure(node, successor, kind);
                self.nodes[successor].wait_count -= 1;
                match self.nodes[successor].wait_count {
                    0 if successor < self.write_count => self.ready_indexes.push(successor),
                    0 => ended_joins.push(successor),
                    _ => {}
                }
            }
            next_node = ended_joins.pop();
        }
    }

    fn inherit_failure(&mut self, earlier: usize, later: usize, kind: Dependency) {
        if let (Some(failure), Dependency::Success) = (self.nodes[earlier].failure, kind) {
            let node = &mut self.nodes[later];
            let known = node.failure.unwrap_or(failure);
            node.has_further_failure |= failure.index != earlier || known != failure;
            node.failure = Some(known.min(failure));
        }
    }
}

/// Orders the writes that change some state, and those that read it.
#[derive(Default)]
pub(super) struct AccessOrder {
    pub(super) last_writer: Option<usize>,
    /// Since that writer.
    readers: Vec<usize>,
}

impl AccessOrder {
    /// `kind` is the dependency on the last writer.
    pub(super) fn add_reader(&mut self, plan: &mut BatchPlan, index: usize, kind: Dependency) {
        self.last_writer.inspect(|writer| plan.add_dependency(*writer, index, kind));
        self.readers.push(index);
    }

    /// `kind` is the dependency on the last writer. A failed reader has changed nothing.
    pub(super) fn add_writer(&mut self, plan: &mut BatchPlan, index: usize, kind: Dependency) {
        self.last_writer.replace(index).inspect(|writer| plan.add_dependency(*writer, index, kind));
        let readers = self.readers.drain(..).filter(|reader| *reader != index);
        readers.for_each(|reader| plan.add_dependency(reader, index, Dependency::Order));
    }
}
