//! Stores the reverse records, the departure records and the [`IndexState`] of a shard.

use freshledger_merkle::state::{Key, PageError};
use freshledger_protocol::limits::DEPARTURE_PAUSE_MS;
use freshledger_protocol::{
    Edge, EntryPosition, FormatVersion, Header, Identifier, IndexScope, IndexState, IndexWrite,
    ObjectKey, ObjectKind, ObjectStatus, Rejection, ReverseRecord, ShardId, Write, WriteBody,
};

use super::Batch;
use super::plan::{Plan, read_record, write_record};

/// Holds the timestamp of a document's last rejection as [`Rejection::HasDepartures`], until it is
/// moved or deleted. No read covers its section.
const DEPARTURE_PAUSE_POSITION: EntryPosition =
    EntryPosition { section: u8::MAX, digest: [0xfe; 32] };

/// The `written_index` of a record that no prune removes.
const PERMANENT_INDEX: u64 = u64::MAX;

impl Batch {
    /// Applies `write`, which is no confirmation, as the leaf at `leaf_index`, or returns its rejection.
    pub(super) fn execute_index_write(
        &mut self,
        write: &IndexWrite,
        leaf_index: u64,
        timestamp_ms: u64,
    ) -> Result<Option<Rejection>, PageError> {
        match write {
            IndexWrite::AddReverse { edges, is_permanent, .. } => {
                let written_index = if *is_permanent { PERMANENT_INDEX } else { leaf_index };
                for edge in edges {
                    let key = edge.compute_reverse_key();
                    let record: Option<ReverseRecord> = read_record(&self.editor, &key)?;
                    if record.is_none_or(|record| record.written_index < written_index) {
                        self.store_reverse(key, edge.get_target(), written_index)?;
                    }
                }
            }
            IndexWrite::PruneReverse { edges, .. } => {
                for (edge, written_index) in edges {
                    self.prune_reverse(&edge.compute_reverse_key(), *written_index)?;
                }
            }
            IndexWrite::Depart { ancestor, parent, documents } => {
                let ancestor = ObjectKey::for_document(ancestor);
                let rejection = self.find_depart_rejection(&ancestor, parent, timestamp_ms)?;
                if rejection.is_some() {
                    return Ok(rejection);
                }
                for document in documents {
                    let key = compute_departure_key(&ancestor, document);
                    self.store_reverse(key, document, leaf_index)?;
                }
            }
            IndexWrite::PruneDepartures { ancestor, documents } => {
                let ancestor = ObjectKey::for_document(ancestor);
                for (document, written_index) in documents {
                    let key = compute_departure_key(&ancestor, document);
                    self.prune_reverse(&key, *written_index)?;
                }
            }
            &IndexWrite::Begin { shard, id } => {
                if self.read_index_state()?.is_none_or(|state| state.id != id) {
                    self.begin_index(shard, id, leaf_index)?;
                }
            }
            IndexWrite::Complete { id, scope, .. } => {
                let Some(state) = self.read_index_state()?.filter(|state| state.id == *id) else {
                    return Ok(Some(Rejection::VersionMismatch));
                };
                let state = complete_state(state, *scope);
                write_record(&mut self.editor, IndexState::compute_key(), &state)?;
            }
            IndexWrite::IndexGrants { documents, .. } => {
                for (document, prefixes) in documents {
                    let object = ObjectKey::for_document(document);
                    self.index_grants(document, &object, prefixes.iter().copied())?;
                }
            }
            IndexWrite::ConfirmAbsent(_) | IndexWrite::ConfirmParent(_) => {
                unreachable!("a confirmation is executed like a change of its object")
            }
        }
        Ok(None)
    }

    fn find_depart_rejection(
        &self,
        ancestor: &ObjectKey,
        parent: &Option<Identifier>,
        timestamp_ms: u64,
    ) -> Result<Option<Rejection>, PageError> {
        let header: Header =
            read_record(&self.editor, &ancestor.to_header_key())?.unwrap_or_default();
        if header.status == ObjectStatus::Deleted {
            return Ok(Some(Rejection::DocumentDeleted));
        }
        if header.parent.map(|parent| parent.document) != *parent {
            return Ok(Some(Rejection::ParentChanged));
        }
        let paused_at_ms: Option<u64> =
            read_record(&self.editor, &ancestor.to_entry_key(&DEPARTURE_PAUSE_POSITION))?;
        let is_paused =
            paused_at_ms.is_some_and(|time_ms| time_ms.abs_diff(timestamp_ms) < DEPARTURE_PAUSE_MS);
        Ok(is_paused.then_some(Rejection::Contended))
    }

    /// Returns the reason, if any, for which reverse or departure records reject `write`.
    pub(super) fn find_index_rejection(
        &self,
        write: &Write,
        header: Option<&Header>,
        plan: &Plan,
    ) -> Result<Option<Rejection>, PageError> {
        if self.format_version < FormatVersion::V5 {
            return Ok(None);
        }
        if let WriteBody::Index(index_write) = &write.body
            && let IndexWrite::ConfirmAbsent(edge) = &**index_write
        {
            let is_present = match edge {
                Edge::Member { member, .. } => {
                    let key = plan.object.to_entry_key(&EntryPosition::for_principal(member));
                    self.editor.get(&key)?.is_some()
                }
                Edge::Child { parent, .. } => header
                    .and_then(|it| it.parent.as_ref())
                    .is_some_and(|it| it.document == *parent),
            };
            return Ok(is_present.then_some(Rejection::Present));
        }
        if plan.needs_index()
            && self.read_index_state()?.is_some_and(|it| write.base_size < it.base_size_min)
        {
            return Ok(Some(Rejection::StaleBase));
        }
        if !changes_chain(plan) {
            return Ok(None);
        }
        let first = EntryPosition::FIRST_DEPARTURE;
        let [first_key, last_key] =
            [first, first.to_section_end()].map(|position| plan.object.to_entry_key(&position));
        Ok(self.editor.scan(&first_key, &last_key, 1)?.pop().map(|_| Rejection::HasDepartures))
    }

    /// Begins or ends the interval in which the object of `plan` rejects departure records.
    pub(super) fn update_departure_pause(
        &mut self,
        plan: &Plan,
        rejection: Option<Rejection>,
        timestamp_ms: u64,
    ) -> Result<(), PageError> {
        let key = plan.object.to_entry_key(&DEPARTURE_PAUSE_POSITION);
        match rejection {
            Some(Rejection::HasDepartures) => write_record(&mut self.editor, key, &timestamp_ms),
            None if changes_chain(plan) => self.editor.remove(&key).map(drop),
            _ => Ok(()),
        }
    }

    /// Records the parent in `header` if `plan`, the write at `leaf_index`, deletes its document.
    pub(super) fn store_former_parent(
        &mut self,
        plan: &Plan,
        header: &Header,
        leaf_index: u64,
    ) -> Result<(), PageError> {
        let is_deletion = plan.new_status == ObjectStatus::Deleted;
        match &header.parent {
            Some(parent) if is_deletion && self.format_version >= FormatVersion::V5 => {
                let key = plan.object.to_entry_key(&EntryPosition::FORMER_PARENT);
                self.store_reverse(key, &parent.document, leaf_index)
            }
            _ => Ok(()),
        }
    }

    /// Completes the index of `shard` if its first leaf has format version 5. An activation gives every
    /// shard a leaf of version 4 first, so no shard of this cluster has had an earlier version. A restore
    /// and a recovery make the index incomplete again.
    pub(super) fn initialize_index(&mut self, shard: ShardId) -> Result<(), PageError> {
        if self.format_version < FormatVersion::V5 || self.read_index_state()?.is_some() {
            return Ok(());
        }
        self.store_index_state(shard, complete_state(IndexState::default(), IndexScope::All))
    }

    /// Makes the index incomplete after a recovery that may have lost reverse records. A shard that
    /// has lost its whole index also requires the records again.
    pub(super) fn invalidate_index(
        &mut self,
        shard: ShardId,
        reset_id: [u8; 16],
        leaf_index: u64,
    ) -> Result<(), PageError> {
        match self.format_version >= FormatVersion::V5 {
            true => self.begin_index(shard, reset_id, leaf_index),
            false => Ok(()),
        }
    }

    fn begin_index(
        &mut self,
        shard: ShardId,
        id: [u8; 16],
        leaf_index: u64,
    ) -> Result<(), PageError> {
        let has_all_grants = self.read_index_state()?.is_some_and(|state| state.has_all_grants);
        let base_size_min = leaf_index + 1;
        let state = IndexState { base_size_min, id, has_all_grants, ..IndexState::default() };
        self.store_index_state(shard, state)
    }

    fn read_index_state(&self) -> Result<Option<IndexState>, PageError> {
        read_record(&self.editor, &IndexState::compute_key())
    }

    fn store_index_state(&mut self, shard: ShardId, state: IndexState) -> Result<(), PageError> {
        let marker_key = ObjectKey::for_index_marker(shard).to_header_key();
        write_record(&mut self.editor, marker_key, &Header::default())?;
        write_record(&mut self.editor, IndexState::compute_key(), &state)
    }

    fn store_reverse(
        &mut self,
        key: Key,
        target: &Identifier,
        written_index: u64,
    ) -> Result<(), PageError> {
        let record = ReverseRecord { target: target.clone(), written_index };
        write_record(&mut self.editor, key, &record)
    }

    fn prune_reverse(&mut self, key: &Key, index_max: u64) -> Result<(), PageError> {
        let record: Option<ReverseRecord> = read_record(&self.editor, key)?;
        if record.is_some_and(|record| record.written_index <= index_max.min(PERMANENT_INDEX - 1)) {
            self.editor.remove(key)?;
        }
        Ok(())
    }
}

/// Returns whether `plan` deletes a document or gives it another parent.
fn changes_chain(plan: &Plan) -> bool {
    plan.is_move
        || (plan.object.kind == ObjectKind::Document && plan.new_status == ObjectStatus::Deleted)
}

fn complete_state(state: IndexState, scope: IndexScope) -> IndexState {
    let state = IndexState { is_complete: true, ..state };
    match scope {
        IndexScope::Memberships => state,
        IndexScope::All => IndexState { has_all_grants: true, has_all_children: true, ..state },
    }
}

fn compute_departure_key(ancestor: &ObjectKey, document: &Identifier) -> Key {
    ancestor.to_entry_key(&EntryPosition::FIRST_DEPARTURE.with_target(document))
}
