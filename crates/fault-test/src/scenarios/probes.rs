//! Scripted calls on a document that the random workload never touches. They are recorded too.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use freshledger_client::ClientOptions;
use freshledger_protocol::{NodeId, ObjectStatus, Role, ShardId};
use freshledger_wire::NodeStatus;

use super::harness::{Harness, PROGRESS_TIMEOUT, wait_until};
use crate::history::{Call, ReadValue, Reply};
use crate::model::{ANYONE_SLOT, Change, Kind, MEMBER_ROLE, ObjectId, WriteCall};
use crate::workload::RecordingClient;

/// The slot of the user whose access a scenario grants and revokes.
pub(super) const USER_SLOT: u8 = 0;
pub(super) const GRANT: Change = Change::Grant(USER_SLOT, Role::Editor);
pub(super) const PUBLIC_GRANT: Change = Change::Grant(ANYONE_SLOT, Role::Viewer);
pub(super) const MEMBERSHIP: Change = Change::Grant(USER_SLOT, MEMBER_ROLE);
pub(super) const REVOCATION: Change = Change::Revoke(USER_SLOT);
pub(super) const ALLOWED: ReadValue = ReadValue::Decision(ObjectStatus::Active, Some(Role::Editor));
pub(super) const DENIED: ReadValue = ReadValue::Decision(ObjectStatus::Active, None);
/// The timeout of a call that need not be answered.
pub(super) const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
const STATUS_TIMEOUT: Duration = Duration::from_secs(1);

impl Harness {
    /// Creates a client without heads, so that nothing but the certificate rejects a stale answer.
    pub(super) fn create_client(&self, coordinator: Option<NodeId>) -> RecordingClient {
        let find_id = |host: NodeId| {
            let mut members = self.parts.heads.manifest().members().map(|member| member.id);
            members.find(|id| id.to_host() == host).unwrap_or(host)
        };
        let options =
            ClientOptions { coordinator: coordinator.map(find_id), ..ClientOptions::default() };
        let mut learners = self.cluster.list_learners().expect("the harness wrote the list");
        learners.retain(|learner| Some(learner.id) == coordinator);
        RecordingClient::with_learners(&self.recorder, self.parts.clone(), options, &learners)
    }

    pub(super) fn execute_until_answered(
        &self,
        client: &RecordingClient,
        call: Call,
    ) -> Result<Reply> {
        wait_until(&format!("{call:?} is answered through {:?}", client.coordinator), || {
            Ok(Some(self.runtime.block_on(client.execute_call(call))).filter(Reply::is_answer))
        })
    }

    pub(super) fn allocate_document(&mut self) -> ObjectId {
        self.next_tenant += 1;
        ObjectId { tenant: self.next_tenant, kind: Kind::Document, index: 0 }
    }

    /// Returns a new document to which the user has access.
    pub(super) fn create_granted_document(&mut self) -> Result<ObjectId> {
        let document = self.allocate_document();
        self.write_change(None, document, GRANT)?;
        Ok(document)
    }

    /// Like [`Self::create_granted_document`], on a shard without random calls until the faults end.
    pub(super) fn create_quiet_document(&mut self) -> Result<ObjectId> {
        let document = self.allocate_document();
        self.quiet_shard = None;
        let quiet_shard = self.pool.shard_locks.quiesce_shard(self.compute_shard(document));
        self.quiet_shard = Some(self.runtime.block_on(quiet_shard));
        self.write_change(None, document, GRANT)?;
        Ok(document)
    }

    /// Returns a certified size of the shard of `object`.
    pub(super) fn fetch_size(&self, client: &RecordingClient, object: ObjectId) -> Result<u64> {
        match self.execute_until_answered(client, Call::ReadHeader(object))? {
            Reply::Read { size, .. } => Ok(size),
            reply => bail!("the header read of {object:?} gave {reply:?}"),
        }
    }

    /// Records one read of `document` through `coordinator`, with its signers. It need not be answered.
    ///
    /// It is not a check, which could fail on the account's shard and so hide a stale answer.
    pub(super) fn probe_coordinator(&self, coordinator: NodeId, document: ObjectId) -> Result<()> {
        let client = self.create_client(Some(coordinator)).with_timeout(PROBE_TIMEOUT);
        let reply = self.runtime.block_on(client.execute_only_call(Call::ReadHeader(document)));
        self.log_action(&format!("read through {coordinator:?}: {reply:?}"))
    }

    /// Returns as soon as `change` is acknowledged through `coordinator`.
    pub(super) fn write_change(
        &self,
        coordinator: Option<NodeId>,
        document: ObjectId,
        change: Change,
    ) -> Result<()> {
        self.execute_write(&self.create_client(coordinator), WriteCall::new(document, change))
    }

    /// Like [`Self::write_change`], with a fixed base, so that no tag is needed to identify the write.
    pub(super) fn write_untagged_change(&self, object: ObjectId, change: Change) -> Result<()> {
        let client = self.create_client(None);
        let base_size = Some(self.fetch_size(&client, object)?);
        self.execute_write(&client, WriteCall { base_size, ..WriteCall::new(object, change) })
    }

    pub(super) fn execute_write(&self, client: &RecordingClient, write: WriteCall) -> Result<()> {
        let call = Call::Write(write);
        let reply = self.execute_until_answered(client, call)?;
        // A deletion that is repeated after an unknown outcome is rejected if the first one applied.
        let is_deletion = write.changes.0 == Change::SetStatus(ObjectStatus::Deleted);
        ensure!(is_deletion || matches!(reply, Reply::Written { .. }), "{call:?} gave {reply:?}");
        Ok(())
    }

    /// Waits until `client` answers the user's check, and fails unless the answer is `expected`.
    pub(super) fn expect_answer(
        &self,
        client: &RecordingClient,
        document: ObjectId,
        expected: ReadValue,
    ) -> Result<()> {
        let reply = self.execute_until_answered(client, Call::Check(document, USER_SLOT))?;
        let is_expected = matches!(reply, Reply::Read { value, .. } if value == expected);
        ensure!(is_expected, "expected {expected:?} through {:?}: {reply:?}", client.coordinator);
        Ok(())
    }

    /// Expects that each of `nodes`, as the coordinator, denies the user.
    pub(super) fn expect_denial(&self, nodes: &[NodeId], document: ObjectId) -> Result<()> {
        let mut clients = nodes.iter().map(|node| self.create_client(Some(*node)));
        clients.try_for_each(|client| self.expect_answer(&client, document, DENIED))
    }

    /// Expects that `nodes` acknowledge a grant and its revocation, and then each deny the user.
    pub(super) fn expect_service(&mut self, nodes: &[NodeId]) -> Result<()> {
        let document = self.allocate_document();
        self.write_change(nodes.first().copied(), document, GRANT)?;
        self.write_change(nodes.last().copied(), document, REVOCATION)?;
        self.expect_denial(nodes, document)
    }

    /// Returns the status of `node`, unless it does not answer.
    pub(super) fn fetch_status(&self, node: NodeId) -> Option<NodeStatus> {
        let client = self.create_client(None).with_timeout(STATUS_TIMEOUT);
        self.runtime.block_on(client.inner.get_node_status(node)).ok()
    }

    /// Returns the page at `path` of the monitoring port of `node`. An error status fails.
    pub(super) fn fetch_page(&self, node: NodeId, path: &str) -> Result<String> {
        let config = ureq::Agent::config_builder().proxy(None);
        let agent = config.timeout_global(Some(PROGRESS_TIMEOUT)).build().new_agent();
        let address = self.cluster.load_node_config(node)?.metrics_listen_address;
        Ok(agent.get(format!("http://{address}/{path}")).call()?.body_mut().read_to_string()?)
    }

    /// Returns the sum over `nodes` of the metric `name`, which has no labels.
    pub(super) fn sum_metric(&self, nodes: &[NodeId], name: &str) -> Result<u64> {
        let fetch_value = |node: &NodeId| {
            let page = self.fetch_page(*node, "metrics")?;
            let value = page.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' '));
            Ok(value
                .with_context(|| format!("node {node} has no metric {name}"))?
                .parse::<u64>()?)
        };
        nodes.iter().map(fetch_value).sum()
    }

    /// Records the positions of `nodes`, and returns whether all have `size` leaves of the shard of `object`.
    pub(super) fn is_applied(&self, nodes: &[NodeId], object: ObjectId, size: u64) -> bool {
        nodes.iter().all(|node| {
            let status =
                self.fetch_status(*node).inspect(|status| self.recorder.record_positions(status));
            status.is_some_and(|status| {
                status.replicas[self.compute_shard(object).index()].size >= size
            })
        })
    }

    pub(super) fn wait_until_applied(
        &self,
        nodes: &[NodeId],
        object: ObjectId,
        size: u64,
    ) -> Result<()> {
        let event = format!("{nodes:?} have applied size {size}");
        wait_until(&event, || Ok(self.is_applied(nodes, object, size).then_some(())))
    }

    pub(super) fn compute_shard(&self, document: ObjectId) -> ShardId {
        self.recorder.header.compute_shard(document)
    }

    /// Returns the members in random order, except that the leader of `document` is the first.
    pub(super) fn list_members_from_leader(&mut self, document: ObjectId) -> Result<Vec<NodeId>> {
        let shard = self.compute_shard(document);
        let leader = wait_until(&format!("shard {shard} has a leader"), || {
            Ok(self.cluster.get_status()?.shards[shard.index()].leader)
        })?;
        let mut nodes = self.shuffle_members();
        nodes.sort_by_key(|node| *node != leader);
        Ok(nodes)
    }
}
