//! The status of an object, which a document may inherit from an ancestor.

use std::collections::{BTreeSet, HashMap};

use freshledger_planner::PlannedCheck;
use freshledger_protocol::{Header, Identifier, ObjectKey, ObjectStatus, Read, ShardId, Version};
use freshledger_verifier::{
    Ancestry, CheckResult, Decision, DenialReason, ProvenRead, list_early_active_reads,
    list_early_status_reads,
};
use itertools::Itertools;
use serde::Serialize;

use super::chain_reads::ChainReader;
use super::checks::CheckCall;
use super::deletion_filter::DeletionFilter;
use super::{unwrap_results, unwrap_single};
use crate::call::CallContext;
use crate::{Client, Error, Unavailable};

/// The links that a call follows before it lets other tasks run.
const YIELD_INTERVAL_LINKS: usize = 65_536;

/// A summary, or `None` while it needs further reads.
type Outcome = Option<Result<ObjectSummary, Error>>;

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
    fn new(header: &ProvenRead) -> Self {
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

    /// Adds the status that `check` has found. Returns `None` if the check is of another version, or has
    /// not followed the whole chain.
    fn inherit_status(self, check: CheckResult) -> Outcome {
        let status = match (check.decision, check.reason) {
            (_, Some(DenialReason::UnconfirmedDeletion)) => {
                return Some(Err(Unavailable::UnconfirmedDeletion.into()));
            }
            (_, Some(DenialReason::ParentCycle | DenialReason::ChainTooLong)) => return None,
            _ if check.version != self.version => return None,
            (Decision::Trashed, _) => ObjectStatus::Trashed,
            (Decision::Deleted, _) => ObjectStatus::Deleted,
            _ => ObjectStatus::Active,
        };
        Some(Ok(Self { status, size: check.size, ancestor: check.ancestor, ..self }))
    }
}

/// Reads the whole chains of the documents that their checks have left open.
struct WholeChains<'a> {
    context: CallContext<'a>,
    deletion_filter: DeletionFilter<'a>,
    ancestry: Ancestry,
    errors: HashMap<ObjectKey, Error>,
}

impl WholeChains<'_> {
    /// Completes `outcomes`, which belong to `objects`. The ancestry has the header of each open one.
    async fn resolve_statuses(mut self, objects: &[ObjectKey], outcomes: &mut [Outcome]) {
        while outcomes.iter().any(Option::is_none) {
            self.read_unread_ancestors().await;
            let early_reads = self.decide_statuses(objects, outcomes).await;
            for (read, result) in early_reads.iter().zip(self.context.read_many(&early_reads).await)
            {
                self.record_result(*read.object(), result);
            }
        }
    }

    async fn read_unread_ancestors(&mut self) {
        loop {
            let is_unread = |key| self.find_result(key).is_none();
            let children = self.ancestry.list_documents();
            let children = children.filter(|it| it.parent_key().is_some_and(is_unread));
            let parents = children.filter_map(|it| Some(it.parent()?.document.clone()));
            let parents = Vec::from_iter(parents.sorted_unstable().dedup());
            if parents.is_empty() {
                return;
            }
            for (id, result) in ChainReader::new(self.context).read_chains(parents).await {
                let object = ObjectKey::for_document(&id);
                if self.find_result(&object).is_none() {
                    self.record_result(object, result);
                }
            }
        }
    }

    fn find_result(&self, object: &ObjectKey) -> Option<Result<&ProvenRead, &Error>> {
        self.errors.get(object).map(Err).or(self.ancestry.find_document(object).map(Ok))
    }

    fn record_result(&mut self, object: ObjectKey, result: Result<ProvenRead, Error>) {
        match result {
            Ok(document) => self.ancestry.insert_document(document),
            Err(error) => _ = self.errors.insert(object, error),
        }
    }

    /// Fills those of `outcomes` that are proven or have failed, and returns the early reads of the others.
    async fn decide_statuses(&self, objects: &[ObjectKey], outcomes: &mut [Outcome]) -> Vec<Read> {
        let find_error = |document: &ProvenRead| {
            let keys = [document.read().object()].into_iter().chain(document.parent_key());
            keys.filter_map(|key| self.errors.get(key)).next()
        };
        let failures = self.ancestry.find_nearest_matches(|it| find_error(it).is_some());
        let sources = self.ancestry.find_status_sources();
        let (mut early_reads, mut link_count) = (BTreeSet::new(), 0);
        for (object, outcome) in objects.iter().zip(outcomes).filter(|(_, it)| it.is_none()) {
            if let Some(error) = failures.get(object).and_then(|it| find_error(it)) {
                *outcome = Some(Err(error.clone()));
                continue;
            }
            let document = self.ancestry.find_document(object).expect("its header was read");
            let (links, reads, summary) = match sources.get(object) {
                Some(source) => {
                    let links = self.ancestry.list_links(object, source);
                    let reads = list_early_status_reads(&links, source);
                    let summary = self.build_summary(document, &links, source);
                    (links, reads, summary)
                }
                None => {
                    let chain = self.ancestry.list_with_ancestors([object].into_iter());
                    let reads = list_early_active_reads(&chain);
                    (chain, reads, Ok(ObjectSummary::new(document)))
                }
            };
            *outcome = reads.is_empty().then_some(summary);
            early_reads.extend(reads);
            link_count += links.len();
            // In a simulator, an evaluation takes no time.
            if link_count >= YIELD_INTERVAL_LINKS && tokio::runtime::Handle::try_current().is_ok() {
                link_count = 0;
                tokio::task::yield_now().await;
            }
        }
        Vec::from_iter(early_reads)
    }

    fn build_summary(
        &self,
        document: &ProvenRead,
        links: &[&ProvenRead],
        source: &ProvenRead,
    ) -> Result<ObjectSummary, Error> {
        let ancestor = links.last().and_then(|it| Some(it.parent()?.document.clone()));
        let status = source.status();
        if status == ObjectStatus::Deleted && ancestor.is_some() && self.deletion_filter.is_active()
        {
            return Err(Unavailable::UnconfirmedDeletion.into());
        }
        Ok(ObjectSummary { status, ancestor, ..ObjectSummary::new(document) })
    }
}

impl CallContext<'_> {
    /// See [`Client::read_summaries`].
    pub(super) async fn read_summaries(
        self,
        objects: &[ObjectKey],
    ) -> Vec<Result<ObjectSummary, Error>> {
        let deletion_filter = DeletionFilter::new(self.state);
        let reads = Vec::from_iter(objects.iter().map(|&object| Read::Header { object }));
        let headers = self.read_many(&reads).await;
        // Nearly every check decides the status, and a stopped cell delays only the checks that need it.
        let children = headers.iter().flatten().filter(|header| header.parent().is_some());
        let checks =
            Vec::from_iter(children.map(|it| PlannedCheck::for_status(*it.read().object())));
        let mut results = CheckCall::new(self, checks).run_steps().await.into_iter();
        let mut ancestry = Ancestry::default();
        let mut outcomes = Vec::from_iter(headers.into_iter().map(|header| {
            let header = match header {
                Ok(header) => header,
                Err(error) => return Some(Err(error)),
            };
            let summary = ObjectSummary::new(&header);
            let outcome = match header.parent().and_then(|_| results.next()) {
                Some(Ok(check)) => summary.inherit_status(check),
                Some(Err(error)) => Some(Err(error)),
                None => Some(Ok(summary)),
            };
            if outcome.is_none() {
                ancestry.insert_document(header);
            }
            outcome
        }));
        let chains =
            WholeChains { context: self, deletion_filter, ancestry, errors: HashMap::new() };
        chains.resolve_statuses(objects, &mut outcomes).await;
        unwrap_results(outcomes)
    }
}

impl Client {
    /// Returns the status and the version of `object`.
    pub async fn read_summary(&self, object: ObjectKey) -> Result<ObjectSummary, Error> {
        unwrap_single(self.read_summaries(&[object]).await)
    }

    /// Returns the summary of each of `objects`, in order. A document inherits the status of its whole
    /// chain, also of a cycle or of an overlong one, in which checks deny.
    pub async fn read_summaries(&self, objects: &[ObjectKey]) -> Vec<Result<ObjectSummary, Error>> {
        self.begin_call().read_summaries(objects).await
    }
}
