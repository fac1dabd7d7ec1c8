//! Exhaustive models of the records that link an object to one on another shard: the reverse records
//! of a membership, and the departure records of moves.
//!
//! Each step is one leaf or one read of a linearizable shard. A writer may stop after any step, and
//! its next one may follow at any later time, so the states include every crash and every delay.

mod concurrent_moves;
mod departures;
mod superset;

use self::concurrent_moves::ConcurrentMoveModel;
use self::departures::DepartureModel;
use self::superset::SupersetModel;
use crate::model::{ModelReport, search_model};

/// The name of the property that lets a check deny by the reverse records.
pub const SUPERSET: &str = "a complete index has a record for each membership";
/// The name of R8.
pub const FINAL_DELETION: &str = "no move revives a document whose chain has reached a deleted one";
/// The name of the property of a move that has records on both of its chains.
pub const NO_LATE_MOVE: &str = "no move puts a live document below a deleted one";
/// The name of the property that lets a model omit the prunes.
pub const KEPT_RECORDS: &str = "a mover whose base is current has all records that it has written";

/// A departure from the protocol.
#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum HierarchyVariant {
    /// A pruner removes a record without a write to the key of its membership or its parent.
    PruneWithoutConfirmation,
    /// A writer chooses its base after its records.
    BaseAfterReverse,
    /// Writing a record that exists keeps its `written_index`.
    UnrenewedIndex,
    /// A pruner removes a record whatever its `written_index`.
    PruneAtCurrentIndex,
    /// A remover prunes below a size that it has seen after its removal.
    SizeAfterRemoval,
    /// A reissued addition does not repeat its record.
    ReissueWithoutRecord,
    /// An addition on a base from before the backfill is applied.
    AdditionBeforeBackfill,
    /// A document with a departure record can be deleted.
    DeleteDespiteDeparture,
    /// A document with a departure record can be moved.
    MoveDespiteDeparture,
    /// An ancestor takes a record whatever its parent.
    UncheckedParent,
    /// A move writes no record to its new chain below the common ancestor.
    UnguardedNewPath,
    /// A move writes no record to a new chain that has no ancestor in common with the old one.
    UnguardedNewTree,
    /// A rejected move prunes its records.
    PruneAfterRejection,
}

/// The parameters of the models.
#[derive(Debug, Clone, Copy)]
pub struct HierarchyModel {
    /// The number of concurrent moves.
    pub mover_count: usize,
    /// The departure, if any.
    pub variant: Option<HierarchyVariant>,
}

impl HierarchyModel {
    /// Searches the model of two adders, a remover, a pruner and a backfill.
    pub fn check_superset(self, thread_count: usize) -> ModelReport {
        search_model(SupersetModel(self), thread_count)
    }

    /// Searches the model of up to two movers, a pruner and a deletion.
    pub fn check_moves(self, thread_count: usize) -> ModelReport {
        search_model(
            DepartureModel(Self { mover_count: self.mover_count.min(2), ..self }),
            thread_count,
        )
    }

    /// Searches the reduced model of all the movers, with any number of moves and deletions.
    pub fn check_concurrent_moves(self, thread_count: usize) -> ModelReport {
        search_model(ConcurrentMoveModel(self), thread_count)
    }

    fn has_variant(self, variant: HierarchyVariant) -> bool {
        self.variant == Some(variant)
    }
}
