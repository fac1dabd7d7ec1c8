//! Tells a restriction that only an import's temporary move has set from one that a move must keep.

use std::collections::BTreeSet;
use std::time::Duration;

use freshledger_protocol::import_ids::{TEMPORARY_ID_PREFIX, has_id_prefix};
use freshledger_protocol::limits::LEAF_READ_COUNT_MAX;
use freshledger_protocol::{Assignment, Header, Identifier, LeafContent, LeafRead, Outcome, Write};
use freshledger_verifier::ProvenRead;
use futures_util::future::join_all;

use super::chain_reads::AncestorHeaders;
use crate::Error;
use crate::call::CallContext;

/// An old leaf may be in an unavailable archive, which must not stop a move.
const HISTORY_TIMEOUT: Duration = Duration::from_secs(1);

impl CallContext<'_> {
    /// Returns those of `documents` whose restriction in `headers` is proven to be temporary. After a
    /// failed read, a restriction stays.
    pub(super) async fn find_temporary_restrictions(
        self,
        documents: Vec<&Identifier>,
        headers: &AncestorHeaders,
    ) -> BTreeSet<Identifier> {
        let now = self.runtime.get_time();
        let deadline = now + HISTORY_TIMEOUT.min((self.deadline - now) / 4);
        let context = CallContext { deadline, ..self };
        let searches = documents.into_iter().filter_map(|document| {
            let read = headers.get(document)?.as_ref().ok()?;
            let header = read.header().filter(|it| it.is_restricted())?;
            let search = context.is_restriction_temporary(read, header);
            Some(async move { matches!(search.await, Ok(true)).then(|| document.clone()) })
        });
        join_all(Vec::from_iter(searches)).await.into_iter().flatten().collect()
    }

    /// Returns whether a temporary move has written the link of `header`, and the last other move, which may
    /// be a later one that changed nothing, left the document unrestricted.
    async fn is_restriction_temporary(
        self,
        read: &ProvenRead,
        header: &Header,
    ) -> Result<bool, Error> {
        let Some(start) = header.extension.and_then(|it| it.link_index) else { return Ok(false) };
        let link = self.read_leaves(read.shard(), LeafRead::Range { start, count: 1 }).await?;
        let content = link.leaves.first().and_then(|leaf| leaf.decode().ok()).map(|it| it.content);
        let Some(LeafContent::Write { write, .. }) = content else { return Ok(false) };
        // An untrash also sets `link_index`, and says nothing about the restriction.
        if find_restriction(&write).is_some() && !has_id_prefix(&write, TEMPORARY_ID_PREFIX) {
            return Ok(false);
        }
        let mut has_temporary_move = false;
        let mut next_index = Some(header.last_leaf_index);
        while let Some(start) = next_index {
            let history = LeafRead::History { start, count: LEAF_READ_COUNT_MAX };
            let leaves = self.read_leaves(read.shard(), history).await?.leaves;
            if leaves.is_empty() {
                return Ok(false);
            }
            for leaf in leaves {
                let leaf = leaf.decode().map_err(Error::InvalidProof)?;
                next_index = leaf.previous_leaf_index();
                let LeafContent::Write { write, outcome, .. } = leaf.content else {
                    return Ok(false);
                };
                if let (Some(is_restricted), Outcome::Changed | Outcome::Unchanged) =
                    (find_restriction(&write), outcome)
                {
                    if !has_id_prefix(&write, TEMPORARY_ID_PREFIX) {
                        return Ok(has_temporary_move && !is_restricted);
                    }
                    has_temporary_move = true;
                }
            }
        }
        Ok(has_temporary_move)
    }
}

/// Returns the restriction that `write` sets, if it is a move.
fn find_restriction(write: &Write) -> Option<bool> {
    write.body.list_assignments().rev().find_map(|it| match it {
        Assignment::Parent(_, is_restricted) => Some(is_restricted),
        _ => None,
    })
}
