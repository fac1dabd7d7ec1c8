//! Random runs under a chained manifest, in which most faults outlast the replacement timeout.

use std::time::Duration;

use freshledger_protocol::Manifest;
use freshledger_protocol::limits::CELL_SIZE;
use freshledger_wire::{HostState, NodeStatus};
use rand::RngExt;
use rand::seq::SliceRandom;

use crate::config::PROGRESS_TIMEOUT;
use crate::event::Event;
use crate::fault_generator::FaultGenerator;
use crate::random::Random;
use crate::run_steps::{STEP_GAP_MAX, check_clients, run_call_step};
use crate::scenarios::{SCENARIOS, STEP_TIMEOUT, ScenarioGenerator};
use crate::violation::check_property;
use crate::workload::build_write_to_all_shards;
use crate::{Config, CrashKind, Fault, LinkState, Statistics, Violation, World};

/// Runs from this seed on have spares, and their cells replace members by themselves.
pub const FIRST_HEALING_SEED: u64 = 1 << 37;
/// A cell regains three tokens within it.
const HEALING_TIMEOUT: Duration = Duration::from_secs(100);
const OUTAGE_DURATION_MAX: Duration = Duration::from_secs(6);

struct HealingRun {
    world: World,
    random: Random,
    /// The highest version that a hold has named.
    hold_version: u64,
}

pub(crate) fn run_healing_seed(seed: u64, is_traced: bool) -> Result<Statistics, Violation> {
    let mut run = HealingRun::start(seed, is_traced)?;
    let faults = FaultGenerator::new(&mut run.random);
    let fault_probability = run.random.choose_from(&[0.1, 0.25, 0.5]);
    let mut scenarios = ScenarioGenerator::new(!seed, &SCENARIOS);
    for _ in 0..run.random.random_range(40..160) {
        scenarios.run_step(&mut run.world)?;
        match run.random.random_range(0..40) {
            0..3 => run.start_outage()?,
            3 => run.request_replacement(),
            4 => run.publish_held_manifest()?,
            _ if run.random.random_bool(fault_probability) => faults.schedule_fault(&mut run.world),
            _ => run_call_step(&mut run.world, &mut run.random)?,
        }
        run.world.run_for(run.random.draw_duration(STEP_GAP_MAX))?;
    }
    run.check_progress()?;
    Ok(run.world.collect_statistics())
}

impl HealingRun {
    /// Starts one cell or two. Each has a warm spare or none, and they share the empty ones.
    fn start(seed: u64, is_traced: bool) -> Result<Self, Violation> {
        let mut random = Random::new(seed);
        let mut config = Config { is_traced, is_chained: true, ..Config::generate(&mut random) };
        config.consensus.replacement_timeout =
            Duration::from_millis(random.choose_from(&[100, 400]));
        let cell_count = if config.shard_count > 1 && random.random_ratio(1, 3) { 2 } else { 1 };
        let mut world = World::new(config, random.random())?;
        world.environment.config.disable_faults();
        if cell_count > 1 {
            world.add_held_cell()?;
        }
        world.enroll_members()?;
        for cell_index in 0..cell_count {
            for _ in 0..2 {
                world.add_spare(random.random_ratio(2, 3).then_some(cell_index))?;
            }
        }
        world.add_spare(None)?;
        world
            .list_nodes()
            .into_iter()
            .try_for_each(|it| world.inject_fault(Fault::BackUpDisk(it)))?;
        world.environment.config = config;
        Ok(Self { hold_version: world.get_manifest().version, world, random })
    }

    /// Crashes, pauses or isolates one member or two, for long enough that they are replaced.
    fn start_outage(&mut self) -> Result<(), Violation> {
        let Self { world, random, .. } = self;
        let (mut members, nodes) = (world.list_members(), world.list_nodes());
        members.shuffle(&mut **random);
        let duration = random.add_jitter(OUTAGE_DURATION_MAX / 3);
        for node in members.into_iter().take(random.random_range(1..=2)) {
            let cut = |state| Fault::SetLinks(vec![node], nodes.clone(), state);
            let cut_back = |state| Fault::SetLinks(nodes.clone(), vec![node], state);
            let faults = match random.random_range(0..5) {
                0 => vec![(Fault::Crash(node, CrashKind::Kill), Fault::Start(node))],
                1 => vec![(Fault::Crash(node, CrashKind::PowerLoss), Fault::Start(node))],
                2 => vec![(Fault::Pause(node), Fault::Resume(node))],
                3 => vec![(
                    Fault::DelaySyncs(node, duration),
                    Fault::DelaySyncs(node, Duration::ZERO),
                )],
                _ => vec![
                    (cut(LinkState::Cut), cut(LinkState::Open)),
                    (cut_back(LinkState::Cut), cut_back(LinkState::Open)),
                ],
            };
            for (start, end) in faults {
                world.inject_fault(start)?;
                world.environment.schedule_event(duration, Event::Fault(end));
            }
        }
        Ok(())
    }

    /// Asks two members for different replacements at once.
    fn request_replacement(&mut self) {
        let Self { world, random, .. } = self;
        let cell_index = random.random_range(0..world.get_manifest().cells.len());
        let members =
            Vec::from_iter(world.get_manifest().cells[cell_index].members.iter().map(|it| it.id.0));
        let mut spares = world.list_nodes();
        spares.retain(|node| {
            world.find_host_state(*node) == Some(HostState::Ready)
                && world.hosts[*node].machine.cell_index == cell_index
                // The successor is a further bad disk.
                && world.may_damage_chained_host(*node)
        });
        for spare in spares.into_iter().take(2) {
            let change = world.build_replacement(random.choose_from(&members), spare);
            if world.submit_change(random.choose_from(&members), &change).is_ok() {
                let epoch = world.get_manifest().cells[cell_index].epoch.next();
                world.environment.requested_epochs.push((cell_index, epoch));
            }
        }
    }

    /// Folds the links into a new root-signed manifest, while the cells may decide on further ones.
    fn publish_held_manifest(&mut self) -> Result<(), Violation> {
        self.hold_version += 1;
        let manifest = Manifest { version: self.hold_version, ..self.world.get_manifest().clone() };
        // Cells that have promoted one spare twice have no valid manifest until one replaces it.
        if manifest.validate().is_ok() && self.world.hold_cells(&manifest, STEP_TIMEOUT)? {
            self.world.run_for(self.random.draw_duration(STEP_GAP_MAX))?;
            self.world.check_held_epochs(&manifest)?;
            self.world.environment.publish_manifest(manifest);
            self.world.install_manifest(self.random.choose_from(&self.world.list_members()))?;
        }
        // A hold that has timed out may still be in a log.
        self.world.release_cells(self.hold_version, STEP_TIMEOUT).map(drop)
    }

    /// Checks that five voters return to each cell, and again after the permanent loss of two.
    fn check_progress(&mut self) -> Result<(), Violation> {
        let Self { world, random, hold_version } = self;
        world.heal_faults()?;
        world
            .list_nodes()
            .into_iter()
            .try_for_each(|it| world.inject_fault(Fault::SetClockOffset(it, 0)))?;
        world.list_members().into_iter().try_for_each(|node| world.install_manifest(node))?;
        let is_released = world.release_cells(*hold_version, PROGRESS_TIMEOUT)?;
        check_property!(Progress, is_released, "expected a release: {}", describe_hosts(world));
        check_healed(world)?;
        // Two losses during a replacement that restores the spread would be three faults.
        let manifest = Manifest { version: *hold_version + 1, ..world.get_manifest().clone() };
        if manifest.validate().is_err() || !world.hold_cells(&manifest, STEP_TIMEOUT)? {
            return Ok(());
        }
        let is_settled = |world: &World| {
            let mut states = world.list_nodes().into_iter().map(|it| world.find_host_state(it));
            world.count_active_members() == world.list_members().len()
                && states.all(|it| {
                    matches!(it, Some(HostState::Empty | HostState::Ready | HostState::Voter))
                })
        };
        let has_settled = world.run_until(HEALING_TIMEOUT, is_settled)?;
        check_property!(
            Progress,
            has_settled,
            "expected only voters and usable spares: {}",
            describe_hosts(world)
        );
        let mut members = world.list_members()[..CELL_SIZE].to_vec();
        members.shuffle(&mut **random);
        for node in members.into_iter().take(count_spares(world).min(2)) {
            world.inject_fault(Fault::Crash(node, CrashKind::PowerLoss))?;
        }
        world.run_for(Duration::from_secs(1))?;
        world.release_cells(manifest.version, PROGRESS_TIMEOUT)?;
        check_healed(world)
    }
}

/// Counts the spares that cell 0 has or can claim.
fn count_spares(world: &World) -> usize {
    let hosts = world.hosts.iter().filter_map(|host| host.get_status()?.details.host);
    hosts.filter(|host| host.state.is_spare() && host.cell.unwrap_or(0) == 0).count()
}

fn check_healed(world: &mut World) -> Result<(), Violation> {
    let member_count = world.list_members().len();
    let is_healed =
        world.run_until(HEALING_TIMEOUT, |it| it.count_active_members() == member_count)?;
    check_property!(Progress, is_healed, "expected five active members: {}", describe_hosts(world));
    let write = build_write_to_all_shards(world.environment.config.shard_count);
    world.complete_call(0, &world.list_nodes(), write)?;
    check_clients(world)
}

fn describe_hosts(world: &World) -> String {
    let describe_status = |NodeStatus { node, waiting_for, replicas, details, .. }: &NodeStatus| {
        let replicas = Vec::from_iter(replicas.iter().map(|it| (it.state, it.epoch.0, it.size)));
        let healing = details.healing.as_ref().map(|it| (&it.suspects, it.blocker));
        format!("\n  node {node}: {:?} {replicas:?} {waiting_for:?} {healing:?}", details.host)
    };
    let statuses = world.hosts.iter().filter_map(|host| host.get_status());
    format!("{:?}{}", world.list_members(), String::from_iter(statuses.map(describe_status)))
}
