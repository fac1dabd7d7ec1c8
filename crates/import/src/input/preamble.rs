//! Tells titles from rows among the lines above a table's header. Sorting a file moves rows there.

use freshledger_protocol::{Identifier, Principal};

use super::columns::{ACCOUNT, DOCUMENT, GROUP, PARENT, STATUS, is_status};
use super::csv::{CsvRecord, Field};
use super::header::{Header, SEPARATORS, count_used_fields};
use super::rules::{InputRules, is_column_name};
use crate::ImportError;

/// A line above the header that is either a title, or the row of a document without a parent.
#[derive(Debug, Clone)]
pub(crate) struct AmbiguousTitle {
    pub(crate) line_number: u64,
    pub(crate) document: Identifier,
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
            let record = self.parse_record(index, header.separator);
            let fields = record.list_fields();
            if is_row(&fields, header) {
                return Err(ImportError::for_row_above_header(line_number));
            }
            if SEPARATORS.into_iter().any(|it| self.starts_other_table(index, it, rules)) {
                let reason = "another table precedes the header; import each table by itself, \
                              with --map-column or --columns if its columns have other names";
                return Err(ImportError::at_line(line_number, reason));
            }
            if header.has_documents() && fields.len() > 1 {
                let document = Identifier::parse("document", get_text(&fields, header, DOCUMENT));
                titles.extend(document.map(|document| AmbiguousTitle { line_number, document }));
            }
        }
        Ok(titles)
    }

    /// Parses the record that starts at `self.lines[index]`. A quoted field may span lines.
    fn parse_record(&self, index: usize, separator: u8) -> CsvRecord {
        let mut record = CsvRecord::new(separator);
        for (_, line) in &self.lines[index..] {
            if record.append_line(line) {
                break;
            }
        }
        record
    }

    /// Returns whether `self.lines[index]` is a membership, a narrowing status, or a header of
    /// documents that a row follows.
    fn starts_other_table(&self, index: usize, separator: u8, rules: &InputRules) -> bool {
        let record = self.parse_record(index, separator);
        let fields = record.list_fields();
        let has_field = |predicate: &dyn Fn(&str) -> bool| {
            fields.iter().any(|field| predicate(field.text.trim()))
        };
        // `Status,Active` or `Status,Deleted` describes the filter of a report.
        let has_status = has_field(&|it| is_status(it) && !it.eq_ignore_ascii_case("active"))
            && !has_field(&|it| is_column_name(it.trim_end_matches(':'), "status"));
        let has_membership = has_field(&|it| Identifier::parse_group(it).is_ok())
            && has_field(&|it| Principal::parse_account(it).is_ok());
        // In lower case, unlike the label of `Document,Permissions`.
        let is_document_name = |name: &str| {
            (name == "id" || rules.find_column(name) == Some(DOCUMENT))
                && !name.contains(char::is_uppercase)
        };
        let has_header = has_field(&is_document_name)
            && index + 1 < self.lines.len()
            && self.parse_record(index + 1, separator).count_fields() == fields.len();
        count_used_fields(&fields) > 1 && (has_status || has_membership || has_header)
    }
}

/// Returns whether `fields` are a membership, an account, or a document with a parent or a status.
fn is_row(fields: &[Field], header: &Header) -> bool {
    let get_value = |column| get_text(fields, header, column);
    if !header.has_documents() {
        return fields.len() > 1
            && (Identifier::parse_group(get_value(GROUP)).is_ok()
                || Principal::parse_account(get_value(ACCOUNT)).is_ok());
    }
    // A space follows the comma of `Documents, May 2030`, and `Exported by:` is a label.
    let is_prose = header.column_indexes[PARENT].is_some_and(|index| {
        fields.get(index).is_some_and(|field| field.find_padding().is_at_start)
            && !header.paddings[index].is_at_start
    }) || get_value(DOCUMENT).ends_with(':');
    let has_parent = !get_value(PARENT).is_empty() && !is_prose;
    !get_value(DOCUMENT).is_empty() && (has_parent || is_status(get_value(STATUS)))
}

/// Returns the trimmed field that `header` assigns to `column`, or an empty text.
fn get_text<'a>(fields: &[Field<'a>], header: &Header, column: usize) -> &'a str {
    header.column_indexes[column].and_then(|it| fields.get(it)).map_or("", |it| it.text.trim())
}
