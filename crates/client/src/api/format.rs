//! The activation of the newest format version.

use freshledger_protocol::wire::ShardRequest;
use freshledger_protocol::{CredentialRole, FormatVersion, LeafRead, ShardId, WriteBody};
use freshledger_wire::filter_changes::build_empty_write;
use futures_util::future::try_join_all;

use super::unwrap_single;
use super::write_pipeline::WritePipeline;
use crate::call::CallContext;
use crate::{Client, Error};

impl CallContext<'_> {
    pub(super) async fn fetch_format_version(
        self,
        shard: ShardId,
    ) -> Result<Option<FormatVersion>, Error> {
        let request = ShardRequest::new(self.validate_shard(shard)?, 0);
        let size = self.certify_request(request).await?.head.size;
        let Some(start) = size.checked_sub(1) else { return Ok(None) };
        let page = self.read_leaves(shard, LeafRead::Range { start, count: 1 }).await?;
        let leaf = page.leaves.first().map(|leaf| leaf.decode().map_err(Error::InvalidProof));
        Ok(leaf.transpose()?.map(|leaf| leaf.format_version))
    }
}

impl WritePipeline<'_> {
    /// Returns the version of the newest leaf of `shard`. An empty shard gets a leaf first.
    pub(super) async fn fetch_active_version(self, shard: ShardId) -> Result<FormatVersion, Error> {
        loop {
            if let Some(version) = self.context.fetch_format_version(shard).await? {
                return Ok(version);
            }
            let write = build_empty_write(shard, self.context.state.shard_count);
            unwrap_single(self.send_index_writes([write]).await)?;
        }
    }
}

impl Client {
    /// Returns the certified version of the newest leaf of `shard`, or `None` if its log is empty.
    /// [`FormatVersion::V5`] on any shard proves that every shard refuses clients of release 0.3.0.
    pub async fn fetch_format_version(
        &self,
        shard: ShardId,
    ) -> Result<Option<FormatVersion>, Error> {
        self.begin_call().fetch_format_version(shard).await
    }

    /// Like [`Self::fetch_format_version`], but an empty log first gets a leaf without an effect. Needs a writer.
    pub async fn fetch_active_format_version(
        &self,
        shard: ShardId,
    ) -> Result<FormatVersion, Error> {
        WritePipeline::new(self).fetch_active_version(shard).await
    }

    /// Activates [`FormatVersion::NEWEST`] on every shard. Needs an admin.
    ///
    /// From then on, nodes of earlier releases and clients of release 0.3.0 are refused. It cannot be
    /// undone. It times out for a cell with such a member. Each of its steps has the client's timeout. After an
    /// error, call it again.
    pub async fn activate_format(&self) -> Result<(), Error> {
        self.begin_call().state.check_role(CredentialRole::Admin)?;
        let shards = self.manifest().shards();
        let versions =
            try_join_all(shards.iter().map(|shard| self.fetch_format_version(shard))).await?;
        for version in FormatVersion::ACTIVATION_STEPS {
            let outdated = shards.iter().zip(&versions).filter(|(_, it)| **it < Some(version));
            let writes =
                outdated.map(|(shard, _)| WriteBody::ActivateFormat { shard, version }.into());
            // A shard adds the leaf of such a write only at its version, so a receipt certifies the step.
            let pipeline = WritePipeline::new(self);
            // A voter activates a version only for a credential that it has checked itself.
            let pipeline =
                pipeline.with_context(CallContext { is_direct: true, ..pipeline.context });
            let results = pipeline.write_many(writes.collect()).await;
            results.into_iter().try_for_each(|result| result.map(drop))?;
        }
        Ok(())
    }
}
