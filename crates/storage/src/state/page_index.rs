//! The page index: an append-only log of which slots hold which pages, one delta per checkpoint.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use borsh::io::{Error, ErrorKind, Read, Write};
use borsh::{BorshDeserialize, BorshSerialize};
use freshledger_merkle::state::{KEY_MIN, PageDiff, PageHandle, PageSummary, Prefix};

use super::{PageCache, sync_file};
use crate::StorageError;
use crate::error::WithPath;
use crate::file::{
    FileFormat, format_file_name, list_numbered_files, open_for_writing, remove_file_if_present,
    sync_parent_directory,
};
use crate::tail::save_tail;

const FORMAT: FileFormat = FileFormat { magic: *b"FLSTINDX", version: 1 };
const EXTENSION: &str = "index";

/// The committed part of an index file. Bytes past `length` belong to an interrupted checkpoint.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct PageIndex {
    /// The file's number. A compaction starts the next one.
    generation: u64,
    length: u64,
    /// CRC-32 of the first `length` bytes. The root hash does not cover slots or page prefixes.
    checksum: u32,
    added_page_count: u64,
    removed_page_count: u64,
}

impl PageIndex {
    /// Returns an index without pages. Its file is created by the first `append_delta`.
    pub(super) fn new(generation: u64) -> Self {
        Self { generation, length: 0, checksum: 0, added_page_count: 0, removed_page_count: 0 }
    }

    /// Returns the empty next generation if `diff` would make half of the entries obsolete.
    pub(super) fn plan_compaction(&self, diff: &PageDiff) -> Option<Self> {
        let added_page_count = self.added_page_count + diff.added.len() as u64;
        let removed_page_count = self.removed_page_count + diff.removed.len() as u64;
        (2 * removed_page_count > added_page_count).then(|| self.start_next_generation())
    }

    pub(super) fn start_next_generation(&self) -> Self {
        Self::new(self.generation + 1)
    }

    pub(super) fn get_path(&self, directory: &Path) -> PathBuf {
        directory.join(format_file_name(self.generation, EXTENSION))
    }

    /// Durably appends `diff`, whose pages must be stored, and returns the index that includes it.
    pub(super) fn append_delta(
        &self,
        directory: &Path,
        diff: &PageDiff,
        cache: &PageCache,
    ) -> Result<Self, StorageError> {
        let mut bytes = if self.length == 0 { FORMAT.encode_header() } else { Vec::new() };
        encode_delta(diff, &mut bytes).expect("writing to a Vec cannot fail");
        let path = self.get_path(directory);
        save_tail(&path, self.length)?;
        let file = open_for_writing(&path)?;
        cache.record_write(bytes.len());
        file.write_all_at(&bytes, self.length).with_path(&path)?;
        sync_file(&file, &path)?;
        if self.length == 0 {
            sync_parent_directory(&path)?;
        }
        let mut hasher = crc32fast::Hasher::new_with_initial(self.checksum);
        hasher.update(&bytes);
        Ok(Self {
            generation: self.generation,
            length: self.length + bytes.len() as u64,
            checksum: hasher.finalize(),
            added_page_count: self.added_page_count + diff.added.len() as u64,
            removed_page_count: self.removed_page_count + diff.removed.len() as u64,
        })
    }

    /// Replays the deltas and returns the page in each slot.
    pub(super) fn read_slots(
        &self,
        directory: &Path,
    ) -> Result<Vec<Option<PageSummary>>, StorageError> {
        let path = self.get_path(directory);
        let bytes = fs::read(&path).with_required_path(&path)?;
        let committed = bytes
            .get(..self.length as usize)
            .filter(|committed| crc32fast::hash(committed) == self.checksum)
            .ok_or_else(|| StorageError::corrupt(&path, "its checksum is not the checkpoint's"))?;
        let mut input = FORMAT.strip_header(committed, &path)?;
        let mut slots = Vec::new();
        while !input.is_empty() {
            apply_delta(&mut input, &mut slots)
                .map_err(|error| StorageError::corrupt(&path, error.to_string()))?;
        }
        Ok(slots)
    }

    /// Removes every index file except this one.
    pub(super) fn remove_other_generations(&self, directory: &Path) -> Result<(), StorageError> {
        for generation in list_numbered_files(directory, EXTENSION)? {
            if generation != self.generation {
                remove_file_if_present(&Self::new(generation).get_path(directory))?;
            }
        }
        Ok(())
    }
}

fn encode_delta(diff: &PageDiff, output: &mut impl Write) -> Result<(), Error> {
    let get_slot = |page: &PageHandle| page.slot().expect("an indexed page is stored");
    Vec::from_iter(diff.removed.iter().map(|page| get_slot(page))).serialize(output)?;
    (diff.added.len() as u32).serialize(output)?;
    for page in &diff.added {
        let PageSummary { prefix, hash, record_count, encoded_bytes } = page.summary();
        (get_slot(page), hash, record_count, encoded_bytes, prefix.bit_count())
            .serialize(output)?;
        output.write_all(prefix.as_bytes())?;
    }
    Ok(())
}

fn apply_delta(input: &mut &[u8], slots: &mut Vec<Option<PageSummary>>) -> Result<(), Error> {
    let make_error = |message: String| Error::new(ErrorKind::InvalidData, message);
    for slot in Vec::<u32>::deserialize(input)? {
        let removed = slots.get_mut(slot as usize).and_then(Option::take);
        removed.ok_or_else(|| make_error(format!("a delta removes the empty slot {slot}")))?;
    }
    for _ in 0..u32::deserialize(input)? {
        let (slot, hash, record_count, encoded_bytes, bit_count) =
            <(u32, _, _, _, u16)>::deserialize(input)?;
        let mut key = KEY_MIN;
        let bytes = key.get_mut(..usize::from(bit_count.div_ceil(8)));
        input.read_exact(
            bytes.ok_or_else(|| make_error(format!("a prefix has {bit_count} bits")))?,
        )?;
        let prefix = Prefix::new(&key, bit_count);
        slots.resize(slots.len().max(slot as usize + 1), None);
        slots[slot as usize] = Some(PageSummary { prefix, hash, record_count, encoded_bytes });
    }
    Ok(())
}
