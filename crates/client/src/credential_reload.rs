//! Makes the client's credential and its lists of hosts follow their files.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use freshledger_protocol::SignedCredential;
use freshledger_transport::{FileError, TextFile};
use tokio::task::spawn_blocking;

use crate::ClientConfig;
use crate::credential::CurrentCredential;
use crate::state::ClientState;

const RELOAD_INTERVAL: Duration = Duration::from_secs(1);

/// Adopts each new credential and list of `config`. The previous one stays in use while a file is invalid.
pub(crate) async fn reload_periodically(state: Arc<ClientState>, config: ClientConfig) {
    let mut was_valid = true;
    loop {
        tokio::time::sleep(RELOAD_INTERVAL).await;
        let (state, config) = (Arc::clone(&state), config.clone());
        let reload_files = move || {
            // First, so that a learner whose removal caused a rotation does not get the new credential.
            config.load_learner_list().into_iter().for_each(|it| state.update_learner_list(it));
            state.hosts.lock().merge_hosts(&config.load_hosts());
            reload_credential(&state, config.credential_file)
        };
        let Ok(result) = spawn_blocking(reload_files).await else { return };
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
