//! An in-memory cluster that certifies every request at once, and a client for it.

use freshledger_merkle::build_heads_tree;
use freshledger_protocol::Chain;
use freshledger_wire::Greeting;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use freshledger_compact::{ResponseDecoder, ResponseEncoder};
use freshledger_merkle::Hash;
use freshledger_merkle::log::{self, MemoryLog, MemoryTree};
use freshledger_merkle::state::PageAccess;
use freshledger_planner::PlannedCheck;
use freshledger_protocol::account_filter::{FilterStage, Fingerprint};
use freshledger_protocol::wire::{
    CertifiedRequest, CertifiedResponse, LinkRequest, ShardAnswer, ShardRequest,
};
use freshledger_protocol::*;
use freshledger_replica::prover::{build_response, prove_shard};
use freshledger_replica::state_machine::{StateMachine, StateMachineConfig};
use freshledger_replica::{CertifiedRound, CommittedEntry, EntryData, RaftPosition};
use freshledger_verifier::*;
use freshledger_wire::filter_changes::FilterChange;
use freshledger_wire::{Response, ResponseFrame};

pub(crate) const SHARD: ShardId = ShardId(0);

/// Returns the key of node `seed`; 0 is the root key.
pub(crate) fn build_key(seed: u32) -> SigningKey {
    SigningKey::from_seed(&[seed as u8; 32])
}

pub(crate) fn get_root_key() -> PublicKey {
    build_key(0).public_key()
}

pub(crate) fn generate_nonce() -> Nonce {
    static NONCE_COUNT: AtomicU64 = AtomicU64::new(0);
    Nonce(log::hash_leaf(&NONCE_COUNT.fetch_add(1, Ordering::Relaxed).to_le_bytes()))
}

/// Puts two shards in each cell. The nodes with ids below `epoch` have been replaced.
pub(crate) fn build_manifest(shard_count: u8, version: u64, epoch: u64) -> Manifest {
    let build_member = |id| Member {
        id: NodeId(id),
        public_key: build_key(id).public_key(),
        zone: (id % 3).to_string(),
        address: format!("c{id}"),
        peer_address: format!("p{id}"),
    };
    let cells = (0..shard_count.div_ceil(2)).map(|cell_index| {
        let first_id = u32::from(cell_index) * 5 + 1;
        let shards =
            (0..shard_count).filter(|shard| shard / 2 == cell_index).map(ShardId).collect();
        let members = (first_id..first_id + 5).map(build_member).collect();
        Cell { epoch: Epoch(1), shards, members, replacements: Vec::new() }
    });
    let cluster_id = get_root_key().to_cluster_id();
    let mut manifest = Manifest::new(cluster_id, shard_count, 1_000, cells.collect());
    for id in 1..epoch as u32 {
        manifest = manifest.replace_member(NodeId(id), build_member(id + 20)).unwrap();
    }
    Manifest { version, ..manifest }
}

pub(crate) fn sign_manifest(manifest: Manifest) -> TrustedManifest {
    TrustedManifest::open(&get_root_key(), Chain::new(manifest, &build_key(0))).unwrap()
}

pub(crate) fn sign_round(
    certificate: &Certificate,
    node: u32,
    shard_mask: ShardMask,
) -> NodeSignature {
    sign_timed_round(certificate, node, shard_mask, None)
}

fn sign_timed_round(
    certificate: &Certificate,
    node: u32,
    shard_mask: ShardMask,
    time: Option<UnixTime>,
) -> NodeSignature {
    let Certificate { nonce_root, heads_root, .. } = *certificate;
    let cluster_id = get_root_key().to_cluster_id();
    let statement = RoundStatement { cluster_id, nonce_root, heads_root, shard_mask, time };
    NodeSignature {
        node: NodeId(node),
        shard_mask,
        time,
        signature: build_key(node).sign(&statement),
    }
}

/// Builds a greeting for `cell` in which its node and `signer` both state `sizes`.
pub(crate) fn build_greeting(cell: &Cell, signer: NodeId, sizes: Vec<u64>) -> Greeting {
    let (cluster_id, epoch, shards) = (get_root_key().to_cluster_id(), cell.epoch, cell.shards);
    let signature =
        build_key(signer.0).sign(&SizeStatement { cluster_id, epoch, shards, sizes: &sizes });
    Greeting {
        statement: Some(SignedSizes { signer, sizes: sizes.clone(), signature }),
        sizes,
        ..Greeting::default()
    }
}

pub(crate) fn build_id(text: &str) -> Identifier {
    Identifier::parse("id", text).unwrap()
}

/// Parses a write such as `grant DOCUMENT PRINCIPAL ROLE [EXPIRY_MS]` or `add GROUP PRINCIPAL`.
pub(crate) fn parse_body(text: &str) -> WriteBody {
    let words: Vec<&str> = text.split_whitespace().collect();
    let parse_principal = || words[2].parse().unwrap();
    let parse_expiry = |index: usize| words.get(index).map(|word| UnixTime(word.parse().unwrap()));
    let build_group_body =
        |change| WriteBody::Group { group: build_id(words[1]), changes: vec![change] };
    let change = match words[0] {
        "grant" => {
            DocumentChange::for_grant(parse_principal(), words[3].parse().unwrap(), parse_expiry(4))
        }
        "set-parent" | "clear-parent" => {
            DocumentChange::for_parent(words.get(2).copied().map(build_id))
        }
        "restrict" => DocumentChange::SetRestrictedParent(Box::new(NewParent {
            document: build_id(words[2]),
            ancestor_hints: Vec::new(),
        })),
        "block" => DocumentChange::Block(parse_principal()),
        "unblock" => DocumentChange::Unblock(parse_principal()),
        "suspend" => return WriteBody::SuspendAccount(words[1].parse().unwrap()),
        "resume" => return WriteBody::ResumeAccount(words[1].parse().unwrap()),
        "revoke" => DocumentChange::Revoke(parse_principal()),
        "trash" => DocumentChange::Trash,
        "untrash" => DocumentChange::Untrash,
        "delete" => DocumentChange::Delete,
        "add" => {
            return build_group_body(GroupChange::for_member(parse_principal(), parse_expiry(3)));
        }
        "remove" => return build_group_body(GroupChange::Remove(parse_principal())),
        "delete-account" => return WriteBody::DeleteAccount(words[1].parse().unwrap()),
        verb => panic!("unknown write {verb:?}"),
    };
    WriteBody::Document { document: build_id(words[1]), changes: vec![change] }
}

pub(crate) fn build_access(document: &str, principal: &str) -> Read {
    PlannedCheck::new(&build_id(document), principal.parse().unwrap()).reads()[0]
}

/// The steps of a check that shares no result with others.
pub(crate) trait HandleReads {
    /// Takes one step's results. Returns `None` if another step is needed.
    fn handle_reads(&mut self, results: &[ProvenRead]) -> Option<CheckResult>;
}

impl HandleReads for PlannedCheck {
    fn handle_reads(&mut self, results: &[ProvenRead]) -> Option<CheckResult> {
        self.record_results(results);
        self.plan_step(&ResultSet::default()).map(Result::unwrap)
    }
}

pub(crate) struct TestLedger {
    pub(crate) manifest: TrustedManifest,
    pub(crate) shards: Vec<(StateMachine, MemoryLog)>,
    /// The format version of the next leaves.
    pub(crate) format_version: FormatVersion,
    /// The Unix milliseconds of each cell's three signers.
    pub(crate) signer_clocks: [u64; 3],
    /// Whether they state them even for a request without a [`Read::Time`].
    pub(crate) is_always_timed: bool,
}

impl TestLedger {
    /// Creates a ledger and applies `script`.
    pub(crate) fn new(shard_count: u8, script: &str) -> Self {
        let mut ledger = Self::from_manifest(sign_manifest(build_manifest(shard_count, 1, 1)));
        ledger.apply_script(script);
        ledger
    }

    pub(crate) fn from_manifest(manifest: TrustedManifest) -> Self {
        let (root_key, shard_count, window) =
            (get_root_key(), manifest.shard_count, manifest.window);
        let shards = manifest.shards().iter().map(|shard| {
            let config = StateMachineConfig { root_key, shard, shard_count, window };
            (StateMachine::new(config), MemoryLog::default())
        });
        Self {
            shards: shards.collect(),
            manifest,
            format_version: FormatVersion::NEWEST,
            signer_clocks: [0; _],
            is_always_timed: false,
        }
    }

    /// Creates a ledger in which document `d`, group `g` and account `user:u` are on three shards.
    pub(crate) fn with_separate_shards(script: &str) -> Self {
        let objects = [
            ObjectKey::for_document(&build_id("d")),
            ObjectKey::for_group(&build_id("g")),
            ObjectKey::for_account(&Principal::User(build_id("u"))),
        ];
        let separates_objects = |shard_count: &u8| {
            let [document, group, account] = objects.map(|key| key.compute_shard(*shard_count));
            document != group && group != account && account != document
        };
        Self::new((3..=64).find(separates_objects).unwrap(), script)
    }

    pub(crate) fn create_tracker(&self) -> HeadTracker {
        HeadTracker::new(self.manifest.clone())
    }

    /// Applies writes that semicolons separate. Equal scripts give equal logs. `join` is `add` after
    /// the write of its reverse record.
    pub(crate) fn apply_script(&mut self, script: &str) {
        for text in script.split_terminator(';') {
            match text.split_whitespace().collect::<Vec<_>>()[..] {
                ["complete-filter"] => {
                    self.change_filters(&[FilterChange::Raise(FilterStage::Complete)])
                }
                ["permit-deletion", account] => {
                    let account = ObjectKey::for_account(&account.parse().unwrap());
                    let mark = FilterChange::Mark(vec![Fingerprint::for_account(&account)]);
                    self.change_filters(&[mark, FilterChange::Permit(account.digest)]);
                }
                ["join", group, member, ..] => self.apply_script(&format!(
                    "add-reverse {group} {member}; {}",
                    text.replacen("join", "add", 1)
                )),
                ["add-reverse", group, member] => {
                    let edge =
                        Edge::Member { group: build_id(group), member: member.parse().unwrap() };
                    let shard = edge.compute_reverse_shard(self.manifest.shard_count);
                    self.apply_index_write(IndexWrite::AddReverse {
                        shard,
                        edges: vec![edge],
                        is_permanent: false,
                    });
                }
                ["add-child", child, parent] => {
                    let edge = Edge::Child { child: build_id(child), parent: build_id(parent) };
                    let (shard, edges) =
                        (edge.compute_reverse_shard(self.manifest.shard_count), vec![edge]);
                    self.apply_index_write(IndexWrite::AddReverse {
                        shard,
                        edges,
                        is_permanent: false,
                    });
                }
                ["begin-index"] => (self.manifest.shards().iter()).for_each(|shard| {
                    self.apply_index_write(IndexWrite::Begin { shard, id: [2; _] })
                }),
                ["complete-index"] => self.manifest.shards().iter().for_each(|shard| {
                    self.apply_index_write(IndexWrite::Begin { shard, id: [1; _] });
                    self.apply_index_write(IndexWrite::Complete {
                        shard,
                        id: [1; _],
                        scope: IndexScope::All,
                    });
                }),
                _ => _ = self.apply_write(&self.build_write(parse_body(text))),
            }
        }
    }

    fn apply_index_write(&mut self, write: IndexWrite) {
        self.apply_write(&self.build_write(WriteBody::Index(Box::new(write)))).unwrap();
    }

    /// Applies `changes` to the account filter of every shard.
    pub(crate) fn change_filters(&mut self, changes: &[FilterChange]) {
        for shard in self.manifest.shards().iter() {
            let body = FilterChange::build_write(shard, self.manifest.shard_count, changes);
            self.apply_write(&self.build_write(body));
        }
    }

    /// Applies `script` under format version 1. It must precede all other writes.
    pub(crate) fn apply_version_1_script(&mut self, script: &str) {
        self.format_version = FormatVersion::V1;
        self.apply_script(script);
        self.format_version = FormatVersion::NEWEST;
    }

    pub(crate) fn build_write(&self, body: WriteBody) -> Write {
        let base_size = self.shards[body.compute_shard(self.manifest.shard_count).index()].1.size();
        let request_id =
            RequestId(*log::hash_leaf(&encode(&(base_size, &body))).first_chunk().unwrap());
        Write { request_id, base_size, if_version: None, actor: None, body }
    }

    pub(crate) fn apply_write(&mut self, write: &Write) -> Option<u64> {
        let (machine, log) =
            &mut self.shards[write.body.compute_shard(self.manifest.shard_count).index()];
        let commands =
            [Command::Upgrade(self.format_version), Command::Write(CredentialId(1), write.clone())];
        let commands = commands.iter().map(encode).collect();
        let data = encode(&EntryData { timestamp_ms: 0, commands }).into();
        let entry = CommittedEntry { position: RaftPosition::default(), data };
        machine.apply(&entry, |leaf, _| log.append(leaf.to_vec().into())).unwrap().results[0]
            .leaf_index
    }

    pub(crate) fn prove_request(
        &mut self,
        request: &ShardRequest,
        linked_size: u64,
    ) -> ShardAnswer {
        let indexes: Vec<_> = request.writes.iter().map(|write| self.apply_write(write)).collect();
        let (machine, log) = &self.shards[request.shard.index()];
        prove_shard(request, machine.version(), &indexes, linked_size, log, PageAccess::Load)
            .unwrap()
    }

    /// Has the first three members of the cell sign the heads of `answers`, whatever they are.
    pub(crate) fn certify_answers(
        &self,
        nonce: Nonce,
        answers: Vec<ShardAnswer>,
    ) -> CertifiedResponse {
        let heads = answers.iter().map(|answer| &answer.head);
        let shard_mask = heads.clone().map(|head| head.shard).collect();
        let heads_tree = Arc::new(build_heads_tree(self.manifest.shard_count, heads));
        let nonce_tree = Arc::new(MemoryTree::from_leaf_hashes(vec![[7; 32], nonce.hash_leaf()]));
        let (nonce_root, heads_root) = (nonce_tree.root(), heads_tree.root());
        let mut certificate = Certificate { nonce_root, heads_root, signatures: Vec::new() };
        for member in &self.manifest.cells[answers[0].head.shard.index() / 2].members[..3] {
            certificate.signatures.push(sign_round(&certificate, member.id.0, shard_mask));
        }
        certificate.signatures.sort_by_key(|signer| signer.node);
        build_response(
            &CertifiedRound { certificate, nonce_tree, heads_tree, subtree_path: None },
            1,
            answers,
        )
    }

    pub(crate) fn answer_request(&mut self, request: &CertifiedRequest) -> CertifiedResponse {
        let answers = request
            .shards
            .iter()
            .map(|shard| self.prove_request(shard, shard.known_size))
            .collect();
        let mut response = self.certify_answers(request.nonce, answers);
        request.shards.iter().for_each(|shard| self.add_times(shard, &mut response.certificate));
        response
    }

    /// Makes `certificate` a timed one, if `request` needs that.
    pub(crate) fn add_times(&self, request: &ShardRequest, certificate: &mut Certificate) {
        if self.is_always_timed
            || request.reads.iter().any(|read| matches!(read, Read::Time { .. }))
        {
            let signers = certificate.signatures.iter().zip(self.signer_clocks.map(UnixTime));
            certificate.signatures = Vec::from_iter(signers.map(|(it, time)| {
                sign_timed_round(certificate, it.node.0, it.shard_mask, Some(time))
            }));
        }
    }

    pub(crate) fn prove_consistency(&self, request: LinkRequest) -> Vec<Hash> {
        let LinkRequest { shard, from, to } = request;
        log::prove_prefix(&self.shards[shard.index()].1, from, to).unwrap()
    }

    pub(crate) fn run_request(
        &mut self,
        tracker: &mut HeadTracker,
        request: ShardRequest,
    ) -> Result<CertifiedAnswer, VerifyError> {
        let pending = tracker.begin_request(generate_nonce(), false, vec![request]);
        let answer = verify_single(&pending, self.answer_request(pending.request()))?;
        tracker.accept_answer(answer).map(expect_delivery)
    }

    pub(crate) fn run_read(&mut self, tracker: &mut HeadTracker, read: Read) -> ProvenRead {
        let request =
            build_read_request(read.object().compute_shard(self.manifest.shard_count), read);
        self.run_request(tracker, request).unwrap().into_results().reads.remove(0)
    }

    pub(crate) fn refresh_heads(&mut self, tracker: &mut HeadTracker) -> Result<(), VerifyError> {
        let mut shards = self.manifest.shards().iter();
        shards
            .try_for_each(|shard| self.run_request(tracker, ShardRequest::new(shard, 0)).map(drop))
    }
}

pub(crate) fn build_read_request(shard: ShardId, read: Read) -> ShardRequest {
    ShardRequest { reads: vec![read], ..ShardRequest::new(shard, 0) }
}

pub(crate) fn begin_head_request(tracker: &HeadTracker) -> PendingRequest {
    tracker.begin_request(generate_nonce(), false, vec![ShardRequest::new(SHARD, 0)])
}

pub(crate) fn verify_single(
    pending: &PendingRequest,
    response: CertifiedResponse,
) -> Result<VerifiedAnswer, VerifyError> {
    Ok(pending.verify_response(response, &SignatureCache::default())?.remove(0))
}

pub(crate) fn expect_delivery(acceptance: Acceptance) -> CertifiedAnswer {
    match acceptance {
        Acceptance::Delivered(answer) => answer,
        other => panic!("expected a delivery, found {other:?}"),
    }
}

#[track_caller]
pub(crate) fn expect_invalid(
    pending: &PendingRequest,
    response: CertifiedResponse,
) -> InvalidProof {
    match verify_single(pending, response) {
        Err(VerifyError::InvalidProof(error)) => error,
        other => panic!("expected an invalid proof, found {other:?}"),
    }
}

/// Both ends of a connection with the compact encoding.
#[derive(Clone, Default)]
pub(crate) struct TestConnection {
    encoder: ResponseEncoder,
    decoder: ResponseDecoder,
}

impl TestConnection {
    pub(crate) fn encode_response(&mut self, response: &CertifiedResponse) -> Vec<u8> {
        let response = Response::Certified(response.clone());
        self.encoder.encode_frame(&ResponseFrame { id: 1, response, credit: Some(1) })
    }

    /// Returns `None` unless `payload` is a certified response with the original id and credit.
    pub(crate) fn decode_response(&mut self, payload: &[u8]) -> Option<CertifiedResponse> {
        match self.decoder.decode_frame(payload, |_| None).ok()? {
            ResponseFrame { id: 1, response: Response::Certified(response), credit: Some(1) } => {
                Some(response)
            }
            _ => None,
        }
    }

    /// Asserts that `response` is decoded exactly, and returns its encoding.
    #[track_caller]
    pub(crate) fn send_response(&mut self, response: &CertifiedResponse) -> Vec<u8> {
        let payload = self.encode_response(response);
        assert_eq!(self.decode_response(&payload).as_ref(), Some(response));
        payload
    }
}
