//! Records the commit positions of all members at a fixed interval.
//!
//! A status request starts no certification round, so sampling changes no floor and no head.

use std::sync::Arc;
use std::time::Duration;

use freshledger_client::ClientParts;
use freshledger_protocol::NodeId;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::Recorder;
use crate::injection::RawConnection;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(20);
const RECONNECT_DELAY: Duration = Duration::from_millis(100);
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(5);

/// One task for each member. Dropping it stops them.
#[derive(Default)]
pub(super) struct PositionSampler {
    members: Vec<NodeId>,
    tasks: JoinSet<()>,
}

impl PositionSampler {
    /// Samples the members in the manifest of `parts` from now on.
    pub(super) fn update_members(&mut self, recorder: &Arc<Recorder>, parts: &ClientParts) {
        let members = Vec::from_iter(parts.heads.manifest().members().map(|member| member.id));
        if members == self.members {
            return;
        }
        (self.members, self.tasks) = (members, JoinSet::new());
        for &node in &self.members {
            let (recorder, parts) = (Arc::clone(recorder), parts.clone());
            self.tasks.spawn(async move {
                while sample_node(&recorder, &parts, node).await.is_err() {
                    sleep(RECONNECT_DELAY).await;
                }
            });
        }
    }
}

/// Samples `node` until the connection fails.
async fn sample_node(recorder: &Recorder, parts: &ClientParts, node: NodeId) -> anyhow::Result<()> {
    let mut connection = timeout(RESPONSE_TIMEOUT, RawConnection::connect(parts, node)).await??;
    for request_id in 1..u64::MAX {
        let status = timeout(RESPONSE_TIMEOUT, connection.fetch_status(request_id)).await??;
        recorder.record_positions(&status);
        sleep(SAMPLE_INTERVAL).await;
    }
    Ok(())
}
