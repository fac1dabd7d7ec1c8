//! State that the node's network tasks share.

use std::sync::atomic::AtomicUsize;
use std::sync::{Arc, Weak};
use std::time::Instant;

use freshledger_protocol::{FormatVersion, NodeId, ShardId, ShardMask};
use freshledger_service::Service;
use freshledger_transport::NodeTls;
use freshledger_wire::{Greeting, Roster};
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::events::{CompletionSender, CoreHandle};
use crate::gateway::GatewayHandle;
use crate::learner_store::LearnerStore;
use crate::manifest_store::{ManifestStore, VerifiedManifest};
use crate::metrics::Metrics;
use crate::shards::Shards;

pub(crate) struct NodeContext {
    /// No cell has the index of an empty spare.
    pub(crate) cell_index: usize,
    /// The shards that the node opened at its start. Some may have moved to another cell since.
    pub(crate) hosted_shards: ShardMask,
    /// The host's identities after the one that the node uses.
    pub(crate) later_identity_count: AtomicUsize,
    pub(crate) archive_digest: Option<String>,
    pub(crate) manifests: Arc<ManifestStore>,
    pub(crate) learners: Arc<LearnerStore>,
    pub(crate) tls: NodeTls,
    /// The core publishes it before the outputs of the flush that has raised it.
    pub(crate) format_version: watch::Sender<FormatVersion>,
    /// As of the core's last flush.
    pub(crate) greeting: Mutex<Greeting>,
    pub(crate) pauses: Mutex<crate::clients::PauseDetector>,
    /// When each shard's lease ends, by shard index and as of that flush.
    pub(crate) lease_expiries: Mutex<[Option<Instant>; u64::BITS as usize]>,
    pub(crate) disk_readers: crate::clients::DiskReaders,
    pub(crate) bulk_provers: crate::clients::BulkProvers,
    pub(crate) core: CoreHandle,
    pub(crate) shards: Shards,
    pub(crate) service: Arc<Service<CompletionSender>>,
    pub(crate) gateway: GatewayHandle,
    pub(crate) metrics: Metrics,
}

impl NodeContext {
    /// Reads the clock itself, so that a lease also ends while the core is stalled.
    pub(crate) fn has_lease(&self, shard: ShardId) -> bool {
        let expiry = self.lease_expiries.lock()[shard.index()];
        expiry.is_some_and(|expiry| Instant::now() < expiry)
    }

    /// Returns whether the host with the identity `node` was removed, as far as this cell knows.
    pub(crate) fn is_removed(&self, node: NodeId) -> bool {
        let manifest = &self.manifests.get_newest().contents;
        let cell = manifest.find_cell(self.cell_index);
        let version = cell.and_then(|cell| self.shards.find_version(cell.get_ordering_shard()));
        version.is_some_and(|it| it.roster.removals.contains_key(&node.to_host()))
            || self.learners.is_removed(node, manifest)
    }

    /// Returns the index of the node's cell, if the node was enrolled as an empty spare.
    pub(crate) fn find_claiming_cell(&self, node: NodeId) -> Option<usize> {
        let shard =
            self.manifests.get_newest().contents.find_cell(self.cell_index)?.get_ordering_shard();
        let role = self.shards.find_version(shard)?.roster.find_host(node)?.role;
        (role == freshledger_protocol::HostRole::Spare(None)).then_some(self.cell_index)
    }

    /// Clients of earlier releases could not decode the greeting that offers calls.
    pub(crate) fn is_gateway(&self) -> bool {
        *self.format_version.borrow() >= FormatVersion::V5
    }

    /// Starts the gateway once the node offers it, and keeps it informed of the other cells.
    pub(crate) async fn run_gateway(self: Arc<Self>) {
        _ = self.format_version.subscribe().wait_for(|it| *it >= FormatVersion::V5).await;
        self.update_gateway(&mut Default::default());
        self.gateway.follow_other_cells(self.cell_index).await;
    }

    /// Gives the gateway the node's manifest and roster, unless they are the `known` ones.
    pub(crate) fn update_gateway(&self, known: &mut (Weak<VerifiedManifest>, Weak<Roster>)) {
        let manifest = self.manifests.get_newest();
        if !std::mem::replace(&mut known.0, Arc::downgrade(&manifest)).ptr_eq(&known.0) {
            self.gateway.update_manifest(&manifest.signed);
        }
        let cell = manifest.contents.cells.get(self.cell_index);
        if let Some(version) = cell.and_then(|it| self.shards.find_version(it.get_ordering_shard()))
            && !std::mem::replace(&mut known.1, Arc::downgrade(&version.roster)).ptr_eq(&known.1)
        {
            self.gateway.record_gateways(&version.roster);
            self.gateway.record_hosts(&version.roster);
        }
    }
}
