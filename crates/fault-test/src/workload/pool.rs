//! The clients of a workload: long-lived, pinned to one node, and restored from old heads.

use std::sync::Arc;

use freshledger_client::{ClientOptions, ClientParts, Route, SavedHeads};
use freshledger_protocol::NodeId;
use freshledger_wire::NodeLocation;
use parking_lot::RwLock;
use rand::RngExt;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use tokio::sync::{OwnedRwLockReadGuard, Semaphore};

use super::generator::{Generator, build_read_back};
use super::quiet_shard::ShardLocks;
use super::{Recorder, RecordingClient};
use crate::history::{Call, Reply};
use crate::model::{Kind, ObjectId};

const UNPINNED_CLIENT_COUNT: usize = 6;
/// A client that is at this limit skips calls, so a stalled node does not stop the others' load.
const CLIENT_CALLS_MAX: usize = 2_048;
const BACKUP_COUNT_MAX: usize = 256;

#[derive(Debug)]
pub(super) struct PooledClient {
    pub(super) client: RecordingClient,
    permits: Semaphore,
}

/// The clients of one recording.
#[derive(Debug)]
pub struct ClientPool {
    pub(super) recorder: Arc<Recorder>,
    parts: ClientParts,
    learners: Vec<NodeLocation>,
    unpinned_count: usize,
    /// The unpinned clients, then one for each member and learner.
    clients: RwLock<Vec<Arc<PooledClient>>>,
    /// Earlier manifests and heads, oldest first. The first has no heads.
    backups: RwLock<Vec<SavedHeads>>,
    pub(crate) shard_locks: ShardLocks,
}

impl ClientPool {
    /// Creates clients of the cluster that `parts` describes, and of its `learners`.
    pub fn new(
        recorder: Arc<Recorder>,
        parts: ClientParts,
        learners: Vec<NodeLocation>,
    ) -> Arc<Self> {
        Self::with_client_count(recorder, parts, learners, UNPINNED_CLIENT_COUNT)
    }

    /// Like [`Self::new`], with `unpinned_count` long-lived clients that choose their own nodes.
    pub(crate) fn with_client_count(
        recorder: Arc<Recorder>,
        parts: ClientParts,
        learners: Vec<NodeLocation>,
        unpinned_count: usize,
    ) -> Arc<Self> {
        let backups = RwLock::new(vec![parts.heads.clone()]);
        let shard_locks = ShardLocks::new(recorder.header);
        let pool = Self {
            recorder,
            parts,
            learners,
            unpinned_count,
            clients: RwLock::default(),
            backups,
            shard_locks,
        };
        let heads = &pool.parts.heads;
        let unpinned = (0..unpinned_count).map(|_| pool.create_pooled_client(heads, None));
        pool.clients.write().extend(unpinned);
        pool.replace_pinned_clients(heads);
        Arc::new(pool)
    }

    fn create_client(&self, heads: &SavedHeads, coordinator: Option<NodeId>) -> RecordingClient {
        let parts = ClientParts { heads: heads.clone(), ..self.parts.clone() };
        let options = ClientOptions { coordinator, ..ClientOptions::default() };
        let client = RecordingClient::with_learners(&self.recorder, parts, options, &self.learners);
        // In a cluster of one cell, few clients would choose a gateway by themselves.
        if client.id.is_multiple_of(3) {
            client.inner.set_route(Route::Gateway);
        }
        if client.id.is_multiple_of(2) { client.with_first_attempt_expiry() } else { client }
    }

    fn create_pooled_client(&self, heads: &SavedHeads, node: Option<NodeId>) -> Arc<PooledClient> {
        let permits = Semaphore::new(CLIENT_CALLS_MAX);
        Arc::new(PooledClient { client: self.create_client(heads, node), permits })
    }

    fn replace_pinned_clients(&self, heads: &SavedHeads) {
        let mut clients = self.clients.write();
        clients.truncate(self.unpinned_count);
        let nodes = self.list_coordinators(heads).into_iter();
        clients.extend(nodes.map(|node| self.create_pooled_client(heads, Some(node))));
    }

    fn list_coordinators(&self, heads: &SavedHeads) -> Vec<NodeId> {
        let members = heads.manifest().members().map(|member| member.id);
        members.chain(self.learners.iter().map(|learner| learner.id)).collect()
    }

    /// Saves a long-lived client's heads for later restores, and follows membership changes.
    pub(super) fn save_backup(&self, rng: &mut SmallRng) {
        let heads = self.clients.read()[0].client.inner.trusted_heads();
        let mut backups = self.backups.write();
        if backups.last().is_some_and(|it| it.manifest().cells != heads.manifest().cells) {
            self.replace_pinned_clients(&heads);
        }
        if backups.len() == BACKUP_COUNT_MAX {
            backups.remove(rng.random_range(1..BACKUP_COUNT_MAX));
        }
        backups.push(heads);
    }

    /// Returns the inputs of a client with the newest backup.
    pub(super) fn build_newest_parts(&self) -> ClientParts {
        let heads = self.backups.read().last().expect("one backup exists").clone();
        ClientParts { heads, ..self.parts.clone() }
    }

    /// Returns a random client with its shard guards for `call`, unless that may use a quiet shard.
    pub(super) fn select_client(
        &self,
        call: Call,
        rng: &mut SmallRng,
    ) -> Option<(Arc<PooledClient>, Vec<OwnedRwLockReadGuard<()>>)> {
        let pooled = Arc::clone(self.clients.read().choose(rng)?);
        let shard_guards = self.shard_locks.try_admit_call(call)?;
        Some((pooled, shard_guards))
    }

    pub(super) async fn execute_on_any_client(
        &self,
        call: Call,
        rng: &mut SmallRng,
    ) -> Option<Reply> {
        let (pooled, _shard_guards) = self.select_client(call, rng)?;
        let _permit = pooled.permits.try_acquire().ok()?;
        Some(Box::pin(pooled.client.execute_call(call)).await)
    }

    fn create_generator(&self, rng: SmallRng) -> Generator {
        Generator::new(rng, self.recorder.read_clock_ns())
    }

    /// Returns the size of the shard of `object` in the newest backup.
    pub(super) fn get_backup_size(&self, object: ObjectId) -> u64 {
        let shard = self.recorder.header.compute_shard(object);
        self.backups.read().last().and_then(|it| it.get_head(shard)).map_or(0, |head| head.size)
    }

    pub(super) async fn run_random_read(self: Arc<Self>, rng: SmallRng) {
        let mut generator = self.create_generator(rng);
        self.execute_on_any_client(generator.draw_read(), &mut generator.rng).await;
    }

    pub(super) async fn run_random_write(self: Arc<Self>, rng: SmallRng) {
        let mut generator = self.create_generator(rng);
        let mut write = generator.draw_write();
        let rng = &mut generator.rng;
        if rng.random_bool(0.05)
            && let Some(Reply::Read { version, .. }) =
                self.execute_on_any_client(Call::ReadHeader(write.object), rng).await
        {
            write.if_version = Some(version);
        }
        // An account's deletion cannot hold a tag, so its `request_id` must identify it.
        if write.object.kind == Kind::Account || rng.random_bool(0.1) {
            write.base_size = Some(self.get_backup_size(write.object));
        }
        let reply = self.execute_on_any_client(Call::Write(write), rng).await;
        // A stale read is most likely right after the acknowledgement, through another node.
        if reply.is_some() && rng.random_bool(0.25) {
            self.execute_on_any_client(build_read_back(&write), rng).await;
        }
    }

    /// Creates a client from a random backup, and draws a working set of `check_count` checks.
    pub(crate) fn prepare_restore(
        &self,
        mut rng: SmallRng,
        check_count: usize,
        is_pinned: bool,
    ) -> (RecordingClient, Vec<(ObjectId, u8)>) {
        let heads = self.backups.read().choose(&mut rng).expect("one backup exists").clone();
        let coordinator =
            self.list_coordinators(&heads).choose(&mut rng).copied().filter(|_| is_pinned);
        let mut generator = self.create_generator(rng);
        let checks = (0..check_count).map(|_| generator.draw_check()).collect();
        (self.create_client(&heads, coordinator), checks)
    }
}
