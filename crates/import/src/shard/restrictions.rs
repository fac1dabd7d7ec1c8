//! Keeps a temporary move from deciding the restriction of a row that states none.

use std::collections::HashMap;

use freshledger_client::{Client, Error as ClientError, ProvenLeaf};
use freshledger_protocol::{Assignment, LeafContent, Outcome};

use super::pending_row::build_header_read;
use super::request_ids::{TEMPORARY_ID_PREFIX, has_id_prefix};
use super::{Pass, ShardClient, ShardImport};
use crate::ImportError;
use crate::history::visit_histories;

impl<C: ShardClient> ShardImport<C> {
    /// Corrects what [`Self::read_earlier_headers`] has found for each document that has had a temporary
    /// move. Its history shows the restriction of the last other move.
    pub(super) async fn ignore_temporary_parents(
        &mut self,
        reader: &Client,
    ) -> Result<(), ImportError> {
        let rows = self.batch.iter_mut().filter(|it| {
            self.pass == Pass::Headers && self.temporary_parents.contains(&it.row.key)
        });
        let rows = Vec::from_iter(rows);
        let unknown =
            rows.iter().filter(|it| self.has_earlier_leaves && it.row.lacks_restriction());
        let reads = Vec::from_iter(unknown.map(|it| build_header_read(it)));
        let mut last_moves = HashMap::new();
        let record_move = |leaf: &ProvenLeaf| {
            if let LeafContent::Write {
                write, outcome: Outcome::Changed | Outcome::Unchanged, ..
            } = leaf.decode().map_err(ClientError::InvalidProof)?.content
                && !has_id_prefix(&write, TEMPORARY_ID_PREFIX)
            {
                for assignment in write.body.list_assignments() {
                    let Assignment::Parent(_, is_restricted) = assignment else { continue };
                    let last =
                        last_moves.entry(write.body.find_document().cloned()).or_insert((0, false));
                    if leaf.index >= last.0 {
                        *last = (leaf.index, is_restricted);
                    }
                }
            }
            Ok(())
        };
        visit_histories(reader, self.shard, &reads, 0..self.checked_size, record_move).await?;
        for pending in rows {
            pending.is_unchanged = false;
            pending.was_restricted =
                last_moves.get(&pending.row.key.find_document()).is_some_and(|last| last.1);
        }
        Ok(())
    }
}
