//! Checks that the indexes of listings have every grant and every child, once they are complete.

use freshledger_client::{Client, Error};
use freshledger_protocol::{EntryPosition, Head, LeafContent, LeafRead, ObjectKey, Read, ShardId};

use crate::index_summary::IndexSummary;
use crate::{Finding, FindingKind};

/// Returns the first defect of each shard. `summaries` holds one for each shard's audited head.
pub(super) async fn find_unindexed_documents(
    client: &Client,
    mut summaries: Vec<(Head, IndexSummary)>,
) -> Result<Vec<Finding>, Error> {
    let recorded_links = summaries.iter_mut().map(|(_, it)| std::mem::take(&mut it.recorded_links));
    let mut recorded_links = Vec::from_iter(recorded_links.flatten());
    recorded_links.sort_unstable();
    let (mut findings, mut is_complete) = (Vec::new(), None);
    for (Head { shard, size, .. }, IndexSummary { missing_entry_count, links, .. }) in summaries {
        if missing_entry_count > 0 {
            let message = format!(
                "the grant index lacks {missing_entry_count} entries, so listings omit documents; run `cluster upgrade --reindex`"
            );
            findings.push(Finding {
                shard,
                index: size,
                kind: FindingKind::UnindexedGrant,
                message,
            });
            continue;
        }
        // The heads are from different instants, so such a link may only be newer than its parent's head.
        for (_, index) in
            links.iter().filter(|(link, _)| recorded_links.binary_search(link).is_err())
        {
            if is_complete.is_none() {
                is_complete = Some(supports_listings(client).await?);
            }
            if is_complete == Some(true)
                && let Some(finding) = check_link(client, shard, *index).await?
            {
                findings.push(finding);
                break;
            }
        }
    }
    Ok(findings)
}

async fn supports_listings(client: &Client) -> Result<bool, Error> {
    Ok(client.read_index_states().await?.iter().flatten().all(|state| state.supports_listings()))
}

/// Checks the present link of the document of the leaf at `index`.
async fn check_link(client: &Client, shard: ShardId, index: u64) -> Result<Option<Finding>, Error> {
    let page = client.read_leaves(shard, LeafRead::Range { start: index, count: 1 }).await?;
    let leaf =
        page.leaves.first().map(|leaf| leaf.decode()).transpose().map_err(Error::InvalidProof)?;
    let Some(LeafContent::Write { write, .. }) = leaf.map(|leaf| leaf.content) else {
        return Ok(None);
    };
    let Some(child) = write.body.find_document() else { return Ok(None) };
    let header_read = Read::Header { object: ObjectKey::for_document(child) };
    let Some(parent) = client.read(header_read).await?.parent().cloned() else { return Ok(None) };
    let position = EntryPosition::FIRST_CHILD.with_target(child);
    let records = client.read(Read::for_children(&parent.document, position, 1)).await?;
    // An unchanged link also existed while its record was read.
    if records.reverse_records().iter().any(|record| record.target == *child)
        || client.read(header_read).await?.parent() != Some(&parent)
    {
        return Ok(None);
    }
    let (child, parent) = (child.as_str(), parent.document.as_str());
    let message = format!(
        "{child:?} is a child of {parent:?} without a reverse record, so listings omit it; run `cluster upgrade --reindex`"
    );
    Ok(Some(Finding { shard, index, kind: FindingKind::UnindexedChild, message }))
}
