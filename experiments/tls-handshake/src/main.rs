//! Runs TLS 1.3 handshakes in memory, and prints the median time of each side.

use std::error::Error;
use std::sync::Arc;
use std::time::{Duration, Instant};

use rcgen::{CertificateParams, CertifiedIssuer, KeyPair, SignatureAlgorithm};
use rcgen::{PKCS_ECDSA_P256_SHA256, PKCS_ED25519, PKCS_RSA_SHA256};
use rustls::crypto::aws_lc_rs::{cipher_suite, default_provider, kx_group};
use rustls::crypto::{CryptoProvider, SupportedKxGroup};
use rustls::{ClientConfig, ClientConnection, Connection, RootCertStore};
use rustls::{ServerConfig, ServerConnection};

const HANDSHAKE_COUNT: usize = 2_000;

type Configs = (Arc<ClientConfig>, Arc<ServerConfig>);
type Result<T> = std::result::Result<T, Box<dyn Error>>;

fn build_configs(
    key_type: &'static SignatureAlgorithm,
    key_exchange: &'static dyn SupportedKxGroup,
    ticket_count: usize,
) -> Result<Configs> {
    let root_key = KeyPair::generate_for(&PKCS_ED25519)?;
    let root = CertifiedIssuer::self_signed(CertificateParams::default(), root_key)?;
    let key = KeyPair::generate_for(key_type)?;
    let certificate = CertificateParams::new(["node".to_owned()])?.signed_by(&key, &root)?;
    let provider = Arc::new(CryptoProvider {
        cipher_suites: vec![cipher_suite::TLS13_AES_128_GCM_SHA256],
        kx_groups: vec![key_exchange],
        ..default_provider()
    });
    let mut roots = RootCertStore::empty();
    roots.add(root.der().clone())?;
    let mut client = ClientConfig::builder_with_provider(provider.clone())
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots)
        .with_no_client_auth();
    client.resumption = rustls::client::Resumption::disabled();
    let mut server = ServerConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(vec![certificate.der().clone()], key.serialize_der().try_into()?)?;
    server.send_tls13_tickets = ticket_count;
    Ok((Arc::new(client), Arc::new(server)))
}

/// Returns the client's time, the server's time, and the bytes that both sent.
fn run_handshake((client, server): &Configs) -> Result<([Duration; 2], usize)> {
    let started_at = Instant::now();
    let client = ClientConnection::new(client.clone(), "node".try_into()?)?;
    let mut times = [started_at.elapsed(), Duration::ZERO];
    let mut sides: [Connection; 2] = [client.into(), ServerConnection::new(server.clone())?.into()];
    let (mut flight, mut byte_count) = (Vec::new(), 0);
    for index in [0, 1, 0, 1, 0] {
        let (side, started_at) = (&mut sides[index], Instant::now());
        let mut input = &flight[..];
        while !input.is_empty() {
            side.read_tls(&mut input)?;
            side.process_new_packets()?;
        }
        flight.clear();
        while side.wants_write() {
            byte_count += side.write_tls(&mut flight)?;
        }
        times[index] += started_at.elapsed();
    }
    assert!(sides.iter().all(|side| !side.is_handshaking()));
    Ok((times, byte_count))
}

fn main() -> Result<()> {
    let started_at = Instant::now();
    default_provider().secure_random.fill(&mut [0; 32]).map_err(rustls::Error::from)?;
    println!("first random bytes of the process: {:?}", started_at.elapsed());
    for (name, key_type, key_exchange, ticket_count) in [
        ("Ed25519, X25519", &PKCS_ED25519, kx_group::X25519, 0),
        ("Ed25519, X25519, 2 tickets", &PKCS_ED25519, kx_group::X25519, 2),
        ("Ed25519, P-256", &PKCS_ED25519, kx_group::SECP256R1, 0),
        ("Ed25519, X25519MLKEM768", &PKCS_ED25519, kx_group::X25519MLKEM768, 0),
        ("ECDSA P-256, X25519", &PKCS_ECDSA_P256_SHA256, kx_group::X25519, 0),
        ("RSA 2048, X25519", &PKCS_RSA_SHA256, kx_group::X25519, 0),
    ] {
        let configs = build_configs(key_type, key_exchange, ticket_count)?;
        let samples = (0..HANDSHAKE_COUNT).map(|_| run_handshake(&configs));
        let mut samples = samples.collect::<Result<Vec<_>>>()?;
        let [client, server] = [0, 1].map(|side| {
            samples.sort_by_key(|(times, _)| times[side]);
            samples[HANDSHAKE_COUNT / 2].0[side].as_micros()
        });
        println!("{name}: server {server} us, client {client} us, {} bytes", samples[0].1);
    }
    Ok(())
}
