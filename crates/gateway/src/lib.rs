//! Merges the calls of many clients into few requests to the cells, and splits the answers.
//!
//! The crate performs no I/O and reads no clock, so the server and the simulator run the same code.
//! No promise about reads or acknowledgements depends on it: a client verifies everything that a
//! [`Gateway`] sends. It is trusted only to answer no call whose credential a cell has refused.
//!
//! | Module | Job |
//! | --- | --- |
//! | [`checks`] | rounds that follow parents and groups across all cells |
//! | [`shard_lanes`] | rounds of the reads and writes that a client has chosen, each for one cell |
//! | [`round_tree`] | the tree of a round's nonces and anchors |
//! | [`upstream`] | what the cells have sent: certificates, log nodes and signs of life |
//! | [`downstream`] | open calls, and what each connection has been sent |

#![forbid(unsafe_code)]

mod checks;
mod context;
mod downstream;
mod gateway;
mod links;
mod messages;
mod round_tree;
mod shard_lanes;
mod tuning;
mod upstream;

pub use gateway::Gateway;
pub use messages::{
    CallId, ConnectionId, Delivery, IncomingCall, Output, RequestId, Statistics, UnsentBytes,
    UpstreamRequest,
};
