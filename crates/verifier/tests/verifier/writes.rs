//! When a write is reissued, and with which identity.

use std::slice;
use std::time::{Duration, Instant};

use freshledger_protocol::wire::ShardRequest;
use freshledger_protocol::{Manifest, Rejection, RequestId, Write};
use freshledger_verifier::*;

use crate::ledger::*;

const GRANT: &str = "grant d user:u viewer";
const REVOKE: &str = "revoke d user:u";
const WINDOW: usize = 200;
const LATENCY: Duration = Duration::from_millis(10);
const STALE_BASE: WriteDecision = WriteDecision::Rejected(Rejection::StaleBase);

/// A ledger whose leaves have timestamp 0, and one write whose attempts take [`LATENCY`].
struct WriteTest {
    ledger: TestLedger,
    pending: PendingWrite,
    start: Instant,
    base: AttemptBase,
}

impl WriteTest {
    fn new(request: impl Into<WriteRequest>, script: &str) -> Self {
        let manifest = Manifest { window: WINDOW as u64, ..build_manifest(1, 1, 1) };
        let mut ledger = TestLedger::from_manifest(sign_manifest(manifest));
        ledger.apply_script(script);
        let base = AttemptBase { size: 0, is_recent: true, time_sample: None, cell_sample: None };
        Self { ledger, base, pending: PendingWrite::new(0, request.into()), start: Instant::now() }
    }

    /// Offers a sample of timestamp 0, whose age is `age_ms` when an attempt begins.
    fn with_time_sample(mut self, age_ms: u64) -> Self {
        self.base.time_sample = Some(TimeSample::new(0, self.start..self.start + LATENCY));
        self.start += Duration::from_millis(age_ms);
        self
    }

    fn try_begin_attempt(
        &mut self,
        base_size: u64,
        timeout_ms: u64,
        is_caller_waiting: bool,
    ) -> Result<Write, CallEnded> {
        PendingWrite::begin_attempts(
            slice::from_mut(&mut self.pending),
            &AttemptBase { size: base_size, ..self.base.clone() },
            self.start + LATENCY,
            self.start + Duration::from_millis(timeout_ms),
            || is_caller_waiting,
            || derive_id(base_size),
        )?;
        Ok(self.pending.build_write())
    }

    fn begin_attempt(&mut self, base_size: u64) -> Write {
        self.try_begin_attempt(base_size, 60_000, true).unwrap()
    }

    fn handle_proof(&mut self, proof: WriteProof) -> WriteDecision {
        self.pending.handle_proof(proof, self.start..self.start + LATENCY)
    }

    fn send_write(&mut self) -> WriteDecision {
        let proof = self.prove_write();
        self.handle_proof(proof)
    }

    fn prove_write(&mut self) -> WriteProof {
        let request = ShardRequest {
            writes: vec![self.pending.build_write()],
            ..ShardRequest::new(SHARD, 0)
        };
        let answer = self.ledger.run_request(&mut self.ledger.create_tracker(), request).unwrap();
        let receipt = answer.results().writes[0].unwrap();
        WriteProof::Logged { receipt, size: answer.head().size }
    }

    fn search_history(&mut self) -> Result<WriteDecision, SearchError> {
        let mut search = HistorySearch::new(&self.ledger.manifest, self.pending.build_write());
        let mut tracker = self.ledger.create_tracker();
        loop {
            let answer = self.ledger.run_request(&mut tracker, search.build_request()).unwrap();
            let results = answer.into_results();
            if let Some(proof) = search.handle_results(&results.reads, &results.leaves)? {
                return Ok(self.handle_proof(proof));
            }
        }
    }
}

fn derive_id(base_size: u64) -> RequestId {
    RequestId([!base_size as u8; 16])
}

fn build_fixed_request() -> WriteRequest {
    WriteRequest::from_write_unchecked(build_fixed_write())
}

fn build_fixed_write() -> Write {
    Write {
        request_id: RequestId([1; 16]),
        base_size: 0,
        if_version: None,
        body: parse_body(GRANT),
        actor: None,
    }
}

fn build_grants(count: usize) -> String {
    "grant d user:other viewer;".repeat(count)
}

#[test]
fn only_a_reissue_has_an_expiry_and_it_precedes_the_deadline_by_the_clock_error() {
    for (timeout_ms, expected) in [(60_000, Some((120, 380))), (300, Some((40, 300))), (259, None)]
    {
        let mut test = WriteTest::new(parse_body(GRANT), REVOKE);
        assert_eq!(test.begin_attempt(0).request_id, derive_id(0));
        assert_eq!(test.send_write(), WriteDecision::Reissue);
        let reissue = test.try_begin_attempt(1, timeout_ms, true).unwrap();
        let (expiry_ms, expired_at_ms) = expected.unzip();
        let expected_id = expiry_ms.map_or(derive_id(1), |ms| derive_id(1).with_expiry(ms));
        assert_eq!((reissue.request_id, reissue.base_size), (expected_id, 1));
        assert_eq!(
            test.pending.expired_at(),
            expired_at_ms.map(|ms| test.start + Duration::from_millis(ms))
        );
        assert!(matches!(test.send_write(), WriteDecision::Applied { size: 3, .. }));
    }
}

#[test]
fn expiry_from_a_time_sample_precedes_the_deadline_even_if_the_true_age_is_zero() {
    // The attempt begins at 10 ms.
    for (age_ms, timeout_ms, expected) in [
        (0, 60_000, Some((120, 380))),
        (2_000, 60_000, Some((2_120, 2_380))),
        (2_000, 2_300, Some((2_040, 2_300))),
        (2_000, 2_260, None),
        (8_100, 60_000, Some((8_192, 8_452))),
        (8_192, 60_000, None),
    ] {
        let mut test = WriteTest::new(parse_body(GRANT), "").with_time_sample(age_ms);
        let write = test.try_begin_attempt(0, timeout_ms, true).unwrap();
        let (expiry_ms, expired_at_ms) = expected.unzip();
        let expected_id = expiry_ms.map_or(derive_id(0), |ms| derive_id(0).with_expiry(ms));
        assert_eq!(write.request_id, expected_id, "age_ms {age_ms}, timeout_ms {timeout_ms}");
        let expired_at = expired_at_ms.map(|ms| test.start + Duration::from_millis(ms));
        assert_eq!(test.pending.expired_at(), expired_at);
    }
}

#[test]
fn send_time_stops_counting_before_the_deadline_even_if_the_true_age_is_zero() {
    // The sample has timestamp 5,000. The attempt begins `age_ms` after it, at 10 ms of its call.
    for (age_ms, timeout_ms, expected) in [
        (0, 60_000, Some((5_000, 660))),
        (2_000, 60_000, Some((7_000, 2_660))),
        (2_000, 2_500, Some((6_840, 2_500))),
        (2_000, 2_260, None),
        (0, 260, None),
        (8_100, 60_000, Some((12_792, 8_452))),
        (8_192, 60_000, None),
    ] {
        let mut test = WriteTest::new(parse_body(GRANT), "");
        test.base.cell_sample = Some(TimeSample::new(5_000, test.start..test.start + LATENCY));
        test.start += Duration::from_millis(age_ms);
        let write = test.try_begin_attempt(0, timeout_ms, true).unwrap();
        let (send_time_ms, expired_at_ms) = expected.unzip();
        let expected_id = send_time_ms.map_or(derive_id(0), |ms| derive_id(0).with_send_time(ms));
        assert_eq!(write.request_id, expected_id, "age_ms {age_ms}, timeout_ms {timeout_ms}");
        let expired_at = expired_at_ms.map(|ms| test.start + Duration::from_millis(ms));
        assert_eq!(test.pending.expired_at(), expired_at);
    }
}

#[test]
fn attempt_expires_within_400_ms_of_its_start_however_slow_the_previous_one_was() {
    // The sample's leaf has timestamp 0, and is at least `age_ms` old when the attempt begins.
    for (latency_ms, age_ms, expected_ms) in
        [(100, 0, 300), (150, 0, 400), (1_500, 0, 400), (1_500, 700, 1_100), (10, 1_000, 1_120)]
    {
        let mut test = WriteTest::new(parse_body(GRANT), REVOKE);
        let attempt = test.start..test.start + Duration::from_millis(latency_ms);
        test.begin_attempt(0);
        let proof = test.prove_write();
        assert_eq!(test.pending.handle_proof(proof, attempt.clone()), WriteDecision::Reissue);
        test.start = attempt.end + Duration::from_millis(age_ms) - LATENCY;
        let expected_id = derive_id(1).with_expiry(expected_ms);
        assert_eq!(test.begin_attempt(1).request_id, expected_id, "latency_ms {latency_ms}");

        test.pending = PendingWrite::new(0, parse_body(GRANT).into());
        test.base.time_sample = Some(TimeSample::new(0, attempt));
        assert_eq!(test.begin_attempt(1).request_id, expected_id, "latency_ms {latency_ms}");
    }
}

#[test]
#[should_panic(expected = "each attempt needs a new proof of the write's conditions")]
fn reissue_of_a_role_change_without_a_new_read_panics() {
    let role_change = parse_body("grant d link:1 owner");
    let mut test = WriteTest::new(role_change, "grant d link:1 viewer");
    let reads = test.pending.list_condition_reads().collect();
    let request = ShardRequest { reads, ..ShardRequest::new(SHARD, 0) };
    let answer = test.ledger.run_request(&mut test.ledger.create_tracker(), request).unwrap();
    test.pending.prove_conditions(&answer.results().reads).unwrap();
    test.ledger.apply_script("revoke d link:1");
    assert_eq!(test.begin_attempt(2).base_size, 1);
    assert_eq!(test.send_write(), WriteDecision::Reissue);
    test.begin_attempt(3);
}

#[test]
fn time_sample_gives_no_expiry_to_a_revocation_or_a_fixed_identity() {
    for request in [WriteRequest::from(parse_body(REVOKE)), build_fixed_request()] {
        let mut test = WriteTest::new(request, "").with_time_sample(0);
        test.base.cell_sample = test.base.time_sample.clone();
        test.begin_attempt(0);
        assert_eq!(test.pending.expired_at(), None);
    }
}

#[test]
fn rejection_of_an_old_base_permits_no_expiry() {
    let mut test = WriteTest::new(parse_body(GRANT), REVOKE);
    test.base.is_recent = false;
    test.begin_attempt(0);
    assert_eq!(test.send_write(), WriteDecision::Reissue);
    test.base.is_recent = true;
    assert_eq!(test.begin_attempt(1).request_id, derive_id(1));
}

#[test]
fn no_attempt_begins_after_the_call_has_ended() {
    let mut test = WriteTest::new(parse_body(GRANT), "");
    assert_eq!(test.try_begin_attempt(0, 60_000, false), Err(CallEnded::CallerLeft));
    assert_eq!(test.try_begin_attempt(0, 10, true), Err(CallEnded::DeadlinePassed));
}

#[test]
#[should_panic(expected = "a reissue needs a proof")]
fn reissue_without_a_proof_panics() {
    let mut test = WriteTest::new(parse_body(GRANT), "");
    test.begin_attempt(0);
    test.begin_attempt(0);
}

#[test]
fn fixed_base_is_reissued_only_once_and_only_with_a_reissue_id() {
    let mut test = WriteTest::new(build_fixed_request(), REVOKE);
    assert_eq!(test.begin_attempt(1), build_fixed_write());
    assert_eq!(test.send_write(), STALE_BASE);

    let request_id = RequestId([2; 16]);
    let mut test = WriteTest::new(build_fixed_request().with_reissue_id(request_id), REVOKE);
    test.begin_attempt(1);
    assert_eq!(test.send_write(), WriteDecision::Reissue);
    // The timeout is too short for an expiry, so the revocation also rejects the reissue.
    assert_eq!(
        test.try_begin_attempt(1, 20, true),
        Ok(Write { request_id, ..build_fixed_write() })
    );
    assert_eq!(test.send_write(), STALE_BASE);
}

#[test]
fn search_proves_absence_only_beyond_the_window() {
    let requests = [WriteRequest::from(parse_body(GRANT)), build_fixed_request()];
    for (request, expected) in requests.into_iter().zip([WriteDecision::Reissue, STALE_BASE]) {
        let mut test = WriteTest::new(request, &build_grants(WINDOW - 1));
        let write = test.begin_attempt(0);
        let size = WINDOW as u64 - 1;
        assert_eq!(test.search_history(), Err(SearchError::WithinWindow { base_size: 0, size }));
        test.ledger.apply_script(&build_grants(1));
        assert_eq!(test.search_history(), Ok(expected));
        assert_eq!(test.ledger.apply_write(&write), None);
    }
}

#[test]
fn search_finds_a_write_at_its_base_behind_several_pages() {
    // With 320 later leaves, the write is the first leaf of the third page.
    for later_count in [319, 320] {
        let mut test = WriteTest::new(parse_body(GRANT), &build_grants(3));
        let write = test.begin_attempt(3);
        assert_eq!(test.ledger.apply_write(&write), Some(3));
        test.ledger.apply_script(&(build_grants(later_count) + &"trash other;".repeat(10)));
        let decision = test.search_history().unwrap();
        assert!(
            matches!(decision, WriteDecision::Applied { receipt, .. } if receipt.leaf_index == 3)
        );
    }
}

#[test]
fn reissue_after_a_lost_expiry_adds_the_age_that_a_faster_receipt_proves() {
    let to_duration = Duration::from_millis;
    // The rejections' leaves have timestamp 0. Each attempt takes 1 s, and the next begins at its end.
    // The first attempt ends 1.5 s after the faster receipt, which has the same timestamp.
    for (timeout_ms, expected_ms) in [(60_000, 1_400), (3_500, 750)] {
        let mut test = WriteTest::new(parse_body(GRANT), REVOKE);
        test.base.cell_sample = Some(TimeSample::new(0, test.start..test.start));
        let deadline = test.start + to_duration(timeout_ms);
        test.start += to_duration(500);
        let mut request_ids = Vec::new();
        for _ in 0..3 {
            let (attempt, base) = (test.start..test.start + to_duration(1_000), test.base.clone());
            let writes = slice::from_mut(&mut test.pending);
            let id = RequestId([request_ids.len() as u8; 16]);
            PendingWrite::begin_attempts(writes, &base, attempt.start, deadline, || true, || id)
                .unwrap();
            request_ids.push(test.pending.build_write().request_id);
            let proof = test.prove_write();
            assert_eq!(test.pending.handle_proof(proof, attempt.clone()), WriteDecision::Reissue);
            test.start = attempt.end;
        }
        // The age is limited to the attempt's latency, and the deadline still takes it as zero.
        let expected =
            [RequestId([1; 16]).with_expiry(400), RequestId([2; 16]).with_expiry(expected_ms)];
        assert_eq!(request_ids[1..], expected, "timeout_ms {timeout_ms}");
    }
}

#[test]
fn leaf_age_is_what_an_earlier_receipt_proves_less_the_drift() {
    let (start, to_duration) = (Instant::now(), Duration::from_millis);
    let fast = TimeSample::new(50_000, start..start);
    let slow = |timestamp_ms| {
        TimeSample::new(timestamp_ms, start + to_duration(9_000)..start + to_duration(10_000))
    };
    let ages = [59_300, 60_200, 40_000].map(|it| fast.compute_leaf_age(&slow(it)).as_millis());
    assert_eq!(ages, [690, 0, 1_000]);
    let later = TimeSample::new(59_300, start + to_duration(9_000)..start + to_duration(10_000));
    assert_eq!(
        slow(59_000).with_leaf_age(to_duration(800)).compute_leaf_age(&later),
        to_duration(500)
    );
}
