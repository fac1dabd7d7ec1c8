//! The fewest reads from which a client reaches the decision of a finished evaluation.

use std::cell::RefCell;

use freshledger_protocol::{EntryPosition, Read, Role, UnixTime};
use freshledger_verifier::{Conclusion, Goals, Query, ReadInstant, ReadResult, evaluate_check};

/// Lists the reads that prove `conclusion`, which was drawn from `query`, `now` and `find_result`.
///
/// An allow needs its path, and for the highest role the proof that no higher one applies. So the list
/// has reads of a header or an entry that `find_result` may lack. Each is covered by one result that it
/// has, of the same object. The first read is that of the subject.
pub fn list_proof_reads<'a, Proof: ReadInstant>(
    query: &Query,
    now: UnixTime,
    conclusion: &Conclusion<'a, Proof>,
    find_result: impl Fn(&Read) -> Option<&'a ReadResult<Proof>>,
) -> Vec<Read> {
    let (evaluation, subject_read) = (&conclusion.evaluation, *query.get_subject_read());
    let subject = find_result(&subject_read).unwrap_or(evaluation.chain.get_subject());
    let list_found_reads = |query: &Query| {
        let found_reads = RefCell::new(Vec::new());
        evaluate_check(query, now, subject, |read| {
            find_result(read).inspect(|result| found_reads.borrow_mut().push(*result.read()))
        });
        found_reads.into_inner()
    };
    let (goals, path) = (query.get_goals(), conclusion.get_path());
    let mut reads = match path.map(|path| Role::ALL.into_iter().find(|role| *role > path.role)) {
        None => list_found_reads(query),
        Some(sufficient_role @ Some(_)) if !query.is_sufficient(path.map(|path| path.role)) => {
            list_found_reads(&query.with_goals(Goals { sufficient_role, ..goals }))
        }
        Some(_) => Vec::new(),
    };
    reads.push(subject_read);
    if let Some(path) = path {
        let ancestors = evaluation.chain.list_documents().skip(1);
        let headers = ancestors.map(|ancestor| Read::Header { object: *ancestor.read().object() });
        let entries = path.list_entries().map(|(record, entry)| Read::Entry {
            object: *record.read().object(),
            position: EntryPosition::for_principal(&entry.principal),
        });
        let is_covered = |read: &Read| reads.contains(&query.build_access_read(*read.object()));
        let witnesses = Vec::from_iter(headers.chain(entries).filter(|read| !is_covered(read)));
        let blocks = evaluation.blocks.iter().map(|(_, block)| *block);
        let others = blocks.chain(evaluation.account).chain(evaluation.time);
        reads.extend(witnesses.into_iter().chain(others.map(|result| *result.read())));
    }
    reads.sort_unstable_by_key(|read| (*read != subject_read, *read));
    reads.dedup();
    reads
}
