//! The client's end of the compact encoding.

use std::sync::Arc;

use freshledger_proof::Hash;
use freshledger_proof::log::{Frontier, compute_new_root, extend_frontier};

use super::cache::ReceivedCache;
use super::primitives::Reader;
use super::state_proof::read_state_proof;
use super::{ABSENT_SUBTREE_HASHES, COMPACT_TAG, ConnectionState, HeadEncoding, PreviousHead};
use crate::limits::RESPONSE_BYTES_MAX;
use crate::wire::{CertifiedResponse, Response, ResponseFrame, ShardAnswer};
use crate::{Certificate, DecodeError, Epoch, Head, NodeId, NodeSignature, ShardId, decode};

/// Decodes the frames of one connection. It must get all of them in order, even those of abandoned
/// requests. After an error, the connection must be closed.
#[derive(Debug, Clone, Default)]
pub struct ResponseDecoder {
    state: ConnectionState,
    cache: ReceivedCache,
}

impl ResponseDecoder {
    /// Decodes a `payload` in the compact or the Borsh encoding.
    pub fn decode_frame(&mut self, payload: &[u8]) -> Result<ResponseFrame, DecodeError> {
        let reader = &mut Reader(payload);
        let (id, COMPACT_TAG) = reader.read_value()? else { return decode(payload) };
        let credit = Some(reader.read_varint()?);
        let mut response = CertifiedResponse {
            certificate: self.read_certificate(reader)?,
            nonce_index: reader.read_varint()?,
            nonce_count: reader.read_varint()?,
            nonce_proof: reader.read_hashes(&[])?,
            heads_proof: reader.read_hashes(&ABSENT_SUBTREE_HASHES)?,
            answers: Vec::new(),
        };
        let answer_count: u8 = reader.read_varint()?;
        response.answers.reserve_exact(answer_count.into());
        let mut remaining_bytes = RESPONSE_BYTES_MAX;
        for _ in 0..answer_count {
            let answer = self.read_answer(reader, remaining_bytes)?;
            remaining_bytes = remaining_bytes.saturating_sub(answer.state_proof.len());
            response.answers.push(answer);
        }
        if !reader.0.is_empty() {
            return Err(DecodeError::new("compact frame has trailing bytes"));
        }
        Ok(ResponseFrame { id, response: Response::Certified(response), credit })
    }

    fn read_certificate(&mut self, reader: &mut Reader) -> Result<Certificate, DecodeError> {
        let (nonce_root, heads_root) = reader.read_value()?;
        let signatures = (0..reader.read_varint::<u8>()?).map(|_| {
            let node = NodeId(reader.read_varint()?);
            self.state.shard_mask.0 ^= reader.read_varint::<u64>()?;
            let shard_mask = self.state.shard_mask;
            Ok(NodeSignature { node, shard_mask, signature: reader.read_value()? })
        });
        Ok(Certificate {
            nonce_root,
            heads_root,
            signatures: signatures.collect::<Result<_, _>>()?,
        })
    }

    fn read_answer(
        &mut self,
        reader: &mut Reader,
        proof_bytes_max: usize,
    ) -> Result<ShardAnswer, DecodeError> {
        let shard = reader.read_value()?;
        let mut answer = self.read_head(reader, shard)?;
        answer.state_proof = read_state_proof(reader, &mut self.cache, proof_bytes_max)?;
        if reader.read_value()? {
            (answer.write_leaf_indexes, answer.leaves) = reader.read_value()?;
            let dictionary = self.state.get_log_dictionary(shard, &answer.consistency_proof);
            answer.leaves_proof = reader.read_hashes(dictionary)?;
        }
        Ok(answer)
    }

    /// Returns an answer with only its head and its link.
    fn read_head(
        &mut self,
        reader: &mut Reader,
        shard: ShardId,
    ) -> Result<ShardAnswer, DecodeError> {
        let (answer, frontier) = match (reader.read_value()?, self.state.find_head(shard)) {
            (encoding @ (HeadEncoding::Literal | HeadEncoding::Linked), _) => {
                let epoch = Epoch(reader.read_varint()?);
                let (size, linked_size) = (reader.read_varint()?, reader.read_varint()?);
                let (state_root, proof) = (reader.read_value()?, reader.read_hashes(&[])?);
                let log_root = match encoding {
                    HeadEncoding::Literal => reader.read_value()?,
                    _ => compute_new_root(linked_size, size, &proof).ok_or_else(|| {
                        DecodeError::new(format!("invalid link from {linked_size} to {size}"))
                    })?,
                };
                let head = Head { shard, epoch, size, log_root, state_root };
                (ShardAnswer::new(head, linked_size, proof), None)
            }
            (HeadEncoding::Repeated, Some(&PreviousHead { head, .. })) => {
                return Ok(ShardAnswer::new(head, head.size, Vec::new()));
            }
            (HeadEncoding::Extended, Some(previous)) => {
                let (answer, frontier) = read_extension(reader, previous)?;
                (answer, Some(Arc::new(frontier)))
            }
            (_, None) => {
                return Err(DecodeError::new(format!("shard {shard} has no previous head")));
            }
        };
        self.state.set_head(answer.head, frontier);
        Ok(answer)
    }
}

fn read_extension(
    reader: &mut Reader,
    previous: &PreviousHead,
) -> Result<(ShardAnswer, Frontier), DecodeError> {
    let old_size = previous.head.size;
    // A sum that wraps is below `old_size`, which `extend_frontier` rejects.
    let size = old_size.wrapping_add(reader.read_varint()?);
    let state_root = reader.read_value()?;
    let old_frontier = match &previous.frontier {
        Some(frontier) => frontier,
        None => {
            let hashes = (0..old_size.count_ones()).map(|_| reader.read_value::<Hash>());
            &Frontier::from_hashes(old_size, hashes.collect::<Result<_, _>>()?)
                .map_err(DecodeError::new)?
        }
    };
    let (frontier, proof) = extend_frontier(old_frontier, size, || reader.read_value().ok())
        .ok_or_else(|| DecodeError::new(format!("invalid extension from {old_size} to {size}")))?;
    let head = Head { size, log_root: frontier.root(), state_root, ..previous.head };
    Ok((ShardAnswer::new(head, old_size, proof), frontier))
}
