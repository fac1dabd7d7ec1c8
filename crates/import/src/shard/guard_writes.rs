//! Writes and removes the [guards](crate::fence_guard) of a batch's contended objects.

use freshledger_client::{Client, Error as ClientError};
use freshledger_protocol::{Write, WriteBody};

use super::request_ids::{TEMPORARY_ID_PREFIX, compute_reissue_id, generate_request_id};
use super::{ShardClient, ShardImport};
use crate::ImportError;
use crate::fence_guard::{build_guard_grant, build_guard_removal};
use crate::record::RecordKey;

impl<C: ShardClient> ShardImport<C> {
    /// Sends a guard to each object that has a contended row and lacks one. Returns whether there is any.
    pub(super) async fn grant_guards(&mut self, reader: &Client) -> Result<bool, ImportError> {
        let rows = self.batch.iter().filter(|pending| pending.is_contended);
        let mut keys = Vec::from_iter(rows.map(|pending| &pending.row.key));
        keys.dedup_by(|left, right| left.has_same_object(right));
        keys.retain(|key| self.guards.find_key(key).is_none());
        let bodies = Vec::from_iter(keys.into_iter().filter_map(build_guard_grant));
        let has_bodies = !bodies.is_empty();
        self.write_guard_changes(bodies, self.compute_expiry_ms(reader)).await?;
        Ok(has_bodies)
    }

    /// Removes each guard that no row needs, also one that an interrupted import has left.
    pub(super) async fn remove_guards(&mut self) -> Result<(), ImportError> {
        let is_unused = |key: &&RecordKey| {
            !self.context.is_dry_run && !self.list_object_rows(key).any(|it| it.is_contended)
        };
        let keys = Vec::from_iter(self.guards.list_keys().filter(is_unused).cloned());
        self.write_guard_changes(keys.iter().map(build_guard_removal).collect(), None).await?;
        keys.into_iter().for_each(|key| self.guards.record_removal(key));
        Ok(())
    }

    /// Only the log shows which of `bodies` have applied.
    async fn write_guard_changes(
        &mut self,
        bodies: Vec<WriteBody>,
        expiry_ms: Option<u64>,
    ) -> Result<(), ImportError> {
        if bodies.is_empty() {
            return Ok(());
        }
        self.is_log_checked = false;
        let writes = bodies.into_iter().map(|body| {
            let write = Write {
                request_id: generate_request_id(TEMPORARY_ID_PREFIX),
                base_size: self.checked_size,
                if_version: None,
                body,
                actor: self.context.actor.as_deref().cloned().map(Into::into),
            };
            let add_expiry = |it| compute_reissue_id(&write, TEMPORARY_ID_PREFIX).with_expiry(it);
            Write { request_id: expiry_ms.map_or(write.request_id, add_expiry), ..write }
        });
        let mut results = self.submit_writes(writes.collect()).await.into_iter();
        results.try_for_each(|result| match result {
            Ok(_) | Err(ClientError::Rejected(_)) => Ok(()),
            Err(error) => Err(error.into()),
        })
    }
}
