//! R4: an account is deleted during its check, and only then is given access.

use std::time::Duration;

use freshledger_protocol::{DocumentChange, GroupChange, Principal, Role, ShardMask, WriteBody};
use freshledger_simulator::workload::{
    build_document_write, build_group, build_group_write, build_user,
};
use freshledger_simulator::{Call, Config, Fault, World};

use crate::script::*;

/// Puts the account on a shard that holds neither the document nor the group.
const SHARD_COUNT: u8 = 7;

fn build_viewer_grant(holder: Principal) -> WriteBody {
    build_document_write(0, DocumentChange::Grant(holder, Role::Viewer))
}

/// Delays the check's read of the object of `widening_write` until the account is deleted and that
/// write is acknowledged.
fn assert_denied_after_race(
    initial_writes: &[WriteBody],
    widening_write: WriteBody,
) -> ScriptResult {
    let mut world = World::new(Config { shard_count: SHARD_COUNT, ..Config::default() }, 0)?;
    world.wait_until_active(&NODES)?;
    complete_change(&mut world, &[1], Call::Write(vec![build_viewer_grant(build_group(0))]))?;
    for write in initial_writes {
        complete_change(&mut world, &[1], Call::Write(vec![write.clone()]))?;
    }
    // The reader gets a head that includes `initial_writes`.
    let check = start_check(&mut world, &[5]);
    world.wait_for_result(check)?;
    let deletion = WriteBody::DeleteAccount(build_user(0));
    let held_shard = widening_write.compute_shard(SHARD_COUNT);
    assert_ne!(held_shard, deletion.compute_shard(SHARD_COUNT));
    world.inject_fault(Fault::HoldRequests(READER, held_shard.into()))?;
    let check = start_check(&mut world, &[5]);
    world.run_for(Duration::from_millis(20))?;
    complete_change(&mut world, &[1], Call::Write(vec![deletion]))?;
    complete_change(&mut world, &[1], Call::Write(vec![widening_write]))?;
    assert_eq!(world.get_result(check), None);
    world.inject_fault(Fault::HoldRequests(READER, ShardMask::EMPTY))?;
    assert_eq!(world.wait_for_result(check)?, DENIED);
    Ok(())
}

#[test]
pub(crate) fn a_check_does_not_combine_an_account_with_an_anyone_grant_after_its_deletion()
-> ScriptResult {
    assert_denied_after_race(&[], build_viewer_grant(Principal::Anyone))
}

#[test]
pub(crate) fn a_check_does_not_combine_an_account_with_a_membership_after_its_deletion()
-> ScriptResult {
    assert_denied_after_race(&[], build_group_write(0, GroupChange::Add(build_user(0))))
}

#[test]
pub(crate) fn a_check_does_not_combine_an_account_with_an_untrash_after_its_deletion()
-> ScriptResult {
    let initial_writes =
        [build_viewer_grant(Principal::Anyone), build_document_write(0, DocumentChange::Trash)];
    assert_denied_after_race(&initial_writes, build_document_write(0, DocumentChange::Untrash))
}
