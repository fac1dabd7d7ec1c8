//! The epoch and activation commands, and the state record that links them.

use std::sync::Arc;

use std::collections::BTreeMap;

use freshledger_merkle::state::{Key, PageError, StateTree};
use freshledger_protocol::limits::FIRST_EPOCH;
use freshledger_protocol::limits::QUORUM;
use freshledger_protocol::{
    AppliedResets, EntryPosition, Epoch, EpochStatement, FormatVersion, Head, LeafContent, NodeId,
    ObjectKey, PublicKey, Signature, SignedManifest, decode, encode,
};

use super::{Batch, StateMachine};
use crate::{RaftPosition, ShardVersion};

/// The members of the previous epoch. The record exists from an epoch leaf until its activation.
type OutgoingMembers = BTreeMap<NodeId, PublicKey>;

/// The record has a section of its own, so no read interprets it as a header or an entry.
fn get_record_key() -> Key {
    ObjectKey::for_membership().to_entry_key(&EntryPosition { section: u8::MAX, digest: [0; 32] })
}

impl ShardVersion {
    /// Builds the version of a checkpoint or snapshot. May block on page reads.
    pub fn load(position: RaftPosition, head: Head, state: StateTree) -> Result<Self, PageError> {
        let is_activated = head.epoch == FIRST_EPOCH || state.get(&get_record_key())?.is_none();
        let resets = state.get(&AppliedResets::compute_key())?;
        let resets = resets.map(|it| decode(&it).expect("the state machine wrote the resets"));
        Ok(Self {
            position,
            head,
            frontier: None,
            state,
            is_activated,
            resets: Arc::new(resets.unwrap_or_default()),
        })
    }
}

impl StateMachine {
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
        let outgoing: OutgoingMembers =
            members.iter().map(|member| (member.id, member.public_key)).collect();
        batch.editor.insert(get_record_key(), &encode(&outgoing))?;
        (batch.epoch, batch.is_activated) = (next_epoch, false);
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
        let Some(record) = batch.editor.get(&get_record_key())? else { return Ok(None) };
        let outgoing: OutgoingMembers = decode(&record).expect("execute_epoch wrote the record");
        let cluster_id = self.config.root_key.to_cluster_id();
        let statement = EpochStatement { cluster_id, shard: self.config.shard, epoch };
        let is_valid = epoch == batch.epoch
            && signatures.len() >= QUORUM
            && signatures.is_sorted_by(|first, second| first.0 < second.0)
            && signatures.iter().all(|(node, signature)| {
                outgoing.get(node).is_some_and(|key| key.verify(&statement, signature).is_ok())
            });
        let is_root_signed = epoch == batch.epoch
            && batch.format_version >= FormatVersion::V3
            && matches!(&signatures[..], [(EpochStatement::ROOT_SIGNER, signature)]
                if self.config.root_key.verify(&statement, signature).is_ok());
        if !is_valid && !is_root_signed {
            return Ok(None);
        }
        batch.editor.remove(&get_record_key())?;
        batch.is_activated = true;
        Ok(Some(LeafContent::Activation(epoch, signatures)))
    }
}
