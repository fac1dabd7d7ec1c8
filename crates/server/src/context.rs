//! State that the node's network tasks share.

use std::sync::Arc;

use freshledger_protocol::ShardMask;
use freshledger_transport::NodeTls;

use crate::core_loop::CoreHandle;
use crate::manifest_store::ManifestStore;
use crate::metrics::Metrics;
use crate::shards::Shards;

pub(crate) struct NodeContext {
    /// The number of shards in the cluster.
    pub(crate) shard_count: u8,
    /// The shards of this node's cell.
    pub(crate) hosted_shards: ShardMask,
    pub(crate) manifests: Arc<ManifestStore>,
    pub(crate) tls: NodeTls,
    pub(crate) core: CoreHandle,
    pub(crate) shards: Shards,
    pub(crate) metrics: Metrics,
}
