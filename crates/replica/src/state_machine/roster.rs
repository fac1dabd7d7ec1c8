//! The rules by which the ordering shard changes its [`Roster`], and the records that store it.

use bytes::Bytes;
use freshledger_merkle::state::{Editor, Key, PageError, VALUE_BYTES_MAX};
use freshledger_protocol::{
    ClusterId, Enrollment, EntryPosition, Epoch, Hold, InputError, Manifest, MemberKeys,
    MembershipCommand, MovePhase, ObjectKey, PublicKey, Signable, Signed, Transition, decode,
    encode,
};
use freshledger_wire::{Decision, Roster};

use crate::BrokenVariant;

/// The roster keeps this many decisions. The healing policy needs fewer.
const DECISION_COUNT_MAX: usize = 64;
const SECTION: u8 = 251;

/// The roster's encoding is split into records of [`VALUE_BYTES_MAX`] bytes.
fn get_chunk_key(index: u32) -> Key {
    let mut position = EntryPosition { section: SECTION, digest: [0; 32] };
    position.digest[..4].copy_from_slice(&index.to_be_bytes());
    ObjectKey::for_membership().to_entry_key(&position)
}

pub(super) fn load_roster(
    read_record: impl Fn(&Key) -> Result<Option<Bytes>, PageError>,
) -> Result<Roster, PageError> {
    let chunks = (0..).map_while(|index| read_record(&get_chunk_key(index)).transpose());
    let bytes = chunks.collect::<Result<Vec<_>, _>>()?.concat();
    Ok(if bytes.is_empty() { Roster::default() } else { decode(&bytes).expect("a stored roster") })
}

pub(super) fn store_roster(editor: &mut Editor, roster: &Roster) -> Result<(), PageError> {
    editor.remove_range(&get_chunk_key(0), &get_chunk_key(u32::MAX))?;
    (encode(roster).chunks(VALUE_BYTES_MAX).zip(0..))
        .try_for_each(|(chunk, index)| editor.insert(get_chunk_key(index), chunk))
}

/// The state of an ordering shard besides its roster.
pub(crate) struct RosterRules<'a> {
    pub(crate) root_key: &'a PublicKey,
    pub(crate) cell_index: u32,
    pub(crate) epoch: Epoch,
    pub(crate) is_activated: bool,
    /// The members in `epoch`.
    pub(crate) members: &'a MemberKeys,
}

fn require(condition: bool, field: &'static str, reason: &str) -> Result<(), InputError> {
    if condition { Ok(()) } else { Err(InputError::new(field, reason)) }
}

impl RosterRules<'_> {
    /// Returns `roster` after `command`, or the rule that `command` breaks.
    pub(crate) fn apply_command(
        &self,
        roster: &Roster,
        command: &MembershipCommand,
        timestamp_ms: u64,
    ) -> Result<Roster, InputError> {
        let mut next = roster.clone();
        match command {
            MembershipCommand::Enroll(signed) => {
                let enrollment = self.open(signed, |it| it.cluster_id)?;
                check_enrollment(roster, enrollment)?;
                next.enrollments.insert(enrollment.host, signed.clone());
            }
            MembershipCommand::Remove(signed) => {
                let host = self.open(signed, |it| it.cluster_id)?.host;
                require(host == host.to_host(), "host", "expected the first id of a host")?;
                next.removals.entry(host).or_insert_with(|| signed.clone());
            }
            MembershipCommand::Decide(transition) => {
                self.check_transition(roster, transition)?;
                next.used_ids.extend([transition.retired, transition.get_successor().id]);
                next.decisions.drain(..next.decisions.len().saturating_sub(DECISION_COUNT_MAX - 1));
                next.decisions.push(Decision { transition: transition.clone(), timestamp_ms });
            }
            MembershipCommand::Hold(signed) => {
                let hold = self.open(signed, |it| it.manifest.cluster_id)?;
                self.check_hold(roster, hold)?;
                (next.is_held, next.hold_version) = (true, hold.manifest.version);
                next.manifest = Some(hold.manifest.clone());
            }
            MembershipCommand::Release(signed) => {
                let version = self.open(signed, |it| it.cluster_id)?.version;
                let is_moving =
                    roster.manifest.iter().any(|it| it.move_phase != MovePhase::Complete)
                        && self.cell_index == 0;
                require(!is_moving, "release", "a move of shards must complete or be canceled")?;
                next.is_held &= version < roster.hold_version;
                next.hold_version = version.max(roster.hold_version);
            }
            MembershipCommand::Members(_) | MembershipCommand::LinkEpoch(_) => {}
        }
        Ok(next)
    }

    fn open<'a, T: Signable>(
        &self,
        signed: &'a Signed<T>,
        get_cluster_id: fn(&T) -> ClusterId,
    ) -> Result<&'a T, InputError> {
        let value = signed.verify(self.root_key).ok();
        (value.filter(|value| get_cluster_id(value) == self.root_key.to_cluster_id()))
            .ok_or_else(|| InputError::new("signature", "this cluster's root key did not make it"))
    }

    /// Fails from a decision until the activation of its epoch.
    fn check_no_transition(&self, roster: &Roster) -> Result<(), InputError> {
        let is_decided = roster.find_transition(self.epoch.next()).is_some()
            && !BrokenVariant::SecondDecision.is_enabled();
        require(self.is_activated && !is_decided, "cell", "a replacement is in progress")
    }

    fn check_transition(&self, roster: &Roster, transition: &Transition) -> Result<(), InputError> {
        self.check_no_transition(roster)?;
        let is_held = roster.is_held && !BrokenVariant::DecideDuringHold.is_enabled();
        require(!is_held, "cell", "a hold stops replacements; finish `cluster add-cell`")?;
        let is_next = (transition.cell, transition.epoch) == (self.cell_index, self.epoch.next());
        require(is_next, "epoch", "it is not the next one of this cell")?;
        transition.verify(self.root_key, self.members)?;
        let id = transition.get_successor().id;
        require(roster.find_host(id).is_some(), "successor", "its host is not enrolled")?;
        require(!roster.used_ids.contains(&id), "successor", "its id has been a member")?;
        let has_seat = self.members.0.keys().any(|member| member.to_host() == id.to_host());
        require(!has_seat, "successor", "its host is a member")
    }

    fn check_hold(&self, roster: &Roster, hold: &Hold) -> Result<(), InputError> {
        let Hold { manifest, previous } = hold;
        self.check_no_transition(roster)?;
        require(manifest.is_chained, "manifest", "it is not chained")?;
        manifest.validate()?;
        let is_current = manifest.find_cell(self.cell_index as usize).is_some_and(|cell| {
            cell.epoch == self.epoch && MemberKeys::from_iter(&cell.members) == *self.members
        });
        require(is_current, "manifest", "it lacks the cell's present members")?;
        let mut enrollments = roster.enrollments.values().map(Signed::get_unverified);
        let has_conflict = enrollments.any(|enrollment| has_other_addresses(manifest, enrollment));
        require(!has_conflict, "manifest", "a member has the id of an enrolled host")?;
        let last = roster.manifest.as_ref();
        let version_max = last.map_or(0, |last| last.version).max(roster.hold_version);
        if manifest.version <= version_max {
            let reason = format!("{} is not above {version_max}", manifest.version);
            return Err(InputError::new("version", reason));
        }
        let is_successor =
            self.cell_index != 0 || last.is_some_and(|last| last.compute_digest() == *previous);
        require(is_successor, "previous", "cell 0 has committed another manifest")
    }
}

fn check_enrollment(roster: &Roster, enrollment: &Enrollment) -> Result<(), InputError> {
    let Enrollment { host, last_id, zone, address, peer_address, .. } = enrollment;
    require(host.0 != 0 && last_id.to_host() == *host, "last_id", "it is not an id of the host")?;
    require(!roster.removals.contains_key(host), "host", "it has been removed")?;
    let is_member = roster.manifest.iter().any(|it| has_other_addresses(it, enrollment));
    require(!is_member, "host", "a member at other addresses has its id")?;
    let is_renewal = roster.find_host(*host).is_none_or(|old| {
        old.last_id < *last_id
            && (&old.zone, &old.address, &old.peer_address) == (zone, address, peer_address)
    });
    require(is_renewal, "host", "its id has another enrollment")
}

/// Two copies of a cluster directory may assign one id to different hosts.
fn has_other_addresses(manifest: &Manifest, host: &Enrollment) -> bool {
    manifest.list_cells().flat_map(|cell| &cell.members).any(|member| {
        member.id.to_host() == host.host
            && (&member.address, &member.peer_address) != (&host.address, &host.peer_address)
    })
}
