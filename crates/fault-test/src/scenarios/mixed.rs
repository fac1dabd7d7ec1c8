//! A random sequence of overlapping faults that stays inside the fault model.

use std::collections::BTreeSet;
use std::thread::sleep;
use std::time::Duration;

use anyhow::Result;
use freshledger_protocol::NodeId;
use freshledger_protocol::limits::CELL_SIZE;
use rand::RngExt;

use super::harness::Harness;
use crate::injection::{Damage, DiskMode, Link};

const STEP_COUNT: usize = 20;
const BAD_DISKS_MAX: usize = 2;

pub(super) fn mix_faults(harness: &mut Harness) -> Result<()> {
    // A disk counts as bad until the scenario ends, which is stricter than the fault model.
    let mut bad_disks = BTreeSet::new();
    for _ in 0..STEP_COUNT {
        inject_random_fault(harness, &mut bad_disks)?;
        // Short delays make the next fault interrupt the recovery from this one.
        sleep(Duration::from_millis(1 << harness.rng.random_range(3..10)));
    }
    Ok(())
}

fn inject_random_fault(harness: &mut Harness, bad_disks: &mut BTreeSet<NodeId>) -> Result<()> {
    let nodes = harness.shuffle_members();
    let target_count_max = if harness.rng.random_bool(0.2) { CELL_SIZE } else { 2 };
    let (targets, others) = nodes.split_at(harness.rng.random_range(1..=target_count_max));
    let delay_ms = harness.rng.random_range(1..=u8::MAX);
    match harness.rng.random_range(0..17) {
        0 => harness.kill_nodes(targets),
        1 => harness.kill_nodes(targets).and_then(|()| harness.start_nodes(targets)),
        2 => harness.cut_power(targets).and_then(|()| harness.start_nodes(targets)),
        3 => harness.pause_nodes(targets),
        4 | 5 => {
            let is_allowed =
                |it: &&NodeId| bad_disks.len() < BAD_DISKS_MAX || bad_disks.contains(it);
            let node = *nodes.iter().find(is_allowed).expect("a bad disk belongs to a member");
            bad_disks.insert(node);
            let damage = Damage::ALL[harness.rng.random_range(0..Damage::ALL.len())];
            harness.damage_disks(&[node], damage)?;
            harness.start_nodes(&[node])
        }
        6 => harness.save_backups(&targets[..1]),
        7 => harness.set_disk_mode(targets, DiskMode::SlowSync(delay_ms)),
        8 => set_links(harness, targets, others, Link::Blocked),
        9 => set_links(harness, others, targets, Link::Blocked),
        10 => {
            // The last node reaches both sides.
            let others = &others[..others.len().saturating_sub(1)];
            set_links(harness, targets, others, Link::Blocked)?;
            set_links(harness, others, targets, Link::Blocked)
        }
        11 => {
            let link = Link::Delayed(Duration::from_millis(4 * u64::from(delay_ms)));
            set_links(harness, targets, &nodes, link)
        }
        12 => {
            harness.network.reset_connections();
            harness.log_action("reset connections")
        }
        13 => {
            harness.resume_nodes(&targets[..1])?;
            harness.log_action(&format!("stop {:?} gracefully", targets[0]))?;
            harness.cluster.stop_node(targets[0])?;
            harness.kill_nodes(&targets[..1])
        }
        _ => harness.end_faults(),
    }
}

fn set_links(
    harness: &Harness,
    senders: &[NodeId],
    receivers: &[NodeId],
    link: Link,
) -> Result<()> {
    harness.network.set_links(senders, receivers, link);
    harness.log_action(&format!("{link:?} from {senders:?} to {receivers:?}"))
}
