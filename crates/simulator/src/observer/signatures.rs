//! Checks R1 to R3: each signed head against what the replicas had truly applied.

use freshledger_protocol::{Cell, Certificate, Head, NodeId, ShardMask};
use freshledger_wire::{Greeting, NodeStatus, ReplicaState};

use super::{Observer, Timestamp};
use crate::violation::check_property;
use crate::{Counter, Property, Violation};

impl Observer {
    pub(crate) fn record_members(&mut self, cell: &Cell) {
        for shard in cell.shards.iter() {
            let members = cell.members.iter().map(|member| member.id).collect();
            self.shards[shard.index()].positions.epoch_members.insert(cell.epoch, members);
        }
    }

    /// Records the commit positions of the process that runs on the host `host_id`.
    pub(crate) fn record_status(&mut self, host_id: u64, status: &NodeStatus) {
        for (index, history) in self.shards.iter_mut().enumerate() {
            if !status.replicas.iter().any(|replica| replica.shard.index() == index) {
                history.positions.record_sample(status.node, self.now, None);
            }
        }
        for replica in &status.replicas {
            let now = self.take_timestamp();
            let positions = &mut self.shards[replica.shard.index()].positions;
            let size = positions.record_applied_size(status.node, host_id, replica.size);
            let is_active = replica.state >= ReplicaState::Backfilling;
            positions.record_sample(status.node, now, is_active.then_some(size));
            let previous_size = positions.majority_times.len() as u64;
            if size > previous_size {
                for _ in previous_size..positions.compute_majority_size() {
                    let now = self.take_timestamp();
                    self.shards[replica.shard.index()].positions.majority_times.push(now);
                }
            }
        }
    }

    /// Records that the process of `node` has ended, or that its host is suspended.
    pub(crate) fn record_stop(&mut self, node: NodeId) {
        let now = self.take_timestamp();
        self.shards.iter_mut().for_each(|shard| shard.positions.record_sample(node, now, None));
    }

    /// Checks that a majority has applied every size in `greeting`. R4 rests on that in a restore.
    pub(crate) fn check_greeting(
        &self,
        greeting: &Greeting,
        shards: ShardMask,
    ) -> Result<(), Violation> {
        let signed_sizes = greeting.statement.iter().map(|statement| &statement.sizes);
        for sizes in signed_sizes.chain([&greeting.sizes]) {
            for (shard, size) in shards.iter().zip(sizes) {
                let history = &self.shards[shard.index()];
                let majority_size = history.positions.find_majority_size(Timestamp::NEVER);
                check_property!(
                    AtomicAllow,
                    *size <= majority_size,
                    "{greeting:?} has size {size}, but a majority has applied only {majority_size}"
                );
            }
        }
        Ok(())
    }

    /// Checks R1 and R2 for `head`, which `certificate` certifies for a nonce from `created_at`.
    pub(crate) fn check_certificate(
        &mut self,
        created_at: Timestamp,
        certificate: &Certificate,
        head: &Head,
    ) -> Result<(), Violation> {
        let Head { shard, size, .. } = *head;
        let history = &self.shards[shard.index()];
        let majority_size = history.positions.find_majority_size(created_at);
        check_property!(
            MajorityApplied,
            size >= majority_size,
            "shard {shard} was served at size {size} after a majority applied size {majority_size}"
        );
        let has_unacknowledged_write = majority_size > history.find_accepted_size(created_at);
        self.statistics
            .add_count(Counter::AnswerAfterUnacknowledgedWrite, has_unacknowledged_write.into());
        (certificate.signatures.iter())
            .filter(|signature| signature.shard_mask.contains(shard))
            .try_for_each(|signature| {
                self.check_signature(Property::CommitPosition, created_at, signature.node, head)
            })
    }

    /// Checks that `signer` may sign `head` for a nonce from `created_at`. If not, it has violated
    /// `property`.
    pub(crate) fn check_signature(
        &self,
        property: Property,
        created_at: Timestamp,
        signer: NodeId,
        head: &Head,
    ) -> Result<(), Violation> {
        let Head { shard, size, .. } = *head;
        let positions = &self.shards[shard.index()].positions;
        let applied_size = positions.find_applied_size(signer);
        let reason = match positions.find_lowest_active_size(signer, created_at) {
            None => "was not active after the nonce".to_owned(),
            Some(size_min) if size < size_min => format!("had applied size {size_min}"),
            Some(_) if size > applied_size => format!("has applied only size {applied_size}"),
            Some(_) => return Ok(()),
        };
        let detail = format!("node {signer} signed shard {shard} at size {size}, but {reason}");
        Err(Violation { property, detail })
    }
}
