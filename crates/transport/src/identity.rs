//! A node's TLS key and its X.509 certificate, issued by the cluster's root key.

use std::path::Path;
use std::time::{Duration, SystemTime};

use aws_lc_rs::signature::Ed25519KeyPair;
use freshledger_protocol::{NodeId, PublicKey};
use rcgen::{
    CertificateParams, DistinguishedName, DnType, ExtendedKeyUsagePurpose, Issuer, KeyPair,
    PKCS_ED25519,
};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, TrustAnchor};

use crate::{FileAccess, FileError, PrivateKey, read_text_file, write_file_atomically};

/// The validity of a new certificate: five years.
pub const CERTIFICATE_VALIDITY_DEFAULT: Duration = Duration::from_secs(5 * 365 * 24 * 3600);

const FILE_HEADER: &str = "freshledger-tls-identity v1";
const ROOT_COMMON_NAME: &str = "freshledger root";
/// A name in every node's certificate, for a client that knows an address and no node id.
const CLUSTER_DOMAIN: &str = "freshledger.internal";

/// A node's TLS private key and certificate. One file holds both, so a renewal is atomic.
pub struct TlsIdentity {
    text: String,
    pub(crate) certificate: CertificateDer<'static>,
    pub(crate) key: PrivateKeyDer<'static>,
    node: NodeId,
}

impl TlsIdentity {
    /// Creates a key for `node`, and a certificate that expires `validity` from now.
    ///
    /// The certificate is valid from 1975, so a restored machine whose clock is behind accepts it.
    pub fn issue(root_key: &PrivateKey, node: NodeId, validity: Duration) -> Self {
        let build_text = || -> Result<String, Box<dyn std::error::Error>> {
            let root_pkcs8 = Ed25519KeyPair::from_seed_unchecked(&root_key.seed)?.to_pkcs8v1()?;
            let mut root = CertificateParams::default();
            root.distinguished_name = build_distinguished_name(ROOT_COMMON_NAME);
            let issuer = Issuer::new(root, KeyPair::try_from(root_pkcs8.as_ref())?);

            let names = [format_node_name(node), CLUSTER_DOMAIN.to_owned()];
            let mut parameters = CertificateParams::new(names)?;
            parameters.distinguished_name = build_distinguished_name(&format!("node {node}"));
            parameters.not_after = (SystemTime::now() + validity).into();
            parameters.extended_key_usages =
                vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
            let key = KeyPair::generate_for(&PKCS_ED25519)?;
            let certificate = parameters.signed_by(&key, &issuer)?;
            Ok(format!("{FILE_HEADER}\n{}{}", certificate.pem(), key.serialize_pem()))
        };
        let text = build_text().expect("the certificate parameters are valid");
        Self::parse(text).expect("an issued identity is well formed")
    }

    /// Reads the PEM file at `path`.
    pub fn load(path: &Path) -> Result<Self, FileError> {
        Self::parse(read_text_file(path)?).map_err(|reason| FileError::new(path, reason))
    }

    /// Atomically replaces the file at `path`, with mode 0600.
    pub fn save(&self, path: &Path) -> Result<(), FileError> {
        write_file_atomically(path, self.text.as_bytes(), FileAccess::Private)
    }

    /// Returns the node that the certificate names.
    pub fn node(&self) -> NodeId {
        self.node
    }

    fn parse(text: String) -> Result<Self, String> {
        if text.lines().next() != Some(FILE_HEADER) {
            return Err(format!("expected the first line `{FILE_HEADER}`"));
        }
        let certificate = CertificateDer::from_pem_slice(text.as_bytes())
            .map_err(|_| "the PEM certificate is missing or corrupt")?;
        let key = PrivateKeyDer::from_pem_slice(text.as_bytes())
            .map_err(|_| "the PEM private key is missing or corrupt")?;
        let node = parse_node_id(&certificate).ok_or("the certificate names no node")?;
        Ok(Self { text, certificate, key, node })
    }
}

impl std::fmt::Debug for TlsIdentity {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("TlsIdentity").field("node", &self.node).finish_non_exhaustive()
    }
}

fn build_distinguished_name(common_name: &str) -> DistinguishedName {
    let mut name = DistinguishedName::new();
    name.push(DnType::CommonName, common_name);
    name
}

fn format_node_name(node: NodeId) -> String {
    format!("node-{node}.{CLUSTER_DOMAIN}")
}

/// Returns the name that the certificate of `node`, or of any node, holds.
pub(crate) fn build_server_name(node: Option<NodeId>) -> ServerName<'static> {
    let name = node.map_or_else(|| CLUSTER_DOMAIN.to_owned(), format_node_name);
    ServerName::try_from(name).expect("the name is a valid DNS name")
}

/// Returns the node that `certificate` names, without verifying its issuer.
pub(crate) fn parse_node_id(certificate: &CertificateDer<'_>) -> Option<NodeId> {
    webpki::EndEntityCert::try_from(certificate).ok()?.valid_dns_names().find_map(|name| {
        let label = name.strip_suffix(CLUSTER_DOMAIN)?.strip_suffix('.')?;
        label.strip_prefix("node-")?.parse().ok().map(NodeId)
    })
}

/// Builds the trust anchor from the bare `root_key`, so that nobody needs a root certificate.
pub(crate) fn build_trust_anchor(root_key: &PublicKey) -> TrustAnchor<'static> {
    // DER of SET { SEQUENCE { OID commonName, UTF8String } }, up to the string's contents.
    const LENGTH: u8 = ROOT_COMMON_NAME.len() as u8;
    const NAME_PREFIX: &[u8] = &[0x31, LENGTH + 9, 0x30, LENGTH + 7, 6, 3, 0x55, 4, 3, 12, LENGTH];
    // DER of SEQUENCE { OID Ed25519 } and of the header of a 32-byte BIT STRING (RFC 8410).
    const KEY_PREFIX: &[u8] = &[0x30, 5, 6, 3, 0x2b, 0x65, 0x70, 3, 33, 0];
    TrustAnchor {
        subject: [NAME_PREFIX, ROOT_COMMON_NAME.as_bytes()].concat().into(),
        subject_public_key_info: [KEY_PREFIX, &root_key.0].concat().into(),
        name_constraints: None,
    }
}
