//! The client's end of the compact encoding.

use std::sync::Arc;

use crate::{compute_new_root, extend_frontier};
use freshledger_proof::Hash;
use freshledger_proof::log::{self, Frontier};
use freshledger_proof::state::compute_proof_root;
use freshledger_wire::{Declaration, Response, ResponseFrame};

use super::cache::ReceivedCache;
use super::dictionary::compute_frontier_checksum;
use super::leaves::read_leaves;
use super::primitives::Reader;
use super::reads::ReadReader;
use super::state_proof::read_state_proof;
use super::upper_cache::UpperCache;
use super::{
    ABSENT_SUBTREE_HASHES, CALL_PART_TAG, COMPACT_TAG, ConnectionState, DEPENDENT_PROOFS_TAG,
    Dictionary, HeadEncoding, OMITTED_ROOT, PreviousHead, RELATIVE_TAG, STATE_PROOFS_TAG,
    TIMED_COUNT_OFFSET,
};
use freshledger_protocol::call::{CallPart, CheckItem, ShardProof};
use freshledger_protocol::limits::{RESPONSE_BYTES_MAX, SHARD_COUNT_MAX};
use freshledger_protocol::wire::{CertifiedRequest, CertifiedResponse, ShardAnswer, ShardRequest};
use freshledger_protocol::{
    Certificate, DecodeError, Epoch, Head, NodeId, NodeSignature, ShardId, decode,
};

const DECLARED_FRONTIERS_MAX: usize = 2 * SHARD_COUNT_MAX as usize;

/// Decodes the frames of one connection. It must get all of them in order, even those of abandoned
/// requests. After an error, the connection must be closed.
#[derive(Debug, Clone, Default)]
pub struct ResponseDecoder {
    shard_count: u8,
    state: ConnectionState,
    cache: ReceivedCache,
    upper_cache: UpperCache,
    dictionary: Dictionary,
    /// Each stays until the connection has carried a larger head of its shard.
    declared_frontiers: Vec<(ShardId, Arc<Frontier>)>,
}

/// What the answers of one frame share.
struct FrameContext<'a> {
    is_relative: bool,
    requests: &'a [ShardRequest],
    proof_bytes_max: usize,
}

impl ResponseDecoder {
    /// Creates the decoder of a client of a cluster with `shard_count` shards.
    pub fn new(shard_count: u8, dictionary: Dictionary) -> Self {
        Self { shard_count, dictionary, ..Self::default() }
    }

    /// Returns the declaration to send with `request`, unless it would be empty.
    pub fn build_declaration(&mut self, request: &CertifiedRequest) -> Option<Declaration> {
        self.declare_sizes(request.shards.iter().map(|request| (request.shard, request.known_size)))
    }

    /// Like [`Self::build_declaration`], for the `known_sizes` of a call to a gateway.
    pub fn declare_sizes(
        &mut self,
        known_sizes: impl Iterator<Item = (ShardId, u64)>,
    ) -> Option<Declaration> {
        let frontiers = known_sizes.filter_map(|(shard, size)| self.declare_frontier(shard, size));
        let declaration = Declaration { frontiers: frontiers.collect(), values: Vec::new() };
        (declaration != Declaration::default()).then_some(declaration)
    }

    fn declare_frontier(&mut self, shard: ShardId, known_size: u64) -> Option<(ShardId, u64)> {
        let is_carried = |previous: &PreviousHead| {
            (previous.head.size, previous.frontier.is_some()) >= (known_size, true)
        };
        if self.state.find_head(shard).is_some_and(is_carried)
            || self.declared_frontiers.len() == DECLARED_FRONTIERS_MAX
            || self.find_declared(shard, known_size).is_some()
        {
            return None;
        }
        let frontier = self.dictionary.find_frontier(shard, known_size)?;
        let checksum = compute_frontier_checksum(&frontier);
        self.declared_frontiers.push((shard, frontier));
        Some((shard, checksum))
    }

    fn find_declared(&self, shard: ShardId, size: u64) -> Option<&Frontier> {
        let mut declared = self.declared_frontiers.iter();
        let found = declared.find(|(other, frontier)| (*other, frontier.size()) == (shard, size));
        found.map(|(_, frontier)| &**frontier)
    }

    /// Decodes a `payload` in the compact or the Borsh encoding.
    ///
    /// `find_request` returns the request with the frame's id. Without it, the response may lack the
    /// certificate's roots and the writes in its leaves, and then does not verify.
    pub fn decode_frame<'a>(
        &mut self,
        payload: &[u8],
        find_request: impl FnOnce(u64) -> Option<&'a CertifiedRequest>,
    ) -> Result<ResponseFrame, DecodeError> {
        self.decode_frame_with_checks(payload, find_request, |_| None)
    }

    /// Like [`Self::decode_frame`], on a connection that sends calls. `find_checks` returns the checks of
    /// the call with the frame's id. Without them, a part may lack its proofs.
    pub fn decode_frame_with_checks<'a>(
        &mut self,
        payload: &[u8],
        find_request: impl FnOnce(u64) -> Option<&'a CertifiedRequest>,
        find_checks: impl FnOnce(u64) -> Option<&'a [CheckItem]>,
    ) -> Result<ResponseFrame, DecodeError> {
        let reader = &mut Reader(payload);
        let (id, tag) = match reader.read_value()? {
            (id, STATE_PROOFS_TAG) => return self.read_state_proofs(reader, id),
            (id, CALL_PART_TAG) => return self.read_call_part(reader, id, find_checks(id)),
            (id, DEPENDENT_PROOFS_TAG) => {
                let proofs = self.read_shard_proofs(reader, Some(&[]), RESPONSE_BYTES_MAX)?;
                return Ok(ResponseFrame::new(id, Response::DependentProofs(proofs)));
            }
            (id, tag @ (COMPACT_TAG | RELATIVE_TAG)) => (id, tag),
            _ => return decode(payload),
        };
        let (is_relative, request) = (tag == RELATIVE_TAG, find_request(id));
        let credit = Some(reader.read_varint()?);
        let requests = request.map_or(&[][..], |request| &request.shards);
        let context =
            &mut FrameContext { is_relative, requests, proof_bytes_max: RESPONSE_BYTES_MAX };
        let mut response = self.read_certified(reader, context)?;
        if !reader.0.is_empty() {
            return Err(DecodeError::new("compact frame has trailing bytes"));
        }
        if let Some(request) = request.filter(|_| is_relative) {
            derive_roots(&mut response, request, self.shard_count).map_err(DecodeError::new)?;
        }
        Ok(ResponseFrame { id, response: Response::Certified(response), credit })
    }

    /// Returns the frontier of the last head of `shard`, if the connection has carried it.
    pub fn find_frontier(&self, shard: ShardId) -> Option<Arc<Frontier>> {
        self.state.find_head(shard)?.frontier.clone()
    }

    fn read_certified(
        &mut self,
        reader: &mut Reader,
        context: &mut FrameContext,
    ) -> Result<CertifiedResponse, DecodeError> {
        let roots = if context.is_relative { Default::default() } else { reader.read_value()? };
        let mut response = CertifiedResponse {
            certificate: self.read_certificate(reader, roots)?,
            nonce_index: reader.read_varint()?,
            nonce_count: reader.read_varint()?,
            nonce_proof: reader.read_hashes(&[])?,
            heads_proof: reader.read_hashes(&ABSENT_SUBTREE_HASHES)?,
            answers: Vec::new(),
        };
        let answer_count: u8 = reader.read_varint()?;
        response.answers.reserve_exact(answer_count.into());
        for _ in 0..answer_count {
            let answer = self.read_answer(reader, context)?;
            context.proof_bytes_max =
                context.proof_bytes_max.saturating_sub(answer.state_proof.len());
            response.answers.push(answer);
        }
        Ok(response)
    }

    fn read_call_part<'a>(
        &mut self,
        reader: &mut Reader<'a>,
        id: u64,
        checks: Option<&'a [CheckItem]>,
    ) -> Result<ResponseFrame, DecodeError> {
        let (credit, (round, refused)) = (Some(reader.read_varint()?), reader.read_value()?);
        let decided = (0..reader.read_varint::<u32>()?).map(|_| reader.read_varint());
        let decided = decided.collect::<Result<_, _>>()?;
        let context = &mut FrameContext {
            is_relative: false,
            requests: &[],
            proof_bytes_max: RESPONSE_BYTES_MAX,
        };
        let heads = (0..reader.read_varint::<u8>()?).map(|_| self.read_certified(reader, context));
        let heads = heads.collect::<Result<_, _>>()?;
        let proofs = self.read_shard_proofs(reader, checks, context.proof_bytes_max)?;
        let part = CallPart { round, heads, proofs, decided, refused, ..CallPart::default() };
        Ok(ResponseFrame { id, response: Response::CallPart(Box::new(part)), credit })
    }

    /// Reads the proofs that end a frame, which may expand to `bytes_max`.
    fn read_shard_proofs<'a>(
        &mut self,
        reader: &mut Reader<'a>,
        checks: Option<&'a [CheckItem]>,
        mut bytes_max: usize,
    ) -> Result<Vec<ShardProof>, DecodeError> {
        let (count, mut ids) = (reader.read_varint::<u8>()?, Vec::new());
        let mut proofs = Vec::with_capacity(count.into());
        for _ in 0..count {
            let shard = reader.read_value()?;
            let state_proof = read_state_proof(
                reader,
                (&mut self.cache, &mut self.upper_cache),
                shard,
                bytes_max,
                |id| ids.push(id),
            )?;
            bytes_max = bytes_max.saturating_sub(state_proof.len());
            let (reads, hints) = Default::default();
            proofs.push(ShardProof { shard, reads, state_proof, hints });
        }
        let mut read_reader = ReadReader::new(checks, ids);
        for proof in &mut proofs {
            proof.reads = read_reader.read_reads(reader)?;
        }
        if read_reader.lacks_checks {
            proofs.clear();
        }
        decode::<()>(reader.0).map(|()| proofs)
    }

    fn read_state_proofs(
        &mut self,
        reader: &mut Reader,
        id: u64,
    ) -> Result<ResponseFrame, DecodeError> {
        let (credit, proof_count): (u32, u8) = (reader.read_varint()?, reader.read_varint()?);
        let (mut proofs, mut bytes_max) = (Vec::new(), RESPONSE_BYTES_MAX);
        for _ in 0..proof_count {
            let shard = reader.read_value()?;
            let proof = read_state_proof(
                reader,
                (&mut self.cache, &mut self.upper_cache),
                shard,
                bytes_max,
                drop,
            )?;
            bytes_max = bytes_max.saturating_sub(proof.len());
            proofs.push((shard, proof));
        }
        decode::<()>(reader.0)?;
        let response = Response::StateProofs(proofs, Default::default());
        Ok(ResponseFrame { id, response, credit: Some(credit) })
    }

    fn read_certificate(
        &mut self,
        reader: &mut Reader,
        (nonce_root, heads_root): (Hash, Hash),
    ) -> Result<Certificate, DecodeError> {
        let descriptor: u64 = reader.read_varint()?;
        let timed_count = descriptor.checked_sub(TIMED_COUNT_OFFSET);
        let count = u8::try_from(timed_count.unwrap_or(descriptor)).map_err(DecodeError::new)?;
        let signatures = (0..count).map(|_| {
            let node = NodeId(reader.read_varint()?);
            self.state.shard_mask.0 ^= reader.read_varint::<u64>()?;
            let (shard_mask, signature) = (self.state.shard_mask, reader.read_value()?);
            if timed_count.is_some() {
                self.state.time.0 ^= reader.read_varint::<u64>()?;
            }
            let time = timed_count.map(|_| self.state.time);
            Ok::<_, DecodeError>(NodeSignature { node, shard_mask, time, signature })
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
        context: &FrameContext,
    ) -> Result<ShardAnswer, DecodeError> {
        let shard = reader.read_value()?;
        let mut answer = self.read_head(reader, shard)?;
        answer.state_proof = read_state_proof(
            reader,
            (&mut self.cache, &mut self.upper_cache),
            shard,
            context.proof_bytes_max,
            drop,
        )?;
        let request = context.requests.iter().find(|request| request.shard == shard);
        if let Some(request) = request.filter(|_| answer.head.state_root == OMITTED_ROOT) {
            let mut queries = Vec::with_capacity(2 * request.reads.len());
            request.reads.iter().for_each(|read| read.append_queries(&mut queries));
            answer.head.state_root =
                compute_proof_root(&queries, &answer.state_proof).map_err(DecodeError::new)?;
        }
        if reader.read_value()? {
            if context.is_relative {
                read_leaves(reader, &mut answer, request.map(|request| &request.writes[..]))?;
            } else {
                (answer.write_leaf_indexes, answer.leaves) = reader.read_value()?;
            }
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
                let declared = self.find_declared(shard, linked_size);
                let state_root = reader.read_value()?;
                let proof = reader.read_hashes(declared.map_or(&[], Frontier::hashes))?;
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
            (HeadEncoding::RepeatedLog, Some(previous)) => {
                let head = Head { state_root: reader.read_value()?, ..previous.head };
                (ShardAnswer::new(head, head.size, Vec::new()), previous.frontier.clone())
            }
            (encoding @ (HeadEncoding::Extended | HeadEncoding::ExtendedLog), Some(previous)) => {
                let Head { epoch, size, .. } = previous.head;
                read_extension(
                    reader,
                    encoding,
                    (shard, epoch, size),
                    previous.frontier.as_deref(),
                )?
            }
            (encoding @ HeadEncoding::Declared, _) => {
                let (epoch, size) = (Epoch(reader.read_varint()?), reader.read_varint()?);
                let frontier = self.find_declared(shard, size).ok_or_else(|| {
                    DecodeError::new(format!(
                        "shard {shard} has no declared frontier of size {size}"
                    ))
                })?;
                read_extension(reader, encoding, (shard, epoch, size), Some(frontier))?
            }
            (_, None) => {
                return Err(DecodeError::new(format!("shard {shard} has no previous head")));
            }
        };
        if let Some(frontier) = &frontier {
            self.dictionary.set_frontier(shard, Arc::clone(frontier));
        }
        (self.declared_frontiers)
            .retain(|(other, frontier)| *other != shard || frontier.size() >= answer.head.size);
        self.state.set_head(answer.head, frontier);
        Ok(answer)
    }
}

/// Sets the certificate's roots to those that the proofs lead to. The signatures then decide.
fn derive_roots(
    response: &mut CertifiedResponse,
    request: &CertifiedRequest,
    shard_count: u8,
) -> Result<(), log::ProofError> {
    let (index, count) = (response.nonce_index.into(), response.nonce_count.into());
    response.certificate.nonce_root = log::compute_inclusion_root(
        &request.nonce.hash_leaf(),
        index,
        count,
        &response.nonce_proof,
    )?;
    let heads = response.answers.iter().map(|answer| answer.head);
    let leaves = Vec::from_iter(heads.map(|head| (head.shard.0.into(), head.hash_leaf())));
    response.certificate.heads_root =
        log::compute_leaves_root(&leaves, shard_count.into(), &response.heads_proof)?;
    Ok(())
}

fn read_extension(
    reader: &mut Reader,
    encoding: HeadEncoding,
    (shard, epoch, old_size): (ShardId, Epoch, u64),
    old_frontier: Option<&Frontier>,
) -> Result<(ShardAnswer, Option<Arc<Frontier>>), DecodeError> {
    // A sum that wraps is below `old_size`, which `extend_frontier` rejects.
    let size = old_size.wrapping_add(reader.read_varint()?);
    let state_root = match encoding {
        HeadEncoding::ExtendedLog => OMITTED_ROOT,
        _ => reader.read_value()?,
    };
    let old_frontier = match old_frontier {
        Some(frontier) => frontier,
        None => {
            let hashes = (0..old_size.count_ones()).map(|_| reader.read_value::<Hash>());
            &Frontier::from_hashes(old_size, hashes.collect::<Result<_, _>>()?)
                .map_err(DecodeError::new)?
        }
    };
    let (frontier, proof) = extend_frontier(old_frontier, size, || reader.read_value().ok())
        .ok_or_else(|| DecodeError::new(format!("invalid extension from {old_size} to {size}")))?;
    let head = Head { shard, epoch, size, log_root: frontier.root(), state_root };
    Ok((ShardAnswer::new(head, old_size, proof), Some(Arc::new(frontier))))
}
