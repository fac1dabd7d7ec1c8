//! One end of a TCP connection, with Linux's timers.
//!
//! It has a congestion window, selective and delayed acknowledgements, a tail loss probe and a
//! retransmission timeout. Paths keep packets in order, so a segment is lost once a later one arrives.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use super::packet::{Acknowledgement, Message, PacketBody, Segment, Timestamp};

/// A client starts further connects beside an unanswered one, at about this interval.
const SYN_TIMEOUT: Duration = Duration::from_millis(500);
const RETRANSMISSION_TIMEOUT_MIN: Duration = Duration::from_millis(200);
const BACKOFF_EXPONENT_MAX: u32 = 9;
const ACKNOWLEDGEMENT_DELAY: Duration = Duration::from_millis(40);
/// In segments.
const WINDOW_INITIAL: f64 = 10.0;
const WINDOW_MIN: f64 = 4.0;
const WINDOW_DECREASE_FACTOR: f64 = 0.7;
/// Between these sizes, the send buffer holds two congestion windows.
const SEND_BUFFER_BYTES_MIN: usize = 85 << 10;
const SEND_BUFFER_BYTES_MAX: usize = 4 << 20;

#[derive(Default)]
struct Receiver {
    next_sequence: u64,
    out_of_order: BTreeMap<u64, Arc<Segment>>,
    echo: Timestamp,
    acknowledge_at: Option<Duration>,
}

impl Receiver {
    fn handle_segment(
        &mut self,
        now: Duration,
        segment: Arc<Segment>,
        mut deliver: impl FnMut(Message),
    ) {
        let is_urgent = segment.sequence != self.next_sequence
            || !self.out_of_order.is_empty()
            || self.acknowledge_at.is_some();
        self.acknowledge_at = Some(if is_urgent { now } else { now + ACKNOWLEDGEMENT_DELAY });
        if segment.sequence >= self.next_sequence {
            self.out_of_order.insert(segment.sequence, segment);
        }
        while let Some(segment) = self.out_of_order.remove(&self.next_sequence) {
            self.next_sequence += 1;
            segment.messages.iter().cloned().for_each(&mut deliver);
        }
    }

    fn take_acknowledgement(&mut self) -> Acknowledgement {
        self.acknowledge_at = None;
        Acknowledgement {
            next_sequence: self.next_sequence,
            selected_sequences: self.out_of_order.keys().copied().collect(),
            echo: self.echo,
        }
    }
}

#[derive(Default)]
pub(super) struct Endpoint {
    receiver: Receiver,
    segment_bytes_max: usize,
    next_sequence: u64,
    unsent: VecDeque<Segment>,
    /// In order of transmission.
    in_flight: VecDeque<(Timestamp, Arc<Segment>)>,
    lost: BTreeMap<u64, Arc<Segment>>,
    /// The bytes of the three collections.
    buffered_bytes: usize,
    transmission_count: u64,
    newest_echo: Timestamp,
    /// The smoothed round-trip time and its mean deviation, once the connection is established.
    round_trip: Option<(Duration, Duration)>,
    window: f64,
    /// The last transmission before the window's last decrease. Slow start lasts until there is one.
    recovery_point: Option<u64>,
    /// The start of the retransmission timer, and its expirations since the last acknowledgement.
    timer_started_at: Duration,
    timeout_count: u32,
    has_sent_probe: bool,
    /// Since when data has waited without any acknowledgement.
    pub(super) unacknowledged_since: Option<Duration>,
}

impl Endpoint {
    pub(super) fn new(segment_bytes_max: usize) -> Self {
        Self { segment_bytes_max, window: WINDOW_INITIAL, ..Self::default() }
    }

    pub(super) fn is_established(&self) -> bool {
        self.round_trip.is_some()
    }

    /// Returns whether the queued messages exceed the send buffer.
    pub(super) fn is_blocked(&self) -> bool {
        let buffer_bytes = 2 * self.window as usize * self.segment_bytes_max;
        self.buffered_bytes > buffer_bytes.clamp(SEND_BUFFER_BYTES_MIN, SEND_BUFFER_BYTES_MAX)
    }

    pub(super) fn queue_message(&mut self, message: Message) {
        let mut remaining_bytes = message.count_bytes();
        self.buffered_bytes += remaining_bytes;
        loop {
            if self.unsent.back().is_none_or(|last| last.byte_count == self.segment_bytes_max) {
                let sequence = self.next_sequence;
                self.unsent.push_back(Segment { sequence, byte_count: 0, messages: Vec::new() });
                self.next_sequence += 1;
            }
            let last = self.unsent.back_mut().expect("a segment has space");
            let byte_count = remaining_bytes.min(self.segment_bytes_max - last.byte_count);
            last.byte_count += byte_count;
            remaining_bytes -= byte_count;
            if remaining_bytes == 0 {
                return last.messages.push(message);
            }
        }
    }

    pub(super) fn handle_packet(
        &mut self,
        now: Duration,
        body: PacketBody,
        deliver: impl FnMut(Message),
    ) {
        if body.acknowledgement.echo > self.newest_echo {
            self.handle_acknowledgement(now, &body.acknowledgement);
        }
        if let Some((timestamp, segment)) = body.data {
            self.receiver.echo = timestamp;
            self.receiver.handle_segment(now, segment, deliver);
        }
    }

    fn handle_acknowledgement(&mut self, now: Duration, acknowledgement: &Acknowledgement) {
        self.newest_echo = acknowledgement.echo;
        let sample = now - acknowledgement.echo.sent_at;
        self.round_trip =
            Some(self.round_trip.map_or((sample, sample / 2), |(mean, deviation)| {
                ((7 * mean + sample) / 8, (3 * deviation + mean.abs_diff(sample)) / 4)
            }));
        let is_window_used = 2.0 * self.in_flight.len() as f64 >= self.window;
        let arrived =
            self.lost.extract_if(.., |_, segment| acknowledgement.covers_segment(segment));
        self.buffered_bytes -= arrived.map(|(_, segment)| segment.byte_count).sum::<usize>();
        while let Some((timestamp, segment)) =
            self.in_flight.pop_front_if(|(timestamp, segment)| {
                *timestamp <= acknowledgement.echo || acknowledgement.covers_segment(segment)
            })
        {
            if !acknowledgement.covers_segment(&segment) {
                self.record_loss(timestamp, segment);
                continue;
            }
            self.buffered_bytes -= segment.byte_count;
            if is_window_used {
                self.window += self.recovery_point.map_or(1.0, |_| self.window.recip());
            }
        }
        (self.timer_started_at, self.timeout_count, self.has_sent_probe) = (now, 0, false);
        self.unacknowledged_since = (self.buffered_bytes > 0).then_some(now);
    }

    fn record_loss(&mut self, timestamp: Timestamp, segment: Arc<Segment>) {
        self.lost.insert(segment.sequence, segment);
        if Some(timestamp.transmission_number) > self.recovery_point {
            self.recovery_point = Some(self.transmission_count);
            self.window = WINDOW_MIN.max(self.window * WINDOW_DECREASE_FACTOR);
        }
    }

    /// Returns when the retransmission timer expires, and whether it then sends a tail loss probe.
    fn find_retransmission_time(&self) -> Option<(Duration, bool)> {
        self.in_flight.front()?;
        let Some((mean, deviation)) = self.round_trip else {
            return Some((self.timer_started_at + SYN_TIMEOUT, false));
        };
        let timeout = (mean + RETRANSMISSION_TIMEOUT_MIN.max(4 * deviation))
            * (1 << self.timeout_count.min(BACKOFF_EXPONENT_MAX));
        // The acknowledgement of a single segment may be delayed, so it gets no early probe.
        let is_probe = !self.has_sent_probe && self.in_flight.len() > 1 && 2 * mean < timeout;
        Some((self.timer_started_at + if is_probe { 2 * mean } else { timeout }, is_probe))
    }

    pub(super) fn next_deadline(&self) -> Option<Duration> {
        let retransmission_time = self.find_retransmission_time().map(|(time, _)| time);
        retransmission_time.into_iter().chain(self.receiver.acknowledge_at).min()
    }

    pub(super) fn handle_timeout(&mut self, now: Duration) {
        let Some((_, is_probe)) = self.find_retransmission_time().filter(|(time, _)| now >= *time)
        else {
            return;
        };
        self.has_sent_probe = true;
        if is_probe {
            self.lost.extend(self.in_flight.pop_back().map(|(_, last)| (last.sequence, last)));
            return;
        }
        self.timeout_count += 1;
        while let Some((timestamp, segment)) = self.in_flight.pop_front() {
            self.record_loss(timestamp, segment);
        }
    }

    /// Returns the next packet to send, and whether it is a retransmission.
    pub(super) fn poll_packet(&mut self, now: Duration) -> Option<(PacketBody, bool)> {
        let is_open = self.is_established() && self.timeout_count == 0;
        let has_window = self.in_flight.len() < if is_open { self.window as usize } else { 1 };
        let is_retransmission = has_window && !self.lost.is_empty();
        let segment = match is_retransmission {
            true => self.lost.pop_first().map(|(_, segment)| segment),
            false => self.unsent.pop_front_if(|_| has_window).map(Arc::new),
        };
        let data = segment.map(|segment| {
            self.transmission_count += 1;
            self.timer_started_at = match is_retransmission || !self.has_sent_probe {
                true => now,
                false => self.timer_started_at,
            };
            self.unacknowledged_since.get_or_insert(now);
            (Timestamp { transmission_number: self.transmission_count, sent_at: now }, segment)
        });
        self.in_flight.extend(data.clone());
        (data.is_some() || self.receiver.acknowledge_at.is_some_and(|at| now >= at)).then(|| {
            (
                PacketBody { data, acknowledgement: self.receiver.take_acknowledgement() },
                is_retransmission,
            )
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SEGMENT_BYTES: usize = 1_000;

    /// Sends a SYN and then `segment_count` segments, with a round trip of 2 ms. Drops the sender's
    /// packets at `dropped_indexes`. Returns the millisecond at which the data is delivered.
    fn measure_transfer(segment_count: usize, dropped_indexes: &[usize]) -> u64 {
        let mut endpoints = [Endpoint::new(SEGMENT_BYTES), Endpoint::new(SEGMENT_BYTES)];
        let frame = Message::from_payload(vec![7; segment_count * SEGMENT_BYTES - 100]);
        let (mut packets, mut delivery_times, mut indexes) = (Vec::new(), Vec::new(), 0..);
        endpoints[0].queue_message(Message::Syn);
        for time_ms in 0..2_000 {
            let now = Duration::from_millis(time_ms);
            for (destination, body) in std::mem::take(&mut packets) {
                let (endpoint, mut messages): (&mut Endpoint, _) =
                    (&mut endpoints[destination], Vec::new());
                endpoint.handle_packet(now, body, |message| messages.push(message));
                messages.into_iter().for_each(|message| match message {
                    Message::Syn => endpoint.queue_message(Message::SynAck),
                    Message::SynAck => endpoint.queue_message(frame.clone()),
                    _ => delivery_times.push(time_ms),
                });
            }
            for (source, endpoint) in endpoints.iter_mut().enumerate() {
                endpoint.handle_timeout(now);
                while let Some((body, _)) = endpoint.poll_packet(now) {
                    if source == 1 || !dropped_indexes.contains(&indexes.next().unwrap()) {
                        packets.push((1 - source, body));
                    }
                }
            }
        }
        assert_eq!((delivery_times.len(), endpoints[0].buffered_bytes), (1, 0));
        delivery_times[0]
    }

    #[test]
    fn slow_start_doubles_the_window_in_each_round_trip() {
        assert_eq!([10, 11, 30, 31].map(|count| measure_transfer(count, &[])), [3, 5, 5, 7]);
    }

    #[test]
    fn loss_costs_a_round_trip_a_probe_or_a_timeout() {
        for (segment_count, dropped_indexes, expected_ms) in
            [(5, &[2][..], 5), (4, &[3, 4], 11), (1, &[1], 205), (1, &[1, 2], 609), (1, &[0], 503)]
        {
            assert_eq!(
                measure_transfer(segment_count, dropped_indexes),
                expected_ms,
                "{dropped_indexes:?}"
            );
        }
    }
}
