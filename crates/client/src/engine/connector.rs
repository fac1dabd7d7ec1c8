//! Connects to one of several nodes. `journal/connection-racing.md` measures the alternatives.
//!
//! The result is the first live candidate in the given order, not the nearest one, so a herd from one
//! zone spreads evenly. At most one zone is down, so TCP connects to two zones race. Only the expected
//! winner gets a TLS handshake, which costs CPU. Another live node is connected meanwhile, in case the
//! greeting is late or redirects the client. The race always keeps one attempt, however slow it is.
//!
//! Among gateways, the nearest wins instead, so that a client's traffic stays in its zone.
//!
//! A node that queues a restore's handshake says so, which suspends the race.

use std::time::{Duration, Instant};

use freshledger_protocol::NodeId;
use freshledger_protocol::limits::{CELL_SIZE, QUORUM};
use freshledger_wire::schedule::{
    CallHeader, CallNotice, NOTICE_INTERVAL_MAX, ZONE_ROUND_TRIP_MAX,
};
use freshledger_wire::{AvoidedShares, Endpoint};
use rand::RngExt;

use super::context::{Action, Context};
use super::timers::Timer;
use super::tuning::{
    CALL_HANDSHAKE_DELAY, CONNECT_BACKOFF, CONNECT_TIME_FACTOR, HANDSHAKE_DELAY,
    IDLE_CONNECT_TIME_MAX, LOCAL_CONNECT_TIME_MAX, NOTICE_DELAY_MAX, REFUSAL_DELAY_MAX,
};

/// The zones of a deployment.
const ZONE_COUNT: usize = 3;
/// The races among the serving set alone. A large one may be unreachable as a whole, or be a lie.
const FALLBACK_RACE_COUNT: u32 = 2;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Untried,
    Connecting {
        started_at: Instant,
    },
    Connected {
        started_at: Instant,
        connect_time: Duration,
    },
    InHandshake {
        started_at: Instant,
    },
    /// Its node has queued the handshake, and took `connect_time` to say so.
    Queued {
        connect_time: Duration,
    },
    Failed,
}

impl Stage {
    fn is_open(self) -> bool {
        !matches!(self, Self::Untried | Self::Failed)
    }
}

/// Returns how long a connect to a live node may take, if another took `connect_time`.
fn compute_connect_timeout(connect_time: Duration) -> Duration {
    (connect_time + connect_time / 4).max(LOCAL_CONNECT_TIME_MAX)
}

pub(super) struct Connector {
    /// In order of preference.
    candidates: Vec<(Endpoint, Stage)>,
    pub(super) started_at: Instant,
    /// When further candidates get a TCP connect, and how often that has happened.
    race_at: Instant,
    race_count: u32,
    /// The earliest time of a further handshake.
    handshake_at: Instant,
    /// When a third connect starts, unless a connection is then ready for a further handshake.
    third_connect_at: Option<Instant>,
    /// Whether the first completed connect wins, which is probably in the client's zone.
    pub(super) prefers_nearest: bool,
    /// Gateways outside the serving set, which join the race once it has been slow.
    pub(super) fallback_nodes: Vec<NodeId>,
    /// Whether any TCP connect has completed.
    pub(super) has_connected: bool,
    /// Whether a greeting has made it go on. A second one does not.
    is_redirected: bool,
    /// Whether a notice has named another node.
    has_moved_call: bool,
    /// When the restore's admission or another notice is due, once a node has sent a notice.
    pub(super) admission_time: Option<Instant>,
    /// Whether the last notice was a refusal.
    pub(super) is_refused: bool,
    /// Whether each candidate was tried without success since the owner last reset this.
    pub(super) has_exhausted_candidates: bool,
}

impl Connector {
    /// Creates a connector that tries `postponed_nodes` only after all other `members`.
    pub(super) fn new(members: Vec<Endpoint>, postponed_nodes: &[NodeId], now: Instant) -> Self {
        let build_candidate = |member: Endpoint| {
            let is_postponed = postponed_nodes.contains(&member.id);
            (member, if is_postponed { Stage::Failed } else { Stage::Untried })
        };
        Self {
            candidates: members.into_iter().map(build_candidate).collect(),
            started_at: now,
            race_at: now,
            race_count: 0,
            handshake_at: now,
            third_connect_at: None,
            prefers_nearest: false,
            fallback_nodes: Vec::new(),
            has_connected: false,
            is_redirected: false,
            has_moved_call: false,
            admission_time: None,
            is_refused: false,
            has_exhausted_candidates: false,
        }
    }

    fn find_stage(&mut self, node: NodeId) -> Option<&mut Stage> {
        self.candidates.iter_mut().find(|(member, _)| member.id == node).map(|(_, stage)| stage)
    }

    pub(super) fn list_open_candidates(&self) -> impl Iterator<Item = &Endpoint> {
        self.candidates.iter().filter(|(_, stage)| stage.is_open()).map(|(member, _)| member)
    }

    pub(super) fn handle_connected(&mut self, node: NodeId, now: Instant) {
        if let Some(stage) = self.find_stage(node)
            && let Stage::Connecting { started_at } = *stage
        {
            *stage = Stage::Connected { started_at, connect_time: now - started_at };
            self.has_connected = true;
        }
    }

    pub(super) fn handle_failure(&mut self, context: &mut Context, node: NodeId) {
        let Some(stage) = self.find_stage(node) else { return };
        match std::mem::replace(stage, Stage::Failed) {
            Stage::Queued { .. } => return self.suspend_race(context.now),
            Stage::InHandshake { .. } => self.handshake_at = context.now,
            _ => {}
        }
        self.start_connect(context);
    }

    /// Takes a `notice` of `node` for the restore in its handshake, and ends the other attempts.
    pub(super) fn handle_notice(
        &mut self,
        context: &mut Context,
        node: NodeId,
        notice: CallNotice,
    ) {
        let connect_time = match self.find_stage(node) {
            Some(&mut Stage::InHandshake { started_at }) => context.now - started_at,
            Some(&mut Stage::Queued { connect_time }) => connect_time,
            _ => return,
        };
        let to_delay = |ms: u32, delay_max| Duration::from_millis(ms.into()).min(delay_max);
        let (own_stage, preferred_node, delay) = match notice {
            CallNotice::Queued { next_notice_ms } => (
                Stage::Queued { connect_time },
                node,
                to_delay(next_notice_ms, NOTICE_INTERVAL_MAX) + NOTICE_DELAY_MAX,
            ),
            CallNotice::Refused { retry_after_ms } => {
                let backoff = CONNECT_BACKOFF.compute_delay(0, &mut context.rng);
                (Stage::Untried, node, to_delay(retry_after_ms, REFUSAL_DELAY_MAX) + backoff)
            }
            CallNotice::Redirected(peer) if !std::mem::replace(&mut self.has_moved_call, true) => {
                (Stage::Failed, peer, Duration::ZERO)
            }
            CallNotice::Redirected(_) => (Stage::Failed, node, CONNECT_BACKOFF.initial),
        };
        for (member, stage) in &mut self.candidates {
            if stage.is_open() {
                *stage = if member.id == node { own_stage } else { Stage::Untried };
                context.actions.extend((!stage.is_open()).then_some(Action::Close(member.id)));
            }
        }
        self.candidates.sort_by_key(|(member, _)| member.id != preferred_node);
        self.is_refused = matches!(notice, CallNotice::Refused { .. });
        self.suspend_race(context.now + delay);
    }

    /// Lets the race begin anew at `time`.
    fn suspend_race(&mut self, time: Instant) {
        (self.admission_time, self.race_at, self.handshake_at) = (Some(time), time, time);
        (self.race_count, self.third_connect_at, self.prefers_nearest) = (0, None, false);
    }

    /// Takes the connection to `node` out of the race, and returns the time that it took.
    pub(super) fn take_connection(&mut self, node: NodeId, now: Instant) -> Option<Duration> {
        let stage = self.find_stage(node)?;
        let connect_time = match *stage {
            Stage::InHandshake { started_at } => now - started_at,
            Stage::Queued { connect_time } => connect_time,
            _ => return None,
        };
        *stage = Stage::Untried;
        if self.admission_time.is_some() {
            self.suspend_race(now);
        }
        (self.admission_time, self.is_refused) = (None, false);
        Some(connect_time)
    }

    /// Takes the `shares` in the greeting of `node`, after [`Self::take_connection`]. Returns whether
    /// this client avoids `node`. The race then goes on among the members that it does not avoid.
    pub(super) fn follow_redirect(
        &mut self,
        context: &mut Context,
        node: NodeId,
        shares: &AvoidedShares,
    ) -> bool {
        if self.is_redirected || shares.get_percent(node) == 0 {
            return false;
        }
        let percentile = context.rng.random_range(0..AvoidedShares::PERCENT_MAX);
        // A node behind a lossy link may find too many of its peers silent.
        let trusts_down = shares.count_down() <= CELL_SIZE - QUORUM;
        let is_avoided = |member: NodeId| match shares.get_percent(member) {
            AvoidedShares::DOWN => trusts_down,
            percent => percentile < percent,
        };
        if !is_avoided(node) || self.candidates.iter().all(|(member, _)| is_avoided(member.id)) {
            return false;
        }
        let avoided = self.list_open_candidates().filter(|member| is_avoided(member.id));
        context.actions.extend(avoided.map(|member| Action::Close(member.id)));
        self.candidates.retain(|(member, _)| !is_avoided(member.id));
        (self.is_redirected, self.started_at) = (true, context.now);
        if !self.has_handshake() {
            self.handshake_at = context.now;
        }
        if self.list_open_candidates().next().is_none() {
            self.race_at = context.now;
        }
        true
    }

    fn has_handshake(&self) -> bool {
        self.candidates.iter().any(|(_, stage)| matches!(stage, Stage::InHandshake { .. }))
    }

    pub(super) fn close_attempts(self, context: &mut Context) {
        context.actions.extend(self.list_open_candidates().map(|member| Action::Close(member.id)));
    }

    pub(super) fn advance_attempts(&mut self, context: &mut Context, header: Option<CallHeader>) {
        self.start_handshake(context, header);
        if self
            .third_connect_at
            .take_if(|time| context.has_reached(Timer::Connect, *time))
            .is_some()
            && self.list_open_candidates().count() == 2
            && self.list_connected().next().is_none()
        {
            self.start_connect(context);
        }
        if !context.has_reached(Timer::Handshake, self.handshake_at)
            || !context.has_reached(Timer::Connect, self.race_at)
        {
            return;
        }
        if self.candidates.iter().all(|(_, stage)| *stage != Stage::Untried) {
            // A slow handshake is no reason to search for other members.
            self.has_exhausted_candidates =
                self.candidates.iter().any(|(_, stage)| *stage == Stage::Failed)
                    || self
                        .candidates
                        .iter()
                        .all(|(_, stage)| matches!(stage, Stage::Connecting { .. }));
            let failed = self.candidates.iter_mut().filter(|(_, stage)| *stage == Stage::Failed);
            failed.for_each(|(_, stage)| *stage = Stage::Untried);
        }
        if self.race_count == FALLBACK_RACE_COUNT {
            let nodes = std::mem::take(&mut self.fallback_nodes);
            self.candidates.sort_by_key(|(member, _)| !nodes.contains(&member.id));
            let fallbacks = self.candidates.iter_mut().filter(|(it, _)| nodes.contains(&it.id));
            fallbacks
                .filter(|(_, stage)| *stage == Stage::Failed)
                .for_each(|(_, stage)| *stage = Stage::Untried);
        }
        if self.race_count == 1 {
            self.cancel_preferred_connect(context);
        }
        let connect_count =
            if self.prefers_nearest && self.race_count == 0 { ZONE_COUNT } else { 2 };
        (0..connect_count).for_each(|_| self.start_connect(context));
        self.race_at =
            context.now + CONNECT_BACKOFF.compute_delay(self.race_count, &mut context.rng);
        self.race_count += 1;
        context.has_reached(Timer::Connect, self.race_at);
    }

    /// Makes the preferred candidate untried again if no connect has completed. A full listen backlog
    /// drops a SYN, and a herd that moved on to its next candidates would spread unevenly.
    fn cancel_preferred_connect(&mut self, context: &mut Context) {
        let is_connecting = |stage: &Stage| matches!(stage, Stage::Connecting { .. });
        let connect_count =
            self.candidates.iter().filter(|(_, stage)| is_connecting(stage)).count();
        if connect_count > 1
            && connect_count == self.list_open_candidates().count()
            && let Some((member, stage)) = self.candidates.first_mut()
            && is_connecting(stage)
        {
            context.actions.push_back(Action::Close(member.id));
            *stage = Stage::Untried;
        }
    }

    /// Starts the first untried candidate, preferably in a zone without an attempt.
    fn start_connect(&mut self, context: &mut Context) {
        for (member, stage) in &mut self.candidates {
            if *stage == Stage::Untried && context.reserved_nodes.contains(&member.id) {
                *stage = Stage::Failed;
            }
        }
        let untried =
            self.candidates.iter().enumerate().filter(|(_, (_, stage))| *stage == Stage::Untried);
        let best = untried.min_by_key(|(_, (member, _))| {
            self.list_open_candidates().any(|other| other.zone == member.zone)
        });
        if let Some((index, (member, _))) = best {
            context.actions.push_back(Action::Connect(member.id, member.address.clone()));
            self.candidates[index].1 = Stage::Connecting { started_at: context.now };
        }
    }

    /// Returns the index, the start and the duration of each completed connect without a handshake.
    fn list_connected(&self) -> impl Iterator<Item = (usize, Instant, Duration)> {
        self.candidates.iter().enumerate().filter_map(|(index, (_, stage))| match *stage {
            Stage::Connected { started_at, connect_time } => {
                Some((index, started_at, connect_time))
            }
            _ => None,
        })
    }

    /// Returns whether the connected candidate at `index` must still wait for a preferred one, which
    /// may take a quarter longer than a connect to any other zone than the client's.
    fn must_await_preferred(&mut self, context: &mut Context, index: usize) -> bool {
        let (member, Stage::Connected { started_at, .. }) = &self.candidates[index] else {
            return false;
        };
        let mut preferred = self.candidates[..index].iter();
        if self.prefers_nearest
            || !preferred.any(|(_, stage)| matches!(stage, Stage::Connecting { .. }))
        {
            return false;
        }
        let remote_connect = self.list_connected().find(|(other, _, connect_time)| {
            *connect_time > LOCAL_CONNECT_TIME_MAX || self.candidates[*other].0.zone != member.zone
        });
        if let Some((_, started_at, connect_time)) = remote_connect {
            return !context
                .has_reached(Timer::Handshake, started_at + compute_connect_timeout(connect_time));
        }
        let started_at = *started_at;
        // A third connect measures the round trip that the preferred one should take.
        if self.list_open_candidates().count() == 2
            && context.has_reached(Timer::Connect, started_at + LOCAL_CONNECT_TIME_MAX)
        {
            self.start_connect(context);
        }
        !context.has_reached(Timer::Handshake, started_at + ZONE_ROUND_TRIP_MAX)
    }

    fn start_handshake(&mut self, context: &mut Context, header: Option<CallHeader>) {
        let Some((index, started_at, connect_time)) = self.list_connected().next() else { return };
        if !context.has_reached(Timer::Handshake, self.handshake_at)
            || self.must_await_preferred(context, index)
        {
            return;
        }
        let is_first = !self.has_handshake();
        // In a congested network, a late connect is no sign of a failed zone.
        self.third_connect_at =
            (is_first && header.is_none() && connect_time <= ZONE_ROUND_TRIP_MAX)
                .then(|| started_at + compute_connect_timeout(connect_time));
        let (member, stage) = &mut self.candidates[index];
        let header = header.map(|it| CallHeader { is_redirected: self.has_moved_call, ..it });
        context.actions.push_back(Action::Handshake(member.id, header));
        *stage = Stage::InHandshake { started_at };
        // Two late handshakes indicate an overload rather than a pause.
        let delay = match (is_first, header) {
            (true, None) => HANDSHAKE_DELAY,
            (true, Some(_)) => CALL_HANDSHAKE_DELAY,
            (false, _) => CONNECT_BACKOFF.maximum,
        };
        let queue_time = connect_time.saturating_sub(IDLE_CONNECT_TIME_MAX);
        self.handshake_at = context.now
            + delay
            + (2 * connect_time + CONNECT_TIME_FACTOR * queue_time).min(CONNECT_BACKOFF.maximum);
    }
}
