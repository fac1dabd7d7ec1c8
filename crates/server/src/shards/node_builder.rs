//! Fills the shards of a founding member with writes, before its first start.
//!
//! No client, Raft entry or WAL takes part. The result depends only on the writes, so each member of a
//! cell can build its own copy.

use std::fs::File;
use std::path::PathBuf;
use std::sync::Arc;

use freshledger_protocol::{
    Command, CredentialId, FormatVersion, Manifest, RequestId, ShardId, ShardMask, Write, WriteBody,
};
use freshledger_storage::log::{Retention, SEGMENT_LEAF_COUNT};
use freshledger_storage::state::PageCache;
use freshledger_storage::wal::Wal;
use tokio::runtime::Handle;

use super::checkpoint_store::LOG_DIRECTORY;
use super::node_archive::NodeArchive;
use super::settings::convert_mib_to_bytes;
use super::shard::{SHARDS_DIRECTORY, get_shard_directory, open_shards};
use super::{ShardBuildError, ShardBuilder, ShardsConfig};
use crate::data_directory::{FORMAT_RECORD_SEQUENCE, build_directory_error, lock_data_directory};
use crate::host_share::HostShare;
use crate::manifest_store::ManifestStore;
use crate::{NodeConfig, NodeError, get_wal_directory};

/// A build reads few pages again.
const CACHE_BYTES: u64 = 512 << 20;
/// The credential in every leaf.
const CREDENTIAL: CredentialId = CredentialId(1);

/// The locked data directory of a node that has never run.
pub struct NodeBuilder<'a> {
    config: &'a NodeConfig,
    manifest: Manifest,
    shards: ShardMask,
    archive: NodeArchive,
    cache: Arc<PageCache>,
    _lock: File,
}

impl<'a> NodeBuilder<'a> {
    /// Fails unless the data directory of `config` is formatted and holds nothing else.
    pub fn open(config: &'a NodeConfig, runtime: Handle) -> Result<Self, NodeError> {
        let lock = lock_data_directory(config)?;
        let manifests = ManifestStore::load(config.manifest_file.clone(), &config.root_public_key)?;
        let manifest = manifests.get_newest().contents.clone();
        let cell = manifest.find_node_cell(config.id).filter(|_| manifest.version == 1);
        let shards = cell.map(|index| manifest.cells[index].shards).ok_or_else(|| {
            build_directory_error(config, "only a member of the first manifest can be built")
        })?;
        if Wal::open(&get_wal_directory(config))?.0.position().sequence != FORMAT_RECORD_SEQUENCE
            || config.data_directory.join(SHARDS_DIRECTORY).exists()
        {
            let reason = "the node has run or been built; use a directory that `cluster init` has just created";
            return Err(build_directory_error(config, reason));
        }
        let archive = NodeArchive::open(&build_shards_config(config, &manifest, shards), runtime)?;
        archive.check_archive()?;
        Ok(Self {
            config,
            manifest,
            shards,
            archive,
            cache: PageCache::new(CACHE_BYTES),
            _lock: lock,
        })
    }

    /// The cluster's manifest.
    pub fn manifest(&self) -> &Manifest {
        &self.manifest
    }

    /// The shards of the node's cell.
    pub fn shards(&self) -> ShardMask {
        self.shards
    }

    /// Returns the directory that will hold the log of `shard`. It may be created first, as a symbolic link.
    pub fn get_log_directory(&self, shard: ShardId) -> PathBuf {
        get_shard_directory(&self.config.data_directory, shard).join(LOG_DIRECTORY)
    }

    /// Builds `shard` from `batches` of its writes. Each write must be valid, but may be rejected like
    /// any other. Returns the number of leaves.
    pub fn build_shard(
        &self,
        shard: ShardId,
        batches: impl Iterator<Item = Vec<WriteBody>>,
    ) -> Result<u64, ShardBuildError> {
        let config = build_shards_config(self.config, &self.manifest, shard.into());
        let mut builder =
            ShardBuilder::new(open_shards(&config, &self.archive.objects, &self.cache)?.remove(0));
        builder.defer_index();
        for bodies in batches {
            let start = builder.get_head().size;
            let commands =
                Vec::from_iter(bodies.into_iter().zip(start..).map(|(body, base_size)| {
                    let request_id = RequestId(
                        (u128::from(base_size) << 64 | u128::from(shard.0)).to_be_bytes(),
                    );
                    Command::Write(
                        CREDENTIAL,
                        Write { request_id, base_size, if_version: None, actor: None, body },
                    )
                }));
            // The log's size serves as the timestamp, because the members' clocks differ.
            builder.append_commands(&commands, FormatVersion::NEWEST, start)?;
            if builder.get_head().size / SEGMENT_LEAF_COUNT > start / SEGMENT_LEAF_COUNT {
                self.store_segments(&builder, start / SEGMENT_LEAF_COUNT)?;
            }
        }
        let size = builder.get_head().size;
        builder.save_checkpoint().map(|()| size)
    }

    /// Does the maintenance of a running node for the sealed segments from `first_segment` on.
    fn store_segments(
        &self,
        builder: &ShardBuilder,
        first_segment: u64,
    ) -> Result<(), ShardBuildError> {
        let (log, settings) = (&builder.shard.log, &self.config.storage);
        log.sync()?;
        (first_segment..log.size() / SEGMENT_LEAF_COUNT).try_for_each(|it| log.pack_hashes(it))?;
        // The default archive is on the same disk.
        if settings.archive.is_some() {
            log.apply_retention(&Retention {
                local_leaves_bytes_max: convert_mib_to_bytes(settings.local_leaves_mib)
                    / self.shards.len() as u64,
                first_required_index: log.size().saturating_sub(self.manifest.window),
                horizon_unix_seconds: 0,
            })?;
        }
        Ok(())
    }
}

fn build_shards_config<'a>(
    config: &'a NodeConfig,
    manifest: &'a Manifest,
    shards: ShardMask,
) -> ShardsConfig<'a> {
    ShardsConfig {
        data_directory: &config.data_directory,
        root_key: config.root_public_key,
        manifest,
        host_share: HostShare::from_addresses(config.id, &[]),
        is_unverified: false,
        shards,
        settings: &config.storage,
    }
}
