//! The requests in the core, and the order in which their connections get the results.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, HashSet};

use freshledger_protocol::ShardMask;
use freshledger_replica::{ClientRequest, Output, RequestHandle};
use freshledger_service::Completion;

use crate::events::CompletionSender;

struct CoreRequest {
    unanswered_shards: ShardMask,
    is_restore: bool,
    connection_id: u64,
    connection: CompletionSender,
}

#[derive(Default)]
pub(crate) struct CoreRequests(HashMap<RequestHandle, CoreRequest>);

impl CoreRequests {
    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn add_request(
        &mut self,
        handle: RequestHandle,
        request: &ClientRequest,
        connection: CompletionSender,
    ) {
        let ClientRequest { shards: unanswered_shards, is_restore, connection_id, .. } = *request;
        self.0.insert(
            handle,
            CoreRequest { unanswered_shards, is_restore, connection_id, connection },
        );
    }

    pub(crate) fn remove_request(&mut self, handle: RequestHandle) {
        self.0.remove(&handle);
    }

    /// Moves the results of restores ahead of those for other connections. A round ends for dozens of
    /// requests at once, and the client threads take them in order. Each connection keeps its own
    /// order, since an overtaken request would need another round.
    pub(crate) fn prioritize_restores(&self, outputs: &mut [Output]) {
        let requests = outputs.iter().filter_map(|output| self.find_request(output));
        let connection_ids: HashSet<u64> = requests
            .filter_map(|request| request.is_restore.then_some(request.connection_id))
            .collect();
        if !connection_ids.is_empty() {
            outputs.sort_by_cached_key(|output| {
                self.find_request(output)
                    .is_some_and(|request| !connection_ids.contains(&request.connection_id))
            });
        }
    }

    fn find_request(&self, output: &Output) -> Option<&CoreRequest> {
        match output {
            Output::Certified(certified) => self.0.get(&certified.handle),
            Output::Refused { handle, .. } => self.0.get(handle),
            _ => None,
        }
    }

    pub(crate) fn complete_shards(
        &mut self,
        handle: RequestHandle,
        shards: ShardMask,
        completion: Completion,
    ) {
        let Entry::Occupied(mut entry) = self.0.entry(handle) else { return };
        let request = entry.get_mut();
        drop(request.connection.send(completion));
        request.unanswered_shards = request.unanswered_shards - shards;
        if request.unanswered_shards.is_empty() {
            entry.remove();
        }
    }
}

#[cfg(test)]
mod tests {
    use freshledger_protocol::Nonce;
    use freshledger_protocol::wire::Refusal;

    use super::*;

    #[test]
    fn connection_of_a_restore_comes_first_and_keeps_its_order() {
        let (mut requests, mut outputs) = (CoreRequests::default(), Vec::new());
        let (connection, _) = tokio::sync::mpsc::unbounded_channel();
        for (index, connection_id) in (0..).zip([7, 8, 9, 8, 7]) {
            let (handle, shards) = (RequestHandle(index), ShardMask(1));
            let request = ClientRequest {
                connection_id,
                nonce: Nonce([0; 32]),
                is_timed: false,
                is_restore: index == 3,
                shards,
                writes: Vec::new(),
            };
            requests.add_request(handle, &request, connection.clone());
            outputs.push(Output::Refused { handle, shards, refusal: Refusal::Lagging });
        }
        requests.prioritize_restores(&mut outputs);
        for (output, expected) in outputs.iter().zip([1, 3, 0, 2, 4]) {
            assert!(matches!(output, Output::Refused { handle, .. } if handle.0 == expected));
        }
    }
}
