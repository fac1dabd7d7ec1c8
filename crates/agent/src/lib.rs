//! A local HTTP/JSON and AuthZEN front end on the verifying client.
//!
//! The agent keeps no answer. Each request becomes a call on one shared
//! [`Client`](freshledger_client::Client), which batches concurrent calls under a new nonce and
//! stores the trusted heads. `docs/reference/agent.md` is the manual, and `openapi.json` the
//! interface.

mod access;
mod caller;
mod check_limiter;
mod deadline;
mod endpoints;
mod error;
mod input;
mod json_types;
mod limits;
mod listener;
mod metrics;
mod pause_monitor;
mod read_memory;
mod readiness;
mod request_body;
mod request_head;
mod response;
mod restore;
mod router;
mod send_timeout;
mod server;
mod socket_events;
mod spool;
mod unread_input;

pub use listener::StartError;
pub use readiness::ForkHandler;
pub use server::{Agent, AgentOptions};
