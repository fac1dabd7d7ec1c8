//! Asks the nodes which segments they have archived. The archive alone cannot show that its newest are lost.

use std::collections::BTreeMap;
use std::ops::Range;

use freshledger_client::{Client, SavedHeads};
use freshledger_protocol::{NodeId, ShardId};
use freshledger_storage::archive::Archive;
use freshledger_storage::log::SEGMENT_LEAF_COUNT;
use freshledger_wire::StatusDetails;
use tokio::task::{JoinSet, block_in_place};
use tokio::time::timeout;

use crate::AuditError;
use crate::archive::UPLOAD_TIMEOUT_MAX;

type ArchivedSegments = BTreeMap<String, Vec<Range<u64>>>;

/// What the members report about the audited archive. Nothing proves it.
#[derive(Default)]
pub(super) struct NodeReports {
    /// The `archived_segments` of each node that uses the archive.
    segments: BTreeMap<NodeId, ArchivedSegments>,
    /// For each shard of a cell in which every member has named its archive, whether one uses this one.
    reported_shards: BTreeMap<ShardId, bool>,
}

impl NodeReports {
    /// Must precede the listing of `root`. A node that does not answer reports nothing.
    pub(super) async fn fetch_reports(
        client: &Client,
        root: Option<&Archive>,
        heads: &SavedHeads,
    ) -> Result<Self, AuditError> {
        let has_segment = heads.heads().iter().any(|head| head.size >= SEGMENT_LEAF_COUNT);
        let Some(root) = root.filter(|_| has_segment) else { return Ok(Self::default()) };
        let manifest = client.manifest();
        let archive_id = block_in_place(|| root.join_cluster(&manifest.cluster_id.0).read_id())
            .map_err(AuditError::Archive)?;
        let mut tasks = JoinSet::new();
        for node in manifest.members().map(|member| member.id).filter(|_| archive_id.is_some()) {
            let client = client.clone();
            tasks.spawn(async move { Some((node, fetch_details(&client, node).await?)) });
        }
        let reports = BTreeMap::from_iter(tasks.join_all().await.into_iter().flatten());
        let describe_shard = |shard| {
            let members = &manifest.get_cell(manifest.find_shard_cell(shard)?).ok()?.members;
            let ids = members.iter().map(|member| reports.get(&member.id)?.archive_id.as_ref());
            let ids = ids.collect::<Option<Vec<_>>>()?;
            Some((shard, ids.contains(&archive_id.as_ref()?)))
        };
        let reported_shards = manifest.shards().iter().filter_map(describe_shard).collect();
        let reports = reports.into_iter().filter(|(_, details)| details.archive_id == archive_id);
        let segments = reports.map(|(node, details)| (node, details.archived_segments)).collect();
        Ok(Self { segments, reported_shards })
    }

    /// Returns whether a member uses the archive, and none that may have archived `shard` there is silent.
    pub(super) fn is_complete(&self, shard: ShardId) -> bool {
        !self.segments.is_empty() && self.reported_shards.contains_key(&shard)
    }

    /// Returns whether only members of other cells than that of `shard` use the archive.
    pub(super) fn is_foreign(&self, shard: ShardId) -> bool {
        !self.segments.is_empty() && self.reported_shards.get(&shard) == Some(&false)
    }

    /// Returns a node that has verified `segment` of `shard` in the archive, and does not withdraw that
    /// when asked again. A node withdraws a moved shard's segments before it deletes them.
    pub(super) async fn find_archiver(
        &self,
        client: &Client,
        shard: ShardId,
        segment: u64,
    ) -> Option<NodeId> {
        let has_segment = |segments: &ArchivedSegments| {
            let mut ranges = segments.get(&shard.0.to_string()).into_iter().flatten();
            ranges.any(|range| range.contains(&segment))
        };
        for (&node, _) in self.segments.iter().filter(|(_, segments)| has_segment(segments)) {
            if fetch_details(client, node).await.is_none_or(|it| has_segment(&it.archived_segments))
            {
                return Some(node);
            }
        }
        None
    }
}

async fn fetch_details(client: &Client, node: NodeId) -> Option<StatusDetails> {
    Some(timeout(UPLOAD_TIMEOUT_MAX, client.get_node_status(node)).await.ok()?.ok()?.details)
}
