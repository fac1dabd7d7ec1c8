//! One race of TCP connects, which selects the node for a TLS handshake.
//!
//! At most one zone is down, so two zones suffice. In a herd, every further connect costs a node
//! three packets while its network is the limit.

use std::io;
use std::pin::Pin;
use std::time::Duration;

use freshledger_protocol::Member;
use freshledger_transport::find_pending_step;
use futures_util::StreamExt;
use futures_util::future::{MaybeDone, maybe_done};
use futures_util::stream::FuturesUnordered;
use tokio::time::{Instant, timeout_at};

use super::Network;

/// A faster connect may be in the client's own zone, so it says nothing about the others' round trip.
const LOCAL_CONNECT_TIME_MAX: Duration = Duration::from_micros(1_500);
/// The wait for a preferred candidate while only such a connect has completed.
const LOCAL_CONNECT_WAIT: Duration = Duration::from_millis(20);
/// A slower connect indicates congestion, which also delays the preferred candidate. A handshake
/// that overlapped the wait for it would often be wasted.
const OVERLAP_CONNECT_TIME_MAX: Duration = Duration::from_millis(20);

/// The inputs of a race among `members[order[..]]`. A rank is an index in `order`.
pub(super) struct Race<'a> {
    pub(super) members: &'a [Member],
    pub(super) order: &'a [usize],
    /// Zones that get a connect at once.
    pub(super) zone_count: usize,
    pub(super) timeout: Duration,
}

impl Race<'_> {
    fn get_member(&self, rank: usize) -> &Member {
        &self.members[self.order[rank]]
    }

    fn find_next_in_zone(&self, rank: usize) -> Option<usize> {
        let zone = &self.get_member(rank).zone;
        (rank + 1..self.order.len()).find(|&next| self.get_member(next).zone == *zone)
    }

    /// Lists the best rank of each zone, in ascending order.
    fn list_zone_ranks(&self) -> impl Iterator<Item = usize> {
        let is_first = |&rank: &usize| (0..rank).all(|it| self.find_next_in_zone(it) != Some(rank));
        (0..self.order.len()).filter(is_first)
    }

    /// Returns the index, handshake and connect time of the first member in `order` that connects
    /// about as fast as a node in another zone, or `None` if none connects within the timeout.
    pub(super) async fn run<'a, N: Network, R: Fn(&Member, io::Error)>(
        &self,
        network: &'a N,
        report_failure: &R,
    ) -> Option<(usize, impl Future<Output = io::Result<N::Stream>> + use<'a, N, R>, Duration)>
    {
        let connect =
            |rank| async move { (rank, network.connect_socket(self.get_member(rank)).await) };
        let mut zone_ranks = self.list_zone_ranks();
        let mut pending: Vec<usize> = zone_ranks.by_ref().take(self.zone_count).collect();
        let mut connects: FuturesUnordered<_> = pending.iter().copied().map(connect).collect();
        let started_at = Instant::now();
        let mut deadline = started_at + self.timeout;
        let mut best: Option<(usize, Pin<Box<MaybeDone<_>>>, Duration)> = None;
        let mut is_overlapped = false;
        while pending.iter().any(|rank| best.as_ref().is_none_or(|best| *rank < best.0)) {
            // A zone that is later than a remote one is probably down, so the handshake overlaps
            // the wait for it.
            let advance_handshake = async {
                if let Some((_, handshake, _)) = best.as_mut().filter(|_| is_overlapped) {
                    handshake.await;
                }
                std::future::pending().await
            };
            let next_connect = tokio::select! {
                biased;
                next_connect = timeout_at(deadline, connects.next()) => next_connect,
                never = advance_handshake => never,
            };
            let Ok(Some((rank, result))) = next_connect else { break };
            pending.retain(|other| *other != rank);
            let next_rank = match result {
                Ok(socket) => {
                    let connect_time = started_at.elapsed();
                    let is_remote = best.is_some() || connect_time > LOCAL_CONNECT_TIME_MAX;
                    let wait = if is_remote { connect_time / 4 } else { LOCAL_CONNECT_WAIT };
                    deadline = deadline.min(started_at + connect_time + wait);
                    is_overlapped = is_remote && connect_time <= OVERLAP_CONNECT_TIME_MAX;
                    if best.as_ref().is_none_or(|best| rank < best.0) {
                        let handshake = network.run_handshake(socket, self.get_member(rank).id);
                        best = Some((rank, Box::pin(maybe_done(handshake)), connect_time));
                    }
                    // A further zone measures the round trip that the preferred one should take.
                    if is_remote { None } else { zone_ranks.next() }
                }
                Err(error) => {
                    report_failure(self.get_member(rank), error);
                    self.find_next_in_zone(rank).or_else(|| zone_ranks.next())
                }
            };
            pending.extend(next_rank);
            connects.extend(next_rank.map(connect));
        }
        let Some((rank, mut handshake, connect_time)) = best else {
            for member in pending.into_iter().map(|rank| self.get_member(rank)) {
                report_failure(member, find_pending_step(&member.address).build_timeout_error());
            }
            return None;
        };
        let finish_handshake = async move {
            handshake.as_mut().await;
            handshake.as_mut().take_output().expect("the handshake has finished")
        };
        Some((self.order[rank], finish_handshake, connect_time))
    }
}
