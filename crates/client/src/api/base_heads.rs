//! Keeps a write whose caller chose its base from being sent to a log that has lost that base.
//!
//! A recovery or a restore reuses sizes, so the write could follow a revocation that seems to precede it.
//! Either gives the shard five new epochs, and a node refuses a request whose manifest lacks them. So the
//! base's head needs a proof only in another epoch, and each send only a look at the manifest.

use std::collections::{BTreeMap, BTreeSet};

use freshledger_proof::Hash;
use freshledger_protocol::limits::CELL_SIZE;
use freshledger_protocol::wire::ShardRequest;
use freshledger_protocol::{Head, Manifest, Rejection, ShardId};
use freshledger_verifier::{CertifiedHead, PendingWrite};
use futures_util::future::try_join_all;

use crate::call::CallContext;
use crate::inbox::SendCheck;
use crate::shard_growth::RECENT_BASE_AGE;
use crate::{Client, Error, Unavailable};

impl CallContext<'_> {
    /// Keeps the writes of `chunk` whose base heads are in the log of `shard`, or that have none. Returns the
    /// index and the error of each other.
    pub(super) async fn prove_base_heads(
        self,
        shard: ShardId,
        chunk: &mut Vec<PendingWrite>,
    ) -> Vec<(usize, Error)> {
        let heads = Vec::from_iter(chunk.iter().filter_map(PendingWrite::get_base_head).copied());
        let Some(result) = self.fetch_prefixes(shard, &heads).await.transpose() else {
            return Vec::new();
        };
        let mut errors = Vec::new();
        chunk.retain_mut(|pending| {
            let Some(base_head) = pending.get_base_head() else { return true };
            let error = match &result {
                Ok((head, roots)) if roots.get(&base_head.size) == Some(&base_head.log_root) => {
                    pending.advance_base_head(**head);
                    return true;
                }
                // The write is younger than that head, so any copy of it is lost too.
                Ok(_) => Error::Rejected(Rejection::StaleBase),
                Err(error) => error.clone(),
            };
            errors.push((pending.index(), error));
            false
        });
        errors
    }

    /// Returns a fresh head of `shard`, and its roots at those sizes of `heads` that it has reached.
    /// Returns `None` if all of `heads` are in the shard's present epoch.
    async fn fetch_prefixes(
        self,
        shard: ShardId,
        heads: &[Head],
    ) -> Result<Option<(CertifiedHead, BTreeMap<u64, Hash>)>, Error> {
        // This updates the manifest.
        self.get_base_size(shard, RECENT_BASE_AGE).await?;
        let manifest = self.state.get_manifest();
        let epoch = manifest.find_shard_cell(shard).map(|index| manifest.cells[index].epoch);
        if heads.iter().all(|head| Some(head.epoch) == epoch) {
            return Ok(None);
        }
        let head = self.certify_request(ShardRequest::new(shard, 0)).await?.head;
        let sizes =
            BTreeSet::from_iter(heads.iter().map(|it| it.size).filter(|size| *size <= head.size));
        let roots =
            try_join_all(sizes.iter().map(|size| self.fetch_log_root(&head, *size))).await?;
        Ok(Some((head, sizes.into_iter().zip(roots).collect())))
    }
}

/// Extends `send_check`, so that it fails once a generation may have begun after a base head of `chunk`.
pub(super) fn add_generation_check(
    send_check: Box<SendCheck>,
    client: &Client,
    chunk: &[PendingWrite],
) -> Box<SendCheck> {
    let heads = chunk.iter().filter_map(PendingWrite::get_base_head);
    let Some(&head) = heads.min_by_key(|head| head.epoch) else { return send_check };
    let client = client.clone();
    Box::new(move || match may_have_new_generation(&client.manifest(), &head) {
        true => Err(Unavailable::OutdatedBase(head.shard).into()),
        false => send_check(),
    })
}

fn may_have_new_generation(manifest: &Manifest, head: &Head) -> bool {
    let find_next_epoch = |epoch: &_| manifest.find_next_epoch(head.shard, *epoch);
    std::iter::successors(Some(head.epoch), find_next_epoch).nth(CELL_SIZE).is_some()
}
