//! The loss of more disks than the fault model allows, and the operator's two tools: a voucher for a
//! cold start, and `cluster recover`.

use std::collections::{BTreeMap, BTreeSet};

use freshledger_protocol::{
    CredentialId, FormatVersion, Manifest, Member, MovePhase, NodeId, ShardId,
};
use freshledger_replica::generation::{Generation, ShardSurvey};

use crate::deployment::{build_chained_member, build_member, derive_key};
use crate::{Counter, CrashKind, DiskFault, Fault, Violation, World};

/// Another cell has revoked it, so every new generation must.
pub(crate) const REVOKED_CREDENTIAL: CredentialId = CredentialId(2);

impl World {
    /// Restarts `nodes` on empty disks, however many that makes. The observer still reports the loss
    /// of a committed write.
    pub fn lose_disks(&mut self, nodes: &[u32]) -> Result<(), Violation> {
        for node in nodes {
            self.hosts[*node].damage_disk(&mut self.environment, DiskFault::Wipe);
        }
        nodes.iter().try_for_each(|node| self.inject_fault(Fault::Start(*node)))
    }

    /// Restarts `node` with a voucher, as `vouch` does.
    pub fn vouch_for_node(&mut self, node: u32) -> Result<(), Violation> {
        self.inject_fault(Fault::Crash(node, CrashKind::Kill))?;
        self.hosts[node].machine.is_vouched = true;
        self.inject_fault(Fault::Start(node))
    }

    /// Stops the cell at `cell_index`, and all others of an unfinished handover, and starts their new
    /// generation. It cancels a copy. Returns the new members.
    ///
    /// The observer forgets only the entries that no disk of those cells holds. Each client restarts from
    /// its backup with the new manifest.
    pub fn recover_cell(&mut self, cell_index: usize) -> Result<Vec<u32>, Violation> {
        let previous = Manifest::clone(&self.environment.manifest);
        let mut cells = BTreeSet::from([cell_index]);
        if previous.move_phase == MovePhase::HandingOver {
            let moves = previous.list_pending_moves().into_iter();
            cells.extend(moves.flat_map(|it| [it.source, it.destination]));
            self.environment.increment_counter(Counter::RecoveryInHandover);
        }
        let hosts = self.stop_cells(&previous, &cells);
        let successors = self.sign_generation(previous, &cells);
        for index in cells {
            let is_in_cell = |host: &&u32| self.hosts[**host].machine.cell_index == index;
            let cell_hosts = Vec::from_iter(hosts.iter().filter(is_in_cell).copied());
            self.start_generation(index, &cell_hosts, &successors)?;
        }
        self.environment.increment_counter(Counter::Recovery);
        for client in &mut self.clients {
            client.restore_with_manifest(&mut self.environment);
        }
        let new_nodes = Vec::from_iter(successors.values().map(|node| node.0));
        let followers = hosts.iter().filter(|host| !successors.contains_key(host));
        (followers.chain(&new_nodes))
            .try_for_each(|node| self.inject_fault(Fault::Start(*node)))?;
        self.list_nodes().into_iter().try_for_each(|node| self.install_manifest(node))?;
        Ok(new_nodes)
    }

    /// Returns the hosts of `cells`, of which only the learners and spares may start again.
    fn stop_cells(&mut self, manifest: &Manifest, cells: &BTreeSet<usize>) -> Vec<u32> {
        let mut hosts = Vec::new();
        for node in self.list_nodes() {
            let (host, id) = (&mut self.hosts[node], NodeId(node).to_host());
            let cell_index = host.machine.cell_index;
            let is_recovered = cells.contains(&cell_index) && !host.machine.is_empty_spare;
            let is_member = manifest.members().any(|member| member.id.to_host() == id);
            let is_follower = !is_member && (manifest.is_chained || host.machine.is_learner());
            if is_recovered && is_follower {
                host.crash_process(&mut self.environment, CrashKind::Kill);
            } else if is_recovered || cell_index == manifest.cells.len() {
                host.decommission(&mut self.environment);
            }
            hosts.extend(is_recovered.then_some(id.0));
        }
        hosts
    }

    /// Returns the successor of each old member's host.
    fn sign_generation(
        &mut self,
        previous: Manifest,
        cells: &BTreeSet<usize>,
    ) -> BTreeMap<u32, NodeId> {
        let mut manifest = Manifest { move_phase: MovePhase::Complete, ..previous.clone() };
        let members = cells.iter().flat_map(|index| &previous.cells[*index].members);
        let ids = (self.hosts.iter().count() as u32 + 1..).map(NodeId);
        let mut successors = BTreeMap::new();
        for (member, id) in members.zip(ids) {
            let successor =
                if previous.is_chained { build_chained_member(id) } else { build_member(id) };
            let successor = Member { zone: member.zone.clone(), ..successor };
            manifest =
                manifest.replace_member(member.id, successor).expect("the successor is valid");
            successors.insert(member.id.to_host().0, id);
        }
        self.environment.publish_manifest(manifest);
        successors
    }

    /// Takes the `hosts` of the cell at `cell_index` into the generation of the operator's manifest.
    fn start_generation(
        &mut self,
        cell_index: usize,
        hosts: &[u32],
        successors: &BTreeMap<u32, NodeId>,
    ) -> Result<(), Violation> {
        let manifest = self.environment.manifest.clone();
        let versions = self.hosts.iter().map(|host| host.get_format_version());
        let generation = Generation {
            manifest: manifest.signed(),
            root: &derive_key(NodeId(0)),
            format_version: versions.fold(FormatVersion::OLDEST_ACTIVE, Ord::max),
            revocations: &[REVOKED_CREDENTIAL].into(),
        };
        let mut starts = BTreeMap::<u32, Vec<_>>::new();
        for shard in manifest.cells[cell_index].shards.iter() {
            let disks =
                Vec::from_iter(hosts.iter().map(|it| (*it, self.hosts[*it].replay_shard(shard))));
            let replayed = disks.iter().filter_map(|(host, it)| Some((*host, it.as_ref()?)));
            let members = replayed.clone().filter(|(host, _)| successors.contains_key(host));
            let newest = ShardSurvey::select_newest(members.clone().map(|it| &it.1.survey));
            let newest = newest.expect("a disk of each shard survives");
            let source =
                members.clone().find(|it| it.1.survey == *newest).expect("it is one of them");
            let surviving = Vec::from_iter(members.map(|it| it.1));
            let former_nodes = self.list_former_nodes(shard, cell_index);
            let (observer, now) = (&mut self.environment.observer, self.environment.now);
            observer.record_recovery(
                (NodeId(source.0), source.1),
                &surviving,
                former_nodes,
                now,
            )?;
            let plan = generation.plan_shard(newest, replayed.map(|it| &it.1.survey), Vec::new());
            for (host, replayed) in disks {
                let start = plan.build_start(replayed.as_ref().map(|it| &it.survey));
                starts.entry(host).or_default().push((shard, replayed, start));
            }
        }
        let mut starts = Vec::from_iter(starts);
        // The index of a host is its id.
        starts.sort_by_key(|(host, _)| successors.get(host));
        for (host, shards) in starts {
            let version = successors.get(&host).map(|_| generation.format_version);
            let node = successors.get(&host).copied().unwrap_or(NodeId(host));
            if version.is_some() || !self.hosts[host].is_decommissioned {
                self.hosts.start_generation(&mut self.environment, node, shards, version)?;
            }
        }
        Ok(())
    }

    /// Lists the nodes of the cells that have handed `shard` over to the one at `cell_index`.
    fn list_former_nodes(&self, shard: ShardId, cell_index: usize) -> Vec<NodeId> {
        let has_moved = self.environment.manifest.moves.iter().any(|it| it.shards.contains(shard));
        let others = self.hosts.iter().filter(|it| has_moved && it.machine.cell_index < cell_index);
        others.map(|host| host.machine.node).collect()
    }
}
