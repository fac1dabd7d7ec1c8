//! Tells titles from rows among the lines above a table's header. Sorting a file moves rows there.

use freshledger_protocol::{Identifier, Principal};

use super::columns::{ACCOUNT, DOCUMENT, GROUP, PARENT, PRINCIPAL, STATUS, is_status};
use super::copy_text::decode_copy_text;
use super::csv::{CsvRecord, Field, Quoting};
use super::header::{Header, SEPARATORS, count_used_fields};
use super::rules::{InputRules, TableFormat, holds_value, is_column_name};
use crate::ImportError;

/// A line above the header that is either a title, or the row of a document without a parent.
#[derive(Debug, Clone)]
pub(crate) struct AmbiguousTitle {
    pub(crate) line_number: u64,
    pub(crate) document: Identifier,
    /// Whether the table has the column `parent`.
    pub(crate) clears_parent: bool,
    /// Whether the table has the column `status`.
    pub(crate) untrashes: bool,
}

/// The text and the quoting of each field of a line.
struct ParsedLine(Vec<(String, Quoting)>);

impl ParsedLine {
    fn list_fields(&self) -> Vec<Field<'_>> {
        self.0.iter().map(|(text, quoting)| Field { text, quoting: *quoting }).collect()
    }
}

/// The nonblank lines above the header, with their numbers.
#[derive(Default)]
pub(super) struct Preamble {
    lines: Vec<(u64, String)>,
}

impl Preamble {
    pub(super) fn push_line(&mut self, line_number: u64, line: &str) {
        self.lines.push((line_number, line.to_owned()));
    }

    /// Fails if a line is a row of `header`'s table or of another one. Returns the lines for which
    /// only the ledger can tell.
    pub(super) fn validate_titles(
        &self,
        header: &Header,
        rules: &InputRules,
    ) -> Result<Vec<AmbiguousTitle>, ImportError> {
        let mut titles = Vec::new();
        for (index, &(line_number, _)) in self.lines.iter().enumerate() {
            let record = self.parse_record(index, header.separator, rules);
            let fields = record.list_fields();
            if is_row(&fields, header, rules) {
                return Err(ImportError::for_row_above_header(line_number));
            }
            if SEPARATORS.into_iter().any(|it| self.starts_other_table(index, it, rules)) {
                let reason = "another table precedes the header; import each table by itself, \
                              with --map-column or --columns if its columns have other names, or \
                              remove this line if it is a title";
                return Err(ImportError::at_line(line_number, reason));
            }
            if header.has_documents() && fields.len() > 1 {
                let document = Identifier::parse("document", get_text(&fields, header, DOCUMENT));
                titles.extend(document.map(|document| AmbiguousTitle {
                    line_number,
                    document,
                    clears_parent: header.column_indexes[PARENT].is_some(),
                    untrashes: header.column_indexes[STATUS].is_some(),
                }));
            }
        }
        Ok(titles)
    }

    /// Parses the record that starts at `self.lines[index]`. A quoted field may span lines.
    /// With `--format text`, or if a quote is not closed, quotes are ordinary characters.
    fn parse_record(&self, index: usize, separator: u8, rules: &InputRules) -> ParsedLine {
        let mut record = CsvRecord::new(separator);
        if rules.format != Some(TableFormat::Text)
            && self.lines[index..].iter().any(|(_, line)| record.append_line(line))
        {
            let fields = record.list_fields().into_iter();
            return ParsedLine(fields.map(|it| (it.text.to_owned(), it.quoting)).collect());
        }
        let line = self.lines[index].1.trim_start_matches('\u{feff}').trim_end_matches('\n');
        let separator = char::from(separator);
        let texts = decode_copy_text(line, separator)
            .unwrap_or_else(|| line.split(separator).map(str::to_owned).collect());
        ParsedLine(texts.into_iter().map(|text| (text, Quoting::Unquoted)).collect())
    }

    /// Returns whether `self.lines[index]` is a membership, a narrowing status, or a header of
    /// documents that a row follows.
    fn starts_other_table(&self, index: usize, separator: u8, rules: &InputRules) -> bool {
        let record = self.parse_record(index, separator, rules);
        let fields = record.list_fields();
        let has_field = |predicate: &dyn Fn(&str) -> bool| {
            fields.iter().any(|field| predicate(field.text.trim()))
        };
        let has_word = |word: &str| has_field(&|it| it.eq_ignore_ascii_case(word));
        let has_account = has_field(&|it| Principal::parse_account(it).is_ok());
        // `Status,Deleted` describes the filter of a report, and only an account can be suspended.
        let has_status = !(has_word("status") || has_word("status:"))
            && (has_word("trashed") || has_word("deleted") || has_word("suspended") && has_account);
        let has_membership = has_account && has_field(&|it| Identifier::parse_group(it).is_ok());
        let is_document_name = |name: &str| {
            ["id", "document", "document_id"].iter().any(|it| is_column_name(name, it))
                || rules.find_column(name) == Some(DOCUMENT)
        };
        let has_header = has_field(&is_document_name)
            && (index + 1..self.lines.len()).any(|row_index| {
                let row = self.parse_record(row_index, separator, rules);
                row.0.len() == fields.len() && count_used_fields(&row.list_fields()) > 0
            });
        count_used_fields(&fields) > 1 && (has_status || has_membership || has_header)
    }
}

/// Returns whether `fields` are a membership, an account, or a document with a parent or a status.
fn is_row(fields: &[Field], header: &Header, rules: &InputRules) -> bool {
    let get_value = |column| get_text(fields, header, column);
    if !header.has_documents() {
        let has_membership =
            Identifier::parse_group(get_value(GROUP)).is_ok() && !get_value(PRINCIPAL).is_empty();
        return fields.len() > 1
            && (has_membership || Principal::parse_account(get_value(ACCOUNT)).is_ok());
    }
    let has_parent = !get_value(PARENT).is_empty() && !is_prose(fields, header, rules);
    !get_value(DOCUMENT).is_empty() && (has_parent || is_status(get_value(STATUS)))
}

/// Returns whether a space and a value follow each separator, as in `Documents, May 2030`, and
/// `header` has no such space. Without a valid status, that line is invalid below `header`.
fn is_prose(fields: &[Field], header: &Header, rules: &InputRules) -> bool {
    !rules.has_verbatim_ids
        && !header.paddings.iter().any(|padding| padding.is_at_start)
        && fields.iter().skip(1).all(|it| it.find_padding().is_at_start && holds_value(it.text))
}

/// Returns the trimmed field that `header` assigns to `column`, or an empty text.
fn get_text<'a>(fields: &[Field<'a>], header: &Header, column: usize) -> &'a str {
    header.column_indexes[column].and_then(|it| fields.get(it)).map_or("", |it| it.text.trim())
}
