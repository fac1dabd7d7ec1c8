//! Random runs in which the operator recovers a cell: after the loss of three disks, or amid calls and faults.
//!
//! The observer forgets exactly the entries that no surviving disk holds. It checks every promise for all
//! other entries, and that no head of an old generation fences a new one.

use std::time::Duration;

use freshledger_protocol::limits::QUORUM;
use freshledger_protocol::{HeadEvidence, MovePhase};
use freshledger_wire::ReplicaState;
use rand::RngExt;
use rand::seq::SliceRandom;

use crate::fault_generator::FaultGenerator;
use crate::random::Random;
use crate::run_steps::{STEP_GAP_MAX, check_progress, run_call_step};
use crate::violation::check_property;
use crate::workload::build_write_to_all_shards;
use crate::{Config, Counter, CrashKind, Fault, Statistics, Violation, World};

/// Runs from this seed on recover cells. They also add cells, but no other nodes.
pub const FIRST_RECOVERY_SEED: u64 = 1 << 36;
/// Several elections fit into it.
const SETTLING_DELAY: Duration = Duration::from_secs(3);

struct RecoveryRun {
    world: World,
    random: Random,
    faults: FaultGenerator,
}

pub(crate) fn run_recovery_seed(seed: u64, is_traced: bool) -> Result<Statistics, Violation> {
    let mut random = Random::new(seed);
    let shard_count = random.choose_from(&[2, 2, 3]);
    let config = Config { is_traced, shard_count, ..Config::generate(&mut random) };
    let (world, faults) = (World::new(config, random.random())?, FaultGenerator::new(&mut random));
    let mut run = RecoveryRun { world, random, faults };
    for _ in 0..3 {
        run.run_steps(20)?;
        run.lose_three_disks()?;
        run.run_steps(8)?;
        run.recover_busy_cell()?;
    }
    check_progress(&mut run.world, &mut run.random)?;
    Ok(run.world.collect_statistics())
}

impl RecoveryRun {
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

        let is_copying = cell_index == manifest.cells.len();
        let mut evidence = Vec::new();
        match is_copying || self.random.random() {
            true => evidence = self.write_without_survivors(survivors, lost_nodes, is_arriving)?,
            false => self.power_off_hosts(lost_nodes)?,
        }
        self.world.lose_disks(lost_nodes)?;
        self.world.environment.increment_counter(Counter::ThreeLostDisks);
        let members = self.world.recover_cell(cell_index)?;
        if self.random.random() {
            self.world.wait_until_active(&members)?;
        }
        self.world.report_evidence(&members, &evidence);
        Ok(())
    }

    /// Stops a cell at any instant, so that its disks have different uncommitted entries. No write is
    /// lost, so every client keeps its heads.
    fn recover_busy_cell(&mut self) -> Result<(), Violation> {
        let manifest = self.world.environment.manifest.clone();
        // Only its source may hold the end of an arriving shard, and the operator would copy that disk.
        if manifest.move_phase == MovePhase::HandingOver {
            self.settle_world()?;
        }
        let write = build_write_to_all_shards(manifest.shard_count);
        self.world.start_call(0, &self.world.list_nodes(), write, SETTLING_DELAY);
        self.world.run_for(self.random.draw_duration(STEP_GAP_MAX))?;
        let mut clients = 0..self.world.clients.len();
        clients.try_for_each(|client| self.world.inject_fault(Fault::BackUpClient(client)))?;
        let count_losses =
            |world: &World| world.collect_statistics().get_count(Counter::LostWrites);
        let loss_count = count_losses(&self.world);
        self.world.recover_cell(self.random.random_range(0..manifest.cells.len()))?;
        check_property!(
            Durability,
            count_losses(&self.world) == loss_count,
            "a recovery with at most two bad disks has lost an accepted head"
        );
        Ok(())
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

    /// Leaves the cell stopped, after writes that `survivors` have missed, and with `is_arriving` the end
    /// of its move. Returns a client's heads with those writes.
    fn write_without_survivors(
        &mut self,
        survivors: &[u32],
        lost_nodes: &[u32],
        is_arriving: bool,
    ) -> Result<Vec<HeadEvidence>, Violation> {
        self.power_off_hosts(survivors)?;
        let world = &mut self.world;
        if is_arriving {
            let is_copying = matches!(world.environment.manifest.move_phase, MovePhase::Copying(_));
            world
                .environment
                .observer
                .statistics
                .add_count(Counter::LostHandover, is_copying.into());
            world.complete_move()?;
        }
        let write = build_write_to_all_shards(world.environment.config.shard_count);
        world.complete_call(0, &world.list_nodes(), write)?;
        world.run_for(SETTLING_DELAY)?;
        self.power_off_hosts(lost_nodes)?;
        self.world.run_for(SETTLING_DELAY)?;
        Ok(self.world.collect_evidence(0))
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
