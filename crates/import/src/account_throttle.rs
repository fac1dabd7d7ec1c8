//! Limits the suspensions and deletions of accounts that all shards send at a time.
//!
//! Each is first logged on every shard, and a batch that times out logs all of its accounts again.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use freshledger_protocol::limits::SHARD_WRITES_MAX;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

const CONCURRENT_BATCHES_MAX: usize = 4;
/// A timeout divides the size of a batch by this, and a success adds that fraction.
const SIZE_DIVISOR: usize = 8;

#[derive(Debug)]
pub(crate) struct AccountThrottle {
    batches: Arc<Semaphore>,
    account_count_max: AtomicUsize,
}

impl Default for AccountThrottle {
    fn default() -> Self {
        let batches = Arc::new(Semaphore::new(CONCURRENT_BATCHES_MAX));
        Self { batches, account_count_max: SHARD_WRITES_MAX.into() }
    }
}

impl AccountThrottle {
    /// Waits until a batch may begin. Returns `None` after [`Self::stop_waiting`].
    pub(crate) async fn acquire_permit(&self) -> Option<OwnedSemaphorePermit> {
        Arc::clone(&self.batches).acquire_owned().await.ok()
    }

    /// Lets all batches begin, so that the shards do not wait out an outage one after another.
    pub(crate) fn stop_waiting(&self) {
        self.batches.close();
    }

    pub(crate) fn get_account_count_max(&self) -> usize {
        self.account_count_max.load(Ordering::Relaxed)
    }

    /// Adapts the limit to the result of a batch with `account_count` accounts.
    pub(crate) fn record_batch(&self, account_count: usize, is_successful: bool) {
        let fraction = (account_count / SIZE_DIVISOR).max(1);
        if !is_successful {
            self.account_count_max.fetch_min(fraction, Ordering::Relaxed);
        } else if account_count == self.get_account_count_max() {
            self.account_count_max.store(account_count + fraction, Ordering::Relaxed);
        }
    }
}
