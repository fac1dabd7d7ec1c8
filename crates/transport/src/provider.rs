//! The TLS algorithms, with all randomness taken from the operating system.
//!
//! AWS-LC seeds its own generator from CPU jitter, which takes about 40 ms in each new process:
//! more than a whole restore. A handshake with this provider never uses that generator.

use std::sync::{Arc, LazyLock};

use aws_lc_rs::agreement::{self, PrivateKey, PublicKey, UnparsedPublicKey, X25519};
use rustls::crypto::aws_lc_rs::{cipher_suite, default_provider};
use rustls::crypto::{
    ActiveKeyExchange, CryptoProvider, GetRandomFailed, SecureRandom, SharedSecret,
    SupportedKxGroup,
};
use rustls::{Error, NamedGroup, PeerMisbehaved};

pub(crate) static PROVIDER: LazyLock<Arc<CryptoProvider>> = LazyLock::new(|| {
    Arc::new(CryptoProvider {
        cipher_suites: vec![cipher_suite::TLS13_AES_128_GCM_SHA256],
        kx_groups: vec![&X25519Group],
        secure_random: &SystemRandom,
        ..default_provider()
    })
});

#[derive(Debug)]
struct SystemRandom;

impl SecureRandom for SystemRandom {
    fn fill(&self, buffer: &mut [u8]) -> Result<(), GetRandomFailed> {
        getrandom::fill(buffer).map_err(|_| GetRandomFailed)
    }
}

#[derive(Debug)]
struct X25519Group;

impl SupportedKxGroup for X25519Group {
    fn start(&self) -> Result<Box<dyn ActiveKeyExchange>, Error> {
        let mut seed = [0; 32];
        SystemRandom.fill(&mut seed)?;
        let private_key = PrivateKey::from_private_key(&X25519, &seed).expect("any seed is valid");
        let public_key = private_key.compute_public_key().expect("any key has a public key");
        Ok(Box::new(X25519Exchange { private_key, public_key }))
    }

    fn name(&self) -> NamedGroup {
        NamedGroup::X25519
    }
}

struct X25519Exchange {
    private_key: PrivateKey,
    public_key: PublicKey,
}

impl ActiveKeyExchange for X25519Exchange {
    fn complete(self: Box<Self>, peer_key: &[u8]) -> Result<SharedSecret, Error> {
        let peer_key = UnparsedPublicKey::new(&X25519, peer_key);
        let error = PeerMisbehaved::InvalidKeyShare.into();
        agreement::agree(&self.private_key, peer_key, error, |secret| Ok(secret.into()))
    }

    fn pub_key(&self) -> &[u8] {
        self.public_key.as_ref()
    }

    fn group(&self) -> NamedGroup {
        NamedGroup::X25519
    }
}

#[cfg(test)]
mod tests {
    use rustls::crypto::aws_lc_rs::kx_group;

    use super::*;

    #[test]
    fn key_exchange_agrees_with_the_default_implementation() {
        let (own, default) = (X25519Group.start().unwrap(), kx_group::X25519.start().unwrap());
        let (own_key, default_key) = (own.pub_key().to_vec(), default.pub_key().to_vec());
        assert_ne!(own_key, X25519Group.start().unwrap().pub_key());
        let secrets = (own.complete(&default_key).unwrap(), default.complete(&own_key).unwrap());
        assert_eq!(secrets.0.secret_bytes(), secrets.1.secret_bytes());
    }

    #[test]
    fn key_exchange_rejects_low_order_and_truncated_keys() {
        assert!(X25519Group.start().unwrap().complete(&[0; 32]).is_err());
        assert!(X25519Group.start().unwrap().complete(&[9; 31]).is_err());
    }
}
