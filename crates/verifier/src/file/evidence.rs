//! The file that holds evidence of a fork or a rollback.

use std::sync::Arc;

use freshledger_proof::Hash;
use freshledger_protocol::PublicKey;
use serde::{Deserialize, Serialize};

use super::heads::HeadTable;
use super::{Encoded, FileError, format_file};
use crate::{ForkEvidence, ForkKind, HeadPair, InvalidProof, VerifyError};

pub(super) const FORMAT: &str = "freshledger-fork-evidence";

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct EvidenceFile {
    conflict: Conflict,
    signed_heads: HeadTable,
}

#[derive(Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case", deny_unknown_fields)]
enum Conflict {
    ConflictingHeads,
    DivergentPrefix { prefix_root: Encoded<Hash>, proof: Encoded<Vec<Hash>> },
    Rollback,
}

impl ForkEvidence {
    /// Returns the text of a file that [`verify_file`](crate::verify_file) checks offline.
    pub fn to_json(&self) -> String {
        let conflict = match self.kind().clone() {
            ForkKind::ConflictingHeads => Conflict::ConflictingHeads,
            ForkKind::DivergentPrefix { prefix_root, proof } => Conflict::DivergentPrefix {
                prefix_root: Encoded(prefix_root),
                proof: Encoded(proof),
            },
            ForkKind::Rollback => Conflict::Rollback,
        };
        let heads = [self.heads().smaller().clone(), self.heads().larger().clone()];
        let signed_heads = HeadTable::new(heads[1].manifest(), &heads);
        format_file(FORMAT, &EvidenceFile { conflict, signed_heads })
    }
}

/// Verifies both heads, and repeats the comparison that the file says they fail.
pub(super) fn verify_evidence(
    file: EvidenceFile,
    root_key: &PublicKey,
) -> Result<Arc<ForkEvidence>, FileError> {
    let (_, heads) = file.signed_heads.verify_heads(root_key)?;
    let [first, second] = heads.try_into().map_err(|_| InvalidProof::FieldMismatch("heads"))?;
    let comparison = HeadPair::new(first, second).and_then(|heads| match file.conflict {
        Conflict::DivergentPrefix { prefix_root, proof } => {
            heads.verify_prefix_root(&prefix_root.0, &proof.0)
        }
        Conflict::Rollback if heads.smaller().size < heads.larger().size => {
            Err(heads.into_error(ForkKind::Rollback))
        }
        Conflict::Rollback | Conflict::ConflictingHeads => Ok(()),
    });
    match comparison {
        Err(VerifyError::Fork(evidence)) => Ok(evidence),
        Err(error) => Err(error.into()),
        Ok(()) => Err(InvalidProof::FieldMismatch("conflict").into()),
    }
}
