//! JSON Lines: one object for each grant.

use std::borrow::Cow;
use std::fmt;

use serde::de::{Error, IgnoredAny, MapAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::Value;
use serde_json::value::RawValue;

use super::rules::{COLUMN_NAMES, holds_value, is_column_name};
use super::{InputRules, Row};
use crate::ImportError;

pub(super) fn parse_json_line(
    line_number: u64,
    line: &str,
    rules: &InputRules,
) -> Result<Row, ImportError> {
    // Concatenated files repeat their byte order mark.
    let mut parser =
        serde_json::Deserializer::from_str(line.trim_start_matches('\u{feff}').trim_end());
    let object = parser.deserialize_map(ObjectVisitor(rules));
    let JsonObject { fields, unknown_keys } =
        object.and_then(|object| parser.end().map(|()| object)).map_err(|error| {
            let cause = error.to_string().replace(" at line 1 column ", " at column ");
            ImportError::at_line(line_number, format!("not a JSON object of a grant: {cause}"))
        })?;
    let [document, principal, role] = [0, 1, 2].map(|index| {
        decode_value(fields[index]).ok_or_else(|| {
            let name = COLUMN_NAMES[index];
            ImportError::at_line(
                line_number,
                format!("the {name} is neither a valid string nor an integer"),
            )
        })
    });
    let row = rules.parse_row(line_number, [&document?, &principal?, &role?], unknown_keys)?;
    Ok(Row { is_document_numeric: !fields[0].starts_with('"'), ..row })
}

/// Returns the text of a JSON string, or the digits of an integer of any size.
fn decode_value(json: &str) -> Option<Cow<'_, str>> {
    if json.bytes().all(|byte| byte.is_ascii_digit() || byte == b'-') {
        return Some(Cow::Borrowed(json));
    }
    serde_json::from_str(json).ok().map(|JsonString(text)| text)
}

/// A string that is copied only if it has an escape.
#[derive(Deserialize)]
struct JsonString<'a>(#[serde(borrow)] Cow<'a, str>);

struct JsonObject<'a> {
    /// The JSON text of each of [`COLUMN_NAMES`].
    fields: [&'a str; 3],
    /// The other keys that hold a value and are not ignored.
    unknown_keys: Vec<String>,
}

/// Visits every key. A map would keep only the last value of a repeated one.
struct ObjectVisitor<'a>(&'a InputRules);

impl<'de> Visitor<'de> for ObjectVisitor<'_> {
    type Value = JsonObject<'de>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an object")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Self::Value, A::Error> {
        let (mut fields, mut unknown_keys) = ([None, None, None], Vec::new());
        while let Some(JsonString(key)) = map.next_key()? {
            if let Some(index) = COLUMN_NAMES.iter().position(|name| is_column_name(&key, name)) {
                if fields[index].replace(map.next_value::<&RawValue>()?.get()).is_some() {
                    return Err(Error::duplicate_field(COLUMN_NAMES[index]));
                }
            } else if self.0.is_ignored(&key) {
                map.next_value::<IgnoredAny>()?;
            } else if let Some(value) = map.next_value::<Option<Value>>()?
                && value.as_str().is_none_or(holds_value)
            {
                unknown_keys.push(key.into_owned());
            }
        }
        match fields.iter().position(Option::is_none) {
            Some(index) => Err(Error::missing_field(COLUMN_NAMES[index])),
            None => Ok(JsonObject { fields: fields.map(Option::unwrap_or_default), unknown_keys }),
        }
    }
}
