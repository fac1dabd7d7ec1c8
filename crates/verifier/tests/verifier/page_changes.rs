//! Listings of items whose records change between the pages, although their access never ends.

use freshledger_listing::*;
use rand::RngExt;

use crate::ledger::build_id;
use crate::pages::{RESTART, Run, Writes, build_query, repeat_script};

const SEED_COUNT: u64 = 150;

/// Lists with `write_count` random writes in each of the `gap_count` gaps after a random page. Requires each
/// item that all states have, and returns the number of those whose access path has changed.
fn verify_continuous_items(run: &mut Run, query: &ListingQuery, gap_count: usize) -> usize {
    let (limit, first_gap, mut gap) = (run.rng.random_range(1..4), run.rng.random_range(0..3), 0);
    let items = run.list_items((query, limit), |run| {
        if (first_gap..first_gap + gap_count).contains(&gap) {
            (0..24 / gap_count).for_each(|index| run.apply_random_write(index % 2 == 0));
        }
        gap += 1;
    });
    let items = items.unwrap();
    let states = Vec::from_iter(run.states.iter().map(|state| state.list_items(query)));
    let is_continuous = |item: &String| states.iter().all(|state| state.contains_key(item));
    let mut changed_count = 0;
    for (item, (_, paths)) in states[0].iter().filter(|(item, _)| is_continuous(item)) {
        assert!(items.contains_key(item), "{item} is omitted from {query:?}");
        changed_count += usize::from(paths.is_disjoint(&states[states.len() - 1][item].1));
    }
    changed_count
}

#[test]
fn item_that_qualifies_throughout_is_listed_whichever_records_replace_its_own() {
    let mut changed_count = 0;
    for seed in 0..SEED_COUNT {
        let mut run = Run::generate(seed, Writes::BetweenPages);
        for _ in 0..4 {
            let query = run.generate_query();
            // The final pass of a descent makes up for the moves before it.
            let is_descent = matches!(&query, ListingQuery::Documents(it) if !it.is_shared);
            changed_count +=
                verify_continuous_items(&mut run, &query, if is_descent { 1 } else { 6 });
        }
    }
    assert!(changed_count > 150, "{changed_count}");
}

#[test]
fn stored_grants_are_listed_whatever_denies_their_access() {
    let mut inactive_count = 0;
    for seed in 0..SEED_COUNT {
        let mut run = Run::generate(seed, Writes::BetweenPages);
        (0..30).for_each(|_| run.apply_random_write(false));
        for principal in ["user:u", "user:v", "group:g0"] {
            let query = ListingQuery::Grants(principal.parse().unwrap());
            let items = run.list_items((&query, 2), |_| {}).unwrap();
            let expected = run.states[0].list_items(&query).into_iter();
            assert_eq!(items, expected.map(|(id, (role, _))| (id, role)).collect(), "seed {seed}");
            let accessible = run.states[0].list_items(&build_query(principal));
            inactive_count += items.keys().filter(|it| !accessible.contains_key(*it)).count();
        }
        verify_continuous_items(&mut run, &ListingQuery::Grants("user:u".parse().unwrap()), 6);
    }
    assert!(inactive_count > 100, "{inactive_count}");
}

/// Returns the listings that have ended, and those that have asked for a restart.
fn verify_full_cursors(writes: Writes) -> Result<(usize, usize), String> {
    let (mut ended_count, mut restart_count) = (0, 0);
    for seed in 0..SEED_COUNT {
        let mut run = Run::generate(seed, writes);
        for free_count in [0, 1, 4] {
            run.free_document_count = Some(free_count);
            match run.verify_listing() {
                Ok(_) => ended_count += 1,
                Err(error) if error == RESTART => restart_count += 1,
                Err(error) => return Err(format!("seed {seed}: {error}")),
            }
        }
    }
    Ok((ended_count, restart_count))
}

#[test]
fn listing_beyond_the_documents_of_its_token_fails_rather_than_omit_or_repeat_one() {
    for writes in [Writes::BetweenPages, Writes::BetweenReads] {
        let (ended_count, restart_count) = verify_full_cursors(writes).unwrap();
        assert!(
            restart_count > 0 && ended_count > 3 * restart_count,
            "{ended_count}, {restart_count}"
        );
    }
}

/// Lists 20 shared folders of 5 documents with a full cursor, and applies `script` after the first page.
fn list_folders_with_full_cursor(script: &str) -> Result<usize, String> {
    let folders = repeat_script(20, |it| format!("grant f{it} group:g viewer"));
    let documents =
        repeat_script(100, |it| format!("add-child d{it} f{0}; set-parent d{it} f{0}", it % 20));
    let mut run = Run::new(&format!("join g user:u 2000; {folders}; {documents}"));
    run.free_document_count = Some(0);
    let mut script = script;
    let items = run.list_items((&build_query("user:u"), 30), |run| {
        run.ledger.apply_script(std::mem::take(&mut script));
    });
    Ok(items?.into_keys().filter(|it| !it.starts_with("new")).count())
}

#[test]
fn long_listing_continues_after_renewals_promotions_and_new_documents() {
    let promotions = repeat_script(20, |it| format!("grant f{it} group:g editor"));
    let creations = repeat_script(20, |it| {
        format!("add-child new{it} f{it}; set-parent new{it} f{it}; grant new{it} user:u owner")
    });
    for script in ["join g user:u 3000", &promotions, &creations] {
        assert_eq!(list_folders_with_full_cursor(script), Ok(120), "{script}");
    }
}

/// Lists `public_count` public documents, and a shared folder of `nested_count` that have their own grants.
/// With a full cursor, all public documents move once the folder is listed.
fn list_beside_moved_roots(public_count: usize, nested_count: usize) -> Result<usize, String> {
    let public = repeat_script(public_count, |it| format!("grant p{it} anyone viewer"));
    let nested = repeat_script(nested_count, |it| {
        format!("add-child n{it} f; set-parent n{it} f; grant n{it} user:u owner")
    });
    let mut run = Run::new(&format!("grant f user:u owner; {public}; {nested}"));
    run.free_document_count = Some(0);
    let mut script = repeat_script(public_count, |it| format!("set-parent p{it} archive"));
    let items = run.list_items((&build_query("user:u"), 100), |run| {
        run.ledger.apply_script(&std::mem::take(&mut script));
    });
    Ok(items?.len())
}

#[test]
fn long_listing_has_moved_documents_with_their_own_grants_unless_too_many_are_nested() {
    assert_eq!(list_beside_moved_roots(500, 100), Ok(601));
    assert_eq!(list_beside_moved_roots(500, TOKEN_NESTED_ROOT_COUNT_MAX), Err(RESTART.to_owned()));
}

/// A known issue: the token records too few of the folder's documents.
#[test]
#[should_panic(expected = "restart")]
fn long_listing_of_many_nested_roots_ends_beside_moves_of_other_documents() {
    assert!(list_beside_moved_roots(500, TOKEN_NESTED_ROOT_COUNT_MAX).unwrap() > 1_500);
}

#[test]
fn new_root_above_a_formerly_blocked_one_is_not_listed_again() {
    for name in (0..8).map(|it| format!("x{it}")) {
        let children = repeat_script(9, |it| format!("add-child c{it} p; set-parent c{it} p"));
        let mut run = Run::new(&format!(
            "grant f user:u viewer; add-child p f; set-parent p f; {children}; add-child {name} p; \
             set-parent {name} p; grant {name} user:u viewer; block {name} user:u"
        ));
        run.free_document_count = Some(0);
        let mut script = format!("grant p user:u viewer; clear-parent p; unblock {name} user:u");
        let result = run.list_items((&build_query("user:u"), 6), |run| {
            run.ledger.apply_script(&std::mem::take(&mut script));
        });
        assert!(result.as_ref().err().is_none_or(|it| it == RESTART), "{name}: {result:?}");
    }
}

/// A known issue: no record shows that a document has left a folder for one that was listed already.
#[test]
#[should_panic(expected = "omits moved documents")]
fn long_listing_has_the_documents_that_move_between_its_folders() {
    let moves = repeat_script(100, |it| format!("add-child d{it} f0; set-parent d{it} f0"));
    let result = list_folders_with_full_cursor(&moves);
    assert!(result == Ok(120) || result == Err(RESTART.to_owned()), "it omits moved documents");
}

#[test]
fn listing_has_all_items_if_they_are_added_as_fast_as_it_reads() {
    let build_script = |it| {
        format!(
            "grant d{it} user:u viewer; add-child c{it} f; set-parent c{it} f; join g user:m{it}"
        )
    };
    let script =
        format!("grant f group:g viewer; join g user:u; {}", repeat_script(20, build_script));
    for query in [
        build_query("user:u"),
        ListingQuery::Children(build_id("f")),
        ListingQuery::Principals(PrincipalQuery::new(build_id("f"))),
    ] {
        let (mut run, mut indexes) = (Run::new(&script), 20..);
        let first_items = run.list_items((&query, 100), |_| {}).unwrap();
        let add_items =
            |run: &mut Run| run.ledger.apply_script(&build_script(indexes.next().unwrap()));
        let items = run.list_items((&query, 2), add_items).unwrap();
        assert!(first_items.len() >= 20 && first_items.keys().all(|it| items.contains_key(it)));
    }
}

#[test]
fn listing_fails_once_it_has_found_too_many_new_items() {
    let build_children = |indexes: std::ops::Range<i64>| {
        let scripts = indexes.map(|it| format!("add-child c{it} f; set-parent c{it} f"));
        Vec::from_iter(scripts).join(";")
    };
    let mut run = Run::new(&build_children(0..200));
    run.page_count_max = usize::MAX;
    let mut script = build_children(200..NEW_ITEM_EXCESS_MAX * 3 / 2);
    let result = run.list_items((&ListingQuery::Children(build_id("f")), 10), |run| {
        run.ledger.apply_script(&std::mem::take(&mut script));
    });
    assert_eq!(result.map(|items| items.len()), Err(RESTART.to_owned()));
}

#[cfg(feature = "broken-variants")]
#[test]
fn broken_variants_repeat_a_document_beyond_those_of_the_token() {
    use freshledger_verifier::BrokenVariant::{self, *};
    for variant in [NewRecordAsCandidate, ForgottenExpansion, RelistedMovedRoot] {
        BrokenVariant::set_enabled(Some(variant));
        let result = verify_full_cursors(Writes::BetweenPages);
        BrokenVariant::set_enabled(None);
        assert!(result.is_err_and(|error| error.contains("duplicate")), "{variant:?}");
    }
}
