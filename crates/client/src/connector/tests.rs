//! A herd in zone `a` connects over a simulated network, on virtual time.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;

use freshledger_protocol::PublicKey;
use tokio::time::sleep;

use super::*;

const ZONES: [&str; 5] = ["a", "a", "b", "b", "c"];
const CLIENT_COUNT: usize = 120;

#[derive(Clone, Copy, PartialEq)]
enum NodeState {
    Live,
    DropsPackets,
    RefusesConnections,
    FailsHandshakes,
    Paused,
    /// Drops every SYN during the first 100 ms.
    BacklogFull,
    /// Takes 300 ms for a handshake.
    Overloaded,
    /// Takes 3 s for a connect, and as long for a handshake.
    HighLatency,
}
use NodeState::*;

struct SimulatedNetwork {
    states: [NodeState; 5],
    zone_round_trip: Duration,
    started_at: Instant,
    connect_count: Cell<usize>,
    handshake_count: Cell<usize>,
}

impl SimulatedNetwork {
    fn new(states: [NodeState; 5], round_trip_ms: u64) -> Self {
        let zone_round_trip = Duration::from_millis(round_trip_ms);
        Self {
            states,
            zone_round_trip,
            started_at: Instant::now(),
            connect_count: Cell::new(0),
            handshake_count: Cell::new(0),
        }
    }
}

impl Network for SimulatedNetwork {
    /// The round trip time.
    type Socket = Duration;
    type Stream = ();

    async fn connect_socket(&self, member: &Member) -> io::Result<Duration> {
        self.connect_count.update(|count| count + 1);
        let state = self.states[member.id.0 as usize];
        let is_early = self.started_at.elapsed() < Duration::from_millis(100);
        if state == DropsPackets || (state == BacklogFull && is_early) {
            std::future::pending::<()>().await;
        }
        let round_trip = match state {
            HighLatency => Duration::from_secs(3),
            _ if member.zone == "a" => Duration::ZERO,
            _ => self.zone_round_trip,
        };
        sleep(round_trip).await;
        if state == RefusesConnections {
            return Err(io::ErrorKind::ConnectionRefused.into());
        }
        Ok(round_trip)
    }

    async fn run_handshake(&self, round_trip: Duration, node: NodeId) -> io::Result<()> {
        self.handshake_count.update(|count| count + 1);
        match self.states[node.0 as usize] {
            FailsHandshakes => return Err(io::ErrorKind::InvalidData.into()),
            Paused => std::future::pending().await,
            Overloaded => sleep(Duration::from_millis(300)).await,
            _ => sleep(round_trip).await,
        }
        Ok(())
    }
}

#[derive(Debug, Default)]
struct HerdResult {
    client_counts: [usize; 5],
    connect_count: usize,
    handshake_count: usize,
    virtual_ms_max: u128,
}

/// Returns the permutation of the five members with this `index`, which is below 120.
fn build_permutation(mut index: usize) -> Vec<Member> {
    let mut members = Vec::new();
    for (id, zone) in ZONES.into_iter().enumerate() {
        let member = Member {
            id: NodeId(id as u32),
            public_key: PublicKey([0; 32]),
            zone: zone.to_owned(),
            address: "127.0.0.1:1".to_owned(),
            peer_address: String::new(),
        };
        members.insert(index % (id + 1), member);
        index /= id + 1;
    }
    members
}

/// Connects one client for each order of the members.
async fn connect_herd(states: [NodeState; 5], round_trip_ms: u64) -> HerdResult {
    let mut result = HerdResult::default();
    for index in 0..CLIENT_COUNT {
        let network = SimulatedNetwork::new(states, round_trip_ms);
        let members = build_permutation(index);
        let connect = connect_to_any(&network, &members, |_, _| {}, || {});
        let (node, ()) = timeout(Duration::from_secs(60), connect)
            .await
            .expect("expected a connection within 60 s of virtual time");
        result.client_counts[node.0 as usize] += 1;
        result.connect_count += network.connect_count.get();
        result.handshake_count += network.handshake_count.get();
        result.virtual_ms_max = result.virtual_ms_max.max(network.started_at.elapsed().as_millis());
    }
    println!("round trip {round_trip_ms} ms: {result:?}");
    result
}

#[tokio::test(start_paused = true)]
async fn herd_spreads_evenly_although_the_nearest_node_answers_first() {
    for round_trip_ms in [2, 15] {
        let result = connect_herd([Live; 5], round_trip_ms).await;
        assert_eq!((result.client_counts, result.handshake_count), ([24; 5], CLIENT_COUNT));
    }
}

#[tokio::test(start_paused = true)]
async fn unreachable_zone_costs_no_handshake_and_does_not_delay_the_slowest_client() {
    for state in [DropsPackets, RefusesConnections] {
        for states in [[Live, Live, state, state, Live], [state, state, Live, Live, Live]] {
            let result = connect_herd(states, 2).await;
            assert_eq!(result.client_counts, states.map(|it| if it == Live { 40 } else { 0 }));
            assert_eq!(result.handshake_count, CLIENT_COUNT);
            assert!(result.virtual_ms_max <= 4);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn paused_zone_is_left_with_a_second_handshake() {
    let result = connect_herd([Live, Live, Paused, Paused, Live], 2).await;
    assert_eq!(result.client_counts, [40, 40, 0, 0, 40]);
    assert_eq!(result.handshake_count, CLIENT_COUNT * 7 / 5);
    assert!(result.virtual_ms_max <= 15);
}

#[tokio::test(start_paused = true)]
async fn overload_causes_at_most_two_handshakes_for_each_client() {
    assert_eq!(connect_herd([Overloaded; 5], 2).await.handshake_count, 2 * CLIENT_COUNT);
}

#[tokio::test(start_paused = true)]
async fn congestion_causes_two_connects_and_one_handshake_for_each_client() {
    let result =
        connect_herd([DropsPackets, DropsPackets, Overloaded, Overloaded, Overloaded], 40).await;
    assert_eq!(result.client_counts, [0, 0, 40, 40, 40]);
    assert_eq!((result.connect_count, result.handshake_count), (2 * CLIENT_COUNT, CLIENT_COUNT));
}

#[tokio::test(start_paused = true)]
async fn only_reachable_zone_is_found_wherever_it_is_in_the_order() {
    for (state, virtual_ms_max) in [(DropsPackets, 300), (RefusesConnections, 10)] {
        let result = connect_herd([state, state, state, state, Live], 2).await;
        assert_eq!(result.client_counts, [0, 0, 0, 0, CLIENT_COUNT]);
        assert!(result.virtual_ms_max <= virtual_ms_max);
    }
}

#[tokio::test(start_paused = true)]
async fn dropped_syn_is_repeated_before_tcp_would_resend_it() {
    let result = connect_herd([BacklogFull; 5], 2).await;
    assert_eq!(result.client_counts, [24; 5]);
    assert!(result.virtual_ms_max < 300);
}

#[tokio::test(start_paused = true)]
async fn failing_handshakes_back_off_and_are_reported() {
    let network = SimulatedNetwork::new([FailsHandshakes; 5], 2);
    let (members, is_reported) = (build_permutation(0), Cell::new(false));
    let connect = connect_to_any(&network, &members, |_, _| {}, || is_reported.set(true));
    assert!(timeout(Duration::from_secs(1), connect).await.is_err());
    assert!(is_reported.get() && network.handshake_count.get() <= 35);
}

#[tokio::test(start_paused = true)]
async fn connect_that_outlasts_every_race_completes_and_its_late_steps_are_reported() {
    let states = [DropsPackets, HighLatency, DropsPackets, HighLatency, HighLatency];
    let (network, members) = (SimulatedNetwork::new(states, 2), build_permutation(0));
    let reports = RefCell::new(BTreeSet::new());
    let report = |_: &Member, error: io::Error| _ = reports.borrow_mut().insert(error.to_string());
    let connect = connect_to_any(&network, &members, report, || {});
    timeout(Duration::from_secs(8), connect).await.unwrap();
    let expected = ["the TCP connect timed out", "the TLS handshake timed out"];
    assert_eq!(Vec::from_iter(reports.take()), expected);
}
