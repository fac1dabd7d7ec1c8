//! The operations that an archive needs from a directory or an object store.

use std::io::{self, Read};
use std::ops::Range;

use bytes::Bytes;
use object_store::path::Path as ObjectPath;

/// What a write does if its object exists.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum WriteMode {
    /// Fails with [`io::ErrorKind::AlreadyExists`].
    Create,
    Overwrite,
}

/// Every method blocks. A missing object is [`io::ErrorKind::NotFound`].
pub(super) trait Store: std::fmt::Debug + Send + Sync {
    /// The reader never mixes the bytes of two versions of the object.
    fn open_object(&self, path: &ObjectPath) -> io::Result<Box<dyn Read>>;

    /// The result is shorter than `range` if the object ends before `range.end`.
    fn read_range(&self, path: &ObjectPath, range: Range<u64>) -> io::Result<Bytes>;

    /// Writes an object atomically and durably.
    fn write_object(
        &self,
        path: &ObjectPath,
        source: &mut dyn Read,
        mode: WriteMode,
    ) -> io::Result<()>;

    /// Makes an existing object durable, whoever has written it.
    fn sync_object(&self, _path: &ObjectPath) -> io::Result<()> {
        Ok(())
    }

    /// Returns whether the store enforces [`WriteMode::Create`]. It may write an object at `path`.
    fn probe_conditional_writes(&self, path: &ObjectPath) -> io::Result<bool>;

    /// Writes `contents` if the object holds `expected`, or is missing if that is `None`, and returns
    /// whether it did. The condition also binds a write that the store applies after an error.
    fn swap_object(
        &self,
        path: &ObjectPath,
        expected: Option<&[u8]>,
        contents: &[u8],
    ) -> io::Result<bool>;

    /// Returns whether the store enforces the condition of [`Self::swap_object`]. It may write an
    /// object at `path`.
    fn probe_swaps(&self, path: &ObjectPath) -> io::Result<bool>;

    fn list_object_names(&self, prefix: &ObjectPath) -> io::Result<Vec<String>>;
}
