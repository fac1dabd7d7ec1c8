//! Keeps the invariant of the reverse index in a restore: while an edge exists, so does its record.
//!
//! A membership at a group's head had its record before that head was fetched. So the record is at the
//! member's head, or was written in the [cut](super::cut), or was pruned before the member's head. In
//! the last case the removal is in the cut, and the restore repeats it. So a restore that also repeats
//! the cut's additions of records keeps the invariant. The same holds for a link to a parent, except that
//! the restore replaces a move of the cut by one of its own, which needs a new record.
//!
//! That argument needs a cut of every shard, during which no activation or backfill began or ended.
//! After any other restore the index is incomplete, so that no denial rests on it until the next backfill.
//! An unfinished backfill also begins again, because its saved position may be beyond the backup.

use freshledger_protocol::limits::WRITE_CHANGES_MAX;
use freshledger_protocol::{
    Assignment, Edge, FormatVersion, IndexScope, IndexState, IndexWrite, Leaf, ShardId, WriteBody,
};

use super::VerifiedBackup;
use super::narrowings::find_applied_body;

fn changes_index_state(leaf: &Leaf) -> bool {
    match find_applied_body(leaf) {
        Some(WriteBody::Index(write)) => {
            matches!(**write, IndexWrite::Begin { .. } | IndexWrite::Complete { .. })
        }
        body => matches!(body, Some(WriteBody::ActivateFormat { .. })),
    }
}

/// Returns those of `moves` that are on `shard`, and the writes of the records that any needs there.
pub(super) fn select_moves(
    mut moves: Vec<WriteBody>,
    shard: ShardId,
    shard_count: u8,
    version: FormatVersion,
) -> Vec<WriteBody> {
    if version >= FormatVersion::V5 {
        moves.extend(list_child_writes(&moves, shard, shard_count));
    }
    moves.retain(|body| body.compute_shard(shard_count) == shard);
    moves
}

fn list_child_writes(moves: &[WriteBody], shard: ShardId, shard_count: u8) -> Vec<WriteBody> {
    let edges = moves.iter().filter_map(|body| match body.list_assignments().next()? {
        Assignment::Parent(Some(parent), _) => Some(Edge::Child {
            child: body.find_document()?.clone(),
            parent: parent.document.clone(),
        }),
        _ => None,
    });
    let edges =
        Vec::from_iter(edges.filter(|edge| edge.compute_reverse_shard(shard_count) == shard));
    let build_write = |edges: &[Edge]| IndexWrite::AddReverse {
        shard,
        edges: edges.to_vec(),
        is_permanent: false,
    };
    edges.chunks(WRITE_CHANGES_MAX).map(|edges| build_write(edges).into()).collect()
}

impl VerifiedBackup<'_> {
    /// Returns whether a restore leaves the reverse index incomplete, although the cluster has one.
    pub fn needs_backfill(&self) -> bool {
        let has_exact_cut = self.has_cut()
            && self.get_stale_shards().to_mask().is_empty()
            && self.get_rolled_back_shards().is_empty()
            && self.shards.iter().all(|shard| {
                !shard.has_open_backfill.unwrap_or(shard.has_unindexed_leaf)
                    && !shard.cut.leaves.iter().any(changes_index_state)
            });
        self.cross_shard.get_format_version() >= FormatVersion::V5 && !has_exact_cut
    }

    /// Lists the writes that keep the invariant on `shard`, whose indexes have `state`. Complete ones get
    /// a new id as well, which outdates every page token.
    pub(super) fn list_index_writes(
        &self,
        shard: ShardId,
        state: Option<IndexState>,
    ) -> Vec<WriteBody> {
        let id = rand::random();
        let begin = IndexWrite::Begin { shard, id }.into();
        if self.needs_backfill() {
            return vec![begin];
        }
        let renewal = [begin, IndexWrite::Complete { shard, id, scope: IndexScope::All }.into()];
        let renewal =
            renewal.into_iter().filter(|_| state.is_some_and(|it| it.supports_listings()));
        let bodies = self.shards[shard.index()].cut.leaves.iter().filter_map(find_applied_body);
        let is_addition = |body: &&WriteBody| matches!(body, WriteBody::Index(write) if matches!(**write, IndexWrite::AddReverse { .. }));
        bodies.filter(is_addition).cloned().chain(renewal).collect()
    }
}
