//! The lines above a table's header. Sorting a file moves rows there, so only a line with one filled
//! field is a title.

use freshledger_protocol::{Identifier, Principal};

use super::columns::{ACCOUNT, DOCUMENT, PARENT, STATUS};
use super::header::Header;
use super::records::{RecordReader, SEPARATORS};
use super::{LineReader, TableFormat};
use crate::ImportError;

/// A title that may also be the row of a document without a parent. Only the ledger can tell.
#[derive(Debug, Clone)]
pub(crate) struct AmbiguousTitle {
    pub(crate) line_number: u64,
    pub(crate) document: Identifier,
    /// Whether the table has the column `parent`.
    pub(crate) clears_parent: bool,
    /// Whether the table has the column `status`.
    pub(crate) untrashes: bool,
}

/// Returns whether `line` has at most one filled field, whichever its separator is.
pub(super) fn is_title(line: &str, format: Option<TableFormat>) -> bool {
    let text = line.trim_matches(|it: char| {
        it.is_whitespace() || it == '\u{feff}' || SEPARATORS.contains(&it)
    });
    let quoted_text = text.strip_prefix('"').and_then(|it| it.strip_suffix('"'));
    let is_quoted = quoted_text.is_some_and(|it| !it.replace("\"\"", "").contains('"'));
    !text.contains(SEPARATORS) || is_quoted && format != Some(TableFormat::Text)
}

/// Returns the separator at the end of `line`, if `line` has one filled field in a table with that
/// separator. A spreadsheet pads a title in this way, and does not quote the other separators in it.
pub(super) fn find_padding_separator(line: &str) -> Option<char> {
    let line = line.trim_end_matches(['\r', '\n', ' ']);
    let separator = line.chars().next_back().filter(|it| SEPARATORS.contains(it))?;
    (!line.trim_matches(separator).contains(separator)).then_some(separator)
}

/// Returns those of `titles` that would be documents below `header`. Fails for an account's row, and
/// for a line that is a title only with another separator.
pub(super) fn find_ambiguous_titles(
    titles: &[(u64, String)],
    header: &Header,
    format: Option<TableFormat>,
) -> Result<Vec<AmbiguousTitle>, ImportError> {
    let mut ambiguous_titles = Vec::new();
    for &(line_number, ref title) in titles {
        if !is_title(title, format) && find_padding_separator(title) != Some(header.separator) {
            return Err(ImportError::for_row_above_header(line_number));
        }
        let mut reader = RecordReader::new(LineReader::from_line(title), header.separator, format);
        let fields = reader.read_record().map(|record| record.fields).unwrap_or_default();
        let get_text = |column: usize| {
            let index = header.column_indexes[column].filter(|_| fields.len() > 1);
            index.and_then(|index| fields.get(index)).map_or("", |field| field.text.trim())
        };
        if Principal::parse_account(get_text(ACCOUNT)).is_ok() {
            return Err(ImportError::for_row_above_header(line_number));
        }
        if header.has_documents()
            && let Ok(document) = Identifier::parse("document", get_text(DOCUMENT))
        {
            let [clears_parent, untrashes] =
                [PARENT, STATUS].map(|column| header.column_indexes[column].is_some());
            ambiguous_titles.push(AmbiguousTitle {
                line_number,
                document,
                clears_parent,
                untrashes,
            });
        }
    }
    Ok(ambiguous_titles)
}
