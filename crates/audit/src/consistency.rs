//! Proves that the heads which different clients saved belong to one history.

use std::sync::Arc;

use freshledger_client::{Client, Error, SavedHeads};
use freshledger_protocol::InputError;
use freshledger_verifier::HeadPair;

use crate::get_cursor_size;

/// Proves that every head in `files` is a prefix of the ledger, and returns fresh heads.
///
/// Prefixes of one log are consistent with each other. A conflict is an [`Error::Fork`]. Evidence
/// that a third party can check takes precedence over a rollback, which only this client observed.
/// `client` [records](Client::record_fork) either.
pub async fn verify_saved_heads(
    client: &Client,
    files: &[SavedHeads],
) -> Result<SavedHeads, Error> {
    let result = compare_heads(client, files).await;
    if let Err(Error::Fork(evidence)) = &result {
        client.record_fork(Arc::clone(evidence))?;
    }
    result
}

async fn compare_heads(client: &Client, files: &[SavedHeads]) -> Result<SavedHeads, Error> {
    if files.iter().any(|file| file.manifest().cluster_id != client.manifest().cluster_id) {
        return Err(InputError::new("heads", "they belong to another cluster").into());
    }
    // These conflicts need no node, which a forked cluster might refuse to provide.
    let mut heads = Vec::from_iter(files.iter().flat_map(SavedHeads::heads));
    heads.sort_by_key(|head| (head.shard, head.size));
    for pair in heads.windows(2).filter(|pair| pair[0].shard == pair[1].shard) {
        HeadPair::new(pair[0].clone(), pair[1].clone())?;
    }
    let fresh = client.fetch_heads().await?;
    for file in files {
        let prefixes =
            file.heads().iter().filter(|it| it.size <= get_cursor_size(&fresh, it.shard));
        let prefixes = SavedHeads::new(file.manifest().clone(), prefixes.cloned());
        client.fetch_heads_since(&prefixes).await?;
    }
    for head in heads {
        let later = fresh.get_head(head.shard).expect("every shard has a fresh head");
        HeadPair::from_sequence(head.clone(), later.clone())?;
    }
    Ok(fresh)
}
