//! The names of the scenarios.

use super::harness::Harness;
use super::membership::{Interruption, replace_member};
use super::proxy::tamper_with_responses;
use super::slow_nodes::{Slowdown, slow_down_leader};
use super::{
    altered_frames, check_races, clocks, disk, duplicate, folders, freshness, gateways, growth,
    healing, hierarchies, late_writes, learners, load, mixed, network, process, proxy,
    stalled_reads, write_races,
};
use crate::injection::{Damage, DiskMode, Encoding};

/// A fault with its expectations. Each begins on a healthy cluster under load.
#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Scenario {
    /// Kill two nodes
    KillTwo,
    /// Kill all five nodes, and restart any three
    KillAll,
    /// Kill a leader right after it acknowledged a revocation
    KillLeader,
    /// Pause a leader for 2 s across a revocation
    PauseLeader,
    /// Pause three nodes
    PauseMajority,
    /// Two nodes lose their runtime marks and unsynced writes
    PowerLossTwo,
    /// All five do
    PowerLossAll,
    /// All five do at an acknowledgement, and the two fastest disks are lost
    PowerLossAtWrite,
    /// Three nodes do, at each step of a checkpoint
    PowerLossInCheckpoint,
    /// A third node reboots while two are down, and an operator vouches for it
    Vouch,
    /// Restore two disks from backups
    OldDisks,
    /// Restore disks that reach only two lagging peers
    OldMajority,
    /// Wipe two disks
    EmptyDisks,
    /// Truncate files on two disks
    TruncatedDisks,
    /// Flip bits on two disks
    BitFlippedDisks,
    /// Fail every write on one to five nodes
    FullDisks,
    /// Fail every fsync on one to five nodes
    FailingFsync,
    /// Block fsync on three nodes, then cut the power of all
    StalledFsync,
    /// Cut off a leader and one follower
    IsolatedLeader,
    /// Partition the nodes 2+2+1
    ThreeWayPartition,
    /// Block what a minority sends, and then what it receives
    OneWayPartition,
    /// Delay what one node receives by 5 s
    LaggingReplica,
    /// Deliver a grant after its revocation and a restart
    DelayedGrant,
    /// Replay, splice and forge responses
    TamperingProxy,
    /// Restore many clients at once
    Herd,
    /// Kill two nodes under a connected herd
    HerdInElection,
    /// A herd, a lagging replica and a paused leader together
    HerdLagPause,
    /// Send one node requests without waiting for its responses
    Overload,
    /// Replace a dead member while another loses power
    ReplaceWithPowerLoss,
    /// Replace a member while it and another are cut off
    ReplaceWithPartition,
    /// Replace a member while all five are killed
    ReplaceWithCrash,
    /// Promote a learner with an old disk while a second member is down
    ReplaceWithLearner,
    /// Grow to three cells, with old disks in a source cell and a crash in a handover; runs last
    AddCell,
    /// Learners are cut off with two voters, rolled back, paused and removed
    Learners,
    /// Twenty random, overlapping faults and repairs
    Mixed,
    /// Kill the coordinator of an applied revocation, and read through a node that is cut from the leader
    UnacknowledgedWrite,
    /// Leave such a revocation on an idle shard, then kill two of the three nodes that applied it
    QuietShard,
    /// Kill two nodes, and read through a third that learns of commits 200 ms late
    LagWithZoneDown,
    /// Kill two nodes, and return a third to its memory and disk from before a revocation
    RolledBackCoordinator,
    /// Restart a paused leader on another host, then resume its first process
    DuplicateProcess,
    /// Delete an account and then grant it access, while one read of its check is delayed
    DeletionDuringCheck,
    /// Revoke a grant while one read of a check is delayed
    RevocationDuringCheck,
    /// Resume a coordinator that holds an expired grant, after another key was revoked
    PausedCoordinator,
    /// Deliver each kind of expired widening write after a narrowing and a restart
    LateWidening,
    /// Deliver a reissued grant just after its deadline and a narrowing
    LateReissue,
    /// The same, with a leader whose clock is stepped by 200 ms or by 3 s, in each direction
    SkewedReissue,
    /// Step one clock by 200 ms and then by 2 s, with five nodes up and with three
    SkewedClock,
    /// Move a document or suspend an account, and then widen access, while one read of a check is delayed
    MoveDuringCheck,
    /// Deliver expired moves, extensions and a resumption after a narrowing and a restart
    LateMove,
    /// Remove an edge, block or restrict, and then widen access, while one read of a check is delayed
    PathDuringCheck,
    /// Deliver an expired unblock, subgroup and end of a restriction after a narrowing and a restart
    LateUnblock,
    /// Deliver a move after the deletion of the folder that it leaves, and a restart
    DeletionDuringMove,
    /// Send a move to a node with an empty disk, while all its peers are paused
    MoveThroughEmptyNode,
    /// Deliver a delayed move that completes a cycle of parents
    ParentCycle,
    /// Kill two nodes, and check entries that have expired by only one signer's clock
    ExpiryByOneClock,
    /// Replay, splice and forge responses in the compact encoding
    ForgedCompactResponses,
    /// Flip, truncate, extend, replay and omit a node's compact frames
    AlteredCompactFrames,
    /// Alter the greetings, hints and follow-up responses of restores
    AlteredRestores,
    /// Revoke a link between the read and the write of a role change by its hash
    RoleChangeRace,
    /// Cancel a grant during its reissue, and deliver that after a later narrowing
    CanceledReissue,
    /// Deliver a grant that has timed out at each step of a revocation of all grants
    RevokeAllRace,
    /// Pin a leader to one core with four busy threads; a herd arrives, and another as a zone fails
    OneCore,
    /// The same, with a leader that is stopped for 30 ms in every 60
    PeriodicStop,
    /// The same, with 100 ms on each of its disk operations
    SlowDisk,
    /// The same, while its disk reads and syncs block
    HungDisk,
    /// The same, with 300 ms of delay on all that it sends
    NetworkDelay,
    /// The same, with an emulated loss of 5% on all its connections
    PacketLoss,
    /// Check and revoke while the same client's read of old leaves is blocked in the disk
    StalledRead,
    /// Pause a leader with both of its clocks across a grant's expiry and a revocation
    StoppedClocks,
    /// Kill, pause and cut off one dedicated gateway and both, across revocations; runs late
    Gateways,
    /// With warm spares, lose a zone, reboot a third node, return the zone and lose another; runs late
    HealZones,
    /// With a warm spare, pause and restart members, flap a link and hang a disk; runs late
    HealDisturbances,
    /// Kill a voter, and cut the power of the empty spare that replaces it; runs late
    HealWithEmptySpare,
}

impl Scenario {
    pub(super) fn get_name(self) -> String {
        let value = clap::ValueEnum::to_possible_value(&self).expect("no variant is skipped");
        value.get_name().to_owned()
    }

    /// Runs the scenario. The caller heals what it leaves behind.
    #[expect(clippy::too_many_lines, reason = "it has one line for each scenario")]
    pub(super) fn inject_fault(self, harness: &mut Harness) -> anyhow::Result<()> {
        match self {
            Self::KillTwo => process::kill_two(harness),
            Self::KillAll => process::kill_all(harness),
            Self::KillLeader => process::kill_leader_after_acknowledgement(harness),
            Self::PauseLeader => process::pause_leader(harness),
            Self::PauseMajority => process::pause_majority(harness),
            Self::PowerLossTwo => process::cut_power_of_two(harness),
            Self::PowerLossAll => process::cut_power_of_all(harness),
            Self::PowerLossAtWrite => disk::cut_power_at_acknowledgement(harness),
            Self::PowerLossInCheckpoint => disk::crash_in_checkpoints(harness),
            Self::Vouch => process::vouch_after_reboot(harness),
            Self::OldDisks => disk::damage_two_disks(harness, Damage::Old),
            Self::OldMajority => disk::restore_beside_lagging_peers(harness),
            Self::EmptyDisks => disk::damage_two_disks(harness, Damage::Empty),
            Self::TruncatedDisks => disk::damage_two_disks(harness, Damage::Truncated),
            Self::BitFlippedDisks => disk::damage_two_disks(harness, Damage::BitFlipped),
            Self::FullDisks => disk::fail_disks(harness, DiskMode::Full),
            Self::FailingFsync => disk::fail_disks(harness, DiskMode::FailingSync),
            Self::StalledFsync => disk::stall_syncs(harness),
            Self::IsolatedLeader => network::isolate_leader(harness),
            Self::ThreeWayPartition => network::partition_three_ways(harness),
            Self::OneWayPartition => network::partition_one_way(harness),
            Self::LaggingReplica => network::delay_replica(harness),
            Self::DelayedGrant => proxy::delay_grant(harness),
            Self::TamperingProxy => tamper_with_responses(harness, Encoding::Borsh),
            Self::ForgedCompactResponses => tamper_with_responses(harness, Encoding::Compact),
            Self::AlteredCompactFrames => altered_frames::tamper_with_compact_frames(harness),
            Self::AlteredRestores => altered_frames::tamper_with_restores(harness),
            Self::Herd => load::start_herd(harness),
            Self::HerdInElection => load::disconnect_herd(harness),
            Self::HerdLagPause => load::combine_herd_lag_and_pause(harness),
            Self::Overload => load::overload_node(harness),
            Self::ReplaceWithPowerLoss => replace_member(harness, Interruption::PowerLoss),
            Self::ReplaceWithPartition => replace_member(harness, Interruption::Partition),
            Self::ReplaceWithCrash => replace_member(harness, Interruption::Crash),
            Self::ReplaceWithLearner => learners::promote_learner(harness),
            Self::AddCell => growth::add_cells(harness),
            Self::Gateways => gateways::fail_gateways(harness),
            Self::HealZones => healing::lose_zones(harness),
            Self::HealDisturbances => healing::disturb_members(harness),
            Self::HealWithEmptySpare => healing::claim_empty_spare(harness),
            Self::Learners => learners::fail_learners(harness),
            Self::Mixed => mixed::mix_faults(harness),
            Self::UnacknowledgedWrite => freshness::kill_coordinator_before_certificate(harness),
            Self::QuietShard => freshness::fail_leader_of_quiet_shard(harness),
            Self::LagWithZoneDown => freshness::delay_replica_with_zone_down(harness),
            Self::RolledBackCoordinator => duplicate::roll_back_coordinator(harness),
            Self::DuplicateProcess => duplicate::resume_superseded_process(harness),
            Self::DeletionDuringCheck => check_races::delete_account_during_check(harness),
            Self::RevocationDuringCheck => check_races::revoke_during_check(harness),
            Self::PausedCoordinator => late_writes::pause_coordinator_with_grant(harness),
            Self::LateWidening => late_writes::deliver_widenings_after_restart(harness),
            Self::LateReissue => late_writes::delay_reissued_grant(harness, [0, 0]),
            Self::SkewedReissue => clocks::skew_leader_of_late_grant(harness),
            Self::StoppedClocks => clocks::stop_clocks_of_leader(harness),
            Self::SkewedClock => clocks::skew_one_clock(harness),
            Self::MoveDuringCheck => folders::move_during_check(harness),
            Self::PathDuringCheck => hierarchies::break_path_during_check(harness),
            Self::LateUnblock => hierarchies::deliver_late_widenings(harness),
            Self::DeletionDuringMove => hierarchies::delete_folder_during_move(harness),
            Self::ParentCycle => folders::form_cycle(harness),
            Self::MoveThroughEmptyNode => folders::move_through_empty_node(harness),
            Self::LateMove => folders::deliver_late_moves(harness),
            Self::ExpiryByOneClock => folders::expire_by_one_clock(harness),
            Self::RoleChangeRace => write_races::revoke_link_during_role_change(harness),
            Self::CanceledReissue => write_races::cancel_reissued_grant(harness),
            Self::OneCore => slow_down_leader(harness, Slowdown::OneCore),
            Self::PeriodicStop => slow_down_leader(harness, Slowdown::PeriodicStop),
            Self::SlowDisk => slow_down_leader(harness, Slowdown::SlowDisk),
            Self::HungDisk => slow_down_leader(harness, Slowdown::HungDisk),
            Self::NetworkDelay => slow_down_leader(harness, Slowdown::NetworkDelay),
            Self::PacketLoss => slow_down_leader(harness, Slowdown::PacketLoss),
            Self::StalledRead => stalled_reads::overtake_stalled_read(harness),
            Self::RevokeAllRace => write_races::deliver_grant_during_revoke_all(harness),
        }
    }
}
