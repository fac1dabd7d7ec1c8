//! The product's wire types, filled with arbitrary bytes at the sizes of real proofs.

use freshledger_protocol::wire::{CertifiedRequest, CertifiedResponse, ShardAnswer, ShardRequest};
use freshledger_protocol::{
    Certificate, EntryPosition, Head, NodeId, NodeSignature, Nonce, ObjectKey, ObjectKind, Read,
    ShardId, ShardMask, Signature,
};
use freshledger_wire::{Request, RequestFrame, Response, ResponseFrame};

/// With the consistency proofs, this gives the 284 KB that a restore receives from three cells in
/// `freshledger-bench herd`.
const CHECK_PROOF_BYTES: usize = 940;
const LOG_SIZE: u64 = 800_000;

#[derive(Clone, Copy)]
pub struct Workload {
    pub name: &'static str,
    shard_count: u8,
    checks_per_shard: usize,
    consistency_hash_count: usize,
}

pub const CHECK: Workload =
    Workload { name: "check", shard_count: 1, checks_per_shard: 1, consistency_hash_count: 0 };
/// The part of a restore that goes to one of three cells.
pub const RESTORE: Workload =
    Workload { name: "restore", shard_count: 22, checks_per_shard: 4, consistency_hash_count: 13 };

pub fn build_head(shard: u8) -> Head {
    Head {
        shard: ShardId(shard),
        epoch: freshledger_protocol::Epoch(1),
        size: LOG_SIZE,
        log_root: [1; 32],
        state_root: [2; 32],
    }
}

impl Workload {
    /// The id tells the server which response to send.
    pub fn get_id(self) -> u64 {
        self.shard_count.into()
    }

    pub fn build_request(self) -> RequestFrame {
        let build_key = |kind| ObjectKey { kind, digest: rand::random() };
        let position = EntryPosition { section: 2, digest: rand::random() };
        let check = [
            Read::Access { object: build_key(ObjectKind::Document), position },
            Read::Header { object: build_key(ObjectKind::Account) },
        ];
        let build_shard = |shard| ShardRequest {
            reads: check.repeat(self.checks_per_shard),
            ..ShardRequest::new(ShardId(shard), LOG_SIZE / 2)
        };
        let (nonce, shards) =
            (Nonce(rand::random()), (0..self.shard_count).map(build_shard).collect());
        let request = CertifiedRequest { nonce, manifest_version: 1, is_bulk: false, shards };
        RequestFrame::new(self.get_id(), Request::Certified(request))
    }

    pub fn build_response(self) -> ResponseFrame {
        let build_answer = |shard| ShardAnswer {
            head: build_head(shard),
            linked_size: LOG_SIZE / 2,
            consistency_proof: vec![[shard; 32]; self.consistency_hash_count],
            state_proof: vec![shard; self.checks_per_shard * CHECK_PROOF_BYTES],
            write_leaf_indexes: Vec::new(),
            leaves: Vec::new(),
            leaves_proof: Vec::new(),
            hints: Default::default(),
        };
        let build_signature = |node| NodeSignature {
            time: None,
            node: NodeId(node),
            shard_mask: ShardMask(u64::MAX),
            signature: Signature([3; 64]),
        };
        let signatures = (1..=3).map(build_signature).collect();
        let response = CertifiedResponse {
            certificate: Certificate { nonce_root: [4; 32], heads_root: [5; 32], signatures },
            nonce_index: 5,
            nonce_count: 16,
            nonce_proof: vec![[6; 32]; 4],
            heads_proof: vec![[7; 32]; 5 + usize::from(self.shard_count)],
            answers: (0..self.shard_count).map(build_answer).collect(),
        };
        ResponseFrame { id: self.get_id(), response: Response::Certified(response), credit: None }
    }
}
