//! The comparison of the members' delays: shares, causes and leaderships.

use std::time::Duration;

use freshledger_protocol::NodeId;
use freshledger_wire::SlowCause;

use super::cluster::{Cluster, NODES, Route};
use crate::consensus::ServiceDelays;

fn start_settled() -> Cluster {
    let mut cluster = Cluster::start();
    cluster.run_for_ms(4_000);
    cluster
}

fn build_waits(waits_ms: [u64; 5]) -> [ServiceDelays; 5] {
    waits_ms
        .map(|ms| ServiceDelays { thread_wait: Duration::from_millis(ms), ..Default::default() })
}

fn run_with_delays(cluster: &mut Cluster, delays: [ServiceDelays; 5], duration_ms: u64) {
    for _ in 0..duration_ms / 25 {
        for (node, delays) in NODES.into_iter().zip(delays) {
            cluster.driver_mut(node).handle_service_delays(delays);
        }
        cluster.run_for_ms(25);
    }
}

/// Returns the share of each node, as node 5 states it in a greeting.
fn list_shares(cluster: &Cluster) -> [u8; 5] {
    let shares = cluster.driver(5).build_greeting().shares.unwrap();
    NODES.map(|node| shares.get_percent(NodeId(node)))
}

fn list_causes(cluster: &Cluster) -> Vec<(u32, SlowCause)> {
    let members = cluster.driver(5).status().details.slow_members;
    members.iter().map(|member| (member.node.0, member.cause)).collect()
}

#[test]
fn outlier_loses_its_clients_and_its_shard_within_1_s_and_gets_them_back() {
    let (delay, healthy) = (Duration::from_millis(100), ServiceDelays::default());
    for (cause, delays) in [
        (SlowCause::Cpu, ServiceDelays { thread_wait: delay, ..healthy }),
        (SlowCause::DiskRead, ServiceDelays { disk_read_age: delay, ..healthy }),
        (SlowCause::PacketLoss, ServiceDelays { retransmission_delay: delay / 10, ..healthy }),
    ] {
        let mut cluster = start_settled();
        run_with_delays(&mut cluster, [delays, healthy, healthy, healthy, healthy], 1_000);
        assert_eq!((list_shares(&cluster), cluster.is_leader(1)), ([100, 0, 0, 0, 0], false));
        assert_eq!(list_causes(&cluster), [(1, cause)]);
        let first_peer = (1..5).map(NodeId).max_by_key(|peer| cluster.driver(5).rank_peer(*peer));
        assert_eq!(first_peer, Some(NodeId(1)));

        let mut previous_percent = 100;
        for _ in 0..100 {
            cluster.run_for_ms(100);
            let percent =
                cluster.driver(5).context.slow_members.list_shares().get_percent(NodeId(1));
            assert!((previous_percent.max(5) - 5..=previous_percent).contains(&percent));
            previous_percent = percent;
        }
        assert_eq!((list_causes(&cluster), cluster.is_leader(1)), (vec![], true));
    }
}

/// Delays the frames of node 1 to `receivers` by 280 ms, so that no gap reaches the election timeout.
fn delay_leader(cluster: &mut Cluster, receivers: &'static [u32]) {
    cluster.delay_ms = Some(280);
    cluster.set_router(|from, to, _| match from == 1 && receivers.contains(&to) {
        true => Route::Delay,
        false => Route::Deliver,
    });
}

fn run_with_proposals(cluster: &mut Cluster, duration_ms: u64) {
    for _ in 0..duration_ms / 5 {
        cluster.propose_command(1, "grant");
        cluster.run_for_ms(5);
    }
}

#[test]
fn followers_replace_a_delayed_leader_within_500_ms() {
    let mut cluster = start_settled();
    let term = cluster.get_term(1);
    run_with_proposals(&mut cluster, 100);
    delay_leader(&mut cluster, &[2, 3, 4, 5]);
    for duration_ms in [500, 3_000] {
        run_with_proposals(&mut cluster, duration_ms);
        assert_eq!((cluster.is_leader(2), cluster.get_term(2)), (true, term + 1));
    }
}

#[test]
fn followers_keep_a_leader_whose_delay_reaches_only_a_minority() {
    let mut cluster = start_settled();
    let term = cluster.get_term(1);
    delay_leader(&mut cluster, &[2, 3]);
    run_with_proposals(&mut cluster, 1_000);
    cluster.propose_command(1, "revocation");
    cluster.run_for_ms(2_000);
    assert!(NODES.into_iter().all(|node| cluster.has_applied(node, "revocation")));
    assert_eq!((cluster.is_leader(1), cluster.get_term(1)), (true, term));
}

#[test]
fn hung_sync_is_named_and_counts_as_a_failed_disk() {
    let mut cluster = start_settled();
    cluster.host_mut(1).is_sync_stalled = true;
    cluster.propose_command(1, "grant");
    cluster.run_for_ms(900);
    assert_eq!(
        (list_causes(&cluster), cluster.is_leader(1)),
        (vec![(1, SlowCause::DiskSync)], false)
    );
    cluster.run_for_ms(600);
    let hung_flags = NODES.map(|node| cluster.driver(node).status().details.is_disk_hung());
    assert_eq!(hung_flags, [true, false, false, false, false]);
}

#[test]
fn slow_sync_that_every_commit_needs_moves_clients_but_causes_no_election() {
    let mut cluster = start_settled();
    cluster.kill_nodes(&[2, 3]);
    cluster.run_for_ms(3_000);
    let term = cluster.get_term(1);
    cluster.host_mut(1).is_sync_stalled = true;
    cluster.propose_command(1, "grant");
    cluster.run_for_ms(2_000);
    assert_eq!((list_shares(&cluster), cluster.get_term(5)), ([100, 255, 255, 0, 0], term));
}

#[test]
fn nothing_moves_if_most_members_are_slow_or_differ_as_healthy_hosts_do() {
    for waits_ms in [[500; 5], [200, 200, 200, 0, 0], [15, 6, 7, 3, 6], [5, 0, 0, 0, 0]] {
        let mut cluster = start_settled();
        let term = cluster.get_term(1);
        run_with_delays(&mut cluster, build_waits(waits_ms), 5_000);
        assert_eq!((list_shares(&cluster), cluster.get_term(1)), ([0; 5], term), "{waits_ms:?}");
    }
}

#[test]
fn flapping_member_loses_its_shard_once_and_stays_avoided() {
    let mut cluster = start_settled();
    let term = cluster.get_term(1);
    for _ in 0..15 {
        run_with_delays(&mut cluster, build_waits([100, 0, 0, 0, 0]), 1_000);
        cluster.run_for_ms(1_000);
        assert_eq!((list_shares(&cluster)[0], cluster.get_term(2)), (100, term + 1));
    }
}

#[test]
fn clients_return_when_the_others_wait_longer_than_they_did() {
    let mut cluster = start_settled();
    run_with_delays(&mut cluster, build_waits([20, 0, 0, 0, 0]), 10_000);
    assert_eq!(list_shares(&cluster)[0], 100);
    run_with_delays(&mut cluster, build_waits([0, 60, 60, 60, 60]), 2_000);
    assert_eq!(list_shares(&cluster), [0; 5]);
}

#[test]
fn slow_member_keeps_its_clients_but_no_shard_while_the_others_queue_for_longer() {
    // A queue of 20 requests, of which one leaves in each heartbeat, is a wait of 1 s.
    let overloaded = ServiceDelays { queued_count: 20, dequeued_count: 1, ..Default::default() };
    for (delay_ms, queued_count, expected_percent) in [(100, 0, 0), (100, 20, 100), (3_000, 0, 100)]
    {
        let (mut cluster, mut delays) = (start_settled(), [overloaded; 5]);
        let disk_read_age = Duration::from_millis(delay_ms);
        delays[0] = ServiceDelays { disk_read_age, queued_count, ..overloaded };
        run_with_delays(&mut cluster, delays, 3_000);
        assert_eq!((list_shares(&cluster)[0], cluster.is_leader(1)), (expected_percent, false));

        delays[1..].fill(ServiceDelays::default());
        run_with_delays(&mut cluster, delays, 1_500);
        assert_eq!(list_shares(&cluster), [100, 0, 0, 0, 0]);
    }
}

#[test]
fn returning_clients_leave_again_within_350_ms_of_a_relapse() {
    let mut cluster = start_settled();
    let get_percent = |cluster: &Cluster| {
        cluster.driver(5).context.slow_members.list_shares().get_percent(NodeId(1))
    };
    run_with_delays(&mut cluster, build_waits([60, 0, 0, 0, 0]), 1_000);
    cluster.run_for_ms(3_500);
    assert!((30..70).contains(&get_percent(&cluster)), "{}", get_percent(&cluster));
    run_with_delays(&mut cluster, build_waits([60, 0, 0, 0, 0]), 350);
    assert_eq!(get_percent(&cluster), 100);
}

#[test]
fn member_stays_avoided_when_its_wait_falls_below_the_first_threshold() {
    let mut cluster = start_settled();
    run_with_delays(&mut cluster, build_waits([30, 2, 2, 2, 2]), 1_000);
    run_with_delays(&mut cluster, build_waits([8, 2, 2, 2, 2]), 20_000);
    assert_eq!((list_shares(&cluster), cluster.is_leader(1)), ([100, 0, 0, 0, 0], false));
}

#[test]
fn uneven_load_is_evened_out_gradually_and_only_if_that_shortens_the_wait() {
    for (waits_ms, expected) in
        [([4, 4, 2, 1, 1], [true, true, false, false, false]), ([1; 5], [false; 5])]
    {
        let (mut cluster, mut delays) = (start_settled(), build_waits(waits_ms));
        delays.iter_mut().zip([34, 32, 22, 12, 0]).for_each(|(it, count)| it.request_count = count);
        run_with_delays(&mut cluster, delays, 5_000);
        assert_eq!(list_shares(&cluster).map(|percent| percent > 0), expected);
        assert!(list_shares(&cluster).iter().all(|percent| *percent <= 30));
        assert_eq!((list_causes(&cluster), cluster.is_leader(1)), (vec![], true));
    }
}

#[test]
fn member_that_is_short_of_cpu_loses_clients_until_it_has_a_quarter_fewer_requests() {
    let (mut cluster, mut delays) = (start_settled(), build_waits([3, 0, 0, 0, 0]));
    delays.iter_mut().for_each(|delays| delays.request_count = 30);
    for (request_count, duration_ms) in [(30, 600), (15, 3_000)] {
        delays[0].request_count = request_count;
        run_with_delays(&mut cluster, delays, duration_ms);
        assert!(matches!(list_shares(&cluster), [10..=50, 0, 0, 0, 0]), "{request_count}");
    }
    assert_eq!((list_causes(&cluster), cluster.is_leader(1)), (vec![], true));
}
