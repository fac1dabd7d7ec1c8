//! The status of an object, which a document may inherit from an ancestor.

use freshledger_planner::PlannedCheck;
use freshledger_protocol::{Header, Identifier, ObjectKey, ObjectStatus, Read, ShardId, Version};
use freshledger_verifier::{CheckResult, Decision, DenialReason, ProvenRead};
use serde::Serialize;

use super::checks::CheckCall;
use super::unwrap_single;
use crate::{Client, Error, Unavailable};

/// The result of [`Client::read_summary`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct ObjectSummary {
    /// The object's shard.
    pub shard: ShardId,
    /// The size of a fresh head of that shard.
    pub size: u64,
    /// The object's status at that head, or else that of `ancestor`.
    pub status: ObjectStatus,
    /// The object's version at that head.
    pub version: Version,
    /// The document's parent at that head.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub parent: Option<Identifier>,
    /// Whether the document inherits no grant from `parent` or above.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub no_inherit: bool,
    /// The ancestor from which the document inherited its trash or deletion during the call.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub ancestor: Option<Identifier>,
}

impl ObjectSummary {
    fn new(header: ProvenRead) -> Self {
        Self {
            shard: header.shard(),
            size: header.size(),
            status: header.status(),
            version: header.version(),
            parent: header.parent().map(|parent| parent.document.clone()),
            no_inherit: header.header().is_some_and(Header::is_restricted),
            ancestor: None,
        }
    }

    fn inherit_status(
        self,
        CheckResult { decision, reason, ancestor, .. }: CheckResult,
    ) -> Result<Self, Error> {
        if reason == Some(DenialReason::UnconfirmedDeletion) {
            return Err(Unavailable::UnconfirmedDeletion.into());
        }
        Ok(match decision {
            Decision::Trashed => Self { status: ObjectStatus::Trashed, ancestor, ..self },
            Decision::Deleted => Self { status: ObjectStatus::Deleted, ancestor, ..self },
            _ => self,
        })
    }
}

impl Client {
    /// Returns the status and the version of `object`.
    pub async fn read_summary(&self, object: ObjectKey) -> Result<ObjectSummary, Error> {
        unwrap_single(self.read_summaries(&[object]).await)
    }

    /// Returns the summary of each of `objects`, in order.
    pub async fn read_summaries(&self, objects: &[ObjectKey]) -> Vec<Result<ObjectSummary, Error>> {
        let context = self.begin_call();
        let reads = Vec::from_iter(objects.iter().map(|&object| Read::Header { object }));
        let headers = context.read_many(&reads).await;
        let children = headers.iter().flatten().filter(|header| header.parent().is_some());
        let checks =
            Vec::from_iter(children.map(|it| PlannedCheck::for_status(*it.read().object())));
        let mut results = CheckCall::new(context, checks).run_steps().await.into_iter();
        let summaries = headers.into_iter().map(|header| {
            let summary = ObjectSummary::new(header?);
            match summary.parent.as_ref().and_then(|_| results.next()) {
                Some(result) => summary.inherit_status(result?),
                None => Ok(summary),
            }
        });
        summaries.collect()
    }
}
