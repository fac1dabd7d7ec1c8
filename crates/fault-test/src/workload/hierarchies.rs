//! Concurrent changes of subgroups, blocks and restrictions, and moves that race deletions.

use freshledger_protocol::{ObjectStatus, Role};
use rand::RngExt;
use rand::rngs::SmallRng;

use super::folders::{CallMix, USER_SLOT, draw_entry_change, draw_move};
use super::races::FIRST_RACE_TENANT;
use crate::history::Call;
use crate::model::{
    Change, DOCUMENT_COUNT, FIRST_GROUP_SLOT, Kind, MEMBER_ROLE, ObjectId, WriteCall,
};

pub(super) const HIERARCHY_MIX: CallMix =
    CallMix { first_tenant: 3 * FIRST_RACE_TENANT, draw_call };

/// Most access is through the path from the account to group 0, and from there to group 1.
fn draw_call(document: ObjectId, rng: &mut SmallRng) -> Call {
    let [inner, outer] = [0, 1].map(|index| document.to_sibling(Kind::Group, index));
    let role = Role::ALL[rng.random_range(0..Role::ALL.len())];
    let parent = (document.index + rng.random_range(1..DOCUMENT_COUNT)) % DOCUMENT_COUNT;
    let (object, change) = match rng.random_range(0..100) {
        0..6 => return draw_move(document, rng),
        6..10 => (document, Change::SetRestrictedParent(parent)),
        10..12 => (document, Change::SetParent(None)),
        12..15 => (document, draw_entry_change(USER_SLOT, role, rng)),
        15..27 => (document, draw_entry_change(FIRST_GROUP_SLOT + outer.index, role, rng)),
        27..36 => (inner, draw_entry_change(USER_SLOT, MEMBER_ROLE, rng)),
        36..45 => (outer, draw_entry_change(FIRST_GROUP_SLOT + inner.index, MEMBER_ROLE, rng)),
        // Beside the opposite edge, this one is refused or forms a cycle.
        45 => (inner, draw_entry_change(FIRST_GROUP_SLOT + outer.index, MEMBER_ROLE, rng)),
        46 => (outer, draw_entry_change(USER_SLOT, MEMBER_ROLE, rng)),
        47..50 => (document, Change::SetBlock(USER_SLOT, true)),
        50..56 => (document, Change::SetBlock(USER_SLOT, false)),
        56..58 => (document, Change::SetStatus(ObjectStatus::Deleted)),
        58..62 => return Call::List(if rng.random() { outer } else { document }),
        _ => return Call::Check(document, USER_SLOT),
    };
    Call::Write(WriteCall::new(object, change))
}
