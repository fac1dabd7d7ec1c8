//! Random runs in which a cell loses three disks, and the operator vouches for the other two.
//!
//! The observer forgets exactly the entries that those two lacked. It checks every promise for all
//! other entries, and that the cell certifies nothing before its reset.

use std::time::Duration;

use freshledger_protocol::limits::QUORUM;
use freshledger_protocol::{MovePhase, NodeId, ShardMask};
use freshledger_wire::ReplicaState;
use rand::RngExt;
use rand::seq::SliceRandom;

use crate::fault_generator::FaultGenerator;
use crate::random::Random;
use crate::random_run::{STEP_GAP_MAX, check_progress, run_call_step};
use crate::workload::build_write_to_all_shards;
use crate::{Config, Counter, CrashKind, Fault, Statistics, Violation, World};

/// Runs from this seed on lose three disks of a cell. They also add cells, but no other nodes.
pub const FIRST_VOUCHER_SEED: u64 = 1 << 36;
/// Several elections fit into it.
const SETTLING_DELAY: Duration = Duration::from_secs(3);
/// Only the first has faults and calls between its steps.
const VOUCHING_ATTEMPT_COUNT: usize = 4;

struct VoucherRun {
    world: World,
    random: Random,
    faults: FaultGenerator,
}

pub(crate) fn run_voucher_seed(seed: u64, is_traced: bool) -> Result<Statistics, Violation> {
    let mut random = Random::new(seed);
    let shard_count = random.choose_from(&[2, 2, 3]);
    let config = Config { is_traced, shard_count, ..Config::generate(&mut random) };
    let (world, faults) = (World::new(config, random.random())?, FaultGenerator::new(&mut random));
    let mut run = VoucherRun { world, random, faults };
    for _ in 0..3 {
        run.run_steps(20)?;
        run.lose_three_disks()?;
    }
    check_progress(&mut run.world, &mut run.random)?;
    Ok(run.world.collect_statistics())
}

impl VoucherRun {
    fn run_steps(&mut self, count_max: u32) -> Result<(), Violation> {
        let Self { world, random, faults } = self;
        for _ in 0..random.random_range(0..=count_max) {
            match random.random_range(0..4) {
                0 => faults.schedule_fault(world),
                1 => world.advance_random_move()?,
                _ => run_call_step(world, random)?,
            }
            world.run_for(random.draw_duration(STEP_GAP_MAX))?;
        }
        Ok(())
    }

    fn lose_three_disks(&mut self) -> Result<(), Violation> {
        self.settle_world()?;
        let manifest = self.world.environment.manifest.clone();
        let cell_index = self.random.random_range(0..manifest.list_cells().count());
        let cell = manifest.find_cell(cell_index).expect("the index is in range");
        let mut nodes = Vec::from_iter(cell.members.iter().map(|member| member.id.0));
        // The operator offers the end of a move to the first member of the new cell.
        let is_arriving =
            manifest.list_pending_moves().iter().any(|it| it.destination == cell_index);
        nodes[usize::from(is_arriving)..].shuffle(&mut *self.random);
        let (lost_nodes, survivors) = nodes.split_at(QUORUM);

        // The observer has one history, so no new cell may keep a copy of lost entries.
        let may_lose_writes = is_arriving || manifest.move_phase == MovePhase::Complete;
        let is_lossy = may_lose_writes && self.random.random();
        match is_lossy {
            true => self.write_without_survivors(survivors, lost_nodes, cell.shards)?,
            false => self.power_off_hosts(lost_nodes)?,
        }
        if is_lossy || !is_arriving {
            self.world.environment.observer.require_resets(cell.shards);
        }
        self.world.lose_disks(lost_nodes)?;
        self.world.environment.increment_counter(Counter::ThreeLostDisks);
        self.vouch_for_survivors(survivors, lost_nodes)
    }

    /// Ends all faults and calls, so that every replica holds all committed entries and no other.
    fn settle_world(&mut self) -> Result<(), Violation> {
        let world = &mut self.world;
        world.heal_faults()?;
        let nodes = world.list_nodes();
        for &node in &nodes {
            world.inject_fault(Fault::SetClockOffset(node, 0))?;
            world.install_manifest(node)?;
        }
        self.restart_clients()?;
        self.world
            .wait_for_replicas(&nodes, "log recovery", |it| it.state >= ReplicaState::CatchingUp)?;
        self.world.run_for(SETTLING_DELAY)?;
        self.world.wait_until_current(&nodes)
    }

    /// Leaves the cell stopped, after writes and the end of any move that `survivors` have missed.
    fn write_without_survivors(
        &mut self,
        survivors: &[u32],
        lost_nodes: &[u32],
        shards: ShardMask,
    ) -> Result<(), Violation> {
        let observer = &self.world.environment.observer;
        let positions =
            Vec::from_iter(shards.iter().map(|it| (it, observer.get_applied_index(it))));
        self.power_off_hosts(survivors)?;
        let world = &mut self.world;
        if matches!(world.environment.manifest.move_phase, MovePhase::Copying(_)) {
            world.environment.increment_counter(Counter::LostHandover);
        }
        world.complete_move()?;
        let write = build_write_to_all_shards(world.environment.config.shard_count);
        world.complete_call(0, &world.list_nodes(), write)?;
        world.run_for(SETTLING_DELAY)?;
        self.power_off_hosts(lost_nodes)?;
        self.world.run_for(SETTLING_DELAY)?;
        // A client that has seen a lost write would fence the cell.
        self.restart_clients()?;
        // The sources of a cell have lower ids.
        let first_node = *survivors.iter().chain(lost_nodes).min().expect("a cell has members");
        for (shard, index) in positions {
            let former_nodes = (1..first_node).map(NodeId).collect();
            self.world.environment.observer.discard_entries_after(shard, index, former_nodes);
        }
        self.world.environment.increment_counter(Counter::LostWrites);
        Ok(())
    }

    /// A voucher ends with its process, so the operator repeats it after the faults.
    fn vouch_for_survivors(
        &mut self,
        survivors: &[u32],
        lost_nodes: &[u32],
    ) -> Result<(), Violation> {
        for attempt in 0..VOUCHING_ATTEMPT_COUNT {
            for &node in survivors {
                self.run_steps(if attempt == 0 { 4 } else { 0 })?;
                self.world.heal_faults()?;
                let is_recovering = |node: &u32| {
                    let replicas = &self.world.get_status(*node).expect("healed").replicas;
                    replicas.iter().any(|it| it.state < ReplicaState::CatchingUp)
                };
                if lost_nodes.iter().any(is_recovering) {
                    self.world.vouch_for_node(node)?;
                }
            }
            self.run_steps(if attempt == 0 { 4 } else { 0 })?;
            self.world.run_for(SETTLING_DELAY / 3)?;
        }
        Ok(())
    }

    fn power_off_hosts(&mut self, nodes: &[u32]) -> Result<(), Violation> {
        nodes
            .iter()
            .try_for_each(|it| self.world.inject_fault(Fault::Crash(*it, CrashKind::PowerLoss)))
    }

    fn restart_clients(&mut self) -> Result<(), Violation> {
        let mut clients = 0..self.world.clients.len();
        clients.try_for_each(|client| self.world.inject_fault(Fault::RestoreClient(client)))
    }
}
