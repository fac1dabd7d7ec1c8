//! The process's limit on open files.

use std::io;
use std::os::fd::RawFd;

use rustix::io::fcntl_dupfd_cloexec;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// The kernel's table for this many descriptors takes 512 KiB.
const RESERVED_DESCRIPTOR_COUNT: u64 = 65_536;

/// Raises the soft limit on open files to the hard limit. The usual soft limit of 1,024 is too low
/// for a process that accepts or opens thousands of connections.
///
/// It also grows the descriptor table now. Linux otherwise doubles it on demand, and each time
/// blocks the threads that open a file for an RCU grace period, in the middle of a herd.
pub fn raise_file_limit() -> io::Result<()> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
    let descriptor_count = maximum.unwrap_or(u64::MAX).min(RESERVED_DESCRIPTOR_COUNT);
    drop(fcntl_dupfd_cloexec(io::stderr(), descriptor_count as RawFd - 1));
    Ok(())
}
