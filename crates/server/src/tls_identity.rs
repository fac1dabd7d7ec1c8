//! Loads a node's TLS certificate, and reloads it when its file changes.

use std::time::Duration;

use freshledger_transport::{FileError, NodeTls, TlsIdentity};

use crate::NodeConfig;
use crate::copied_files::sync_trees;
use crate::metrics::Metrics;

const TLS_IDENTITY_POLL_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) fn load_tls(config: &NodeConfig) -> Result<NodeTls, FileError> {
    NodeTls::new(&config.root_public_key, &load_tls_identity(config)?)
        .map_err(|error| FileError::new(&config.tls_identity_file, error))
}

fn load_tls_identity(config: &NodeConfig) -> Result<TlsIdentity, FileError> {
    let identity = TlsIdentity::load(&config.tls_identity_file)?;
    if identity.node() != config.id {
        let reason =
            format!("the certificate names node {}; expected {}", identity.node(), config.id);
        return Err(FileError::new(&config.tls_identity_file, reason));
    }
    Ok(identity)
}

/// Reloads the certificate whenever the contents of its file change.
pub(crate) fn watch_tls_identity(
    config: &NodeConfig,
    tls: &NodeTls,
    metrics: &Metrics,
    handle_poll: impl Fn(),
) {
    let path = &config.tls_identity_file;
    let (mut attempted_contents, mut is_loaded) = (None, false);
    loop {
        handle_poll();
        let contents = std::fs::read(path).ok();
        let is_new = contents != attempted_contents;
        // The error of an attempt may be transient, such as a lack of file descriptors.
        if is_new || !is_loaded {
            attempted_contents = contents;
            let result = load_tls_identity(config).and_then(|identity| {
                sync_trees([path])?;
                tls.replace_identity(&identity).map_err(|error| FileError::new(path, error))
            });
            is_loaded = result.is_ok();
            match result {
                Ok(()) => tracing::info!(?path, "loaded the TLS certificate"),
                Err(error) if is_new => {
                    tracing::error!(%error, "keeping the previous TLS certificate")
                }
                Err(_) => {}
            }
            metrics.tls_expiry_unix_seconds.set(tls.get_expiry_unix_seconds() as i64);
        }
        std::thread::sleep(TLS_IDENTITY_POLL_INTERVAL);
    }
}
