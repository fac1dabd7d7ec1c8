//! Concurrent moves, expiring entries, suspensions and checks, on tenants that get no other calls.

use std::sync::Arc;
use std::time::{Duration, Instant};

use freshledger_protocol::{ObjectStatus, Role};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tokio::time::sleep;

use super::ClientPool;
use super::races::{FIRST_RACE_TENANT, draw_delay};
use crate::history::Call;
use crate::model::{
    ACCOUNT_COUNT, Change, DOCUMENT_COUNT, Expiry, FIRST_GROUP_SLOT, Kind, MEMBER_ROLE, ObjectId,
    WriteCall,
};

pub(super) const CALLER_COUNT: usize = 3;
const CALLS_PER_CALLER: usize = 20;
/// A caller starts no call after this time, so that an outage leaves a bounded number of them.
const CALLER_DURATION_MAX: Duration = Duration::from_secs(4);
/// All calls concern this account and group 0, so that most writes change an answer.
pub(super) const USER_SLOT: u8 = 0;
const LIFETIMES_SECONDS: [u64; 4] = [0, 1, 1, 3_600];

/// The calls on one range of tenants.
#[derive(Clone, Copy)]
pub(super) struct CallMix {
    pub(super) first_tenant: u32,
    /// Draws a call on a document, or on another object of its tenant.
    pub(super) draw_call: fn(ObjectId, &mut SmallRng) -> Call,
}

pub(super) const FOLDER_MIX: CallMix = CallMix { first_tenant: 2 * FIRST_RACE_TENANT, draw_call };

/// Makes the calls of one of the callers of the tenant with this `tenant_index`.
pub(super) async fn run_caller(
    pool: Arc<ClientPool>,
    mix: CallMix,
    tenant_index: u32,
    mut rng: SmallRng,
) {
    let (tenant, start, rng) = (mix.first_tenant + tenant_index, Instant::now(), &mut rng);
    let build_document = |index| ObjectId { tenant, kind: Kind::Document, index };
    for call_index in (0..CALLS_PER_CALLER).take_while(|_| start.elapsed() < CALLER_DURATION_MAX) {
        // An ancestor can be on any shard.
        let Some(shard_guards) = pool.shard_locks.try_admit_call(Call::FetchHeads) else { return };
        let document = build_document(rng.random_range(0..DOCUMENT_COUNT));
        if call_index > 0 && rng.random_ratio(1, 100) {
            let (client, _) = pool.prepare_restore(SmallRng::from_rng(rng), 0, rng.random());
            let checks = (0..DOCUMENT_COUNT).map(|index| (build_document(index), USER_SLOT));
            client.restore_working_set(&Vec::from_iter(checks)).await;
        } else {
            // All callers begin with a move at the same time, which sometimes forms a cycle.
            let mut call = if call_index == 0 {
                draw_move(document, rng)
            } else {
                (mix.draw_call)(document, rng)
            };
            if let Call::Write(write) = &mut call {
                write.actor = rng.random_bool(0.5).then(|| rng.random_range(0..ACCOUNT_COUNT));
                // A tag is a revocation, so it would hide a node that overlooks the other narrowings.
                let is_untagged = write.object.kind == Kind::Account || rng.random_bool(0.3);
                write.base_size = is_untagged.then(|| pool.get_backup_size(write.object));
            }
            pool.execute_on_any_client(call, rng).await;
        }
        drop(shard_guards);
        sleep(draw_delay(rng)).await;
    }
}

pub(super) fn draw_move(document: ObjectId, rng: &mut SmallRng) -> Call {
    let parent = (document.index + rng.random_range(1..DOCUMENT_COUNT)) % DOCUMENT_COUNT;
    Call::Write(WriteCall::new(document, Change::SetParent(Some(parent))))
}

pub(super) fn draw_entry_change(slot: u8, role: Role, rng: &mut SmallRng) -> Change {
    let lifetime =
        Duration::from_secs(LIFETIMES_SECONDS[rng.random_range(0..LIFETIMES_SECONDS.len())]);
    match rng.random_range(0..4) {
        0 => Change::Revoke(slot),
        1 => Change::Grant(slot, role),
        _ => Change::GrantUntil(slot, role, Expiry::from_lifetime(lifetime)),
    }
}

fn draw_call(document: ObjectId, rng: &mut SmallRng) -> Call {
    let (group, account) =
        (document.to_sibling(Kind::Group, 0), document.to_sibling(Kind::Account, USER_SLOT));
    let role = Role::ALL[rng.random_range(0..Role::ALL.len())];
    let (object, change) = match rng.random_range(0..100) {
        0..6 => return draw_move(document, rng),
        6..10 => (document, Change::SetParent(None)),
        10..22 => (document, draw_entry_change(USER_SLOT, role, rng)),
        22..30 => (document, draw_entry_change(FIRST_GROUP_SLOT, role, rng)),
        30..38 => (group, draw_entry_change(USER_SLOT, MEMBER_ROLE, rng)),
        38..40 => (document, Change::SetStatus(ObjectStatus::Trashed)),
        40..45 => (document, Change::SetStatus(ObjectStatus::Active)),
        45..47 => (account, Change::SetStatus(ObjectStatus::Suspended)),
        47..52 => (account, Change::SetStatus(ObjectStatus::Active)),
        52 => (
            if rng.random() { account } else { document },
            Change::SetStatus(ObjectStatus::Deleted),
        ),
        53..58 => return Call::List(if rng.random() { group } else { document }),
        _ => return Call::Check(document, USER_SLOT),
    };
    Call::Write(WriteCall::new(object, change))
}
