//! The authenticated party of a client connection.

use freshledger_merkle::state::Key;
use freshledger_protocol::{Credential, NodeId, ObjectKey};

/// Who is at the other end of a connection.
#[derive(Clone, Copy)]
pub(crate) enum Caller {
    /// With the state key of the credential's header.
    Client(Credential, Key),
    /// A node that forwards its clients' credentials, and has none itself.
    Gateway(NodeId),
}

impl Caller {
    pub(super) fn for_client(credential: Credential) -> Self {
        Self::Client(credential, ObjectKey::for_credential(credential.id).to_header_key())
    }
}
