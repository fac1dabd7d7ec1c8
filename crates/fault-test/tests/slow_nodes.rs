//! The scenarios with a slow node. Each waits for a write that needs round trips below 125 ms, so they
//! have a test program of their own, which does not run beside the clusters of the other scenarios.

mod scenario_support;

use freshledger_fault_test::scenarios::Scenario;
use freshledger_protocol::limits::CELL_SIZE;
use scenario_support::check_scenario;

macro_rules! define_slow_node_tests {
    ($($name:ident: $scenario:ident,)*) => {$(
        #[test]
        fn $name() {
            // Each member leads one shard.
            let report = check_scenario(Scenario::$scenario, CELL_SIZE as u8);
            assert!(report.unversioned_allow_count > 0);
            assert!(report.send_time_count > 0);
        }
    )*};
}

define_slow_node_tests! {
    herds_restore_beside_a_node_on_one_busy_core: OneCore,
    herds_restore_beside_a_node_that_stops_half_of_the_time: PeriodicStop,
    herds_restore_beside_a_node_with_a_slow_disk: SlowDisk,
    herds_restore_beside_a_node_with_a_hung_disk: HungDisk,
    herds_restore_beside_a_node_with_300_ms_of_delay: NetworkDelay,
    herds_restore_beside_a_node_with_packet_loss: PacketLoss,
}
