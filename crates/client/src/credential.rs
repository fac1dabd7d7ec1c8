//! The client's credential and its role.

use std::sync::{Arc, OnceLock};

use freshledger_protocol::{CredentialRole, PublicKey, SignedCredential};
use parking_lot::Mutex;

pub(crate) struct CurrentCredential {
    pub(crate) signed: SignedCredential,
    /// `None` if the root key did not sign the credential. An access check never computes it.
    role: OnceLock<Option<CredentialRole>>,
    /// Why a node refused it in a search for a newer manifest, until the next manifest or connection.
    pub(crate) search_refusal: Mutex<Option<String>>,
}

impl CurrentCredential {
    pub(crate) fn new(signed: SignedCredential) -> Arc<Self> {
        Arc::new(Self { signed, role: OnceLock::new(), search_refusal: Mutex::default() })
    }

    pub(crate) fn get_role(&self, root_key: &PublicKey) -> Option<CredentialRole> {
        *self.role.get_or_init(|| self.signed.verify(root_key).ok().map(|it| it.role))
    }
}
