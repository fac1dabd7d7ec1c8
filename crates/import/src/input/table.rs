//! Assigns the fields of a table's record to columns, and refuses a record that is ambiguous.
//!
//! No record decides for another, so blocks parse in parallel.

use std::borrow::Cow;

use super::columns::{
    ACCOUNT, BLOCKED, COLUMN_NAMES, Columns, DOCUMENT, EXPIRES_AT, GROUP, NO_INHERIT, PARENT,
    PRINCIPAL, ROLE, STATUS, is_nullable, is_status,
};
use super::copy_text::{NULL_FIELD, decode_copy_text};
use super::header::{Header, Padding, is_header};
use super::records::{Field, Record, count_used_fields};
use super::row::has_short_offset;
use super::rules::{holds_value, is_column_name, trim_column_name};
use super::second_header::OTHER_HEADER_REASON;
use super::{InputRules, Row, TableFormat};
use crate::ImportError;

const FORMAT_HINT: &str = "pass --format text if backslashes escape and quotes are ordinary \
                           characters, as in PostgreSQL's COPY, and otherwise --format csv";

pub(super) struct Table<'a> {
    pub(super) rules: &'a InputRules,
    pub(super) header: Header,
}

impl Table<'_> {
    /// Returns `None` if `record` is blank or repeats the header.
    pub(super) fn parse_row(&self, record: &Record) -> Result<Option<Row>, ImportError> {
        let Record { line_number, ref fields, .. } = *record;
        let values =
            self.read_values(record).map_err(|it| ImportError::at_line(line_number, it))?;
        let Some(values) = values else { return Ok(None) };
        let unknown_indexes = (0..fields.len())
            .filter(|it| self.header.find_column(*it).is_none() && holds_value(fields[*it].text));
        let unknown_columns = self.list_unignored_names(unknown_indexes).map(Cow::into_owned);
        self.rules.parse_row(line_number, values, unknown_columns.collect()).map(Some)
    }

    /// No header tells CSV from `COPY` text. Fails if `record` means something else in the latter.
    fn require_one_reading(&self, Record { raw_text, fields, .. }: &Record) -> Result<(), String> {
        let Header { separator, names, column_indexes, .. } = &self.header;
        let line = raw_text.trim_end_matches('\n');
        if line.contains('\n') {
            // A stray quote can pair with one in a later row, and enclose the rows between them.
            let required_indexes = (0..COLUMN_NAMES.len()).filter(|it| !is_nullable(*it));
            let last_index = match self.header.has_documents() {
                true => Some(names.len() - 1),
                false => required_indexes.filter_map(|column| column_indexes[column]).max(),
            };
            let rows = line.lines().filter(|it| Some(it.matches(*separator).count()) >= last_index);
            return match rows.count() {
                0 | 1 => Ok(()),
                _ => Err(format!(
                    "a quoted field spans lines that look like rows; remove the stray quotes, or \
                     {FORMAT_HINT}"
                )),
            };
        }
        // `COPY` separates with tabs by default. With another separator, a complete row is CSV.
        let may_be_text = *separator == '\t' || fields.len() != names.len();
        let texts = may_be_text.then(|| decode_copy_text(line, *separator)).flatten();
        let Some(texts) = texts.filter(|texts| texts.len() == names.len()) else { return Ok(()) };
        let mut is_different = texts.len() != fields.len();
        for (column, index) in column_indexes.iter().enumerate() {
            let Some(index) = *index else { continue };
            let (text, is_id) = (&texts[index], matches!(column, DOCUMENT | PARENT));
            // Only a CSV writer quotes a principal or a keyword, or doubles a quote.
            if text.starts_with('"') && (!is_id || text.contains("\"\"")) {
                return Ok(());
            }
            is_different |= fields.get(index).is_none_or(|field| field.text != text);
        }
        match is_different {
            true => Err(format!("a backslash or quote gives the row two readings; {FORMAT_HINT}")),
            false => Ok(()),
        }
    }

    /// Fails if `fields` differ from the header in number, and an unquoted separator or line break
    /// could have put a valid one of `values` into another column.
    fn require_aligned_fields(
        &self,
        fields: &[Field],
        values: &Columns<&str>,
    ) -> Result<(), String> {
        let header = &self.header;
        let (field_count, column_count) = (fields.len(), header.names.len());
        if field_count > header.field_count
            && (header.has_documents() || header.has_other_columns())
        {
            return Err(self.describe_field_count(field_count));
        }
        if field_count < column_count
            && header.has_documents()
            && (header.has_other_columns() || values[PARENT].is_some_and(is_status))
        {
            return Err(format!(
                "the row has only {field_count} of the header's {column_count} fields; give each \
                 row every field, and quote a field that has a line break"
            ));
        }
        Ok(())
    }

    /// Returns the value of each of [`COLUMN_NAMES`], or `None` as [`Self::parse_row`] does.
    fn read_values<'b>(&self, record: &Record<'b>) -> Result<Option<Columns<&'b str>>, String> {
        let fields = record.fields.as_slice();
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
            return Err(OTHER_HEADER_REASON.to_owned());
        }
        match self.rules.format {
            Some(TableFormat::Text) if fields.len() != column_count => {
                return Err(self.describe_field_count(fields.len()));
            }
            None if record.raw_text.contains(['"', '\\']) => self.require_one_reading(record)?,
            _ => {}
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
        if !record.has_line_ending {
            self.require_whole_row(fields)?;
        }
        let mut values = Columns::default();
        for (column, index) in column_indexes.iter().enumerate() {
            values[column] =
                index.map(|index| self.get_value(fields, index, column)).transpose()?;
        }
        self.require_aligned_fields(fields, &values)?;
        Ok(Some(values))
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
        let column = self.header.find_column(index).filter(|_| !last.is_quoted);
        let is_blank = !last.is_quoted && last.text.trim().is_empty();
        let missing_indexes = fields.len() - usize::from(is_blank)..self.header.names.len();
        let missing_column = self.list_unignored_names(missing_indexes).next();
        // No role or status is a prefix of another, and `anyone` is a prefix of no other principal.
        let is_id = match column {
            Some(DOCUMENT | PARENT) => !matches!(last.text.trim(), "" | NULL_FIELD),
            Some(PRINCIPAL | GROUP | ACCOUNT | BLOCKED) => last.text.contains(':'),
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
    ) -> Result<&'b str, Cow<'static, str>> {
        let Some(&Field { text, is_quoted }) = fields.get(index) else { return Ok("") };
        match (is_quoted, self.rules.format) {
            (false, Some(TableFormat::Text)) if text == NULL_FIELD => {
                let describe_null = || format!("the {} is null", COLUMN_NAMES[column]).into();
                is_nullable(column).then_some("").ok_or_else(describe_null)
            }
            (false, None) => match text.trim_ascii() {
                "" | NULL_FIELD if column == PARENT => Ok(""),
                "NULL" if column == PARENT => {
                    Err("the parent NULL may be an id or no parent; leave the field empty for no \
                     parent, or pass --format and --verbatim-ids")
                }
                trimmed if trimmed.starts_with('"') && !text.starts_with('"') => {
                    Err("a space precedes an opening quote; remove the space")
                }
                trimmed if trimmed.len() == text.len() || trimmed.is_empty() => Ok(trimmed),
                trimmed if matches!(column, ROLE | STATUS | EXPIRES_AT | NO_INHERIT) => Ok(trimmed),
                // No id is before the prefix of a principal.
                _ if matches!(column, PRINCIPAL | GROUP | ACCOUNT | BLOCKED)
                    && text.contains(':') =>
                {
                    self.remove_padding(
                        text.trim_ascii_start(),
                        self.find_id_padding(fields, index),
                    )
                }
                trimmed if column == PRINCIPAL => Ok(trimmed),
                _ => self.remove_padding(text, self.find_id_padding(fields, index)),
            }
            .map_err(Cow::Borrowed),
            _ => Ok(text),
        }
    }

    /// Returns where spaces around the id at `index` are padding: where its column's name has them too,
    /// and after a separator if one precedes a value of the row that cannot start with a space.
    fn find_id_padding(&self, fields: &[Field], index: usize) -> Padding {
        let indexes =
            [PRINCIPAL, ROLE, GROUP, ACCOUNT, EXPIRES_AT, STATUS, NO_INHERIT, BLOCKED].into_iter();
        let mut others =
            indexes.filter_map(|column| fields.get(self.header.column_indexes[column]?));
        let is_typed = index > 0 && others.any(|field| Padding::from(field).is_at_start);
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
