//! What the port for clients needs of its process, which is a node or a dedicated gateway.

use std::sync::Arc;
use std::time::Instant;

use freshledger_protocol::wire::Refusal;
use freshledger_protocol::{FormatVersion, SignedCredential};
use freshledger_replica::RequestHandle;
use freshledger_service::{Action, Backend, Completion, Query, Service};
use freshledger_transport::NodeTls;
use freshledger_wire::{Greeting, Response};
use tokio::sync::watch;

use super::caller::Caller;
use super::credentials::Credentials;
use crate::events::CompletionSender;
use crate::gateway::GatewayHandle;
use crate::metrics::Metrics;

pub(crate) trait ClientHost: Send + Sync + 'static {
    type Backend: ConnectionBackend;

    fn get_tls(&self) -> &NodeTls;
    fn get_service(&self) -> &Arc<Service<CompletionSender>>;
    fn get_metrics(&self) -> &Metrics;
    fn get_format_version(&self) -> &watch::Sender<FormatVersion>;
    fn get_gateway(&self) -> &GatewayHandle;
    fn build_greeting(&self) -> Greeting;
    fn create_backend(
        self: &Arc<Self>,
        completions: CompletionSender,
        credentials: Arc<Credentials>,
        caller: Caller,
        credential: SignedCredential,
    ) -> Self::Backend;

    fn deliver_notifications(&self) {
        let now = Instant::now();
        while let Some((connection, notification)) = self.get_service().poll_notification(now) {
            drop(connection.send(Completion::Notified(notification)));
        }
    }
}

/// The process as one connection sees it.
pub(crate) trait ConnectionBackend: Backend + Send + Sync + 'static {
    /// Starts an [`Action::Certify`], whose widening writes end at `deadline`, or a proof. A process
    /// without shards gets neither.
    fn start_shard_work(self: Arc<Self>, action: Action, deadline: Option<Instant>);
    /// Cancels the certification of a request whose connection has closed.
    fn cancel_request(&self, handle: RequestHandle);
    fn answer_query(
        self: Arc<Self>,
        query: Query,
    ) -> impl Future<Output = Result<Response, Refusal>> + Send;
}
