//! The error type of the WAL, the runtime mark, log segments and the archive.

use std::io;
use std::path::{Path, PathBuf};

/// A failed storage operation.
#[derive(Debug, thiserror::Error)]
pub enum StorageError {
    /// A system call failed. After a failed write or fsync the node must stop, because the kernel
    /// may have dropped the data while reads still return it.
    #[error("I/O error on {path:?}: {error}")]
    Io {
        /// The file or directory.
        path: PathBuf,
        /// The operating system's error.
        error: io::Error,
    },
    /// Stored data is missing, truncated or altered, and must be recovered from peers.
    #[error("{path:?} is corrupt: {reason}")]
    Corrupt {
        /// The file or directory.
        path: PathBuf,
        /// The check that failed.
        reason: String,
    },
    /// An intact file has a format that this program cannot read. It must not be discarded.
    #[error("{path:?} has format version {version}, but this program reads version {supported}")]
    UnsupportedVersion {
        /// The file.
        path: PathBuf,
        /// The version in the file's header.
        version: u32,
        /// The version that this program reads.
        supported: u32,
    },
    /// The runtime mark contradicts the disk, and this process can neither trust nor update it.
    #[error(
        "the runtime mark {path:?} shows that data_directory is old, but its directory is not \
         private to this user; start the node as the directory's owner, and remove write access for \
         others"
    )]
    UntrustedMark {
        /// The mark.
        path: PathBuf,
    },
    /// The archive's location holds no identity, so it is not known to be the node's archive.
    #[error("the archive has no identity at {path:?}; mount its volume, or correct its location")]
    MissingArchiveIdentity {
        /// The identity object.
        path: PathBuf,
    },
    /// The archive's location holds another archive than the one that the node has used.
    #[error("the archive's identity {path:?} differs from the node's copy {local_path:?}")]
    WrongArchiveIdentity {
        /// The identity object.
        path: PathBuf,
        /// The node's copy.
        local_path: PathBuf,
    },
    /// The archive lacks a segment that the node archived, so it may be an outdated copy.
    #[error(
        "the archive lacks {path:?}, which this node archived, so it may be an outdated copy; mount \
         the current volume or copy the newer objects, or if they are lost, stop the node and \
         delete {local_path:?}"
    )]
    OutdatedArchive {
        /// The missing leaves.
        path: PathBuf,
        /// The node's watermarks.
        local_path: PathBuf,
    },
    /// The archive's store lets concurrent uploads replace each other's objects.
    #[error(
        "the store of the archive {path:?} does not enforce If-None-Match, so an upload could \
         overwrite a segment; use a store that supports conditional writes"
    )]
    UnconditionalArchive {
        /// The archive's location.
        path: PathBuf,
    },
    /// An archived segment may be the only copy of another history, so it is not overwritten.
    #[error(
        "{path:?} may belong to another history of the log; to archive this node's segment, move it \
         and {index_path:?} elsewhere"
    )]
    ArchiveConflict {
        /// The archived leaves.
        path: PathBuf,
        /// Their index.
        index_path: PathBuf,
    },
}

impl StorageError {
    pub(crate) fn corrupt(path: &Path, reason: impl Into<String>) -> Self {
        Self::Corrupt { path: path.to_owned(), reason: reason.into() }
    }
}

/// Turns [`StorageError::Corrupt`] into `None`. Any other error says nothing about the data.
pub(crate) fn ignore_corruption<T>(
    result: Result<T, StorageError>,
) -> Result<Option<T>, StorageError> {
    match result {
        Err(StorageError::Corrupt { .. }) => Ok(None),
        result => result.map(Some),
    }
}

/// Attaches a path to an I/O error.
pub(crate) trait WithPath<T> {
    fn with_path(self, path: &Path) -> Result<T, StorageError>;

    /// For a read of data that must exist: a missing or short file is corruption.
    fn with_required_path(self, path: &Path) -> Result<T, StorageError>;
}

impl<T> WithPath<T> for io::Result<T> {
    fn with_path(self, path: &Path) -> Result<T, StorageError> {
        self.map_err(|error| StorageError::Io { path: path.to_owned(), error })
    }

    fn with_required_path(self, path: &Path) -> Result<T, StorageError> {
        match self.as_ref().map_err(io::Error::kind) {
            Err(io::ErrorKind::NotFound) => Err(StorageError::corrupt(path, "it does not exist")),
            Err(io::ErrorKind::UnexpectedEof) => {
                Err(StorageError::corrupt(path, "it is truncated"))
            }
            _ => self.with_path(path),
        }
    }
}
