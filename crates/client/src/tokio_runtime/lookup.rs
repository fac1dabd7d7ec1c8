//! The first lookup of a client's names, which may take longer than a call's timeout.

use std::time::Duration;

use freshledger_protocol::limits::QUORUM;
use freshledger_protocol::{Cell, Member, NodeId};
use freshledger_transport::{connect_client_socket, resolve_address};
use futures_util::StreamExt;
use futures_util::future::{join, join_all, ready};
use futures_util::stream::FuturesUnordered;

use crate::state::ClientState;

/// After this long, a member that accepts a TCP connect ends the wait for the seeds' lookups.
const SEED_WAIT: Duration = Duration::from_millis(50);

/// Looks up all names, and returns once the client has those that it needs or their lookups failed.
pub(crate) async fn resolve_names(state: &ClientState) {
    let manifest = state.get_manifest();
    let cells = manifest.cells.iter().map(|cell| resolve_cell(cell, state.fixed_coordinator));
    let resolve_seeds = async {
        let mut connects: FuturesUnordered<_> =
            manifest.cells[0].members.iter().map(wait_until_reachable).collect();
        tokio::select! {
            biased;
            _ = join_all(state.seeds.iter().map(|seed| resolve_address(seed))) => {}
            _ = connects.next() => {}
        }
    };
    join(join_all(cells), resolve_seeds).await;
}

async fn wait_until_reachable(member: &Member) {
    loop {
        tokio::time::sleep(SEED_WAIT).await;
        if connect_client_socket(&member.address).await.is_ok() {
            return;
        }
    }
}

/// Waits for a quorum of names, because one of those is live whenever the cell is available.
async fn resolve_cell(cell: &Cell, fixed_coordinator: Option<NodeId>) {
    let coordinator = fixed_coordinator.and_then(|node| cell.find_member(node));
    let members = coordinator.map_or(&cell.members[..], std::slice::from_ref);
    let lookups: FuturesUnordered<_> =
        members.iter().map(|member| resolve_address(&member.address)).collect();
    lookups.filter(|result| ready(result.is_ok())).take(QUORUM).count().await;
}
