//! An application server, which makes calls through the production client.
//!
//! A client chooses its own coordinators. So that each call can be restricted to some nodes, the
//! application runs one client process for each such set, and refuses its other connections.

mod call;
mod listing;
mod process;
mod sockets;

use std::collections::BTreeMap;
use std::time::Duration;

pub use call::{Call, CallResult, Revocation};
use freshledger_client::Statistics;
use freshledger_protocol::{NodeId, ShardMask};
use freshledger_verifier::SavedHeads;

use self::process::ClientProcess;
pub(crate) use self::sockets::Sockets;
use crate::Violation;
use crate::environment::Environment;
use crate::event::{CallId, ClientAddress, ClientEvent};

pub(crate) struct Application {
    index: usize,
    processes: Vec<ClientProcess>,
    backup: SavedHeads,
    results: BTreeMap<CallId, CallResult>,
    held_shards: ShardMask,
}

impl Application {
    pub(crate) fn new(index: usize, environment: &Environment) -> Self {
        Self {
            index,
            processes: Vec::new(),
            backup: SavedHeads::new(environment.manifest.clone(), []),
            results: BTreeMap::new(),
            held_shards: ShardMask::EMPTY,
        }
    }

    pub(crate) fn get_result(&self, call: CallId) -> Option<&CallResult> {
        self.results.get(&call)
    }

    pub(crate) fn sum_statistics(&self) -> Statistics {
        let mut total = Statistics::default();
        self.processes.iter().for_each(|process| total += process.get_statistics());
        total
    }

    /// Returns the heads of the most advanced process, with which a new one starts.
    pub(crate) fn find_newest_heads(&self) -> SavedHeads {
        let heads = self.processes.iter().map(|process| &process.heads);
        let newest = heads.max_by_key(|heads| {
            (heads.manifest().version, heads.heads().iter().map(|head| head.size).sum::<u64>())
        });
        newest.unwrap_or(&self.backup).clone()
    }

    pub(crate) fn back_up_heads(&mut self) {
        self.backup = self.find_newest_heads();
    }

    pub(crate) fn restore_backup(&mut self, environment: &mut Environment) {
        for process in self.processes.drain(..) {
            self.results.extend(
                process.kill(environment).into_iter().map(|call| (call, CallResult::Unknown)),
            );
        }
    }

    /// Like [`Self::restore_backup`], with the operator's manifest. A real client finds that at the old
    /// members' addresses.
    pub(crate) fn restore_with_manifest(&mut self, environment: &mut Environment) {
        self.restore_backup(environment);
        self.backup = SavedHeads::new(environment.manifest.clone(), self.backup.heads().to_vec());
    }

    pub(crate) fn hold_requests(&mut self, environment: &mut Environment, shards: ShardMask) {
        self.held_shards = shards;
        for process in &mut self.processes {
            process.sockets.hold_requests(environment, shards);
        }
    }

    /// Starts `call` in the process that reaches only `coordinators`, or every node if `None`.
    pub(crate) fn start_call(
        &mut self,
        environment: &mut Environment,
        coordinators: Option<Vec<NodeId>>,
        call: Call,
        timeout: Duration,
    ) -> CallId {
        let id = CallId { client: self.index, number: environment.allocate_id() };
        let mut processes = self.processes.iter();
        let index = processes.position(|process| process.sockets.coordinators == coordinators);
        let index = index.unwrap_or_else(|| {
            let address =
                ClientAddress { index: self.index, process_id: environment.allocate_id() };
            let heads = self.find_newest_heads();
            let mut process = ClientProcess::start(environment, address, coordinators, heads);
            process.sockets.hold_requests(environment, self.held_shards);
            self.processes.push(process);
            self.processes.len() - 1
        });
        self.processes[index].start_call(environment, id, call, timeout);
        id
    }

    pub(crate) fn cancel_call(
        &mut self,
        environment: &mut Environment,
        id: CallId,
    ) -> Result<(), Violation> {
        let mut processes = self.processes.iter_mut();
        processes.try_for_each(|process| process.cancel_call(environment, id, &mut self.results))
    }

    pub(crate) fn handle_event(
        &mut self,
        environment: &mut Environment,
        address: ClientAddress,
        event: ClientEvent,
    ) -> Result<(), Violation> {
        match self.processes.iter_mut().find(|process| process.address == address) {
            Some(process) => process.handle_event(environment, event, &mut self.results),
            None => Ok(()),
        }
    }
}
