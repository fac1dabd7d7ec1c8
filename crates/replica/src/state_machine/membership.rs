//! The commands that change a shard's epoch and its cell's roster, and their state records.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use freshledger_merkle::state::{Key, PageError, StateTree};
use freshledger_protocol::limits::FIRST_EPOCH;
use freshledger_protocol::{
    ChainLink, EntryPosition, Epoch, EpochStatement, FormatVersion, Head, LeafContent, MemberKeys,
    MembershipCommand, NodeId, ObjectKey, Signature, SignedManifest, decode, encode,
};
use freshledger_wire::{AppliedResets, Roster};

use super::roster::{RosterRules, load_roster, store_roster};
use super::{Batch, StateMachine};
use crate::{RaftPosition, ShardVersion};

/// The members of the shard's epoch, against which it verifies decisions and links.
#[derive(BorshSerialize, BorshDeserialize)]
struct MembersRecord {
    cell_index: u32,
    is_ordering_shard: bool,
    members: MemberKeys,
}

fn get_members_key() -> Key {
    ObjectKey::for_membership().to_entry_key(&EntryPosition { section: 250, digest: [0; 32] })
}

/// The [`MemberKeys`] of the previous epoch, from an epoch leaf until its activation. The record has a
/// section of its own, so no read interprets it as a header or an entry.
fn get_outgoing_key() -> Key {
    ObjectKey::for_membership().to_entry_key(&EntryPosition { section: u8::MAX, digest: [0; 32] })
}

impl ShardVersion {
    /// Builds the version of a checkpoint or snapshot. May block on page reads.
    pub fn load(position: RaftPosition, head: Head, state: StateTree) -> Result<Self, PageError> {
        let is_activated = head.epoch == FIRST_EPOCH || state.get(&get_outgoing_key())?.is_none();
        let resets = state.get(&AppliedResets::compute_key())?;
        let resets = resets.map(|it| decode(&it).expect("the state machine wrote the resets"));
        let roster = Arc::new(load_roster(|key| state.get(key))?);
        Ok(Self {
            roster,
            position,
            head,
            frontier: None,
            state,
            is_activated,
            resets: Arc::new(resets.unwrap_or_default()),
        })
    }
}

impl Batch {
    fn load_members(&self) -> Result<Option<MembersRecord>, PageError> {
        let record = self.editor.get(&get_members_key())?;
        Ok(record.map(|record| decode(&record).expect("the state machine wrote the members")))
    }

    fn start_epoch(&mut self, epoch: Epoch, outgoing: &MemberKeys) -> Result<(), PageError> {
        (self.epoch, self.is_activated) = (epoch, false);
        self.editor.insert(get_outgoing_key(), &encode(outgoing))
    }

    fn replace_roster(&mut self, roster: Roster) -> Result<(), PageError> {
        self.roster = Arc::new(roster);
        store_roster(&mut self.editor, &self.roster)
    }
}

impl StateMachine {
    pub(super) fn execute_membership(
        &self,
        batch: &mut Batch,
        command: Box<MembershipCommand>,
        timestamp_ms: u64,
    ) -> Result<Option<LeafContent>, PageError> {
        let has_effect = match (&*command, batch.load_members()?) {
            _ if batch.format_version < FormatVersion::V5 => false,
            (MembershipCommand::Members(signed), record) => {
                self.record_members(batch, signed, record)?
            }
            (MembershipCommand::LinkEpoch(link), Some(record)) => {
                self.execute_link(batch, link, record)?
            }
            (_, Some(MembersRecord { cell_index, is_ordering_shard: true, members })) => {
                let Batch { epoch, is_activated, .. } = *batch;
                let root_key = &self.config.root_key;
                let rules =
                    RosterRules { root_key, cell_index, epoch, is_activated, members: &members };
                let next = rules.apply_command(&batch.roster, &command, timestamp_ms).ok();
                let next = next.filter(|next| *next != *batch.roster);
                next.map(|next| batch.replace_roster(next)).transpose()?.is_some()
            }
            _ => false,
        };
        Ok(has_effect.then_some(LeafContent::Membership(command)))
    }

    /// Creates the record of the members, and gives an ordering shard's roster the newest manifest.
    fn record_members(
        &self,
        batch: &mut Batch,
        signed: &SignedManifest,
        record: Option<MembersRecord>,
    ) -> Result<bool, PageError> {
        let manifest = signed.get_unverified();
        if record.as_ref().is_some_and(|record| !record.is_ordering_shard)
            || !manifest.is_chained
            || !signed.get_links().is_empty()
            || signed.open(&self.config.root_key).is_err()
        {
            return Ok(false);
        }
        let (shard, epoch, is_created) = (self.config.shard, batch.epoch, record.is_none());
        let record = record.or_else(|| {
            let cell_index = manifest.find_shard_cell(shard)?;
            let cell = &manifest.cells[cell_index];
            let members = cell.list_epoch_members(epoch)?.into_iter().collect();
            let is_ordering_shard = cell.get_ordering_shard() == shard;
            Some(MembersRecord { cell_index: cell_index as u32, is_ordering_shard, members })
        });
        let Some(record) = record else { return Ok(false) };
        if is_created {
            batch.editor.insert(get_members_key(), &encode(&record))?;
        }
        let mut roster = Roster::clone(&batch.roster);
        let is_later = record.is_ordering_shard && roster.record_manifest(manifest);
        if is_later {
            batch.replace_roster(roster)?;
        }
        Ok(is_created || is_later)
    }

    fn execute_link(
        &self,
        batch: &mut Batch,
        link: &ChainLink,
        mut record: MembersRecord,
    ) -> Result<bool, PageError> {
        let transition = link.get_transition();
        if !batch.is_activated
            || (transition.cell, transition.epoch) != (record.cell_index, batch.epoch.next())
            || link.verify(&self.config.root_key, &record.members).is_err()
        {
            return Ok(false);
        }
        batch.start_epoch(transition.epoch, &record.members)?;
        let successor = transition.get_successor();
        record.members.0.remove(&transition.retired);
        record.members.0.insert(successor.id, successor.public_key);
        batch.editor.insert(get_members_key(), &encode(&record)).map(|()| true)
    }

    /// Starts the next epoch, if the present one is activated and `signed` has a later one.
    pub(super) fn execute_epoch(
        &self,
        batch: &mut Batch,
        signed: SignedManifest,
    ) -> Result<Option<LeafContent>, PageError> {
        let Ok(manifest) = signed.open(&self.config.root_key) else { return Ok(None) };
        let shard = self.config.shard;
        let next_epoch = manifest.find_next_epoch(shard, batch.epoch);
        let cell = manifest.find_epoch_cell(shard, batch.epoch).filter(|_| batch.is_activated);
        let members = cell.and_then(|cell| cell.list_epoch_members(batch.epoch));
        let Some((members, next_epoch)) = members.zip(next_epoch) else { return Ok(None) };
        // The shard may change its cell, so the next `Members` creates the record again.
        batch.editor.remove(&get_members_key())?;
        // Only a restore gives an ordering shard this leaf. Its manifest supersedes any held one, and
        // a new root key ends every enrollment.
        if let Some(last) = &batch.roster.manifest {
            let is_same_cluster = last.cluster_id == manifest.cluster_id;
            let roster =
                if is_same_cluster { Roster::clone(&batch.roster) } else { Roster::default() };
            batch.replace_roster(Roster { manifest: None, is_held: false, ..roster })?;
        }
        batch.start_epoch(next_epoch, &members.into_iter().collect())?;
        Ok(Some(LeafContent::Epoch(signed)))
    }

    /// Activates `epoch` if a quorum of outgoing members, in ascending order, signed its statement.
    /// From format version 3 on, the root key may sign instead.
    pub(super) fn execute_activation(
        &self,
        batch: &mut Batch,
        epoch: Epoch,
        signatures: Vec<(NodeId, Signature)>,
    ) -> Result<Option<LeafContent>, PageError> {
        let Some(record) = batch.editor.get(&get_outgoing_key())? else { return Ok(None) };
        let outgoing: MemberKeys = decode(&record).expect("start_epoch wrote the record");
        let cluster_id = self.config.root_key.to_cluster_id();
        let statement = EpochStatement { cluster_id, shard: self.config.shard, epoch };
        let is_valid = epoch == batch.epoch && outgoing.has_quorum(&statement, &signatures);
        let is_root_signed = epoch == batch.epoch
            && batch.format_version >= FormatVersion::V3
            && matches!(&signatures[..], [(EpochStatement::ROOT_SIGNER, signature)]
                if self.config.root_key.verify(&statement, signature).is_ok());
        if !is_valid && !is_root_signed {
            return Ok(None);
        }
        batch.editor.remove(&get_outgoing_key())?;
        batch.is_activated = true;
        Ok(Some(LeafContent::Activation(epoch, signatures)))
    }
}
