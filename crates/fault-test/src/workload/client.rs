//! A client that records each call and its reply.

use std::future::pending;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use freshledger_client::{
    CheckResult, Client, ClientConfig, ClientOptions, ClientParts, Decision, Error, Listing,
    Receipt, SavedHeads, TrustedManifest, WriteRequest,
};
use freshledger_protocol::{NodeId, ObjectStatus, Read, SignedCredential, SignedManifest, Write};
use freshledger_transport::TextFile;
use freshledger_wire::NodeLocation;

use super::Recorder;
use super::signers::list_signed_heads;
use crate::history::{Call, Event, Failure, Operation, ReadValue, Reply};
use crate::model::{DOCUMENT_COUNT, Expiry, Kind, MEMBER_ROLE, ObjectId, ObjectState, WriteCall};
use crate::namespace::Namespace;

/// The documented time for which an attempt of a canceled call stays valid.
pub(crate) const CANCELLATION_DELAY_MAX: Duration = Duration::from_millis(650);

/// Reads the credential and manifest that the `client.toml` at `path` names, but not its heads.
pub fn load_client_parts(path: &Path) -> anyhow::Result<ClientParts> {
    let config = ClientConfig::load(path)?;
    let manifest = SignedManifest::load(&config.manifest_file)?;
    Ok(ClientParts {
        credential: SignedCredential::load(&config.credential_file)?,
        heads: SavedHeads::new(TrustedManifest::open(&config.root_key, manifest)?, []),
        seeds: config.seeds,
    })
}

/// Its futures must run to completion, or the history lacks an operation.
#[derive(Debug, Clone)]
pub(crate) struct RecordingClient {
    pub(crate) id: u32,
    pub(crate) inner: Client,
    pub(crate) coordinator: Option<NodeId>,
    timeout: Duration,
    recorder: Arc<Recorder>,
}

impl RecordingClient {
    /// Creates a client. `options.coordinator` must be a member in the manifest of `parts`.
    pub(crate) fn new(
        recorder: &Arc<Recorder>,
        parts: ClientParts,
        options: ClientOptions,
    ) -> Self {
        Self::with_learners(recorder, parts, options, &[])
    }

    /// Like [`Self::new`], but the coordinator may also be one of `learners`.
    pub(crate) fn with_learners(
        recorder: &Arc<Recorder>,
        parts: ClientParts,
        options: ClientOptions,
        learners: &[NodeLocation],
    ) -> Self {
        Self {
            id: recorder.allocate_client_id(),
            inner: Client::from_parts_with_learners(parts, options, learners)
                .expect("the coordinator is known"),
            coordinator: options.coordinator,
            timeout: options.timeout,
            recorder: Arc::clone(recorder),
        }
    }

    /// Returns a clone whose calls have this `timeout`.
    pub(crate) fn with_timeout(&self, timeout: Duration) -> Self {
        Self { inner: self.inner.with_timeout(timeout), timeout, ..self.clone() }
    }

    /// See [`Client::with_first_attempt_expiry`].
    pub(crate) fn with_first_attempt_expiry(&self) -> Self {
        Self { inner: self.inner.with_first_attempt_expiry(), ..self.clone() }
    }

    pub(crate) async fn execute_call(&self, call: Call) -> Reply {
        self.execute_until_canceled(call, pending::<()>()).await
    }

    /// Executes `call`, and drops the client's future if `cancellation` completes first.
    pub(crate) async fn execute_until_canceled(
        &self,
        call: Call,
        cancellation: impl Future,
    ) -> Reply {
        self.execute_operation(self.recorder.allocate_operation_id(), call, cancellation).await
    }

    /// Executes the only call of a new client, and records the signers of each head that it accepted.
    pub(crate) async fn execute_only_call(self, call: Call) -> Reply {
        let (id, old_heads) = (self.recorder.allocate_operation_id(), self.inner.trusted_heads());
        let reply = self.execute_operation(id, call, pending::<()>()).await;
        let new_heads = self.inner.trusted_heads();
        let mut heads = list_signed_heads(id, &new_heads);
        heads.retain(|head| new_heads.get_head(head.shard) != old_heads.get_head(head.shard));
        self.recorder.record_event(Event::SignedHeads(heads));
        reply
    }

    async fn execute_operation(&self, id: u64, call: Call, cancellation: impl Future) -> Reply {
        let start_ns = self.recorder.read_clock_ns();
        let reply = tokio::select! {
            result = self.send_call(id, call) => result.unwrap_or_else(convert_error),
            _ = cancellation => Reply::OutcomeUnknown(Failure::Canceled),
        };
        self.record_operation(id, start_ns, call, reply.clone());
        reply
    }

    /// Returns whether all calls of [`Self::execute_restore`] were answered.
    pub(crate) async fn restore_working_set(&self, checks: &[(ObjectId, u8)]) -> bool {
        self.execute_restore(checks).await.iter().all(Reply::is_answer)
    }

    /// Checks each document for its slot and fetches all heads. Returns the replies in that order.
    pub(crate) async fn execute_restore(&self, checks: &[(ObjectId, u8)]) -> Vec<Reply> {
        let namespace = self.recorder.header.namespace;
        let build_check = |&(document, slot): &(ObjectId, u8)| {
            (namespace.build_identifier(document), namespace.build_principal(document, slot))
        };
        let working_set: Vec<_> = checks.iter().map(build_check).collect();
        let start_ns = self.recorder.read_clock_ns();
        let restored = self.inner.restore(&working_set).await;
        let calls = checks.iter().map(|&(document, slot)| Call::Check(document, slot));
        let results = restored.checks.into_iter().map(|result| result.map(convert_restored_check));
        let heads_id = self.recorder.allocate_operation_id();
        let heads = restored.heads.map(|heads| self.record_heads(heads_id, &heads));
        let calls = calls.map(|call| (self.recorder.allocate_operation_id(), call));
        let mut replies = Vec::new();
        for ((id, call), result) in
            calls.zip(results).chain([((heads_id, Call::FetchHeads), heads)])
        {
            let reply = result.unwrap_or_else(convert_error);
            self.record_operation(id, start_ns, call, reply.clone());
            replies.push(reply);
        }
        replies
    }

    /// Records the signers of `heads`, which the operation `id` fetched, and returns its reply.
    fn record_heads(&self, id: u64, heads: &SavedHeads) -> Reply {
        self.recorder.record_event(Event::SignedHeads(list_signed_heads(id, heads)));
        Reply::Heads(heads.heads().iter().map(|head| *head.head()).collect())
    }

    fn record_operation(&self, id: u64, start_ns: u64, call: Call, reply: Reply) {
        let Self { id: client_id, coordinator, .. } = *self;
        let end_ns = self.recorder.read_clock_ns();
        if matches!(reply, Reply::OutcomeUnknown(_)) {
            // The client started its timeout at an unknown time between `start_ns` and `end_ns`.
            let timeout_ns = self.timeout.as_nanos() as u64;
            let is_timed_out = end_ns - start_ns >= timeout_ns;
            let mut deadline_ns = if is_timed_out { end_ns } else { end_ns + timeout_ns };
            if reply == Reply::OutcomeUnknown(Failure::Canceled) {
                deadline_ns = end_ns + CANCELLATION_DELAY_MAX.as_nanos() as u64;
            }
            self.recorder.record_event(Event::WriteDeadline { operation_id: id, deadline_ns });
        }
        let operation = Operation { id, client_id, coordinator, start_ns, end_ns, call, reply };
        self.recorder.record_event(Event::Operation(operation));
    }

    async fn send_call(&self, id: u64, call: Call) -> Result<Reply, Error> {
        let (client, namespace) = (&self.inner, self.recorder.header.namespace);
        Ok(match call {
            Call::Write(call) => {
                match client.write(build_write_request(namespace, id, &call)).await {
                    Err(Error::InvalidInput(_)) if call.is_link_listed => {
                        Reply::Failed(Failure::LinkNotFound)
                    }
                    Err(Error::InvalidInput(_))
                        if call.changes.0.is_move() || call.find_added_subgroup().is_some() =>
                    {
                        Reply::Failed(Failure::InvalidMove)
                    }
                    result => {
                        let Receipt { leaf_index, size, is_changed, .. } = result?;
                        Reply::Written { leaf_index, size, is_changed }
                    }
                }
            }
            Call::RevokeAll(document) => {
                client.revoke_all(&namespace.build_identifier(document), &[]).await?;
                Reply::RevokedAll
            }
            Call::Check(object, slot) => {
                let principal = namespace.build_principal(object, slot);
                convert_check(client.check(&namespace.build_identifier(object), &principal).await?)
            }
            Call::List(object) => {
                let identifier = namespace.build_identifier(object);
                let listing = match object.kind {
                    Kind::Group => client.list_members(&identifier).await?,
                    _ => client.list_acl(&identifier).await?,
                };
                convert_listing(namespace, object, &listing)
            }
            Call::ReadHeader(object) => {
                let read = client.read(Read::Header { object: namespace.compute_key(object) });
                let read = read.await?;
                let value = ReadValue::Status(read.status());
                Reply::Read { size: read.size(), version: read.version(), value }
            }
            Call::FetchHeads => self.record_heads(id, &client.fetch_heads().await?),
        })
    }
}

fn build_write_request(namespace: Namespace, id: u64, call: &WriteCall) -> WriteRequest {
    let body = namespace.build_body(id, call);
    let request = match (call.base_size, call.if_version) {
        (Some(base_size), if_version) => WriteRequest::from_write_unchecked(Write {
            request_id: namespace.build_request_id(id),
            base_size,
            if_version,
            body,
            actor: None,
        }),
        (None, Some(version)) => WriteRequest::from(body).if_version(version),
        (None, None) => body.into(),
    };
    // A call states both the parent and the restriction.
    namespace
        .build_actor(call)
        .into_iter()
        .fold(request.lift_restriction(), WriteRequest::with_actor)
}

fn convert_check(result: CheckResult) -> Reply {
    let status = match result.decision {
        Decision::Allowed(_) | Decision::Denied => ObjectStatus::Active,
        Decision::Trashed => ObjectStatus::Trashed,
        Decision::Deleted => ObjectStatus::Deleted,
    };
    let value = ReadValue::Decision(status, result.decision.role());
    Reply::Read { size: result.size, version: result.version, value }
}

fn convert_restored_check(result: CheckResult) -> Reply {
    match result {
        CheckResult { decision: Decision::Allowed(role), size, version: None, .. } => {
            Reply::Read { size, version: None, value: ReadValue::UnversionedAllow(role) }
        }
        _ => convert_check(result),
    }
}

fn convert_listing(namespace: Namespace, object: ObjectId, listing: &Listing) -> Reply {
    let mut state = ObjectState { status: listing.status, ..ObjectState::default() };
    let is_parent = |&index: &u8| {
        listing
            .parent
            .as_ref()
            .is_some_and(|it| *it == namespace.build_identifier(ObjectId { index, ..object }))
    };
    state.parent = (0..DOCUMENT_COUNT).find(is_parent);
    if state.parent.is_some() != listing.parent.is_some() {
        return Reply::Failed(Failure::UnexpectedEntry(format!("{:?}", listing.parent).into()));
    }
    state.is_restricted = listing.no_inherit;
    for account in &listing.blocked {
        let slot = namespace.find_slot(object, account).map(usize::from);
        match slot.and_then(|slot| state.blocks.get_mut(slot)) {
            Some(is_blocked @ false) => *is_blocked = true,
            _ => return Reply::Failed(Failure::UnexpectedEntry(format!("{account:?}").into())),
        }
    }
    let mut marked_slots = 0;
    for entry in &listing.entries {
        let expiry = entry.expires_at.and_then(Expiry::from_time);
        let slot = namespace
            .find_slot(object, &entry.principal)
            .filter(|slot| state.get_role(*slot).is_none())
            .filter(|_| expiry.is_some() == entry.expires_at.is_some())
            .filter(|_| entry.role.is_none() == (object.kind == Kind::Group));
        let Some(slot) = slot else {
            return Reply::Failed(Failure::UnexpectedEntry(format!("{entry:?}").into()));
        };
        state.set_entry(slot, entry.role.or(Some(MEMBER_ROLE)), expiry);
        marked_slots |=
            u16::from_le_bytes([entry.is_deleted, entry.is_suspended].map(u8::from)) << slot;
    }
    let value = ReadValue::Listing(state, marked_slots);
    Reply::Read { size: listing.size, version: listing.version, value }
}

fn convert_error(error: Error) -> Reply {
    let convert_cause = |cause: Error| match cause {
        Error::Unavailable(_) => Failure::Unavailable,
        Error::Fork(_) => Failure::Fork(cause.to_string().into()),
        _ => Failure::InvalidResponse(cause.to_string().into()),
    };
    match error {
        Error::Rejected(rejection) => Reply::Rejected(rejection),
        Error::OutcomeUnknown(cause) => Reply::OutcomeUnknown(convert_cause(*cause)),
        cause => Reply::Failed(convert_cause(cause)),
    }
}
