//! Detects that a NAT has dropped both connections, for a client without the budget for a hedge.
//!
//! A late request that TCP has not acknowledged causes one ping on each connection. A node answers it
//! without a round and outside its queue, and the request stays. So a slow cell gets no further work.

use std::time::Instant;

use freshledger_wire::schedule::Class;

use super::cell::CellClient;
use super::connection::{Connection, DueFrame, Ping};
use super::context::{Action, Context};
use super::timers::Timer;
use super::tuning::{DELIVERY_CHECK_TIMEOUT, TCP_ACKNOWLEDGEMENT_DELAY};

impl CellClient {
    pub(super) fn advance_pings(&mut self, context: &mut Context) {
        let due = self.pool.list_pairs().find_map(|(connection, other)| {
            let (ping, time) = self.find_ping_time(connection, other)?;
            context.has_reached(Timer::Hedge, time).then_some((connection.node, ping))
        });
        match due {
            Some((node, Ping::Unsent)) => {
                context.actions.push_back(Action::CheckDelivery(node));
                let time = context.now + DELIVERY_CHECK_TIMEOUT;
                self.pool
                    .find_connection(node)
                    .expect("it was just found")
                    .set_ping(Ping::Due(time));
                context.has_reached(Timer::Hedge, time);
            }
            Some(_) => self.pool.send_pings(context),
            None => {}
        }
        let deadline =
            self.pool.list_pairs().find_map(|(it, other)| self.find_pong_deadline(it, other));
        if deadline.is_some_and(|time| context.has_reached(Timer::Hedge, time)) {
            self.pool.mark_all_unresponsive(context);
        }
    }

    /// Returns a state of `connection` that precedes its pings, and when that state ends.
    fn find_ping_time(
        &self,
        connection: &Connection,
        other: &Connection,
    ) -> Option<(Ping, Instant)> {
        let silence = connection.silence.filter(|it| it.due_frame == DueFrame::Response)?;
        if other.is_awaiting_frame()
            || [connection, other].iter().any(|it| !it.reports_speed || !it.is_healthy())
        {
            return None;
        }
        let (_, oldest) = self.requests.list_requests(connection.node).next()?;
        let delay_min = TCP_ACKNOWLEDGEMENT_DELAY + connection.acknowledgement_delay;
        let time = match silence.ping {
            Ping::Unsent => {
                silence.since + delay_min.max(self.compute_hedge_delay(oldest.class, 0)?)
            }
            Ping::Due(time) => time,
            Ping::Sent | Ping::Answered => return None,
        };
        Some((silence.ping, time))
    }

    /// Returns when both pings that the silence of `connection` has caused are late.
    fn find_pong_deadline(&self, connection: &Connection, other: &Connection) -> Option<Instant> {
        connection.silence.filter(|it| it.ping == Ping::Sent && !it.is_unresponsive)?;
        let ping = other.silence.filter(|it| it.due_frame == DueFrame::Pong)?;
        // Where recent reads have met queues, a pong may meet them too.
        Some(
            ping.since + other.acknowledgement_delay.max(self.compute_hedge_delay(Class::Read, 0)?),
        )
    }
}
