//! AuthZEN's subjects, actions and resources, and what each stands for in the ledger.

use freshledger_protocol::limits::IDENTIFIER_BYTES_MAX;
use freshledger_protocol::{Identifier, InputError, Principal, Role};
use serde::{Deserialize, Serialize};

use crate::error::{ApiError, ErrorKind};
use crate::json_types::{Object, Optional, UniqueKeys};

pub(super) const RESOURCE_TYPE: &str = "document";
/// Each action with the role that it needs. A request may add the prefix `can_`.
pub(super) const ACTIONS: [(&str, Role); 7] = [
    ("read", Role::Viewer),
    ("view", Role::Viewer),
    ("comment", Role::Commenter),
    ("write", Role::Editor),
    ("edit", Role::Editor),
    ("share", Role::Owner),
    ("delete", Role::Owner),
];

/// A `context` or `properties` object. No decision depends on its members.
pub(super) type Attributes = Optional<Object<UniqueKeys>>;

#[derive(Default, Deserialize)]
#[serde(default)]
pub(super) struct Entity {
    pub(super) r#type: Optional<String>,
    pub(super) id: Optional<String>,
    #[serde(rename = "properties")]
    _properties: Attributes,
}

#[derive(Default, Deserialize)]
#[serde(default)]
pub(super) struct Action {
    pub(super) name: Optional<String>,
    #[serde(rename = "properties")]
    _properties: Attributes,
}

#[derive(Serialize)]
#[serde(tag = "reason", content = "message", rename_all = "snake_case")]
pub(super) enum Denial {
    Denied,
    Trashed,
    Deleted,
    UnknownAction,
    UnknownSubjectType,
    UnknownResourceType,
    InvalidId(String),
    MissingField(&'static str),
}

impl From<InputError> for Denial {
    fn from(error: InputError) -> Self {
        Self::InvalidId(error.to_string())
    }
}

pub(super) fn parse_action(name: &str) -> Result<Role, Denial> {
    let name = name.strip_prefix("can_").unwrap_or(name);
    let action = ACTIONS.into_iter().find(|(other, _)| *other == name);
    action.map(|(_, role)| role).ok_or(Denial::UnknownAction)
}

pub(super) fn parse_subject(subject_type: &str, id: &str) -> Result<Principal, Denial> {
    match subject_type {
        "anyone" => Ok(Principal::Anyone),
        "user" | "service" | "group" | "link" => {
            Ok(format!("{subject_type}:{}", parse_id("subject.id", id)?).parse()?)
        }
        _ => Err(Denial::UnknownSubjectType),
    }
}

pub(super) fn parse_resource(resource_type: &str, id: &str) -> Result<Identifier, Denial> {
    match resource_type {
        RESOURCE_TYPE => Ok(parse_id("resource.id", id)?),
        _ => Err(Denial::UnknownResourceType),
    }
}

fn parse_id(field: &'static str, id: &str) -> Result<Identifier, InputError> {
    // Checked before the copy, which a batch would make of an oversized default for every item.
    InputError::check_limit(field, id.len(), "bytes", IDENTIFIER_BYTES_MAX)?;
    Identifier::parse(field, id)
}

pub(super) fn describe_missing_field(path: &str) -> ApiError {
    ApiError::new(ErrorKind::BadInput, format!("missing field `{path}`"))
}
