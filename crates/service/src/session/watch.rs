//! A connection's watch of another member.

use freshledger_protocol::{NodeId, ShardMask};
use freshledger_wire::{Response, ResponseFrame};

use super::{OVERLOADED, Session};
use crate::member_watch::{MemberHealth, WatcherKey};

/// The member that a connection watches.
pub(super) struct Watch {
    id: u64,
    key: WatcherKey,
    /// How the client is told of a slow member. One that knows no better is told that it is down.
    slow_health: MemberHealth,
    reported_health: Option<MemberHealth>,
}

/// Whether a connection counts toward `spare_count_max`, which its first request decides.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Role {
    Primary,
    Spare,
}

impl<Address: Clone> Session<Address> {
    pub(super) fn start_watch(&mut self, id: u64, member: NodeId, slow_health: MemberHealth) {
        // A repeated watch is a ping, so it is answered even if nothing has changed.
        if let Some(watch) = self.watch.as_mut().filter(|watch| watch.key.member == member) {
            (watch.id, watch.slow_health, watch.reported_health) = (id, slow_health, None);
            self.has_new_watch = true;
            return self.report_member();
        }
        let mut members = self.service.members.lock();
        // A gateway sends no request before its watch, so a refusal would keep it on a faulty node.
        if self.role.is_none() && !self.is_gateway() {
            if members.spare_count >= self.service.config.spare_count_max {
                let refusal = Response::Refused(ShardMask::EMPTY, OVERLOADED);
                return self.responses.push_back(ResponseFrame::new(id, refusal));
            }
            members.spare_count += 1;
            self.role = Some(Role::Spare);
        }
        if let Some(previous) = self.watch.take() {
            members.remove_watcher(previous.key);
        }
        let key = members.add_watcher(member, self.connection_id, self.address.clone());
        drop(members);
        self.watch = Some(Watch { id, key, slow_health, reported_health: Some(MemberHealth::Up) });
        self.has_new_watch = true;
        self.report_member();
    }

    pub(super) fn report_member(&mut self) {
        let Some(watch) = &mut self.watch else { return };
        let health = match self.service.members.lock().find_health(watch.key) {
            MemberHealth::Slow => watch.slow_health,
            health => health,
        };
        if watch.reported_health.replace(health) != Some(health) {
            let response = match health {
                MemberHealth::Slow => Response::MemberSlow,
                _ => Response::MemberState { is_down: health == MemberHealth::Down },
            };
            self.responses.push_back(ResponseFrame::new(watch.id, response));
        }
    }
}

impl<Address: Clone> Drop for Session<Address> {
    fn drop(&mut self) {
        if let Some(watch) = &self.watch {
            let mut members = self.service.members.lock();
            members.remove_watcher(watch.key);
            members.spare_count -= usize::from(self.role == Some(Role::Spare));
        }
    }
}
