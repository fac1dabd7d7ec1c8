//! A write as its caller states it.

use std::time::Duration;

use freshledger_protocol::{
    Actor, Assignment, DocumentChange, GroupChange, Head, Header, InputError, NewParent, Principal,
    RequestId, Role, ShardId, UnixTime, Version, Write, WriteBody,
};

use crate::PendingWrite;

/// One atomic write to one object.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct WriteRequest {
    pub(crate) body: WriteBody,
    pub(crate) if_version: Option<Version>,
    pub(crate) actor: Option<Box<Actor>>,
    pub(crate) required_role: Option<Role>,
    /// The `request_id` and `base_size`, if the caller chose them.
    pub(crate) identity: Option<(RequestId, u64)>,
    /// Identifies the history in which the caller chose that base.
    pub(crate) base_head: Option<Box<Head>>,
    /// The `request_id` of the one reissue of a write with an `identity`.
    pub(crate) reissue_id: Option<RequestId>,
    /// Whether the body's last change of the parent is sent as it is.
    has_exact_restriction: bool,
    /// Whether the next attempt restricts a document that its move would otherwise unrestrict.
    is_restriction_kept: bool,
    /// The index and duration of each change whose expiry was counted from this host's clock.
    relative_expiries: Vec<(usize, Duration)>,
}

impl WriteRequest {
    /// Sends `write` exactly as it is, and never reissues it. `base_head` is a head of its shard, of at
    /// least `base_size` leaves, from when the caller made it. A caller that stores one stores both.
    ///
    /// A recovery or a restore reuses sizes. So the write is not sent, and fails as
    /// [`StaleBase`](freshledger_protocol::Rejection::StaleBase), if one has lost `base_head`.
    pub fn from_write(write: Write, base_head: Head) -> Self {
        Self { base_head: Some(Box::new(base_head)), ..Self::from_write_unchecked(write) }
    }

    /// For tests of arbitrary bases. After a recovery, this write could undo a later revocation.
    #[doc(hidden)]
    pub fn from_write_unchecked(
        Write { request_id, base_size, if_version, actor, body }: Write,
    ) -> Self {
        Self { if_version, actor, identity: Some((request_id, base_size)), ..body.into() }
    }

    /// Fails unless any head from [`Self::from_write`] covers the write's base on `shard`.
    pub fn validate_base_head(&self, shard: ShardId) -> Result<(), InputError> {
        match self.base_head.as_deref().zip(self.identity) {
            Some((head, (_, base_size))) if head.shard != shard || head.size < base_size => {
                let reason =
                    format!("expected a head of shard {shard} with at least {base_size} leaves");
                Err(InputError::new("base_head", reason))
            }
            _ => Ok(()),
        }
    }

    /// Returns the object and its changes.
    pub fn body(&self) -> &WriteBody {
        &self.body
    }

    /// Returns whether the write depends on its object's version.
    pub fn has_if_version(&self) -> bool {
        self.if_version.is_some()
    }

    /// Makes the write apply only if its object has exactly this `version`.
    #[must_use]
    pub fn if_version(self, version: Version) -> Self {
        Self { if_version: Some(version), ..self }
    }

    /// Makes a [`DocumentChange::SetParent`] or a [`DocumentChange::ClearParent`] end the document's
    /// restriction. Without this, the client keeps it, unless the request was made from a [`Write`].
    #[must_use]
    pub fn lift_restriction(self) -> Self {
        Self { has_exact_restriction: true, ..self }
    }

    /// Returns whether the request moves its document, and leaves its restriction as it is.
    pub fn keeps_restriction(&self) -> bool {
        let restriction = self.body.list_assignments().rev().find_map(|it| match it {
            Assignment::Parent(_, is_restricted) => Some(is_restricted),
            _ => None,
        });
        restriction == Some(false) && !self.has_exact_restriction && !self.has_identity()
    }

    /// Records in the write's leaf on whose behalf it is made.
    #[must_use]
    pub fn with_actor(self, actor: Principal) -> Self {
        Self { actor: Some(actor.into()), ..self }
    }

    /// Like [`Self::with_actor`], unless the request has an actor or was made from a [`Write`].
    pub fn set_default_actor(&mut self, actor: &Principal) {
        if self.identity.is_none() {
            self.actor.get_or_insert_with(|| actor.clone().into());
        }
    }

    /// Makes a document's write fail as [`MissingRole`](freshledger_protocol::Rejection::MissingRole)
    /// unless its actor has at least `role` on that document. `docs/guide/permissions.md` has the bounds.
    #[must_use]
    pub fn with_required_role(self, role: Role) -> Self {
        Self { required_role: Some(role), ..self }
    }

    /// Like [`Self::with_required_role`], unless the request requires a higher role.
    pub fn raise_required_role(&mut self, role: Role) {
        self.required_role = self.required_role.max(Some(role));
    }

    /// Returns the actor and the role, if a check of them must precede each attempt.
    pub fn get_required_role(&self) -> Option<(&Principal, Role)> {
        Some((&self.actor.as_ref()?.principal, self.required_role?))
    }

    /// Fails if the request has a required role that cannot be checked.
    pub fn validate_required_role(&self) -> Result<(), InputError> {
        let reason = match self.actor.as_ref().map(|actor| &actor.principal) {
            _ if self.required_role.is_none() => return Ok(()),
            _ if !matches!(self.body, WriteBody::Document { .. }) => {
                "only a document's write can have one"
            }
            _ if self.has_identity() => "a write with a fixed request_id cannot have one",
            None => "it needs an actor",
            // Whoever can list the document knows that hash.
            Some(Principal::Link(link)) if link.is_listed() => {
                "the actor needs its link's token, not the listed hash"
            }
            Some(_) => return Ok(()),
        };
        Err(InputError::new("require_role", reason))
    }

    /// Returns the last parent that the request sets, to fill in its hints, unless the request was made from a [`Write`].
    pub fn find_new_parent_mut(&mut self) -> Option<&mut NewParent> {
        let (WriteBody::Document { changes, .. }, None) = (&mut self.body, self.identity) else {
            return None;
        };
        changes.iter_mut().rev().find_map(|change| match change {
            DocumentChange::SetParent(parent) | DocumentChange::SetRestrictedParent(parent) => {
                Some(&mut **parent)
            }
            _ => None,
        })
    }

    /// Lets a request made from a [`Write`] succeed on an object that others keep narrowing.
    ///
    /// If its leaf records a stale base, the client sends it once more, with the same base and with
    /// `request_id`, whose last 8 bytes it may replace with an expiry. If the object's history
    /// already has that reissue, its outcome is the result.
    #[must_use]
    pub fn with_reissue_id(self, request_id: RequestId) -> Self {
        Self { reissue_id: Some(request_id), ..self }
    }

    /// States that the change at each index of `expiries` expires that duration from now, by this
    /// host's clock. The client then reads the nodes' clocks first, so that a fast clock does not
    /// prolong the access. It has no effect on a request made from a [`Write`].
    #[must_use]
    pub fn with_relative_expiries(
        self,
        expiries: impl IntoIterator<Item = (usize, Duration)>,
    ) -> Self {
        let expiries = expiries.into_iter().filter(|_| self.identity.is_none());
        Self { relative_expiries: expiries.collect(), ..self }
    }

    /// Returns whether [`Self::limit_relative_expiries`] has anything to change.
    pub fn has_relative_expiry(&self) -> bool {
        !self.relative_expiries.is_empty()
    }

    /// Limits each expiry of [`Self::with_relative_expiries`] to its duration after `now`, once.
    pub fn limit_relative_expiries(&mut self, now: UnixTime) {
        for (index, duration) in std::mem::take(&mut self.relative_expiries) {
            let expires_at = match &mut self.body {
                WriteBody::Document { changes, .. } => match changes.get_mut(index) {
                    Some(DocumentChange::GrantUntil(.., time)) => time,
                    _ => continue,
                },
                WriteBody::Group { changes, .. } => match changes.get_mut(index) {
                    Some(GroupChange::AddUntil(_, time)) => time,
                    _ => continue,
                },
                _ => continue,
            };
            let duration_ms = duration.as_millis().try_into().unwrap_or(u64::MAX);
            expires_at.0 = expires_at.0.min(now.0.saturating_add(duration_ms));
        }
    }

    /// Returns whether the request was made from a [`Write`].
    pub fn has_identity(&self) -> bool {
        self.identity.is_some()
    }

    pub(crate) fn to_write(&self, (request_id, base_size): (RequestId, u64)) -> Write {
        let Self { mut body, if_version, actor, .. } = self.clone();
        if let (true, WriteBody::Document { changes, .. }) = (self.is_restriction_kept, &mut body) {
            changes.iter_mut().for_each(|change| change.set_restriction(true));
        }
        Write { request_id, base_size, if_version, actor, body }
    }

    /// Prepares a reissue. Returns `false` if the caller chose the identity and has no further one.
    pub(crate) fn advance_identity(&mut self) -> bool {
        let Some((request_id, _)) = &mut self.identity else { return true };
        self.reissue_id.take().map(|reissue_id| *request_id = reissue_id).is_some()
    }
}

/// What a move takes from its document's header.
impl PendingWrite {
    /// See [`WriteRequest::keeps_restriction`].
    pub fn keeps_restriction(&self) -> bool {
        self.request.keeps_restriction()
    }

    /// Gives the next attempt the restriction of `header`, if the write keeps it. The attempt's base
    /// must not be after the read of `header`, so that a later restriction makes it stale.
    pub fn keep_restriction(&mut self, header: Option<&Header>) {
        let is_restricted = header.is_some_and(Header::is_restricted)
            || self.body().list_assignments().any(|it| matches!(it, Assignment::Parent(_, true)));
        self.request.is_restriction_kept = is_restricted && self.keeps_restriction();
    }

    /// Returns whether the next attempt leaves a document without a parent restricted.
    pub fn needs_version_6(&self) -> bool {
        self.body().list_assignments().any(|assignment| {
            matches!(assignment, Assignment::Parent(None, is_restricted) if is_restricted || self.request.is_restriction_kept)
        })
    }

    /// Returns whether the write demands a version that precedes that of `header`, and so cannot apply.
    pub fn has_outdated_version(&self, header: Option<&Header>) -> bool {
        self.request.if_version.is_some_and(|it| it < header.and_then(|header| header.version))
    }
}

/// The client chooses the `request_id` and `base_size`, and reissues the write when that is safe.
impl From<WriteBody> for WriteRequest {
    fn from(body: WriteBody) -> Self {
        Self {
            body,
            if_version: None,
            actor: None,
            required_role: None,
            identity: None,
            base_head: None,
            reissue_id: None,
            has_exact_restriction: false,
            is_restriction_kept: false,
            relative_expiries: Vec::new(),
        }
    }
}
