//! A client process's ends of its connections, and the faults of its requests.

use std::collections::BTreeMap;
use std::time::Duration;

use freshledger_compact::ResponseEncoder;
use freshledger_protocol::{NodeId, ShardMask};
use freshledger_wire::{
    FollowUpRequest, Forwarded, ForwardedRequest, Request, RequestFrame, ResponseFrame,
};
use rand::RngExt;

use crate::environment::Environment;
use crate::event::{ClientAddress, ClientMessage, ConnectionId, Event, HostEvent, NodeMessage};
use crate::network::{MESSAGE_DELAY_MAX, Stream};

struct Socket {
    id: ConnectionId,
    stream: Stream,
    /// The parts of requests that are for held shards.
    held_frames: Vec<RequestFrame>,
    /// The node's encoder. It is at this end so that it also encodes replayed responses.
    encoder: ResponseEncoder,
}

pub(crate) struct Sockets {
    address: ClientAddress,
    /// The only nodes that the process reaches, apart from their successors. `None` means all.
    pub(crate) coordinators: Option<Vec<NodeId>>,
    sockets: BTreeMap<NodeId, Socket>,
    held_shards: ShardMask,
}

impl Sockets {
    pub(crate) fn new(address: ClientAddress, coordinators: Option<Vec<NodeId>>) -> Self {
        Self { address, coordinators, sockets: BTreeMap::new(), held_shards: ShardMask::EMPTY }
    }

    pub(crate) fn is_open(&self, id: ConnectionId) -> bool {
        self.sockets.get(&id.node).is_some_and(|socket| socket.id == id)
    }

    fn is_reachable(&self, environment: &Environment, node: NodeId) -> bool {
        let is_in_cell =
            |other: &NodeId| environment.get_cell_index(*other) == environment.get_cell_index(node);
        // The restriction concerns only the cells of the listed nodes.
        (self.coordinators.as_ref())
            .is_none_or(|nodes| nodes.contains(&node) || !nodes.iter().any(is_in_cell))
            || environment.get_cell(node).replacements.iter().any(|replacement| {
                replacement.successor == node
                    && self.is_reachable(environment, replacement.retired.id)
            })
    }

    fn allocate_id(&self, environment: &mut Environment, node: NodeId) -> ConnectionId {
        ConnectionId { number: environment.allocate_id(), client: self.address, node }
    }

    pub(crate) fn open_connection(&mut self, environment: &mut Environment, node: NodeId) {
        let id = self.allocate_id(environment, node);
        let socket = Socket {
            id,
            stream: Stream::default(),
            held_frames: Vec::new(),
            encoder: ResponseEncoder::default(),
        };
        let previous = self.sockets.insert(node, socket);
        assert!(previous.is_none(), "the engine opened a second connection to node {node}");
        if self.is_reachable(environment, node) {
            self.send_message(environment, node, ClientMessage::Connect);
        } else {
            environment.schedule_event(Duration::ZERO, id.build_client_event(NodeMessage::Reset));
        }
    }

    pub(crate) fn close_connection(&mut self, environment: &mut Environment, node: NodeId) {
        if let Some(Socket { id, mut stream, .. }) = self.sockets.remove(&node) {
            environment.send_in_order(&mut stream, id.build_host_event(ClientMessage::Close));
        }
    }

    pub(crate) fn close_all(mut self, environment: &mut Environment) {
        while let Some(&node) = self.sockets.keys().next() {
            self.close_connection(environment, node);
        }
    }

    fn get_socket(&mut self, node: NodeId) -> &mut Socket {
        self.sockets.get_mut(&node).expect("the engine uses only open connections")
    }

    pub(crate) fn encode_response(&mut self, node: NodeId, frame: &ResponseFrame) -> Vec<u8> {
        self.get_socket(node).encoder.encode_frame(frame)
    }

    pub(crate) fn send_message(
        &mut self,
        environment: &mut Environment,
        node: NodeId,
        message: ClientMessage,
    ) {
        let Socket { id, stream, .. } = self.get_socket(node);
        environment.send_in_order(stream, id.build_host_event(message));
    }

    /// Sends `frame` without its held shards, perhaps with a late copy to any member.
    pub(crate) fn send_request(
        &mut self,
        environment: &mut Environment,
        node: NodeId,
        mut frame: RequestFrame,
    ) {
        let held_shards = self.held_shards;
        if find_follow_up(&frame)
            .is_some_and(|it| it.reads.iter().any(|(shard, _)| held_shards.contains(*shard)))
        {
            return self.get_socket(node).held_frames.push(frame);
        }
        if let Request::Forwarded(Forwarded {
            request: ForwardedRequest::Certified(request),
            write_credentials,
            ..
        }) = &frame.request
            && !write_credentials.is_empty()
            && request.shards.iter().any(|part| held_shards.contains(part.shard))
        {
            return self.get_socket(node).held_frames.push(frame);
        }
        if !held_shards.is_empty() {
            let mut held_frame = RequestFrame { declaration: None, ..frame.clone() };
            if retain_shards(&mut held_frame, held_shards) == Some(true) {
                self.get_socket(node).held_frames.push(held_frame);
            }
            if retain_shards(&mut frame, ShardMask(!held_shards.0)) == Some(false) {
                return;
            }
        }
        if environment.random.random_bool(environment.config.replay_probability) {
            let members: Vec<_> = environment.manifest.members().map(|member| member.id).collect();
            let member = environment.random.choose_from(&members);
            let event =
                HostEvent::ReplayedRequest(self.allocate_id(environment, member), frame.clone());
            let delay = environment.random.draw_duration(MESSAGE_DELAY_MAX);
            environment.schedule_event(delay, Event::Host(member, event));
        }
        self.send_message(environment, node, ClientMessage::Request(frame));
    }

    /// Holds the requests for `shards` from now on, and sends those held for other shards.
    pub(crate) fn hold_requests(&mut self, environment: &mut Environment, shards: ShardMask) {
        self.held_shards = shards;
        for node in Vec::from_iter(self.sockets.keys().copied()) {
            for frame in std::mem::take(&mut self.get_socket(node).held_frames) {
                self.send_request(environment, node, frame);
            }
        }
    }

    /// Asks the reachable current members for their manifests, as a client asks its seeds.
    pub(crate) fn request_manifests(&self, environment: &mut Environment) {
        for member in environment.manifest.clone().members() {
            if self.is_reachable(environment, member.id) {
                let event = HostEvent::ManifestRequested(self.address);
                environment.send_message(Event::Host(member.id, event));
            }
        }
    }
}

fn find_follow_up(frame: &RequestFrame) -> Option<&FollowUpRequest> {
    match &frame.request {
        Request::FollowUp(request)
        | Request::Forwarded(Forwarded { request: ForwardedRequest::FollowUp(request), .. }) => {
            Some(request)
        }
        _ => None,
    }
}

/// Removes all but `shards` from a certified request, and returns whether any is left. A gateway's
/// request with writes or links stays whole.
fn retain_shards(frame: &mut RequestFrame, shards: ShardMask) -> Option<bool> {
    let request = match &mut frame.request {
        Request::Certified(request) => request,
        Request::Forwarded(Forwarded {
            request: ForwardedRequest::Certified(request),
            write_credentials,
            links,
            ..
        }) if write_credentials.is_empty() && links.is_empty() => request,
        _ => return None,
    };
    request.shards.retain(|part| shards.contains(part.shard));
    Some(!request.shards.is_empty())
}
