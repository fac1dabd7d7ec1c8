//! The physical hosts that all machines share. In the calibrated model they delay every packet in
//! proportion to the traffic of the whole deployment, also between two idle machines.

use std::collections::HashMap;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rand_distr::Exp1;

use super::Packet;
use crate::Config;

/// The time constant of the packet rate's moving average.
const AVERAGING_DURATION: Duration = Duration::from_millis(100);
/// The packets in a second at which the mean wait is [`Config::host_delay`].
const UNIT_PACKET_RATE: f64 = 100_000.0;

pub(crate) struct SharedHosts {
    config: Config,
    rng: SmallRng,
    packet_rate: f64,
    /// For each source and destination, the arrival time of the last packet. No later one overtakes it.
    arrival_times: HashMap<(u32, u32), Duration>,
}

impl SharedHosts {
    pub(crate) fn new(config: Config) -> Self {
        let rng = SmallRng::seed_from_u64(config.seed);
        Self { config, rng, packet_rate: 0.0, arrival_times: HashMap::new() }
    }

    pub(crate) fn advance_time(&mut self, step_duration: Duration) {
        self.packet_rate *= 1.0 - step_duration.div_duration_f64(AVERAGING_DURATION);
    }

    /// Returns when `packet` arrives, given its `arrival_time` on idle hosts.
    pub(crate) fn forward_packet(&mut self, arrival_time: Duration, packet: &Packet) -> Duration {
        let Config { is_calibrated, scale, host_delay, .. } = self.config;
        if !is_calibrated {
            return arrival_time;
        }
        self.packet_rate += f64::from(packet.get_weight(scale)) / AVERAGING_DURATION.as_secs_f64();
        let factor = self.rng.sample::<f64, _>(Exp1) * self.packet_rate / UNIT_PACKET_RATE;
        let last_time = self.arrival_times.entry((packet.source, packet.destination)).or_default();
        *last_time = (arrival_time + host_delay.mul_f64(factor)).max(*last_time);
        *last_time
    }
}
