//! The workload of parents, expiring entries, suspensions and actors.

mod check_races;
mod guarded_writes;
mod hierarchies;
mod late_writes;
mod listings;
mod objects;

use std::time::Duration;

pub use check_races::{CheckRace, Delay, run_check_race};
use freshledger_protocol::{DocumentChange, GroupChange, Role, UnixTime, WriteBody};
pub use guarded_writes::{RoleLoss, run_guarded_write};
pub(crate) use hierarchies::HierarchyGenerator;
pub use hierarchies::{HIERARCHY_SEED_BIT, ROLE_SEED_BIT};
pub use late_writes::{LateWrite, run_late_write};
pub(crate) use listings::ListingGenerator;
pub use listings::{LISTING_SEED_BIT, run_listing_races};
use rand::RngExt;

use self::objects::Objects;
use crate::random::Random;
use crate::random_call::start_on_random_client;
use crate::scenarios::{STEP_TIMEOUT, Scenario, run_write};
use crate::workload::{
    DOCUMENT_COUNT, GROUP_COUNT, USER_COUNT, build_document_write, build_group, build_group_write,
    build_membership_query, build_move, build_user, generate_read,
};
use crate::{Call, Config, Fault, Violation, World};

/// A seed with this bit adds this workload to its other calls and faults.
pub const RECORD_SEED_BIT: u64 = 1 << 31;
const CLIENT_CLOCK_OFFSETS_MS: [i64; 5] = [i64::MIN, i64::MIN, -2_000, 0, 500];
const SCENARIOS: [Scenario; 7] = [
    race_check,
    race_check,
    race_check,
    race_check_under_slow_clocks,
    deliver_late_write,
    race_moves,
    suspend_and_resume_account,
];

/// Has its own random numbers, so that it only adds to the steps of a seed.
pub(crate) struct RecordGenerator(Random);

impl RecordGenerator {
    /// Returns the generator of `seed`, if it has one, and then adapts `config` to it.
    pub(crate) fn new(seed: u64, config: &mut Config) -> Option<Self> {
        let mut random = (seed & RECORD_SEED_BIT != 0).then(|| Random::new(seed.reverse_bits()))?;
        config.shard_count = config.shard_count.max(random.choose_from(&[1, 3, 3]));
        config.client_clock_offset_ms = random.choose_from(&CLIENT_CLOCK_OFFSETS_MS);
        config.has_actors = random.random();
        Some(Self(random))
    }

    /// Runs a scenario, or starts a call on the objects of the main workload.
    pub(crate) fn run_step(&mut self, world: &mut World) -> Result<(), Violation> {
        let random = &mut self.0;
        if random.random_ratio(1, 10) {
            return random.choose_from(&SCENARIOS)(world, random);
        }
        let call = generate_call(random, world.environment.now);
        start_on_random_client(world, call, random);
        Ok(())
    }
}

fn generate_call(random: &mut Random, now: Duration) -> Call {
    let [document, parent, group, user] = [DOCUMENT_COUNT, DOCUMENT_COUNT, GROUP_COUNT, USER_COUNT]
        .map(|count| random.random_range(0..count));
    let expiry = UnixTime(now.as_millis() as u64 + random.choose_from(&[0, 50, 500, 5_000]));
    let grantee = if random.random() { build_user(user) } else { build_group(group) };
    let body = match random.random_range(0..24) {
        0..=3 => build_move(document, Some(parent)),
        4 => build_move(document, None),
        5..=7 => {
            let grant = DocumentChange::GrantUntil(grantee, random.choose_from(&Role::ALL), expiry);
            build_document_write(document, grant)
        }
        8 | 9 => build_group_write(group, GroupChange::AddUntil(build_user(user), expiry)),
        10 => WriteBody::SuspendAccount(build_user(user)),
        11 | 12 => WriteBody::ResumeAccount(build_user(user)),
        13..=15 => return build_membership_query(group, user),
        _ => return generate_read(random),
    };
    random.choose_from(&[Call::Write, Call::AwaitedWrite, Call::ExpiringWrite])(vec![body])
}

fn race_check(world: &mut World, random: &mut Random) -> Result<(), Violation> {
    run_check_race(world, random.choose_from(&CheckRace::ALL), random.choose_from(&Delay::ALL))
}

/// Sets one to five clocks back to zero during a race.
fn race_check_under_slow_clocks(world: &mut World, random: &mut Random) -> Result<(), Violation> {
    let nodes = &world.shuffle_nodes()[..random.random_range(1..=5)];
    nodes.iter().try_for_each(|node| world.inject_fault(Fault::SetClockOffset(*node, i64::MIN)))?;
    let race = random.choose_from(&[CheckRace::GrantExpires, CheckRace::MembershipExpires]);
    run_check_race(world, race, random.choose_from(&Delay::ALL))?;
    nodes.iter().try_for_each(|node| world.inject_fault(Fault::SetClockOffset(*node, 0)))
}

fn deliver_late_write(world: &mut World, random: &mut Random) -> Result<(), Violation> {
    run_late_write(world, random.choose_from(&LateWrite::ALL), random.random())
}

/// Two clients move two documents into each other at about the same time. One of them is then moved out.
fn race_moves(world: &mut World, random: &mut Random) -> Result<(), Violation> {
    let (objects, nodes) = (Objects::allocate(world), world.list_nodes());
    let Objects { document, folder, .. } = objects;
    run_write(world, &objects.build_grant(folder, None))?;
    let mut calls = Vec::new();
    for (client, child, parent) in [(0, document, folder), (1, folder, document)] {
        let call = Call::Write(vec![build_move(child, Some(parent))]);
        calls.push(world.start_call(client, &nodes, call, 2 * STEP_TIMEOUT));
        world.run_for(world.environment.config.network_delay * random.random_range(0..12))?;
    }
    calls.into_iter().try_for_each(|call| world.wait_for_result(call).map(drop))?;
    objects.run_reads(world)?;
    run_write(world, &build_move(folder, None))?;
    objects.run_reads(world)
}

/// Suspends an account with a grant, perhaps not for the first time, and then resumes it.
fn suspend_and_resume_account(world: &mut World, random: &mut Random) -> Result<(), Violation> {
    let objects = Objects::allocate(world);
    let writes = [objects.build_suspension(), objects.build_resumption()];
    run_writes(world, &writes[..random.choose_from(&[0, 0, 1, 2])])?;
    let grant = DocumentChange::Grant(build_user(objects.document), Role::Viewer);
    run_writes(
        world,
        &[build_document_write(objects.document, grant), objects.build_suspension()],
    )?;
    objects.run_reads(world)?;
    run_write(world, &objects.build_resumption())?;
    objects.run_reads(world)
}

fn run_writes(world: &mut World, bodies: &[WriteBody]) -> Result<(), Violation> {
    bodies.iter().try_for_each(|body| run_write(world, body).map(drop))
}
