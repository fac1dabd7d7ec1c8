//! A member whose disk holds a history that the cell has discarded.

use freshledger_wire::ReplicaState;

use super::cluster::{Cluster, NODES};
use super::host::Disk;

fn copy_disks(cluster: &Cluster) -> [Disk; 5] {
    NODES.map(|node| cluster.host(node).disk.clone())
}

fn install_disks(cluster: &mut Cluster, disks: [Disk; 5]) {
    cluster.cut_power(&NODES);
    cluster.run_for_ms(100);
    NODES.into_iter().zip(disks).for_each(|(node, disk)| cluster.restart_with_disk(node, disk));
    cluster.wait_until_active(&NODES[1..]);
}

/// Returns a cell whose other disks hold a revocation, where that of node 1 holds `entries`.
fn start_with_discarded_disk(entries: &[&[&str]]) -> Cluster {
    let mut cluster = Cluster::start();
    let old_disks = copy_disks(&cluster);
    let [mut current_disks, [discarded_disk, ..]] =
        [&[&["revoke"][..]][..], entries].map(|entries| {
            install_disks(&mut cluster, old_disks.clone());
            for commands in entries {
                commands.iter().for_each(|command| cluster.propose_command(1, command));
                cluster.run_for_ms(100);
                assert!(cluster.has_applied(1, commands[0]));
            }
            copy_disks(&cluster)
        });
    current_disks[0] = discarded_disk;
    install_disks(&mut cluster, current_disks);
    cluster
}

/// No request arrives, and no two heads have one size.
#[test]
fn a_discarded_disk_is_found_after_its_start_and_is_not_copied() {
    let mut cluster = start_with_discarded_disk(&[&["grant", "discarded"]]);
    cluster.run_for_ms(3_000);
    assert_eq!(cluster.get_state(1), ReplicaState::CatchingUp);
    assert!(!cluster.is_leader(1));
    for node in [3, 5] {
        cluster.restart_wiped(node);
        cluster.wait_until_active(&[node]);
        assert!(cluster.has_applied(node, "revoke") && !cluster.has_applied(node, "discarded"));
    }
}

/// A known issue: both histories have one term, so Raft takes the longer for an extension of the other.
#[test]
#[should_panic(expected = "node 2 has applied a discarded write")]
fn a_longer_discarded_log_does_not_extend_the_current_one() {
    let cluster = start_with_discarded_disk(&[&["grant"], &["discarded"]]);
    assert!(!cluster.has_applied(2, "discarded"), "node 2 has applied a discarded write");
}
