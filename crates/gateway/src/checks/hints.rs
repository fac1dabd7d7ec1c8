//! The ancestors and groups that the cells have named above each folder. A wrong hint costs only a read.

use freshledger_planner::HintTable;
use freshledger_protocol::{ObjectKey, ObjectKind, Read};
use freshledger_verifier::Query;

/// Two generations of them take about 16 MiB with three ancestors each.
const FOLDER_COUNT_MAX: usize = 28_672;

#[derive(Default)]
pub(super) struct AncestorHints(HintTable<Box<[ObjectKey]>, FOLDER_COUNT_MAX>);

impl AncestorHints {
    /// Takes `chains`, each of which has a folder, its ancestors, and then their groups.
    pub(super) fn record_chains(&mut self, chains: Vec<Vec<ObjectKey>>) {
        for chain in chains.into_iter().filter(|chain| chain.len() > 1) {
            self.0.set_value(chain[0].digest, Some(chain.into()));
        }
    }

    /// Lists what the check of `query` will probably need after the folders among `reads`.
    pub(super) fn list_reads(&self, query: &Query, reads: &[Read]) -> Vec<Read> {
        let is_document = |read: &&Read| {
            read.object().kind == ObjectKind::Document && !matches!(read, Read::Block { .. })
        };
        let mut documents = reads.iter().filter(is_document);
        let Some((folder, chain)) =
            documents.find_map(|it| Some((it, self.0.find_value(&it.object().digest)?)))
        else {
            return Vec::new();
        };
        let build_read = |&object: &ObjectKey| match (object.kind, folder) {
            (ObjectKind::Document, Read::Access { .. }) => query.build_access_read(object),
            (ObjectKind::Document, Read::Header { .. }) => Read::Header { object },
            _ => query.build_membership_read(object),
        };
        chain[1..].iter().map(build_read).collect()
    }
}
