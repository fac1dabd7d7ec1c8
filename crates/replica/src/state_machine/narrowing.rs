//! Finds the narrowings of an object since a write's base.
//!
//! A revocation, a removal or a trash is evident from its leaf, so the window remembers it. A leaf
//! does not show whether a grant lowered a role, so the state holds the index of the last such leaf.

use freshledger_merkle::state::PageError;
use freshledger_protocol::{FormatVersion, ObjectKey, ObjectStatus};

use super::plan::{NARROWING_POSITION, Plan, read_record, write_record};
use super::{Batch, StateMachine};

impl StateMachine {
    /// Returns whether the rules treat `object`, which has a leaf at or after `base_size`, as
    /// narrowed since then.
    pub(super) fn is_narrowed_since(
        &self,
        batch: &Batch,
        object: &ObjectKey,
        base_size: u64,
    ) -> Result<bool, PageError> {
        if batch.format_version < FormatVersion::V2 {
            return Ok(false);
        }
        // Version 1 records no narrowings, so after a base of that version any leaf counts as one.
        if !self.window.has_narrowings_since(base_size)
            || self.window.may_be_written(object, &NARROWING_POSITION, base_size)
        {
            return Ok(true);
        }
        let lowering_index = read_record(&batch.editor, &object.to_entry_key(&NARROWING_POSITION))?;
        Ok(lowering_index >= Some(base_size))
    }
}

impl Batch {
    /// Updates the record of the object's last lowered role for `plan`, the write at `leaf_index`.
    pub(super) fn store_lowering(&mut self, plan: &Plan, leaf_index: u64) -> Result<(), PageError> {
        let key = plan.object.to_entry_key(&NARROWING_POSITION);
        if plan.new_status == ObjectStatus::Deleted {
            self.editor.remove(&key)?;
        } else if self.format_version >= FormatVersion::V2 && plan.lowers_role() {
            write_record(&mut self.editor, key, &leaf_index)?;
        }
        Ok(())
    }
}
