//! The consistency proofs that lead from a client's heads to those of one round.

use freshledger_proof::{Hash, log};
use freshledger_protocol::wire::ShardAnswer;
use freshledger_protocol::{Head, LogLink, ShardId};
use hashbrown::HashMap;

use crate::downstream::ClientHeads;
use crate::upstream::Upstream;

#[derive(Default)]
pub(crate) struct RoundLinks {
    /// The links that a round has asked its cells for, by shard and smaller size. They stay out of the
    /// shards' caches, from which a herd's old sizes would evict the recent nodes.
    fetched: HashMap<(ShardId, u64), Option<Vec<Hash>>>,
    /// The links to the round's heads that those caches have given, by shard and both sizes. Most calls
    /// start from the heads of the last few rounds.
    built: HashMap<(ShardId, u64, u64), Vec<Hash>>,
}

impl RoundLinks {
    /// Returns the size from which `client` lacks a link to `size` of `shard`, and whether the round has
    /// yet to ask for it. The caller then must.
    pub(crate) fn request_link(
        &mut self,
        upstream: &Upstream,
        client: ClientHeads<'_>,
        shard: ShardId,
        size: Option<u64>,
    ) -> Option<(u64, bool)> {
        let (from, state) = (client.get_newest_size(shard), &upstream.shards[shard.index()]);
        // Without a size, a client's newer head may still be below the next one.
        let to = size.map_or(state.get_newest_size(), |size| size.max(from));
        if from == 0 || from == to || self.built.contains_key(&(shard, from, to)) {
            return None;
        }
        let Some(proof) = state.log_nodes.prove_prefix(from, to) else {
            return Some((from, self.fetched.try_insert((shard, from), None).is_ok()));
        };
        if size.is_some() {
            self.built.insert((shard, from, to), proof);
        }
        None
    }

    pub(crate) fn add_links(&mut self, links: Vec<LogLink>) {
        for LogLink { shard, from, proof } in links {
            self.fetched.entry((shard, from)).and_modify(|link| *link = Some(proof));
        }
    }

    pub(crate) fn has_link(&self, shard: ShardId, from: u64) -> bool {
        matches!(self.fetched.get(&(shard, from)), Some(Some(_)))
    }

    /// Returns the answer with only `head`, or `None` if `client` cannot accept that head now.
    pub(crate) fn link_head(
        &self,
        upstream: &Upstream,
        client: ClientHeads<'_>,
        head: &Head,
    ) -> Option<ShardAnswer> {
        let size = client.find_linked_size(head)?;
        if let Some(proof) = self.built.get(&(head.shard, size, head.size)) {
            return Some(ShardAnswer::new(*head, size, proof.clone()));
        }
        let proof = match self.fetched.get(&(head.shard, size)) {
            Some(Some(proof))
                if log::verify_prefix(size, head.size, &head.log_root, proof).is_ok() =>
            {
                proof.clone()
            }
            _ => upstream.shards[head.shard.index()].log_nodes.prove_prefix(size, head.size)?,
        };
        Some(ShardAnswer::new(*head, size, proof))
    }
}
