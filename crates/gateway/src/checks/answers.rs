//! Sends each call the heads and the proofs of its decided items.
//!
//! A client accepts no head below one that it has accepted, and rounds end in any order. So before a
//! connection gets a head, it gets each lower head that one of its calls may still need.

use freshledger_protocol::call::CallPart;
use freshledger_protocol::wire::{CertifiedResponse, EncodingHints, Refusal, ShardAnswer};
use freshledger_protocol::{Head, ShardMask};
use std::sync::Arc;

use super::item::Item;
use super::progress::Evidence;
use super::round::CheckRound;
use super::{Lane, Rounds};
use crate::CallId;
use crate::context::Context;
use crate::tuning::{EARLY_ITEM_COUNT_MIN, PART_ITEM_COUNT_MAX, UNSENT_TIMEOUT};
use crate::upstream::Certification;

impl CheckRound {
    /// Answers the calls that have many decided items, or whose other items wait for late requests.
    pub(super) fn send_answers(
        &mut self,
        context: &mut Context,
        lane: &mut Lane,
        others: &mut Rounds,
    ) {
        let late_shards = self.list_late_shards(context.now);
        for member_index in 0..self.members.len() {
            let member = &self.members[member_index];
            if member.decided.len() < EARLY_ITEM_COUNT_MIN
                && member.reading.iter().any(|(_, awaited)| (*awaited & late_shards).is_empty())
            {
                continue;
            }
            while !self.members[member_index].decided.is_empty() {
                let member = &mut self.members[member_index];
                let client = context.downstream.find_client_heads(member.call);
                if client.is_none_or(|client| client.is_blocked()) {
                    let since = *member.blocked_since.get_or_insert(context.now);
                    if client.is_none() || context.now >= since + UNSENT_TIMEOUT {
                        lane.delayed.extend(member.decided.drain(..).map(|(item, _)| item));
                    }
                    break;
                }
                // The checks of a part share hashes, so no part is much smaller than the others.
                let item_count = member.decided.len();
                let part_length = item_count.div_ceil(item_count.div_ceil(PART_ITEM_COUNT_MAX));
                let items = member.decided.split_off(item_count - part_length);
                member.blocked_since = None;
                for item in self.send_part(context, others, member_index, items) {
                    lane.retry_item(context, item, &Refusal::Lagging);
                }
            }
        }
    }

    /// Returns the `items` that need a head which their client cannot accept.
    fn send_part(
        &mut self,
        context: &mut Context,
        others: &mut Rounds,
        member_index: usize,
        items: Vec<(Item, Evidence)>,
    ) -> Vec<Item> {
        let (call, sent_shards) =
            (self.members[member_index].call, self.members[member_index].sent_shards);
        let shards =
            items.iter().fold(ShardMask::EMPTY, |all, (_, it)| all | it.shards) - sent_shards;
        let heads = shards.iter().filter_map(|shard| Some(self.results.find_shard(shard)?.head));
        send_lower_heads(context, others, call, &Vec::from_iter(heads));
        let heads = self.take_heads(context, member_index, shards);
        let (sent_shards, shard_count) =
            (self.members[member_index].sent_shards, context.get_shard_count());
        let (mut decided, mut reads, mut failed) = (Vec::new(), Vec::new(), Vec::new());
        let (mut all_anchored_shards, mut hints) = (ShardMask::EMPTY, EncodingHints::default());
        for (item, evidence) in items {
            if !(evidence.shards - sent_shards).is_empty() {
                failed.push(item);
                continue;
            }
            decided.push(item.index);
            hints.check_digests.extend(item.find_check_digests().map(|it| (item.index, it)));
            reads.extend(
                evidence.reads.iter().map(|read| (read.object().compute_shard(shard_count), *read)),
            );
            all_anchored_shards = all_anchored_shards | evidence.anchored_shards;
        }
        reads.sort_unstable();
        reads.dedup();
        let proofs = reads.chunk_by(|left, right| left.0 == right.0).filter_map(|reads| {
            self.results.prove_reads(reads[0].0, reads.iter().map(|(_, read)| *read).collect())
        });
        if !heads.is_empty() || !decided.is_empty() {
            let round = Some(self.tree.prove_nonce(member_index, all_anchored_shards));
            let part = CallPart {
                round,
                heads,
                proofs: proofs.collect(),
                decided,
                refused: Vec::new(),
                hints,
            };
            context.downstream.deliver_part(call, part);
        }
        failed
    }

    /// Returns those heads of `shards` that a member's client can accept, which then count as sent.
    fn take_heads(
        &mut self,
        context: &Context,
        member_index: usize,
        shards: ShardMask,
    ) -> Vec<CertifiedResponse> {
        let member = &mut self.members[member_index];
        let Some(client) = context.downstream.find_client_heads(member.call) else {
            return Vec::new();
        };
        let mut groups = Vec::<(&Arc<Certification>, Vec<ShardAnswer>)>::new();
        for shard in shards.iter().filter_map(|shard| self.results.find_shard(shard)) {
            let Some(mut answer) = self.links.link_head(&context.upstream, client, &shard.head)
            else {
                continue;
            };
            answer.hints.frontier.clone_from(&shard.frontier);
            member.sent_shards.insert(shard.head.shard);
            match groups
                .iter_mut()
                .rev()
                .find(|(other, _)| Arc::ptr_eq(other, &shard.certification))
            {
                Some((_, answers)) => answers.push(answer),
                None => groups.push((&shard.certification, vec![answer])),
            }
        }
        groups
            .into_iter()
            .map(|(certification, answers)| certification.build_response(answers))
            .collect()
    }
}

/// Sends the connection of `call` each head in `rounds` that is below one of `heads`, and that another
/// of its members there has not been sent.
pub(super) fn send_lower_heads(
    context: &mut Context,
    rounds: &mut Rounds,
    call: CallId,
    heads: &[Head],
) {
    let Some(connection) = context.downstream.find_call(call).map(|call| call.connection) else {
        return;
    };
    let mut lower_heads = Vec::new();
    for (id, round) in rounds.iter() {
        let members = round.members.iter().enumerate();
        for (index, member) in
            members.filter(|(_, it)| it.connection == connection && it.has_items())
        {
            let unsent = heads.iter().filter(|head| !member.sent_shards.contains(head.shard));
            lower_heads.extend(unsent.filter_map(|head| {
                let size = round.results.find_shard(head.shard)?.head.size;
                (size < head.size).then_some((size, *id, index, head.shard))
            }));
        }
    }
    lower_heads.sort_unstable();
    // Each part has all heads of one member that no remaining head of their shard precedes.
    while let Some(&(_, id, index, _)) = lower_heads.first() {
        let (mut shards, mut preceded_shards) = (ShardMask::EMPTY, ShardMask::EMPTY);
        lower_heads.retain(|&(_, other_id, other_index, shard)| {
            let is_next =
                (other_id, other_index) == (id, index) && !preceded_shards.contains(shard);
            if is_next {
                shards.insert(shard)
            } else {
                preceded_shards.insert(shard)
            }
            !is_next
        });
        let round = rounds.get_mut(&id).expect("it was just listed");
        let heads = round.take_heads(context, index, shards);
        if !heads.is_empty() {
            let tree_part = Some(round.tree.prove_nonce(index, ShardMask::EMPTY));
            let part = CallPart { round: tree_part, heads, ..CallPart::default() };
            context.downstream.deliver_part(round.members[index].call, part);
        }
    }
}
