//! The self-contained directory of one node.

use std::net::{IpAddr, SocketAddr};
use std::path::{Path, PathBuf};

use freshledger_protocol::{
    Enrollment, HostRole, IDENTITY_ID_STEP, InputError, Member, NodeId, Signed, SignedManifest,
};
use freshledger_server::NodeConfig;
use freshledger_transport::{
    CERTIFICATE_VALIDITY_DEFAULT, ENROLLMENT_FILE, LEARNERS_FILE, PrivateKey, SIGNING_KEY_FILE,
    TLS_IDENTITY_FILE, TextFile,
};
use freshledger_wire::NodeLocation;

use crate::directory::MANIFEST_FILE;
use crate::files::{
    create_private_directory, remove_file_durably, require_empty_directory, sync_parent_directory,
    write_toml,
};
use crate::identities::{IDENTITY_COUNT, write_tls_identity};
use crate::topology::Placement;
use crate::{Address, ClusterDirectory, ClusterError};

pub(crate) const DATA_DIRECTORY: &str = "data";
/// Holds the id of the host that a successor was created for.
pub(crate) const PREDECESSOR_FILE: &str = "predecessor";
/// Memory-backed, and writable without privileges.
pub(crate) const LOCAL_RUNTIME_ROOT: &str = "/dev/shm";
/// The `RuntimeDirectory` of the systemd unit.
const REMOTE_RUNTIME_ROOT: &str = "/run/freshledger";

/// A node that has no files yet.
pub(crate) struct NewNode {
    pub(crate) id: NodeId,
    pub(crate) placement: Placement,
    role: HostRole,
    /// The key of a voter's first identity.
    key: Option<PrivateKey>,
}

impl NewNode {
    pub(crate) fn generate(id: NodeId, placement: Placement) -> Self {
        Self::for_role(id, placement, HostRole::Voter)
    }

    pub(crate) fn for_role(id: NodeId, placement: Placement, role: HostRole) -> Self {
        Self { id, placement, role, key: (role == HostRole::Voter).then(PrivateKey::generate) }
    }

    pub(crate) fn sign_enrollment(&self, root: &PrivateKey) -> Signed<Enrollment> {
        let NodeLocation { id: host, zone, address, peer_address, .. } = self.to_location();
        let last_id = match self.role {
            HostRole::Voter | HostRole::Spare(_) => {
                NodeId(host.0 + (IDENTITY_COUNT - 1) * IDENTITY_ID_STEP)
            }
            HostRole::Learner(_) | HostRole::Gateway => host,
        };
        let (cluster_id, role) = (root.to_public_key().to_cluster_id(), self.role);
        let enrollment =
            Enrollment { cluster_id, host, last_id, zone, address, peer_address, role };
        Signed::new(enrollment, &root.to_signing_key())
    }

    pub(crate) fn to_location(&self) -> NodeLocation {
        let Placement { cell, zone, address, peer_address, .. } = &self.placement;
        let (address, peer_address) = (address.to_string(), peer_address.to_string());
        NodeLocation { id: self.id, cell: *cell, zone: zone.clone(), address, peer_address }
    }

    pub(crate) fn to_member(&self) -> Member {
        let NodeLocation { id, zone, address, peer_address, .. } = self.to_location();
        let public_key = self.key.as_ref().expect("a member has a key").to_public_key();
        Member { id, public_key, zone, address, peer_address }
    }
}

impl ClusterDirectory {
    /// Writes everything that `node` needs, except its data directory.
    pub(crate) fn write_node_files(
        &self,
        node: &NewNode,
        root: &PrivateKey,
        manifest: &SignedManifest,
        settings: &toml::Table,
    ) -> Result<NodeConfig, ClusterError> {
        let config = self.build_node_config(node, settings)?;
        let (directory, validity) = (self.node_directory(node.id), CERTIFICATE_VALIDITY_DEFAULT);
        create_private_directory(&directory)?;
        sync_parent_directory(&directory)?;
        // A killed command may have left these for a node that it never added.
        self.delete_identities(node.id)?;
        for name in [LEARNERS_FILE, PREDECESSOR_FILE, SIGNING_KEY_FILE, TLS_IDENTITY_FILE] {
            remove_file_durably(&directory.join(name))?;
        }
        let signed = node.sign_enrollment(root);
        let enrollment = signed.get_unverified();
        for id in (node.id.0..=enrollment.last_id.0).step_by(IDENTITY_ID_STEP as usize).map(NodeId)
        {
            match id == node.id && !matches!(node.role, HostRole::Spare(_)) {
                true => write_tls_identity(&directory, id, root, validity)?,
                false => self.write_identity(enrollment, id, root, validity)?,
            };
        }
        signed.save(&directory.join(ENROLLMENT_FILE))?;
        node.key.iter().try_for_each(|key| key.save(&directory.join(SIGNING_KEY_FILE)))?;
        manifest.save(&directory.join(MANIFEST_FILE))?;
        write_toml(&self.node_config_path(node.id), &config)?;
        self.load_node_config(node.id)
    }

    /// Fails if the unused id `node` has data, as after an interrupted restore. It could not join on that.
    pub(crate) fn require_no_leftover_data(&self, node: NodeId) -> Result<(), ClusterError> {
        require_empty_directory(&self.node_directory(node).join(DATA_DIRECTORY))
    }

    /// Builds a table and not a [`NodeConfig`], so that the file does not pin today's defaults.
    fn build_node_config(
        &self,
        NewNode { id, placement, key, .. }: &NewNode,
        settings: &toml::Table,
    ) -> Result<toml::Table, InputError> {
        let format_path = |path: &Path| path.to_string_lossy().into_owned();
        let default_root =
            if placement.address.is_loopback() { LOCAL_RUNTIME_ROOT } else { REMOTE_RUNTIME_ROOT };
        let runtime_root = placement.runtime_root.as_deref().unwrap_or(Path::new(default_root));
        let runtime_directory =
            format!("{}{id}", format_path(&self.build_runtime_prefix(runtime_root)));
        let data_directory =
            placement.data_directory.as_deref().unwrap_or(Path::new(DATA_DIRECTORY));
        let format_address = |address: &Address, ip: Option<IpAddr>| {
            let default = address.to_listen_address();
            SocketAddr::new(ip.unwrap_or(default.ip()), default.port()).to_string()
        };
        let Placement { address, peer_address, metrics_port, listen_ips, .. } = placement;
        let mut config = toml::toml! {
            id = (id.0)
            root_public_key = (hex::encode(self.root_key.0))
            manifest_file = MANIFEST_FILE
            signing_key_file = SIGNING_KEY_FILE
            tls_identity_file = TLS_IDENTITY_FILE
            data_directory = (format_path(data_directory))
            runtime_directory = runtime_directory
            listen_address = (format_address(address, listen_ips.client))
            peer_listen_address = (format_address(peer_address, listen_ips.peer))
            metrics_listen_address = (format_address(&address.with_port(*metrics_port), listen_ips.metrics))
        };
        if let Some(key) = settings.keys().find(|key| config.contains_key(*key)) {
            return Err(InputError::new("settings", format!("{key:?} differs for each node")));
        }
        if key.is_none() {
            config.remove("signing_key_file");
        }
        config.extend(settings.clone());
        match config.clone().try_into::<NodeConfig>() {
            Ok(_) => Ok(config),
            Err(error) => Err(InputError::new("settings", error.to_string().replace('\n', " "))),
        }
    }

    /// Returns the path that, followed by a node's id, is that node's runtime directory.
    pub(crate) fn build_runtime_prefix(&self, runtime_root: &Path) -> PathBuf {
        let cluster_id = hex::encode(&self.root_key.to_cluster_id().0[..8]);
        runtime_root.join(format!("freshledger-{cluster_id}-node-"))
    }
}
