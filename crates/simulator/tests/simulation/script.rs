//! Steps that the scripts share. All concern user 0's access to document 0. Node 1 is the first
//! leader. Client 0 writes; client 1 reads, and so learns nothing from the writer's heads.

use std::time::Duration;

use freshledger_protocol::{DocumentChange, Outcome, Role};
use freshledger_simulator::workload::{build_check, build_document_write, build_user};
use freshledger_simulator::{
    Call, CallId, CallResult, Config, CrashKind, DiskFault, Fault, LinkState, Violation, World,
};
use freshledger_verifier::Decision;

pub(crate) type ScriptResult<T = ()> = Result<T, Violation>;

pub(crate) const NODES: [u32; 5] = [1, 2, 3, 4, 5];
pub(crate) const WRITER: usize = 0;
pub(crate) const READER: usize = 1;
pub(crate) const ALLOWED: CallResult = CallResult::Decided(Decision::Allowed(Role::Editor));
pub(crate) const DENIED: CallResult = CallResult::Decided(Decision::Denied);
/// Several elections fit into it.
pub(crate) const CALL_TIMEOUT: Duration = Duration::from_secs(3);

pub(crate) fn build_write(change: DocumentChange) -> Call {
    Call::Write(vec![build_document_write(0, change)])
}

pub(crate) fn build_expiring_write(change: DocumentChange) -> Call {
    Call::ExpiringWrite(vec![build_document_write(0, change)])
}

pub(crate) fn build_grant() -> Call {
    build_write(DocumentChange::Grant(build_user(0), Role::Editor))
}

pub(crate) fn build_revocation() -> Call {
    build_write(DocumentChange::Revoke(build_user(0)))
}

pub(crate) fn build_unrelated_write() -> Call {
    build_write(DocumentChange::Revoke(build_user(1)))
}

/// Returns a world in which all five replicas are active and have applied the grant, and each
/// disk's backup is from that moment.
pub(crate) fn start_with_grant(config: Config) -> ScriptResult<World> {
    let mut world = World::new(config, 0)?;
    world.wait_until_active(&NODES)?;
    complete_change(&mut world, &[1], build_grant())?;
    world.wait_until_current(&NODES)?;
    world.run_for(Duration::from_millis(10))?;
    assert_eq!(get_leader(&world, 1), Some(1));
    NODES.iter().try_for_each(|node| world.inject_fault(Fault::BackUpDisk(*node)))?;
    Ok(world)
}

/// Returns a world in which only nodes 1, 2 and 3 hold the acknowledged revocation.
pub(crate) fn start_with_revocation_on_majority() -> ScriptResult<World> {
    let mut world = start_with_grant(Config::default())?;
    world.partition_network(&[&[1, 2, 3]])?;
    complete_change(&mut world, &[1], build_revocation())?;
    Ok(world)
}

pub(crate) fn get_leader(world: &World, node: u32) -> Option<u32> {
    Some(world.get_status(node)?.replicas[0].leader?.0)
}

pub(crate) fn get_size(world: &World, node: u32) -> u64 {
    world.get_status(node).expect("the node is running").replicas[0].size
}

pub(crate) fn complete_change(
    world: &mut World,
    coordinators: &[u32],
    write: Call,
) -> ScriptResult {
    let result = world.complete_call(WRITER, coordinators, write)?;
    assert_eq!(result, CallResult::Written(vec![Outcome::Changed]));
    Ok(())
}

/// Gives `client` a connection to one of `coordinators` and a recent head, so that its next write or
/// check reaches that node at once, even if the node is paused or has no quorum by then.
pub(crate) fn connect_client(
    world: &mut World,
    client: usize,
    coordinators: &[u32],
) -> ScriptResult {
    world.complete_call(client, coordinators, Call::GetHeads).map(drop)
}

pub(crate) fn start_check(world: &mut World, coordinators: &[u32]) -> CallId {
    world.start_call(READER, coordinators, build_check(0, 0), CALL_TIMEOUT)
}

/// Checks access from a client that was just restored, and so holds no head.
pub(crate) fn run_check(world: &mut World, coordinators: &[u32]) -> ScriptResult<CallResult> {
    world.inject_fault(Fault::RestoreClient(READER))?;
    let call = start_check(world, coordinators);
    world.wait_for_result(call)
}

pub(crate) fn set_links(
    world: &mut World,
    from: &[u32],
    to: &[u32],
    state: LinkState,
) -> ScriptResult {
    world.inject_fault(Fault::SetLinks(from.to_vec(), to.to_vec(), state))
}

/// Crashes all of `nodes` at one instant, and starts them again.
pub(crate) fn restart_nodes(world: &mut World, nodes: &[u32], kind: CrashKind) -> ScriptResult {
    nodes.iter().try_for_each(|node| world.inject_fault(Fault::Crash(*node, kind)))?;
    nodes.iter().try_for_each(|node| world.inject_fault(Fault::Start(*node)))
}

pub(crate) fn restart_damaged(world: &mut World, node: u32, fault: DiskFault) -> ScriptResult {
    world.inject_fault(Fault::DamageDisk(node, fault))?;
    world.inject_fault(Fault::Start(node))
}

pub(crate) fn assert_denied_after_healing(world: &mut World) -> ScriptResult {
    world.heal_faults()?;
    world.wait_until_active(&NODES)?;
    for node in NODES {
        assert_eq!(run_check(world, &[node])?, DENIED, "through node {node}");
    }
    Ok(())
}
