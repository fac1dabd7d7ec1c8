//! Performs the reads that prove the conditions of writes, before each of their attempts.

use freshledger_verifier::{PendingWrite, ProvenRead};

use crate::Error;
use crate::call::CallContext;

/// The result of [`CallContext::prove_conditions`].
#[derive(Default)]
pub(super) struct ConditionResults {
    /// The index and the error of each write that was removed from the chunk.
    pub(super) errors: Vec<(usize, Error)>,
    /// The size of the newest head that the reads certified, if there were any.
    pub(super) fresh_size: Option<u64>,
}

impl CallContext<'_> {
    /// Keeps the writes of `chunk` whose conditions hold. All are for one shard.
    pub(super) async fn prove_conditions(self, chunk: &mut Vec<PendingWrite>) -> ConditionResults {
        let reads = Vec::from_iter(chunk.iter().flat_map(PendingWrite::list_condition_reads));
        if reads.is_empty() {
            return ConditionResults::default();
        }
        // Boxed, so that this rare path does not enlarge the future of every write.
        let results = Box::pin(self.read_many(&reads)).await;
        let fresh_size = results.iter().flatten().map(|it| it.size()).max();
        let (mut remaining, mut errors) = (&results[..], Vec::new());
        chunk.retain_mut(|pending| {
            let read_count = pending.list_condition_reads().count();
            let results = remaining.split_off(..read_count).expect("each read has a result");
            let error = prove_write_conditions(pending, results).err();
            error.map(|error| errors.push((pending.index(), error))).is_none()
        });
        ConditionResults { errors, fresh_size }
    }
}

fn prove_write_conditions(
    pending: &mut PendingWrite,
    results: &[Result<ProvenRead, Error>],
) -> Result<(), Error> {
    let errors = results.iter().filter_map(|result| result.as_ref().err());
    if let Some(error) = errors.max_by_key(|error| error.get_severity()) {
        return Err(error.clone());
    }
    Ok(pending.prove_conditions(&Vec::from_iter(results.iter().flatten().cloned()))?)
}
