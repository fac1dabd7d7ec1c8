//! The operations that only a backup needs from its location.

use std::collections::BTreeMap;
use std::path::Path;

use object_store::RetryConfig;
use tokio::runtime::Handle;

use super::Archive;
use super::s3::S3Store;
use crate::StorageError;
use crate::error::WithPath;

const PROBE_OBJECT_NAME: &str = "conditional-write-probe";

impl Archive {
    /// Like [`Self::open_s3`] without options, for a command. Nothing repeats a command's request,
    /// so it has the default retries of `object_store`.
    pub fn open_s3_backup(url: &str, runtime: Handle) -> Result<Self, StorageError> {
        let (location, retry) = (Path::new(url), RetryConfig::default());
        let (store, prefix) =
            S3Store::open_with_retry(url, &BTreeMap::new(), retry, runtime.clone())
                .with_path(location)?;
        Ok(Self::new(Box::new(store), prefix, location, runtime))
    }

    /// Returns whether the store enforces the condition of [`Self::swap_object`].
    pub fn probe_swaps(&self) -> Result<bool, StorageError> {
        let path = self.get_object_path(PROBE_OBJECT_NAME);
        self.resources.store.probe_swaps(&path).with_path(&self.location)
    }

    /// Replaces the object `name` if it holds `expected`, or creates it if that is `None`. Returns
    /// whether it now holds `contents`.
    pub fn swap_object(
        &self,
        name: &str,
        expected: Option<&[u8]>,
        contents: &[u8],
    ) -> Result<bool, StorageError> {
        let result =
            self.resources.store.swap_object(&self.get_object_path(name), expected, contents);
        // The retry of an applied request is refused.
        Ok(result.with_path(&self.get_location(name))?
            || self.read_object(name, contents.len() as u64 + 1)?.as_deref() == Some(contents))
    }
}
