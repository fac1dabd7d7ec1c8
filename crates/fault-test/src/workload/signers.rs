//! Reads the signers of certified heads from the head file format of
//! `docs/reference/saved-files.md`.

use borsh::BorshDeserialize;
use freshledger_client::SavedHeads;
use freshledger_protocol::{Certificate, ShardId};
use serde::Deserialize;

use crate::history::SignedHead;

#[derive(Deserialize)]
struct HeadFile {
    heads: Vec<HeadRow>,
    certifications: Vec<CertificationRow>,
}

#[derive(Deserialize)]
struct HeadRow {
    shard: ShardId,
    size: u64,
    certification_index: usize,
}

#[derive(Deserialize)]
struct CertificationRow {
    #[serde(with = "hex")]
    certification: Vec<u8>,
}

/// Lists `heads`, which the operation `operation_id` accepted, with their signers.
pub(super) fn list_signed_heads(operation_id: u64, heads: &SavedHeads) -> Vec<SignedHead> {
    let file: HeadFile =
        serde_json::from_str(&heads.to_json()).expect("a head file has the documented fields");
    let decode_certificate = |row: &CertificationRow| {
        Certificate::deserialize_reader(&mut row.certification.as_slice())
            .expect("a certification starts with its certificate")
    };
    let certificates: Vec<_> = file.certifications.iter().map(decode_certificate).collect();
    let build_head = |HeadRow { shard, size, certification_index }| {
        let signatures = certificates[certification_index].signatures.iter();
        let covering = signatures.filter(|signature| signature.shard_mask.contains(shard));
        let signers = covering.map(|signature| signature.node).collect();
        SignedHead { operation_id, shard, size, signers }
    };
    file.heads.into_iter().map(build_head).collect()
}
