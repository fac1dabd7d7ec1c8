//! The state of one open connection, and the timeouts of its node's silence.

use std::time::{Duration, Instant};

use freshledger_compact::ResponseDecoder;
use freshledger_protocol::{NodeId, ShardMask, encode};
use freshledger_wire::schedule::{IDLE_DURATION, SILENCE_MAX};
use freshledger_wire::{Request, RequestFrame};
use rand::RngExt;

use super::context::{Action, Context};
use super::gateway_calls::StatedSizes;
use super::timers::Timer;
use super::tuning::{
    CONNECT_BACKOFF, CONNECT_TIME_FACTOR, CONNECTION_COUNT_MAX, CONNECTION_LIFETIME,
    HEDGE_DELAY_MIN, LATE_ANSWER_COUNT_MAX, PING_TIMEOUT_FACTOR, SILENCE_BACKOFF, SUSPICION_DELAY,
};

/// The frame that a node owes its client.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum DueFrame {
    /// Any frame for the first request of a new connection, which may take 50 ms.
    First,
    /// The notice that a node sends at once on an idle connection.
    Acknowledgement,
    /// The answer to a ping.
    Pong,
    Response,
    /// Any frame after a notice or a part of a frame, which may take [`SILENCE_MAX`].
    Progress,
}

/// Whether a period of silence has caused pings, and whether its own node has answered.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Ping {
    Unsent,
    /// They leave at this time, unless an [`Action::CheckDelivery`] makes them unnecessary.
    /// A gateway has had its ping, and must answer by then.
    Due(Instant),
    Sent,
    Answered,
}

/// A period in which a frame is due.
#[derive(Clone, Copy)]
pub(super) struct Silence {
    pub(super) since: Instant,
    pub(super) due_frame: DueFrame,
    /// Whether requests avoid the connection for the rest of this period.
    pub(super) is_unresponsive: bool,
    pub(super) ping: Ping,
}

impl Silence {
    fn new(since: Instant, due_frame: DueFrame) -> Self {
        Self { since, due_frame, is_unresponsive: false, ping: Ping::Unsent }
    }
}

/// What the other connection's node, or a greeting, has said about a node.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Health {
    Up,
    /// With the time at which the connection expires unless the node recovers.
    Slow(Instant),
    Down,
}

pub(super) struct Connection {
    pub(super) node: NodeId,
    pub(super) expires_at: Instant,
    pub(super) suspicion_delay: Duration,
    silence_timeout: Duration,
    /// What congestion has added to the wait for a gateway's pong.
    extra_ping_delay: Duration,
    pub(super) acknowledgement_delay: Duration,
    pub(super) silence: Option<Silence>,
    /// From when the node acknowledges the next request at once.
    idle_at: Instant,
    has_sent_request: bool,
    pub(super) health: Health,
    /// The consecutive answers that were late.
    late_answer_count: u32,
    /// The id and the send time of the newest request that has an answer.
    pub(super) answered_id: u64,
    pub(super) answered_sent_at: Instant,
    pub(super) refused_shards: ShardMask,
    pub(super) refused_at: Option<Instant>,
    /// Whether a refusal makes it the spare, until it is replaced. One period of lag does not.
    pub(super) is_unreliable: bool,
    /// The id of this connection's `WatchMember` request, and that member.
    pub(super) watch: Option<(u64, NodeId)>,
    /// Whether the node tells a slow member from one that is down.
    pub(super) reports_speed: bool,
    pub(super) decoder: ResponseDecoder,
    /// Present if the node is the client's gateway.
    pub(super) stated_sizes: Option<Box<StatedSizes>>,
}

/// The node's measurement of an idle period begins a little later on a new connection.
const IDLE_DELAY: Duration = IDLE_DURATION.saturating_add(SILENCE_MAX);

impl Connection {
    /// Creates the connection to `node`, whose connect and handshake took `connect_time`.
    /// A node whose greeting `has_shares` reports slow members, and acknowledges the first request.
    pub(super) fn new(
        context: &mut Context,
        node: NodeId,
        connect_time: Duration,
        has_shares: bool,
    ) -> Self {
        let extra_delay = CONNECT_TIME_FACTOR * connect_time.min(CONNECT_BACKOFF.maximum);
        let lifetime = CONNECTION_LIFETIME.mul_f64(context.rng.random_range(0.5..1.5));
        Self {
            node,
            expires_at: context.now + lifetime,
            suspicion_delay: SUSPICION_DELAY + extra_delay,
            silence_timeout: SILENCE_BACKOFF.compute_delay(0, &mut context.rng) + extra_delay,
            extra_ping_delay: Duration::ZERO,
            acknowledgement_delay: HEDGE_DELAY_MIN + connect_time,
            silence: None,
            idle_at: if has_shares { context.now } else { context.now + IDLE_DELAY },
            has_sent_request: false,
            health: Health::Up,
            late_answer_count: 0,
            answered_id: 0,
            answered_sent_at: context.now,
            reports_speed: has_shares,
            refused_shards: ShardMask::EMPTY,
            refused_at: None,
            is_unreliable: false,
            watch: None,
            stated_sizes: None,
            decoder: ResponseDecoder::new(
                context.state.shard_count,
                context.state.dictionary.clone(),
            ),
        }
    }

    pub(super) fn record_request(&mut self, now: Instant) {
        let is_first = !std::mem::replace(&mut self.has_sent_request, true) && self.watch.is_none();
        let is_idle = now >= std::mem::replace(&mut self.idle_at, now + IDLE_DELAY);
        let due_frame = match is_idle {
            true if is_first => DueFrame::First,
            true => DueFrame::Acknowledgement,
            false => DueFrame::Response,
        };
        self.silence.get_or_insert(Silence::new(now, due_frame));
    }

    pub(super) fn record_response(
        &mut self,
        now: Instant,
        is_notice: bool,
        has_unanswered_request: bool,
    ) {
        if self.is_unresponsive() {
            let timeout = PING_TIMEOUT_FACTOR * (self.suspicion_delay + self.extra_ping_delay);
            self.extra_ping_delay =
                timeout.min(self.silence_timeout).saturating_sub(self.suspicion_delay);
        }
        let due_frame = if is_notice { DueFrame::Progress } else { DueFrame::Response };
        // A node that reports a queue is compared with its peers by them.
        self.late_answer_count *= u32::from(!is_notice);
        self.silence = has_unanswered_request.then_some(Silence::new(now, due_frame));
        self.idle_at = now + IDLE_DELAY;
    }

    /// Notes an answer to the watch. It needs no quorum, so the silence after a request continues.
    pub(super) fn record_pong(&mut self, now: Instant, has_unanswered_request: bool) {
        let Some(silence) = &mut self.silence else { return };
        if self.stated_sizes.is_some() {
            // A gateway's pong shows that it lives, so the next ping is due as after a notice.
            self.record_response(now, true, has_unanswered_request);
        } else if silence.due_frame == DueFrame::Pong {
            self.record_response(now, false, has_unanswered_request);
        } else if silence.ping == Ping::Sent {
            silence.ping = Ping::Answered;
        }
    }

    pub(super) fn record_partial_frame(&mut self, now: Instant) {
        self.record_response(now, true, self.silence.is_some());
    }

    /// Notes the answer to request `id` of `sent_at`. Peers cannot see a slow path to this client alone.
    pub(super) fn record_latency(&mut self, now: Instant, id: u64, sent_at: Instant) {
        self.answered_id = self.answered_id.max(id);
        self.answered_sent_at = self.answered_sent_at.max(sent_at);
        let is_late = now > sent_at + 2 * self.suspicion_delay;
        if !is_late {
            self.extra_ping_delay /= 2;
        }
        self.late_answer_count = if is_late { self.late_answer_count.saturating_add(1) } else { 0 };
    }

    pub(super) fn record_health(&mut self, health: Health) {
        self.health = health;
        self.silence.take_if(|_| health == Health::Down);
    }

    pub(super) fn is_down(&self) -> bool {
        self.health == Health::Down
    }

    pub(super) fn is_slow(&self) -> bool {
        matches!(self.health, Health::Slow(_))
    }

    pub(super) fn is_unresponsive(&self) -> bool {
        self.silence.is_some_and(|silence| silence.is_unresponsive)
    }

    pub(super) fn is_healthy(&self) -> bool {
        self.health == Health::Up && self.refused_at.is_none() && !self.is_unresponsive()
    }

    pub(super) fn has_defect(&self, now: Instant) -> bool {
        self.rank_defects(now) != Default::default()
    }

    pub(super) fn is_late(&self) -> bool {
        self.late_answer_count >= LATE_ANSWER_COUNT_MAX
    }

    pub(super) fn has_expired(&self, now: Instant) -> bool {
        now >= self.expires_at || matches!(self.health, Health::Slow(time) if now >= time)
    }

    pub(super) fn watch_member(&mut self, context: &mut Context, member: NodeId) {
        if self.watch.is_none_or(|(_, watched)| watched != member) {
            let id = context.generate_request_id();
            context.statistics.probe_count += 1;
            self.watch = Some((id, member));
            if !self.has_sent_request {
                self.idle_at = context.now;
            }
            let request = match self.reports_speed {
                true => Request::WatchMemberSpeed(member),
                false => Request::WatchMember(member),
            };
            let frame = encode(&RequestFrame::new(id, request));
            context.actions.push_back(Action::Send(self.node, frame));
        }
    }

    /// Makes the node acknowledge the next request at once, if necessary by a new watch of `member`.
    pub(super) fn request_acknowledgement(&mut self, context: &mut Context, member: NodeId) {
        if context.now < self.idle_at {
            (self.watch, self.silence, self.idle_at) = (None, None, context.now);
            self.watch_member(context, member);
        }
    }

    pub(super) fn set_ping(&mut self, ping: Ping) {
        self.silence.iter_mut().for_each(|silence| silence.ping = ping);
    }

    /// Repeats the watch, which a node that [`Self::reports_speed`] answers at once.
    pub(super) fn send_ping(&mut self, context: &mut Context) {
        let Some((_, member)) = self.watch.take() else { return };
        match &mut self.silence {
            Some(silence) => silence.ping = Ping::Sent,
            None => self.silence = Some(Silence::new(context.now, DueFrame::Pong)),
        }
        self.watch_member(context, member);
    }

    /// Pings a gateway whose silence suggests that it has failed. Returns whether that ping is late too.
    pub(super) fn is_ping_late(&mut self, context: &mut Context) -> bool {
        let Some(suspicion_time) = self.find_suspicion_time() else { return false };
        match self.silence.filter(|it| !it.is_unresponsive).map(|silence| silence.ping) {
            Some(Ping::Due(time)) => context.has_reached(Timer::Silence, time),
            Some(_) if context.has_reached(Timer::Silence, suspicion_time) => {
                let time = context.now + self.suspicion_delay + self.extra_ping_delay;
                self.watch = None;
                self.watch_member(context, self.node);
                self.set_ping(Ping::Due(time));
                context.has_reached(Timer::Silence, time)
            }
            _ => false,
        }
    }

    pub(super) fn is_awaiting_frame(&self) -> bool {
        self.silence.is_some()
    }

    /// Returns from when the node's silence suggests that it has failed.
    pub(super) fn find_suspicion_time(&self) -> Option<Instant> {
        let Silence { since, due_frame, .. } = self.silence?;
        let promised_delay =
            if due_frame == DueFrame::Progress { SILENCE_MAX } else { Duration::ZERO };
        Some(since + promised_delay + self.suspicion_delay)
    }

    /// Returns when the node's silence closes the connection, after `doubling_count` others were closed.
    /// `other_delay` is the other connection's suspicion delay, which is long if it met congestion.
    pub(super) fn find_closing_time(
        &self,
        doubling_count: u32,
        other_delay: Duration,
    ) -> Option<Instant> {
        let Silence { since, due_frame, .. } = self.silence?;
        // A NAT drops all existing connections at once. If new ones are silent too, the cell has failed.
        if matches!(due_frame, DueFrame::First | DueFrame::Acknowledgement)
            && doubling_count < CONNECTION_COUNT_MAX as u32
        {
            return Some(since + self.suspicion_delay.max(other_delay));
        }
        let timeout = self.silence_timeout.saturating_mul(2u32.saturating_pow(doubling_count));
        Some(since + timeout.min(SILENCE_BACKOFF.maximum))
    }

    /// The higher, the sooner the connection is replaced.
    pub(super) fn rank_defects(&self, now: Instant) -> (bool, bool, bool) {
        (self.is_down(), self.refused_at.is_some(), self.has_expired(now))
    }
}
