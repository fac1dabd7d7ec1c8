//! Asks the kernel for the state of a socket, without waiting.

use std::os::fd::AsFd;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::retry_on_intr;

/// The kernel also reports `HUP` and `ERR`, without being asked.
pub(crate) fn has_event(socket: &impl AsFd, flags: PollFlags) -> rustix::io::Result<bool> {
    let mut descriptors = [PollFd::new(socket, flags)];
    Ok(retry_on_intr(|| poll(&mut descriptors, Some(&Timespec::default())))? > 0)
}
