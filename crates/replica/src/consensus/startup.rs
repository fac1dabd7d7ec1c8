//! Builds the driver from what the runtime found on disk, and decides log recovery case a.

use std::sync::Arc;

use freshledger_merkle::log::hash_leaf;
use freshledger_protocol::{
    Cell, ClusterId, FormatVersion, ManifestError, NodeId, PublicKey, ShardMask, SignedManifest,
    SigningKey,
};
use freshledger_wire::MovePlan;
use rand::SeedableRng;
use rand::rngs::StdRng;

use super::clock::CellClock;
use super::context::Context;
use super::fences::Fences;
use super::frame::ManifestStamp;
use super::incarnation::Incarnation;
use super::learners::LearnerPeers;
use super::moves::{Moves, is_founder_of_new_cell};
use super::replica::Replica;
use super::replica_set::ReplicaSet;
use super::wal_record::{NodeState, WalReplay};
use super::wal_tracker::WalTracker;
use super::{Consensus, Tuning};
use crate::certification::Identity;
use crate::{Mark, ShardVersion, Time};

/// Everything that a node starts from. The `Key` of a learner is `()`.
#[derive(Debug, Clone)]
pub struct Startup<Key = SigningKey> {
    /// The node's id.
    pub node: NodeId,
    /// The node's key.
    pub signing_key: Key,
    /// The cluster's root public key.
    pub root_key: PublicKey,
    /// The newest manifest that the node has stored.
    pub manifest: SignedManifest,
    /// The index of the node's cell. Without it, a voter takes the first cell that lists it, and a
    /// spare is empty.
    pub cell_index: Option<usize>,
    /// Timeouts and memory limits.
    pub tuning: Tuning,
    /// The only source of randomness. It must be new at every start.
    pub seed: [u8; 32],
    /// The current time.
    pub now: Time,
    /// The replayed WAL; the default for an empty or corrupt disk.
    pub wal: WalReplay,
    /// The sequence number of the next WAL record, at least 1.
    pub next_wal_sequence: u64,
    /// The checkpoint of each of the cell's shards; the empty state if it has none.
    pub checkpoints: Vec<Arc<ShardVersion>>,
    /// The runtime mark, only if it is from this boot and matches the WAL.
    pub mark: Option<Mark>,
    /// An operator's assertion that the disk is current (log recovery case d).
    pub is_vouched: bool,
}

/// Why a node cannot start.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum StartupError {
    /// The manifest is not valid.
    #[error(transparent)]
    Manifest(#[from] ManifestError),
    /// The manifest does not list the node with its key.
    #[error("the manifest has no member with id {0} and this node's key")]
    NotMember(NodeId),
    /// The manifest lacks the cell that a learner or a spare follows.
    #[error("the manifest has no cell with index {0}")]
    UnknownCell(usize),
    /// A spare's identity is not the one of its id and key.
    #[error("the root key did not sign an identity with id {0} and this node's key")]
    WrongIdentity(NodeId),
    /// Another node wrote the WAL.
    #[error("the data directory belongs to node {0}")]
    WrongNode(NodeId),
    /// A node of another cluster wrote the WAL.
    #[error("the data directory belongs to another cluster")]
    WrongCluster,
    /// The node may lack writes, and this release does not append the reset that it awaits.
    #[error(
        "a recovery of release 0.3.0 is unfinished; run that release until the node is active, or \
         run `cluster recover`"
    )]
    PendingReset,
}

impl WalReplay {
    /// Returns the node that wrote this WAL.
    pub fn find_owner(&self) -> Option<NodeId> {
        self.node_state.as_ref().map(|state| state.node)
    }

    /// Fails if another node wrote this WAL.
    pub fn check_owner(&self, cluster_id: ClusterId, node: NodeId) -> Result<(), StartupError> {
        match &self.node_state {
            Some(state) if state.cluster_id != cluster_id => Err(StartupError::WrongCluster),
            Some(state) if state.node != node => Err(StartupError::WrongNode(state.node)),
            _ => Ok(()),
        }
    }
}

impl<Key: Clone> Startup<Key> {
    /// Replaces the key.
    pub fn with_key<Other>(self, signing_key: Other) -> Startup<Other> {
        let Self { node, root_key, manifest, tuning, seed, now, wal, checkpoints, mark, .. } = self;
        let Self { cell_index, next_wal_sequence, is_vouched, .. } = self;
        Startup {
            node,
            signing_key,
            root_key,
            manifest,
            cell_index,
            tuning,
            seed,
            now,
            wal,
            next_wal_sequence,
            checkpoints,
            mark,
            is_vouched,
        }
    }

    pub(crate) fn build_identity(&self) -> Result<Identity<Key>, StartupError> {
        let manifest = self.manifest.open(&self.root_key)?;
        Ok(Identity {
            node: self.node,
            signing_key: self.signing_key.clone(),
            cluster_id: manifest.cluster_id,
            shard_count: manifest.shard_count,
        })
    }
}

impl Startup {
    /// Returns whether the node has been a member of its cell, by its manifest or by its WAL's.
    pub(crate) fn is_admitted(&self) -> bool {
        let manifests = std::iter::once(&self.manifest).chain(&self.wal.manifest);
        let mut cells = manifests.filter_map(|it| it.get_unverified().find_cell(self.cell_index?));
        cells.any(|cell| cell.find_member_of_any_epoch(self.node).is_some())
    }

    fn take_node_state(&mut self) -> Result<NodeState, StartupError> {
        let (cluster_id, node) = (self.root_key.to_cluster_id(), self.node);
        self.wal.check_owner(cluster_id, node)?;
        Ok(self.wal.node_state.take().unwrap_or_else(|| NodeState::new(cluster_id, node)))
    }

    /// Keeps the newer of the configured manifest and the WAL's, with the links of both.
    fn merge_manifests(&mut self) -> Result<(), StartupError> {
        let Some(logged) = self.wal.manifest.take() else { return Ok(()) };
        logged.open(&self.root_key)?;
        self.manifest = match logged.merge(&self.root_key, &self.manifest) {
            Ok(Some(merged)) => merged,
            Ok(None) | Err(ManifestError::RepeatedVersion(_)) => logged,
            Err(error) => return Err(error.into()),
        };
        Ok(())
    }

    /// Returns the context, and the shards that the node hosts.
    fn build_context(&self) -> Result<(Context, ShardMask), StartupError> {
        let manifest = self.manifest.open(&self.root_key)?;
        let public_key = self.signing_key.public_key();
        let lists_node = |cell: &Cell| {
            cell.find_member_of_any_epoch(self.node)
                .is_some_and(|member| member.public_key == public_key)
        };
        let own_cell = manifest.list_cells().enumerate().find(|(index, cell)| {
            self.cell_index.is_none_or(|own| own == *index) && lists_node(cell)
        });
        let (cell_index, cell) = own_cell.ok_or(StartupError::NotMember(self.node))?;
        let mut context = Context {
            node: self.node,
            signing_key: self.signing_key.clone(),
            root_key: self.root_key,
            manifest: self.manifest.clone(),
            cell: cell.clone(),
            cell_index,
            roster: Arc::default(),
            is_retired: cell.find_member(self.node).is_none(),
            format_version: self.wal.format_version.max(FormatVersion::OLDEST_ACTIVE),
            tuning: self.tuning,
            // Certification publishes values that it derives from the same seed.
            rng: StdRng::from_seed(hash_leaf(&[&b"consensus"[..], &self.seed].concat())),
            process_id: hash_leaf(&[&b"process id"[..], &self.seed].concat())[0],
            now: self.now,
            tick: 0,
            wal: WalTracker::new(self.next_wal_sequence),
            outbox: Default::default(),
            learners: LearnerPeers::new(self.root_key, cell_index, manifest.shard_count),
            moves: Moves::new(manifest, cell_index, self.node),
            pacer: Default::default(),
            detector: Default::default(),
            delays: Default::default(),
            slow_members: Default::default(),
            clock: CellClock::resume_after(self.wal.timestamp_ms),
            clock_requests: Default::default(),
            counters: Default::default(),
            head_comparisons: Vec::new(),
            queued_bytes: 0,
            is_stopping: false,
        };
        context.outbox.release_synced(context.wal.synced_sequence());
        Ok((context, manifest.get_hosted_shards(cell_index)))
    }
}

impl Consensus {
    /// Restores a node. Call [`Self::flush`] next.
    pub fn new(mut startup: Startup) -> Result<Self, StartupError> {
        let mut node_state = startup.take_node_state()?;
        let configured_manifest = startup.manifest.clone();
        startup.merge_manifests()?;
        let (context, shards) = startup.build_context()?;
        let manifest = context.manifest.get_unverified();
        let is_formatted_new_member = node_state.incarnations.get(context.node) == Incarnation(0)
            && is_founder_of_new_cell(manifest, context.node);
        let is_wal_complete =
            startup.wal.has_base && !startup.wal.is_rolled_back && !is_formatted_new_member;
        let mut lost_shards = if is_wal_complete { ShardMask::EMPTY } else { shards };
        let mut replicas = ReplicaSet::default();
        for shard in shards.iter() {
            let checkpoint = startup.checkpoints.iter().find(|version| version.head.shard == shard);
            let checkpoint = checkpoint.expect("checkpoints holds every shard of the cell");
            let replayed = startup.wal.shards.remove(&shard).unwrap_or_default();
            if replayed.log.base().index > checkpoint.position.index {
                tracing::warn!(%shard, "the checkpoint is older than the start of the WAL");
                lost_shards.insert(shard);
            }
            replicas.insert(Replica::new(&context, replayed, checkpoint));
        }
        node_state.damaged_shards = node_state.damaged_shards | lost_shards;
        // Release 0.2.0 fenced only the shard of the evidence.
        if !(startup.wal.fenced_shards & shards).is_empty() {
            startup.wal.fenced_shards = shards;
        } else if startup.wal.resets.as_ref().is_some_and(|pending| !pending.is_empty()) {
            return Err(StartupError::PendingReset);
        }
        let mut consensus = Self {
            next_tick_time: startup.now.monotonic + startup.tuning.tick_interval(),
            manifest_stamp: ManifestStamp::new(manifest, &context.cell),
            transition_signatures: Default::default(),
            healing: Default::default(),
            peers: Vec::new(),
            peer_support: Default::default(),
            size_reports: Default::default(),
            leases: Default::default(),
            root_exchange: Default::default(),
            fences: Fences::restore(startup.wal.fenced_shards),
            is_manifest_dirty: context.manifest != configured_manifest,
            context,
            replicas,
            node_state,
            is_node_state_dirty: false,
            incarnation_sequence: 0,
            recovered_shards: ShardMask::EMPTY,
            unproven_shards: shards,
            is_vouched: startup.is_vouched,
            recovery: None,
            is_base_record_due: true,
        };
        consensus.update_peers();
        consensus.update_roster();
        // The mark covers only the WAL, so it proves nothing about a disk that lost other files.
        match startup.mark.filter(|_| lost_shards.is_empty()) {
            Some(mark) => consensus.resume_incarnation(mark),
            None => consensus.start_incarnation(consensus.get_incarnation()),
        }
        Ok(consensus)
    }

    /// Log recovery case a. The WAL may hold a newer incarnation than `mark`, but no frame has
    /// named it.
    fn resume_incarnation(&mut self, mark: Mark) {
        self.node_state.incarnations.set(self.context.node, Incarnation(mark.incarnation));
        self.unproven_shards = self.unproven_shards - mark.recovered_shards;
        for shard in (mark.recovered_shards & self.replicas.shards()).iter() {
            self.replicas.get_mut(shard).complete_log_recovery();
        }
        self.request_recovery();
    }
}
