//! An edited response is rejected, or proves exactly what the original does.
#![no_main]

#[allow(dead_code, reason = "this target uses only a part of the verifier's test fixture")]
#[path = "../../crates/verifier/tests/verifier/ledger.rs"]
mod ledger;

use std::sync::LazyLock;

use freshledger_fuzz::{Edit, apply_edits};
use freshledger_protocol::wire::{CertifiedResponse, ShardRequest};
use freshledger_protocol::{EntryPosition, LeafRead, Read, encode};
use freshledger_verifier::{
    Acceptance, CertifiedAnswer, HeadTracker, PendingRequest, SignatureCache,
};
use freshledger_wire::{Response, ResponseFrame};
use ledger::{
    SHARD, TestConnection, TestLedger, build_access, build_read_request, generate_nonce, parse_body,
};

const SCRIPT: &str =
    "grant d user:a viewer; grant d group:g editor; add g user:b; trash e; revoke d user:c;";

struct Fixture {
    ledger: TestLedger,
    tracker: HeadTracker,
    signature_cache: SignatureCache,
    /// One request of each kind, with its response in each encoding and the connection before it.
    exchanges: Vec<(PendingRequest, Vec<u8>, TestConnection)>,
}

static FIXTURE: LazyLock<Fixture> = LazyLock::new(|| {
    let mut ledger = TestLedger::new(1, SCRIPT);
    let mut tracker = ledger.create_tracker();
    let mut connection = TestConnection::default();
    for _ in 0..3 {
        ledger.apply_script(SCRIPT);
        let request = build_read_request(SHARD, build_access("d", "user:a"));
        let pending = tracker.begin_request(generate_nonce(), false, vec![request]);
        connection.send_response(&ledger.answer_request(pending.request()));
        ledger.refresh_heads(&mut tracker).unwrap();
    }
    ledger.apply_script(&SCRIPT.repeat(2));
    let (access, empty) = (build_access("d", "user:a"), ShardRequest::new(SHARD, 0));
    let listing = Read::List { object: *access.object(), start: EntryPosition::FIRST, limit: 1 };
    let requests = [
        build_read_request(SHARD, listing),
        ShardRequest { reads: vec![access, build_access("absent", "user:a")], ..empty.clone() },
        ShardRequest { leaf_read: Some(LeafRead::Range { start: 1, count: 3 }), ..empty.clone() },
        ShardRequest { leaf_read: Some(LeafRead::History { start: 6, count: 3 }), ..empty.clone() },
        ShardRequest { writes: vec![ledger.build_write(parse_body("delete d"))], ..empty },
    ];
    let exchanges = requests.map(|request| {
        let pending = tracker.begin_request(generate_nonce(), false, vec![request]);
        let response = ledger.answer_request(pending.request());
        let [first, later] =
            [TestConnection::default(), connection.clone()].map(|mut connection| {
                (pending.clone(), connection.encode_response(&response), connection)
            });
        let frame =
            ResponseFrame { id: 1, response: Response::Certified(response), credit: Some(1) };
        [first, later, (pending, encode(&frame), TestConnection::default())]
    });
    Fixture {
        ledger,
        tracker,
        signature_cache: SignatureCache::default(),
        exchanges: exchanges.concat(),
    }
});

fn accept_response(
    pending: &PendingRequest,
    response: CertifiedResponse,
) -> Option<CertifiedAnswer> {
    let answer = pending.verify_response(response, &FIXTURE.signature_cache).ok()?.pop()?;
    match FIXTURE.tracker.clone().accept_answer(answer).ok()? {
        Acceptance::Delivered(answer) => Some(answer),
        _ => None,
    }
}

libfuzzer_sys::fuzz_target!(|input: (u8, bool, Vec<Edit>)| {
    let (kind, is_signed_again, edits) = input;
    let (pending, original, connection) =
        &FIXTURE.exchanges[usize::from(kind) % FIXTURE.exchanges.len()];
    let decode_response = |payload: &[u8]| connection.clone().decode_response(payload);
    let Some(response) = decode_response(&apply_edits(original, &edits)) else { return };
    if is_signed_again && matches!(&response.answers[..], [answer] if answer.head.shard == SHARD) {
        // A dishonest quorum can make any head valid, but must not make the verifier panic.
        accept_response(
            pending,
            FIXTURE.ledger.certify_answers(pending.request().nonce, response.answers),
        );
    } else if let Some(answer) = accept_response(pending, response) {
        let expected = accept_response(pending, decode_response(original).unwrap()).unwrap();
        assert_eq!(
            (answer.head().head(), answer.results()),
            (expected.head().head(), expected.results())
        );
    } else {
        assert!(!edits.is_empty(), "the original response was rejected");
    }
});
