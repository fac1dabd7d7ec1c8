//! A proven leaf, and its JSON form.

use freshledger_client::{Error, ProvenLeaf};
use freshledger_protocol::{
    Assignment, Identifier, IndexWrite, Leaf, LeafContent, ObjectStatus, Outcome, Principal, Role,
    ShardId, UnixTime, WriteBody,
};
use serde::ser::SerializeMap;
use serde::{Serialize, Serializer};

/// A leaf that is proven to be in a certified log. `docs/guide/audit.md` lists its JSON fields.
#[derive(Debug, Clone, PartialEq, Eq)]
#[non_exhaustive]
pub struct Change {
    /// The leaf's shard.
    pub shard: ShardId,
    /// The leaf's index in that shard's log.
    pub index: u64,
    /// The leaf.
    pub leaf: Leaf,
}

impl Change {
    pub(crate) fn decode(shard: ShardId, proven: &ProvenLeaf) -> Result<Self, Error> {
        Ok(Self { shard, index: proven.index, leaf: proven.decode().map_err(Error::InvalidProof)? })
    }

    pub(crate) fn decode_all(shard: ShardId, leaves: &[ProvenLeaf]) -> Result<Vec<Self>, Error> {
        leaves.iter().map(|leaf| Self::decode(shard, leaf)).collect()
    }

    /// Returns the body of the write, if the leaf is a write that changed its object.
    pub(crate) fn get_effective_write(&self) -> Option<&WriteBody> {
        match &self.leaf.content {
            LeafContent::Write { write, outcome: Outcome::Changed, .. } => Some(&write.body),
            _ => None,
        }
    }
}

impl Serialize for Change {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut map = serializer.serialize_map(None)?;
        map.serialize_entry("shard", &self.shard)?;
        map.serialize_entry("index", &self.index)?;
        map.serialize_entry("timestamp_ms", &self.leaf.timestamp_ms)?;
        match &self.leaf.content {
            LeafContent::Write { credential, write, outcome, previous_leaf_index } => {
                serialize_body(&mut map, &write.body)?;
                serialize_outcome(&mut map, *outcome)?;
                map.serialize_entry("credential", credential)?;
                if let Some(actor) = &write.actor {
                    map.serialize_entry("actor", &actor.principal)?;
                }
                if let Some(condition) = write.get_role_condition() {
                    map.serialize_entry("require_role", &condition.role)?;
                }
                map.serialize_entry("request_id", &hex::encode(write.request_id.0))?;
                map.serialize_entry("previous_leaf_index", previous_leaf_index)?;
            }
            LeafContent::Membership(command) => {
                map.serialize_entry("kind", "membership")?;
                map.serialize_entry("description", &command.to_string())?;
            }
            LeafContent::Padding => map.serialize_entry("kind", "padding")?,
            LeafContent::Epoch(_) => map.serialize_entry("kind", "epoch")?,
            LeafContent::Activation(epoch, _) => {
                map.serialize_entry("kind", "activation")?;
                map.serialize_entry("epoch", epoch)?;
            }
        }
        map.end()
    }
}

fn serialize_body<M: SerializeMap>(map: &mut M, body: &WriteBody) -> Result<(), M::Error> {
    let list_operations = || Vec::from_iter(Operation::list(body));
    match body {
        WriteBody::Document { document, .. } => {
            map.serialize_entry("kind", "document")?;
            map.serialize_entry("document", document)?;
            map.serialize_entry("changes", &list_operations())
        }
        WriteBody::Group { group, .. } => {
            map.serialize_entry("kind", "group")?;
            map.serialize_entry("group", &Principal::Group(group.clone()))?;
            map.serialize_entry("changes", &list_operations())
        }
        WriteBody::DeleteAccount(account) => {
            map.serialize_entry("kind", "delete_account")?;
            map.serialize_entry("account", account)
        }
        WriteBody::SuspendAccount(account) => {
            map.serialize_entry("kind", "suspend_account")?;
            map.serialize_entry("account", account)
        }
        WriteBody::ResumeAccount(account) => {
            map.serialize_entry("kind", "resume_account")?;
            map.serialize_entry("account", account)
        }
        WriteBody::Index(write) => {
            map.serialize_entry("kind", "index")?;
            map.serialize_entry("operation", get_operation_name(write))
        }
        WriteBody::ActivateFormat { version, .. } => {
            map.serialize_entry("kind", "activate_format")?;
            map.serialize_entry("activated_version", &version.0)
        }
        WriteBody::RevokeCredential { credential, .. } => {
            map.serialize_entry("kind", "revoke_credential")?;
            map.serialize_entry("revoked_credential", credential)
        }
    }
}

/// Returns the `operation` of a change of the kind `index`.
pub fn get_operation_name(write: &IndexWrite) -> &'static str {
    match write {
        IndexWrite::AddReverse { .. } => "add_reverse",
        IndexWrite::ConfirmAbsent(_) => "confirm_absent",
        IndexWrite::PruneReverse { .. } => "prune_reverse",
        IndexWrite::Depart { .. } => "depart",
        IndexWrite::ConfirmParent(_) => "confirm_parent",
        IndexWrite::PruneDepartures { .. } => "prune_departures",
        IndexWrite::Begin { .. } => "begin_backfill",
        IndexWrite::Complete { .. } => "complete_backfill",
        IndexWrite::IndexGrants { .. } => "index_grants",
    }
}

fn serialize_outcome<M: SerializeMap>(map: &mut M, outcome: Outcome) -> Result<(), M::Error> {
    match outcome {
        Outcome::Changed => map.serialize_entry("outcome", "changed"),
        Outcome::Unchanged => map.serialize_entry("outcome", "unchanged"),
        Outcome::Rejected(rejection) => {
            map.serialize_entry("outcome", "rejected")?;
            map.serialize_entry("rejection", &rejection)
        }
    }
}

/// One element of a write's `changes`.
#[derive(Default, Serialize)]
struct Operation<'a> {
    action: &'static str,
    #[serde(skip_serializing_if = "Option::is_none")]
    principal: Option<&'a Principal>,
    #[serde(skip_serializing_if = "Option::is_none")]
    role: Option<Role>,
    #[serde(skip_serializing_if = "Option::is_none")]
    expires_at: Option<UnixTime>,
    #[serde(skip_serializing_if = "Option::is_none")]
    parent: Option<&'a Identifier>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    no_inherit: bool,
}

impl<'a> Operation<'a> {
    fn list(body: &'a WriteBody) -> impl Iterator<Item = Self> {
        let is_group = matches!(body, WriteBody::Group { .. });
        body.list_assignments().map(move |assignment| Self::new(assignment, is_group))
    }

    fn new(assignment: Assignment<'a>, is_group: bool) -> Self {
        let for_action = |action| Self { action, ..Self::default() };
        match assignment {
            Assignment::Entry(principal, Some(access)) => Self {
                principal: Some(principal),
                role: access.role,
                expires_at: access.expires_at,
                ..for_action(if is_group { "add" } else { "grant" })
            },
            Assignment::Entry(principal, None) => Self {
                principal: Some(principal),
                ..for_action(if is_group { "remove" } else { "revoke" })
            },
            Assignment::Status(ObjectStatus::Active) => for_action("untrash"),
            Assignment::Status(ObjectStatus::Trashed) => for_action("trash"),
            Assignment::Status(ObjectStatus::Deleted) => for_action("delete"),
            Assignment::Status(ObjectStatus::Suspended) => for_action("suspend"),
            Assignment::Parent(Some(parent), no_inherit) => {
                Self { parent: Some(&parent.document), no_inherit, ..for_action("set_parent") }
            }
            Assignment::Block(account, is_blocked) => Self {
                principal: Some(account),
                ..for_action(if is_blocked { "block" } else { "unblock" })
            },
            Assignment::Parent(None, no_inherit) => {
                Self { no_inherit, ..for_action("clear_parent") }
            }
        }
    }
}
