//! The default size of the page cache.

use sysinfo::{ProcessRefreshKind, ProcessesToUpdate, System};

use crate::host_share::HostShare;

/// A node's memory that depends on neither the cache nor the records; see
/// `docs/guide/deployment.md`.
const FIXED_BYTES: u64 = 2 << 30;
const CACHE_BYTES_MIN: u64 = 256 << 20;

pub(super) fn choose_cache_bytes(host_share: HostShare) -> u64 {
    compute_cache_bytes(read_memory_limit().unwrap_or(0), host_share)
}

/// The rest is for the branches, the page handles, the allocator and the kernel's page cache.
fn compute_cache_bytes(memory_bytes: u64, host_share: HostShare) -> u64 {
    let available_bytes = host_share.divide_memory(memory_bytes).saturating_sub(FIXED_BYTES);
    (available_bytes * 2 / 3).max(CACHE_BYTES_MIN)
}

/// Returns the limit of this process's cgroup, or the machine's memory if that is lower.
fn read_memory_limit() -> Option<u64> {
    let (mut system, pid) = (System::new().ok()?, sysinfo::Pid::from_u32(std::process::id()));
    system.refresh_memory();
    system.refresh_processes_specifics(
        ProcessesToUpdate::Some(&[pid]),
        false,
        ProcessRefreshKind::nothing().without_tasks(),
    );
    let limits = system.process(pid).and_then(sysinfo::Process::cgroup_limits);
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
    fn memory_limit_is_readable() {
        assert!((64 << 20..1 << 50).contains(&read_memory_limit().unwrap()));
    }
}
