//! Wall clocks that are stepped, within the bound of 250 ms and beyond it.

use anyhow::{Result, ensure};
use freshledger_protocol::NodeId;

use super::harness::{Harness, wait_until};
use super::late_writes::delay_reissued_grant;

/// A leader's clock is fast when it rejects a grant, or slow when the late reissue arrives.
pub(super) fn skew_leader_of_late_grant(harness: &mut Harness) -> Result<()> {
    for offsets_ms in [[200, 0], [0, -200], [3_000, 0], [0, -3_000]] {
        delay_reissued_grant(harness, offsets_ms)?;
        heal_clocks(harness)?;
    }
    Ok(())
}

/// One clock is off, first with all nodes up and then with three. Only a clock beyond the bound
/// is reported, and its node hands over its shards. Every node that is up keeps serving.
pub(super) fn skew_one_clock(harness: &mut Harness) -> Result<()> {
    for (sign, running_count) in [(1, 5), (-1, 3)] {
        let document = harness.allocate_document();
        let nodes = harness.list_members_from_leader(document)?;
        let (running_nodes, stopped_nodes) = nodes.split_at(running_count);
        harness.kill_nodes(stopped_nodes)?;
        for (offset_ms, expected) in [(200 * sign, &[][..]), (2_000 * sign, &nodes[..1])] {
            harness.set_clock_offset(&nodes[..1], offset_ms)?;
            wait_until(&format!("{expected:?} report skew and lead no shard"), || {
                let (skewed, leaders) = list_skewed_nodes_and_leaders(harness)?;
                ensure!(skewed.is_empty() || skewed == expected, "{skewed:?} report skew");
                let has_handed_over = expected.iter().all(|node| !leaders.contains(node));
                Ok((skewed == expected && has_handed_over).then_some(()))
            })?;
            harness.expect_service(running_nodes)?;
            let (skewed, _) = list_skewed_nodes_and_leaders(harness)?;
            ensure!(skewed.is_empty() || skewed == expected, "{skewed:?} report skew");
        }
        heal_clocks(harness)?;
    }
    Ok(())
}

fn heal_clocks(harness: &mut Harness) -> Result<()> {
    harness.heal_cluster()?;
    wait_until("no node reports skew", || {
        Ok(list_skewed_nodes_and_leaders(harness)?.0.is_empty().then_some(()))
    })
}

fn list_skewed_nodes_and_leaders(harness: &Harness) -> Result<(Vec<NodeId>, Vec<NodeId>)> {
    let status = harness.cluster.get_status()?;
    let skewed =
        status.nodes.iter().filter(|node| node.details.clock.is_some_and(|it| it.is_skewed));
    let leaders = status.shards.iter().filter_map(|shard| shard.leader);
    Ok((skewed.map(|node| node.id).collect(), leaders.collect()))
}
