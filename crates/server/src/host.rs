//! A host's files beside its manifest, and the identity and the role in which its node starts.
//!
//! A host uses its identities in ascending order. A founding voter's first one is that of `node.toml`.
//! The others are in `identities/ID`. Each change of role is one durable step, from which a start
//! continues: the claim, the link in the manifest, or the deletion of a retired signing key.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::{fs, io};

use borsh::{BorshDeserialize, BorshSerialize};
use freshledger_protocol::{
    Cell, Enrollment, HostRole, Identity, Manifest, Member, NodeId, Signed,
};
use freshledger_replica::consensus::HostAction;
use freshledger_storage::file::sync_parent_directory;
use freshledger_transport::{
    ENROLLMENT_FILE, FileAccess, FileError, IDENTITIES_DIRECTORY, IDENTITY_FILE, SIGNING_KEY_FILE,
    TLS_IDENTITY_FILE, TextFile, resolve_regular_file,
};
use freshledger_wire::NodeLocation;

use crate::NodeConfig;
use crate::manifest_store::ManifestStore;

const CLAIM_FILE: &str = "claim";

/// The index of the cell that has claimed an empty spare.
#[derive(BorshSerialize, BorshDeserialize)]
struct Claim(u32);

impl TextFile for Claim {
    const LABEL: &str = "freshledger-claim";
    const ACCESS: FileAccess = FileAccess::Public;
}

pub(crate) enum StartRole {
    /// A member whose key `node.toml` names.
    Founder,
    /// A learner in this zone.
    Learner(String),
    /// A spare, or the member that it has become.
    Spare(Signed<Identity>),
}

pub(crate) struct Host {
    /// The configuration with the id and the keys of the identity in use.
    pub(crate) config: NodeConfig,
    pub(crate) role: StartRole,
    /// `None` for an empty spare.
    pub(crate) cell_index: Option<usize>,
    /// The node's own, if its enrollment or the list of learners has it.
    pub(crate) peer_address: Option<String>,
}

impl Host {
    /// Completes any interrupted retirement. `listed_learner` is the node in the list of learners.
    pub(crate) fn open(
        config: &NodeConfig,
        manifest: &Manifest,
        listed_learner: Option<NodeLocation>,
    ) -> Result<Self, FileError> {
        let enrollment = load_enrollment(config)?;
        let learner = match enrollment.clone() {
            Some(Enrollment { role: HostRole::Learner(cell), zone, peer_address, .. }) => {
                Some((cell as usize, zone, peer_address))
            }
            Some(_) => None,
            None => listed_learner.map(|it| (it.cell, it.zone, it.peer_address)),
        };
        if let Some((cell, zone, address)) = learner.filter(|_| config.signing_key_file.is_none()) {
            let (config, role) = (config.clone(), StartRole::Learner(zone));
            return Ok(Self { config, role, cell_index: Some(cell), peer_address: Some(address) });
        }
        let enrolled_cell = match enrollment.as_ref().map(|it| it.role) {
            Some(HostRole::Spare(cell)) => cell.or(load_claim(config)?).map(|cell| cell as usize),
            _ => None,
        };
        let cell_index = enrolled_cell.or(manifest.find_host_cell(config.id));
        if cell_index.is_none()
            && enrollment.as_ref().is_none_or(|it| it.role != HostRole::Spare(None))
        {
            let reason = format!("node {} is not a member, a spare or a learner", config.id);
            return Err(FileError::new(&config.manifest_file, reason));
        }
        let cell = cell_index.and_then(|index| manifest.find_cell(index));
        let (config, role) = select_identity(config, cell.filter(|_| manifest.is_chained))?;
        Ok(Self { config, role, cell_index, peer_address: enrollment.map(|it| it.peer_address) })
    }
}

/// Returns the enrollment of the host of `config`. A host of release 0.3.0 has none.
pub(crate) fn load_enrollment(config: &NodeConfig) -> Result<Option<Enrollment>, FileError> {
    let path = config.manifest_file.with_file_name(ENROLLMENT_FILE);
    let Some(signed) = load_optional::<Signed<Enrollment>>(&path)? else { return Ok(None) };
    let enrollment = signed.verify(&config.root_public_key).ok().filter(|it| it.host == config.id);
    let reason =
        format!("expected the enrollment of host {} by this cluster's root key", config.id);
    enrollment.cloned().map(Some).ok_or_else(|| FileError::new(&path, reason))
}

fn load_claim(config: &NodeConfig) -> Result<Option<u32>, FileError> {
    let claim = load_optional(&config.manifest_file.with_file_name(CLAIM_FILE))?;
    Ok(claim.map(|Claim(cell)| cell))
}

/// Makes `action` durable. The manifest comes first, because a start derives the role from it.
pub(crate) fn change_role(
    config: &NodeConfig,
    manifests: &ManifestStore,
    action: HostAction,
) -> Result<(), FileError> {
    manifests.save_newest()?;
    match action {
        HostAction::StoreClaim(cell_index) => {
            Claim(cell_index as u32).save(&config.manifest_file.with_file_name(CLAIM_FILE))
        }
        HostAction::DeleteIdentity => delete_identity(config),
        HostAction::SaveCheckpoints | HostAction::Restart => Ok(()),
    }
}

pub(crate) fn load_optional<T: TextFile>(path: &Path) -> Result<Option<T>, FileError> {
    is_present(path)?.then(|| T::load(path)).transpose()
}

fn is_present(path: &Path) -> Result<bool, FileError> {
    path.try_exists().map_err(|error| FileError::new(path, error))
}

/// Returns the first identity that is not finished, after deleting the earlier ones. A missing key
/// ends an identity only if `cell` has retired it, so a member never drops its WAL by accident.
fn select_identity(
    config: &NodeConfig,
    cell: Option<&Cell>,
) -> Result<(NodeConfig, StartRole), FileError> {
    let (founder, ids) = (config.signing_key_file.as_ref(), list_identity_ids(config)?);
    let later_ids = ids.into_iter().filter(|id| founder.is_none() || *id != config.id);
    let candidates = later_ids.map(|id| (configure_identity(config, id), true));
    let members = cell.into_iter().flat_map(|cell| cell.list_members_since(cell.first_epoch()));
    let last_admitted_id = members.map(|it| it.id).filter(|id| id.to_host() == config.id).max();
    for (candidate, is_spare) in
        founder.map(|_| (config.clone(), false)).into_iter().chain(candidates)
    {
        let id = candidate.id;
        let key_file = candidate.signing_key_file.as_ref().expect("an identity has a key");
        let is_retired =
            Some(id) == last_admitted_id && cell.is_some_and(|it| it.find_member(id).is_none());
        if Some(id) < last_admitted_id || (is_retired && !is_present(key_file)?) {
            delete_identity(&candidate)?;
        } else if is_spare {
            let identity = Signed::load(&key_file.with_file_name(IDENTITY_FILE))?;
            return Ok((candidate, StartRole::Spare(identity)));
        } else {
            return Ok((candidate, StartRole::Founder));
        }
    }
    let reason = format!(
        "host {} is retired or new, and has no unused identity; run `cluster renew-certificates`",
        config.id
    );
    Err(FileError::new(&get_identities_directory(config), reason))
}

fn configure_identity(config: &NodeConfig, id: NodeId) -> NodeConfig {
    let directory = get_identities_directory(config).join(id.to_string());
    NodeConfig {
        id,
        signing_key_file: Some(directory.join(SIGNING_KEY_FILE)),
        tls_identity_file: directory.join(TLS_IDENTITY_FILE),
        promoted_from: None,
        ..config.clone()
    }
}

fn get_identities_directory(config: &NodeConfig) -> PathBuf {
    config.manifest_file.with_file_name(IDENTITIES_DIRECTORY)
}

/// Lists the ids of the host's subdirectories of `identities`, in ascending order.
pub(crate) fn list_identity_ids(config: &NodeConfig) -> Result<Vec<NodeId>, FileError> {
    let directory = get_identities_directory(config);
    let entries = match fs::read_dir(&directory).and_then(Iterator::collect::<io::Result<Vec<_>>>) {
        Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
        result => result.map_err(|error| FileError::new(&directory, error))?,
    };
    let ids = entries.iter().filter_map(|it| it.file_name().to_str()?.parse().ok().map(NodeId));
    let mut ids = Vec::from_iter(ids.filter(|id| id.to_host() == config.id.to_host()));
    ids.sort_unstable();
    Ok(ids)
}

/// Lists the readable identities of the host that follow the one of `config`.
pub(crate) fn list_later_identities(config: &NodeConfig) -> Result<Vec<Member>, FileError> {
    let load_member = |id: NodeId| {
        let path = get_identities_directory(config).join(id.to_string()).join(IDENTITY_FILE);
        Some(Signed::<Identity>::load(&path).ok()?.get_unverified().member.clone())
    };
    let ids = list_identity_ids(config)?.into_iter().filter(|id| *id > config.id);
    Ok(ids.filter_map(load_member).collect())
}

/// Durably deletes the signing key of `config`, and then the rest of that identity.
fn delete_identity(config: &NodeConfig) -> Result<(), FileError> {
    if config.signing_key_file.as_ref().is_some_and(|path| path.exists()) {
        tracing::info!(node = %config.id, "deleting the keys of a retired identity");
    }
    for path in config.signing_key_file.iter().chain([&config.tls_identity_file]) {
        let target = resolve_regular_file(path).map_err(|error| FileError::new(path, error))?;
        remove_durably(&target, |path| fs::remove_file(path))?;
    }
    let directory = get_identities_directory(config).join(config.id.to_string());
    remove_durably(&directory, |path| fs::remove_dir_all(path))
}

/// Syncs even if `path` is gone, because an earlier process may have been killed before that.
fn remove_durably(path: &Path, remove: fn(&Path) -> io::Result<()>) -> Result<(), FileError> {
    match remove(path) {
        Err(error) if error.kind() != ErrorKind::NotFound => Err(FileError::new(path, error)),
        _ if !is_present(&path.with_file_name("."))? => Ok(()),
        _ => sync_parent_directory(path).map_err(|error| FileError::new(path, error)),
    }
}

#[cfg(test)]
mod tests;
