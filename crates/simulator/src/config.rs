//! The parameters of one run.

use std::time::Duration;

use freshledger_protocol::{FormatVersion, UnixTime};
use freshledger_replica::certification::CertificationTuning;
use freshledger_replica::consensus::Tuning;
use freshledger_service::WINDOW_MAX_DEFAULT;

use crate::GatewayForgery;
use crate::random::Random;

/// Virtual time within which a cell with a healthy majority must do what is asked of it.
pub(crate) const PROGRESS_TIMEOUT: Duration = Duration::from_secs(20);

/// The parameters of one run. The default is one shard on a fast network without background faults.
#[derive(Debug, Clone, Copy)]
pub struct Config {
    /// Shards in the cell.
    pub shard_count: u8,
    /// Clients, each with its own heads and connections.
    pub client_count: usize,
    /// How far the clients' wall clocks are ahead of the true time. They read at least zero.
    pub client_clock_offset_ms: i64,
    /// Whether each client process names an actor in its writes.
    pub has_actors: bool,
    /// The duplicate window in leaves.
    pub window: u64,
    /// The version that the founding disks are formatted with.
    pub format_version: FormatVersion,
    /// Whether the manifest is chained, so that cells replace their members by spares.
    pub is_chained: bool,
    /// Settings of each node's Raft driver.
    pub consensus: Tuning,
    /// Settings of each node's certification.
    pub certification: CertificationTuning,
    /// The largest admission window of each node.
    pub admission_bytes_max: usize,
    /// The most spare connections of each node.
    pub spare_count_max: usize,
    /// Mean one-way delay of a message.
    pub network_delay: Duration,
    /// Whether delays vary around that mean. Without jitter, elapsed time counts round trips.
    pub has_network_jitter: bool,
    /// Mean duration of a WAL sync.
    pub sync_delay: Duration,
    /// Mean time from a commit to its apply.
    pub apply_delay: Duration,
    /// Probability that an applied entry starts a checkpoint.
    pub checkpoint_probability: f64,
    /// Probability that a message is lost.
    pub loss_probability: f64,
    /// Probability that a message is delayed by up to seconds.
    pub delay_probability: f64,
    /// Probability that a client's request is delivered again later, to any member.
    pub replay_probability: f64,
    /// Probability that a certified response is replayed in answer to the client's next request.
    pub response_replay_probability: f64,
    /// Probability that one shard's answer needs a disk read.
    pub cache_miss_probability: f64,
    /// Probability that such a read fails.
    pub read_error_probability: f64,
    /// Probability that a client's socket does not accept a response for a while.
    pub blocked_socket_probability: f64,
    /// Probability that a snapshot transfer fails.
    pub snapshot_failure_probability: f64,
    /// Whether each node is a gateway, through which the clients make their calls.
    pub has_gateways: bool,
    /// Probability that a gateway lies about a call, or in a part.
    pub gateway_forgery_probability: f64,
    /// The way in which every gateway always lies.
    pub gateway_forgery: Option<GatewayForgery>,
    /// Whether to print faults, calls and status changes to standard error.
    pub is_traced: bool,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            shard_count: 1,
            client_count: 3,
            client_clock_offset_ms: i64::MIN,
            has_actors: false,
            window: 1_024,
            format_version: FormatVersion::NEWEST,
            is_chained: false,
            consensus: Tuning::default(),
            certification: CertificationTuning::default(),
            admission_bytes_max: WINDOW_MAX_DEFAULT,
            spare_count_max: usize::MAX,
            network_delay: Duration::from_millis(1),
            has_network_jitter: true,
            sync_delay: Duration::from_micros(500),
            apply_delay: Duration::from_micros(100),
            checkpoint_probability: 0.0,
            loss_probability: 0.0,
            delay_probability: 0.0,
            replay_probability: 0.0,
            response_replay_probability: 0.0,
            cache_miss_probability: 0.0,
            read_error_probability: 0.0,
            blocked_socket_probability: 0.0,
            snapshot_failure_probability: 0.0,
            has_gateways: false,
            gateway_forgery_probability: 0.0,
            gateway_forgery: None,
            is_traced: false,
        }
    }
}

impl Config {
    /// Draws each parameter independently. Limits are often tiny, so that short runs reach them.
    pub(crate) fn generate(random: &mut Random) -> Self {
        let consensus = Tuning {
            retained_bytes_max: random.choose_from(&[0, 0, 1 << 10, 1 << 20]),
            unsynced_bytes_max: random.choose_from(&[1 << 10, 1 << 20]),
            unapplied_bytes_max: random.choose_from(&[1 << 8, 1 << 20]),
            unpaced_command_count: random.choose_from(&[32, 0]),
            batch_spacing_unit: Duration::from_millis(2),
            ..Tuning::default()
        };
        let certification = CertificationTuning {
            pipeline_depth: random.choose_from(&[1, 4]),
            round_timeout: Duration::from_millis(random.choose_from(&[200, 1_000])),
            write_retry_timeout: Duration::from_millis(random.choose_from(&[5, 100, 500])),
            request_timeout: Duration::from_millis(random.choose_from(&[600, 600, 4_000])),
            round_count_max: random.choose_from(&[3, 256]),
            ..CertificationTuning::default()
        };
        Self {
            shard_count: random.choose_from(&[1, 1, 2, 3]),
            client_count: random.choose_from(&[2, 4]),
            window: random.choose_from(&[3, 8, 1_024]),
            format_version: FormatVersion::NEWEST,
            consensus,
            certification,
            admission_bytes_max: random.choose_from(&[
                8 << 10,
                WINDOW_MAX_DEFAULT,
                WINDOW_MAX_DEFAULT,
            ]),
            spare_count_max: random.choose_from(&[1, usize::MAX, usize::MAX]),
            network_delay: Duration::from_micros(random.choose_from(&[100, 1_000, 10_000])),
            has_network_jitter: true,
            sync_delay: Duration::from_micros(random.choose_from(&[200, 2_000, 20_000])),
            apply_delay: Duration::from_micros(random.choose_from(&[50, 500, 5_000])),
            checkpoint_probability: random.choose_from(&[0.0, 0.1, 0.7]),
            loss_probability: random.choose_from(&[0.0, 0.0, 0.02, 0.2]),
            delay_probability: random.choose_from(&[0.0, 0.02, 0.2]),
            replay_probability: random.choose_from(&[0.0, 0.2]),
            response_replay_probability: random.choose_from(&[0.0, 0.03]),
            cache_miss_probability: random.choose_from(&[0.0, 0.1, 0.7]),
            read_error_probability: random.choose_from(&[0.0, 0.3]),
            blocked_socket_probability: random.choose_from(&[0.0, 0.1]),
            snapshot_failure_probability: random.choose_from(&[0.0, 0.3]),
            ..Self::default()
        }
    }

    /// Returns the reading of a client's wall clock at the true time `now`.
    pub(crate) fn read_client_clock(&self, now: Duration) -> UnixTime {
        UnixTime((now.as_millis() as u64).saturating_add_signed(self.client_clock_offset_ms))
    }

    /// Sets the probability of every background fault to zero.
    pub(crate) fn disable_faults(&mut self) {
        (self.loss_probability, self.delay_probability) = (0.0, 0.0);
        (self.replay_probability, self.snapshot_failure_probability) = (0.0, 0.0);
        (self.response_replay_probability, self.blocked_socket_probability) = (0.0, 0.0);
        (self.cache_miss_probability, self.read_error_probability) = (0.0, 0.0);
        (self.gateway_forgery_probability, self.gateway_forgery) = (0.0, None);
    }
}
