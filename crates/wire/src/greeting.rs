//! What a node tells a client before its first request.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use freshledger_protocol::{GreetingSizes, SignedSizes, deserialize_trailer, serialize_trailer};

use crate::{AvoidedShares, Endpoint};

/// The frame that a node sends with its TLS handshake, if the client asks for it by ALPN.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Greeting {
    /// The quorum sizes that this node has observed.
    pub sizes: Vec<u64>,
    /// Those that another member has observed, if the node holds a statement.
    pub statement: Option<SignedSizes>,
    /// The members that are slow or down.
    #[borsh(serialize_with = "serialize_trailer", deserialize_with = "deserialize_trailer")]
    pub shares: Option<AvoidedShares>,
    /// `Some(false)`. Release 0.3.0 stated whether it had a complete account filter. It is
    /// present only after `shares`.
    #[borsh(serialize_with = "serialize_trailer", deserialize_with = "deserialize_trailer")]
    pub has_complete_filter: Option<bool>,
    /// The cell's learners that serve clients, if any. It is present only after `has_complete_filter`.
    #[borsh(serialize_with = "serialize_trailer", deserialize_with = "deserialize_trailer")]
    pub learners: Option<Arc<[Endpoint]>>,
    /// The cluster's dedicated gateways and spares. It is present, after `learners`, if this node serves
    /// [`Call`](freshledger_protocol::call::Call)s, which begins with format version 5.
    #[borsh(serialize_with = "serialize_trailer", deserialize_with = "deserialize_trailer")]
    pub gateways: Option<Arc<[Endpoint]>>,
}

impl From<Greeting> for GreetingSizes {
    fn from(Greeting { sizes, statement, .. }: Greeting) -> Self {
        Self { sizes, statement }
    }
}
