//! The comparison of clocks: timestamps, expiries and leadership under skew and delay.

use freshledger_protocol::limits::WRITE_LIFETIME_MS_MAX;
use freshledger_protocol::{
    Command, CredentialId, DocumentChange, Identifier, Principal, RequestId, Role, Write,
    WriteBody, encode,
};
use freshledger_wire::ClockStatus;

use super::cluster::{Cluster, NODES, Route, SHARD};
use crate::consensus::frame::PeerMessage;

const GRANT: DocumentChange = DocumentChange::Grant(Principal::Anyone, Role::Editor);
const REVOCATION: DocumentChange = DocumentChange::Revoke(Principal::Anyone);

fn start_with_offsets(offsets_ms: [i64; 5]) -> Cluster {
    let mut cluster = Cluster::start();
    cluster.run_for_ms(2_000);
    cluster.clock_offsets_ms = offsets_ms;
    cluster
}

fn get_clock(cluster: &Cluster, node: u32) -> ClockStatus {
    cluster.driver(node).context.get_clock_status()
}

fn list_skewed(cluster: &Cluster, nodes: &[u32]) -> Vec<u32> {
    nodes.iter().copied().filter(|&node| get_clock(cluster, node).is_skewed).collect()
}

/// Proposes `change` at node 1, with an expiry `lifetime_ms` after the true time. If it is ordered,
/// returns the error of its timestamp, and whether it is unexpired at that timestamp.
fn order_write(
    cluster: &mut Cluster,
    change: DocumentChange,
    lifetime_ms: i64,
) -> Option<(i64, bool)> {
    let now_ms = cluster.get_true_unix_ms();
    let request_id = RequestId([0; 16]).with_expiry(now_ms.saturating_add_signed(lifetime_ms));
    let body = WriteBody::Document {
        document: Identifier::parse("document", "plan").unwrap(),
        changes: vec![change],
    };
    let write = Write { request_id, base_size: 0, if_version: None, body, actor: None };
    let command = encode(&Command::Write(CredentialId(1), write));
    cluster.driver_mut(1).propose(SHARD, command.clone());
    cluster.run_for_ms(50);
    let machine = &cluster.host(1).machines[0];
    let error_ms = machine.timestamp_ms.cast_signed() - now_ms.cast_signed();
    let is_unexpired = request_id.is_unexpired_at(machine.timestamp_ms);
    machine.commands.contains(&command).then_some((error_ms, is_unexpired))
}

#[test]
fn a_skewed_leader_hands_over_and_gets_its_shard_back_once_its_clock_is_right() {
    for offset_ms in [-86_400_000, -300, 300, 86_400_000] {
        let mut cluster = start_with_offsets([offset_ms, 0, 0, 0, 0]);
        assert!(cluster.wait_until(|cluster| cluster.is_leader(2)) < 200);
        cluster.run_for_ms(5_000);
        assert!(cluster.is_leader(2));
        assert_eq!(list_skewed(&cluster, &NODES), [1]);
        assert!((get_clock(&cluster, 1).offset_ms - offset_ms).abs() <= 10);
        cluster.clock_offsets_ms = [0; 5];
        cluster.wait_until(|cluster| cluster.is_leader(1));
        assert!(get_clock(&cluster, 1).accepts_expiries);
    }
}

#[test]
fn a_leader_within_the_bound_keeps_its_shard_and_stamps_near_the_median() {
    for offset_ms in [-250, -100, 100, 250] {
        let mut cluster = start_with_offsets([offset_ms, 0, 0, 0, 0]);
        cluster.run_for_ms(3_000);
        assert!(cluster.is_leader(1));
        assert_eq!(list_skewed(&cluster, &NODES), [0; 0]);
        let (error_ms, is_unexpired) = order_write(&mut cluster, GRANT, 500).unwrap();
        assert!(is_unexpired && (error_ms - offset_ms.clamp(-125, 125)).abs() <= 10, "{error_ms}");
    }
}

/// No report has been exchanged since the step.
#[test]
fn a_step_of_the_leaders_clock_neither_revives_an_expiry_nor_advances_a_timestamp() {
    let mut cluster = start_with_offsets([-2_000, 0, 0, 0, 0]);
    assert!(!matches!(order_write(&mut cluster, GRANT, -130), Some((_, true))));
    let mut cluster = start_with_offsets([2_000, 0, 0, 0, 0]);
    let (error_ms, _) = order_write(&mut cluster, REVOCATION, 500).unwrap();
    assert!(error_ms.abs() <= 130, "{error_ms}");
}

#[test]
fn a_skewed_node_campaigns_last() {
    let mut cluster = start_with_offsets([0, 1_000, 0, 0, 0]);
    cluster.run_for_ms(200);
    cluster.kill_nodes(&[1]);
    cluster.wait_until(|cluster| cluster.is_leader(3));
    assert_eq!(cluster.driver(2).counters().election_count, 0);
}

#[test]
fn with_three_members_up_one_skewed_clock_stops_only_grants_that_rely_on_an_expiry() {
    for offset_ms in [-1_000, 1_000] {
        let mut cluster = start_with_offsets([0, 0, offset_ms, 0, 0]);
        cluster.kill_nodes(&[4, 5]);
        cluster.run_for_ms(2_000);
        assert_eq!(list_skewed(&cluster, &[1, 2, 3]), [3]);
        assert_eq!(order_write(&mut cluster, GRANT, 500), None);
        assert!(matches!(order_write(&mut cluster, GRANT, -5_000), Some((..=10, false))));
        assert!(matches!(order_write(&mut cluster, REVOCATION, 500), Some((..=10, true))));
    }
}

#[test]
fn delay_suspends_expiries_and_is_not_taken_for_skew() {
    for delays_requests in [false, true] {
        let mut cluster = start_with_offsets([0; 5]);
        cluster.set_router(move |_, _, message| match message {
            PeerMessage::ReportRequest(_) if delays_requests => Route::Delay,
            PeerMessage::Report(_) if !delays_requests => Route::Delay,
            _ => Route::Deliver,
        });
        for _ in 0..5 {
            cluster.run_for_ms(1_000);
            assert_eq!(order_write(&mut cluster, GRANT, 500), None);
            cluster.release_delayed();
            for _ in 0..4 {
                cluster.run_for_ms(5);
                assert_eq!(list_skewed(&cluster, &NODES), [0; 0]);
            }
        }
        assert!(cluster.is_leader(1));
        cluster.heal_network();
        cluster.run_for_ms(100);
        assert!(matches!(order_write(&mut cluster, GRANT, 500), Some((_, true))));
    }
}

#[test]
fn expiries_are_suspended_after_all_clocks_are_set_back_until_the_old_ones_have_passed() {
    let mut cluster = start_with_offsets([-2_000; 5]);
    for wait_ms in [100, WRITE_LIFETIME_MS_MAX] {
        cluster.run_for_ms(wait_ms);
        assert_eq!(order_write(&mut cluster, GRANT, -1_000), None);
    }
    assert_eq!(list_skewed(&cluster, &NODES), [0; 0]);
    cluster.run_for_ms(2_000);
    assert!(matches!(order_write(&mut cluster, GRANT, -1_000), Some((_, true))));
}

fn restart_with_offsets(cluster: &mut Cluster, offsets_ms: [i64; 5]) {
    cluster.kill_nodes(&NODES);
    cluster.run_for_ms(100);
    cluster.clock_offsets_ms = offsets_ms;
    cluster.start_nodes(&NODES);
    cluster.wait_until_active(&NODES);
    cluster.run_for_ms(3_000);
    assert!(cluster.is_leader(1));
}

#[test]
fn expiries_stay_suspended_if_the_nodes_restart_with_clocks_that_were_set_back() {
    let mut cluster = start_with_offsets([0; 5]);
    order_write(&mut cluster, REVOCATION, 0).unwrap();
    restart_with_offsets(&mut cluster, [-5_000; 5]);
    assert_eq!(order_write(&mut cluster, GRANT, -1_000), None);
    cluster.run_for_ms(2_000 + WRITE_LIFETIME_MS_MAX);
    assert!(matches!(order_write(&mut cluster, GRANT, -1_000), Some((_, true))));
}

#[test]
fn a_write_and_a_restart_end_the_suspension_after_a_forward_jump() {
    let mut cluster = start_with_offsets([86_400_000; 5]);
    cluster.run_for_ms(1_000);
    order_write(&mut cluster, REVOCATION, 0).unwrap();
    restart_with_offsets(&mut cluster, [0; 5]);
    assert!(!get_clock(&cluster, 1).accepts_expiries);
    order_write(&mut cluster, REVOCATION, 0).unwrap();
    restart_with_offsets(&mut cluster, [0; 5]);
    assert!(matches!(order_write(&mut cluster, GRANT, 1_000), Some((_, true))));
}

#[test]
fn two_fast_clocks_suspend_no_expiry_after_a_restart() {
    let mut cluster = start_with_offsets([86_400_000, 86_400_000, 0, 0, 0]);
    order_write(&mut cluster, REVOCATION, 0).unwrap();
    restart_with_offsets(&mut cluster, [0; 5]);
    assert!(matches!(order_write(&mut cluster, GRANT, 1_000), Some((_, true))));
}

#[test]
fn send_times_count_only_650_ms_after_an_election_or_an_entry_with_an_unchecked_timestamp() {
    let assert_ignored_for_650_ms = |cluster: &mut Cluster| {
        for (wait_ms, expected) in [(0, true), (400, true), (200, false)] {
            cluster.run_for_ms(wait_ms);
            order_write(cluster, REVOCATION, 0).unwrap();
            assert_eq!(cluster.host(1).machines[0].ignores_send_times, expected, "{wait_ms} ms");
        }
    };
    let mut cluster = start_with_offsets([0, 0, -1_000, 0, 0]);
    cluster.kill_nodes(&[4, 5]);
    cluster.run_for_ms(2_000);
    order_write(&mut cluster, REVOCATION, 0).unwrap();
    cluster.clock_offsets_ms = [0; 5];
    cluster.run_for_ms(60);
    assert_ignored_for_650_ms(&mut cluster);

    let mut cluster = start_with_offsets([1_000, 0, 0, 0, 0]);
    cluster.wait_until(|cluster| cluster.is_leader(2));
    cluster.run_for_ms(60);
    assert_ignored_for_650_ms(&mut cluster);
}
