//! Rounds of the reads and writes that clients have chosen. Each is one request to one cell.
//!
//! An answer leaves as soon as it arrives, so it is not below a head that the connection already has.
//! A write is sent once, unchanged: after any failure only its client repeats it.

mod round;

use std::collections::{BTreeMap, VecDeque};

use freshledger_protocol::wire::{Refusal, ShardRequest};
use freshledger_protocol::{FormatVersion, NodeId, ShardMask};
use freshledger_wire::Response;
use freshledger_wire::schedule::{Class, EstimateCost};

use self::round::{Item, ShardRound};
use crate::checks::Checks;
use crate::context::{Context, is_transient};
use crate::tuning::{ATTEMPT_COUNT_MAX, CELL_REQUEST_COUNT_MAX, IMMEDIATE_ATTEMPT_COUNT};
use crate::upstream::LatencyEstimate;
use crate::{CallId, RequestId};

/// What the items of one request have in common. A cell may refuse a whole request for one write.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct LaneKey {
    cell_index: usize,
    class_index: usize,
    /// Listings and reads of the log can wait long for a disk.
    is_scan: bool,
    /// Whether any write may widen access, and the format that the writes need.
    write_kind: Option<(bool, FormatVersion)>,
}

impl LaneKey {
    fn new(context: &Context, item: &Item) -> Self {
        let writes = &item.request.writes;
        let may_widen = writes.iter().any(|write| !write.body.is_only_narrowing());
        let version = writes.iter().map(|write| write.required_version()).max();
        Self {
            cell_index: context.get_cell_index(item.request.shard),
            class_index: item.class as usize,
            is_scan: item.is_scan(),
            write_kind: version.map(|it| (may_widen, it.max(FormatVersion::OLDEST_ACTIVE))),
        }
    }
}

#[derive(Default)]
struct Lane {
    queue: VecDeque<Item>,
    latency: LatencyEstimate,
}

#[derive(Default)]
pub(crate) struct ShardLanes {
    lanes: BTreeMap<LaneKey, Lane>,
    /// The items that wait for the next tick.
    delayed: Vec<Item>,
    rounds: BTreeMap<u64, (LaneKey, ShardRound)>,
}

impl ShardLanes {
    pub(crate) fn queue_call(
        &mut self,
        context: &Context,
        call: CallId,
        class: Class,
        shards: Vec<ShardRequest>,
    ) {
        for (index, request) in (0..).zip(shards) {
            let cost = request.estimate_cost();
            self.queue_item(context, Item { call, index, class, request, cost, attempt_count: 0 });
        }
    }

    fn queue_item(&mut self, context: &Context, item: Item) {
        self.lanes.entry(LaneKey::new(context, &item)).or_default().queue.push_back(item);
    }

    /// Moves each waiting item to the lane of its shard's present cell.
    pub(crate) fn assign_items(&mut self, context: &Context) {
        let items = Vec::from_iter(self.lanes.values_mut().flat_map(|lane| lane.queue.drain(..)));
        items.into_iter().for_each(|item| self.queue_item(context, item));
    }

    pub(crate) fn has_round(&self, id: RequestId) -> bool {
        self.rounds.contains_key(&id.round)
    }

    pub(crate) fn is_idle(&self) -> bool {
        self.rounds.is_empty()
    }

    pub(crate) fn start_rounds(&mut self, context: &mut Context) {
        for (key, lane) in self.lanes.iter_mut().filter(|(_, lane)| !lane.queue.is_empty()) {
            let rounds = self.rounds.values().filter(|(other, _)| other == key);
            let mut active_count = (rounds.filter(|(_, round)| !round.has_response))
                .filter(|(_, round)| !context.has_reached(round.request.late_at))
                .count();
            let timeout = lane.latency.compute_timeout();
            while (active_count < CELL_REQUEST_COUNT_MAX || round::is_full(&lane.queue))
                && let Some((id, round)) = ShardRound::start(context, &mut lane.queue, timeout)
            {
                context.has_reached(round.request.late_at);
                self.rounds.insert(id, (*key, round));
                active_count += 1;
            }
        }
    }

    pub(crate) fn handle_response(
        &mut self,
        context: &mut Context,
        checks: &mut Checks,
        id: RequestId,
        node: NodeId,
        response: Response,
    ) {
        let Some((key, round)) = self.rounds.get_mut(&id.round) else { return };
        context.upstream.record_frame(context.now, round.request.cell_index);
        match response {
            Response::RefusedCredentials(indexes) => {
                round.tree.refuse_credentials(&mut context.downstream, &indexes)
            }
            Response::Links(links) => round.links.add_links(links),
            Response::Certified(response) => {
                if !std::mem::replace(&mut round.has_response, true) {
                    let latency = context.now - round.request.sent_at;
                    self.lanes.entry(*key).or_default().latency.record_latency(latency);
                }
                let Some(unanswered) = round.answer_items(context, checks, node, response) else {
                    let refusal = context.reject_response(node);
                    return self.handle_failure(context, id, ShardMask::EMPTY, &refusal);
                };
                if round.request.unanswered_shards.is_empty() {
                    self.rounds.remove(&id.round);
                }
                self.retry_items(context, unanswered, &Refusal::Lagging);
            }
            _ => {}
        }
    }

    /// Fails `shards` of a request, or all of them if the mask is empty.
    pub(crate) fn handle_failure(
        &mut self,
        context: &mut Context,
        id: RequestId,
        shards: ShardMask,
        refusal: &Refusal,
    ) {
        let Some((_, round)) = self.rounds.get_mut(&id.round) else { return };
        let shards = if shards.is_empty() { round.request.unanswered_shards } else { shards };
        let items = round.take_items(shards).into_iter().map(|(_, item)| item).collect();
        if round.request.unanswered_shards.is_empty() {
            self.rounds.remove(&id.round);
        }
        self.retry_items(context, items, refusal);
    }

    fn retry_items(&mut self, context: &mut Context, items: Vec<Item>, refusal: &Refusal) {
        for item in items {
            if !item.request.writes.is_empty()
                || !is_transient(refusal)
                || item.attempt_count >= ATTEMPT_COUNT_MAX
            {
                context.downstream.refuse_item(item.call, item.index, refusal);
                continue;
            }
            context.statistics.repeated_item_count += 1;
            match item.attempt_count < IMMEDIATE_ATTEMPT_COUNT {
                true => self.queue_item(context, item),
                false => self.delayed.push(item),
            }
        }
    }

    pub(crate) fn handle_tick(&mut self, context: &mut Context) {
        let rounds = self.rounds.iter().filter(|(_, (_, round))| {
            context.upstream.check_silence(context.now, &round.request)
                || context.now >= round.tree.deadline
        });
        for round in Vec::from_iter(rounds.map(|(id, _)| *id)) {
            let id = RequestId { round, index: 0 };
            self.handle_failure(context, id, ShardMask::EMPTY, &Refusal::NoQuorum);
        }
        std::mem::take(&mut self.delayed).into_iter().for_each(|it| self.queue_item(context, it));
    }
}
