//! A node omits what follows from the request, and what the client has declared.

use freshledger_compact::{Dictionary, ResponseDecoder, ResponseEncoder};
use freshledger_protocol::wire::ShardRequest;
use freshledger_protocol::{ObjectKey, Read, encode};
use freshledger_verifier::{ForkKind, HeadTracker, VerifyError};
use freshledger_wire::{Response, ResponseFrame};

use crate::compact::count_occurrences;
use crate::heads::{build_fork, build_ledger, build_tracker, expect_fork};
use crate::ledger::*;

struct Connection {
    encoder: ResponseEncoder,
    decoder: ResponseDecoder,
    /// The number of writes that the last answer has acknowledged.
    receipt_count: usize,
}

impl Connection {
    fn new(dictionary: &Dictionary) -> Self {
        let decoder = ResponseDecoder::new(1, dictionary.clone());
        Self { receipt_count: 0, encoder: ResponseEncoder::for_prover(), decoder }
    }

    /// Asserts that the response is decoded exactly, and returns its encoding if `tracker` accepts it.
    fn run_request(
        &mut self,
        ledger: &mut TestLedger,
        tracker: &mut HeadTracker,
        request: ShardRequest,
    ) -> Result<Vec<u8>, VerifyError> {
        let pending = tracker.begin_request(generate_nonce(), false, vec![request]);
        if let Some(declaration) = self.decoder.build_declaration(pending.request()) {
            self.encoder.record_declaration(&declaration);
        }
        let response = ledger.answer_request(pending.request());
        let frame = build_frame(Response::Certified(response.clone()));
        let payload = self.encoder.encode_frame(&frame);
        assert_eq!(self.decoder.decode_frame(&payload, |_| Some(pending.request())), Ok(frame));
        let answer = expect_delivery(tracker.accept_answer(verify_single(&pending, response)?)?);
        self.receipt_count = answer.results().writes.iter().flatten().count();
        Ok(payload)
    }

    fn fetch_head(&mut self, tracker: &mut HeadTracker, size: usize) -> Vec<u8> {
        self.run_request(&mut build_ledger(size), tracker, ShardRequest::new(SHARD, 0)).unwrap()
    }
}

fn build_frame(response: Response) -> ResponseFrame {
    ResponseFrame { id: 1, response, credit: Some(1) }
}

fn build_dictionary(ledger: &TestLedger) -> Dictionary {
    let dictionary = Dictionary::default();
    dictionary.set_frontier(SHARD, ledger.shards[0].0.frontier().clone().into());
    dictionary
}

fn count_frontier_hashes(payload: &[u8], size: usize) -> usize {
    let ledger = build_ledger(size);
    ledger.shards[0].0.frontier().hashes().iter().map(|hash| count_occurrences(payload, hash)).sum()
}

#[test]
fn connections_that_alternate_carry_no_old_frontier() {
    let (dictionary, mut tracker) = (build_dictionary(&build_ledger(7)), build_tracker(7));
    let mut connections = [(); 2].map(|()| Connection::new(&dictionary));
    let mut old_size = 7;
    for (index, size) in [(0, 11), (1, 11), (1, 16), (0, 21), (0, 22), (1, 39)] {
        let payload = connections[index].fetch_head(&mut tracker, size);
        assert_eq!(count_frontier_hashes(&payload, old_size), 0, "from {old_size} to {size}");
        old_size = size;
    }
}

#[test]
fn state_root_is_omitted_beside_a_proof_and_sent_if_its_head_repeats() {
    let (mut connection, mut tracker) = (Connection::new(&Dictionary::default()), build_tracker(3));
    let request = build_read_request(SHARD, build_access("d", "user:a"));
    let counts = [3, 5, 5, 5, 8].map(|size| {
        let mut ledger = build_ledger(size);
        let payload = connection.run_request(&mut ledger, &mut tracker, request.clone()).unwrap();
        count_occurrences(&payload, &ledger.shards[0].0.version().head.state_root)
    });
    assert_eq!(counts, [1, 0, 1, 0, 0]);
}

#[test]
fn restore_gets_only_the_new_half_of_its_link() {
    let mut connection = Connection::new(&build_dictionary(&build_ledger(7)));
    let payload = connection.fetch_head(&mut build_tracker(7), 8_203);
    assert_eq!(count_frontier_hashes(&payload, 7), 0);
}

#[test]
fn wrong_frontier_is_ignored_and_a_fork_still_gives_evidence() {
    let mut connection = Connection::new(&build_dictionary(&build_fork(7)));
    assert_eq!(count_frontier_hashes(&connection.fetch_head(&mut build_tracker(7), 9), 7), 3);
    let mut connection = Connection::new(&build_dictionary(&build_ledger(7)));
    let request = ShardRequest::new(SHARD, 0);
    let result = connection.run_request(&mut build_fork(9), &mut build_tracker(7), request);
    assert!(matches!(expect_fork(result), ForkKind::DivergentPrefix { .. }));
}

#[test]
fn write_is_not_sent_back_unless_its_leaf_holds_another() {
    let (mut ledger, mut tracker) = (build_ledger(3), build_tracker(3));
    let write = ledger.build_write(parse_body("trash document"));
    let mut request =
        ShardRequest { writes: vec![write.clone(); 2], ..ShardRequest::new(SHARD, 0) };
    let mut connection = Connection::new(&Dictionary::default());
    let payload = connection.run_request(&mut ledger, &mut tracker, request.clone()).unwrap();
    assert_eq!(count_occurrences(&payload, &encode(&write.request_id)), 0);
    request.writes.truncate(1);
    request.writes[0].body = parse_body("untrash document");
    assert_eq!(connection.receipt_count, 2);
    let payload = connection.run_request(&mut ledger, &mut tracker, request).unwrap();
    assert_eq!(count_occurrences(&payload, &encode(&write.request_id)), 1);
    assert_eq!(connection.receipt_count, 0);
}

#[test]
fn frame_verifies_only_for_its_request_and_is_decoded_without_one() {
    let tracker = build_tracker(3);
    let [original, other] = [(); 2].map(|()| begin_head_request(&tracker));
    let response = build_ledger(5).answer_request(original.request());
    let roots = [response.certificate.nonce_root, response.certificate.heads_root];
    let Connection { mut encoder, decoder, .. } = Connection::new(&Dictionary::default());
    let payload = encoder.encode_frame(&build_frame(Response::Certified(response)));
    assert_eq!(roots.map(|root| count_occurrences(&payload, &root)), [0, 0]);
    for (pending, is_known, is_valid) in
        [(&original, true, true), (&original, false, false), (&other, true, false)]
    {
        let frame = decoder.clone().decode_frame(&payload, |_| is_known.then(|| pending.request()));
        let Response::Certified(response) = frame.unwrap().response else {
            panic!("not certified")
        };
        assert_eq!(verify_single(pending, response).is_ok(), is_valid);
    }
}

#[test]
fn altered_frame_with_omitted_roots_verifies_only_with_the_original_answers() {
    let (mut ledger, mut tracker) = (build_ledger(7), build_tracker(7));
    let mut connection = Connection::new(&build_dictionary(&ledger));
    let read = Read::Header { object: ObjectKey::for_document(&build_id("document")) };
    // The first head extends a declared frontier, and the second one lacks its state root.
    for body in ["trash document", "untrash document"] {
        let writes = vec![ledger.build_write(parse_body(body))];
        let request = ShardRequest { writes, ..build_read_request(SHARD, read) };
        let pending = tracker.begin_request(generate_nonce(), false, vec![request]);
        let declaration = connection.decoder.build_declaration(pending.request());
        connection.encoder.record_declaration(&declaration.unwrap_or_default());
        let original = ledger.answer_request(pending.request());
        let frame = build_frame(Response::Certified(original.clone()));
        let payload = connection.encoder.encode_frame(&frame);
        for (index, mask) in (0..payload.len()).flat_map(|index| [(index, 1), (index, 4)]) {
            let mut altered = payload.clone();
            altered[index] ^= mask;
            if let Ok(ResponseFrame { response: Response::Certified(response), .. }) =
                connection.decoder.clone().decode_frame(&altered, |_| Some(pending.request()))
                && response.answers != original.answers
            {
                assert!(verify_single(&pending, response).is_err(), "byte {index} of {body}");
            }
        }
        let decoded = connection.decoder.decode_frame(&payload, |_| Some(pending.request()));
        assert_eq!(decoded, Ok(frame));
        expect_delivery(tracker.accept_answer(verify_single(&pending, original).unwrap()).unwrap());
    }
}
