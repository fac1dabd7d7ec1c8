//! Runs one scenario at small scale, on its own cluster of real processes.

use std::path::Path;
use std::time::Duration;

use freshledger_fault_test::checker::Report;
use freshledger_fault_test::scenarios::{RunOptions, RunResult, Scenario, run_scenarios};
use freshledger_fault_test::workload::Rates;
use freshledger_protocol::limits::WINDOW_DEFAULT;

const PROGRAM: &str = env!("CARGO_BIN_EXE_freshledger-fault-test");

/// Runs `scenario`, and panics if it fails or its history violates a promise.
pub(crate) fn check_scenario(scenario: Scenario, shard_count: u8) -> Report {
    check_with_tenant_rates(scenario, shard_count, [0, 0])
}

/// Either rate above 0 makes nearly all certificates timed, so most tests use 0.
pub(crate) fn check_with_tenant_rates(
    scenario: Scenario,
    shard_count: u8,
    [folder_rate, hierarchy_rate]: [u32; 2],
) -> Report {
    let mut output_directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    output_directory.disable_cleanup(true);
    println!("after a failure, the history and the logs are in {:?}", output_directory.path());
    let options = RunOptions {
        output_directory: output_directory.path().to_owned(),
        scenarios: vec![scenario],
        duration: (scenario == Scenario::Mixed).then_some(Duration::from_secs(6)),
        seed: 1,
        rates: Rates {
            write_rate: 200,
            read_rate: 200,
            restore_rate: 4,
            race_rate: 10,
            folder_rate,
            hierarchy_rate,
        },
        shards: shard_count,
        herd_size: 100,
        window: WINDOW_DEFAULT,
        storage: vec!["checkpoint_interval_seconds=1".into()],
        check_timing: false,
    };
    let RunResult { report, scenario_result } = run_scenarios(Path::new(PROGRAM), options).unwrap();
    println!("{report}");
    scenario_result.unwrap();
    assert!(report.violations.is_empty());
    assert!(report.position_sample_count > 0);
    assert_eq!(report.state_root_count, usize::from(shard_count));
    output_directory.disable_cleanup(false);
    report
}
