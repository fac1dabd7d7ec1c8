//! Answers an operator's manifest or list of learners only once the node would still hold it after
//! a crash.

use std::sync::Arc;

use freshledger_protocol::wire::Refusal;
use freshledger_replica::consensus::MembershipError;
use freshledger_transport::FileError;
use tokio::sync::{Mutex, oneshot};
use tokio::task::spawn_blocking;

#[derive(Default)]
pub(crate) struct InstallationReplies {
    /// Held during a save, so that requests which are repeated on a hung disk take one thread.
    queue: Arc<Mutex<()>>,
}

impl InstallationReplies {
    /// Sends the result of `save_file` to `reply`, unless the core's `result` is a refusal.
    ///
    /// The task shares the core's thread, so it starts after the flush that updates the stores.
    pub(crate) fn spawn_reply<T: Send + 'static>(
        &self,
        result: Result<(), MembershipError>,
        save_file: impl FnOnce() -> Result<T, FileError> + Send + 'static,
        reply: oneshot::Sender<Result<T, Refusal>>,
    ) {
        if let Err(error) = result {
            return drop(reply.send(Err(error.into())));
        }
        let queue = Arc::clone(&self.queue);
        tokio::spawn(async move {
            let _guard = queue.lock().await;
            let Ok(result) = spawn_blocking(save_file).await else { return };
            drop(reply.send(result.map_err(|error| {
                tracing::error!(%error, "cannot save an operator's change");
                Refusal::Storage("the node cannot save the change; see its log".to_owned())
            })));
        });
    }
}
