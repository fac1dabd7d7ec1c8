//! A source that loses three disks during its handover, and seals again. Nodes 6 to 10 are the new cell.

use freshledger_simulator::{CrashKind, DiskFault, Fault, LinkState, Property, World};
use freshledger_wire::ReplicaState;

use crate::moves::{
    MOVED_SHARD, NEW_NODES, SECOND, check_result, get_moved_state, hand_over_through,
    revoke_access, start_with_copy,
};
use crate::script::*;

const CURRENT_NODES: [u32; 3] = [6, 7, 8];
const LAGGING_NODES: [u32; 2] = [9, 10];

fn inject_faults(world: &mut World, nodes: &[u32], fault: fn(u32) -> Fault) -> ScriptResult {
    nodes.iter().try_for_each(|node| world.inject_fault(fault(*node)))
}

fn power_off(node: u32) -> Fault {
    Fault::Crash(node, CrashKind::PowerLoss)
}

/// Nodes 1 and 2 keep their runtime marks, so they require no reset themselves.
fn recover_source(world: &mut World) -> ScriptResult {
    world.lose_disks(&[3, 4, 5])?;
    inject_faults(world, &[1, 2], Fault::Start)?;
    [1, 2].into_iter().try_for_each(|node| world.vouch_for_node(node))?;
    world.wait_until_active(&NODES)?;
    world.run_for(SECOND)
}

/// Returns a world in which nodes 6 to 8 hold the first seal and a revocation, and the source a second seal.
fn seal_twice(lagging_fault: fn(u32) -> Fault) -> ScriptResult<World> {
    let mut world = start_with_copy()?;
    inject_faults(&mut world, &LAGGING_NODES, lagging_fault)?;
    inject_faults(&mut world, &[1, 2], |node| Fault::Crash(node, CrashKind::Kill))?;
    world.run_for(SECOND)?;
    hand_over_through(&mut world, 6)?;
    revoke_access(&mut world, &[6])?;
    world.allow_second_seals();
    recover_source(&mut world).map(|()| world)
}

fn finish_move(world: &mut World) -> ScriptResult {
    world.heal_faults()?;
    world.wait_until_activated(&NEW_NODES)?;
    check_result(world, DENIED, Property::Durability)?;
    world.complete_move()
}

#[test]
fn two_lagging_members_and_an_emptied_one_do_not_fork_their_cell() -> ScriptResult {
    let mut world = seal_twice(power_off)?;
    inject_faults(&mut world, &CURRENT_NODES, power_off)?;
    inject_faults(&mut world, &LAGGING_NODES, Fault::Start)?;
    restart_damaged(&mut world, 8, DiskFault::Wipe)?;
    world.run_for(3 * SECOND)?;
    finish_move(&mut world)
}

#[test]
fn members_that_were_paused_during_the_handover_copy_no_second_seal() -> ScriptResult {
    let mut world = seal_twice(Fault::Pause)?;
    inject_faults(&mut world, &CURRENT_NODES, power_off)?;
    // Their reports from nodes 3 to 5 predate the loss.
    world.partition_network(&[&[1, 2, 9, 10], &NODES])?;
    inject_faults(&mut world, &LAGGING_NODES, Fault::Resume)?;
    world.run_for(3 * SECOND)?;
    finish_move(&mut world)
}

#[test]
fn a_restarted_member_accepts_no_second_seal_before_it_has_applied_its_activation() -> ScriptResult
{
    let mut world = seal_twice(power_off)?;
    inject_faults(&mut world, &CURRENT_NODES, power_off)?;
    inject_faults(&mut world, &CURRENT_NODES, |node| Fault::DelayApplies(node, 2 * SECOND))?;
    inject_faults(&mut world, &NEW_NODES, Fault::Start)?;
    world.run_for(3 * SECOND)?;
    finish_move(&mut world)
}

#[test]
fn the_only_seal_is_copied_once_all_five_members_accept_it() -> ScriptResult {
    let mut world = start_with_copy()?;
    world.inject_fault(power_off(10))?;
    world.lose_disks(&[3, 4, 5])?;
    hand_over_through(&mut world, 1)?;
    [1, 2].into_iter().try_for_each(|node| world.vouch_for_node(node))?;
    world.run_for(5 * SECOND)?;
    assert_ne!(get_moved_state(&world, 6), ReplicaState::Active);
    restart_damaged(&mut world, 10, DiskFault::Wipe)?;
    world.wait_until_activated(&NEW_NODES)?;
    check_result(&mut world, ALLOWED, Property::Progress)
}

/// Nodes 7 to 9 miss the acceptance of node 10, so they get the seal only from their leader.
#[test]
fn a_follower_activates_after_a_loss_only_if_the_source_confirms_its_root() -> ScriptResult {
    for (corrupt_nodes, expected) in [(&[][..], 3), (&[7, 8, 9], 0)] {
        let mut world = start_with_copy()?;
        inject_faults(&mut world, corrupt_nodes, Fault::CorruptLogRoots)?;
        set_links(&mut world, &[10], &[7, 8, 9], LinkState::Cut)?;
        world.lose_disks(&[3, 4, 5])?;
        hand_over_through(&mut world, 1)?;
        [1, 2].into_iter().try_for_each(|node| world.vouch_for_node(node))?;
        world.run_for(5 * SECOND)?;
        let states = [7, 8, 9].map(|node| get_moved_state(&world, node));
        assert_eq!(states.iter().filter(|it| **it == ReplicaState::Active).count(), expected);
    }
    Ok(())
}

fn get_moved_size(world: &World, node: u32) -> u64 {
    let replicas = &world.get_status(node).expect("the node is running").replicas;
    replicas.iter().find(|it| it.shard == MOVED_SHARD).expect("the node has the shard").size
}

/// As on a saturated link, every report arrives more than three election timeouts after its ping.
#[test]
fn a_copy_advances_although_every_report_is_delayed() -> ScriptResult {
    let mut world = start_with_copy()?;
    set_links(&mut world, &NEW_NODES, &NODES, LinkState::Held)?;
    world.run_for(SECOND)?;
    set_links(&mut world, &NODES, &NEW_NODES, LinkState::Held)?;
    revoke_access(&mut world, &NODES)?;
    for _ in 0..6 {
        for (from, to) in [(&NEW_NODES, &NODES), (&NODES, &NEW_NODES)] {
            set_links(&mut world, from, to, LinkState::Open)?;
            set_links(&mut world, from, to, LinkState::Held)?;
            world.run_for(SECOND)?;
        }
    }
    let expected = get_moved_size(&world, 1);
    assert_eq!(NEW_NODES.map(|node| get_moved_size(&world, node)), [expected; 5]);
    Ok(())
}

/// Nodes 1 and 2 never restart, so they lack no reset, and report the shard with its second seal.
#[test]
fn the_reports_of_two_source_members_confirm_no_deferred_entry() -> ScriptResult {
    let mut world = start_with_copy()?;
    inject_faults(&mut world, &LAGGING_NODES, power_off)?;
    world.partition_network(&[&[1, 2], &[3, 4, 5, 6, 7, 8]])?;
    world.run_for(SECOND)?;
    hand_over_through(&mut world, 6)?;
    revoke_access(&mut world, &[6])?;
    world.allow_second_seals();
    world.lose_disks(&[3, 4, 5])?;
    let all_nodes = [NODES, NEW_NODES].concat();
    set_links(&mut world, &all_nodes, &all_nodes, LinkState::Open)?;
    [3, 4, 5].into_iter().try_for_each(|node| world.vouch_for_node(node))?;
    world.wait_until_active(&NODES)?;
    inject_faults(&mut world, &CURRENT_NODES, power_off)?;
    set_links(&mut world, &[3, 4, 5], &LAGGING_NODES, LinkState::Cut)?;
    inject_faults(&mut world, &LAGGING_NODES, Fault::Start)?;
    world.run_for(3 * SECOND)?;
    finish_move(&mut world)
}

/// Node 10 hears only node 5, so it defers the entries of the elections that nodes 3 to 5 then lose.
#[test]
fn deferred_entries_that_the_source_has_lost_do_not_follow_the_activation() -> ScriptResult {
    let mut world = start_with_copy()?;
    inject_faults(&mut world, &[6, 7, 8, 9], power_off)?;
    inject_faults(&mut world, &[1, 2], |node| Fault::Crash(node, CrashKind::Kill))?;
    set_links(&mut world, &[3, 4], &[10], LinkState::Cut)?;
    world.run_for(5 * SECOND)?;
    for _ in 0..20 {
        restart_nodes(&mut world, &[3, 4], CrashKind::Kill)?;
        world.run_for(3 * SECOND)?;
    }
    set_links(&mut world, &NODES, &[10], LinkState::Cut)?;
    world.allow_lost_elections();
    recover_source(&mut world)?;
    inject_faults(&mut world, &[6, 7, 8, 9], Fault::Start)?;
    world.run_for(5 * SECOND)?;
    hand_over_through(&mut world, 6)?;
    world.run_for(5 * SECOND)?;
    set_links(&mut world, &NODES, &[10], LinkState::Open)?;
    world.run_for(10 * SECOND)?;
    revoke_access(&mut world, &[6])?;
    world.run_for(5 * SECOND)?;
    assert_eq!(get_moved_size(&world, 10), get_moved_size(&world, 6));
    Ok(())
}
