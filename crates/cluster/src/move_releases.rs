//! Which releases a new cell may run.
//!
//! A member of release 0.2.0 would ignore a reset and diverge. So a cell with such a member activates no
//! shard that has had a reset, and the handover, which is final, must not be signed.

use freshledger_protocol::{NodeId, ShardMask, StatusDetails};

/// Returns whether `details` are those of a node that has answered, and cannot apply a reset.
pub(crate) fn is_outdated(details: &StatusDetails) -> bool {
    matches!(details.release.as_deref(), Some("0.1.0" | "0.2.0"))
}

/// Asks for the upgrade of `outdated_node`, if `member_details` name a reset of one of `moving_shards`.
pub(crate) fn describe_required_upgrade<'a>(
    outdated_node: NodeId,
    moving_shards: ShardMask,
    member_details: impl IntoIterator<Item = &'a StatusDetails>,
) -> Option<String> {
    let mut reset_shards = member_details.into_iter().flat_map(|details| &details.reset_shards);
    let shard = reset_shards.find(|shard| moving_shards.contains(**shard))?;
    Some(format!(
        "node {outdated_node} runs an earlier release, which cannot apply the reset of shard \
         {shard}; upgrade it and empty its data directory"
    ))
}

#[cfg(test)]
mod tests {
    use freshledger_protocol::{FormatVersion, ShardId};

    use super::*;

    #[test]
    fn only_a_release_before_resets_is_outdated() {
        let current = StatusDetails::new(FormatVersion::V3);
        assert!(is_outdated(&StatusDetails { release: Some("0.2.0".into()), ..current.clone() }));
        assert!(!is_outdated(&current));
        assert!(!is_outdated(&StatusDetails::default()));
    }

    #[test]
    fn only_a_reset_of_a_moving_shard_requires_an_upgrade() {
        let recovered = StatusDetails { reset_shards: vec![ShardId(1)], ..Default::default() };
        let details = [StatusDetails::default(), recovered];
        assert_eq!(describe_required_upgrade(NodeId(10), ShardId(0).into(), &details), None);
        let reason = describe_required_upgrade(NodeId(10), ShardId(1).into(), &details).unwrap();
        assert!(reason.contains("node 10") && reason.contains("shard 1"), "{reason}");
    }
}
