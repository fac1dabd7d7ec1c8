//! Deserializers that accept exactly one JSON type.
//!
//! Serde's derived code also reads a structure from an array, an `Option` from `null`, and a nested
//! enum's tag from the index of a variant. Each would give a meaning to a malformed request.

use std::collections::BTreeSet;
use std::fmt;
use std::marker::PhantomData;

use serde::de::value::{MapAccessDeserializer, MapDeserializer, StringDeserializer};
use serde::de::{Error, MapAccess, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::Value;
use serde_json::value::RawValue;

/// A field that may be omitted, but is never `null`. It needs `#[serde(default)]`.
pub(crate) struct Optional<T>(pub(crate) Option<T>);

impl<T> Default for Optional<T> {
    fn default() -> Self {
        Self(None)
    }
}

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Optional<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        T::deserialize(deserializer).map(Some).map(Self)
    }
}

/// An enum without fields, given as a string.
pub(crate) struct Keyword<T>(pub(crate) T);

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Keyword<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        T::deserialize(StringDeserializer::new(String::deserialize(deserializer)?)).map(Self)
    }
}

/// A `T` that is given as an object.
pub(crate) struct Object<T>(pub(crate) T);

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Object<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(ObjectVisitor::<T, false>(PhantomData)).map(Self)
    }
}

/// A `T` that is given as an object whose values, an enum's tag included, are all strings or booleans.
pub(crate) struct ScalarObject<T>(pub(crate) T);

impl<'de, T: Deserialize<'de>> Deserialize<'de> for ScalarObject<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(ObjectVisitor::<T, true>(PhantomData)).map(Self)
    }
}

struct ObjectVisitor<T, const HAS_ONLY_SCALARS: bool>(PhantomData<T>);

impl<'de, T: Deserialize<'de>, const HAS_ONLY_SCALARS: bool> Visitor<'de>
    for ObjectVisitor<T, HAS_ONLY_SCALARS>
{
    type Value = T;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a JSON object")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<T, A::Error> {
        if !HAS_ONLY_SCALARS {
            return T::deserialize(MapAccessDeserializer::new(map));
        }
        let entries = std::iter::from_fn(|| map.next_entry::<String, Scalar>().transpose());
        let entries = entries.map(|entry| entry.map(|(key, Scalar(value))| (key, value)));
        let entries = entries.collect::<Result<Vec<_>, _>>()?.into_iter();
        T::deserialize(MapDeserializer::new(entries)).map_err(A::Error::custom)
    }
}

/// A string or a boolean. Any other value is refused before it takes memory.
struct Scalar(Value);

impl<'de> Deserialize<'de> for Scalar {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(Self(Value::Null))
    }
}

impl Visitor<'_> for Scalar {
    type Value = Self;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a string or a boolean")
    }

    fn visit_str<E: Error>(self, text: &str) -> Result<Self, E> {
        Ok(Self(text.into()))
    }

    fn visit_bool<E: Error>(self, value: bool) -> Result<Self, E> {
        Ok(Self(value.into()))
    }
}

/// The fields of an object, whose values are still JSON text.
pub(crate) struct RawFields<'de>(Vec<(String, &'de RawValue)>);

impl<'de> RawFields<'de> {
    /// Removes and parses the only field that is called `name`.
    pub(crate) fn take_field<T: Deserialize<'de>, E: Error>(
        &mut self,
        name: &'static str,
    ) -> Result<T, E> {
        let mut matches = self.0.extract_if(.., |(key, _)| key == name);
        match (matches.next(), matches.next()) {
            (None, _) => Err(E::missing_field(name)),
            (_, Some(_)) => Err(E::duplicate_field(name)),
            (Some((_, value)), None) => T::deserialize(value)
                .map_err(|error| E::custom(format_args!("{name}: {}", strip_position(&error)))),
        }
    }

    pub(crate) fn parse_fields<T: Deserialize<'de>, E: Error>(self) -> Result<T, E> {
        T::deserialize(MapDeserializer::new(self.0.into_iter()))
            .map_err(|error| E::custom(strip_position(&error)))
    }
}

/// Returns the message of `error` without its position, which is relative to one value.
fn strip_position(error: &serde_json::Error) -> String {
    let (message, position) =
        (error.to_string(), format!(" at line {} column {}", error.line(), error.column()));
    message.strip_suffix(&position).unwrap_or(&message).to_owned()
}

impl<'de> Deserialize<'de> for RawFields<'de> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(Self(Vec::new()))
    }
}

impl<'de> Visitor<'de> for RawFields<'de> {
    type Value = Self;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a JSON object")
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut map: A) -> Result<Self, A::Error> {
        while let Some(field) = map.next_entry()? {
            self.0.push(field);
        }
        Ok(self)
    }
}

/// Any value in which no object repeats a key. The value itself is discarded.
pub(crate) struct UniqueKeys;

impl<'de> Deserialize<'de> for UniqueKeys {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(Self)
    }
}

macro_rules! accept_scalars {
    ($($method:ident($($scalar:ty)?)),*) => {
        $(fn $method<E>(self $(, _: $scalar)?) -> Result<Self, E> {
            Ok(self)
        })*
    };
}

impl<'de> Visitor<'de> for UniqueKeys {
    type Value = Self;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a JSON value")
    }

    accept_scalars!(visit_unit(), visit_bool(bool), visit_str(&str));
    accept_scalars!(visit_i64(i64), visit_u64(u64), visit_f64(f64));

    fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<Self, A::Error> {
        while items.next_element::<Self>()?.is_some() {}
        Ok(self)
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Self, A::Error> {
        let mut keys = BTreeSet::new();
        while let Some((key, Self)) = map.next_entry::<String, Self>()? {
            if let Some(key) = keys.replace(key) {
                return Err(A::Error::custom(format_args!("duplicate field `{key}`")));
            }
        }
        Ok(self)
    }
}
