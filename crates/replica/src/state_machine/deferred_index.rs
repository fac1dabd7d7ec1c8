//! Builds the grant index after a bulk of writes, instead of with each.
//!
//! The index is in another order than the documents, so each of its entries changes a random page.
//! Sorted, they take a fraction of that time; see `journal/bulk-load.md`.

use std::sync::Arc;

use freshledger_merkle::state::{ChangeBuffer, PageError, SortedChanges, StateTree};

use super::{Batch, StateMachine};

/// Bounds the memory of unpacked changes. No result depends on it.
const BUFFERED_CHANGES_MAX: usize = 16_384;

/// The changes to the grant index that the state does not have yet. No rule reads that index.
#[derive(Default)]
pub(super) struct IndexChanges {
    pub(super) buffer: ChangeBuffer,
    /// Present while the changes are deferred beyond their batch.
    deferred: Option<SortedChanges>,
}

impl Batch {
    pub(super) fn limit_index_changes(&mut self) -> Result<(), PageError> {
        let IndexChanges { buffer, deferred } = &mut self.index_changes;
        match deferred {
            _ if buffer.count_changes() < BUFFERED_CHANGES_MAX => {}
            Some(deferred) => deferred.push_run(buffer),
            None => buffer.drain_changes(&mut self.editor)?,
        }
        Ok(())
    }

    /// Makes the changes that are not deferred, and returns the others.
    pub(super) fn finish_index_changes(&mut self) -> Result<IndexChanges, PageError> {
        let mut changes = std::mem::take(&mut self.index_changes);
        if changes.deferred.is_some() {
            return Ok(changes);
        }
        changes.buffer.drain_changes(&mut self.editor).map(|()| IndexChanges::default())
    }
}

impl StateMachine {
    /// Defers all changes to the grant index until [`Self::complete_index`]. The leaves are the same, but
    /// **until then each version has a wrong state root**, and must be neither served nor saved.
    pub fn defer_index(&mut self) {
        self.index_changes.deferred.get_or_insert_default();
    }

    /// Returns the memory that the deferred changes take.
    pub fn count_deferred_bytes(&self) -> usize {
        self.index_changes.deferred.as_ref().map_or(0, SortedChanges::count_bytes)
    }

    /// Makes the deferred changes, and ends the deferral. `store_pages` gets each intermediate state,
    /// which is packed.
    pub fn complete_index<E: From<PageError>>(
        &mut self,
        mut store_pages: impl FnMut(&StateTree) -> Result<(), E>,
    ) -> Result<(), E> {
        let IndexChanges { mut buffer, deferred } = std::mem::take(&mut self.index_changes);
        let Some(mut deferred) = deferred else { return Ok(()) };
        deferred.push_run(&mut buffer);
        let (version, mut has_changes) = (Arc::make_mut(&mut self.version), true);
        while has_changes {
            has_changes = deferred.pop_changes(&mut buffer, BUFFERED_CHANGES_MAX / 4);
            let mut editor = version.state.edit();
            buffer.drain_changes(&mut editor)?;
            version.state = editor.finish();
            store_pages(&version.state)?;
        }
        version.head.state_root = version.state.root();
        Ok(())
    }
}
