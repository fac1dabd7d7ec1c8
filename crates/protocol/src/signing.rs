//! Ed25519 signatures over domain-separated canonical encodings.

use std::fmt;
use std::sync::Arc;

use aws_lc_rs::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};
use borsh::{BorshDeserialize, BorshSerialize};
use sha2::{Digest, Sha256};

use crate::{ClusterId, encode};

/// A structure that can be signed. Its domain keeps the signature from serving another purpose.
pub trait Signable: BorshSerialize {
    /// A unique NUL-terminated prefix.
    const DOMAIN: &[u8];

    /// Returns the signed bytes: the domain, then the canonical encoding.
    fn to_message(&self) -> Vec<u8> {
        [Self::DOMAIN, &encode(self)].concat()
    }
}

/// An Ed25519 signature.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Signature(pub [u8; 64]);

/// A signature that the key did not make over the message.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("invalid signature")]
pub struct InvalidSignature;

/// An Ed25519 public key.
#[derive(
    Debug,
    Clone,
    Copy,
    PartialEq,
    Eq,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    serde::Serialize,
    serde::Deserialize,
)]
pub struct PublicKey(#[serde(with = "hex")] pub [u8; 32]);

impl PublicKey {
    /// Checks that `signature` is this key's signature of `value`.
    pub fn verify<T: Signable>(
        &self,
        value: &T,
        signature: &Signature,
    ) -> Result<(), InvalidSignature> {
        UnparsedPublicKey::new(&ED25519, &self.0)
            .verify(&value.to_message(), &signature.0)
            .map_err(|_| InvalidSignature)
    }

    /// Returns the id of the cluster whose root key this is.
    pub fn to_cluster_id(&self) -> ClusterId {
        ClusterId(Sha256::digest(self.0).into())
    }
}

/// An Ed25519 private key: a node's, or the cluster's root key.
#[derive(Clone)]
pub struct SigningKey(Arc<Ed25519KeyPair>);

impl SigningKey {
    /// Derives the key from a secret, uniformly random `seed`.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self(Arc::new(
            Ed25519KeyPair::from_seed_unchecked(seed).expect("every 32-byte seed is valid"),
        ))
    }

    /// Returns the matching public key.
    pub fn public_key(&self) -> PublicKey {
        PublicKey(self.0.public_key().as_ref().try_into().expect("a public key has 32 bytes"))
    }

    /// Signs `value`.
    pub fn sign<T: Signable>(&self, value: &T) -> Signature {
        Signature(
            self.0.sign(&value.to_message()).as_ref().try_into().expect("a signature has 64 bytes"),
        )
    }
}

impl fmt::Debug for SigningKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "SigningKey(public: {})", hex::encode(self.public_key().0))
    }
}

/// A value with its signature.
#[derive(Clone, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Signed<T> {
    pub(crate) value: T,
    pub(crate) signature: Signature,
}

impl<T: Signable> Signed<T> {
    /// Signs `value` with `key`.
    pub fn new(value: T, key: &SigningKey) -> Self {
        Self { signature: key.sign(&value), value }
    }

    /// Returns the value if `key` signed it.
    pub fn verify(&self, key: &PublicKey) -> Result<&T, InvalidSignature> {
        key.verify(&self.value, &self.signature).map(|()| &self.value)
    }
}

impl<T> Signed<T> {
    /// Returns the value without checking its signature.
    pub fn get_unverified(&self) -> &T {
        &self.value
    }

    /// Like [`Self::get_unverified`], by value.
    pub fn into_unverified(self) -> T {
        self.value
    }
}

// The signature is omitted, because a credential's signature is a bearer secret.
impl<T: fmt::Debug> fmt::Debug for Signed<T> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Signed").field("value", &self.value).finish_non_exhaustive()
    }
}
