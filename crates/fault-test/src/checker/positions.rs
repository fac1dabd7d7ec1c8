//! Checks answers against the commit positions that nodes had reported: R1, R2 and R3.
//!
//! A size that a node has reported is a lower bound for all its later signatures, even after it
//! restarts with an old disk and reports less. Every applied leaf is committed, and a restarted
//! replica signs only after it has applied all that was committed before its start. So the
//! checker keeps each node's maximum, whatever the state of the replica. Samples are late and
//! incomplete, which can hide a violation but cannot cause a report.

use std::collections::BTreeMap;

use freshledger_protocol::limits::QUORUM;
use freshledger_protocol::{LeafContent, MembershipCommand, NodeId, ShardId};

use super::timeline::{Observation, Timeline};
use super::{Property, Violations};
use crate::history::{History, Operation, Reply};

/// The sampled commit positions of one shard.
pub(super) struct Positions {
    shard: ShardId,
    node_timelines: BTreeMap<NodeId, Timeline>,
    /// The sizes that three members of one epoch had applied.
    pub(super) majority_timeline: Timeline,
}

/// The members of an epoch, and the log sizes for which three of them are a majority.
struct EpochSpan {
    members: Vec<NodeId>,
    /// The size after the activation leaf. Until then the previous members may still certify.
    size_min: u64,
    /// The size after the next epoch leaf.
    size_max: u64,
}

impl Positions {
    pub(super) fn new(
        history: &History,
        shard: ShardId,
        membership_leaves: &[(u64, LeafContent)],
    ) -> Self {
        let epochs = list_epochs(shard, &history.initial_members, membership_leaves);
        let mut node_observations = BTreeMap::<NodeId, Vec<Observation>>::new();
        let mut majority_observations = Vec::new();
        for sample in &history.position_samples {
            let Ok(index) = sample.sizes.binary_search_by_key(&shard, |(shard, _)| *shard) else {
                continue;
            };
            let (time_ns, size) = (sample.time_ns, sample.sizes[index].1);
            let build_observation = |size| Observation { time_ns, size, operation_id: None };
            let observations = node_observations.entry(sample.node).or_default();
            if observations.last().is_some_and(|largest| largest.size >= size) {
                continue;
            }
            observations.push(build_observation(size));
            let sizes =
                epochs.iter().filter_map(|epoch| epoch.find_majority_size(&node_observations));
            majority_observations.extend(sizes.max().map(build_observation));
        }
        let node_timelines = node_observations
            .into_iter()
            .map(|(node, observations)| (node, Timeline::from_iter(observations)))
            .collect();
        Self {
            shard,
            node_timelines,
            majority_timeline: Timeline::from_iter(majority_observations),
        }
    }

    /// Checks the answers to `operations`, and each head of the shard whose signers are known.
    pub(super) fn check_answers(
        &self,
        history: &History,
        operations: &[&Operation],
        violations: &Violations,
    ) {
        let shard = self.shard;
        let report_violation = |property, reason: &str, operation: &Operation| {
            violations.add(property, format_args!("shard {shard}: {reason}: {operation:?}"));
        };
        for operation in operations {
            let size = match &operation.reply {
                Reply::Written { size, .. } | Reply::Read { size, .. } => *size,
                Reply::Heads(heads) => heads[shard.index()].size,
                _ => continue,
            };
            let floor = self.majority_timeline.find_floor(operation.start_ns);
            if size >= floor.size {
                continue;
            }
            let reason = format!("size {size} is below the majority's {floor:?}");
            report_violation(Property::R1, &reason, operation);
            let is_behind = |node| self.find_position(node, operation).size < floor.size;
            if operation.coordinator.is_some_and(is_behind) {
                report_violation(Property::R2, "a lagging coordinator answered", operation);
            }
        }
        for head in history.signed_heads.iter().filter(|head| head.shard == shard) {
            let operation = &history.operations[head.operation_id as usize];
            for signer in &head.signers {
                let position = self.find_position(*signer, operation);
                if head.size < position.size {
                    let reason = format!("node {signer} signed {head:?} below its {position:?}");
                    report_violation(Property::R3, &reason, operation);
                }
            }
        }
    }

    /// Returns the largest size that `node` had reported before `operation` began.
    fn find_position(&self, node: NodeId, operation: &Operation) -> Observation {
        let timeline = self.node_timelines.get(&node);
        timeline.map(|timeline| timeline.find_floor(operation.start_ns)).unwrap_or_default()
    }
}

impl EpochSpan {
    /// Returns the largest size of this epoch that three members have reported.
    fn find_majority_size(&self, observations: &BTreeMap<NodeId, Vec<Observation>>) -> Option<u64> {
        let find_size = |node| Some(observations.get(node)?.last()?.size);
        let mut sizes: Vec<_> = self.members.iter().filter_map(find_size).collect();
        sizes.sort_unstable();
        let size = *sizes.iter().nth_back(QUORUM - 1)?;
        (size >= self.size_min).then_some(size.min(self.size_max))
    }
}

fn list_epochs(
    shard: ShardId,
    initial_members: &[NodeId],
    membership_leaves: &[(u64, LeafContent)],
) -> Vec<EpochSpan> {
    let mut epochs =
        vec![EpochSpan { members: initial_members.to_vec(), size_min: 0, size_max: u64::MAX }];
    for (index, content) in membership_leaves {
        let current = epochs.last_mut().expect("the first epoch exists");
        let members = match content {
            LeafContent::Epoch(manifest) => {
                let cells = &manifest.get_unverified().cells;
                let cells = cells.iter().filter(|cell| cell.shards.contains(shard));
                cells.flat_map(|cell| &cell.members).map(|member| member.id).collect()
            }
            LeafContent::Membership(command) => {
                let MembershipCommand::LinkEpoch(link) = &**command else { continue };
                let transition = link.get_transition();
                let remaining =
                    current.members.iter().copied().filter(|it| *it != transition.retired);
                remaining.chain([transition.get_successor().id]).collect()
            }
            LeafContent::Activation(..) => {
                current.size_min = index + 1;
                continue;
            }
            _ => continue,
        };
        current.size_max = index + 1;
        epochs.push(EpochSpan { members, size_min: u64::MAX, size_max: u64::MAX });
    }
    epochs
}
