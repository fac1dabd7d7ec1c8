//! An archive in an S3-compatible store.

use std::collections::BTreeMap;
use std::error::Error;
use std::io::{self, ErrorKind, Read};
use std::ops::Range;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use bytes::{Buf, Bytes};
use object_store::aws::AmazonS3Builder;
use object_store::buffered::BufWriter;
use object_store::path::Path as ObjectPath;
use object_store::{
    GetOptions, ObjectMeta, ObjectStore, ObjectStoreExt, PutMode, RetryConfig, RetryError,
    UpdateVersion,
};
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
/// A client waits for a range, and must get a refusal in time to ask another node. Each MiB of the
/// range adds a second. A slow store gets twice its measured latency instead.
const RANGE_TIMEOUT_MIN: Duration = Duration::from_secs(3);
/// A concurrent write was in progress, so nothing is known about the object.
const STATUS_CONFLICT: u16 = 409;
const STATUS_RANGE_NOT_SATISFIABLE: u16 = 416;
const STATUS_NOT_IMPLEMENTED: u16 = 501;

#[derive(Clone, Debug)]
pub(super) struct S3Store {
    client: Arc<dyn ObjectStore>,
    runtime: Handle,
    /// Set once the store has refused a conditional write of an existing object.
    conditional_write_refusal: OnceLock<()>,
    /// The peak duration of successful range reads. Each faster one lowers it by up to an eighth.
    range_latency_ms: Arc<AtomicU64>,
}

impl S3Store {
    /// Returns the store and the prefix that `url` names.
    pub(super) fn open(
        url: &str,
        options: &BTreeMap<String, String>,
        runtime: Handle,
    ) -> io::Result<(Self, ObjectPath)> {
        let retry = RetryConfig {
            max_retries: RETRY_COUNT_MAX,
            retry_timeout: RETRY_TIMEOUT,
            ..RetryConfig::default()
        };
        Self::open_with_retry(url, options, retry, runtime)
    }

    pub(super) fn open_with_retry(
        url: &str,
        options: &BTreeMap<String, String>,
        retry: RetryConfig,
        runtime: Handle,
    ) -> io::Result<(Self, ObjectPath)> {
        let path = url.strip_prefix("s3://").unwrap_or_default();
        let (bucket, prefix) = path.split_once('/').unwrap_or((path, ""));
        if bucket.is_empty() {
            return Err(io::Error::other("the archive URL must have the form s3://BUCKET/PREFIX"));
        }
        let mut builder = AmazonS3Builder::new().with_retry(retry);
        for (key, value) in merge_options(options, std::env::vars_os())? {
            builder = builder.with_config(key, value);
        }
        let client = Arc::new(builder.with_bucket_name(bucket).build()?);
        let store = Self {
            client,
            runtime,
            conditional_write_refusal: OnceLock::new(),
            range_latency_ms: Arc::default(),
        };
        Ok((store, ObjectPath::parse(prefix).map_err(io::Error::other)?))
    }

    /// Updates `range_latency_ms` if the read succeeds.
    async fn fetch_range(self, path: ObjectPath, range: Range<u64>) -> object_store::Result<Bytes> {
        let start = Instant::now();
        let bytes = self.client.get_range(&path, range).await?;
        let decayed_ms = self.range_latency_ms.load(Relaxed) * 7 / 8;
        self.range_latency_ms.store(decayed_ms.max(start.elapsed().as_millis() as u64), Relaxed);
        Ok(bytes)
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

    /// Returns `false` if the store answered that the condition of `mode` does not hold. A store
    /// that does not implement the condition gives [`ErrorKind::Unsupported`].
    fn put_object(&self, path: &ObjectPath, contents: Vec<u8>, mode: PutMode) -> io::Result<bool> {
        use object_store::Error::{AlreadyExists, NotImplemented, Precondition};
        let result =
            self.runtime.block_on(self.client.put_opts(path, contents.into(), mode.into()));
        let Err(error) = result else { return Ok(true) };
        match (&error, find_status(&error)) {
            (_, Some(STATUS_CONFLICT)) => Err(io::Error::new(ErrorKind::ResourceBusy, error)),
            (AlreadyExists { .. } | Precondition { .. }, _) => Ok(false),
            (NotImplemented { .. }, _) | (_, Some(STATUS_NOT_IMPLEMENTED)) => {
                Err(io::Error::new(ErrorKind::Unsupported, error))
            }
            _ => Err(error.into()),
        }
    }

    /// Returns whether the store refuses a write because the condition of `mode` does not hold.
    fn probe_refusal(&self, path: &ObjectPath, mode: PutMode) -> io::Result<bool> {
        match self.put_object(path, b"probe".into(), mode) {
            Err(error) if error.kind() == ErrorKind::Unsupported => Ok(false),
            result => result.map(|is_written| !is_written),
        }
    }
}

/// Returns the HTTP status of the response that caused `error`.
fn find_status(error: &object_store::Error) -> Option<u16> {
    let mut causes = std::iter::successors(error.source(), |&cause| cause.source());
    Some(causes.find_map(|cause| cause.downcast_ref::<RetryError>())?.status()?.as_u16())
}

impl Store for S3Store {
    fn open_object(&self, path: &ObjectPath) -> io::Result<Box<dyn Read>> {
        let metadata = self.runtime.block_on(self.client.head(path))?;
        Ok(Box::new(ObjectReader { store: self.clone(), metadata, offset: 0, part: Bytes::new() }))
    }

    fn read_range(&self, path: &ObjectPath, range: Range<u64>) -> io::Result<Bytes> {
        let latency = Duration::from_millis(self.range_latency_ms.load(Relaxed));
        let timeout_min = RANGE_TIMEOUT_MIN + Duration::from_secs((range.end - range.start) >> 20);
        let timeout = timeout_min.max(2 * latency);
        // A task outlives `timeout`, because only its result tells a slow store from a silent one.
        let fetch = || self.runtime.spawn(self.clone().fetch_range(path.clone(), range.clone()));
        // The store may be fast again, so a longer timeout must not be spent on one lost request.
        let second_fetch = async {
            tokio::time::sleep(timeout_min).await;
            fetch().await
        };
        let first_result = async {
            tokio::select! {
                result = fetch() => result,
                result = second_fetch, if timeout > timeout_min => result,
            }
        };
        let result =
            self.runtime.block_on(async { tokio::time::timeout(timeout, first_result).await });
        match result.inspect_err(
            |_| tracing::warn!(%path, ?timeout, "a range read of the archive timed out"),
        )?? {
            Err(error) if find_status(&error) == Some(STATUS_RANGE_NOT_SATISFIABLE) => {
                Ok(Bytes::new())
            }
            result => Ok(result?),
        }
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
        self.put_object(path, part, put_mode)?.then_some(()).ok_or(ErrorKind::AlreadyExists.into())
    }

    fn probe_conditional_writes(&self, path: &ObjectPath) -> io::Result<bool> {
        if self.conditional_write_refusal.get().is_some() {
            return Ok(true);
        }
        // The first write creates the object, unless an earlier probe did.
        let probe_twice = |path: &ObjectPath| -> io::Result<bool> {
            Ok(self.probe_refusal(path, PutMode::Create)?
                || self.probe_refusal(path, PutMode::Create)?)
        };
        let is_enforced = match probe_twice(path) {
            // Another node is probing the same object.
            Err(error) if error.kind() == ErrorKind::ResourceBusy => {
                let own_path = format!("{path}-{}", rand::random::<u16>());
                probe_twice(&ObjectPath::parse(own_path).map_err(io::Error::other)?)
            }
            result => result,
        }?;
        if is_enforced {
            self.conditional_write_refusal.get_or_init(|| ());
        }
        Ok(is_enforced)
    }

    fn swap_object(
        &self,
        path: &ObjectPath,
        expected: Option<&[u8]>,
        contents: &[u8],
    ) -> io::Result<bool> {
        let Some(expected) = expected else {
            return self.put_object(path, contents.into(), PutMode::Create);
        };
        let response = match self.runtime.block_on(self.client.get(path)) {
            Err(object_store::Error::NotFound { .. }) => return Ok(false),
            result => result?,
        };
        let version = UpdateVersion { e_tag: response.meta.e_tag.clone(), version: None };
        Ok(self.runtime.block_on(response.bytes())? == expected
            && self.put_object(path, contents.into(), PutMode::Update(version))?)
    }

    fn probe_swaps(&self, path: &ObjectPath) -> io::Result<bool> {
        let version = UpdateVersion { e_tag: Some(format!("\"{:032}\"", 0)), version: None };
        Ok(self.probe_conditional_writes(path)?
            && self.probe_refusal(path, PutMode::Update(version))?)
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

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Write};
    use std::net::TcpListener;

    use super::*;

    fn read_test_range(listener: &TcpListener) -> io::Result<Bytes> {
        create_range_reader(listener)()
    }

    fn open_test_store(listener: &TcpListener) -> (S3Store, ObjectPath, tokio::runtime::Runtime) {
        let endpoint = format!("http://{}", listener.local_addr().unwrap());
        let options = [
            ("endpoint", &*endpoint),
            ("allow_http", "true"),
            ("access_key_id", "a"),
            ("secret_access_key", "b"),
        ];
        let options = options.map(|(key, value)| (key.to_owned(), value.to_owned())).into();
        let runtime = tokio::runtime::Runtime::new().unwrap();
        let (store, path) =
            S3Store::open("s3://bucket/object", &options, runtime.handle().clone()).unwrap();
        (store, path, runtime)
    }

    fn create_range_reader(listener: &TcpListener) -> impl Fn() -> io::Result<Bytes> + use<> {
        let (store, path, runtime) = open_test_store(listener);
        move || {
            let _guard = runtime.enter();
            store.read_range(&path, 8..16)
        }
    }

    fn answer_range_request(mut stream: std::net::TcpStream, delay: Duration) {
        BufReader::new(&stream).lines().map(Result::unwrap).find(String::is_empty);
        std::thread::sleep(delay);
        let response = "HTTP/1.1 206 Partial Content\r\nconnection: close\r\n\
            content-length: 8\r\ncontent-range: bytes 8-15/16\r\n\r\ncontents";
        _ = stream.write_all(response.as_bytes());
    }

    #[test]
    fn range_from_a_slow_store_succeeds_on_a_retry() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let read_range = create_range_reader(&listener);
        std::thread::spawn(move || {
            for stream in listener.incoming().map(Result::unwrap) {
                let delay = RANGE_TIMEOUT_MIN + Duration::from_secs(1);
                std::thread::spawn(move || answer_range_request(stream, delay));
            }
        });
        assert_eq!((0..5).find_map(|_| read_range().ok()).unwrap(), "contents");
    }

    #[test]
    fn unanswered_request_after_a_slow_one_is_repeated() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let (store, path, _runtime) = open_test_store(&listener);
        store.range_latency_ms.store(10_000, Relaxed);
        std::thread::spawn(move || {
            let _unanswered = listener.accept().unwrap();
            answer_range_request(listener.accept().unwrap().0, Duration::ZERO);
            std::thread::park();
        });
        assert_eq!(store.read_range(&path, 8..16).unwrap(), "contents");
    }

    #[test]
    fn range_past_the_end_is_empty() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let server = listener.try_clone().unwrap();
        std::thread::spawn(move || {
            let (mut stream, _) = server.accept().unwrap();
            BufReader::new(&stream).lines().map(Result::unwrap).find(String::is_empty);
            stream.write_all(b"HTTP/1.1 416 Invalid Range\r\ncontent-length: 0\r\n\r\n").unwrap();
        });
        assert_eq!(read_test_range(&listener).unwrap(), Bytes::new());
    }

    #[test]
    fn range_from_a_silent_store_ends_at_its_own_timeout() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        assert_eq!(read_test_range(&listener).unwrap_err().kind(), ErrorKind::TimedOut);
    }
}
