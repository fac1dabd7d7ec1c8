//! A host's two steps in `cluster recover`: the survey of its stopped disk, and its first start in the
//! new generation.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use freshledger_protocol::{
    ClusterId, Epoch, FormatVersion, Manifest, NodeId, ShardId, SignedManifest,
};
use freshledger_replica::RaftPosition;
use freshledger_replica::consensus::{StartupError, WalReplay};
use freshledger_replica::generation::{ShardStart, ShardSurvey};
use freshledger_storage::file::sync_parent_directory;
use freshledger_storage::wal;
use freshledger_transport::{FileAccess, FileError, TextFile};

use crate::data_directory::{
    build_directory_error, format_wal, get_damaged_wal_directory, get_wal_directory,
    lock_data_directory, replay_wal,
};
use crate::host::load_optional;
use crate::host_share::HostShare;
use crate::marker_file::GENERATION_FILE;
use crate::predecessors::HostHistory;
use crate::shards::{ShardsConfig, StoppedShards};
use crate::{NodeConfig, NodeError};

/// What a stopped host holds.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub struct DiskSurvey {
    /// The host.
    pub host: NodeId,
    /// The chains of its manifest file and of its WAL.
    pub manifests: Vec<SignedManifest>,
    /// Whether a client has proven that this disk lacks certified writes.
    pub is_fenced: bool,
    /// Whether that holds for any disk of this host. This one may then be from between the rollback and
    /// its fence.
    pub has_fenced_host: bool,
    /// The version that the node has activated.
    pub format_version: FormatVersion,
    /// The shards that are neither empty nor unreadable.
    pub shards: BTreeMap<ShardId, ShardSurvey>,
    /// The shards of which the disk may have held more than `shards` shows, with the position that the
    /// WAL has reached in each. That is the default one if the WAL does not tell.
    pub damaged_shards: BTreeMap<ShardId, RaftPosition>,
}

impl TextFile for DiskSurvey {
    const LABEL: &str = "freshledger-survey";
    const ACCESS: FileAccess = FileAccess::Public;
}

/// The instructions for one host, which its next start carries out and deletes.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub struct GenerationStart {
    /// The cluster.
    pub cluster_id: ClusterId,
    /// The host.
    pub host: NodeId,
    /// The version of a member's new WAL. Any other host gets none.
    pub member_version: Option<FormatVersion>,
    /// Each shard's start, and its first epoch with only new members.
    pub shards: BTreeMap<ShardId, (ShardStart, Epoch)>,
}

impl TextFile for GenerationStart {
    const LABEL: &str = "freshledger-generation";
    const ACCESS: FileAccess = FileAccess::Public;
}

/// Reads the data directory of the stopped node of `config`. It changes no more than a start does
/// before the node joins its cell. The survey also has the roots of the logs at `sizes`.
pub fn survey_disk(
    config: &NodeConfig,
    sizes: &BTreeSet<(ShardId, u64)>,
) -> Result<DiskSurvey, NodeError> {
    let signed = SignedManifest::load(&config.manifest_file)?;
    let manifest = signed
        .open(&config.root_public_key)
        .map_err(|error| FileError::new(&config.manifest_file, error))?;
    let _lock = lock_data_directory(config)?;
    let wal = load_cluster_wal(config)?;
    let (shards, mut damaged_shards) = open_shards(config, manifest, &wal)?.survey_shards(sizes)?;
    // A corrupt WAL has been set aside, with the entries after each checkpoint. Only log recovery
    // replaces them.
    if get_damaged_wal_directory(config).exists() {
        damaged_shards = damaged_shards | wal.find_damaged_shards().unwrap_or(manifest.shards());
    }
    let manifests = Vec::from_iter([&signed].into_iter().chain(wal.find_manifest()).cloned());
    Ok(DiskSurvey {
        host: config.id,
        is_fenced: wal.is_fenced(),
        has_fenced_host: wal.is_fenced() || has_fence_marker(config, &manifests)?,
        format_version: wal.get_format_version(),
        shards: shards.into_iter().map(|it| (it.head.shard, it)).collect(),
        damaged_shards: damaged_shards.iter().map(|it| (it, wal.get_last_position(it))).collect(),
        manifests,
    })
}

/// Returns whether a member of this host was fenced. A disk from before that does not record it.
fn has_fence_marker(config: &NodeConfig, manifests: &[SignedManifest]) -> Result<bool, FileError> {
    let cells = manifests.iter().flat_map(|it| &it.get_unverified().cells);
    let members = cells
        .flat_map(|cell| cell.members.iter().chain(cell.replacements.iter().map(|it| &it.retired)));
    for member in members.filter(|it| it.id.to_host() == config.id.to_host()) {
        let config = NodeConfig { id: member.id, ..config.clone() };
        if HostHistory::load(&config, member.public_key)?.is_fenced {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Carries out the host's [`GenerationStart`], if it has one. The caller holds the data directory's lock.
pub(crate) fn start_generation(config: &NodeConfig, manifest: &Manifest) -> Result<(), NodeError> {
    let path = config.manifest_file.with_file_name(GENERATION_FILE);
    let Some(start) = load_optional::<GenerationStart>(&path)? else { return Ok(()) };
    if (start.cluster_id, start.host) != (manifest.cluster_id, config.id.to_host()) {
        return Err(FileError::new(&path, format!("it is for host {}", start.host)).into());
    }
    let wal = load_cluster_wal(config)?;
    // A member's own WAL follows its stores, and must never be formatted again.
    if start.member_version.is_none() || wal.find_owner() != Some(config.id) {
        tracing::info!("taking data_directory into a new generation");
        open_shards(config, manifest, &wal)?.start_generation(|shard| {
            start.shards.get(&shard).map(|(start, epoch)| (start, *epoch))
        })?;
        wal::discard_segments(&get_wal_directory(config), None)?;
        start.member_version.map(|version| format_wal(config, version)).transpose()?;
    }
    std::fs::remove_file(&path).map_err(|error| FileError::new(&path, error))?;
    Ok(sync_parent_directory(&path)?)
}

/// Any node of the cluster may have written the WAL.
fn load_cluster_wal(config: &NodeConfig) -> Result<WalReplay, NodeError> {
    let (_, _, wal) = replay_wal(config)?;
    match wal.check_owner(config.root_public_key.to_cluster_id(), config.id) {
        Err(error @ StartupError::WrongCluster) => Err(build_directory_error(config, error)),
        _ => Ok(wal),
    }
}

fn open_shards<'a>(
    config: &'a NodeConfig,
    manifest: &'a Manifest,
    wal: &'a WalReplay,
) -> Result<StoppedShards<'a>, NodeError> {
    let config = ShardsConfig {
        data_directory: &config.data_directory,
        root_key: config.root_public_key,
        manifest,
        shards: manifest.shards(),
        host_share: HostShare::from_addresses(config.id, &[]),
        is_unverified: false,
        settings: &config.storage,
    };
    Ok(StoppedShards::open(config, wal)?)
}
