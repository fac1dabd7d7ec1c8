//! Writes: atomic changes to one object.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::actor::CONDITION_TAG;
use crate::limits::{HINTED_ANCESTORS_MAX, HINTED_GROUPS_MAX, WRITE_CHANGES_MAX};
use crate::{
    Access, Actor, Assignment, CredentialId, DocumentChange, Edge, EntryPosition, FormatVersion,
    GroupChange, Identifier, IndexWrite, InputError, LinkHash, ObjectKey, ObjectStatus, Principal,
    Read, RequestId, RoleCondition, ShardId, Version,
};

/// A write as a client sends it. A retry repeats it byte for byte.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Write {
    /// Identifies the write and its retries. It is random, except for any
    /// [expiry](RequestId::with_expiry) or [send time](RequestId::with_send_time).
    pub request_id: RequestId,
    /// A size of the shard's log that the writer has seen. The write applies only while
    /// `base_size <= size < base_size + window`.
    pub base_size: u64,
    /// If set, the write applies only if the object has exactly this version.
    pub if_version: Option<Version>,
    /// The principal on whose behalf the writer says that it acts.
    pub actor: Option<Box<Actor>>,
    /// The object and its changes.
    pub body: WriteBody,
}

impl BorshSerialize for Write {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.request_id, self.base_size, self.if_version).serialize(writer)?;
        self.actor.iter().try_for_each(|actor| actor.serialize(writer))?;
        self.body.serialize(writer)
    }
}

impl BorshDeserialize for Write {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (request_id, base_size, if_version, mut tag) =
            BorshDeserialize::deserialize_reader(reader)?;
        let actor = Actor::read_after_tag(reader, tag)?;
        if actor.is_some() {
            tag = u8::deserialize_reader(reader)?;
        }
        let body = borsh::de::EnumExt::deserialize_variant(reader, tag)?;
        Ok(Self { request_id, base_size, if_version, actor, body })
    }
}

impl Write {
    /// Returns the first format version that has this kind of write. Below it, a node refuses the
    /// write and a shard adds no leaf for it.
    pub fn required_version(&self) -> FormatVersion {
        let version = self.body.required_version();
        version.max(match &self.actor {
            Some(actor) if actor.condition.is_some() => FormatVersion::V5,
            Some(_) => FormatVersion::V3,
            None => FormatVersion::V1,
        })
    }

    /// Returns the condition on the actor's role, if there is one.
    pub fn get_role_condition(&self) -> Option<&RoleCondition> {
        self.actor.as_ref()?.condition.as_ref()
    }

    /// Returns whether the encoding of a write starts with one that has such a condition. It decodes no id.
    pub fn has_role_condition(mut encoding: &[u8]) -> bool {
        <(RequestId, u64, Option<Version>, u8)>::deserialize(&mut encoding)
            .is_ok_and(|(.., tag)| tag == CONDITION_TAG)
    }
}

/// The object of a write and the changes to it, applied in order and atomically.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum WriteBody {
    /// Changes a document.
    Document {
        /// The document's id.
        document: Identifier,
        /// One or more changes.
        changes: Vec<DocumentChange>,
    },
    /// Changes a group.
    Group {
        /// The group's id, without the `group:` prefix.
        group: Identifier,
        /// One or more changes.
        changes: Vec<GroupChange>,
    },
    /// Deletes a user's or service's account forever.
    DeleteAccount(Principal),
    /// Revokes a credential on one shard. An admin sends this to every shard.
    RevokeCredential {
        /// The shard that records the revocation.
        shard: ShardId,
        /// The credential to revoke.
        credential: CredentialId,
    },
    /// Denies a user or service all access, and keeps its grants and memberships.
    SuspendAccount(Principal),
    /// Ends the suspension of an account.
    ResumeAccount(Principal),
    /// Adds a leaf of at least `version`, and changes no object. An admin sends each of the
    /// [steps](FormatVersion::ACTIVATION_STEPS) only once every shard has certified the one before.
    ActivateFormat {
        /// The shard that records the step.
        shard: ShardId,
        /// The step.
        version: FormatVersion,
    },
    /// Maintains the indexes or departure records. The client library sends these by itself.
    Index(Box<IndexWrite>),
}

/// A grant that must exist when a write is applied, because the write may only change its role.
#[derive(Debug, Clone)]
pub struct WriteCondition {
    /// The grantee, which was given by its hash or by a short token.
    pub link: LinkHash,
    /// The read that finds the grant.
    pub read: Read,
    /// The write's error if the read finds none.
    pub error_if_absent: InputError,
    /// The role and the expiry that the write gives the link.
    pub access: Access,
}

impl From<IndexWrite> for WriteBody {
    fn from(write: IndexWrite) -> Self {
        Self::Index(Box::new(write))
    }
}

impl WriteBody {
    /// Returns the first format version that has these changes.
    pub fn required_version(&self) -> FormatVersion {
        let get_version = |assignment| match (self, assignment) {
            (_, Assignment::Parent(None, true)) => FormatVersion::V6,
            (Self::Group { .. }, Assignment::Entry(Principal::Group(_), _))
            | (_, Assignment::Parent(_, true) | Assignment::Block(..)) => FormatVersion::V5,
            (Self::SuspendAccount(_) | Self::ResumeAccount(_), _)
            | (_, Assignment::Entry(_, Some(Access { expires_at: Some(_), .. })))
            | (_, Assignment::Parent(..)) => FormatVersion::V3,
            _ => FormatVersion::V1,
        };
        match self {
            Self::ActivateFormat { version, .. } => *version,
            Self::Index(_) => FormatVersion::V5,
            _ => self.list_assignments().map(get_version).max().unwrap_or_default(),
        }
    }

    /// Lists the key and the value of each change, in order.
    pub fn list_assignments(&self) -> impl DoubleEndedIterator<Item = Assignment<'_>> {
        let change_count = match self {
            Self::Document { changes, .. } => changes.len(),
            Self::Group { changes, .. } => changes.len(),
            Self::ActivateFormat { .. } | Self::Index(_) => 0,
            _ => 1,
        };
        (0..change_count).map(move |index| match self {
            Self::Document { changes, .. } => changes[index].to_assignment(),
            Self::Group { changes, .. } => changes[index].to_assignment(),
            Self::DeleteAccount(_) | Self::RevokeCredential { .. } => {
                Assignment::Status(ObjectStatus::Deleted)
            }
            Self::SuspendAccount(_) => Assignment::Status(ObjectStatus::Suspended),
            Self::ResumeAccount(_) => Assignment::Status(ObjectStatus::Active),
            Self::ActivateFormat { .. } | Self::Index(_) => unreachable!("its change_count is 0"),
        })
    }

    /// Returns the document in whose history this write's leaf is.
    pub fn find_document(&self) -> Option<&Identifier> {
        match self {
            Self::Document { document, .. } => Some(document),
            Self::Index(write) => match &**write {
                IndexWrite::ConfirmParent(child)
                | IndexWrite::ConfirmAbsent(Edge::Child { child, .. }) => Some(child),
                _ => None,
            },
            _ => None,
        }
    }

    /// Returns the group or the account that this changes.
    pub fn to_principal(&self) -> Option<Principal> {
        match self {
            Self::Group { group, .. } => Some(Principal::Group(group.clone())),
            Self::ResumeAccount(account) => Some(account.clone()),
            _ => self.find_disabled_account().cloned(),
        }
    }

    /// Returns the account that this deletes or suspends. The account filter must mark it first.
    pub fn find_disabled_account(&self) -> Option<&Principal> {
        match self {
            Self::DeleteAccount(account) | Self::SuspendAccount(account) => Some(account),
            _ => None,
        }
    }

    /// Lists the grants that this write requires. They follow from its changes, so no copy or part
    /// of the write can lack them.
    pub fn list_conditions(&self) -> impl Iterator<Item = WriteCondition> {
        self.list_assignments().filter_map(|assignment| {
            let Assignment::Entry(grantee @ Principal::Link(link), Some(access)) = assignment
            else {
                return None;
            };
            let error_if_absent = link.validate_new_grant().err()?;
            let position = EntryPosition::for_principal(grantee);
            let read = Read::Entry { object: self.compute_object_key(), position };
            Some(WriteCondition { link: *link, read, error_if_absent, access })
        })
    }

    /// Returns the key of the written object.
    pub fn compute_object_key(&self) -> ObjectKey {
        match self {
            Self::Document { document, .. } => ObjectKey::for_document(document),
            Self::Group { group, .. } => ObjectKey::for_group(group),
            Self::DeleteAccount(account)
            | Self::SuspendAccount(account)
            | Self::ResumeAccount(account) => ObjectKey::for_account(account),
            Self::RevokeCredential { credential, .. } => ObjectKey::for_credential(*credential),
            Self::ActivateFormat { .. } => ObjectKey::for_format(),
            Self::Index(write) => write.compute_object_key(),
        }
    }

    /// Returns the shard that applies this write in a cluster of `shard_count` shards.
    pub fn compute_shard(&self, shard_count: u8) -> ShardId {
        match self {
            Self::RevokeCredential { shard, .. } | Self::ActivateFormat { shard, .. } => *shard,
            _ => self.compute_object_key().compute_shard(shard_count),
        }
    }

    /// Returns whether no state of the ledger lets this write widen access. Clearing a parent can,
    /// because that parent may be in the trash.
    pub fn is_only_narrowing(&self) -> bool {
        if let Self::Index(write) = self {
            // These are steps of a widening write or of a backfill. A deletion can need the others.
            return !matches!(
                **write,
                IndexWrite::AddReverse { .. }
                    | IndexWrite::Depart { .. }
                    | IndexWrite::IndexGrants { .. }
            );
        }
        self.list_assignments().all(|assignment| match assignment {
            Assignment::Entry(_, access) => access.is_none(),
            Assignment::Status(status) => status != ObjectStatus::Active,
            Assignment::Parent(..) => false,
            Assignment::Block(_, is_blocked) => is_blocked,
        })
    }

    /// Checks the rules that do not depend on the ledger's state.
    pub fn validate(&self) -> Result<(), InputError> {
        match self {
            Self::Document { changes, .. } => {
                validate_change_count(changes.len())?;
                if changes[..changes.len() - 1].contains(&DocumentChange::Delete) {
                    return Err(InputError::new("changes", "delete must be the last change"));
                }
            }
            Self::Group { changes, .. } => validate_change_count(changes.len())?,
            Self::DeleteAccount(account)
            | Self::SuspendAccount(account)
            | Self::ResumeAccount(account) => {
                validate_account(account, "an account must be user:ID or service:ID")?;
            }
            Self::ActivateFormat { version, .. }
                if !FormatVersion::ACTIVATION_STEPS.contains(version) =>
            {
                return Err(InputError::new("version", format!("{} is not 4, 5 or 6", version.0)));
            }
            Self::RevokeCredential { .. } | Self::ActivateFormat { .. } => {}
            Self::Index(write) => {
                validate_change_count(write.count_changes())?;
                write.list_reverse_edges().try_for_each(|edge| match edge {
                    Edge::Member { member, .. } => validate_member(member),
                    Edge::Child { .. } => Ok(()),
                })?;
            }
        }
        self.list_assignments().try_for_each(|assignment| self.validate_assignment(assignment))
    }

    /// Checks that each record of an index write belongs to the write's shard.
    pub fn validate_record_shards(&self, shard_count: u8) -> Result<(), InputError> {
        let Self::Index(write) = self else { return Ok(()) };
        let documents = match &**write {
            IndexWrite::IndexGrants { documents, .. } => &documents[..],
            _ => &[],
        };
        let shard = self.compute_shard(shard_count);
        let other_shard = (write.list_reverse_edges())
            .map(|edge| edge.compute_reverse_shard(shard_count))
            .chain(
                documents
                    .iter()
                    .map(|it| ObjectKey::for_document(&it.0).compute_shard(shard_count)),
            )
            .find(|other| *other != shard);
        other_shard.map_or(Ok(()), |other| {
            Err(InputError::new(
                "shard",
                format!("a record of shard {other} was sent to shard {shard}"),
            ))
        })
    }

    fn validate_assignment(&self, assignment: Assignment<'_>) -> Result<(), InputError> {
        if let Assignment::Entry(_, Some(Access { expires_at: Some(time), .. })) = assignment {
            time.validate("expires")?;
        }
        match (self, assignment) {
            (Self::Group { group, .. }, Assignment::Entry(Principal::Group(member), Some(_)))
                if member == group =>
            {
                let reason = "a group that is its own member would form a cycle";
                Err(InputError::new("principal", reason))
            }
            (Self::Group { .. }, Assignment::Entry(member, _)) => validate_member(member),
            (_, Assignment::Block(account, _)) => {
                validate_account(account, "a blocked principal must be user:ID or service:ID")
            }
            (Self::Document { document, .. }, Assignment::Parent(Some(parent), _)) => {
                if parent.document == *document {
                    let reason = "a document that is its own parent would form a cycle";
                    return Err(InputError::new("parent", reason));
                }
                let hint_count = parent.ancestor_hints.len();
                let limit = HINTED_ANCESTORS_MAX - 1 + HINTED_GROUPS_MAX;
                InputError::check_limit("ancestor_hints", hint_count, "hints", limit)
            }
            _ => Ok(()),
        }
    }
}

fn validate_change_count(change_count: usize) -> Result<(), InputError> {
    if change_count == 0 {
        return Err(InputError::new("changes", "a write needs at least 1 change"));
    }
    InputError::check_limit("changes", change_count, "changes", WRITE_CHANGES_MAX)
}

fn validate_member(member: &Principal) -> Result<(), InputError> {
    match member {
        Principal::Group(_) => Ok(()),
        _ => validate_account(member, "a group member must be user:ID, service:ID or group:ID"),
    }
}

fn validate_account(principal: &Principal, reason: &str) -> Result<(), InputError> {
    if principal.is_account() { Ok(()) } else { Err(InputError::new("principal", reason)) }
}
