//! The evaluator of listings over proven reads, against a naive model, checks and tampered proofs.

use std::collections::BTreeMap;

use freshledger_listing::*;
use freshledger_planner::PlannedCheck;
use freshledger_protocol::wire::ShardRequest;
use freshledger_protocol::{
    ClusterId, EntryPosition, ObjectKey, Read, Role, ShardId, UnixTime, decode, encode,
};
use freshledger_verifier::{HeadTracker, InvalidProof, ProvenRead, ResultSet};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use crate::ledger::*;
use crate::page_model::{DOCUMENT_COUNT, Items, Model, NOW_MS, generate_write};

const NOW: UnixTime = UnixTime(NOW_MS);
const SHARD_COUNT: u8 = 3;
const PAGE_COUNT_MAX: usize = 200;
/// The error of a listing that has asked its caller to begin again.
pub(crate) const RESTART: &str = "restart";

/// When random writes happen during a listing.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Writes {
    Never,
    BetweenPages,
    BetweenReads,
}

/// A ledger with its model, and a client that lists.
pub(crate) struct Run {
    pub(crate) ledger: TestLedger,
    tracker: HeadTracker,
    pub(crate) rng: SmallRng,
    writes: Writes,
    now: UnixTime,
    /// Each state since the present listing began.
    pub(crate) states: Vec<Model>,
    /// If set, a listing begins with room for only this many documents in its cursor.
    pub(crate) free_document_count: Option<usize>,
    pub(crate) page_count_max: usize,
    step_count: usize,
    read_count: usize,
}

impl Run {
    pub(crate) fn new(script: &str) -> Self {
        let mut ledger = TestLedger::new(SHARD_COUNT, script);
        (ledger.is_always_timed, ledger.signer_clocks) = (true, [NOW_MS; 3]);
        let (tracker, rng) = (ledger.create_tracker(), SmallRng::seed_from_u64(0));
        let states = vec![Model::default()];
        Self {
            ledger,
            tracker,
            rng,
            writes: Writes::Never,
            now: NOW,
            states,
            free_document_count: None,
            page_count_max: PAGE_COUNT_MAX,
            step_count: 0,
            read_count: 0,
        }
    }

    pub(crate) fn generate(seed: u64, writes: Writes) -> Self {
        let mut run = Self { rng: SmallRng::seed_from_u64(seed), writes, ..Self::new("") };
        (0..70).for_each(|_| run.apply_random_write(true));
        run
    }

    pub(crate) fn apply_random_write(&mut self, is_setup: bool) {
        let (script, mut model) =
            (generate_write(&mut self.rng, is_setup), self.get_model().clone());
        self.ledger.apply_script(&script);
        model.apply_write(&script);
        self.states.push(model);
    }

    fn get_model(&self) -> &Model {
        self.states.last().unwrap()
    }

    fn run_reads(&mut self, reads: &[Read]) -> Vec<ProvenRead> {
        let mut results = Vec::new();
        for shard in self.ledger.manifest.shards().iter() {
            let reads = reads.iter().filter(|it| it.object().compute_shard(SHARD_COUNT) == shard);
            let request =
                ShardRequest { reads: reads.copied().collect(), ..ShardRequest::new(shard, 0) };
            if !request.reads.is_empty() {
                if self.writes == Writes::BetweenReads && self.rng.random_bool(0.3) {
                    self.apply_random_write(false);
                }
                let answer = self.ledger.run_request(&mut self.tracker, request).unwrap();
                results.extend(answer.into_results().reads);
            }
        }
        let mut results = BTreeMap::from_iter(results.into_iter().map(|it| (*it.read(), it)));
        reads.iter().map(|read| results.remove(read).unwrap()).collect()
    }

    fn begin_listing(&mut self) -> Result<Position, ListingError> {
        self.states.drain(..self.states.len() - 1);
        let position = Position::new(&self.run_reads(&list_start_reads(SHARD_COUNT)), NOW)?;
        let Some(free_count) = self.free_document_count else { return Ok(position) };
        // The encoding ends with the empty set of the listed documents.
        let mut bytes = encode(&position);
        bytes.truncate(bytes.len() - size_of::<u32>());
        bytes.extend(encode(&Vec::from_iter(0..(TOKEN_DOCUMENT_COUNT_MAX - free_count) as u64)));
        Ok(decode(&bytes).unwrap())
    }

    fn read_page(
        &mut self,
        request: &PageRequest,
    ) -> Result<(Vec<Candidate>, Option<Position>), String> {
        let mut results = ResultSet::default();
        loop {
            let step =
                evaluate_listing(request, self.now, |it| results.find_result(it).map(|it| &**it));
            if let Err(ListingError::ConcurrentWrites) = step {
                return Err(RESTART.to_owned());
            }
            match step.unwrap() {
                PageStep::Finished(candidates, next) => return Ok((candidates, next)),
                PageStep::Missing(reads) => {
                    self.step_count += 1;
                    self.read_count += reads.len();
                    self.run_reads(&reads).into_iter().for_each(|it| _ = results.insert_result(it))
                }
            }
        }
    }

    /// Lists all pages through their tokens, and calls `between_pages` after each but the last.
    pub(crate) fn list_items(
        &mut self,
        (query, limit): (&ListingQuery, u32),
        mut between_pages: impl FnMut(&mut Self),
    ) -> Result<BTreeMap<String, Option<Role>>, String> {
        let (cluster_id, mut items) = (self.ledger.manifest.cluster_id, BTreeMap::new());
        let mut position = self.begin_listing().unwrap();
        for _ in 0..self.page_count_max {
            let (candidates, next) =
                self.read_page(&PageRequest { query: query.clone(), position, limit })?;
            assert!(candidates.len() <= limit as usize);
            for (item, role) in candidates.into_iter().map(describe_candidate) {
                // Only its check shows that a principal is blocked or suspended.
                if let ListingQuery::Principals(PrincipalQuery { document, .. }) = query
                    && self.check_role(document.as_str(), &item).is_none()
                {
                    continue;
                }
                if items.insert(item.clone(), role).is_some() {
                    return Err(format!("{item} is a duplicate"));
                }
            }
            let Some(next) = next else { return Ok(items) };
            let token = next.format_token(cluster_id, query).unwrap();
            position = Position::parse_token(&token, (cluster_id, SHARD_COUNT), query).unwrap();
            between_pages(self);
            let states = self.run_reads(&list_start_reads(SHARD_COUNT));
            position = position.resume_listing(&states).unwrap();
        }
        Err(format!("the listing has over {} pages", self.page_count_max))
    }

    pub(crate) fn generate_query(&mut self) -> ListingQuery {
        let rng = &mut self.rng;
        let role = [Role::Viewer, Role::Viewer, Role::Editor][rng.random_range(0..3)];
        let [folder, document] =
            [4, 24].map(|end| build_id(&format!("d{}", rng.random_range(0..end))));
        let principal = ["user:u", "user:u", "user:u", "user:v", "group:g0", "anyone"];
        let principal = principal[rng.random_range(0..6)].parse().unwrap();
        let (under, is_shared) =
            (rng.random_bool(0.25).then(|| folder.clone()), rng.random_bool(0.15));
        match rng.random_range(0..10) {
            0 => ListingQuery::Children(folder),
            1 => ListingQuery::Groups(
                ["user:u", "group:g0"][rng.random_range(0..2)].parse().unwrap(),
            ),
            2 => ListingQuery::Principals(PrincipalQuery { role, ..PrincipalQuery::new(document) }),
            _ => ListingQuery::Documents(DocumentQuery { principal, role, under, is_shared }),
        }
    }

    /// Lists under random writes. Returns the number of items that had to be listed.
    pub(crate) fn verify_listing(&mut self) -> Result<usize, String> {
        let (query, limit) = (self.generate_query(), self.rng.random_range(1..4));
        let items = self.list_items((&query, limit), |run| {
            (0..3).for_each(|_| run.apply_random_write(false))
        })?;
        // Reads of different states can show a moved document below a denying folder that it never had.
        let has_short_paths = self.writes == Writes::BetweenPages
            && matches!(&query, ListingQuery::Documents(query) if query.under.is_none());
        for state in &mut self.states {
            state.has_short_paths = has_short_paths;
            state.has_root_paths = self.writes == Writes::BetweenPages;
        }
        let states = Vec::from_iter(self.states.iter().map(|state| state.list_items(&query)));
        let is_unchanged = |item: &String, path| {
            states.iter().all(|state| state.get(item).is_some_and(|(_, it)| it.contains(path)))
        };
        let stable =
            states[0].iter().filter(|(item, (_, it))| it.iter().any(|it| is_unchanged(item, it)));
        if let Some((item, _)) = stable.clone().find(|(item, _)| !items.contains_key(*item)) {
            return Err(format!("{item} is omitted from {query:?}"));
        }
        let is_invented = |item: &&String| !states.iter().any(|state| state.contains_key(*item));
        match items.keys().find(is_invented).filter(|_| self.writes == Writes::BetweenPages) {
            Some(item) => Err(format!("{item} is added to {query:?}")),
            None => Ok(stable.count()),
        }
    }

    fn check_role(&mut self, document: &str, principal: &str) -> Option<Role> {
        let mut check = PlannedCheck::new(&build_id(document), principal.parse().unwrap());
        loop {
            let reads = check.reads().to_vec();
            if let Some(result) = check.handle_reads(&self.run_reads(&reads)) {
                return result.decision.role();
            }
        }
    }
}

fn describe_candidate(candidate: Candidate) -> (String, Option<Role>) {
    match candidate {
        Candidate::Document(document, role) => (document.to_string(), Some(role)),
        Candidate::Principal(principal, role) => (principal.to_string(), Some(role)),
        Candidate::Grant(grant) => (grant.document.to_string(), Some(grant.role)),
        Candidate::Child(child) => (child.document.to_string(), None),
        Candidate::Group(group) | Candidate::UnprovenGroup(group) => {
            (format!("group:{}", group.group), None)
        }
    }
}

pub(crate) fn build_query(principal: &str) -> ListingQuery {
    ListingQuery::Documents(DocumentQuery::new(principal.parse().unwrap()))
}

fn remove_paths(items: Items) -> BTreeMap<String, Option<Role>> {
    items.into_iter().map(|(item, (role, _))| (item, role)).collect()
}

/// Joins the scripts that `build_script` returns for each index below `count`.
pub(crate) fn repeat_script(count: usize, build_script: impl Fn(usize) -> String) -> String {
    Vec::from_iter((0..count).map(build_script)).join(";")
}

fn verify_seed(seed: u64, writes: Writes) -> Result<usize, String> {
    let mut run = Run::generate(seed, writes);
    (0..3).map(|_| run.verify_listing()).sum()
}

#[test]
fn listings_without_writes_equal_the_model_and_the_checks() {
    let mut item_count = 0;
    for seed in 0..100 {
        let mut run = Run::generate(seed, Writes::Never);
        (0..10).for_each(|_| run.apply_random_write(false));
        for limit in [1, 2, 5, 50, 50, 2_000] {
            let query = run.generate_query();
            let items = run.list_items((&query, limit), |_| {}).unwrap();
            assert_eq!(
                items,
                remove_paths(run.get_model().list_items(&query)),
                "{seed}: {query:?}"
            );
            item_count += items.len();
        }
        let items = run.list_items((&build_query("user:u"), 7), |_| {}).unwrap();
        for document in (0..DOCUMENT_COUNT).map(|index| format!("d{index}")) {
            let role = run.check_role(&document, "user:u");
            assert_eq!(items.get(&document).copied().flatten(), role, "{seed}: {document}");
        }
    }
    assert!(item_count > 2_000, "{item_count}");
}

#[test]
fn writes_between_pages_omit_no_unchanged_item_and_repeat_none() {
    let counts =
        (0..250).map(|seed| verify_seed(seed, Writes::BetweenPages).map_err(|it| (seed, it)));
    assert!(counts.map(Result::unwrap).sum::<usize>() > 1_000);
}

#[test]
fn writes_between_reads_omit_no_unchanged_item_and_repeat_none() {
    let counts =
        (0..250).map(|seed| verify_seed(seed, Writes::BetweenReads).map_err(|it| (seed, it)));
    assert!(counts.map(Result::unwrap).sum::<usize>() > 500);
}

/// Adds five shared documents, children and members after each page of one item. Returns the number of the
/// listed items that existed before the first page.
fn list_growing_ledger(query: &ListingQuery) -> Result<usize, String> {
    let build_script = |index: usize| {
        let name = if index < 9 { format!("{index}") } else { format!("{index}-new") };
        format!(
            "grant d{name} user:u viewer; add-child c{name} f; set-parent c{name} f; join g user:m{name}"
        )
    };
    let script = format!(
        "grant f user:u viewer; grant f group:g viewer; {}",
        repeat_script(9, build_script)
    );
    let mut indexes = 9..;
    let add_records = |run: &mut Run| {
        indexes.by_ref().take(5).for_each(|index| run.ledger.apply_script(&build_script(index)))
    };
    let mut run =
        Run { page_count_max: NEW_ITEM_EXCESS_MAX as usize + PAGE_COUNT_MAX, ..Run::new(&script) };
    let items = run.list_items((query, 1), add_records)?;
    Ok(items.keys().filter(|item| !item.ends_with("-new")).count())
}

#[test]
fn listing_ends_although_items_are_added_faster_than_it_reads() {
    for (query, old_count) in [
        (build_query("user:u"), 19),
        (ListingQuery::Children(build_id("f")), 9),
        (ListingQuery::Principals(PrincipalQuery::new(build_id("f"))), 10),
    ] {
        let result = list_growing_ledger(&query);
        assert!([Ok(old_count), Err(RESTART.to_owned())].contains(&result), "{result:?}");
    }
}

fn count_wide_listing() -> usize {
    let build_script = |index| {
        format!("grant d{index} user:u viewer; add-child c{index} d0; set-parent c{index} d0")
    };
    let mut run = Run::new(&repeat_script(300, build_script));
    let item_count = run.list_items((&build_query("user:u"), 1_000), |_| {}).unwrap().len();
    assert!(run.step_count <= 12, "{} steps", run.step_count);
    item_count
}

#[test]
fn long_ranges_are_read_whole_in_few_steps() {
    assert_eq!(count_wide_listing(), 600);
}

#[test]
fn descent_reads_few_records_that_its_page_does_not_use() {
    const ITEM_COUNT: usize = 20_000;
    for (fanout, limit) in [(3, 4_000), (30, 4_000), (30, 300), (1_000, 4_000)] {
        let link_child = |index: usize| {
            let (child, parent) = (index + 1, index / fanout);
            format!("add-child d{child} d{parent}; set-parent d{child} d{parent}")
        };
        let mut run = Run::new(&repeat_script(ITEM_COUNT - 1, link_child));
        run.ledger.apply_script("grant d0 user:u viewer");
        let mut page_count = 1;
        let items = run.list_items((&build_query("user:u"), limit), |_| page_count += 1).unwrap();
        assert_eq!(items.len(), ITEM_COUNT);
        let Run { read_count, step_count, .. } = run;
        assert!(read_count < 3 * ITEM_COUNT, "{read_count} reads with {fanout} children");
        assert!(step_count < 20 * page_count, "{step_count} steps with {fanout} children");
    }
}

#[test]
fn chain_is_listed_up_to_its_limit_from_either_end() {
    let link_child =
        |index| format!("add-child d{0} d{index}; set-parent d{0} d{index}", index + 1);
    let mut run = Run::new(&repeat_script(103, link_child));
    run.ledger
        .apply_script("grant d0 user:u viewer; grant d100 user:v viewer; grant d101 user:v owner");
    for (user, item_count) in [("user:u", 101), ("user:v", 1)] {
        let items = run.list_items((&build_query(user), 30), |_| {}).unwrap();
        assert_eq!((items.len(), items["d100"]), (item_count, Some(Role::Viewer)));
        assert_eq!(run.check_role("d100", user), Some(Role::Viewer));
        assert_eq!(run.check_role("d101", user), None);
    }
}

#[test]
fn later_page_has_no_shared_document_whose_own_path_has_expired() {
    let build_script = |index| {
        let grantee = ["user:u viewer 2000", "group:g viewer"][index % 2];
        format!("grant d{index} {grantee}; grant d{index} anyone viewer")
    };
    let mut run = Run::new(&format!("join g user:u 2000; {}", repeat_script(8, build_script)));
    let query = DocumentQuery { is_shared: true, ..DocumentQuery::new("user:u".parse().unwrap()) };
    let items =
        run.list_items((&ListingQuery::Documents(query), 2), |run| run.now = UnixTime(2_000));
    assert_eq!(items.unwrap().len(), 2);
}

#[test]
fn page_ends_after_many_records_without_a_candidate() {
    let mut run = Run::new(&repeat_script(9_000, |index| format!("grant d{index} user:u viewer")));
    run.ledger.apply_script("grant last user:u owner");
    let query =
        DocumentQuery { role: Role::Owner, ..DocumentQuery::new("user:u".parse().unwrap()) };
    let mut page_count = 1;
    let items = run.list_items((&ListingQuery::Documents(query), 5), |_| page_count += 1).unwrap();
    assert_eq!((Vec::from_iter(items.keys()), page_count), (vec![&"last".to_owned()], 2));
}

#[test]
fn incomplete_index_refuses_a_listing_and_a_new_backfill_outdates_its_position() {
    let mut run = Run::new("grant d user:u viewer");
    let position = run.begin_listing().unwrap();
    let validate =
        |run: &mut Run| position.validate_states(&run.run_reads(&list_start_reads(SHARD_COUNT)));
    run.ledger.apply_script(&repeat_script(20, |index| format!("grant d{index} user:u viewer")));
    assert_eq!(validate(&mut run), Ok(()));
    assert_eq!(validate(&mut Run::new("")), Err(ListingError::OutdatedToken));
    run.ledger.apply_script("begin-index");
    assert_eq!(run.begin_listing(), Err(ListingError::IncompleteIndex(ShardId(0))));
    assert_eq!(validate(&mut run), Err(ListingError::IncompleteIndex(ShardId(0))));
    run.ledger.apply_script("complete-index");
    assert_eq!(validate(&mut run), Err(ListingError::OutdatedToken));
    assert!(run.begin_listing().is_ok());
}

#[test]
fn altered_and_foreign_tokens_are_refused() {
    let (mut run, query) = (Run::new("grant d user:u viewer"), build_query("user:u"));
    let cluster = (run.ledger.manifest.cluster_id, SHARD_COUNT);
    let token = run.begin_listing().unwrap().format_token(cluster.0, &query).unwrap();
    let parse_token =
        |token: &str, cluster, query| Position::parse_token(token, cluster, query).err();
    assert_eq!(parse_token(&token, cluster, &query), None);
    for index in 0..token.len() {
        let character = if &token[index..=index] == "B" { "C" } else { "B" };
        let altered = format!("{}{character}{}", &token[..index], &token[index + 1..]);
        for token in [&altered, &token[..index]] {
            assert_eq!(parse_token(token, cluster, &query), Some(ListingError::MalformedToken));
        }
    }
    let other_query = build_query("user:v");
    assert_eq!(parse_token(&token, cluster, &other_query), Some(ListingError::OtherQuery));
    assert_eq!(
        parse_token(&token, (ClusterId([1; 32]), 3), &query),
        Some(ListingError::OtherCluster)
    );
}

/// A node answers with the proof of a ledger that lacks an item or has one more, or of another range.
#[test]
fn omitted_or_added_record_fails_verification() {
    let build_script = |index| {
        format!(
            "grant d{index} user:u viewer; add-child d{index} f; join g{index} user:u; join g user:m{index}"
        )
    };
    let (start, user) = (EntryPosition::FIRST, "user:u".parse().unwrap());
    let group = ObjectKey::for_group(&build_id("g"));
    let build_reads = |start, limit| {
        let memberships = ObjectKey::for_memberships(&user);
        [
            Read::for_grants(&user, SHARD, start, limit),
            Read::for_children(&build_id("f"), start, limit),
            Read::Reverse { object: memberships, start, limit },
            Read::List { object: group, start: EntryPosition { section: 2, ..start }, limit },
        ]
    };
    let late_start = EntryPosition { digest: [0x80; 32], ..start };
    for (item_count, start, limit) in
        [(11, start, 99), (13, start, 99), (12, start, 11), (12, late_start, 99)]
    {
        let mut ledger = TestLedger::new(1, &repeat_script(12, build_script));
        let mut other = TestLedger::new(1, &repeat_script(item_count, build_script));
        for (read, other_read) in
            build_reads(EntryPosition::FIRST, 99).into_iter().zip(build_reads(start, limit))
        {
            let request = vec![build_read_request(SHARD, read)];
            let pending = ledger.create_tracker().begin_request(generate_nonce(), false, request);
            let mut response = ledger.answer_request(pending.request());
            assert!(verify_single(&pending, response.clone()).is_ok());
            let other_answer = other.prove_request(&build_read_request(SHARD, other_read), 0);
            response.answers[0].state_proof = other_answer.state_proof;
            let error = expect_invalid(&pending, response);
            assert!(matches!(error, InvalidProof::State(..)), "{error:?}");
        }
    }
}

#[cfg(feature = "broken-variants")]
#[test]
fn broken_variants_of_listings_are_detected() {
    use freshledger_verifier::BrokenVariant::{self, *};
    let fails_seed = || (0..250).any(|seed| verify_seed(seed, Writes::BetweenPages).is_err());
    for variant in [ForgottenDocument, TruncatedRange, ListingBeforeBackfill] {
        BrokenVariant::set_enabled(Some(variant));
        let is_detected = match variant {
            TruncatedRange => count_wide_listing() != 600,
            ListingBeforeBackfill => Run::new("begin-index").begin_listing().is_ok(),
            _ => fails_seed(),
        };
        BrokenVariant::set_enabled(None);
        assert!(is_detected, "{variant:?}");
    }
}
