//! Scrubs the files that a start needs, and tracks the damage that it cannot repair.

use std::error::Error;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use freshledger_storage::StorageError;

use super::cancelled::Cancelled;
use super::context::StorageContext;
use super::damage::format_part_name;
use super::shard::Shard;

/// The delay before a damaged target is verified again.
const POLL_INTERVAL: Duration = Duration::from_secs(1);

type ScrubFunction<'a> = dyn FnMut() -> Result<u64, Box<dyn Error>> + 'a;

/// Files that are verified together.
pub(crate) struct ScrubTarget<'a> {
    name: String,
    scrub: Box<ScrubFunction<'a>>,
}

impl<'a> ScrubTarget<'a> {
    /// `scrub` returns the number of files that it repaired, or the damage that remains.
    pub(crate) fn new<E: Error + 'static>(
        name: impl Into<String>,
        mut scrub: impl FnMut() -> Result<u64, E> + 'a,
    ) -> Self {
        Self { name: name.into(), scrub: Box::new(move || Ok(scrub()?)) }
    }
}

/// It has a thread of its own, because a pass over all segments or pages can take days.
pub(super) fn run_shard_file_scrub(context: &StorageContext) -> Result<(), Cancelled> {
    let scrub_identity = || context.archive.identity.scrub_local_copy().map(u64::from);
    let mut targets = vec![ScrubTarget::new("the archive's identity", scrub_identity)];
    for id in context.shards.iter().map(|shard| shard.id) {
        let mut add_target = |part, scrub: fn(&Shard) -> Result<u64, StorageError>| {
            let scrub = move || context.shards.find_shard(id).map_or(Ok(0), |shard| scrub(&shard));
            targets.push(ScrubTarget::new(format_part_name(part, id), scrub));
        };
        add_target("the state", |shard| shard.store.lock().state.scrub_startup_files());
        add_target("the log", |shard| shard.log.scrub_startup_files());
    }
    run_file_scrub(context, targets)
}

pub(super) fn run_file_scrub(
    context: &StorageContext,
    mut targets: Vec<ScrubTarget>,
) -> Result<(), Cancelled> {
    let mut next_pass_at = Instant::now() + context.settings.get_first_scrub_delay();
    loop {
        context.sleep(POLL_INTERVAL)?;
        let is_pass_due = Instant::now() >= next_pass_at;
        for target in &mut targets {
            if is_pass_due || context.damage.contains(&target.name) {
                context.sleep(Duration::ZERO)?;
                scrub_target(context, target);
            }
        }
        if is_pass_due {
            next_pass_at = Instant::now() + context.settings.get_scrub_interval();
        }
    }
}

fn scrub_target(context: &StorageContext, ScrubTarget { name, scrub }: &mut ScrubTarget) {
    match scrub() {
        Ok(file_count) => {
            if file_count > 0 {
                tracing::warn!(name, file_count, "the scrub repaired damaged files");
            }
            context.counters.repaired_file_count.fetch_add(file_count, Relaxed);
            context.damage.remove(name);
        }
        Err(error) => context.damage.insert(name, &error),
    }
}
