//! Keeps transparent huge pages off in the agent. `journal/agent-restore.md` has the measurements.
//!
//! The allocator asks for them, and in a VM the first touch of each can take milliseconds: more than
//! the whole start of an agent, which uses a fraction of each. The first allocation precedes `main`.

use std::sync::atomic::{AtomicBool, Ordering};

use rustix::thread::{disable_transparent_huge_pages, transparent_huge_pages_are_disabled};

/// Whether this module has disabled them, and not the parent process.
static IS_SUSPENDED: AtomicBool = AtomicBool::new(false);

// SAFETY: the loader calls each entry of this section as a C function. This one makes only system calls.
#[expect(unsafe_code, reason = "it must run before the first allocation")]
#[unsafe(link_section = ".init_array")]
#[used]
static SUSPEND_AT_LOAD: extern "C" fn() = suspend_huge_pages;

extern "C" fn suspend_huge_pages() {
    let is_suspended = transparent_huge_pages_are_disabled() == Ok(false)
        && disable_transparent_huge_pages(true).is_ok();
    IS_SUSPENDED.store(is_suspended, Ordering::Relaxed);
}

/// Restores the setting with which the process started. Child processes inherit it.
pub(crate) fn resume_huge_pages() {
    if IS_SUSPENDED.load(Ordering::Relaxed) {
        // A failure costs only speed.
        _ = disable_transparent_huge_pages(false);
    }
}
