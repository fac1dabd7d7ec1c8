//! Sessions on the real, verifying client.

use std::collections::HashMap;
use std::path::Path;

use anyhow::Result;
use freshledger_client::{CheckResult, Client, ClientOptions, ClientParts, Error, SavedHeads};
use freshledger_protocol::{Head, Identifier, Principal, ShardId, ShardMask};

use super::load_client_parts;
use super::old_heads::fetch_old_heads;
use crate::dataset::Dataset;
use crate::plan::{Benchmark, Part, Plan};
use crate::system::{Answers, CallError, PREPARATION_TIMEOUT, Session, System, Traffic};
use crate::workload::{Change, Check, CheckScope};

/// Creates clients that keep their heads in memory.
pub(crate) struct LedgerSystem {
    parts: ClientParts,
    options: ClientOptions,
    has_first_attempt_expiry: bool,
    dataset: Dataset,
    /// The heads in each herd client's backup, by client index.
    old_heads: HashMap<u64, Vec<Head>>,
}

impl LedgerSystem {
    /// Obtains the old heads of `part` of a herd.
    pub(crate) async fn prepare(config_path: &Path, plan: &Plan, part: Part) -> Result<Self> {
        let (mut parts, dataset) = (load_client_parts(config_path)?, plan.dataset.to_dataset());
        let options = ClientOptions { timeout: plan.timeout, ..ClientOptions::default() };
        let client = Client::from_parts(parts.clone(), options)?.with_timeout(PREPARATION_TIMEOUT);
        let heads = client.fetch_heads().await?;
        parts.heads = SavedHeads::new(heads.manifest().clone(), []);
        let mut old_heads = HashMap::new();
        if let Benchmark::Herd(herd) = plan.benchmark {
            let client_indexes: Vec<_> = part.list_indexes(herd.client_count).collect();
            old_heads =
                fetch_old_heads(&parts.credential, &heads, &client_indexes, plan.dataset.seed)
                    .await?;
        }
        Ok(Self {
            parts,
            options,
            has_first_attempt_expiry: plan.has_first_attempt_expiry,
            dataset,
            old_heads,
        })
    }

    fn build_session(&self, heads: SavedHeads) -> LedgerSession {
        let client = Client::from_parts(ClientParts { heads, ..self.parts.clone() }, self.options);
        let client = client.expect("`prepare` has used the same options");
        LedgerSession {
            client: if self.has_first_attempt_expiry {
                client.with_first_attempt_expiry()
            } else {
                client
            },
            dataset: self.dataset,
        }
    }
}

impl System for LedgerSystem {
    type Session = LedgerSession;
    const CHECK_SCOPE: CheckScope = CheckScope::Decision;

    fn get_shard_count(&self) -> u8 {
        self.parts.heads.manifest().shard_count
    }

    fn create_session(&self, _client_index: u64) -> LedgerSession {
        self.build_session(self.parts.heads.clone())
    }

    fn restore_session(&self, client_index: u64) -> LedgerSession {
        let heads = self.old_heads[&client_index].iter().copied();
        let session = self.create_session(client_index);
        session.client.pin_heads(heads).expect("a new client has no head");
        session
    }
}

pub(crate) struct LedgerSession {
    client: Client,
    dataset: Dataset,
}

impl LedgerSession {
    fn format_key(&self, document: u64, user: u64) -> (Identifier, Principal) {
        (self.dataset.format_document(document), self.dataset.format_user(user))
    }

    fn format_checks(&self, checks: &[Check]) -> Vec<(Identifier, Principal)> {
        checks.iter().map(|check| self.format_key(check.document, check.user)).collect()
    }
}

impl Session for LedgerSession {
    async fn warm_up(&self) -> Result<()> {
        Ok(self.client.with_timeout(PREPARATION_TIMEOUT).fetch_heads().await.map(drop)?)
    }

    async fn check_batch(&self, checks: &[Check]) -> Result<Answers, CallError> {
        collect_answers(self.client.check_many(&self.format_checks(checks)).await)
    }

    async fn restore_working_set(&self, checks: &[Check]) -> Result<Answers, CallError> {
        let mut restored = self.client.restore(&self.format_checks(checks)).await;
        restored.checks.extend(restored.heads.err().map(Err));
        Ok(Answers { shards: self.client.manifest().shards(), ..collect_answers(restored.checks)? })
    }

    async fn write_change(&self, change: &Change) -> Result<ShardId, CallError> {
        let (document, user) = self.format_key(change.grant.document, change.grant.user);
        let receipt = match change.role {
            Some(role) => self.client.grant(&document, &user, role).await?,
            None => self.client.revoke(&document, &user).await?,
        };
        if !receipt.is_changed {
            return Err(CallError::Wrong(format!("{change:?} changed nothing")));
        }
        Ok(receipt.shard)
    }

    fn get_traffic(&self) -> Traffic {
        let freshledger_client::Statistics {
            request_count,
            response_bytes,
            retry_count,
            hedge_count,
            connection_count,
            follow_up_count,
            signature_count,
            ..
        } = self.client.statistics();
        Traffic {
            request_count,
            response_bytes,
            retry_count,
            hedge_count,
            connection_count,
            follow_up_count,
            signature_count,
        }
    }
}

/// Fails if any result is an error. A failed verification takes precedence over an outage.
fn collect_answers(results: Vec<Result<CheckResult, Error>>) -> Result<Answers, CallError> {
    let mut answers =
        Answers { decisions: Vec::with_capacity(results.len()), shards: ShardMask::EMPTY };
    let mut failure = None;
    for result in results {
        match result {
            Ok(CheckResult { decision, shard, .. }) => {
                answers.decisions.push(decision);
                answers.shards.insert(shard);
            }
            Err(error) if is_wrong_answer(&error) => return Err(error.into()),
            Err(error) => failure = Some(error),
        }
    }
    failure.map_or(Ok(answers), |error| Err(error.into()))
}

fn is_wrong_answer(error: &Error) -> bool {
    match error {
        Error::OutcomeUnknown(cause) => is_wrong_answer(cause),
        // No write of the workload breaks a rule, so a rejection is wrong too.
        Error::InvalidProof(_) | Error::Fork(_) | Error::Rejected(_) => true,
        _ => false,
    }
}

impl From<Error> for CallError {
    fn from(error: Error) -> Self {
        let build_error = if is_wrong_answer(&error) { Self::Wrong } else { Self::Failed };
        build_error(error.to_string())
    }
}
