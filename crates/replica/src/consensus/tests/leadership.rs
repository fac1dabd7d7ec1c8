//! Elections and the spread of leaders. All durations are virtual.

use freshledger_protocol::NodeId;

use super::cluster::{Cluster, NODES, Route};
use crate::consensus::Tuning;
use crate::consensus::frame::PeerMessage;

fn count_led_shards(cluster: &Cluster, nodes: &[u32]) -> Vec<usize> {
    nodes.iter().map(|&node| cluster.driver(node).count_led_shards()).collect()
}

fn wait_until_led_by(cluster: &mut Cluster, nodes: &[u32]) -> u64 {
    cluster.wait_until(|cluster| count_led_shards(cluster, nodes).iter().sum::<usize>() == 64)
}

#[test]
fn leaders_spread_over_the_survivors_of_a_zone_failure_and_return() {
    let mut cluster = Cluster::start_with(64, Tuning::default());
    assert_eq!(count_led_shards(&cluster, &NODES), [13, 13, 13, 13, 12]);
    cluster.partition_network(&[1, 2]);
    assert!(wait_until_led_by(&mut cluster, &[3, 4, 5]) <= 350);
    assert_eq!(count_led_shards(&cluster, &[3, 4, 5]), [24, 19, 21]);
    cluster.wait_until(|cluster| count_led_shards(cluster, &[1, 2]) == [0, 0]);
    cluster.heal_network();
    cluster.wait_until(|cluster| count_led_shards(cluster, &NODES) == [13, 13, 13, 13, 12]);
}

#[test]
fn the_last_successor_is_elected_in_time_if_only_its_log_is_complete() {
    let mut cluster = Cluster::start();
    cluster.partition_network(&[3, 4]);
    cluster.commit_command(1, "grant");
    cluster.partition_network(&[1, 2]);
    assert!(cluster.wait_until(|cluster| cluster.is_leader(5)) <= 450);
    cluster.wait_until(|cluster| cluster.has_applied(3, "grant"));
}

#[test]
fn closed_connections_shorten_the_failover_but_one_alone_deposes_nobody() {
    let mut cluster = Cluster::start_with(64, Tuning::default());
    let term = cluster.get_term(1);
    cluster.set_filter(|from, to, _| (from, to) != (1, 2));
    cluster.driver_mut(2).handle_peer_disconnected(NodeId(1));
    cluster.run_for_ms(2_000);
    assert_eq!(cluster.get_term(1), term);

    cluster.kill_nodes(&[1]);
    (2..=5).for_each(|node| cluster.driver_mut(node).handle_peer_disconnected(NodeId(1)));
    assert!(wait_until_led_by(&mut cluster, &[2, 3, 4, 5]) <= 150);
}

#[test]
fn idle_shard_returns_to_its_first_node_after_a_closed_connection() {
    let mut cluster = Cluster::start();
    cluster.partition_network(&[1]);
    cluster.wait_until(|cluster| cluster.is_leader(2));
    cluster.heal_network();
    cluster.commit_command(2, "grant");
    cluster.run_for_ms(300);
    assert!(cluster.is_leader(2) && cluster.has_applied(1, "grant"));
    cluster.driver_mut(2).handle_peer_disconnected(NodeId(1));
    cluster.wait_until(|cluster| cluster.is_leader(1));
}

#[test]
fn nodes_that_were_stalled_themselves_start_no_election() {
    let mut cluster = Cluster::start();
    let term = cluster.get_term(1);
    NODES.iter().for_each(|&node| cluster.host_mut(node).is_paused = true);
    cluster.run_for_ms(5_000);
    (2..=5).for_each(|node| cluster.host_mut(node).is_paused = false);
    cluster.run_for_ms(150);
    cluster.host_mut(1).is_paused = false;
    cluster.run_for_ms(2_000);
    assert_eq!(cluster.get_term(1), term);
}

#[test]
fn an_election_completes_when_a_sync_takes_longer_than_the_election_timeout() {
    let mut cluster = Cluster::start();
    cluster.kill_nodes(&[1, 2]);
    for _ in 0..10 {
        for (is_stalled, duration_ms) in [(true, 1_000), (false, 5)] {
            (3..=5).for_each(|node| cluster.host_mut(node).is_sync_stalled = is_stalled);
            cluster.run_for_ms(duration_ms);
        }
        cluster.propose_command(4, "grant");
    }
    assert!(cluster.has_applied(4, "grant"));
}

#[test]
fn a_stopping_node_hands_over_every_shard_and_takes_none_back() {
    let mut cluster = Cluster::start_with(64, Tuning::default());
    cluster.run_for_ms(100);
    cluster.driver_mut(1).begin_shutdown();
    assert!(wait_until_led_by(&mut cluster, &[2, 3, 4, 5]) <= 100);
    cluster.run_for_ms(3_000);
    assert_eq!(cluster.driver(1).count_led_shards(), 0);
}

#[test]
fn a_failover_takes_one_election_if_the_first_live_successor_lacks_an_entry() {
    let mut cluster = Cluster::start();
    let term = cluster.get_term(4);
    cluster.partition_network(&[3]);
    cluster.commit_command(1, "grant");
    cluster.kill_nodes(&[1, 2]);
    cluster.heal_network();
    cluster.run_for_ms(5_000);
    assert!(cluster.is_leader(4) && cluster.has_applied(3, "grant"));
    assert_eq!(cluster.get_term(4), term + 1);
}

/// Under load a core thread loses ticks, so two successors can campaign at the same time.
#[test]
fn a_failover_takes_one_election_however_long_the_first_live_successor_is_stalled() {
    for killed_nodes in [&NODES[..1], &NODES[..2]] {
        let survivors = &NODES[killed_nodes.len()..];
        for stall_ms in (0..200).step_by(5) {
            let mut cluster = Cluster::start();
            cluster.run_for_ms(2_000);
            let term = cluster.get_term(5);
            cluster.kill_nodes(killed_nodes);
            cluster.run_for_ms(50);
            cluster.host_mut(survivors[0]).is_paused = true;
            cluster.run_for_ms(stall_ms);
            cluster.host_mut(survivors[0]).is_paused = false;
            cluster.run_for_ms(3_000);
            assert_eq!(count_led_shards(&cluster, survivors).iter().sum::<usize>(), 1);
            assert_eq!(cluster.get_term(5), term + 1, "{killed_nodes:?}, stall_ms {stall_ms}");
        }
    }
}

#[test]
fn a_follower_that_granted_a_pre_vote_does_not_split_the_vote() {
    let mut cluster = Cluster::start();
    cluster.run_for_ms(2_000);
    let term = cluster.get_term(5);
    cluster.kill_nodes(&[1, 2]);
    cluster.set_router(|_, to, message| match (to, message) {
        (5, PeerMessage::Raft(..)) => Route::Delay,
        _ => Route::Deliver,
    });
    cluster.run_for_ms(380);
    cluster.heal_network();
    cluster.release_delayed();
    cluster.wait_until(|cluster| cluster.is_leader(3));
    assert_eq!(cluster.get_term(3), term + 1);
}

#[test]
fn a_successor_without_a_majority_defers_the_next_successor_only_once() {
    let mut cluster = Cluster::start();
    cluster.partition_network(&[4, 5]);
    cluster.commit_command(1, "grant");
    cluster.kill_nodes(&[1]);
    cluster.set_filter(|from, to, _| !matches!((from, to), (2, 4 | 5) | (4 | 5, 2)));
    assert!(cluster.wait_until(|cluster| cluster.is_leader(3)) <= 750);
}

#[test]
fn no_transfer_goes_to_a_node_that_cannot_reach_a_majority() {
    let mut cluster = Cluster::start();
    cluster.kill_nodes(&[4, 5]);
    cluster.set_filter(|from, to, _| ![(1, 2), (2, 1)].contains(&(from, to)));
    cluster.wait_until(|cluster| cluster.is_leader(3));
    let term = cluster.get_term(3);
    cluster.run_for_ms(10_000);
    assert_eq!((cluster.driver(3).counters().transfer_count, cluster.get_term(3)), (0, term));
    cluster.heal_network();
    cluster.wait_until(|cluster| cluster.is_leader(1));
}

/// In a congested network, TCP's retransmissions stall a connection for seconds.
#[test]
fn leader_outlasts_a_stalled_majority_only_after_late_answers() {
    for (delay_ms, expected_to_lead) in [(0, false), (100, true)] {
        let mut cluster = Cluster::start();
        cluster.kill_nodes(&[4, 5]);
        cluster.delay_ms = Some(delay_ms);
        cluster.set_router(|_, _, _| Route::Delay);
        cluster.run_for_ms(4_000);
        assert!(cluster.is_leader(1));
        cluster.host_mut(2).is_paused = true;
        cluster.run_for_ms(2_500);
        assert_eq!(cluster.is_leader(1), expected_to_lead, "with a delay of {delay_ms} ms");
        cluster.wait_until(|cluster| !cluster.is_leader(1));
    }
}
