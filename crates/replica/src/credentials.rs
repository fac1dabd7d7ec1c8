//! Verifies clients' credentials.

use std::collections::HashMap;

use freshledger_protocol::{Credential, InvalidSignature, PublicKey, SignedCredential, SigningKey};
use parking_lot::RwLock;

/// A credential that the root key has signed. It may be revoked.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct VerifiedCredential {
    credential: Credential,
    signed: SignedCredential,
}

impl VerifiedCredential {
    /// Signs `credential` with `root_key`.
    pub fn issue(credential: Credential, root_key: &SigningKey) -> Self {
        Self { credential, signed: SignedCredential::new(credential, root_key) }
    }

    /// Returns the id and the role.
    pub fn get_credential(&self) -> Credential {
        self.credential
    }

    /// Returns the bearer secret, with which a learner shows a voter that a client has presented it.
    pub fn get_signed(&self) -> &SignedCredential {
        &self.signed
    }
}

/// Checks each credential's signature once. Its memory is bounded by the number of credentials that
/// the root key has signed.
#[derive(Debug)]
pub struct CredentialVerifier {
    root_key: PublicKey,
    verified: RwLock<HashMap<SignedCredential, Credential>>,
}

impl CredentialVerifier {
    /// Creates a verifier of the credentials that `root_key` has signed.
    pub fn new(root_key: PublicKey) -> Self {
        Self { root_key, verified: RwLock::default() }
    }

    /// Verifies the signature of `signed`.
    pub fn verify(&self, signed: SignedCredential) -> Result<VerifiedCredential, InvalidSignature> {
        if let Some(&credential) = self.verified.read().get(&signed) {
            return Ok(VerifiedCredential { credential, signed });
        }
        let credential = *signed.verify(&self.root_key)?;
        self.verified.write().insert(signed.clone(), credential);
        Ok(VerifiedCredential { credential, signed })
    }
}
