//! Asks the nodes which segments they have archived. The archive alone cannot show that its newest are lost.

use std::collections::BTreeMap;
use std::ops::Range;

use freshledger_client::{Client, SavedHeads};
use freshledger_protocol::{NodeId, ShardId};
use freshledger_storage::archive::Archive;
use freshledger_storage::log::SEGMENT_LEAF_COUNT;
use tokio::task::{JoinSet, block_in_place};
use tokio::time::timeout;

use crate::AuditError;
use crate::archive::UPLOAD_TIMEOUT_MAX;

/// The `archived_segments` of each node that uses the audited archive. Nothing proves them.
#[derive(Default)]
pub(super) struct NodeReports(BTreeMap<NodeId, BTreeMap<String, Vec<Range<u64>>>>);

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
            tasks.spawn(async move {
                let status = timeout(UPLOAD_TIMEOUT_MAX, client.get_node_status(node)).await;
                Some((node, status.ok()?.ok()?.details))
            });
        }
        let reports = tasks.join_all().await.into_iter().flatten();
        let reports = reports.filter(|(_, details)| details.archive_id == archive_id);
        Ok(Self(reports.map(|(node, details)| (node, details.archived_segments)).collect()))
    }

    /// Returns a node that has verified `segment` of `shard` in the archive.
    pub(super) fn find_archiver(&self, shard: ShardId, segment: u64) -> Option<NodeId> {
        let shard = shard.0.to_string();
        self.0.iter().find_map(|(node, shards)| {
            shards.get(&shard)?.iter().any(|range| range.contains(&segment)).then_some(*node)
        })
    }
}
