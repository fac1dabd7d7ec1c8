//! Applies faults to a world, and ends them.

use std::time::Duration;

use freshledger_protocol::{NodeId, ShardMask};

use crate::event::HostEvent;
use crate::{Counter, Fault, LinkState, Violation, World};

/// The fault model tolerates this many bad disks in a cell at a time.
pub(crate) const BAD_DISK_COUNT_MAX: usize = 2;

impl World {
    fn may_damage_disk(&self, node: u32) -> bool {
        if self.environment.config.is_chained {
            return self.may_damage_chained_host(node);
        }
        let machine = &self.hosts[node].machine;
        let others = self.hosts.iter().filter(|host| {
            host.machine.node != NodeId(node) && host.machine.cell_index == machine.cell_index
        });
        machine.is_learner()
            || others.filter(|host| host.machine.is_bad_voter()).count() < BAD_DISK_COUNT_MAX
    }

    /// Injects `fault` now.
    pub fn inject_fault(&mut self, fault: Fault) -> Result<(), Violation> {
        let may_damage_disk = matches!(fault,
            Fault::SwitchHost(node) | Fault::DamageDisk(node, _) | Fault::FailStateReads(node, _)
                if self.may_damage_disk(node));
        let Self { environment, hosts, clients } = self;
        environment.trace_line(format_args!("{fault:?}"));
        environment.increment_counter(Counter::Fault);
        match fault {
            Fault::Crash(node, kind) => hosts[node].crash_process(environment, kind),
            Fault::CrashAtStep(node, kind, step) => {
                hosts[node].machine.crash_trigger = Some((step, kind));
            }
            Fault::Start(node) => hosts[node].start_process(environment)?,
            Fault::BeginShutdown(node) => hosts[node].begin_shutdown(),
            Fault::Pause(node) => hosts[node].pause_process(),
            Fault::PauseWithClocks(node) => self.pause_with_clocks(node),
            Fault::Resume(node) => self.resume_node(node),
            Fault::SwitchHost(node) | Fault::FailStateReads(node, _)
                if !hosts[node].is_running() => {}
            Fault::SwitchHost(_) | Fault::DamageDisk(..) | Fault::FailStateReads(..)
                if !may_damage_disk => {}
            Fault::SwitchHost(node) => hosts[node].switch_host(environment)?,
            Fault::SetCoordinatorFault(node, fault) => hosts[node].set_coordinator_fault(fault),
            Fault::BackUpDisk(node) => hosts[node].back_up_disk(),
            Fault::DamageDisk(node, fault) => {
                hosts[node].damage_disk(environment, fault);
                if hosts.iter().filter(|host| host.machine.is_bad_voter()).count() > 1 {
                    environment.increment_counter(Counter::SecondBadDisk);
                }
            }
            Fault::FailStateReads(node, shard) => {
                hosts[node].machine.is_disk_bad = true;
                hosts[node].handle_event(environment, HostEvent::StateUnreadable(shard))?;
            }
            Fault::CorruptLogRoots(node) => {
                hosts[node].handle_event(environment, HostEvent::LogRootsCorrupted)?;
            }
            Fault::SetLinks(senders, receivers, state) => {
                for from in senders {
                    for to in &receivers {
                        environment.set_link_state(NodeId(from), NodeId(*to), state);
                    }
                }
            }
            Fault::ResetConnection(node, peer) => {
                hosts[node].handle_event(environment, HostEvent::PeerDisconnected(NodeId(peer)))?;
            }
            Fault::ResetClientConnections(node) => {
                hosts[node].handle_event(environment, HostEvent::ClientConnectionsReset)?;
            }
            Fault::DelaySyncs(node, delay) => hosts[node].machine.extra_sync_delay = delay,
            Fault::DelayApplies(node, delay) => hosts[node].machine.extra_apply_delay = delay,
            Fault::JumpClock(node, jump, unix_ms) => self.jump_clock(node, jump, unix_ms),
            Fault::SetClockOffset(node, offset_ms) => {
                let now_ms = environment.now.as_millis() as u64;
                self.jump_clock(node, Duration::ZERO, now_ms.saturating_add_signed(offset_ms));
            }
            Fault::SetClockRate(node, rate) => {
                hosts[node].machine.clock.set_rate(environment.now, rate);
                self.report_clocks();
            }
            Fault::HoldRequests(client, shards) => {
                clients[client].hold_requests(environment, shards)
            }
            Fault::HoldGatewayRequests(node, shards) => {
                hosts[node].handle_event(environment, HostEvent::GatewayHeld(shards))?
            }
            Fault::BackUpClient(client) => clients[client].back_up_heads(),
            Fault::RestoreClient(client) => clients[client].restore_backup(environment),
        }
        Ok(())
    }

    fn pause_with_clocks(&mut self, node: u32) {
        self.hosts[node].pause_with_clocks(self.environment.now);
        self.report_clocks();
    }

    fn resume_node(&mut self, node: u32) {
        let was_stopped = self.hosts[node].machine.clock.is_stopped();
        self.hosts[node].resume_process(&mut self.environment);
        if was_stopped {
            self.report_clocks();
        }
    }

    fn jump_clock(&mut self, node: u32, jump: Duration, unix_ms: u64) {
        self.hosts[node].machine.clock.jump_forward(self.environment.now, jump, unix_ms);
        self.report_clocks();
    }

    fn report_clocks(&mut self) {
        let now = self.environment.now;
        // No rule depends on a learner's clock.
        let voters = self.hosts.iter().filter(|host| host.machine.learners.is_none());
        let errors_ms = voters.map(|host| host.machine.clock.compute_error_ms(now));
        self.environment
            .observer
            .deadlines
            .clock_errors
            .record_errors(now, &Vec::from_iter(errors_ms));
    }

    /// Opens the links inside each of `groups`, and cuts all others.
    pub fn partition_network(&mut self, groups: &[&[u32]]) -> Result<(), Violation> {
        self.inject_fault(Fault::SetLinks(self.list_nodes(), self.list_nodes(), LinkState::Cut))?;
        groups.iter().try_for_each(|group| {
            self.inject_fault(Fault::SetLinks(group.to_vec(), group.to_vec(), LinkState::Open))
        })
    }

    /// Ends every fault, scheduled and background ones included, and starts every stopped node.
    pub fn heal_faults(&mut self) -> Result<(), Violation> {
        self.environment.cancel_scheduled_faults();
        self.environment.config.disable_faults();
        self.environment.end_frame_delays();
        self.inject_fault(Fault::SetLinks(self.list_nodes(), self.list_nodes(), LinkState::Open))?;
        for client in &mut self.clients {
            client.hold_requests(&mut self.environment, ShardMask::EMPTY);
        }
        for node in self.list_nodes() {
            let host = &mut self.hosts[node];
            host.machine.clear_faults(self.environment.now);
            host.set_coordinator_fault(None);
            host.resume_process(&mut self.environment);
            host.start_process(&mut self.environment)?;
        }
        Ok(())
    }
}
