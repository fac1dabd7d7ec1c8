//! Connects to one of several nodes. `journal/connection-racing.md` measures the alternatives.
//!
//! The caller orders the candidates at random, and the result is the first live one in that order,
//! not the nearest one. A herd from one zone therefore spreads evenly over the live nodes. TCP
//! connects to two zones race; only the expected winner gets a TLS handshake, which costs CPU.

mod race;

use std::io;
use std::pin::pin;
use std::time::Duration;

use freshledger_protocol::{Member, NodeId};
use freshledger_transport::{ClientTls, ConnectStep, TlsStream, connect_client_socket};
use futures_util::StreamExt;
use futures_util::future::Either;
use futures_util::stream::FuturesUnordered;
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use self::race::Race;
use crate::random::compute_backoff;

/// The first timeout of a race. A full listen backlog drops a SYN, which TCP resends only after 1 s.
const RACE_TIMEOUT_MIN: Duration = Duration::from_millis(150);
const RACE_TIMEOUT_MAX: Duration = Duration::from_secs(1);
/// Zones in a race of the first pass. Later passes include all, in case the client reaches only one.
const FIRST_PASS_ZONE_COUNT: usize = 2;
/// A paused process still completes TCP connects. After this delay, plus a multiple of the connect
/// time, a second handshake starts in another zone.
const SECOND_HANDSHAKE_DELAY: Duration = Duration::from_millis(5);
/// The rest of a slower connect counts as time in a queue. A herd's queue is still growing, so the
/// handshake takes many times as long.
const IDLE_CONNECT_TIME_MAX: Duration = Duration::from_millis(3);
const QUEUE_GROWTH_FACTOR: u32 = 10;
/// Two late handshakes indicate overload rather than a pause, so further ones wait much longer.
const FURTHER_HANDSHAKE_DELAY: Duration = Duration::from_millis(500);
/// A slower handshake continues, and is reported so that a call that times out can name the step.
const HANDSHAKE_REPORT_DELAY: Duration = Duration::from_secs(1);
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
    // A race cancels its connects, so by itself it would never complete one that outlasts it.
    let start_slow_connect =
        |index| connect_with_retries(network, members, index, RACE_TIMEOUT_MAX);
    let mut slow_connects = FuturesUnordered::new();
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
            sleep_until_set(race_at.max(pass_at)).await;
            let timeout = compute_backoff(RACE_TIMEOUT_MIN, pass_count, RACE_TIMEOUT_MAX);
            let zone_count = if pass_count == 0 { FIRST_PASS_ZONE_COUNT } else { usize::MAX };
            let race = Race { members, order: &order, zone_count, timeout };
            race.run(network, &report_failure).await
        };
        let slow_connect = async {
            sleep_until_set(race_at).await;
            slow_connects.next().await
        };
        let (index, handshake, connect_time) = tokio::select! {
            biased;
            Some((index, result)) = handshakes.next() => {
                let candidate: &mut Candidate = &mut candidates[index];
                match result {
                    Ok(stream) => return (candidate.member.id, stream),
                    Err(error) => report_failure(candidate.member, error),
                }
                (candidate.is_in_handshake, candidate.has_failed, race_at) = (false, true, None);
                continue;
            }
            winner = race, if !order.is_empty() => {
                let Some((index, handshake, connect_time)) = winner else {
                    candidates.iter_mut().for_each(|candidate| candidate.has_failed = true);
                    if slow_connects.is_empty() {
                        slow_connects.extend(order.iter().copied().map(start_slow_connect));
                    }
                    continue;
                };
                slow_connects.clear();
                (index, Either::Left(handshake), connect_time)
            }
            Some((index, socket)) = slow_connect => {
                let handshake = network.run_handshake(socket, members[index].id);
                (index, Either::Right(handshake), RACE_TIMEOUT_MAX)
            }
        };
        race_at = Some(Instant::now() + compute_race_delay(handshakes.len(), connect_time));
        candidates[index].is_in_handshake = true;
        handshakes.push(finish_handshake(handshake, members, index, &report_failure));
    }
}

async fn sleep_until_set(deadline: Option<Instant>) {
    if let Some(deadline) = deadline {
        sleep_until(deadline).await;
    }
}

async fn finish_handshake<T>(
    handshake: impl Future<Output = T>,
    members: &[Member],
    index: usize,
    report_failure: impl Fn(&Member, io::Error),
) -> (usize, T) {
    let mut handshake = pin!(handshake);
    if let Ok(result) = timeout(HANDSHAKE_REPORT_DELAY, &mut handshake).await {
        return (index, result);
    }
    report_failure(&members[index], ConnectStep::Handshake.build_timeout_error());
    (index, handshake.await)
}

/// Connects to `members[index]`. Each attempt starts after `delay`, and runs until it fails.
pub(crate) async fn connect_with_retries<N: Network>(
    network: &N,
    members: &[Member],
    index: usize,
    delay: Duration,
) -> (usize, N::Socket) {
    loop {
        sleep(delay).await;
        if let Ok(socket) = network.connect_socket(&members[index]).await {
            return (index, socket);
        }
    }
}

/// Returns how long a new handshake, beside `earlier_count` late ones, delays the next race.
fn compute_race_delay(earlier_count: usize, connect_time: Duration) -> Duration {
    let delay = if earlier_count == 0 { SECOND_HANDSHAKE_DELAY } else { FURTHER_HANDSHAKE_DELAY };
    let queue_time = connect_time.saturating_sub(IDLE_CONNECT_TIME_MAX);
    delay + 2 * connect_time + (QUEUE_GROWTH_FACTOR * queue_time).min(FURTHER_HANDSHAKE_DELAY)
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

#[cfg(test)]
mod tests;
