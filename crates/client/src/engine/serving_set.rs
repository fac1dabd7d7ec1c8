//! The nodes that clients use as gateways. All clients compute the same set, because a gateway saves
//! work only if many calls meet in its rounds.

use std::collections::HashMap;

use freshledger_protocol::{Manifest, Member};
use freshledger_wire::Endpoint;

/// Voters fill the set up to this many nodes.
const SERVING_NODE_COUNT: usize = 18;

/// Returns the serving set, and the other voters. Voters join it so that its zones become equally large,
/// and the hosts of a zone have equally many.
pub fn split_serving_set(
    manifest: &Manifest,
    dedicated: &[Endpoint],
) -> (Vec<Endpoint>, Vec<Endpoint>) {
    split_voters(manifest.cells.iter().flat_map(|cell| &cell.members).collect(), dedicated)
}

fn split_voters(
    mut voters: Vec<&Member>,
    dedicated: &[Endpoint],
) -> (Vec<Endpoint>, Vec<Endpoint>) {
    // Fibonacci hashing spreads consecutive ids, and so the cells, evenly. A replacement moves few clients.
    voters.sort_by_key(|voter| voter.id.to_host().0.wrapping_mul(0x9E37_79B9));
    let is_voter =
        |node: &&Endpoint| voters.iter().any(|voter| voter.id.to_host() == node.id.to_host());
    let mut serving = Vec::from_iter(dedicated.iter().filter(|it| !is_voter(it)).cloned());
    let (mut others, mut chosen) = (rank_on_hosts(voters), Vec::<(usize, &Member)>::new());
    while serving.len() + chosen.len() < SERVING_NODE_COUNT {
        let mut zones: Vec<(&str, usize)> = Vec::new();
        for (index, (_, voter)) in others.iter().enumerate() {
            if zones.iter().all(|(zone, _)| *zone != voter.zone) {
                zones.push((&voter.zone, index));
            }
        }
        let serving_zones =
            serving.iter().map(|it| &it.zone).chain(chosen.iter().map(|(_, it)| &it.zone));
        let count_serving = |zone| serving_zones.clone().filter(|other| *other == zone).count();
        let Some(&(_, index)) = zones.iter().min_by_key(|(zone, _)| count_serving(*zone)) else {
            break;
        };
        chosen.push(others.remove(index));
    }
    // A host with one more gateway than its neighbors would be the first to saturate.
    let is_excess = |(rank, voter): &mut (usize, &Member)| {
        *rank > 0 && others.iter().any(|(other, it)| other == rank && it.zone == voter.zone)
    };
    let excess = Vec::from_iter(chosen.extract_if(.., is_excess));
    serving.extend(chosen.into_iter().map(|(_, voter)| Endpoint::from(voter)));
    (serving, excess.into_iter().chain(others).map(|(_, voter)| voter.into()).collect())
}

/// Pairs each of `voters` with the number of earlier ones on its host and in its zone, and sorts by that.
fn rank_on_hosts(voters: Vec<&Member>) -> Vec<(usize, &Member)> {
    let mut counts = HashMap::<_, usize>::new();
    let mut ranked = Vec::from_iter(voters.into_iter().map(|voter| {
        let host = voter.address.rsplit_once(':').map(|(host, _)| host);
        let count = counts.entry((&voter.zone, host)).or_default();
        (std::mem::replace(count, *count + 1), voter)
    }));
    ranked.sort_by_key(|(rank, _)| *rank);
    ranked
}

#[cfg(test)]
mod tests {
    use freshledger_protocol::{NodeId, SigningKey};

    use super::*;

    #[test]
    fn hosts_that_serve_have_equally_many_gateways() {
        let public_key = SigningKey::from_seed(&[7; 32]).public_key();
        for (host_count, expected) in
            [(3, [6].repeat(3)), (15, [1].repeat(15)), (90, [1].repeat(18))]
        {
            let voters = Vec::from_iter((1..=90).map(|id| Member {
                id: NodeId(id),
                public_key,
                zone: format!("zone-{}", id % 3),
                address: format!("host-{}:{id}", id % host_count),
                peer_address: String::new(),
            }));
            let (serving, others) = split_voters(voters.iter().collect(), &[]);
            let mut counts = HashMap::<_, usize>::new();
            serving.iter().for_each(|it| *counts.entry(it.id.0 % host_count).or_default() += 1);
            assert_eq!(Vec::from_iter(counts.into_values()), expected);
            assert_eq!(serving.len() + others.len(), voters.len());
        }
    }
}
