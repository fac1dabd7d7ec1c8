//! A blocking interface to the object store that holds old log segments.

use std::collections::BTreeMap;
use std::io::{self, BufRead, Read};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use object_store::aws::AmazonS3Builder;
use object_store::buffered::{BufReader, BufWriter};
use object_store::local::LocalFileSystem;
use object_store::path::Path as ObjectPath;
use object_store::{ObjectStore, ObjectStoreExt, RetryConfig};
use tokio::runtime::Handle;
use tokio_util::io::SyncIoBridge;

use crate::StorageError;
use crate::error::WithPath;

/// The size of one ranged read or uploaded part. A typical segment needs only one.
const PART_BYTES: usize = 16 << 20;
/// A client may be waiting for a read, and the background tasks retry by themselves.
const RETRY_COUNT_MAX: usize = 2;
const RETRY_TIMEOUT: Duration = Duration::from_secs(10);

/// A prefix in an object store. Its operations block, so they must not run in an async task.
#[derive(Clone, Debug)]
pub struct Archive {
    store: Arc<dyn ObjectStore>,
    prefix: ObjectPath,
    /// The directory or URL of `prefix`, for error messages.
    location: PathBuf,
    runtime: Handle,
}

impl Archive {
    /// Opens an archive in a local directory, which is created if necessary.
    /// `runtime` must be multi-threaded.
    pub fn open_directory(directory: &Path, runtime: Handle) -> Result<Self, StorageError> {
        std::fs::create_dir_all(directory).with_path(directory)?;
        crate::file::sync_parent_directory(directory)?;
        let store = LocalFileSystem::new_with_prefix(directory)
            .map_err(io::Error::from)
            .with_path(directory)?;
        let store = Arc::new(store.with_fsync(true));
        Ok(Self { store, prefix: ObjectPath::default(), location: directory.to_owned(), runtime })
    }

    /// Opens an archive at `s3://BUCKET/PREFIX` without contacting it. `options` are
    /// `object_store`'s S3 settings, such as `endpoint`; they override the `AWS_*` environment
    /// variables. `runtime` must be multi-threaded.
    pub fn open_s3(
        url: &str,
        options: &BTreeMap<String, String>,
        runtime: Handle,
    ) -> Result<Self, StorageError> {
        let location = PathBuf::from(url);
        let (store, prefix) = build_s3_store(url, options).with_path(&location)?;
        Ok(Self { store, prefix, location, runtime })
    }

    /// Returns the archive under the additional path component `name`.
    pub fn join(&self, name: &str) -> Self {
        Self {
            prefix: self.get_object_path(name),
            location: self.get_location(name),
            ..self.clone()
        }
    }

    /// Returns the archive of one shard. Clusters that share a bucket have separate prefixes.
    pub fn join_shard(&self, cluster_id: &[u8; 32], shard: u8) -> Self {
        self.join(&hex::encode(cluster_id)).join(&format!("{shard:02}"))
    }

    /// Returns the archive's directory or URL.
    pub fn location(&self) -> &Path {
        &self.location
    }

    pub(crate) fn get_location(&self, name: &str) -> PathBuf {
        self.location.join(name)
    }

    /// Creates or replaces the object `name`, atomically and durably.
    pub(crate) fn write_object(
        &self,
        name: &str,
        source: &mut impl Read,
    ) -> Result<(), StorageError> {
        let writer =
            BufWriter::with_capacity(self.store.clone(), self.get_object_path(name), PART_BYTES);
        let mut writer =
            SyncIoBridge::new_with_handle(writer.with_max_concurrency(1), self.runtime.clone());
        if let Err(error) = io::copy(source, &mut writer) {
            // A failed abort only leaves unused parts behind; `error` is the cause to report.
            let _ = self.runtime.block_on(writer.into_inner().abort());
            return Err(error).with_path(&self.get_location(name));
        }
        writer.shutdown().with_path(&self.get_location(name))
    }

    /// Opens the object `name`. A missing object is [`StorageError::Corrupt`].
    pub(crate) fn open_object(&self, name: &str) -> Result<impl BufRead + use<>, StorageError> {
        let metadata = self.runtime.block_on(self.store.head(&self.get_object_path(name)));
        let metadata =
            metadata.map_err(io::Error::from).with_required_path(&self.get_location(name))?;
        let reader = BufReader::with_capacity(self.store.clone(), &metadata, PART_BYTES);
        // The outer buffer saves entering the runtime for each small read.
        Ok(io::BufReader::new(SyncIoBridge::new_with_handle(reader, self.runtime.clone())))
    }

    pub(crate) fn list_object_names(&self) -> Result<Vec<String>, StorageError> {
        let listing = self.runtime.block_on(self.store.list_with_delimiter(Some(&self.prefix)));
        let objects = listing.map_err(io::Error::from).with_path(&self.location)?.objects;
        Ok(objects
            .iter()
            .filter_map(|object| object.location.filename().map(str::to_owned))
            .collect())
    }

    fn get_object_path(&self, name: &str) -> ObjectPath {
        self.prefix.clone().join(name)
    }
}

fn build_s3_store(
    url: &str,
    options: &BTreeMap<String, String>,
) -> io::Result<(Arc<dyn ObjectStore>, ObjectPath)> {
    let path = url.strip_prefix("s3://").unwrap_or_default();
    let (bucket, prefix) = path.split_once('/').unwrap_or((path, ""));
    if bucket.is_empty() {
        return Err(io::Error::other("the archive URL must have the form s3://BUCKET/PREFIX"));
    }
    let retry = RetryConfig {
        max_retries: RETRY_COUNT_MAX,
        retry_timeout: RETRY_TIMEOUT,
        ..RetryConfig::default()
    };
    let mut builder = AmazonS3Builder::from_env().with_bucket_name(bucket).with_retry(retry);
    for (key, value) in options {
        builder = builder.with_config(key.parse()?, value);
    }
    Ok((Arc::new(builder.build()?), ObjectPath::parse(prefix).map_err(io::Error::other)?))
}
