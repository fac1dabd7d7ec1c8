//! The settings that a new node inherits, and its archive after a restore.
//!
//! Each restore appends a component `generation-…` to the members' archive location. The location
//! above it may hold the lost history's segments under the names of current ones, so no new node
//! may use it, whichever file names it.

use freshledger_protocol::limits::CELL_SIZE;
use freshledger_protocol::{InputError, Manifest, NodeId};

use crate::files::is_present;
use crate::{ClusterDirectory, ClusterError};

const GENERATION_PREFIX: &str = "generation-";

impl ClusterDirectory {
    /// Returns the settings for a new node of `cell`: those of `node`, or else of the cell's newest
    /// member whose configuration is here.
    pub(crate) fn inherit_node_settings(
        &self,
        manifest: &Manifest,
        cell: usize,
        node: NodeId,
    ) -> Result<toml::Table, ClusterError> {
        let members = self.list_configured_members(manifest)?;
        let peer = members.into_iter().rfind(|id| manifest.find_node_cell(*id) == Some(cell));
        let is_configured = is_present(&self.node_config_path(node))?;
        let mut settings =
            self.load_node_settings(peer.filter(|_| !is_configured).unwrap_or(node))?;
        select_current_generation(&mut settings, &self.list_archive_locations(manifest)?);
        Ok(settings)
    }

    /// Adds the settings of the newest member whose configuration is here, unless `settings` has them.
    pub(crate) fn inherit_cell_settings(
        &self,
        manifest: &Manifest,
        mut settings: toml::Table,
    ) -> Result<toml::Table, ClusterError> {
        let member = self.list_configured_members(manifest)?.pop();
        let locations = self.list_archive_locations(manifest)?;
        if let Some(location) = find_archive_location(&mut settings) {
            // A restore replaces all members.
            if member.is_none() && manifest.cells[0].replacements.len() >= CELL_SIZE {
                let reason = "the archive's location may be from before a restore; copy a \
                              member's node.toml into this directory's nodes/ID/";
                return Err(InputError::new("topology", reason).into());
            }
            // A cell that was copying before a restore may have filled a location of its own.
            let suffixes = locations.iter().map(|location| split_generations(location).1);
            let suffix = suffixes.max_by_key(|suffix| suffix.len()).unwrap_or_default();
            if !suffix.is_empty() {
                *location = format!("{}{suffix}", split_generations(location).0);
            }
        }
        let inherited = member.map(|member| self.load_node_settings(member)).transpose()?;
        for (name, mut inherited) in inherited.unwrap_or_default() {
            match (inherited.as_table_mut(), settings.get(&name)) {
                (Some(table), Some(toml::Value::Table(given))) => table.extend(given.clone()),
                (_, Some(_)) => continue,
                (_, None) => {}
            }
            settings.insert(name, inherited);
        }
        select_current_generation(&mut settings, &locations);
        Ok(settings)
    }

    /// Lists the members whose configuration is here, in ascending order of id.
    fn list_configured_members(&self, manifest: &Manifest) -> Result<Vec<NodeId>, ClusterError> {
        let mut members = Vec::new();
        for member in manifest.members() {
            members.extend(is_present(&self.node_config_path(member.id))?.then_some(member.id));
        }
        members.sort_unstable();
        Ok(members)
    }

    fn list_archive_locations(&self, manifest: &Manifest) -> Result<Vec<String>, ClusterError> {
        let mut locations = Vec::new();
        for member in manifest.members() {
            let mut settings = self.load_node_settings(member.id)?;
            locations.extend(find_archive_location(&mut settings).map(|it| it.clone()));
        }
        Ok(locations)
    }
}

/// Moves the archive of `settings` to a later generation of it among the members' `locations`.
fn select_current_generation(settings: &mut toml::Table, locations: &[String]) {
    let Some(location) = find_archive_location(settings) else { return };
    let (base, own_suffix) = split_generations(location);
    let later = locations.iter().filter(|other| {
        let (other_base, suffix) = split_generations(other);
        other_base == base && suffix.len() > own_suffix.len()
    });
    if let Some(current) = later.max_by_key(|other| other.len()) {
        location.clone_from(current);
    }
}

/// Splits `location` before the components that restores have appended.
fn split_generations(location: &str) -> (&str, &str) {
    let location = location.trim_end_matches('/');
    let mut base = location;
    while let Some((parent, name)) = base.rsplit_once('/')
        && name.starts_with(GENERATION_PREFIX)
    {
        base = parent;
    }
    location.split_at(base.len())
}

/// Returns the directory or the S3 URL of the archive in `settings`.
fn find_archive_location(settings: &mut toml::Table) -> Option<&mut String> {
    let archive = settings.get_mut("storage")?.get_mut("archive")?;
    let location = match archive.get("s3") {
        Some(_) => archive.get_mut("s3")?.get_mut("url"),
        None => archive.get_mut("directory"),
    };
    let toml::Value::String(location) = location? else { return None };
    Some(location)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn earlier_generation_of_an_s3_archive_is_replaced_and_another_archive_is_kept() {
        let current = "s3://bucket/ledger/generation-6/generation-11";
        for (url, expected) in [
            ("s3://bucket/ledger/", current),
            ("s3://bucket/ledger/generation-6", current),
            (current, current),
            ("s3://bucket/ledger-2", "s3://bucket/ledger-2"),
        ] {
            let mut settings = format!("[storage.archive.s3]\nurl = '{url}'").parse().unwrap();
            select_current_generation(
                &mut settings,
                &["s3://bucket/ledger".into(), current.into()],
            );
            assert_eq!(find_archive_location(&mut settings).unwrap(), expected);
        }
    }
}
