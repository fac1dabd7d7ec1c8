//! One request that merges several calls' reads and writes, and the split of its answers.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use freshledger_merkle::LogNodes;
use freshledger_merkle::state::PartialTrees;
use freshledger_proof::log;
use freshledger_proof::state::Query;
use freshledger_protocol::call::CallPart;
use freshledger_protocol::limits::{SHARD_READS_MAX, SHARD_WRITES_MAX};
use freshledger_protocol::wire::{CertifiedRequest, CertifiedResponse, ShardAnswer, ShardRequest};
use freshledger_protocol::{NodeId, Read, ShardId, ShardMask};
use freshledger_wire::schedule::Class;
use freshledger_wire::{Forwarded, ForwardedRequest};

use crate::checks::Checks;
use crate::context::Context;
use crate::links::RoundLinks;
use crate::round_tree::RoundTree;
use crate::tuning::{REQUEST_COST_MAX, ROUND_ITEM_COUNT_MAX};
use crate::upstream::SentRequest;
use crate::{CallId, RequestId};

/// One call's work on one shard.
pub(super) struct Item {
    pub(super) call: CallId,
    pub(super) index: u32,
    pub(super) class: Class,
    pub(super) request: ShardRequest,
    pub(super) cost: usize,
    pub(super) attempt_count: u8,
}

impl Item {
    /// Such an item shares its shard's part of a request with no other.
    pub(super) fn is_scan(&self) -> bool {
        let ShardRequest { reads, leaf_read, .. } = &self.request;
        leaf_read.is_some() || reads.iter().any(|read| read.get_limit().is_some())
    }
}

/// Returns the number of the first items in `queue` that fit in one request.
fn count_fitting_items(queue: &VecDeque<Item>) -> usize {
    let (mut cost, mut counts) = (0, BTreeMap::<ShardId, (usize, usize, usize)>::new());
    let mut items = queue.iter().take(ROUND_ITEM_COUNT_MAX).enumerate();
    let first_excluded = items.find(|(index, item)| {
        let ShardRequest { shard, reads, writes, leaf_read, .. } = &item.request;
        let (item_count, read_count, write_count) = counts.entry(*shard).or_default();
        *item_count += 1;
        (*read_count, *write_count) = (*read_count + reads.len(), *write_count + writes.len());
        cost += item.cost;
        // The leaves of several shards together could exceed the limit on a response.
        let has_leaf_read = leaf_read.is_some() || queue[0].request.leaf_read.is_some();
        *index > 0
            && (cost > REQUEST_COST_MAX
                || *read_count > SHARD_READS_MAX
                || *write_count > SHARD_WRITES_MAX
                || has_leaf_read
                || *item_count > if item.is_scan() { 1 } else { SHARD_READS_MAX })
    });
    first_excluded.map_or(queue.len().min(ROUND_ITEM_COUNT_MAX), |(index, _)| index)
}

/// Returns whether a longer wait would add no item to the next request from `queue`.
pub(super) fn is_full(queue: &VecDeque<Item>) -> bool {
    count_fitting_items(queue) < queue.len()
}

pub(super) struct ShardRound {
    pub(super) tree: RoundTree,
    pub(super) request: SentRequest,
    pub(super) links: RoundLinks,
    pub(super) has_response: bool,
    /// The unanswered items with the indexes of their nonces, sorted by shard and then in the order of
    /// their writes in the request.
    items: Vec<(usize, Item)>,
}

impl ShardRound {
    /// Sends the first items of `queue`, unless it has none whose call is open. Returns the round's id.
    pub(super) fn start(
        context: &mut Context,
        queue: &mut VecDeque<Item>,
        timeout: Duration,
    ) -> Option<(u64, Self)> {
        let is_awaited = |item: &Item| {
            context.downstream.find_call(item.call).is_some_and(|call| context.now < call.deadline)
        };
        queue.retain(is_awaited);
        // The rest of a blocked client's items wait for a tick, which flushes the lanes.
        let is_blocked = |item: &Item| {
            context.downstream.find_client_heads(item.call).is_none_or(|it| it.is_blocked())
        };
        let (blocked, mut ready): (VecDeque<_>, VecDeque<_>) =
            queue.drain(..).partition(is_blocked);
        let (mut calls, mut items) = (Vec::new(), Vec::new());
        for mut item in ready.drain(..count_fitting_items(&ready)) {
            if calls.last() != Some(&item.call) {
                calls.push(item.call);
            }
            item.attempt_count += 1;
            items.push((calls.len() - 1, item));
        }
        queue.extend(blocked.into_iter().chain(ready));
        items.sort_by_key(|(_, item)| item.request.shard);
        let (class, first_shard) = items.first().map(|(_, it)| (it.class, it.request.shard))?;
        let tree = RoundTree::new(context.begin_round(), &context.downstream, &calls, &[]);
        let request = SentRequest {
            index: 0,
            cell_index: context.get_cell_index(first_shard),
            nonce: tree.nonce,
            unanswered_shards: items.iter().map(|(_, item)| item.request.shard).collect(),
            sent_at: context.now,
            late_at: context.now + timeout,
        };
        let mut round =
            Self { tree, request, links: RoundLinks::default(), has_response: false, items };
        let (id, forwarded) = (round.tree.id, round.build_request(context, class));
        context.send_request(
            RequestId { round: id, index: 0 },
            class,
            round.tree.deadline,
            forwarded,
        );
        Some((id, round))
    }

    fn build_request(&mut self, context: &mut Context, class: Class) -> Forwarded {
        let (mut shards, mut write_credentials, mut links) = (Vec::new(), Vec::new(), Vec::new());
        for items in
            self.items.chunk_by(|left, right| left.1.request.shard == right.1.request.shard)
        {
            let ShardRequest { shard, leaf_read, .. } = items[0].1.request;
            let known_size = context.upstream.shards[shard.index()].get_newest_size();
            let (reads, mut writes) = (merge_reads(items), Vec::new());
            for (nonce_index, item) in items {
                writes.extend_from_slice(&item.request.writes);
                let credential_index = self.tree.get_credential_index(*nonce_index);
                write_credentials.extend(item.request.writes.iter().map(|_| credential_index));
                if let Some(client) = context.downstream.find_client_heads(item.call)
                    && let Some((size, true)) =
                        self.links.request_link(&context.upstream, client, shard, None)
                {
                    links.push((shard, size));
                }
            }
            context.statistics.read_count += reads.len() as u64;
            shards.push(ShardRequest { shard, known_size, reads, writes, leaf_read });
        }
        let request = ForwardedRequest::Certified(CertifiedRequest {
            nonce: self.tree.nonce,
            manifest_version: context.upstream.manifest.version,
            is_bulk: class == Class::Bulk,
            shards,
        });
        Forwarded { credentials: self.tree.credentials.clone(), write_credentials, links, request }
    }

    /// Marks `shards` as answered, and returns their items.
    pub(super) fn take_items(&mut self, shards: ShardMask) -> Vec<(usize, Item)> {
        self.request.unanswered_shards = self.request.unanswered_shards - shards;
        self.items.extract_if(.., |(_, item)| shards.contains(item.request.shard)).collect()
    }

    /// Sends each call its part of `response`. Returns the items whose clients cannot accept its heads,
    /// or `None` if it is invalid.
    pub(super) fn answer_items(
        &mut self,
        context: &mut Context,
        checks: &mut Checks,
        node: NodeId,
        response: CertifiedResponse,
    ) -> Option<Vec<Item>> {
        let (certification, answers) =
            context.upstream.accept_response(context.now, node, &self.request, response)?;
        let shards = answers.iter().map(|answer| answer.head.shard).collect();
        let mut item_answers = Vec::new();
        for answer in answers {
            let start = self.items.partition_point(|(_, it)| it.request.shard < answer.head.shard);
            let end = self.items.partition_point(|(_, it)| it.request.shard <= answer.head.shard);
            item_answers.append(&mut split_answer(&self.items[start..end], answer)?);
        }
        let mut calls = BTreeMap::<usize, Vec<(Item, ShardAnswer)>>::new();
        for ((nonce_index, item), answer) in self.take_items(shards).into_iter().zip(item_answers) {
            calls.entry(nonce_index).or_default().push((item, answer));
        }
        let mut unanswered = Vec::new();
        for (nonce_index, items) in calls {
            let call = items[0].0.call;
            let heads = Vec::from_iter(items.iter().map(|(_, answer)| answer.head));
            checks.send_lower_heads(context, call, &heads);
            let Some(client) = context.downstream.find_client_heads(call) else { continue };
            let (mut answers, mut decided) = (Vec::new(), Vec::new());
            for (item, answer) in items {
                match self.links.link_head(&context.upstream, client, &answer.head) {
                    Some(ShardAnswer { linked_size, consistency_proof, .. }) => {
                        answers.push(ShardAnswer { linked_size, consistency_proof, ..answer });
                        decided.push(item.index);
                    }
                    None => unanswered.push(item),
                }
            }
            if !answers.is_empty() {
                let round = Some(self.tree.prove_nonce(nonce_index, ShardMask::EMPTY));
                let heads = vec![certification.build_response(answers)];
                let part = CallPart { round, heads, decided, ..CallPart::default() };
                context.downstream.deliver_part(call, part);
            }
        }
        Some(unanswered)
    }
}

/// Returns the reads of one shard's `items`. Those of a single item keep their order.
fn merge_reads(items: &[(usize, Item)]) -> Vec<Read> {
    let mut reads = Vec::from_iter(items.iter().flat_map(|(_, item)| &item.request.reads).copied());
    if items.len() > 1 {
        reads.sort_unstable();
        reads.dedup();
    }
    reads
}

fn list_queries(reads: &[Read]) -> Vec<Query> {
    let mut queries = Vec::with_capacity(2 * reads.len());
    reads.iter().for_each(|read| read.append_queries(&mut queries));
    queries
}

/// Returns the answer that each of one shard's `items` would have had alone, apart from its link, or
/// `None` if `answer` is invalid.
fn split_answer(items: &[(usize, Item)], answer: ShardAnswer) -> Option<Vec<ShardAnswer>> {
    let head = answer.head;
    let (mut states, queries) = (PartialTrees::default(), list_queries(&merge_reads(items)));
    let tree = states.add_tree(head.state_root);
    if !queries.is_empty() {
        states.insert_proofs(&[(tree, &queries, &answer.state_proof)]).ok()?;
    }
    let leaves = answer.leaves.iter().map(|(index, leaf)| (*index, log::hash_leaf(leaf)));
    let leaves = Vec::from_iter(leaves);
    let write_count: usize = items.iter().map(|(_, item)| item.request.writes.len()).sum();
    if answer.write_leaf_indexes.len() != write_count {
        return None;
    }
    if items.len() == 1 {
        log::verify_leaves(&leaves, head.size, &answer.leaves_proof, &head.log_root).ok()?;
        return Some(vec![answer]);
    }
    let mut log_nodes = LogNodes::new(usize::MAX);
    log_nodes.insert_leaves_proof(&leaves, head.size, &head.log_root, &answer.leaves_proof).ok()?;
    let mut write_leaf_indexes = answer.write_leaf_indexes.iter().copied();
    let build_answer = |(_, Item { request, .. }): &(usize, Item)| {
        let mut own = ShardAnswer::new(head, 0, Vec::new());
        own.hints.frontier.clone_from(&answer.hints.frontier);
        let queries = list_queries(&request.reads);
        if !queries.is_empty() {
            (own.state_proof, own.hints.state_proof_parts) =
                states.prove_with_parts(tree, &queries)?;
        }
        own.write_leaf_indexes.extend(write_leaf_indexes.by_ref().take(request.writes.len()));
        let mut indexes = Vec::from_iter(own.write_leaf_indexes.iter().flatten().copied());
        indexes.sort_unstable();
        indexes.dedup();
        own.leaves_proof = log_nodes.prove_leaves(&indexes, head.size)?;
        for index in indexes {
            let position = answer.leaves.binary_search_by_key(&index, |(index, _)| *index).ok()?;
            own.leaves.push(answer.leaves[position].clone());
        }
        Some(own)
    };
    items.iter().map(build_answer).collect()
}
