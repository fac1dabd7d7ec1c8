//! An application's calls: what each asks of the client, and the checks of its result.

use std::ops::Range;
use std::time::Duration;

use freshledger_client::{Client, Error, Receipt, Restored, WriteRequest};
use freshledger_protocol::{
    DocumentChange, GroupChange, Identifier, ObjectKey, Outcome, Principal, Read, RequestId, Role,
    Write, WriteBody, compute_expiry,
};
use freshledger_verifier::{CheckResult, Decision, ProvenRead, SavedHeads};
use freshledger_wire::filter_changes::FilterChange;
use futures_util::future::AbortHandle;
use rand::RngExt;

use super::listing::{ListingOutput, run_listing};
use crate::environment::Environment;
use crate::observer::{
    CallEnd, CheckTimes, ListingQuery, Observer, Timestamp, find_new_parent, find_new_subgroup,
    remove_hints,
};
use crate::violation::{build_violation, check_property};
use crate::{CallId, Violation};

/// What an application asks of a client.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Call {
    /// A certified head of every shard.
    GetHeads,
    /// A check of a principal's access to a document.
    Check(Identifier, Principal),
    /// A query of a principal's membership of a group.
    IsMember(Identifier, Principal),
    /// A head of every shard, and these checks.
    Restore(Vec<(Identifier, Principal)>),
    /// All pages of a listing, each with at most this many items.
    List(ListingQuery, u32),
    /// Independent reads.
    Read(Vec<Read>),
    /// Independent writes. The client chooses their ids and bases, and reissues them.
    Write(Vec<WriteBody>),
    /// Like [`Self::Write`], with [`Client::with_first_attempt_expiry`].
    AwaitedWrite(Vec<WriteBody>),
    /// Independent writes that are never reissued. Their base is the client's newest head, however
    /// old, and they expire at the call's deadline.
    ExpiringWrite(Vec<WriteBody>),
    /// Like [`Self::Write`], with this actor and [`Client::with_required_role`].
    GuardedWrite(Principal, Role, Vec<WriteBody>),
    /// [`Client::revoke_all`] or [`Client::remove_all_members`].
    RevokeAll(Revocation),
    /// [`Client::activate_format`].
    ActivateFormat,
    /// Like [`Self::ActivateFormat`], and then the backfill.
    UpgradeCluster,
}

/// The arguments of [`Call::RevokeAll`].
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Revocation {
    pub(crate) id: Identifier,
    pub(crate) is_group: bool,
    pub(crate) except: Vec<Principal>,
}

impl Revocation {
    fn compute_object_key(&self) -> ObjectKey {
        if self.is_group {
            ObjectKey::for_group(&self.id)
        } else {
            ObjectKey::for_document(&self.id)
        }
    }

    fn may_send(&self, body: &WriteBody) -> bool {
        let may_revoke = |principal| !self.except.contains(principal);
        body.compute_object_key() == self.compute_object_key()
            && match body {
                WriteBody::Document { changes, .. } => changes
                    .iter()
                    .all(|change| matches!(change, DocumentChange::Revoke(it) if may_revoke(it))),
                WriteBody::Group { changes, .. } => changes
                    .iter()
                    .all(|change| matches!(change, GroupChange::Remove(it) if may_revoke(it))),
                _ => false,
            }
    }
}

impl Call {
    pub(super) fn list_bodies(&self) -> &[WriteBody] {
        match self {
            Self::Write(bodies)
            | Self::AwaitedWrite(bodies)
            | Self::ExpiringWrite(bodies)
            | Self::GuardedWrite(.., bodies) => bodies,
            _ => &[],
        }
    }

    /// Returns whether `write` has the actor and the role that this call requires.
    pub(super) fn is_guard_of(&self, write: &Write) -> bool {
        let actual =
            write.actor.as_ref().and_then(|it| Some((&it.principal, it.condition.as_ref()?.role)));
        matches!(self, Self::GuardedWrite(actor, role, bodies)
            if actual == Some((actor, *role)) && bodies.contains(&remove_hints(&write.body)))
    }

    /// Returns whether the client may send `body` for this call.
    pub(super) fn may_send(&self, body: &WriteBody) -> bool {
        match self {
            _ if is_index_write(body) => {
                matches!(self, Self::RevokeAll(_) | Self::UpgradeCluster)
                    || !self.list_bodies().is_empty()
            }
            Self::RevokeAll(revocation) => revocation.may_send(body),
            Self::ActivateFormat | Self::UpgradeCluster => {
                matches!(body, WriteBody::ActivateFormat { .. })
            }
            _ if FilterChange::list_changes(body).next().is_some() => {
                let needs_permit = |body: &WriteBody| body.find_disabled_account().is_some();
                self.list_bodies().iter().any(needs_permit)
            }
            _ => self.list_bodies().contains(body),
        }
    }
}

/// How a call ended.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum CallResult {
    /// Every head, read or membership is proven, every grant is revoked, or the activation is complete.
    Proven,
    /// The check's decision.
    Decided(Decision),
    /// The decisions of a restore's checks, in order.
    Restored(Vec<Decision>),
    /// A listing has ended after this many items.
    Listed(usize),
    /// The proven outcomes, in the call's order.
    Written(Vec<Outcome>),
    /// A write named a link by its listed hash, and the link had no grant.
    LinkNotFound,
    /// A move or a subgroup would have formed a cycle or too long a chain.
    InvalidMove,
    /// The call timed out or was abandoned.
    Unknown,
}

/// What the client returned, with the arguments that the observer needs.
pub(super) enum CallOutput {
    Heads(Result<SavedHeads, Error>),
    Check(Identifier, Principal, Result<CheckResult, Error>),
    Membership(Identifier, Principal, Result<bool, Error>),
    Restore(Vec<(Identifier, Principal)>, Restored),
    Listing(ListingQuery, ListingOutput),
    Reads(Vec<Read>, Vec<Result<ProvenRead, Error>>),
    Writes(Vec<WriteBody>, Vec<Result<Receipt, Error>>),
    RevokeAll(Revocation, Result<(), Error>),
    Activation(Result<(), Error>),
}

/// A call in progress.
pub(super) struct LiveCall {
    pub(super) call: Call,
    /// Its start and its deadline.
    pub(super) interval: Range<Duration>,
    pub(super) started_at: Timestamp,
    pub(super) process_id: u64,
    pub(super) abort_handle: AbortHandle,
}

impl LiveCall {
    /// Tells the observer that the call `id` has ended, and that its attempts stay valid for `delay`.
    /// An expiry that the application chose stays valid until the deadline.
    pub(super) fn record_end(&self, environment: &mut Environment, id: CallId, delay: Duration) {
        let time = match self.call {
            Call::ExpiringWrite(_) => self.interval.end,
            _ => environment.now,
        };
        let valid_until = self.interval.end.min(time + delay);
        environment.observer.record_call_end(id, CallEnd { time, valid_until });
    }

    /// Returns the future that makes the call on `client`.
    pub(super) fn build_task(
        &self,
        environment: &mut Environment,
        client: &Client,
    ) -> impl Future<Output = CallOutput> + use<> {
        let client = client.with_timeout(self.interval.end - self.interval.start);
        let actor = environment.config.build_actor(self.process_id);
        let client = actor.map_or_else(|| client.clone(), |actor| client.with_actor(actor));
        let deadline = environment.origin + self.interval.end;
        let (call, writes) = (self.call.clone(), self.issue_writes(environment, &client));
        async move {
            match call {
                Call::GetHeads => CallOutput::Heads(client.fetch_heads().await),
                Call::Check(document, principal) => {
                    let result = client.check(&document, &principal).await;
                    CallOutput::Check(document, principal, result)
                }
                Call::IsMember(group, principal) => {
                    let result = client.is_member(&group, &principal).await;
                    CallOutput::Membership(group, principal, result)
                }
                Call::Restore(checks) => {
                    let restored = client.restore(&checks).await;
                    CallOutput::Restore(checks, restored)
                }
                Call::List(query, limit) => {
                    let output = run_listing(&client.with_deadline(deadline), &query, limit).await;
                    CallOutput::Listing(query, output)
                }
                Call::Read(reads) => {
                    let results = client.read_many(&reads).await;
                    CallOutput::Reads(reads, results)
                }
                Call::RevokeAll(revocation) => {
                    let Revocation { id, is_group, except } = &revocation;
                    let result = match is_group {
                        true => client.remove_all_members(id, except).await,
                        false => client.revoke_all(id, except).await,
                    };
                    CallOutput::RevokeAll(revocation, result.map(drop))
                }
                Call::ActivateFormat => {
                    CallOutput::Activation(client.with_deadline(deadline).activate_format().await)
                }
                Call::UpgradeCluster => {
                    CallOutput::Activation(upgrade_cluster(&client.with_deadline(deadline)).await)
                }
                Call::AwaitedWrite(bodies) => {
                    let client = client.with_first_attempt_expiry();
                    CallOutput::Writes(bodies, client.write_many(writes).await)
                }
                Call::GuardedWrite(actor, role, bodies) => {
                    let client = client.with_actor(actor).with_required_role(role);
                    CallOutput::Writes(bodies, client.write_many(writes).await)
                }
                Call::Write(bodies) | Call::ExpiringWrite(bodies) => {
                    CallOutput::Writes(bodies, client.write_many(writes).await)
                }
            }
        }
    }

    fn issue_writes(&self, environment: &mut Environment, client: &Client) -> Vec<WriteRequest> {
        let Environment { observer, random, config, .. } = environment;
        let Range { start, end } = self.interval;
        let expiry_ms = compute_expiry(start.as_millis() as u64, end - start).unwrap_or(0);
        let issue_write = |body: WriteBody| {
            observer.record_write_call(self.process_id, &body);
            if !matches!(self.call, Call::ExpiringWrite(_)) {
                // The observer compares each leaf with the stated body.
                return WriteRequest::from(body).lift_restriction();
            }
            let (heads, shard) = (client.trusted_heads(), body.compute_shard(config.shard_count));
            let base_size = heads.get_head(shard).map_or(0, |head| head.size);
            let request_id = RequestId(random.random()).with_expiry(expiry_ms);
            let actor = config.build_actor(self.process_id).map(Into::into);
            let write = Write { request_id, base_size, if_version: None, body, actor };
            observer.record_write(self.process_id, &write, start..end, false);
            WriteRequest::from_write_unchecked(write)
        };
        self.call.list_bodies().iter().cloned().map(issue_write).collect()
    }

    fn compute_check_times(&self, environment: &Environment) -> CheckTimes {
        let [start, end] = [self.interval.start, environment.now]
            .map(|it| environment.config.read_client_clock(it));
        environment.observer.compute_check_times(self.process_id, self.started_at, start..=end)
    }

    fn check_writes(
        &self,
        observer: &mut Observer,
        bodies: &[WriteBody],
        results: Vec<Result<Receipt, Error>>,
    ) -> Result<CallResult, Violation> {
        let (mut outcomes, mut refusal, mut is_unknown) = (Vec::new(), None, false);
        let has_required_role = matches!(self.call, Call::GuardedWrite(..));
        for (body, result) in bodies.iter().zip(results) {
            let outcome = observer.check_write_result(
                self.process_id,
                self.started_at,
                body,
                &result,
                has_required_role,
            )?;
            match (outcome, result, find_new_parent(body)) {
                (Some(outcome), ..) => outcomes.push(outcome),
                (_, Err(Error::InvalidInput(_)), Some((document, parent))) => {
                    observer.check_refused_move(self.started_at, document, parent)?;
                    refusal = Some(CallResult::InvalidMove);
                }
                (_, Err(Error::InvalidInput(_)), None)
                    if let Some(edge) = find_new_subgroup(body) =>
                {
                    observer.check_refused_edge(self.started_at, &edge)?;
                    refusal = Some(CallResult::InvalidMove);
                }
                (_, Err(Error::InvalidInput(_)), None) => {
                    observer.check_missing_link(self.started_at, body)?;
                    refusal = Some(CallResult::LinkNotFound);
                }
                (_, result, _) => {
                    result.err().iter().try_for_each(check_error)?;
                    is_unknown = true;
                }
            }
        }
        Ok(if is_unknown {
            CallResult::Unknown
        } else {
            refusal.unwrap_or(CallResult::Written(outcomes))
        })
    }

    fn check_restore(
        &self,
        environment: &mut Environment,
        checks: Vec<(Identifier, Principal)>,
        restored: Restored,
    ) -> Result<CallResult, Violation> {
        let heads = self.check_output(environment, CallOutput::Heads(restored.heads))?;
        let (mut is_complete, mut decisions) = (heads == CallResult::Proven, Vec::new());
        for ((document, principal), result) in checks.into_iter().zip(restored.checks) {
            match self.check_output(environment, CallOutput::Check(document, principal, result))? {
                CallResult::Decided(decision) => decisions.push(decision),
                _ => is_complete = false,
            }
        }
        Ok(if is_complete { CallResult::Restored(decisions) } else { CallResult::Unknown })
    }

    /// Checks every part of `output` against the true history.
    pub(super) fn check_output(
        &self,
        environment: &mut Environment,
        output: CallOutput,
    ) -> Result<CallResult, Violation> {
        let (times, observer) = (self.compute_check_times(environment), &mut environment.observer);
        let (started_at, mut errors) = (self.started_at, Vec::new());
        let mut call_result = CallResult::Proven;
        match output {
            CallOutput::Heads(Err(error))
            | CallOutput::Check(.., Err(error))
            | CallOutput::Membership(.., Err(error))
            | CallOutput::Activation(Err(error))
            | CallOutput::RevokeAll(_, Err(error)) => errors.push(error),
            CallOutput::Activation(Ok(())) => {}
            CallOutput::RevokeAll(revocation, Ok(())) => {
                let key = revocation.compute_object_key();
                observer.check_revoke_all(key, &revocation.except, self.interval.start)?;
            }
            CallOutput::Heads(Ok(heads)) => {
                heads.heads().iter().try_for_each(|head| observer.check_head(started_at, head))?;
            }
            CallOutput::Check(document, principal, Ok(result)) => {
                observer.check_freshness(started_at, result.shard, result.size)?;
                check_property!(
                    ValidResponse,
                    result.decision.role().is_none()
                        || result.version.is_some()
                        || matches!(self.call, Call::Restore(_)),
                    "the allow {result:?} has no version"
                );
                observer.check_decision(times, &document, &principal, &result)?;
                call_result = CallResult::Decided(result.decision);
            }
            CallOutput::Membership(group, principal, Ok(is_member)) => {
                observer.check_membership(times, &group, &principal, is_member)?;
            }
            CallOutput::Restore(checks, restored) => {
                return self.check_restore(environment, checks, restored);
            }
            CallOutput::Listing(query, output) => {
                return check_listing(observer, times, &query, output);
            }
            CallOutput::Reads(reads, results) => {
                for (read, result) in reads.iter().zip(results) {
                    let Ok(proven) = result.map_err(|error| errors.push(error)) else { continue };
                    check_property!(
                        ValidResponse,
                        proven.read() == read,
                        "{read:?} gave {proven:?}"
                    );
                    observer.check_freshness(started_at, proven.shard(), proven.size())?;
                    observer.check_read(&proven)?;
                }
            }
            CallOutput::Writes(bodies, results) => {
                return self.check_writes(observer, &bodies, results);
            }
        }
        errors.iter().try_for_each(check_error)?;
        Ok(if errors.is_empty() { call_result } else { CallResult::Unknown })
    }
}

/// Returns whether the client sends `body` by itself, to maintain records or to read the clocks.
pub(super) fn is_index_write(body: &WriteBody) -> bool {
    match body {
        WriteBody::Group { changes, .. } => {
            changes[0] == GroupChange::Remove("service:empty".parse().expect("it is valid"))
        }
        WriteBody::Document { document, .. } => document.as_str().starts_with("clock-probe-"),
        _ => matches!(body, WriteBody::Index(_)),
    }
}

async fn upgrade_cluster(client: &Client) -> Result<(), Error> {
    client.activate_format().await?;
    if let Some(mut backfill) = client.begin_backfill(None).await? {
        while backfill.run_step().await? {}
    }
    Ok(())
}

fn check_listing(
    observer: &mut Observer,
    times: CheckTimes,
    query: &ListingQuery,
    ListingOutput { items, result }: ListingOutput,
) -> Result<CallResult, Violation> {
    observer.check_listing(times, query, &items, result.is_ok())?;
    match result {
        Ok(()) => Ok(CallResult::Listed(items.len())),
        Err(Error::InvalidInput(error))
            if error.field == "page_token" && observer.may_begin_backfill() =>
        {
            Ok(CallResult::Unknown)
        }
        Err(error) => check_error(&error).map(|()| CallResult::Unknown),
    }
}

/// Checks that the injected faults explain `error`.
fn check_error(error: &Error) -> Result<(), Violation> {
    match error {
        // The process has already checked that only replayed responses were invalid.
        Error::Unavailable(_) | Error::InvalidProof(_) => Ok(()),
        Error::OutcomeUnknown(cause) => check_error(cause),
        Error::Fork(_) => Err(build_violation!(Consistency, "{error}")),
        _ => Err(build_violation!(ValidResponse, "{error}")),
    }
}
