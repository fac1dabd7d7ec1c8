//! Pages of listings.

use freshledger_listing::*;
use freshledger_protocol::call::CallKind;
use freshledger_protocol::wire::{Refusal, ShardRequest};
use freshledger_protocol::{
    DocumentChange, Edge, GroupChange, IndexWrite, Principal, Role, UnixTime, WriteBody, encode,
};
use freshledger_wire::schedule::Class;

use crate::cells::SHARD_COUNT;
use crate::harness::*;

fn add_reverse_record(harness: &mut Harness, edge: Edge) {
    let (shard, edges) = (edge.compute_reverse_shard(SHARD_COUNT), vec![edge]);
    harness.cells.write(IndexWrite::AddReverse { shard, edges, is_permanent: false }.into());
}

fn begin_listing(harness: &mut Harness) -> Position {
    let requests = list_start_reads(SHARD_COUNT).into_iter().map(|read| ShardRequest {
        reads: vec![read],
        ..ShardRequest::new(read.object().compute_shard(SHARD_COUNT), 0)
    });
    let call = harness.start_shards(1, Class::Read, requests.collect());
    let states = harness.finish_call(call).into_iter().flat_map(|outcome| match outcome {
        Outcome::Answered(results) => results.reads,
        other => panic!("expected an answer, found {other:?}"),
    });
    Position::new(&Vec::from_iter(states), UnixTime(0)).unwrap()
}

fn run_page(harness: &mut Harness, page: Vec<u8>) -> Outcome {
    let call = harness.start_call(1, Class::Read, CallKind::Listing(page), Vec::new());
    harness.finish_call(call).remove(0)
}

#[test]
fn one_call_proves_all_reads_of_a_page_through_groups_and_folders() {
    let (mut harness, user, group) = (Harness::new(), find_user(2, 0), find_group(1));
    let chain = Vec::from_iter((0..6).map(|index| find_document(index % 3, index.into())));
    add_reverse_record(&mut harness, Edge::Member { group: group.clone(), member: user.clone() });
    let changes = vec![GroupChange::Add(user.clone())];
    harness.cells.write(WriteBody::Group { group: group.clone(), changes });
    harness.cells.write(build_grant(&chain[0], &Principal::Group(group)));
    for [parent, child] in chain.array_windows().cloned() {
        let change = build_change(&child, DocumentChange::for_parent(Some(parent.clone())));
        add_reverse_record(&mut harness, Edge::Child { child, parent });
        harness.cells.write(change);
    }
    let documents = chain.iter().map(|it| Candidate::Document(it.clone(), Role::Viewer)).collect();
    for (query, expected) in [
        (ListingQuery::Documents(DocumentQuery::new(user.clone())), documents),
        (
            ListingQuery::Principals(PrincipalQuery::new(chain[5].clone())),
            vec![Candidate::Principal(user, Role::Viewer)],
        ),
    ] {
        let request = PageRequest { query, position: begin_listing(&mut harness), limit: 50 };
        let Outcome::Listed(results) = run_page(&mut harness, encode(&request)) else {
            panic!("the gateway has refused {request:?}");
        };
        let step = evaluate_listing(&request, UnixTime(0), |read| {
            results.iter().find(|result| result.read() == read).map(|result| &**result)
        });
        assert!(matches!(&step, Ok(PageStep::Finished(it, None)) if *it == expected), "{step:?}");
    }
}

#[test]
fn malformed_page_or_one_beyond_the_limit_is_refused() {
    let mut harness = Harness::new();
    let (query, position) = (ListingQuery::Groups(find_user(0, 0)), begin_listing(&mut harness));
    let encode_page =
        |limit| encode(&PageRequest { query: query.clone(), position: position.clone(), limit });
    for page in [vec![9], encode_page(0), encode_page(GATEWAY_ITEM_COUNT_MAX + 1)] {
        let outcome = run_page(&mut harness, page);
        assert!(matches!(outcome, Outcome::Refused(Refusal::Invalid(_))), "{outcome:?}");
    }
}
