//! Starts a call's writes. A single one that needs no read skips the plan of a batch.

use std::collections::BTreeMap;

use freshledger_verifier::{PendingWrite, WriteRequest};
use futures_util::FutureExt;
use futures_util::future::BoxFuture;

use super::role_barrier::find_blocked_document;
use super::write_bodies::{adds_subgroup, find_move, is_account_write};
use super::write_pipeline::WritePipeline;
use super::{Receipt, unwrap_single};
use crate::{Client, Error};

impl Client {
    /// Like [`Self::write_many`], but a request whose index is in `errors` is not sent, and fails with
    /// that error. Omitting it instead would hide its failure from the writes that depend on it.
    pub async fn write_many_except(
        &self,
        requests: Vec<WriteRequest>,
        errors: BTreeMap<usize, Error>,
    ) -> Vec<Result<Receipt, Error>> {
        WritePipeline::new(self).send_batch(requests, errors).await
    }
}

impl<'a> WritePipeline<'a> {
    pub(super) async fn write_one(self, mut request: WriteRequest) -> Result<Receipt, Error> {
        self.apply_defaults(&mut request);
        let (shard, body) = (self.validate_write(&request)?, request.body());
        if request.has_identity()
            || find_move(body).is_some()
            || adds_subgroup(body)
            || is_account_write(body)
            || find_blocked_document(&request).is_some()
            || self.needs_preparation(&request)
        {
            return self.write_alone(request).await;
        }
        unwrap_single(self.write_to_shard(shard, [PendingWrite::new(0, request)].into()).await).1
    }

    /// Sends `request` as a batch, in which it depends on nothing. Boxed, so that this rare path does not
    /// enlarge the future of every write.
    pub(super) fn write_alone(
        self,
        request: WriteRequest,
    ) -> BoxFuture<'a, Result<Receipt, Error>> {
        self.write_many(vec![request]).map(unwrap_single).boxed()
    }

    pub(super) fn apply_defaults(self, request: &mut WriteRequest) {
        self.client.get_actor().inspect(|actor| request.set_default_actor(actor));
        self.client.get_required_role().inspect(|role| request.raise_required_role(*role));
    }

    pub(super) async fn write_many(
        self,
        requests: Vec<WriteRequest>,
    ) -> Vec<Result<Receipt, Error>> {
        self.send_batch(requests, BTreeMap::new()).await
    }
}
