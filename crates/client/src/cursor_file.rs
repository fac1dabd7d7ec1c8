//! Saves and loads the file of a cursor, which holds certified heads.

use std::path::Path;

use freshledger_protocol::PublicKey;
use freshledger_transport::{FileAccess, FileError, read_text_file, write_file_atomically};
use freshledger_verifier::{self as verifier, SavedHeads, VerifyError};

use crate::Error;

/// Atomically writes `heads` to the cursor file at `path`.
pub fn save_cursor(path: &Path, heads: &SavedHeads) -> Result<(), FileError> {
    write_file_atomically(path, heads.to_json().as_bytes(), FileAccess::Public)
}

/// Reads the cursor file at `path`, and verifies its certificates under `root_key`.
pub fn load_cursor(path: &Path, root_key: &PublicKey) -> Result<SavedHeads, Error> {
    SavedHeads::from_json(&read_text_file(path)?, root_key).map_err(|error| match error {
        verifier::FileError::Verify(VerifyError::InvalidProof(reason)) => {
            Error::InvalidProof(reason)
        }
        error => FileError::new(path, error).into(),
    })
}
