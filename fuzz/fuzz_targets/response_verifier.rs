//! An edited response is rejected, or proves exactly what the original does.
#![no_main]

#[allow(dead_code, reason = "this target uses only a part of the verifier's test fixture")]
#[path = "../../crates/verifier/tests/verifier/ledger.rs"]
mod ledger;

use std::sync::LazyLock;

use freshledger_fuzz::{Edit, apply_edits};
use freshledger_protocol::wire::{CertifiedResponse, ShardRequest};
use freshledger_protocol::{EntryPosition, LeafRead, Read, decode, encode};
use freshledger_verifier::{
    Acceptance, CertifiedAnswer, HeadTracker, PendingRequest, SignatureCache,
};
use ledger::{SHARD, TestLedger, build_access, build_read_request, generate_nonce, parse_body};

const SCRIPT: &str =
    "grant d user:a viewer; grant d group:g editor; add g user:b; trash e; revoke d user:c;";

struct Fixture {
    ledger: TestLedger,
    tracker: HeadTracker,
    signature_cache: SignatureCache,
    /// One request of each kind, with its encoded response.
    exchanges: Vec<(PendingRequest, Vec<u8>)>,
}

static FIXTURE: LazyLock<Fixture> = LazyLock::new(|| {
    let mut ledger = TestLedger::new(1, SCRIPT);
    let mut tracker = ledger.create_tracker();
    ledger.refresh_heads(&mut tracker).unwrap();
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
        let response = encode(&ledger.answer_request(pending.request()));
        (pending, response)
    });
    Fixture {
        ledger,
        tracker,
        signature_cache: SignatureCache::default(),
        exchanges: exchanges.into(),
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
    let (pending, original) = &FIXTURE.exchanges[usize::from(kind) % FIXTURE.exchanges.len()];
    let Ok(response) = decode::<CertifiedResponse>(&apply_edits(original, &edits)) else { return };
    if is_signed_again && matches!(&response.answers[..], [answer] if answer.head.shard == SHARD) {
        // A dishonest quorum can make any head valid, but must not make the verifier panic.
        accept_response(
            pending,
            FIXTURE.ledger.certify_answers(pending.request().nonce, response.answers),
        );
    } else if let Some(answer) = accept_response(pending, response) {
        let expected = accept_response(pending, decode(original).unwrap()).unwrap();
        assert_eq!(
            (answer.head().head(), answer.results()),
            (expected.head().head(), expected.results())
        );
    } else {
        assert!(!edits.is_empty(), "the original response was rejected");
    }
});
