//! The rules for a row's columns and ids, which both formats share.

use freshledger_protocol::{Identifier, InputError, Principal};
use serde::Deserialize;

use super::Row;
use super::damaged_id::find_damage;
use crate::{IdDamage, ImportError};

pub(super) const COLUMN_NAMES: [&str; 3] = ["document", "principal", "role"];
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
}

impl InputRules {
    pub(super) fn validate(&self) -> Result<(), ImportError> {
        match COLUMN_NAMES.into_iter().find(|name| self.is_ignored(name)) {
            Some(name) => Err(ImportError::RequiredColumnIgnored { name }),
            None => Ok(()),
        }
    }

    pub(super) fn is_ignored(&self, column: &str) -> bool {
        let mut names =
            self.ignored_columns.iter().flat_map(|list| list.split(',').chain([list.as_str()]));
        names.any(|name| is_column_name(column, name.trim()))
    }

    /// Parses the `fields` of [`COLUMN_NAMES`]. `unknown_columns` hold a value and are not ignored.
    pub(super) fn parse_row(
        &self,
        line_number: u64,
        fields: [&str; 3],
        unknown_columns: Vec<String>,
    ) -> Result<Row, ImportError> {
        if !unknown_columns.is_empty() {
            return Err(ImportError::UnknownColumns { line_number, names: unknown_columns });
        }
        if !self.has_verbatim_ids {
            validate_ids(line_number, fields, self.format)?;
        }
        parse_fields(line_number, fields).map_err(|error| ImportError::at_line(line_number, error))
    }
}

fn validate_ids(
    line_number: u64,
    [document, principal, _]: [&str; 3],
    format: Option<TableFormat>,
) -> Result<(), ImportError> {
    let (kind, principal_id) = principal.split_once(':').unwrap_or(("", principal));
    // Any other principal may be a link, whose token is a secret.
    let is_public = matches!(kind, "user" | "service" | "group");
    for (field, id, is_public) in
        [("document", document, true), ("principal", principal_id, is_public)]
    {
        let is_intended = |damage| match damage {
            // A stated format leaves no doubt about escapes.
            IdDamage::DoubledBackslash => format.is_some(),
            // A writer's marker replaces a whole field. After `user:` or `group:`, these are names.
            IdDamage::NullMarker => {
                field == "principal" && is_public && NAME_LIKE_MARKERS.contains(&id)
            }
            _ => false,
        };
        if let Some(damage) = find_damage(id, is_intended) {
            let id = Identifier::parse(field, id).ok().filter(|_| is_public);
            return Err(ImportError::DamagedId { line_number, field, id, damage });
        }
    }
    Ok(())
}

fn parse_fields(
    line_number: u64,
    [document, principal, role]: [&str; 3],
) -> Result<Row, InputError> {
    let document = Identifier::parse("document", document)?;
    let principal = Principal::parse_listed(principal)?;
    if let Principal::Link(link) = &principal {
        link.validate_new_grant()?;
    }
    Ok(Row {
        line_number,
        document,
        principal,
        role: role.trim().parse()?,
        is_document_numeric: false,
    })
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
