//! A client's newest manifest and heads, and the rule that only extensions of them are delivered.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use freshledger_proof::Hash;
use freshledger_protocol::limits::QUORUM;
use freshledger_protocol::wire::{CertifiedRequest, LinkRequest, ShardRequest};
use freshledger_protocol::{
    ChainLink, GreetingSizes, Head, InputError, ManifestError, Member, NodeId, Nonce, ShardId,
    ShardMask,
};

use crate::answer::Link;
use crate::attested_sizes::AttestedSizes;
use crate::fork::check_conflict;
use crate::request_start::{KnownSizes, RequestStart};
use crate::{
    CertifiedAnswer, ForkEvidence, HeadPair, InvalidProof, PendingCall, PendingRequest, PinnedHead,
    SavedHeads, TrustedHead, TrustedManifest, VerifiedAnswer, VerifyError,
};

/// What the tracker decided for a [`VerifiedAnswer`].
#[derive(Debug)]
#[must_use]
pub enum Acceptance {
    /// The answer's head is now the newest. Deliver the answer.
    Delivered(CertifiedAnswer),
    /// The answer crossed with another reply. Link it, then pass it to the tracker again.
    NeedsLink(UnlinkedAnswer),
    /// A newer head or epoch was accepted meanwhile, so repeat the work with a new nonce. If there
    /// is a pair of heads, link it too, to detect a fork.
    Superseded(Option<HeadPair>),
}

/// An answer whose head is larger than the newest head, but not proven to extend it.
#[derive(Debug)]
pub struct UnlinkedAnswer {
    answer: VerifiedAnswer,
    heads: HeadPair,
}

impl UnlinkedAnswer {
    /// Returns the tracker's newest head and the answer's head.
    pub fn heads(&self) -> &HeadPair {
        &self.heads
    }

    /// Returns the request for the proof that [`Self::verify_link`] needs.
    pub fn to_request(&self) -> LinkRequest {
        self.heads.to_request()
    }

    /// Checks the consistency `proof`. It needs no access to the tracker.
    pub fn verify_link(self, proof: &[Hash]) -> Result<VerifiedAnswer, VerifyError> {
        self.heads.verify_link(proof)?;
        let smaller = self.heads.smaller();
        let link = Link::Proven { size: smaller.size, log_root: smaller.log_root };
        Ok(VerifiedAnswer { link, ..self.answer })
    }
}

/// The newest manifest, and the newest head of each shard, that one client has accepted.
#[derive(Debug, Clone)]
pub struct HeadTracker {
    manifest: TrustedManifest,
    heads: Vec<Option<TrustedHead>>,
    /// The sizes of `heads`, kept flat because every request copies them.
    sizes: KnownSizes,
    /// The last usable greeting of each cell. Requests share the slice, so a change replaces it.
    attested_sizes: Arc<[Arc<AttestedSizes>]>,
    greeting_signature_count: Arc<AtomicU64>,
    /// The shards for which this tracker has delivered an answer.
    answered_shards: ShardMask,
    /// At most one for each shard.
    forks: Vec<Arc<ForkEvidence>>,
    /// The shards of each cell that has signed two transitions to one epoch.
    chain_forks: Vec<(ShardMask, ManifestError)>,
}

impl HeadTracker {
    /// Creates a tracker that has seen no head.
    pub fn new(manifest: TrustedManifest) -> Self {
        Self {
            heads: vec![None; manifest.shard_count.into()],
            sizes: [0; _],
            attested_sizes: Arc::default(),
            greeting_signature_count: Arc::default(),
            answered_shards: ShardMask::EMPTY,
            forks: Vec::new(),
            chain_forks: Vec::new(),
            manifest,
        }
    }

    /// Creates a tracker that continues from `saved`.
    pub fn from_saved(saved: &SavedHeads) -> Self {
        let mut tracker = Self::new(saved.manifest().clone());
        saved.heads().iter().for_each(|head| tracker.set_head(head.clone()));
        tracker
    }

    /// Makes every later answer for its shard extend `head`, which the caller trusts out of band.
    pub fn pin_head(&mut self, head: Head) -> Result<(), InputError> {
        if !matches!(self.heads.get(head.shard.index()), Some(None)) {
            let reason = format!("shard {} does not exist or already has a head", head.shard);
            return Err(InputError::new("head", reason));
        }
        self.set_head(TrustedHead::Pinned(Arc::new(PinnedHead {
            head,
            manifest: self.manifest.clone(),
        })));
        Ok(())
    }

    /// Returns the manifest and the certified heads, for a head store or a cursor.
    pub fn to_saved(&self) -> SavedHeads {
        let heads = self.heads.iter().flatten().filter_map(TrustedHead::as_certified);
        SavedHeads::new(self.manifest.clone(), heads.cloned())
    }

    /// Returns the newest manifest.
    pub fn manifest(&self) -> &TrustedManifest {
        &self.manifest
    }

    /// Returns the newest head of `shard`.
    pub fn get_head(&self, shard: ShardId) -> Option<&TrustedHead> {
        self.heads.get(shard.index())?.as_ref()
    }

    /// Adopts what `manifest` adds to the current one, and returns whether there was anything.
    pub fn update_manifest(&mut self, manifest: TrustedManifest) -> bool {
        self.adopt_merged(self.manifest.merge(&manifest), manifest.signed().get_links())
    }

    /// Verifies and adopts those of `links` that the manifest lacks, and returns whether there were any.
    pub fn append_links(&mut self, links: &[ChainLink]) -> bool {
        self.adopt_merged(self.manifest.append_links(links), links)
    }

    fn adopt_merged(
        &mut self,
        merged: Result<TrustedManifest, ManifestError>,
        links: &[ChainLink],
    ) -> bool {
        match merged {
            Ok(merged) if !self.manifest.includes(&merged) => {
                self.set_manifest(merged);
                return true;
            }
            // Only two links prove a fork. The root key may overrule a link, as a restore does.
            Err(error @ ManifestError::Fork { cell, epoch })
                if self.manifest.signed().find_link(cell, epoch).is_some()
                    && (links.iter().map(ChainLink::get_transition))
                        .any(|it| (it.cell, it.epoch) == (cell, epoch)) =>
            {
                let shards = self.manifest.cells[cell as usize].shards;
                self.chain_forks.retain(|(other, _)| *other != shards);
                self.chain_forks.push((shards, error));
            }
            _ => {}
        }
        false
    }

    /// Returns why every answer for `shard` fails, if the chain of its cell has forked.
    pub fn find_chain_fork(&self, shard: ShardId) -> Option<InvalidProof> {
        let (_, error) = self.chain_forks.iter().find(|(shards, _)| shards.contains(shard))?;
        Some(error.clone().into())
    }

    /// Returns the members that can confirm that `manifest` has abandoned the last replacement of a
    /// cell in the current one: those of that cell, except the one that the replacement retires.
    ///
    /// Returns `None` if `manifest` differs in another way, or a head shows that the replacement began.
    pub fn list_abandonment_witnesses(&self, manifest: &TrustedManifest) -> Option<Vec<Member>> {
        let cell_index = manifest.find_abandoning_cell(&self.manifest)?;
        let cell = &self.manifest.cells[cell_index];
        let mut heads = cell.shards.iter().filter_map(|shard| self.get_head(shard));
        let retired = cell.replacements.last()?.retired.id;
        let members = manifest.cells[cell_index].members.iter().filter(|it| it.id != retired);
        heads.all(|head| head.epoch < cell.epoch).then(|| members.cloned().collect())
    }

    /// Adopts `manifest` if `holders`, whose identities TLS must have verified, include three of its
    /// [witnesses](Self::list_abandonment_witnesses), and returns whether it did.
    ///
    /// Those three could certify under `manifest` by themselves, so the key that counts again adds nothing.
    pub fn abandon_replacement(&mut self, manifest: TrustedManifest, holders: &[NodeId]) -> bool {
        let witnesses = self.list_abandonment_witnesses(&manifest).unwrap_or_default();
        let is_confirmed = witnesses.iter().filter(|it| holders.contains(&it.id)).count() >= QUORUM;
        if is_confirmed {
            self.attested_sizes = Arc::default();
            self.set_manifest(manifest);
        }
        is_confirmed
    }

    fn set_manifest(&mut self, manifest: TrustedManifest) {
        let current = self.attested_sizes.iter().filter(|sizes| sizes.follow_manifest(&manifest));
        self.attested_sizes = current.cloned().collect();
        self.manifest = manifest;
    }

    /// Lets later requests use the `greeting` of `node`, whose identity TLS must have verified.
    /// It changes no head. An unusable greeting is ignored.
    pub fn record_greeting(&mut self, node: NodeId, greeting: impl Into<GreetingSizes>) {
        if let Some(cell_index) = self.manifest.find_node_cell(node) {
            self.record_cell_greeting(cell_index, node, greeting);
        }
    }

    /// Like [`Self::record_greeting`], for a `node` that may be a learner of the cell at `cell_index`.
    pub fn record_cell_greeting(
        &mut self,
        cell_index: usize,
        node: NodeId,
        greeting: impl Into<GreetingSizes>,
    ) {
        let (cell, signature_count) =
            (&self.manifest.cells[cell_index], &self.greeting_signature_count);
        if let Some(sizes) =
            AttestedSizes::new(&self.manifest, cell, node, greeting.into(), signature_count)
        {
            let shards = sizes.shards;
            let others = self.attested_sizes.iter().filter(|other| other.shards != shards);
            self.attested_sizes = others.cloned().chain([Arc::new(sizes)]).collect();
        }
    }

    /// Returns the number of greetings whose signature a check has needed.
    pub fn count_greeting_signatures(&self) -> u64 {
        self.greeting_signature_count.load(Ordering::Relaxed)
    }

    /// Builds the request for `shards`, which must be distinct and in one cell. It sorts them and
    /// sets each `known_size`.
    ///
    /// `nonce` must be unpredictable, created after every call that the request serves began, and
    /// not yet sent to any node: a head below the tracker's present one counts as a rollback.
    ///
    /// # Panics
    /// If a read is on another shard than its object, where a proof of absence would be misleading.
    pub fn begin_request(
        &self,
        nonce: Nonce,
        is_bulk: bool,
        mut shards: Vec<ShardRequest>,
    ) -> PendingRequest {
        self.prepare_shards(&mut shards);
        let known_heads = shards.iter().map(|request| self.get_head(request.shard).cloned());
        let manifest_version = self.manifest.version;
        PendingRequest {
            known_heads: known_heads.collect(),
            request: CertifiedRequest { nonce, manifest_version, is_bulk, shards },
            manifest: self.manifest.clone(),
            start: Arc::new(self.build_start(nonce)),
        }
    }

    /// Like [`Self::begin_request`], for a call to a gateway. `shards` may be in any cells, and is
    /// empty for a call of checks.
    pub fn begin_call(&self, nonce: Nonce, mut shards: Vec<ShardRequest>) -> PendingCall {
        self.prepare_shards(&mut shards);
        let (manifest, known_heads) = (self.manifest.clone(), self.heads.clone());
        PendingCall { manifest, known_heads, start: self.build_start(nonce), shards }
    }

    fn prepare_shards(&self, shards: &mut [ShardRequest]) {
        shards.sort_unstable_by_key(|request| request.shard);
        for ShardRequest { shard, known_size, reads, .. } in shards {
            *known_size = self.sizes[shard.index()];
            let is_on_shard =
                reads.iter().all(|read| self.manifest.is_on_shard(read.object(), *shard));
            assert!(is_on_shard, "a read for shard {shard} names an object of another shard");
        }
    }

    fn build_start(&self, nonce: Nonce) -> RequestStart {
        RequestStart {
            nonce,
            round_nonce: nonce,
            known_sizes: self.sizes,
            attested_sizes: Arc::clone(&self.attested_sizes),
            answered_shards: self.answered_shards,
            shard_count: self.manifest.shard_count,
        }
    }

    /// Compares the answer to one of this tracker's requests with the newest head of its shard.
    ///
    /// An [`AnswerSequencer`](crate::AnswerSequencer) does that for concurrent requests.
    pub fn accept_answer(&mut self, answer: VerifiedAnswer) -> Result<Acceptance, VerifyError> {
        if let Some(evidence) = self.find_fork(answer.shard()) {
            return Err(VerifyError::Fork(evidence));
        }
        if let Some(error) = self.find_chain_fork(answer.shard()) {
            return Err(error.into());
        }
        let acceptance = self.compare_answer(answer);
        self.record_fork(acceptance)
    }

    /// Returns the evidence that makes every answer for `shard` fail.
    pub fn find_fork(&self, shard: ShardId) -> Option<Arc<ForkEvidence>> {
        self.forks.iter().find(|evidence| evidence.heads().smaller().shard == shard).cloned()
    }

    /// Returns `result`. If it is a fork, no later answer for that shard is accepted.
    pub fn record_fork<T>(&mut self, result: Result<T, VerifyError>) -> Result<T, VerifyError> {
        if let Err(VerifyError::Fork(evidence)) = &result
            && self.find_fork(evidence.heads().smaller().shard).is_none()
        {
            self.forks.push(Arc::clone(evidence));
        }
        result
    }

    fn compare_answer(&mut self, answer: VerifiedAnswer) -> Result<Acceptance, VerifyError> {
        let head = TrustedHead::from(answer.unlinked.head.clone());
        if let Some(newest) = self.get_head(head.shard) {
            check_conflict(newest, &head)?;
            let pair_heads = || HeadPair::order_heads(newest.clone(), head.clone());
            if head.size < newest.size {
                let is_linked = matches!(answer.link, Link::KnownHead) || head.size == 0;
                return Ok(Acceptance::Superseded((!is_linked).then(pair_heads)));
            }
            match &answer.link {
                _ if newest.size == head.size || newest.size == 0 => {}
                Link::Proven { size, log_root }
                    if *size == newest.size && *log_root == newest.log_root => {}
                _ => {
                    return Ok(Acceptance::NeedsLink(UnlinkedAnswer {
                        heads: pair_heads(),
                        answer,
                    }));
                }
            }
        }
        if Some(head.epoch) < self.manifest.get_epoch(head.shard) {
            return Ok(Acceptance::Superseded(None));
        }
        self.answered_shards.insert(head.shard);
        self.set_head(head);
        Ok(Acceptance::Delivered(answer.unlinked))
    }

    pub(crate) fn set_head(&mut self, head: impl Into<TrustedHead>) {
        let head = head.into();
        let index = head.shard.index();
        self.sizes[index] = head.size;
        self.heads[index] = Some(head);
    }
}
