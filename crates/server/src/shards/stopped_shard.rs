//! Surveys the shards of a stopped node, and takes them into a new [generation](freshledger_replica::generation).

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;

use freshledger_protocol::{Epoch, ShardId, ShardMask};
use freshledger_replica::consensus::WalReplay;
use freshledger_replica::generation::{ShardStart, ShardSurvey, StoreAction};
use freshledger_replica::state_machine::StateMachine;
use freshledger_replica::{CommittedEntry, RaftIndex, RaftPosition};
use freshledger_storage::archive::Archive;
use freshledger_storage::state::PageCache;
use tokio::runtime::{Builder, Runtime};

use super::discarded_store::DiscardedStore;
use super::node_archive::NodeArchive;
use super::shard::{ApplyError, Shard, get_shard_directory, map_at_low_priority};
use super::{ShardError, ShardsConfig};

const CACHE_BYTES: u64 = 256 << 20;

/// The shards of `config` that have a store or entries in `wal`.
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

impl ReplayedShard {
    /// Returns `None` if the store is empty or unreadable.
    fn find_position(&self) -> Option<RaftPosition> {
        let position = self.machine.as_ref()?.version().position;
        (position.index > RaftIndex(0)).then_some(position)
    }

    /// Opening a corrupt store resets it, so this uses only evidence that a second survey finds too: a
    /// WAL that reaches `wal_position`, and the leaves from before the reset.
    fn is_damaged(&self, wal_position: RaftPosition) -> Result<bool, ShardError> {
        Ok(match self.find_position() {
            Some(position) => position < wal_position,
            None => {
                self.machine.is_none()
                    || wal_position.index > RaftIndex(0)
                    || self.shard.log.has_previous_leaves()?
            }
        })
    }

    /// Makes a readable state durable, and closes the store.
    fn save_checkpoint(self) -> Result<(), ShardError> {
        self.machine.map_or(Ok(()), |machine| self.shard.install_machine(machine).map(drop))
    }
}

impl<'a> StoppedShards<'a> {
    pub(crate) fn open(
        mut config: ShardsConfig<'a>,
        wal: &'a WalReplay,
    ) -> Result<Self, ShardError> {
        for shard in config.shards.iter().filter(|shard| !wal.has_shard(*shard)) {
            let directory = get_shard_directory(config.data_directory, shard);
            if !directory.exists() && DiscardedStore::find(&directory)?.is_none() {
                config.shards.remove(shard);
            }
        }
        let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build();
        let runtime = runtime.map_err(ShardError::Thread)?;
        let archive = NodeArchive::open(&config, runtime.handle().clone())?.objects;
        Ok(Self { config, wal, archive, cache: PageCache::new(CACHE_BYTES), _runtime: runtime })
    }

    /// Returns the surveys of the shards that are neither empty nor unreadable, with their roots at
    /// `sizes`. Also returns the damaged shards, of which the disk has held more than its survey shows.
    pub(crate) fn survey_shards(
        &self,
        sizes: &BTreeSet<(ShardId, u64)>,
    ) -> Result<(Vec<ShardSurvey>, ShardMask), ShardError> {
        let results = map_at_low_priority(self.config.shards, |id| {
            let replayed = self.replay_newest_store(id)?.0;
            let is_damaged = replayed.is_damaged(self.wal.get_last_position(id))?;
            let ReplayedShard { shard, machine, committed_size } = replayed;
            let version = machine.as_ref().map(StateMachine::version);
            let survey = version.filter(|it| it.position.index > RaftIndex(0)).map(|version| {
                let reader = shard.log.blocking_reader();
                let mut survey = ShardSurvey::new(version, committed_size, &reader);
                survey.add_roots(sizes.range((id, 0)..=(id, u64::MAX)).map(|it| it.1), &reader);
                survey
            });
            Ok((survey, is_damaged.then_some(id)))
        });
        let (surveys, damaged_shards): (Vec<_>, Vec<_>) =
            results.into_iter().collect::<Result<_, ShardError>>()?;
        Ok((
            surveys.into_iter().flatten().collect(),
            damaged_shards.into_iter().flatten().collect(),
        ))
    }

    /// Carries out the result of `find_start` for each shard that is before the returned epoch. Any
    /// other shard keeps its WAL's entries in its checkpoint. Repeating the call has no further effect,
    /// with or without the WAL.
    pub(crate) fn start_generation<'b>(
        &self,
        find_start: impl Fn(ShardId) -> Option<(&'b ShardStart, Epoch)> + Sync,
    ) -> Result<(), ShardError> {
        let results = map_at_low_priority(self.config.shards, |id| {
            let replayed = self.reinstate_newest_store(id)?;
            match find_start(id) {
                Some((start, epoch)) => self.start_shard(replayed, start, epoch),
                None => replayed.save_checkpoint(),
            }
        });
        results.into_iter().collect()
    }

    fn start_shard(
        &self,
        mut replayed: ReplayedShard,
        start: &ShardStart,
        epoch: Epoch,
    ) -> Result<(), ShardError> {
        let (id, checkpoint) = (replayed.shard.id, replayed.shard.get_version());
        if checkpoint.head.epoch >= epoch && checkpoint.position >= start.position {
            return Ok(());
        }
        drop(checkpoint);
        let version = replayed.machine.as_ref().map(StateMachine::version);
        if version.is_some_and(|it| it.position.index == RaftIndex(0)) {
            return Ok(());
        }
        if version.map(|it| (it.head, it.position)) != start.surveyed {
            return Err(ShardError::ChangedSinceSurvey(id));
        }
        if let Some(machine) = &mut replayed.machine
            && !apply_entries(&replayed.shard, machine, start.find_entry().as_slice())?
        {
            return Err(ShardError::ChangedSinceSurvey(id));
        }
        let is_discarded = replayed.machine.is_none() || start.action == StoreAction::Discard;
        replayed.save_checkpoint()?;
        let directory = get_shard_directory(self.config.data_directory, id);
        // The survey has preferred the shard's own store to this one.
        DiscardedStore::find(&directory)?.map_or(Ok(()), DiscardedStore::delete)?;
        if is_discarded {
            DiscardedStore::create(&directory, epoch)?;
        }
        Ok(())
    }

    /// Like [`Self::replay_newest_store`], but returns a store in the shard's own directory.
    fn reinstate_newest_store(&self, id: ShardId) -> Result<ReplayedShard, ShardError> {
        let (replayed, discarded) = self.replay_newest_store(id)?;
        let Some(discarded) = discarded else { return Ok(replayed) };
        drop(replayed);
        discarded.reinstate()?;
        Ok(self.replay_newest_store(id)?.0)
    }

    /// Replays the shard's own store, or its discarded one unless that is less advanced. In the second
    /// case, it also returns that.
    fn replay_newest_store(
        &self,
        id: ShardId,
    ) -> Result<(ReplayedShard, Option<DiscardedStore>), ShardError> {
        let directory = get_shard_directory(self.config.data_directory, id);
        let own = self.replay_store(id, &directory)?;
        let is_needed = |it: &DiscardedStore| !it.is_superseded(own.shard.get_version().head.epoch);
        let Some(discarded) = DiscardedStore::find(&directory)?.filter(is_needed) else {
            return Ok((own, None));
        };
        let other = self.replay_store(id, &discarded.directory)?;
        Ok(match own.find_position() > other.find_position() {
            true => (own, None),
            false => (other, Some(discarded)),
        })
    }

    fn replay_store(&self, id: ShardId, directory: &Path) -> Result<ReplayedShard, ShardError> {
        let shard = Shard::open_directory(id, directory, &self.config, &self.archive, &self.cache)?;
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
