//! The candidates of a page, and when the page ends.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use freshledger_protocol::{Identifier, ObjectStatus, Principal, Role};
use serde::{Serialize, Serializer};

use crate::position::Cursor;

/// The records that any page may examine, and the further ones for each item of its limit.
const RECORD_COUNT_MIN: usize = 8_192;
const RECORD_COUNT_PER_ITEM: usize = 8;

/// `Break` if the page has ended. The cursor is then at the first record of the next page.
pub(crate) type Flow = ControlFlow<()>;

/// An item of a page, or one that still needs its check.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Candidate {
    /// A document, with a role that the principal's highest does not exceed.
    Document(Identifier, Role),
    /// A principal, with a role that its highest does not exceed.
    Principal(Principal, Role),
    /// A proven child.
    Child(ListedChild),
    /// A proven group.
    Group(ListedGroup),
    /// A group whose memberships are not proven to have held at one instant.
    UnprovenGroup(ListedGroup),
    /// A proven grant.
    Grant(ListedGrant),
}

/// A stored grant. It may have expired, or give no access for another reason, and proves none.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
#[non_exhaustive]
pub struct ListedGrant {
    /// The document that holds it.
    pub document: Identifier,
    /// The granted role.
    pub role: Role,
}

/// A document with the listed one as its parent.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
#[non_exhaustive]
pub struct ListedChild {
    /// The child.
    pub document: Identifier,
    /// Its own status, whatever those of its ancestors are.
    pub status: ObjectStatus,
    /// Whether it inherits no grants.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub no_inherit: bool,
}

/// A group of the listed principal, by unexpired memberships that all held at one instant.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
#[non_exhaustive]
pub struct ListedGroup {
    /// The group's id, without the `group:` prefix. Its JSON has the prefix.
    #[serde(serialize_with = "serialize_group")]
    pub group: Identifier,
    /// Whether the principal is a member itself, and not only through a subgroup.
    pub is_direct: bool,
}

fn serialize_group<S: Serializer>(group: &Identifier, serializer: S) -> Result<S::Ok, S::Error> {
    Principal::Group(group.clone()).serialize(serializer)
}

pub(crate) struct PageBuilder {
    pub(crate) limit: u32,
    pub(crate) cursor: Cursor,
    /// See [`Progress::nested_roots`](crate::position::Progress).
    pub(crate) nested_roots: BTreeSet<u64>,
    pub(crate) candidates: Vec<Candidate>,
    /// The number of `candidates` without a path of old records, minus that of the others.
    pub(crate) new_item_excess: i64,
    /// The fingerprints of the page's documents, if the cursor has room for any.
    pub(crate) listed_documents: BTreeSet<u64>,
    /// Whether the page has ended at a document that an earlier page may or may not have listed.
    pub(crate) is_ambiguous: bool,
    /// The candidates that the missing reads are expected to produce.
    predicted_count: f64,
    remaining_record_count: usize,
}

impl PageBuilder {
    pub(crate) fn new(limit: u32, cursor: Cursor, nested_roots: BTreeSet<u64>) -> Self {
        let remaining_record_count = RECORD_COUNT_MIN + RECORD_COUNT_PER_ITEM * limit as usize;
        let (candidates, new_item_excess, listed_documents, is_ambiguous) = Default::default();
        Self {
            limit,
            cursor,
            nested_roots,
            candidates,
            new_item_excess,
            listed_documents,
            is_ambiguous,
            predicted_count: 0.0,
            remaining_record_count,
        }
    }

    /// Returns the number of found and predicted candidates.
    pub(crate) fn estimate_count(&self) -> f64 {
        self.candidates.len() as f64 + self.predicted_count
    }

    /// A full page ends only at a further candidate, so that the last page has no token.
    pub(crate) fn add_candidate(&mut self, candidate: Candidate, is_old: bool) -> Flow {
        if self.estimate_count() >= self.limit.into() {
            return Flow::Break(());
        }
        self.candidates.push(candidate);
        self.new_item_excess += if is_old { -1 } else { 1 };
        Flow::Continue(())
    }

    /// Ends the listing with [`ListingError::ConcurrentWrites`](crate::ListingError).
    pub(crate) fn fail_listing<T>(&mut self) -> ControlFlow<(), T> {
        self.is_ambiguous = true;
        ControlFlow::Break(())
    }

    /// Notes that a missing read is expected to produce `candidate_count` candidates.
    pub(crate) fn add_prediction(&mut self, candidate_count: f64) -> Flow {
        self.predicted_count += candidate_count;
        let is_full = self.predicted_count > 0.0 && self.estimate_count() > self.limit.into();
        if is_full { Flow::Break(()) } else { Flow::Continue(()) }
    }

    /// Lets the page examine `record_count` more records.
    pub(crate) fn raise_record_limit(&mut self, record_count: usize) {
        self.remaining_record_count += record_count;
    }

    /// Counts examined records. The cursor must have passed them, so that every page advances.
    pub(crate) fn count_records(&mut self, record_count: usize) -> Flow {
        self.remaining_record_count = self.remaining_record_count.saturating_sub(record_count);
        if self.remaining_record_count == 0 { Flow::Break(()) } else { Flow::Continue(()) }
    }
}

/// The mean number of candidates that similar records have produced. It affects only which reads are
/// missing in one step.
pub(crate) struct MeanYield {
    candidate_count: f64,
    sample_count: f64,
}

impl MeanYield {
    pub(crate) fn new(initial_mean: f64) -> Self {
        Self { candidate_count: initial_mean, sample_count: 1.0 }
    }

    pub(crate) fn add_sample(&mut self, candidate_count: f64) {
        self.candidate_count += candidate_count;
        self.sample_count += 1.0;
    }

    pub(crate) fn get_mean(&self) -> f64 {
        self.candidate_count / self.sample_count
    }
}
