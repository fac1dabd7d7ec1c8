//! Starts a call's writes: applies the client's defaults, validates them, and finishes their results.

use freshledger_verifier::{PendingWrite, WriteRequest};
use futures_util::FutureExt;
use futures_util::future::join_all;

use super::role_barrier::find_blocked_document;
use super::write_bodies::{find_move, is_account_write, needs_hierarchies};
use super::write_pipeline::WritePipeline;
use super::{Receipt, unwrap_single};
use crate::Error;

impl WritePipeline<'_> {
    pub(super) async fn write_one(self, mut request: WriteRequest) -> Result<Receipt, Error> {
        self.apply_defaults(&mut request);
        let (search, blocked) =
            (self.prepare_retry_search(&request), find_blocked_document(&request));
        let mut results = [self.resolve_refusal(search, self.send_one(request).await).await];
        if let Some(document) = blocked {
            Box::pin(self.finish_blocks(vec![(0, document)], &mut results)).await;
        }
        let [result] = results;
        result
    }

    fn apply_defaults(self, request: &mut WriteRequest) {
        self.client.get_actor().inspect(|actor| request.set_default_actor(actor));
        self.client.get_required_role().inspect(|role| request.raise_required_role(*role));
    }

    pub(super) async fn write_many(
        self,
        mut requests: Vec<WriteRequest>,
    ) -> Vec<Result<Receipt, Error>> {
        requests.iter_mut().for_each(|request| self.apply_defaults(request));
        let blocks = requests
            .iter()
            .enumerate()
            .filter_map(|(index, it)| Some((index, find_blocked_document(it)?)));
        let blocks = Vec::from_iter(blocks);
        let searches = requests.iter().map(|request| self.prepare_retry_search(request));
        let searches = Vec::from_iter(searches.enumerate().filter(|(_, search)| search.is_some()));
        let mut results = self.send_in_deletion_order(requests).await;
        let resolutions = searches.into_iter().map(|(index, search)| {
            self.resolve_refusal(search, results[index].clone()).map(move |result| (index, result))
        });
        for (index, result) in join_all(Vec::from_iter(resolutions)).await {
            results[index] = result;
        }
        if !blocks.is_empty() {
            Box::pin(self.finish_blocks(blocks, &mut results)).await;
        }
        results
    }

    async fn send_one(self, mut request: WriteRequest) -> Result<Receipt, Error> {
        let shard = self.validate_write(&request)?;
        if request.has_relative_expiry() {
            let object = request.body().compute_object_key();
            request.limit_relative_expiries(Box::pin(self.read_start_time(object)).await?);
        }
        if let Some(stray_ids) = self.find_stray_ids(&request) {
            // Boxed, so that this rare path does not enlarge the future of every write.
            Box::pin(self.context.check_stray_ids(stray_ids)).await?;
        }
        let mut known_chains = None;
        if find_move(request.body()).is_some() || needs_hierarchies(request.body()) {
            let requests = std::slice::from_mut(&mut request);
            let mut validation = Box::pin(self.validate_hierarchy(requests)).await;
            validation.errors.pop().map_or(Ok(()), |(_, error)| Err(error))?;
            known_chains = validation.known_chains;
        }
        let sender = self.with_known_chains(known_chains.as_ref());
        let write = PendingWrite::new(0, request);
        let results = match is_account_write(write.body()) {
            true => Box::pin(self.change_accounts(vec![(shard, write)])).await,
            false => sender.write_to_shard(shard, [write].into()).await,
        };
        unwrap_single(results).1
    }
}
