//! The requests of one page: the state of every shard's indexes, the page's reads, and any checks that
//! those leave open. Through a gateway, each takes one trip.

use std::sync::Arc;

use freshledger_listing::{
    Candidate, GATEWAY_ITEM_COUNT_MAX, ListingQuery, PageRequest, PageStep, Position,
    evaluate_listing, list_start_reads,
};
use freshledger_planner::PlannedCheck;
use freshledger_protocol::{
    CredentialRole, ObjectKey, ObjectKind, ObjectStatus, Principal, Read, Role, ShardId, UnixTime,
    encode,
};
use freshledger_verifier::{
    CheckDriver, CheckResult, CheckStep, DecidingGrant, DenialReason, Goals, ProvenRead, Query,
    ResultSet,
};
use freshledger_wire::schedule::Class;

use super::items::BuildItem;
use crate::api::checks::CheckCall;
use crate::api::deletion_filter::DeletionFilter;
use crate::api::unwrap_single;
use crate::call::CallContext;
use crate::job::{CallItem, Work};
use crate::{Error, Unavailable};

/// A page of more items is background work.
const INTERACTIVE_ITEM_COUNT_MAX: u32 = 256;
/// A short page is continued only during its timeout divided by this.
const FILL_TIME_DIVISOR: u32 = 4;
/// A larger request, whose position records many folders, is not sent to a gateway.
const GATEWAY_REQUEST_BYTES_MAX: usize = 128 << 10;

type Grants = Vec<Option<Box<DecidingGrant>>>;

pub(super) struct PageCall<'a> {
    context: CallContext<'a>,
    query: &'a ListingQuery,
    limit: u32,
    /// Whether a gateway finds the reads.
    has_gateway_step: bool,
}

impl<'a> PageCall<'a> {
    pub(super) fn new(context: CallContext<'a>, query: &'a ListingQuery, limit: u32) -> Self {
        let class = if limit <= INTERACTIVE_ITEM_COUNT_MAX { Class::Read } else { Class::Bulk };
        context.state.routes.record_listing(limit <= GATEWAY_ITEM_COUNT_MAX);
        let is_direct = context.state.routes.is_direct();
        let has_gateway_step = !is_direct && limit <= GATEWAY_ITEM_COUNT_MAX;
        let context = CallContext { is_direct, ..context.with_class(class) };
        Self { context, query, limit, has_gateway_step }
    }

    /// Returns the items from `position` on, and where the next page begins, if there is one.
    pub(super) async fn fetch_items<Item>(
        mut self,
        position: Option<&Position>,
        build_item: BuildItem<Item>,
    ) -> Result<(Vec<Item>, Option<Position>), Error> {
        let CallContext { runtime, deadline, .. } = self.context;
        let fill_deadline =
            runtime.get_time() + (deadline - runtime.get_time()) / FILL_TIME_DIVISOR;
        let deletion_filter = DeletionFilter::new(self.context.state);
        let (position, now, sizes) = self.begin_page(position).await?;
        self.context.has_started = true;
        let mut request = PageRequest { query: self.query.clone(), position, limit: self.limit };
        let mut items = Vec::new();
        loop {
            let (mut candidates, mut next, mut results) =
                self.find_candidates(&request, now).await?;
            // The records that have replaced that access may follow an earlier read, but not a later one.
            if results.list_results().any(|it| may_have_ended_access(it, &sizes)) {
                (candidates, next, results) = self.find_candidates(&request, now).await?;
            }
            let grants = self.check_candidates(&candidates, &results).await?;
            let pairs = candidates.into_iter().zip(grants);
            items.extend(pairs.filter_map(|(candidate, grant)| build_item(candidate, grant)));
            request.limit = self.limit - items.len() as u32;
            match next {
                Some(next) if request.limit > 0 && runtime.get_time() < fill_deadline => {
                    request.position = next
                }
                next if items.is_empty() || !deletion_filter.is_active() => {
                    return Ok((items, next));
                }
                next => return self.refuse_deleted_parent().await.map(|()| (items, next)),
            }
        }
    }

    /// Fails if the query lists the children of a deleted folder, which an application would purge.
    async fn refuse_deleted_parent(&self) -> Result<(), Error> {
        let ListingQuery::Children(parent) = self.query else { return Ok(()) };
        let summaries = self.context.read_summaries(&[ObjectKey::for_document(parent)]).await;
        match unwrap_single(summaries)?.status {
            ObjectStatus::Deleted => Err(Unavailable::UnconfirmedDeletion.into()),
            _ => Ok(()),
        }
    }

    /// Returns the valid position of the page, the latest of the clocks, and each shard's size. Every old
    /// record is then below a head of this client, so that the checks need no second step.
    async fn begin_page(
        &self,
        position: Option<&Position>,
    ) -> Result<(Position, UnixTime, Vec<u64>), Error> {
        let CallContext { state, runtime, .. } = self.context;
        state.check_role(CredentialRole::Reader)?;
        let mut reads = list_start_reads(state.shard_count);
        let is_for_groups = matches!(self.query, ListingQuery::Groups(_));
        let object = ObjectKey::for_first_account(ShardId(0));
        reads.extend(is_for_groups.then_some(Read::Time { object }));
        let results = collect_results(self.context.read_many(&reads).await)?;
        let times = results.iter().filter_map(|result| result.signers_time());
        let now = times.fold(runtime.get_unix_time(), Ord::max);
        let states = &results[..state.shard_count.into()];
        let position = match position {
            Some(position) => position.resume_listing(states)?,
            None => Position::new(states, now)?,
        };
        Ok((position, now, states.iter().map(|state| state.size()).collect()))
    }

    async fn find_candidates(
        &self,
        request: &PageRequest,
        now: UnixTime,
    ) -> Result<(Vec<Candidate>, Option<Position>, ResultSet), Error> {
        let page = self.has_gateway_step.then(|| encode(request));
        let mut results = match page.filter(|page| page.len() <= GATEWAY_REQUEST_BYTES_MAX) {
            Some(page) => {
                let build_work = |reply| Work::Check(CallItem::Listing(page.into()), reply);
                Arc::unwrap_or_clone(self.context.run_job(ShardId(0), build_work).await?)
            }
            None => ResultSet::default(),
        };
        loop {
            match evaluate_listing(request, now, |read| results.find_result(read).map(|it| &**it))?
            {
                PageStep::Finished(candidates, next) => return Ok((candidates, next, results)),
                PageStep::Missing(reads) => {
                    let found = collect_results(self.context.read_many(&reads).await)?;
                    found.into_iter().for_each(|result| _ = results.insert_result(result));
                }
            }
        }
    }

    /// Returns the grant by which each of `candidates` has the query's role, if it does.
    ///
    /// A decision for a candidate's predicted role proves that role with one path. Only if a record has
    /// changed or expired meanwhile does a whole check follow.
    async fn check_candidates(
        &self,
        candidates: &[Candidate],
        results: &ResultSet,
    ) -> Result<Grants, Error> {
        let (mut grants, required_role) = match self.query {
            ListingQuery::Documents(query) => {
                (self.decide_from_results(&query.principal, candidates, results), query.role)
            }
            ListingQuery::Principals(query) => (vec![None; candidates.len()], query.role),
            ListingQuery::Groups(_) => (vec![None; candidates.len()], Role::Viewer),
            ListingQuery::Children(_) | ListingQuery::Grants(_) => {
                return Ok(vec![None; candidates.len()]);
            }
        };
        // A check can miss every grant while access moves between two paths, so such a denial is repeated.
        let mut has_no_grant = vec![false; candidates.len()];
        for is_decision in [true, false] {
            let open = candidates.iter().enumerate().filter(|(index, _)| grants[*index].is_none());
            let checks = open.filter_map(|(index, candidate)| {
                let (query, role) = self.build_decision_query(candidate)?;
                let query = match is_decision {
                    true => query,
                    false => (role > required_role || has_no_grant[index])
                        .then(|| query.with_goals(Goals::RESTORE))?,
                };
                Some((index, PlannedCheck::for_query(query)))
            });
            let (indexes, checks): (Vec<_>, Vec<_>) = checks.unzip();
            if !checks.is_empty() {
                let results =
                    collect_results(CheckCall::new(self.context, checks).run_steps().await)?;
                for (index, result) in indexes.into_iter().zip(results) {
                    has_no_grant[index] = result.reason == Some(DenialReason::NoGrant);
                    grants[index] = find_allowing_grant(result, required_role);
                }
            }
        }
        Ok(grants)
    }

    /// Returns the query for the predicted role of `candidate`, with that role, unless it is proven.
    fn build_decision_query(&self, candidate: &Candidate) -> Option<(Query, Role)> {
        let (document, principal, role) = match (self.query, candidate) {
            (ListingQuery::Documents(query), Candidate::Document(document, role)) => {
                (document, &query.principal, *role)
            }
            (ListingQuery::Principals(query), Candidate::Principal(principal, role)) => {
                (&query.document, principal, *role)
            }
            (ListingQuery::Groups(member), Candidate::UnprovenGroup(item)) => {
                let query = Query::for_group(ObjectKey::for_group(&item.group), member.clone());
                return Some((query.without_account(), Role::Viewer));
            }
            _ => return None,
        };
        let (object, goals) = (ObjectKey::for_document(document), Goals::for_decision(role));
        Some((Query::for_document(object, principal.clone(), goals), role))
    }

    /// Checks each candidate with the page's own `results`, which nearly always suffice.
    fn decide_from_results(
        &self,
        principal: &Principal,
        candidates: &[Candidate],
        results: &ResultSet,
    ) -> Grants {
        let (now, mut template) = (self.context.runtime.get_unix_time(), None);
        Vec::from_iter(candidates.iter().map(|candidate| {
            let Candidate::Document(document, role) = candidate else { return None };
            let document = ObjectKey::for_document(document);
            let query = template
                .get_or_insert_with(|| Query::for_document(document, principal.clone(), Goals::ALL))
                .with_read_document(document, *role);
            let subject = results.find_result(query.get_subject_read())?;
            let mut driver = CheckDriver::new(query);
            driver.record_results(std::slice::from_ref(subject));
            driver.set_client_time(now);
            let CheckStep::Decided(result) = driver.decide_check(results) else { return None };
            find_allowing_grant(result, *role)
        }))
    }
}

/// Returns whether `result` shows no membership, an inactive document or a block, and its object has
/// changed since its shard had the size in `sizes`.
fn may_have_ended_access(result: &ProvenRead, sizes: &[u64]) -> bool {
    let is_denying = match result.read() {
        Read::Entry { object, .. } if object.kind == ObjectKind::Group => {
            result.entries().is_empty()
        }
        Read::Access { .. } => result.status() != ObjectStatus::Active,
        _ => result.block().is_some_and(|block| block.is_blocked),
    };
    is_denying && result.version() >= Some(sizes[result.shard().index()])
}

fn find_allowing_grant(result: CheckResult, required_role: Role) -> Option<Box<DecidingGrant>> {
    result.grant.filter(|_| result.decision.role() >= Some(required_role))
}

/// Returns all values, or the most severe error.
fn collect_results<T>(results: Vec<Result<T, Error>>) -> Result<Vec<T>, Error> {
    let errors = results.iter().filter_map(|result| result.as_ref().err());
    match errors.max_by_key(|error| error.get_severity()) {
        Some(error) => Err(error.clone()),
        None => results.into_iter().collect(),
    }
}
