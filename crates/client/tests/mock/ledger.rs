//! The state behind the mock nodes: one copy of each shard, certified without consensus.

use std::sync::Arc;
use std::time::Instant;

use freshledger_client::TrustedManifest;
use freshledger_merkle::build_heads_tree;
use freshledger_merkle::log::{MemoryLog, MemoryTree, prove_prefix};
use freshledger_merkle::state::PageAccess;
use freshledger_protocol::wire::{CertifiedRequest, Refusal, ShardAnswer};
use freshledger_protocol::{
    Certificate, Command, CredentialId, DocumentChange, FormatVersion, Identifier, NodeId,
    NodeSignature, Principal, Read, RequestId, Role, RoundStatement, ShardMask, SigningKey,
    UnixTime, Write, WriteBody, encode,
};
use freshledger_replica::prover::{build_response, prove_shard};
use freshledger_replica::state_machine::{StateMachine, StateMachineConfig};
use freshledger_replica::{CertifiedRound, CommittedEntry, EntryData, RaftPosition};
use freshledger_wire::{Request, Response};

pub(crate) fn derive_node_key(node: NodeId) -> SigningKey {
    SigningKey::from_seed(&[node.0 as u8; 32])
}

pub(crate) fn build_id(index: usize) -> Identifier {
    Identifier::parse("id", format!("id-{index}")).unwrap()
}

pub(crate) fn build_user(index: usize) -> Principal {
    Principal::User(build_id(index))
}

/// Builds a write that makes a user a viewer of a document.
pub(crate) fn build_grant(document_index: usize, user_index: usize) -> WriteBody {
    let changes = vec![DocumentChange::Grant(build_user(user_index), Role::Viewer)];
    WriteBody::Document { document: build_id(document_index), changes }
}

/// Must be the client's clock, because the client derives its writes' expiries from the timestamps.
pub(crate) type Clock = Arc<dyn Fn() -> Instant + Send + Sync>;

pub(crate) struct Shard {
    pub(crate) machine: StateMachine,
    log: MemoryLog,
    clock: Clock,
    /// The origin of the leaves' timestamps.
    pub(crate) created_at: Instant,
    pub(crate) format_version: FormatVersion,
}

impl Shard {
    pub(crate) fn get_time_ms(&self) -> u64 {
        ((self.clock)() - self.created_at).as_millis() as u64
    }

    /// Returns the leaf index of each write.
    fn apply_writes(&mut self, writes: &[Write]) -> Vec<Option<u64>> {
        let encode_write = |write: &Write| encode(&Command::Write(CredentialId(1), write.clone()));
        let mut commands = vec![encode(&Command::Upgrade(self.format_version))];
        commands.extend(writes.iter().map(encode_write));
        let data = EntryData { timestamp_ms: self.get_time_ms(), commands };
        let entry =
            CommittedEntry { position: RaftPosition::default(), data: encode(&data).into() };
        let applied = self.machine.apply(&entry, |leaf, _| self.log.append(leaf.to_vec().into()));
        applied.unwrap().results.iter().map(|result| result.leaf_index).collect()
    }
}

pub(crate) struct Ledger {
    pub(crate) manifest: TrustedManifest,
    pub(crate) shards: Vec<Shard>,
    /// As on a node, it stays set after a read of the time.
    pub(crate) is_timed: bool,
    /// The lead of each signer's clock over the leaves' timestamps.
    pub(crate) signer_offsets_ms: [i64; 3],
}

impl Ledger {
    pub(crate) fn new(manifest: TrustedManifest, clock: Clock) -> Self {
        Self::with_format_version(manifest, clock, FormatVersion::NEWEST)
    }

    /// Returns a ledger without leaves that has the same manifest and clock.
    pub(crate) fn to_empty(&self, format_version: FormatVersion) -> Self {
        let clock = Arc::clone(&self.shards[0].clock);
        Self::with_format_version(self.manifest.clone(), clock, format_version)
    }

    fn with_format_version(
        manifest: TrustedManifest,
        clock: Clock,
        format_version: FormatVersion,
    ) -> Self {
        let (root_key, shard_count, window) =
            (*manifest.root_key(), manifest.shard_count, manifest.window);
        let shards = manifest.shards().iter().map(|shard| Shard {
            machine: StateMachine::new(StateMachineConfig { root_key, shard, shard_count, window }),
            log: MemoryLog::default(),
            clock: Arc::clone(&clock),
            created_at: clock(),
            format_version,
        });
        Self { shards: shards.collect(), manifest, is_timed: false, signer_offsets_ms: [0; 3] }
    }

    /// Applies another client's write.
    pub(crate) fn write(&mut self, body: WriteBody) {
        let shard = &mut self.shards[body.compute_shard(self.manifest.shard_count).index()];
        let (request_id, base_size) = (RequestId(rand::random()), shard.log.size());
        shard.apply_writes(&[Write { request_id, base_size, if_version: None, body, actor: None }]);
    }

    /// Replaces the log with `size` unrelated leaves, and returns the previous ledger.
    pub(crate) fn replace_history(&mut self, size: usize) -> Self {
        let previous = std::mem::replace(self, self.to_empty(FormatVersion::NEWEST));
        (0..size).for_each(|index| self.write(build_grant(index, 1)));
        previous
    }

    pub(crate) fn handle_request(
        &mut self,
        request: &Request,
        sent_sizes: &mut [u64; 64],
    ) -> Response {
        match *request {
            Request::Certified(ref request) => self.answer_certified(request, sent_sizes),
            Request::GetConsistencyProof { shard, from, to } => Response::ConsistencyProof(
                prove_prefix(&self.shards[shard.index()].log, from, to).unwrap(),
            ),
            Request::GetManifest => Response::Manifest(self.manifest.signed().clone()),
            _ => Response::Refused(ShardMask::EMPTY, Refusal::NotActive),
        }
    }

    fn answer_certified(
        &mut self,
        request: &CertifiedRequest,
        sent_sizes: &mut [u64; 64],
    ) -> Response {
        let shard_mask = request.validate(self.manifest.shard_count).unwrap();
        let mut answers: Vec<ShardAnswer> = Vec::new();
        for request in &request.shards {
            self.is_timed |= request.reads.iter().any(|read| matches!(read, Read::Time { .. }));
            let shard = &mut self.shards[request.shard.index()];
            let indexes = shard.apply_writes(&request.writes);
            let (version, log) = (shard.machine.version(), &shard.log);
            let sent_size = std::mem::replace(&mut sent_sizes[request.shard.index()], log.size());
            let linked_size = request.known_size.max(sent_size).min(log.size());
            answers.push(
                prove_shard(request, version, &indexes, linked_size, log, PageAccess::Load)
                    .unwrap(),
            );
        }
        let nonce_tree = Arc::new(MemoryTree::from_leaf_hashes(vec![request.nonce.hash_leaf()]));
        let heads = answers.iter().map(|answer| &answer.head);
        let heads_tree = Arc::new(build_heads_tree(self.manifest.shard_count, heads));
        let (nonce_root, heads_root) = (nonce_tree.root(), heads_tree.root());
        let cluster_id = self.manifest.cluster_id;
        let time_ms = self.shards[request.shards[0].shard.index()].get_time_ms();
        let cell_index = self.manifest.find_shard_cell(request.shards[0].shard).unwrap();
        let signers = &self.manifest.cells[cell_index].members[..3];
        let signatures = signers.iter().zip(self.signer_offsets_ms).map(|(member, offset_ms)| {
            let time = self.is_timed.then_some(UnixTime(time_ms.saturating_add_signed(offset_ms)));
            let statement = RoundStatement { cluster_id, nonce_root, heads_root, shard_mask, time };
            let signature = derive_node_key(member.id).sign(&statement);
            NodeSignature { node: member.id, shard_mask, signature, time }
        });
        let certificate = Certificate { nonce_root, heads_root, signatures: signatures.collect() };
        let round = CertifiedRound { certificate, nonce_tree, heads_tree, subtree_path: None };
        Response::Certified(build_response(&round, 0, answers))
    }
}
