//! freshledger as the system under test.

mod agent_herd;
mod cluster;
mod load;
mod missed_writes;
mod old_heads;
mod reconcile;
mod session;

use std::path::Path;

use anyhow::Result;
use freshledger_client::{ClientConfig, ClientParts, SavedHeads, TrustedManifest};
use freshledger_protocol::{SignedCredential, SignedManifest};
use freshledger_transport::TextFile;

pub(crate) use self::agent_herd::AgentSystem;
pub(crate) use self::cluster::{LedgerCluster, find_endpoints};
pub(crate) use self::load::{ensure_dataset, load_part};
pub(crate) use self::reconcile::{ReconcileOptions, run_reconcile};
pub(crate) use self::session::LedgerSystem;

/// Reads a client's credential and manifest. Its head file is neither read nor written.
fn load_client_parts(config_path: &Path) -> Result<ClientParts> {
    let config = ClientConfig::load(config_path)?;
    let manifest =
        TrustedManifest::open(&config.root_key, SignedManifest::load(&config.manifest_file)?)?;
    Ok(ClientParts {
        credential: SignedCredential::load(&config.credential_file)?,
        heads: SavedHeads::new(manifest, []),
        seeds: config.seeds,
    })
}
