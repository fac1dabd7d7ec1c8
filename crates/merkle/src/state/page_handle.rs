//! The in-memory handle of a page, and the interface to the storage behind it.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64};
use std::sync::{Arc, OnceLock};

use parking_lot::RwLock;

use super::cache_line::prefetch_line;
use super::editor::build_page;
use super::page::{ResidentPage, decode_blocks, decode_records};
use super::{Key, PAGE_BYTES, PageFormat, Prefix};
use crate::Hash;

/// Whether an operation may block on a disk read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PageAccess {
    /// Fail with [`PageError::NotCached`] instead of waiting for a device.
    CachedOnly,
    /// Read every page that is not resident.
    Load,
}

/// Why a page is unavailable.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PageError {
    /// The page is not resident. Retry with [`PageAccess::Load`] on a thread that may block.
    #[error("state page is not cached")]
    NotCached,
    /// The stored page is truncated, or does not have the hash that the tree holds for it.
    #[error("state page in slot {slot} does not match its hash")]
    Corrupt {
        /// The page's location in its source.
        slot: u32,
    },
    /// The source could not read the page.
    #[error("cannot read state page in slot {slot}: {message}")]
    Io {
        /// The page's location in its source.
        slot: u32,
        /// The operating system's error message.
        message: String,
    },
}

/// Where a [`PageSource`] holds a page.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PageLocation {
    /// The slot, of [`PAGE_BYTES`], in which the page starts. Several pages may share it.
    pub slot: u32,
    /// The start in the slot of the page, or of the earlier version that `patch` changes.
    pub offset: u16,
    /// The length of those bytes. They may continue in the next slot.
    pub length: u16,
    /// The page's difference from those bytes, or nothing. Only the source interprets it.
    pub patch: Box<[u8]>,
}

/// Storage for encoded pages in numbered slots, with a cache that decides which stay resident.
pub trait PageSource: Send + Sync {
    /// Reads the page at `location`, padded with zeros. The caller verifies it.
    fn read_page(
        &self,
        location: &PageLocation,
        buffer: &mut [u8; PAGE_BYTES],
    ) -> std::io::Result<()>;

    /// Reads the page at `location` if that needs no wait for a device, and returns whether it did.
    fn try_read_page(&self, _location: &PageLocation, _buffer: &mut [u8; PAGE_BYTES]) -> bool {
        false
    }

    /// Starts the device read of `location` without waiting for it, so that several reads overlap.
    fn read_ahead(&self, location: &PageLocation);

    /// Reports that `page` holds `resident_bytes` of memory until [`PageHandle::evict`].
    fn admit_page(&self, page: &Arc<PageHandle>, resident_bytes: usize);

    /// Reports that `page` could not be read or failed verification.
    fn report_damage(&self, page: &Arc<PageHandle>);

    /// Reports an access to a stored page that was resident.
    fn record_hit(&self);

    /// Reports that no version holds one page of `slot` any more. `resident_bytes` is the memory freed with
    /// the page, 0 if it was not resident.
    fn release_slot(&self, slot: u32, resident_bytes: usize);
}

/// A live gauge of the memory in unstored pages of a tree's newest version.
#[derive(Debug, Default)]
pub struct DirtyBytes(AtomicU64);

impl DirtyBytes {
    /// Returns the current value.
    pub fn get(&self) -> u64 {
        self.0.load(Relaxed)
    }
}

/// What a tree knows about a page without loading it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PageSummary {
    /// The common prefix of the page's keys. The page holds every record with this prefix.
    pub prefix: Prefix,
    /// The hash of the page's subtree.
    pub hash: Hash,
    /// The number of records.
    pub record_count: u16,
    /// The encoded size without padding.
    pub encoded_bytes: u16,
    /// How the page is stored.
    pub format: PageFormat,
}

struct StoredCopy {
    source: Arc<dyn PageSource>,
    /// Locked during each read, so that a relocation cannot free the slot meanwhile.
    location: RwLock<PageLocation>,
}

/// An immutable page, shared by all versions that contain it. It is *dirty*, and always resident,
/// until [`PageHandle::mark_stored`]. Dropping the handle releases its slot.
// The fields that every access reads come first, to share a cache line.
#[repr(C)]
pub struct PageHandle {
    pub(super) resident: RwLock<Option<ResidentPage>>,
    is_referenced: AtomicBool,
    /// See [`QueuedRead`](super::QueuedRead).
    pub(super) is_read_queued: AtomicBool,
    /// This page's current contribution to `dirty_bytes`.
    counted_dirty_bytes: AtomicU32,
    stored: OnceLock<StoredCopy>,
    dirty_bytes: Option<Arc<DirtyBytes>>,
    summary: PageSummary,
}

// With its reference counts, a handle fills a size class of the allocator. The next one has 256 bytes.
const _: () = assert!(size_of::<PageHandle>() + 2 * size_of::<usize>() <= 224);

impl PageHandle {
    pub(super) fn new_dirty(
        page: ResidentPage,
        summary: PageSummary,
        dirty_bytes: &Arc<DirtyBytes>,
    ) -> Self {
        dirty_bytes.0.fetch_add(page.resident_bytes() as u64, Relaxed);
        Self {
            counted_dirty_bytes: AtomicU32::new(page.resident_bytes() as u32),
            resident: RwLock::new(Some(page)),
            is_referenced: AtomicBool::new(false),
            is_read_queued: AtomicBool::new(false),
            stored: OnceLock::new(),
            dirty_bytes: Some(dirty_bytes.clone()),
            summary,
        }
    }

    /// Creates the handle of a page that `source` holds at `location`, without reading it.
    pub fn new_stored(
        summary: PageSummary,
        source: Arc<dyn PageSource>,
        location: PageLocation,
    ) -> Self {
        Self {
            counted_dirty_bytes: AtomicU32::new(0),
            resident: RwLock::new(None),
            is_referenced: AtomicBool::new(false),
            is_read_queued: AtomicBool::new(false),
            stored: OnceLock::from(StoredCopy { source, location: location.into() }),
            dirty_bytes: None,
            summary,
        }
    }

    /// The page's prefix, hash and size.
    pub fn summary(&self) -> &PageSummary {
        &self.summary
    }

    /// The page's slot, or `None` while it is dirty.
    pub fn slot(&self) -> Option<u32> {
        self.stored.get().map(|stored| stored.location.read().slot)
    }

    /// The page's location, or `None` while it is dirty.
    pub fn location(&self) -> Option<PageLocation> {
        self.stored.get().map(|stored| stored.location.read().clone())
    }

    /// Records that the source now holds this stored page at `location`. Returns the previous
    /// location, once no read uses it.
    pub fn replace_location(&self, location: PageLocation) -> PageLocation {
        let stored = self.stored.get().expect("a relocated page is stored");
        std::mem::replace(&mut stored.location.write(), location)
    }

    /// Returns whether the page is stored in `source`.
    pub fn is_stored_in(&self, source: &dyn PageSource) -> bool {
        self.stored.get().is_some_and(|stored| std::ptr::addr_eq(&*stored.source, source))
    }

    /// Prefetches the prefix, and the fields that [`Self::read_page`] reads.
    #[inline]
    pub(super) fn prefetch_fields(&self) {
        prefetch_line(&self.resident);
        prefetch_line(&self.stored);
        prefetch_line(&self.summary.prefix);
    }

    /// Prefetches the lines after the first, which dropping the handle and reusing its block access.
    pub(super) fn prefetch_for_drop(&self) {
        prefetch_line(&self.stored);
        prefetch_line(&self.summary.prefix);
        prefetch_line(&self.summary.hash);
    }

    /// Calls [`PageSource::read_ahead`] unless the page is resident.
    pub fn read_ahead(&self) {
        if let Some(stored) = self.stored.get().filter(|_| self.resident.read().is_none()) {
            stored.source.read_ahead(&stored.location.read());
        }
    }

    /// Calls `reader` with the page's contents.
    #[inline]
    pub(super) fn read_page<T>(
        self: &Arc<Self>,
        access: PageAccess,
        reader: impl FnOnce(&ResidentPage) -> T,
    ) -> Result<T, PageError> {
        if let Some(page) = &*self.resident.read() {
            self.is_referenced.store(true, Relaxed);
            if let Some(stored) = self.stored.get() {
                stored.source.record_hit();
            }
            return Ok(reader(page));
        }
        // `resident` is not locked during the read, so a cached-only reader never waits for the disk.
        let stored = self.stored.get().expect("a dirty page is always resident");
        let page = match access {
            PageAccess::CachedOnly => self.try_load_page(stored).ok_or(PageError::NotCached)?,
            PageAccess::Load => self.load_page(stored)?,
        };
        let result = reader(&page);
        let resident_bytes = page.resident_bytes();
        let mut resident = self.resident.write();
        if resident.is_none() {
            *resident = Some(page);
            self.is_read_queued.store(false, Relaxed);
            drop(resident);
            stored.source.admit_page(self, resident_bytes);
        }
        Ok(result)
    }

    /// A damaged page also yields `None`; the blocking retry reports it.
    fn try_load_page(&self, stored: &StoredCopy) -> Option<ResidentPage> {
        if self.is_read_queued.load(Relaxed) {
            return None;
        }
        let mut buffer = [0; PAGE_BYTES];
        let is_read = stored.source.try_read_page(&*stored.location.try_read()?, &mut buffer);
        is_read.then(|| self.decode_page(&buffer))?
    }

    fn load_page(self: &Arc<Self>, stored: &StoredCopy) -> Result<ResidentPage, PageError> {
        let result = self.read_stored_copy(stored);
        result.inspect_err(|_| stored.source.report_damage(self))
    }

    fn read_stored_copy(&self, stored: &StoredCopy) -> Result<ResidentPage, PageError> {
        let slot = stored.location.read().slot;
        let mut buffer = [0; PAGE_BYTES];
        stored.source.read_page(&stored.location.read(), &mut buffer).map_err(
            |error| match error.kind() {
                std::io::ErrorKind::UnexpectedEof => PageError::Corrupt { slot },
                _ => PageError::Io { slot, message: error.to_string() },
            },
        )?;
        self.decode_page(&buffer).ok_or(PageError::Corrupt { slot })
    }

    fn decode_page(&self, encoded: &[u8; PAGE_BYTES]) -> Option<ResidentPage> {
        self.verify_page(match self.summary.format {
            PageFormat::Plain => {
                build_page(decode_records(encoded)?.iter().map(|it| (&it.0, it.1)))?
            }
            PageFormat::Packed => decode_blocks(encoded)?,
        })
    }

    /// The hashes of the blocks bind the page to its parent, and its checksum binds the records to
    /// those hashes. So a load hashes only the branches between the blocks.
    fn verify_page(
        &self,
        (page, mut summary): (ResidentPage, PageSummary),
    ) -> Option<ResidentPage> {
        if self.summary.format == PageFormat::Plain {
            (summary.format, summary.encoded_bytes) =
                (PageFormat::Plain, self.summary.encoded_bytes);
        }
        (summary == self.summary).then_some(page)
    }

    /// Makes the page resident, unless it is.
    pub fn load_into_cache(self: &Arc<Self>) -> Result<(), PageError> {
        if self.resident.read().is_some() {
            return Ok(());
        }
        self.read_page(PageAccess::Load, |_| ())
    }

    /// Reads the stored copy, bypassing the cache, and hashes every record. A dirty page passes.
    pub fn verify_stored_copy(self: &Arc<Self>) -> Result<(), PageError> {
        let Some(stored) = self.stored.get() else { return Ok(()) };
        if self.load_page(stored)?.verify_blocks() {
            return Ok(());
        }
        stored.source.report_damage(self);
        Err(PageError::Corrupt { slot: stored.location.read().slot })
    }

    /// Appends the page's [`PAGE_BYTES`] to `output`. Returns false if it is not resident.
    #[must_use]
    pub fn encode_resident(&self, output: &mut Vec<u8>) -> bool {
        self.resident.read().as_ref().map(|page| page.encode(self.summary.format, output)).is_some()
    }

    /// Like [`Self::encode_resident`], and reads a page that is not resident, without caching it.
    pub fn encode_or_read(self: &Arc<Self>, output: &mut Vec<u8>) -> Result<(), PageError> {
        if !self.encode_resident(output) {
            let stored = self.stored.get().expect("a dirty page is always resident");
            self.load_page(stored)?.encode(self.summary.format, output);
        }
        Ok(())
    }

    /// Appends the page's [`PAGE_BYTES`], rebuilt from untrusted `records`, to `output`. Returns
    /// false unless they are exactly the page's records.
    #[must_use]
    pub fn encode_records<'a>(
        &self,
        records: impl IntoIterator<Item = (&'a Key, &'a [u8])>,
        output: &mut Vec<u8>,
    ) -> bool {
        build_page(records)
            .and_then(|page| self.verify_page(page))
            .map(|page| page.encode(self.summary.format, output))
            .is_some()
    }

    /// Records that `source` now holds this dirty page at `location`, which makes it evictable.
    pub fn mark_stored(self: &Arc<Self>, source: Arc<dyn PageSource>, location: PageLocation) {
        let resident_bytes = self.resident.read().as_ref().map_or(0, ResidentPage::resident_bytes);
        let stored = StoredCopy { source: Arc::clone(&source), location: location.into() };
        assert!(self.stored.set(stored).is_ok(), "the page is already stored");
        self.subtract_dirty_bytes();
        source.admit_page(self, resident_bytes);
    }

    /// Removes the page from the dirty gauge, once it is stored, superseded or dropped.
    pub(super) fn subtract_dirty_bytes(&self) {
        let counted_bytes = self.counted_dirty_bytes.swap(0, Relaxed);
        if let Some(dirty_bytes) = self.dirty_bytes.as_ref().filter(|_| counted_bytes > 0) {
            dirty_bytes.0.fetch_sub(u64::from(counted_bytes), Relaxed);
        }
    }

    /// Returns whether the resident page was read since the previous call.
    pub fn take_reference_bit(&self) -> bool {
        self.is_referenced.swap(false, Relaxed)
    }

    /// Frees the contents and returns their size, or `None` if the page is dirty, not resident or
    /// being read.
    pub fn evict(&self) -> Option<usize> {
        self.stored.get()?;
        let page = self.resident.try_write()?.take()?;
        Some(page.resident_bytes())
    }
}

impl Drop for PageHandle {
    fn drop(&mut self) {
        self.subtract_dirty_bytes();
        if let Some(stored) = self.stored.get() {
            let resident_bytes =
                self.resident.get_mut().as_ref().map_or(0, ResidentPage::resident_bytes);
            stored.source.release_slot(stored.location.read().slot, resident_bytes);
        }
    }
}
