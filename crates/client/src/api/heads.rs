//! Fresh heads, and cursors: files of heads that the application owns.

use std::path::Path;

use freshledger_merkle::Hash;
use freshledger_protocol::{InputError, PublicKey, ShardId};
use freshledger_transport::{FileAccess, FileError, read_text_file, write_file_atomically};
use freshledger_verifier::{self as verifier, CertifiedHead, HeadPair, SavedHeads, VerifyError};

use crate::call::{Call, Scope};
use crate::job::{Output, Work};
use crate::{Client, Error};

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

impl Scope<'_> {
    /// Proves for each pair that the larger head extends the smaller one.
    pub(crate) async fn link_heads(
        self,
        pairs: Result<Vec<HeadPair>, VerifyError>,
    ) -> Result<(), Error> {
        let pairs =
            pairs.map_err(Error::from).inspect_err(|error| self.shared.record_fork(error))?;
        let mut call = Call::new(self);
        for pair in pairs {
            if (1..pair.larger().size).contains(&pair.smaller().size) {
                call.add_job(pair.smaller().shard, Work::Link(pair), ());
            }
        }
        call.collect_outputs().await.map(drop)
    }

    async fn fetch_heads(self) -> Result<SavedHeads, Error> {
        let mut call = Call::new(self);
        for shard in (0..self.shared.shard_count).map(ShardId) {
            call.add_job(shard, Work::Head, ());
        }
        let heads = call.collect_outputs().await?.into_iter().map(Output::into_head);
        Ok(SavedHeads::new(self.shared.get_manifest(), heads))
    }
}

impl Client {
    /// Returns a fresh head of `shard`.
    pub async fn fetch_head(&self, shard: ShardId) -> Result<CertifiedHead, Error> {
        let scope = self.begin_call();
        let output = scope.run_job(scope.validate_shard(shard)?, Work::Head).await?;
        Ok(output.into_head())
    }

    /// Returns the root that the log of `head` is proven to have had at `size`.
    pub async fn fetch_log_root(&self, head: &CertifiedHead, size: u64) -> Result<Hash, Error> {
        if size > head.size {
            let reason = format!("{size} exceeds the head's size of {}", head.size);
            return Err(InputError::new("size", reason).into());
        }
        let (scope, work) = (self.begin_call(), Work::LogRoot(head.clone(), size));
        match scope.run_job(scope.validate_shard(head.shard)?, work).await? {
            Output::LogRoot(root) => Ok(root),
            _ => unreachable!("the output matches the work"),
        }
    }

    /// Returns a fresh head of every shard.
    pub async fn fetch_heads(&self) -> Result<SavedHeads, Error> {
        self.begin_call().fetch_heads().await
    }

    /// Returns a fresh head of every shard, each proven to extend the head in `cursor`.
    pub async fn fetch_heads_since(&self, cursor: &SavedHeads) -> Result<SavedHeads, Error> {
        if cursor.manifest().cluster_id != self.manifest().cluster_id {
            return Err(InputError::new("cursor", "it belongs to another cluster").into());
        }
        let scope = self.begin_call();
        let heads = scope.fetch_heads().await?;
        let pairs = cursor.heads().iter().map(|earlier| {
            let later = heads.get_head(earlier.shard).expect("every shard has a fresh head");
            HeadPair::from_sequence(earlier.clone(), later.clone())
        });
        scope.link_heads(pairs.collect()).await?;
        Ok(heads)
    }
}
