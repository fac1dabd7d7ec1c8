//! Whether the witnesses of an evaluation held at one instant, and which reads must be repeated if not.

use std::cmp::Reverse;

use freshledger_protocol::Read;

use crate::evaluator::{AccessPath, Evaluation};
use crate::interval::list_early_reads;
use crate::{BrokenVariant, Certified, ReadInstant};

/// An evaluation, with the path on which its result would rest.
pub struct Conclusion<'a, Proof = Certified> {
    /// The evaluation.
    pub evaluation: Evaluation<'a, Proof>,
    path_index: usize,
    is_path_proven: bool,
}

impl<'a, Proof: ReadInstant> Conclusion<'a, Proof> {
    /// Of the deciding paths, selects one that needs no further step, and then the nearest.
    pub fn new(evaluation: Evaluation<'a, Proof>) -> Self {
        let (conclusion, mut best) =
            (Self { evaluation, path_index: 0, is_path_proven: true }, None);
        for (index, path) in conclusion.evaluation.list_deciding_paths().iter().enumerate() {
            let is_proven = conclusion.list_early_reads_of(path).is_empty();
            let rank = (is_proven, conclusion.proves_version(path), Reverse((path.depth, index)));
            best = best.max(Some(rank));
            // A chain can hold thousands of deciding paths.
            if let (true, true, _) = rank {
                break;
            }
        }
        let Some((is_path_proven, _, Reverse((_, path_index)))) = best else { return conclusion };
        Self { path_index, is_path_proven, ..conclusion }
    }

    /// Returns the selected path, if the principal has a role.
    pub fn get_path(&self) -> Option<&AccessPath<'a, Proof>> {
        self.evaluation.list_deciding_paths().get(self.path_index)
    }

    /// Returns whether no read is missing, and the status and the path each held at one instant.
    pub fn is_proven(&self) -> bool {
        self.evaluation.missing_reads.is_empty()
            && !self.evaluation.is_too_large
            && self.is_path_proven
            && (BrokenVariant::UnvalidatedStatus.is_enabled()
                || list_early_reads(&self.evaluation.list_status_witnesses()).is_empty())
    }

    pub(crate) fn proves_version(&self, path: &AccessPath<'a, Proof>) -> bool {
        list_early_reads(&self.evaluation.list_version_witnesses(path)).is_empty()
    }

    /// Lists the reads that must be repeated before `path` can allow.
    pub fn list_early_reads_of(&self, path: &AccessPath<'a, Proof>) -> Vec<&'a Read> {
        let mut reads = list_early_reads(&self.evaluation.list_path_witnesses(path));
        if self.evaluation.goals.is_version_required {
            reads.extend(list_early_reads(&self.evaluation.list_version_witnesses(path)));
        }
        reads
    }

    /// Lists the reads to repeat for the status, and for the deciding paths of one document. Those of
    /// two documents could each make the other's read early, without end. A read may occur twice.
    pub fn list_early_reads(&self) -> impl Iterator<Item = &'a Read> {
        let depth = self.get_path().map(|path| path.depth);
        let paths = self.evaluation.list_deciding_paths().iter();
        let paths = paths.filter(move |path| Some(path.depth) == depth);
        (list_early_reads(&self.evaluation.list_status_witnesses()).into_iter())
            .chain(paths.flat_map(|path| self.list_early_reads_of(path)))
    }
}
