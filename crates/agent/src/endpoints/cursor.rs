//! A cursor in a request or response.

use freshledger_client::SavedHeads;
use freshledger_protocol::{InputError, PublicKey};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use serde_json::value::RawValue;

use crate::json_types::{Object, UniqueKeys};
use crate::limits::CURSOR_SEPARATORS_MAX;
use crate::request_body::check_separator_count;

/// The contents of a cursor file, so that cursors of the agent and the command line are the same.
#[derive(Serialize, Deserialize)]
pub(super) struct Cursor(Box<RawValue>);

impl Cursor {
    pub(super) fn verify(self, root_key: &PublicKey) -> Result<SavedHeads, InputError> {
        check_separator_count("since", self.0.get().as_bytes(), CURSOR_SEPARATORS_MAX)?;
        serde_json::from_str::<Object<UniqueKeys>>(self.0.get())
            .map_err(|error| InputError::new("since", error.to_string()))?;
        SavedHeads::from_json(self.0.get(), root_key)
            .map_err(|error| InputError::new("since", error.to_string()))
    }
}

impl From<&SavedHeads> for Cursor {
    fn from(heads: &SavedHeads) -> Self {
        // The file is indented, and a line of the change stream must have no line break.
        let value: Value = serde_json::from_str(&heads.to_json()).expect("a cursor is JSON");
        Self(serde_json::value::to_raw_value(&value).expect("a JSON value is serializable"))
    }
}
