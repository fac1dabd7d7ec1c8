//! Makes the client's credential follow its file.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use freshledger_protocol::SignedCredential;
use freshledger_transport::{FileError, TextFile};
use tokio::task::spawn_blocking;

use crate::credential::CurrentCredential;
use crate::state::ClientState;

const RELOAD_INTERVAL: Duration = Duration::from_secs(1);

/// Adopts each new credential at `path`. The previous one stays in use while the file is invalid.
pub(crate) async fn reload_periodically(state: Arc<ClientState>, path: PathBuf) {
    let mut was_valid = true;
    loop {
        tokio::time::sleep(RELOAD_INTERVAL).await;
        let (state, path) = (Arc::clone(&state), path.clone());
        let Ok(result) = spawn_blocking(move || reload_credential(&state, path)).await else {
            return;
        };
        if let (true, Err(error)) = (std::mem::replace(&mut was_valid, result.is_ok()), result) {
            tracing::warn!(%error, "keeping the previous credential");
        }
    }
}

fn reload_credential(state: &ClientState, path: PathBuf) -> Result<(), FileError> {
    let credential = CurrentCredential::new(SignedCredential::load(&path)?);
    if credential.signed == state.get_credential().signed {
        return Ok(());
    }
    if credential.get_role(&state.root_key).is_none() {
        return Err(FileError::new(&path, "the cluster's root key did not sign it"));
    }
    *state.credential.lock() = credential;
    tracing::info!(?path, "using a new credential");
    Ok(())
}
