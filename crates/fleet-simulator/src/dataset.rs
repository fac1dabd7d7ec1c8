//! The preloaded records, and the expected decision of each check. All are functions of an index.
//!
//! Only a few hundred documents of each shard exist. The network carries padding for the tree levels
//! that the configured number of records would add to each proof.

use freshledger_client::Decision;
use freshledger_protocol::{DocumentChange, GroupChange, Identifier, Principal, Role, WriteBody};
use rand::RngExt;
use rand::rngs::SmallRng;
use rand_distr::Zipf;

use crate::Config;

const DOCUMENTS_PER_SHARD: u64 = 250;
/// The roles of a document's consecutive users.
const DIRECT_ROLES: [Role; 4] = [Role::Owner, Role::Editor, Role::Commenter, Role::Viewer];
const GRANT_COUNT: u64 = DIRECT_ROLES.len() as u64;
/// One document in this many has a group, whose members follow the document's users.
const GROUP_PERIOD: u64 = 10;
const MEMBER_COUNT: u64 = 2;
const GROUP_ROLE: Role = Role::Commenter;
const ZIPF_EXPONENT: f64 = 0.9;
const HASH_BYTES: f64 = 32.0;

/// A document and a principal.
pub(crate) type AccessKey = (Identifier, Principal);

fn format_identifier(prefix: &str, index: u64) -> Identifier {
    Identifier::parse("id", format!("{prefix}-{index:030}")).expect("the identifier is short ASCII")
}

pub(crate) fn format_user(index: u64) -> Principal {
    Principal::User(format_identifier("user", index))
}

fn count_members(document: u64) -> u64 {
    if document % GROUP_PERIOD == GROUP_PERIOD - 1 { MEMBER_COUNT } else { 0 }
}

pub(crate) struct Dataset {
    document_count: u64,
    popularity: Zipf<f64>,
    /// The bytes that the absent records would add to a path of the state tree.
    pub(crate) path_padding_bytes: usize,
}

impl Dataset {
    pub(crate) fn new(config: &Config) -> Self {
        let document_count = DOCUMENTS_PER_SHARD * u64::from(config.count_shards());
        let modeled_count = (config.record_count / GRANT_COUNT) as f64;
        let absent_level_count = (modeled_count / document_count as f64).log2();
        Self {
            document_count,
            popularity: Zipf::new(modeled_count, ZIPF_EXPONENT)
                .expect("record_count is at least 4"),
            path_padding_bytes: (HASH_BYTES * absent_level_count) as usize,
        }
    }

    /// Lists the writes that load the data set.
    pub(crate) fn list_writes(&self) -> impl Iterator<Item = WriteBody> {
        (0..self.document_count).flat_map(|index| {
            let mut users = (index..).map(format_user);
            let grants = DIRECT_ROLES.into_iter().zip(&mut users);
            let mut changes: Vec<_> =
                grants.map(|(role, user)| DocumentChange::Grant(user, role)).collect();
            let group_write = (count_members(index) > 0).then(|| {
                let group = format_identifier("team", index);
                changes.push(DocumentChange::Grant(Principal::Group(group.clone()), GROUP_ROLE));
                let members = users.take(MEMBER_COUNT as usize);
                WriteBody::Group { group, changes: members.map(GroupChange::Add).collect() }
            });
            let document = format_identifier("document", index);
            group_write.into_iter().chain([WriteBody::Document { document, changes }])
        })
    }

    fn sample_index(&self, rng: &mut SmallRng) -> u64 {
        (rng.sample(self.popularity) as u64 - 1) % self.document_count
    }

    pub(crate) fn sample_document(&self, rng: &mut SmallRng) -> Identifier {
        format_identifier("document", self.sample_index(rng))
    }

    /// Returns a check and its expected decision. About one in five is a denial.
    pub(crate) fn sample_check(&self, rng: &mut SmallRng) -> (AccessKey, Decision) {
        let index = self.sample_index(rng);
        let allowed_count = GRANT_COUNT + count_members(index);
        let offset = rng.random_range(0..=allowed_count);
        let expected = match DIRECT_ROLES.get(offset as usize) {
            Some(&role) => Decision::Allowed(role),
            None if offset < allowed_count => Decision::Allowed(GROUP_ROLE),
            None => Decision::Denied,
        };
        ((format_identifier("document", index), format_user(index + offset)), expected)
    }
}
