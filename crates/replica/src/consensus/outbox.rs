//! Outgoing messages, withheld until the WAL record that they depend on is synced.
//!
//! A frame is stamped when it leaves. That is equivalent to stamping each message at its creation,
//! because a newer incarnation of the sender or the receiver purges the queued messages.

use std::collections::BTreeMap;
use std::time::Duration;

use freshledger_protocol::{FormatVersion, NodeId, ShardMask, encode};

use super::frame::{ManifestStamp, PeerMessage, VersionStamp};
use super::incarnation::IncarnationVector;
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
    /// When the last frame was sent.
    sent_at: Duration,
}

impl PeerQueue {
    fn push(&mut self, required_sequence: u64, synced_sequence: u64, message: PeerMessage) {
        if required_sequence <= synced_sequence {
            self.is_frame_due |= !message.is_deferrable();
            self.sendable.push(message);
        } else if self.withheld.len() < WITHHELD_COUNT_MAX {
            self.withheld.push((required_sequence, message));
        }
    }
}

#[derive(Debug, Default)]
pub(super) struct Outbox {
    queues: BTreeMap<NodeId, PeerQueue>,
    synced_sequence: u64,
    /// When the first deferred message must be sent.
    deadline: Option<Duration>,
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
            for (_, message) in queue.withheld.extract_if(.., |(required, _)| *required <= sequence)
            {
                queue.is_frame_due |= !message.is_deferrable();
                queue.sendable.push(message);
            }
        }
    }

    pub(super) fn purge_peer(&mut self, peer: NodeId) {
        self.queues.remove(&peer);
    }

    pub(super) fn purge_all(&mut self) {
        self.queues.clear();
    }

    /// Decides which peers get a frame now. Deferrable messages alone cause one only if the peer has
    /// had none for `spacing`.
    pub(super) fn schedule_frames(&mut self, now: Duration, spacing: Duration) {
        let deadlines =
            self.queues.values_mut().filter(|queue| !queue.sendable.is_empty()).filter_map(
                |queue| {
                    queue.is_frame_due |= now >= queue.sent_at + spacing;
                    if queue.is_frame_due {
                        queue.sent_at = now;
                    }
                    (!queue.is_frame_due).then(|| queue.sent_at + spacing)
                },
            );
        self.deadline = deadlines.min();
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
                let mut byte_count = 0;
                let fits = |message: &&PeerMessage| {
                    let has_capacity = byte_count < FRAME_BYTES_TARGET;
                    byte_count += borsh::object_length(message).expect("lengths fit in a u32");
                    has_capacity
                };
                let (messages, rest) =
                    remaining.split_at(remaining.iter().take_while(fits).count());
                outputs.push(Output::Send { to, frame: encode_frame(messages) });
                remaining = rest;
            }
            queue.sendable.clear();
        }
    }
}
