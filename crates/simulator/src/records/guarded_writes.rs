//! Writes with a required role, which reach the log only after their actor has lost that role.

use freshledger_protocol::{DocumentChange, GroupChange, Role, WriteBody};

use super::objects::{DELAYED_CLIENT, Objects};
use crate::scenarios::{STEP_TIMEOUT, run_write};
use crate::workload::{
    build_document_write, build_group_write, build_move, build_revoke_all, build_user,
};
use crate::write_races::{hold_requests, release_pending_requests, release_requests};
use crate::{CANCELLATION_DELAY_MAX, Call, CallId, CallResult, Violation, World};

/// Bounds the requests that precede the write: for the index, the time and each step of the check.
const PREPARATION_REQUEST_COUNT: usize = 12;

/// How an actor loses its role on a document.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum RoleLoss {
    /// The revocation of its own grant.
    Revocation,
    /// The revocation of all the document's grants, one of which is its group's.
    RevokeAll,
    /// A block on the document.
    Block,
    /// A block on the folder.
    FolderBlock,
    /// The revocation of all the folder's grants.
    FolderRevokeAll,
    /// The revocation of its grant on the folder. This and the next kinds permit writes for 650 ms.
    FolderRevocation,
    /// Its removal from a group.
    Removal,
    /// The suspension of its account.
    Suspension,
}

impl RoleLoss {
    /// Every kind.
    pub const ALL: [Self; 8] = [
        Self::Revocation,
        Self::RevokeAll,
        Self::Block,
        Self::FolderBlock,
        Self::FolderRevokeAll,
        Self::FolderRevocation,
        Self::Removal,
        Self::Suspension,
    ];

    fn list_initial_writes(self, objects: Objects) -> Vec<WriteBody> {
        let Objects { document, folder, .. } = objects;
        match self {
            Self::Revocation | Self::Suspension => vec![objects.build_grant(document, None)],
            Self::RevokeAll | Self::Removal => {
                vec![objects.build_group_grant(document, None), objects.build_membership(None)]
            }
            _ => vec![objects.build_grant(folder, None), build_move(document, Some(folder))],
        }
    }

    fn build_call(self, objects: Objects) -> Call {
        let (Objects { document, folder, .. }, actor) = (objects, build_user(objects.document));
        Call::Write(vec![match self {
            Self::Revocation => objects.build_revocation(document),
            Self::RevokeAll => return build_revoke_all(document),
            Self::Block => build_document_write(document, DocumentChange::Block(actor)),
            Self::FolderBlock => build_document_write(folder, DocumentChange::Block(actor)),
            Self::FolderRevokeAll => return build_revoke_all(folder),
            Self::FolderRevocation => objects.build_revocation(folder),
            Self::Removal => build_group_write(document, GroupChange::Remove(actor)),
            Self::Suspension => objects.build_suspension(),
        }])
    }
}

/// Delays a checked write until its actor has lost the role by `loss`, and any bound has passed. Returns
/// the result of the write, unless a fault has prevented the race.
pub fn run_guarded_write(
    world: &mut World,
    loss: RoleLoss,
) -> Result<Option<CallResult>, Violation> {
    let (objects, started_at) = (Objects::allocate(world), world.environment.now);
    for body in loss.list_initial_writes(objects) {
        if !run_write(world, &body)? {
            return Ok(None);
        }
    }
    // R7 would reject a widening write after most of these narrowings, and so hide a defect.
    let body = build_document_write(objects.document, DocumentChange::Trash);
    let (key, call) = (body.compute_object_key(), start_delayed_write(world, objects, body)?);
    let loss_call =
        world.start_call(0, &world.list_nodes(), loss.build_call(objects), 5 * STEP_TIMEOUT);
    let mut has_ended = world.wait_for_result(loss_call)? != CallResult::Unknown;
    let lost_at = world.environment.now;
    if matches!(loss, RoleLoss::FolderRevocation | RoleLoss::Removal | RoleLoss::Suspension) {
        world.run_for(CANCELLATION_DELAY_MAX)?;
        // Any write that was appended in time precedes this one.
        let marker = build_document_write(objects.document, DocumentChange::Untrash);
        has_ended &= run_write(world, &marker)?;
    }
    if has_ended {
        world.environment.observer.record_role_end(key, started_at..lost_at);
    }
    release_requests(world)?;
    Ok(Some(world.wait_for_result(call)?).filter(|_| has_ended))
}

/// Starts the write of `body` by the user of `objects`, and holds it after its check.
fn start_delayed_write(
    world: &mut World,
    objects: Objects,
    body: WriteBody,
) -> Result<CallId, Violation> {
    hold_requests(world)?;
    let call = Call::GuardedWrite(build_user(objects.document), Role::Editor, vec![body]);
    let call = world.start_call(DELAYED_CLIENT, &world.list_nodes(), call, 10 * STEP_TIMEOUT);
    for _ in 0..PREPARATION_REQUEST_COUNT {
        if !world.run_until(STEP_TIMEOUT / 20, |world| world.count_attempts(call) > 0)? {
            release_pending_requests(world)?;
        }
    }
    Ok(call)
}
