//! Authenticates credentials and remembers which are revoked.

use std::collections::{HashMap, HashSet};

use freshledger_merkle::state::{Key, PageAccess, PageError, StateTree};
use freshledger_protocol::wire::Refusal;
use freshledger_protocol::{
    Credential, CredentialId, CredentialRole, Header, ObjectStatus, PublicKey, SignedCredential,
    decode,
};
use parking_lot::RwLock;

/// Both collections are bounded by the number of credentials that the root key has signed.
pub(super) struct Credentials {
    root_key: PublicKey,
    /// A herd shares few credentials, so this saves a signature check on most connections.
    verified: RwLock<HashMap<SignedCredential, Credential>>,
    /// Only a shortcut: each answer is checked against its own certified state, every other response
    /// against the applied state, and the state machine rejects a revoked credential's writes.
    revoked: RwLock<HashSet<CredentialId>>,
}

impl Credentials {
    pub(super) fn new(root_key: PublicKey) -> Self {
        Self { root_key, verified: RwLock::default(), revoked: RwLock::default() }
    }

    pub(super) fn authenticate(&self, signed: SignedCredential) -> Result<Credential, Refusal> {
        if let Some(credential) = self.verified.read().get(&signed) {
            return Ok(*credential);
        }
        let credential = *signed.verify(&self.root_key).map_err(|_| {
            Refusal::Unauthorized("this cluster's root key did not sign the credential".into())
        })?;
        self.verified.write().insert(signed, credential);
        Ok(credential)
    }

    pub(super) fn authorize(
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
    pub(super) fn authorize_in_state(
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
