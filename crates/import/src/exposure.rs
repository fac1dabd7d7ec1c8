//! Finds the widenings that are unsafe because a narrowing has not applied.
//!
//! A skipped or rejected row is an *unapplied narrowing* if the ledger's value may give more than the row's.
//! Access that neither the earlier state nor the file gives needs a path with both such a value and a
//! widening. So a widening is withheld if it [can lie on one path](crate::scope) with an unapplied narrowing.

use std::collections::{BTreeSet, HashMap, HashSet};

use freshledger_client::Client;
use freshledger_protocol::{Identifier, ObjectStatus};

use crate::ImportError;
use crate::folders::{
    Change, NodeIndex, find_ledger_parent, list_ancestors, list_chain, read_chains,
};
use crate::hierarchy::READ_BATCH_DOCUMENT_COUNT;
use crate::ledger_facts::find_shared_folders;
use crate::move_plan::{MovePlan, combine_statuses};
use crate::record::RecordKey;
use crate::scope::{Scope, ScopeSet};
use crate::spill_queue::Run;

/// The scopes of the unapplied narrowings, in the hierarchy after the accepted changes.
#[derive(Debug, Default)]
pub(crate) struct Exposure {
    /// The parent after the changes of each folder, and of each document with a change.
    parents: HashMap<Identifier, Option<Identifier>>,
    all_scopes: ScopeSet,
    /// Those of groups and accounts, which concern every document.
    global_scopes: ScopeSet,
    /// Those of each document.
    own_scopes: HashMap<Identifier, ScopeSet>,
    /// Those of each document and of its descendants.
    subtree_scopes: HashMap<Identifier, ScopeSet>,
    /// Whether an accepted move is unsafe.
    pub(crate) has_unsafe_move: bool,
}

impl Exposure {
    /// Returns `None` if every narrowing applies. `plan` is that of `rows`, and `unapplied_keys` are the
    /// unapplied narrowings among all other rows.
    pub(crate) async fn from_plan(
        client: &Client,
        plan: &MovePlan,
        rows: &[Run],
        unapplied_keys: &BTreeSet<RecordKey>,
    ) -> Result<Option<Self>, ImportError> {
        if unapplied_keys.is_empty() && !plan.list_nodes().any(|it| plan.is_rejected(it)) {
            return Ok(None);
        }
        let ids = &plan.folders.ids.values;
        let mut nodes = plan.folders.list_changed_documents(rows)?;
        nodes.extend(ids.iter().cloned().zip(0..));
        let mut narrowings = Vec::from_iter(
            unapplied_keys.iter().map(|key| (key.find_document(), Scope::from_key(key))),
        );
        let denials = narrowings.iter().filter(|(_, scope)| scope.is_denial());
        let denying_nodes =
            denials.filter_map(|(id, _)| nodes.get(id.as_ref()?).copied()).collect();
        let misplaced = find_misplaced_nodes(plan, &denying_nodes);
        let misplaced = nodes.iter().filter(|(_, node)| misplaced.contains(node));
        narrowings.extend(misplaced.map(|(id, _)| (Some(id.clone()), Scope::default())));

        let find_parent = |node: NodeIndex| plan.parents[node].map(|it| ids[it].clone());
        let parents = nodes.iter().map(|(id, node)| (id.clone(), find_parent(*node))).collect();
        let mut exposure = Self { parents, ..Self::default() };
        for batch in narrowings.chunks(READ_BATCH_DOCUMENT_COUNT) {
            exposure.add_narrowings(client, batch).await?;
        }
        let moves = nodes.iter().filter(|&(id, &node)| {
            let ancestors = list_ancestors(&plan.parents, node).map(|it| &ids[it]);
            plan.is_moved(node)
                && !plan.is_restricted_in_place(node)
                && exposure.is_reached(&Scope::default(), std::iter::once(id).chain(ancestors))
        });
        let moves = moves.map(|(_, node)| *node).collect();
        exposure.has_unsafe_move =
            loses_common_ancestor(plan) || may_widen_access(client, plan, moves).await?;
        Ok(Some(exposure).filter(|it| it.has_unsafe_move || !it.all_scopes.is_empty()))
    }

    async fn add_narrowings(
        &mut self,
        client: &Client,
        narrowings: &[(Option<Identifier>, Scope)],
    ) -> Result<(), ImportError> {
        let chains = self.read_final_chains(client, narrowings).await?;
        for ((document, scope), chain) in narrowings.iter().zip(chains) {
            self.all_scopes.insert(scope);
            match document {
                Some(id) => self.own_scopes.entry(id.clone()).or_default().insert(scope),
                None => self.global_scopes.insert(scope),
            }
            chain
                .into_iter()
                .for_each(|id| self.subtree_scopes.entry(id).or_default().insert(scope));
        }
        Ok(())
    }

    /// Returns whether each of `rows`, which are widenings, can lie on one path with an unapplied narrowing.
    pub(crate) async fn find_unsafe_rows(
        &self,
        client: &Client,
        mut rows: Run,
    ) -> Result<Vec<bool>, ImportError> {
        let mut flags = Vec::new();
        while rows.remaining_count() > 0 {
            let batch = std::iter::from_fn(|| rows.read_record().transpose())
                .take(READ_BATCH_DOCUMENT_COUNT)
                .map(|row| row.map(|it| (it.key.find_document(), Scope::from_key(&it.key))))
                .collect::<Result<Vec<_>, ImportError>>()?;
            let chains = self.read_final_chains(client, &batch).await?;
            let rows = batch.iter().zip(chains);
            flags.extend(rows.map(|((_, scope), chain)| self.is_reached(scope, chain.iter())));
        }
        Ok(flags)
    }

    /// Returns whether a row with `scope` meets an unapplied narrowing. `chain` has its document and that
    /// document's ancestors, and is empty for the row of a group or an account.
    fn is_reached<'a>(
        &self,
        scope: &Scope,
        mut chain: impl Iterator<Item = &'a Identifier>,
    ) -> bool {
        let Some(document) = chain.next() else { return self.all_scopes.intersects(scope) };
        let sets = chain.filter_map(|id| self.own_scopes.get(id));
        let mut sets = sets.chain(self.subtree_scopes.get(document)).chain([&self.global_scopes]);
        sets.any(|it| it.intersects(scope))
    }

    /// Returns the chain after the accepted changes of the document of each of `rows`.
    async fn read_final_chains(
        &self,
        client: &Client,
        rows: &[(Option<Identifier>, Scope)],
    ) -> Result<Vec<Vec<Identifier>>, ImportError> {
        let documents = rows.iter().filter_map(|(document, _)| document.clone());
        let unknown = Vec::from_iter(documents.filter(|it| !self.parents.contains_key(it)));
        let headers = read_chains(client, &unknown).await?;
        let chains = rows.iter().map(|(document, _)| {
            let chain =
                std::iter::successors(document.as_ref(), |id| match self.parents.get(*id) {
                    Some(parent) => parent.as_ref(),
                    None => find_ledger_parent(headers.get(*id)?),
                });
            let mut visited = HashSet::new();
            chain.take_while(|id| visited.insert(*id)).cloned().collect()
        });
        Ok(chains.collect())
    }
}

/// Returns the nodes whose rejected change is an unapplied narrowing. A move is none if the document has a
/// subset of the access that the file gives it: if it stays restricted in the file's folder, or stays at the
/// top level and nothing denies access in the file's chain. `denying_nodes` lack the file's trash or block.
fn find_misplaced_nodes(plan: &MovePlan, denying_nodes: &HashSet<NodeIndex>) -> HashSet<NodeIndex> {
    let (nodes, file_parents) = (&plan.folders.nodes, plan.folders.list_file_parents());
    let is_active = |node: NodeIndex| {
        !nodes[node].has_blocks
            && nodes[node].status == ObjectStatus::Active
            && nodes[node].change != Some(Change::Deletion)
            && !denying_nodes.contains(&node)
    };
    let is_exempt = |node: NodeIndex| match (nodes[node].parent, nodes[node].change) {
        (parent, Some(Change::Move(link))) if parent == link.parent => {
            nodes[node].is_restricted || parent.is_none()
        }
        (None, _) => list_chain(&file_parents, Some(node)).all(is_active),
        _ => false,
    };
    plan.list_nodes().filter(|node| plan.is_rejected(*node) && !is_exempt(*node)).collect()
}

/// Returns whether the accepted changes take a document out of a folder that it has both in the ledger and
/// in the file, because another move is rejected.
fn loses_common_ancestor(plan: &MovePlan) -> bool {
    let (old_parents, file_parents) =
        (plan.folders.list_parents(), plan.folders.list_file_parents());
    plan.list_nodes().filter(|it| plan.get_final_status(*it) != ObjectStatus::Deleted).any(|node| {
        let list = |parents| HashSet::<_>::from_iter(list_ancestors(parents, node));
        !(&list(&old_parents) & &list(&file_parents)).is_subset(&list(&plan.parents))
    })
}

/// Returns whether one of `moves` takes its document out of a trashed or deleted folder, or below a grant,
/// or repairs or shortens its chain. That can make the overlong chain of an unknown descendant valid. Any
/// move beside a block or a restriction counts too.
async fn may_widen_access(
    client: &Client,
    plan: &MovePlan,
    moves: HashSet<NodeIndex>,
) -> Result<bool, ImportError> {
    let (old_parents, mut new_ancestors) = (plan.folders.list_parents(), HashSet::new());
    for node in moves {
        let chain = list_chain(&old_parents, Some(node));
        let old_status = combine_statuses(chain.map(|it| plan.folders.nodes[it].status));
        match (old_status, plan.get_final_status(node)) {
            (ObjectStatus::Active, ObjectStatus::Active) => {
                let ancestors = list_ancestors(&plan.parents, node);
                if ancestors.clone().count() < list_ancestors(&old_parents, node).count()
                    || !plan.folders.has_valid_chain(&old_parents, node)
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
