//! The credits and notices that tell a client how much it may send.

use std::time::Instant;

use freshledger_replica::RequestHandle;
use freshledger_wire::schedule::{Class, IDLE_DURATION};
use freshledger_wire::{Response, ResponseFrame};

use super::{LiveRequest, Session};
use crate::tuning::{CREDIT_MAX, QUEUE_DELAY_MAX};

impl<Address: Clone> Session<Address> {
    pub(super) fn compute_credit(&self, now: Instant, class: Class) -> u32 {
        // A connection delivers in order, so bulk work beside other calls gets one request at a time.
        let must_yield = class == Class::Bulk
            && self.interactive_at.is_some_and(|at| now < at + 2 * QUEUE_DELAY_MAX);
        let share = match (must_yield, self.is_gateway()) {
            (true, _) => 1,
            // It stands for many clients, and limits its own rounds.
            (false, true) => CREDIT_MAX,
            (false, false) => self.get_credit_source().compute_credit(class),
        };
        // Requests for a stalled shard must not use up the credit that the other shards need.
        (share + self.classes[class].stalled_cost).try_into().unwrap_or(u32::MAX)
    }

    /// Returns whether the client must hear of a waiting request at once: it has heard nothing yet, or
    /// would go on sending at a credit that is far too high.
    pub(super) fn needs_early_notice(&self, now: Instant, class: Class) -> bool {
        let (state, credit) = (&self.classes[class], self.compute_credit(now, class));
        state
            .sent_credit
            .is_none_or(|sent| credit < sent / 2 && state.waiting_cost >= credit as usize)
    }

    /// Returns whether a request that arrives `now` gets a notice at once, because the client cannot
    /// know that the connection still works.
    pub(super) fn needs_acknowledgement(&self, now: Instant) -> bool {
        (self.has_new_watch || now >= self.silent_since + IDLE_DURATION)
            && self.service.members.lock().has_quorum
    }

    pub(super) fn grant_credit(&mut self, now: Instant, class: Class) -> u32 {
        let credit = self.compute_credit(now, class);
        *self.classes[class].sent_credit.insert(credit)
    }

    pub(super) fn queue_notice(&mut self, now: Instant, handle: RequestHandle) {
        if let LiveRequest { id, class, deadline: Some(_), .. } = self.requests[&handle] {
            let credit = Some(self.grant_credit(now, class));
            self.responses.push_back(ResponseFrame { id, response: Response::Pending, credit });
        }
    }
}
