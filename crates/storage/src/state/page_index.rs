//! The page index: an append-only log of which slots hold which pages, one delta per checkpoint.

use std::collections::HashMap;
use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use borsh::io::{Error, ErrorKind, Read, Write};
use borsh::{BorshDeserialize, BorshSerialize};
use freshledger_merkle::state::{
    KEY_MIN, PageDiff, PageFormat, PageHandle, PageLocation, PageSummary, Prefix,
};

use super::{PageCache, sync_file};
use crate::StorageError;
use crate::error::WithPath;
use crate::file::{
    FileFormat, format_file_name, list_numbered_files, open_for_writing, remove_file_if_present,
    sync_parent_directory,
};
use crate::tail::save_tail;

const FORMAT: FileFormat = FileFormat { magic: *b"FLSTINDX", version: 3 };
/// It lists only plain pages, each at the start of its own slot.
const PLAIN_FORMAT: FileFormat = FileFormat { version: 1, ..FORMAT };
const EXTENSION: &str = "index";

/// The pages of an index, by slot and offset.
type PageMap = HashMap<(u32, u16), (PageSummary, PageLocation)>;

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

    /// Durably appends `diff`, whose pages must be stored, and then the move of each page of
    /// `relocated` to its new location. Returns the index that includes both.
    pub(super) fn append_delta(
        &self,
        directory: &Path,
        diff: &PageDiff,
        relocated: &[(Arc<PageHandle>, PageLocation)],
        cache: &PageCache,
    ) -> Result<Self, StorageError> {
        let mut bytes = if self.length == 0 { FORMAT.encode_header() } else { Vec::new() };
        encode_deltas(diff, relocated, &mut bytes).expect("writing to a Vec cannot fail");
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
            added_page_count: self.added_page_count + (diff.added.len() + relocated.len()) as u64,
            removed_page_count: self.removed_page_count
                + (diff.removed.len() + relocated.len()) as u64,
        })
    }

    /// Replays the deltas and returns the pages, in no particular order.
    pub(super) fn read_pages(
        &self,
        directory: &Path,
    ) -> Result<Vec<(PageSummary, PageLocation)>, StorageError> {
        let path = self.get_path(directory);
        let bytes = fs::read(&path).with_required_path(&path)?;
        let committed = bytes
            .get(..self.length as usize)
            .filter(|committed| crc32fast::hash(committed) == self.checksum)
            .ok_or_else(|| StorageError::corrupt(&path, "its checksum is not the checkpoint's"))?;
        let plain_input = PLAIN_FORMAT.strip_header(committed, &path);
        let is_plain = plain_input.is_ok();
        let mut input = plain_input.or_else(|_| FORMAT.strip_header(committed, &path))?;
        let mut pages = PageMap::new();
        while !input.is_empty() {
            apply_delta(&mut input, is_plain, &mut pages)
                .map_err(|error| StorageError::corrupt(&path, error.to_string()))?;
        }
        Ok(pages.into_values().collect())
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

fn encode_deltas(
    diff: &PageDiff,
    relocated: &[(Arc<PageHandle>, PageLocation)],
    output: &mut impl Write,
) -> Result<(), Error> {
    let added = diff.added.iter().map(|page| (page, get_location(page)));
    encode_delta(diff.removed.iter(), added, output)?;
    if relocated.is_empty() {
        return Ok(());
    }
    let added = relocated.iter().map(|(page, location)| (page, location.clone()));
    encode_delta(relocated.iter().map(|(page, _)| page), added, output)
}

fn get_location(page: &PageHandle) -> PageLocation {
    page.location().expect("an indexed page is stored")
}

fn encode_delta<'a>(
    removed: impl Iterator<Item = &'a Arc<PageHandle>>,
    added: impl ExactSizeIterator<Item = (&'a Arc<PageHandle>, PageLocation)>,
    output: &mut impl Write,
) -> Result<(), Error> {
    let removed = removed.map(|page| get_location(page));
    Vec::from_iter(removed.map(|location| (location.slot, location.offset))).serialize(output)?;
    (added.len() as u32).serialize(output)?;
    for (page, PageLocation { slot, offset, length, patch }) in added {
        let PageSummary { prefix, hash, record_count, encoded_bytes, format } = page.summary();
        (slot, offset, hash, record_count, encoded_bytes, prefix.bit_count()).serialize(output)?;
        output.write_all(prefix.as_bytes())?;
        (*format == PageFormat::Packed, length, patch.len() as u8).serialize(output)?;
        output.write_all(&patch)?;
    }
    Ok(())
}

fn apply_delta(input: &mut &[u8], is_plain: bool, pages: &mut PageMap) -> Result<(), Error> {
    let make_error = |message: String| Error::new(ErrorKind::InvalidData, message);
    let read_position = |input: &mut &[u8]| match is_plain {
        true => Ok((u32::deserialize(input)?, 0)),
        false => <(u32, u16)>::deserialize(input),
    };
    for _ in 0..u32::deserialize(input)? {
        let position @ (slot, offset) = read_position(input)?;
        pages.remove(&position).ok_or_else(|| {
            make_error(format!("a delta removes no page at offset {offset} of slot {slot}"))
        })?;
    }
    for _ in 0..u32::deserialize(input)? {
        let position @ (slot, offset) = read_position(input)?;
        let (hash, record_count, encoded_bytes, bit_count) = <(_, _, _, u16)>::deserialize(input)?;
        let mut key = KEY_MIN;
        let bytes = key.get_mut(..usize::from(bit_count.div_ceil(8)));
        input.read_exact(
            bytes.ok_or_else(|| make_error(format!("a prefix has {bit_count} bits")))?,
        )?;
        let (is_packed, length, patch_length) = match is_plain {
            true => (false, encoded_bytes, 0),
            false => <(bool, u16, u8)>::deserialize(input)?,
        };
        let mut patch = vec![0; usize::from(patch_length)].into_boxed_slice();
        input.read_exact(&mut patch)?;
        let prefix = Prefix::new(&key, bit_count);
        let format = if is_packed { PageFormat::Packed } else { PageFormat::Plain };
        let summary = PageSummary { prefix, hash, record_count, encoded_bytes, format };
        pages.insert(position, (summary, PageLocation { slot, offset, length, patch }));
    }
    Ok(())
}
