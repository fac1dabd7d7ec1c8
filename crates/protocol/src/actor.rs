//! The principal on whose behalf a write is made, and the role that it must have.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::limits::WRITE_LIFETIME_MS_MAX;
use crate::{Principal, Role};

/// Each precedes an actor. No [`WriteBody`](crate::WriteBody) has either, so a write without an actor
/// takes no byte for it.
const PLAIN_TAG: u8 = 0x80;
pub(crate) const CONDITION_TAG: u8 = 0x81;

/// The principal for which a writer says that it acts.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Actor {
    /// It decides nothing without a `condition`.
    pub principal: Principal,
    /// Only a document's write has one.
    pub condition: Option<RoleCondition>,
}

/// The result of the writer's check of an actor, which may have read any shard.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RoleCondition {
    /// The least role that the actor had on the document.
    pub role: Role,
    /// The principal of the grant that gave it. The write is stale if this document's grant to it, or
    /// the actor's grant or block, was written since the base, which precedes the check.
    pub grantee: Principal,
    /// A leaf with this or a later timestamp rejects the write as expired.
    pub valid_until_ms: u64,
}

impl RoleCondition {
    /// Returns whether a leaf with `timestamp_ms` may apply the write. A distant `valid_until_ms` shows
    /// that a clock was set back.
    pub fn is_valid_at(&self, timestamp_ms: u64) -> bool {
        (1..=WRITE_LIFETIME_MS_MAX).contains(&self.valid_until_ms.saturating_sub(timestamp_ms))
    }
}

impl From<Principal> for Box<Actor> {
    fn from(principal: Principal) -> Self {
        Self::new(Actor { principal, condition: None })
    }
}

impl BorshSerialize for Actor {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        match &self.condition {
            None => (PLAIN_TAG, &self.principal).serialize(writer),
            Some(condition) => (CONDITION_TAG, &self.principal, condition).serialize(writer),
        }
    }
}

impl Actor {
    /// Reads the rest of an actor, unless `tag` is that of a body.
    pub(crate) fn read_after_tag(
        reader: &mut impl io::Read,
        tag: u8,
    ) -> io::Result<Option<Box<Self>>> {
        if !matches!(tag, PLAIN_TAG | CONDITION_TAG) {
            return Ok(None);
        }
        let principal = Principal::deserialize_reader(reader)?;
        let condition = (tag == CONDITION_TAG).then(|| RoleCondition::deserialize_reader(reader));
        Ok(Some(Box::new(Self { principal, condition: condition.transpose()? })))
    }
}
