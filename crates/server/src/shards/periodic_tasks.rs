//! The threads that keep the disk space, the full members and the retention clock up to date.

use std::time::{Duration, Instant};

use freshledger_protocol::NodeId;

use super::cancelled::Cancelled;
use super::context::StorageContext;
use super::transfer::PeerClient;

const SPACE_CHECK_INTERVAL: Duration = Duration::from_millis(250);
const REPORT_INTERVAL: Duration = Duration::from_millis(500);
const CLOCK_TICK_INTERVAL: Duration = Duration::from_secs(1);
/// A crash loses at most this much uptime, which only delays removals.
const CLOCK_SAVE_INTERVAL: Duration = Duration::from_secs(60);

pub(super) fn run_space_check(context: &StorageContext) -> Result<(), Cancelled> {
    loop {
        context.disk_space.check_space(context.cache.get_statistics().dirty_bytes);
        context.sleep(SPACE_CHECK_INTERVAL)?;
    }
}

/// Reports to the peer at `peer_index`. Each has a thread, so that one which hangs delays no other.
pub(super) fn run_reports(context: &StorageContext, peer_index: usize) -> Result<(), Cancelled> {
    let (members, mut connection) = (&context.full_members, None::<PeerClient>);
    loop {
        context.sleep(REPORT_INTERVAL)?;
        let peer: Option<NodeId> = (context.disk_space.is_nearly_full())
            .then(|| context.peers.list_peers().get(peer_index).copied())
            .flatten();
        connection.take_if(|client| Some(client.peer) != peer || !client.has_open_shard());
        let mut is_impaired = false;
        if let Some((peer, shard)) = peer.zip(context.shards.iter().next()) {
            let must_stop_growth = members.has_impaired_peer();
            if must_stop_growth {
                members.stop_growth();
            }
            let client = connection.get_or_insert_with(|| PeerClient::new(context, &shard, peer));
            is_impaired = client.report_full_disk(must_stop_growth).unwrap_or(true);
        }
        members.record_report(peer_index, is_impaired);
    }
}

pub(super) fn run_retention_clock(context: &StorageContext) -> Result<(), Cancelled> {
    let (clock, start) = (&context.retention_clock, Instant::now());
    let (mut counted_seconds, mut save_at) = (0, start);
    loop {
        let elapsed_seconds = start.elapsed().as_secs() - counted_seconds;
        counted_seconds += elapsed_seconds;
        let unix_seconds =
            clock.advance_time(elapsed_seconds, context.settings.get_horizon_seconds());
        context.shards.iter().for_each(|shard| shard.log.set_seal_time_min(unix_seconds));
        if Instant::now() >= save_at {
            save_at = Instant::now() + CLOCK_SAVE_INTERVAL;
            if let Err(error) = clock.save_state() {
                tracing::warn!(%error, "cannot save the retention clock");
            }
        }
        context.sleep(CLOCK_TICK_INTERVAL)?;
    }
}
