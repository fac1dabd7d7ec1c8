//! Selects the rows that a later pass must write.

use freshledger_client::Client;
use freshledger_protocol::{Access, EntryPosition, Read};

use super::pending_row::PendingRow;
use super::{ShardClient, ShardImport};
use crate::ImportError;
use crate::progress::RowOutcome;
use crate::record::{Value, intersect_entries};

impl<C: ShardClient> ShardImport<C> {
    /// Removes the rows whose order matters from the batch, and marks them in `deferred_flags`.
    pub(super) fn defer_rows(&mut self) {
        let is_deferred = |pending: &mut PendingRow| match pending.row.value {
            Some(Value::Disabled) => false,
            Some(Value::Deleted) => pending.row.key.find_document().is_some(),
            _ => true,
        };
        self.batch
            .extract_if(.., is_deferred)
            .for_each(|it| self.deferred_flags[it.flag_index] = true);
    }

    /// Removes the rows that may widen the ledger's value from the batch, and marks them in `deferred_flags`.
    pub(super) async fn defer_wider_entries(&mut self, reader: &Client) -> Result<(), ImportError> {
        // A row that remains beside an imported value narrows it.
        let is_undecided =
            |pending: &PendingRow| pending.imported_value.is_none() && !pending.is_sent;
        let rows = self.batch.iter().filter(|it| self.has_earlier_leaves && is_undecided(it));
        let reads = Vec::from_iter(rows.map(|PendingRow { row, .. }| Read::Entry {
            object: row.key.decode_fields().0.compute_key(),
            position: EntryPosition::for_principal(&row.decode_principal()),
        }));
        let results = reader.read_many(&reads).await.into_iter().collect::<Result<Vec<_>, _>>()?;
        let mut results = results.iter();
        self.batch.retain_mut(|pending| {
            let Some(Value::Entry(role, expires_at)) =
                pending.row.value.clone().filter(|_| is_undecided(pending))
            else {
                return true;
            };
            let (new, entry) =
                (Access { role, expires_at }, results.next().and_then(|it| it.entries().first()));
            let earlier = entry.map(|it| Access { role: it.role, expires_at: it.expires_at });
            let is_wider = earlier.is_none_or(|it| new.exceeds(it));
            let is_deferred = is_wider && !pending.is_object_deleted && !pending.is_object_emptied;
            self.deferred_flags[pending.flag_index] |= is_deferred;
            match earlier.filter(|it| it.exceeds(new)) {
                // The row also widens, as a lower role with a later expiry does, so only its narrowing is due.
                Some(earlier) if is_wider => {
                    pending.row.value = Some(intersect_entries(earlier, new));
                    (pending.is_temporary, pending.is_isolated) = (is_deferred, true);
                    pending.is_partial = pending.is_object_emptied;
                }
                Some(_) => {}
                None if is_deferred => return false,
                None if pending.is_object_deleted => {
                    pending.outcome = Some(RowOutcome::DocumentDeleted)
                }
                None if pending.is_object_emptied => {
                    pending.outcome = Some(RowOutcome::ObjectEmptied)
                }
                None => {}
            }
            true
        });
        self.remove_finished_rows();
        Ok(())
    }
}
