//! The node's side of a membership change: which manifest it holds, and who its peers are.
//!
//! A manifest lists each cell's `replacements`: for every epoch after the first, the retired member
//! and the id of its successor. So the newest one defines the members and keys of every epoch. A
//! replacement is a [link](super::transitions) of the manifest's chain. Before the activation of format
//! version 5, it is a new root-signed manifest.
//!
//! A node adopts a manifest only if the history continues its own. It writes the manifest to its WAL
//! and its `manifest_file`, and passes it to its peers. Nodes that hold different histories ignore each
//! other.
//!
//! 1. A replacement begins only while three of the members that remain are active.
//! 2. Each node stops signing for the old epoch when it adopts the replacement.
//! 3. Each shard's leader commits an **epoch leaf**. A replica that applies it enters the joint
//!    configuration, in which Raft needs a majority of the old members and of the new ones.
//! 4. Each old member that has applied the leaf signs an `EpochStatement`. The leader commits three
//!    of them in an **activation leaf**. They are checked against the old members' keys, which a
//!    state record holds from the epoch leaf until then, so that checkpoints and snapshots carry
//!    them.
//! 5. A replica that applies the activation leaf leaves the joint configuration and signs for the
//!    new epoch.
//! 6. The successor starts with an empty WAL, and recovers like any node that lost its disk.
//! 7. The retired node's key is destroyed. Only then is its WAL dropped.
//!
//! Steps 2 to 5 need neither the successor nor the retired node, and continue by themselves after any
//! crash. Requests wait during them, for about two commits and a round trip.
//!
//! A retired node that still has its key remains part of its epochs' fault model.

use freshledger_merkle::log::hash_leaf;
use freshledger_protocol::limits::QUORUM;
use freshledger_protocol::{
    Cell, FormatVersion, Manifest, ManifestError, NodeId, PublicKey, ShardId, ShardMask,
    SignedManifest, encode,
};
use freshledger_wire::{MovePlan, ReplicaState};

use super::Consensus;
use super::configuration::Configuration;
use super::context::Context;
use super::error::{FrameError, MembershipError};
use super::frame::{Frame, ManifestStamp, PeerMessage};
use super::replica::Replica;

impl ManifestStamp {
    pub(super) fn new(manifest: &Manifest, cell: &Cell) -> Self {
        let digest = hash_leaf(&encode(cell));
        let cell_digest = *digest.first_chunk().expect("a digest has 32 bytes");
        Self {
            version: manifest.version,
            cell_digest,
            epoch: manifest.is_chained.then_some(cell.epoch),
        }
    }

    /// Returns whether the holder of `other` has a later root-signed manifest, or a further link.
    fn lacks_part_of(&self, other: &Self) -> bool {
        (self.epoch.is_some(), self.version) < (other.epoch.is_some(), other.version)
            || self.epoch < other.epoch
    }
}

impl Consensus {
    /// Adopts an operator's manifest if it is newer, passes it to the peers, and starts the
    /// membership change that it describes. Repeating the call has no effect.
    pub fn handle_manifest(&mut self, manifest: SignedManifest) -> Result<(), MembershipError> {
        let Some((merged, cell)) = self.open_newer_manifest(&manifest)? else { return Ok(()) };
        let contents = merged.get_unverified();
        if contents.version > self.manifest_stamp.version {
            self.check_move_readiness(contents)?;
        }
        let active_count = self.count_active_members(&cell);
        // A link is final, whether this node adopts it or not.
        if !contents.is_chained && cell.epoch > self.context.cell.epoch && active_count < QUORUM {
            return Err(MembershipError::TooFewActiveMembers(active_count));
        }
        let starts_chains = contents.is_chained && self.manifest_stamp.epoch.is_none();
        if starts_chains && self.format_version() < FormatVersion::V5 {
            return Err(MembershipError::FormatNotActivated);
        }
        self.adopt_manifest(merged);
        Ok(())
    }

    /// Returns whether the replica of `shard` only waits for the leaves of a link before it signs again.
    pub(crate) fn is_changing_epoch(&self, shard: ShardId) -> bool {
        let Context { cell, is_retired, .. } = &self.context;
        let is_behind = |replica: &Replica| {
            replica.configuration() < Configuration::from_cell(cell)
                && replica.state() == ReplicaState::Active
                && !replica.is_arriving(cell)
        };
        self.manifest_stamp.epoch.is_some()
            && !is_retired
            && self.replicas.find(shard).is_some_and(is_behind)
    }

    /// Returns the newest manifest that the node holds.
    pub fn manifest(&self) -> &SignedManifest {
        &self.context.manifest
    }

    /// Returns whether that manifest has replaced this node.
    pub fn is_retired(&self) -> bool {
        self.context.is_retired
    }

    /// Adopts a manifest in `frame`, and returns whether the node knows the sender's members.
    /// Without them it could not apply the sender's incarnation vector.
    pub(super) fn exchange_manifests(
        &mut self,
        from: NodeId,
        frame: &Frame,
    ) -> Result<bool, FrameError> {
        if frame.manifest == self.manifest_stamp {
            return Ok(true);
        }
        let is_sender_behind = frame.manifest.lacks_part_of(&self.manifest_stamp);
        for message in &frame.messages {
            match message {
                PeerMessage::Manifest(manifest) => self.adopt_newer_manifest(manifest)?,
                PeerMessage::Ping { .. } if is_sender_behind => self.send_manifest(from),
                _ => {}
            }
        }
        let is_receiver_behind = self.manifest_stamp.lacks_part_of(&frame.manifest);
        Ok(is_sender_behind && !is_receiver_behind
            || frame.manifest.cell_digest == self.manifest_stamp.cell_digest)
    }

    /// A peer whose manifest does not list this node answers nothing, so it appears to be down.
    pub(super) fn offer_manifest(&mut self) {
        if self.context.cell.replacements.is_empty() {
            return;
        }
        self.context.learners.offer_manifest(&self.context.manifest);
        for peer in self.peers.clone() {
            if !self.context.detector.is_up(peer, self.context.tick) {
                self.send_manifest(peer);
            }
        }
    }

    /// Keeps a retired member as a peer for as long as it votes in any replica's configuration.
    pub(super) fn update_peers(&mut self) {
        let configurations = self.replicas.iter().map(|replica| replica.configuration());
        let epoch =
            configurations.map(Configuration::oldest_epoch).min().expect("a cell has a shard");
        let members = self.context.cell.list_members_since(epoch).map(|member| member.id);
        self.peers = members.filter(|&member| member != self.context.node).collect();
    }

    fn open_newer_manifest(
        &self,
        signed: &SignedManifest,
    ) -> Result<Option<(SignedManifest, Cell)>, MembershipError> {
        let Context { root_key, manifest, cell, .. } = &self.context;
        open_newer_manifest(signed, root_key, manifest, cell)
    }

    /// Adopts a manifest that another node has passed on, if it is newer.
    pub(crate) fn adopt_newer_manifest(
        &mut self,
        signed: &SignedManifest,
    ) -> Result<(), MembershipError> {
        if let Some((merged, _)) = self.open_newer_manifest(signed)? {
            self.adopt_manifest(merged);
        }
        Ok(())
    }

    /// Adopts a verified manifest that continues the node's own.
    pub(super) fn adopt_manifest(&mut self, signed: SignedManifest) {
        let (manifest, cell_index) = (signed.get_unverified(), self.context.cell_index);
        let cell = manifest.find_cell(cell_index).expect("the manifest continues the cell");
        let previous_cell = std::mem::replace(&mut self.context.cell, cell.clone());
        tracing::info!(
            version = manifest.version,
            epoch = cell.epoch.0,
            "adopted a newer manifest"
        );
        self.manifest_stamp = ManifestStamp::new(manifest, cell);
        self.context.is_retired = cell.find_member(self.context.node).is_none();
        self.context.manifest = signed.clone();
        self.send_manifest_to_partners();
        self.context.moves.adopt_manifest(manifest);
        if *cell != previous_cell {
            self.log_replacements(&previous_cell);
            self.transition_signatures.clear();
            self.replicas.mark_dirty(previous_cell.shards);
            self.context.learners.broadcast_manifest(&signed);
        }
        self.retain_shards(manifest.get_hosted_shards(cell_index));
        (self.is_manifest_dirty, self.is_base_record_due) = (true, true);
        self.update_peers();
        for peer in self.peers.clone() {
            self.send_manifest(peer);
        }
    }

    /// Drops the replicas of the shards whose move is complete.
    fn retain_shards(&mut self, hosted_shards: ShardMask) {
        self.context.learners.feed.retain_shards(hosted_shards);
        for shard in (self.replicas.shards() - hosted_shards).iter() {
            let mut replica = self.replicas.remove(shard);
            replica.drop_commands_before(&mut self.context, u64::MAX);
            replica.refuse_evidence(&mut self.context);
        }
    }

    pub(super) fn count_active_members(&self, cell: &Cell) -> usize {
        cell.members.iter().filter(|member| self.is_member_active(member.id)).count()
    }

    fn send_manifest(&mut self, to: NodeId) {
        let manifest = Box::new(self.context.manifest.clone());
        self.context.outbox.send(to, PeerMessage::Manifest(manifest));
    }

    fn is_member_active(&self, node: NodeId) -> bool {
        let context = &self.context;
        self.replicas.iter().all(|replica| match node == context.node {
            true => replica.can_lead(context),
            false => context.detector.can_lead(node, replica.shard(), context.tick),
        })
    }
}

/// Returns `own_manifest` merged with `signed`, and the node's cell in it, unless `signed` adds nothing.
pub(super) fn open_newer_manifest(
    signed: &SignedManifest,
    root_key: &PublicKey,
    own_manifest: &SignedManifest,
    own_cell: &Cell,
) -> Result<Option<(SignedManifest, Cell)>, MembershipError> {
    let (offered, current) =
        (signed.get_unverified().version, own_manifest.get_unverified().version);
    let conflict = MembershipError::Conflict { offered, current };
    let merged = match own_manifest.merge(root_key, signed) {
        Err(ManifestError::RepeatedVersion(_)) => return Err(conflict),
        result => result?,
    };
    let Some(merged) = merged else { return Ok(None) };
    let cell = merged.get_unverified().list_cells().find(|cell| cell.extends(own_cell));
    let cell = cell.ok_or(conflict)?.clone();
    Ok(Some((merged, cell)))
}
