//! The operator's side of membership in the log: hosts, holds and requested replacements.

use std::time::Duration;

use freshledger_protocol::wire::Refusal;
use freshledger_protocol::{Enrollment, Hold, HostRole, Manifest, NodeId, Release, Transition};
use freshledger_wire::{HostState, MembershipChange, ReplicaState, Roster};

use crate::config::PROGRESS_TIMEOUT;
use crate::deployment::{build_enrollment, build_identity, sign_by_root};
use crate::fault_injection::BAD_DISK_COUNT_MAX;
use crate::violation::check_property;
use crate::{Counter, Fault, Violation, World};

const RETRY_INTERVAL: Duration = Duration::from_millis(20);

impl World {
    /// Returns the newest manifest with every link that any node has adopted.
    pub fn get_manifest(&self) -> &Manifest {
        &self.environment.manifest
    }

    /// Lists the transitions of those links.
    pub fn list_transitions(&self) -> Vec<&Transition> {
        self.environment
            .manifest
            .signed()
            .get_links()
            .iter()
            .map(|it| it.get_transition())
            .collect()
    }

    /// Signs the first chained manifest, as `cluster upgrade` does. No node is told.
    pub fn sign_chained_manifest(&mut self) {
        let manifest = self.get_manifest().clone();
        self.environment.config.is_chained = true;
        self.environment.publish_manifest(Manifest {
            version: manifest.version + 1,
            is_chained: true,
            ..manifest
        });
    }

    /// Returns the state of the running host of `node`.
    pub fn find_host_state(&self, node: u32) -> Option<HostState> {
        Some(self.get_status(node)?.details.host?.state)
    }

    /// Returns whether the stopping `node` may exit.
    pub fn is_shutdown_acknowledged(&self, node: u32) -> bool {
        self.hosts[node].is_shutdown_acknowledged()
    }

    /// Submits `change` to `node`, if that is running.
    pub fn submit_change(&mut self, node: u32, change: &MembershipChange) -> Result<bool, Refusal> {
        self.hosts[node].submit_change(change.clone())
    }

    /// Repeats `change` at the members of a cell, and returns whether one applies it within `timeout`.
    pub fn commit_change(
        &mut self,
        cell_index: usize,
        change: &MembershipChange,
        timeout: Duration,
    ) -> Result<bool, Violation> {
        let deadline = self.environment.now + timeout;
        while self.environment.now < deadline {
            let members = self.get_manifest().cells[cell_index].members.clone();
            if members.iter().any(|member| self.submit_change(member.id.0, change) == Ok(true)) {
                return Ok(true);
            }
            self.run_for(RETRY_INTERVAL)?;
        }
        Ok(false)
    }

    fn complete_change(
        &mut self,
        cell_index: usize,
        change: &MembershipChange,
    ) -> Result<(), Violation> {
        let is_applied = self.commit_change(cell_index, change, PROGRESS_TIMEOUT)?;
        check_property!(Progress, is_applied, "cell {cell_index} did not apply {change:?}");
        Ok(())
    }

    fn enroll_host(&mut self, cell_index: usize, enrollment: Enrollment) -> Result<(), Violation> {
        self.complete_change(cell_index, &MembershipChange::Enroll(sign_by_root(enrollment)))
    }

    /// Enrolls the founding members, so that they become spares once they are retired.
    pub fn enroll_members(&mut self) -> Result<(), Violation> {
        for (cell_index, cell) in self.get_manifest().cells.clone().into_iter().enumerate() {
            for member in cell.members {
                self.enroll_host(cell_index, build_enrollment(member.id, HostRole::Voter))?;
            }
        }
        Ok(())
    }

    /// Enrolls and starts a warm spare of a cell, or an empty one in every cell, and returns its host.
    pub fn add_spare(&mut self, cell_index: Option<usize>) -> Result<u32, Violation> {
        let host = NodeId(self.list_nodes().len() as u32 + 1);
        let role = HostRole::Spare(cell_index.map(|index| index as u32));
        self.hosts.add_spare_host(&mut self.environment, host, cell_index);
        for index in 0..self.get_manifest().cells.len() {
            if cell_index.is_none_or(|own_index| own_index == index) {
                self.enroll_host(index, build_enrollment(host, role))?;
            }
        }
        self.inject_fault(Fault::Start(host.0)).map(|()| host.0)
    }

    /// Builds an admin's request that the present identity of `host` replace the member `retired`.
    pub fn build_replacement(&self, retired: u32, host: u32) -> MembershipChange {
        let successor = build_identity(self.hosts[host].machine.node);
        MembershipChange::Replace { retired: NodeId(retired), successor }
    }

    /// Returns the roster of the first running member of a cell.
    pub fn find_roster(&self, cell_index: usize) -> Option<Roster> {
        let members = &self.get_manifest().cells[cell_index].members;
        members.iter().find_map(|member| self.hosts[member.id.0].find_roster())
    }

    /// Builds the hold of `manifest`, after the last manifest that a member of cell 0 reports.
    pub fn build_hold(&self, manifest: Manifest) -> MembershipChange {
        let signed = self.environment.manifest.signed().without_links();
        let mut roster = self.find_roster(0).unwrap_or_default();
        roster.record_manifest(signed.get_unverified());
        let previous = roster.manifest.expect("it was just recorded").compute_digest();
        MembershipChange::Hold(sign_by_root(Hold { manifest, previous }))
    }

    /// Builds the release of `version`.
    pub fn build_release(&self, version: u64) -> MembershipChange {
        let cluster_id = self.get_manifest().cluster_id;
        MembershipChange::Release(sign_by_root(Release { cluster_id, version }))
    }

    /// Holds every cell for `manifest`, cell 0 last, and returns whether that has committed it.
    pub fn hold_cells(
        &mut self,
        manifest: &Manifest,
        timeout: Duration,
    ) -> Result<bool, Violation> {
        let hold = self.build_hold(manifest.clone());
        for cell_index in (0..self.get_manifest().cells.len()).rev() {
            if !self.commit_change(cell_index, &hold, timeout)? {
                return Ok(false);
            }
        }
        self.environment.increment_counter(Counter::CommittedHold);
        Ok(true)
    }

    /// Checks that no cell has a decision beyond the held `manifest`.
    pub fn check_held_epochs(&self, manifest: &Manifest) -> Result<(), Violation> {
        for (index, cell) in manifest.cells.iter().enumerate() {
            let next =
                self.environment.observer.decisions.find_transition(index, cell.epoch.next());
            check_property!(OneSuccessor, next.is_none(), "{next:?} was decided during a hold");
        }
        Ok(())
    }

    /// Releases every cell, cell 0 first, and returns whether all have confirmed that.
    pub fn release_cells(&mut self, version: u64, timeout: Duration) -> Result<bool, Violation> {
        for cell_index in 0..self.get_manifest().cells.len() {
            if !self.commit_change(cell_index, &self.build_release(version), timeout)? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Moves shards to a new cell under a hold. No spare may exist yet.
    pub fn add_held_cell(&mut self) -> Result<(), Violation> {
        let is_held = self.hold_cells(&self.build_copying_manifest(), PROGRESS_TIMEOUT)?;
        self.begin_move()?;
        self.complete_move()?;
        let is_released = self.release_cells(self.get_manifest().version, PROGRESS_TIMEOUT)?;
        check_property!(Progress, is_held && is_released, "expected a hold and its release");
        Ok(())
    }

    /// Counts the members that sign for every shard in their cell's newest epoch.
    pub fn count_active_members(&self) -> usize {
        let cells = self.get_manifest().cells.iter().enumerate();
        let members =
            cells.flat_map(|(index, cell)| cell.members.iter().map(move |it| (index, cell, it.id)));
        let is_active = |&(index, cell, id): &(usize, &freshledger_protocol::Cell, NodeId)| {
            let status = self.get_status(id.0).filter(|_| self.hosts[id.0].is_running());
            status.is_some_and(|status| {
                status.node == id
                    && status
                        .details
                        .host
                        .is_some_and(|it| (it.state, it.cell) == (HostState::Voter, Some(index)))
                    && status
                        .replicas
                        .iter()
                        .all(|it| (it.state, it.epoch) == (ReplicaState::Active, cell.epoch))
            })
        };
        members.filter(is_active).count()
    }

    /// Returns whether every configuration keeps at most two bad disks if `node` gets one. A successor
    /// counts from the time when its cell may decide on it, and a retired member while it has its key.
    pub(crate) fn may_damage_chained_host(&self, node: u32) -> bool {
        self.get_manifest().cells.iter().enumerate().all(|(index, cell)| {
            let others =
                self.hosts.iter().filter(|it| it.machine.node.to_host() != NodeId(node).to_host());
            let bad_count = others.filter(|host| host.machine.is_bad_member_of(cell)).count();
            let is_decided =
                self.environment.observer.decisions.find_transition(index, cell.epoch.next());
            let mut statuses = cell
                .members
                .iter()
                .filter_map(|it| self.get_status(it.id.0)?.details.healing.as_ref());
            let is_replacing = is_decided.is_some()
                || self.environment.requested_epochs.contains(&(index, cell.epoch.next()))
                || statuses.any(|it| !it.suspects.is_empty());
            bad_count + usize::from(is_replacing) < BAD_DISK_COUNT_MAX
        })
    }
}
