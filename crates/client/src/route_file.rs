//! The route file beside a head file. It lets a new process choose the route of its first call.
//!
//! It is a cache. TLS authenticates each node and its greeting replaces the list, so a missing, outdated or
//! damaged file costs only a connection and some trips.

use std::io;
use std::path::{Path, PathBuf};

use freshledger_protocol::{decode, encode};

use crate::RouteHints;

fn build_path(head_file: &Path) -> PathBuf {
    head_file.with_added_extension("routes")
}

/// Replaces the route file of `head_file`, unless it already holds `hints`.
pub fn save_route_hints(head_file: &Path, hints: &RouteHints) -> io::Result<()> {
    match load_route_hints(head_file) {
        Some(stored) if stored == *hints => Ok(()),
        _ => std::fs::write(build_path(head_file), encode(hints)),
    }
}

pub(crate) fn load_route_hints(head_file: &Path) -> Option<RouteHints> {
    decode(&std::fs::read(build_path(head_file)).ok()?).ok()
}
