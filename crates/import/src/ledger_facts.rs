//! Reads the [`LedgerFacts`] that an order of moves needs.

use std::collections::{HashMap, HashSet};

use freshledger_client::Client;
use freshledger_protocol::limits::OLD_ANCESTORS_MAX;
use freshledger_protocol::{EntryPosition, Identifier, ObjectKey, Read};

use crate::ImportError;
use crate::folders::{NodeIndex, find_ledger_parent};
use crate::hierarchy::READ_BATCH_DOCUMENT_COUNT;
use crate::move_order::{ROUNDS_BEFORE_TEMPORARY_MOVES_MAX, Round, order_changes};
use crate::move_plan::MovePlan;
use crate::reads::read_all;
use crate::spill_queue::Run;
use crate::transitions::LedgerFacts;

/// The children that one read lists.
const CHILD_PAGE_LIMIT: u32 = 256;

/// Returns the rounds of `plan`, which is that of `rows`, or `None` if no order is safe. Most files need
/// no further read for that.
pub(crate) async fn plan_rounds(
    client: &Client,
    plan: &MovePlan,
    rows: &[Run],
) -> Result<Option<Vec<Round>>, ImportError> {
    let round_count_max = ROUNDS_BEFORE_TEMPORARY_MOVES_MAX + 2 * plan.folders.ancestors_max;
    let mut facts = LedgerFacts::default();
    let rounds = order_changes(plan, &facts, round_count_max);
    if rounds.as_ref().is_some_and(|it| it.iter().all(|round| matches!(round, Round::Changes(_)))) {
        return Ok(rounds);
    }
    let folders = plan.list_nodes().filter(|it| plan.folders.is_folder(*it));
    facts.shared_folders = Some(find_shared_folders(client, plan, folders.collect()).await?);
    if let Some(rounds) = order_changes(plan, &facts, round_count_max).or(rounds) {
        return Ok(Some(rounds));
    }
    facts.heights = read_heights(client, plan, rows).await?;
    Ok(order_changes(plan, &facts, usize::MAX))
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

/// A page of the children of a descendant of `root`.
struct ChildPage {
    root: NodeIndex,
    document: Identifier,
    /// The document whose reverse record named this one, which may be outdated.
    parent: Option<Identifier>,
    level: usize,
    start: EntryPosition,
}

/// Returns [`LedgerFacts::heights`], or `None` if the index of children is incomplete. It reads each
/// descendant of a changed document once.
async fn read_heights(
    client: &Client,
    plan: &MovePlan,
    rows: &[Run],
) -> Result<Option<Vec<usize>>, ImportError> {
    if plan.folders.ancestors_max == OLD_ANCESTORS_MAX {
        return Ok(None);
    }
    let mut roots: HashMap<_, _> = plan.folders.list_changed_documents(rows)?;
    roots.retain(|_, node| plan.changes[*node].is_some());
    let start = EntryPosition::FIRST;
    let mut pages = Vec::from_iter(roots.iter().map(|(document, &root)| ChildPage {
        root,
        document: document.clone(),
        parent: None,
        level: 0,
        start,
    }));
    let (mut heights, mut indexed_shards) = (vec![0; plan.changes.len()], HashSet::new());
    let shard_count = client.manifest().shard_count;
    while !pages.is_empty() {
        let batch = pages.split_off(pages.len().saturating_sub(READ_BATCH_DOCUMENT_COUNT));
        let is_new_shard = |page: &&ChildPage| {
            indexed_shards
                .insert(ObjectKey::for_document(&page.document).compute_shard(shard_count))
        };
        let reads =
            batch.iter().filter(is_new_shard).map(|it| Read::for_departures(&it.document, 1));
        let states = read_all(client, &Vec::from_iter(reads)).await?;
        if !states.iter().all(|it| it.index_state().is_some_and(|state| state.has_all_children)) {
            return Ok(None);
        }
        let reads =
            batch.iter().map(|it| Read::for_children(&it.document, it.start, CHILD_PAGE_LIMIT));
        let results = read_all(client, &Vec::from_iter(reads)).await?;
        for (page, result) in batch.into_iter().zip(results) {
            if page.parent.as_ref().is_some_and(|it| find_ledger_parent(&result) != Some(it)) {
                continue;
            }
            heights[page.root] = heights[page.root].max(page.level);
            let children = result.reverse_records().iter().map(|record| &record.target);
            let is_needed =
                |child: &&_| page.level < plan.folders.ancestors_max && !roots.contains_key(*child);
            pages.extend(children.filter(is_needed).map(|child| ChildPage {
                root: page.root,
                document: child.clone(),
                parent: Some(page.document.clone()),
                level: page.level + 1,
                start,
            }));
            pages.extend(result.find_next_start().map(|start| ChildPage { start, ..page }));
        }
    }
    Ok(Some(heights))
}
