//! An unpinned client leaves a failed coordinator, of which its spare connection tells it.

use std::time::Duration;

use freshledger_replica::certification::CertificationTuning;
use freshledger_simulator::workload::build_check;
use freshledger_simulator::{Config, Counter, CrashKind, Fault, World};

use crate::script::*;

/// Far below the silence after which a client gives up a connection by itself.
const FAILOVER_TIMEOUT: Duration = Duration::from_millis(250);
/// Enough for every pair of a coordinator and a spare to occur.
const CLIENT_COUNT: usize = 200;

fn assert_checks_succeed(world: &mut World, check_count: usize) -> ScriptResult {
    for _ in 0..check_count {
        let check = world.start_call(READER, &NODES, build_check(0, 0), FAILOVER_TIMEOUT);
        world.run_for(FAILOVER_TIMEOUT)?;
        assert_eq!(world.get_result(check), Some(&ALLOWED));
    }
    Ok(())
}

fn assert_all_clients_succeed(world: &mut World, timeout: Duration) -> ScriptResult {
    let start_check = |client| world.start_call(client, &NODES, build_check(0, 0), timeout);
    for check in Vec::from_iter((0..CLIENT_COUNT).map(start_check)) {
        assert_eq!(world.wait_for_result(check)?, ALLOWED);
    }
    Ok(())
}

/// Fails each node in turn, before and after the client has opened its spare connection.
fn assert_failover(fail_node: fn(&mut World, u32) -> ScriptResult) -> ScriptResult {
    for earlier_check_count in [1, 40] {
        let mut failover_count = 0;
        for node in NODES {
            let mut world = start_with_grant(Config::default())?;
            assert_checks_succeed(&mut world, earlier_check_count)?;
            fail_node(&mut world, node)?;
            assert_checks_succeed(&mut world, 10)?;
            failover_count += world.collect_statistics().get_count(Counter::Failover);
        }
        assert_eq!(failover_count, 1, "only the coordinator's failure moves the client");
    }
    Ok(())
}

#[test]
fn a_client_leaves_a_paused_coordinator() -> ScriptResult {
    assert_failover(|world, node| world.inject_fault(Fault::Pause(node)))
}

#[test]
fn a_client_leaves_a_killed_coordinator() -> ScriptResult {
    assert_failover(|world, node| world.inject_fault(Fault::Crash(node, CrashKind::Kill)))
}

#[test]
fn a_client_leaves_a_coordinator_without_power() -> ScriptResult {
    assert_failover(|world, node| world.inject_fault(Fault::Crash(node, CrashKind::PowerLoss)))
}

#[test]
fn a_client_leaves_a_coordinator_that_is_cut_from_its_peers() -> ScriptResult {
    assert_failover(|world, node| {
        let peers: Vec<_> = NODES.into_iter().filter(|peer| *peer != node).collect();
        world.partition_network(&[&peers])
    })
}

#[test]
fn clients_leave_two_isolated_nodes_that_have_reported_all_other_members_as_down() -> ScriptResult {
    // An isolated node refuses a request before its client gives up the connection.
    let request_timeout = Duration::from_millis(600);
    let certification = CertificationTuning { request_timeout, ..CertificationTuning::default() };
    let mut world = start_with_grant(Config {
        client_count: CLIENT_COUNT,
        certification,
        ..Config::default()
    })?;
    for node in [1, 3, 5] {
        world.inject_fault(Fault::Pause(node))?;
        world.run_for(Duration::from_millis(150))?;
        world.inject_fault(Fault::Resume(node))?;
    }
    world.partition_network(&[&[1, 3, 5]])?;
    assert_all_clients_succeed(&mut world, CALL_TIMEOUT)
}

#[test]
fn clients_leave_a_paused_coordinator_although_no_node_accepts_a_spare() -> ScriptResult {
    let config = Config { client_count: CLIENT_COUNT, spare_count_max: 0, ..Config::default() };
    let mut world = start_with_grant(config)?;
    assert_all_clients_succeed(&mut world, CALL_TIMEOUT)?;
    world.inject_fault(Fault::Pause(5))?;
    assert_all_clients_succeed(&mut world, FAILOVER_TIMEOUT)
}

#[test]
fn clients_do_not_return_to_a_silent_node_before_they_have_tried_the_others() -> ScriptResult {
    // With this jitter, the second of two racing connects often wins.
    let network_delay = Duration::from_millis(3);
    let mut world = start_with_grant(Config {
        client_count: CLIENT_COUNT,
        network_delay,
        ..Config::default()
    })?;
    world.partition_network(&[&[2, 3, 4]])?;
    assert_all_clients_succeed(&mut world, CALL_TIMEOUT)
}
