//! Open-loop load whose every call is recorded.

mod client;
mod folders;
mod generator;
mod hierarchies;
mod pool;
mod quiet_shard;
mod races;
mod recorder;
mod sampler;
mod signers;

use std::sync::Arc;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tokio::runtime::Runtime;
use tokio::sync::oneshot;
use tokio::task::{JoinHandle, JoinSet};
use tokio::time::{Instant, MissedTickBehavior, interval};

pub use self::client::load_client_parts;
pub(crate) use self::client::{CANCELLATION_DELAY_MAX, RecordingClient};
pub(crate) use self::generator::FIRST_RESERVED_TENANT;
pub use self::pool::ClientPool;
pub(crate) use self::quiet_shard::QuietShard;
pub use self::recorder::Recorder;
use self::sampler::PositionSampler;
use crate::history::Call;

const TICK_INTERVAL: Duration = Duration::from_millis(2);
/// After a stall of this process, at most this much of the missed load is offered at once.
const BURST_DURATION_MAX: Duration = Duration::from_millis(100);
const BACKUP_INTERVAL: Duration = Duration::from_millis(250);
const RESTORE_CHECK_COUNT: usize = 16;

/// The offered load.
#[derive(Debug, Clone, Copy, clap::Args)]
pub struct Rates {
    /// Writes each second. A quarter of them are read back at once
    #[arg(long, default_value_t = 10_000)]
    pub write_rate: u32,
    /// Other reads each second
    #[arg(long, default_value_t = 10_000)]
    pub read_rate: u32,
    /// New clients each second that restore from old heads
    #[arg(long, default_value_t = 20)]
    pub restore_rate: u32,
    /// New documents each second with a racing role change, an abandoned grant and a revocation of all grants
    #[arg(long, default_value_t = 50)]
    pub race_rate: u32,
    /// New tenants each second with 60 concurrent calls on folders, expiring entries and suspensions
    #[arg(long, default_value_t = 20)]
    pub folder_rate: u32,
    /// The same with nested groups, blocks, restrictions and more deletions; it needs format version 5
    #[arg(long, default_value_t = 20)]
    pub hierarchy_rate: u32,
}

/// A running workload.
#[derive(Debug)]
pub struct Workload {
    stop_sender: oneshot::Sender<()>,
    task: JoinHandle<()>,
}

impl Workload {
    /// Starts the load on the clients of `pool`.
    pub fn start(runtime: &Runtime, pool: Arc<ClientPool>, rates: Rates, seed: u64) -> Self {
        let (stop_sender, stop_receiver) = oneshot::channel();
        let task = runtime.spawn(offer_load(pool, rates, seed, stop_receiver));
        Self { stop_sender, task }
    }

    /// Stops the load, and waits until every call has returned.
    pub fn stop(self, runtime: &Runtime) -> anyhow::Result<()> {
        drop(self.stop_sender);
        Ok(runtime.block_on(self.task)?)
    }
}

async fn offer_load(
    pool: Arc<ClientPool>,
    rates: Rates,
    seed: u64,
    mut stop_receiver: oneshot::Receiver<()>,
) {
    let rng = &mut SmallRng::seed_from_u64(seed);
    // Separate, so that races only add to the calls of a seed.
    let race_rng = &mut SmallRng::seed_from_u64(!seed);
    let folder_rng = &mut SmallRng::seed_from_u64(seed ^ 1 << 63);
    let hierarchy_rng = &mut SmallRng::seed_from_u64(seed ^ 1 << 62);
    let mut tasks = JoinSet::new();
    let [mut ticks, mut backup_ticks] = [TICK_INTERVAL, BACKUP_INTERVAL].map(interval);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
    let start = Instant::now();
    let mut sampler = PositionSampler::default();
    let mut offered_until = Duration::ZERO;
    loop {
        tokio::select! {
            _ = &mut stop_receiver => break,
            _ = backup_ticks.tick() => {
                pool.save_backup(rng);
                sampler.update_members(&pool.recorder, &pool.build_newest_parts());
            }
            _ = ticks.tick() => {}
        }
        let now = start.elapsed();
        let since = offered_until.max(now.saturating_sub(BURST_DURATION_MAX));
        let list_due_calls = |rate: u32| (since * rate).as_secs()..(now * rate).as_secs();
        offered_until = now;
        for _ in list_due_calls(rates.write_rate) {
            tasks.spawn(Arc::clone(&pool).run_random_write(SmallRng::from_rng(rng)));
        }
        for _ in list_due_calls(rates.read_rate) {
            tasks.spawn(Arc::clone(&pool).run_random_read(SmallRng::from_rng(rng)));
        }
        for race_index in list_due_calls(rates.race_rate) {
            let rng = SmallRng::from_rng(race_rng);
            tasks.spawn(races::run_race(Arc::clone(&pool), race_index as u32, rng));
        }
        for (mix, rate, mix_rng) in [
            (folders::FOLDER_MIX, rates.folder_rate, &mut *folder_rng),
            (hierarchies::HIERARCHY_MIX, rates.hierarchy_rate, &mut *hierarchy_rng),
        ] {
            for tenant_index in list_due_calls(rate) {
                for _ in 0..folders::CALLER_COUNT {
                    let (pool, rng) = (Arc::clone(&pool), SmallRng::from_rng(mix_rng));
                    tasks.spawn(folders::run_caller(pool, mix, tenant_index as u32, rng));
                }
            }
        }
        for _ in list_due_calls(rates.restore_rate) {
            let (client, checks) =
                pool.prepare_restore(SmallRng::from_rng(rng), RESTORE_CHECK_COUNT, rng.random());
            let Some(shard_guards) = pool.shard_locks.try_admit_call(Call::FetchHeads) else {
                continue;
            };
            tasks.spawn(async move {
                client.restore_working_set(&checks).await;
                drop(shard_guards);
            });
        }
        while let Some(result) = tasks.try_join_next() {
            result.expect("a client panicked");
        }
    }
    tasks.join_all().await;
}
