//! Calls that race a narrowing: role changes by a link's hash, cancellations, and revocations of
//! all grants. Each race has its own document, so the other calls meet the same conflicts as without it.

use std::sync::Arc;
use std::time::Duration;

use freshledger_protocol::Role;
use rand::RngExt;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use tokio::time::sleep;

use super::{ClientPool, FIRST_RESERVED_TENANT};
use crate::history::Call;
use crate::model::{ANYONE_SLOT, Change, Kind, LINK_SLOT, ObjectId, WriteCall};

/// Scenarios allocate their tenants below this one.
pub(super) const FIRST_RACE_TENANT: u32 = FIRST_RESERVED_TENANT * 1_000;

/// Returns between 0.1 and 400 ms, log-uniformly, since a request's latency depends on the faults.
pub(super) fn draw_delay(rng: &mut SmallRng) -> Duration {
    Duration::from_micros(100).mul_f64(2_f64.powf(rng.random_range(0.0..12.0)))
}

/// Runs the race with this `race_index`. One client widens access, and another narrows it.
pub(super) async fn run_race(pool: Arc<ClientPool>, race_index: u32, mut rng: SmallRng) {
    let document =
        ObjectId { tenant: FIRST_RACE_TENANT + race_index, kind: Kind::Document, index: 0 };
    let build_write = |change| Call::Write(WriteCall::new(document, change));
    let [Some((writer, _writer_guards)), Some((revoker, _revoker_guards))] =
        [(); 2].map(|()| pool.select_client(Call::RevokeAll(document), &mut rng))
    else {
        return;
    };
    let (writer, revoker) = (&writer.client, &revoker.client);
    writer.execute_call(build_write(Change::Grant(LINK_SLOT, Role::Commenter))).await;
    let role = *Role::ALL.choose(&mut rng).expect("roles exist");
    let [revocation_delay, grant_duration] = [(); 2].map(|()| draw_delay(&mut rng));
    let is_canceled = rng.random();
    let revoke_link = async {
        sleep(revocation_delay / 16).await;
        revoker.execute_call(build_write(Change::Revoke(LINK_SLOT))).await
    };
    let role_change = Call::Write(WriteCall::for_listed_link(document, role));
    tokio::join!(writer.execute_call(role_change), revoke_link);
    // This narrowing is after the writer's cached base, so the grant is often reissued.
    revoker.execute_call(build_write(Change::Grant(0, Role::Editor))).await;
    let grant = build_write(Change::Grant(ANYONE_SLOT, role));
    if is_canceled {
        writer.execute_until_canceled(grant, sleep(grant_duration)).await;
    } else {
        writer.with_timeout(grant_duration).execute_call(grant).await;
    }
    revoker.execute_call(Call::RevokeAll(document)).await;
}
