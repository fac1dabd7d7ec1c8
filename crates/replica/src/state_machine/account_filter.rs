//! Stores a shard's [account filter](freshledger_protocol::account_filter), and admits deletions
//! and suspensions, until the activation of format 5 removes it.

use std::sync::Arc;

use bytes::Bytes;
use freshledger_merkle::state::{Key, PageError, Query};
use freshledger_protocol::account_filter::{FilterStage, Fingerprint};
use freshledger_protocol::{FormatVersion, Header, ObjectKey, ShardId, WriteBody, decode, encode};
use freshledger_wire::filter_changes::{
    ActivationId, FilterChange, compute_last_filter_key, compute_permit_key,
};
use freshledger_wire::{AppliedResets, RecoveryReset};

use super::plan::{read_record, write_record};
use super::{Batch, Bucket};

/// Returns whether `body` would delete or suspend an account without the permit that the state
/// requires. `get_value` reads that state. An account with a version needs none: its first change
/// had a permit, or the activation marks it.
pub(super) fn lacks_permit(
    body: &WriteBody,
    format_version: FormatVersion,
    get_value: impl Fn(&Key) -> Result<Option<Bytes>, PageError>,
) -> Result<bool, PageError> {
    let account = body.find_disabled_account().filter(|_| format_version < FormatVersion::V5);
    let Some(account) = account else { return Ok(false) };
    let account = ObjectKey::for_account(account);
    let stage = FilterStage::from_record(get_value(&FilterStage::compute_key())?.as_deref());
    let has_version =
        |bytes: Bytes| decode::<Header>(&bytes).is_ok_and(|header| header.version.is_some());
    Ok((stage.expect("the state machine wrote the stage") >= FilterStage::Required
        || get_value(&AppliedResets::compute_key())?.is_some())
        && get_value(&compute_permit_key(account.digest))?.is_none()
        && !get_value(&account.to_header_key())?.is_some_and(has_version))
}

impl Batch {
    /// Applies the first leaf of a format version to the filter. From version 4 on it is incomplete, so
    /// no node can prove an absent mark to a client of release 0.3.0. Version 5 removes it.
    pub(super) fn retire_filter(&mut self) -> Result<(), PageError> {
        let stage_key = FilterStage::compute_key();
        if self.format_version >= FormatVersion::V5 {
            return self.editor.remove_range(&stage_key, &compute_last_filter_key()).map(drop);
        }
        if self.format_version >= FormatVersion::V4
            && read_record(&self.editor, &stage_key)? == Some(FilterStage::Complete)
        {
            write_record(&mut self.editor, stage_key, &FilterStage::Required)?;
        }
        Ok(())
    }

    /// Applies the effect on the filter of `body`, a write that was not rejected.
    pub(super) fn update_filter(&mut self, body: &WriteBody) -> Result<(), PageError> {
        if let Some(account) = body.find_disabled_account() {
            self.editor.remove(&compute_permit_key(ObjectKey::for_account(account).digest))?;
        }
        let (mut marks, mut activation) = (Vec::new(), None);
        for change in FilterChange::list_changes(body) {
            if matches!(change, FilterChange::Raise(_)) && self.format_version >= FormatVersion::V4
            {
                continue;
            }
            let stage_key = FilterStage::compute_key();
            let stage: FilterStage = read_record(&self.editor, &stage_key)?.unwrap_or_default();
            if let FilterChange::Raise(next) = change
                && !self.resets.ids.is_empty()
                && !self.admit_raise_after_reset(next, activation)?
            {
                continue;
            }
            match change {
                FilterChange::Identify(id) => activation = Some(id),
                FilterChange::Raise(next)
                    if next > stage && self.format_version >= FormatVersion::V3 =>
                {
                    write_record(&mut self.editor, stage_key, &next)?;
                }
                FilterChange::Mark(fingerprints) if stage > FilterStage::Absent => {
                    marks.extend(fingerprints)
                }
                FilterChange::Permit(digest) if stage > FilterStage::Absent => {
                    self.editor.insert(compute_permit_key(digest), &[])?
                }
                FilterChange::Announce(notices) if self.format_version == FormatVersion::V3 => {
                    notices.iter().try_for_each(|it| self.editor.insert(it.to_key(), &[]))?
                }
                _ => {}
            }
        }
        marks.sort_unstable();
        self.store_marks(&marks)
    }

    /// Returns whether `activation` may raise the stage to `next`. One that began before the last reset
    /// has not copied the marks that the recovery lost.
    fn admit_raise_after_reset(
        &mut self,
        next: FilterStage,
        activation: Option<ActivationId>,
    ) -> Result<bool, PageError> {
        let key = activation.map(ActivationId::to_key);
        match next {
            FilterStage::Absent | FilterStage::Marking => Ok(true),
            FilterStage::Required => {
                // Another shard may have ignored the marks of an earlier permit. None does from now on.
                let [first_key, last_key] = [0, u8::MAX].map(|byte| compute_permit_key([byte; 32]));
                self.editor.remove_range(&first_key, &last_key)?;
                key.map_or(Ok(()), |key| self.editor.insert(key, &[])).map(|()| true)
            }
            FilterStage::Complete => {
                key.map_or(Ok(false), |key| self.editor.get(&key).map(|value| value.is_some()))
            }
        }
    }

    /// Applies `reset`, which is in the leaf at `leaf_index` of `shard`.
    pub(super) fn apply_reset(
        &mut self,
        reset: RecoveryReset,
        shard: ShardId,
        leaf_index: u64,
    ) -> Result<(), PageError> {
        if self.format_version < FormatVersion::V3 {
            return Ok(());
        }
        let is_new = Arc::make_mut(&mut self.resets).add_reset(reset);
        if is_new {
            self.invalidate_index(shard, reset.id, leaf_index)?;
        }
        if is_new && self.format_version < FormatVersion::V5 {
            let stage_key = FilterStage::compute_key();
            let stage: FilterStage = read_record(&self.editor, &stage_key)?.unwrap_or_default();
            let stage = stage.clamp(FilterStage::Marking, FilterStage::Required);
            write_record(&mut self.editor, stage_key, &stage)?;
            let [first_key, last_key] = [0, u8::MAX].map(|byte| ActivationId([byte; 16]).to_key());
            self.editor.remove_range(&first_key, &last_key)?;
        }
        self.editor.insert(AppliedResets::compute_key(), &encode(&*self.resets))
    }

    /// Adds the sorted `marks`, and rewrites each of their buckets once.
    fn store_marks(&mut self, mut marks: &[Fingerprint]) -> Result<(), PageError> {
        while let Some(&fingerprint) = marks.first() {
            let Query { first, last, .. } = fingerprint.to_bucket_query();
            let record = self.editor.scan(&first, &last, 1)?.pop();
            let bucket = record.map(|(_, value)| Bucket::from_record(fingerprint, &value));
            let mut bucket =
                bucket.transpose().expect("the state machine wrote the bucket").unwrap_or_default();
            bucket.take_marks(&mut marks);
            for (key, value) in bucket.into_records() {
                self.editor.insert(key, &value)?;
            }
        }
        Ok(())
    }
}
