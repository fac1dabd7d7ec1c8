//! A spare: a follower that holds an identity, and becomes a voter once a link admits that.
//!
//! It takes entries and snapshots only from voters, so its checkpoints are what a voter's are. It has
//! never written a base record, so it starts as a voter that has lost its WAL: every shard counts as
//! damaged until log recovery completes. That holds in this process and after a crash at any step.

use std::sync::Arc;
use std::time::Duration;

use freshledger_merkle::log::hash_leaf;
use freshledger_protocol::{Identity, NodeId, Signed, SignedManifest, encode};
use freshledger_wire::{HostState, MovePlan};

use super::HostAction;
use super::follower::Follower;
use super::message::LearnerMessage;
use super::spare_state::Spare;
use crate::consensus::tuning::ELECTION_TICKS;
use crate::consensus::{FrameError, MembershipError, Startup, StartupError, WalReplay};
use crate::{ShardVersion, Time};

/// A spare syncs a WAL record this often, to find out whether its disk works.
const DISK_PROBE_TICKS: u64 = 3 * ELECTION_TICKS;
/// Half of the time after which a voter's disk counts as hung.
const DISK_TIMEOUT_TICKS: u64 = 13 * ELECTION_TICKS;

impl Follower {
    pub(crate) fn new_spare(
        startup: Startup,
        identity: Signed<Identity>,
    ) -> Result<Self, StartupError> {
        let member = identity.verify(&startup.root_key).ok().map(|identity| &identity.member);
        let member = member
            .filter(|it| (it.id, it.public_key) == (startup.node, startup.signing_key.public_key()))
            .ok_or(StartupError::WrongIdentity(startup.node))?;
        let mut follower = Self::new(startup.clone().with_key(()), member.zone.clone())?;
        let startup = Startup { checkpoints: Vec::new(), wal: WalReplay::default(), ..startup };
        follower.spare = Some(Box::new(Spare {
            identity,
            startup,
            ready_since: None,
            round_trip: Duration::ZERO,
            sync_delay: Duration::ZERO,
            cpu_wait: Duration::ZERO,
            probed_at: Duration::ZERO,
            disk_probe: None,
            truncation_sequence: None,
            checkpoint_tick: 0,
        }));
        Ok(follower)
    }

    pub(crate) fn find_host_state(&self) -> Option<HostState> {
        Some(match self.spare.as_ref()?.ready_since {
            _ if self.cell_index.is_none() => HostState::Empty,
            Some(_) => HostState::Ready,
            None => HostState::Copying,
        })
    }

    /// Returns whether a link has admitted this spare's identity. It then applies no further entry.
    pub(super) fn is_admitted(&self) -> bool {
        self.spare.is_some() && self.cell.find_member_of_any_epoch(self.node).is_some()
    }

    /// Returns the report for the voters, unless the spare cannot become ready. They then claim another.
    pub(super) fn update_readiness(&mut self) -> Option<LearnerMessage> {
        let (has_leases, round_trip) = (self.has_all_leases(), self.get_peer_round_trip());
        let spare = self.spare.as_mut()?;
        spare.round_trip = (spare.round_trip * 127 + round_trip) / 128;
        if spare.disk_probe.is_none() && self.tick.is_multiple_of(DISK_PROBE_TICKS) {
            (spare.disk_probe, self.is_record_due) =
                (Some((self.next_wal_sequence, self.tick)), true);
            spare.probed_at = self.now;
        }
        let is_usable = !self.is_stopping
            && spare.disk_probe.is_none_or(|(_, tick)| self.tick < tick + DISK_TIMEOUT_TICKS)
            && self.shards.values().all(|shard| !shard.has_diverged);
        spare.ready_since =
            (is_usable && has_leases).then(|| spare.ready_since.unwrap_or(self.now));
        let ready_ms = spare.ready_since.map(|since| (self.now - since).as_millis() as u64);
        let delay_micros =
            spare.round_trip.max(spare.sync_delay).max(spare.cpu_wait).as_micros() as u64;
        is_usable.then(|| LearnerMessage::Spare {
            identity: spare.identity.clone().into(),
            ready_ms,
            delay_micros,
        })
    }

    pub(crate) fn record_cpu_wait(&mut self, cpu_wait: Duration) {
        if let Some(spare) = &mut self.spare {
            spare.cpu_wait = (spare.cpu_wait * 127 + cpu_wait) / 128;
        }
    }

    pub(crate) fn handle_wal_synced(&mut self, sequence: u64) {
        if let Some(spare) = &mut self.spare
            && let Some((synced, _)) = spare.disk_probe.take_if(|(probe, _)| *probe <= sequence)
        {
            spare.truncation_sequence = Some(synced);
            spare.sync_delay = (spare.sync_delay * 7 + (self.now - spare.probed_at)) / 8;
        }
    }

    /// Accepts the first claim of any cell's member. The reports after the restart are the answer.
    pub(super) fn handle_claim(
        &mut self,
        from: NodeId,
        cell_index: usize,
        manifest: &SignedManifest,
    ) -> Result<(), FrameError> {
        if self.cell_index.is_none() && self.spare.is_some() {
            self.merge_manifest(manifest)?;
            let cell = self.manifest.get_unverified().cells.get(cell_index);
            cell.and_then(|it| it.find_member(from)).ok_or(FrameError::UnknownPeer(from))?;
            tracing::info!(cell = cell_index, %from, "a cell has claimed this spare");
            self.cell_index = Some(cell_index);
            self.host_action = Some(HostAction::StoreClaim(cell_index));
        } else if self.cell_index != Some(cell_index) {
            self.outbox.send(from, LearnerMessage::ClaimRefusal);
        }
        Ok(())
    }

    /// Adopts what is new in `manifest`, for a spare that follows no cell.
    pub(super) fn merge_manifest(
        &mut self,
        manifest: &SignedManifest,
    ) -> Result<(), MembershipError> {
        if let Some(merged) = self.manifest.merge(&self.root_key, manifest)? {
            (self.manifest, self.is_manifest_dirty) = (merged, true);
        }
        Ok(())
    }

    /// Takes the next step of a promotion, and returns whether [`Self::build_voter_startup`] is next.
    pub(crate) fn advance_promotion(&mut self) -> bool {
        // The cell replaces a diverged one again. Its data stays, since it may hold lost writes.
        let is_due = self.is_admitted() && self.shards.values().all(|shard| !shard.has_diverged);
        let Some(spare) = self.spare.as_mut().filter(|_| is_due) else { return false };
        // A failed transfer can leave a shard without a usable state, a follower drops the shards that
        // its cell hands over, and a voter needs the admitted key. A start opens or checks all of those.
        let (manifest, member) =
            (self.manifest.get_unverified(), &spare.identity.get_unverified().member);
        if self.shards.values().any(|shard| shard.is_fetching())
            || self.cell_index.map(|index| manifest.get_hosted_shards(index))
                != Some(self.cell.shards)
            || self.cell.find_member_of_any_epoch(self.node) != Some(member)
        {
            self.host_action = Some(HostAction::Restart);
            return false;
        }
        if !self.shards.values().all(|shard| shard.is_idle()) {
            return false;
        }
        // A voter's WAL begins at its checkpoints, so they must be durable before it acknowledges.
        let is_saved = self.shards.values().all(|shard| shard.is_saved());
        if !is_saved && self.tick >= spare.checkpoint_tick {
            spare.checkpoint_tick = self.tick + ELECTION_TICKS;
            self.host_action = Some(HostAction::SaveCheckpoints);
        }
        is_saved
    }

    /// Returns what the voter starts from. `checkpoints` are the shards' newest versions.
    pub(crate) fn build_voter_startup(
        &self,
        checkpoints: Vec<Arc<ShardVersion>>,
        now: Time,
    ) -> Startup {
        let template = &self.spare.as_ref().expect("only a spare is promoted").startup;
        Startup {
            manifest: self.manifest.clone(),
            seed: hash_leaf(&encode(&("voter", template.seed))),
            now,
            wal: WalReplay { format_version: self.format_version, ..WalReplay::default() },
            next_wal_sequence: self.next_wal_sequence,
            checkpoints,
            mark: None,
            // The operator vouched for a spare's disk, which says nothing about a vote.
            is_vouched: false,
            ..template.clone()
        }
    }
}
