//! Reads the whole input into sorted runs of distinct rows for each shard.

use std::collections::HashSet;
use std::io::BufRead;
use std::sync::atomic::Ordering;
use std::thread;
use std::time::SystemTime;

use freshledger_protocol::limits::DOCUMENT_GROUPS_MAX;
use freshledger_protocol::{Identifier, Principal, UnixTime};
use freshledger_transport::FileError;
use parking_lot::Mutex;
use serde::Deserialize;

use crate::hierarchy::{Hierarchy, ParentLines, record_parent_line};
use crate::input::{
    AmbiguousTitle, HeaderDetector, ID_COLUMN_NAMES, RoundingDetector, RowReader, SuspectedHeaders,
    open_text,
};
use crate::record::{Attribute, Object, Record, RecordKey, Value};
use crate::spill_queue::{Run, RunWriter, SpillQueue};
use crate::{IdDamage, ImportError, ImportOptions, Progress};

/// One thread at a time splits off a block of this size, and parses it beside the others.
const BLOCK_BYTES: usize = 1 << 20;
const PARSER_COUNT_MAX: usize = 12;

type Detectors = [RoundingDetector; ID_COLUMN_NAMES.len()];

/// What to do with rows that give one grant, membership, parent or status different values.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum ConflictPolicy {
    /// Fail, and name both lines.
    Reject,
    /// Use the last of the rows.
    Last,
    /// Use an unexpired row, with the highest role and then the latest expiry. Fail for a parent or a status.
    Highest,
}

/// The distinct rows of a file, in one run of each kind for each shard.
#[derive(Debug)]
pub(crate) struct ValidatedFile {
    /// Statuses and parents.
    pub(crate) header_rows: Vec<Run>,
    /// Grants and memberships. A copy of a document's deletion precedes that document's grants.
    pub(crate) entry_rows: Vec<Run>,
    pub(crate) block_rows: Vec<Run>,
    /// Whether one of `entry_rows` can pass on the access that another gives.
    pub(crate) has_dependent_entries: bool,
    pub(crate) has_subgroups: bool,
    pub(crate) hierarchy: Hierarchy,
    pub(crate) title_lines: Vec<u64>,
    /// Those whose document has no row below the header.
    pub(crate) ambiguous_titles: Vec<AmbiguousTitle>,
}

/// One shard's part of a [`ValidatedFile`].
struct SortedRows {
    header_rows: Run,
    entry_rows: Run,
    block_rows: Run,
    row_count: u64,
    has_subgroups: bool,
    has_grants: bool,
    has_memberships: bool,
    /// The results of [`SuspectedHeaders::list_references`].
    referenced_ids: HashSet<Identifier>,
}

pub(crate) fn validate_file(
    ImportOptions { path, rules, conflict_policy, .. }: &ImportOptions,
    shard_count: u8,
    progress: &Progress,
) -> Result<ValidatedFile, ImportError> {
    let input = open_text(path).map_err(|error| FileError::new(path, error))?;
    let mut reader = RowReader::new(input, rules)?;
    let ambiguous_titles = Mutex::new(std::mem::take(&mut reader.ambiguous_titles));
    let title_lines = std::mem::take(&mut reader.title_lines);
    let may_have_headers = reader.is_table() && !rules.has_verbatim_ids;
    let reader = Mutex::new(Some(reader));
    let queues: Vec<Mutex<SpillQueue>> = (0..shard_count).map(|_| Mutex::default()).collect();
    let thread_count = thread::available_parallelism().map_or(1, usize::from).min(PARSER_COUNT_MAX);
    let detectors = map_in_parallel(0..thread_count, |_| {
        // After an error no thread starts another block. Earlier blocks are still parsed.
        distribute_rows(&reader, &queues, &ambiguous_titles, progress)
            .inspect_err(|_| *reader.lock() = None)
    })?;
    let (detectors, header_detectors): (Vec<_>, _) = detectors.into_iter().unzip();
    let headers = if may_have_headers {
        SuspectedHeaders::new(header_detectors)
    } else {
        SuspectedHeaders::default()
    };
    if !rules.has_verbatim_ids {
        require_exact_numbers(&detectors)?;
    }
    let (parent_lines, now) = (Mutex::default(), SystemTime::now().into());
    let shard_rows = map_in_parallel(queues, |queue| {
        sort_rows(queue.into_inner(), *conflict_policy, now, &parent_lines, &headers)
    })?;
    headers
        .require_references(shard_rows.iter().flat_map(|it| it.referenced_ids.clone()).collect())?;
    progress.total_row_count.get_or_init(|| shard_rows.iter().map(|it| it.row_count).sum());
    let has_subgroups = shard_rows.iter().any(|it| it.has_subgroups);
    let has_dependent_entries = has_subgroups
        || shard_rows.iter().any(|it| it.has_grants)
            && shard_rows.iter().any(|it| it.has_memberships);
    let block_rows = shard_rows.iter().map(|it| it.block_rows.clone()).collect();
    let (header_rows, entry_rows): (Vec<_>, Vec<_>) =
        shard_rows.into_iter().map(|it| (it.header_rows, it.entry_rows)).unzip();
    let runs = header_rows.iter().chain(&entry_rows);
    let hierarchy = Hierarchy::from_rows(runs, &parent_lines.into_inner())?;
    Ok(ValidatedFile {
        header_rows,
        entry_rows,
        block_rows,
        has_dependent_entries,
        has_subgroups,
        hierarchy,
        title_lines,
        ambiguous_titles: ambiguous_titles.into_inner(),
    })
}

/// Runs `task` on a thread for each item. Of several errors it returns that of the first line.
fn map_in_parallel<T: Send, U: Send>(
    items: impl IntoIterator<Item = T>,
    task: impl Fn(T) -> Result<U, ImportError> + Sync,
) -> Result<Vec<U>, ImportError> {
    let mut results: Vec<_> = thread::scope(|scope| {
        let threads: Vec<_> = items.into_iter().map(|item| scope.spawn(|| task(item))).collect();
        threads.into_iter().map(|thread| thread.join().expect("the task does not panic")).collect()
    });
    results.sort_by_key(|result| {
        result.as_ref().err().and_then(ImportError::get_line_number).unwrap_or(u64::MAX)
    });
    results.into_iter().collect()
}

/// Parses blocks of `reader` until it ends, and pushes each row to its shard's queue.
/// Removes those of `titles` that a row overrides, because that row's write must not fail a repetition.
fn distribute_rows(
    reader: &Mutex<Option<RowReader<impl BufRead>>>,
    queues: &[Mutex<SpillQueue>],
    titles: &Mutex<Vec<AmbiguousTitle>>,
    progress: &Progress,
) -> Result<(Detectors, HeaderDetector), ImportError> {
    let (mut detectors, mut header_detector) = (Detectors::default(), HeaderDetector::default());
    let title_documents = Vec::from_iter(titles.lock().iter().map(|title| title.document.clone()));
    let read_block = || reader.lock().as_mut().map_or(Ok(None), |it| it.read_block(BLOCK_BYTES));
    let mut shard_rows = vec![Vec::new(); queues.len()];
    while let Some(mut block) = read_block()? {
        while let Some(row) = block.read_row()? {
            for (detector, id) in detectors.iter_mut().zip(row.list_ids()) {
                if let Some((id, is_numeric)) = id {
                    detector.record_id(row.line_number, id.as_str(), is_numeric);
                }
            }
            header_detector.record_row(&row);
            if let Object::Document(document) = &row.object
                && title_documents.contains(document)
            {
                titles.lock().retain(|title| title.document != *document);
            }
            let object_key = row.object.compute_key();
            let records = &mut shard_rows[object_key.compute_shard(queues.len() as u8).index()];
            for (attribute, value) in row.values.into_iter().flatten() {
                let key = RecordKey::new(&object_key, &row.object, &attribute);
                records.push(Record { key, position: row.line_number, value: Some(value) });
            }
        }
        // All queues fill at about the same time. In one order, every thread would wait for each spill.
        let first_index = rand::random_range(0..queues.len());
        for index in (first_index..queues.len()).chain(0..first_index) {
            progress.read_row_count.fetch_add(shard_rows[index].len() as u64, Ordering::Relaxed);
            let mut queue = queues[index].lock();
            shard_rows[index].drain(..).try_for_each(|row| queue.push(row))?;
        }
    }
    Ok((detectors, header_detector))
}

/// Fails if a spreadsheet has rounded the ids of a column.
fn require_exact_numbers(thread_detectors: &[Detectors]) -> Result<(), ImportError> {
    for (index, field) in ID_COLUMN_NAMES.into_iter().enumerate() {
        let column_detectors = thread_detectors.iter().map(|detectors| detectors[index]);
        if let Some(line_number) = RoundingDetector::find_rounded_line(column_detectors) {
            let damage = IdDamage::RoundedNumber;
            return Err(ImportError::DamagedId { line_number, field, id: None, damage });
        }
    }
    Ok(())
}

fn sort_rows(
    mut queue: SpillQueue,
    policy: ConflictPolicy,
    now: UnixTime,
    parent_lines: &Mutex<ParentLines>,
    headers: &SuspectedHeaders,
) -> Result<SortedRows, ImportError> {
    let (mut header_rows, mut entry_rows) = (RunWriter::new(None)?, RunWriter::new(None)?);
    let (mut row_count, mut deletion) = (0, None::<Record>);
    let (mut has_grants, mut has_memberships, mut has_subgroups) = (false, false, false);
    let mut block_rows = RunWriter::new(None)?;
    let (mut group_counter, mut referenced_ids) = (GroupCounter::default(), HashSet::new());
    while let Some(mut row) = queue.pop_if(|_| true)? {
        while let Some(later) = queue.pop_if(|next| next.key == row.key)? {
            row = resolve_conflict(row, later, policy, now)?;
        }
        row_count += 1;
        referenced_ids.extend(headers.list_references(&row));
        if let Some(parent) = row.find_parent().cloned() {
            record_parent_line(&mut parent_lines.lock(), parent, row.position);
        }
        if let Some(Value::Entry(role, _)) = row.value {
            has_grants |= role.is_some();
            has_memberships |= role.is_none();
            has_subgroups |= row.is_subgroup();
            if let Some(deletion) = deletion.take().filter(|it| it.key.has_same_object(&row.key)) {
                entry_rows.write_record(&deletion)?;
            }
            entry_rows.write_record(&row)?;
            if role.is_some() {
                group_counter.count_row(row)?;
            }
        } else if row.value == Some(Value::Blocked) {
            block_rows.write_record(&row)?;
        } else {
            header_rows.write_record(&row)?;
            deletion = row.is_deletion().then_some(row).or(deletion);
        }
    }
    let (header_rows, entry_rows) = (header_rows.into_run()?, entry_rows.into_run()?);
    let block_rows = block_rows.into_run()?;
    Ok(SortedRows {
        header_rows,
        entry_rows,
        block_rows,
        has_subgroups,
        row_count,
        has_grants,
        has_memberships,
        referenced_ids,
    })
}

fn resolve_conflict(
    earlier: Record,
    mut later: Record,
    policy: ConflictPolicy,
    now: UnixTime,
) -> Result<Record, ImportError> {
    // A row without a restriction keeps that of an earlier row, as it keeps that of the ledger.
    if let Some(is_restricted) = earlier.find_restriction()
        && (is_restricted || earlier.find_parent() == later.find_parent())
    {
        later.set_default_restriction(is_restricted);
    }
    let difference = match (policy, &earlier.value, &later.value) {
        _ if policy == ConflictPolicy::Last || earlier.value == later.value => return Ok(later),
        (_, Some(Value::Parent(parent, _)), Some(Value::Parent(later_parent, _)))
            if parent == later_parent && earlier.lacks_restriction() =>
        {
            return Ok(later);
        }
        (
            ConflictPolicy::Highest,
            &Some(Value::Entry(role, expiry)),
            &Some(Value::Entry(later_role, later_expiry)),
        ) => {
            let rank_entry = |role, expires_at: Option<UnixTime>| {
                (expires_at.is_none_or(|it| it > now), role, expires_at.is_none(), expires_at)
            };
            let is_higher = rank_entry(later_role, later_expiry) > rank_entry(role, expiry);
            return Ok(if is_higher { later } else { earlier });
        }
        (_, Some(Value::Entry(..)), _) => {
            "the same principal another role or expiry; remove one, or pass --on-conflict last or \
             --on-conflict highest"
        }
        _ => "the same id another parent or status; remove one, or pass --on-conflict last",
    };
    Err(ImportError::at_line(
        later.position,
        format!("line {} gives {difference}", earlier.position),
    ))
}

/// Counts the group grants of each document in a sorted sequence of distinct rows.
#[derive(Default)]
struct GroupCounter {
    last_group_grant: Option<RecordKey>,
    group_count: usize,
}

impl GroupCounter {
    fn count_row(&mut self, row: Record) -> Result<(), ImportError> {
        let (_, Attribute::Entry(Principal::Group(_))) = row.key.decode_fields() else {
            return Ok(());
        };
        let is_same =
            self.last_group_grant.as_ref().is_some_and(|last| last.has_same_object(&row.key));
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
