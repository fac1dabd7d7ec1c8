//! Sessions on the real, verifying client.

use std::collections::HashMap;
use std::path::Path;

use anyhow::Result;
use freshledger_client::{
    CallTrace, CheckResult, Client, ClientConfig, ClientOptions, ClientParts, Decision,
    DocumentQuery, Error, Page, Route, RouteHints, SavedHeads,
};
use freshledger_protocol::{Identifier, Principal, ShardId, ShardMask};
use freshledger_wire::NodeLocation;

use super::load_client_parts;
use super::old_heads::{Backup, fetch_old_heads};
use crate::dataset::Dataset;
use crate::plan::{Benchmark, ClientRoute, Part, Plan};
use crate::system::{
    Answers, CallError, ListingAnswer, PREPARATION_TIMEOUT, Session, System, Traffic,
};
use crate::workload::{AccessRecord, Change, Check, CheckScope};

/// The checks from which a client learns its route.
const ROUTE_SAMPLE_COUNT: u64 = 64;

/// Creates clients that keep their heads in memory.
pub(crate) struct LedgerSystem {
    pub(super) parts: ClientParts,
    options: ClientOptions,
    /// From the client's optional file.
    learners: Vec<NodeLocation>,
    has_first_attempt_expiry: bool,
    route: Route,
    /// What a client would find beside its head file.
    pub(super) route_hints: Option<RouteHints>,
    pub(super) dataset: Dataset,
    /// The heads in each herd client's backup, by client index modulo `backup_period`.
    pub(super) old_heads: HashMap<u64, Backup>,
    backup_period: u64,
}

impl LedgerSystem {
    /// Obtains the old heads of `part` of a herd.
    pub(crate) async fn prepare(config_path: &Path, plan: &Plan, part: Part) -> Result<Self> {
        let (mut parts, dataset) = (load_client_parts(config_path)?, plan.dataset.to_dataset());
        let options = ClientOptions { timeout: plan.timeout, ..ClientOptions::default() };
        let client = Client::from_parts(parts.clone(), options)?.with_timeout(PREPARATION_TIMEOUT);
        let heads = client.fetch_heads().await?;
        parts.heads = SavedHeads::new(heads.manifest().clone(), []);
        // A backup's route file tells whether its server's checks have met hierarchies.
        let documents = 0..dataset.document_count.min(ROUTE_SAMPLE_COUNT);
        client.check_many(&Vec::from_iter(documents.map(|it| format_key(&dataset, it, 0)))).await;
        let (mut old_heads, mut backup_period) = (HashMap::new(), u64::MAX);
        if let Benchmark::Herd(herd) = plan.benchmark {
            backup_period = herd.backup_count.map_or(u64::MAX, |count| count * part.count);
            let client_indexes =
                Vec::from_iter(part.list_indexes(herd.client_count.min(backup_period)));
            old_heads =
                fetch_old_heads(&parts.credential, &heads, &client_indexes, plan.dataset.seed)
                    .await?;
            if !herd.has_frontiers {
                old_heads.values_mut().for_each(|backup| backup.frontiers = Vec::new());
            }
        }
        Ok(Self {
            parts,
            options,
            learners: ClientConfig::load(config_path)?.load_learners(),
            has_first_attempt_expiry: plan.has_first_attempt_expiry,
            route: match plan.route {
                ClientRoute::Automatic => Route::Automatic,
                ClientRoute::Direct => Route::Direct,
                ClientRoute::Gateway => Route::Gateway,
            },
            route_hints: client.find_route_hints(),
            dataset,
            old_heads,
            backup_period,
        })
    }

    fn build_session(&self, heads: SavedHeads) -> LedgerSession {
        let client = Client::from_parts(ClientParts { heads, ..self.parts.clone() }, self.options);
        let client = client.expect("`prepare` has used the same options");
        client.add_learners(&self.learners);
        self.route_hints.iter().for_each(|hints| client.add_route_hints(hints));
        client.set_route(self.route);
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

    async fn restore_client(
        &self,
        client_index: u64,
        checks: &[Check],
        trace: &CallTrace,
    ) -> (Result<Answers, CallError>, Option<LedgerSession>) {
        let session = self.create_session(client_index);
        let client = session.client.with_trace(trace);
        let backup = &self.old_heads[&(client_index % self.backup_period)];
        client.pin_heads(backup.heads.iter().copied()).expect("a new client has no head");
        client.add_frontiers(backup.frontiers.iter().cloned());
        let mut restored = client.restore(&format_checks(&self.dataset, checks)).await;
        restored.checks.extend(restored.heads.err().map(Err));
        let shards = client.manifest().shards();
        let answers = collect_answers(restored.checks).map(|answers| Answers { shards, ..answers });
        (answers, Some(session))
    }
}

/// The limit of the page that each listing reads.
const LISTING_ITEM_COUNT: u32 = 50;

pub(crate) struct LedgerSession {
    client: Client,
    dataset: Dataset,
}

fn format_key(dataset: &Dataset, document: u64, user: u64) -> (Identifier, Principal) {
    (dataset.format_document(document), dataset.format_user(user))
}

pub(crate) fn format_checks(dataset: &Dataset, checks: &[Check]) -> Vec<(Identifier, Principal)> {
    checks.iter().map(|check| format_key(dataset, check.document, check.user)).collect()
}

impl Session for LedgerSession {
    async fn warm_up(&self) -> Result<()> {
        Ok(self.client.with_timeout(PREPARATION_TIMEOUT).fetch_heads().await.map(drop)?)
    }

    async fn check_batch(&self, checks: &[Check], trace: &CallTrace) -> Result<Answers, CallError> {
        let checks = format_checks(&self.dataset, checks);
        collect_answers(self.client.with_trace(trace).check_many(&checks).await)
    }

    async fn list_documents(
        &self,
        check: &Check,
        trace: &CallTrace,
    ) -> Result<ListingAnswer, CallError> {
        let (document, user) = format_key(&self.dataset, check.document, check.user);
        let mut pager = self.client.with_trace(trace).list_documents(DocumentQuery::new(user));
        let Page { items, next_page_token } = pager.read_page(LISTING_ITEM_COUNT).await?;
        let item = items.iter().find(|item| item.document == document);
        let absence = next_page_token.is_none().then_some(Decision::Denied);
        let decision = item.map(|item| Decision::Allowed(item.role)).or(absence);
        Ok(ListingAnswer { item_count: items.len() as u64, decision })
    }

    async fn write_change(&self, change: &Change, trace: &CallTrace) -> Result<ShardId, CallError> {
        let (document, user) = format_key(&self.dataset, change.grant.document, change.grant.user);
        let client = self.client.with_trace(trace);
        let (format_document, format_group) =
            (|it| self.dataset.format_document(it), |it| self.dataset.format_group(it));
        let receipt = match (change.grant.record, change.role) {
            (AccessRecord::Grant(it), Some(role)) => {
                client.grant(&format_document(it), &user, role).await
            }
            (AccessRecord::Grant(it), None) => client.revoke(&format_document(it), &user).await,
            (AccessRecord::Membership(it), Some(_)) => {
                client.add_member(&format_group(it), &user).await
            }
            (AccessRecord::Membership(it), None) => {
                client.remove_member(&format_group(it), &user).await
            }
            (AccessRecord::Move { granting_folder: folder, .. }, Some(_))
            | (AccessRecord::Move { denying_folder: folder, .. }, None) => {
                client.set_parent(&document, &format_document(folder)).await
            }
        }?;
        if !receipt.is_changed {
            return Err(CallError::Wrong(format!("{change:?} changed nothing")));
        }
        Ok(receipt.shard)
    }

    fn get_traffic(&self) -> Traffic {
        self.client.statistics().into()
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
