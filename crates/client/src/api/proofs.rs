//! Reads that keep their responses, so that they can be verified offline.

use std::sync::Arc;

use freshledger_protocol::wire::{CertifiedResponse, ShardRequest};
use freshledger_protocol::{Identifier, Nonce, Principal, Role};
use freshledger_verifier::{
    CheckRecorder, HistoryRecorder, Recorder, SavedCheck, SavedHistory, TrustedManifest,
};

use super::deletion_filter::DeletionFilter;
use crate::call::{Call, CallContext};
use crate::job::Work;
use crate::{Client, Error, Unavailable};
use freshledger_wire::schedule::Class;

impl CallContext<'_> {
    /// Sends `requests` under `nonce`, and returns the verified responses.
    async fn record_step(
        self,
        requests: Vec<ShardRequest>,
        nonce: Nonce,
    ) -> Result<Vec<CertifiedResponse>, Error> {
        // Every request begins before the nonce is sent to any node: jobs start at the first wait.
        let mut call = Call::new(self);
        for request in requests {
            let shard = request.shard;
            let pending = self.state.trust.lock().tracker.begin_request(
                nonce,
                self.class == Class::Bulk,
                vec![request],
            );
            call.add_job(shard, (), |reply| Work::Record(Arc::new(pending), reply));
        }
        call.collect_results().await
    }
}

impl Client {
    /// Performs a check and keeps its proof, which can be verified offline for the result's nonce.
    pub async fn check_with_proof(
        &self,
        document: &Identifier,
        principal: &Principal,
    ) -> Result<SavedCheck, Error> {
        self.check_with_metered_proof(document, principal, |_| Ok(())).await
    }

    /// Like [`Self::check_with_proof`]. `admit_bytes` gets the encoded size of each step's responses
    /// before they are kept, and its error ends the call.
    pub async fn check_with_metered_proof<E: From<Error>>(
        &self,
        document: &Identifier,
        principal: &Principal,
        admit_bytes: impl FnMut(usize) -> Result<(), E>,
    ) -> Result<SavedCheck, E> {
        self.record_check(document, principal, None, admit_bytes).await
    }

    /// Like [`Self::check_with_metered_proof`]. With a `sufficient_role`, it proves a [decision](Self::decide).
    pub async fn record_check<E: From<Error>>(
        &self,
        document: &Identifier,
        principal: &Principal,
        sufficient_role: Option<Role>,
        mut admit_bytes: impl FnMut(usize) -> Result<(), E>,
    ) -> Result<SavedCheck, E> {
        let context = self.begin_call();
        let create_recorder = |manifest| {
            CheckRecorder::with_sufficient_role(
                manifest,
                document.clone(),
                principal.clone(),
                sufficient_role,
            )
        };
        loop {
            let started_at = context.runtime.get_unix_time();
            let deletion_filter = DeletionFilter::new(context.state);
            let saved: SavedCheck =
                self.run_recorder(create_recorder, || context, &mut admit_bytes).await?;
            if deletion_filter.is_unconfirmed(&saved.result) {
                return Err(Error::from(Unavailable::UnconfirmedDeletion).into());
            }
            // No signature covers the client's clock, so the file cannot decide by it. If the grant
            // has expired since `started_at`, the signers' clocks can prove that in a new recording.
            match saved.result.grant.as_ref().and_then(|grant| grant.expires_at) {
                Some(expires_at) if expires_at <= started_at => {
                    return Err(Error::from(Unavailable::DisputedExpiry).into());
                }
                Some(expires_at) if expires_at <= context.runtime.get_unix_time() => {}
                _ => return Ok(saved),
            }
        }
    }

    /// Reads every write to `document` and keeps the proofs, which can be verified offline for the
    /// nonce of the result's `header_read`. The timeout applies to each page of leaves.
    pub async fn read_history_with_proof(
        &self,
        document: &Identifier,
    ) -> Result<SavedHistory, Error> {
        self.read_history_with_metered_proof(document, |_| Ok(())).await
    }

    /// Like [`Self::read_history_with_proof`], with the `admit_bytes` of [`Self::check_with_metered_proof`].
    pub async fn read_history_with_metered_proof<E: From<Error>>(
        &self,
        document: &Identifier,
        admit_bytes: impl FnMut(usize) -> Result<(), E>,
    ) -> Result<SavedHistory, E> {
        let create_recorder = |manifest| HistoryRecorder::new(manifest, document.clone());
        self.run_recorder(create_recorder, || self.begin_call(), admit_bytes).await
    }

    /// Performs the steps of a recorder. `get_context` supplies the deadline of each step.
    async fn run_recorder<'a, R: Recorder, E: From<Error>>(
        &self,
        create_recorder: impl Fn(TrustedManifest) -> R,
        get_context: impl Fn() -> CallContext<'a>,
        mut admit_bytes: impl FnMut(usize) -> Result<(), E>,
    ) -> Result<R::Saved, E> {
        loop {
            let manifest = self.manifest();
            let mut recorder = create_recorder(manifest.clone());
            loop {
                let seed = get_context().runtime.generate_seed();
                let (requests, nonce) = (recorder.build_requests(), recorder.derive_nonce(seed));
                let responses = get_context().record_step(requests, nonce).await;
                if !manifest.includes(&self.manifest()) {
                    // A proof holds one manifest, so the recording starts again under the new one.
                    break;
                }
                let responses = responses?;
                admit_bytes(borsh::object_length(&responses).expect("every length fits in a u32"))?;
                if let Some(saved) =
                    recorder.handle_responses(seed, responses).map_err(Error::from)?
                {
                    return Ok(saved);
                }
            }
        }
    }
}
