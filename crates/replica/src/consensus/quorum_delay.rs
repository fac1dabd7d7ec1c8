//! Detects a member with a long network delay that every round and commit needs.
//!
//! Such a delay is no load: requests that wait for it use no capacity, and clients that leave the
//! member still wait for its signature. A queue or a starved CPU must not be taken for it, because
//! the reaction is a larger window. `journal/slow-nodes.md` has the measurements.

use std::time::Duration;

use freshledger_protocol::NodeId;
use freshledger_protocol::limits::QUORUM;
use freshledger_wire::SlowCause;

use super::delays::{CONGESTED_MICROS, DelayReport};

/// A shorter round trip may be the queue of a full link.
const DELAY_MICROS_MIN: u32 = 200_000;

/// Returns the round trip that a quorum needs because one of its members is delayed, or zero.
///
/// `previous` is the last result. `reports` are those of the live members, with this node's own, and
/// `longest_micros` is this node's longest round trip to them.
pub(super) fn compute_quorum_delay(
    previous: Duration,
    reports: &[(NodeId, &DelayReport)],
    longest_micros: u32,
) -> Duration {
    if reports.len() < QUORUM {
        // A report is late, or no request can be answered.
        return previous;
    }
    let is_starved = (reports.iter())
        .any(|(_, report)| report.local_micros[SlowCause::Cpu as usize] > 2 * CONGESTED_MICROS);
    if reports.len() > QUORUM || longest_micros < DELAY_MICROS_MIN || is_starved {
        return Duration::ZERO;
    }
    let delay = Duration::from_micros(longest_micros.into());
    if !previous.is_zero() {
        // A later rise may be a queue, to which the window must react.
        return previous.min(delay);
    }
    if has_sole_late_member(reports) { delay } else { Duration::ZERO }
}

/// Returns whether all peers of one member are late, while the two others reach each other quickly.
/// In a herd, the queues of all links rise and fall, so `is_congested` alone would not suffice.
fn has_sole_late_member(reports: &[(NodeId, &DelayReport)]) -> bool {
    let is_near = |report: &DelayReport, peer: NodeId| {
        let mut round_trips = report.round_trip_micros.iter();
        round_trips.any(|&(other, micros)| other == peer && micros <= CONGESTED_MICROS)
    };
    match Vec::from_iter(reports.iter().filter(|(_, report)| !report.is_congested))[..] {
        [&(first, first_report), &(second, second_report)] => {
            is_near(first_report, second) && is_near(second_report, first)
        }
        _ => false,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A member's CPU wait and round trip to the first two members in ms, and its `is_congested`.
    type Member = (u32, u32, bool);
    const HEALTHY: Member = (1, 2, false);
    const CONGESTED: Member = (1, 300, true);

    fn compute_delay_ms(previous_ms: u64, members: &[Member], longest_ms: u32) -> u128 {
        let reports = Vec::from_iter(members.iter().map(|&(cpu_ms, peer_ms, is_congested)| {
            let round_trip_micros = [1, 2].map(|peer| (NodeId(peer), peer_ms * 1_000)).into();
            let mut report = DelayReport { is_congested, round_trip_micros, ..Default::default() };
            report.local_micros[SlowCause::Cpu as usize] = cpu_ms * 1_000;
            report
        }));
        let reports = Vec::from_iter((1..).map(NodeId).zip(&reports));
        let previous = Duration::from_millis(previous_ms);
        compute_quorum_delay(previous, &reports, longest_ms * 1_000).as_millis()
    }

    #[test]
    fn only_a_long_network_delay_of_one_of_three_members_counts() {
        assert_eq!(compute_delay_ms(0, &[HEALTHY, HEALTHY, CONGESTED], 300), 300);
        assert_eq!(compute_delay_ms(0, &[HEALTHY, HEALTHY, CONGESTED], 199), 0);
        assert_eq!(compute_delay_ms(0, &[HEALTHY; 3], 300), 0);
        assert_eq!(compute_delay_ms(0, &[HEALTHY, CONGESTED, CONGESTED], 300), 0);
        assert_eq!(compute_delay_ms(0, &[HEALTHY, HEALTHY, (100, 300, true)], 300), 0);
        assert_eq!(compute_delay_ms(0, &[HEALTHY, (1, 100, false), CONGESTED], 300), 0);
        assert_eq!(compute_delay_ms(0, &[HEALTHY, HEALTHY, HEALTHY, CONGESTED], 300), 0);
    }

    #[test]
    fn delay_outlasts_congestion_and_a_late_report_but_does_not_rise() {
        let delays_ms = [450, 250, 199].map(|ms| compute_delay_ms(300, &[CONGESTED; 3], ms));
        assert_eq!(delays_ms, [300, 250, 0]);
        assert_eq!(compute_delay_ms(300, &[HEALTHY; 2], 2), 300);
    }
}
