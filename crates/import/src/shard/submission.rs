//! Sends a batch's writes, or previews them, and gives each row its outcome.

use std::sync::atomic::Ordering;

use freshledger_client::{Client, Error as ClientError, ProvenRead, Receipt, Unavailable};
use freshledger_protocol::limits::CANCELED_WRITE_VALIDITY_MAX;
use freshledger_protocol::{
    ObjectKind, ObjectStatus, Principal, Rejection, Version, Write, WriteBody, compute_expiry,
};

use super::pending_row::{PendingRow, build_header_read, split_writes};
use super::request_ids::{
    REQUEST_ID_PREFIX, TEMPORARY_ID_PREFIX, compute_reissue_id, generate_request_id,
};
use super::{ImportContext, ShardClient, ShardImport};
use crate::ImportError;
use crate::fence_guard::{Guards, add_guard};
use crate::progress::RowOutcome;
use crate::write_body::build_body;

impl<C: ShardClient> ShardImport<C> {
    /// Gives each row the outcome that its write would have, unless that exceeds a limit.
    pub(super) async fn preview_batch(&mut self, reader: &Client) -> Result<(), ImportError> {
        let reads =
            Vec::from_iter(split_writes(&mut self.batch).map(|it| build_header_read(&it[0])));
        let headers = reader.read_many(&reads).await;
        for (rows, header) in split_writes(&mut self.batch).zip(headers) {
            let header = header?;
            let outcome = match (header.read().object().kind, header.status()) {
                (ObjectKind::Document, ObjectStatus::Deleted) => RowOutcome::DocumentDeleted,
                (_, ObjectStatus::Deleted) if !rows[0].row.is_deletion() => RowOutcome::Superseded,
                _ => RowOutcome::Imported,
            };
            rows.iter_mut().for_each(|pending| pending.outcome = Some(outcome));
        }
        Ok(())
    }

    /// Returns the condition of each deletion among the first `row_count` rows: a version that the import has checked.
    async fn read_deletion_versions(&self, reader: &Client) -> Result<Vec<Version>, ImportError> {
        let deletions = self.batch.iter().filter(|pending| pending.row.is_deletion());
        let headers = reader.read_many(&Vec::from_iter(deletions.map(build_header_read))).await;
        // A newer version becomes `None`, which the ledger rejects.
        let get_version =
            |header: ProvenRead| header.version().filter(|it| *it < self.checked_size);
        headers.into_iter().map(|header| Ok(get_version(header?))).collect()
    }

    pub(super) async fn submit_batch(&mut self, reader: &Client) -> Result<(), ImportError> {
        let mut versions = self.read_deletion_versions(reader).await?.into_iter();
        let expiry_ms = self.compute_expiry_ms(reader);
        let writes = split_writes(&mut self.batch).map(|rows| Write {
            if_version: rows[0].row.is_deletion().then(|| versions.next()).flatten(),
            ..build_write(rows, self.checked_size, expiry_ms, &self.guards, &self.context)
        });
        let writes = Vec::from_iter(writes);
        let results = self.submit_writes(writes).await;

        // If the log grew by exactly these writes, their receipts have shown every new leaf.
        let expected_size = self.checked_size + results.len() as u64;
        self.is_log_checked =
            results.iter().all(|it| it.as_ref().is_ok_and(|receipt| receipt.size <= expected_size));
        if self.is_log_checked {
            self.checked_size = expected_size;
        }
        let mut batch_result = Ok(());
        for (rows, result) in split_writes(&mut self.batch).zip(results) {
            let outcome = match result {
                Ok(_) => Some(RowOutcome::Imported),
                Err(ClientError::Rejected(Rejection::DocumentDeleted)) => {
                    Some(RowOutcome::DocumentDeleted)
                }
                Err(error) if is_caused_by_group(&error) && rows.len() > 1 => {
                    for pending in rows.iter_mut() {
                        pending.is_isolated =
                            matches!(pending.row.decode_principal(), Principal::Group(_));
                    }
                    None
                }
                Err(error) if is_caused_by_group(&error) => Some(RowOutcome::Rejected),
                Err(ClientError::InvalidInput(error)) if error.field == "parent" => {
                    Some(RowOutcome::Rejected)
                }
                Err(ClientError::InvalidInput(error)) if error.field == "document" => {
                    Some(RowOutcome::DocumentDeleted)
                }
                Err(ClientError::Rejected(Rejection::AccountDeleted)) => {
                    Some(RowOutcome::Superseded)
                }
                Err(ClientError::Rejected(Rejection::StaleBase)) => {
                    rows.iter_mut().for_each(|pending| pending.is_contended = true);
                    None
                }
                Err(ClientError::Rejected(
                    Rejection::VersionMismatch | Rejection::HasDepartures,
                )) => None,
                // The other write has its own outcome, and the next attempt does not depend on it.
                Err(ClientError::Unavailable(
                    Unavailable::EarlierMoveFailed(_) | Unavailable::EarlierWriteFailed(_),
                )) => None,
                Err(ClientError::InvalidInput(error)) if error.field == "writes" => None,
                Err(error) => {
                    batch_result = batch_result.and(Err(error.into()));
                    None
                }
            };
            for pending in rows {
                (pending.outcome, pending.is_sent) = (outcome, true);
            }
        }
        batch_result
    }

    pub(super) fn compute_expiry_ms(&self, reader: &Client) -> Option<u64> {
        let validity = reader.timeout().min(CANCELED_WRITE_VALIDITY_MAX);
        compute_expiry(self.checked_timestamp_ms?, validity)
    }

    pub(super) async fn submit_writes(
        &self,
        writes: Vec<Write>,
    ) -> Vec<Result<Receipt, ClientError>> {
        let results = self.client.submit_writes(writes).await;
        if results.iter().any(|it| matches!(it, Ok(_) | Err(ClientError::OutcomeUnknown(_)))) {
            self.context.progress.may_have_written.store(true, Ordering::Relaxed);
        }
        results
    }
}

/// Returns whether `error` is that of one group grant too many, or of a subgroup that would form a cycle
/// or too many levels.
fn is_caused_by_group(error: &ClientError) -> bool {
    match error {
        ClientError::InvalidInput(error) => error.field == "principal",
        _ => matches!(error, ClientError::Rejected(Rejection::TooManyGroups)),
    }
}

/// The write has `expiry_ms` only if one of `rows` is contended, and their object has a guard or is an account.
fn build_write(
    rows: &[PendingRow],
    base_size: u64,
    expiry_ms: Option<u64>,
    guards: &Guards,
    context: &ImportContext,
) -> Write {
    let body = build_body(rows.iter().map(|pending| &pending.row), &context.hierarchy);
    let id_prefix = if rows[0].is_temporary { TEMPORARY_ID_PREFIX } else { REQUEST_ID_PREFIX };
    let request_id = generate_request_id(id_prefix);
    let mut write = Write {
        request_id,
        base_size,
        if_version: None,
        body,
        actor: context.actor.as_deref().cloned().map(Into::into),
    };
    if let Some(expiry_ms) = expiry_ms.filter(|_| rows.iter().any(|pending| pending.is_contended)) {
        match (guards.find_key(&rows[0].row.key), &write.body) {
            (Some(guard_key), _) => add_guard(&mut write.body, guard_key),
            (None, WriteBody::Document { .. } | WriteBody::Group { .. }) => return write,
            (None, _) => {}
        }
        write.request_id = compute_reissue_id(&write, id_prefix).with_expiry(expiry_ms);
    }
    write
}
