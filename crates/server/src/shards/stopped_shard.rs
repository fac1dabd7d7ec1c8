//! Surveys the shards of a stopped node, and takes them into a new [generation](freshledger_replica::generation).

use std::sync::Arc;

use freshledger_protocol::{Epoch, ShardId};
use freshledger_replica::consensus::WalReplay;
use freshledger_replica::generation::{ShardStart, ShardSurvey, StoreAction};
use freshledger_replica::state_machine::StateMachine;
use freshledger_replica::{CommittedEntry, RaftIndex};
use freshledger_storage::archive::Archive;
use freshledger_storage::state::PageCache;
use tokio::runtime::{Builder, Runtime};

use super::node_archive::NodeArchive;
use super::shard::{ApplyError, Shard, get_shard_directory, map_at_low_priority};
use super::{ShardError, ShardsConfig};

const CACHE_BYTES: u64 = 256 << 20;

/// The shards of `config` that have a directory or entries in `wal`.
pub(crate) struct StoppedShards<'a> {
    config: ShardsConfig<'a>,
    wal: &'a WalReplay,
    archive: Archive,
    cache: Arc<PageCache>,
    _runtime: Runtime,
}

/// A shard whose WAL is applied in memory. Its checkpoint is unchanged.
struct ReplayedShard {
    shard: Shard,
    /// `None` if the state is unreadable.
    machine: Option<StateMachine>,
    committed_size: u64,
}

impl<'a> StoppedShards<'a> {
    pub(crate) fn open(
        mut config: ShardsConfig<'a>,
        wal: &'a WalReplay,
    ) -> Result<Self, ShardError> {
        let is_stored = |shard: &ShardId| {
            wal.has_shard(*shard) || get_shard_directory(config.data_directory, *shard).exists()
        };
        config.shards = config.shards.iter().filter(is_stored).collect();
        let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build();
        let runtime = runtime.map_err(ShardError::Thread)?;
        let archive = NodeArchive::open(&config, runtime.handle().clone())?.objects;
        Ok(Self { config, wal, archive, cache: PageCache::new(CACHE_BYTES), _runtime: runtime })
    }

    /// Omits the shards that are empty or unreadable.
    pub(crate) fn survey_shards(&self) -> Result<Vec<ShardSurvey>, ShardError> {
        let surveys = map_at_low_priority(self.config.shards, |id| {
            let ReplayedShard { shard, machine, committed_size } = self.replay_shard(id)?;
            let version = machine.as_ref().map(StateMachine::version);
            let version = version.filter(|it| it.position.index > RaftIndex(0));
            Ok(version.map(|it| ShardSurvey::new(it, committed_size, &shard.log.blocking_reader())))
        });
        surveys.into_iter().filter_map(Result::transpose).collect()
    }

    /// Carries out the result of `get_start` for each shard that is before the returned epoch.
    /// Repeating it has no further effect, with or without the WAL.
    pub(crate) fn start_generation<'b>(
        &self,
        get_start: impl Fn(ShardId) -> (&'b ShardStart, Epoch) + Sync,
    ) -> Result<(), ShardError> {
        let results = map_at_low_priority(self.config.shards, |id| {
            let (start, epoch) = get_start(id);
            self.start_shard(self.replay_shard(id)?, start, epoch)
        });
        results.into_iter().collect()
    }

    fn start_shard(
        &self,
        ReplayedShard { shard, machine, .. }: ReplayedShard,
        start: &ShardStart,
        epoch: Epoch,
    ) -> Result<(), ShardError> {
        let checkpoint = shard.get_version();
        if checkpoint.head.epoch >= epoch && checkpoint.position >= start.position {
            return Ok(());
        }
        let version = machine.as_ref().map(StateMachine::version);
        let is_empty = version.is_some_and(|it| it.position.index == RaftIndex(0));
        let changed_error = ShardError::ChangedSinceSurvey(shard.id);
        if !is_empty && version.map(|it| (it.head, it.position)) != start.surveyed {
            return Err(changed_error);
        }
        let Some(mut machine) =
            machine.filter(|_| !is_empty && start.action != StoreAction::Discard)
        else {
            return shard.discard_store(&self.config, &self.archive, &self.cache);
        };
        if !apply_entries(&shard, &mut machine, start.find_entry().as_slice())? {
            return Err(changed_error);
        }
        shard.install_machine(machine).map(drop)
    }

    fn replay_shard(&self, id: ShardId) -> Result<ReplayedShard, ShardError> {
        let shard = Shard::open(id, &self.config, &self.archive, &self.cache)?;
        let mut machine = shard.take_machine().expect("an opened shard has a state machine");
        let [committed, uncommitted] = self.wal.list_entries(id, machine.version().position);
        let is_readable = apply_entries(&shard, &mut machine, &committed)?;
        let committed_size = machine.version().head.size;
        let is_readable = is_readable && apply_entries(&shard, &mut machine, &uncommitted)?;
        Ok(ReplayedShard { shard, machine: is_readable.then_some(machine), committed_size })
    }
}

/// Returns whether the state was readable.
fn apply_entries(
    shard: &Shard,
    machine: &mut StateMachine,
    entries: &[CommittedEntry],
) -> Result<bool, ShardError> {
    match entries.iter().try_for_each(|entry| shard.apply_entry(machine, entry).map(drop)) {
        Ok(()) => Ok(true),
        Err(ApplyError::StateLost) => Ok(false),
        Err(ApplyError::Storage(error)) => Err(error),
    }
}
