//! The reads of the step that follows an undecided one.

use freshledger_protocol::{ObjectKind, Read};
use freshledger_verifier::{ChainEnd, Conclusion, Evaluation, ReadResult};

/// Lists the early reads of `conclusion`, those that are likely to become early, and the missing ones.
pub(crate) fn list_next_reads(conclusion: Conclusion<'_>, is_first_step: bool) -> Vec<Read> {
    let mut repeated_reads = Vec::new();
    for read in list_repeated_reads(&conclusion, is_first_step) {
        if !repeated_reads.contains(read) {
            repeated_reads.push(*read);
        }
    }
    let mut reads = conclusion.evaluation.missing_reads;
    reads.splice(..0, repeated_reads);
    reads
}

fn list_repeated_reads<'a>(conclusion: &Conclusion<'a>, is_first_step: bool) -> Vec<&'a Read> {
    let Evaluation { chain, account, .. } = &conclusion.evaluation;
    let (subject, open_paths) = (chain.get_subject(), conclusion.evaluation.list_open_paths());
    let first_results = [subject].into_iter().chain(*account);
    let early_reads = conclusion.list_early_reads();
    if matches!(chain.end, ChainEnd::Unread(_)) {
        Vec::new()
    } else if subject.parent().is_some() || subject.read().object().kind == ObjectKind::Group {
        // A chain has too many records to repeat any of them on a guess, and a group too few.
        early_reads.collect()
    } else if !is_first_step || open_paths.is_empty() {
        early_reads.chain(account.map(ReadResult::read)).collect()
    } else if open_paths
        .iter()
        .all(|(group, _)| first_results.clone().all(|result| result.follows_answer_for(group)))
    {
        // Any membership is probably older than that answer, so only a new grant makes a read early.
        let paths = open_paths.iter();
        early_reads
            .chain(paths.flat_map(|(_, path)| conclusion.list_early_reads_of(path)))
            .collect()
    } else {
        // Without a recent head of the group's shard, a membership probably makes both reads early.
        first_results.map(ReadResult::read).collect()
    }
}
