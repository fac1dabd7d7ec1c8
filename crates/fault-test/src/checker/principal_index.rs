//! The records of a shard's principal index, by the rules of `docs/reference/formats.md`.

use std::collections::HashMap;

use freshledger_protocol::{
    FormatVersion, Leaf, LeafContent, ObjectStatus, Outcome, Principal, WriteBody, encode,
};

use super::hashing::StateRecord;

const OBJECT: (u8, [u8; 32]) = (1, [0xff; 32]);
const MIGRATED_OBJECT_COUNT: usize = 8;

#[derive(Default)]
pub(super) struct PrincipalIndex {
    /// Every written group and account, with the version and the value of its entry, if it has one.
    objects: HashMap<Principal, Option<(u64, Principal)>>,
    /// The number of writes of format version 3.
    write_count: usize,
    has_older_write: bool,
    /// Whether the first leaf has format version 5.
    has_initial_header: bool,
}

impl PrincipalIndex {
    pub(super) fn apply_leaf(&mut self, index: u64, leaf: &Leaf) {
        self.has_initial_header |= index == 0 && leaf.format_version >= FormatVersion::V5;
        let LeafContent::Write { write, outcome, .. } = &leaf.content else { return };
        if matches!(&write.body, WriteBody::Index(write) if !write.is_confirmation()) {
            return;
        }
        let is_indexed = leaf.format_version >= FormatVersion::V3;
        self.write_count += usize::from(is_indexed);
        self.has_older_write |= !is_indexed;
        let principal = match &write.body {
            WriteBody::Group { group, .. } => Principal::Group(group.clone()),
            WriteBody::DeleteAccount(account)
            | WriteBody::SuspendAccount(account)
            | WriteBody::ResumeAccount(account) => account.clone(),
            _ => return,
        };
        let entry = self.objects.entry(principal.clone()).or_default();
        if *outcome == Outcome::Changed {
            *entry = Some((index, if is_indexed { principal } else { Principal::Anyone }));
        }
    }

    /// Returns the index's records, or `None` if its migration may be unfinished.
    pub(super) fn encode_records(&self) -> Option<Vec<StateRecord>> {
        if self.write_count == 0 && !self.has_initial_header {
            return Some(Vec::new());
        }
        // The migration also visits the index itself, and then has to find the end.
        if self.has_older_write && self.write_count * MIGRATED_OBJECT_COUNT < self.objects.len() + 2
        {
            return None;
        }
        let header = (encode(&(OBJECT, [0_u8; 33])), encode(&(ObjectStatus::Active, 0_u64, 0_u8)));
        let entries = self.objects.values().flatten().map(|(version, principal)| {
            let key = (OBJECT, 1_u8, version.to_be_bytes(), [0_u8; 24]);
            (encode(&key), encode(&(principal, 0_u8, Some(version))))
        });
        Some(entries.chain([header]).collect())
    }
}
