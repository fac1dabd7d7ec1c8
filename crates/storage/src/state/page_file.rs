//! A shard's file of fixed-size slots. Except by a repair, a slot is written only while no page
//! refers to it.

use std::cmp::Reverse;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};

use freshledger_merkle::state::{PAGE_BYTES, PageHandle, PageLocation, PageSource};
use parking_lot::{Mutex, RwLock};

use super::patch::{SlotPair, extract_page, restore_slot};
use super::slot_allocator::{EXTENT_BYTES, EXTENT_SLOT_COUNT, SlotAllocator};
use super::{PageCache, sync_file};
use crate::StorageError;
use crate::error::WithPath;
use crate::file::{
    FileFormat, HEADER_BYTES, disable_access_time, remove_file_if_present, restore_unlinked_file,
};

const FORMAT: FileFormat = FileFormat { magic: *b"FLSTPAGE", version: 1 };

/// Slot 0 holds the file header.
const FIRST_SLOT: u32 = 1;

/// Bounds the time for which one release of free space delays the next checkpoint.
const NEW_HOLES_MAX: usize = 1024;

/// A page that does not fit in the queue is reported again by its next read or scrub.
const DAMAGED_PAGES_MAX: usize = 1024;

pub(super) struct PageFile {
    /// Locked for writing only to replace a file that was unlinked.
    file: RwLock<File>,
    path: PathBuf,
    pub(super) allocator: Mutex<SlotAllocator>,
    /// The pages that await a repair.
    pub(super) damaged_pages: Mutex<Vec<Weak<PageHandle>>>,
    pub(super) cache: Arc<PageCache>,
}

fn get_slot_offset(slot: u32) -> u64 {
    u64::from(slot) * PAGE_BYTES as u64
}

/// Returns the one or two slots that hold bytes of `location`.
pub(super) fn list_slots(location: &PageLocation) -> Range<u32> {
    let is_continued = usize::from(location.offset) + usize::from(location.length) > PAGE_BYTES;
    location.slot..location.slot + 1 + u32::from(is_continued)
}

fn configure_reads(file: &File) -> io::Result<()> {
    disable_access_time(file);
    // Adjacent slots hold unrelated pages, so readahead would only waste bandwidth.
    #[cfg(target_os = "linux")]
    rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::Random)?;
    Ok(())
}

impl PageFile {
    /// Replaces any file at `path` with an empty one. Versions of a replaced store keep reading
    /// their own, unlinked file.
    pub(super) fn create(path: &Path) -> Result<(), StorageError> {
        remove_file_if_present(path)?;
        let file = File::create_new(path).with_path(path)?;
        let mut header = FORMAT.encode_header();
        header.resize(PAGE_BYTES, 0);
        file.write_all_at(&header, 0).with_path(path)?;
        sync_file(&file, path)
    }

    /// Opens the file, which has at least `slot_count` slots, and whose used ones `allocator` knows.
    pub(super) fn open(
        path: PathBuf,
        cache: &Arc<PageCache>,
        allocator: SlotAllocator,
        slot_count: u32,
    ) -> Result<Arc<Self>, StorageError> {
        let file = File::options().read(true).write(true).open(&path).with_required_path(&path)?;
        configure_reads(&file).with_path(&path)?;
        let mut header = [0; HEADER_BYTES];
        file.read_exact_at(&mut header, 0).with_required_path(&path)?;
        FORMAT.strip_header(&header, &path)?;

        let slot_count = slot_count.max(FIRST_SLOT);
        if file.metadata().with_path(&path)?.len() < get_slot_offset(slot_count) {
            return Err(StorageError::corrupt(&path, format!("it has under {slot_count} slots")));
        }
        Ok(Arc::new(Self {
            file: RwLock::new(file),
            path,
            allocator: Mutex::new(allocator),
            damaged_pages: Mutex::default(),
            cache: cache.clone(),
        }))
    }

    /// Repairs what [`Self::open`] checks for `slot_count` slots: the file's path, header and length.
    /// Returns whether any was wrong. No page may be written during the call.
    pub(super) fn scrub_file(&self, slot_count: u32) -> Result<bool, StorageError> {
        let copy = restore_unlinked_file(&self.file.read(), &self.path)?;
        let was_unlinked = copy.is_some();
        if let Some(copy) = copy {
            let _unlinked = std::mem::replace(&mut *self.file.write(), copy);
            configure_reads(&self.file.read()).with_path(&self.path)?;
        }
        let (file, mut header) = (self.file.read(), [0; HEADER_BYTES]);
        // The header must come from the disk. The read that follows reports any error.
        #[cfg(target_os = "linux")]
        let _ = rustix::fs::fadvise(
            &*file,
            0,
            std::num::NonZero::new(PAGE_BYTES as u64),
            rustix::fs::Advice::DontNeed,
        );
        let length = file.metadata().with_path(&self.path)?.len();
        let length_min = get_slot_offset(slot_count.max(FIRST_SLOT));
        let expected = FORMAT.encode_header();
        if length >= length_min && file.read_exact_at(&mut header, 0).is_ok() && expected == header
        {
            return Ok(was_unlinked);
        }
        file.set_len(length.max(length_min)).with_path(&self.path)?;
        file.write_all_at(&expected, 0).with_path(&self.path)?;
        sync_file(&file, &self.path).map(|()| true)
    }

    /// Durably restores the bytes that its slot holds of `page`, whose encoding is `encoded`.
    pub(super) fn repair_page(
        &self,
        page: &PageHandle,
        encoded: &[u8],
    ) -> Result<(), StorageError> {
        let (location, mut bytes) = (page.location().expect("the page is stored"), [0; _]);
        let slots = Vec::from_iter(list_slots(&location));
        // If a slot is unreadable, its other pages fail their checksums and are repaired in turn.
        for (&slot, bytes) in slots.iter().zip(bytes.chunks_mut(PAGE_BYTES)) {
            let _ = self.file.read().read_exact_at(bytes, get_slot_offset(slot));
        }
        restore_slot(&location, encoded, &mut bytes);
        self.write_slots(&slots, &bytes[..slots.len() * PAGE_BYTES])?;
        self.sync_pages()?;
        self.damaged_pages.lock().retain(|other| !std::ptr::eq(other.as_ptr(), page));
        Ok(())
    }

    /// Starts the device read of `slots` without waiting for it.
    #[cfg(target_os = "linux")]
    pub(super) fn read_slots_ahead(&self, slots: Range<u32>) {
        use rustix::fs::{Advice, fadvise};
        let length = std::num::NonZero::new((slots.len() * PAGE_BYTES) as u64);
        // The read that follows reports any error.
        let _ = fadvise(&*self.file.read(), get_slot_offset(slots.start), length, Advice::WillNeed);
    }

    #[cfg(not(target_os = "linux"))]
    pub(super) fn read_slots_ahead(&self, _slots: Range<u32>) {}

    /// Removes `slots` from the kernel's cache. That only saves memory, so a failure is ignored.
    pub(super) fn evict_slots(&self, slots: Range<u32>) {
        #[cfg(target_os = "linux")]
        if let length @ Some(_) = std::num::NonZero::new((slots.len() * PAGE_BYTES) as u64) {
            let (offset, advice) = (get_slot_offset(slots.start), rustix::fs::Advice::DontNeed);
            let _ = rustix::fs::fadvise(&*self.file.read(), offset, length, advice);
        }
    }

    /// Returns the space of free extents to the file system, except for as many as were
    /// allocated since the previous call. Each hole fragments the file, so the longest runs go first
    /// and a small excess stays.
    pub(super) fn release_free_space(&self) {
        let mut allocator = self.allocator.lock();
        let reserved_count = std::mem::take(&mut allocator.recent_allocation_count);
        let excess_count_max = allocator.count_used_extents() / 16;
        if allocator.free_extents.len() <= reserved_count + excess_count_max {
            return;
        }
        let mut extents = Vec::from_iter(allocator.free_extents.drain().map(|Reverse(slot)| slot));
        drop(allocator);
        extents.sort_unstable();
        let (excess, mut holes) = (extents.split_off(reserved_count), Vec::new());
        let mut runs = Vec::from_iter(excess.chunk_by(|&a, &b| a + EXTENT_SLOT_COUNT == b));
        runs.sort_by_key(|run| Reverse(run.len()));
        for (index, run) in runs.into_iter().enumerate() {
            let is_hole = index < NEW_HOLES_MAX
                && excess.len() - holes.len() > excess_count_max / 2
                && punch_hole(&self.file.read(), run).is_ok();
            if is_hole { &mut holes } else { &mut extents }.extend_from_slice(run);
        }
        let mut allocator = self.allocator.lock();
        allocator.free_extents.extend(extents.into_iter().map(Reverse));
        allocator.hole_extents.extend(holes.into_iter().map(Reverse));
    }

    /// Returns the page at `location`, whose slots `read_at` reads.
    fn read_location(
        &self,
        location: &PageLocation,
        read_at: impl FnOnce(&File, &mut [u8], u64) -> io::Result<()>,
    ) -> io::Result<[u8; PAGE_BYTES]> {
        let (mut slots, length): (SlotPair, _) = ([0; _], list_slots(location).len() * PAGE_BYTES);
        read_at(&self.file.read(), &mut slots[..length], get_slot_offset(location.slot))?;
        self.cache.record_miss();
        Ok(extract_page(location, &slots))
    }

    /// Writes [`PAGE_BYTES`] of `encoded` to each of `slots`.
    pub(super) fn write_slots(
        &self,
        slots: &[u32],
        mut encoded: &[u8],
    ) -> Result<(), StorageError> {
        self.cache.record_write(encoded.len());
        for run in slots.chunk_by(|&slot, &next_slot| slot + 1 == next_slot) {
            let bytes = encoded.split_off(..run.len() * PAGE_BYTES).expect("each slot has a page");
            self.file.read().write_all_at(bytes, get_slot_offset(run[0])).with_path(&self.path)?;
        }
        Ok(())
    }

    pub(super) fn sync_pages(&self) -> Result<(), StorageError> {
        sync_file(&self.file.read(), &self.path)
    }
}

#[cfg(target_os = "linux")]
fn punch_hole(file: &File, adjacent_extents: &[u32]) -> io::Result<()> {
    use rustix::fs::{FallocateFlags, fallocate};
    let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
    let length = (adjacent_extents.len() * EXTENT_BYTES) as u64;
    Ok(fallocate(file, flags, get_slot_offset(adjacent_extents[0]), length)?)
}

#[cfg(not(target_os = "linux"))]
fn punch_hole(_file: &File, _adjacent_extents: &[u32]) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}

impl PageSource for PageFile {
    fn read_page(&self, location: &PageLocation, buffer: &mut [u8; PAGE_BYTES]) -> io::Result<()> {
        self.read_location(location, File::read_exact_at).map(|page| *buffer = page)
    }

    fn try_read_page(&self, location: &PageLocation, buffer: &mut [u8; PAGE_BYTES]) -> bool {
        self.read_location(location, crate::nonblocking::read_at).map(|page| *buffer = page).is_ok()
    }

    fn read_ahead(&self, location: &PageLocation) {
        self.read_slots_ahead(list_slots(location));
    }

    fn admit_page(&self, page: &Arc<PageHandle>, resident_bytes: usize) {
        self.cache.admit_page(page, resident_bytes);
    }

    fn report_damage(&self, page: &Arc<PageHandle>) {
        let (mut damaged_pages, page) = (self.damaged_pages.lock(), Arc::downgrade(page));
        damaged_pages.retain(|other| other.strong_count() > 0 && !other.ptr_eq(&page));
        if damaged_pages.len() < DAMAGED_PAGES_MAX {
            damaged_pages.push(page);
        }
    }

    fn record_hit(&self) {
        self.cache.record_hit();
    }

    fn release_slot(&self, slot: u32, resident_bytes: usize) {
        if resident_bytes > 0 {
            self.cache.subtract_resident_page(resident_bytes);
        }
        self.allocator.lock().release_reference(slot);
    }
}
