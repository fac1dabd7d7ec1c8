//! Authenticates credentials and remembers which are revoked.

use std::collections::HashSet;

use freshledger_merkle::state::{Key, PageAccess, PageError, StateTree};
use freshledger_protocol::wire::Refusal;
use freshledger_protocol::{
    Credential, CredentialId, CredentialRole, Header, ObjectStatus, PublicKey, SignedCredential,
    decode,
};
use freshledger_replica::{CredentialVerifier, VerifiedCredential};
use parking_lot::RwLock;

pub(crate) struct Credentials {
    verifier: CredentialVerifier,
    /// Only a shortcut: each answer is checked against its own certified state, every other response
    /// against the applied state, and the state machine rejects a revoked credential's writes.
    revoked: RwLock<HashSet<CredentialId>>,
}

impl Credentials {
    pub(crate) fn new(root_key: PublicKey) -> Self {
        Self { verifier: CredentialVerifier::new(root_key), revoked: RwLock::default() }
    }

    pub(crate) fn authenticate(
        &self,
        signed: SignedCredential,
    ) -> Result<VerifiedCredential, Refusal> {
        self.verifier.verify(signed).map_err(|_| {
            Refusal::Unauthorized("this cluster's root key did not sign the credential".into())
        })
    }

    pub(crate) fn authorize(
        &self,
        credential: Credential,
        required_role: CredentialRole,
    ) -> Result<(), Refusal> {
        let Credential { id, role } = credential;
        if self.revoked.read().contains(&id) {
            return Err(Refusal::Unauthorized(format!("credential {id} is revoked")));
        }
        if role < required_role {
            let reason =
                format!("credential {id} has role {role}; the request needs {required_role}");
            return Err(Refusal::Unauthorized(reason));
        }
        Ok(())
    }

    /// Refuses `credential` if the committed `state` holds a revocation at its header's `key`.
    pub(crate) fn authorize_in_state(
        &self,
        credential: Credential,
        key: &Key,
        state: &StateTree,
        access: PageAccess,
    ) -> Result<Result<(), Refusal>, PageError> {
        let Some(value) = state.get_with_access(key, access)? else { return Ok(Ok(())) };
        let header: Header = decode(&value).expect("the state machine stores valid headers");
        if header.status == ObjectStatus::Deleted {
            self.revoked.write().insert(credential.id);
        }
        Ok(self.authorize(credential, CredentialRole::Checker))
    }
}
