//! The node's end of the compact encoding.

use std::collections::BTreeMap;

use crate::split_prefix_proof;
use freshledger_proof::Hash;
use freshledger_proof::log::Frontier;
use freshledger_wire::{Declaration, ProofParts, Response, ResponseFrame};

use super::cache::SentCache;
use super::dictionary::compute_frontier_checksum;
use super::leaves::write_leaves;
use super::primitives::Writer;
use super::reads::ReadWriter;
use super::state_proof::{may_prove_parent, write_state_proof};
use super::upper_cache::{UpperCache, has_upper_hash};
use super::{
    ABSENT_SUBTREE_HASHES, CALL_PART_TAG, COMPACT_TAG, ConnectionState, DEPENDENT_PROOFS_TAG,
    HeadEncoding, OMITTED_ROOT, PreviousHead, RELATIVE_TAG, STATE_PROOFS_TAG, TIMED_COUNT_OFFSET,
};
use freshledger_protocol::call::{CallPart, ShardProof};
use freshledger_protocol::wire::{CertifiedResponse, CheckDigests, ShardAnswer};
use freshledger_protocol::{Certificate, Head, ShardId, encode};

/// A declared frontier that is further behind belongs to a restore. Its client may not read the shard
/// again soon, so it gets the shorter link that lacks the new frontier.
const DECLARED_EXTENSION_SIZE_MAX: u64 = 1 << 13;

/// The client hashes a proof twice to save its root, which pays only for that of one or two checks.
const ROOTLESS_PROOF_BYTES_MAX: usize = 3_072;

/// Encodes the frames of one connection. Each result must be sent, in the order of the calls.
///
/// The default omits nothing that follows from a request. It
/// therefore also encodes a frame that was altered or answers another request.
#[derive(Debug, Clone, Default)]
pub struct ResponseEncoder {
    state: ConnectionState,
    cache: SentCache,
    upper_cache: UpperCache,
    /// The checksum of each frontier that the client has declared since the shard's last link.
    declared_frontiers: BTreeMap<ShardId, u64>,
    /// Whether frames omit what follows from their request.
    is_relative: bool,
}

impl ResponseEncoder {
    /// Creates the encoder of a prover's frames, which omit what follows from their request.
    pub fn for_prover() -> Self {
        Self { is_relative: true, ..Self::default() }
    }

    /// Takes a request's `declaration`. It must get all of the connection in order, or none.
    pub fn record_declaration(&mut self, declaration: &Declaration) {
        self.declared_frontiers.extend(declaration.frontiers.iter().copied());
    }

    /// Returns the compact encoding of a certified response or a part with a credit, which only a request with
    /// a [`Schedule`](freshledger_wire::schedule::Schedule) gets, and of the proofs of ancestors. Any other `frame`
    /// has its Borsh encoding.
    pub fn encode_frame(&mut self, frame: &ResponseFrame) -> Vec<u8> {
        let (id, credit) = match (frame.credit, &frame.response) {
            (Some(credit), Response::Certified(_) | Response::CallPart(_)) => (frame.id, credit),
            (None, Response::DependentProofs(proofs)) => {
                let mut writer =
                    Writer(Vec::with_capacity(borsh::object_length(frame).unwrap_or(0)));
                writer.write_value(&(frame.id, DEPENDENT_PROOFS_TAG));
                self.write_shard_proofs(&mut writer, proofs, &[]);
                return writer.0;
            }
            _ => return self.encode_ancestor_proofs(frame).unwrap_or_else(|| encode(frame)),
        };
        let writer = &mut Writer(Vec::with_capacity(borsh::object_length(frame).unwrap_or(0)));
        match &frame.response {
            Response::Certified(response) => {
                writer
                    .write_value(&(id, if self.is_relative { RELATIVE_TAG } else { COMPACT_TAG }));
                writer.write_varint(credit);
                self.write_certified(writer, response);
            }
            Response::CallPart(part) => {
                writer.write_value(&(id, CALL_PART_TAG));
                writer.write_varint(credit);
                let is_relative = std::mem::take(&mut self.is_relative);
                self.write_call_part(writer, part);
                self.is_relative = is_relative;
            }
            _ => unreachable!("other responses have returned"),
        }
        std::mem::take(&mut writer.0)
    }

    fn write_certified(&mut self, writer: &mut Writer, response: &CertifiedResponse) {
        self.write_certificate(writer, &response.certificate);
        writer.write_varint(response.nonce_index);
        writer.write_varint(response.nonce_count);
        writer.write_hashes(&response.nonce_proof, &[]);
        writer.write_hashes(&response.heads_proof, &ABSENT_SUBTREE_HASHES);
        writer.write_varint(response.answers.len() as u64);
        response.answers.iter().for_each(|answer| self.write_answer(writer, answer));
    }

    fn write_call_part(&mut self, writer: &mut Writer, part: &CallPart) {
        let CallPart { round, heads, proofs, decided, refused, hints } = part;
        writer.write_value(&(round, refused));
        writer.write_varint(decided.len() as u64);
        decided.iter().for_each(|index| writer.write_varint(*index));
        writer.write_varint(heads.len() as u64);
        heads.iter().for_each(|response| self.write_certified(writer, response));
        self.write_shard_proofs(writer, proofs, &hints.check_digests);
    }

    fn write_shard_proofs(
        &mut self,
        writer: &mut Writer,
        proofs: &[ShardProof],
        checks: &[(u32, CheckDigests)],
    ) {
        writer.write_varint(proofs.len() as u64);
        let mut ids = Vec::new();
        for ShardProof { shard, state_proof, hints, .. } in proofs {
            writer.write_value(shard);
            let (parts, cache) = (&hints.state_proof_parts, Some(&mut self.cache));
            write_state_proof(writer, state_proof, parts, cache, None, |id| ids.push(id));
        }
        let mut read_writer = ReadWriter::new(checks, &ids);
        proofs.iter().for_each(|proof| read_writer.write_reads(writer, &proof.reads));
    }

    /// Shortens the records of a follow-up that proves a parent or goes to a gateway. Other follow-ups are too small to gain.
    fn encode_ancestor_proofs(&mut self, frame: &ResponseFrame) -> Option<Vec<u8>> {
        let Response::StateProofs(proofs, ProofParts(parts)) = &frame.response else { return None };
        let pairs = proofs.iter().zip(parts);
        if proofs.len() != parts.len()
            || !pairs
                .clone()
                .any(|((_, proof), parts)| has_upper_hash(parts) || may_prove_parent(proof, parts))
        {
            return None;
        }
        let mut writer = Writer(Vec::with_capacity(borsh::object_length(frame).unwrap_or(0)));
        writer.write_value(&(frame.id, STATE_PROOFS_TAG));
        writer.write_varint(frame.credit?);
        writer.write_varint(proofs.len() as u64);
        for ((shard, proof), parts) in pairs {
            writer.write_value(shard);
            let upper_slots = self.upper_cache.begin_proof(*shard, parts);
            write_state_proof(&mut writer, proof, parts, None, upper_slots, drop);
        }
        Some(writer.0)
    }

    fn write_certificate(&mut self, writer: &mut Writer, certificate: &Certificate) {
        if !self.is_relative {
            writer.write_value(&(certificate.nonce_root, certificate.heads_root));
        }
        let has_times = certificate.find_latest_time().is_some();
        let count = certificate.signatures.len() as u64;
        writer.write_varint(if has_times { count + TIMED_COUNT_OFFSET } else { count });
        for signer in &certificate.signatures {
            writer.write_varint(signer.node.0);
            writer.write_varint(signer.shard_mask.0 ^ self.state.shard_mask.0);
            writer.write_value(&signer.signature);
            self.state.shard_mask = signer.shard_mask;
            if let Some(time) = signer.time.filter(|_| has_times) {
                writer.write_varint(time.0 ^ std::mem::replace(&mut self.state.time, time).0);
            }
        }
    }

    fn write_answer(&mut self, writer: &mut Writer, answer: &ShardAnswer) {
        let ShardAnswer { head, write_leaf_indexes, leaves, leaves_proof, .. } = answer;
        writer.write_value(&head.shard);
        self.write_head(writer, answer);
        let parts = &answer.hints.state_proof_parts;
        let (cache, upper_slots) =
            (Some(&mut self.cache), self.upper_cache.begin_proof(head.shard, parts));
        write_state_proof(writer, &answer.state_proof, parts, cache, upper_slots, drop);
        let has_leaves =
            !(write_leaf_indexes.is_empty() && leaves.is_empty() && leaves_proof.is_empty());
        writer.write_value(&has_leaves);
        if has_leaves {
            match self.is_relative {
                true => write_leaves(writer, answer),
                false => writer.write_value(&(write_leaf_indexes, leaves)),
            }
            let dictionary = self.state.get_log_dictionary(head.shard, &answer.consistency_proof);
            writer.write_hashes(leaves_proof, dictionary);
        }
    }

    fn write_head(&mut self, writer: &mut Writer, answer: &ShardAnswer) {
        let ShardAnswer { head, linked_size, consistency_proof: proof, hints, .. } = answer;
        let is_linked = |previous: &&PreviousHead| {
            (previous.head.epoch, previous.head.size) == (head.epoch, *linked_size)
        };
        let previous = self.state.find_head(head.shard).filter(is_linked);
        let declared_checksum = self.declared_frontiers.get(&head.shard).copied();
        if head.size > *linked_size {
            self.declared_frontiers.remove(&head.shard);
        }
        match previous.filter(|_| proof.is_empty()).map(|previous| previous.head) {
            Some(sent) if sent == *head => return writer.write_value(&HeadEncoding::Repeated),
            Some(sent) if sent == (Head { state_root: OMITTED_ROOT, ..*head }) => {
                writer.write_value(&(HeadEncoding::RepeatedLog, head.state_root));
                return self.state.set_head(*head, previous.and_then(|it| it.frontier.clone()));
            }
            _ => {}
        }
        let frontier = hints.frontier.as_ref().filter(|frontier| {
            frontier.size() == head.size && (previous.is_some() || declared_checksum.is_some())
        });
        let Some((old_frontier, extension)) =
            frontier.and_then(|frontier| split_prefix_proof(*linked_size, proof, frontier))
        else {
            return self.write_link(writer, answer, &[]);
        };
        // A proof from another frontier is evidence of a fork, and must arrive unchanged.
        let is_declared = declared_checksum
            .is_some_and(|checksum| checksum == compute_frontier_checksum(&old_frontier));
        let has_short_proof = (1..=ROOTLESS_PROOF_BYTES_MAX).contains(&answer.state_proof.len());
        let extended = match self.is_relative && has_short_proof {
            true => HeadEncoding::ExtendedLog,
            false => HeadEncoding::Extended,
        };
        let (encoding, old_hashes) = match previous.map(|previous| previous.frontier.as_deref()) {
            Some(Some(sent)) if *sent == old_frontier => (extended, &[][..]),
            _ if is_declared && head.size - linked_size <= DECLARED_EXTENSION_SIZE_MAX => {
                (HeadEncoding::Declared, &[][..])
            }
            Some(None) => (extended, old_frontier.hashes()),
            _ => {
                let declared = is_declared.then_some(&old_frontier);
                return self.write_link(writer, answer, declared.map_or(&[], Frontier::hashes));
            }
        };
        self.write_extension(writer, answer, encoding, [old_hashes, &extension]);
    }

    fn write_extension(
        &mut self,
        writer: &mut Writer,
        answer: &ShardAnswer,
        encoding: HeadEncoding,
        hash_lists: [&[Hash]; 2],
    ) {
        let mut head = answer.head;
        writer.write_value(&encoding);
        if let HeadEncoding::Declared = encoding {
            writer.write_varint(head.epoch.0);
            writer.write_varint(answer.linked_size);
        }
        writer.write_varint(head.size - answer.linked_size);
        match encoding {
            HeadEncoding::ExtendedLog => head.state_root = OMITTED_ROOT,
            _ => writer.write_value(&head.state_root),
        }
        hash_lists.iter().for_each(|hashes| writer.0.extend_from_slice(hashes.as_flattened()));
        self.state.set_head(head, answer.hints.frontier.clone());
    }

    /// Writes a head with its whole consistency proof, which may refer to `declared_hashes`.
    fn write_link(&mut self, writer: &mut Writer, answer: &ShardAnswer, declared_hashes: &[Hash]) {
        let ShardAnswer { head, linked_size, consistency_proof: proof, hints, .. } = answer;
        // Only a prover sets a frontier, and its proof leads to its root.
        let is_root_omitted = hints.frontier.is_some() && (1..head.size).contains(linked_size);
        writer.write_value(&if is_root_omitted {
            HeadEncoding::Linked
        } else {
            HeadEncoding::Literal
        });
        for value in [head.epoch.0, head.size, *linked_size] {
            writer.write_varint(value);
        }
        writer.write_value(&head.state_root);
        writer.write_hashes(proof, declared_hashes);
        if !is_root_omitted {
            writer.write_value(&head.log_root);
        }
        self.state.set_head(*head, None);
    }
}
