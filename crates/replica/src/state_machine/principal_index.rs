//! Maintains the [principal index](principal_index), and adds the objects of earlier format
//! versions to it, a few with each write.

use freshledger_merkle::state::{KEY_MAX, Key, PageError, increment_key};
use freshledger_protocol::principal_index::{self, OBJECT};
use freshledger_protocol::{
    EntryPosition, FormatVersion, Header, ObjectKey, ObjectKind, ObjectStatus, Principal, Version,
    WriteBody, decode,
};

use super::Batch;
use super::plan::{read_record, write_record};

/// The objects that each write migrates. State roots depend on it.
const MIGRATED_OBJECT_COUNT: usize = 8;
/// Holds the key at which the migration continues. No read covers its section.
const MIGRATION_POSITION: EntryPosition = EntryPosition { section: u8::MAX, digest: [0; 32] };
const HIGHEST_POSITION: EntryPosition = EntryPosition { section: u8::MAX, digest: [0xff; 32] };
const FIRST_GROUP: ObjectKey = ObjectKey { kind: ObjectKind::Group, digest: [0; 32] };

impl Batch {
    /// Moves the object of `body`, which the write at `leaf_index` changed, to the end of the index.
    pub(super) fn index_change(
        &mut self,
        body: &WriteBody,
        old_version: Version,
        leaf_index: u64,
    ) -> Result<(), PageError> {
        let Some(principal) = body.to_principal() else { return Ok(()) };
        if self.format_version < FormatVersion::V3 {
            return Ok(());
        }
        if let Some(old_version) = old_version {
            self.editor.remove(&compute_entry_key(old_version))?;
        }
        self.store_index_entry(leaf_index, Some(principal))
    }

    /// Continues the migration after the write at `leaf_index` has been stored.
    pub(super) fn migrate_principals(&mut self, leaf_index: u64) -> Result<(), PageError> {
        if self.is_index_complete || self.format_version < FormatVersion::V3 {
            return Ok(());
        }
        let header_key = OBJECT.to_header_key();
        let migration_key = OBJECT.to_entry_key(&MIGRATION_POSITION);
        let header = read_record(&self.editor, &header_key)?;
        let first_version = header.as_ref().map_or(leaf_index, principal_index::get_first_version);
        let mut next_key = None;
        if first_version > 0 {
            let start = read_record(&self.editor, &migration_key)?;
            next_key =
                self.migrate_objects(start.unwrap_or(FIRST_GROUP.to_header_key()), first_version)?;
        }
        self.is_index_complete = next_key.is_none();
        let new_header = principal_index::build_header(next_key.map_or(0, |_| first_version));
        if header.as_ref() != Some(&new_header) {
            write_record(&mut self.editor, header_key, &new_header)?;
            self.editor.remove(&migration_key)?;
        }
        next_key.map_or(Ok(()), |key| write_record(&mut self.editor, migration_key, &key))
    }

    /// Indexes the next objects from `next_key` on whose version is below `first_version`. Returns
    /// the key after them, or `None` after the last account.
    fn migrate_objects(
        &mut self,
        mut next_key: Key,
        first_version: u64,
    ) -> Result<Option<Key>, PageError> {
        let mut last_key = KEY_MAX;
        last_key[0] = ObjectKind::Account as u8;
        for _ in 0..MIGRATED_OBJECT_COUNT {
            let Some((key, value)) = self.editor.scan(&next_key, &last_key, 1)?.pop() else {
                return Ok(None);
            };
            let object: ObjectKey =
                decode(&key[..size_of::<ObjectKey>()]).expect("a state key starts with its object");
            if key == object.to_header_key() {
                let header: Header = decode(&value).expect("the state machine wrote this header");
                if let Some(version) = header.version.filter(|version| *version < first_version)
                    && (object.kind == ObjectKind::Group || header.status == ObjectStatus::Deleted)
                {
                    self.store_index_entry(version, None)?;
                }
            }
            next_key = increment_key(&object.to_entry_key(&HIGHEST_POSITION))
                .expect("accounts are not the last kind of object");
        }
        Ok(Some(next_key))
    }

    fn store_index_entry(
        &mut self,
        version: u64,
        principal: Option<Principal>,
    ) -> Result<(), PageError> {
        let entry = principal_index::build_entry(version, principal);
        write_record(&mut self.editor, compute_entry_key(version), &entry)
    }
}

fn compute_entry_key(version: u64) -> Key {
    OBJECT.to_entry_key(&principal_index::compute_position(version))
}
