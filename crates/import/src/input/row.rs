//! Turns the fields of a row into its object and values.

use freshledger_protocol::{Identifier, InputError, Principal, UnixTime};

use super::columns::Columns;
use super::rules::holds_value;
use crate::record::{Attribute, Object, Value};

/// The columns whose ids [`Row::list_ids`] returns.
pub(crate) const ID_COLUMN_NAMES: [&str; 4] = ["document", "principal", "group", "parent"];

pub(crate) struct Row {
    pub(crate) line_number: u64,
    pub(crate) object: Object,
    pub(crate) values: [Option<(Attribute, Value)>; 2],
    /// Whether the document was a JSON number, which its writer may have held as a float.
    pub(super) is_document_numeric: bool,
    pub(super) is_parent_numeric: bool,
}

impl Row {
    /// Parses `fields`, which are of one kind of row.
    pub(super) fn parse(line_number: u64, fields: Columns<&str>) -> Result<Self, InputError> {
        let [
            document,
            principal,
            role,
            group,
            account,
            parent,
            expires_at,
            status,
            no_inherit,
            blocked,
        ] = fields;
        let object = match (document, group) {
            (Some(document), _) => Object::Document(Identifier::parse("document", document)?),
            (_, Some(group)) => Object::Group(Identifier::parse_group(group)?),
            _ => parse_account(account.unwrap_or_default())?,
        };
        let values = match (principal, blocked) {
            (Some(principal), _) => [Some(parse_entry(principal, role, expires_at)?), None],
            (_, Some(account)) => [Some(parse_block(account)?), None],
            _ => [
                status.map(|status| parse_status(status, &object)).transpose()?,
                parent
                    .map(|parent| parse_parent(parent, no_inherit.unwrap_or_default()))
                    .transpose()?,
            ],
        };
        Ok(Self {
            line_number,
            object,
            values,
            is_document_numeric: false,
            is_parent_numeric: false,
        })
    }

    /// Returns, for each of [`ID_COLUMN_NAMES`], the id and whether it was a JSON number.
    pub(crate) fn list_ids(&self) -> [Option<(&Identifier, bool)>; ID_COLUMN_NAMES.len()] {
        let [mut document, mut principal, mut group, mut parent] = [None; 4];
        match &self.object {
            Object::Document(id) => document = Some((id, self.is_document_numeric)),
            Object::Group(id) => group = Some((id, false)),
            Object::User(id) | Object::Service(id) => principal = Some((id, false)),
        }
        for value in self.values.iter().flatten() {
            use Principal::{Group, Service, User};
            match value {
                (
                    Attribute::Entry(User(id) | Service(id) | Group(id))
                    | Attribute::Block(User(id) | Service(id)),
                    _,
                ) => {
                    principal = Some((id, false));
                }
                (_, Value::Parent(Some(id), _)) => parent = Some((&**id, self.is_parent_numeric)),
                _ => {}
            }
        }
        [document, principal, group, parent]
    }
}

fn parse_account(text: &str) -> Result<Object, InputError> {
    let account =
        Principal::parse_account(text).map_err(|error| InputError { field: "account", ..error })?;
    Ok(Object::from_principal(account).expect("an account is an object"))
}

/// Parses a grant, or a membership if there is no `role`.
fn parse_entry(
    principal: &str,
    role: Option<&str>,
    expires_at: Option<&str>,
) -> Result<(Attribute, Value), InputError> {
    let principal = match role {
        Some(_) => Principal::parse_listed(principal)?,
        None => Principal::parse_member(principal)?,
    };
    if let Principal::Link(link) = &principal {
        link.validate_new_grant()?;
    }
    let role = role.map(|role| role.trim().parse()).transpose()?;
    let expires_at = expires_at.filter(|it| holds_value(it)).map(parse_expiry).transpose()?;
    Ok((Attribute::Entry(principal), Value::Entry(role, expires_at)))
}

/// Returns whether `time` ends in an offset without minutes, as PostgreSQL writes it.
pub(super) fn has_short_offset(time: &str) -> bool {
    matches!(time.as_bytes(), [.., b'+' | b'-', _, _])
}

/// A duration is refused, because a repeated import would count it from a later time.
fn parse_expiry(text: &str) -> Result<UnixTime, InputError> {
    let mut time = text.trim().replace(" UTC", "Z");
    if let Some((local_time, offset)) = time.rsplit_once(' ')
        && offset.starts_with(['+', '-', 'Z'])
    {
        time = [local_time, offset].concat();
    }
    time = time.replacen(' ', "T", 1);
    if has_short_offset(&time) {
        time += ":00";
    } else if let [.., b'+' | b'-', _, _, b'0'..=b'9', b'0'..=b'9'] = time.as_bytes() {
        time.insert(time.len() - 2, ':');
    }
    UnixTime::parse_rfc3339("expires_at", &time).map_err(|error| {
        let reason = format!(
            "{text:?} is not a time from 1970 on with an offset from UTC, such as \
             2030-01-31T12:00:00Z or 2030-01-31 12:00:00+00"
        );
        InputError { reason, ..error }
    })
}

fn parse_block(text: &str) -> Result<(Attribute, Value), InputError> {
    let account =
        Principal::parse_account(text).map_err(|error| InputError { field: "blocked", ..error })?;
    Ok((Attribute::Block(account), Value::Blocked))
}

fn parse_parent(text: &str, no_inherit: &str) -> Result<(Attribute, Value), InputError> {
    let parent = (!text.is_empty()).then(|| Identifier::parse("parent", text)).transpose()?;
    let is_restricted = match no_inherit.trim().to_ascii_lowercase().as_str() {
        "true" | "t" | "yes" | "1" => Some(true),
        "false" | "f" | "no" | "0" => Some(false),
        _ if !holds_value(no_inherit) => None,
        _ => {
            let reason = format!("expected true or false, not {no_inherit:?}");
            return Err(InputError::new("no_inherit", reason));
        }
    };
    Ok((Attribute::Parent, Value::Parent(parent.map(Box::new), is_restricted)))
}

fn parse_status(text: &str, object: &Object) -> Result<(Attribute, Value), InputError> {
    let disabled = if matches!(object, Object::Document(_)) { "trashed" } else { "suspended" };
    let statuses =
        [("active", Value::Active), (disabled, Value::Disabled), ("deleted", Value::Deleted)];
    let name = if holds_value(text) { text.trim() } else { "active" };
    let status = statuses.into_iter().find(|(it, _)| it.eq_ignore_ascii_case(name));
    status.map(|(_, value)| (Attribute::Status, value)).ok_or_else(|| {
        InputError::new("status", format!("expected active, {disabled} or deleted, not {text:?}"))
    })
}
