//! Takes a client's evidence through the node: its signatures on the client's thread, the ReadIndex
//! in the core, the comparison on a blocking thread, and the fence in the core again.

use std::collections::BTreeMap;
use std::sync::Arc;

use freshledger_protocol::HeadEvidence;
use freshledger_protocol::wire::Refusal;
use freshledger_replica::{HeadComparison, HeadConflict, Node, RequestHandle, VerifiedHead};
use freshledger_wire::Response;
use tokio::sync::oneshot;
use tokio::task::spawn_blocking;

use crate::context::NodeContext;
use crate::events::{ComparisonSender, Event, EvidenceEvent};
use crate::marker_file::MarkerFile;

/// The core's unanswered [`EvidenceEvent`]s. Admission bounds their number.
pub(crate) struct EvidenceReplies {
    /// Taken when it is written. A learner has none.
    fence_file: Option<MarkerFile>,
    head_count: u64,
    heads: BTreeMap<RequestHandle, ComparisonSender>,
    conflicts: Vec<oneshot::Sender<()>>,
}

impl EvidenceReplies {
    pub(crate) fn new(fence_file: Option<MarkerFile>) -> Self {
        Self { fence_file, head_count: 0, heads: BTreeMap::new(), conflicts: Vec::new() }
    }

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
            // The write blocks the core, which signs nothing any more.
            self.fence_file.take_if(|_| node.is_fenced()).inspect(MarkerFile::write_copies);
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
    let conflict = find_conflict(&context, comparison).await?;
    if let Some(conflict) = conflict {
        let (reply, result) = oneshot::channel();
        core.send(Event::Evidence(Box::new(EvidenceEvent::Conflict(conflict, reply))));
        result.await.map_err(|_| Refusal::NotActive)?;
        // If the handover began meanwhile, this node may have given its statement before the fence.
        let manifest = context.manifests.get_newest();
        let cell = manifest.contents.find_cell(context.cell_index);
        if !cell.is_some_and(|cell| cell.shards.contains(head.shard())) {
            return Err(context.manifests.build_redirect());
        }
    }
    Ok(Response::HeadChecked { is_conflict: conflict.is_some() })
}

async fn find_conflict(
    context: &NodeContext,
    comparison: HeadComparison,
) -> Result<Option<HeadConflict>, Refusal> {
    let log = context.shards.find_log(comparison.shard()).ok_or(Refusal::NotActive)?;
    let compare_heads = move || comparison.find_conflict(&log.blocking_reader());
    spawn_blocking(compare_heads).await.map_err(|_| Refusal::NotActive)?
}
