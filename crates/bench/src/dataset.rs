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

use clap::{Args, value_parser};
use freshledger_protocol::{DocumentChange, GroupChange, Identifier, Principal, Role, WriteBody};
use freshledger_verifier::Decision;
use serde::{Deserialize, Serialize};

use crate::folders::FolderTree;
use crate::parsers::parse_number;

/// Upper limit of the long tail. A whole ACL or group then fits in one write.
const TAIL_COUNT_MAX: u64 = 900;
/// Gives the truncated Pareto distribution a mean of 3.9; group grants add 0.1 to that.
const TAIL_SHAPE: f64 = 1.245;
const GRANTS_PER_DOCUMENT: u64 = 4;
/// The target deployment has 40 million users for 1 billion records.
const RECORDS_PER_USER: u64 = 25;
const GROUP_MEMBERS_MIN: u64 = 17;
const GROUP_MEMBERS_MEAN: u64 = 20;
/// One document in this many has a group grant: the last of each run of indexes.
pub(crate) const GROUP_DOCUMENT_PERIOD: u64 = 10;
const DELETED_ACCOUNT_PERIOD: u64 = 200;

#[derive(Debug, Clone, Copy, PartialEq, Args, Serialize, Deserialize)]
pub(crate) struct DatasetOptions {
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
        Dataset::new(self.seed, self.record_count).with_folders(self.folder_share)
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
}

/// The finalizer of SplitMix64, a bijection.
pub(crate) fn mix_bits(value: u64) -> u64 {
    let value = value.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}

/// Consecutive user indexes, modulo the number of users.
#[derive(Debug, Clone, Copy)]
pub(crate) struct UserRange {
    first: u64,
    pub(crate) count: u64,
    modulus: u64,
}

impl UserRange {
    pub(crate) fn get_user(&self, offset: u64) -> u64 {
        (self.first + offset) % self.modulus
    }

    fn find_offset(&self, user: u64) -> Option<u64> {
        let offset = (user + self.modulus - self.first) % self.modulus;
        (offset < self.count).then_some(offset)
    }
}

/// The own records of a document or a folder.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Document {
    pub(crate) grantees: UserRange,
    /// The group that has the commenter role, if any.
    pub(crate) group: Option<u64>,
    /// `Trashed` or `Deleted`, unless the document's own status is active.
    pub(crate) removal: Option<Decision>,
    /// The index of the folder that contains the document.
    pub(crate) parent: Option<u64>,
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
        }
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

    fn sample_tail_count(&self, domain: Domain, index: u64) -> u64 {
        let uniform = ((self.hash_index(domain, index) >> 11) + 1) as f64 / (1u64 << 53) as f64;
        (uniform.powf(-1.0 / TAIL_SHAPE) as u64).min(TAIL_COUNT_MAX)
    }

    fn build_user_range(&self, domain: Domain, index: u64, count: u64) -> UserRange {
        let modulus = self.user_count;
        UserRange { first: self.hash_index(domain, index) % modulus, count, modulus }
    }

    pub(crate) fn get_document(&self, index: u64) -> Document {
        let grant_count = self.sample_tail_count(Domain::GrantCount, index);
        let has_group = (index + 1).is_multiple_of(GROUP_DOCUMENT_PERIOD);
        Document {
            grantees: self.build_user_range(Domain::FirstGrantee, index, grant_count),
            group: has_group.then(|| self.hash_index(Domain::Group, index) % self.group_count),
            removal: match self.hash_index(Domain::Status, index) % 100 {
                // The most popular documents stay active, or the seed would decide the mix of answers.
                _ if index < GROUP_DOCUMENT_PERIOD => None,
                _ if self.folders.is_always_active(index) => None,
                0 => Some(Decision::Trashed),
                1 => Some(Decision::Deleted),
                _ => None,
            },
            parent: self.folders.find_parent(index, self.hash_index(Domain::Parent, index)),
        }
    }

    /// Lists `document` and its ancestors, nearest first.
    pub(crate) fn list_chain(&self, document: &Document) -> impl Iterator<Item = Document> {
        std::iter::successors(Some(*document), |child| Some(self.get_document(child.parent?)))
    }

    /// Returns `Trashed` or `Deleted`, if that is the decision on `document` for every user.
    pub(crate) fn find_removal(&self, document: &Document) -> Option<Decision> {
        let removals = self.list_chain(document).filter_map(|level| level.removal);
        removals.max_by_key(|removal| *removal == Decision::Deleted)
    }

    pub(crate) fn get_members(&self, group: u64) -> UserRange {
        let count = GROUP_MEMBERS_MIN - 1 + self.sample_tail_count(Domain::MemberCount, group);
        self.build_user_range(Domain::FirstMember, group, count)
    }

    /// Returns the one deleted user in each block of [`DELETED_ACCOUNT_PERIOD`] users.
    fn get_deleted_user(&self, block: u64) -> u64 {
        let offset = self.hash_index(Domain::AccountStatus, block) % DELETED_ACCOUNT_PERIOD;
        block * DELETED_ACCOUNT_PERIOD + offset
    }

    /// The model that every answer is compared with. It shares no code with the verifier.
    pub(crate) fn compute_decision(&self, document: &Document, user: u64) -> Decision {
        if let Some(removal) = self.find_removal(document) {
            return removal;
        }
        if user == self.get_deleted_user(user / DELETED_ACCOUNT_PERIOD) {
            return Decision::Denied;
        }
        let roles = self.list_chain(document).filter_map(|level| {
            let membership =
                level.group.and_then(|group| self.get_members(group).find_offset(user));
            level.find_direct_role(user).max(membership.map(|_| Role::Commenter))
        });
        roles.max().map_or(Decision::Denied, Decision::Allowed)
    }

    /// Returns the number of writes that load the data set, apart from its folders.
    pub(crate) fn count_objects(&self) -> u64 {
        self.count_principal_objects() + self.document_count
    }

    /// Counts the groups and deleted accounts, whose object indexes precede the documents'.
    pub(crate) fn count_principal_objects(&self) -> u64 {
        self.group_count + self.user_count / DELETED_ACCOUNT_PERIOD
    }

    /// Returns the write that creates the object at `index`, below [`Self::count_objects`].
    pub(crate) fn build_object_write(&self, index: u64) -> WriteBody {
        let Some(index) = index.checked_sub(self.group_count) else {
            let members = self.get_members(index);
            let build_change =
                |offset| GroupChange::Add(self.format_user(members.get_user(offset)));
            return WriteBody::Group {
                group: self.format_group(index),
                changes: (0..members.count).map(build_change).collect(),
            };
        };
        let Some(index) = index.checked_sub(self.user_count / DELETED_ACCOUNT_PERIOD) else {
            return WriteBody::DeleteAccount(self.format_user(self.get_deleted_user(index)));
        };
        self.build_document_write(index)
    }

    /// Returns the write that creates the document or folder at `index`.
    pub(crate) fn build_document_write(&self, index: u64) -> WriteBody {
        let document = self.get_document(index);
        let build_grant = |(user, role)| DocumentChange::Grant(self.format_user(user), role);
        let mut changes: Vec<_> = document.list_grants().map(build_grant).collect();
        changes.extend(document.group.map(|group| {
            let group = Principal::Group(self.format_group(group));
            DocumentChange::Grant(group, Role::Commenter)
        }));
        let build_move = |parent| DocumentChange::for_parent(Some(self.format_document(parent)));
        changes.extend(document.parent.map(build_move));
        changes.extend(document.removal.map(|removal| match removal {
            Decision::Trashed => DocumentChange::Trash,
            _ => DocumentChange::Delete,
        }));
        WriteBody::Document { document: self.format_document(index), changes }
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
    fn writes_are_valid_distinct_and_depend_on_the_seed() {
        let mut keys = std::collections::HashSet::new();
        for dataset in [Dataset::new(1, 20_000), Dataset::new(2, 20_000)] {
            for index in 0..dataset.count_objects() {
                let body = dataset.build_object_write(index);
                body.validate().unwrap();
                assert!(keys.insert(body.compute_object_key()));
            }
        }
    }
}
