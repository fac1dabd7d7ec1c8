//! Random runs from fixed seeds.

use freshledger_simulator::{
    Counter, FIRST_MEMBERSHIP_SEED, FIRST_MOVE_SEED, PACING_SEED_BIT, Statistics, run_seed,
};
use rayon::prelude::*;

#[test]
fn fixed_seeds_keep_every_property_and_reach_every_kind_of_event() {
    use Counter::*;
    let mut total = Statistics::default();
    let results: Vec<_> = (0..200).into_par_iter().map(|seed| run_seed(seed, false)).collect();
    for (seed, result) in results.into_iter().enumerate() {
        total.merge_counts(&result.unwrap_or_else(|violation| panic!("seed {seed}: {violation}")));
    }
    let faults = [CrashAtStorageStep, CrashDuringRecovery, SecondBadDisk, RejectedReplay];
    let recoveries = [StartWithMark, StartWithoutMark, Election, Snapshot, WalTruncation];
    let writes =
        [AcknowledgedWrite, DuplicateWrite, StaleBaseWrite, ExpiredWrite, WideningWithSendTime];
    let scenarios = [
        HostSwitch,
        SignatureForFaultyCoordinator,
        AnswerAfterUnacknowledgedWrite,
        AccountDeletionRace,
    ];
    let clients =
        [Decision, ProvenRead, CrossedReply, Link, Failover, SpareWatch, MemberDownReport];
    let sessions = [Refusal, PendingNotice, QueuedRequest, DiskAnswer, BlockedSocket];
    let restores = [FollowUpAnswer, RefusedFollowUp, ForgedGreeting, ForgedResponse];
    let races = [RoleChange, RefusedRoleChange, CanceledCall, CanceledReissue, RevokeAll];
    for counter in
        [&faults[..], &recoveries, &writes, &races, &scenarios, &clients, &sessions, &restores]
            .concat()
    {
        assert!(total.get_count(counter) >= 50, "too few of {counter:?}:\n{total}");
    }
    for counter in [FloorExchange, ForgedFloors, RaisedSignatureForFaultyCoordinator] {
        assert!(total.get_count(counter) >= 50, "too few of {counter:?}:\n{total}");
    }
    assert!(total.get_count(FormatActivation) >= 5, "too few activations:\n{total}");
    assert!(total.get_count(RepeatedCertification) >= 10, "too few overtaken heads:\n{total}");
}

#[test]
fn paced_voters_keep_every_property() {
    let first_seeds = [0, FIRST_MEMBERSHIP_SEED, FIRST_MOVE_SEED];
    let seeds = first_seeds.iter().flat_map(|first| (0..12).map(move |index| first + index));
    let count_paced_flushes = |seed| match run_seed(seed, false) {
        Ok(statistics) => statistics.get_count(Counter::PacedFlush),
        Err(violation) => panic!("seed {seed}: {violation}"),
    };
    let seeds = Vec::from_iter(seeds.map(|seed| seed | PACING_SEED_BIT));
    let flush_count: u64 = seeds.into_par_iter().map(count_paced_flushes).sum();
    assert!(flush_count >= 10_000, "only {flush_count} paced flushes");
}

#[test]
fn a_seed_determines_its_run() {
    for seed in 0..10 {
        assert_eq!(run_seed(seed, false), run_seed(seed, false));
    }
    assert_ne!(run_seed(0, false), run_seed(1, false));
}

/// All five clocks are set back to 1970.
#[test]
fn no_grant_expires_by_a_time_that_no_clock_reads_during_the_check() {
    if let Err(violation) = run_seed(3_232_725_707, false) {
        panic!("{violation}");
    }
}

/// A blocked socket accepts its frame at a service tick, while a call's last part is queued behind it.
#[test]
fn part_that_is_queued_at_a_tick_is_no_leaked_reservation() {
    if let Err(violation) = run_seed(5_117_791_642, false) {
        panic!("{violation}");
    }
}
