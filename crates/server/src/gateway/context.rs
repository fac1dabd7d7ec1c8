//! State that a dedicated gateway's tasks share.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use freshledger_protocol::{FormatVersion, NodeId};
use freshledger_service::Service;
use freshledger_transport::NodeTls;
use parking_lot::Mutex;
use tokio::sync::watch;

use super::GatewayHandle;
use crate::clients::PauseDetector;
use crate::events::CompletionSender;
use crate::metrics::Metrics;

pub(crate) struct GatewayContext {
    pub(super) node: NodeId,
    pub(super) gateway: GatewayHandle,
    pub(super) pauses: Mutex<PauseDetector>,
    pub(super) metrics: Metrics,
    pub(super) tls: NodeTls,
    pub(super) service: Arc<Service<CompletionSender>>,
    pub(super) format_version: watch::Sender<FormatVersion>,
    /// Whether the last answer of a cell has listed this gateway.
    pub(super) is_enrolled: AtomicBool,
}
