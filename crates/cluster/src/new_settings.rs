//! The settings that a new node inherits, and its archive after a restore.
//!
//! Each restore appends a component `generation-…` to the members' archive location. The location
//! above it may hold the lost history's segments under the names of current ones, so no new node
//! may use it, whichever file names it.
//!
//! The directory holds only copies of the configurations. A location that the operator has given up
//! keeps its identity, so a node would accept it; the running nodes must therefore confirm a copy.

use std::collections::{BTreeMap, BTreeSet};

use freshledger_client::TrustedManifest;
use freshledger_protocol::limits::CELL_SIZE;
use freshledger_protocol::{InputError, Manifest, NodeId};
use freshledger_server::compute_archive_digest;
use freshledger_transport::{FileAccess, FileError, read_text_file, write_file_atomically};

use crate::files::{is_present, remove_file_durably};
use crate::quorum::list_member_ids;
use crate::survey::Survey;
use crate::{ClusterDirectory, ClusterError, NodeReport, Topology};

pub(crate) const GENERATION_PREFIX: &str = "generation-";
/// Lies beside a configuration, and holds the digest of its archive if the node uses another.
const OUTDATED_ARCHIVE_FILE: &str = "outdated-archive";

impl ClusterDirectory {
    /// Returns the settings for a new node of `cell`: those of `node`, or else of the cell's newest
    /// member whose configuration is here.
    pub(crate) fn inherit_node_settings(
        &self,
        manifest: &TrustedManifest,
        cell: usize,
        node: NodeId,
    ) -> Result<toml::Table, ClusterError> {
        let (members, node) = (self.list_configured_members(manifest)?, node.to_host());
        let peer =
            members.into_iter().rfind(|id| list_member_ids(&manifest.cells[cell]).contains(id));
        let is_configured = is_present(&self.node_config_path(node))?;
        let source = peer.filter(|_| !is_configured).unwrap_or(node);
        let settings = self.load_current_settings(manifest, source)?;
        let mut nodes = list_member_ids(&manifest.cells[cell]);
        nodes.extend((!nodes.contains(&node)).then_some(node));
        let (running, digest) =
            (self.confirm_archives(manifest, &nodes)?, digest_archive(&settings)?);
        // The copies stand in for members that are down, or whose release reports no archive.
        let mut copies = Vec::new();
        for peer in nodes.iter().filter(|id| is_configured && !running.contains_key(id)) {
            if is_present(&self.node_config_path(*peer))? {
                copies.push(digest_archive(&self.load_current_settings(manifest, *peer)?)?);
            }
        }
        let shared_digest = find_shared_digest(&running, &copies, &digest);
        let is_confirmed = match running.get(&node).or(shared_digest) {
            Some(expected) => digest == *expected,
            // The members have archives of their own, and no peer's will do.
            None => is_configured || running.is_empty(),
        };
        if !is_confirmed {
            return Err(self.build_archive_error(node));
        }
        Ok(settings)
    }

    /// Returns the settings of the newest member whose configuration is here, without the archive. A
    /// gateway never uses one.
    pub(crate) fn inherit_gateway_settings(
        &self,
        manifest: &Manifest,
    ) -> Result<toml::Table, ClusterError> {
        let member = self.list_configured_members(manifest)?.pop();
        let mut settings =
            member.map(|it| self.load_node_settings(it)).transpose()?.unwrap_or_default();
        if let Some(storage) = settings.get_mut("storage").and_then(toml::Value::as_table_mut) {
            storage.remove("archive");
        }
        Ok(settings)
    }

    /// Adds the settings of the newest member whose configuration is here, unless `topology` has them.
    pub(crate) fn inherit_cell_settings(
        &self,
        manifest: &TrustedManifest,
        topology: Topology,
    ) -> Result<toml::Table, ClusterError> {
        let Topology { mut settings, allows_other_archive, .. } = topology;
        let members = self.list_configured_members(manifest)?;
        let member = members.last().copied();
        let running =
            self.confirm_archives(manifest, &Vec::from_iter(manifest.members().map(|it| it.id)))?;
        let has_archive = find_archive_location(&mut settings).is_some();
        let locations = self.list_archive_locations(manifest)?;
        if let Some(location) = find_archive_location(&mut settings) {
            // A restore replaces all members.
            if member.is_none() && manifest.cells[0].replacements.len() >= CELL_SIZE {
                let reason = "the archive's location may be from before a restore; copy a \
                              member's node.toml into this directory's nodes/ID/";
                return Err(InputError::new("topology", reason).into());
            }
            // A cell that was copying before a restore may have filled a prefix of its own. A
            // directory stays, because a node creates nothing below one that is empty.
            let suffixes = locations.iter().map(|location| split_generations(location).1);
            let suffix = suffixes.max_by_key(|suffix| suffix.len()).unwrap_or_default();
            if !suffix.is_empty() && location.starts_with("s3://") {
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
        // The copies stand in for members that are down, or whose release reports no archive.
        let mut digests = BTreeSet::from_iter(running.into_values());
        for member in members {
            digests.insert(digest_archive(&self.load_current_settings(manifest, member)?)?);
        }
        digests.remove(&digest_archive(&settings)?);
        if digests.is_empty() || (has_archive && allows_other_archive) {
            return Ok(settings);
        }
        let reason = if has_archive {
            "not all members use the archive in [settings.storage.archive], so it may be from before \
             a move; remove that table, or pass --other-archive if its location will stay"
        } else {
            "the members' node.toml files here name no common archive; name one in \
             [settings.storage.archive], pass --other-archive, and change it for each new node \
             before its start"
        };
        Err(InputError::new("topology", reason).into())
    }

    /// Returns the archive digest of each of `nodes` that reports one. Fails if the configuration of
    /// such a node is here, and names another archive.
    fn confirm_archives(
        &self,
        manifest: &TrustedManifest,
        nodes: &[NodeId],
    ) -> Result<BTreeMap<NodeId, String>, ClusterError> {
        let mut digests = BTreeMap::new();
        for NodeReport { id, details, .. } in self.query_nodes(manifest, nodes)? {
            let Some(mut digest) = details.archive_digest else { continue };
            if is_present(&self.node_config_path(id))? {
                if !self.names_archive(manifest, id, &digest)? {
                    return Err(self.build_archive_error(id));
                }
                // Release 0.2.0 could add a cell with the location of an earlier generation.
                digest = digest_archive(&self.load_current_settings(manifest, id)?)?;
            }
            digests.insert(id, digest);
        }
        Ok(digests)
    }

    /// Returns whether the configuration of `node` here names the archive with `digest`.
    fn names_archive(
        &self,
        manifest: &Manifest,
        node: NodeId,
        digest: &str,
    ) -> Result<bool, ClusterError> {
        Ok(digest == digest_archive(&self.load_current_settings(manifest, node)?)?
            || digest == digest_archive(&self.load_node_settings(node)?)?)
    }

    /// Marks each configuration here that names another archive than its running node uses. The nodes
    /// are stopped during a restore, which can therefore not ask them. Returns the marked nodes.
    pub fn mark_outdated_archives(&self) -> Result<Vec<NodeId>, ClusterError> {
        let (Survey { manifest, mut reports, .. }, mut marked_nodes) =
            (self.survey_cluster()?, Vec::new());
        reports.retain(|node| self.node_config_path(node.id).exists());
        for NodeReport { id, details, .. } in reports {
            let Some(digest) = details.archive_digest else { continue };
            let path = self.node_directory(id).join(OUTDATED_ARCHIVE_FILE);
            if !self.names_archive(&manifest, id, &digest)? {
                let outdated_digest = digest_archive(&self.load_node_settings(id)?)?;
                write_file_atomically(&path, outdated_digest.as_bytes(), FileAccess::Private)?;
                marked_nodes.push(id);
            } else if is_present(&path)? {
                remove_file_durably(&path)?;
            }
        }
        Ok(marked_nodes)
    }

    /// Fails if the configuration of `node` still names an archive that was marked as outdated.
    pub(crate) fn require_current_archive(&self, node: NodeId) -> Result<(), ClusterError> {
        let path = self.node_directory(node).join(OUTDATED_ARCHIVE_FILE);
        if is_present(&path)?
            && read_text_file(&path)? == digest_archive(&self.load_node_settings(node)?)?
        {
            let reason = format!(
                "the node last ran with another archive than this file names; copy the current \
                 [storage.archive] into each node.toml here, or delete {path:?} to use this one"
            );
            return Err(FileError::new(&self.node_config_path(node), reason).into());
        }
        Ok(())
    }

    fn build_archive_error(&self, node: NodeId) -> ClusterError {
        let reason = "the running nodes do not use the archive that a new node would get from this \
                      file; copy the current [storage.archive] into each member's node.toml here";
        FileError::new(&self.node_config_path(node), reason).into()
    }

    /// Returns the settings of `node`, with the current generation of its archive.
    fn load_current_settings(
        &self,
        manifest: &Manifest,
        node: NodeId,
    ) -> Result<toml::Table, ClusterError> {
        let mut settings = self.load_node_settings(node)?;
        select_current_generation(&mut settings, &self.list_archive_locations(manifest)?);
        Ok(settings)
    }

    /// Lists the members whose configuration is here, in ascending order of id.
    pub(crate) fn list_configured_members(
        &self,
        manifest: &Manifest,
    ) -> Result<Vec<NodeId>, ClusterError> {
        let mut members = Vec::new();
        for member in manifest.members() {
            members.extend(
                is_present(&self.node_config_path(member.id))?.then_some(member.id.to_host()),
            );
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

/// Returns the digest of the archive that all `running` nodes use, unless one of `copies` names a
/// third archive. A copy with the `inherited` digest proves nothing, since both may predate a move.
fn find_shared_digest<'a>(
    running: &'a BTreeMap<NodeId, String>,
    copies: &[String],
    inherited: &str,
) -> Option<&'a String> {
    let mut digests = running.values().chain(copies.iter().filter(|it| *it != inherited));
    running.values().next().filter(|first| digests.all(|other| other == *first))
}

fn digest_archive(settings: &toml::Table) -> Result<String, InputError> {
    let storage = settings.get("storage").cloned().map(toml::Value::try_into).transpose();
    let storage = storage
        .map_err(|error| InputError::new("settings", error.to_string().replace('\n', " ")))?;
    Ok(compute_archive_digest(&storage.unwrap_or_default()))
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
pub(crate) fn find_archive_location(settings: &mut toml::Table) -> Option<&mut String> {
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
    fn archive_of_the_only_upgraded_member_is_not_shared_if_its_peers_have_their_own() {
        let running = BTreeMap::from([(NodeId(1), "a".to_owned())]);
        for (copies, expected) in [
            (["b", "c", "d", "e"], None),
            (["b", "a", "a", "a"], Some("a")),
            (["b", "b", "b", "b"], Some("a")),
        ] {
            let digest = find_shared_digest(&running, &copies.map(String::from), "b");
            assert_eq!(digest.map(String::as_str), expected, "{copies:?}");
        }
    }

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
