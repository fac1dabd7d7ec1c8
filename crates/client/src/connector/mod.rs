//! Connects to one of several nodes. `journal/connection-racing.md` measures the alternatives.
//!
//! The caller orders the candidates at random, and the result is the first live one in that order,
//! not the nearest one. A herd from one zone therefore spreads evenly over the live nodes. TCP
//! connects race, one for each zone; only the expected winner gets a TLS handshake, which costs CPU.

use std::io;
use std::pin::Pin;
use std::time::Duration;

use freshledger_protocol::{Member, NodeId};
use freshledger_transport::{ClientTls, TlsStream, connect_client_socket};
use futures_util::StreamExt;
use futures_util::future::{MaybeDone, maybe_done};
use futures_util::stream::FuturesUnordered;
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep_until, timeout, timeout_at};

use crate::random::compute_backoff;

/// The first timeout of a race. A full listen backlog drops a SYN, which TCP resends only after 1 s.
const RACE_TIMEOUT_MIN: Duration = Duration::from_millis(150);
const RACE_TIMEOUT_MAX: Duration = Duration::from_secs(1);
/// The wait for a preferred candidate while only one connect has completed. That one may be in the
/// client's own zone, so it says nothing about the round trip to the others.
const SINGLE_CONNECT_WAIT: Duration = Duration::from_millis(20);
/// A paused process still completes TCP connects. After this delay, plus a multiple of the connect
/// time, a second handshake starts in another zone.
const SECOND_HANDSHAKE_DELAY: Duration = Duration::from_millis(5);
/// Two late handshakes indicate overload rather than a pause, so further ones wait much longer.
const FURTHER_HANDSHAKE_DELAY: Duration = Duration::from_millis(500);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
const RECONNECT_DELAY_MIN: Duration = Duration::from_millis(20);
const RECONNECT_DELAY_MAX: Duration = Duration::from_millis(300);

/// The two steps of a connection. Tests implement it on virtual time.
pub(crate) trait Network {
    type Socket;
    type Stream;
    async fn connect_socket(&self, member: &Member) -> io::Result<Self::Socket>;
    async fn run_handshake(&self, socket: Self::Socket, node: NodeId) -> io::Result<Self::Stream>;
}

impl Network for ClientTls {
    type Socket = TcpStream;
    type Stream = TlsStream;

    async fn connect_socket(&self, member: &Member) -> io::Result<TcpStream> {
        connect_client_socket(&member.address).await
    }

    async fn run_handshake(&self, socket: TcpStream, node: NodeId) -> io::Result<TlsStream> {
        self.connect(socket, Some(node)).await
    }
}

struct Candidate<'a> {
    member: &'a Member,
    is_in_handshake: bool,
    has_failed: bool,
}

/// Connects to the first live node of `members`. It retries until it succeeds or is dropped.
///
/// It calls `report_unreachable` after each unsuccessful pass over `members` but the first.
pub(crate) async fn connect_to_any<N: Network>(
    network: &N,
    members: &[Member],
    report_failure: impl Fn(&Member, io::Error),
    report_unreachable: impl Fn(),
) -> (NodeId, N::Stream) {
    let build_candidate = |member| Candidate { member, is_in_handshake: false, has_failed: false };
    let mut candidates: Vec<_> = members.iter().map(build_candidate).collect();
    let mut handshakes = FuturesUnordered::new();
    // A race waits for both: the delay of a further handshake, and the backoff between passes.
    let (mut race_at, mut pass_at) = (None, None);
    let mut pass_count = 0;
    loop {
        let mut order = order_candidates(&candidates);
        if order.is_empty() {
            if pass_count > 0 && candidates.iter().any(|candidate| candidate.has_failed) {
                report_unreachable();
            }
            candidates.iter_mut().for_each(|candidate| candidate.has_failed = false);
            order = order_candidates(&candidates);
            let delay = compute_backoff(RECONNECT_DELAY_MIN, pass_count, RECONNECT_DELAY_MAX);
            pass_at = Some(Instant::now() + delay);
            pass_count += 1;
        }
        let race = async {
            if let Some(race_at) = race_at.max(pass_at) {
                sleep_until(race_at).await;
            }
            let race_timeout = compute_backoff(RACE_TIMEOUT_MIN, pass_count, RACE_TIMEOUT_MAX);
            race_sockets(network, members, &order, race_timeout, &report_failure).await
        };
        tokio::select! {
            biased;
            Some((index, result)) = handshakes.next() => {
                let candidate: &mut Candidate = &mut candidates[index];
                match result {
                    Ok(stream) => return (candidate.member.id, stream),
                    Err(error) => report_failure(candidate.member, error),
                }
                (candidate.is_in_handshake, candidate.has_failed, race_at) = (false, true, None);
            }
            winner = race, if !order.is_empty() => {
                let Some((index, handshake, connect_time)) = winner else {
                    candidates.iter_mut().for_each(|candidate| candidate.has_failed = true);
                    continue;
                };
                let is_first = handshakes.is_empty();
                let delay = if is_first { SECOND_HANDSHAKE_DELAY } else { FURTHER_HANDSHAKE_DELAY };
                race_at = Some(Instant::now() + delay + 2 * connect_time);
                candidates[index].is_in_handshake = true;
                handshakes.push(async move {
                    let result = timeout(HANDSHAKE_TIMEOUT, handshake).await;
                    (index, result.unwrap_or_else(|elapsed| Err(elapsed.into())))
                });
            }
        }
    }
}

/// Returns the indexes of the untried candidates; zones with a late handshake come last.
fn order_candidates(candidates: &[Candidate]) -> Vec<usize> {
    let mut order: Vec<usize> = (0..candidates.len()).collect();
    order.retain(|&index| !candidates[index].is_in_handshake && !candidates[index].has_failed);
    order.sort_by_key(|&index| {
        let zone = &candidates[index].member.zone;
        candidates.iter().any(|other| other.is_in_handshake && other.member.zone == *zone)
    });
    order
}

/// Races one connect for each zone among `members[order[..]]`.
///
/// Returns the index, handshake and connect time of the first member in `order` that connects about
/// as fast as the second-nearest zone, or `None` if none connects within `race_timeout`.
async fn race_sockets<'a, N: Network, R: Fn(&Member, io::Error)>(
    network: &'a N,
    members: &[Member],
    order: &[usize],
    race_timeout: Duration,
    report_failure: &R,
) -> Option<(usize, impl Future<Output = io::Result<N::Stream>> + use<'a, N, R>, Duration)> {
    let get_member = |rank: usize| &members[order[rank]];
    let is_same_zone = |a, b| get_member(a).zone == get_member(b).zone;
    let connect = |rank| async move { (rank, network.connect_socket(get_member(rank)).await) };
    let mut pending: Vec<usize> = (0..order.len()).collect();
    pending.retain(|&rank| !(0..rank).any(|earlier| is_same_zone(earlier, rank)));
    let mut connects: FuturesUnordered<_> = pending.iter().copied().map(connect).collect();
    let started_at = Instant::now();
    let mut deadline = started_at + race_timeout;
    let mut best: Option<(usize, Pin<Box<MaybeDone<_>>>, Duration)> = None;
    let mut connect_count = 0;
    while pending.iter().any(|rank| best.as_ref().is_none_or(|best| *rank < best.0)) {
        // A third zone that has not connected by now is probably down, so the handshake overlaps
        // the wait for it.
        let advance_handshake = async {
            if let Some((_, handshake, _)) = best.as_mut().filter(|_| connect_count > 1) {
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
        match result {
            Ok(socket) => {
                let connect_time = started_at.elapsed();
                connect_count += 1;
                let wait = if connect_count > 1 { connect_time / 4 } else { SINGLE_CONNECT_WAIT };
                deadline = deadline.min(started_at + connect_time + wait);
                if best.as_ref().is_none_or(|best| rank < best.0) {
                    let handshake = maybe_done(network.run_handshake(socket, get_member(rank).id));
                    best = Some((rank, Box::pin(handshake), connect_time));
                }
            }
            Err(error) => {
                report_failure(get_member(rank), error);
                let next = (rank + 1..order.len()).find(|&next| is_same_zone(rank, next));
                pending.extend(next);
                connects.extend(next.map(connect));
            }
        }
    }
    let (rank, mut handshake, connect_time) = best?;
    let finish_handshake = async move {
        handshake.as_mut().await;
        handshake.as_mut().take_output().expect("the handshake has finished")
    };
    Some((order[rank], finish_handshake, connect_time))
}

#[cfg(test)]
mod tests;
