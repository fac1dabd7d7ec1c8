//! The units of a relative expiry.

use crate::support::TestCluster;

#[test]
fn unit_that_may_mean_minutes_or_months_is_refused() {
    let cluster = TestCluster::start_one_shard();
    for duration in ["30M", "1h30M", "30M1s"] {
        let output = cluster.run_command(&format!("grant plan user:a viewer --expires {duration}"));
        assert!(output.expect_code(2).stderr.contains("min or months"));
    }
    assert_eq!(cluster.check_access("plan user:a"), "denied");
    cluster.run_script(
        "grant plan user:a viewer --expires 30m; grant plan user:b viewer --expires 2months",
    );
}
