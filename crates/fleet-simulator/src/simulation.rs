//! Advances all machines in lockstep.
//!
//! A step is as long as the least propagation delay, so no packet arrives within the step that sent
//! it. The machines of a step are therefore independent, and the threads do not affect the result.

use std::time::Duration;

use freshledger_protocol::NodeId;
use rayon::ThreadPoolBuilder;
use rayon::prelude::*;

use crate::deployment::Deployment;
use crate::load::LoadHost;
use crate::machine::SharedHosts;
use crate::node::NodeHost;
use crate::{Counter, Plan, Recording, Utilization};

struct Simulation<'a> {
    now: Duration,
    step_duration: Duration,
    shared_hosts: SharedHosts,
    nodes: Vec<NodeHost<'a>>,
    load_hosts: Vec<LoadHost<'a>>,
}

impl Simulation<'_> {
    fn run_until(&mut self, is_done: impl Fn(&Self) -> bool) {
        while !is_done(self) {
            self.run_step();
        }
    }

    fn run_step(&mut self) {
        self.now += self.step_duration;
        let Self { now, nodes, load_hosts, shared_hosts, .. } = self;
        rayon::join(
            || nodes.par_iter_mut().for_each(|node| node.run_until(*now)),
            || load_hosts.par_iter_mut().for_each(|host| host.run_until(*now)),
        );
        let outboxes = (nodes.iter_mut().map(|node| &mut node.machine.outbox))
            .chain(load_hosts.iter_mut().map(|host| &mut host.machine.outbox));
        let packets: Vec<_> = outboxes.flat_map(|outbox| outbox.drain(..)).collect();
        shared_hosts.advance_time(self.step_duration);
        for (arrival_time, packet) in packets {
            let Some(arrival_time) = shared_hosts.forward_packet(arrival_time, &packet) else {
                nodes[0].machine.add_count(Counter::Drops, 1);
                continue;
            };
            let index = packet.destination as usize;
            match index.checked_sub(nodes.len()) {
                None => nodes[index].machine.schedule_arrival(arrival_time, packet),
                Some(index) => load_hosts[index].machine.schedule_arrival(arrival_time, packet),
            }
        }
    }
}

/// Runs `plan` until every call has ended.
///
/// # Panics
/// If a client returns a wrong answer, or its verifier rejects a response.
pub fn run_simulation(plan: &Plan) -> Recording {
    let (config, deployment) = (plan.config, &Deployment::new(plan.clone()));
    let nodes = (1..=config.count_nodes()).map(|id| NodeHost::new(deployment, NodeId(id)));
    let load_hosts = (0..config.load_host_count).map(|index| LoadHost::new(deployment, index));
    let pool = ThreadPoolBuilder::new().num_threads(config.thread_count as usize).build();
    pool.expect("the operating system starts the threads").install(|| {
        let mut simulation = Simulation {
            now: Duration::ZERO,
            step_duration: config.get_costs().propagation_delay.start,
            shared_hosts: SharedHosts::new(config),
            nodes: nodes.collect(),
            load_hosts: load_hosts.collect(),
        };
        let scheduled_end = plan.find_scheduled_end();
        simulation.run_until(|Simulation { now, load_hosts, .. }| {
            *now > scheduled_end && !load_hosts.iter().any(LoadHost::has_disturbance_call)
        });
        let disturbance_end = simulation.now;
        simulation.run_until(|simulation| simulation.now >= disturbance_end + config.cooldown);
        simulation.load_hosts.iter_mut().for_each(LoadHost::stop_arrivals);
        simulation.run_until(|simulation| !simulation.load_hosts.iter().any(LoadHost::has_call));

        let mut recording = Recording::new(disturbance_end);
        let period = &(config.warmup..disturbance_end);
        recording.utilizations = simulation
            .nodes
            .iter()
            .map(|node| Utilization::new(&node.machine.recording, period))
            .collect();
        simulation.nodes.into_iter().for_each(|node| recording.merge(node.machine.recording));
        simulation.load_hosts.into_iter().for_each(|host| recording.merge(host.machine.recording));
        recording
    })
}
