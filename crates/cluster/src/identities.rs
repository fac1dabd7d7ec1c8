//! The identities with which a host can join a cell without the root key, and their renewal.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use freshledger_protocol::{
    Enrollment, HostRole, IDENTITY_ID_STEP, Identity, InputError, Manifest, Member, NodeId, Signed,
};
use freshledger_transport::{
    ENROLLMENT_FILE, IDENTITIES_DIRECTORY, IDENTITY_FILE, PrivateKey, SIGNING_KEY_FILE,
    TLS_IDENTITY_FILE, TextFile, TlsIdentity,
};

use crate::directory::NODES_DIRECTORY;
use crate::error::WithPath;
use crate::files::{
    create_private_directory, is_present, remove_file_durably, sync_directory,
    sync_parent_directory,
};
use crate::inventory::{find_seat, get_node, list_unused_ids};
use crate::wait::PEER_TIMEOUT;
use crate::{ClusterDirectory, ClusterError};

/// The identities of a new or a renewed host, with the one that it uses.
pub(crate) const IDENTITY_COUNT: u32 = 8;
const CERTIFICATE_VALIDITY_MIN: Duration = Duration::from_hours(1);
const CERTIFICATE_VALIDITY_MAX: Duration = Duration::from_hours(100 * 366 * 24);

/// The result of [`ClusterDirectory::renew_certificates`].
#[derive(Debug)]
pub struct Renewal {
    /// The files and directories that a host must get.
    pub files: Vec<PathBuf>,
    /// The cells that have no quorum, and so may lack new identities until a later command.
    pub skipped_cells: Vec<usize>,
}

impl ClusterDirectory {
    /// Gives `node`, or every host, new TLS keys and certificates, and identities for those that it has
    /// used. A running node reloads a certificate when its file changes.
    pub fn renew_certificates(
        &self,
        node: Option<NodeId>,
        validity: Duration,
    ) -> Result<Renewal, ClusterError> {
        if !(CERTIFICATE_VALIDITY_MIN..=CERTIFICATE_VALIDITY_MAX).contains(&validity) {
            let reason = format!("{validity:?} is not between 1 hour and 100 years");
            return Err(InputError::new("validity", reason).into());
        }
        let _lock = self.lock_subdirectory(NODES_DIRECTORY)?;
        // No majority is required, because a node whose certificate has expired cannot answer.
        let survey = self.survey_cluster()?;
        let (manifest, hosts) = (&survey.manifest, self.list_nodes(&survey.manifest)?);
        let mut ids = Vec::from_iter(hosts.iter().map(|host| host.id));
        let enrolled = survey.hosts.list_hosts().map(|enrollment| enrollment.host);
        // These have used all their identities.
        ids.extend(Vec::from_iter(
            enrolled.filter(|id| !ids.contains(id) && manifest.find_host_cell(*id).is_some()),
        ));
        if let Some(host) = node.map(NodeId::to_host) {
            if !ids.contains(&host) {
                get_node(&hosts, host)?;
            }
            ids = vec![host];
        }
        let (root, mut files) = (self.load_root_private_key()?, Vec::new());
        for host in ids {
            let enrollment = survey.hosts.find_host(host);
            for id in list_live_ids(manifest, host, enrollment) {
                let is_spare = enrollment.is_some_and(|it| matches!(it.role, HostRole::Spare(_)));
                let directory = match id == host && !is_spare {
                    true => self.node_directory(host),
                    false => self.get_identity_directory(id),
                };
                files.push(write_tls_identity(&directory, id, &root, validity)?);
            }
            if let Some(enrollment) = enrollment {
                files.extend(self.replenish_identities(manifest, enrollment, &root, validity)?);
            }
        }
        let is_replenished = self.load_hosts()? != survey.hosts;
        let skipped_cells =
            if is_replenished { self.synchronize_cells(PEER_TIMEOUT)? } else { Vec::new() };
        Ok(Renewal { files, skipped_cells })
    }

    /// Returns the new directories, and the new enrollment.
    fn replenish_identities(
        &self,
        manifest: &Manifest,
        enrollment: &Enrollment,
        root: &PrivateKey,
        validity: Duration,
    ) -> Result<Vec<PathBuf>, ClusterError> {
        let live_count = list_live_ids(manifest, enrollment.host, Some(enrollment)).len() as u32;
        if live_count >= IDENTITY_COUNT
            || !matches!(enrollment.role, HostRole::Voter | HostRole::Spare(_))
        {
            return Ok(Vec::new());
        }
        let (mut renewed, mut paths) = (enrollment.clone(), Vec::new());
        for _ in live_count..IDENTITY_COUNT {
            let Some(id) = renewed.last_id.0.checked_add(IDENTITY_ID_STEP) else { break };
            renewed.last_id = NodeId(id);
            paths.push(self.write_identity(&renewed, renewed.last_id, root, validity)?);
        }
        let signed = Signed::new(renewed, &root.to_signing_key());
        let path = self.node_directory(enrollment.host).join(ENROLLMENT_FILE);
        signed.save(&path)?;
        self.record_enrollments([signed])?;
        paths.push(path);
        Ok(paths)
    }

    fn get_identity_directory(&self, id: NodeId) -> PathBuf {
        self.node_directory(id).join(IDENTITIES_DIRECTORY).join(id.to_string())
    }

    /// Creates the keys of the identity `id` of the host of `enrollment`, and returns their directory.
    pub(crate) fn write_identity(
        &self,
        enrollment: &Enrollment,
        id: NodeId,
        root: &PrivateKey,
        validity: Duration,
    ) -> Result<PathBuf, ClusterError> {
        let (directory, key) = (self.get_identity_directory(id), PrivateKey::generate());
        let Enrollment { cluster_id, zone, address, peer_address, .. } = enrollment.clone();
        let member = Member { id, public_key: key.to_public_key(), zone, address, peer_address };
        write_tls_identity(&directory, id, root, validity)?;
        key.save(&directory.join(SIGNING_KEY_FILE))?;
        // Written last, because a node takes its presence for a complete identity.
        Signed::new(Identity { cluster_id, member }, &root.to_signing_key())
            .save(&directory.join(IDENTITY_FILE))?;
        Ok(directory)
    }

    /// Durably deletes the keys of the identity `id` that are in this directory.
    pub(crate) fn delete_identity(&self, id: NodeId) -> Result<(), ClusterError> {
        let first_directory = (id == id.to_host()).then(|| self.node_directory(id));
        for directory in first_directory.into_iter().chain([self.get_identity_directory(id)]) {
            remove_file_durably(&directory.join(SIGNING_KEY_FILE))?;
            remove_file_durably(&directory.join(TLS_IDENTITY_FILE))?;
        }
        Ok(())
    }

    /// Durably deletes the keys of all identities of `host` that are in this directory.
    pub(crate) fn delete_identities(&self, host: NodeId) -> Result<(), ClusterError> {
        let (parent, name) = (self.node_directory(host), IDENTITIES_DIRECTORY);
        if is_present(&parent.join(name))? {
            fs::remove_dir_all(parent.join(name)).with_path(&parent.join(name))?;
        }
        sync_directory(&parent)
    }
}

/// Lists the ids under which `host` runs now or may run later.
fn list_live_ids(
    manifest: &Manifest,
    host: NodeId,
    enrollment: Option<&Enrollment>,
) -> Vec<NodeId> {
    let seat = find_seat(manifest, host).map(|(_, member)| member.id);
    match enrollment {
        Some(enrollment @ Enrollment { role: HostRole::Voter | HostRole::Spare(_), .. }) => {
            seat.into_iter().chain(list_unused_ids(enrollment, manifest)).collect()
        }
        _ => vec![seat.unwrap_or(host)],
    }
}

/// Creates `directory` if necessary, and returns the path of the file.
pub(crate) fn write_tls_identity(
    directory: &Path,
    id: NodeId,
    root: &PrivateKey,
    validity: Duration,
) -> Result<PathBuf, ClusterError> {
    if !is_present(directory)? {
        create_private_directory(directory)?;
        directory.ancestors().take(2).try_for_each(sync_parent_directory)?;
    }
    let path = directory.join(TLS_IDENTITY_FILE);
    TlsIdentity::issue(root, id, validity).save(&path)?;
    Ok(path)
}
