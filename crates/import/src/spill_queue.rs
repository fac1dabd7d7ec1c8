//! A priority queue of records that keeps all but a bounded number of them in a temporary file.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::fs::File;
use std::io::{self, BufReader, BufWriter, Read, Seek};
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::ImportError;
use crate::record::Record;

/// About 5 MiB of typical records for each shard.
const BUFFERED_RECORDS_MAX: usize = 32_768;
const WRITE_BUFFER_BYTES: usize = 64 << 10;

/// Reads records in the order in which a [`RunWriter`] wrote them.
#[derive(Debug)]
pub(crate) struct Run {
    reader: BufReader<FileCursor>,
    remaining_count: u64,
    /// Which records of the file are read, if not all, and the index of the next one.
    selection: Option<(Arc<[bool]>, usize)>,
}

/// The clone reads the same remaining records.
impl Clone for Run {
    fn clone(&self) -> Self {
        let FileCursor { file, offset } = self.reader.get_ref();
        let (file, offset) = (Arc::clone(file), offset - self.reader.buffer().len() as u64);
        Self {
            reader: BufReader::new(FileCursor { file, offset }),
            selection: self.selection.clone(),
            ..*self
        }
    }
}

impl Run {
    pub(crate) fn remaining_count(&self) -> u64 {
        self.remaining_count
    }

    pub(crate) fn share_file(&self) -> Arc<File> {
        Arc::clone(&self.reader.get_ref().file)
    }

    pub(crate) fn read_record(&mut self) -> Result<Option<Record>, ImportError> {
        if self.remaining_count == 0 {
            return Ok(None);
        }
        self.remaining_count -= 1;
        loop {
            let record =
                Record::deserialize_reader(&mut self.reader).map_err(ImportError::TemporaryFile)?;
            let Some((flags, index)) = &mut self.selection else { return Ok(Some(record)) };
            *index += 1;
            if flags[*index - 1] {
                return Ok(Some(record));
            }
        }
    }

    /// Returns the remaining records for which `flags`, one for each, are `true`. They share this file.
    pub(crate) fn select_records(&self, mut flags: impl Iterator<Item = bool>) -> Self {
        let flags: Arc<[bool]> = match &self.selection {
            Some((own, index)) => {
                own[*index..].iter().map(|it| *it && flags.next() == Some(true)).collect()
            }
            None => flags.collect(),
        };
        let remaining_count = flags.iter().filter(|it| **it).count() as u64;
        Self { remaining_count, selection: Some((flags, 0)), ..self.clone() }
    }

    /// Returns the result of `convert` for each remaining record.
    pub(crate) fn map_records<T>(
        &self,
        mut convert: impl FnMut(Record) -> T,
    ) -> Result<Vec<T>, ImportError> {
        let mut run = self.clone();
        std::iter::from_fn(|| run.read_record().transpose())
            .map(|it| it.map(&mut convert))
            .collect()
    }
}

/// A read position of its own in a file that many runs share.
#[derive(Debug)]
struct FileCursor {
    file: Arc<File>,
    offset: u64,
}

impl Read for FileCursor {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.file.read_at(buffer, self.offset).inspect(|length| self.offset += *length as u64)
    }
}

/// Appends one run to a temporary file, which has no name and so cannot be left behind.
pub(crate) struct RunWriter {
    writer: BufWriter<Arc<File>>,
    offset: u64,
    record_count: u64,
}

impl RunWriter {
    /// Starts a run at the end of `file`, or in a new file.
    pub(crate) fn new(file: Option<Arc<File>>) -> Result<Self, ImportError> {
        let file = file.map_or_else(|| tempfile::tempfile().map(Arc::new), Ok);
        let mut file = file.map_err(ImportError::TemporaryFile)?;
        let offset = file.stream_position().map_err(ImportError::TemporaryFile)?;
        Ok(Self {
            writer: BufWriter::with_capacity(WRITE_BUFFER_BYTES, file),
            offset,
            record_count: 0,
        })
    }

    pub(crate) fn write_record(&mut self, record: &Record) -> Result<(), ImportError> {
        self.record_count += 1;
        record.serialize(&mut self.writer).map_err(ImportError::TemporaryFile)
    }

    pub(crate) fn into_run(self) -> Result<Run, ImportError> {
        let file =
            self.writer.into_inner().map_err(|e| ImportError::TemporaryFile(e.into_error()))?;
        let reader = BufReader::new(FileCursor { file, offset: self.offset });
        Ok(Run { reader, remaining_count: self.record_count, selection: None })
    }
}

/// Yields records in ascending order. Pushes and pops may alternate.
#[derive(Default)]
pub(crate) struct SpillQueue {
    buffered: BinaryHeap<Reverse<Record>>,
    /// The smallest unread record of each run, with the run's index.
    run_heads: BinaryHeap<Reverse<(Record, usize)>>,
    runs: Vec<Run>,
}

impl SpillQueue {
    pub(crate) fn push(&mut self, record: Record) -> Result<(), ImportError> {
        self.buffered.push(Reverse(record));
        if self.buffered.len() < BUFFERED_RECORDS_MAX {
            return Ok(());
        }
        let mut records = std::mem::take(&mut self.buffered).into_vec();
        records.sort_unstable();
        let file = self.runs.first().map(Run::share_file);
        let mut writer = RunWriter::new(file)?;
        records.drain(..).rev().try_for_each(|Reverse(record)| writer.write_record(&record))?;
        self.buffered = records.into();
        self.runs.push(writer.into_run()?);
        self.advance_run(self.runs.len() - 1)
    }

    /// Removes and returns the smallest record, if `predicate` holds for it.
    pub(crate) fn pop_if(
        &mut self,
        predicate: impl Fn(&Record) -> bool,
    ) -> Result<Option<Record>, ImportError> {
        let buffered = self.buffered.peek().map(|Reverse(record)| record);
        let spilled = self.run_heads.peek().map(|Reverse((record, _))| record);
        let is_buffered = buffered.is_some_and(|first| spilled.is_none_or(|other| first < other));
        let smallest = if is_buffered { buffered } else { spilled };
        if !smallest.is_some_and(predicate) {
            return Ok(None);
        }
        if is_buffered {
            return Ok(self.buffered.pop().map(|Reverse(record)| record));
        }
        let Reverse((record, run_index)) = self.run_heads.pop().expect("it was just peeked");
        self.advance_run(run_index)?;
        Ok(Some(record))
    }

    fn advance_run(&mut self, run_index: usize) -> Result<(), ImportError> {
        let record = self.runs[run_index].read_record()?;
        self.run_heads.extend(record.map(|record| Reverse((record, run_index))));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use freshledger_protocol::Identifier;

    use super::*;
    use crate::record::{Attribute, Object, RecordKey};

    #[test]
    fn queue_matches_an_in_memory_heap_across_spills() {
        let (mut queue, mut model) = (SpillQueue::default(), BinaryHeap::new());
        for position in 0..5 * BUFFERED_RECORDS_MAX as u64 {
            let document = Identifier::parse("document", (position % 50_000).to_string()).unwrap();
            let object = Object::Document(document);
            let key = RecordKey::new(&object.compute_key(), &object, &Attribute::Status);
            let record = Record { key, position, value: None };
            model.push(Reverse(record.clone()));
            queue.push(record).unwrap();
            if position % 4 == 0 {
                assert_eq!(queue.pop_if(|_| false).unwrap(), None);
                assert_eq!(queue.pop_if(|_| true).unwrap().map(Reverse), model.pop());
            }
        }
        assert_eq!(queue.runs.len(), 3);
        while let Some(Reverse(expected)) = model.pop() {
            assert_eq!(queue.pop_if(|_| true).unwrap(), Some(expected));
        }
        assert_eq!(queue.pop_if(|_| true).unwrap(), None);
    }
}
