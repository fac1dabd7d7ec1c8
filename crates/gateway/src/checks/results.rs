//! The reads of one round, and what the cells have proven of them.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::sync::Arc;

use freshledger_merkle::state::{PartialTrees, ProvenRecords, TreeId};
use freshledger_planner::count_record_bytes;
use freshledger_proof::log::Frontier;
use freshledger_protocol::call::ShardProof;
use freshledger_protocol::limits::{SHARD_LIST_ENTRIES_MAX, SHARD_READS_MAX};
use freshledger_protocol::wire::{EncodingHints, ShardAnswer};
use freshledger_protocol::{Head, Read, ShardId, ShardMask, UnixTime};
use freshledger_verifier::ReadResult;
use hashbrown::hash_table::Entry;
use hashbrown::{DefaultHashBuilder, HashTable};

use super::instants::{RoundInstant, RoundStart};
use crate::downstream::ShardSizes;
use crate::tuning::{REUSED_BYTES_MAX, ROUND_GRANT_COUNT_MAX};
use crate::upstream::Certification;

/// The groups of a result with more entries are hashed once, instead of in each evaluation.
const UNCACHED_ENTRY_COUNT_MAX: usize = 2;

/// A shard at the head that is certified for the round.
pub(super) struct CertifiedShard {
    pub(super) head: Head,
    pub(super) certification: Arc<Certification>,
    pub(super) frontier: Option<Arc<Frontier>>,
    tree: TreeId,
}

#[derive(Default)]
struct RoundShard {
    certified: Option<CertifiedShard>,
    unsent_reads: Vec<Read>,
    unsent_links: Vec<u64>,
    /// The reads of the shard's unanswered request. It has at most one.
    sent_reads: Vec<Read>,
    /// The slots of `sent_reads`, and then those of `unsent_reads`.
    slot_indexes: VecDeque<u32>,
}

/// A read that an item has asked for.
#[expect(clippy::large_enum_variant, reason = "nearly every read gets its result")]
enum Slot {
    Requested(Read),
    Proven(ReadResult<RoundInstant>),
}

impl Slot {
    fn get_read(&self) -> &Read {
        match self {
            Self::Requested(read) => read,
            Self::Proven(result) => result.read(),
        }
    }
}

/// The large allocations of a round, which a later one reuses.
#[derive(Default)]
pub(super) struct RoundBuffers {
    slots: Vec<Slot>,
    trees: PartialTrees,
}

pub(super) struct RoundResults {
    trees: PartialTrees,
    shards: Vec<RoundShard>,
    /// Equal reads share a slot, and are sent once.
    slots: Vec<Slot>,
    /// The indexes of `slots`, so that a lookup touches little memory beside its result.
    indexes: HashTable<u32>,
    hasher: DefaultHashBuilder,
    /// The entries in the results of [`Read::Access`].
    grant_count: usize,
    pub(super) start: Arc<RoundStart>,
    /// The shards with reads or links to send, or whose head is needed.
    pub(super) unsent_shards: ShardMask,
    pub(super) certified_shards: ShardMask,
    /// The latest clock of any signer.
    pub(super) signers_time: UnixTime,
}

impl RoundResults {
    pub(super) fn new(
        shard_count: u8,
        anchor_sizes: ShardSizes,
        read_count: usize,
        buffers: RoundBuffers,
    ) -> Self {
        let RoundBuffers { mut slots, trees } = buffers;
        slots.reserve(read_count);
        Self {
            trees,
            start: Arc::new(RoundStart::new(anchor_sizes)),
            shards: (0..shard_count).map(|_| RoundShard::default()).collect(),
            slots,
            indexes: HashTable::with_capacity(read_count),
            hasher: DefaultHashBuilder::default(),
            grant_count: 0,
            unsent_shards: ShardMask::EMPTY,
            certified_shards: ShardMask::EMPTY,
            signers_time: UnixTime::default(),
        }
    }

    /// Returns its emptied buffers, unless they are too large to keep.
    pub(super) fn into_buffers(self) -> Option<RoundBuffers> {
        let Self { mut slots, mut trees, .. } = self;
        (size_of_val(&slots[..]) + trees.count_bytes() <= REUSED_BYTES_MAX).then(|| {
            slots.clear();
            trees.clear();
            RoundBuffers { slots, trees }
        })
    }

    pub(super) fn get_shard_count(&self) -> u8 {
        self.shards.len() as u8
    }

    pub(super) fn exceeds_grant_limit(&self) -> bool {
        self.grant_count > ROUND_GRANT_COUNT_MAX
    }

    pub(super) fn find_result(&self, read: &Read) -> Option<&ReadResult<RoundInstant>> {
        let is_equal = |index: &u32| self.slots[*index as usize].get_read() == read;
        match &self.slots[*self.indexes.find(self.hasher.hash_one(read), is_equal)? as usize] {
            Slot::Requested(_) => None,
            Slot::Proven(result) => Some(result),
        }
    }

    pub(super) fn find_shard(&self, shard: ShardId) -> Option<&CertifiedShard> {
        self.shards[shard.index()].certified.as_ref()
    }

    /// Queues `read` of `shard`, unless the round has it. Returns whether it did.
    pub(super) fn request_read(&mut self, shard: ShardId, read: Read) -> bool {
        let get_read = |index: &u32| self.slots[*index as usize].get_read();
        let Entry::Vacant(entry) = self.indexes.entry(
            self.hasher.hash_one(read),
            |index| *get_read(index) == read,
            |index| self.hasher.hash_one(get_read(index)),
        ) else {
            return false;
        };
        let index = *entry.insert(self.slots.len() as u32).get();
        self.slots.push(Slot::Requested(read));
        self.shards[shard.index()].slot_indexes.push_back(index);
        self.shards[shard.index()].unsent_reads.push(read);
        self.unsent_shards.insert(shard);
        true
    }

    pub(super) fn request_link(&mut self, shard: ShardId, size: u64) {
        self.shards[shard.index()].unsent_links.push(size);
        self.unsent_shards.insert(shard);
    }

    /// Returns the next reads of `shard`, at most `count_max`, and appends its links to `links`.
    pub(super) fn take_unsent(
        &mut self,
        shard: ShardId,
        count_max: usize,
        links: &mut Vec<(ShardId, u64)>,
    ) -> Vec<Read> {
        let RoundShard { unsent_reads, unsent_links, sent_reads, .. } =
            &mut self.shards[shard.index()];
        let mut entry_count = 0;
        let reads = unsent_reads.iter().take(count_max.min(SHARD_READS_MAX)).take_while(|read| {
            entry_count += read.count_listed_entries();
            entry_count <= SHARD_LIST_ENTRIES_MAX
        });
        let remaining = unsent_reads.split_off(reads.count());
        *sent_reads = std::mem::replace(unsent_reads, remaining);
        links.extend(
            unsent_links.drain(..unsent_links.len().min(SHARD_READS_MAX)).map(|size| (shard, size)),
        );
        if unsent_reads.is_empty() && unsent_links.is_empty() {
            self.unsent_shards.remove(shard);
        }
        sent_reads.clone()
    }

    pub(super) fn add_head(&mut self, answer: &ShardAnswer, certification: Arc<Certification>) {
        let (head, frontier) = (answer.head, answer.hints.frontier.clone());
        let tree = self.trees.add_tree(head.state_root);
        self.shards[head.shard.index()].certified =
            Some(CertifiedShard { head, certification, frontier, tree });
        self.certified_shards.insert(head.shard);
    }

    /// Takes the `proofs` of the reads that were sent to their distinct shards. Returns the number of those
    /// reads and the bytes that they now take, or `None` if any proof is invalid.
    pub(super) fn add_proofs(&mut self, proofs: &[(ShardId, Vec<u8>)]) -> Option<(usize, usize)> {
        let (mut queries, mut parts) = (Vec::new(), Vec::with_capacity(proofs.len()));
        for (shard, proof) in proofs {
            let RoundShard { certified, sent_reads, .. } = &mut self.shards[shard.index()];
            let (tree, reads, start) =
                (certified.as_ref()?.tree, std::mem::take(sent_reads), queries.len());
            queries.reserve(2 * reads.len());
            let ends = Vec::from_iter(reads.iter().map(|read| {
                read.append_queries(&mut queries);
                queries.len() - start
            }));
            if !reads.is_empty() {
                parts.push((*shard, reads, ends, (tree, start..queries.len(), &proof[..])));
            }
        }
        let tree_proofs = parts.iter().map(|(.., it)| (it.0, &queries[it.1.clone()], it.2));
        let previous_bytes = self.trees.count_bytes();
        let records = self.trees.insert_proofs(&Vec::from_iter(tree_proofs)).ok()?;
        let (mut read_count, mut byte_count) = (0, self.trees.count_bytes() - previous_bytes);
        for ((shard, reads, ends, (.., proof)), records) in parts.iter().zip(&records) {
            read_count += reads.len();
            byte_count += proof.len() + self.add_results(*shard, reads, ends, records)?;
        }
        Some((read_count, byte_count))
    }

    /// Decodes the `records` of `reads`, whose queries end at `ends`. Returns the bytes of the results.
    fn add_results(
        &mut self,
        shard: ShardId,
        reads: &[Read],
        ends: &[usize],
        records: &ProvenRecords,
    ) -> Option<usize> {
        let RoundShard { certified, slot_indexes, .. } = &mut self.shards[shard.index()];
        let (head, mut start, mut result_bytes) = (&certified.as_ref()?.head, 0, 0);
        for (read, &end) in reads.iter().zip(ends) {
            let mut own = (std::mem::replace(&mut start, end)..end).map(|index| &records[index]);
            let own = [own.next(), own.next()].map(Option::unwrap_or_default);
            let instant = RoundInstant::new(head, &self.start);
            let result = ReadResult::decode_unproven(*read, own, true, instant).ok()?;
            let entry_count = result.entries().len();
            self.grant_count += if let Read::Access { .. } = read { entry_count } else { 0 };
            if entry_count > UNCACHED_ENTRY_COUNT_MAX && self.grant_count <= ROUND_GRANT_COUNT_MAX {
                result.cache_group_keys();
            }
            result_bytes += size_of::<Slot>() + count_record_bytes(&result);
            self.slots[slot_indexes.pop_front()? as usize] = Slot::Proven(result);
        }
        Some(result_bytes)
    }

    /// Proves `reads` of `shard`, whose records the round must have.
    pub(super) fn prove_reads(&self, shard: ShardId, reads: Vec<Read>) -> Option<ShardProof> {
        let mut queries = Vec::with_capacity(2 * reads.len());
        reads.iter().for_each(|read| read.append_queries(&mut queries));
        let (state_proof, state_proof_parts) =
            self.trees.prove_with_parts(self.find_shard(shard)?.tree, &queries)?;
        let hints = EncodingHints { state_proof_parts, ..EncodingHints::default() };
        Some(ShardProof { shard, reads, state_proof, hints })
    }
}
