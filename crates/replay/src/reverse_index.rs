//! Checks the one rule that no single shard's log shows: while a membership exists, a complete reverse
//! index has its record. A check can deny an account whose record is missing.

use freshledger_audit::Reconciliation;
use freshledger_client::{Client, Error, ProvenRead, SavedHeads};
use freshledger_protocol::{
    Entry, EntryPosition, FormatVersion, Identifier, ObjectKey, Principal, Read, ShardId,
};
use futures_util::{StreamExt, TryStreamExt, stream};

use crate::{Finding, FindingKind};

/// Most groups are small, and a small limit lets many of them share one request.
const PAGE_ENTRY_COUNT: u32 = 256;
const CONCURRENT_GROUP_COUNT: usize = 256;

/// Returns a finding for each group with a member that lacks its reverse record.
pub(super) async fn find_unindexed_members(client: &Client) -> Result<Vec<Finding>, Error> {
    // An earlier format has no index, and a node of release 0.3.0 cannot decode its reads.
    if client.fetch_format_version(ShardId(0)).await?.is_some_and(|it| it < FormatVersion::V5) {
        return Ok(Vec::new());
    }
    // Every group has changed after a cursor without heads.
    let start = SavedHeads::new(client.manifest(), []);
    let mut reconciliation = Reconciliation::begin(client, Some(&start)).await?;
    reconciliation.assume_complete_list();
    let mut findings = Vec::new();
    while let Some(changes) = reconciliation.read_principal_changes().await? {
        let groups = changes.changed_groups.into_iter().filter_map(|principal| match principal {
            Principal::Group(group) => Some(group),
            _ => None,
        });
        let results = stream::iter(groups).map(|group| check_group(client, group));
        let results: Vec<_> =
            results.buffer_unordered(CONCURRENT_GROUP_COUNT).try_collect().await?;
        findings.extend(results.into_iter().flatten());
    }
    Ok(findings)
}

async fn check_group(client: &Client, group: Identifier) -> Result<Option<Finding>, Error> {
    let (object, mut next_start) = (ObjectKey::for_group(&group), Some(EntryPosition::FIRST));
    let record_position = EntryPosition::FIRST_REVERSE.with_target(&group);
    while let Some(start) = next_start {
        let page = client.read(Read::List { object, start, limit: PAGE_ENTRY_COUNT }).await?;
        let reads = Vec::from_iter(page.entries().iter().map(|entry| {
            let object = ObjectKey::for_memberships(&entry.principal);
            Read::Reverse { object, start: record_position, limit: 1 }
        }));
        for (entry, records) in page.entries().iter().zip(client.read_many(&reads).await) {
            if lacks_record(&records?, &group) && is_unchanged(client, object, entry).await? {
                return Ok(Some(Finding {
                    shard: page.shard(),
                    index: entry.added_index.unwrap_or_default(),
                    kind: FindingKind::UnindexedMember,
                    message: format!(
                        "this leaf adds {:?} to {:?} without a reverse record, so checks can deny it; add it again",
                        entry.principal.to_string(),
                        format!("group:{group}")
                    ),
                }));
            }
        }
        next_start = page.find_next_start();
    }
    Ok(None)
}

fn lacks_record(records: &ProvenRead, group: &Identifier) -> bool {
    records.index_state().is_some_and(|state| state.is_complete)
        && records.reverse_records().iter().all(|record| record.target != *group)
}

/// Returns whether `entry` still exists with its `added_index`, and so did when its record was read.
async fn is_unchanged(client: &Client, object: ObjectKey, entry: &Entry) -> Result<bool, Error> {
    let position = EntryPosition::for_principal(&entry.principal);
    Ok(client.read(Read::Entry { object, position }).await?.entries().contains(entry))
}
