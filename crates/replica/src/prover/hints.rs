//! Predicts the membership reads of checks. A wrong prediction costs only time.

use freshledger_merkle::state::{Key, PageAccess, PageError, StateTree};
use freshledger_protocol::limits::GROUP_HINTS_MAX;
use freshledger_protocol::{Entry, ObjectKey, Principal, Read, decode};

/// Appends to `hints` a membership read for each group that would raise the role of a
/// [`Read::Access`] among `reads`, up to [`GROUP_HINTS_MAX`].
/// It skips the documents whose pages are not cached.
pub fn append_group_hints(reads: &[Read], state: &StateTree, hints: &mut Vec<Read>) {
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
