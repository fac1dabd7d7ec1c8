//! One copy of each shard, certified without consensus.

use std::collections::HashMap;
use std::sync::Arc;

use freshledger_merkle::build_heads_tree;
use freshledger_merkle::log::{MemoryLog, MemoryTree, prove_prefix};
use freshledger_merkle::state::PageAccess;
use freshledger_protocol::limits::FIRST_EPOCH;
use freshledger_protocol::wire::{ShardAnswer, ShardRequest};
use freshledger_protocol::{
    Cell, Certificate, Command, CredentialId, FormatVersion, LogLink, Manifest, Member, NodeId,
    NodeSignature, Nonce, RequestId, RoundStatement, ShardId, SignedManifest, SigningKey, UnixTime,
    Write, WriteBody, encode,
};
use freshledger_replica::prover::{build_response, prove_shard};
use freshledger_replica::state_machine::{StateMachine, StateMachineConfig};
use freshledger_replica::{CertifiedRound, CommittedEntry, EntryData, RaftPosition, ShardVersion};
use freshledger_verifier::TrustedManifest;
use freshledger_wire::{Forwarded, ForwardedRequest, Response};

pub(crate) const CELL_COUNT: u8 = 3;
pub(crate) const SHARD_COUNT: u8 = 12;

/// Id 0 names the root key.
pub(crate) fn derive_key(id: u32) -> SigningKey {
    SigningKey::from_seed(&[id as u8; 32])
}

pub(crate) fn get_cell(shard: ShardId) -> u8 {
    shard.0 % CELL_COUNT
}

fn build_manifest() -> TrustedManifest {
    let build_member = |id: u32| Member {
        id: NodeId(id),
        public_key: derive_key(id).public_key(),
        zone: format!("zone-{}", id % 3),
        address: format!("node-{id}:1"),
        peer_address: format!("node-{id}:2"),
    };
    let cells = (0..CELL_COUNT).map(|cell| Cell {
        epoch: FIRST_EPOCH,
        shards: (0..SHARD_COUNT).map(ShardId).filter(|shard| get_cell(*shard) == cell).collect(),
        members: (1..=5).map(|index| build_member(5 * u32::from(cell) + index)).collect(),
        replacements: Vec::new(),
    });
    let root_key = derive_key(0).public_key();
    let manifest = Manifest::new(root_key.to_cluster_id(), SHARD_COUNT, 1_024, cells.collect());
    TrustedManifest::open(&root_key, SignedManifest::new(manifest, &derive_key(0))).unwrap()
}

pub(crate) struct Cells {
    pub(crate) manifest: TrustedManifest,
    shards: Vec<(StateMachine, MemoryLog)>,
    retained: HashMap<(Nonce, ShardId), Arc<ShardVersion>>,
    pub(crate) revoked_credentials: Vec<CredentialId>,
    write_count: u128,
}

impl Cells {
    pub(crate) fn new() -> Self {
        let manifest = build_manifest();
        let (root_key, window) = (*manifest.root_key(), manifest.window);
        let shards = manifest.shards().iter().map(|shard| {
            let config = StateMachineConfig { root_key, shard, shard_count: SHARD_COUNT, window };
            (StateMachine::new(config), MemoryLog::default())
        });
        let (retained, revoked_credentials, write_count) = Default::default();
        Self { shards: shards.collect(), manifest, retained, revoked_credentials, write_count }
    }

    pub(crate) fn build_write(&mut self, body: WriteBody) -> Write {
        self.write_count += 1;
        let base_size = self.shards[body.compute_shard(SHARD_COUNT).index()].1.size();
        let request_id = RequestId((self.write_count << 64).to_le_bytes());
        Write { request_id, base_size, if_version: None, body, actor: None }
    }

    /// Applies another client's write.
    pub(crate) fn write(&mut self, body: WriteBody) {
        let write = self.build_write(body);
        self.apply_write(CredentialId(1), &write).expect("the write has a leaf");
    }

    fn apply_write(&mut self, credential: CredentialId, write: &Write) -> Option<u64> {
        let (machine, log) = &mut self.shards[write.body.compute_shard(SHARD_COUNT).index()];
        let commands =
            [Command::Upgrade(FormatVersion::NEWEST), Command::Write(credential, write.clone())];
        let data = EntryData { timestamp_ms: 0, commands: commands.iter().map(encode).collect() };
        let entry =
            CommittedEntry { position: RaftPosition::default(), data: encode(&data).into() };
        let applied = machine.apply(&entry, |leaf, _| log.append(leaf.to_vec().into()));
        applied.unwrap().results.last()?.leaf_index
    }

    /// Returns a node's frames for `forwarded`.
    pub(crate) fn answer_request(&mut self, forwarded: &Forwarded) -> Vec<Response> {
        let ids = Vec::from_iter(forwarded.credentials.iter().map(|it| it.get_unverified().id));
        let refused = (0..).zip(&ids).filter(|(_, id)| self.revoked_credentials.contains(id));
        let refused = Vec::from_iter(refused.map(|(index, _)| index));
        let mut writers = forwarded.write_credentials.iter();
        let (nonce, answers) = match &forwarded.request {
            ForwardedRequest::Certified(request) => {
                request.validate(SHARD_COUNT).unwrap();
                let answers = request.shards.iter().map(|shard| {
                    let indexes = shard.writes.iter().zip(&mut writers).map(|(write, index)| {
                        (!refused.contains(index))
                            .then(|| self.apply_write(ids[usize::from(*index)], write))?
                    });
                    let indexes = Vec::from_iter(indexes);
                    let version = Arc::clone(self.shards[shard.shard.index()].0.version());
                    self.retained.insert((request.nonce, shard.shard), version);
                    self.prove_request(request.nonce, shard, &indexes)
                });
                (request.nonce, Vec::from_iter(answers))
            }
            ForwardedRequest::FollowUp(request) => {
                let answers = request.reads.iter().cloned().map(|(shard, reads)| {
                    self.prove_request(
                        request.nonce,
                        &ShardRequest { reads, ..ShardRequest::new(shard, 0) },
                        &[],
                    )
                });
                (request.nonce, answers.collect())
            }
        };
        let links = forwarded.links.iter().filter_map(|&(shard, from)| {
            let size = self.retained[&(nonce, shard)].head.size;
            Some(LogLink {
                shard,
                from,
                proof: prove_prefix(&self.shards[shard.index()].1, from, size).ok()?,
            })
        });
        let chains = answers.iter().flat_map(|answer| answer.hints.ancestor_chains.clone());
        let mut frames = vec![
            Response::RefusedCredentials(refused),
            Response::Links(links.collect()),
            Response::AncestorHints(chains.collect()),
        ];
        frames.push(match forwarded.request {
            ForwardedRequest::Certified(_) => self.certify_answers(nonce, answers),
            ForwardedRequest::FollowUp(_) => {
                let proofs =
                    answers.into_iter().map(|answer| (answer.head.shard, answer.state_proof));
                Response::StateProofs(proofs.collect(), Default::default())
            }
        });
        frames
    }

    fn prove_request(
        &self,
        nonce: Nonce,
        request: &ShardRequest,
        indexes: &[Option<u64>],
    ) -> ShardAnswer {
        let (version, log) =
            (&self.retained[&(nonce, request.shard)], &self.shards[request.shard.index()].1);
        prove_shard(request, version, indexes, request.known_size, log, PageAccess::Load).unwrap()
    }

    fn certify_answers(&self, nonce: Nonce, answers: Vec<ShardAnswer>) -> Response {
        let nonce_tree = Arc::new(MemoryTree::from_leaf_hashes(vec![nonce.hash_leaf()]));
        let heads_tree = Arc::new(build_heads_tree(SHARD_COUNT, answers.iter().map(|it| &it.head)));
        let (nonce_root, heads_root, time) =
            (nonce_tree.root(), heads_tree.root(), Some(UnixTime(1)));
        let cell = &self.manifest.cells[usize::from(get_cell(answers[0].head.shard))];
        let (cluster_id, shard_mask) = (self.manifest.cluster_id, cell.shards);
        let statement = RoundStatement { cluster_id, nonce_root, heads_root, shard_mask, time };
        let signatures = cell.members[..3].iter().map(|member| NodeSignature {
            node: member.id,
            shard_mask,
            time,
            signature: derive_key(member.id.0).sign(&statement),
        });
        let certificate = Certificate { nonce_root, heads_root, signatures: signatures.collect() };
        let round = CertifiedRound { certificate, nonce_tree, heads_tree, subtree_path: None };
        Response::Certified(build_response(&round, 0, answers))
    }
}
