//! Eight cells on three servers, whose links are limited by packets. Virtual time makes the limits exact.

use clap::Parser;
use freshledger_fleet_simulator::{Config, Scenario, Summary, run_simulation};

/// Without a scale, because the rates of a node's commands decide its frames.
const OPTIONS: &str = "simulator --calibrated --host-delay 100us --cells 8 --zone-servers 1 \
    --clients 64 --load-hosts 4 --check-rate 4000 --write-rate 2000 --records 1000000 \
    --herd-rate 10 --working-set 32 --timeout 2s --cooldown 0s";

fn run_headline(options: &str) -> Summary {
    let config = Config::parse_from(OPTIONS.split_whitespace().chain(options.split_whitespace()));
    let plan = Scenario::Headline.build_plan(config);
    Summary::new(&plan, &run_simulation(&plan))
}

/// With a frame for each message, over half of the checks and grants time out.
#[test]
fn frames_of_many_cells_leave_room_for_their_clients() {
    let summary @ Summary { checks, grants, revocations, restores, .. } =
        run_headline("--packet-rate 25000 --warmup 4s --herd-duration 3s");
    for calls in [checks, grants, revocations, restores] {
        assert!(calls.call_count > 0 && calls.failed_count == 0, "{summary:#?}");
        assert!(calls.p99_ms < 500.0, "{summary:#?}");
    }
    assert_eq!(summary.unexplained_election_count, 0, "{summary:#?}");
}
