//! Role changes by a link's hash, and revocations of all grants.

use freshledger_fault_test::checker::Property::{Linearizability, RevokeAll, RoleChange};
use freshledger_fault_test::history::{Call, Failure, Reply};
use freshledger_fault_test::model::{Change, LINK_SLOT, WriteCall};
use freshledger_protocol::{Outcome, Role};

use crate::script::{DOCUMENT, Script};
use crate::{GROUP_GRANT, UNKNOWN, build_write};

fn add_role_change(script: Script, reply: Reply) -> Script {
    script.add_operation(Call::Write(WriteCall::for_listed_link(DOCUMENT, Role::Editor)), reply)
}

fn build_granted_link() -> Script {
    Script::new().add_write(DOCUMENT, Change::Grant(LINK_SLOT, Role::Viewer))
}

fn build_revoked_link() -> Script {
    build_granted_link().add_write(DOCUMENT, Change::Revoke(LINK_SLOT))
}

#[test]
fn role_change_is_reported_if_it_creates_a_grant() {
    let script = add_role_change(build_granted_link(), UNKNOWN);
    script.append_leaf(1, 1, Outcome::Changed).assert_violations(&[]);
    let script = add_role_change(build_revoked_link(), UNKNOWN);
    script.append_leaf(2, 2, Outcome::Changed).assert_violations(&[RoleChange]);
}

#[test]
fn refused_role_change_is_reported_if_the_link_had_a_grant() {
    let refusal = Reply::Failed(Failure::LinkNotFound);
    add_role_change(build_revoked_link(), refusal.clone()).assert_violations(&[]);
    add_role_change(build_granted_link(), refusal).assert_violations(&[Linearizability]);
}

/// Builds a grant with an unknown outcome that is applied, and then a `RevokeAll` with `reply`.
fn build_revoke_all(reply: Reply) -> Script {
    let script = Script::new().add_operation(build_write(GROUP_GRANT), UNKNOWN);
    script.append_leaf(0, 0, Outcome::Changed).add_operation(Call::RevokeAll(DOCUMENT), reply)
}

#[test]
fn grant_of_an_ended_call_is_reported_if_it_survives_a_successful_revoke_all() {
    let script = build_revoke_all(Reply::RevokedAll);
    script.assert_violations(&[RevokeAll]);
    script.set_start(5).assert_violations(&[]);
    build_revoke_all(UNKNOWN).assert_violations(&[]);
}

#[test]
fn revocation_counts_only_if_it_began_before_revoke_all_returned() {
    let Change::Grant(slot, _) = GROUP_GRANT else { panic!("GROUP_GRANT is a grant") };
    let script = build_revoke_all(Reply::RevokedAll).add_write(DOCUMENT, Change::Revoke(slot));
    script.assert_violations(&[RevokeAll]);
    script.set_start(15).assert_violations(&[]);
}
