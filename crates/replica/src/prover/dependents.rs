//! Proves the ancestors and memberships on which the checks of a request depend, at the heads that
//! answer it. That saves its client a request and a round. An omitted read costs only that step.

use freshledger_merkle::state::{PageAccess, prefetch_records};
use freshledger_protocol::call::ShardProof;
use freshledger_protocol::limits::{ANCESTORS_MAX, SHARD_READS_MAX};
use freshledger_protocol::wire::EncodingHints;
use freshledger_protocol::{ObjectKey, Read, Role, ShardId};
use freshledger_wire::DEPENDENT_READS_MAX;

use super::hints::append_own_groups;
use super::{list_queries, prefetch_for_proofs};
use crate::ShardVersion;

/// No further shard is proven after this many bytes.
const PROOF_BYTES_MAX: usize = 1 << 20;
/// The shards whose paths are prefetched together.
const PREFETCH_SHARD_COUNT: usize = 16;

/// One shard of a response.
pub struct ProvenShard<'a> {
    /// The reads that its answer proves.
    pub reads: &'a [Read],
    /// The answer's [`EncodingHints::linked_documents`].
    pub linked_documents: &'a [ObjectKey],
    /// The state at the answer's head.
    pub version: &'a ShardVersion,
}

/// The dependent reads that were found so far.
struct Search<'a> {
    /// Indexed by shard. A shard without an answer is `None`.
    shards: &'a [Option<ProvenShard<'a>>],
    reads: Vec<Vec<Read>>,
    read_count: usize,
}

impl<'a> Search<'a> {
    fn compute_shard(&self, read: &Read) -> ShardId {
        read.object().compute_shard(self.shards.len() as u8)
    }

    /// Adds `read` and returns its shard's version, unless it is known or cannot be answered.
    fn add_read(&mut self, read: Read) -> Option<&'a ShardVersion> {
        let index = self.compute_shard(&read).index();
        let (shard, reads) = (self.shards[index].as_ref()?, &mut self.reads[index]);
        if self.read_count == DEPENDENT_READS_MAX
            || reads.len() == SHARD_READS_MAX
            || reads.contains(&read)
            || shard.reads.contains(&read)
        {
            return None;
        }
        reads.push(read);
        self.read_count += 1;
        Some(shard.version)
    }

    /// Adds the groups and the parents of the documents in `level`, and returns the new parents. Each
    /// has the role that its principal holds on the documents below it.
    fn expand_level(&mut self, level: Level<'a>) -> Level<'a> {
        let (mut parents, mut memberships) = (Vec::new(), Vec::new());
        for (read, role, version) in level {
            let links = append_own_groups(&read, role, &version.state, &mut memberships);
            if let (Ok((Some(object), role)), Read::Access { position, .. }) = (links, read) {
                let parent = Read::Access { object, position };
                parents.extend(self.add_read(parent).map(|version| (parent, role, version)));
            }
            memberships.drain(..).for_each(|read| _ = self.add_read(read));
            if self.read_count == DEPENDENT_READS_MAX {
                return Vec::new();
            }
        }
        parents
    }
}

type Level<'a> = Vec<(Read, Option<Role>, &'a ShardVersion)>;

/// Proves the reads that depend on each [`Read::Access`] of `shards`, which has an element for every
/// shard of the cluster. It never waits for a page.
pub fn prove_dependent_reads(shards: &[Option<ProvenShard<'_>>]) -> Vec<ShardProof> {
    let mut level = Vec::from_iter(shards.iter().flatten().flat_map(|shard| {
        let is_linked = |read: &&Read| {
            matches!(read, Read::Access { object, .. } if shard.linked_documents.contains(object))
        };
        shard.reads.iter().filter(is_linked).map(|read| (*read, None, shard.version))
    }));
    let mut search = Search { shards, reads: vec![Vec::new(); shards.len()], read_count: 0 };
    for _ in 0..=ANCESTORS_MAX {
        level = search.expand_level(level);
        if level.is_empty() {
            break;
        }
        let headers = level.iter().map(|(read, _, it)| (&it.state, read.object().to_header_key()));
        prefetch_records(headers);
    }
    let pairs = search.reads.into_iter().zip(shards).filter(|(reads, _)| !reads.is_empty());
    let mut jobs =
        Vec::from_iter(pairs.flat_map(|(reads, it)| Some((reads, it.as_ref()?.version))));
    let (mut proofs, mut byte_count) = (Vec::with_capacity(jobs.len()), 0);
    for chunk in jobs.chunks_mut(PREFETCH_SHARD_COUNT) {
        prefetch_for_proofs(chunk.iter().map(|(reads, version)| (&reads[..], *version)));
        for (reads, version) in chunk {
            if byte_count < PROOF_BYTES_MAX
                && let Some(proof) = prove_reads(std::mem::take(reads), version)
            {
                byte_count += proof.state_proof.len();
                proofs.push(proof);
            }
        }
    }
    proofs
}

fn prove_reads(reads: Vec<Read>, version: &ShardVersion) -> Option<ShardProof> {
    let (state_proof, state_proof_parts) =
        version.state.prove_with_parts(&list_queries(&reads), PageAccess::CachedOnly).ok()?;
    let hints = EncodingHints { state_proof_parts, ..EncodingHints::default() };
    Some(ShardProof { shard: version.head.shard, reads, state_proof, hints })
}
