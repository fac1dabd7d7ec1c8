//! Finds the reads of one page of a listing. Its client evaluates the page again, and checks each item.
//!
//! The client has fetched every head before its call, so the page needs no anchor.

use std::cell::RefCell;

use freshledger_listing::{
    GATEWAY_ITEM_COUNT_MAX, PageRequest, PageStep, evaluate_listing, list_start_reads,
};
use freshledger_protocol::wire::Refusal;
use freshledger_protocol::{Read, UnixTime, decode};

use super::progress::{Evidence, Progress, list_shards};
use super::results::RoundResults;
use crate::tuning::{LISTING_READ_COUNT_MAX, LISTING_STEP_COUNT_MAX};

pub(super) struct PageSearch {
    request: PageRequest,
    step_count: u32,
}

impl PageSearch {
    /// Decodes and validates the request of `page`.
    pub(super) fn decode_request(page: &[u8], shard_count: u8) -> Result<Self, Refusal> {
        let request = decode(page).ok().filter(|request: &PageRequest| {
            (1..=GATEWAY_ITEM_COUNT_MAX).contains(&request.limit)
                && request.position.is_well_formed(shard_count)
        });
        let request =
            request.ok_or(Refusal::Invalid("the listing's page is malformed".to_owned()))?;
        Ok(Self { request, step_count: 0 })
    }

    /// Lists the reads that depend on no record. There is at least one, because a round needs a shard.
    pub(super) fn list_first_reads(&self) -> Vec<Read> {
        match evaluate_listing::<()>(&self.request, UnixTime::default(), |_| None) {
            Ok(PageStep::Missing(reads)) => reads,
            _ => list_start_reads(1),
        }
    }

    /// Replaces `reads` by those that the page has used, followed by those that it lacks. Beyond its
    /// limits, the page goes back to its client with the reads so far.
    pub(super) fn evaluate_page(
        &mut self,
        results: &RoundResults,
        now: UnixTime,
        reads: &mut Vec<Read>,
    ) -> Progress {
        let found_reads = RefCell::new(Vec::new());
        let step = evaluate_listing(&self.request, now, |read| {
            results.find_result(read).inspect(|_| found_reads.borrow_mut().push(*read))
        });
        *reads = found_reads.into_inner();
        reads.sort_unstable();
        reads.dedup();
        self.step_count += 1;
        match step {
            Ok(PageStep::Missing(missing_reads))
                if reads.len() + missing_reads.len() <= LISTING_READ_COUNT_MAX
                    && self.step_count <= LISTING_STEP_COUNT_MAX =>
            {
                let first_index = reads.len();
                reads.extend(missing_reads);
                Progress::Missing(first_index)
            }
            _ => {
                let shards = list_shards(reads, results.get_shard_count());
                Progress::Decided(Evidence { reads: reads.clone(), shards, ..Evidence::default() })
            }
        }
    }
}
