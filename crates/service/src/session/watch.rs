//! A spare connection's watch of another member.

use freshledger_protocol::wire::{Response, ResponseFrame};
use freshledger_protocol::{NodeId, ShardMask};

use super::{OVERLOADED, Session};

/// The member that a spare connection watches.
pub(super) struct Watch {
    id: u64,
    member: NodeId,
    is_reported_down: bool,
}

impl<Address: Clone> Session<Address> {
    pub(super) fn start_watch(&mut self, id: u64, member: NodeId) {
        let mut members = self.service.members.lock();
        if let Some(previous) = self.watch.take() {
            members.remove_watcher(previous.member, self.connection_id);
        }
        if members.count_watchers() >= self.service.config.spare_count_max {
            return self.responses.push_back(ResponseFrame::new(
                id,
                Response::Refused(ShardMask::EMPTY, OVERLOADED),
            ));
        }
        members.add_watcher(member, self.connection_id, self.address.clone());
        drop(members);
        self.watch = Some(Watch { id, member, is_reported_down: false });
        self.has_new_watch = true;
        self.report_member();
    }

    pub(super) fn report_member(&mut self) {
        let Some(watch) = &mut self.watch else { return };
        let is_down = self.service.members.lock().is_down(watch.member);
        if is_down != std::mem::replace(&mut watch.is_reported_down, is_down) {
            self.responses
                .push_back(ResponseFrame::new(watch.id, Response::MemberState { is_down }));
        }
    }
}

impl<Address: Clone> Drop for Session<Address> {
    fn drop(&mut self) {
        if let Some(watch) = &self.watch {
            self.service.members.lock().remove_watcher(watch.member, self.connection_id);
        }
    }
}
