//! A simulated cell with its clients, and the loop that runs it.

use std::time::Duration;

use freshledger_protocol::NodeId;
use freshledger_wire::{NodeStatus, ReplicaState, ReplicaStatus};

use crate::application::Application;
use crate::config::PROGRESS_TIMEOUT;
use crate::environment::Environment;
use crate::event::{Event, HostEvent};
use crate::host::Hosts;
use crate::random::Random;
use crate::violation::check_property;
use crate::{Call, CallId, CallResult, Config, Counter, GatewayForgery, Statistics, Violation};

/// Five hosts, their clients, and the observer. Every method that advances time returns the first
/// violation that the observer finds.
pub struct World {
    pub(crate) environment: Environment,
    pub(crate) hosts: Hosts,
    pub(crate) clients: Vec<Application>,
}

impl World {
    /// Formats and starts nodes 1 to 5. `seed` determines all jitter, nonces and background faults.
    pub fn new(config: Config, seed: u64) -> Result<Self, Violation> {
        let mut environment = Environment::new(config, Random::new(seed));
        environment.trace_line(format_args!("{config:?}"));
        let hosts = Hosts::start(&mut environment)?;
        let clients = (0..config.client_count).map(|index| Application::new(index, &environment));
        Ok(Self { clients: clients.collect(), environment, hosts })
    }

    /// Returns the ids of all nodes whose keys exist.
    pub(crate) fn list_nodes(&self) -> Vec<u32> {
        self.hosts
            .iter()
            .filter(|host| !host.is_decommissioned)
            .map(|host| host.machine.node.0)
            .collect()
    }

    /// Returns the status of `node`, unless it is stopped.
    pub fn get_status(&self, node: u32) -> Option<&NodeStatus> {
        self.hosts[node].get_status()
    }

    /// Returns the number of records in the WAL of `node`.
    pub fn count_wal_records(&self, node: u32) -> usize {
        self.hosts[node].count_wal_records()
    }

    /// Returns the counters of the process of `node`.
    pub fn get_metrics(&self, node: u32) -> freshledger_replica::NodeMetrics {
        self.hosts[node].get_metrics()
    }

    /// Returns the counters so far.
    pub fn collect_statistics(&self) -> Statistics {
        let mut statistics = self.environment.observer.statistics.clone();
        statistics.add_count(Counter::VirtualMillisecond, self.environment.now.as_millis() as u64);
        statistics
    }

    /// Returns the counters of the client with index `client` since its last restore from a backup.
    pub fn get_client_statistics(&self, client: usize) -> freshledger_client::Statistics {
        self.clients[client].sum_statistics()
    }

    /// Makes every gateway lie in this way from now on, or only at random.
    pub fn set_gateway_forgery(&mut self, forgery: Option<GatewayForgery>) {
        self.environment.config.gateway_forgery = forgery;
    }

    /// Advances time by `duration`.
    pub fn run_for(&mut self, duration: Duration) -> Result<(), Violation> {
        self.run_until(duration, |_| false).map(drop)
    }

    /// Runs until the first event after which `condition` holds, or for `timeout`. Returns whether
    /// it holds.
    pub fn run_until(
        &mut self,
        timeout: Duration,
        condition: impl Fn(&Self) -> bool,
    ) -> Result<bool, Violation> {
        let deadline = self.environment.now + timeout;
        while !condition(self) {
            let environment = &mut self.environment;
            let Some(event) = environment.pop_event(deadline) else { return Ok(false) };
            environment.increment_counter(Counter::Event);
            match event {
                Event::Host(node, event) => self.hosts.handle_event(environment, node, event)?,
                Event::Client(address, event) if let Some(node) = address.find_gateway() => {
                    self.hosts.handle_event(
                        environment,
                        node,
                        HostEvent::Upstream(address.process_id, event),
                    )?
                }
                Event::Client(address, event) => {
                    self.clients[address.index].handle_event(environment, address, event)?;
                }
                Event::Fault(fault) => self.inject_fault(fault)?,
            }
        }
        Ok(true)
    }

    /// Runs until `condition` holds. A timeout violates progress, and its message names `expected`.
    pub fn wait_until(
        &mut self,
        expected: &str,
        condition: impl Fn(&Self) -> bool,
    ) -> Result<(), Violation> {
        check_property!(
            Progress,
            self.run_until(PROGRESS_TIMEOUT, condition)?,
            "expected {expected} within {PROGRESS_TIMEOUT:?}"
        );
        Ok(())
    }

    /// Runs until `condition` holds for every replica of `nodes`.
    pub fn wait_for_replicas(
        &mut self,
        nodes: &[u32],
        expected: &str,
        condition: impl Fn(&ReplicaStatus) -> bool,
    ) -> Result<(), Violation> {
        self.wait_until(&format!("{expected} on nodes {nodes:?}"), |world| {
            let mut statuses = nodes.iter().map(|node| world.get_status(*node));
            statuses
                .all(|status| status.is_some_and(|status| status.replicas.iter().all(&condition)))
        })
    }

    /// Runs until every replica of `nodes` is active.
    pub fn wait_until_active(&mut self, nodes: &[u32]) -> Result<(), Violation> {
        self.wait_for_replicas(nodes, "active replicas", |replica| {
            replica.state == ReplicaState::Active
        })
    }

    /// Runs until every replica of `nodes` has applied all that any replica has applied by now.
    pub fn wait_until_current(&mut self, nodes: &[u32]) -> Result<(), Violation> {
        let sizes = self.environment.observer.list_committed_sizes();
        self.wait_for_replicas(nodes, "current replicas", |replica| {
            replica.size >= sizes[replica.shard.index()]
        })
    }

    /// Starts `call` on the client with index `client`. It reaches only `coordinators` and their
    /// successors, and ends with a result or at `timeout`.
    pub fn start_call(
        &mut self,
        client: usize,
        coordinators: &[u32],
        call: Call,
        timeout: Duration,
    ) -> CallId {
        let is_restricted = !self.list_members().iter().all(|node| coordinators.contains(node));
        let coordinators =
            is_restricted.then(|| coordinators.iter().copied().map(NodeId).collect());
        self.clients[client].start_call(&mut self.environment, coordinators, call, timeout)
    }

    /// Drops the future of `call`, unless it has ended. Its result is [`CallResult::Unknown`].
    pub fn cancel_call(&mut self, call: CallId) -> Result<(), Violation> {
        self.clients[call.client].cancel_call(&mut self.environment, call)
    }

    /// Returns the number of write attempts, including reissues, that `call` has sent.
    pub fn count_attempts(&self, call: CallId) -> usize {
        self.environment.observer.count_attempts(call)
    }

    /// Returns the result of a call that has ended.
    pub fn get_result(&self, call: CallId) -> Option<&CallResult> {
        self.clients[call.client].get_result(call)
    }

    /// Runs until `call` has ended.
    pub fn wait_for_result(&mut self, call: CallId) -> Result<CallResult, Violation> {
        self.wait_until("the end of a call", |world| world.get_result(call).is_some())?;
        Ok(self.get_result(call).expect("the call has ended").clone())
    }

    /// Repeats `call` until it has a proven result.
    pub fn complete_call(
        &mut self,
        client: usize,
        coordinators: &[u32],
        call: Call,
    ) -> Result<CallResult, Violation> {
        let deadline = self.environment.now + PROGRESS_TIMEOUT;
        loop {
            let id = self.start_call(client, coordinators, call.clone(), PROGRESS_TIMEOUT / 2);
            let result = self.wait_for_result(id)?;
            if result != CallResult::Unknown {
                return Ok(result);
            }
            check_property!(
                Progress,
                self.environment.now < deadline,
                "nodes {coordinators:?} did not answer {call:?} within {PROGRESS_TIMEOUT:?}"
            );
        }
    }
}
