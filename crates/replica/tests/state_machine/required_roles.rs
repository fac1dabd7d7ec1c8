//! The condition on the role of a write's actor.

use freshledger_protocol::DocumentChange::*;
use freshledger_protocol::Outcome::*;
use freshledger_protocol::Rejection::*;
use freshledger_protocol::{Actor, Principal, Role, RoleCondition, Write};

use crate::hierarchy::assert_replayed;
use crate::shard::{TIMESTAMP_MS, TestShard, build_body, build_id, build_user};

fn build_trash(shard: &mut TestShard, valid_until_ms: u64) -> Write {
    let condition = RoleCondition {
        role: Role::Editor,
        grantee: Principal::Group(build_id("staff")),
        valid_until_ms,
    };
    let actor = Actor { principal: build_user("ann"), condition: Some(condition) };
    Write { actor: Some(Box::new(actor)), ..shard.build_write(build_body("d", [Trash])) }
}

#[test]
fn write_is_stale_after_a_write_to_the_grantee_or_the_actor_and_after_no_other() {
    let cases = [
        (Revoke(Principal::Group(build_id("staff"))), Rejected(StaleBase)),
        (Revoke(build_user("ann")), Rejected(StaleBase)),
        (Block(build_user("ann")), Rejected(StaleBase)),
        (Revoke(build_user("bob")), Changed),
        (Block(build_user("bob")), Changed),
    ];
    for (change, expected) in cases {
        let mut shard = TestShard::new(100);
        let write = build_trash(&mut shard, TIMESTAMP_MS + 400);
        shard.apply_body(build_body("d", [change.clone()]));
        assert_eq!(shard.apply_write(&write), Some(expected), "{change:?}");
        assert_replayed(&shard);
    }
}

#[test]
fn write_is_expired_at_its_time_and_long_before_it() {
    for (distance_ms, expected) in
        [(0, Rejected(Expired)), (1, Changed), (8_192, Changed), (8_193, Rejected(Expired))]
    {
        let mut shard = TestShard::new(100);
        let write = build_trash(&mut shard, TIMESTAMP_MS + distance_ms);
        assert_eq!(shard.apply_write(&write), Some(expected), "{distance_ms}");
    }
}
