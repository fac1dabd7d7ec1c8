//! The groups above an account or a group. Reverse records are a superset, so each edge is read too.

use freshledger_protocol::limits::{CHECK_PAGE_MAX, GROUP_LEVELS_MAX};
use freshledger_protocol::{EntryPosition, ObjectKey, Principal, Read, UnixTime};
use hashbrown::HashSet;

use crate::page::{Flow, PageBuilder};
use crate::position::increment_digest;
use crate::records::Records;
use crate::{Candidate, GROUP_COUNT_MAX, ListedGroup, ListingError};

/// Which memberships a search follows, among those that are unexpired at its time.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum EdgeAge {
    Old,
    Any,
}

/// Lists the groups of `member`, breadth first. It continues above an unread edge, which saves a step.
pub(crate) fn find_groups<Proof>(
    records: &Records<'_, '_, Proof>,
    member: &Principal,
    (age, time): (EdgeAge, UnixTime),
) -> Result<Vec<ListedGroup>, ListingError> {
    let (mut groups, mut visited) = (Vec::new(), HashSet::new());
    let mut members = vec![member.clone()];
    for level in 0..GROUP_LEVELS_MAX {
        for member in std::mem::take(&mut members) {
            let object = ObjectKey::for_memberships(&member);
            let position = EntryPosition::for_principal(&member);
            let build_read = |start| Read::Reverse { object, start, limit: CHECK_PAGE_MAX };
            let pages = records.list_pages(EntryPosition::FIRST_REVERSE, build_read);
            for group in pages.flat_map(|page| page.reverse_records()).map(|it| &it.target) {
                if visited.contains(group) {
                    continue;
                }
                let read = Read::Entry { object: ObjectKey::for_group(group), position };
                let is_member = records.find_result(read).is_none_or(|record| {
                    record.entries().iter().any(|edge| {
                        !edge.is_expired_at(time)
                            && (age == EdgeAge::Any || records.is_old_entry(record, edge))
                    })
                });
                if is_member {
                    visited.insert(group);
                    members.push(Principal::Group(group.clone()));
                    groups.push(ListedGroup { group: group.clone(), is_direct: level == 0 });
                }
                match groups.len() > GROUP_COUNT_MAX {
                    true if records.has_missing_read() => return Ok(groups),
                    true => return Err(ListingError::TooManyGroups),
                    false => {}
                }
            }
        }
    }
    Ok(groups)
}

/// Every old edge began before the page and was read during it, so all held when the page began. A path of
/// several edges with a new one needs a check.
pub(crate) fn list_groups<Proof>(
    records: &Records<'_, '_, Proof>,
    member: &Principal,
    now: UnixTime,
    page: &mut PageBuilder,
) -> Result<Flow, ListingError> {
    let old_groups = find_groups(records, member, (EdgeAge::Old, now))?;
    let old_groups = HashSet::<_>::from_iter(old_groups.into_iter().map(|it| it.group));
    let groups = find_groups(records, member, (EdgeAge::Any, now))?.into_iter();
    let digests = groups.map(|it| (EntryPosition::FIRST.with_target(&it.group).digest, it));
    let mut groups = Vec::from_iter(digests.filter(|(it, _)| *it >= page.cursor.next_digest));
    groups.sort_unstable_by_key(|(digest, _)| *digest);
    Ok(groups.into_iter().try_for_each(|(digest, group)| {
        let is_old = old_groups.contains(&group.group);
        let candidate = match is_old || group.is_direct {
            true => Candidate::Group(group),
            false => Candidate::UnprovenGroup(group),
        };
        page.add_candidate(candidate, is_old)?;
        page.cursor.next_digest = increment_digest(digest);
        Flow::Continue(())
    }))
}
