//! The node's end of the compact encoding.

use freshledger_proof::log::split_prefix_proof;

use super::cache::SentCache;
use super::primitives::Writer;
use super::state_proof::write_state_proof;
use super::{ABSENT_SUBTREE_HASHES, COMPACT_TAG, ConnectionState, HeadEncoding, PreviousHead};
use crate::wire::{ACCOUNT_FILTER_WIRE_VERSION, Response, ResponseFrame, ShardAnswer};
use crate::{Certificate, encode};

/// The frames of a restore, whose hashes rarely repeat, do not allocate or use the cache.
const UNCACHED_FRAME_COUNT: u64 = 2;

/// Encodes the frames of one connection. Each result must be sent, in the order of the calls.
#[derive(Debug, Clone, Default)]
pub struct ResponseEncoder {
    state: ConnectionState,
    cache: SentCache,
    frame_count: u64,
    /// Whether the client's wire version lacks the cache.
    is_client_outdated: bool,
}

impl ResponseEncoder {
    /// Creates the encoder for a client of `wire_version`. The default is the newest version.
    pub fn new(wire_version: u16) -> Self {
        Self { is_client_outdated: wire_version < ACCOUNT_FILTER_WIRE_VERSION, ..Self::default() }
    }

    /// Returns the compact encoding of a certified response with a credit, which only a request with
    /// a [`Schedule`](crate::schedule::Schedule) gets, and the Borsh encoding of any other `frame`.
    pub fn encode_frame(&mut self, frame: &ResponseFrame) -> Vec<u8> {
        let ResponseFrame { id, response: Response::Certified(response), credit: Some(credit) } =
            frame
        else {
            return encode(frame);
        };
        let writer = &mut Writer(Vec::with_capacity(borsh::object_length(frame).unwrap_or(0)));
        self.frame_count += 1;
        writer.write_value(&(id, COMPACT_TAG));
        writer.write_varint(*credit);
        self.write_certificate(writer, &response.certificate);
        writer.write_varint(response.nonce_index);
        writer.write_varint(response.nonce_count);
        writer.write_hashes(&response.nonce_proof, &[]);
        writer.write_hashes(&response.heads_proof, &ABSENT_SUBTREE_HASHES);
        writer.write_varint(response.answers.len() as u64);
        response.answers.iter().for_each(|answer| self.write_answer(writer, answer));
        std::mem::take(&mut writer.0)
    }

    fn write_certificate(&mut self, writer: &mut Writer, certificate: &Certificate) {
        writer.write_value(&(certificate.nonce_root, certificate.heads_root));
        writer.write_varint(certificate.signatures.len() as u64);
        for signer in &certificate.signatures {
            writer.write_varint(signer.node.0);
            writer.write_varint(signer.shard_mask.0 ^ self.state.shard_mask.0);
            writer.write_value(&signer.signature);
            self.state.shard_mask = signer.shard_mask;
        }
    }

    fn write_answer(&mut self, writer: &mut Writer, answer: &ShardAnswer) {
        let ShardAnswer { head, write_leaf_indexes, leaves, leaves_proof, .. } = answer;
        writer.write_value(&head.shard);
        self.write_head(writer, answer);
        let cache = (self.frame_count > UNCACHED_FRAME_COUNT && !self.is_client_outdated)
            .then_some(&mut self.cache);
        write_state_proof(writer, &answer.state_proof, &answer.hints.state_proof_parts, cache);
        let has_leaves =
            !(write_leaf_indexes.is_empty() && leaves.is_empty() && leaves_proof.is_empty());
        writer.write_value(&has_leaves);
        if has_leaves {
            writer.write_value(&(write_leaf_indexes, leaves));
            let dictionary = self.state.get_log_dictionary(head.shard, &answer.consistency_proof);
            writer.write_hashes(leaves_proof, dictionary);
        }
    }

    fn write_head(&mut self, writer: &mut Writer, answer: &ShardAnswer) {
        let ShardAnswer { head, linked_size, consistency_proof: proof, hints, .. } = answer;
        let is_linked = |previous: &&PreviousHead| {
            (previous.head.epoch, previous.head.size) == (head.epoch, *linked_size)
        };
        if let Some(previous) = self.state.find_head(head.shard).filter(is_linked) {
            if previous.head == *head && proof.is_empty() {
                return writer.write_value(&HeadEncoding::Repeated);
            }
            if let Some(frontier) = &hints.frontier
                && frontier.size() == head.size
                && let Some((old_frontier, extension)) =
                    split_prefix_proof(*linked_size, proof, frontier)
                // A proof from another frontier is evidence of a fork, and must arrive unchanged.
                && previous.frontier.as_deref().is_none_or(|sent| *sent == old_frontier)
            {
                writer.write_value(&HeadEncoding::Extended);
                writer.write_varint(head.size - linked_size);
                writer.write_value(&head.state_root);
                if previous.frontier.is_none() {
                    writer.0.extend_from_slice(old_frontier.hashes().as_flattened());
                }
                writer.0.extend_from_slice(extension.as_flattened());
                return self.state.set_head(*head, hints.frontier.clone());
            }
        }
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
        writer.write_hashes(proof, &[]);
        if !is_root_omitted {
            writer.write_value(&head.log_root);
        }
        self.state.set_head(*head, None);
    }
}
