//! Outgoing messages, withheld until the WAL record that they depend on is synced.
//!
//! A frame is stamped when it leaves. That is equivalent to stamping each message at its creation,
//! because a newer incarnation of the sender or the receiver purges the queued messages.

use std::collections::BTreeMap;
use std::time::Duration;

use freshledger_protocol::{FormatVersion, NodeId, ShardMask, encode};

use super::frame::{ManifestStamp, PeerMessage, VersionStamp};
use super::frame_pacing::FramePacer;
use super::incarnation::IncarnationVector;
use super::traffic::{TrafficCounts, TrafficKind};
use crate::Output;

/// Messages for one peer that may wait for a stalled WAL. Further ones are dropped.
const WITHHELD_COUNT_MAX: usize = 16_384;
/// A frame is closed once its messages take this many bytes.
pub(super) const FRAME_BYTES_TARGET: usize = 1 << 20;

#[derive(Debug, Default)]
struct PeerQueue {
    sendable: Vec<PeerMessage>,
    withheld: Vec<(u64, PeerMessage)>,
    awaiting_flush: Option<PeerMessage>,
    /// Whether the next flush sends a frame, even one without messages.
    is_frame_due: bool,
    /// Whether `sendable` holds a message that waits only for the [`FramePacer`].
    has_paced_message: bool,
    /// When the last frame was sent.
    sent_at: Duration,
}

impl PeerQueue {
    fn push(&mut self, required_sequence: u64, synced_sequence: u64, message: PeerMessage) {
        if required_sequence <= synced_sequence {
            self.push_sendable(message);
        } else if self.withheld.len() < WITHHELD_COUNT_MAX {
            self.withheld.push((required_sequence, message));
        }
    }

    fn push_sendable(&mut self, message: PeerMessage) {
        match TrafficKind::from_message(&message) {
            // Heartbeats measure the delay that sets the pace.
            TrafficKind::Heartbeat | TrafficKind::Control => self.is_frame_due = true,
            TrafficKind::Forward | TrafficKind::Commit | TrafficKind::Report => {}
            _ => self.has_paced_message = true,
        }
        self.sendable.push(message);
    }

    /// Returns when the messages need a frame, apart from the [`FramePacer`]. Deferrable messages alone
    /// need one only if the peer has had none for `spacing`.
    fn find_due_time(&self, spacing: Duration) -> Option<Duration> {
        let due_time = if self.has_paced_message { Duration::ZERO } else { self.sent_at + spacing };
        (self.has_paced_message || !(self.sendable.is_empty() || self.is_frame_due))
            .then_some(due_time)
    }
}

#[derive(Debug, Default)]
pub(super) struct Outbox {
    queues: BTreeMap<NodeId, PeerQueue>,
    synced_sequence: u64,
    /// When the first deferred message must be sent.
    deadline: Option<Duration>,
    pub(super) pacer: FramePacer,
    pub(super) traffic: TrafficCounts,
}

impl Outbox {
    pub(super) fn send(&mut self, to: NodeId, message: PeerMessage) {
        self.send_after_sync(0, to, message);
    }

    /// Queues `message` until WAL record `sequence` is durable.
    pub(super) fn send_after_sync(&mut self, sequence: u64, to: NodeId, message: PeerMessage) {
        self.queues.entry(to).or_default().push(sequence, self.synced_sequence, message);
    }

    /// Queues `message` until all of the node's present state is durable. It replaces an earlier
    /// such message of the same flush.
    pub(super) fn send_after_flush(&mut self, to: NodeId, message: PeerMessage) {
        self.queues.entry(to).or_default().awaiting_flush = Some(message);
    }

    /// Notes that the records up to `sequence` hold all of the node's state.
    pub(super) fn finish_flush(&mut self, sequence: u64) {
        for queue in self.queues.values_mut() {
            if let Some(message) = queue.awaiting_flush.take() {
                queue.push(sequence, self.synced_sequence, message);
            }
        }
    }

    /// Makes the next flush send a frame to `to`, even one without messages.
    pub(super) fn send_vector(&mut self, to: NodeId) {
        self.queues.entry(to).or_default().is_frame_due = true;
    }

    pub(super) fn release_synced(&mut self, sequence: u64) {
        self.synced_sequence = sequence;
        for queue in self.queues.values_mut() {
            let mut withheld = std::mem::take(&mut queue.withheld);
            for (_, message) in withheld.extract_if(.., |(required, _)| *required <= sequence) {
                queue.push_sendable(message);
            }
            queue.withheld = withheld;
        }
    }

    pub(super) fn purge_peer(&mut self, peer: NodeId) {
        self.queues.remove(&peer);
    }

    pub(super) fn purge_all(&mut self) {
        self.queues.clear();
    }

    /// Decides which peers get a frame now. `spacing` is that of deferrable messages.
    pub(super) fn schedule_frames(&mut self, now: Duration, spacing: Duration) {
        let (send_time, mut has_paced_frame) = (self.pacer.get_send_time(), false);
        self.deadline = None;
        for queue in self.queues.values_mut() {
            match queue.find_due_time(spacing).map(|time| time.max(send_time)) {
                Some(time) if time <= now => (queue.is_frame_due, has_paced_frame) = (true, true),
                _ if queue.is_frame_due => {}
                time => self.deadline = self.deadline.into_iter().chain(time).min(),
            }
            if queue.is_frame_due {
                (queue.sent_at, queue.has_paced_message) = (now, false);
            }
        }
        if has_paced_frame {
            self.pacer.record_frames(now);
        }
    }

    pub(super) fn has_due_frame(&self) -> bool {
        self.queues.values().any(|queue| queue.is_frame_due)
    }

    /// Adds the result of `build_message` to the frame of each peer that is due to get one.
    pub(super) fn extend_due_frames(
        &mut self,
        mut build_message: impl FnMut(NodeId) -> Option<PeerMessage>,
    ) {
        for (&peer, queue) in self.queues.iter_mut().filter(|(_, queue)| queue.is_frame_due) {
            queue.sendable.extend(build_message(peer));
        }
    }

    pub(super) fn next_deadline(&self) -> Option<Duration> {
        self.deadline
    }

    /// Emits the frames that are due, in the encoding of [`Frame`](super::frame::Frame).
    pub(super) fn emit_frames(
        &mut self,
        manifest: ManifestStamp,
        active: FormatVersion,
        vector: &IncarnationVector,
        fenced_shards: Option<ShardMask>,
        outputs: &mut Vec<Output>,
    ) {
        let stamp = VersionStamp { active, supported: FormatVersion::NEWEST };
        let encode_frame = |messages: &[PeerMessage]| match fenced_shards {
            Some(shards) => encode(&(manifest, vector, messages, stamp, shards)),
            None => encode(&(manifest, vector, messages, stamp)),
        };
        for (&to, queue) in &mut self.queues {
            if !queue.is_frame_due {
                continue;
            }
            let mut remaining = &queue.sendable[..];
            while std::mem::take(&mut queue.is_frame_due) || !remaining.is_empty() {
                let (messages, rest) = remaining.split_at(fill_frame(remaining, &mut self.traffic));
                outputs.push(Output::Send { to, frame: encode_frame(messages) });
                remaining = rest;
            }
            queue.sendable.clear();
        }
    }
}

/// Returns how many of `messages` the next frame holds, and adds that frame to `traffic`.
fn fill_frame(messages: &[PeerMessage], traffic: &mut TrafficCounts) -> usize {
    let (mut frame_kind, mut frame_bytes, mut message_count) = (TrafficKind::Control, 0, 0);
    while frame_bytes < FRAME_BYTES_TARGET
        && let Some(message) = messages.get(message_count)
    {
        let kind = TrafficKind::from_message(message);
        let byte_count = borsh::object_length(message).expect("lengths fit in a u32");
        traffic[kind as usize].message_count += 1;
        traffic[kind as usize].byte_count += byte_count as u64;
        frame_kind = frame_kind.min(kind);
        frame_bytes += byte_count;
        message_count += 1;
    }
    traffic[frame_kind as usize].frame_count += 1;
    message_count
}
