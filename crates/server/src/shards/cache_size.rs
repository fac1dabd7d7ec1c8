//! The default size of the page cache, and its reduction while memory is short.

use std::time::Duration;

use freshledger_storage::state::CacheStatistics;
use sysinfo::{Process, ProcessRefreshKind, ProcessesToUpdate, System};

use super::cancelled::Cancelled;
use super::context::StorageContext;
use crate::host_share::HostShare;

/// A node's memory that depends on neither the cache nor the records; see
/// `docs/guide/deployment.md`.
const FIXED_BYTES: u64 = 2 << 30;
const CACHE_BYTES_MIN: u64 = 256 << 20;
/// The cache grows while the process has at most this share of the memory. The rest is for a herd's
/// connections, the branches that a checkpoint retains, further records and the kernel.
const GROWTH_PERCENT_MAX: u64 = 85;
/// A warm-up loads up to about 1 GB/s.
const MEMORY_CHECK_INTERVAL: Duration = Duration::from_millis(250);

pub(super) fn choose_cache_bytes(host_share: HostShare) -> u64 {
    compute_cache_bytes(read_memory_limit().unwrap_or(0), host_share)
}

/// The rest is for the branches, the page handles, the allocator and the kernel's page cache.
fn compute_cache_bytes(memory_bytes: u64, host_share: HostShare) -> u64 {
    let available_bytes = host_share.divide_memory(memory_bytes).saturating_sub(FIXED_BYTES);
    (available_bytes * 2 / 3).max(CACHE_BYTES_MIN)
}

/// Stops the growth of a default cache once the process nears its share of the memory.
///
/// The branches and handles of all pages lie outside the budget, and grow with the state. The budget
/// falls only once, because evicted pages return no memory to the system. See
/// `journal/memory-outside-the-cache.md`.
pub(super) fn run_memory_check(
    context: &StorageContext,
    host_share: HostShare,
) -> Result<(), Cancelled> {
    let Some(memory_bytes) = read_memory_limit().map(|it| host_share.divide_memory(it)) else {
        return Ok(());
    };
    let Ok(mut system) = System::new() else { return Ok(()) };
    let (cache, mut peak_bytes) = (&context.cache, 0);
    loop {
        context.sleep(MEMORY_CHECK_INTERVAL)?;
        let process_bytes = refresh_process(&mut system).map_or(0, Process::memory);
        let CacheStatistics { resident_bytes, dirty_bytes, budget_bytes, .. } =
            cache.get_statistics();
        peak_bytes = peak_bytes.max(resident_bytes + dirty_bytes);
        if must_stop_growth(memory_bytes, process_bytes, budget_bytes, peak_bytes) {
            cache.lower_budget(peak_bytes);
            tracing::warn!(
                memory_bytes,
                process_bytes,
                cache_bytes = peak_bytes,
                "the page cache stops growing, because memory is short"
            );
            return Ok(());
        }
    }
}

/// Returns whether a cache that has reached `peak_bytes` must stay at that size. It may always reach
/// half of `budget_bytes`, so a short peak of `process_bytes` cannot cost most of it.
fn must_stop_growth(
    memory_bytes: u64,
    process_bytes: u64,
    budget_bytes: u64,
    peak_bytes: u64,
) -> bool {
    process_bytes > memory_bytes / 100 * GROWTH_PERCENT_MAX
        && (CACHE_BYTES_MIN.max(budget_bytes / 2)..budget_bytes).contains(&peak_bytes)
}

fn refresh_process(system: &mut System) -> Option<&Process> {
    let pid = sysinfo::Pid::from_u32(std::process::id());
    let kind = ProcessRefreshKind::nothing().without_tasks().with_memory();
    system.refresh_processes_specifics(ProcessesToUpdate::Some(&[pid]), false, kind);
    system.process(pid)
}

/// Returns the limit of this process's cgroup, or the machine's memory if that is lower.
fn read_memory_limit() -> Option<u64> {
    let mut system = System::new().ok()?;
    system.refresh_memory();
    let limits = refresh_process(&mut system).and_then(Process::cgroup_limits);
    Some(limits.map_or(u64::MAX, |limits| limits.total_memory).min(system.total_memory()))
}

#[cfg(test)]
mod tests {
    use freshledger_protocol::NodeId;

    use super::*;

    #[test]
    fn members_of_one_host_share_its_memory() {
        let addresses = [(1, "a:1"), (2, "[::1]:1"), (3, "[::1]:2")];
        let members = addresses.map(|(id, address)| (NodeId(id), address));
        for (memory_gib, node, expected_mib) in
            [(32, 1, 20_480), (32, 2, 9_557), (4, 1, 1_365), (4, 3, 256), (4, 9, 1_365)]
        {
            let host_share = HostShare::from_addresses(NodeId(node), &members);
            let actual = compute_cache_bytes(memory_gib << 30, host_share);
            assert_eq!(actual >> 20, expected_mib);
        }
    }

    #[test]
    fn cache_stops_growing_above_85_percent_of_the_memory_and_half_of_its_budget() {
        for (process_gib, peak_gib, expected) in
            [(27, 17, false), (28, 17, true), (28, 20, false), (28, 9, false), (28, 10, true)]
        {
            let actual = must_stop_growth(32 << 30, process_gib << 30, 20 << 30, peak_gib << 30);
            assert_eq!(actual, expected, "process_gib {process_gib}, peak_gib {peak_gib}");
        }
    }

    #[test]
    fn process_size_and_memory_limit_are_readable() {
        assert!(refresh_process(&mut System::new().unwrap()).unwrap().memory() > 1 << 20);
        assert!((64 << 20..1 << 50).contains(&read_memory_limit().unwrap()));
    }
}
