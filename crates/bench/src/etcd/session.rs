//! Checks as linearizable gets, writes as puts, and the loading of the data set.

use std::time::Duration;

use anyhow::Result;
use freshledger_client::CallTrace;
use freshledger_protocol::{Role, ShardId};
use freshledger_verifier::Decision;
use futures_util::{StreamExt, TryStreamExt, stream};

use super::api::{Connection, PutRequest, RangeRequest, RangeResponse, RequestOp, TxnRequest};
use crate::dataset::Dataset;
use crate::plan::Plan;
use crate::system::{Answers, CallError, PREPARATION_TIMEOUT, Session, System, Traffic};
use crate::workload::{Change, Check, CheckScope};

/// etcd is one Raft group.
const ONLY_SHARD: ShardId = ShardId(0);
const REVOKED_VALUE: &str = "revoked";
const LOAD_PUTS_PER_TRANSACTION: usize = 1_000;
const LOAD_CONCURRENCY: usize = 8;

fn format_key(dataset: &Dataset, document: u64, user: u64) -> String {
    format!("{}/{}", dataset.format_document(document), dataset.format_user(user))
}

fn build_put(dataset: &Dataset, document: u64, user: u64, role: Option<Role>) -> PutRequest {
    let value = role.map_or(REVOKED_VALUE, Role::as_str).to_owned();
    PutRequest { key: format_key(dataset, document, user), value }
}

/// Writes every direct grant of `dataset` through the member at `address`.
pub(super) async fn load_grants(address: &str, dataset: &Dataset) -> Result<()> {
    let connection = &Connection::new(address, PREPARATION_TIMEOUT);
    let grants = (0..dataset.document_count).flat_map(|document| {
        dataset.get_document(document).list_grants().map(move |(user, role)| (document, user, role))
    });
    let build_operation = |&(document, user, role): &_| RequestOp {
        range: None,
        put: Some(build_put(dataset, document, user, Some(role))),
    };
    let write_batch = |batch: Vec<_>| async move {
        let build_request = || TxnRequest { success: batch.iter().map(build_operation).collect() };
        connection.send_request(build_request).await.map(drop)
    };
    let batches = stream::iter(grants).chunks(LOAD_PUTS_PER_TRANSACTION);
    batches.map(Ok).try_for_each_concurrent(LOAD_CONCURRENCY, write_batch).await
}

/// Spreads sessions evenly over the members at `addresses`.
pub(crate) struct EtcdSystem {
    addresses: Vec<String>,
    dataset: Dataset,
    timeout: Duration,
}

impl EtcdSystem {
    pub(crate) fn new(addresses: Vec<String>, plan: &Plan) -> Self {
        Self { addresses, dataset: plan.dataset.to_dataset(), timeout: plan.timeout }
    }
}

impl System for EtcdSystem {
    type Session = EtcdSession;
    const CHECK_SCOPE: CheckScope = CheckScope::DirectGrant;

    fn get_shard_count(&self) -> u8 {
        1
    }

    fn create_session(&self, client_index: u64) -> EtcdSession {
        let address = &self.addresses[client_index as usize % self.addresses.len()];
        EtcdSession { connection: Connection::new(address, self.timeout), dataset: self.dataset }
    }
}

pub(crate) struct EtcdSession {
    connection: Connection,
    dataset: Dataset,
}

impl EtcdSession {
    async fn read_keys(&self, checks: &[Check]) -> Result<Vec<RangeResponse>> {
        let build_range = |check: &Check| RangeRequest {
            key: format_key(&self.dataset, check.document, check.user),
        };
        if let [check] = checks {
            return Ok(vec![self.connection.send_request(|| build_range(check)).await?]);
        }
        let build_operation =
            |check: &Check| RequestOp { range: Some(build_range(check)), put: None };
        let build_request = || TxnRequest { success: checks.iter().map(build_operation).collect() };
        let responses = self.connection.send_request(build_request).await?.responses;
        Ok(responses.into_iter().filter_map(|response| response.range).collect())
    }
}

impl Session for EtcdSession {
    async fn check_batch(&self, checks: &[Check], _: &CallTrace) -> Result<Answers, CallError> {
        let responses = self.read_keys(checks).await.map_err(convert_error)?;
        let decisions = responses.iter().map(parse_decision).collect::<Result<_, _>>()?;
        Ok(Answers { decisions, shards: ONLY_SHARD.into() })
    }

    async fn write_change(
        &self,
        Change { grant, role }: &Change,
        _: &CallTrace,
    ) -> Result<ShardId, CallError> {
        let build_request = || build_put(&self.dataset, grant.document, grant.user, *role);
        self.connection.send_request(build_request).await.map_err(convert_error)?;
        Ok(ONLY_SHARD)
    }

    fn get_traffic(&self) -> Traffic {
        self.connection.get_traffic()
    }
}

fn parse_decision(response: &RangeResponse) -> Result<Decision, CallError> {
    match response.kvs.first().map(|pair| pair.value.as_str()) {
        None | Some(REVOKED_VALUE) => Ok(Decision::Denied),
        Some(role) => {
            role.parse().map(Decision::Allowed).map_err(|error| CallError::Wrong(error.to_string()))
        }
    }
}

fn convert_error(error: anyhow::Error) -> CallError {
    CallError::Failed(error.to_string())
}
