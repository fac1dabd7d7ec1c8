//! The groups of `--dataset hierarchy`. Every edge is computed from its member, so that an expected
//! answer goes up from the user, and costs the same for a group of any size.
//!
//! Group 0 is the largest. Its subgroups follow, then the other nested groups by level, and then the
//! groups without a parent.

use std::ops::Range;

use crate::distributions::{mix_bits, sample_tail_count};
use crate::user_range::UserRange;

pub(crate) const LARGEST_GROUP: u64 = 0;
const LARGEST_MEMBER_COUNT_MAX: u64 = 500_000;
const LARGEST_SUBGROUP_COUNT_MAX: u64 = 10_000;
const NESTED_PERCENTAGE: u64 = 30;
/// The most groups on a path.
pub(crate) const LEVEL_COUNT: usize = 8;
/// One nested group in this many has two parents.
const SECOND_PARENT_PERIOD: u64 = 10;
const MEMBER_COUNT_MIN: u64 = 17;
/// For any group but the largest. It bounds the search for a user's groups.
const MEMBER_COUNT_MAX: u64 = 256;

#[derive(Debug, Clone, Copy)]
pub(crate) struct NestedGroups {
    seed: u64,
    group_count: u64,
    user_count: u64,
    /// The first index of each level below the top, and then the first group without a parent.
    level_bounds: [u64; LEVEL_COUNT],
}

impl NestedGroups {
    pub(crate) fn new(seed: u64, group_count: u64, user_count: u64) -> Self {
        let end = 1 + group_count * NESTED_PERCENTAGE / 100;
        let mut level_bounds = [end; LEVEL_COUNT];
        level_bounds[0] = 1 + LARGEST_SUBGROUP_COUNT_MAX.min(group_count / 10);
        // Each level has half of the remaining groups.
        for level in 1..LEVEL_COUNT - 1 {
            level_bounds[level] = (level_bounds[level - 1] + end).div_ceil(2);
        }
        Self { seed, group_count, user_count, level_bounds }
    }

    /// Lists the groups that have a parent.
    pub(crate) fn list_nested(&self) -> Range<u64> {
        1..self.level_bounds[LEVEL_COUNT - 1]
    }

    /// The distance between the first members of consecutive groups.
    fn get_stride(&self) -> u64 {
        self.user_count / self.group_count
    }

    /// Returns the users that are direct members.
    pub(crate) fn get_members(&self, group: u64) -> UserRange {
        let (first, count) = if group == LARGEST_GROUP {
            // These users are in none of its subgroups.
            (self.user_count / 2, LARGEST_MEMBER_COUNT_MAX.min(self.user_count / 4))
        } else {
            let count = MEMBER_COUNT_MIN - 1 + sample_tail_count(mix_bits(self.seed ^ group));
            let first = group * self.get_stride();
            (first, count.min(MEMBER_COUNT_MAX).min(self.user_count - first))
        };
        UserRange::new(first, count, self.user_count)
    }

    /// Lists the one or two groups of which `group` is a direct member, if it is nested.
    pub(crate) fn list_parents(&self, group: u64) -> impl Iterator<Item = u64> + use<> {
        let candidates = match self.level_bounds.partition_point(|bound| *bound <= group) {
            0 => LARGEST_GROUP..group.min(1),
            1 => self.list_nested().end..self.group_count,
            LEVEL_COUNT => 0..0,
            level => self.level_bounds[level - 2]..self.level_bounds[level - 1],
        };
        let (hash, count) = (mix_bits(!self.seed ^ group), candidates.end - candidates.start);
        let parent_count = 1 + u64::from(mix_bits(hash).is_multiple_of(SECOND_PARENT_PERIOD));
        (0..parent_count.min(count)).map(move |it| candidates.start + (hash / 2 + it) % count)
    }

    /// Returns whether `user` is a member of `group`, directly or through others.
    pub(crate) fn has_member(&self, group: u64, user: u64) -> bool {
        let stride = self.get_stride();
        let first = (user.saturating_sub(MEMBER_COUNT_MAX) / stride).max(1);
        let mut candidates =
            (first..self.group_count.min(user / stride + 1)).chain([LARGEST_GROUP]);
        candidates.any(|it| self.is_within(it, group) && self.get_members(it).contains(user))
    }

    fn is_within(&self, group: u64, ancestor: u64) -> bool {
        group == ancestor || self.list_parents(group).any(|it| self.is_within(it, ancestor))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn groups_have_the_documented_shape() {
        let groups = NestedGroups::new(1, 100_000, 2_000_000);
        let list_path = |it| std::iter::successors(Some(it), |it| groups.list_parents(*it).next());
        let depths = Vec::from_iter((0..100_000).map(|group| list_path(group).count()));
        assert_eq!(depths.iter().filter(|depth| **depth > 1).count(), 30_000);
        assert_eq!(depths.iter().max(), Some(&8));
        let parents = Vec::from_iter(groups.list_nested().flat_map(|it| groups.list_parents(it)));
        assert_eq!(parents.iter().filter(|parent| **parent == LARGEST_GROUP).count(), 10_000);
        assert!((31_500..32_500).contains(&parents.len()), "{}", parents.len());
        assert_eq!(groups.get_members(LARGEST_GROUP).count, 500_000);
    }

    #[test]
    fn search_from_the_user_finds_the_flattened_members() {
        for (group_count, user_count) in [(1, 3_600), (4, 3_600), (500, 10_000)] {
            let groups = NestedGroups::new(1, group_count, user_count);
            let mut members = Vec::from_iter((0..group_count).map(|group| {
                let range = groups.get_members(group);
                BTreeSet::from_iter((0..range.count).map(|offset| range.get_user(offset)))
            }));
            for group in groups.list_nested().rev() {
                let users = members[group as usize].clone();
                groups.list_parents(group).for_each(|it| members[it as usize].extend(&users));
            }
            for group in (0..group_count).step_by(7) {
                let actual = (0..user_count).filter(|user| groups.has_member(group, *user));
                assert_eq!(BTreeSet::from_iter(actual), members[group as usize], "{group}");
            }
        }
    }
}
