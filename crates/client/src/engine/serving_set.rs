//! The nodes that clients use as gateways. All clients compute the same set, because a gateway saves
//! work only if many calls meet in its rounds.

use freshledger_protocol::Manifest;
use freshledger_wire::Endpoint;

/// Voters fill the set up to this many nodes.
const SERVING_NODE_COUNT: usize = 18;

/// Returns the serving set, and the other voters. Voters join it so that its zones become equally large.
pub(super) fn split_serving_set(
    manifest: &Manifest,
    dedicated: &[Endpoint],
) -> (Vec<Endpoint>, Vec<Endpoint>) {
    let mut voters = Vec::from_iter(manifest.cells.iter().flat_map(|cell| &cell.members));
    // Fibonacci hashing spreads consecutive ids, and so the cells, evenly. A replacement moves few clients.
    voters.sort_by_key(|voter| voter.id.to_host().0.wrapping_mul(0x9E37_79B9));
    let is_voter =
        |node: &&Endpoint| voters.iter().any(|voter| voter.id.to_host() == node.id.to_host());
    let mut serving = Vec::from_iter(dedicated.iter().filter(|it| !is_voter(it)).cloned());
    while serving.len() < SERVING_NODE_COUNT {
        let mut zones: Vec<(&str, usize)> = Vec::new();
        for (index, voter) in voters.iter().enumerate() {
            if zones.iter().all(|(zone, _)| *zone != voter.zone) {
                zones.push((&voter.zone, index));
            }
        }
        let count_serving = |zone| serving.iter().filter(|node| node.zone == zone).count();
        let Some(&(_, index)) = zones.iter().min_by_key(|(zone, _)| count_serving(*zone)) else {
            break;
        };
        serving.push(voters.remove(index).into());
    }
    (serving, voters.into_iter().map(Endpoint::from).collect())
}
