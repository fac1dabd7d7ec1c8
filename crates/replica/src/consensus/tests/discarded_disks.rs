//! A member whose disk holds a history that the cell has discarded.

use super::cluster::{Cluster, NODES};
use super::host::Disk;

fn copy_disks(cluster: &Cluster) -> [Disk; 5] {
    NODES.map(|node| cluster.host(node).disk.clone())
}

fn install_disks(cluster: &mut Cluster, disks: [Disk; 5]) {
    cluster.cut_power(&NODES);
    cluster.run_for_ms(100);
    NODES.into_iter().zip(disks).for_each(|(node, disk)| cluster.restart_with_disk(node, disk));
    cluster.wait_until_active(&NODES);
}

/// A known issue: both histories have one term, so Raft takes the longer for an extension of the other.
#[test]
#[should_panic(expected = "node 2 has applied a discarded write")]
fn a_longer_discarded_log_does_not_extend_the_current_one() {
    let mut cluster = Cluster::start();
    let old_disks = copy_disks(&cluster);
    let [mut current_disks, [discarded_disk, ..]] =
        [&["revoke"][..], &["grant", "discarded"]].map(|commands| {
            install_disks(&mut cluster, old_disks.clone());
            commands.iter().for_each(|command| cluster.commit_command(1, command));
            cluster.run_for_ms(100);
            copy_disks(&cluster)
        });
    current_disks[0] = discarded_disk;
    install_disks(&mut cluster, current_disks);
    assert!(!cluster.has_applied(2, "discarded"), "node 2 has applied a discarded write");
}
