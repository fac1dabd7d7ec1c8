//! Finds the header of a second table whose names the import does not know, below a table of parents.
//!
//! Such a header is also a valid row, and the rows after it may have their columns in another order. A
//! row is taken for one if no other row names either of its ids as a parent, and both are made of
//! common column names, or both are words while the table's other ids have digits.

use std::collections::HashSet;

use freshledger_protocol::Identifier;

use super::Row;
use crate::ImportError;
use crate::record::{Object, Value};

const COLUMN_WORDS: &str = "ancestor child container descendant dest destination dir directory doc document \
    entity entry file fk folder from guid id identifier item key location name node object owner \
    page parent path pk ref resource source src state status target title to type uid uuid";
/// With more rows of words than this, words are ordinary ids of the table.
const WORD_ROW_COUNT_MAX: u64 = 16;
/// Bounds the memory of one parser.
const CANDIDATE_COUNT_MAX: usize = 4_096;

/// A row whose document and parent have no digit.
struct Candidate {
    line_number: u64,
    ids: [Identifier; 2],
    has_column_words: bool,
}

/// Collects the rows that may be headers.
#[derive(Default)]
pub(crate) struct HeaderDetector {
    /// The rows with a parent in which both ids have a digit, only one has, and none has.
    digit_row_count: u64,
    mixed_row_count: u64,
    word_row_count: u64,
    candidates: Vec<Candidate>,
}

impl HeaderDetector {
    pub(crate) fn record_row(&mut self, row: &Row) {
        let (Object::Document(document), [_, Some((_, Value::Parent(Some(parent), _)))]) =
            (&row.object, &row.values)
        else {
            return;
        };
        let ids = [document, &**parent];
        match ids.map(|id| id.as_str().bytes().any(|byte| byte.is_ascii_digit())) {
            [true, true] => self.digit_row_count += 1,
            [true, false] | [false, true] => self.mixed_row_count += 1,
            [false, false] => {
                self.word_row_count += 1;
                let has_column_words = ids.iter().all(|id| is_made_of_column_words(id.as_str()));
                if self.word_row_count <= WORD_ROW_COUNT_MAX
                    || has_column_words && self.candidates.len() < CANDIDATE_COUNT_MAX
                {
                    let (line_number, ids) = (row.line_number, ids.map(Identifier::clone));
                    self.candidates.push(Candidate { line_number, ids, has_column_words });
                }
            }
        }
    }
}

/// The rows that resemble headers by their own text.
#[derive(Default)]
pub(crate) struct SuspectedHeaders {
    candidates: Vec<Candidate>,
    line_numbers: HashSet<u64>,
    ids: HashSet<Identifier>,
}

impl SuspectedHeaders {
    /// `detectors` have together seen every row of a table.
    pub(crate) fn new(detectors: Vec<HeaderDetector>) -> Self {
        let sum_counts =
            |get_count: fn(&HeaderDetector) -> u64| detectors.iter().map(get_count).sum::<u64>();
        let word_row_count = sum_counts(|it| it.word_row_count);
        let are_words_unusual = word_row_count <= WORD_ROW_COUNT_MAX
            && sum_counts(|it| it.digit_row_count)
                > 2 * (word_row_count + sum_counts(|it| it.mixed_row_count));
        let candidates = detectors.into_iter().flat_map(|detector| detector.candidates);
        let candidates =
            Vec::from_iter(candidates.filter(|it| it.has_column_words || are_words_unusual));
        Self {
            line_numbers: candidates.iter().map(|it| it.line_number).collect(),
            ids: candidates.iter().flat_map(|it| it.ids.clone()).collect(),
            candidates,
        }
    }

    /// Returns whether `parent`, in the row at `line_number`, shows that a suspected name is an id.
    pub(crate) fn is_reference(&self, parent: &Identifier, line_number: u64) -> bool {
        self.ids.contains(parent) && !self.line_numbers.contains(&line_number)
    }

    /// Fails for the first of the rows that has none of `referenced_ids`.
    pub(crate) fn require_references(
        &self,
        referenced_ids: &HashSet<Identifier>,
    ) -> Result<(), ImportError> {
        let headers = self
            .candidates
            .iter()
            .filter(|it| !it.ids.iter().any(|id| referenced_ids.contains(id)));
        let line_number = headers.map(|it| it.line_number).min();
        line_number.map_or(Ok(()), |line_number| {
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
