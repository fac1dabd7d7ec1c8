//! The physical hosts that all machines share. In the calibrated model they delay every packet in
//! proportion to the traffic of the whole deployment, also between two idle machines. Nodes that share
//! a server also share its link.

use std::collections::HashMap;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rand_distr::Exp1;

use super::Packet;
use super::link::Link;
use crate::Config;
use crate::config::ZONE_COUNT;

/// The time constant of the packet rate's moving average.
const AVERAGING_DURATION: Duration = Duration::from_millis(100);
/// The packets in a second at which the mean wait is [`Config::host_delay`].
const UNIT_PACKET_RATE: f64 = 100_000.0;

pub(crate) struct SharedHosts {
    config: Config,
    rng: SmallRng,
    packet_rate: f64,
    /// The time for which the link of each server is still busy. Empty if no server is shared.
    server_backlogs: Vec<Duration>,
    /// For each source and destination, the arrival time of the last packet. No later one overtakes it.
    arrival_times: HashMap<(u32, u32), Duration>,
}

impl SharedHosts {
    pub(crate) fn new(config: Config) -> Self {
        let rng = SmallRng::seed_from_u64(config.seed);
        let server_count = config.zone_server_count.unwrap_or(0) * ZONE_COUNT;
        let server_backlogs = vec![Duration::ZERO; server_count as usize];
        Self { config, rng, packet_rate: 0.0, server_backlogs, arrival_times: HashMap::new() }
    }

    pub(crate) fn advance_time(&mut self, step_duration: Duration) {
        self.packet_rate *= 1.0 - step_duration.div_duration_f64(AVERAGING_DURATION);
        self.server_backlogs.iter_mut().for_each(|it| *it = it.saturating_sub(step_duration));
    }

    /// Returns the wait of `packet` for the server of the machine at `index`, or `None` if that drops it.
    fn queue_on_server(&mut self, index: u32, packet: &Packet) -> Option<Duration> {
        let server_count = self.server_backlogs.len();
        if server_count == 0 || index >= self.config.count_nodes() {
            return Some(Duration::ZERO);
        }
        let backlog = &mut self.server_backlogs[index as usize % server_count];
        let wait = Some(*backlog).filter(|wait| *wait <= self.config.link_delay_max)?;
        *backlog += Link::compute_duration(&self.config, packet);
        Some(wait)
    }

    /// Returns when `packet` arrives, given its `arrival_time` on idle hosts, or `None` if it is dropped.
    pub(crate) fn forward_packet(
        &mut self,
        mut arrival_time: Duration,
        packet: &Packet,
    ) -> Option<Duration> {
        let Config { is_calibrated, scale, host_delay, .. } = self.config;
        if !is_calibrated {
            return Some(arrival_time);
        }
        arrival_time += self.queue_on_server(packet.source, packet)?;
        arrival_time += self.queue_on_server(packet.destination, packet)?;
        self.packet_rate += f64::from(packet.get_weight(scale)) / AVERAGING_DURATION.as_secs_f64();
        let factor = self.rng.sample::<f64, _>(Exp1) * self.packet_rate / UNIT_PACKET_RATE;
        let last_time = self.arrival_times.entry((packet.source, packet.destination)).or_default();
        *last_time = (arrival_time + host_delay.mul_f64(factor)).max(*last_time);
        Some(*last_time)
    }
}
