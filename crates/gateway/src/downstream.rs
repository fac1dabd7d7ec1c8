//! The open calls, and what each client's connection has been sent.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Instant;

use freshledger_protocol::call::CallPart;
use freshledger_protocol::limits::SHARD_COUNT_MAX;
use freshledger_protocol::wire::Refusal;
use freshledger_protocol::{Head, Nonce, ShardId, SignedCredential, UnixTime};
use hashbrown::HashMap;

use crate::tuning::UNSENT_BYTES_MAX;
use crate::{CallId, ConnectionId, Delivery, IncomingCall, UnsentBytes};

pub(crate) type ShardSizes = [u64; SHARD_COUNT_MAX as usize];

pub(crate) struct OpenCall {
    pub(crate) connection: ConnectionId,
    pub(crate) credential: SignedCredential,
    pub(crate) nonce: Nonce,
    pub(crate) client_time: UnixTime,
    pub(crate) deadline: Instant,
    /// The client's heads when it created the nonce.
    pub(crate) known_sizes: ShardSizes,
    /// Whether each item has yet to end.
    open_items: Vec<bool>,
    open_item_count: usize,
}

pub(crate) struct Connection {
    /// The last head of each shard that was sent.
    sent_sizes: ShardSizes,
    unsent_bytes: Arc<AtomicUsize>,
}

/// What must hold for a call's client to accept a head.
#[derive(Clone, Copy)]
pub(crate) struct ClientHeads<'a> {
    call: &'a OpenCall,
    connection: &'a Connection,
}

impl ClientHeads<'_> {
    /// Returns the size of the newest head of `shard` that the client has, or is about to get.
    pub(crate) fn get_newest_size(self, shard: ShardId) -> u64 {
        self.call.known_sizes[shard.index()].max(self.connection.sent_sizes[shard.index()])
    }

    /// Returns the size to link `head` to, or `None` if a later round has sent a larger one. A head
    /// below what the client knew before its nonce proves a rollback, so the client must get it.
    pub(crate) fn find_linked_size(self, head: &Head) -> Option<u64> {
        let index = head.shard.index();
        (head.size >= self.connection.sent_sizes[index] || head.size < self.call.known_sizes[index])
            .then(|| self.get_newest_size(head.shard).min(head.size))
    }

    pub(crate) fn is_blocked(self) -> bool {
        self.connection.unsent_bytes.load(Ordering::Relaxed) >= UNSENT_BYTES_MAX
    }
}

/// Queues and rounds name calls by their ids, and drop an item once they find its call missing.
#[derive(Default)]
pub(crate) struct Downstream {
    calls: HashMap<CallId, Box<OpenCall>>,
    connections: HashMap<ConnectionId, Box<Connection>>,
    /// The refusals since the last flush. Those of one call share a part.
    refusals: BTreeMap<CallId, Vec<(Vec<u32>, Refusal)>>,
    pub(crate) deliveries: VecDeque<Delivery>,
    pub(crate) refused_item_count: u64,
    /// The sum over `calls`.
    pub(crate) open_item_count: usize,
}

impl Downstream {
    pub(crate) fn add_call(&mut self, incoming: &IncomingCall) {
        let IncomingCall { id, connection, credential, deadline, call, .. } = incoming;
        let mut known_sizes = [0; _];
        call.known_sizes.iter().for_each(|(shard, size)| known_sizes[shard.index()] = *size);
        self.connections.entry(*connection).or_insert_with(|| {
            Box::new(Connection { sent_sizes: [0; _], unsent_bytes: Arc::default() })
        });
        let open_call = OpenCall {
            connection: *connection,
            credential: credential.clone(),
            nonce: call.nonce,
            client_time: call.client_time,
            deadline: *deadline,
            known_sizes,
            open_items: vec![true; call.kind.count_items()],
            open_item_count: call.kind.count_items(),
        };
        self.open_item_count += open_call.open_item_count;
        self.calls.insert(*id, Box::new(open_call));
    }

    pub(crate) fn remove_connection(&mut self, connection: ConnectionId, calls: &[CallId]) {
        self.connections.remove(&connection);
        let calls = calls.iter().filter_map(|call| self.calls.remove(call));
        self.open_item_count -= calls.map(|call| call.open_item_count).sum::<usize>();
    }

    pub(crate) fn count_calls(&self) -> usize {
        self.calls.len()
    }

    pub(crate) fn find_call(&self, id: CallId) -> Option<&OpenCall> {
        self.calls.get(&id).map(|call| &**call)
    }

    pub(crate) fn find_client_heads(&self, id: CallId) -> Option<ClientHeads<'_>> {
        let call = self.find_call(id)?;
        Some(ClientHeads { call, connection: self.connections.get(&call.connection)? })
    }

    /// Sends `part`, which ends the items that it names.
    pub(crate) fn deliver_part(&mut self, id: CallId, part: CallPart) {
        let Some(call) = self.calls.get_mut(&id) else { return };
        let Some(connection) = self.connections.get_mut(&call.connection) else { return };
        for answer in part.heads.iter().flat_map(|response| &response.answers) {
            let sent_size = &mut connection.sent_sizes[answer.head.shard.index()];
            *sent_size = answer.head.size.max(*sent_size);
        }
        let refused = part.refused.iter().flat_map(|(indexes, _)| indexes);
        self.refused_item_count += refused.clone().count() as u64;
        for &index in part.decided.iter().chain(refused) {
            let count = usize::from(std::mem::take(&mut call.open_items[index as usize]));
            call.open_item_count -= count;
            self.open_item_count -= count;
        }
        let byte_count = borsh::object_length(&part).expect("every length fits in a u32");
        self.deliveries.push_back(Delivery {
            connection: call.connection,
            call: id,
            part: Box::new(part),
            open_item_count: call.open_item_count,
            unsent_bytes: UnsentBytes::new(&connection.unsent_bytes, byte_count),
        });
        if call.open_item_count == 0 {
            self.calls.remove(&id);
        }
    }

    pub(crate) fn refuse_item(&mut self, id: CallId, index: u32, refusal: &Refusal) {
        let refusals = self.refusals.entry(id).or_default();
        match refusals.iter_mut().find(|(_, other)| other == refusal) {
            Some((indexes, _)) => indexes.push(index),
            None => refusals.push((vec![index], refusal.clone())),
        }
    }

    /// Refuses all open items of a call at once, so that no round answers it afterward.
    pub(crate) fn refuse_call(&mut self, id: CallId, refusal: Refusal) {
        let Some(call) = self.calls.get(&id) else { return };
        let indexes = (0..).zip(&call.open_items).filter(|(_, is_open)| **is_open);
        let refused = vec![(indexes.map(|(index, _)| index).collect(), refusal)];
        self.deliver_part(id, CallPart { refused, ..CallPart::default() });
    }

    pub(crate) fn deliver_refusals(&mut self) {
        for (id, refused) in std::mem::take(&mut self.refusals) {
            self.deliver_part(id, CallPart { refused, ..CallPart::default() });
        }
    }

    pub(crate) fn expire_calls(&mut self, now: Instant) {
        let expired = self.calls.iter().filter(|(_, call)| now >= call.deadline);
        let mut ids = Vec::from_iter(expired.map(|(id, _)| *id));
        // The table's order is random.
        ids.sort_unstable();
        ids.into_iter()
            .for_each(|id| self.refuse_call(id, Refusal::Overloaded { retry_after_ms: 0 }));
    }
}
