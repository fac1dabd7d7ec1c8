//! Members whose log roots differ from their peers'.

use std::time::Duration;

use freshledger_simulator::{CallResult, Config, Fault, World};
use freshledger_wire::ReplicaState;

use crate::script::*;

fn list_active_nodes(world: &World) -> Vec<u32> {
    let get_state = |node| world.get_status(node).expect("the node is running").replicas[0].state;
    NODES.into_iter().filter(|node| get_state(*node) == ReplicaState::Active).collect()
}

#[test]
fn members_that_three_others_contradict_stop_leading_and_counting_as_active() -> ScriptResult {
    for (corrupt_nodes, expected) in [(&[1][..], &[2, 3, 4, 5][..]), (&[1, 2], &[3, 4, 5])] {
        let mut world = start_with_grant(Config::default())?;
        corrupt_nodes.iter().try_for_each(|it| world.inject_fault(Fault::CorruptLogRoots(*it)))?;
        complete_change(&mut world, &[5], build_revocation())?;
        assert_eq!(run_check(&mut world, &[1])?, CallResult::Unknown);
        world.run_for(Duration::from_secs(5))?;
        assert_eq!(list_active_nodes(&world), expected);
        assert!(get_leader(&world, 5).is_some_and(|leader| expected.contains(&leader)));
        assert_eq!(run_check(&mut world, &[5])?, DENIED);
    }
    Ok(())
}

/// No process has restarted and no request arrives, so only the change of members starts a comparison.
#[test]
fn a_replacement_ends_with_a_comparison_of_log_roots() -> ScriptResult {
    let mut world = start_with_grant(Config::default())?;
    world.run_for(Duration::from_secs(3))?;
    world.inject_fault(Fault::CorruptLogRoots(3))?;
    let successor = world.sign_replacement(1);
    world.inject_fault(Fault::Start(successor))?;
    world.install_manifest(2)?;
    world.run_for(Duration::from_secs(5))?;
    let get_state = |node| world.get_status(node).expect("the node is running").replicas[0].state;
    assert_eq!([2, 3].map(get_state), [ReplicaState::Active, ReplicaState::CatchingUp]);
    Ok(())
}
