//! The handlers of the endpoints. Their JSON fields are those of the command line.

pub(crate) mod acls;
pub(crate) mod authzen;
mod batch;
pub(crate) mod changes;
pub(crate) mod checks;
mod cursor;
mod listings;
pub(crate) mod reads;
pub(crate) mod restore;
pub(crate) mod revoke_all;
mod write_inputs;
pub(crate) mod writes;

use freshledger_client::Client;
use freshledger_protocol::PublicKey;
use tokio_util::sync::CancellationToken;

use crate::access::AccessControl;
use crate::check_limiter::CheckLimiter;
use crate::metrics::Metrics;
use crate::readiness::Readiness;
use crate::request_body::BodyBudget;
use crate::restore::Restore;

/// What all requests share.
pub(crate) struct State {
    pub(crate) client: Client,
    pub(crate) root_key: PublicKey,
    pub(crate) public_url: Option<String>,
    pub(crate) access: AccessControl,
    pub(crate) readiness: Readiness,
    pub(crate) metrics: Metrics,
    pub(crate) restore: Restore,
    pub(crate) body_budget: BodyBudget,
    pub(crate) check_limiter: CheckLimiter,
    pub(crate) shutdown: CancellationToken,
}
