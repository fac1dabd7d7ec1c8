//! Empties an ACL or a group, so that no write whose call has ended can add an entry afterwards.
//!
//! A listing alone misses a grant that is still in a socket or in a leader's log. So a pass first
//! commits a fence, which is a revocation. Such a grant then precedes the fence and is listed, or
//! follows it and is rejected. An unexpired attempt of a canceled call can follow a fence, so a
//! second pass begins when all of those have expired.
//!
//! A call that requires a role revokes the grant that gives it after both passes. Until then, others who
//! hold a role through that grant can add entries, so further passes follow under the last check.

use std::collections::BTreeSet;

use freshledger_protocol::limits::{
    CANCELED_WRITE_VALIDITY_MAX, SHARD_LIST_ENTRIES_MAX, WRITE_CHANGES_MAX,
};
use freshledger_protocol::{
    DocumentChange, EntryPosition, GroupChange, Header, Identifier, InputError, Principal, Read,
    Rejection, WriteBody,
};
use freshledger_verifier::BrokenVariant;
use freshledger_wire::schedule::Class;
use serde::Serialize;

use super::write_pipeline::WritePipeline;
use super::{Receipt, TargetStatus};
use crate::call::CallContext;
use crate::{Client, Error};

const FENCE_ID_PREFIX: &str = "revoke-all-fence-";
/// As many as a call without a required role makes. The first revokes a member's grant to that member,
/// and the second what that grant has permitted meanwhile.
const FINAL_PASS_COUNT: usize = 2;

/// The result of [`Client::revoke_all`] and [`Client::remove_all_members`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct RevocationSummary {
    /// The number of listed entries that the call revoked.
    pub revoked_count: u64,
    /// The excepted principals that have an entry, in ascending order.
    pub kept: Vec<Principal>,
    /// Whether the ledger knew the document or the group.
    pub target: TargetStatus,
    /// The parent from which the document still inherits access.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub parent: Option<Identifier>,
}

impl Client {
    /// Revokes every grant of `document`, except those of the principals in `except`.
    ///
    /// After `Ok`, any other grant comes from a write call that had not ended when this one began.
    /// A call ends when it returns, is canceled or is killed. This call takes at least
    /// [`CANCELED_WRITE_VALIDITY_MAX`], and refuses a timeout that is no longer. It revokes the
    /// present grants at its start. It is not atomic: after [`Error::OutcomeUnknown`], repeat it.
    ///
    /// No write applies afterward that rests on a [required role](Self::with_required_role) from those grants.
    /// For a document with children, that needs every cell. If this call requires a role, each of its writes
    /// rests on a check of it. The grant that gives it is revoked last, except for entries that were added
    /// meanwhile. If those outlast that check's 400 ms, the outcome is unknown.
    ///
    /// A document that inherits grants is not private, so the call then ends with [`Error::InheritedAccess`].
    pub async fn revoke_all(
        &self,
        document: &Identifier,
        except: &[Principal],
    ) -> Result<RevocationSummary, Error> {
        let summary = self.revoke_own_grants(document, except).await?;
        summary.parent.clone().map_or(Ok(summary), |parent| Err(Error::InheritedAccess(parent)))
    }

    /// Like [`Self::revoke_all`], but succeeds even if `document` still inherits access.
    pub async fn revoke_own_grants(
        &self,
        document: &Identifier,
        except: &[Principal],
    ) -> Result<RevocationSummary, Error> {
        self.revoke_entries(except, |principals| WriteBody::Document {
            document: document.clone(),
            changes: principals.iter().cloned().map(DocumentChange::Revoke).collect(),
        })
        .await
    }

    /// Like [`Self::revoke_all`], for the members of `group`, whose id has no `group:` prefix.
    pub async fn remove_all_members(
        &self,
        group: &Identifier,
        except: &[Principal],
    ) -> Result<RevocationSummary, Error> {
        self.revoke_entries(except, |principals| WriteBody::Group {
            group: group.clone(),
            changes: principals.iter().cloned().map(GroupChange::Remove).collect(),
        })
        .await
    }

    async fn revoke_entries(
        &self,
        except: &[Principal],
        build_body: impl Fn(&[Principal]) -> WriteBody,
    ) -> Result<RevocationSummary, Error> {
        let pipeline = WritePipeline::new(self);
        let (now, deadline) = (pipeline.context.runtime.get_time(), pipeline.context.deadline);
        let expired_at = now + CANCELED_WRITE_VALIDITY_MAX;
        // A deadline that has passed fails like that of any other write.
        if now < deadline && deadline <= expired_at {
            let reason =
                format!("nothing was written: expected more than {CANCELED_WRITE_VALIDITY_MAX:?}");
            return Err(InputError::new("timeout", reason).into());
        }
        // An exception that misses its principal would revoke that principal's entry.
        if let Some(stray_ids) = pipeline.find_stray_ids(&build_body(except).into()) {
            pipeline.context.check_stray_ids(stray_ids).await?;
        }
        let except = BTreeSet::from_iter(except);
        let fence = build_body(&[select_fence_principal(&except)]);
        let mut revocation = Revocation { pipeline, except, fence, build_body, last_grantee: None };
        let mut summary = RevocationSummary {
            revoked_count: 0,
            kept: Vec::new(),
            target: TargetStatus::Known,
            parent: None,
        };
        if BrokenVariant::UnfencedRevokeAll.is_enabled() {
            return revocation.revoke_listed_entries(&mut summary).await.map(|()| summary);
        }
        let fence = revocation.commit_fence().await?;
        // An import's write may expire this long after the last leaf before the fence.
        let fenced_at = pipeline.read_clocks();
        let expired_at = deadline.min(fenced_at.instant + CANCELED_WRITE_VALIDITY_MAX);
        if matches!(fence.target, TargetStatus::UnknownDocument | TargetStatus::UnknownGroup) {
            summary.target = fence.target;
        }
        let passes = async {
            let grantee = pipeline.find_actor_grantee(&revocation.fence).await?;
            revocation.last_grantee = grantee.filter(|it| !revocation.except.contains(it));
            revocation.revoke_listed_entries(&mut summary).await?;
            let (first_count, mut narrowed_at) = (summary.revoked_count, pipeline.read_clocks());
            if BrokenVariant::SinglePassRevokeAll.is_enabled() {
                return Ok(());
            }
            let runtime = pipeline.context.runtime;
            fenced_at.sleep_until(runtime, expired_at, CANCELED_WRITE_VALIDITY_MAX).await;
            revocation.commit_fence().await?;
            revocation.revoke_listed_entries(&mut summary).await?;
            if let Some(grantee) = revocation.last_grantee.take() {
                revocation.revoke_last_grant(grantee, &mut summary).await?;
            }
            if summary.revoked_count > first_count {
                narrowed_at = pipeline.read_clocks();
            }
            let documents = Vec::from_iter(revocation.fence.find_document().cloned());
            pipeline.commit_barrier(&documents, narrowed_at).await.into_iter().collect()
        };
        match passes.await {
            Ok(()) => Ok(summary),
            Err(error @ Error::OutcomeUnknown(_)) => Err(error),
            // The first fence had an effect, and the deletion has ended all access for good.
            Err(Error::Rejected(Rejection::DocumentDeleted)) => {
                Ok(RevocationSummary { kept: Vec::new(), parent: None, ..summary })
            }
            // Any other variant would state that the call had no effect.
            Err(error) => Err(Error::OutcomeUnknown(Box::new(error))),
        }
    }
}

/// One call in progress. `build_body` returns the write that revokes the given principals.
struct Revocation<'a, BuildBody> {
    pipeline: WritePipeline<'a>,
    except: BTreeSet<&'a Principal>,
    fence: WriteBody,
    build_body: BuildBody,
    /// The grantee whose entry gives the actor its required role. The passes skip it.
    last_grantee: Option<Principal>,
}

impl<BuildBody: Fn(&[Principal]) -> WriteBody> Revocation<'_, BuildBody> {
    async fn commit_fence(&self) -> Result<Receipt, Error> {
        self.pipeline.write_one(self.fence.clone().into()).await
    }

    fn get_read_context(&self) -> CallContext<'_> {
        CallContext { has_started: true, ..self.pipeline.context.with_class(Class::Narrowing) }
    }

    /// Finds every entry that is unchanged since the fence. The pages need not share a version and
    /// the writes have no condition, so concurrent writes cause no retry.
    async fn revoke_listed_entries(&self, summary: &mut RevocationSummary) -> Result<(), Error> {
        summary.kept.clear();
        let mut next_start = Some(EntryPosition::FIRST);
        while next_start.is_some() {
            let revoked = self.read_next_page(&mut next_start, summary).await?;
            let bodies = revoked.chunks(WRITE_CHANGES_MAX).map(&self.build_body);
            let requests = bodies.map(Into::into).collect();
            let results = self.pipeline.with_exact_ids().write_many(requests).await;
            results.into_iter().try_for_each(|result| result.map(drop))?;
            summary.revoked_count += revoked.len() as u64;
        }
        Ok(())
    }

    /// Revokes the grant that gives the actor its role, and then the entries that it has let others add.
    async fn revoke_last_grant(
        &self,
        grantee: Principal,
        summary: &mut RevocationSummary,
    ) -> Result<(), Error> {
        let pipeline = self.pipeline.with_exact_ids();
        let mut receipt = pipeline.write_one((self.build_body)(&[grantee]).into()).await?;
        summary.revoked_count += 1;
        for _ in 0..FINAL_PASS_COUNT {
            summary.kept.clear();
            let (mut next_start, mut revoked) = (Some(EntryPosition::FIRST), Vec::new());
            while next_start.is_some() {
                revoked.extend(self.read_next_page(&mut next_start, summary).await?);
            }
            if revoked.is_empty() {
                break;
            }
            for body in revoked.chunks(WRITE_CHANGES_MAX).map(&self.build_body) {
                receipt = pipeline.write_under_check_of(&receipt, body).await?;
            }
            summary.revoked_count += revoked.len() as u64;
        }
        Ok(())
    }

    /// Returns the principals to revoke in the page at `next_start`, and advances that. It adds the
    /// excepted ones to `summary`.
    async fn read_next_page(
        &self,
        next_start: &mut Option<EntryPosition>,
        summary: &mut RevocationSummary,
    ) -> Result<Vec<Principal>, Error> {
        let Some(start) = *next_start else { return Ok(Vec::new()) };
        let (object, limit) = (self.fence.compute_object_key(), SHARD_LIST_ENTRIES_MAX as u32);
        let page = self.get_read_context().read_one(Read::List { object, start, limit }).await?;
        *next_start = page.find_next_start();
        let is_restricted = page.header().is_some_and(Header::is_restricted);
        summary.parent =
            page.parent().filter(|_| !is_restricted).map(|parent| parent.document.clone());
        let principals = page.into_entries().into_iter().map(|entry| entry.principal);
        let principals = principals.filter(|it| self.last_grantee.as_ref() != Some(it));
        let (kept, revoked): (Vec<_>, Vec<_>) =
            principals.partition(|principal| self.except.contains(principal));
        summary.kept.extend(kept);
        summary.kept.sort_unstable();
        Ok(revoked)
    }
}

/// Any principal outside `except` is correct. This one names the operation in the object's history.
fn select_fence_principal(except: &BTreeSet<&Principal>) -> Principal {
    (1..)
        .map(|number| format!("service:{FENCE_ID_PREFIX}{number}").parse().expect("a valid id"))
        .find(|principal| !except.contains(principal))
        .expect("except is finite")
}

/// Returns whether a logged revocation of `principal` is a fence of [`Client::revoke_all`] or
/// [`Client::remove_all_members`].
pub fn is_fence_principal(principal: &Principal) -> bool {
    matches!(principal, Principal::Service(id) if id.as_str().starts_with(FENCE_ID_PREFIX))
}
