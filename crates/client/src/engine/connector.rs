//! Connects to one of several nodes. `journal/connection-racing.md` measures the alternatives.
//!
//! The result is the first live candidate in the given order, not the nearest one, so a herd from one
//! zone spreads evenly. At most one zone is down, so TCP connects to two zones race. Only the expected
//! winner gets a TLS handshake, which costs CPU. No attempt is canceled before another has succeeded.

use std::time::{Duration, Instant};

use freshledger_protocol::{Member, NodeId};

use super::context::{Action, Context};
use super::tuning::{CONNECT_BACKOFF, CONNECT_TIME_FACTOR, HANDSHAKE_DELAY, ZONE_ROUND_TRIP};

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Untried,
    Connecting { started_at: Instant },
    Connected { started_at: Instant, connect_time: Duration },
    InHandshake { started_at: Instant },
    Failed,
}

pub(super) struct Connector {
    /// In order of preference.
    candidates: Vec<(Member, Stage)>,
    pub(super) started_at: Instant,
    /// When further candidates get a TCP connect, and how often that has happened.
    race_at: Instant,
    race_count: u32,
    /// The earliest time of a further handshake.
    handshake_at: Instant,
    /// Whether each candidate was tried without success since the owner last reset this.
    pub(super) has_exhausted_candidates: bool,
}

impl Connector {
    /// Creates a connector that tries `postponed_node` only after all other `members`.
    pub(super) fn new(members: Vec<Member>, postponed_node: Option<NodeId>, now: Instant) -> Self {
        let build_candidate = |member: Member| {
            let is_postponed = Some(member.id) == postponed_node;
            (member, if is_postponed { Stage::Failed } else { Stage::Untried })
        };
        Self {
            candidates: members.into_iter().map(build_candidate).collect(),
            started_at: now,
            race_at: now,
            race_count: 0,
            handshake_at: now,
            has_exhausted_candidates: false,
        }
    }

    fn find_stage(&mut self, node: NodeId) -> Option<&mut Stage> {
        self.candidates.iter_mut().find(|(member, _)| member.id == node).map(|(_, stage)| stage)
    }

    fn list_open_candidates(&self) -> impl Iterator<Item = &Member> {
        let open = self
            .candidates
            .iter()
            .filter(|(_, stage)| !matches!(stage, Stage::Untried | Stage::Failed));
        open.map(|(member, _)| member)
    }

    pub(super) fn handle_connected(&mut self, node: NodeId, now: Instant) {
        if let Some(stage) = self.find_stage(node)
            && let Stage::Connecting { started_at } = *stage
        {
            *stage = Stage::Connected { started_at, connect_time: now - started_at };
        }
    }

    pub(super) fn handle_failure(&mut self, context: &mut Context, node: NodeId) {
        let Some(stage) = self.find_stage(node) else { return };
        if matches!(std::mem::replace(stage, Stage::Failed), Stage::InHandshake { .. }) {
            self.handshake_at = context.now;
        }
        self.start_connect(context);
    }

    /// Takes the connection to `node` out of the race, and returns the time that it took.
    pub(super) fn take_connection(&mut self, node: NodeId, now: Instant) -> Option<Duration> {
        let stage = self.find_stage(node)?;
        let Stage::InHandshake { started_at } = *stage else { return None };
        *stage = Stage::Untried;
        Some(now - started_at)
    }

    pub(super) fn close_attempts(self, context: &mut Context) {
        context.actions.extend(self.list_open_candidates().map(|member| Action::Close(member.id)));
    }

    pub(super) fn advance_attempts(&mut self, context: &mut Context) {
        self.start_handshake(context);
        if !context.has_reached(self.handshake_at) || !context.has_reached(self.race_at) {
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
        self.start_connect(context);
        self.start_connect(context);
        self.race_at =
            context.now + CONNECT_BACKOFF.compute_delay(self.race_count, &mut context.rng);
        self.race_count += 1;
        context.has_reached(self.race_at);
    }

    /// Starts the first untried candidate, preferably in a zone without an attempt.
    fn start_connect(&mut self, context: &mut Context) {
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

    fn start_handshake(&mut self, context: &mut Context) {
        let late_count = self
            .candidates
            .iter()
            .filter(|(_, stage)| matches!(stage, Stage::InHandshake { .. }))
            .count();
        let mut has_preferred_attempt = false;
        for (member, stage) in &mut self.candidates {
            has_preferred_attempt |= matches!(stage, Stage::Connecting { .. });
            let Stage::Connected { started_at, connect_time } = *stage else { continue };
            let preference_ends_at =
                started_at + (connect_time + connect_time / 4).max(ZONE_ROUND_TRIP);
            if context.has_reached(self.handshake_at)
                && (!has_preferred_attempt || context.has_reached(preference_ends_at))
            {
                context.actions.push_back(Action::Handshake(member.id));
                *stage = Stage::InHandshake { started_at };
                // Two late handshakes indicate an overload rather than a pause.
                let delay = if late_count == 0 { HANDSHAKE_DELAY } else { CONNECT_BACKOFF.maximum };
                let queue_time = connect_time.saturating_sub(ZONE_ROUND_TRIP);
                self.handshake_at = context.now
                    + delay
                    + (2 * connect_time + CONNECT_TIME_FACTOR * queue_time)
                        .min(CONNECT_BACKOFF.maximum);
            }
            return;
        }
    }
}
