//! Reads the whole input into one sorted run of distinct rows for each shard.

use std::fs::File;
use std::path::Path;
use std::sync::atomic::Ordering;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::thread;

use freshledger_protocol::limits::DOCUMENT_GROUPS_MAX;
use freshledger_protocol::{Hash, ObjectKey, Principal};
use freshledger_transport::FileError;
use serde::Deserialize;
use sha2::{Digest, Sha256};

use crate::input::{Row, RowReader};
use crate::record::{GrantKey, Record};
use crate::spill_queue::{Run, RunWriter, SpillQueue};
use crate::{ImportError, Progress};

/// Rows go to a shard's sorting thread in chunks of this size.
const CHUNK_ROW_COUNT: usize = 1024;

/// What to do with rows that give one principal different roles on one document.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum ConflictPolicy {
    /// Fail, and name both lines.
    Reject,
    /// Use the last of the rows.
    Last,
    /// Use the highest role.
    Highest,
}

pub(crate) struct ValidatedFile {
    pub(crate) shard_rows: Vec<Run>,
    /// Depends only on the set of rows, not on their order or the file's format.
    pub(crate) digest: Hash,
}

pub(crate) fn validate_file(
    path: &Path,
    shard_count: u8,
    policy: ConflictPolicy,
    progress: &Progress,
) -> Result<ValidatedFile, ImportError> {
    let file = File::open(path).map_err(|error| FileError::new(path, error))?;
    let reader = RowReader::new(file)?;
    let (shard_rows, digests): (Vec<Run>, Vec<Hash>) = thread::scope(|scope| {
        let (senders, sorters): (Vec<_>, Vec<_>) = (0..shard_count)
            .map(|_| {
                let (sender, receiver) = sync_channel(2);
                (sender, scope.spawn(move || sort_rows(&receiver, policy)))
            })
            .unzip();
        distribute_rows(reader, senders, progress)?;
        let results =
            sorters.into_iter().map(|sorter| sorter.join().expect("sorting does not panic"));
        results.collect::<Result<_, ImportError>>()
    })?;
    progress.total_row_count.get_or_init(|| shard_rows.iter().map(Run::remaining_count).sum());
    Ok(ValidatedFile { shard_rows, digest: Sha256::digest(digests.concat()).into() })
}

/// Sends each row to its shard. A send fails only if that thread has an error of its own to report.
fn distribute_rows(
    mut reader: RowReader<File>,
    senders: Vec<SyncSender<Vec<Record>>>,
    progress: &Progress,
) -> Result<(), ImportError> {
    let mut chunks = vec![Vec::new(); senders.len()];
    while let Some(Row { line_number, document, principal, role }) = reader.read_row()? {
        let object = ObjectKey::for_document(&document);
        let key = GrantKey::new(&object, &document, &principal);
        let index = object.compute_shard(senders.len() as u8).index();
        chunks[index].push(Record { key, position: line_number, role: Some(role) });
        if chunks[index].len() == CHUNK_ROW_COUNT {
            progress.read_row_count.fetch_add(CHUNK_ROW_COUNT as u64, Ordering::Relaxed);
            let chunk = std::mem::replace(&mut chunks[index], Vec::with_capacity(CHUNK_ROW_COUNT));
            if senders[index].send(chunk).is_err() {
                break;
            }
        }
    }
    for (sender, chunk) in senders.into_iter().zip(chunks) {
        let _ = sender.send(chunk);
    }
    Ok(())
}

/// Returns one shard's distinct rows in order, and their digest.
fn sort_rows(
    chunks: &Receiver<Vec<Record>>,
    policy: ConflictPolicy,
) -> Result<(Run, Hash), ImportError> {
    let mut queue = SpillQueue::default();
    chunks.iter().flatten().try_for_each(|row| queue.push(row))?;
    let (mut output, mut hasher) = (RunWriter::new(None)?, Sha256::new());
    let mut group_counter = GroupCounter::default();
    while let Some(mut row) = queue.pop_if(|_| true)? {
        while let Some(later) = queue.pop_if(|next| next.key == row.key)? {
            row = resolve_conflict(row, later, policy)?;
        }
        output.write_record(&row)?;
        hasher.update(row.key.as_bytes());
        hasher.update(row.role.map(|role| role as u8).as_slice());
        group_counter.count_row(row)?;
    }
    Ok((output.into_run()?, hasher.finalize().into()))
}

fn resolve_conflict(
    earlier: Record,
    later: Record,
    policy: ConflictPolicy,
) -> Result<Record, ImportError> {
    match policy {
        ConflictPolicy::Reject if later.role != earlier.role => Err(ImportError::at_line(
            later.position,
            format!(
                "line {} gives the same principal another role on this document; remove one, or \
                 pass --on-conflict last or --on-conflict highest",
                earlier.position
            ),
        )),
        ConflictPolicy::Highest if later.role < earlier.role => Ok(earlier),
        _ => Ok(later),
    }
}

/// Counts the group grants of each document in a sorted sequence of distinct rows.
#[derive(Default)]
struct GroupCounter {
    last_group_grant: Option<GrantKey>,
    group_count: usize,
}

impl GroupCounter {
    fn count_row(&mut self, row: Record) -> Result<(), ImportError> {
        let (_, Principal::Group(_)) = row.key.decode_fields() else { return Ok(()) };
        let is_same =
            self.last_group_grant.as_ref().is_some_and(|last| last.has_same_document(&row.key));
        self.group_count = if is_same { self.group_count + 1 } else { 1 };
        self.last_group_grant = Some(row.key);
        if self.group_count > DOCUMENT_GROUPS_MAX {
            let reason =
                format!("the document exceeds the limit of {DOCUMENT_GROUPS_MAX} group grants");
            return Err(ImportError::at_line(row.position, reason));
        }
        Ok(())
    }
}
