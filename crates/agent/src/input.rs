//! Request fields that are validated while they are parsed.

use std::fmt;

use freshledger_client::ParsedExpiry;
use freshledger_protocol::{Identifier, InputError, Principal, Role, Version};
use serde::{Deserialize, Deserializer, de};

use crate::json_types::Object;
use crate::limits::BATCH_ITEMS_MAX;

/// Defines a wrapper that deserializes from a string through `$parse`.
macro_rules! define_field {
    ($(#[$attribute:meta])* $name:ident($inner:ty), $parse:expr) => {
        $(#[$attribute])*
        pub(crate) struct $name(pub(crate) $inner);

        impl<'de> Deserialize<'de> for $name {
            fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                let parse: fn(String) -> Result<$inner, InputError> = $parse;
                parse(String::deserialize(deserializer)?).map(Self).map_err(de::Error::custom)
            }
        }
    };
}

define_field!(Document(Identifier), |text| Identifier::parse("document", text));
define_field!(Parent(Identifier), |text| Identifier::parse("parent", text));
define_field!(Expiry(ParsedExpiry), |text| ParsedExpiry::parse("expires_at", &text));
define_field!(RoleName(Role), |text| text.parse());
define_field!(
    /// A principal that asks for access. A link's listed hash is not accepted.
    Subject(Principal),
    |text| text.parse()
);
define_field!(
    /// The principal of a grant or revocation. A link may be given by its listed hash.
    Grantee(Principal),
    |text| Principal::parse_listed(&text)
);
define_field!(Account(Principal), |text| Principal::parse_account(&text));
define_field!(Member(Principal), |text| Principal::parse_member(&text));
define_field!(Group(Identifier), |text| Identifier::parse_group(&text));

/// A write's condition. A missing field sets none. `null` is the version that a read reports for an
/// object that never changed, so it is a condition like any other version.
#[derive(Default, Deserialize)]
#[serde(from = "Version")]
pub(crate) struct IfVersion(pub(crate) Option<Version>);

impl From<Version> for IfVersion {
    fn from(version: Version) -> Self {
        Self(Some(version))
    }
}

/// An array of objects. Parsing stops at the item limit: items are larger in memory than in JSON.
pub(crate) struct Batch<T>(pub(crate) Vec<T>);

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Batch<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_seq(Self(Vec::new()))
    }
}

impl<'de, T: Deserialize<'de>> de::Visitor<'de> for Batch<T> {
    type Value = Self;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an array")
    }

    fn visit_seq<A: de::SeqAccess<'de>>(mut self, mut items: A) -> Result<Self, A::Error> {
        while let Some(Object(item)) = items.next_element()? {
            if self.0.len() == BATCH_ITEMS_MAX {
                let message = format!("the items exceed the limit of {BATCH_ITEMS_MAX}");
                return Err(de::Error::custom(message));
            }
            self.0.push(item);
        }
        Ok(self)
    }
}
