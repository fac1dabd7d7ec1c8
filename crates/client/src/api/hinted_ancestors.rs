//! The ancestors that one step of a check reads on [hints](crate::parent_hints).

use freshledger_protocol::Read;
use freshledger_verifier::ProvenRead;

use crate::Error;
use crate::parent_hints::compute_parent_key;

/// Each read, nearest ancestor first, with its result once that has arrived.
#[derive(Default)]
pub(super) struct HintedAncestors(Vec<(Read, Option<Result<ProvenRead, Error>>)>);

impl HintedAncestors {
    pub(super) fn new(reads: &[Read]) -> Self {
        Self(reads.iter().map(|read| (*read, None)).collect())
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(super) fn record_result(&mut self, index: usize, result: Result<ProvenRead, Error>) {
        self.0[index].1 = Some(result);
    }

    /// Returns the results for the proven ancestors of `document`, or `None` while one is pending.
    /// The read of a wrong hint is neither awaited nor returned, so its shard may be unavailable.
    pub(super) fn take_chain(
        &mut self,
        document: &ProvenRead,
    ) -> Option<Result<Vec<ProvenRead>, Error>> {
        let (mut child, mut ancestor_count) = (Some(document), 0);
        for (read, result) in &self.0 {
            if child.and_then(compute_parent_key) != Some(*read.object()) {
                break;
            }
            child = result.as_ref()?.as_ref().ok();
            ancestor_count += 1;
        }
        let chain = std::mem::take(&mut self.0).into_iter().take(ancestor_count);
        chain.map(|(_, result)| result).collect()
    }
}
