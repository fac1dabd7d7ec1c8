//! The rules for a row's columns and ids, which both formats share.

use freshledger_protocol::Identifier;
use serde::Deserialize;

use super::Row;
use super::columns::{
    ACCOUNT, BLOCKED, COLUMN_NAMES, ColumnMapping, Columns, DOCUMENT, EXPIRES_AT, GROUP,
    NO_INHERIT, PARENT, PRINCIPAL,
};
use super::damaged_id::find_damage;
use crate::{IdDamage, ImportError};

const NAME_LIKE_MARKERS: [&str; 3] = ["nan", "NA", "Null"];

/// How a table's fields are quoted or escaped.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum TableFormat {
    /// Quotes enclose fields, and backslashes are ordinary characters.
    Csv,
    /// Backslashes escape, and quotes are ordinary characters, as in PostgreSQL's `COPY`.
    Text,
}

/// What the caller states about a file. By default, everything ambiguous is refused.
#[derive(Debug, Clone, Default)]
pub struct InputRules {
    /// Other CSV columns or JSON keys, in any letter case, whose values do not restrict a grant.
    /// An element is one name, or several with commas between them.
    pub ignored_columns: Vec<String>,
    /// Whether ids that look damaged are meant as they are.
    pub has_verbatim_ids: bool,
    /// The table's format. Without it, a row that the formats read differently is refused.
    pub format: Option<TableFormat>,
    /// The names of all columns of a table without a header.
    pub columns: Vec<String>,
    /// The columns or keys that have another name in the file.
    pub mappings: Vec<ColumnMapping>,
}

impl InputRules {
    pub(super) fn validate(&self) -> Result<(), ImportError> {
        for (index, ColumnMapping { column, source }) in self.mappings.iter().enumerate() {
            let overlaps =
                |it: &ColumnMapping| it.column == *column || is_column_name(&it.source, source);
            if self.is_ignored(source) || self.mappings[..index].iter().any(overlaps) {
                let (name, column) = (COLUMN_NAMES[*column], source.clone());
                return Err(ImportError::ConflictingMapping { name, column });
            }
        }
        // Without its principal, a grant could pass for another kind of row.
        let unmapped = [DOCUMENT, PRINCIPAL].into_iter().filter(|it| !self.is_mapped(*it));
        match unmapped.map(|column| COLUMN_NAMES[column]).find(|name| self.is_ignored(name)) {
            Some(name) => Err(ImportError::RequiredColumnIgnored { name }),
            None => Ok(()),
        }
    }

    fn is_mapped(&self, column: usize) -> bool {
        self.mappings.iter().any(|mapping| mapping.column == column)
    }

    /// Returns the index in [`COLUMN_NAMES`] of the file's column or key `name`.
    pub(super) fn find_column(&self, name: &str) -> Option<usize> {
        if let Some(mapping) = self.mappings.iter().find(|it| is_column_name(name, &it.source)) {
            return Some(mapping.column);
        }
        let column = COLUMN_NAMES.iter().position(|it| is_column_name(name, it));
        let column = column.or_else(|| is_column_name(name, "expires at").then_some(EXPIRES_AT));
        let column = column.or_else(|| is_column_name(name, "no inherit").then_some(NO_INHERIT));
        column.filter(|column| !self.is_mapped(*column) && !self.is_ignored(name))
    }

    pub(super) fn is_ignored(&self, column: &str) -> bool {
        let mut names =
            self.ignored_columns.iter().flat_map(|list| list.split(',').chain([list.as_str()]));
        names.any(|name| is_column_name(column, name.trim()))
    }

    /// Parses the `fields` of one kind of row. `unknown_columns` hold a value and are not ignored.
    pub(super) fn parse_row(
        &self,
        line_number: u64,
        fields: Columns<&str>,
        unknown_columns: Vec<String>,
    ) -> Result<Row, ImportError> {
        if !unknown_columns.is_empty() {
            return Err(ImportError::UnknownColumns { line_number, names: unknown_columns });
        }
        if !self.has_verbatim_ids {
            validate_ids(line_number, fields, self.format)?;
        }
        Row::parse(line_number, fields).map_err(|error| ImportError::at_line(line_number, error))
    }
}

fn validate_ids(
    line_number: u64,
    fields: Columns<&str>,
    format: Option<TableFormat>,
) -> Result<(), ImportError> {
    for column in [DOCUMENT, PRINCIPAL, GROUP, ACCOUNT, PARENT, BLOCKED] {
        let Some(text) = fields[column].filter(|it| column != PARENT || !it.is_empty()) else {
            continue;
        };
        let (field, is_document) = (COLUMN_NAMES[column], matches!(column, DOCUMENT | PARENT));
        let (kind, id) = text.split_once(':').filter(|_| !is_document).unwrap_or(("", text));
        // Any other principal may be a link, whose token is a secret.
        let is_public = is_document || matches!(kind, "user" | "service" | "group");
        let is_intended = |damage| match damage {
            // A stated format leaves no doubt about escapes.
            IdDamage::DoubledBackslash => format.is_some(),
            // A writer's marker replaces a whole field. After `user:` or `group:`, these are names.
            IdDamage::NullMarker => !is_document && is_public && NAME_LIKE_MARKERS.contains(&id),
            _ => false,
        };
        if let Some(damage) = find_damage(id, is_intended) {
            let id = Identifier::parse(field, id).ok().filter(|_| is_public);
            return Err(ImportError::DamagedId { line_number, field, id, damage });
        }
    }
    Ok(())
}

pub(super) fn is_column_name(field: &str, name: &str) -> bool {
    trim_column_name(field).eq_ignore_ascii_case(name)
}

pub(super) fn trim_column_name(field: &str) -> &str {
    field.trim().trim_matches('"')
}

/// SQL's null is no value. Refusing it would make users ignore a column such as `revoked_at`.
pub(super) fn holds_value(field: &str) -> bool {
    !matches!(field.trim(), "" | r"\N" | "NULL")
}
