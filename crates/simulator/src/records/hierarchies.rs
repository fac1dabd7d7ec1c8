//! The workload of nested groups, blocks, restricted documents, and moves that race a deletion.

use std::time::Duration;

use freshledger_protocol::{DocumentChange, GroupChange, Role, UnixTime, WriteBody};
use rand::RngExt;

use super::guarded_writes::{RoleLoss, run_guarded_write};
use crate::random::Random;
use crate::random_call::start_on_random_client;
use crate::scenarios::{STEP_TIMEOUT, Scenario, run_call, run_write};
use crate::workload::{
    DOCUMENT_COUNT, GROUP_COUNT, USER_COUNT, build_check, build_document_write, build_group,
    build_group_write, build_membership_query, build_move, build_restricted_move, build_user,
    generate_read,
};
use crate::{Call, Config, Violation, World};

/// A seed with this bit adds this workload to its other calls and faults.
pub const HIERARCHY_SEED_BIT: u64 = 1 << 29;
/// Beside that bit, this one adds writes with a required role.
pub const ROLE_SEED_BIT: u64 = 1 << 26;
/// The groups of the main workload, which have grants, and others that only have members.
const NESTED_GROUP_COUNT: u32 = GROUP_COUNT + 2;
/// One deadline covers all steps of a simulated upgrade, so the other calls' timeouts rarely let it end.
const UPGRADE_TIMEOUT: Duration = Duration::from_secs(8);
const SCENARIOS: [Scenario; 2] = [race_moves_and_deletion, race_addition_and_removal];

/// Has its own random numbers, so that it only adds to the steps of a seed.
pub(crate) struct HierarchyGenerator {
    random: Random,
    has_required_roles: bool,
}

impl HierarchyGenerator {
    /// Returns the generator of `seed`, if it has one, and then adapts `config` to it.
    pub(crate) fn new(seed: u64, config: &mut Config) -> Option<Self> {
        let mut random =
            (seed & HIERARCHY_SEED_BIT != 0).then(|| Random::new(seed.swap_bytes()))?;
        config.shard_count = config.shard_count.max(random.choose_from(&[1, 3, 3]));
        Some(Self { random, has_required_roles: seed & ROLE_SEED_BIT != 0 })
    }

    /// Runs a scenario, or starts a call on the objects of the main workload.
    pub(crate) fn run_step(&mut self, world: &mut World) -> Result<(), Violation> {
        let random = &mut self.random;
        let has_index = world.environment.observer.has_index();
        if !has_index && random.random_ratio(1, 30) {
            world.start_call(0, &world.list_nodes(), Call::UpgradeCluster, UPGRADE_TIMEOUT);
        }
        if has_index && self.has_required_roles && random.random_ratio(1, 3) {
            return run_role_step(world, random);
        }
        if has_index && random.random_ratio(1, 8) {
            return random.choose_from(&SCENARIOS)(world, random);
        }
        let expiry = UnixTime(world.environment.now.as_millis() as u64 + 2_000);
        let call = generate_call(random, has_index, expiry);
        start_on_random_client(world, call, random);
        Ok(())
    }
}

fn generate_call(random: &mut Random, has_index: bool, expiry: UnixTime) -> Call {
    let [document, parent, group, subgroup, user] =
        [DOCUMENT_COUNT, DOCUMENT_COUNT, NESTED_GROUP_COUNT, NESTED_GROUP_COUNT, USER_COUNT]
            .map(|count| random.random_range(0..count));
    let expiry = random.random_ratio(1, 4).then_some(expiry);
    let body = match random.random_range(0..if has_index { 30 } else { 17 }) {
        0..=2 => build_group_write(group, GroupChange::for_member(build_user(user), expiry)),
        3 => build_group_write(group, GroupChange::Remove(build_user(user))),
        4 | 5 => build_move(document, Some(parent)),
        6 => build_move(document, None),
        7 | 8 => {
            let grant = DocumentChange::Grant(build_group(group), random.choose_from(&Role::ALL));
            build_document_write(document, grant)
        }
        9 | 10 => return build_membership_query(group, user),
        11..=16 => return generate_read(random),
        17..=21 => build_group_write(group, GroupChange::for_member(build_group(subgroup), expiry)),
        22..=24 => build_group_write(group, GroupChange::Remove(build_group(subgroup))),
        25 => build_document_write(document, DocumentChange::Block(build_user(user))),
        26..=28 => build_document_write(document, DocumentChange::Unblock(build_user(user))),
        _ => build_restricted_move(document, parent),
    };
    choose_call(random, body)
}

/// Races a checked write with the loss of its role, or starts one on the objects of the main workload.
fn run_role_step(world: &mut World, random: &mut Random) -> Result<(), Violation> {
    if random.random_ratio(1, 5) {
        return run_guarded_write(world, random.choose_from(&RoleLoss::ALL)).map(drop);
    }
    let [document, actor, user] =
        [DOCUMENT_COUNT, USER_COUNT, USER_COUNT].map(|count| random.random_range(0..count));
    let changes = [
        DocumentChange::Grant(build_user(user), Role::Editor),
        DocumentChange::Revoke(build_user(user)),
    ];
    let body = build_document_write(document, changes[random.random_range(0..2)].clone());
    start_on_random_client(
        world,
        Call::GuardedWrite(build_user(actor), Role::Viewer, vec![body]),
        random,
    );
    Ok(())
}

fn choose_call(random: &mut Random, body: WriteBody) -> Call {
    random.choose_from(&[Call::Write, Call::AwaitedWrite, Call::ExpiringWrite])(vec![body])
}

/// Starts `bodies` on random clients within a few round trips of each other, and waits for them.
fn race_writes(
    world: &mut World,
    random: &mut Random,
    bodies: Vec<WriteBody>,
) -> Result<(), Violation> {
    let mut calls = Vec::new();
    for body in bodies {
        let (client, call) =
            (random.random_range(0..world.clients.len()), choose_call(random, body));
        let nodes = world.shuffle_nodes();
        calls.push(world.start_call(client, &nodes, call, 2 * STEP_TIMEOUT));
        world.run_for(world.environment.config.network_delay * random.random_range(0..40))?;
    }
    calls.into_iter().try_for_each(|call| world.wait_for_result(call).map(drop))
}

/// Two documents of a tree move, and a third enters it, while one of its folders is deleted.
fn race_moves_and_deletion(world: &mut World, random: &mut Random) -> Result<(), Violation> {
    let tree @ [page, folder, workspace, root, sibling] =
        [(); 5].map(|()| world.environment.allocate_id() as u32);
    for (document, parent) in
        [(workspace, root), (sibling, workspace), (folder, workspace), (page, folder)]
    {
        run_write(world, &build_move(document, Some(parent)))?;
    }
    run_write(
        world,
        &build_document_write(page, DocumentChange::Grant(build_user(0), Role::Viewer)),
    )?;
    let mut bodies = Vec::from_iter([page, random.choose_from(&tree)].map(|document| {
        build_move(
            document,
            random.choose_from(&[None, Some(sibling), Some(workspace), Some(root)]),
        )
    }));
    let deletion = build_document_write(random.choose_from(&tree[1..]), DocumentChange::Delete);
    let deletion_index = random.random_range(1..=2);
    let entry = build_move(world.environment.allocate_id() as u32, Some(page));
    bodies.splice(deletion_index..deletion_index, [entry, deletion]);
    race_writes(world, random, bodies)?;
    run_call(world, 1, &world.list_nodes(), build_check(page, 0)).map(drop)
}

/// A subgroup is added again while its removal prunes its reverse record.
fn race_addition_and_removal(world: &mut World, random: &mut Random) -> Result<(), Violation> {
    let [document, group, subgroup] = [(); 3].map(|()| world.environment.allocate_id() as u32);
    let addition = build_group_write(group, GroupChange::Add(build_group(subgroup)));
    let grant =
        build_document_write(document, DocumentChange::Grant(build_group(group), Role::Editor));
    for body in
        [&grant, &build_group_write(subgroup, GroupChange::Add(build_user(document))), &addition]
    {
        run_write(world, body)?;
    }
    let mut bodies = vec![addition.clone(), addition];
    let removal = build_group_write(group, GroupChange::Remove(build_group(subgroup)));
    bodies.insert(random.random_range(0..=1), removal);
    race_writes(world, random, bodies)?;
    run_call(world, 1, &world.list_nodes(), build_check(document, document)).map(drop)
}
