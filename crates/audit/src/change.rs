//! A proven leaf, and its JSON form.

use freshledger_client::{Error, ProvenLeaf};
use freshledger_protocol::{
    DocumentChange, GroupChange, Leaf, LeafContent, Outcome, Principal, Role, ShardId, WriteBody,
};
use serde::ser::SerializeMap;
use serde::{Serialize, Serializer};

/// A leaf that is proven to be in a certified log. `docs/audit.md` lists its JSON fields.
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
                map.serialize_entry("request_id", &hex::encode(write.request_id.0))?;
                map.serialize_entry("previous_leaf_index", previous_leaf_index)?;
            }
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
    match body {
        WriteBody::Document { document, changes } => {
            map.serialize_entry("kind", "document")?;
            map.serialize_entry("document", document)?;
            map.serialize_entry("changes", &Vec::from_iter(changes.iter().map(Operation::from)))
        }
        WriteBody::Group { group, changes } => {
            map.serialize_entry("kind", "group")?;
            map.serialize_entry("group", &Principal::Group(group.clone()))?;
            map.serialize_entry("changes", &Vec::from_iter(changes.iter().map(Operation::from)))
        }
        WriteBody::DeleteAccount(account) => {
            map.serialize_entry("kind", "delete_account")?;
            map.serialize_entry("account", account)
        }
        WriteBody::RevokeCredential { credential, .. } => {
            map.serialize_entry("kind", "revoke_credential")?;
            map.serialize_entry("revoked_credential", credential)
        }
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
#[derive(Serialize)]
struct Operation<'a> {
    action: &'static str,
    #[serde(skip_serializing_if = "Option::is_none")]
    principal: Option<&'a Principal>,
    #[serde(skip_serializing_if = "Option::is_none")]
    role: Option<Role>,
}

impl<'a> From<&'a DocumentChange> for Operation<'a> {
    fn from(change: &'a DocumentChange) -> Self {
        let (action, principal, role) = match change {
            DocumentChange::Grant(principal, role) => ("grant", Some(principal), Some(*role)),
            DocumentChange::Revoke(principal) => ("revoke", Some(principal), None),
            DocumentChange::Trash => ("trash", None, None),
            DocumentChange::Untrash => ("untrash", None, None),
            DocumentChange::Delete => ("delete", None, None),
        };
        Self { action, principal, role }
    }
}

impl<'a> From<&'a GroupChange> for Operation<'a> {
    fn from(change: &'a GroupChange) -> Self {
        let (action, principal) = match change {
            GroupChange::Add(principal) => ("add", principal),
            GroupChange::Remove(principal) => ("remove", principal),
        };
        Self { action, principal: Some(principal), role: None }
    }
}
