//! A blocking interface to the directory or object store that holds old log segments.

mod backup;
mod cache;
mod directory;
mod identity;
mod s3;
mod s3_options;
mod store;
mod watermarks;

use std::collections::BTreeMap;
use std::io::{self, BufRead, BufReader, ErrorKind, Read};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use freshledger_merkle::Hash;
use object_store::path::Path as ObjectPath;
use parking_lot::{Mutex, MutexGuard};
use sha2::{Digest, Sha256};
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, SemaphorePermit};

use self::cache::{VerifiedCache, create_cache};
use self::directory::DirectoryStore;
pub use self::identity::ArchiveIdentity;
use self::s3::S3Store;
use self::store::{Store, WriteMode};
use self::watermarks::Watermark;
use crate::StorageError;
use crate::error::WithPath;

/// Holds the previous contents of each replaced object.
const DAMAGED_PREFIX: &str = "damaged";
const READ_BUFFER_BYTES: usize = 256 << 10;
/// Exceeds the length of an identity and of a segment's index.
const SMALL_OBJECT_BYTES_MAX: u64 = 1 << 20;
/// A quarter of a node's disk reader threads, so that a stalled archive cannot occupy them all.
const READ_COUNT_MAX: usize = 16;
const READ_PERMIT_TIMEOUT: Duration = Duration::from_secs(1);

/// A prefix in an object store. Its operations block, so they must not run in an async task.
#[derive(Clone, Debug)]
pub struct Archive {
    resources: Arc<Resources>,
    prefix: ObjectPath,
    /// The directory or URL of `prefix`, for error messages.
    location: PathBuf,
    /// `None` for a user that is not a node, such as an auditor.
    identity: Option<Arc<ArchiveIdentity>>,
    /// The shard whose part this is.
    shard: Option<u8>,
}

/// What all prefixes of one archive share.
#[derive(Debug)]
struct Resources {
    store: Box<dyn Store>,
    runtime: Handle,
    cache: VerifiedCache,
    read_permits: Semaphore,
    removal_lock: Mutex<()>,
    error_count: AtomicU64,
}

impl Archive {
    /// Opens an archive in a directory without accessing it. `runtime` must be multi-threaded.
    pub fn open_directory(directory: &Path, runtime: Handle) -> Result<Self, StorageError> {
        let root = std::path::absolute(directory).with_path(directory)?;
        Ok(Self::new(Box::new(DirectoryStore { root }), ObjectPath::default(), directory, runtime))
    }

    /// Opens an archive at `s3://BUCKET/PREFIX` without contacting it. `options` are
    /// `object_store`'s S3 settings, such as `endpoint`; they override the `AWS_*` environment
    /// variables. `runtime` must be multi-threaded.
    pub fn open_s3(
        url: &str,
        options: &BTreeMap<String, String>,
        runtime: Handle,
    ) -> Result<Self, StorageError> {
        let location = Path::new(url);
        let (store, prefix) = S3Store::open(url, options, runtime.clone()).with_path(location)?;
        Ok(Self::new(Box::new(store), prefix, location, runtime))
    }

    fn new(store: Box<dyn Store>, prefix: ObjectPath, location: &Path, runtime: Handle) -> Self {
        let resources = Arc::new(Resources {
            store,
            runtime,
            cache: create_cache(),
            read_permits: Semaphore::new(READ_COUNT_MAX),
            removal_lock: Mutex::default(),
            error_count: AtomicU64::new(0),
        });
        Self { resources, prefix, location: location.to_owned(), identity: None, shard: None }
    }

    /// Returns the archive under the additional path component `name`.
    pub fn join(&self, name: &str) -> Self {
        Self {
            prefix: self.get_object_path(name),
            location: self.get_location(name),
            ..self.clone()
        }
    }

    /// Returns the archive of one cluster. Clusters that share a location have separate prefixes.
    pub fn join_cluster(&self, cluster_id: &[u8; 32]) -> Self {
        self.join(&hex::encode(cluster_id))
    }

    /// Returns one shard's part of a cluster's archive.
    pub fn join_shard(&self, shard: u8) -> Self {
        Self { shard: Some(shard), ..self.join(&format!("{shard:02}")) }
    }

    /// Returns the archive's directory or URL.
    pub fn location(&self) -> &Path {
        &self.location
    }

    /// Counts a failed check, upload, listing or read.
    pub fn record_error(&self) {
        self.resources.error_count.fetch_add(1, Relaxed);
    }

    /// Returns the number of errors under all prefixes.
    pub fn get_error_count(&self) -> u64 {
        self.resources.error_count.load(Relaxed)
    }

    pub(crate) fn get_location(&self, name: &str) -> PathBuf {
        self.location.join(name)
    }

    pub(crate) fn get_cache(&self) -> &VerifiedCache {
        &self.resources.cache
    }

    pub(crate) fn check_identity(&self) -> Result<(), StorageError> {
        self.identity.as_ref().map_or(Ok(()), |identity| identity.check_archive())
    }

    /// Fails unless this is the node's archive, and not an outdated copy of it.
    pub(crate) fn check_current(&self) -> Result<(), StorageError> {
        self.check_identity()?;
        self.identity.as_ref().map_or(Ok(()), |identity| identity.check_watermarks(self.shard))
    }

    /// Orders the removals of local files across shards, so that the check before each one covers
    /// the watermark that the previous one raised.
    pub fn lock_removals(&self) -> MutexGuard<'_, ()> {
        self.resources.removal_lock.lock()
    }

    /// Returns the newest segment of this shard for which the node relies on the archive.
    pub(crate) fn get_watermark(&self) -> Option<Watermark> {
        self.identity.as_ref()?.watermarks.find_watermark(self.shard?)
    }

    /// Records that the node relies on the archive for `segment` of this shard.
    pub(crate) fn raise_watermark(
        &self,
        segment: u64,
        contiguous_count: Option<u64>,
    ) -> Result<(), StorageError> {
        let target = self.identity.as_ref().zip(self.shard);
        target.map_or(Ok(()), |(identity, shard)| {
            identity.watermarks.raise_segment(shard, segment, contiguous_count)
        })
    }

    /// Admits a read for a client or a peer, or returns `None` if too many stay in progress.
    pub(crate) fn acquire_read_permit(&self) -> Option<SemaphorePermit<'_>> {
        let Resources { runtime, read_permits, .. } = &*self.resources;
        runtime.block_on(async {
            tokio::time::timeout(READ_PERMIT_TIMEOUT, read_permits.acquire()).await.ok()?.ok()
        })
    }

    /// Creates the object `name`, atomically and durably. An existing object stays as it is.
    pub(crate) fn create_object(
        &self,
        name: &str,
        mut source: impl Read,
    ) -> Result<(), StorageError> {
        self.write_object(name, &mut source, WriteMode::Create)
    }

    /// Creates or replaces the object `name`, atomically and durably. No segment may use it.
    pub fn replace_object(&self, name: &str, mut contents: &[u8]) -> Result<(), StorageError> {
        self.write_object(name, &mut contents, WriteMode::Overwrite)
    }

    /// Replaces the damaged object `name`, after it has copied it to `damaged/NAME.SHA256`.
    pub(crate) fn repair_object(
        &self,
        name: &str,
        mut source: impl Read,
    ) -> Result<(), StorageError> {
        let (copies, digest) = (self.join(DAMAGED_PREFIX), self.hash_object(name)?);
        let copy_name = format!("{name}.{}", hex::encode(digest));
        let copy_path = copies.get_location(&copy_name);
        copies.create_object(&copy_name, self.open_object(name)?)?;
        if copies.hash_object(&copy_name)? != digest {
            return Err(StorageError::corrupt(&copy_path, "its SHA-256 differs from its name"));
        }
        tracing::warn!(?copy_path, "replacing a damaged archived object, of which a copy remains");
        self.write_object(name, &mut source, WriteMode::Overwrite)
    }

    fn write_object(
        &self,
        name: &str,
        source: &mut dyn Read,
        mode: WriteMode,
    ) -> Result<(), StorageError> {
        self.check_identity()?;
        self.identity.as_deref().map_or(Ok(()), ArchiveIdentity::check_conditional_writes)?;
        match self.resources.store.write_object(&self.get_object_path(name), source, mode) {
            Err(error) if mode == WriteMode::Create && error.kind() == ErrorKind::AlreadyExists => {
            }
            result => result.with_path(&self.get_location(name))?,
        }
        self.check_identity()
    }

    /// Opens the object `name`. A missing object is [`StorageError::Corrupt`].
    pub(crate) fn open_object(&self, name: &str) -> Result<impl BufRead + use<>, StorageError> {
        let result = self.resources.store.open_object(&self.get_object_path(name));
        Ok(BufReader::with_capacity(READ_BUFFER_BYTES, self.require_object(name, result)?))
    }

    /// Opens the object `name`, or returns `None` if it is missing.
    pub(crate) fn find_object(
        &self,
        name: &str,
    ) -> Result<Option<impl BufRead + use<>>, StorageError> {
        match self.open_object(name) {
            Err(StorageError::Corrupt { .. }) => Ok(None),
            result => result.map(Some),
        }
    }

    /// Makes `name` durable, which a copy by an operator is not. Returns false if it is missing.
    pub(crate) fn sync_object(&self, name: &str) -> Result<bool, StorageError> {
        match self.resources.store.sync_object(&self.get_object_path(name)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(false),
            result => result.map(|()| true).with_path(&self.get_location(name)),
        }
    }

    /// Returns the first [`SMALL_OBJECT_BYTES_MAX`] bytes of `name`, or `None` if it is missing.
    pub(crate) fn read_small_object(&self, name: &str) -> Result<Option<Vec<u8>>, StorageError> {
        self.read_object(name, SMALL_OBJECT_BYTES_MAX)
    }

    /// Returns the first `bytes_max` bytes of `name`, or `None` if it is missing.
    pub fn read_object(&self, name: &str, bytes_max: u64) -> Result<Option<Vec<u8>>, StorageError> {
        let Some(object) = self.find_object(name)? else { return Ok(None) };
        let mut bytes = Vec::new();
        let result = object.take(bytes_max).read_to_end(&mut bytes);
        result.map(|_| Some(bytes)).with_path(&self.get_location(name))
    }

    pub(crate) fn read_range(&self, name: &str, range: Range<u64>) -> Result<Bytes, StorageError> {
        self.require_object(
            name,
            self.resources.store.read_range(&self.get_object_path(name), range),
        )
    }

    pub(crate) fn list_object_names(&self) -> Result<Vec<String>, StorageError> {
        self.check_identity()?;
        let names =
            self.resources.store.list_object_names(&self.prefix).with_path(&self.location)?;
        self.check_identity().map(|()| names)
    }

    /// An object counts as lost only if the archive that lacks it has the expected identity.
    fn require_object<T>(&self, name: &str, result: io::Result<T>) -> Result<T, StorageError> {
        if result.as_ref().is_err_and(|error| error.kind() == ErrorKind::NotFound) {
            self.check_identity()?;
        }
        result.with_required_path(&self.get_location(name))
    }

    fn hash_object(&self, name: &str) -> Result<Hash, StorageError> {
        let (mut object, mut hasher) = (self.open_object(name)?, Sha256::new());
        while let bytes @ [_, ..] = object.fill_buf().with_path(&self.get_location(name))? {
            let byte_count = bytes.len();
            hasher.update(bytes);
            object.consume(byte_count);
        }
        Ok(hasher.finalize().into())
    }

    fn get_object_path(&self, name: &str) -> ObjectPath {
        self.prefix.clone().join(name)
    }
}
