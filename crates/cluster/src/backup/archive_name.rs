//! The archive location of a restore's generation.
//!
//! The old location may hold segments of the lost history, under the names of future ones. So may the
//! location of another restore from a copy of the directory, which signs the same manifest version.

use freshledger_protocol::Member;

use crate::new_settings::{GENERATION_PREFIX, find_archive_location};

/// The component that a restore appends to each node's archive location.
pub(super) struct ArchiveName {
    /// The start of `name`, up to and including the manifest version.
    prefix: String,
    name: String,
}

impl ArchiveName {
    /// The random key of the generation's first `member` makes the name unique.
    pub(super) fn new(manifest_version: u64, member: &Member) -> Self {
        let prefix = format!("{GENERATION_PREFIX}{manifest_version}-");
        Self { name: format!("{prefix}{}", hex::encode(&member.public_key.0[..8])), prefix }
    }

    /// Returns whether `settings` name an archive. A component of the same version is from an
    /// interrupted restore, and is replaced.
    pub(super) fn append_to_settings(&self, settings: &mut toml::Table) -> bool {
        let Some(location) = find_archive_location(settings) else { return false };
        let base = location.trim_end_matches('/');
        let replaced = base.rsplit_once('/').filter(|(_, last)| last.starts_with(&self.prefix));
        *location = format!("{}/{}", replaced.map_or(base, |(parent, _)| parent), self.name);
        true
    }
}
