//! Replays a shard's membership leaves into the records of its members and its roster.

use std::collections::BTreeMap;

use freshledger_protocol::limits::FIRST_EPOCH;
use freshledger_protocol::{
    Epoch, Leaf, LeafContent, MembershipCommand, NodeId, ObjectKey, PublicKey, ShardId,
    SignedManifest, encode,
};
use freshledger_wire::{Decision, Roster};

use super::hashing::StateRecord;

const MEMBERS_SECTION: u8 = 250;
const ROSTER_SECTION: u8 = 251;
const CHUNK_BYTES: usize = 2_048;
const DECISION_COUNT_MAX: usize = 64;

#[derive(Default)]
pub(super) struct MembershipRecords {
    /// The epoch of the last activation leaf.
    epoch: Option<Epoch>,
    /// The index of the cell, whether this is its ordering shard, and the members.
    members: Option<(u32, bool, BTreeMap<NodeId, PublicKey>)>,
    roster: Roster,
}

impl MembershipRecords {
    pub(super) fn apply_leaf(&mut self, shard: ShardId, leaf: &Leaf) {
        match &leaf.content {
            LeafContent::Epoch(signed) => {
                self.members = None;
                if let Some(manifest) = &mut self.roster.manifest {
                    *manifest = signed.without_links().get_unverified().clone();
                    self.roster.is_held = false;
                }
            }
            LeafContent::Activation(epoch, _) => self.epoch = Some(*epoch),
            LeafContent::Membership(command) => {
                self.apply_command(shard, MembershipCommand::clone(command), leaf.timestamp_ms);
            }
            _ => {}
        }
    }

    fn apply_command(&mut self, shard: ShardId, command: MembershipCommand, timestamp_ms: u64) {
        let roster = &mut self.roster;
        match command {
            MembershipCommand::Members(signed) => self.record_members(shard, &signed),
            MembershipCommand::Enroll(it) => {
                roster.enrollments.extend([(it.get_unverified().host, it)]);
            }
            MembershipCommand::Remove(it) => {
                roster.removals.extend([(it.get_unverified().host, it)]);
            }
            MembershipCommand::Decide(transition) => {
                roster.used_ids.extend([transition.retired, transition.get_successor().id]);
                roster.decisions.push(Decision { transition, timestamp_ms });
                roster.decisions.drain(..roster.decisions.len().saturating_sub(DECISION_COUNT_MAX));
            }
            MembershipCommand::LinkEpoch(link) => {
                let transition = link.get_transition();
                if let Some((_, _, members)) = &mut self.members {
                    let successor = transition.get_successor();
                    members.remove(&transition.retired);
                    members.insert(successor.id, successor.public_key);
                }
            }
            MembershipCommand::Hold(signed) => {
                let manifest = signed.get_unverified().manifest.clone();
                (roster.is_held, roster.hold_version) = (true, manifest.version);
                roster.manifest = Some(manifest);
            }
            MembershipCommand::Release(signed) => {
                let version = signed.get_unverified().version;
                roster.is_held &= version < roster.hold_version;
                roster.hold_version = roster.hold_version.max(version);
            }
        }
    }

    fn record_members(&mut self, shard: ShardId, signed: &SignedManifest) {
        let manifest = signed.get_unverified();
        self.members = self.members.take().or_else(|| {
            let cell_index = manifest.find_shard_cell(shard)?;
            let cell = &manifest.cells[cell_index];
            let members = cell.list_epoch_members(self.epoch.unwrap_or(FIRST_EPOCH))?;
            let keys = members.iter().map(|member| (member.id, member.public_key)).collect();
            Some((cell_index as u32, cell.shards.iter().next() == Some(shard), keys))
        });
        let is_later = self.roster.manifest.as_ref().is_none_or(|it| it.version < manifest.version);
        if is_later && matches!(self.members, Some((_, true, _))) {
            self.roster.manifest = Some(manifest.clone());
        }
    }

    /// The log must not end between an epoch leaf and its activation.
    pub(super) fn encode_records(&self) -> Vec<StateRecord> {
        let build_key = |section: u8, index: u32| {
            encode(&(ObjectKey::for_membership(), section, index.to_be_bytes(), [0_u8; 28]))
        };
        let roster =
            self.roster.manifest.as_ref().map(|_| encode(&self.roster)).unwrap_or_default();
        let chunks = roster.chunks(CHUNK_BYTES).zip(0..);
        let chunks =
            chunks.map(|(chunk, index)| (build_key(ROSTER_SECTION, index), chunk.to_vec()));
        let members = self.members.iter().map(|it| (build_key(MEMBERS_SECTION, 0), encode(it)));
        members.chain(chunks).collect()
    }
}
