//! Predicts the reads of memberships and accounts that checks will need. A wrong prediction costs only time.

use freshledger_merkle::state::{Key, PageAccess, PageError, Query, StateTree};
use freshledger_protocol::account_filter::{Bucket, FilterStage};
use freshledger_protocol::limits::GROUP_HINTS_MAX;
use freshledger_protocol::{Entry, ObjectKey, Principal, Read, decode};

/// Appends to `hints` a membership read for each group that would raise the role of a
/// [`Read::Access`] among `reads`, and the hints for each [`Read::Mark`], up to [`GROUP_HINTS_MAX`].
/// It skips the records whose pages are not cached.
pub fn append_hints(reads: &[Read], state: &StateTree, hints: &mut Vec<Read>) {
    _ = append_mark_hints(reads, state, hints);
    let mut queries = Vec::new();
    for read in reads {
        if hints.len() >= GROUP_HINTS_MAX {
            break;
        }
        let Read::Access { object, position } = *read else { continue };
        let (header_key, mut base_role, mut groups) = (object.to_header_key(), None, Vec::new());
        let mut visit_record =
            |key: &Key, value: &[u8]| match (*key != header_key).then(|| decode(value)) {
                Some(Ok(Entry { principal: Principal::Group(group), role, .. })) => {
                    groups.push((group, role));
                }
                Some(Ok(Entry { role, .. })) => base_role = base_role.max(role),
                _ => {}
            };
        read.append_queries(&mut queries);
        let result: Result<(), PageError> = queries.drain(..).try_for_each(|query| {
            let (limit, access) = (query.limit as usize, PageAccess::CachedOnly);
            state.visit_range(&query.first, &query.last, limit, access, &mut visit_record)
        });
        let raising_groups = groups.iter().filter(|(_, role)| result.is_ok() && *role > base_role);
        hints.extend(
            raising_groups
                .map(|(group, _)| Read::Entry { object: ObjectKey::for_group(group), position }),
        );
    }
    hints.truncate(GROUP_HINTS_MAX);
}

/// Appends each [`Read::Mark`] of `reads` that is marked, or one hint that the filter is incomplete.
fn append_mark_hints(
    reads: &[Read],
    state: &StateTree,
    hints: &mut Vec<Read>,
) -> Result<(), PageError> {
    if !reads.iter().any(|read| matches!(read, Read::Mark { .. })) {
        return Ok(());
    }
    if !has_complete_filter(state)? {
        hints.push(Read::Header { object: ObjectKey::for_account_filter() });
        return Ok(());
    }
    for read in reads {
        let Read::Mark { fingerprint, .. } = *read else { continue };
        let Query { first, last, .. } = fingerprint.to_bucket_query();
        state.visit_range(
            &first,
            &last,
            1,
            PageAccess::CachedOnly,
            &mut |_: &Key, value: &[u8]| {
                let bucket = Bucket::from_record(fingerprint, value);
                hints.extend(
                    bucket.is_ok_and(|bucket| bucket.contains_mark(fingerprint)).then_some(read),
                );
            },
        )?;
    }
    Ok(())
}

/// Returns whether the account filter in `state` is complete, without a disk read.
pub(crate) fn has_complete_filter(state: &StateTree) -> Result<bool, PageError> {
    let stage = state.get_with_access(&FilterStage::compute_key(), PageAccess::CachedOnly)?;
    Ok(FilterStage::from_record(stage.as_deref()) == Ok(FilterStage::Complete))
}
