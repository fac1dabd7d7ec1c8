//! The text form of a [`Position`]. Its digests detect mistakes, and authenticate nothing.

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use freshledger_protocol::{ClusterId, decode, encode};

use crate::position::{Progress, UNRECORDED_DOCUMENTS, compute_short_digest};
use crate::{ListingError, ListingQuery, Position, TOKEN_FOLDER_COUNT_MAX};

/// The first byte of a token, which therefore never starts like a command line option.
const TOKEN_VERSION: u8 = 2;

type Fields = (u8, [u8; 8], [u8; 8], Position, Progress);

fn compute_digests(cluster_id: ClusterId, query: &ListingQuery) -> ([u8; 8], [u8; 8]) {
    (compute_short_digest(&cluster_id.0), compute_short_digest(&encode(query)))
}

fn decode_fields(bytes: &[u8]) -> Option<Fields> {
    match *bytes.first()? {
        TOKEN_VERSION => decode(bytes).ok(),
        // Version 1 has no progress, and records only some of its listed documents.
        1 => {
            let mut fields: Fields =
                decode(&[bytes, &encode(&Progress::default())].concat()).ok()?;
            fields.3.cursor.listed_documents.insert(UNRECORDED_DOCUMENTS);
            fields.4.nested_roots.insert(UNRECORDED_DOCUMENTS);
            Some(fields)
        }
        _ => None,
    }
}

impl Position {
    /// Returns the page token of this position in the listing of `query`.
    pub fn format_token(
        &self,
        cluster_id: ClusterId,
        query: &ListingQuery,
    ) -> Result<String, ListingError> {
        if self.count_folders() > TOKEN_FOLDER_COUNT_MAX {
            return Err(ListingError::TooManyFolders);
        }
        let (cluster_digest, query_digest) = compute_digests(cluster_id, query);
        let mut bytes =
            encode(&(TOKEN_VERSION, cluster_digest, query_digest, self, &self.progress));
        bytes.extend(compute_short_digest(&bytes));
        Ok(URL_SAFE_NO_PAD.encode(bytes))
    }

    /// Inverts [`Self::format_token`], for a cluster of `shard_count` shards.
    pub fn parse_token(
        token: &str,
        (cluster_id, shard_count): (ClusterId, u8),
        query: &ListingQuery,
    ) -> Result<Self, ListingError> {
        let bytes = URL_SAFE_NO_PAD.decode(token.trim()).unwrap_or_default();
        let body =
            bytes.split_last_chunk().filter(|(body, sum)| compute_short_digest(body) == **sum);
        let Some((_, cluster_digest, query_digest, position, progress)) =
            body.and_then(|(body, _)| decode_fields(body))
        else {
            return Err(ListingError::MalformedToken);
        };
        match compute_digests(cluster_id, query) {
            (expected, _) if expected != cluster_digest => Err(ListingError::OtherCluster),
            (_, expected) if expected != query_digest => Err(ListingError::OtherQuery),
            _ if !position.is_well_formed(shard_count) => Err(ListingError::MalformedToken),
            _ => Ok(Self { progress, ..position }),
        }
    }
}
