//! Records the responses that prove a document's history, and verifies that file offline.
//!
//! The first step reads the document's header, which names its newest leaf. Each later step reads
//! leaves along `previous_leaf_index`, with their inclusion proof, until one has no predecessor.

use freshledger_protocol::limits::LEAF_READ_COUNT_MAX;
use freshledger_protocol::wire::{CertifiedResponse, ShardRequest};
use freshledger_protocol::{
    Identifier, LeafRead, Nonce, ObjectKey, PublicKey, Read, SignedManifest,
};
use serde::{Deserialize, Serialize};

use super::transcript::{RecordedStep, Recorder, Transcript, replay_steps};
use super::{Encoded, FileError, format_file};
use crate::{InvalidProof, ProvenLeaf, ProvenRead, TrustedManifest, VerifyError};

pub(super) const FORMAT: &str = "freshledger-history";

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct HistoryFile {
    document: String,
    manifest: Encoded<SignedManifest>,
    steps: Vec<RecordedStep>,
}

/// All writes to a document, with the responses that prove them included and complete.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct SavedHistory {
    /// The document.
    pub document: Identifier,
    /// The read of its header, at the head up to which `leaves` is complete.
    pub header_read: ProvenRead,
    /// Every write to the document, newest first.
    pub leaves: Vec<ProvenLeaf>,
    file: HistoryFile,
}

impl SavedHistory {
    /// Returns the text of a file that [`verify_file`](crate::verify_file) accepts for the nonce of
    /// `header_read`.
    pub fn to_json(&self) -> String {
        format_file(FORMAT, &self.file)
    }
}

/// Records the history of a document.
#[derive(Debug)]
pub struct HistoryRecorder {
    document: Identifier,
    transcript: Transcript,
    header_read: Option<ProvenRead>,
    leaves: Vec<ProvenLeaf>,
    /// The index of the newest leaf that is not in `leaves`. It is `None` before the first step.
    next_index: Option<u64>,
}

impl HistoryRecorder {
    /// Starts to read the history of `document`.
    pub fn new(manifest: TrustedManifest, document: Identifier) -> Self {
        let transcript = Transcript::new(manifest);
        Self { document, transcript, header_read: None, leaves: Vec::new(), next_index: None }
    }
}

impl Recorder for HistoryRecorder {
    type Saved = SavedHistory;

    fn build_requests(&self) -> Vec<ShardRequest> {
        let object = ObjectKey::for_document(&self.document);
        let shard = object.compute_shard(self.transcript.manifest().shard_count);
        let mut request = ShardRequest::new(shard, 0);
        match self.next_index {
            None => request.reads.push(Read::Header { object }),
            Some(start) => {
                request.leaf_read = Some(LeafRead::History { start, count: LEAF_READ_COUNT_MAX });
            }
        }
        vec![request]
    }

    fn derive_nonce(&self, seed: [u8; 32]) -> Nonce {
        self.transcript.derive_nonce(seed)
    }

    fn handle_responses(
        &mut self,
        seed: [u8; 32],
        responses: Vec<CertifiedResponse>,
    ) -> Result<Option<SavedHistory>, VerifyError> {
        let requests = self.build_requests();
        self.transcript.append_step(requests, seed, responses, |mut results| {
            let (shard, mut results) = results.pop_first().expect("one shard was requested");
            if let Some(start) = self.next_index {
                let oldest =
                    results.leaves.last().ok_or(InvalidProof::MissingLeaf(shard, start))?;
                self.next_index = oldest.decode()?.previous_leaf_index();
                self.leaves.append(&mut results.leaves);
            } else {
                let read = self.header_read.insert(results.reads.remove(0));
                self.next_index = read.header().map(|header| header.last_leaf_index);
            }
            Ok(())
        })?;
        Ok(self.next_index.is_none().then(|| SavedHistory {
            document: self.document.clone(),
            header_read: self.header_read.clone().expect("the first step read the header"),
            leaves: std::mem::take(&mut self.leaves),
            file: HistoryFile {
                document: self.document.to_string(),
                manifest: Encoded(self.transcript.manifest().signed().clone()),
                steps: self.transcript.steps().to_vec(),
            },
        }))
    }
}

/// Recomputes the history in `file` for `nonce`.
pub(super) fn verify_history(
    file: &HistoryFile,
    root_key: &PublicKey,
    nonce: Nonce,
) -> Result<SavedHistory, FileError> {
    let recorder = HistoryRecorder::new(
        TrustedManifest::open(root_key, file.manifest.0.clone()).map_err(InvalidProof::from)?,
        Identifier::parse("document", &file.document)?,
    );
    let saved = replay_steps(recorder, &file.steps, nonce)?;
    if saved.file.steps != file.steps {
        return Err(InvalidProof::FieldMismatch("steps").into());
    }
    Ok(saved)
}
