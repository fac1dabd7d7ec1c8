//! Decides a write's outcome and stores its effect.

use freshledger_merkle::state::PageError;
use freshledger_protocol::{
    Actor, CredentialId, EntryPosition, FormatVersion, Header, LeafContent, ObjectKey, ObjectKind,
    ObjectStatus, Outcome, Rejection, Write, WriteBody,
};
use freshledger_wire::RecoveryReset;

use super::account_filter::lacks_permit;
use super::plan::{Assignments, Plan, WriteKeys, extend_header, read_record, write_record};
use super::{Batch, StateMachine};
use crate::{BrokenVariant, WriteResult};

impl StateMachine {
    /// Returns the content of the leaf that `write` adds, if it adds one.
    pub(super) fn execute_write(
        &mut self,
        batch: &mut Batch,
        credential: CredentialId,
        keys: &WriteKeys,
        write: Write,
        timestamp_ms: u64,
    ) -> Result<Option<LeafContent>, PageError> {
        let object = keys.object;
        let shard = match write.body {
            WriteBody::RevokeCredential { shard, .. } | WriteBody::ActivateFormat { shard, .. } => {
                shard
            }
            _ => object.compute_shard(self.config.shard_count),
        };
        if shard != self.config.shard || write.body.validate().is_err() || write.body.validate_record_shards(self.config.shard_count).is_err()
            || (write.get_role_condition().is_some() && !matches!(write.body, WriteBody::Document { .. }))
            // A replica of an earlier release skips such a write, which it cannot decode.
            || (batch.format_version < FormatVersion::NEWEST && batch.format_version < write.required_version())
        {
            return Ok(None);
        }
        let (request_id, size) = (write.request_id, self.log.size());
        let first_copy_index = self.window.find_request(&request_id);
        let age = size.checked_sub(write.base_size);
        if first_copy_index.is_some()
            || age.is_none_or(|age| age >= self.config.window)
            || lacks_permit(&write.body, batch.format_version, |key| batch.editor.get(key))?
        {
            batch.results.push(WriteResult { request_id, leaf_index: first_copy_index });
            return Ok(None);
        }
        batch.results.push(WriteResult { request_id, leaf_index: Some(size) });

        let (outcome, previous_leaf_index) = match &write.body {
            WriteBody::Index(index_write) if !index_write.is_confirmation() => {
                let rejection = match batch.is_revoked(credential)? {
                    true => Some(Rejection::CredentialRevoked),
                    false => batch.execute_index_write(index_write, size, timestamp_ms)?,
                };
                let outcome = rejection.map_or(Outcome::Unchanged, Outcome::Rejected);
                self.window.record_write(size, request_id, outcome, &object, std::iter::empty());
                (outcome, None)
            }
            _ => self.change_object(batch, credential, keys, &write, timestamp_ms)?,
        };
        Ok(Some(LeafContent::Write { credential, write, outcome, previous_leaf_index }))
    }

    /// Executes `write` as the next leaf. Returns its outcome, and the previous leaf of its object.
    fn change_object(
        &mut self,
        batch: &mut Batch,
        credential: CredentialId,
        keys: &WriteKeys,
        write: &Write,
        timestamp_ms: u64,
    ) -> Result<(Outcome, Option<u64>), PageError> {
        let (size, object) = (self.log.size(), keys.object);
        let is_revoked = batch.is_revoked(credential)?;
        batch.valid_credential.take_if(|_| object.kind == ObjectKind::Credential);
        batch.editor.unpack_block(&object.to_header_key())?;
        let editor = &batch.editor;
        let old_header: Option<Header> = read_record(editor, &object.to_header_key())?;
        let previous_leaf_index = old_header.as_ref().map(|header| header.last_leaf_index);
        let mut header = old_header.unwrap_or_default();
        let assignments = Assignments::new(&write.body, &keys.positions);
        let plan = Plan::new(editor, object, &header, &assignments)?;
        let old_header = previous_leaf_index.map(|_| &header);
        let rejection = match is_revoked
            && RecoveryReset::list_resets(credential, &write.body).next().is_none()
        {
            true => Some(Rejection::CredentialRevoked),
            false => self.find_rejection(batch, write, old_header, &plan, timestamp_ms)?,
        };
        if batch.format_version >= FormatVersion::V5 {
            extend_header(&mut batch.editor, &object, &mut header)?;
            batch.update_departure_pause(&plan, rejection, timestamp_ms)?;
        }
        let outcome = match rejection {
            Some(rejection) => Outcome::Rejected(rejection),
            None if plan.is_empty() => Outcome::Unchanged,
            None => {
                batch.store_indexed_entries(&write.body, &plan, size)?;
                batch.store_former_parent(&plan, &header, size)?;
                batch.store_lowering(&plan, size)?;
                batch.index_change(&write.body, header.version, size)?;
                plan.update_header(&mut header, size);
                Outcome::Changed
            }
        };
        header.last_leaf_index = size;
        write_record(&mut batch.editor, object.to_header_key(), &header)?;
        batch.migrate_principals(size)?;
        if rejection.is_none() {
            assignments.store_ancestor_hints(&mut batch.editor, &object)?;
            batch.update_filter(&write.body)?;
            RecoveryReset::list_resets(credential, &write.body)
                .try_for_each(|it| batch.apply_reset(it, self.config.shard, size))?;
        }
        let positions = assignments.list_positions(batch.format_version);
        self.window.record_write(size, write.request_id, outcome, &object, positions);
        Ok((outcome, previous_leaf_index))
    }

    /// Returns the first reason to reject `write`, whose credential is valid.
    fn find_rejection(
        &self,
        batch: &Batch,
        write: &Write,
        header: Option<&Header>,
        plan: &Plan,
        timestamp_ms: u64,
    ) -> Result<Option<Rejection>, PageError> {
        let editor = &batch.editor;
        let is_deleted = |header: Option<&Header>| {
            header.is_some_and(|header| header.status == ObjectStatus::Deleted)
        };
        if plan.object.kind == ObjectKind::Document && is_deleted(header) {
            return Ok(Some(Rejection::DocumentDeleted));
        }
        if is_deleted(header)
            && plan.new_status != ObjectStatus::Deleted
            && !BrokenVariant::ResumableDeletion.is_enabled()
        {
            return Ok(Some(Rejection::AccountDeleted));
        }
        if write.get_role_condition().is_some_and(|it| !it.is_valid_at(timestamp_ms))
            && !BrokenVariant::RoleNeverExpires.is_enabled()
        {
            return Ok(Some(Rejection::Expired));
        }
        let version = header.and_then(|header| header.version);
        if write.if_version.is_some_and(|expected| expected != version) {
            return Ok(Some(Rejection::VersionMismatch));
        }
        if header.is_some_and(|header| header.last_leaf_index >= write.base_size)
            && (self.may_have_lost_role(write, &plan.object)
                || self.is_late_widening(batch, write, plan, timestamp_ms)?)
        {
            return Ok(Some(Rejection::StaleBase));
        }
        if plan.exceeds_group_limit(editor)? {
            return Ok(Some(Rejection::TooManyGroups));
        }
        batch.find_index_rejection(write, header, plan)
    }

    /// Returns whether a write to `document` since the base of `write` can have ended its actor's role.
    fn may_have_lost_role(&self, write: &Write, document: &ObjectKey) -> bool {
        let Some(Actor { principal, condition: Some(condition) }) = write.actor.as_deref() else {
            return false;
        };
        let positions = [
            EntryPosition::for_principal(&condition.grantee),
            EntryPosition::for_principal(principal),
            EntryPosition::for_block(principal),
        ];
        positions.iter().any(|it| self.window.may_be_written(document, it, write.base_size))
            && !BrokenVariant::IgnoredGrantee.is_enabled()
    }

    /// Returns whether `write` widens access in conflict with its object's leaves since its base.
    fn is_late_widening(
        &self,
        batch: &Batch,
        write: &Write,
        plan: &Plan,
        timestamp_ms: u64,
    ) -> Result<bool, PageError> {
        let is_overwritten =
            |position| self.window.may_be_written(&plan.object, position, write.base_size);
        if plan.list_widened_positions().any(is_overwritten) {
            return Ok(true);
        }
        Ok(plan.list_widened_positions().next().is_some()
            && self.has_conflicting_narrowing(batch, &plan.object, write, timestamp_ms)?)
    }
}

impl Batch {
    fn is_revoked(&mut self, credential: CredentialId) -> Result<bool, PageError> {
        if self.valid_credential == Some(credential) {
            return Ok(false);
        }
        let key = ObjectKey::for_credential(credential).to_header_key();
        let header: Option<Header> = read_record(&self.editor, &key)?;
        let is_revoked = header.is_some_and(|header| header.status == ObjectStatus::Deleted);
        self.valid_credential = Some(credential).filter(|_| !is_revoked);
        Ok(is_revoked)
    }
}
