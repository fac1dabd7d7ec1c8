//! Rounds of checks. Each class has a *lane* of waiting items, from which its rounds start.
//!
//! A round proceeds in *steps*: it sends the missing reads of all its items in one request to each cell,
//! and evaluates the items again when all cells have answered, or the others take half as long again as
//! usual. A *late* request no longer delays its calls' other items. While several are late for a shard,
//! later rounds skip that shard and its items wait, so that a stalled cell holds only a few rounds in memory.

mod answers;
mod hints;
mod instants;
mod item;
mod listing;
mod progress;
mod results;
mod round;

use std::collections::{BTreeMap, VecDeque};
use std::time::Instant;

use freshledger_protocol::call::CheckItem;
use freshledger_protocol::wire::Refusal;
use freshledger_protocol::{Head, NodeId, ShardMask};
use freshledger_verifier::Query;
use freshledger_wire::Response;
use freshledger_wire::schedule::{Class, PerClass};

use self::hints::AncestorHints;
use self::item::{Item, Subject};
use self::results::RoundBuffers;
use self::round::CheckRound;
use crate::context::{Context, is_transient};
use crate::tuning::{
    ACTIVE_ROUND_COUNT_MAX, ATTEMPT_COUNT_MAX, DEFERRAL_MAX, IMMEDIATE_ATTEMPT_COUNT,
    LATE_REQUEST_COUNT_MAX, REQUEST_DELAY_MAX, REQUEST_INTERVAL, REUSED_ROUND_COUNT_MAX,
    ROUND_ITEM_COUNT_MAX, SPACED_CALL_COUNT_MIN, UNSPACED_ITEM_COUNT_PER_CELL,
};
use crate::upstream::LatencyEstimate;
use crate::{CallId, RequestId};

#[derive(Default)]
struct Lane {
    queue: VecDeque<Item>,
    /// The items that wait for a skipped shard, for their client to read, or for the next tick.
    delayed: Vec<Item>,
    /// The shards that new rounds skip.
    skipped_shards: ShardMask,
    latency: LatencyEstimate,
    /// Until then, only a long queue starts a round.
    spaced_until: Option<Instant>,
    /// Likewise. It limits the rate of the requests.
    throttled_until: Option<Instant>,
}

impl Lane {
    /// Delays the next round for one request that is sent at `now`.
    fn charge_request(&mut self, now: Instant) {
        let start = self.throttled_until.map_or(now, |time| time.max(now));
        self.throttled_until = Some((start + REQUEST_INTERVAL).min(now + REQUEST_DELAY_MAX));
    }

    /// Lets `item` join a later round.
    fn repeat_item(&mut self, context: &mut Context, item: Item) {
        context.statistics.repeated_item_count += 1;
        match item.attempt_count < IMMEDIATE_ATTEMPT_COUNT {
            true => self.queue.push_front(item),
            false => self.delayed.push(item),
        }
    }

    /// Repeats `item`, which has failed with `refusal`, if that can help.
    fn retry_item(&mut self, context: &mut Context, item: Item, refusal: &Refusal) {
        match is_transient(refusal) && item.attempt_count < ATTEMPT_COUNT_MAX {
            true => self.repeat_item(context, item),
            false => context.downstream.refuse_item(item.call, item.index, refusal),
        }
    }

    fn is_ready(&self, context: &Context, item: &Item) -> bool {
        (item.shards & self.skipped_shards).is_empty()
            && context.downstream.find_client_heads(item.call).is_none_or(|it| !it.is_blocked())
    }

    fn resume_items(&mut self, context: &Context) {
        for item in std::mem::take(&mut self.delayed).into_iter().rev() {
            match self.is_ready(context, &item) {
                _ if context.downstream.find_call(item.call).is_none() => {}
                true => self.queue.push_front(item),
                false => self.delayed.push(item),
            }
        }
        self.delayed.reverse();
    }

    /// Removes the items of the next round, sorted by call.
    fn take_items(&mut self, context: &Context) -> Vec<Item> {
        let mut items = Vec::with_capacity(self.queue.len().min(ROUND_ITEM_COUNT_MAX));
        while items.len() < ROUND_ITEM_COUNT_MAX
            && let Some(item) = self.queue.pop_front()
        {
            match self.is_ready(context, &item) {
                _ if context.downstream.find_call(item.call).is_none() => {}
                true => items.push(item),
                false => self.delayed.push(item),
            }
        }
        items.sort_by_key(|item| item.call);
        items
    }
}

type Rounds = BTreeMap<u64, Box<CheckRound>>;

#[derive(Default)]
pub(crate) struct Checks {
    lanes: PerClass<Lane>,
    rounds: Rounds,
    hints: AncestorHints,
    /// Those of ended rounds. A fresh allocation of their size takes a page fault for each 4 KiB.
    free_buffers: Vec<RoundBuffers>,
    /// Since when every flush has worked only for restores.
    deferred_since: Option<Instant>,
}

impl Checks {
    pub(crate) fn queue_call(
        &mut self,
        context: &Context,
        (call, class): (CallId, Class),
        checks: Vec<CheckItem>,
        head_shards: ShardMask,
    ) {
        let checks = checks.into_iter().map(|check| Subject::Check(Box::new(Query::from(check))));
        let subjects = (0..).zip(checks.chain(head_shards.iter().map(Subject::Head)));
        let shard_count = context.get_shard_count();
        let items = subjects.map(|(index, subject)| Item::new(call, index, subject, shard_count));
        self.lanes[class].queue.extend(items);
    }

    /// Queues the encoded request of a listing's `page`.
    pub(crate) fn queue_listing(
        &mut self,
        context: &mut Context,
        (call, class): (CallId, Class),
        page: &[u8],
    ) {
        match Item::for_listing(call, page, context.get_shard_count()) {
            Ok(item) => self.lanes[class].queue.push_back(item),
            Err(refusal) => context.downstream.refuse_call(call, refusal),
        }
    }

    pub(crate) fn is_idle(&self) -> bool {
        self.rounds.is_empty() && self.lanes.0.iter().all(|lane| lane.delayed.is_empty())
    }

    pub(crate) fn handle_response(
        &mut self,
        context: &mut Context,
        id: RequestId,
        node: NodeId,
        response: Response,
    ) {
        let Some(round) = self.rounds.get_mut(&id.round) else { return };
        let latency = &mut self.lanes[round.class].latency;
        match response {
            Response::AncestorHints(chains) => self.hints.record_chains(chains),
            response => {
                if round.handle_response(context, id.index, node, response, latency).is_none() {
                    let refusal = context.reject_response(node);
                    self.handle_failure(context, id, ShardMask::EMPTY, &refusal);
                }
            }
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
        let Some(round) = self.rounds.get_mut(&id.round) else { return };
        let shards = round.fail_shards(id.index, shards, refusal);
        if !is_transient(refusal) {
            // Their clients may find a gateway that reaches those shards.
            let delayed = &mut self.lanes[round.class].delayed;
            let refusal =
                if let Refusal::Unreachable(_) = refusal { refusal } else { &Refusal::NoQuorum };
            for item in delayed.extract_if(.., |item| !(item.shards & shards).is_empty()) {
                context.downstream.refuse_item(item.call, item.index, refusal);
            }
        }
    }

    pub(crate) fn handle_tick(&mut self, context: &mut Context) {
        let ids = self.rounds.values().flat_map(|round| round.list_failed_requests(context));
        for id in Vec::from_iter(ids) {
            self.handle_failure(context, id, ShardMask::EMPTY, &Refusal::NoQuorum);
        }
        self.lanes.0.iter_mut().for_each(|lane| lane.resume_items(context));
        self.rounds.values_mut().for_each(|round| round.handle_tick());
    }

    /// Takes the next step of each round that is ready for it, and starts the rounds that are due.
    ///
    /// After any such work for restores, the other classes wait for the next flush, which is due at once.
    /// The restores' requests then leave first, and the other work overlaps their round trip.
    pub(crate) fn advance_rounds(&mut self, context: &mut Context) {
        let round_count = context.statistics.round_count;
        let step_count = self.take_steps(context, |class| class == Class::Restore);
        self.start_rounds(context, Class::Restore);
        let has_restore_work = step_count > 0 || context.statistics.round_count > round_count;
        if has_restore_work
            && context.now < *self.deferred_since.get_or_insert(context.now) + DEFERRAL_MAX
        {
            context.wake_at = Some(context.now);
            return;
        }
        self.deferred_since = None;
        self.take_steps(context, |class| class != Class::Restore);
        let classes = Class::ALL.into_iter().filter(|class| *class != Class::Restore);
        classes.for_each(|class| self.start_rounds(context, class));
    }

    /// Takes a step of each ready round whose class `is_selected`, and returns their number.
    fn take_steps(&mut self, context: &mut Context, is_selected: fn(Class) -> bool) -> usize {
        let ready =
            self.rounds.iter().filter(|(_, it)| is_selected(it.class) && it.is_ready(context));
        let ids = Vec::from_iter(ready.map(|(id, _)| *id));
        for &id in &ids {
            let mut round = self.rounds.remove(&id).expect("it was just listed");
            let lane = &mut self.lanes[round.class];
            round.take_step(context, lane, &self.hints);
            round.send_answers(context, lane, &mut self.rounds);
            if !round.release_memory(context) {
                self.rounds.insert(id, round);
            } else if self.free_buffers.len() < REUSED_ROUND_COUNT_MAX {
                self.free_buffers.extend(round.results.into_buffers());
            }
        }
        ids.len()
    }

    fn start_rounds(&mut self, context: &mut Context, class: Class) {
        let lane = &mut self.lanes[class];
        if lane.queue.is_empty() && lane.delayed.is_empty() && lane.skipped_shards.is_empty() {
            return;
        }
        let rounds = self.rounds.values().filter(|round| round.class == class);
        // Element `n` holds the shards that more than `n` late requests wait for.
        let mut late_shards = [ShardMask::EMPTY; LATE_REQUEST_COUNT_MAX];
        for mut carry in rounds.clone().map(|round| round.list_late_shards(context.now)) {
            for mask in &mut late_shards {
                (*mask, carry) = (*mask | carry, *mask & carry);
            }
        }
        let skipped_shards = late_shards[LATE_REQUEST_COUNT_MAX - 1];
        if !(std::mem::replace(&mut lane.skipped_shards, skipped_shards) - skipped_shards)
            .is_empty()
        {
            lane.resume_items(context);
        }
        let active = Vec::from_iter(rounds.filter_map(|round| round.find_pacing_time(context.now)));
        let is_long = lane.queue.len()
            >= UNSPACED_ITEM_COUNT_PER_CELL * context.upstream.manifest.cells.len();
        let start_at = lane.spaced_until.max(lane.throttled_until);
        let mut may_start = !lane.queue.is_empty()
            && (is_long || start_at.is_none_or(|time| context.has_reached(time)))
            && active.len() < ACTIVE_ROUND_COUNT_MAX
            && active.iter().all(|time| context.has_reached(*time));
        while std::mem::take(&mut may_start) || lane.queue.len() >= ROUND_ITEM_COUNT_MAX {
            let items = lane.take_items(context);
            if !items.is_empty() {
                let buffers = self.free_buffers.pop().unwrap_or_default();
                let mut round = CheckRound::start(context, class, lane, items, buffers);
                lane.spaced_until = (round.members.len() >= SPACED_CALL_COUNT_MIN)
                    .then(|| context.now + lane.latency.compute_spacing());
                if !round.release_memory(context) {
                    self.rounds.insert(round.tree.id, round);
                }
            }
        }
    }

    /// Precedes the sending of `heads` to the client of `call`.
    pub(crate) fn send_lower_heads(&mut self, context: &mut Context, call: CallId, heads: &[Head]) {
        answers::send_lower_heads(context, &mut self.rounds, call, heads);
    }
}
