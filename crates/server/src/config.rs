//! A node's configuration file.

use std::net::SocketAddr;
use std::num::{NonZeroU32, NonZeroUsize};
use std::path::{Path, PathBuf};

use freshledger_protocol::{NodeId, PublicKey};
use freshledger_service::WINDOW_MAX_DEFAULT;
use freshledger_wire::schedule::ITEM_COST;
use serde::{Deserialize, Serialize};

use crate::{ArchiveSettings, StorageSettings};

/// A configuration file that cannot be read or parsed.
#[derive(Debug, thiserror::Error)]
#[error("invalid node configuration {path:?}: {reason}")]
pub struct ConfigError {
    path: PathBuf,
    reason: String,
}

/// The contents of `node.toml`. Relative paths resolve against the file's directory.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    /// The host's first id.
    pub id: NodeId,
    /// The cluster's root public key.
    pub root_public_key: PublicKey,
    /// The signed manifest. The node replaces it when it learns a newer one.
    pub manifest_file: PathBuf,
    /// The private key of a founding voter's first identity. A spare or a learner has none.
    pub signing_key_file: Option<PathBuf>,
    /// The learner whose data directory this voter has taken over.
    pub promoted_from: Option<NodeId>,
    /// The node's TLS certificate and its private key, as PEM. Reloaded when it changes.
    pub tls_identity_file: PathBuf,
    /// Holds the WAL, the checkpoints and the log segments.
    pub data_directory: PathBuf,
    /// A memory-backed directory for the runtime mark, which must survive a process restart.
    pub runtime_directory: PathBuf,
    /// Where to listen for clients.
    pub listen_address: SocketAddr,
    /// Where to listen for peers.
    pub peer_listen_address: SocketAddr,
    /// Where to serve `/metrics`, `/health` and `/ready` over plain HTTP.
    pub metrics_listen_address: SocketAddr,
    /// `host:port` names of current nodes, which a gateway asks if it reaches no member of a cell.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub seeds: Vec<String>,
    /// Limits on clients.
    #[serde(default)]
    pub clients: ClientSettings,
    /// Caches, checkpoints and the archive.
    #[serde(default)]
    pub storage: StorageSettings,
    /// The file from which the configuration was loaded.
    #[serde(skip)]
    pub(crate) source_file: Option<PathBuf>,
    /// The [`compute_archive_digest`] of that file, whose relative paths are not resolved.
    #[serde(skip)]
    pub(crate) archive_digest: Option<String>,
}

/// The `[clients]` table of a node's configuration.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ClientSettings {
    /// Threads that serve clients. The default is one for each available core, at most 16.
    pub thread_count: Option<NonZeroUsize>,
    /// Open client connections. The default is what the process's file limit allows.
    pub connections_max: Option<NonZeroUsize>,
    /// The most work in progress, in point reads. The default is 32,768.
    #[serde(alias = "restore_window_reads")]
    pub window_reads: Option<NonZeroU32>,
}

impl ClientSettings {
    pub(crate) fn get_window_bytes_max(&self) -> usize {
        self.window_reads.map_or(WINDOW_MAX_DEFAULT, |reads| reads.get() as usize * ITEM_COST)
    }
}

impl NodeConfig {
    /// Reads the configuration at `path`.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let build_error = |reason: String| ConfigError { path: path.to_owned(), reason };
        let text = std::fs::read_to_string(path).map_err(|error| build_error(error.to_string()))?;
        let mut config: Self = toml::from_str(&text).map_err(|mut error| {
            // The line is not quoted: it may hold a secret, or the file may be a key file.
            error.set_input(None);
            let prefix = error.span().and_then(|span| text.get(..span.start));
            let line_number = prefix.unwrap_or_default().matches('\n').count() + 1;
            build_error(format!(
                "line {line_number}: {}",
                error.to_string().trim().replace('\n', " ")
            ))
        })?;
        let directory = path.parent().unwrap_or(Path::new(""));
        for field in [
            &mut config.manifest_file,
            &mut config.tls_identity_file,
            &mut config.data_directory,
            &mut config.runtime_directory,
        ] {
            *field = directory.join(&*field);
        }
        config.signing_key_file = config.signing_key_file.map(|file| directory.join(file));
        config.archive_digest = Some(compute_archive_digest(&config.storage));
        config.storage.resolve_paths(directory);
        config.source_file = Some(path.to_owned());
        Ok(config)
    }
}

/// Identifies the location of the archive in `settings`. A status carries it instead of the
/// location, because every credential may read a status.
pub fn compute_archive_digest(settings: &StorageSettings) -> String {
    let location = match &settings.archive {
        None => String::new(),
        Some(ArchiveSettings::Directory(path)) => {
            format!("directory {}", path.components().as_path().display())
        }
        Some(ArchiveSettings::S3 { url, options }) => {
            let endpoint = options.iter().find(|(name, _)| name.contains("endpoint"));
            format!("s3 {} {}", url.trim_end_matches('/'), endpoint.map_or("", |(_, it)| it))
        }
    };
    let digest = freshledger_merkle::log::hash_leaf(location.as_bytes());
    format!("{:032x}", u128::from_be_bytes(*digest.first_chunk().expect("a digest has 32 bytes")))
}
