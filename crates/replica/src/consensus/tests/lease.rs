//! When a replica may disclose data without a certificate.

use freshledger_protocol::ShardId;

use super::cluster::{Cluster, NODES, Route};
use crate::consensus::frame::PeerMessage;

const LEASE_MS: u64 = 1_000;

fn list_lease_holders(cluster: &Cluster) -> Vec<u32> {
    let has_lease = |node: &u32| {
        let now = cluster.get_time(*node).monotonic;
        let driver = cluster.host(*node).driver.as_ref();
        driver.is_some_and(|driver| now < driver.get_lease_expiry(ShardId(0)))
    };
    NODES.into_iter().filter(has_lease).collect()
}

fn wait_until_leased(mut cluster: Cluster) -> Cluster {
    cluster.wait_until(|cluster| list_lease_holders(cluster) == NODES);
    cluster
}

#[test]
fn three_members_keep_their_leases_when_idle_and_under_writes() {
    let mut cluster = wait_until_leased(Cluster::start());
    cluster.kill_nodes(&[4, 5]);
    for step in 0..4 * LEASE_MS {
        if step >= 2 * LEASE_MS {
            cluster.propose_command(1, "write");
        }
        cluster.run_for_ms(1);
        assert_eq!(list_lease_holders(&cluster), [1, 2, 3], "step {step}");
    }
}

#[test]
fn a_restarted_member_has_a_lease_within_200_ms_of_becoming_active() {
    for node in NODES {
        let mut cluster = wait_until_leased(Cluster::start());
        cluster.kill_nodes(&[node]);
        cluster.start_nodes(&[node]);
        cluster.wait_until_active(&NODES);
        cluster.run_for_ms(200);
        assert_eq!(list_lease_holders(&cluster), NODES, "node {node}");
    }
}

#[test]
fn a_minority_loses_its_leases_until_the_partition_heals() {
    let mut cluster = wait_until_leased(Cluster::start());
    cluster.partition_network(&[1, 2]);
    cluster.run_for_ms(LEASE_MS);
    assert_eq!(list_lease_holders(&cluster), [3, 4, 5]);
    cluster.heal_network();
    wait_until_leased(cluster);
}

#[test]
fn a_replica_that_hears_its_peers_but_lacks_a_write_loses_its_lease() {
    let disruptions: [fn(&mut Cluster); 2] = [
        |cluster| cluster.host_mut(5).is_apply_stalled = true,
        |cluster| cluster.set_filter(|_, to, it| to != 5 || !matches!(it, PeerMessage::Raft(..))),
    ];
    for disrupt in disruptions {
        let mut cluster = wait_until_leased(Cluster::start());
        disrupt(&mut cluster);
        cluster.propose_command(1, "revocation");
        cluster.wait_until(|cluster| (1..=4).all(|node| cluster.has_applied(node, "revocation")));
        cluster.run_for_ms(LEASE_MS);
        assert_eq!(list_lease_holders(&cluster), [1, 2, 3, 4]);
    }
}

#[test]
fn a_peer_that_has_lost_its_disk_does_not_count() {
    let mut cluster = wait_until_leased(Cluster::start());
    cluster.partition_network(&[1, 2]);
    cluster.commit_command(3, "revocation");
    cluster.partition_network(&[1, 2, 3]);
    cluster.restart_wiped(3);
    cluster.run_for_ms(2 * LEASE_MS);
    assert_eq!(list_lease_holders(&cluster), [0; 0]);
}

#[test]
fn a_late_pong_does_not_renew_a_lease() {
    let mut cluster = wait_until_leased(Cluster::start());
    cluster.set_router(|_, to, _| if to == 5 { Route::Delay } else { Route::Deliver });
    cluster.run_for_ms(LEASE_MS / 2);
    cluster.partition_network(&[5]);
    cluster.run_for_ms(LEASE_MS);
    cluster.release_delayed();
    cluster.run_for_ms(LEASE_MS / 10);
    assert_eq!(list_lease_holders(&cluster), [1, 2, 3, 4]);
}

/// Pauses node 5 with its clocks across a revocation. Afterwards it has heard only the pings of `peer`.
fn resume_with_stopped_clocks(peer: Option<u32>, is_heard_during_pause: bool) -> Cluster {
    let mut cluster = wait_until_leased(Cluster::start());
    cluster.run_for_ms(LEASE_MS);
    let set_peer = |cluster: &mut Cluster, peer: Option<u32>| {
        cluster.set_filter(move |from, to, message| {
            to != 5 || Some(from) == peer && matches!(message, PeerMessage::Ping { .. })
        });
    };
    set_peer(&mut cluster, peer.filter(|_| is_heard_during_pause));
    let paused_ms = cluster.now_ms;
    cluster.host_mut(5).is_paused = true;
    cluster.commit_command(1, "revocation");
    cluster.run_for_ms(LEASE_MS + 100);
    cluster.clock_lags_ms[4] = cluster.now_ms - paused_ms;
    cluster.host_mut(5).is_paused = false;
    set_peer(&mut cluster, peer);
    cluster.run_for_ms(if is_heard_during_pause { 5 } else { 60 });
    cluster
}

#[test]
fn a_lease_that_outlasted_stopped_clocks_ends_at_the_first_ping_of_any_peer() {
    for is_heard_during_pause in [true, false] {
        let mut cluster = resume_with_stopped_clocks(Some(2), is_heard_during_pause);
        assert_eq!(list_lease_holders(&cluster), [1, 2, 3, 4]);
        cluster.heal_network();
        assert!(wait_until_leased(cluster).has_applied(5, "revocation"));
    }
}

/// A known issue: the node's inputs are the same as without the pause.
#[test]
#[should_panic(expected = "node 5 holds a lease")]
fn a_lease_that_outlasted_stopped_clocks_ends_without_any_peer() {
    let cluster = resume_with_stopped_clocks(None, false);
    assert!(!list_lease_holders(&cluster).contains(&5), "node 5 holds a lease");
}
