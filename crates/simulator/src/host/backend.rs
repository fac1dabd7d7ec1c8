//! Gives the sessions a node's data, with random cache misses and read errors.

use std::sync::Arc;
use std::time::Instant;

use freshledger_merkle::log::prove_prefix;
use freshledger_merkle::state::PageAccess;
use freshledger_protocol::wire::{Refusal, ShardAnswer};
use freshledger_protocol::{
    ChainLink, CredentialRole, FormatVersion, ShardId, ShardMask, SignedCredential,
};
use freshledger_replica::{Node, ShardVersion, VerifiedCredential};
use freshledger_service::{Answer, AnswerJob, Backend, ChainFollower, Query};
use freshledger_wire::{Greeting, Response};
use rand::RngExt;

use super::forgery::Forger;
use super::machine::Machine;
use super::shard::ShardRuntime;
use crate::Violation;
use crate::deployment::VERIFIED_CREDENTIAL;
use crate::environment::Environment;

/// A process as its connections see it during one event.
pub(super) struct NodeBackend<'a> {
    pub(super) environment: &'a mut Environment,
    pub(super) machine: &'a Machine,
    pub(super) node: &'a mut Node,
    pub(super) shards: &'a [ShardRuntime],
    pub(super) manifest_version: u64,
    /// The node's monotonic clock.
    pub(super) now: Instant,
    /// The shards whose answers need the disk.
    pub(super) uncached_shards: ShardMask,
    pub(super) forger: Option<&'a mut Forger>,
}

impl Backend for NodeBackend<'_> {
    fn is_gateway(&self) -> bool {
        self.environment.config.has_gateways && self.node.get_format_version() >= FormatVersion::V5
    }

    fn check_manifest_version(&self, version: u64) -> Result<(), Refusal> {
        if version < self.manifest_version {
            return Err(Refusal::ManifestOutdated(Box::new(self.node.manifest().clone())));
        }
        Ok(())
    }

    fn take_missing_links(&self, follower: &mut ChainFollower, _: bool) -> Vec<ChainLink> {
        follower.take_missing_links(self.node.manifest())
    }

    fn authorize(&self, _: CredentialRole) -> Result<(), Refusal> {
        Ok(())
    }

    fn authenticate(&self, credential: SignedCredential) -> Option<VerifiedCredential> {
        (credential == *VERIFIED_CREDENTIAL.get_signed()).then(|| VERIFIED_CREDENTIAL.clone())
    }

    fn find_applied_version(&self, shard: ShardId) -> Option<Arc<ShardVersion>> {
        let has_lease = self.now < self.environment.origin + self.node.get_lease_expiry(shard);
        has_lease.then(|| self.shards[shard.index()].get_version())
    }

    fn prove_cached(&self, job: &AnswerJob) -> Option<Answer> {
        (!self.uncached_shards.contains(job.request.shard)).then(|| Ok(self.prove_job(job)))
    }
}

impl NodeBackend<'_> {
    /// Checks the node's greeting against the true history, before any forgery.
    pub(super) fn build_greeting(&mut self) -> Result<Greeting, Violation> {
        let mut greeting = self.node.build_greeting();
        // A cell hands over its highest shards, so a greeting of any age lists a prefix of these.
        let moves = self
            .environment
            .manifest
            .moves
            .iter()
            .filter(|it| it.source == self.machine.cell_index);
        let shards = moves
            .fold(self.machine.get_cell(self.environment).shards, |shards, it| shards | it.shards);
        self.environment.observer.check_greeting(&greeting, shards)?;
        if let Some(forger) = &mut self.forger {
            self.environment.forging_nodes.insert(self.machine.node);
            forger.forge_greeting(self.environment, self.machine, &mut greeting);
        }
        greeting.gateways = self.is_gateway().then(Arc::default);
        Ok(greeting)
    }

    /// Draws `uncached_shards`.
    pub(super) fn evict_pages(&mut self) {
        let Environment { manifest, random, config, .. } = self.environment;
        let shards = manifest.shards().iter();
        self.uncached_shards =
            shards.filter(|_| random.random_bool(config.cache_miss_probability)).collect();
    }

    pub(super) fn prove_from_disk(&mut self, job: &AnswerJob, deadline: Option<Instant>) -> Answer {
        if deadline.is_some_and(|deadline| self.now >= deadline) {
            return Err(Refusal::Overloaded { retry_after_ms: 0 });
        }
        if self.environment.random.random_bool(self.environment.config.read_error_probability) {
            return Err(Refusal::Storage("injected read error".to_owned()));
        }
        Ok(self.prove_job(job))
    }

    fn prove_job(&self, job: &AnswerJob) -> ShardAnswer {
        job.prove(&self.shards[job.request.shard.index()].log, PageAccess::Load)
            .expect("the log and the state of a certified head are in memory")
    }

    pub(super) fn answer_query(&self, query: Query) -> Response {
        let Query::ConsistencyProof { shard, from, to } = query else {
            unreachable!("an engine does not send {query:?}");
        };
        let proof = prove_prefix(&self.shards[shard.index()].log, from, to);
        Response::ConsistencyProof(proof.expect("the node has certified the size `to`"))
    }
}
