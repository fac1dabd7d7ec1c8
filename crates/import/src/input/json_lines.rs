//! JSON Lines: one object for each row.

use std::borrow::Cow;
use std::fmt;

use serde::de::{Error, IgnoredAny, MapAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::Value;
use serde_json::value::RawValue;

use super::columns::{
    COLUMN_NAMES, Columns, DOCUMENT, NO_INHERIT, PARENT, is_nullable, retain_one_kind,
};
use super::rules::holds_value;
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
    let mut values = Columns::default();
    for (column, json) in fields.iter().enumerate().filter_map(|(index, it)| Some((index, (*it)?)))
    {
        values[column] = match json {
            "null" if is_nullable(column) => Some(Cow::Borrowed("")),
            "true" | "false" if column == NO_INHERIT => Some(Cow::Borrowed(json)),
            _ => decode_value(json),
        };
        if values[column].is_none() {
            let name = COLUMN_NAMES[column];
            let reason = format!("the {name} is neither a valid string nor an integer");
            return Err(ImportError::at_line(line_number, reason));
        }
    }
    let row =
        rules.parse_row(line_number, values.each_ref().map(Option::as_deref), unknown_keys)?;
    let [is_document_numeric, is_parent_numeric] =
        [DOCUMENT, PARENT].map(|column| fields[column].is_some_and(|it| !it.starts_with('"')));
    Ok(Row { is_document_numeric, is_parent_numeric, ..row })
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
    fields: Columns<&'a str>,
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
        let (mut fields, mut unknown_keys) = (Columns::default(), Vec::new());
        while let Some(JsonString(key)) = map.next_key()? {
            if let Some(index) = self.0.find_column(&key) {
                if fields[index].replace((key, map.next_value::<&RawValue>()?.get())).is_some() {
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
        let other_members = retain_one_kind(&mut fields).map_err(Error::missing_field)?;
        let valued_members = other_members.into_iter().filter(|(_, json)| {
            *json != "null" && decode_value(json).is_none_or(|text| holds_value(&text))
        });
        unknown_keys.extend(valued_members.map(|(key, _)| key.into_owned()));
        Ok(JsonObject { fields: fields.map(|member| Some(member?.1)), unknown_keys })
    }
}
