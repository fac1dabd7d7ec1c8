//! The steps of one round of checks: its requests, and the evaluation of its items.

use std::sync::Arc;
use std::time::{Duration, Instant};

use freshledger_protocol::wire::{CertifiedRequest, CertifiedResponse, Refusal, ShardRequest};
use freshledger_protocol::{NodeId, Read, ShardId, ShardMask};
use freshledger_wire::schedule::Class;
use freshledger_wire::{FollowUpRequest, Forwarded, ForwardedRequest, Response};

use super::Lane;
use super::hints::AncestorHints;
use super::item::{Item, Subject};
use super::progress::{Evidence, Progress, list_shards};
use super::results::{RoundBuffers, RoundResults};
use crate::context::Context;
use crate::links::RoundLinks;
use crate::round_tree::RoundTree;
use crate::tuning::{
    CELL_BYTES_MAX, NARROW_READ_COUNT_MAX, OVERLOAD_RETRY_MS, PACED_STEP_COUNT, READ_BYTES,
    REQUEST_READ_COUNT_MAX, ROUND_BYTES_MAX, ROUND_INTERVAL_PER_CELL, SPACED_CALL_COUNT_MIN,
};
use crate::upstream::{LatencyEstimate, SentRequest};
use crate::{CallId, ConnectionId, RequestId};

/// One call's part in a round.
pub(super) struct Member {
    pub(super) call: CallId,
    pub(super) connection: ConnectionId,
    /// Each with the shards whose answers it waits for.
    pub(super) reading: Vec<(Item, ShardMask)>,
    pub(super) decided: Vec<(Item, Evidence)>,
    /// The shards whose heads the call has been sent.
    pub(super) sent_shards: ShardMask,
    /// The shards whose links were examined, and those of them that a cell had to be asked for.
    linked_shards: ShardMask,
    fetched_shards: ShardMask,
    /// Since when its connection has had no room for `decided`.
    pub(super) blocked_since: Option<Instant>,
}

impl Member {
    pub(super) fn has_items(&self) -> bool {
        !self.reading.is_empty() || !self.decided.is_empty()
    }
}

pub(super) struct CheckRound {
    pub(super) class: Class,
    pub(super) tree: RoundTree,
    /// By the index of their nonce.
    pub(super) members: Vec<Member>,
    pub(super) results: RoundResults,
    pub(super) links: RoundLinks,
    requests: Vec<SentRequest>,
    request_count: u32,
    /// The shards whose heads have been asked for.
    opened_shards: ShardMask,
    /// The shards that answer nothing more in this round.
    failures: Vec<(ShardMask, Refusal)>,
    failed_shards: ShardMask,
    /// The bytes that it holds of each cell.
    cell_bytes: Vec<usize>,
    step_count: u32,
    stepped_at: Instant,
    /// How long a request delays the next step of the items that do not need it.
    step_timeout: Duration,
    /// Whether anything has changed since the last step.
    has_input: bool,
    /// When the next round may start beside this one.
    paced_until: Instant,
}

impl CheckRound {
    /// Closes a round with `items`, which are sorted by call, and sends its first requests.
    pub(super) fn start(
        context: &mut Context,
        class: Class,
        lane: &mut Lane,
        items: Vec<Item>,
        buffers: RoundBuffers,
    ) -> Box<Self> {
        let mut calls = Vec::from_iter(items.iter().map(|item| item.call));
        calls.dedup();
        let id = context.begin_round();
        let build_member = |&call: &CallId| Member {
            call,
            connection: context.downstream.find_call(call).expect("the call is open").connection,
            reading: Vec::new(),
            decided: Vec::new(),
            sent_shards: ShardMask::EMPTY,
            linked_shards: ShardMask::EMPTY,
            fetched_shards: ShardMask::EMPTY,
            blocked_since: None,
        };
        let tree = RoundTree::new(id, &context.downstream, &calls, &context.upstream.shards);
        let mut round = Box::new(Self {
            class,
            members: calls.iter().map(build_member).collect(),
            results: RoundResults::new(
                context.get_shard_count(),
                tree.anchor_sizes,
                5 * items.len(),
                buffers,
            ),
            tree,
            links: RoundLinks::default(),
            requests: Vec::new(),
            request_count: 0,
            opened_shards: ShardMask::EMPTY,
            failures: Vec::new(),
            failed_shards: ShardMask::EMPTY,
            cell_bytes: vec![0; context.upstream.cells.len()],
            step_count: 0,
            stepped_at: context.now,
            step_timeout: lane.latency.compute_step_timeout(),
            has_input: false,
            paced_until: context.now,
        });
        let (mut member_index, mut read_count) = (0, 0);
        for mut item in items {
            member_index += usize::from(round.members[member_index].call != item.call);
            item.attempt_count += 1;
            let expected_reads = match &item.subject {
                Subject::Check(query) => query.list_first_reads(),
                Subject::Listing(_) | Subject::Head(_) => Vec::new(),
            };
            read_count += expected_reads.len();
            round.request_reads(context, lane, member_index, item, 0, &expected_reads);
        }
        // Its later reads will need nearly every cell, and would wait for a certificate of their own.
        if read_count >= context.upstream.manifest.cells.len().max(2) * 2 {
            let shards = context.upstream.manifest.shards() - lane.skipped_shards;
            round.results.unsent_shards = round.results.unsent_shards | shards;
        }
        round.send_requests(context, lane);
        round.paced_until += ROUND_INTERVAL_PER_CELL * round.request_count;
        round
    }

    /// Queues the reads of `item` from `first_index` on, and makes it wait for them. If the round cannot
    /// serve them, the item leaves. `expected_reads` are queued too, where their shards can answer.
    fn request_reads(
        &mut self,
        context: &mut Context,
        lane: &mut Lane,
        member_index: usize,
        mut item: Item,
        first_index: usize,
        expected_reads: &[Read],
    ) {
        let shard_count = context.get_shard_count();
        let shards = match item.subject {
            Subject::Head(shard) => shard.into(),
            _ => list_shards(&item.reads[first_index..], shard_count),
        };
        if let Some((_, refusal)) = self.failures.iter().find(|(it, _)| !(*it & shards).is_empty())
        {
            return lane.retry_item(context, item, refusal);
        }
        let skipped_shards = lane.skipped_shards - self.opened_shards;
        if !(shards & skipped_shards).is_empty() {
            item.attempt_count -= 1;
            return lane.delayed.push(item);
        }
        if !self.has_memory(context, shards) {
            // A call of many such checks would be refused on every retry. Its client budgets their reads.
            let is_wide = item.reads.len() + expected_reads.len() > NARROW_READ_COUNT_MAX;
            if first_index > 0 && (is_wide || item.has_many_grants(&self.results)) {
                return self.members[member_index].decided.push((item, Evidence::default()));
            }
            let refusal = Refusal::Overloaded { retry_after_ms: OVERLOAD_RETRY_MS };
            return context.downstream.refuse_item(item.call, item.index, &refusal);
        }
        let mut read_shards = item.shards;
        for read in item.reads[first_index..].iter().chain(expected_reads) {
            let shard = read.object().compute_shard(shard_count);
            if !(skipped_shards | self.failed_shards).contains(shard) {
                read_shards.insert(shard);
                if self.results.request_read(shard, *read) {
                    self.charge_bytes(context, shard, 0, READ_BYTES);
                }
            }
        }
        self.results.unsent_shards = self.results.unsent_shards | (shards - self.opened_shards);
        self.request_links(context, member_index, read_shards);
        self.members[member_index].reading.push((item, shards));
    }

    /// Queues the links that a member lacks to those heads of `shards` that have arrived. An old size may
    /// need the cell's disk, which delays no later head in a follow-up.
    fn request_links(&mut self, context: &Context, member_index: usize, shards: ShardMask) {
        let member = &mut self.members[member_index];
        let new_shards =
            (shards & self.results.certified_shards) - member.linked_shards - member.sent_shards;
        if new_shards.is_empty() {
            return;
        }
        member.linked_shards = member.linked_shards | new_shards;
        let Some(client) = context.downstream.find_client_heads(member.call) else { return };
        for shard in new_shards.iter() {
            let size = self.results.find_shard(shard).map(|it| it.head.size);
            if let Some((from, is_new)) =
                self.links.request_link(&context.upstream, client, shard, size)
            {
                member.fetched_shards.insert(shard);
                if is_new {
                    self.results.request_link(shard, from);
                }
            }
        }
    }

    fn has_memory(&self, context: &Context, shards: ShardMask) -> bool {
        let get_bytes = |shard| context.upstream.cells[context.get_cell_index(shard)].round_bytes;
        context.statistics.round_bytes < ROUND_BYTES_MAX
            && shards.iter().all(|shard| get_bytes(shard) < CELL_BYTES_MAX)
    }

    /// Replaces `released` bytes of the cell of `shard` by `added` ones.
    fn charge_bytes(
        &mut self,
        context: &mut Context,
        shard: ShardId,
        released: usize,
        added: usize,
    ) {
        let index = context.get_cell_index(shard);
        // The shard may have moved to another cell.
        let released = released.min(self.cell_bytes[index]);
        let cell_bytes = &mut context.upstream.cells[index].round_bytes;
        for bytes in [&mut self.cell_bytes[index], cell_bytes, &mut context.statistics.round_bytes]
        {
            *bytes = *bytes + added - released;
        }
    }

    /// Returns `true` if the round has ended, after it has released its bytes. A round without items
    /// still waits for its requests, whose heads link the later ones.
    pub(super) fn release_memory(&mut self, context: &mut Context) -> bool {
        let has_ended = self.requests.is_empty() && !self.members.iter().any(Member::has_items);
        for (cell, bytes) in
            context.upstream.cells.iter_mut().zip(&self.cell_bytes).filter(|_| has_ended)
        {
            cell.round_bytes -= bytes;
            context.statistics.round_bytes -= bytes;
        }
        has_ended
    }

    fn list_unanswered_shards(&self) -> ShardMask {
        self.requests.iter().fold(ShardMask::EMPTY, |all, request| all | request.unanswered_shards)
    }

    pub(super) fn list_late_shards(&self, now: Instant) -> ShardMask {
        let late = self.requests.iter().filter(|request| now >= request.late_at);
        late.fold(ShardMask::EMPTY, |all, request| all | request.unanswered_shards)
    }

    /// Returns when another round may start, if this one counts against its lane's limit.
    pub(super) fn find_pacing_time(&self, now: Instant) -> Option<Instant> {
        let is_active = self.requests.iter().any(|request| now < request.late_at);
        (is_active && self.step_count <= PACED_STEP_COUNT).then_some(self.paced_until)
    }

    /// Returns whether the round has something to do, and no request younger than `step_timeout`. A request
    /// that has become late counts as something, because calls then get their other items.
    pub(super) fn is_ready(&self, context: &mut Context) -> bool {
        let late_times = self.requests.iter().map(|request| request.late_at);
        let next_late_at = late_times.filter(|time| *time > self.stepped_at).min();
        let has_late_request = next_late_at.is_some_and(|time| context.has_reached(time));
        let sent_at = self.requests.iter().map(|request| request.sent_at).max();
        (self.has_input || has_late_request)
            && sent_at.is_none_or(|time| context.has_reached(time + self.step_timeout))
    }

    pub(super) fn handle_tick(&mut self) {
        self.has_input |= self.members.iter().any(|member| member.blocked_since.is_some());
    }

    pub(super) fn list_failed_requests(&self, context: &mut Context) -> Vec<RequestId> {
        let failed = self.requests.iter().filter(|request| {
            context.upstream.check_silence(context.now, request)
                || context.now >= self.tree.deadline
        });
        failed.map(|request| RequestId { round: self.tree.id, index: request.index }).collect()
    }

    /// Sends each cell the reads of its shards that have no unanswered request.
    fn send_requests(&mut self, context: &mut Context, lane: &mut Lane) {
        let ready = self.results.unsent_shards - self.list_unanswered_shards() - self.failed_shards;
        let manifest = context.upstream.manifest.clone();
        for (cell_index, cell) in manifest.cells.iter().enumerate() {
            let unopened = cell.shards - self.opened_shards;
            if !(ready & unopened).is_empty() {
                let shards = unopened - (lane.skipped_shards - ready);
                self.send_request(context, lane, cell_index, shards);
            }
            let certified = ready & (cell.shards - unopened);
            if !certified.is_empty() {
                self.send_request(context, lane, cell_index, certified);
            }
        }
        self.step_count += 1;
    }

    /// Opens `shards`, or follows up on them if they are open.
    fn send_request(
        &mut self,
        context: &mut Context,
        lane: &mut Lane,
        cell_index: usize,
        shards: ShardMask,
    ) {
        let (mut links, mut read_count) = (Vec::new(), 0);
        let reads = shards.iter().map(|shard| {
            let reads =
                self.results.take_unsent(shard, REQUEST_READ_COUNT_MAX - read_count, &mut links);
            read_count += reads.len();
            (shard, reads)
        });
        let nonce = self.tree.nonce;
        let request = if (shards & self.opened_shards).is_empty() {
            let build_request = |(shard, reads): (ShardId, Vec<Read>)| {
                let known_size = context.upstream.shards[shard.index()].get_newest_size();
                ShardRequest { reads, ..ShardRequest::new(shard, known_size) }
            };
            ForwardedRequest::Certified(CertifiedRequest {
                nonce,
                manifest_version: context.upstream.manifest.version,
                is_bulk: self.class == Class::Bulk,
                shards: reads.map(build_request).collect(),
            })
        } else {
            ForwardedRequest::FollowUp(FollowUpRequest { nonce, reads: reads.collect() })
        };
        self.opened_shards = self.opened_shards | shards;
        self.request_count += 1;
        if self.members.len() >= SPACED_CALL_COUNT_MIN {
            lane.charge_request(context.now);
        }
        let (index, sent_at) = (self.request_count, context.now);
        let late_at = sent_at + lane.latency.compute_timeout();
        context.has_reached(late_at);
        let unanswered_shards = shards;
        self.requests.push(SentRequest {
            index,
            cell_index,
            nonce,
            unanswered_shards,
            sent_at,
            late_at,
        });
        context.statistics.read_count += read_count as u64;
        let credentials = self.tree.credentials.clone();
        let forwarded = Forwarded { credentials, write_credentials: Vec::new(), links, request };
        context.send_request(
            RequestId { round: self.tree.id, index },
            self.class,
            self.tree.deadline,
            forwarded,
        );
    }

    /// Returns the position of the unanswered request with `index`.
    fn record_frame(&self, context: &mut Context, index: u32) -> Option<usize> {
        let position = self.requests.iter().position(|request| request.index == index)?;
        context.upstream.record_frame(context.now, self.requests[position].cell_index);
        Some(position)
    }

    /// Takes a `response` to the request with `index`. Returns `None` if it is invalid.
    pub(super) fn handle_response(
        &mut self,
        context: &mut Context,
        index: u32,
        node: NodeId,
        response: Response,
        latency: &mut LatencyEstimate,
    ) -> Option<()> {
        let Some(position) = self.record_frame(context, index) else { return Some(()) };
        let proofs = match response {
            Response::RefusedCredentials(indexes) => {
                self.tree.refuse_credentials(&mut context.downstream, &indexes);
                return Some(());
            }
            Response::Links(links) => {
                self.links.add_links(links);
                return Some(());
            }
            Response::Certified(response) => {
                latency.record_certification(context.now - self.requests[position].sent_at);
                self.add_heads(context, position, node, response)?
            }
            Response::StateProofs(proofs, _) => proofs,
            _ => return Some(()),
        };
        let mut unanswered_shards = self.requests[position].unanswered_shards;
        for (shard, _) in &proofs {
            unanswered_shards.contains(*shard).then(|| unanswered_shards.remove(*shard))?;
        }
        let (read_count, byte_count) = self.results.add_proofs(&proofs)?;
        if let Some(&(shard, _)) = proofs.first() {
            self.charge_bytes(context, shard, read_count * READ_BYTES, byte_count);
        }
        self.requests[position].unanswered_shards = unanswered_shards;
        self.has_input = true;
        if self.requests[position].unanswered_shards.is_empty() {
            latency.record_latency(context.now - self.requests.swap_remove(position).sent_at);
        }
        Some(())
    }

    /// Records the heads of `response`, and returns its state proofs.
    fn add_heads(
        &mut self,
        context: &mut Context,
        position: usize,
        node: NodeId,
        response: CertifiedResponse,
    ) -> Option<Vec<(ShardId, Vec<u8>)>> {
        let request = &self.requests[position];
        // Only the request that opens a shard is answered with its head.
        (request.unanswered_shards & self.results.certified_shards).is_empty().then_some(())?;
        let time = response.certificate.find_latest_time().unwrap_or_default();
        let (certification, answers) =
            context.upstream.accept_response(context.now, node, request, response)?;
        self.results.signers_time = self.results.signers_time.max(time);
        for answer in &answers {
            let head = answer.head;
            let anchor = &mut context.upstream.shards[head.shard.index()].anchor;
            if anchor
                .as_ref()
                .is_none_or(|(old, _)| (old.epoch, old.size) <= (head.epoch, head.size))
            {
                *anchor = Some((head, Arc::clone(&certification)));
            }
            self.results.add_head(answer, Arc::clone(&certification));
        }
        Some(answers.into_iter().map(|answer| (answer.head.shard, answer.state_proof)).collect())
    }

    /// Fails `shards` of the request with `index`, or all of them if the mask is empty. Returns them.
    pub(super) fn fail_shards(
        &mut self,
        index: u32,
        shards: ShardMask,
        refusal: &Refusal,
    ) -> ShardMask {
        let Some(request) = self.requests.iter_mut().find(|request| request.index == index) else {
            return ShardMask::EMPTY;
        };
        let unanswered = request.unanswered_shards;
        let shards = if shards.is_empty() { unanswered } else { shards & unanswered };
        request.unanswered_shards = unanswered - shards;
        self.requests.retain(|request| !request.unanswered_shards.is_empty());
        self.failures.push((shards, refusal.clone()));
        (self.failed_shards, self.has_input) = (self.failed_shards | shards, true);
        shards
    }

    /// Evaluates each item of which any awaited shard has answered, and sends what is then missing.
    pub(super) fn take_step(
        &mut self,
        context: &mut Context,
        lane: &mut Lane,
        hints: &AncestorHints,
    ) {
        let unanswered_shards = self.list_unanswered_shards();
        for member_index in 0..self.members.len() {
            let member = &mut self.members[member_index];
            let reading = std::mem::take(&mut member.reading);
            let Some(call) =
                context.downstream.find_call(member.call).filter(|_| !reading.is_empty())
            else {
                continue;
            };
            self.results.start.set_known_sizes(&call.known_sizes);
            let now = call.client_time.max(self.results.signers_time);
            for (mut item, awaited_shards) in reading {
                if (awaited_shards - unanswered_shards).is_empty() {
                    self.members[member_index].reading.push((item, awaited_shards));
                    continue;
                }
                if self.results.exceeds_grant_limit() && item.has_many_grants(&self.results) {
                    self.members[member_index].decided.push((item, Evidence::default()));
                    continue;
                }
                match item.evaluate(&self.results, now) {
                    Progress::Missing(index) => {
                        let expected_reads = match &item.subject {
                            Subject::Check(query) => hints.list_reads(query, &item.reads[index..]),
                            Subject::Listing(_) | Subject::Head(_) => Vec::new(),
                        };
                        self.request_reads(
                            context,
                            lane,
                            member_index,
                            item,
                            index,
                            &expected_reads,
                        );
                    }
                    Progress::Early(_) if !std::mem::replace(&mut item.had_early_read, true) => {
                        lane.repeat_item(context, item)
                    }
                    // A record that changes in every round is early in each. Its client can repeat only
                    // the other reads.
                    Progress::Early(evidence) | Progress::Decided(evidence) => {
                        self.decide_item(context, member_index, item, evidence)
                    }
                }
            }
        }
        (self.has_input, self.stepped_at) = (false, context.now);
        if self.members.iter().any(|member| !member.reading.is_empty()) {
            self.send_requests(context, lane);
        }
    }

    /// Queues `item` for its client, unless it must wait for a link.
    fn decide_item(
        &mut self,
        context: &Context,
        member_index: usize,
        item: Item,
        evidence: Evidence,
    ) {
        self.request_links(context, member_index, evidence.shards);
        let mut awaited_shards = evidence.shards & self.members[member_index].fetched_shards;
        if !awaited_shards.is_empty() {
            let busy_shards = self.list_unanswered_shards() | self.results.unsent_shards;
            let client = context.downstream.find_client_heads(item.call);
            let is_missing = |shard: &ShardId| {
                client.is_some_and(|client| {
                    !self.links.has_link(*shard, client.get_newest_size(*shard))
                })
            };
            awaited_shards = ((awaited_shards & busy_shards) - self.failed_shards)
                .iter()
                .filter(is_missing)
                .collect();
        }
        let member = &mut self.members[member_index];
        match awaited_shards.is_empty() {
            true => member.decided.push((item, evidence)),
            false => member.reading.push((item, awaited_shards)),
        }
    }
}
