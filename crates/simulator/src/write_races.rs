//! Calls that race a narrowing: role changes by a link's hash, cancellations, and revocations of
//! all grants. A random run inserts them between its other steps, while its faults continue.

use std::time::Duration;

use freshledger_protocol::{DocumentChange, GroupChange, Principal, Role, ShardMask, WriteBody};
use rand::RngExt;

use crate::random::Random;
use crate::scenarios::{STEP_TIMEOUT, Scenario, run_call, run_write};
use crate::workload::{
    build_document_write, build_group_write, build_link, build_listed_link, build_revocation,
    build_user, generate_call,
};
use crate::{CANCELLATION_DELAY_MAX, Call, CallId, Counter, Fault, Violation, World};

/// The client whose write is delayed. Client 0 narrows.
const WRITER: usize = 1;
/// Outlasts a slow attempt and its reissue.
const WRITE_TIMEOUT: Duration = Duration::from_secs(6);
const ATTEMPT_DELAY_MAX: Duration = Duration::from_millis(1_500);

pub(crate) const WRITE_RACES: [Scenario; 4] =
    [race_role_change, cancel_random_call, cancel_slow_grant, race_revoke_all];

/// A new document or group, with the nodes through which the writer reaches it.
struct Race {
    number: u32,
    is_group: bool,
    coordinators: Vec<u32>,
}

impl Race {
    /// Grants to `grantee`, and gives the writer a connection, a recent base and a receipt.
    fn start(
        world: &mut World,
        random: &mut Random,
        grantee: Principal,
        is_group: bool,
    ) -> Result<Self, Violation> {
        let mut coordinators = world.shuffle_nodes();
        if random.random() {
            coordinators.truncate(1);
        }
        let race = Self { number: world.environment.allocate_id() as u32, is_group, coordinators };
        let grant = race.build_body(DocumentChange::Grant(grantee, Role::Commenter));
        run_call(world, WRITER, &race.coordinators, Call::Write(vec![grant]))?;
        Ok(race)
    }

    fn build_body(&self, change: DocumentChange) -> WriteBody {
        match change {
            DocumentChange::Grant(member, _) if self.is_group => {
                build_group_write(self.number, GroupChange::Add(member))
            }
            DocumentChange::Revoke(member) if self.is_group => {
                build_group_write(self.number, GroupChange::Remove(member))
            }
            _ => build_document_write(self.number, change),
        }
    }

    fn start_grant(
        &self,
        world: &mut World,
        random: &mut Random,
        grantee: Principal,
        timeout: Duration,
    ) -> CallId {
        let body = self.build_body(DocumentChange::Grant(grantee, random.choose_from(&Role::ALL)));
        let call = random.choose_from(&[Call::Write, Call::Write, Call::AwaitedWrite])(vec![body]);
        world.start_call(WRITER, &self.coordinators, call, timeout)
    }

    fn revoke_grant(&self, world: &mut World, grantee: Principal) -> Result<(), Violation> {
        run_write(world, &self.build_body(DocumentChange::Revoke(grantee))).map(drop)
    }
}

/// Delays the writer's requests from now on.
pub(crate) fn hold_requests(world: &mut World) -> Result<(), Violation> {
    world.inject_fault(Fault::HoldRequests(WRITER, world.environment.manifest.shards()))
}

pub(crate) fn release_requests(world: &mut World) -> Result<(), Violation> {
    world.inject_fault(Fault::HoldRequests(WRITER, ShardMask::EMPTY))
}

/// Sends the delayed requests, and delays the next ones.
pub(crate) fn release_pending_requests(world: &mut World) -> Result<(), Violation> {
    release_requests(world)?;
    hold_requests(world)
}

/// Waits for a random part of the time that `request_count` requests take without faults.
fn wait_for_requests(
    world: &mut World,
    random: &mut Random,
    request_count: u32,
) -> Result<(), Violation> {
    let config = world.environment.config;
    let latency = config.network_delay * 6 + config.sync_delay + config.apply_delay;
    world.run_for(random.random_range(Duration::ZERO..=latency * request_count))
}

/// Changes a link's role by its hash, and revokes the link between any two requests of that call.
/// The link is sometimes granted again by its token.
fn race_role_change(world: &mut World, random: &mut Random) -> Result<(), Violation> {
    let race = Race::start(world, random, build_link(), false)?;
    hold_requests(world)?;
    race.start_grant(world, random, build_listed_link(), WRITE_TIMEOUT);
    for _ in 0..random.random_range(1..=4) {
        wait_for_requests(world, random, 2)?;
        release_pending_requests(world)?;
        wait_for_requests(world, random, 2)?;
        let change = match random.random_range(0..4) {
            0 => DocumentChange::Grant(build_link(), random.choose_from(&Role::ALL)),
            1 => DocumentChange::Revoke(build_user(0)),
            _ => DocumentChange::Revoke(build_link()),
        };
        run_write(world, &race.build_body(change))?;
    }
    release_requests(world)
}

/// Cancels any call on the objects of the random workload, at any point.
fn cancel_random_call(world: &mut World, random: &mut Random) -> Result<(), Violation> {
    let client = random.random_range(0..world.clients.len());
    let call = world.start_call(client, &world.list_nodes(), generate_call(random), WRITE_TIMEOUT);
    wait_for_requests(world, random, 2)?;
    world.cancel_call(call)
}

/// Starts a grant to a new grantee whose last attempt stays delayed. Up to two slow attempts, which a
/// narrowing rejects, precede that one.
fn start_delayed_grant(
    world: &mut World,
    random: &mut Random,
    race: &Race,
    timeout: Duration,
) -> Result<CallId, Violation> {
    hold_requests(world)?;
    let grantee = if race.is_group { build_user(2) } else { Principal::Anyone };
    let call = race.start_grant(world, random, grantee, timeout);
    for attempt_count in 1..=random.choose_from(&[0, 1, 1, 2]) {
        race.revoke_grant(world, build_user(1))?;
        world.run_for(random.random_range(Duration::ZERO..ATTEMPT_DELAY_MAX.min(timeout / 2)))?;
        release_pending_requests(world)?;
        world.run_until(STEP_TIMEOUT, |world| world.count_attempts(call) > attempt_count)?;
    }
    wait_for_requests(world, random, 1)?;
    Ok(call)
}

/// Cancels a delayed grant, revokes another principal later, and then delivers the grant.
fn cancel_slow_grant(world: &mut World, random: &mut Random) -> Result<(), Violation> {
    let race = Race::start(world, random, build_user(0), false)?;
    let call = start_delayed_grant(world, random, &race, WRITE_TIMEOUT)?;
    if world.count_attempts(call) > 1 && world.get_result(call).is_none() {
        world.environment.increment_counter(Counter::CanceledReissue);
    }
    world.cancel_call(call)?;
    world.run_for(CANCELLATION_DELAY_MAX + random.draw_duration(STEP_TIMEOUT))?;
    race.revoke_grant(world, build_user(0))?;
    release_requests(world)
}

/// Cancels a delayed first attempt, revokes another principal at once or up to a lifetime later, and
/// then delivers the attempt. The document may have had a revocation before. One clock is ahead for
/// the writer's time sample, and behind for the second revocation.
pub(crate) fn cancel_first_attempt(
    world: &mut World,
    random: &mut Random,
) -> Result<(), Violation> {
    let (node, offset_ms) = (world.shuffle_nodes()[0], random.choose_from(&[0, 120, 120, 1_000]));
    world.inject_fault(Fault::SetClockOffset(node, offset_ms.min(120)))?;
    let race = Race::start(world, random, build_user(0), false)?;
    world.inject_fault(Fault::SetClockOffset(node, -offset_ms))?;
    if random.random() {
        race.revoke_grant(world, build_user(1))?;
        world.run_for(random.random_range(Duration::ZERO..ATTEMPT_DELAY_MAX))?;
    }
    hold_requests(world)?;
    let call = race.start_grant(world, random, Principal::Anyone, WRITE_TIMEOUT);
    wait_for_requests(world, random, 1)?;
    world.cancel_call(call)?;
    world.run_for(random.draw_duration(2 * CANCELLATION_DELAY_MAX))?;
    race.revoke_grant(world, build_user(0))?;
    world.inject_fault(Fault::SetClockOffset(node, 0))?;
    world.run_for(random.draw_duration(STEP_TIMEOUT))?;
    release_requests(world)
}

/// Cancels a delayed grant or lets it time out, and delivers it during a revocation of all grants.
fn race_revoke_all(world: &mut World, random: &mut Random) -> Result<(), Violation> {
    let grantee = random.choose_from(&[|| build_user(0), build_link])();
    let is_group = grantee.is_account() && random.random();
    let except = Vec::from_iter(random.random_ratio(1, 3).then(|| grantee.clone()));
    let race = Race::start(world, random, grantee, is_group)?;
    let timeout =
        random.choose_from(&[STEP_TIMEOUT / 4, STEP_TIMEOUT, STEP_TIMEOUT * 2, WRITE_TIMEOUT]);
    let grant = start_delayed_grant(world, random, &race, timeout)?;
    if timeout == WRITE_TIMEOUT {
        world.cancel_call(grant)?;
    }
    world.wait_for_result(grant)?;
    world.run_for(random.draw_duration(STEP_TIMEOUT))?;
    let nodes = world.list_nodes();
    let call =
        world.start_call(0, &nodes, build_revocation(race.number, is_group, except), WRITE_TIMEOUT);
    let request_count = random.choose_from(&[1, 1, 4]);
    wait_for_requests(world, random, request_count)?;
    release_requests(world)?;
    world.run_until(STEP_TIMEOUT, |world| world.get_result(call).is_some()).map(drop)
}
