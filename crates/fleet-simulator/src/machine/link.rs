//! A machine's network interface: one FIFO queue for both directions, which drops at its tail.

use std::time::Duration;

use super::packet::Packet;
use crate::Config;

#[derive(Default)]
pub(super) struct Link {
    busy_until: Duration,
}

impl Link {
    /// Returns when `packet` has passed the link, or `None` if the queue is full.
    pub(super) fn queue_packet(
        &mut self,
        config: &Config,
        now: Duration,
        packet: &Packet,
    ) -> Option<Duration> {
        if self.busy_until > now + config.link_delay_max {
            return None;
        }
        self.busy_until = self.busy_until.max(now) + Self::compute_duration(config, packet);
        Some(self.busy_until)
    }

    pub(super) fn compute_duration(config: &Config, packet: &Packet) -> Duration {
        // A scaled run has as many rounds of gateways, with fewer reads in each.
        let byte_count = packet.count_bytes() as u64
            * u64::from(if packet.connection.is_upstream() { config.scale } else { 1 });
        let duration_ns = 1_000_000_000 / u64::from(config.packet_rate)
            + 1_000 * byte_count / u64::from(config.bandwidth_mb);
        let scale = packet.get_weight(config.scale);
        Duration::from_nanos(duration_ns) * scale
    }

    pub(super) fn add_stall(&mut self, now: Duration, duration: Duration) {
        self.busy_until = self.busy_until.max(now) + duration;
    }
}
