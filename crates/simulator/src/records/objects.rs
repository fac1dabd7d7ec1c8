//! The new objects of one race.

use std::collections::BTreeSet;

use freshledger_protocol::{DocumentChange, GroupChange, Role, UnixTime, WriteBody};

use crate::scenarios::run_call;
use crate::workload::{
    build_check, build_document_write, build_group, build_group_write, build_membership_query,
    build_move, build_restore, build_user,
};
use crate::{Call, Violation, World};

/// The client whose requests are delayed. Client 0 makes the other writes.
pub(super) const DELAYED_CLIENT: usize = 1;

/// A document, a folder, and a user and a group that have the document's number.
#[derive(Clone, Copy)]
pub(super) struct Objects {
    pub(super) document: u32,
    pub(super) folder: u32,
    /// Follows a few writes and reads, unless faults delay them.
    pub(super) expiry: UnixTime,
}

impl Objects {
    /// Returns objects on as many different shards as possible.
    pub(super) fn allocate(world: &mut World) -> Self {
        let (now, config) = (world.environment.now, world.environment.config);
        let latency = config.network_delay * 6 + config.sync_delay + config.apply_delay;
        let expiry = UnixTime((now + latency * 12).as_millis() as u64);
        let mut candidates = std::iter::repeat_with(|| {
            let [document, folder] = [(); 2].map(|()| world.environment.allocate_id() as u32);
            Self { document, folder, expiry }
        });
        let is_spread = |it: &Self| {
            let bodies = [
                build_move(it.document, None),
                build_move(it.folder, None),
                it.build_membership(None),
                it.build_suspension(),
            ];
            let shards = BTreeSet::from_iter(
                bodies.iter().map(|body| body.compute_shard(config.shard_count)),
            );
            shards.len() == bodies.len().min(config.shard_count.into())
        };
        candidates.find(is_spread).expect("the candidates have no end")
    }

    /// Returns a grant to the user on `target`.
    pub(super) fn build_grant(self, target: u32, expiry: Option<UnixTime>) -> WriteBody {
        build_document_write(
            target,
            DocumentChange::for_grant(build_user(self.document), Role::Editor, expiry),
        )
    }

    pub(super) fn build_revocation(self, target: u32) -> WriteBody {
        build_document_write(target, DocumentChange::Revoke(build_user(self.document)))
    }

    pub(super) fn build_group_grant(self, target: u32, expiry: Option<UnixTime>) -> WriteBody {
        build_document_write(
            target,
            DocumentChange::for_grant(build_group(self.document), Role::Editor, expiry),
        )
    }

    pub(super) fn build_membership(self, expiry: Option<UnixTime>) -> WriteBody {
        build_group_write(self.document, GroupChange::for_member(build_user(self.document), expiry))
    }

    pub(super) fn build_suspension(self) -> WriteBody {
        WriteBody::SuspendAccount(build_user(self.document))
    }

    pub(super) fn build_resumption(self) -> WriteBody {
        WriteBody::ResumeAccount(build_user(self.document))
    }

    /// Returns a check, a restore and a membership query for the user.
    pub(super) fn build_reads(self) -> [Call; 3] {
        let number = self.document;
        [
            build_check(number, number),
            build_restore([(number, number)]),
            build_membership_query(number, number),
        ]
    }

    pub(super) fn run_reads(self, world: &mut World) -> Result<(), Violation> {
        let (nodes, mut calls) = (world.list_nodes(), self.build_reads().into_iter());
        calls.try_for_each(|call| run_call(world, DELAYED_CLIENT, &nodes, call).map(drop))
    }
}
