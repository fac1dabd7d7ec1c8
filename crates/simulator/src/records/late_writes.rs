//! R7 for moves, changes of an expiry and resumptions: each arrives after its call has ended.

use freshledger_protocol::{GroupChange, UnixTime, WriteBody};

use super::objects::{DELAYED_CLIENT, Objects};
use crate::scenarios::{STEP_TIMEOUT, run_call, run_write};
use crate::workload::{build_group_write, build_move, build_user};
use crate::write_races::{hold_requests, release_pending_requests, release_requests};
use crate::{CANCELLATION_DELAY_MAX, Call, Violation, World};

/// The requests that can precede a move: for its parents, its base, and its departure records.
const PREPARATION_REQUEST_COUNT: usize = 5;

/// A late widening write, and the narrowing that it must not follow.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum LateWrite {
    /// A move into a folder, after a revocation.
    MoveAfterRevocation,
    /// A move into a folder, after a removal of the parent that changes nothing.
    MoveAfterMove,
    /// A move out of a folder, after a revocation.
    ExitAfterRevocation,
    /// A grant, after a move.
    GrantAfterMove,
    /// A grant, after another has got an expiry.
    GrantAfterNewExpiry,
    /// The removal of a grant's expiry, after that expiry was set again.
    PermanentGrantAfterExpiringGrant,
    /// A later expiry of a membership, after another member's removal.
    ExtensionAfterRemoval,
    /// A resumption, after another suspension.
    ResumptionAfterSuspension,
}

impl LateWrite {
    /// Every kind.
    pub const ALL: [Self; 8] = [
        Self::MoveAfterRevocation,
        Self::MoveAfterMove,
        Self::ExitAfterRevocation,
        Self::GrantAfterMove,
        Self::GrantAfterNewExpiry,
        Self::PermanentGrantAfterExpiringGrant,
        Self::ExtensionAfterRemoval,
        Self::ResumptionAfterSuspension,
    ];

    /// Returns the initial write, the late one and the narrowing.
    fn list_writes(self, objects: Objects) -> [WriteBody; 3] {
        let Objects { document, folder, expiry } = objects;
        let [entry, exit] = [Some(folder), None].map(|parent| build_move(document, parent));
        let [grant, expiring_grant] =
            [None, Some(expiry)].map(|it| objects.build_grant(document, it));
        let group_grant = objects.build_group_grant(document, None);
        match self {
            Self::MoveAfterRevocation => [grant, entry, objects.build_revocation(document)],
            Self::MoveAfterMove => [grant, entry, exit],
            Self::ExitAfterRevocation => [entry, exit, objects.build_revocation(document)],
            Self::GrantAfterMove => [grant, group_grant, entry],
            Self::GrantAfterNewExpiry => [grant, group_grant, expiring_grant],
            Self::PermanentGrantAfterExpiringGrant => {
                [expiring_grant.clone(), grant, expiring_grant]
            }
            Self::ExtensionAfterRemoval => [
                objects.build_membership(Some(expiry)),
                objects.build_membership(Some(UnixTime(expiry.0 + 60_000))),
                build_group_write(document, GroupChange::Remove(build_user(0))),
            ],
            Self::ResumptionAfterSuspension => {
                [objects.build_suspension(), objects.build_resumption(), objects.build_suspension()]
            }
        }
    }
}

/// Delays a widening write until its call has timed out or `is_canceled`, and a later narrowing has ended.
pub fn run_late_write(
    world: &mut World,
    kind: LateWrite,
    is_canceled: bool,
) -> Result<(), Violation> {
    let (objects, nodes) = (Objects::allocate(world), world.list_nodes());
    let [initial_write, late_write, narrowing] = kind.list_writes(objects);
    run_call(world, DELAYED_CLIENT, &nodes, Call::Write(vec![initial_write]))?;
    hold_requests(world)?;
    let timeout = STEP_TIMEOUT * if is_canceled { 10 } else { 1 };
    let call = world.start_call(DELAYED_CLIENT, &nodes, Call::Write(vec![late_write]), timeout);
    for _ in 0..PREPARATION_REQUEST_COUNT {
        if !world.run_until(STEP_TIMEOUT / 10, |world| world.count_attempts(call) > 0)? {
            release_pending_requests(world)?;
        }
    }
    world.run_for(STEP_TIMEOUT / 4)?;
    if is_canceled {
        world.cancel_call(call)?;
    }
    world.run_for(if is_canceled { CANCELLATION_DELAY_MAX } else { STEP_TIMEOUT })?;
    run_write(world, &narrowing)?;
    release_requests(world)?;
    objects.run_reads(world)
}
