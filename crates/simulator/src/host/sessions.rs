//! A process's client connections: requests in, proven answers out.

use std::collections::BTreeMap;
use std::time::Duration;

use freshledger_merkle::log::prove_prefix;
use freshledger_merkle::state::PageAccess;
use freshledger_protocol::limits::QUORUM;
use freshledger_protocol::wire::{
    Refusal, Request, RequestFrame, Response, ResponseFrame, ShardRequest,
};
use freshledger_protocol::{Command, CredentialId, NodeId, Nonce, ShardId, ShardMask, encode};
use freshledger_replica::prover::{build_response, prove_shard};
use freshledger_replica::{CertifiedShards, ClientRequest, EncodedWrite, Node, RequestHandle};

use super::shard::ShardRuntime;
use crate::environment::Environment;
use crate::event::{ClientEvent, Event};
use crate::violation::{build_violation, check_property};
use crate::{Counter, Violation};

/// One shard of a request, with the leaf indexes of its writes once they are decided.
type PendingShard = (ShardRequest, Vec<Option<u64>>);

/// Where a request came from, and when the node received it.
#[derive(Clone, Copy)]
struct Origin {
    client: usize,
    id: u64,
    nonce: Nonce,
    true_time: Duration,
    node_time: Duration,
}

pub(super) struct Sessions {
    node: NodeId,
    /// The node's monotonic clock.
    pub(super) node_time: Duration,
    pub(super) manifest_version: u64,
    /// In order of submission.
    pending: BTreeMap<RequestHandle, (Origin, Vec<PendingShard>)>,
    /// The size of the last head sent to each client for each shard.
    sent_sizes: BTreeMap<(usize, ShardId), u64>,
    /// The true time at which each peer sent the newest of its frames that has arrived.
    peer_send_times: BTreeMap<NodeId, Duration>,
}

impl Sessions {
    pub(super) fn new(node: NodeId) -> Self {
        Self {
            node,
            node_time: Duration::ZERO,
            manifest_version: 0,
            pending: BTreeMap::new(),
            sent_sizes: BTreeMap::new(),
            peer_send_times: BTreeMap::new(),
        }
    }

    pub(super) fn record_peer_frame(&mut self, from: NodeId, sent_at: Duration) {
        let newest = self.peer_send_times.entry(from).or_default();
        *newest = sent_at.max(*newest);
    }

    pub(super) fn handle_request(
        &mut self,
        environment: &mut Environment,
        node: &mut Node,
        shards: &[ShardRuntime],
        client: usize,
        RequestFrame { id, request }: RequestFrame,
    ) {
        match request {
            Request::Certified(request) if request.manifest_version < self.manifest_version => {
                let refusal = Refusal::ManifestOutdated(Box::new(node.manifest().clone()));
                self.send_response(
                    environment,
                    client,
                    id,
                    Response::Refused(ShardMask::EMPTY, refusal),
                );
            }
            Request::Certified(request) => {
                let (true_time, node_time) = (environment.now, self.node_time);
                let origin = Origin { client, id, nonce: request.nonce, true_time, node_time };
                let pending = request.shards.into_iter().map(|request| (request, Vec::new()));
                self.submit_request(environment, node, origin, pending.collect());
            }
            Request::GetConsistencyProof { shard, from, to } => {
                let response = match prove_prefix(&shards[shard.index()].log, from, to) {
                    Ok(proof) => Response::ConsistencyProof(proof),
                    Err(_) => Response::Refused(ShardMask::EMPTY, Refusal::Lagging),
                };
                self.send_response(environment, client, id, response);
            }
            _ => unreachable!("simulated clients do not send {request:?}"),
        }
    }

    fn submit_request(
        &mut self,
        environment: &mut Environment,
        node: &mut Node,
        origin: Origin,
        pending: Vec<PendingShard>,
    ) {
        let undecided = pending.iter().filter(|(_, leaf_indexes)| leaf_indexes.is_empty());
        let writes = undecided.flat_map(|(request, _)| {
            request.writes.iter().map(|write| EncodedWrite {
                shard: request.shard,
                request_id: write.request_id,
                command: encode(&Command::Write(CredentialId(1), write.clone())),
            })
        });
        let request = ClientRequest {
            connection_id: origin.client as u64,
            nonce: origin.nonce,
            shards: pending.iter().map(|(request, _)| request.shard).collect(),
            writes: writes.collect(),
        };
        let handle = RequestHandle(environment.allocate_id());
        node.handle_request(handle, request);
        self.pending.insert(handle, (Origin { node_time: self.node_time, ..origin }, pending));
    }

    pub(super) fn close_connection(&mut self, node: &mut Node, client: usize) {
        self.sent_sizes.retain(|(owner, _), _| *owner != client);
        for (handle, _) in self.pending.extract_if(.., |_, (origin, _)| origin.client == client) {
            node.cancel_request(handle);
        }
    }

    fn take_shards(
        &mut self,
        handle: RequestHandle,
        shards: ShardMask,
    ) -> (Origin, Vec<PendingShard>) {
        let (origin, pending) =
            self.pending.get_mut(&handle).expect("only live requests are answered");
        let taken: Vec<_> =
            pending.extract_if(.., |(request, _)| shards.contains(request.shard)).collect();
        assert_eq!(taken.len(), shards.len(), "each shard of a request is answered once");
        let origin = *origin;
        if pending.is_empty() {
            self.pending.remove(&handle);
        }
        (origin, taken)
    }

    pub(super) fn refuse_shards(
        &mut self,
        environment: &mut Environment,
        handle: RequestHandle,
        shards: ShardMask,
        refusal: Refusal,
    ) {
        let (Origin { client, id, .. }, _) = self.take_shards(handle, shards);
        environment.increment_counter(Counter::Refusal);
        self.send_response(environment, client, id, Response::Refused(shards, refusal));
    }

    /// Proves and sends the answers. A head below the connection's last one is certified again.
    pub(super) fn answer_shards(
        &mut self,
        environment: &mut Environment,
        node: &mut Node,
        shards: &[ShardRuntime],
        certified: CertifiedShards,
    ) -> Result<(), Violation> {
        let CertifiedShards { handle, round, nonce_index, versions, write_leaf_indexes } =
            certified;
        let (origin, pending) =
            self.take_shards(handle, versions.iter().map(|version| version.head.shard).collect());
        self.check_majority(&origin)?;
        let mut write_leaf_indexes = write_leaf_indexes.into_iter();
        let (mut answers, mut overtaken) = (Vec::new(), Vec::new());
        for ((request, mut leaf_indexes), version) in pending.into_iter().zip(versions) {
            let undecided_count = request.writes.len() - leaf_indexes.len();
            leaf_indexes.extend(write_leaf_indexes.by_ref().take(undecided_count));
            let sent_size = self.sent_sizes.entry((origin.client, request.shard)).or_default();
            if version.head.size < *sent_size {
                overtaken.push((request, leaf_indexes));
                continue;
            }
            let linked_size = request.known_size.clamp(*sent_size, version.head.size);
            *sent_size = version.head.size;
            let log = &shards[request.shard.index()].log;
            let answer =
                prove_shard(&request, &version, &leaf_indexes, linked_size, log, PageAccess::Load);
            answers.push(answer.map_err(|error| build_violation!(ValidResponse, "{error}"))?);
        }
        if !answers.is_empty() {
            let response = Response::Certified(build_response(&round, nonce_index, answers));
            self.send_response(environment, origin.client, origin.id, response);
        }
        if !overtaken.is_empty() {
            self.submit_request(environment, node, origin, overtaken);
        }
        Ok(())
    }

    /// Checks P5 from the network's record, independently of the signatures.
    fn check_majority(&self, origin: &Origin) -> Result<(), Violation> {
        let peer_count =
            self.peer_send_times.values().filter(|time| **time >= origin.true_time).count();
        check_property!(
            Majority,
            peer_count + 1 >= QUORUM,
            "node {} answered request {} after hearing from {peer_count} peers",
            self.node,
            origin.id
        );
        Ok(())
    }

    /// Checks after a flush that no request has outlived `request_timeout`.
    pub(super) fn check_request_ages(&self, environment: &Environment) -> Result<(), Violation> {
        if let Some((_, (oldest, _))) = self.pending.first_key_value() {
            let age = self.node_time - oldest.node_time;
            check_property!(
                Progress,
                age <= environment.config.certification.request_timeout,
                "node {} has held request {} for {age:?}",
                self.node,
                oldest.id
            );
        }
        Ok(())
    }

    fn send_response(
        &self,
        environment: &mut Environment,
        client: usize,
        id: u64,
        response: Response,
    ) {
        let event = ClientEvent::Response(self.node, Box::new(ResponseFrame { id, response }));
        environment.send_message(Event::Client(client, event));
    }
}
