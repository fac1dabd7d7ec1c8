//! Reads the revocations of credentials from the log of a serving shard, and repeats those that it lacks.
//!
//! A shard's state has only the hash of a revoked id, and an older copy of the cluster directory does not
//! know every id. So only the log lists them all. An acknowledged revocation is in that of every shard.

use std::collections::BTreeSet;
use std::ops::Range;

use freshledger_audit::RangeReader;
use freshledger_client::{Client, Error};
use freshledger_protocol::{
    CredentialId, LeafContent, ObjectStatus, Outcome, ShardId, ShardMask, WriteBody,
};
use futures_util::future::try_join_all;

/// Revokes each of `credentials` on those of `shards` that still accept it.
pub(crate) async fn repeat_revocations(
    client: &Client,
    shards: ShardMask,
    credentials: impl IntoIterator<Item = CredentialId>,
) -> Result<(), Error> {
    let revoke_credential = async |credential| {
        let statuses = client.get_credential_statuses_on(credential, shards).await;
        for (shard, status) in shards.iter().zip(statuses) {
            if status? != ObjectStatus::Deleted {
                client.write(WriteBody::RevokeCredential { shard, credential }).await?;
            }
        }
        Ok(())
    };
    try_join_all(credentials.into_iter().map(revoke_credential)).await.map(drop)
}

/// Adds the credentials that the leaves `indexes` of `shard` revoke to `revocations`. `client` must have
/// delivered a head with those leaves.
pub(crate) async fn read_revocations(
    client: &Client,
    shard: ShardId,
    indexes: Range<u64>,
    revocations: &mut BTreeSet<CredentialId>,
) -> Result<(), Error> {
    let mut reader = RangeReader::new(client);
    reader.add_range(shard, indexes);
    while let Some((_, leaves)) = reader.read_page().await? {
        for leaf in leaves {
            if let LeafContent::Write {
                write, outcome: Outcome::Changed | Outcome::Unchanged, ..
            } = leaf.decode().map_err(Error::InvalidProof)?.content
                && let WriteBody::RevokeCredential { credential, .. } = write.body
            {
                revocations.insert(credential);
            }
        }
    }
    Ok(())
}
