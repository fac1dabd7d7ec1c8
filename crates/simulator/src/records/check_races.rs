//! Writes and expiries that take effect while a check's reads of one shard are delayed.

use std::time::Duration;

use freshledger_protocol::{DocumentChange, GroupChange, ShardMask, WriteBody};

use super::objects::{DELAYED_CLIENT, Objects};
use super::run_writes;
use crate::scenarios::CHECK_TIMEOUT;
use crate::workload::{
    build_document_write, build_group, build_group_write, build_move, build_restricted_move,
    build_user,
};
use crate::{Fault, Violation, World};

/// What happens during the check. Records from before and after it would combine into a wrong answer.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum CheckRace {
    /// The document leaves a folder, which is then shared.
    FolderSharedAfterExit,
    /// The document leaves a folder, and the user then joins a group that has a grant on it.
    GroupJoinedAfterExit,
    /// The document leaves a folder, which is then deleted.
    FolderDeletedAfterExit,
    /// The document leaves a folder, which is then moved into the document.
    ChainReversed,
    /// A folder loses its grant, and the document then enters it.
    EntryAfterRevocation,
    /// The document loses its grant, and its folder then leaves the trash.
    FolderUntrashedAfterRevocation,
    /// The document's folder is trashed, and the document then gets a grant.
    GrantAfterFolderTrashed,
    /// The account is suspended, and then gets a grant.
    GrantAfterSuspension,
    /// The suspended account loses its grant, and is then resumed.
    ResumptionAfterRevocation,
    /// The grant on the document's folder expires.
    GrantExpires,
    /// The membership expires.
    MembershipExpires,
    /// The group's grant expires, and the user then joins.
    GroupJoinedAfterExpiry,
    /// The document loses its grant, and the account's block on its folder is then lifted.
    UnblockAfterRevocation,
    /// The folder loses its grant, and the document's restriction is then lifted.
    InheritanceAfterRevocation,
    /// The user leaves a group, which then becomes a subgroup of the granted one.
    SubgroupAddedAfterRemoval,
}

impl CheckRace {
    /// The races that need format version 5.
    pub const HIERARCHIES: [Self; 3] = [
        Self::UnblockAfterRevocation,
        Self::InheritanceAfterRevocation,
        Self::SubgroupAddedAfterRemoval,
    ];
    /// Every other race.
    pub const ALL: [Self; 12] = [
        Self::FolderSharedAfterExit,
        Self::GroupJoinedAfterExit,
        Self::FolderDeletedAfterExit,
        Self::ChainReversed,
        Self::EntryAfterRevocation,
        Self::FolderUntrashedAfterRevocation,
        Self::GrantAfterFolderTrashed,
        Self::GrantAfterSuspension,
        Self::ResumptionAfterRevocation,
        Self::GrantExpires,
        Self::MembershipExpires,
        Self::GroupJoinedAfterExpiry,
    ];

    /// Returns the writes before the check, and those during it.
    fn list_writes(self, objects: Objects) -> (Vec<WriteBody>, Vec<WriteBody>) {
        let Objects { document, folder, expiry } = objects;
        let [entry, exit] = [Some(folder), None].map(|parent| build_move(document, parent));
        let [grant, folder_grant] = [document, folder].map(|it| objects.build_grant(it, None));
        let (revocation, membership) =
            (objects.build_revocation(document), objects.build_membership(None));
        let [trash, untrash, deletion] =
            [DocumentChange::Trash, DocumentChange::Untrash, DocumentChange::Delete]
                .map(|change| build_document_write(folder, change));
        match self {
            Self::FolderSharedAfterExit => (vec![entry], vec![exit, folder_grant]),
            Self::GroupJoinedAfterExit => {
                (vec![entry, objects.build_group_grant(folder, None)], vec![exit, membership])
            }
            Self::FolderDeletedAfterExit => (vec![entry], vec![exit, deletion]),
            Self::ChainReversed => (vec![entry], vec![exit, build_move(folder, Some(document))]),
            Self::EntryAfterRevocation => {
                (vec![folder_grant], vec![objects.build_revocation(folder), entry])
            }
            Self::FolderUntrashedAfterRevocation => {
                (vec![entry, trash, grant], vec![revocation, untrash])
            }
            Self::GrantAfterFolderTrashed => (vec![entry], vec![trash, grant]),
            Self::GrantAfterSuspension => (vec![], vec![objects.build_suspension(), grant]),
            Self::ResumptionAfterRevocation => (
                vec![objects.build_suspension(), grant],
                vec![revocation, objects.build_resumption()],
            ),
            Self::UnblockAfterRevocation => {
                let [block, unblock] =
                    [DocumentChange::Block, DocumentChange::Unblock].map(|build_change| {
                        build_document_write(folder, build_change(build_user(document)))
                    });
                (vec![entry, block, grant], vec![revocation, unblock])
            }
            Self::InheritanceAfterRevocation => (
                vec![folder_grant, build_restricted_move(document, folder)],
                vec![objects.build_revocation(folder), entry],
            ),
            Self::SubgroupAddedAfterRemoval => {
                let [addition, removal] =
                    [GroupChange::Add, GroupChange::Remove].map(|build_change| {
                        build_group_write(folder, build_change(build_user(document)))
                    });
                let edge = build_group_write(document, GroupChange::Add(build_group(folder)));
                (vec![objects.build_group_grant(document, None), addition], vec![removal, edge])
            }
            Self::GrantExpires => (vec![entry, objects.build_grant(folder, Some(expiry))], vec![]),
            Self::MembershipExpires => (
                vec![
                    objects.build_group_grant(document, None),
                    objects.build_membership(Some(expiry)),
                ],
                vec![],
            ),
            Self::GroupJoinedAfterExpiry => {
                (vec![objects.build_group_grant(document, Some(expiry))], vec![membership])
            }
        }
    }
}

/// The calls whose reads are delayed.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Delay {
    /// A check and a membership query.
    Check,
    /// The same, with a reset of all client connections, so that later steps may use another node.
    InterruptedCheck,
    /// A restore by a client with connections and heads.
    Restore,
    /// A restore by a client that has just started from its backup.
    FirstRestore,
}

impl Delay {
    /// Every kind.
    pub const ALL: [Self; 4] =
        [Self::Check, Self::InterruptedCheck, Self::Restore, Self::FirstRestore];
}

/// Runs `race` on new objects, delaying the shard of its last write, and then reads without a delay.
pub fn run_check_race(world: &mut World, race: CheckRace, delay: Delay) -> Result<(), Violation> {
    let (objects, nodes) = (Objects::allocate(world), world.list_nodes());
    let (initial_writes, racing_writes) = race.list_writes(objects);
    run_writes(world, &initial_writes)?;
    let config = world.environment.config;
    let last_write = racing_writes.last().or(initial_writes.last()).expect("a race has a write");
    let shard = last_write.compute_shard(config.shard_count);
    world.inject_fault(Fault::HoldRequests(DELAYED_CLIENT, shard.into()))?;
    if delay == Delay::FirstRestore {
        world.inject_fault(Fault::RestoreClient(DELAYED_CLIENT))?;
    }
    let [check, restore, query] = objects.build_reads();
    let is_check = matches!(delay, Delay::Check | Delay::InterruptedCheck);
    let calls = if is_check { vec![check, query] } else { vec![restore] };
    let start_call = |call| world.start_call(DELAYED_CLIENT, &nodes, call, CHECK_TIMEOUT);
    let calls = Vec::from_iter(calls.into_iter().map(start_call));
    let lifetime = Duration::from_millis(objects.expiry.0).saturating_sub(world.environment.now);
    world.run_for(lifetime + config.network_delay * 20)?;
    if delay == Delay::InterruptedCheck {
        nodes.iter().try_for_each(|it| world.inject_fault(Fault::ResetClientConnections(*it)))?;
    }
    run_writes(world, &racing_writes)?;
    world.inject_fault(Fault::HoldRequests(DELAYED_CLIENT, ShardMask::EMPTY))?;
    calls.into_iter().try_for_each(|call| world.wait_for_result(call).map(drop))?;
    objects.run_reads(world)
}
