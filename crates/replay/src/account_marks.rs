//! Checks the one rule that no single shard's log shows: a complete account filter has a mark for each
//! account of any shard that was ever deleted or suspended.

use std::collections::BTreeMap;

use freshledger_client::{Client, Error};
use freshledger_protocol::account_filter::{FilterStage, Fingerprint};
use freshledger_protocol::limits::SHARD_LIST_ENTRIES_MAX;
use freshledger_protocol::{ObjectKey, Read, ShardId};

use crate::{Finding, FindingKind};

/// The number of buckets that are read from one shard within one timeout.
const BATCH_READ_COUNT: usize = 512;
/// About the number of marks in the smallest buckets of a large filter.
const ACCOUNTS_PER_READ: usize = 64;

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
    let mut accounts = Vec::new();
    for shard in shards.iter().filter(|_| !complete_shards.is_empty()) {
        let mut start = Some(ObjectKey::for_first_account(shard));
        while let Some(object) = start {
            let limit = SHARD_LIST_ENTRIES_MAX as u32;
            let page = client.read(Read::Accounts { object, limit }).await?;
            start = page.find_next_account();
            accounts.extend(page.list_changed_accounts());
        }
    }
    accounts.sort_unstable_by_key(Fingerprint::for_account);
    let (shard_count, mut unmarked) = (client.manifest().shard_count, BTreeMap::new());
    for filter_shard in complete_shards {
        for batch in accounts.chunks(BATCH_READ_COUNT * ACCOUNTS_PER_READ) {
            for account in list_unmarked_accounts(client, filter_shard, batch.to_vec()).await? {
                unmarked
                    .entry(account.compute_shard(shard_count))
                    .or_insert((account, filter_shard));
            }
        }
    }
    let mut findings = Vec::new();
    for (account, filter_shard) in unmarked.into_values() {
        findings.push(build_finding(client, account, filter_shard).await?);
    }
    Ok(findings)
}

/// Lists those `accounts` that the filter of `shard` lacks. They must be sorted by fingerprint, because
/// one read proves a whole bucket, and so decides the neighbors of its account too.
async fn list_unmarked_accounts(
    client: &Client,
    shard: ShardId,
    mut accounts: Vec<ObjectKey>,
) -> Result<Vec<ObjectKey>, Error> {
    let mut unmarked = Vec::new();
    while !accounts.is_empty() {
        let chunks = accounts.chunks(ACCOUNTS_PER_READ);
        let reads = Vec::from_iter(chunks.clone().map(|chunk| build_mark_read(shard, &chunk[0])));
        let results = client.read_many(&reads).await.into_iter().collect::<Result<Vec<_>, _>>()?;
        let mut remaining = Vec::new();
        for (index, chunk) in chunks.enumerate() {
            // A filter that was reset in the meantime is inconclusive too.
            unmarked.extend((!results[index].is_inconclusive_mark()).then_some(chunk[0]));
            for &account in &chunk[1..] {
                let fingerprint = Fingerprint::for_account(&account);
                let mut buckets =
                    results[index..].iter().take(2).filter_map(|it| it.get_complete_bucket());
                match buckets.find(|bucket| bucket.to_range().contains(&fingerprint)) {
                    Some(bucket) if bucket.contains_mark(fingerprint) => {}
                    Some(_) => unmarked.push(account),
                    None => remaining.push(account),
                }
            }
        }
        accounts = remaining;
    }
    Ok(unmarked)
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
