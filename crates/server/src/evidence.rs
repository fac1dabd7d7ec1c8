//! Takes a client's evidence through the node: its signatures on the client's thread, the ReadIndex
//! in the core, the comparison on a blocking thread, and the fence in the core again.

use std::collections::BTreeMap;
use std::sync::Arc;

use freshledger_protocol::HeadEvidence;
use freshledger_protocol::wire::{Refusal, Response};
use freshledger_replica::{Node, RequestHandle, VerifiedHead};
use tokio::sync::oneshot;
use tokio::task::spawn_blocking;

use crate::context::NodeContext;
use crate::events::{ComparisonSender, Event, EvidenceEvent};

/// The core's unanswered [`EvidenceEvent`]s. Admission bounds their number.
#[derive(Default)]
pub(crate) struct EvidenceReplies {
    head_count: u64,
    heads: BTreeMap<RequestHandle, ComparisonSender>,
    conflicts: Vec<oneshot::Sender<()>>,
}

impl EvidenceReplies {
    pub(crate) fn handle_event(&mut self, node: &mut Node, event: EvidenceEvent) {
        match event {
            EvidenceEvent::Head(head, reply) => {
                self.head_count += 1;
                let handle = RequestHandle(self.head_count);
                match node.handle_evidence(handle, head) {
                    Ok(()) => drop(self.heads.insert(handle, reply)),
                    Err(refusal) => drop(reply.send(Err(refusal))),
                }
            }
            EvidenceEvent::Conflict(conflict, reply) => {
                node.handle_head_conflict(conflict);
                self.conflicts.push(reply);
            }
        }
    }

    /// Must follow each flush of `node`.
    pub(crate) fn send_replies(&mut self, node: &mut Node) {
        while let Some((handle, result)) = node.poll_head_comparison() {
            drop(self.heads.remove(&handle).expect("each head has one result").send(result));
        }
        if node.are_fences_durable() {
            self.conflicts.drain(..).for_each(|reply| _ = reply.send(()));
        }
    }
}

/// A failed task or channel means that the process is stopping.
pub(crate) async fn check_evidence(
    context: Arc<NodeContext>,
    evidence: &HeadEvidence,
) -> Result<Response, Refusal> {
    let head = VerifiedHead::verify(evidence, &context.manifests.get_newest().contents)?;
    let (core, (reply, result)) = (context.core.clone(), oneshot::channel());
    core.send(Event::Evidence(Box::new(EvidenceEvent::Head(head, reply))));
    let comparison = result.await.map_err(|_| Refusal::NotActive)??;
    let log = context.shards.find_log(head.shard()).ok_or(Refusal::NotActive)?;
    let find_conflict = move || comparison.find_conflict(&log.blocking_reader());
    let conflict = spawn_blocking(find_conflict).await.map_err(|_| Refusal::NotActive)??;
    if let Some(conflict) = conflict {
        let (reply, result) = oneshot::channel();
        core.send(Event::Evidence(Box::new(EvidenceEvent::Conflict(conflict, reply))));
        result.await.map_err(|_| Refusal::NotActive)?;
    }
    Ok(Response::HeadChecked { is_conflict: conflict.is_some() })
}
