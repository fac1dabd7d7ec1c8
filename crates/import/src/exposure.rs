//! Finds the rows that are unsafe because another row is rejected.
//!
//! A document whose move or deletion is rejected or skipped stays where the file does not put it. It and its
//! descendants are *misplaced*, and would gain access that the file does not give them.

use std::collections::{HashMap, HashSet};

use freshledger_client::Client;
use freshledger_protocol::{EntryPosition, Identifier, ObjectKey, ObjectStatus, Read};

use crate::ImportError;
use crate::folders::{
    Change, Effect, NodeIndex, find_ledger_parent, list_ancestors, list_chain, read_chains,
};
use crate::hierarchy::READ_BATCH_DOCUMENT_COUNT;
use crate::move_plan::{MovePlan, combine_statuses};
use crate::reads::read_all;
use crate::spill_queue::Run;

#[derive(Debug)]
pub(crate) struct Exposure {
    /// Whether each folder, and each document with a change, is misplaced.
    misplaced_flags: HashMap<Identifier, bool>,
    /// The ancestors of the documents whose change is rejected.
    ancestors: HashSet<Identifier>,
    /// Whether an accepted move could give access to a misplaced document.
    pub(crate) has_unsafe_move: bool,
}

impl Exposure {
    /// Returns `None` if `plan`, which is that of `rows`, leaves no document misplaced.
    pub(crate) async fn from_plan(
        client: &Client,
        plan: &MovePlan,
        rows: &[Run],
    ) -> Result<Option<Self>, ImportError> {
        let rejected = find_misplaced_roots(plan);
        if rejected.is_empty() {
            return Ok(None);
        }
        let is_misplaced =
            |node| list_chain(&plan.parents, Some(node)).any(|it| rejected.contains(&it));
        let ancestors: HashSet<_> =
            rejected.iter().flat_map(|node| list_ancestors(&plan.parents, *node)).collect();
        let ids = &plan.folders.ids.values;
        let mut misplaced_flags: HashMap<_, _> =
            ids.iter().enumerate().map(|(node, id)| (id.clone(), is_misplaced(node))).collect();
        for (run, effects) in rows.iter().zip(&plan.folders.effects) {
            let mut effects = effects.iter();
            run.map_records(|row| {
                if let Some(&Effect::Change(node)) = effects.next() {
                    misplaced_flags.extend(row.key.find_document().zip(Some(is_misplaced(node))));
                }
            })?;
        }
        let moves = plan.list_nodes().filter(|node| plan.is_moved(*node));
        let moves = moves.filter(|node| is_misplaced(*node) || ancestors.contains(node)).collect();
        let old_parents = plan.folders.list_parents();
        let has_repaired_chain = plan.list_nodes().any(|node| {
            !plan.folders.has_valid_chain(&old_parents, node)
                && plan.folders.has_valid_chain(&plan.parents, node)
                && plan.get_final_status(node) == ObjectStatus::Active
                && is_misplaced(node)
        });
        Ok(Some(Self {
            has_unsafe_move: has_repaired_chain || may_widen_access(client, plan, moves).await?,
            ancestors: ancestors.into_iter().map(|node| ids[node].clone()).collect(),
            misplaced_flags,
        }))
    }

    /// Returns whether each of `rows`, which are widenings, could give access to a misplaced document.
    /// That holds for every row of a group or an account, since descendants cannot be listed.
    pub(crate) async fn find_unsafe_rows(
        &self,
        client: &Client,
        mut rows: Run,
    ) -> Result<Vec<bool>, ImportError> {
        let mut flags = Vec::new();
        while rows.remaining_count() > 0 {
            let batch = std::iter::from_fn(|| rows.read_record().transpose())
                .take(READ_BATCH_DOCUMENT_COUNT)
                .map(|row| Ok(row?.key.find_document()))
                .collect::<Result<Vec<_>, ImportError>>()?;
            let headers =
                read_chains(client, &Vec::from_iter(batch.iter().flatten().cloned())).await?;
            let is_unsafe = |document: &Identifier| {
                let find_parent = |id: &&Identifier| find_ledger_parent(headers.get(*id)?);
                let mut chain =
                    std::iter::successors(Some(document), find_parent).take(headers.len() + 1);
                self.ancestors.contains(document)
                    || chain.find_map(|id| self.misplaced_flags.get(id)) == Some(&true)
            };
            flags.extend(batch.iter().map(|document| document.as_ref().is_none_or(is_unsafe)));
        }
        Ok(flags)
    }
}

/// Returns the nodes with a rejected change. One at the top level is exempt if the file's chain for it
/// is active and has no block, because it then inherits a subset of what the file gives it.
fn find_misplaced_roots(plan: &MovePlan) -> HashSet<NodeIndex> {
    let nodes = &plan.folders.nodes;
    let file_parents =
        Vec::from_iter(nodes.iter().map(|it| it.change.map_or(it.parent, Change::get_parent)));
    let is_active = |node: NodeIndex| {
        !nodes[node].has_blocks
            && nodes[node].status == ObjectStatus::Active
            && nodes[node].change != Some(Change::Deletion)
    };
    let is_exempt = |node: NodeIndex| {
        nodes[node].parent.is_none() && list_chain(&file_parents, Some(node)).all(is_active)
    };
    plan.list_nodes().filter(|node| plan.is_rejected(*node) && !is_exempt(*node)).collect()
}

/// Returns whether one of `moves` takes its document out of a trashed or deleted folder, or below a grant,
/// or shortens its chain. That can make the overlong chain of an unknown descendant valid. Any
/// move beside a block or a restriction counts too.
async fn may_widen_access(
    client: &Client,
    plan: &MovePlan,
    moves: Vec<NodeIndex>,
) -> Result<bool, ImportError> {
    let (old_parents, mut new_ancestors) = (plan.folders.list_parents(), HashSet::new());
    for node in moves {
        let chain = list_chain(&old_parents, Some(node));
        let old_status = combine_statuses(chain.map(|it| plan.folders.nodes[it].status));
        match (old_status, plan.get_final_status(node)) {
            (ObjectStatus::Active, ObjectStatus::Active) => {
                let ancestors = list_ancestors(&plan.parents, node);
                if ancestors.clone().count() < list_ancestors(&old_parents, node).count()
                    || plan.has_exclusion_in_chain(node)
                {
                    return Ok(true);
                }
                new_ancestors.extend(ancestors);
            }
            (_, ObjectStatus::Active) | (ObjectStatus::Deleted, ObjectStatus::Trashed) => {
                return Ok(true);
            }
            _ => {}
        }
    }
    Ok(!find_shared_folders(client, plan, new_ancestors).await?.is_empty())
}

/// Returns those of `folders` that have a grant.
pub(crate) async fn find_shared_folders(
    client: &Client,
    plan: &MovePlan,
    folders: HashSet<NodeIndex>,
) -> Result<HashSet<NodeIndex>, ImportError> {
    let build_read = |node: &NodeIndex| Read::List {
        object: ObjectKey::for_document(&plan.folders.ids.values[*node]),
        start: EntryPosition::FIRST,
        limit: 1,
    };
    let mut shared_folders = HashSet::new();
    for batch in Vec::from_iter(folders).chunks(READ_BATCH_DOCUMENT_COUNT) {
        let listings = read_all(client, &Vec::from_iter(batch.iter().map(build_read))).await?;
        let shared = batch.iter().zip(listings).filter(|(_, it)| !it.entries().is_empty());
        shared_folders.extend(shared.map(|(node, _)| *node));
    }
    Ok(shared_folders)
}
