//! The state that all steps of a call's writes share, and the results that they exchange.

use std::time::SystemTime;

use freshledger_protocol::{CredentialRole, ShardId};
use freshledger_verifier::{WriteProof, WriteReceipt, WriteRequest};
use freshledger_wire::RequiredRole;
use freshledger_wire::filter_changes::FilterChange;
use rand::SeedableRng;
use rand::rngs::StdRng;

use super::Receipt;
use super::chain_reads::KnownChains;
use super::stray_ids::{StrayId, list_stray_ids};
use crate::call::CallContext;
use crate::clock_reading::ClockReading;
use crate::{Client, DeletionPolicy, Error};

pub(super) type ProofResult = Result<WriteProof, Error>;
pub(super) type IndexedResult = (usize, Result<Receipt, Error>);

/// The writes of one call.
#[derive(Clone, Copy)]
pub(super) struct WritePipeline<'a> {
    pub(super) context: CallContext<'a>,
    pub(super) client: &'a Client,
    /// The deadline of `context` on the wall clock.
    pub(super) wall_deadline: Option<SystemTime>,
    pub(super) has_exact_ids: bool,
    pub(super) known_chains: Option<&'a KnownChains>,
    /// Whether later writes of the batch wait for these, and so need a part of the timeout.
    pub(super) has_successors: bool,
}

impl<'a> WritePipeline<'a> {
    pub(super) fn new(client: &'a Client) -> Self {
        let context = client.begin_call();
        let timeout_at = ClockReading::new(context.runtime).to_wall_deadline(context.deadline);
        let wall_deadline = timeout_at.into_iter().chain(client.get_wall_deadline()).min();
        Self {
            context,
            client,
            wall_deadline,
            has_exact_ids: client.has_exact_ids(),
            known_chains: None,
            has_successors: false,
        }
    }

    /// Returns a pipeline for ids that come from the ledger, and so cannot be mistyped.
    pub(super) fn with_exact_ids(self) -> Self {
        Self { has_exact_ids: true, ..self }
    }

    pub(super) fn with_known_chains(self, known_chains: Option<&'a KnownChains>) -> Self {
        Self { known_chains, ..self }
    }

    pub(super) fn with_context(self, context: CallContext<'a>) -> Self {
        Self { context, ..self }
    }

    /// Returns the context for reads that precede a batch's writes. An unavailable shard must leave
    /// time for the writes that do not need it.
    pub(super) fn halve_timeout(self) -> CallContext<'a> {
        let half_timeout = (self.context.deadline - self.context.runtime.get_time()) / 2;
        CallContext { deadline: self.context.deadline - half_timeout, ..self.context }
    }

    pub(super) fn find_stray_ids(self, request: &WriteRequest) -> Option<Vec<StrayId>> {
        (!self.has_exact_ids).then(|| list_stray_ids(request.body())).filter(|ids| !ids.is_empty())
    }

    pub(super) fn validate_write(self, request: &WriteRequest) -> Result<ShardId, Error> {
        let body = request.body();
        body.validate()?;
        request.validate_required_role()?;
        FilterChange::validate_absence(body)?;
        self.context.state.check_role(body.get_required_role())?;
        if self.client.get_deletion_policy() == DeletionPolicy::Override {
            self.context.state.check_role(CredentialRole::Admin)?;
        }
        let shard = body.compute_shard(self.context.state.shard_count);
        request.validate_base_head(shard)?;
        Ok(self.context.validate_shard(shard)?)
    }

    pub(super) fn create_generator(self) -> StdRng {
        StdRng::from_seed(self.context.runtime.generate_seed())
    }
}

pub(super) fn find_receipt(proof: &ProofResult) -> Option<WriteReceipt> {
    if let Ok(WriteProof::Logged { receipt, .. }) = proof { Some(*receipt) } else { None }
}
