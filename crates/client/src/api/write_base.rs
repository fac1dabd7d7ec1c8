//! Finds the base of an attempt: a cached head, or else a fetched one.

use std::time::Duration;

use freshledger_protocol::wire::ShardRequest;
use freshledger_protocol::{ShardId, ShardMask};
use freshledger_verifier::PendingWrite;

use crate::Error;
use crate::call::{Call, CallContext};
use crate::job::Work;
use crate::shard_growth::RECENT_BASE_AGE;

/// The base of a chunk's attempts.
#[derive(Clone, Copy)]
pub(super) struct Base {
    pub(super) size: u64,
    /// The age of `size` when it was chosen, unless it was certified for this attempt.
    pub(super) cached_age: Option<Duration>,
}

impl CallContext<'_> {
    /// Returns the base of `chunk`. `fresh_size` is from a head that was certified for this attempt.
    pub(super) async fn choose_base(
        self,
        shard: ShardId,
        chunk: &[PendingWrite],
        fresh_size: Option<u64>,
        age_max: Duration,
    ) -> Result<Base, Error> {
        let (size, cached_age) = match fresh_size {
            Some(size) => (size, None),
            None if chunk.iter().any(PendingWrite::needs_base) => {
                self.get_base_size(shard, age_max).await?
            }
            None => (0, Some(Duration::ZERO)),
        };
        Ok(Base { size, cached_age })
    }

    /// A batch needs a recent base: outside the window, each of its writes would search a history.
    pub(super) fn compute_first_base_age_max(self, shard: ShardId, write_count: usize) -> Duration {
        let (state, now) = (self.state, self.runtime.get_time());
        match write_count {
            1 => state.trust.lock().growth.compute_base_age_max(shard, state.window, now),
            _ => RECENT_BASE_AGE,
        }
    }

    /// Returns a size of `shard`, and its age if it was cached. That is below `age_max`.
    pub(super) async fn get_base_size(
        self,
        shard: ShardId,
        age_max: Duration,
    ) -> Result<(u64, Option<Duration>), Error> {
        {
            let trust = self.state.trust.lock();
            if let Some(evidence) = trust.tracker.find_fork(shard) {
                return Err(Error::Fork(evidence));
            }
            if let Some(head) = trust.tracker.get_head(shard)
                && let Some(age) = trust.growth.compute_head_age(shard, self.runtime.get_time())
                && age < age_max
            {
                return Ok((head.size, Some(age)));
            }
        }
        let mut call = Call::new(self);
        for other in self.list_fetched_shards(shard) {
            call.add_job(other, other, |reply| Work::Certify(ShardRequest::new(other, 0), reply));
        }
        // The write waits for no other shard.
        loop {
            let (answered, result) = call.receive_result().await.expect("`shard` has a job");
            if answered == shard {
                return Ok((result?.head.size, None));
            }
        }
    }

    /// Lists the shards whose heads a fetch for `shard` asks for. A client that writes to a second
    /// shard of a cell is likely to write to all, so it gets their first heads in one request.
    fn list_fetched_shards(self, shard: ShardId) -> Vec<ShardId> {
        let (cell_index, now) = (self.state.get_cell_index(shard), self.runtime.get_time());
        let trust = self.state.trust.lock();
        let is_unknown = |shard: ShardId| trust.growth.compute_head_age(shard, now).is_none();
        let is_extended = trust.cell_samples[cell_index].is_some() && is_unknown(shard);
        let shards = trust.tracker.manifest().cells[cell_index].shards.iter();
        let others: ShardMask = shards.filter(|&other| is_extended && is_unknown(other)).collect();
        (others | shard.into()).iter().collect()
    }
}
