//! The release of a deferred revocation on a loaded leader.

use std::time::Duration;

use freshledger_protocol::{NodeId, ShardId};

use super::cluster::Cluster;
use crate::consensus::Tuning;
use crate::consensus::replica::contention::tests::{GRANT, REVOCATION, build_command};

#[test]
fn appends_of_another_shard_do_not_prolong_a_deferral() {
    let spacing = Duration::from_millis(20);
    let tuning = Tuning {
        unpaced_command_count: 1,
        batch_spacing_unit: spacing,
        batch_spacing_max: spacing,
        ..Tuning::default()
    };
    for phase_ms in (0..100).step_by(25) {
        let mut cluster = Cluster::start_with(10, tuning);
        cluster.run_for_ms(2_000);
        let is_led = |shard: &ShardId| cluster.driver(1).leader(*shard) == Some(NodeId(1));
        let shards = Vec::from_iter((0..10).map(ShardId).filter(is_led));
        let run_loaded_step = |cluster: &mut Cluster| {
            cluster.driver_mut(1).propose(shards[1], "load".into());
            cluster.run_for_ms(5);
        };
        (0..100 + phase_ms).step_by(5).for_each(|_| run_loaded_step(&mut cluster));
        let commands = [(1, REVOCATION), (2, GRANT), (3, GRANT), (4, REVOCATION)]
            .map(|(id, change)| build_command(id, change, 0, 0));
        commands.iter().for_each(|it| cluster.driver_mut(1).propose(shards[0], it.clone()));
        // The deferral and its tick, one spacing, and the commit.
        for elapsed_ms in (0..125 + 20 + 15).step_by(5) {
            run_loaded_step(&mut cluster);
            let applied_count = cluster.host(1).machines[shards[0].index()].commands.len();
            assert!(elapsed_ms >= 100 || applied_count < commands.len(), "nothing was deferred");
        }
        let applied_count = cluster.host(1).machines[shards[0].index()].commands.len();
        assert_eq!(applied_count, commands.len(), "phase_ms {phase_ms}");
    }
}
