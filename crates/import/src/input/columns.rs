//! The columns that an import understands, and the kinds of row that they form.

pub(super) const COLUMN_NAMES: [&str; 10] = [
    "document",
    "principal",
    "role",
    "group",
    "account",
    "parent",
    "expires_at",
    "status",
    "no_inherit",
    "blocked",
];

/// An item for each of [`COLUMN_NAMES`] that a table or a JSON object has.
pub(super) type Columns<T> = [Option<T>; COLUMN_NAMES.len()];

// Indexes into `COLUMN_NAMES` and `Columns`.
pub(super) const DOCUMENT: usize = 0;
pub(super) const PRINCIPAL: usize = 1;
pub(super) const ROLE: usize = 2;
pub(super) const GROUP: usize = 3;
pub(super) const ACCOUNT: usize = 4;
pub(super) const PARENT: usize = 5;
pub(super) const EXPIRES_AT: usize = 6;
pub(super) const STATUS: usize = 7;
pub(super) const NO_INHERIT: usize = 8;
pub(super) const BLOCKED: usize = 9;

/// Returns whether `text` is the status of a document or an account, in any letter case.
pub(super) fn is_status(text: &str) -> bool {
    ["active", "trashed", "suspended", "deleted"].iter().any(|it| it.eq_ignore_ascii_case(text))
}

/// Returns whether a row may leave `column` blank.
pub(super) fn is_nullable(column: usize) -> bool {
    matches!(column, PARENT | EXPIRES_AT | STATUS | NO_INHERIT)
}

/// Keeps the `columns` of one kind of row, and returns the others, which count as unknown.
///
/// So the `status` of a grant, which may say `deleted`, never deletes its document.
/// The error is the name of a missing column.
pub(super) fn retain_one_kind<T>(columns: &mut Columns<T>) -> Result<Vec<T>, &'static str> {
    let has_any = |indexes: &[usize]| indexes.iter().any(|index| columns[*index].is_some());
    let (required, optional): (&[_], &[_]) = match has_any(&[DOCUMENT]) {
        true if has_any(&[PRINCIPAL, ROLE]) => (&[DOCUMENT, PRINCIPAL, ROLE], &[EXPIRES_AT]),
        true if has_any(&[PARENT]) => (&[DOCUMENT], &[PARENT, STATUS, NO_INHERIT]),
        true if has_any(&[STATUS]) => (&[DOCUMENT], &[STATUS]),
        true if has_any(&[BLOCKED]) => (&[DOCUMENT, BLOCKED], &[]),
        false if has_any(&[GROUP]) => (&[GROUP, PRINCIPAL], &[EXPIRES_AT]),
        false if has_any(&[ACCOUNT]) => (&[ACCOUNT, STATUS], &[]),
        _ => (&[DOCUMENT, PRINCIPAL, ROLE], &[EXPIRES_AT]),
    };
    if let Some(&index) = required.iter().find(|index| columns[**index].is_none()) {
        return Err(COLUMN_NAMES[index]);
    }
    let others = (0..columns.len()).filter(|it| !required.contains(it) && !optional.contains(it));
    Ok(others.filter_map(|index| columns[index].take()).collect())
}

/// Gives one of the import's columns the name that it has in the file. It is parsed from `NAME=COLUMN`.
#[derive(Debug, Clone)]
pub struct ColumnMapping {
    pub(super) column: usize,
    pub(super) source: String,
}

impl std::str::FromStr for ColumnMapping {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let mapping = text.split_once('=').and_then(|(name, source)| {
            let column = COLUMN_NAMES.iter().position(|it| it.eq_ignore_ascii_case(name.trim()))?;
            Some(Self { column, source: source.trim().to_owned() })
        });
        mapping.filter(|it| !it.source.is_empty()).ok_or_else(|| {
            format!("expected NAME=COLUMN, where NAME is one of {}", COLUMN_NAMES.join(", "))
        })
    }
}
