//! A bounded cache of open segment files, with reads that can refuse to block.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use parking_lot::RwLock;

use super::format::FileKind;
use crate::file::disable_access_time;
use crate::nonblocking;

/// The slots are direct-mapped by segment number. A miss costs an `open` and a `close`.
const HASHES_SLOT_COUNT: usize = 16;
const LEAVES_SLOT_COUNT: usize = 2;

type Slot = RwLock<Option<(u64, Arc<File>)>>;

/// Whether a read may wait for the disk or the archive.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum ReadMode {
    Blocking,
    CachedOnly,
}

impl ReadMode {
    pub(super) fn read_at(self, file: &File, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        match self {
            Self::Blocking => file.read_exact_at(buffer, offset),
            Self::CachedOnly => nonblocking::read_at(file, buffer, offset),
        }
    }
}

#[derive(Default)]
pub(super) struct FileCache {
    hashes: [Slot; HASHES_SLOT_COUNT],
    leaves: [Slot; LEAVES_SLOT_COUNT],
}

impl FileCache {
    pub(super) fn open_file(
        &self,
        directory: &Path,
        kind: FileKind,
        segment: u64,
        mode: ReadMode,
    ) -> io::Result<Arc<File>> {
        let slot = self.get_slot(kind, segment);
        if let Some((_, file)) = slot.read().as_ref().filter(|(number, _)| *number == segment) {
            return Ok(file.clone());
        }
        let path = kind.get_path(directory, segment);
        let file = Arc::new(match mode {
            ReadMode::Blocking => File::open(path)?,
            ReadMode::CachedOnly => nonblocking::open_file(&path)?,
        });
        disable_access_time(&file);
        // The kernel's read-ahead would turn some proofs into reads of 64 KiB or more.
        #[cfg(target_os = "linux")]
        if kind == FileKind::Hashes {
            rustix::fs::fadvise(&*file, 0, None, rustix::fs::Advice::Random)?;
        }
        // The binding closes the previous file after the lock is released.
        let _previous = slot.write().replace((segment, file.clone()));
        Ok(file)
    }

    /// Closes the files of `segment`, after they were replaced or removed.
    pub(super) fn evict_segment(&self, segment: u64) {
        for kind in FileKind::ALL {
            let _evicted =
                self.get_slot(kind, segment).write().take_if(|(number, _)| *number == segment);
        }
    }

    fn get_slot(&self, kind: FileKind, segment: u64) -> &Slot {
        match kind {
            FileKind::Hashes => &self.hashes[segment as usize % HASHES_SLOT_COUNT],
            FileKind::Leaves => &self.leaves[segment as usize % LEAVES_SLOT_COUNT],
        }
    }
}
