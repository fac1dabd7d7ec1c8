//! The gateway file beside a head file. It lets a new process send its first call to a dedicated gateway.
//!
//! It is a cache. TLS authenticates each node and its greeting replaces the list, so a missing, outdated or
//! damaged file costs only a connection.

use std::io;
use std::path::{Path, PathBuf};

use freshledger_protocol::{Endpoint, decode, encode};

fn build_path(head_file: &Path) -> PathBuf {
    head_file.with_added_extension("gateways")
}

/// Replaces the gateway file of `head_file`, unless it already lists `gateways`.
pub fn save_gateways(head_file: &Path, gateways: &[Endpoint]) -> io::Result<()> {
    match load_gateways(head_file) {
        Some(stored) if stored == gateways => Ok(()),
        _ => std::fs::write(build_path(head_file), encode(&gateways)),
    }
}

pub(crate) fn load_gateways(head_file: &Path) -> Option<Vec<Endpoint>> {
    decode(&std::fs::read(build_path(head_file)).ok()?).ok()
}
