//! The seeded data set. Every record is a function of the seed and an index, so none is stored.
//!
//! - Ids are UUIDs. There is one user for every 25 records.
//! - A document has 4 grants on average, in a Pareto distribution from 1 to 900.
//! - One document in 10 has a group grant. A group has 20 members on average.
//! - 1% of documents are trashed, 1% are deleted, and 0.5% of accounts are deleted.
//! - `--folder-share` puts that share of the documents three folders deep, each in a random folder.
//!   A folder has 10 children on average and grants like a document's, which add to `--records`.
//!   Half of the checks of such a document ask for a grantee of an ancestor. Of the lowest folders,
//!   1% are trashed and 1% deleted.
//! - `--dataset hierarchy` puts 90% of the documents in folders, 3 deep on average and up to 20, whose
//!   grants count toward `--records`. One folder in 3 has a group grant, [groups nest](crate::nested_groups),
//!   and 5% of the accounts are deleted. Of the documents and folders, 2% inherit no roles, and 2% of
//!   those with several grantees block one. It has at most 100 million users.

use clap::{Args, ValueEnum, value_parser};
use freshledger_protocol::{Identifier, Principal, Role};
use freshledger_verifier::Decision;
use serde::{Deserialize, Serialize};

use crate::distributions::{TAIL_COUNT_MAX, mix_bits, sample_tail_count};
use crate::folders::FolderTree;
use crate::nested_groups::{LARGEST_GROUP, LEVEL_COUNT, NestedGroups};
use crate::parsers::parse_number;
use crate::user_range::UserRange;

const GRANTS_PER_DOCUMENT: u64 = 4;
/// The target deployment has 40 million users for 1 billion records.
const RECORDS_PER_USER: u64 = 25;
const GROUP_MEMBERS_MIN: u64 = 17;
const GROUP_MEMBERS_MEAN: u64 = 20;
/// One document in this many has a group grant: the last of each run of indexes.
pub(crate) const GROUP_DOCUMENT_PERIOD: u64 = 10;
const DELETED_ACCOUNT_PERIOD: u64 = 200;
const HIERARCHY_DELETED_ACCOUNT_PERIOD: u64 = 20;
const HIERARCHY_USER_COUNT_MAX: u64 = 100_000_000;
/// One folder in this many has a group grant in a hierarchy.
const GROUP_FOLDER_PERIOD: u64 = 3;
/// One document or folder in this many is restricted in a hierarchy, and one may have a block.
const RESTRICTION_PERIOD: u64 = 50;
const BLOCK_PERIOD: u64 = 50;
/// The grants of a hierarchy's documents and folders, for 100 of its documents.
const HIERARCHY_GRANTS_PER_100_DOCUMENTS: u64 = 438;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum DatasetKind {
    /// No nested group, and no folder unless --folder-share is set
    #[default]
    Flat,
    /// Folders up to 20 deep and groups up to 8 deep; the writes include moves and group changes
    Hierarchy,
}

#[derive(Debug, Clone, Copy, PartialEq, Args, Serialize, Deserialize)]
pub(crate) struct DatasetOptions {
    /// The shape of the data set
    #[arg(
        long = "dataset",
        value_name = "SHAPE",
        value_enum,
        default_value_t,
        conflicts_with = "folder_share"
    )]
    #[serde(default)]
    pub(crate) kind: DatasetKind,
    /// Grants and group memberships in the data set
    #[arg(long = "records", default_value_t = 2_000_000, value_parser = value_parser!(u64).range(1..=1 << 40))]
    pub(crate) record_count: u64,
    /// Determines the data set, the keys and the arrival times
    #[arg(long, default_value_t = 1)]
    pub(crate) seed: u64,
    /// Share of the documents that are three folders deep; the folders' grants add to --records
    #[arg(long, value_name = "SHARE", default_value_t = 0.0, value_parser = parse_number::<1>)]
    #[serde(default)]
    pub(crate) folder_share: f64,
}

impl DatasetOptions {
    pub(crate) fn to_dataset(self) -> Dataset {
        match self.kind {
            DatasetKind::Flat => {
                Dataset::new(self.seed, self.record_count).with_folders(self.folder_share)
            }
            DatasetKind::Hierarchy => Dataset::for_hierarchy(self.seed, self.record_count),
        }
    }

    /// Returns the command-line arguments that select this data set.
    pub(crate) fn format_arguments(self) -> String {
        let shape = match self.kind {
            DatasetKind::Flat => format!("--folder-share {}", self.folder_share),
            DatasetKind::Hierarchy => "--dataset hierarchy".to_owned(),
        };
        format!("--records {} --seed {} {shape}", self.record_count, self.seed)
    }
}

/// Separates the pseudorandom values that derive from one index.
#[derive(Clone, Copy)]
enum Domain {
    DocumentId,
    UserId,
    GroupId,
    GrantCount,
    FirstGrantee,
    Status,
    Group,
    MemberCount,
    FirstMember,
    AccountStatus,
    Parent,
    GroupLevel,
    Restriction,
    Block,
}

/// The own records of a document or a folder.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Document {
    pub(crate) grantees: UserRange,
    /// The group that has the commenter role, if any.
    pub(crate) group: Option<u64>,
    /// `group` or one below it, whose direct members ask for the document.
    pub(crate) member_group: Option<u64>,
    /// `Trashed` or `Deleted`, unless the document's own status is active.
    pub(crate) removal: Option<Decision>,
    /// The index of the folder that contains the document.
    pub(crate) parent: Option<u64>,
    /// Whether it inherits no roles from `parent`.
    pub(crate) is_restricted: bool,
    /// A grantee who is blocked on it.
    pub(crate) blocked_user: Option<u64>,
}

impl Document {
    pub(crate) fn find_direct_role(&self, user: u64) -> Option<Role> {
        self.grantees.find_offset(user).map(get_role_at)
    }

    pub(crate) fn list_grants(self) -> impl Iterator<Item = (u64, Role)> {
        (0..self.grantees.count)
            .map(move |offset| (self.grantees.get_user(offset), get_role_at(offset)))
    }
}

fn get_role_at(offset: u64) -> Role {
    if offset == 0 { Role::Owner } else { Role::ALL[(offset % 3) as usize] }
}

/// Documents, groups and accounts. A record is a grant or a group membership.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Dataset {
    seed: u64,
    pub(crate) document_count: u64,
    pub(crate) user_count: u64,
    pub(crate) group_count: u64,
    pub(crate) folders: FolderTree,
    /// Only a hierarchy has them.
    pub(crate) nested_groups: Option<NestedGroups>,
    deleted_account_period: u64,
}

impl Dataset {
    pub(crate) fn new(seed: u64, record_count: u64) -> Self {
        let membership_count = record_count / RECORDS_PER_USER;
        let document_count = (record_count - membership_count).div_ceil(GRANTS_PER_DOCUMENT);
        Self {
            seed,
            document_count: document_count.next_multiple_of(GROUP_DOCUMENT_PERIOD),
            // The minimum leaves users without access even to the most widely shared document.
            user_count: (record_count / RECORDS_PER_USER)
                .max(4 * TAIL_COUNT_MAX)
                .next_multiple_of(DELETED_ACCOUNT_PERIOD),
            group_count: (membership_count / GROUP_MEMBERS_MEAN).max(1),
            folders: FolderTree::default(),
            nested_groups: None,
            deleted_account_period: DELETED_ACCOUNT_PERIOD,
        }
    }

    pub(crate) fn for_hierarchy(seed: u64, record_count: u64) -> Self {
        // Its ids differ from those of the flat data set, which may be in the same cluster.
        let flat = Self::new(!seed, record_count);
        let user_count = flat.user_count.min(HIERARCHY_USER_COUNT_MAX);
        let group_count = flat.group_count.min(user_count / GROUP_MEMBERS_MEAN);
        let groups = NestedGroups::new(mix_bits(seed), group_count, user_count);
        let membership_count =
            group_count * GROUP_MEMBERS_MEAN + groups.get_members(LARGEST_GROUP).count;
        let document_count = (100 * record_count.saturating_sub(membership_count).max(1))
            .div_ceil(HIERARCHY_GRANTS_PER_100_DOCUMENTS)
            .next_multiple_of(GROUP_DOCUMENT_PERIOD);
        Self {
            document_count,
            user_count,
            group_count,
            folders: FolderTree::for_hierarchy(document_count, GROUP_DOCUMENT_PERIOD),
            nested_groups: Some(groups),
            deleted_account_period: HIERARCHY_DELETED_ACCOUNT_PERIOD,
            ..flat
        }
    }

    pub(crate) fn is_hierarchy(&self) -> bool {
        self.nested_groups.is_some()
    }

    pub(crate) fn with_folders(self, folder_share: f64) -> Self {
        Self {
            folders: FolderTree::new(self.document_count, folder_share, GROUP_DOCUMENT_PERIOD),
            ..self
        }
    }

    fn hash_index(&self, domain: Domain, index: u64) -> u64 {
        mix_bits(mix_bits(mix_bits(self.seed) ^ domain as u64) ^ index)
    }

    fn format_uuid(&self, domain: Domain, index: u64) -> Identifier {
        let high = self.hash_index(domain, index);
        let bits = u128::from(high) << 64 | u128::from(mix_bits(high));
        let uuid = uuid::Builder::from_random_bytes(bits.to_be_bytes()).into_uuid();
        let mut buffer = uuid::Uuid::encode_buffer();
        Identifier::parse("id", uuid.hyphenated().encode_lower(&mut buffer))
            .expect("a UUID is a valid identifier")
    }

    pub(crate) fn format_document(&self, document: u64) -> Identifier {
        // A folder's id depends on the share, so that a run detects a load with another one.
        let salt =
            if document < self.document_count { 0 } else { mix_bits(self.folders.share.to_bits()) };
        self.format_uuid(Domain::DocumentId, document ^ salt)
    }

    pub(crate) fn format_group(&self, group: u64) -> Identifier {
        self.format_uuid(Domain::GroupId, group)
    }

    pub(crate) fn format_user(&self, user: u64) -> Principal {
        Principal::User(self.format_uuid(Domain::UserId, user))
    }

    fn build_user_range(&self, domain: Domain, index: u64, count: u64) -> UserRange {
        UserRange::new(self.hash_index(domain, index) % self.user_count, count, self.user_count)
    }

    pub(crate) fn get_document(&self, index: u64) -> Document {
        let grant_count = sample_tail_count(self.hash_index(Domain::GrantCount, index));
        let has_group = match self.is_hierarchy() && index >= self.document_count {
            true => mix_bits(index).is_multiple_of(GROUP_FOLDER_PERIOD),
            false => (index + 1).is_multiple_of(GROUP_DOCUMENT_PERIOD),
        };
        let member_group =
            has_group.then(|| self.hash_index(Domain::Group, index) % self.group_count);
        let grantees = self.build_user_range(Domain::FirstGrantee, index, grant_count);
        let parent = self.folders.find_parent(index, self.hash_index(Domain::Parent, index));
        let is_selected = |domain, period| {
            self.is_hierarchy()
                && self.hash_index(domain, index).is_multiple_of(period)
                && !self.folders.is_popular(index)
        };
        Document {
            grantees,
            group: member_group.map(|group| self.choose_grantee_group(index, group)),
            member_group,
            removal: match self.hash_index(Domain::Status, index) % 100 {
                // The most popular documents stay active, or the seed would decide the mix of answers.
                _ if index < GROUP_DOCUMENT_PERIOD => None,
                _ if self.folders.is_always_active(index) => None,
                0 => Some(Decision::Trashed),
                1 => Some(Decision::Deleted),
                _ => None,
            },
            parent,
            is_restricted: parent.is_some() && is_selected(Domain::Restriction, RESTRICTION_PERIOD),
            blocked_user: (grant_count > 1 && is_selected(Domain::Block, BLOCK_PERIOD))
                .then(|| grantees.get_user(grant_count - 1)),
        }
    }

    /// Returns `member_group` or a group above it, for the grant on `document`.
    fn choose_grantee_group(&self, document: u64, member_group: u64) -> u64 {
        let Some(groups) = &self.nested_groups else { return member_group };
        let step_count = self.hash_index(Domain::GroupLevel, document) % LEVEL_COUNT as u64;
        (0..step_count).fold(member_group, |it, _| groups.list_parents(it).last().unwrap_or(it))
    }

    /// Lists `document` and its ancestors, nearest first.
    pub(crate) fn list_chain(&self, document: &Document) -> impl Iterator<Item = Document> {
        std::iter::successors(Some(*document), |child| Some(self.get_document(child.parent?)))
    }

    /// Lists the index `first` and those of its ancestors, nearest first, each with its records.
    pub(crate) fn list_indexed_chain(&self, first: u64) -> impl Iterator<Item = (u64, Document)> {
        let get_level = |index| (index, self.get_document(index));
        std::iter::successors(Some(get_level(first)), move |(_, child)| child.parent.map(get_level))
    }

    /// Counts `document` and the ancestors whose roles it inherits.
    pub(crate) fn count_granting_levels(&self, document: &Document) -> usize {
        let is_inheriting = |level: &Document| level.parent.is_some() && !level.is_restricted;
        1 + self.list_chain(document).take_while(is_inheriting).count()
    }

    /// Returns `Trashed` or `Deleted`, if that is the decision on `document` for every user.
    pub(crate) fn find_removal(&self, document: &Document) -> Option<Decision> {
        let removals = self.list_chain(document).filter_map(|level| level.removal);
        removals.max_by_key(|removal| *removal == Decision::Deleted)
    }

    /// Returns the users that are direct members of `group`.
    pub(crate) fn get_members(&self, group: u64) -> UserRange {
        if let Some(groups) = &self.nested_groups {
            return groups.get_members(group);
        }
        let tail_count = sample_tail_count(self.hash_index(Domain::MemberCount, group));
        self.build_user_range(Domain::FirstMember, group, GROUP_MEMBERS_MIN - 1 + tail_count)
    }

    fn has_member(&self, group: u64, user: u64) -> bool {
        match &self.nested_groups {
            Some(groups) => groups.has_member(group, user),
            None => self.get_members(group).contains(user),
        }
    }

    pub(crate) fn count_deleted_accounts(&self) -> u64 {
        self.user_count / self.deleted_account_period
    }

    /// Returns the one deleted user in each block of `deleted_account_period` users.
    pub(crate) fn get_deleted_user(&self, block: u64) -> u64 {
        let offset = self.hash_index(Domain::AccountStatus, block) % self.deleted_account_period;
        block * self.deleted_account_period + offset
    }

    /// The model that every answer is compared with. It shares no code with the verifier.
    pub(crate) fn compute_decision(&self, document: &Document, user: u64) -> Decision {
        if let Some(removal) = self.find_removal(document) {
            return removal;
        }
        if user == self.get_deleted_user(user / self.deleted_account_period)
            || self.list_chain(document).any(|level| level.blocked_user == Some(user))
        {
            return Decision::Denied;
        }
        let levels = self.list_chain(document).take(self.count_granting_levels(document));
        let roles = levels.filter_map(|level| {
            let membership = level.group.filter(|group| self.has_member(*group, user));
            level.find_direct_role(user).max(membership.map(|_| Role::Commenter))
        });
        roles.max().map_or(Decision::Denied, Decision::Allowed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn data_set_has_the_documented_shape() {
        let dataset = Dataset::new(1, 2_000_000);
        let documents: Vec<_> =
            (0..dataset.document_count).map(|index| dataset.get_document(index)).collect();
        let group_grant_count = documents.iter().filter_map(|d| d.group).count() as u64;
        let grant_count =
            documents.iter().map(|d| d.grantees.count).sum::<u64>() + group_grant_count;
        let membership_count: u64 =
            (0..dataset.group_count).map(|group| dataset.get_members(group).count).sum();
        assert!((1_960_000..2_040_000).contains(&(grant_count + membership_count)));
        assert!((390..410).contains(&(100 * grant_count / dataset.document_count)));
        assert_eq!(group_grant_count * 10, dataset.document_count);
        assert_eq!(documents.iter().map(|d| d.grantees.count).max(), Some(TAIL_COUNT_MAX));
    }

    #[test]
    fn folder_share_of_the_documents_has_three_ancestors() {
        for (folder_share, expected) in [(0.0, 0..=0), (0.5, 499..=501), (1.0, 1_000..=1_000)] {
            let dataset = Dataset::new(1, 400_000).with_folders(folder_share);
            let count_levels = |index| dataset.list_chain(&dataset.get_document(index)).count();
            let level_counts = Vec::from_iter((0..1_000).map(count_levels));
            assert!(level_counts.iter().all(|count| [1, 4].contains(count)));
            assert!(expected.contains(&level_counts.iter().filter(|count| **count == 4).count()));
        }
    }

    #[test]
    fn hierarchy_has_the_documented_shape() {
        let dataset = Dataset::for_hierarchy(1, 2_000_000);
        let count_ancestors = |index| dataset.list_chain(&dataset.get_document(index)).count() - 1;
        let mut depths = Vec::from_iter((0..dataset.document_count).map(count_ancestors));
        depths.retain(|depth| *depth > 0);
        assert_eq!((100.0 * depths.len() as f64 / dataset.document_count as f64).round(), 90.0);
        assert!((295..=305).contains(&(100 * depths.iter().sum::<usize>() / depths.len())));
        assert_eq!(depths.iter().max(), Some(&20));
        let end = dataset.folders.list_levels().last().unwrap().end;
        let documents = (0..end).map(|index| dataset.get_document(index));
        let grants = documents.map(|it| it.grantees.count + u64::from(it.group.is_some()));
        let members = (0..dataset.group_count).map(|group| dataset.get_members(group).count);
        let record_count: u64 = grants.chain(members).sum();
        assert!((1_960_000..2_040_000).contains(&record_count), "{record_count}");
        let count_matches = |predicate: fn(Document) -> bool| {
            (0..100_000).filter(|index| predicate(dataset.get_document(*index))).count()
        };
        assert!((1_600..2_000).contains(&count_matches(|it| it.is_restricted)));
        assert!((700..1_000).contains(&count_matches(|it| it.blocked_user.is_some())));
        assert_eq!(dataset.count_deleted_accounts() * 20, dataset.user_count);
        assert!((0..10).all(|index| dataset.find_removal(&dataset.get_document(index)).is_none()));
    }
}
