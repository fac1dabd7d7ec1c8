//! A dedicated gateway as one connection sees it.

use std::sync::Arc;
use std::time::{Duration, Instant};

use freshledger_protocol::wire::Refusal;
use freshledger_protocol::{ChainLink, CredentialRole, FormatVersion, ShardId, SignedCredential};
use freshledger_replica::RequestHandle;
use freshledger_service::{
    Action, Answer, AnswerJob, Backend, ChainFollower, Query, Service, StageTimes,
};
use freshledger_transport::NodeTls;
use freshledger_wire::schedule::Class;
use freshledger_wire::{Greeting, NodeStatus, RELEASE, Response, StatusDetails};
use tokio::sync::watch;

use super::GatewayHandle;
use super::context::GatewayContext;
use crate::clients::{Caller, ClientHost, ConnectionBackend, Credentials};
use crate::events::CompletionSender;
use crate::metrics::Metrics;

pub(crate) struct GatewayBackend {
    context: Arc<GatewayContext>,
    credentials: Arc<Credentials>,
    caller: Caller,
    credential: SignedCredential,
}

impl GatewayBackend {
    fn build_status(&self) -> NodeStatus {
        let details = StatusDetails {
            release: Some(RELEASE.to_owned()),
            supported_format_version: Some(FormatVersion::NEWEST.0),
            is_isolated: !self.context.is_enrolled.load(std::sync::atomic::Ordering::Relaxed),
            ..StatusDetails::default()
        };
        NodeStatus {
            node: self.context.node,
            incarnation: 0,
            manifest_version: self.context.gateway.upstream.manifest().version,
            waiting_for: Vec::new(),
            missing_segment_count: 0,
            replicas: Vec::new(),
            details,
        }
    }
}

impl Backend for GatewayBackend {
    fn is_gateway(&self) -> bool {
        true
    }

    fn find_pause(&self, now: Instant) -> Option<Duration> {
        self.context.pauses.lock().find_pause(now)
    }

    /// Only a request for shards of this node has a version, and the session refuses it.
    fn check_manifest_version(&self, _: u64) -> Result<(), Refusal> {
        Ok(())
    }

    fn take_missing_links(&self, follower: &mut ChainFollower, _: bool) -> Vec<ChainLink> {
        follower.take_missing_links(self.context.gateway.upstream.manifest().signed())
    }

    /// The cells look up the credential's revocation in each round.
    fn authorize(&self, role: CredentialRole) -> Result<(), Refusal> {
        match self.caller {
            Caller::Client(credential, _) => self.credentials.authorize(credential, role),
            Caller::Gateway(_) => Err(Refusal::Invalid("this node is only a gateway".to_owned())),
        }
    }

    fn prove_cached(&self, _: &AnswerJob) -> Option<Answer> {
        Some(Err(Refusal::NotActive))
    }

    fn record_latency(&self, class: Class, latency: Duration, stages: Option<StageTimes>) {
        self.context.metrics.record_request(class, latency, stages);
    }
}

impl ConnectionBackend for GatewayBackend {
    fn start_shard_work(self: Arc<Self>, _: Action, _: Option<Instant>) {
        unreachable!("a session without hosted shards refuses their requests");
    }

    fn cancel_request(&self, _: RequestHandle) {}

    async fn answer_query(self: Arc<Self>, query: Query) -> Result<Response, Refusal> {
        let gateway = &self.context.gateway;
        match query {
            Query::RelayedConsistencyProof { shard, from, to } => {
                gateway.relay_proof(&self.credential, shard, from, to).await
            }
            Query::Manifest => {
                let shard = ShardId(rand::random_range(0..gateway.upstream.manifest().shard_count));
                gateway.authorize_credential(shard, &self.credential).await?;
                Ok(Response::Manifest(gateway.upstream.manifest().signed().clone()))
            }
            Query::Status => Ok(Response::Status(self.build_status())),
            Query::DetailedStatus => {
                let status = self.build_status();
                let details = status.details.to_json();
                Ok(Response::DetailedStatus(status, details))
            }
            _ => Err(Refusal::Invalid("this node is only a gateway; ask a voter".to_owned())),
        }
    }
}

impl ClientHost for GatewayContext {
    type Backend = GatewayBackend;

    fn get_tls(&self) -> &NodeTls {
        &self.tls
    }

    fn get_service(&self) -> &Arc<Service<CompletionSender>> {
        &self.service
    }

    fn get_metrics(&self) -> &Metrics {
        &self.metrics
    }

    fn get_format_version(&self) -> &watch::Sender<FormatVersion> {
        &self.format_version
    }

    fn get_gateway(&self) -> &GatewayHandle {
        &self.gateway
    }

    fn build_greeting(&self) -> Greeting {
        self.gateway.extend_greeting(Greeting::default())
    }

    fn create_backend(
        self: &Arc<Self>,
        _: CompletionSender,
        credentials: Arc<Credentials>,
        caller: Caller,
        credential: SignedCredential,
    ) -> GatewayBackend {
        GatewayBackend { context: Arc::clone(self), credentials, caller, credential }
    }
}
