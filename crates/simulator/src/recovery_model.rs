//! An exhaustive model of log recovery: incarnations with a random suffix, and cases b and c.
//!
//! A leader collects acknowledgements of one entry, while nodes reboot or lose their disks without
//! knowing it. Once the entry is committed, no quorum that could elect a leader may lack it.
//! If every loss is detected instead, that holds for any number of bad disks.
//!
//! - An incarnation is its rank among all that its node ever took. A new one may get any rank above
//!   the one that the node knows, which covers every counter and suffix.
//! - Any node may learn any incarnation at any time, which covers the vectors of delayed and of
//!   dropped frames.
//! - A recovery request and its answer are one transition. A delayed answer is either discarded or
//!   has the effect of an immediate one, since adopting the target is a transition of its own.
//! - A disk counts as good once log recovery completes, which allows more faults than the fault
//!   model does.

use freshledger_protocol::limits::{CELL_SIZE, QUORUM};
use stateright::{Model, Property};

use crate::model::{ModelReport, REACHABILITY, search_model};

/// The name of the safety property.
pub const DURABILITY: &str = "no quorum of recovered logs lacks the committed entry";
/// The name of the liveness property.
pub const CONVERGENCE: &str =
    "without further faults, all nodes complete log recovery and admit each other";

type Vector = [u8; CELL_SIZE];

/// A rule of log recovery.
#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum RecoveryRule {
    /// The random suffix makes every incarnation unique.
    UseUniqueIncarnations,
    /// A frame carries the incarnations of all nodes, not only those of its sender and receiver.
    SendWholeVector,
    /// A newer incarnation of a peer cancels that peer's acknowledgement.
    ForgetAcknowledgements,
    /// A frame from an older incarnation of its sender is dropped.
    DropOutdatedFrames,
    /// A newer incarnation of a peer discards all answers to the recovery request.
    DiscardAnswers,
    /// A node that sees a higher incarnation of itself repeats log recovery.
    ExceedOwnIncarnation,
    /// Case b counts only peers that have completed log recovery.
    CountOnlyPassedPeers,
    /// A node completes log recovery only once its log has reached the target.
    ReachTarget,
    /// Case c needs three disks that are not known to be damaged.
    CountDamagedDisks,
}

/// The parameters of the model.
#[derive(Debug, Clone, Copy)]
pub struct RecoveryModel {
    /// The number of reboots and disk losses.
    pub fault_count_max: u8,
    /// The number of acknowledgements that may be in transit at a time. Others arrive immediately.
    pub delayed_count_max: usize,
    /// Whether a node knows of each loss of its disk. Any number of disks may then be bad.
    pub is_loss_detected: bool,
    /// The rule to break, if any.
    pub broken_rule: Option<RecoveryRule>,
}

/// The state of the shard.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct State {
    is_committed: bool,
    fault_count: u8,
    nodes: [Node; CELL_SIZE],
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Node {
    is_leader: bool,
    phase: Phase,
    has_entry: bool,
    is_disk_bad: bool,
    /// Whether the leader counts this node's acknowledgement.
    is_counted: bool,
    /// The highest rank of this node's incarnations, including those that it has forgotten.
    rank_max: u8,
    vector: Vector,
    /// What each peer reported for the current nonce.
    answers: [Option<Answer>; CELL_SIZE],
    is_entry_reported: bool,
    delayed_acknowledgement: Option<Vector>,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Phase {
    Waiting,
    Recovering,
    #[default]
    Passed,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
enum Answer {
    Damaged,
    Unproven,
    Passed,
}

/// Why a node takes a new incarnation.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Cause {
    /// The runtime mark is lost, and the disk is intact.
    Reboot,
    /// The disk loses the entry and all incarnations.
    DiskLoss,
    /// A frame names a higher incarnation of the node.
    HigherIncarnation,
}

/// One transition of one node.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Step {
    /// It takes an incarnation of this rank.
    TakeIncarnation(Cause, u8),
    /// It learns this peer's incarnation of this rank.
    LearnIncarnation(usize, u8),
    /// It sends a recovery request to this peer, and receives the answer.
    QueryPeer(usize),
    /// It takes its target from the answers.
    AdoptTarget,
    /// It discards a target that no node holds.
    DiscardTarget,
    /// It stores the entry.
    CopyEntry,
    /// It acknowledges the entry, and the leader receives that immediately.
    SendAcknowledgement,
    /// It acknowledges the entry, and the frame stays in transit.
    DelayAcknowledgement,
    /// The leader receives that frame.
    DeliverAcknowledgement,
    /// As the leader, it commits the entry.
    CommitEntry,
}

impl Node {
    fn discard_answers(&mut self) {
        (self.answers, self.is_entry_reported) = Default::default();
    }

    fn iter_vectors_mut(&mut self) -> impl Iterator<Item = &mut Vector> {
        std::iter::once(&mut self.vector).chain(&mut self.delayed_acknowledgement)
    }
}

impl State {
    /// Returns the state in which node 0 leads, and alone holds the entry.
    pub fn create_initial() -> Self {
        let mut state = Self::default();
        state.nodes[0] =
            Node { is_leader: true, has_entry: true, is_counted: true, ..Node::default() };
        state
    }

    /// Returns whether [`DURABILITY`] holds.
    pub fn is_durable(&self) -> bool {
        !self.is_committed
            || self.count_nodes(|node| node.phase == Phase::Passed && !node.has_entry) < QUORUM
    }

    /// Returns whether every node has completed log recovery, and no peer would drop its frames.
    pub fn has_converged(&self) -> bool {
        self.nodes.iter().all(|it| it.phase == Phase::Passed && it.vector == self.nodes[0].vector)
    }

    fn exceeds_fault_model(&self) -> bool {
        self.count_nodes(|node| node.is_disk_bad) > CELL_SIZE - QUORUM
    }

    fn count_nodes(&self, predicate: fn(&Node) -> bool) -> usize {
        self.nodes.iter().filter(|node| predicate(node)).count()
    }

    fn find_leader(&self) -> Option<usize> {
        self.nodes.iter().position(|node| node.is_leader)
    }

    fn end_leadership(&mut self) {
        for node in &mut self.nodes {
            (node.is_leader, node.is_counted, node.delayed_acknowledgement) = Default::default();
        }
    }

    /// Frees `rank` among the incarnations of node `index`, by raising those from `rank` on.
    fn insert_rank(&mut self, index: usize, rank: u8) {
        self.nodes[index].rank_max += 1;
        for vector in self.nodes.iter_mut().flat_map(Node::iter_vectors_mut) {
            vector[index] += u8::from(vector[index] >= rank);
        }
    }

    /// Renumbers the nodes, so that most states that differ only in their order become equal.
    fn sort_nodes(mut self) -> Self {
        let keys = self.nodes.map(|it| {
            let knowledge = (it.vector.iter().sum::<u8>(), it.answers.iter().flatten().count());
            let flags = [it.is_leader, it.has_entry, it.is_disk_bad, it.is_counted];
            (flags, it.phase, it.rank_max, knowledge, it.delayed_acknowledgement.is_some())
        });
        let mut order: [usize; CELL_SIZE] = std::array::from_fn(|index| index);
        order.sort_by_key(|&index| keys[index]);
        self.nodes = order.map(|index| self.nodes[index]);
        for node in &mut self.nodes {
            node.answers = order.map(|index| node.answers[index]);
            node.iter_vectors_mut().for_each(|vector| *vector = order.map(|index| vector[index]));
        }
        self
    }
}

impl RecoveryModel {
    /// Visits every reachable state, or stops at a counterexample.
    pub fn check_exhaustively(self, thread_count: usize) -> ModelReport {
        search_model(self, thread_count)
    }

    /// Returns the state after node `index` takes `step`, or `None` if the step is disabled.
    pub fn apply_step(&self, state: &State, index: usize, step: Step) -> Option<State> {
        let mut next = *state;
        let node = &mut next.nodes[index];
        let is_entry_held = || state.count_nodes(|node| node.has_entry) > 0;
        let can_acknowledge = node.has_entry && node.phase != Phase::Waiting && !node.is_leader;
        match step {
            Step::TakeIncarnation(cause, rank) => {
                self.take_incarnation(&mut next, index, cause, rank)?
            }
            Step::LearnIncarnation(peer, rank) => {
                self.learn_incarnation(&mut next, index, peer, rank)
            }
            Step::QueryPeer(peer) if node.phase == Phase::Waiting => {
                self.query_peer(&mut next, index, peer)?
            }
            Step::AdoptTarget if self.has_enough_answers(node) => {
                let is_behind = node.is_entry_reported && !node.has_entry;
                let must_copy = is_behind && self.has_rule(RecoveryRule::ReachTarget);
                node.phase = if must_copy { Phase::Recovering } else { Phase::Passed };
                node.is_disk_bad &= must_copy;
                node.discard_answers();
            }
            Step::DiscardTarget if node.phase == Phase::Recovering && !is_entry_held() => {
                node.phase = Phase::Waiting;
            }
            Step::CopyEntry if node.phase != Phase::Waiting && is_entry_held() => {
                (node.has_entry, node.phase, node.is_disk_bad) = (true, Phase::Passed, false);
            }
            Step::SendAcknowledgement if can_acknowledge => {
                self.count_acknowledgement(&mut next, index, state.nodes[index].vector)?;
            }
            Step::DelayAcknowledgement if can_acknowledge && self.can_delay_frame(state) => {
                node.delayed_acknowledgement = Some(node.vector);
            }
            Step::DeliverAcknowledgement => {
                let vector = node.delayed_acknowledgement.take()?;
                self.count_acknowledgement(&mut next, index, vector)?;
            }
            Step::CommitEntry
                if node.is_leader && state.count_nodes(|it| it.is_counted) >= QUORUM =>
            {
                next.is_committed = true;
                next.end_leadership();
            }
            _ => return None,
        }
        Some(next)
    }

    fn has_rule(&self, rule: RecoveryRule) -> bool {
        self.broken_rule != Some(rule)
    }

    fn can_delay_frame(&self, state: &State) -> bool {
        state.find_leader().is_some()
            && state.count_nodes(|it| it.delayed_acknowledgement.is_some()) < self.delayed_count_max
    }

    fn has_enough_answers(&self, node: &Node) -> bool {
        let answers = node.answers.iter().flatten();
        let is_counted = |answer: &&Answer| {
            **answer == Answer::Passed || !self.has_rule(RecoveryRule::CountOnlyPassedPeers)
        };
        let all_answers = answers.clone().copied().chain([self.build_answer(node)]);
        let damaged_count = all_answers.filter(|answer| *answer == Answer::Damaged).count();
        answers.clone().filter(is_counted).count() >= QUORUM
            || answers.count() == CELL_SIZE - 1
                && (damaged_count < QUORUM || !self.has_rule(RecoveryRule::CountDamagedDisks))
    }

    fn build_answer(&self, node: &Node) -> Answer {
        match node.phase {
            Phase::Passed => Answer::Passed,
            _ if node.is_disk_bad && self.is_loss_detected => Answer::Damaged,
            _ => Answer::Unproven,
        }
    }

    fn take_incarnation(
        &self,
        state: &mut State,
        index: usize,
        cause: Cause,
        rank: u8,
    ) -> Option<()> {
        let node = &mut state.nodes[index];
        if cause == Cause::DiskLoss {
            (node.has_entry, node.is_disk_bad, node.vector) = (false, true, Vector::default());
        }
        let is_fault = cause != Cause::HigherIncarnation;
        let known_rank = node.vector[index] + u8::from(!is_fault);
        let is_repeated = !self.has_rule(RecoveryRule::UseUniqueIncarnations)
            && rank == known_rank + 1
            && rank <= node.rank_max;
        state.fault_count += u8::from(is_fault);
        if rank <= known_rank
            || state.fault_count > self.fault_count_max
            || state.exceeds_fault_model() && !self.is_loss_detected
            || !(is_fault || self.has_rule(RecoveryRule::ExceedOwnIncarnation))
        {
            return None;
        }
        if !is_repeated {
            state.insert_rank(index, rank);
        }
        if state.nodes[index].is_leader {
            state.end_leadership();
        }
        let node = &mut state.nodes[index];
        (node.vector[index], node.phase) = (rank, Phase::Waiting);
        node.discard_answers();
        Some(())
    }

    fn learn_incarnation(&self, state: &mut State, index: usize, peer: usize, rank: u8) {
        let node = &mut state.nodes[index];
        if rank <= node.vector[peer] {
            return;
        }
        node.vector[peer] = rank;
        if self.has_rule(RecoveryRule::DiscardAnswers) {
            node.discard_answers();
        }
        if node.is_leader && self.has_rule(RecoveryRule::ForgetAcknowledgements) {
            state.nodes[peer].is_counted = false;
        }
    }

    /// Merges a frame's `vector`. Returns `None` if the frame is dropped, whose effects other steps
    /// cover. That includes a frame that makes `receiver` take a new incarnation.
    fn admit_frame(
        &self,
        state: &mut State,
        sender: usize,
        receiver: usize,
        vector: Vector,
    ) -> Option<()> {
        let known = state.nodes[receiver].vector;
        if vector[receiver] != known[receiver]
            || vector[sender] < known[sender] && self.has_rule(RecoveryRule::DropOutdatedFrames)
        {
            return None;
        }
        for (peer, rank) in vector.into_iter().enumerate() {
            if peer == sender || self.has_rule(RecoveryRule::SendWholeVector) {
                self.learn_incarnation(state, receiver, peer, rank);
            }
        }
        Some(())
    }

    fn query_peer(&self, state: &mut State, index: usize, peer: usize) -> Option<()> {
        let request_vector = state.nodes[index].vector;
        self.admit_frame(state, index, peer, request_vector)?;
        let report = state.nodes[peer];
        self.admit_frame(state, peer, index, report.vector)?;
        let node = &mut state.nodes[index];
        // A newer incarnation in the answer's own vector has already replaced the nonce.
        if node.vector == request_vector || !self.has_rule(RecoveryRule::DiscardAnswers) {
            node.answers[peer] = Some(self.build_answer(&report));
            node.is_entry_reported |= report.has_entry && !node.has_entry;
        }
        Some(())
    }

    fn count_acknowledgement(
        &self,
        state: &mut State,
        sender: usize,
        vector: Vector,
    ) -> Option<()> {
        self.admit_frame(state, sender, state.find_leader()?, vector)?;
        state.nodes[sender].is_counted = true;
        Some(())
    }

    /// Returns whether only a fault can change a node. The other changes form no cycle, so every
    /// fair run without further faults reaches such a state.
    fn is_quiescent(&self, state: &State) -> bool {
        let mut actions = Vec::new();
        self.actions(state, &mut actions);
        let mut successors =
            actions.into_iter().filter_map(|(index, step)| self.apply_step(state, index, step));
        successors.all(|next| next.fault_count > state.fault_count || !has_progressed(state, next))
    }
}

/// Returns whether `next` differs from `state` in more than the frames in transit.
fn has_progressed(state: &State, mut next: State) -> bool {
    for (node, previous) in next.nodes.iter_mut().zip(&state.nodes) {
        node.delayed_acknowledgement = previous.delayed_acknowledgement;
    }
    next != *state
}

impl Model for RecoveryModel {
    type State = State;
    type Action = (usize, Step);

    fn init_states(&self) -> Vec<State> {
        vec![State::create_initial()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Self::Action>) {
        for (index, node) in state.nodes.iter().enumerate() {
            let mut add_step = |step| actions.push((index, step));
            [Step::AdoptTarget, Step::DiscardTarget, Step::CopyEntry, Step::CommitEntry]
                .into_iter()
                .chain([Step::SendAcknowledgement, Step::DelayAcknowledgement])
                .chain([Step::DeliverAcknowledgement])
                .for_each(&mut add_step);
            for cause in [Cause::Reboot, Cause::DiskLoss, Cause::HigherIncarnation] {
                (1..=node.rank_max + 1)
                    .for_each(|rank| add_step(Step::TakeIncarnation(cause, rank)));
            }
            for peer in (0..CELL_SIZE).filter(|&peer| peer != index) {
                add_step(Step::QueryPeer(peer));
                let unknown_ranks = node.vector[peer] + 1..=state.nodes[peer].rank_max;
                unknown_ranks.for_each(|rank| add_step(Step::LearnIncarnation(peer, rank)));
            }
        }
    }

    fn next_state(&self, state: &State, (index, step): Self::Action) -> Option<State> {
        self.apply_step(state, index, step).filter(|next| next != state).map(State::sort_nodes)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(DURABILITY, |_, state: &State| state.is_durable()),
            Property::always(CONVERGENCE, |model: &Self, state: &State| {
                state.has_converged() || state.exceeds_fault_model() || !model.is_quiescent(state)
            }),
            Property::sometimes(REACHABILITY, |model: &Self, state: &State| {
                state.is_committed
                    && state.fault_count == model.fault_count_max
                    && state.has_converged()
            }),
        ]
    }
}
