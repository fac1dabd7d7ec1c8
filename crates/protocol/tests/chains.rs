//! Chains: their encoding, the links that they accept, and their merging.

use freshledger_protocol::*;

fn build_key(id: u32) -> SigningKey {
    SigningKey::from_seed(&[id as u8; 32])
}

fn get_root_key() -> PublicKey {
    build_key(0).public_key()
}

fn build_member(id: u32) -> Member {
    Member {
        id: NodeId(id),
        public_key: build_key(id).public_key(),
        zone: (id % 3).to_string(),
        address: format!("client:{id}"),
        peer_address: format!("peer:{id}"),
    }
}

/// Cell 0 has the nodes 1 to 5, and cell 1 has 6 to 10.
fn build_manifest() -> Manifest {
    let cells = [(0b01, 1..=5), (0b10, 6..=10)].map(|(mask, ids)| Cell {
        epoch: Epoch(1),
        shards: ShardMask(mask),
        members: ids.map(build_member).collect(),
        replacements: Vec::new(),
    });
    Manifest {
        is_chained: true,
        ..Manifest::new(get_root_key().to_cluster_id(), 2, 8, cells.into())
    }
}

fn sign_manifest(manifest: Manifest) -> Chain {
    Chain::new(manifest, &build_key(0))
}

fn build_transition(chain: &Chain, cell: u32, retired: u32, successor: u32) -> Transition {
    let Manifest { cluster_id, ref cells, .. } = *chain.get_unverified();
    let Cell { epoch, members, .. } = &cells[cell as usize];
    Transition {
        cluster_id,
        cell,
        epoch: epoch.next(),
        previous: MemberKeys::from_iter(members).compute_digest(),
        retired: NodeId(retired),
        successor: Signed::new(
            Identity { cluster_id, member: build_member(successor) },
            &build_key(0),
        ),
        reason: TransitionReason::Silent,
    }
}

fn sign_link(transition: Transition, signers: [u32; 3]) -> ChainLink {
    let signatures = signers.map(|id| (NodeId(id), build_key(id).sign(&transition)));
    ChainLink::Replacement(transition, signatures)
}

/// Appends a link for each cell, retired id and successor. The cell's last three founders sign.
fn extend_chain(mut chain: Chain, replacements: &[(u32, u32, u32)]) -> Chain {
    for &(cell, retired, successor) in replacements {
        let signers = [3, 4, 5].map(|id| id + 5 * cell);
        let link = sign_link(build_transition(&chain, cell, retired, successor), signers);
        assert_eq!(chain.append_links(&get_root_key(), &[link]), Ok(true));
    }
    chain
}

fn build_chain(replacements: &[(u32, u32, u32)]) -> Chain {
    extend_chain(sign_manifest(build_manifest()), replacements)
}

fn list_member_ids(chain: &Chain) -> Vec<u32> {
    let decoded: Chain = decode(&encode(chain)).unwrap();
    decoded.open(&get_root_key()).unwrap().members().map(|member| member.id.0).collect()
}

#[test]
fn each_cell_folds_alone_even_with_one_successor_in_both() {
    let chain = build_chain(&[(1, 6, 11), (0, 1, 11), (0, 11, 12), (0, 2, 15)]);
    assert_eq!(list_member_ids(&chain), [12, 15, 3, 4, 5, 11, 7, 8, 9, 10]);
    assert_eq!(
        chain.get_position(),
        ChainPosition { version: 1, epochs: vec![Epoch(4), Epoch(2)] }
    );
    assert_eq!(chain.get_unverified().validate(), Ok(()));
    let position = ChainPosition { version: 1, epochs: vec![Epoch(3), Epoch(2)] };
    assert_eq!(Vec::from_iter(chain.list_links_after(&position)), [&chain.get_links()[2]]);
}

#[test]
fn a_link_needs_three_outgoing_members_and_a_new_root_signed_identity() {
    let chain = build_chain(&[(0, 1, 11)]);
    let valid = build_transition(&chain, 0, 2, 12);
    let identity = valid.successor.get_unverified().clone();
    let foreign_identity = Identity { cluster_id: ClusterId([0; 32]), ..identity.clone() };
    let invalid_transitions = [
        Transition { successor: Signed::new(identity, &build_key(3)), ..valid.clone() },
        Transition { successor: Signed::new(foreign_identity, &build_key(0)), ..valid.clone() },
        Transition { cluster_id: ClusterId([0; 32]), ..valid.clone() },
        Transition { previous: [0; 32], ..valid.clone() },
        Transition { epoch: Epoch(4), ..valid.clone() },
        Transition { epoch: Epoch(0), ..valid.clone() },
        Transition { cell: 1, ..valid.clone() },
        Transition { cell: 2, ..valid.clone() },
        build_transition(&chain, 0, 1, 12),
        build_transition(&chain, 0, 2, 1),
        build_transition(&chain, 0, 2, 3),
    ];
    let ChainLink::Replacement(_, other_signatures) = chain.get_links()[0];
    let links = (invalid_transitions.into_iter().map(|it| sign_link(it, [3, 4, 5])))
        .chain(
            [[3, 4, 4], [4, 3, 5], [1, 3, 4], [3, 4, 12], [6, 7, 8]]
                .map(|it| sign_link(valid.clone(), it)),
        )
        .chain([ChainLink::Replacement(valid.clone(), other_signatures)]);
    for link in links {
        let (mut copy, links) = (chain.clone(), [link]);
        let result = copy.append_links(&get_root_key(), &links);
        assert!(matches!(result, Err(ManifestError::Invalid(_))), "{result:?} for {links:?}");
        assert_eq!(copy, chain);
        let all_links = [chain.get_links(), &links].concat();
        let bytes = encode(&(Signed::new(build_manifest(), &build_key(0)), all_links));
        assert!(decode::<Chain>(&bytes).ok().is_none_or(|it| it.open(&get_root_key()).is_err()));
    }
    assert_eq!(
        chain.clone().append_links(&get_root_key(), &[sign_link(valid, [2, 3, 11])]),
        Ok(true)
    );
}

#[test]
fn one_invalid_signature_rejects_a_long_chain_and_proves_no_fork() {
    let retired_ids = [1].into_iter().chain(11..);
    let changes = Vec::from_iter(retired_ids.zip(11..150).map(|(retired, id)| (0, retired, id)));
    let (first, last) = (build_chain(&[]), build_chain(&changes));
    assert_eq!(first.merge(&get_root_key(), &last), Ok(Some(last.clone())));
    let corrupt_link = |link: &ChainLink| {
        let ChainLink::Replacement(transition, mut signatures) = link.clone();
        signatures[2].1 = signatures[1].1;
        ChainLink::Replacement(transition, signatures)
    };
    for index in [0, 127, 128, changes.len() - 1] {
        let (mut chain, mut links) = (first.clone(), last.get_links().to_vec());
        links[index] = corrupt_link(&links[index]);
        let result = chain.append_links(&get_root_key(), &links);
        assert!(matches!(result, Err(ManifestError::Invalid(_))), "{result:?} at index {index}");
        assert_eq!(chain, first);
    }
    let forged = corrupt_link(&build_chain(&[(0, 2, 200)]).get_links()[0]);
    let result = last.clone().append_links(&get_root_key(), &[forged]);
    assert!(matches!(result, Err(ManifestError::Invalid(_))), "{result:?}");
}

#[test]
fn other_signatures_are_the_same_link_and_another_transition_is_a_fork() {
    let (mut chain, first) = (build_chain(&[(0, 1, 11), (0, 2, 12)]), build_chain(&[]));
    let same = sign_link(build_transition(&first, 0, 1, 11), [1, 2, 3]);
    assert_eq!(chain.append_links(&get_root_key(), &[same]), Ok(false));
    let folded = sign_manifest(Manifest { version: 2, ..chain.get_unverified().clone() });
    for holder in [chain, folded] {
        let result = holder.merge(&get_root_key(), &build_chain(&[(0, 1, 13)]));
        assert_eq!(result, Err(ManifestError::Fork { cell: 0, epoch: Epoch(2) }));
    }
}

#[test]
fn a_merge_keeps_the_later_manifest_and_the_links_of_both() {
    let merge_chains = |own: &Chain, other: &Chain| own.merge(&get_root_key(), other).unwrap();
    let (first, second) = (build_chain(&[(0, 1, 11)]), build_chain(&[(1, 6, 12)]));
    let both = build_chain(&[(0, 1, 11), (1, 6, 12)]);
    assert_eq!(merge_chains(&second, &first), Some(both.clone()));
    assert_eq!(merge_chains(&both, &first), None);
    let later = sign_manifest(Manifest { version: 2, ..first.get_unverified().clone() });
    let expected = extend_chain(later.clone(), &[(1, 6, 12)]);
    assert_eq!(merge_chains(&both, &later), Some(expected.clone()));
    assert_eq!(merge_chains(&later, &both), Some(expected));
    assert_eq!(merge_chains(&later, &first), None);
    let other = sign_manifest(Manifest { version: 2, ..build_manifest() });
    assert_eq!(later.merge(&get_root_key(), &other), Err(ManifestError::RepeatedVersion(2)));
}

#[test]
fn a_manifest_of_the_old_domain_takes_no_link_and_succeeds_no_chained_one() {
    let manifest = Manifest { is_chained: false, version: 9, ..build_manifest() };
    let (mut old, chain) = (sign_manifest(manifest.clone()), build_chain(&[(0, 1, 11)]));
    assert_eq!(encode(&old), encode(&Signed::new(manifest, &build_key(0))));
    assert!(old.append_links(&get_root_key(), chain.get_links()).is_err());
    assert_eq!(chain.merge(&get_root_key(), &old), Ok(None));
    assert_eq!(old.merge(&get_root_key(), &chain), Ok(Some(chain)));
}

#[test]
fn a_chained_manifest_has_its_own_domain_and_tag() {
    let manifest =
        Manifest { is_chained: true, ..Manifest::new(ClusterId([1; 32]), 3, 4, Vec::new()) };
    let fields = [&[1; 32][..], &1u64.to_le_bytes(), &[0x7f, 3], &4u64.to_le_bytes(), &[0; 4]];
    assert_eq!(
        manifest.to_message(),
        [b"freshledger/v5/manifest\0", &fields.concat()[..]].concat()
    );
}
