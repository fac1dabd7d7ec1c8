//! Reads the rows of a table in CSV or in the text format of PostgreSQL's `COPY`.
//!
//! No header tells the two apart. Unless the caller states the format, each row is read in both,
//! and is refused if the readings differ. No row decides for another, so blocks parse in parallel.

use std::borrow::Cow;
use std::io::BufRead;

use freshledger_protocol::Role;

use super::columns::{
    ACCOUNT, COLUMN_NAMES, Columns, DOCUMENT, EXPIRES_AT, GROUP, PARENT, PRINCIPAL, ROLE, STATUS,
    is_nullable, is_status,
};
use super::copy_text::{NULL_FIELD, decode_nullable_fields, is_bytea};
use super::csv::{CsvRecord, Field, Padding, Quoting, TEXT_FORMAT_HINT};
use super::header::{Header, count_grant_parts, count_used_fields, is_header};
use super::lines::LineReader;
use super::preamble::AmbiguousTitle;
use super::row::has_short_offset;
use super::rules::{holds_value, is_column_name, trim_column_name};
use super::separator::select_separator;
use super::{InputRules, Row, TableFormat};
use crate::ImportError;

const FORMAT_HINT: &str = "pass --format text if backslashes escape and quotes are ordinary \
                           characters, as in PostgreSQL's COPY, and otherwise --format csv";

#[derive(Clone)]
pub(super) struct Table<'a> {
    rules: &'a InputRules,
    header: Header,
    record: CsvRecord,
    /// A misaligned row is no evidence against a separator, so it is refused only once that is selected.
    requires_alignment: bool,
}

/// One reading of a row.
#[derive(PartialEq)]
struct Reading<'a> {
    /// The value of each of [`COLUMN_NAMES`].
    values: Columns<&'a str>,
    /// The other columns that hold a value and are not ignored.
    unknown_columns: Vec<String>,
}

impl<'a> Table<'a> {
    /// Starts at the current line of `lines`, and leaves it before the first row.
    pub(super) fn open(
        lines: &mut LineReader<impl BufRead>,
        rules: &'a InputRules,
    ) -> Result<(Self, Vec<AmbiguousTitle>), ImportError> {
        let (header, titles) = if rules.columns.is_empty() {
            Header::read_from(lines, rules)?
        } else {
            lines.unread_line();
            let separator = select_separator(rules, &lines.line, lines.line_number)?;
            (Header::from_columns(rules, separator)?, Vec::new())
        };
        Ok((Self { requires_alignment: true, ..Self::new(rules, header) }, titles))
    }

    pub(super) fn new(rules: &'a InputRules, header: Header) -> Self {
        Self { rules, record: CsvRecord::new(header.separator), header, requires_alignment: false }
    }

    /// Returns the text of the record that starts on the current line of `lines`.
    pub(super) fn read_raw_record<'b>(
        &'b mut self,
        lines: &'b mut LineReader<impl BufRead>,
    ) -> Result<&'b str, ImportError> {
        if self.rules.format == Some(TableFormat::Text) || !lines.line.contains('"') {
            return Ok(&lines.line);
        }
        self.record.read_lines(lines)?;
        Ok(&self.record.raw_text)
    }

    pub(super) fn read_row(
        &mut self,
        lines: &mut LineReader<impl BufRead>,
    ) -> Result<Option<Row>, ImportError> {
        while lines.read_nonblank_line()? {
            let line_number = lines.line_number;
            let is_text = self.rules.format == Some(TableFormat::Text);
            if !is_text {
                self.record.read_lines(lines)?;
            }
            let may_be_text = lines.line_number == line_number && self.may_be_text();
            let line = lines.line.trim_start_matches('\u{feff}').trim_end_matches('\n');
            let separator = char::from(self.header.separator);
            let text =
                (is_text || may_be_text).then(|| decode_nullable_fields(line, separator)).flatten();
            let text_reading = self.read_text_fields(text.as_deref(), lines.has_line_ending);
            let reading = if is_text {
                text_reading.map_err(Cow::into_owned)
            } else {
                self.choose_reading(text_reading.ok().flatten(), lines.has_line_ending)
            };
            let reading = reading.map_err(|reason| ImportError::at_line(line_number, reason))?;
            if let Some(Reading { values, unknown_columns }) = reading {
                return self.rules.parse_row(line_number, values, unknown_columns).map(Some);
            }
        }
        Ok(None)
    }

    /// Returns whether the current record, of one line, must also be read as text.
    fn may_be_text(&self) -> bool {
        let Self { rules, header, record, .. } = self;
        // `COPY` separates with tabs by default. With another separator, a complete row is CSV.
        rules.format.is_none()
            && (header.separator == b'\t' || record.count_fields() != header.names.len())
            && memchr::memchr2(b'"', b'\\', record.raw_text.as_bytes()).is_some()
    }

    /// Reads the current record as CSV, and compares that with its `text_reading`.
    fn choose_reading<'b>(
        &'b self,
        text_reading: Option<Reading<'b>>,
        has_line_ending: bool,
    ) -> Result<Option<Reading<'b>>, String> {
        let fields = self.record.list_fields();
        fields.iter().try_for_each(|field| self.require_no_enclosed_row(field))?;
        let csv_reading = self.read_fields(&fields, has_line_ending);
        let is_tab = self.header.separator == b'\t';
        let is_complete = fields.len() == self.header.names.len();
        match (csv_reading, text_reading.filter(Reading::is_plausible_text)) {
            (Ok(Some(csv)), Some(text)) if csv != text => {
                if is_tab && !self.rules.has_verbatim_ids && text.differs_only_in_bytea(&csv) {
                    return Ok(Some(text));
                }
                Err(format!("a backslash or quote gives the row two readings; {FORMAT_HINT}"))
            }
            // The text reading of a truncated CSV row could take a grant from a quoted field.
            (Err(_), Some(text)) if is_tab && (is_complete || has_line_ending) => Ok(Some(text)),
            (Err(reason), Some(_)) => Err(format!("{reason}; or {FORMAT_HINT}")),
            (Ok(Some(csv)), _) if self.requires_alignment => {
                self.require_aligned_fields(&fields, &csv).map(|()| Some(csv))
            }
            (csv_reading, _) => csv_reading,
        }
    }

    /// Fails if `fields` differ from the header in number, and an unquoted separator or line break
    /// could have put a valid value of `reading` into another column.
    fn require_aligned_fields(&self, fields: &[Field], reading: &Reading) -> Result<(), String> {
        let header = &self.header;
        let (field_count, column_count) = (fields.len(), header.names.len());
        if field_count > header.field_count
            && (header.has_documents() || header.has_other_columns())
        {
            return Err(self.describe_field_count(field_count));
        }
        if field_count < column_count
            && header.has_documents()
            && (header.has_other_columns() || reading.values[PARENT].is_some_and(is_status))
        {
            return Err(format!(
                "the row has only {field_count} of the header's {column_count} fields; give each \
                 row every field, and quote a field that has a line break"
            ));
        }
        Ok(())
    }

    /// Fails if `field` spans lines only because a stray quote pairs with one in a later row.
    fn require_no_enclosed_row(&self, field: &Field) -> Result<(), String> {
        if field.quoting == Quoting::Unquoted || !field.text.contains('\n') {
            return Ok(());
        }
        if field.quoting == Quoting::Malformed {
            return Err(format!(
                "a quote opens a field that does not end with a quote on a later line; double each \
                 quote in a quoted field, {TEXT_FORMAT_HINT}"
            ));
        }
        let Header { separator, names, .. } = &self.header;
        let has_all_columns =
            |line: &str| line.split(char::from(*separator)).count() == names.len();
        let mut lines = self.record.raw_text.lines().filter(|line| !line.trim().is_empty());
        let evidence_count =
            count_grant_parts(field.text, *separator) + usize::from(lines.all(has_all_columns));
        let evidence_count_min = if self.header.has_grants() { 2 } else { 1 };
        if self.rules.format.is_none() && evidence_count >= evidence_count_min {
            return Err(format!(
                "a quoted field spans lines that look like rows; remove the stray quotes, or \
                 {FORMAT_HINT}"
            ));
        }
        Ok(())
    }

    /// Reads the result of [`decode_nullable_fields`].
    fn read_text_fields<'b>(
        &self,
        texts: Option<&'b [Option<String>]>,
        has_line_ending: bool,
    ) -> Result<Option<Reading<'b>>, Cow<'static, str>> {
        let texts = texts.ok_or("a backslash starts no escape of COPY's text format; double it")?;
        let fields = Vec::from_iter(texts.iter().map(|text| match text.as_deref() {
            // Its escape tells this text from null, as quotes do in CSV.
            Some(NULL_FIELD) => Field { text: NULL_FIELD, quoting: Quoting::Quoted },
            text => Field::new_unquoted(text.unwrap_or(NULL_FIELD)),
        }));
        if fields.len() != self.header.names.len() {
            return Err(self.describe_field_count(fields.len()).into());
        }
        let reading = self.read_fields(&fields, has_line_ending)?;
        let mut values = reading.iter().flat_map(|it| it.values).enumerate();
        match values.position(|(column, value)| value == Some(NULL_FIELD) && !is_nullable(column)) {
            Some(index) => Err(format!("the {} is null", COLUMN_NAMES[index]).into()),
            None => Ok(reading),
        }
    }

    /// Returns `None` if `fields` are blank or repeat the header.
    fn read_fields<'b>(
        &self,
        fields: &[Field<'b>],
        has_line_ending: bool,
    ) -> Result<Option<Reading<'b>>, String> {
        let Header { names, column_indexes, .. } = &self.header;
        let (field_count, column_count) = (count_used_fields(fields), names.len());
        if field_count == 0 {
            return Ok(None);
        }
        // Concatenated files repeat their header. A changed one could rename an ignored column.
        let repeats_name = |index: usize| {
            fields.get(index).is_some_and(|field| is_column_name(field.text, &names[index]))
        };
        if column_indexes.iter().flatten().copied().all(repeats_name) {
            let is_same = field_count <= column_count && (0..field_count).all(repeats_name);
            let reason = "this header differs from the first one; import each table by itself";
            return if is_same { Ok(None) } else { Err(reason.to_owned()) };
        }
        if self.header.has_documents()
            && !self.rules.has_verbatim_ids
            && self.is_other_header(fields)
        {
            return Err("the row looks like the header of another table; import each table by \
                        itself, or pass --verbatim-ids if it is a row"
                .to_owned());
        }
        if field_count > column_count {
            return Err(self.describe_field_count(field_count));
        }
        let mut blank_columns =
            (field_count..column_count).filter_map(|it| self.header.find_column(it));
        // A row with another separator must not pass for a document without a parent or status.
        if fields.len() == 1 || blank_columns.any(|column| !is_nullable(column)) {
            return Err(format!(
                "the row has only {field_count} of the header's {column_count} fields"
            ));
        }
        if !has_line_ending {
            self.require_whole_row(fields)?;
        }
        let mut values = Columns::default();
        for (column, index) in column_indexes.iter().enumerate() {
            values[column] =
                index.map(|index| self.get_value(fields, index, column)).transpose()?;
        }
        let valued_indexes = (0..field_count).filter(|index| holds_value(fields[*index].text));
        let unknown_columns = self.list_unknown_columns(valued_indexes);
        Ok(Some(Reading { values, unknown_columns }))
    }

    /// Returns whether `fields`, in a table of documents, resemble the header of another table.
    fn is_other_header(&self, fields: &[Field]) -> bool {
        let Header { names, column_indexes, .. } = &self.header;
        let Some(index) = column_indexes[DOCUMENT].filter(|it| *it < fields.len()) else {
            return false;
        };
        let is_name = |text: &str| {
            let mut all_names = COLUMN_NAMES.into_iter().chain(names.iter().map(String::as_str));
            let stem = strip_id_suffix(text);
            all_names.any(|name| stem.eq_ignore_ascii_case(strip_id_suffix(name)))
        };
        // Titles and types can have the names of columns, but then the row's document has none.
        let document = fields[index].text;
        let imported_fields = column_indexes.iter().flatten().filter_map(|it| fields.get(*it));
        is_name(document)
            && (is_column_name(document, &names[index])
                || is_header(fields, self.rules)
                || imported_fields.filter(|field| is_name(field.text)).count() > 1)
    }

    fn describe_field_count(&self, field_count: usize) -> String {
        format!(
            "the row has {field_count} fields and the header {}; name every column, and quote or \
             escape a separator in a field",
            self.header.names.len()
        )
    }

    /// Fails if `fields`, which end the input, may be the start of a row with another meaning.
    fn require_whole_row(&self, fields: &[Field]) -> Result<(), String> {
        let (index, last) = (fields.len() - 1, fields[fields.len() - 1]);
        let column = self.header.find_column(index).filter(|_| last.quoting != Quoting::Quoted);
        let is_blank = last.quoting == Quoting::Unquoted && last.text.trim().is_empty();
        let missing_indexes = fields.len() - usize::from(is_blank)..self.header.names.len();
        let missing_column = self.list_unignored_names(missing_indexes).next();
        // No role or status is a prefix of another, and `anyone` is a prefix of no other principal.
        let is_id = match column {
            Some(DOCUMENT | PARENT) => !matches!(last.text.trim(), "" | NULL_FIELD),
            Some(PRINCIPAL | GROUP | ACCOUNT) => last.text.contains(':'),
            _ => false,
        };
        let position = match missing_column {
            _ if is_id => "in an unquoted id".to_owned(),
            _ if column == Some(EXPIRES_AT) && has_short_offset(last.text) => {
                "in a time".to_owned()
            }
            Some(name) => format!("before the column {name:?}"),
            None => return Ok(()),
        };
        Err(format!(
            "the file ends {position} without a line ending, so it may be truncated; if it is \
             complete, add a line ending"
        ))
    }

    /// Returns the value of the field at `index`, which holds `column` of [`COLUMN_NAMES`].
    fn get_value<'b>(
        &self,
        fields: &[Field<'b>],
        index: usize,
        column: usize,
    ) -> Result<&'b str, &'static str> {
        let Some(&Field { text, quoting }) = fields.get(index) else { return Ok("") };
        match (quoting, self.rules.format) {
            (Quoting::Malformed, _) => Err(
                "text follows a closing quote; quote the whole field, and double each quote in it",
            ),
            (Quoting::Unquoted, Some(TableFormat::Text))
                if column == PARENT && text == NULL_FIELD =>
            {
                Ok("")
            }
            (Quoting::Unquoted, None) => match text.trim_ascii() {
                "" | NULL_FIELD if column == PARENT => Ok(""),
                "NULL" if column == PARENT => {
                    Err("the parent NULL may be an id or no parent; leave the field empty for no \
                     parent, or pass --format and --verbatim-ids")
                }
                trimmed if trimmed.starts_with('"') && !text.starts_with('"') => {
                    Err("a space precedes an opening quote; remove the space")
                }
                trimmed if trimmed.len() == text.len() || trimmed.is_empty() => Ok(trimmed),
                trimmed if matches!(column, ROLE | STATUS | EXPIRES_AT) => Ok(trimmed),
                // No id is before the prefix of a principal.
                _ if matches!(column, PRINCIPAL | GROUP | ACCOUNT) && text.contains(':') => self
                    .remove_padding(text.trim_ascii_start(), self.find_id_padding(fields, index)),
                trimmed if column == PRINCIPAL => Ok(trimmed),
                _ => self.remove_padding(text, self.find_id_padding(fields, index)),
            },
            _ => Ok(text),
        }
    }

    /// Returns where spaces around the id at `index` are padding: where its column's name has them too,
    /// and after a separator if one precedes a value of the row that cannot start with a space.
    fn find_id_padding(&self, fields: &[Field], index: usize) -> Padding {
        let indexes = [PRINCIPAL, ROLE, GROUP, ACCOUNT, EXPIRES_AT, STATUS].into_iter();
        let mut others =
            indexes.filter_map(|column| fields.get(self.header.column_indexes[column]?));
        let is_typed = index > 0 && others.any(|field| field.find_padding().is_at_start);
        let padding = self.header.paddings.get(index).copied().unwrap_or_default();
        Padding { is_at_start: padding.is_at_start || is_typed, ..padding }
    }

    /// Any other outer space stays, and is refused as damage unless the ids are verbatim.
    fn remove_padding<'b>(&self, text: &'b str, padding: Padding) -> Result<&'b str, &'static str> {
        let id = if padding.is_at_start { text.trim_ascii_start() } else { text };
        let id = if padding.is_at_end { id.trim_ascii_end() } else { id };
        if self.rules.has_verbatim_ids && id.len() < text.len() {
            return Err(
                "the spaces around an id may be padding, or part of it by --verbatim-ids; \
                        remove them, or pass --format to keep them",
            );
        }
        Ok(id)
    }

    /// Names those of the columns at `indexes` that are neither imported nor ignored.
    fn list_unknown_columns(&self, indexes: impl Iterator<Item = usize>) -> Vec<String> {
        let indexes = indexes.filter(|index| self.header.find_column(*index).is_none());
        self.list_unignored_names(indexes).map(Cow::into_owned).collect()
    }

    fn list_unignored_names(
        &self,
        indexes: impl Iterator<Item = usize>,
    ) -> impl Iterator<Item = Cow<'_, str>> {
        indexes
            .map(|index| match self.header.names[index].as_str() {
                "" => Cow::Owned(format!("column-{}", index + 1)),
                name => Cow::Borrowed(name),
            })
            .filter(|name| !self.rules.is_ignored(name))
    }
}

/// Returns the column name `name` without the suffix of `folder_id` or `FolderId`.
fn strip_id_suffix(name: &str) -> &str {
    let name = trim_column_name(name);
    let stem = ["id", "Id", "ID"].into_iter().find_map(|suffix| name.strip_suffix(suffix));
    stem.map(|it| it.trim_end_matches(['_', ' '])).filter(|it| !it.is_empty()).unwrap_or(name)
}

impl Reading<'_> {
    /// Returns `false` if this text reading has kept quotes that only a CSV writer adds.
    fn is_plausible_text(&self) -> bool {
        self.values.into_iter().enumerate().all(|(column, value)| match (column, value) {
            (_, None) => true,
            (DOCUMENT | PARENT, Some(id)) => !(id.starts_with('"') && id.contains("\"\"")),
            (ROLE, Some(role)) => role.parse::<Role>().is_ok(),
            (_, Some(value)) => !value.starts_with('"'),
        })
    }

    /// Returns whether `csv` equals this text reading, but for the escape of `bytea` ids.
    fn differs_only_in_bytea(&self, csv: &Self) -> bool {
        let is_same = |(text, csv): (&str, &str)| {
            text == csv
                || is_bytea(text.split_once(':').map_or(text, |(_, id)| id))
                    && text.replace('\\', r"\\") == csv
        };
        self.unknown_columns == csv.unknown_columns
            && self.values.into_iter().flatten().zip(csv.values.into_iter().flatten()).all(is_same)
    }
}
