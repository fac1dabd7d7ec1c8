//! The state that a client's calls, its engine and its background tasks share.

use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use freshledger_compact::Dictionary;
use freshledger_planner::ParentHints;
use freshledger_protocol::{
    ChainLink, CredentialRole, NodeId, PublicKey, ShardId, SignedCredential, SignedManifest,
};
use freshledger_transport::ClientTls;
use freshledger_verifier::{
    ForkEvidence, HeadTracker, SavedHeads, SignatureCache, SignatureCaches, TrustedManifest,
};
use freshledger_wire::{LearnerList, NodeLocation};
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::abandoned_departures::AbandonedDepartures;
use crate::check_window::CheckWindow;
use crate::clock_alert::ClockAlert;
use crate::credential::CurrentCredential;
use crate::fork_report_state::{ForkReports, ReportedHeads};
use crate::receipt_time::ReceiptTime;
use crate::removed_edges::RemovedEdges;
use crate::route::RouteChoice;
use crate::shard_growth::LogGrowth;
use crate::{ConnectionFailure, Error, HostList, Statistics, Unavailable};

/// The inputs of a client that uses no files.
#[derive(Debug, Clone)]
pub struct ClientParts {
    /// The client's credential.
    pub credential: SignedCredential,
    /// A manifest of any age, and the heads that every answer must extend. There may be no heads.
    pub heads: SavedHeads,
    /// See [`ClientConfig::seeds`](crate::ClientConfig::seeds).
    pub seeds: Vec<String>,
}

pub(crate) struct ClientState {
    pub(crate) shard_count: u8,
    pub(crate) window: u64,
    pub(crate) root_key: PublicKey,
    pub(crate) credential: Mutex<Arc<CurrentCredential>>,
    pub(crate) seeds: Vec<String>,
    /// A gateway's configuration, with its node's certificate.
    pub(crate) node_tls: Option<ClientTls>,
    /// The only coordinator to use in its cell.
    pub(crate) fixed_coordinator: Option<NodeId>,
    /// The learners that the client knows of before any greeting.
    pub(crate) learners: OnceLock<Vec<NodeLocation>>,
    /// The newest list that the client's file has held. It shows which learners were removed.
    learner_list: Mutex<Option<LearnerList>>,
    /// The enrolled and the removed hosts that the client was given.
    pub(crate) hosts: Mutex<HostList>,
    /// One for each cell that the cluster can grow to.
    pub(crate) cells: Vec<CellState>,
    /// The index in `cells` of each shard, in the manifest by which the engine routes.
    cell_indexes: Vec<AtomicU8>,
    pub(crate) routes: RouteChoice,
    /// Why the client has no connection to a gateway, while it has none.
    pub(crate) gateway_failure: Mutex<Option<ConnectionFailure>>,
    pub(crate) trust: Mutex<Trust>,
    /// The last manifest from a node that may have abandoned a replacement in the tracker's.
    pub(crate) disputed_manifest: watch::Sender<Option<TrustedManifest>>,
    /// Rises with each change of the tracker's manifest, and is readable without the lock.
    pub(crate) manifest_revision: AtomicU64,
    pub(crate) parent_hints: ParentHints,
    /// Whether any shard has proven that it has an index of reverse records.
    pub(crate) has_index: AtomicBool,
    pub(crate) removed_edges: Mutex<RemovedEdges>,
    pub(crate) abandoned_departures: Mutex<AbandonedDepartures>,
    /// The nodes whose connections the engine must close at its next step without jobs.
    pub(crate) avoided_nodes: Mutex<Vec<NodeId>>,
    pub(crate) dictionary: Dictionary,
    pub(crate) statistics: Mutex<Statistics>,
    pub(crate) clock_alert: ClockAlert,
    pub(crate) fork_reports: ForkReports,
}

#[derive(Default)]
pub(crate) struct CellState {
    pub(crate) signatures: SignatureCache,
    pub(crate) check_window: CheckWindow,
    /// Why the cell has no connection, while it has none.
    pub(crate) connect_failure: Mutex<Option<ConnectionFailure>>,
}

/// What the client has verified.
pub(crate) struct Trust {
    pub(crate) tracker: HeadTracker,
    /// The tracker's earlier manifests whose last replacement was abandoned.
    pub(crate) abandoned_manifests: Vec<TrustedManifest>,
    pub(crate) growth: LogGrowth,
    /// From the last receipt, on any shard.
    pub(crate) time_sample: Option<ReceiptTime>,
    /// By cell index, from the last receipt with a leaf of version 3.
    pub(crate) cell_samples: Vec<Option<ReceiptTime>>,
}

impl ClientState {
    pub(crate) fn new(parts: ClientParts, fixed_coordinator: Option<NodeId>) -> Self {
        let manifest = parts.heads.manifest();
        let trust = Trust {
            tracker: HeadTracker::from_saved(&parts.heads),
            abandoned_manifests: Vec::new(),
            growth: LogGrowth::new(manifest.shard_count),
            time_sample: None,
            cell_samples: vec![None; manifest.shard_count.into()],
        };
        Self {
            shard_count: manifest.shard_count,
            window: manifest.window,
            root_key: *manifest.root_key(),
            credential: CurrentCredential::new(parts.credential).into(),
            seeds: parts.seeds,
            node_tls: None,
            fixed_coordinator,
            learners: OnceLock::new(),
            learner_list: Mutex::default(),
            hosts: Mutex::default(),
            cells: (0..manifest.shard_count).map(|_| CellState::default()).collect(),
            cell_indexes: list_cell_indexes(manifest).map(AtomicU8::new).collect(),
            routes: RouteChoice::new(manifest.cells.len(), fixed_coordinator.is_some()),
            gateway_failure: Mutex::default(),
            trust: Mutex::new(trust),
            disputed_manifest: watch::Sender::default(),
            manifest_revision: AtomicU64::new(0),
            parent_hints: ParentHints::default(),
            has_index: AtomicBool::new(false),
            removed_edges: Mutex::default(),
            abandoned_departures: Mutex::default(),
            avoided_nodes: Mutex::default(),
            dictionary: Dictionary::default(),
            clock_alert: ClockAlert::default(),
            fork_reports: ForkReports::default(),
            statistics: Mutex::default(),
        }
    }

    pub(crate) fn get_cell_index(&self, shard: ShardId) -> usize {
        self.cell_indexes[shard.index()].load(Ordering::Relaxed).into()
    }

    /// Only the engine calls this, once it has a client for every cell of `manifest`.
    pub(crate) fn assign_shards(&self, manifest: &TrustedManifest) {
        for (slot, cell_index) in self.cell_indexes.iter().zip(list_cell_indexes(manifest)) {
            slot.store(cell_index, Ordering::Relaxed);
        }
    }

    pub(crate) fn describe_timeout(&self, shard: ShardId, was_sent: bool) -> Error {
        let gateway_failure =
            self.gateway_failure.lock().clone().filter(|_| !self.routes.is_direct());
        let failure = gateway_failure
            .or_else(|| self.cells[self.get_cell_index(shard)].connect_failure.lock().clone());
        // No node gives a revoked credential the manifest that names the members' successors.
        if failure.is_some()
            && let Some(reason) = self.get_credential().search_refusal.lock().clone()
        {
            return Error::Unauthorized(reason);
        }
        Error::Unavailable(match failure {
            Some(failure) => Unavailable::NoConnection(shard, failure),
            None if was_sent => Unavailable::Timeout(shard),
            None => Unavailable::NotSent(shard),
        })
    }

    pub(crate) fn get_credential(&self) -> Arc<CurrentCredential> {
        Arc::clone(&self.credential.lock())
    }

    pub(crate) fn update_learner_list(&self, list: LearnerList) {
        let mut newest = self.learner_list.lock();
        if newest.as_ref().is_none_or(|newest| newest.version < list.version) {
            *newest = Some(list);
        }
    }

    /// Returns whether `node` is a retired member, or belongs to a removed host. A gateway also avoids
    /// a removed host that its manifest lists as a member, since that manifest may be outdated.
    pub(crate) fn is_removed(&self, node: NodeId) -> bool {
        let manifest = self.get_manifest();
        let mut replacements = manifest.cells.iter().flat_map(|cell| &cell.replacements);
        let is_needed = self.node_tls.is_none() && manifest.find_node_cell(node).is_some();
        replacements.any(|replacement| replacement.retired.id == node)
            || (!is_needed && self.hosts.lock().is_removed(node))
            || self.learner_list.lock().as_ref().is_some_and(|list| {
                list.is_removed(node, &manifest) && !list.may_be_newer_member(node, &manifest)
            })
    }

    pub(crate) fn get_manifest(&self) -> TrustedManifest {
        self.trust.lock().tracker.manifest().clone()
    }

    pub(crate) fn has_unconfirmed_recovery(&self) -> bool {
        self.trust.lock().tracker.manifest().has_unconfirmed_recovery
    }

    /// Verifies a manifest from a node, and adopts it if it is newer.
    pub(crate) fn update_manifest(&self, signed: SignedManifest) -> Result<TrustedManifest, Error> {
        let current = self.get_manifest();
        if *current.signed() == signed {
            return Ok(current);
        }
        let manifest = TrustedManifest::open(current.root_key(), signed)
            .map_err(|error| Error::InvalidProof(error.into()))?;
        if self.trust.lock().tracker.update_manifest(manifest.clone()) {
            self.manifest_revision.fetch_add(1, Ordering::Relaxed);
        } else if self.trust.lock().tracker.list_abandonment_witnesses(&manifest).is_some() {
            self.disputed_manifest.send_replace(Some(manifest.clone()));
        } else if manifest.conflicts_with(&current) {
            let version = manifest.version;
            tracing::warn!(version, "ignoring a manifest with another history of members");
        }
        Ok(manifest)
    }

    /// See [`HeadTracker::append_links`]. An answer that needs a refused link fails its own check.
    pub(crate) fn append_links(&self, links: &[ChainLink]) {
        if self.trust.lock().tracker.append_links(links) {
            self.manifest_revision.fetch_add(1, Ordering::Relaxed);
        }
    }

    /// See [`HeadTracker::abandon_replacement`].
    pub(crate) fn abandon_replacement(
        &self,
        manifest: &TrustedManifest,
        holders: &[NodeId],
    ) -> bool {
        let mut trust = self.trust.lock();
        let previous = trust.tracker.manifest().clone();
        let is_adopted = trust.tracker.abandon_replacement(manifest.clone(), holders);
        if is_adopted {
            trust.abandoned_manifests.push(previous);
            self.manifest_revision.fetch_add(1, Ordering::Relaxed);
        }
        is_adopted
    }

    pub(crate) fn schedule_fork_report(&self, evidence: &Arc<ForkEvidence>, heads: ReportedHeads) {
        self.fork_reports.schedule_report(&self.trust.lock().tracker, evidence, heads);
    }

    /// Checks the credential locally. A node's refusal would leave a write's outcome unknown, and fail
    /// the other calls in the same request.
    pub(crate) fn check_role(&self, required: CredentialRole) -> Result<(), Error> {
        let role = self.get_credential().get_role(&self.root_key);
        Err(Error::Unauthorized(match role {
            Some(role) if role >= required => return Ok(()),
            Some(role) => format!("its role is {role}; this call needs {required}"),
            None => "the cluster's root key did not sign it".to_owned(),
        }))
    }
}

impl SignatureCaches for ClientState {
    fn get_cache(&self, cell_index: usize) -> &SignatureCache {
        &self.cells[cell_index].signatures
    }
}

fn list_cell_indexes(manifest: &TrustedManifest) -> impl Iterator<Item = u8> {
    manifest.shards().iter().map(|shard| {
        manifest.find_shard_cell(shard).expect("a valid manifest assigns every shard") as u8
    })
}
