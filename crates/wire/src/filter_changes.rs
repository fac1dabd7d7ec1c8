//! The writes that change the [account filter](freshledger_protocol::account_filter) of release 0.3.0.
//!
//! A change to the filter travels as the removal of a member from a reserved group, whose outcome is
//! *unchanged*. While a shard's stage is `Required` or `Complete`, or it has a
//! [reset](crate::RecoveryReset), a deletion or a first suspension takes three steps. Each begins after
//! certificates have acknowledged all writes of the step before.
//!
//! 1. The client marks the account on its own shard, and then on every other.
//! 2. It writes a **permit** to the account's own shard, which states that step 1 has succeeded.
//! 3. It writes the deletion, for which that shard adds no leaf without a permit.
//!
//! Marks stay as long as a filter can be complete, so every complete filter has the mark before the
//! deletion takes effect. A leaf of version 5 proves that none is complete, and needs no permit.

use freshledger_proof::state::Key;
use freshledger_protocol::account_filter::{FilterStage, Fingerprint, build_filter_key};
use freshledger_protocol::{
    GroupChange, Hash, Identifier, InputError, ObjectKey, Principal, ShardId, WriteBody, decode,
};

/// The start of the id of each group whose writes change the filter of its shard.
const GROUP_PREFIX: &str = "freshledger:account-filter:";
const PERMIT_SECTION: u8 = 2;
const SUSPENSION_SECTION: u8 = 3;
pub(crate) const RESET_SECTION: u8 = 4;
const ACTIVATION_SECTION: u8 = 5;
/// The fingerprints of one [`FilterChange::Mark`], which must fit in an identifier.
pub const CHANGE_FINGERPRINTS_MAX: usize = 40;

/// Returns the state key of the permit to delete the account with this `digest`.
pub fn compute_permit_key(digest: Hash) -> Key {
    build_filter_key(PERMIT_SECTION, &digest)
}

/// Returns the highest state key of a stage, a bucket, a permit or a notice.
pub fn compute_last_filter_key() -> Key {
    build_filter_key(SUSPENSION_SECTION, &[u8::MAX; size_of::<Hash>()])
}

/// The random id of one run of the activation.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct ActivationId(pub [u8; 16]);

impl ActivationId {
    /// Returns the state key that records this activation's stage `Required` on a shard with a reset.
    pub fn to_key(self) -> Key {
        build_filter_key(ACTIVATION_SECTION, &self.0)
    }
}

/// 64 bits of the digest of a suspended account. Clients up to release 0.3.0 store it on every shard.
/// Nothing reads it, but the state roots of their leaves depend on it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct SuspensionNotice([u8; 8]);

impl SuspensionNotice {
    /// Returns the state key of this notice.
    pub fn to_key(self) -> Key {
        build_filter_key(SUSPENSION_SECTION, &self.0)
    }
}

/// One change to the filter of a shard.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum FilterChange {
    /// Marks 1 to [`CHANGE_FINGERPRINTS_MAX`] fingerprints.
    Mark(Vec<Fingerprint>),
    /// States that every shard has acknowledged the mark of this shard's account with this digest.
    Permit(Hash),
    /// Raises the stage. Only an admin may send it.
    Raise(FilterStage),
    /// Names the activation that sends the later raises of the same write.
    Identify(ActivationId),
    /// Stores notices, at any stage.
    Announce(Vec<SuspensionNotice>),
}

impl FilterChange {
    /// Returns the write of `changes` to the filter of `shard`.
    ///
    /// # Panics
    /// If `shard` is not below `shard_count`, or a mark has too many fingerprints.
    pub fn build_write(shard: ShardId, shard_count: u8, changes: &[Self]) -> WriteBody {
        let ids = changes.iter().map(|change| match change {
            Self::Mark(marks) => format!(
                "mark:{}",
                hex::encode(Vec::from_iter(marks.iter().flat_map(|mark| mark.0)))
            ),
            Self::Announce(notices) => format!(
                "suspension:{}",
                hex::encode(Vec::from_iter(notices.iter().flat_map(|notice| notice.0)))
            ),
            Self::Permit(digest) => format!("permit:{}", hex::encode(digest)),
            Self::Raise(stage) => format!("stage:{}", hex::encode([*stage as u8])),
            Self::Identify(id) => format!("activation:{}", hex::encode(id.0)),
        });
        build_filter_write(shard, shard_count, ids)
    }

    /// Lists the changes to a filter that `body` holds.
    pub fn list_changes(body: &WriteBody) -> impl Iterator<Item = Self> {
        list_arguments(body).filter_map(|(name, bytes)| Self::parse_change(name, &bytes))
    }

    /// Refuses an application's `body` that holds a change to a filter, which would skip the steps
    /// that must precede that change.
    pub fn validate_absence(body: &WriteBody) -> Result<(), InputError> {
        Self::list_changes(body).next().map_or(Ok(()), |_| {
            let reason = format!("ids that start with {GROUP_PREFIX:?} are reserved");
            Err(InputError::new("group", reason))
        })
    }

    fn parse_change(name: &str, bytes: &[u8]) -> Option<Self> {
        match (name, bytes.as_chunks()) {
            ("mark", (marks, [])) => {
                Some(Self::Mark(marks.iter().copied().map(Fingerprint).collect()))
            }
            ("suspension", _) if let (notices, []) = bytes.as_chunks() => {
                Some(Self::Announce(notices.iter().copied().map(SuspensionNotice).collect()))
            }
            ("permit", _) => decode(bytes).ok().map(Self::Permit),
            ("activation", _) => decode(bytes).ok().map(ActivationId).map(Self::Identify),
            ("stage", _) => decode(bytes).ok().map(Self::Raise),
            _ => None,
        }
    }
}

/// Returns the write that removes the services with these `ids` from the reserved group of `shard`.
pub(crate) fn build_filter_write(
    shard: ShardId,
    shard_count: u8,
    ids: impl Iterator<Item = String>,
) -> WriteBody {
    assert!(shard.0 < shard_count, "shard {shard} is not below {shard_count}");
    let parse_id = |id: String| Identifier::parse("id", id).expect("the id is short and ASCII");
    let group = (0..u32::MAX)
        .map(|number| parse_id(format!("{GROUP_PREFIX}{number}")))
        .find(|group| ObjectKey::for_group(group).compute_shard(shard_count) == shard)
        .expect("every shard has a group");
    let changes = ids.map(|id| GroupChange::Remove(Principal::Service(parse_id(id))));
    WriteBody::Group { group, changes: changes.collect() }
}

/// Lists the name and the argument of each change that `body` makes to a reserved group.
pub(crate) fn list_arguments(body: &WriteBody) -> impl Iterator<Item = (&str, Vec<u8>)> {
    let changes = match body {
        WriteBody::Group { group, changes } if group.as_str().starts_with(GROUP_PREFIX) => {
            &changes[..]
        }
        _ => &[],
    };
    changes.iter().filter_map(|change| {
        let GroupChange::Remove(Principal::Service(id)) = change else { return None };
        let (name, argument) = id.as_str().split_once(':')?;
        Some((name, hex::decode(argument).ok()?))
    })
}

/// Returns a write that only adds a leaf to `shard`, under any format version.
pub fn build_empty_write(shard: ShardId, shard_count: u8) -> WriteBody {
    build_filter_write(shard, shard_count, ["empty".to_owned()].into_iter())
}
