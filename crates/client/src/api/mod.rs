//! The calls of [`Client`](crate::Client), by topic.

mod account_filter;
mod backfill;
mod base_heads;
mod base_times;
mod batch_plan;
mod batch_planning;
mod chain_reads;
mod check_budget;
mod checks;
mod deletion_filter;
mod departure_cleanup;
mod departures;
mod document_backfill;
mod entry_pages;
mod entry_sorter;
mod follow_ups;
mod forks;
mod format;
mod group_reads;
mod heads;
mod hierarchy_steps;
mod index_writes;
mod listings;
mod move_guard;
mod move_records;
mod nodes;
mod object_order;
mod pacer;
mod pager;
mod parents;
mod proofs;
mod read_call;
mod reads;
mod receipt;
mod relative_expiries;
mod required_roles;
mod restore;
mod reverse_index;
mod revoke_all;
mod role_barrier;
mod role_pacing;
mod stray_ids;
mod subgroups;
mod summaries;
mod target;
mod temporary_restrictions;
mod write_attempt;
mod write_base;
mod write_batches;
mod write_bodies;
mod write_conditions;
mod write_entry;
mod write_pipeline;
mod write_preparation;
mod write_queue;
mod write_retries;
mod write_times;
mod writes;

pub use backfill::{Backfill, BackfillPosition, GroupPage};
pub use chain_reads::AncestorHeaders;
pub use check_budget::{BudgetedClient, CheckBudget};
pub use listings::ListingStream;
pub use pager::{ListedDocument, ListedPrincipal, Page, Pager};
pub use reads::LeafPage;
pub use receipt::Receipt;
pub use restore::Restored;
pub use revoke_all::{RevocationSummary, is_fence_principal};
pub use stray_ids::validate_account_id;
pub use summaries::ObjectSummary;
pub use target::TargetStatus;

/// Returns the results of a batch in which every item has finished.
fn unwrap_results<T>(results: Vec<Option<T>>) -> Vec<T> {
    results.into_iter().map(|result| result.expect("every item has a result")).collect()
}

/// Returns the result of a batch of one item.
fn unwrap_single<T>(mut results: Vec<T>) -> T {
    results.pop().expect("one item has one result")
}
