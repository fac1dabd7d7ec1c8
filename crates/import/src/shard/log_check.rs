//! Reads the ledger's changes, and finishes the rows whose outcome they decide.

use freshledger_client::{Client, Error as ClientError, ProvenLeaf};
use freshledger_protocol::limits::LEAF_READ_COUNT_MAX;
use freshledger_protocol::{Assignment, Header, LeafContent, LeafRead, ObjectStatus, Outcome};

use super::pending_row::build_header_read;
use super::request_ids::{REQUEST_ID_PREFIX, TEMPORARY_ID_PREFIX, has_id_prefix};
use super::{Pass, ShardClient, ShardImport};
use crate::ImportError;
use crate::fence_guard::split_guard_assignment;
use crate::folders::find_ledger_parent;
use crate::history::visit_histories;
use crate::progress::RowOutcome;
use crate::record::{Attribute, Object, Record, RecordKey, Value, split_assignment};

impl<C: ShardClient> ShardImport<C> {
    /// Reads the log to its end, and removes the rows whose outcome it shows.
    pub(super) async fn check_log(&mut self, reader: &Client) -> Result<(), ImportError> {
        while !self.is_log_checked {
            let read = LeafRead::Range { start: self.checked_size, count: LEAF_READ_COUNT_MAX };
            let page = reader.read_leaves(self.shard, read).await?;
            page.leaves.iter().try_for_each(|leaf| self.record_changes(leaf))?;
            self.checked_size += page.leaves.len() as u64;
            if let Some(leaf) = page.leaves.last() {
                let leaf = leaf.decode().map_err(ClientError::InvalidProof)?;
                self.checked_timestamp_ms = Some(leaf.timestamp_ms);
            }
            self.is_log_checked = self.checked_size >= page.head.size;
        }
        self.ignore_temporary_parents(reader).await?;
        self.apply_changes()?;
        self.remove_finished_rows();
        Ok(())
    }

    /// Sets `was_restricted` of each new row, and clears its `is_unchanged` if its object has another value.
    pub(super) async fn read_earlier_headers(
        &mut self,
        reader: &Client,
    ) -> Result<(), ImportError> {
        let rows = self.batch.iter_mut().filter(|it| it.is_unchanged || it.row.lacks_restriction());
        let mut rows =
            Vec::from_iter(rows.filter(|it| self.has_earlier_leaves && !it.is_history_read));
        let mut reads = Vec::from_iter(rows.iter().map(|pending| build_header_read(pending)));
        reads.dedup();
        let mut headers = reader.read_many(&reads).await.into_iter();
        for rows in rows.chunk_by_mut(|left, right| left.row.key.has_same_object(&right.row.key)) {
            let header = headers.next().expect("each object has a read")?;
            for pending in rows {
                pending.was_restricted = header.header().is_some_and(Header::is_restricted);
                pending.is_unchanged &= match pending.row.value {
                    Some(Value::Active) => header.status() == ObjectStatus::Active,
                    _ => {
                        find_ledger_parent(&header).is_none()
                            && (pending.row.lacks_restriction() || !pending.was_restricted)
                    }
                };
            }
        }
        Ok(())
    }

    pub(super) async fn read_histories(&mut self, reader: &Client) -> Result<(), ImportError> {
        let has_histories = !self.unscanned_range.is_empty();
        let unread = self.batch.iter().filter(|pending| has_histories && !pending.is_history_read);
        let mut reads: Vec<_> = unread.map(build_header_read).collect();
        reads.dedup();
        // The reads may outlast the window of a busy shard, so the base is refreshed after them.
        self.is_log_checked &= reads.is_empty();
        let (shard, leaf_range) = (self.shard, self.unscanned_range.clone());
        visit_histories(reader, shard, &reads, leaf_range, |leaf| self.record_changes(leaf))
            .await?;
        self.batch.iter_mut().for_each(|pending| pending.is_history_read = true);
        Ok(())
    }

    fn record_changes(&mut self, leaf: &ProvenLeaf) -> Result<(), ImportError> {
        // An `Unchanged` revocation counts: it may have come before the import reached the row.
        let LeafContent::Write { write, outcome: Outcome::Changed | Outcome::Unchanged, .. } =
            leaf.decode().map_err(ClientError::InvalidProof)?.content
        else {
            return Ok(());
        };
        let Some(object) = Object::from_body(&write.body) else { return Ok(()) };
        let object_key = object.compute_key();
        for (attribute, value) in write.body.list_assignments().filter_map(split_guard_assignment) {
            let key = RecordKey::new(&object_key, &object, &attribute);
            self.changes.push(Record { key, position: leaf.index, value })?;
        }
        let is_import = has_id_prefix(&write, REQUEST_ID_PREFIX);
        if !is_import && has_id_prefix(&write, TEMPORARY_ID_PREFIX) {
            if write.body.list_assignments().any(|it| matches!(it, Assignment::Parent(..))) {
                self.temporary_parents.insert(RecordKey::new(
                    &object_key,
                    &object,
                    &Attribute::Parent,
                ));
            }
            return Ok(());
        }
        for (attribute, value) in write.body.list_assignments().map(split_assignment) {
            // A deletion is final whoever wrote it, so no row can overwrite it.
            let value = value.filter(|it| is_import || *it == Value::Deleted);
            let key = RecordKey::new(&object_key, &object, &attribute);
            self.changes.push(Record { key, position: leaf.index, value })?;
        }
        Ok(())
    }

    fn apply_changes(&mut self) -> Result<(), ImportError> {
        let last_key = self.batch.last().expect("the batch has a row").row.key.clone();
        while let Some(change) = self.changes.pop_if(|change| change.key <= last_key)? {
            if change.key.is_fence() {
                self.apply_fence(change.key);
            } else if change.key.is_guard() {
                if change.value.is_none() || self.list_object_rows(&change.key).next().is_some() {
                    self.guards.record_change(change);
                }
            } else if let Ok(index) = self.batch.binary_search_by(|it| it.row.key.cmp(&change.key))
            {
                let pending = &mut self.batch[index];
                pending.is_superseded |= change.value.is_none();
                let value = change.value.map(|value| (change.position, value));
                pending.imported_value = pending.imported_value.take().max(value);
            }
        }
        for pending in self.batch.iter_mut().filter(|pending| pending.outcome.is_none()) {
            let imported = pending.imported_value.as_ref().map(|(_, value)| value);
            if pending.row.lacks_restriction() {
                let is_restricted = match imported {
                    Some(&Value::Parent(_, Some(is_restricted))) => is_restricted,
                    _ => pending.was_restricted,
                };
                pending.row.set_default_restriction(is_restricted);
                if is_restricted {
                    self.context.kept_restrictions.lock().insert(pending.row.key.clone());
                }
            }
            let values = pending.row.value.as_ref().zip(imported);
            if let Some(part) = values.and_then(|(new, old)| new.find_narrowing_part(old)) {
                (pending.row.value, pending.is_partial) = (Some(part), true);
            }
            let value = pending.row.value.as_ref();
            // Nothing tells which of two files is the newer, so an import only narrows a value.
            let is_widening = value.zip(imported).is_some_and(|(new, old)| new.may_widen(old));
            let is_skipped = pending.is_superseded || is_widening;
            // The deletion may have been skipped or rejected, so a narrowing is still written.
            let is_narrowing = !is_skipped && imported.is_some() && imported != value;
            let may_narrow =
                self.pass == Pass::NarrowerEntries && !is_skipped && imported.is_none();
            if pending.is_object_deleted && !pending.is_sent && !is_narrowing && !may_narrow {
                pending.outcome = Some(RowOutcome::DocumentDeleted);
            } else if is_skipped {
                pending.outcome = Some(RowOutcome::Superseded);
            } else if pending.is_unchanged && imported.is_none() {
                pending.outcome = Some(RowOutcome::Unchanged);
            } else if pending.is_object_emptied
                && imported.is_none()
                && !may_narrow
                && !matches!(value, Some(Value::Disabled | Value::Deleted | Value::Blocked))
            {
                pending.outcome = Some(RowOutcome::ObjectEmptied);
            } else if imported == value {
                pending.outcome = Some(if pending.is_sent {
                    RowOutcome::Imported
                } else {
                    RowOutcome::AlreadyImported
                });
            }
            if matches!(pending.outcome, Some(RowOutcome::Superseded | RowOutcome::ObjectEmptied))
                && pending.row.changes_hierarchy()
                && !pending.is_temporary
            {
                self.context.skipped_changes.lock().insert(pending.row.key.clone());
                if self.pass.is_deferring() {
                    self.deferred_flags[pending.flag_index] = true;
                }
            }
        }
        Ok(())
    }

    fn apply_fence(&mut self, key: RecordKey) {
        let start = self.batch.partition_point(|pending| pending.row.key < key);
        let rows = self.batch[start..].iter_mut().take_while(|it| key.has_same_object(&it.row.key));
        rows.for_each(|pending| pending.is_object_emptied = true);
        self.fence_key = self.fence_key.take().max(Some(key));
    }
}
