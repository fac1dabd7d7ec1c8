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

use super::patch::{extract_page, restore_slot};
use super::slot_allocator::{FIRST_SLOT, SlotAllocator};
use super::{PageCache, sync_file};
use crate::StorageError;
use crate::error::WithPath;
use crate::file::{
    FileFormat, HEADER_BYTES, disable_access_time, remove_file_if_present, restore_unlinked_file,
};

const FORMAT: FileFormat = FileFormat { magic: *b"FLSTPAGE", version: 1 };

/// Shorter runs of free slots stay allocated, because each hole splits an extent of the file.
const HOLE_SLOTS_MIN: usize = 16;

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

    /// Opens the file, whose used slots `allocator` knows.
    pub(super) fn open(
        path: PathBuf,
        cache: &Arc<PageCache>,
        allocator: SlotAllocator,
    ) -> Result<Arc<Self>, StorageError> {
        let file = File::options().read(true).write(true).open(&path).with_required_path(&path)?;
        configure_reads(&file).with_path(&path)?;
        let mut header = [0; HEADER_BYTES];
        file.read_exact_at(&mut header, 0).with_required_path(&path)?;
        FORMAT.strip_header(&header, &path)?;

        let slot_count = allocator.slot_count();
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
        let (location, mut bytes) = (page.location().expect("the page is stored"), [0; PAGE_BYTES]);
        // If the slot is unreadable, its other pages fail their checksums and are repaired in turn.
        let _ = self.file.read().read_exact_at(&mut bytes, get_slot_offset(location.slot));
        restore_slot(location, encoded, &mut bytes);
        self.write_slots(&[location.slot], &bytes)?;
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

    /// Returns the space of free slots to the file system, except for the lowest `reserved_count`.
    pub(super) fn release_free_space(&self, reserved_count: usize) {
        let mut allocator = self.allocator.lock();
        if allocator.free_slots.len() <= reserved_count + allocator.slot_count() as usize / 8 {
            return;
        }
        let mut slots = Vec::from_iter(allocator.free_slots.drain().map(|Reverse(slot)| slot));
        drop(allocator);
        slots.sort_unstable();
        let (excess, mut holes) = (slots.split_off(reserved_count), Vec::new());
        for run in excess.chunk_by(|&slot, &next_slot| slot + 1 == next_slot) {
            let is_hole = run.len() >= HOLE_SLOTS_MIN && punch_hole(&self.file.read(), run).is_ok();
            if is_hole { &mut holes } else { &mut slots }.extend_from_slice(run);
        }
        let mut allocator = self.allocator.lock();
        allocator.free_slots.extend(slots.into_iter().map(Reverse));
        allocator.hole_slots.extend(holes.into_iter().map(Reverse));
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
fn punch_hole(file: &File, adjacent_slots: &[u32]) -> io::Result<()> {
    use rustix::fs::{FallocateFlags, fallocate};
    let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
    let length = (adjacent_slots.len() * PAGE_BYTES) as u64;
    Ok(fallocate(file, flags, get_slot_offset(adjacent_slots[0]), length)?)
}

#[cfg(not(target_os = "linux"))]
fn punch_hole(_file: &File, _adjacent_slots: &[u32]) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}

impl PageSource for PageFile {
    fn read_page(&self, location: &PageLocation, buffer: &mut [u8; PAGE_BYTES]) -> io::Result<()> {
        self.cache.record_miss();
        self.file.read().read_exact_at(buffer, get_slot_offset(location.slot))?;
        *buffer = extract_page(location, buffer);
        Ok(())
    }

    fn try_read_page(&self, location: &PageLocation, buffer: &mut [u8; PAGE_BYTES]) -> bool {
        let offset = get_slot_offset(location.slot);
        let is_read = crate::nonblocking::read_at(&self.file.read(), buffer, offset).is_ok();
        if is_read {
            self.cache.record_miss();
            *buffer = extract_page(location, buffer);
        }
        is_read
    }

    fn read_ahead(&self, slot: u32) {
        self.read_slots_ahead(slot..slot + 1);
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
