//! freshledger as the system under test.
//!
//! A **herd** client is created at its arrival time. It is ready when it has proven that each fresh
//! head extends its old one and has verified its working set, and it stays connected until the
//! run ends. Clients share no connection, TLS session, nonce or verification result. They share the
//! parsed manifest and credential, and keep their heads in memory, so a client's reading of its own
//! files is not measured. Each old head has its own size, uniform over the shard's log. The tool
//! obtains those heads before the run, from consistency proofs that it verifies. That also warms
//! the nodes' caches of the log, unless `--cold-cache` restarts them afterward.
//!
//! With **`--interface agent`**, each herd client is a new `freshledger agent` process with its own
//! `client.toml` and head file under `TMPDIR`. The file holds the same old heads, without
//! signatures. The time runs from the scheduled start of the process until its answer to
//! `/v1/checks` has been parsed, and the tool sends that request when the agent prints its first
//! line. The agent gets SIGTERM 1 s later. Each load process has at most 512 live agents, and a
//! client that waits for one counts that time. The fleet still uses the library. The tool needs
//! `freshledger` in its own directory, or `--program`.
//!
//! The **fleet** is `--fleet-clients` long-lived clients, which send `--write-rate` and
//! `--check-rate`. Each connects and fetches all heads before the run, and each call goes to a
//! random one. A write call holds one write; `--first-attempt-expiry` gives it an expiry. Half of
//! the check calls hold one check, and the rest 2 to 64, log-uniform. A client opens its spare
//! connections within 5 s of use, so give a run with a fault a longer `--warmup` than that.

mod agent_herd;
mod build;
mod cluster;
mod dataset_writes;
mod load;
mod missed_writes;
mod old_heads;
mod preparation;
mod reconcile;
mod session;

use std::path::Path;

use anyhow::Result;
use freshledger_client::{ClientConfig, ClientParts, SavedHeads, TrustedManifest};
use freshledger_protocol::{SignedCredential, SignedManifest};
use freshledger_transport::TextFile;

pub(crate) use self::agent_herd::AgentSystem;
pub(crate) use self::build::build_node;
pub(crate) use self::cluster::{LedgerCluster, find_endpoints};
pub(crate) use self::load::{ensure_dataset, load_part};
pub(crate) use self::reconcile::{ReconcileOptions, run_reconcile};
pub(crate) use self::session::LedgerSystem;
pub(crate) use self::session::format_checks;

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
