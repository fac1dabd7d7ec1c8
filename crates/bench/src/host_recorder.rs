//! Collects the samples of this load machine and, in the first part, those of the nodes' hosts.

use std::time::SystemTime;

use crate::host_sampler::{HostSample, SamplerThread, convert_to_unix_seconds};
use crate::measurement::Measurement;
use crate::plan::Part;
use crate::probe::{ProbeAddress, SampleReceiver};

pub(crate) struct HostRecorder {
    part: Part,
    own_sampler: SamplerThread,
    receivers: Vec<(u64, SampleReceiver)>,
}

impl HostRecorder {
    pub(crate) fn start(part: Part, probes: &[ProbeAddress]) -> Self {
        let connect_probe = |ProbeAddress { node_id, address }: &ProbeAddress| {
            let receiver = SampleReceiver::connect(address)
                .inspect_err(|error| eprintln!("  cannot reach the probe at {address}: {error}"));
            Some((u64::from(*node_id), receiver.ok()?))
        };
        let receivers = probes.iter().filter(|_| part.index == 0).filter_map(connect_probe);
        Self { part, receivers: receivers.collect(), own_sampler: SamplerThread::spawn() }
    }

    pub(crate) fn finish_into(self, measurement: &mut Measurement, start_time: SystemTime) {
        let convert_times = |mut samples: Vec<HostSample>| {
            let start_seconds = convert_to_unix_seconds(start_time);
            samples.iter_mut().for_each(|sample| sample.end_seconds -= start_seconds);
            samples.retain(|sample| sample.end_seconds > 0.0);
            samples
        };
        let own_samples = convert_times(self.own_sampler.collect_samples());
        measurement.part_hosts.insert(self.part.index, own_samples);
        for (node_id, receiver) in self.receivers {
            measurement.node_hosts.insert(node_id, convert_times(receiver.collect_samples()));
        }
    }
}
