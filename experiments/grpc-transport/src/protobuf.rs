//! The generated types, and conversions to and from the types of the prover and the verifier.

use anyhow::{Context, Result, ensure};
use freshledger_protocol::{self as protocol, Hash, NodeId, Nonce, ShardId, decode, encode, wire};

tonic::include_proto!("freshledger");

pub fn parse_array<const N: usize>(bytes: Vec<u8>) -> Result<[u8; N]> {
    Ok(bytes[..].try_into()?)
}

fn parse_hashes(bytes: Vec<u8>) -> Result<Vec<Hash>> {
    let (hashes, remainder) = bytes.as_chunks();
    ensure!(remainder.is_empty(), "{} bytes are not a list of hashes", bytes.len());
    Ok(hashes.to_vec())
}

pub fn convert_request(
    freshledger_wire::RequestFrame { id, request, .. }: freshledger_wire::RequestFrame,
) -> CertifiedRequest {
    let freshledger_wire::Request::Certified(request) = request else {
        unreachable!("no workload sends it")
    };
    let convert_read = |read: &protocol::Read| Read {
        object: encode(read.object()),
        position: match read {
            protocol::Read::Access { position, .. } => Some(encode(position)),
            _ => None,
        },
    };
    let convert_shard = |shard: &wire::ShardRequest| ShardRequest {
        shard: shard.shard.0.into(),
        known_size: shard.known_size,
        reads: shard.reads.iter().map(convert_read).collect(),
    };
    CertifiedRequest {
        id,
        nonce: request.nonce.0.into(),
        manifest_version: request.manifest_version,
        is_bulk: request.is_bulk,
        shards: request.shards.iter().map(convert_shard).collect(),
    }
}

pub fn parse_request(request: CertifiedRequest) -> Result<freshledger_wire::RequestFrame> {
    let parse_read = |read: Read| {
        let object = decode(&read.object)?;
        Ok(match read.position {
            Some(position) => protocol::Read::Access { object, position: decode(&position)? },
            None => protocol::Read::Header { object },
        })
    };
    let parse_shard = |shard: ShardRequest| {
        let reads = shard.reads.into_iter().map(parse_read).collect::<Result<_>>()?;
        let head_request =
            wire::ShardRequest::new(ShardId(shard.shard.try_into()?), shard.known_size);
        Ok(wire::ShardRequest { reads, ..head_request })
    };
    let certified = wire::CertifiedRequest {
        nonce: Nonce(parse_array(request.nonce)?),
        manifest_version: request.manifest_version,
        is_bulk: request.is_bulk,
        shards: request.shards.into_iter().map(parse_shard).collect::<Result<_>>()?,
    };
    Ok(freshledger_wire::RequestFrame {
        declaration: Default::default(),
        id: request.id,
        request: freshledger_wire::Request::Certified(certified),
        schedule: None,
    })
}

pub fn convert_head(head: protocol::Head) -> Head {
    let protocol::Head { shard, epoch, size, log_root, state_root } = head;
    Head {
        shard: shard.0.into(),
        epoch: epoch.0,
        size,
        log_root: log_root.into(),
        state_root: state_root.into(),
    }
}

pub fn parse_head(
    Head { shard, epoch, size, log_root, state_root }: Head,
) -> Result<protocol::Head> {
    let (log_root, state_root) = (parse_array(log_root)?, parse_array(state_root)?);
    Ok(protocol::Head {
        shard: ShardId(shard.try_into()?),
        epoch: protocol::Epoch(epoch),
        size,
        log_root,
        state_root,
    })
}

pub fn convert_response(frame: freshledger_wire::ResponseFrame) -> CertifiedResponse {
    let freshledger_wire::Response::Certified(response) = frame.response else {
        unreachable!("no workload sends it")
    };
    let convert_signature = |signature: protocol::NodeSignature| NodeSignature {
        node: signature.node.0,
        shard_mask: signature.shard_mask.0,
        signature: signature.signature.0.into(),
    };
    let convert_answer = |answer: wire::ShardAnswer| ShardAnswer {
        head: Some(convert_head(answer.head)),
        linked_size: answer.linked_size,
        consistency_proof: answer.consistency_proof.into_flattened(),
        state_proof: answer.state_proof,
    };
    CertifiedResponse {
        id: frame.id,
        nonce_root: response.certificate.nonce_root.into(),
        heads_root: response.certificate.heads_root.into(),
        signatures: response.certificate.signatures.into_iter().map(convert_signature).collect(),
        nonce_index: response.nonce_index,
        nonce_count: response.nonce_count,
        nonce_proof: response.nonce_proof.into_flattened(),
        heads_proof: response.heads_proof.into_flattened(),
        answers: response.answers.into_iter().map(convert_answer).collect(),
    }
}

pub fn parse_response(response: CertifiedResponse) -> Result<freshledger_wire::ResponseFrame> {
    let parse_signature = |signature: NodeSignature| {
        Ok(protocol::NodeSignature {
            time: None,
            node: NodeId(signature.node),
            shard_mask: protocol::ShardMask(signature.shard_mask),
            signature: protocol::Signature(parse_array(signature.signature)?),
        })
    };
    let parse_answer = |answer: ShardAnswer| {
        Ok(wire::ShardAnswer {
            head: parse_head(answer.head.context("head is missing")?)?,
            linked_size: answer.linked_size,
            consistency_proof: parse_hashes(answer.consistency_proof)?,
            state_proof: answer.state_proof,
            write_leaf_indexes: Vec::new(),
            leaves: Vec::new(),
            leaves_proof: Vec::new(),
            hints: Default::default(),
        })
    };
    let certified = wire::CertifiedResponse {
        certificate: protocol::Certificate {
            nonce_root: parse_array(response.nonce_root)?,
            heads_root: parse_array(response.heads_root)?,
            signatures: response
                .signatures
                .into_iter()
                .map(parse_signature)
                .collect::<Result<_>>()?,
        },
        nonce_index: response.nonce_index,
        nonce_count: response.nonce_count,
        nonce_proof: parse_hashes(response.nonce_proof)?,
        heads_proof: parse_hashes(response.heads_proof)?,
        answers: response.answers.into_iter().map(parse_answer).collect::<Result<_>>()?,
    };
    Ok(freshledger_wire::ResponseFrame {
        id: response.id,
        response: freshledger_wire::Response::Certified(certified),
        credit: None,
    })
}
