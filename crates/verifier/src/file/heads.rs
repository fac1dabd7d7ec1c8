//! The file of a head store or a cursor.

use std::borrow::Cow;

use borsh::BorshSerialize;
use freshledger_proof::Hash;
use freshledger_protocol::{Certificate, Head, PublicKey, ShardId, SignedManifest, encode};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use super::{Encoded, Envelope, FileError, PreviousCursor, format_file, format_versioned_file};
use crate::certified_head::Certification;
use crate::trusted_head::PinnedHead;
use crate::{
    CertifiedHead, InvalidProof, SignatureCache, TrustedHead, TrustedManifest, VerifyError,
};

const FORMAT: &str = "freshledger-heads";
/// Version 2 marks a file with a timed certificate, which an older program cannot decode.
const FORMAT_VERSIONS: &[u32] = &[1, 2, PREVIOUS_CURSOR_VERSION];
/// The version of a file with a [`PreviousCursor`].
const PREVIOUS_CURSOR_VERSION: u32 = 3;

/// A manifest and at most one certified head for each shard.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct SavedHeads {
    manifest: TrustedManifest,
    heads: Vec<CertifiedHead>,
    previous: Option<PreviousCursor>,
}

impl SavedHeads {
    /// Keeps the largest of `heads` for each shard, without linking them, and the newest of
    /// `manifest` and the heads' manifests.
    ///
    /// # Panics
    /// If a head belongs to another cluster than `manifest`.
    pub fn new(
        mut manifest: TrustedManifest,
        heads: impl IntoIterator<Item = CertifiedHead>,
    ) -> Self {
        let mut heads: Vec<_> = heads.into_iter().collect();
        heads.sort_by_key(|head| (head.shard, std::cmp::Reverse(head.size)));
        heads.dedup_by_key(|head| head.shard);
        for head in &heads {
            assert_eq!(head.manifest().cluster_id, manifest.cluster_id, "head of another cluster");
            manifest = manifest.merge(head.manifest()).unwrap_or(manifest);
        }
        Self { manifest, heads, previous: None }
    }

    /// Replaces [`Self::get_previous`].
    #[must_use]
    pub fn with_previous(self, previous: Option<PreviousCursor>) -> Self {
        Self { previous, ..self }
    }

    /// Returns what a reconciliation has stored in its cursor for the next one.
    pub fn get_previous(&self) -> Option<&PreviousCursor> {
        self.previous.as_ref()
    }

    /// Like [`Self::get_previous`], for the reconciliation in progress.
    pub fn get_previous_mut(&mut self) -> Option<&mut PreviousCursor> {
        self.previous.as_mut()
    }

    /// Returns the number of leaves of `shard` that this cursor covers for every object.
    pub fn get_covered_size(&self, shard: ShardId) -> u64 {
        let size = self.get_head(shard).map_or(0, |head| head.size);
        self.previous.as_ref().map_or(size, |previous| size.min(previous.get_size(shard)))
    }

    /// Returns what these heads cover for every object, with no reported object.
    pub fn to_previous_cursor(&self) -> PreviousCursor {
        let shards = (0..self.manifest().shard_count).map(ShardId);
        PreviousCursor::new(shards.map(|shard| self.get_covered_size(shard)).collect())
    }

    /// Merges `manifest` into the own one. If they conflict, the later version stays.
    #[must_use]
    pub fn with_newer_manifest(mut self, manifest: &TrustedManifest) -> Self {
        match self.manifest.merge(manifest) {
            Ok(merged) => self.manifest = merged,
            Err(_) if manifest.get_rank() > self.manifest.get_rank() => {
                self.manifest = manifest.clone()
            }
            Err(_) => {}
        }
        self
    }

    /// Returns the manifest.
    pub fn manifest(&self) -> &TrustedManifest {
        &self.manifest
    }

    /// Returns the heads in ascending order of shard.
    pub fn heads(&self) -> &[CertifiedHead] {
        &self.heads
    }

    /// Returns the head of `shard`.
    pub fn get_head(&self, shard: ShardId) -> Option<&CertifiedHead> {
        self.heads.iter().find(|head| head.shard == shard)
    }

    /// Returns the file's text.
    pub fn to_json(&self) -> String {
        let heads: Vec<_> = self.heads.iter().cloned().map(TrustedHead::from).collect();
        let is_timed = self.heads.iter().any(|head| head.certification().certificate.has_times());
        let mut table = HeadTable::new(&self.manifest, &heads);
        let Some(previous) = &self.previous else {
            return format_versioned_file(FORMAT, 1 + u32::from(is_timed), &table);
        };
        table.previous = Some(Encoded(previous.clone()));
        table.checksum = Encoded(table.compute_checksum());
        format_versioned_file(FORMAT, PREVIOUS_CURSOR_VERSION, &table)
    }

    /// Returns the text of a head store that pins `heads`, which the caller trusts out of band. It
    /// holds no certificate, so it is not a cursor.
    pub fn format_pinned_heads(manifest: &TrustedManifest, heads: &[Head]) -> String {
        let pin_head =
            |&head| TrustedHead::Pinned(PinnedHead { head, manifest: manifest.clone() }.into());
        format_file(FORMAT, &HeadTable::new(manifest, &Vec::from_iter(heads.iter().map(pin_head))))
    }

    /// Parses a file from any source, and verifies every certificate in it.
    pub fn from_json(text: &str, root_key: &PublicKey) -> Result<Self, FileError> {
        let table = HeadTable::parse_file(text)?;
        let previous = table.previous.clone().map(|previous| previous.0);
        let (manifest, heads) = table.verify_heads(root_key)?;
        Ok(Self::new(manifest, heads).with_previous(previous))
    }

    /// Parses the client's own head store. It verifies the checksum and the manifests, but not the
    /// certificates again, which would cost a starting client up to 192 signature checks.
    pub fn from_trusted_json(text: &str, root_key: &PublicKey) -> Result<Self, FileError> {
        let table = HeadTable::parse_file(text)?;
        let (manifest, heads) = table.load_heads(root_key, |certification, manifest| {
            Ok(certification.assume_verified(manifest))
        })?;
        Ok(Self::new(manifest, heads))
    }
}

/// Certified heads, with each manifest and certification stored once.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct HeadTable {
    heads: Vec<HeadRow>,
    certifications: Vec<CertificationRow>,
    /// The first is the newest that the file's author knew.
    manifests: Vec<Encoded<SignedManifest>>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    previous: Option<Encoded<PreviousCursor>>,
    checksum: Encoded<Hash>,
}

#[derive(Serialize, Deserialize, BorshSerialize)]
#[serde(deny_unknown_fields)]
struct HeadRow {
    shard: ShardId,
    size: u64,
    certification_index: usize,
}

#[derive(Serialize, Deserialize, BorshSerialize)]
#[serde(deny_unknown_fields)]
struct CertificationRow {
    manifest_index: usize,
    certification: Encoded<Certification>,
}

impl HeadTable {
    pub(super) fn new(newest_manifest: &TrustedManifest, heads: &[TrustedHead]) -> Self {
        let (mut manifests, mut certifications) = (vec![newest_manifest], Vec::new());
        let mut rows = Vec::with_capacity(heads.len());
        for head in heads {
            let manifest_index = intern_value(&mut manifests, head.manifest());
            let certification_index =
                intern_value(&mut certifications, (manifest_index, get_certification(head)));
            rows.push(HeadRow { shard: head.shard, size: head.size, certification_index });
        }
        let certifications = certifications.into_iter().map(|(manifest_index, certification)| {
            CertificationRow { manifest_index, certification: Encoded(certification.into_owned()) }
        });
        let mut table = Self {
            heads: rows,
            certifications: certifications.collect(),
            manifests: manifests
                .iter()
                .map(|manifest| Encoded(manifest.signed().clone()))
                .collect(),
            previous: None,
            checksum: Encoded(Hash::default()),
        };
        table.checksum = Encoded(table.compute_checksum());
        table
    }

    fn parse_file(text: &str) -> Result<Self, FileError> {
        let envelope = Envelope::parse(text)?;
        let version = envelope.format_version;
        let table: Self = envelope.into_versioned_body(text, FORMAT, FORMAT_VERSIONS)?;
        if table.previous.is_some() != (version == PREVIOUS_CURSOR_VERSION) {
            return Err(FileError::Malformed(format!(
                "format_version is {version}; exactly version {PREVIOUS_CURSOR_VERSION} has the \
                 field previous"
            )));
        }
        Ok(table)
    }

    fn compute_checksum(&self) -> Hash {
        let mut bytes = encode(&(&self.heads, &self.certifications, &self.manifests));
        bytes.extend(self.previous.iter().flat_map(encode));
        Sha256::digest(bytes).into()
    }

    /// Returns the first manifest and the heads, after checking every signature.
    pub(super) fn verify_heads(
        self,
        root_key: &PublicKey,
    ) -> Result<(TrustedManifest, Vec<CertifiedHead>), FileError> {
        let cache = SignatureCache::default();
        self.load_heads(root_key, |certification, manifest| {
            certification.verify_heads(manifest, &cache)
        })
    }

    fn load_heads(
        self,
        root_key: &PublicKey,
        open: impl Fn(Certification, &TrustedManifest) -> Result<Vec<CertifiedHead>, VerifyError>,
    ) -> Result<(TrustedManifest, Vec<CertifiedHead>), FileError> {
        if self.checksum.0 != self.compute_checksum() {
            return Err(FileError::Malformed("the checksum does not match the contents".into()));
        }
        let mut manifests: Vec<TrustedManifest> = Vec::new();
        for Encoded(signed) in self.manifests {
            let manifest = match manifests.first() {
                None => TrustedManifest::open(root_key, signed),
                Some(newest) => newest.open_earlier(signed),
            };
            manifests.push(manifest.map_err(InvalidProof::from)?);
        }
        let get_manifest =
            |index: usize| manifests.get(index).ok_or(InvalidProof::FieldMismatch("manifests"));
        let mut certified = Vec::new();
        for row in self.certifications {
            certified.push(open(row.certification.0, get_manifest(row.manifest_index)?)?);
        }
        let manifest = get_manifest(0)?.clone();
        let find_head = |row: &HeadRow| {
            let mut heads = certified.get(row.certification_index)?.iter();
            let head = heads.find(|head| (head.shard, head.size) == (row.shard, row.size));
            head.filter(|head| head.shard.0 < manifest.shard_count).cloned()
        };
        let heads = self.heads.iter().map(find_head).collect::<Option<_>>();
        Ok((manifest, heads.ok_or(InvalidProof::FieldMismatch("heads"))?))
    }
}

/// A pinned head is stored without a signature.
fn get_certification(head: &TrustedHead) -> Cow<'_, Certification> {
    match head {
        TrustedHead::Certified(certified) => Cow::Borrowed(certified.certification()),
        TrustedHead::Pinned(pinned) => Cow::Owned(Certification {
            certificate: Certificate {
                nonce_root: [0; 32],
                heads_root: [0; 32],
                signatures: Vec::new(),
            },
            heads: vec![pinned.head],
            heads_proof: Vec::new(),
        }),
    }
}

/// Returns the index of `value` in `values`, after appending it if it is new.
fn intern_value<T: PartialEq>(values: &mut Vec<T>, value: T) -> usize {
    values.iter().position(|existing| *existing == value).unwrap_or_else(|| {
        values.push(value);
        values.len() - 1
    })
}
