//! An archive in an S3-compatible store.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind, Read};
use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::{Buf, Bytes};
use object_store::aws::AmazonS3Builder;
use object_store::buffered::BufWriter;
use object_store::path::Path as ObjectPath;
use object_store::{GetOptions, ObjectMeta, ObjectStore, ObjectStoreExt, PutMode, RetryConfig};
use tokio::runtime::Handle;
use tokio_util::io::SyncIoBridge;

use super::s3_options::merge_options;
use super::store::{Store, WriteMode};

/// A typical segment is uploaded in one part.
const UPLOAD_PART_BYTES: usize = 16 << 20;
/// Bounds the memory of a scan, and what it downloads after its cancellation.
const DOWNLOAD_PART_BYTES: u64 = 4 << 20;
/// A client may be waiting for a read, and the background tasks retry by themselves.
const RETRY_COUNT_MAX: usize = 2;
const RETRY_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Debug)]
pub(super) struct S3Store {
    client: Arc<dyn ObjectStore>,
    runtime: Handle,
    /// Set once the store has refused a conditional write of an existing object.
    conditional_write_refusal: OnceLock<()>,
}

impl S3Store {
    /// Returns the store and the prefix that `url` names.
    pub(super) fn open(
        url: &str,
        options: &BTreeMap<String, String>,
        runtime: Handle,
    ) -> io::Result<(Self, ObjectPath)> {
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
        let mut builder = AmazonS3Builder::new().with_retry(retry);
        for (key, value) in merge_options(options, std::env::vars_os())? {
            builder = builder.with_config(key, value);
        }
        let client = Arc::new(builder.with_bucket_name(bucket).build()?);
        let store = Self { client, runtime, conditional_write_refusal: OnceLock::new() };
        Ok((store, ObjectPath::parse(prefix).map_err(io::Error::other)?))
    }

    fn upload_parts(&self, path: &ObjectPath, mut source: impl Read) -> io::Result<()> {
        let writer = BufWriter::with_capacity(self.client.clone(), path.clone(), UPLOAD_PART_BYTES);
        let mut writer =
            SyncIoBridge::new_with_handle(writer.with_max_concurrency(1), self.runtime.clone());
        if let Err(error) = io::copy(&mut source, &mut writer) {
            // A failed abort only leaves unused parts behind; `error` is the cause to report.
            let _ = self.runtime.block_on(writer.into_inner().abort());
            return Err(error);
        }
        writer.shutdown()
    }
}

impl Store for S3Store {
    fn open_object(&self, path: &ObjectPath) -> io::Result<Box<dyn Read>> {
        let metadata = self.runtime.block_on(self.client.head(path))?;
        Ok(Box::new(ObjectReader { store: self.clone(), metadata, offset: 0, part: Bytes::new() }))
    }

    fn read_range(&self, path: &ObjectPath, range: Range<u64>) -> io::Result<Bytes> {
        Ok(self.runtime.block_on(self.client.get_range(path, range))?)
    }

    /// `object_store` has no conditional multipart upload. For a large object, `WriteMode::Create`
    /// therefore excludes no concurrent writer, and callers agree on the contents beforehand.
    fn write_object(
        &self,
        path: &ObjectPath,
        source: &mut dyn Read,
        mode: WriteMode,
    ) -> io::Result<()> {
        let put_mode = match mode {
            WriteMode::Overwrite => PutMode::Overwrite,
            WriteMode::Create => match self.open_object(path) {
                Ok(_) => return Err(ErrorKind::AlreadyExists.into()),
                Err(error) if error.kind() == ErrorKind::NotFound => PutMode::Create,
                Err(error) => return Err(error),
            },
        };
        let mut part = Vec::new();
        if source.take(UPLOAD_PART_BYTES as u64).read_to_end(&mut part)? == UPLOAD_PART_BYTES {
            return self.upload_parts(path, Read::chain(&part[..], source));
        }
        match self.runtime.block_on(self.client.put_opts(path, part.into(), put_mode.into())) {
            Err(object_store::Error::AlreadyExists { .. }) => Err(ErrorKind::AlreadyExists.into()),
            result => Ok(result.map(drop)?),
        }
    }

    fn probe_conditional_writes(&self, path: &ObjectPath) -> io::Result<bool> {
        // The first write creates the object, unless an earlier probe did.
        for _ in 0..2 {
            if self.conditional_write_refusal.get().is_some() {
                break;
            }
            let write = self.client.put_opts(path, "probe".into(), PutMode::Create.into());
            match self.runtime.block_on(write) {
                Err(object_store::Error::AlreadyExists { .. }) => {
                    self.conditional_write_refusal.get_or_init(|| ());
                }
                Err(object_store::Error::NotImplemented { .. }) => break,
                result => drop(result?),
            }
        }
        Ok(self.conditional_write_refusal.get().is_some())
    }

    fn list_object_names(&self, prefix: &ObjectPath) -> io::Result<Vec<String>> {
        let listing = self.runtime.block_on(self.client.list_with_delimiter(Some(prefix)))?;
        let names = listing.objects.iter().filter_map(|object| object.location.filename());
        Ok(names.map(str::to_owned).collect())
    }
}

/// Downloads the version of an object that `metadata` describes, one part at a time.
struct ObjectReader {
    store: S3Store,
    metadata: ObjectMeta,
    /// The offset of the first byte after `part`.
    offset: u64,
    part: Bytes,
}

impl Read for ObjectReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let Self { store, metadata, offset, part } = self;
        if part.is_empty() && *offset < metadata.size {
            let options = GetOptions::new()
                .with_range(Some(*offset..metadata.size.min(*offset + DOWNLOAD_PART_BYTES)))
                .with_if_match(metadata.e_tag.clone());
            *part = store.runtime.block_on(async {
                store.client.get_opts(&metadata.location, options).await?.bytes().await
            })?;
            *offset += part.len() as u64;
        }
        part.reader().read(buffer)
    }
}
