//! One check, or one request for a head, and its evaluation over the results of a round.

use std::cell::RefCell;

use freshledger_planner::{ACCESS_READ_BYTES, count_record_bytes, list_proof_reads};
use freshledger_protocol::wire::{CheckDigests, Refusal};
use freshledger_protocol::{Read, ShardId, ShardMask, UnixTime};
use freshledger_verifier::{Conclusion, Query, evaluate_check};

use super::listing::PageSearch;
use super::progress::{Evidence, Progress, list_shards};
use super::results::RoundResults;
use crate::CallId;
use crate::tuning::NARROW_READ_COUNT_MAX;

pub(super) enum Subject {
    Check(Box<Query>),
    Listing(Box<PageSearch>),
    Head(ShardId),
}

pub(super) struct Item {
    pub(super) call: CallId,
    pub(super) index: u32,
    pub(super) subject: Subject,
    /// The reads that its last evaluation has used or lacked. A further round begins with them.
    pub(super) reads: Vec<Read>,
    /// The shards of `reads`, or that of the head.
    pub(super) shards: ShardMask,
    /// The rounds that it has joined.
    pub(super) attempt_count: u8,
    /// Whether one of them has ended with an early read.
    pub(super) had_early_read: bool,
}

impl Item {
    pub(super) fn new(call: CallId, index: u32, subject: Subject, shard_count: u8) -> Self {
        let (reads, shards) = match &subject {
            Subject::Check(query) => {
                let reads = vec![*query.get_subject_read()];
                let shards = list_shards(&reads, shard_count);
                (reads, shards)
            }
            Subject::Listing(search) => {
                let reads = search.list_first_reads();
                let shards = list_shards(&reads, shard_count);
                (reads, shards)
            }
            Subject::Head(shard) => (Vec::new(), (*shard).into()),
        };
        Self { call, index, subject, reads, shards, attempt_count: 0, had_early_read: false }
    }

    /// Returns the only item of a `call` for the encoded request `page`.
    pub(super) fn for_listing(call: CallId, page: &[u8], shard_count: u8) -> Result<Self, Refusal> {
        let search = PageSearch::decode_request(page, shard_count)?;
        Ok(Self::new(call, 0, Subject::Listing(Box::new(search)), shard_count))
    }

    /// Returns the digests of a check that has an account.
    pub(super) fn find_check_digests(&self) -> Option<CheckDigests> {
        let Subject::Check(query) = &self.subject else { return None };
        let (object, position) = (query.get_subject_read().object(), query.get_position());
        Some([object.digest, position.digest, query.get_account()?.digest])
    }

    /// Returns whether it is a check whose answered reads hold over [`NARROW_READ_COUNT_MAX`] entries.
    pub(super) fn has_many_grants(&self, results: &RoundResults) -> bool {
        let answered = self.reads.iter().filter_map(|read| results.find_result(read));
        matches!(self.subject, Subject::Check(_))
            && answered.map(|it| it.entries().len()).sum::<usize>() > NARROW_READ_COUNT_MAX
    }

    /// Evaluates the item at the time `now`, and replaces its reads.
    pub(super) fn evaluate(&mut self, results: &RoundResults, now: UnixTime) -> Progress {
        if let Subject::Listing(search) = &mut self.subject {
            let progress = search.evaluate_page(results, now, &mut self.reads);
            self.shards = list_shards(&self.reads, results.get_shard_count());
            return progress;
        }
        let Subject::Check(query) = &self.subject else {
            return match (self.shards - results.certified_shards).is_empty() {
                true => Progress::Decided(Evidence { shards: self.shards, ..Evidence::default() }),
                false => Progress::Missing(0),
            };
        };
        let Some(subject) = results.find_result(query.get_subject_read()) else {
            return Progress::Missing(0);
        };
        self.reads.clear();
        self.reads.push(*query.get_subject_read());
        let found_reads = RefCell::new(&mut self.reads);
        let find_result = |read: &Read| {
            results.find_result(read).inspect(|_| found_reads.borrow_mut().push(*read))
        };
        let mut evaluation = evaluate_check(query, now, subject, find_result);
        let documents = evaluation.chain.list_documents();
        if documents.map(|it| size_of_val(it) + count_record_bytes(it)).sum::<usize>()
            > ACCESS_READ_BYTES
        {
            // Its client reads such a chain itself, within its memory budget.
            return Progress::Decided(Evidence::default());
        }
        let first_index = self.reads.len();
        self.reads.append(&mut evaluation.missing_reads);
        let shard_count = results.get_shard_count();
        self.shards = list_shards(&self.reads, shard_count);
        if first_index < self.reads.len() {
            return Progress::Missing(first_index);
        }
        let conclusion = Conclusion::new(evaluation);
        let (is_proven, anchored_shards) =
            (conclusion.is_proven(), results.start.take_anchored_shards());
        if !is_proven {
            let evidence =
                Evidence { reads: self.reads.clone(), shards: self.shards, anchored_shards };
            // The client itself must find that there are too many groups.
            let is_final = conclusion.evaluation.is_too_large;
            return if is_final { Progress::Decided(evidence) } else { Progress::Early(evidence) };
        }
        let reads = list_proof_reads(query, now, &conclusion, |read| results.find_result(read));
        Progress::Decided(Evidence {
            shards: list_shards(&reads, shard_count),
            reads,
            anchored_shards,
        })
    }
}
