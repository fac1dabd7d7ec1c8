//! Parsers of argument values.
//!
//! Commands parse ids themselves, because clap's errors quote the value, and a link is a secret.

use std::time::Duration;

use freshledger_client::ParsedExpiry;
use freshledger_protocol::{Identifier, InputError, NodeId};

pub(crate) fn parse_duration(text: &str) -> Result<Duration, String> {
    match freshledger_client::parse_duration(text) {
        Ok(Duration::ZERO) => Err("expected a duration above zero".to_owned()),
        result => result.map_err(|error| error.to_string()),
    }
}

/// Parses the name of an enum's variant, in any letter case.
pub(crate) fn parse_keyword<T: serde::de::DeserializeOwned>(text: &str) -> serde_json::Result<T> {
    serde_json::from_value(text.to_ascii_lowercase().into())
}

pub(crate) fn parse_node_id(text: &str) -> Result<NodeId, std::num::ParseIntError> {
    text.parse().map(NodeId)
}

pub(crate) fn parse_document(text: &str) -> Result<Identifier, InputError> {
    Identifier::parse("document", text)
}

pub(crate) fn parse_expiry(text: &str) -> Result<ParsedExpiry, String> {
    ParsedExpiry::parse("expires", text).map_err(|error| error.reason)
}
