//! The node's side of a membership change: which manifest it holds, and who its peers are.
//!
//! The root key signs a new manifest. Besides its members, each cell lists its `replacements`: for
//! every epoch after the first, the retired member and the id of its successor. So the newest
//! manifest defines the members and keys of every epoch, and a node or client that is several
//! epochs behind needs no other.
//!
//! A node adopts a manifest only if the version is higher and the history continues its own. It
//! writes the manifest to its WAL and its `manifest_file`, and passes it to its peers. Nodes that
//! hold different manifests of one version ignore each other, so an interrupted replacement must
//! resume with the manifest that it first signed.
//!
//! 1. An admin installs the manifest on any member. That node refuses, and nothing changes, unless
//!    three of the members that remain are active and do not lag.
//! 2. Each node stops signing for the old epoch when it adopts the manifest, and from then on
//!    answers clients that hold an older one with `ManifestOutdated`.
//! 3. Each shard's leader commits an **epoch leaf**. A replica that applies it enters the joint
//!    configuration, in which Raft needs a majority of the old members and of the new ones.
//! 4. Each old member that has applied the leaf signs an `EpochStatement`. The leader commits three
//!    of them in an **activation leaf**. They are checked against the old members' keys, which a
//!    state record holds from the epoch leaf until then, so that checkpoints and snapshots carry
//!    them.
//! 5. A replica that applies the activation leaf leaves the joint configuration and signs for the
//!    new epoch.
//! 6. The new node starts with the new manifest and an empty, unformatted data directory, and
//!    recovers like any node that lost its disk.
//! 7. Stop the retired node and destroy its key. Only then wipe its disk.
//!
//! Steps 2 to 5 need neither the new node nor the retired one, and continue by themselves after any
//! crash. A shard refuses requests during them, for about two commits and a round trip; clients
//! retry.
//!
//! Start the new node only after step 1 has succeeded. It passes its manifest to its peers too,
//! without the check of step 1.
//!
//! A retired node that still has its key remains part of its epochs' fault model.

use freshledger_merkle::log::hash_leaf;
use freshledger_protocol::limits::QUORUM;
use freshledger_protocol::{Cell, Manifest, NodeId, PublicKey, ShardMask, SignedManifest, encode};

use super::Consensus;
use super::configuration::Configuration;
use super::error::{FrameError, MembershipError};
use super::frame::{Frame, ManifestStamp, PeerMessage};

impl ManifestStamp {
    pub(super) fn new(version: u64, cell: &Cell) -> Self {
        let digest = hash_leaf(&encode(cell));
        Self { version, cell_digest: *digest.first_chunk().expect("a digest has 32 bytes") }
    }
}

impl Consensus {
    /// Adopts an operator's manifest if it is newer, passes it to the peers, and starts the
    /// membership change that it describes. Repeating the call has no effect.
    pub fn handle_manifest(&mut self, manifest: SignedManifest) -> Result<(), MembershipError> {
        let Some((contents, cell)) = self.open_newer_manifest(&manifest)? else { return Ok(()) };
        self.check_move_readiness(contents)?;
        let active_count = self.count_active_members(cell);
        if cell.epoch > self.context.cell.epoch && active_count < QUORUM {
            return Err(MembershipError::TooFewActiveMembers(active_count));
        }
        self.adopt_manifest(&manifest, contents, cell);
        Ok(())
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
        let is_sender_behind = frame.manifest.version < self.manifest_stamp.version;
        for message in &frame.messages {
            match message {
                PeerMessage::Manifest(manifest) => self.adopt_newer_manifest(manifest)?,
                PeerMessage::Ping { .. } if is_sender_behind => self.send_manifest(from),
                _ => {}
            }
        }
        Ok(is_sender_behind || frame.manifest.cell_digest == self.manifest_stamp.cell_digest)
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

    fn open_newer_manifest<'a>(
        &self,
        signed: &'a SignedManifest,
    ) -> Result<Option<(&'a Manifest, &'a Cell)>, MembershipError> {
        let current = (&self.context.manifest, self.manifest_stamp.version, &self.context.cell);
        open_newer_manifest(signed, &self.context.root_key, current)
    }

    /// Adopts a manifest that another node has passed on, if it is newer.
    pub(super) fn adopt_newer_manifest(
        &mut self,
        signed: &SignedManifest,
    ) -> Result<(), MembershipError> {
        if let Some((manifest, cell)) = self.open_newer_manifest(signed)? {
            self.adopt_manifest(signed, manifest, cell);
        }
        Ok(())
    }

    fn adopt_manifest(&mut self, signed: &SignedManifest, manifest: &Manifest, cell: &Cell) {
        let (version, departing_shards) =
            (manifest.version, self.context.cell.shards - cell.shards);
        tracing::info!(version, epoch = cell.epoch.0, "adopted a newer manifest");
        self.manifest_stamp = ManifestStamp::new(version, cell);
        self.context.is_retired = cell.find_member(self.context.node).is_none();
        (self.context.manifest, self.context.cell) = (signed.clone(), cell.clone());
        self.send_manifest_to_partners();
        self.context.moves.adopt_manifest(manifest);
        if !departing_shards.is_empty() {
            self.replicas.mark_dirty(departing_shards);
            self.context.learners.broadcast_manifest(signed);
        }
        let cell_index =
            manifest.find_host_cell(self.context.node).expect("the cell lists the node");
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

/// Returns the version of `signed` and the node's cell in it, unless it holds nothing new.
pub(super) fn open_newer_manifest<'a>(
    signed: &'a SignedManifest,
    root_key: &PublicKey,
    (own_manifest, current, own_cell): (&SignedManifest, u64, &Cell),
) -> Result<Option<(&'a Manifest, &'a Cell)>, MembershipError> {
    if signed == own_manifest {
        return Ok(None);
    }
    let manifest = signed.open(root_key)?;
    let offered = manifest.version;
    if offered < current {
        return Ok(None);
    }
    match manifest.list_cells().find(|cell| cell.extends(own_cell)) {
        Some(cell) if offered > current => Ok(Some((manifest, cell))),
        _ => Err(MembershipError::Conflict { offered, current }),
    }
}
