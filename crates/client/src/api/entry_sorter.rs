//! An external merge sort of a listing's entries, which pages hold in the order of their digests.

use std::fs::File;
use std::io::{self, BufRead, BufReader, BufWriter, Seek};

use borsh::{BorshDeserialize, BorshSerialize};
use freshledger_verifier::ListedEntry;
use itertools::Itertools;

/// Entries in ascending order. An error comes as soon as it has occurred.
pub(super) type SortedEntries = Box<dyn Iterator<Item = io::Result<ListedEntry>> + Send + Sync>;

pub(super) struct EntrySorter {
    entries: Vec<ListedEntry>,
    /// The number of `entries` at which they move to a run.
    entry_count_max: usize,
    /// Temporary files of sorted entries.
    runs: Vec<BufReader<File>>,
}

impl EntrySorter {
    pub(super) fn new(entry_count_max: usize) -> Self {
        Self { entries: Vec::new(), entry_count_max, runs: Vec::new() }
    }

    pub(super) fn add_entries(
        &mut self,
        entries: impl Iterator<Item = ListedEntry>,
    ) -> io::Result<()> {
        self.entries.extend(entries);
        if self.entries.len() >= self.entry_count_max {
            self.entries.sort_unstable();
            let mut writer = BufWriter::new(tempfile::tempfile()?);
            self.entries.drain(..).try_for_each(|entry| entry.serialize(&mut writer))?;
            let mut file = writer.into_inner()?;
            file.rewind()?;
            self.runs.push(BufReader::new(file));
        }
        Ok(())
    }

    /// Returns the added entries for which `is_kept` holds, and all of the sorted `others`.
    pub(super) fn merge_entries(
        mut self,
        is_kept: impl Fn(&ListedEntry) -> bool + Send + Sync + 'static,
        others: Vec<ListedEntry>,
    ) -> SortedEntries {
        self.entries.sort_unstable();
        let precedes =
            |left: &io::Result<_>, right: &io::Result<_>| left.as_ref().ok() < right.as_ref().ok();
        let runs = self.runs.into_iter().map(read_run).kmerge_by(precedes);
        let added = runs.merge_by(self.entries.into_iter().map(Ok), precedes).filter_ok(is_kept);
        Box::new(added.merge_by(others.into_iter().map(Ok), precedes))
    }
}

fn read_run(mut run: BufReader<File>) -> impl Iterator<Item = io::Result<ListedEntry>> {
    std::iter::from_fn(move || match run.fill_buf() {
        Ok([]) => None,
        Ok(_) => Some(ListedEntry::deserialize_reader(&mut run)),
        Err(error) => Some(Err(error)),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn runs_memory_and_other_entries_merge_in_order() {
        let build_entry = |number: usize| ListedEntry {
            principal: format!("user:{number:03}").parse().unwrap(),
            role: None,
            is_deleted: number.is_multiple_of(2),
            expires_at: None,
            is_suspended: false,
        };
        let mut sorter = EntrySorter::new(30);
        for page in &(0..100).map(|index| build_entry(index * 37 % 100)).chunks(8) {
            sorter.add_entries(page).unwrap();
            assert!(sorter.entries.len() < 30);
        }
        let others = (0..100).step_by(2).map(build_entry).collect();
        let merged = sorter.merge_entries(|entry| !entry.is_deleted, others);
        assert!(merged.map(Result::unwrap).eq((0..100).map(build_entry)));
    }
}
