//! Checks the one rule that no single shard's log shows: a complete account filter has a mark for each
//! account of any shard that was ever deleted or suspended.

use freshledger_client::{Client, Error};
use freshledger_protocol::account_filter::{FilterStage, Fingerprint};
use freshledger_protocol::limits::SHARD_LIST_ENTRIES_MAX;
use freshledger_protocol::{ObjectKey, Read, ShardId};

use crate::{Finding, FindingKind};

/// The number of accounts whose marks are read from one shard within one timeout.
const BATCH_ACCOUNT_COUNT: usize = 512;

/// Returns a finding for each shard with an account that a complete filter does not mark.
///
/// Marks precede a deletion, and are read after it. So a concurrent deletion causes no finding.
pub(super) async fn find_unmarked_accounts(client: &Client) -> Result<Vec<Finding>, Error> {
    let (shards, mut complete_shards) = (client.manifest().shards(), Vec::new());
    for shard in shards.iter() {
        let read =
            client.read(build_mark_read(shard, &ObjectKey::for_first_account(shard))).await?;
        complete_shards
            .extend((read.filter_stage() == Some(FilterStage::Complete)).then_some(shard));
    }
    let mut findings = Vec::new();
    for shard in shards.iter().filter(|_| !complete_shards.is_empty()) {
        findings.extend(find_first_unmarked(client, shard, &complete_shards).await?);
    }
    Ok(findings)
}

async fn find_first_unmarked(
    client: &Client,
    shard: ShardId,
    filter_shards: &[ShardId],
) -> Result<Option<Finding>, Error> {
    let mut start = Some(ObjectKey::for_first_account(shard));
    while let Some(object) = start {
        let page =
            client.read(Read::Accounts { object, limit: SHARD_LIST_ENTRIES_MAX as u32 }).await?;
        start = page.find_next_account();
        for accounts in Vec::from_iter(page.list_changed_accounts()).chunks(BATCH_ACCOUNT_COUNT) {
            for &filter_shard in filter_shards {
                let reads =
                    Vec::from_iter(accounts.iter().map(|it| build_mark_read(filter_shard, it)));
                for (account, read) in accounts.iter().zip(client.read_many(&reads).await) {
                    // A filter that was reset in the meantime is inconclusive too.
                    if !read?.is_inconclusive_mark() {
                        return build_finding(client, *account, filter_shard).await.map(Some);
                    }
                }
            }
        }
    }
    Ok(None)
}

fn build_mark_read(shard: ShardId, account: &ObjectKey) -> Read {
    let object = ObjectKey::for_first_account(shard);
    Read::Mark { object, fingerprint: Fingerprint::for_account(account) }
}

async fn build_finding(
    client: &Client,
    object: ObjectKey,
    filter_shard: ShardId,
) -> Result<Finding, Error> {
    let header = client.read(Read::Header { object }).await?;
    Ok(Finding {
        shard: header.shard(),
        index: header.version().unwrap_or_default(),
        kind: FindingKind::UnmarkedAccount,
        message: format!(
            "the account of this leaf was deleted or suspended, but the complete filter of shard \
             {filter_shard} has no mark for it, so checks can allow it; run `cluster activate-filter`"
        ),
    })
}
