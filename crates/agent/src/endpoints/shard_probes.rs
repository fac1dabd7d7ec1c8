//! Finds the unavailable shards for one `/v1/acls` request in one timeout.
//!
//! A listing that waits for a shard holds memory for reads ahead, and tells nothing about other shards.
//! So every shard without a recent head is asked for one. Any shard may hold a listing's accounts.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use freshledger_client::{Client, Error};
use freshledger_protocol::ShardId;
use futures_util::FutureExt;
use futures_util::future::join_all;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use super::State;

/// A shard whose head is younger than this is not probed.
const RECENT_HEAD_AGE: Duration = Duration::from_secs(1);
const PROBE_INTERVAL: Duration = Duration::from_millis(500);

/// The error of each shard that has outlasted a timeout. No further listing waits for such a shard.
pub(super) type UnavailableShards = Arc<Mutex<BTreeMap<ShardId, Error>>>;

/// Updates [`UnavailableShards`] until it is dropped.
pub(super) struct ShardProbes {
    /// Each is closed after the first probe of a shard that had no recent head at the start.
    first_probes: BTreeMap<ShardId, oneshot::Receiver<()>>,
    _task: AbortOnDropHandle<Vec<()>>,
}

impl ShardProbes {
    pub(super) fn start_probes(state: &Arc<State>, unavailable_shards: &UnavailableShards) -> Self {
        let mut first_probes = BTreeMap::new();
        let monitors = join_all(state.client.manifest().shards().iter().map(|shard| {
            let (sender, receiver) = oneshot::channel();
            if !has_recent_head(&state.client, shard) {
                first_probes.insert(shard, receiver);
            }
            monitor_shard(Arc::clone(state), shard, Arc::clone(unavailable_shards), sender)
        }));
        Self { first_probes, _task: AbortOnDropHandle::new(tokio::spawn(monitors)) }
    }

    /// Is ready once the listings of `shard` may start. Only its first probe delays them.
    pub(super) fn poll_shard(&mut self, shard: ShardId, context: &mut Context<'_>) -> Poll<()> {
        if let Some(probe) = self.first_probes.get_mut(&shard) {
            _ = ready!(probe.poll_unpin(context));
            self.first_probes.remove(&shard);
        }
        Poll::Ready(())
    }
}

fn has_recent_head(client: &Client, shard: ShardId) -> bool {
    client.get_head_age(shard).is_some_and(|age| age < RECENT_HEAD_AGE)
}

/// Keeps `shard` in `unavailable_shards` while its probes time out, and drops `first_probe` after the
/// first. It returns at any other error, which the listings of `shard` get for themselves.
async fn monitor_shard(
    state: Arc<State>,
    shard: ShardId,
    unavailable_shards: UnavailableShards,
    first_probe: oneshot::Sender<()>,
) {
    let (mut first_probe, mut is_unavailable) = (Some(first_probe), false);
    loop {
        let result = match has_recent_head(&state.client, shard) {
            true => Ok(()),
            false => state.client.fetch_head(shard).await.map(drop),
        };
        if let Err(error @ Error::Unavailable(_)) = &result {
            unavailable_shards.lock().insert(shard, error.clone());
            is_unavailable = true;
        } else {
            if std::mem::take(&mut is_unavailable) {
                unavailable_shards.lock().remove(&shard);
            }
            if let Err(error) = result {
                return state.readiness.record_error(&error.into());
            }
        }
        drop(first_probe.take());
        sleep(PROBE_INTERVAL).await;
    }
}
