//! Who is granted access, and with which role.

use std::fmt;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use freshledger_proof::{Hash, hash_concatenation};
use hex::FromHex;

use crate::{Identifier, InputError, LinkHash};

const LISTED_LINK_PREFIX: &str = "link:sha256:";

/// The subject of a grant or a check.
///
/// [`FromStr`] parses a principal that asks for access, and hashes a link's token.
/// [`Principal::parse_listed`] also accepts the hash by which listings show a link.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub enum Principal {
    /// Every principal except deleted accounts.
    Anyone,
    /// A person's account.
    User(Identifier),
    /// A program's account.
    Service(Identifier),
    /// The bearer of a link, identified by the hash of its token.
    Link(LinkHash),
    /// The members of a group.
    Group(Identifier),
}

impl Principal {
    /// Parses the target of a write: a link may be given by its token or by its listed hash.
    ///
    /// Never use this for a check. A listed hash is not a secret, so it must not open a document.
    pub fn parse_listed(text: &str) -> Result<Self, InputError> {
        let Some(digits) = strip_listed_prefix(text) else { return text.parse() };
        Hash::from_hex(digits).map(LinkHash::from_listed).map(Self::Link).map_err(|_| {
            let reason =
                format!("expected exactly 64 hexadecimal digits after {LISTED_LINK_PREFIX}");
            InputError::new("principal", reason)
        })
    }

    /// Parses `user:ID` or `service:ID`.
    pub fn parse_account(text: &str) -> Result<Self, InputError> {
        let account = Some(text.parse()?).filter(Self::is_account);
        account.ok_or_else(|| InputError::new("principal", "expected user:ID or service:ID"))
    }

    /// Parses `user:ID`, `service:ID` or `group:ID`.
    pub fn parse_member(text: &str) -> Result<Self, InputError> {
        let member =
            Some(text.parse()?).filter(|it: &Self| it.is_account() || matches!(it, Self::Group(_)));
        member
            .ok_or_else(|| InputError::new("principal", "expected user:ID, service:ID or group:ID"))
    }

    /// Returns whether this is a user or a service, which can be blocked, suspended and deleted.
    pub fn is_account(&self) -> bool {
        matches!(self, Self::User(_) | Self::Service(_))
    }

    /// Returns the digest that stands for this principal in state keys.
    pub fn compute_digest(&self) -> Hash {
        let (tag, id): (u8, &[u8]) = match self {
            Self::Anyone => (0, &[]),
            Self::User(id) => (1, id.as_str().as_bytes()),
            Self::Service(id) => (2, id.as_str().as_bytes()),
            Self::Link(hash) => (3, hash.as_bytes()),
            Self::Group(id) => (4, id.as_str().as_bytes()),
        };
        hash_concatenation([&[tag], id])
    }
}

/// The prefix is reserved in any letter case. A mistyped hash that was parsed as a token would name
/// another link, whose revocation succeeds and changes nothing.
fn strip_listed_prefix(text: &str) -> Option<&str> {
    let (prefix, digits) = text.split_at_checked(LISTED_LINK_PREFIX.len())?;
    prefix.eq_ignore_ascii_case(LISTED_LINK_PREFIX).then_some(digits)
}

impl FromStr for Principal {
    type Err = InputError;

    fn from_str(text: &str) -> Result<Self, InputError> {
        let parse_id = |id: &str| Identifier::parse("principal", id);
        match text.split_once(':') {
            None if text == "anyone" => Ok(Self::Anyone),
            Some(("user", id)) => parse_id(id).map(Self::User),
            Some(("service", id)) => parse_id(id).map(Self::Service),
            Some(("group", id)) => parse_id(id).map(Self::Group),
            Some(("link", _)) if strip_listed_prefix(text).is_some() => Err(InputError::new(
                "principal",
                "expected the link's token, found its listed hash",
            )),
            Some(("link", token)) => Ok(Self::Link(LinkHash::from_token(&parse_id(token)?))),
            // The value is not quoted, because a mistyped link is still a secret.
            _ => Err(InputError::new(
                "principal",
                "expected user:ID, service:ID, group:ID, link:TOKEN or anyone",
            )),
        }
    }
}

impl fmt::Display for Principal {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Anyone => formatter.write_str("anyone"),
            Self::User(id) => write!(formatter, "user:{id}"),
            Self::Service(id) => write!(formatter, "service:{id}"),
            Self::Link(hash) => {
                write!(formatter, "{LISTED_LINK_PREFIX}{}", hex::encode(hash.as_bytes()))
            }
            Self::Group(id) => write!(formatter, "group:{id}"),
        }
    }
}

impl serde::Serialize for Principal {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

/// A level of access. Each role includes the ones before it.
#[derive(
    Debug,
    Clone,
    Copy,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    serde::Serialize,
)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    /// May read.
    Viewer,
    /// May also comment.
    Commenter,
    /// May also edit.
    Editor,
    /// May also share and delete.
    Owner,
}

impl Role {
    /// All roles, in ascending order.
    pub const ALL: [Self; 4] = [Self::Viewer, Self::Commenter, Self::Editor, Self::Owner];

    /// Returns the role's lower-case name.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Viewer => "viewer",
            Self::Commenter => "commenter",
            Self::Editor => "editor",
            Self::Owner => "owner",
        }
    }
}

impl FromStr for Role {
    type Err = InputError;

    fn from_str(text: &str) -> Result<Self, InputError> {
        Self::ALL.into_iter().find(|role| role.as_str().eq_ignore_ascii_case(text)).ok_or_else(
            || {
                InputError::new(
                    "role",
                    format!("{text:?} is not viewer, commenter, editor or owner"),
                )
            },
        )
    }
}

impl fmt::Display for Role {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.as_str().fmt(formatter)
    }
}
