//! Finds the header of a second table whose names the import does not know, below a table of parents.
//!
//! Such a header is also a valid row, and the rows after it may have their columns in another order. A
//! row is suspected if both its ids are made of common column names. It is refused if rows follow it, and no
//! id links it to an unsuspected row.

use std::collections::{HashMap, HashSet};

use freshledger_protocol::Identifier;

use super::Row;
use crate::ImportError;
use crate::record::{Object, Record, Value};

const COLUMN_WORDS: &str = "ancestor child container descendant dest destination dir directory doc document \
    entity entry file fk folder from guid id identifier item key location name node object owner \
    page parent path pk ref resource source src state status target title to type uid uuid";
/// Bounds the memory of one parser.
const CANDIDATE_COUNT_MAX: usize = 4_096;

/// A row whose document and parent are made of [`COLUMN_WORDS`].
struct Candidate {
    line_number: u64,
    ids: [Identifier; 2],
}

/// Collects the rows that may be headers.
#[derive(Default)]
pub(crate) struct HeaderDetector {
    last_line_number: u64,
    candidates: Vec<Candidate>,
}

impl HeaderDetector {
    pub(crate) fn record_row(&mut self, row: &Row) {
        self.last_line_number = self.last_line_number.max(row.line_number);
        let (Object::Document(document), [_, Some((_, Value::Parent(Some(parent), _)))]) =
            (&row.object, &row.values)
        else {
            return;
        };
        let ids = [document, &**parent];
        // No column word has a digit, and this test is the cheaper one.
        if !ids.iter().any(|id| id.as_str().bytes().any(|byte| byte.is_ascii_digit()))
            && ids.iter().all(|id| is_made_of_column_words(id.as_str()))
            && self.candidates.len() < CANDIDATE_COUNT_MAX
        {
            let (line_number, ids) = (row.line_number, ids.map(Identifier::clone));
            self.candidates.push(Candidate { line_number, ids });
        }
    }
}

/// The rows that resemble headers by their own text.
#[derive(Default)]
pub(crate) struct SuspectedHeaders {
    candidates: Vec<Candidate>,
    line_numbers: HashSet<u64>,
    /// The indexes of the `candidates` that name each id.
    candidate_indexes: HashMap<Identifier, Vec<usize>>,
}

impl SuspectedHeaders {
    /// `detectors` have together seen every row of a table.
    pub(crate) fn new(detectors: Vec<HeaderDetector>) -> Self {
        let last_line_number = detectors.iter().map(|it| it.last_line_number).max();
        let candidates = detectors.into_iter().flat_map(|detector| detector.candidates);
        let candidates =
            Vec::from_iter(candidates.filter(|it| Some(it.line_number) != last_line_number));
        let mut candidate_indexes = HashMap::<_, Vec<_>>::new();
        for (index, candidate) in candidates.iter().enumerate() {
            for id in candidate.ids.clone() {
                candidate_indexes.entry(id).or_default().push(index);
            }
        }
        let line_numbers = candidates.iter().map(|it| it.line_number).collect();
        Self { candidates, line_numbers, candidate_indexes }
    }

    /// Lists the suspected names that `row` shows to be ids.
    pub(crate) fn list_references(&self, row: &Record) -> Vec<Identifier> {
        if self.candidates.is_empty() || self.line_numbers.contains(&row.position) {
            return Vec::new();
        }
        let ids = row.key.find_document().into_iter().chain(row.find_parent().cloned());
        ids.filter(|id| self.candidate_indexes.contains_key(id)).collect()
    }

    /// Fails for the first of the rows that no chain of shared ids links to one of `referenced_ids`.
    pub(crate) fn require_references(
        mut self,
        mut referenced_ids: Vec<Identifier>,
    ) -> Result<(), ImportError> {
        while let Some(id) = referenced_ids.pop() {
            for index in self.candidate_indexes.remove(&id).unwrap_or_default() {
                self.line_numbers.remove(&self.candidates[index].line_number);
                referenced_ids.extend(self.candidates[index].ids.clone());
            }
        }
        self.line_numbers.into_iter().min().map_or(Ok(()), |line_number| {
            Err(ImportError::at_line(line_number, OTHER_HEADER_REASON))
        })
    }
}

pub(super) const OTHER_HEADER_REASON: &str = "the row looks like the header of another table; import each \
                                              table by itself, or pass --verbatim-ids if it is a row";

/// Returns whether `text` has only [`COLUMN_WORDS`], as in `Parent Key`, `folder_id` or `itemRef`.
fn is_made_of_column_words(text: &str) -> bool {
    let text = text.trim_start_matches([' ', '_', '-', '.']);
    let is_prefix =
        |word: &&str| text.get(..word.len()).is_some_and(|it| it.eq_ignore_ascii_case(word));
    COLUMN_WORDS.split(' ').filter(is_prefix).any(|word| {
        let rest = &text[word.len()..];
        rest.is_empty() || is_made_of_column_words(rest)
    })
}
