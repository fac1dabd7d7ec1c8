//! The ordering shard's rules for hosts, decisions and holds, and the epochs that links start.

use freshledger_protocol::MembershipCommand::{Decide, Enroll, LinkEpoch, Members, Remove};
use freshledger_protocol::*;
use freshledger_replica::ShardVersion;
use freshledger_replica::state_machine::StateMachine;
use freshledger_wire::{MovePlan, Roster};

use crate::shard::TestShard;

fn build_key(id: u32) -> SigningKey {
    SigningKey::from_seed(&[(id % 251) as u8; 32])
}

fn sign_by_root<T: Signable>(value: T) -> Signed<T> {
    Signed::new(value, &build_key(0))
}

fn get_cluster_id() -> ClusterId {
    build_key(0).public_key().to_cluster_id()
}

fn build_member(id: u32) -> Member {
    let host = NodeId(id).to_host();
    Member {
        id: NodeId(id),
        public_key: build_key(id).public_key(),
        zone: host.to_string(),
        address: format!("client:{host}"),
        peer_address: format!("peer:{host}"),
    }
}

fn build_manifest(version: u64) -> Manifest {
    let (members, shards) = ((1..=5).map(build_member).collect(), ShardMask(0b11));
    let cells = vec![Cell { epoch: Epoch(1), shards, members, replacements: Vec::new() }];
    Manifest { version, is_chained: true, ..Manifest::new(get_cluster_id(), 2, 100, cells) }
}

fn build_enrollment(host: u32, identity_count: u32) -> Enrollment {
    let Member { id: host, zone, address, peer_address, .. } = build_member(host);
    let last_id = NodeId(host.0 + (identity_count - 1) * IDENTITY_ID_STEP);
    let (cluster_id, role) = (get_cluster_id(), HostRole::Spare(None));
    Enrollment { cluster_id, host, last_id, zone, address, peer_address, role }
}

fn build_removal(host: u32) -> MembershipCommand {
    Remove(sign_by_root(Removal { cluster_id: get_cluster_id(), host: NodeId(host) }))
}

fn build_hold(manifest: Manifest, previous: &Manifest) -> MembershipCommand {
    MembershipCommand::Hold(sign_by_root(Hold { manifest, previous: previous.compute_digest() }))
}

fn build_release(version: u64) -> MembershipCommand {
    MembershipCommand::Release(sign_by_root(Release { cluster_id: get_cluster_id(), version }))
}

/// One shard, and the members of its epoch.
struct Fixture {
    shard: TestShard,
    members: Vec<Member>,
}

impl Fixture {
    fn new(shard_index: u8) -> Self {
        let mut shard = TestShard::new(100);
        (shard.config.root_key, shard.config.shard_count) = (build_key(0).public_key(), 2);
        shard.config.shard = ShardId(shard_index);
        shard.machine = StateMachine::new(shard.config.clone());
        Self { shard, members: (1..=5).map(build_member).collect() }
    }

    /// Returns the ordering shard, on which hosts 1 to 7 have two identities each.
    fn start() -> Self {
        let mut fixture = Self::new(0);
        assert!(fixture.apply_command(Members(sign_by_root(build_manifest(1)).into())));
        for host in 1..=7 {
            assert!(fixture.apply_command(Enroll(sign_by_root(build_enrollment(host, 2)))));
        }
        fixture
    }

    /// Returns whether `command` adds a leaf. A checkpoint and a replay must give the same state.
    fn apply_command(&mut self, command: impl Into<Command>) -> bool {
        let previous = self.shard.machine.version().head;
        self.shard.apply_commands(&[command.into()]);
        let ShardVersion { position, head, ref state, ref roster, .. } =
            **self.shard.machine.version();
        assert_eq!(ShardVersion::load(position, head, state.clone()).unwrap().roster, *roster);
        let mut replayed = StateMachine::new(self.shard.config.clone());
        replayed.replay_leaves(self.shard.log.leaves()).unwrap();
        assert_eq!(replayed.version().head, head);
        head != previous
    }

    fn get_roster(&self) -> &Roster {
        &self.shard.machine.version().roster
    }

    fn build_transition(&self, retired: u32, successor: u32) -> Transition {
        let cluster_id = get_cluster_id();
        Transition {
            cluster_id,
            cell: 0,
            epoch: self.shard.machine.version().head.epoch.next(),
            previous: MemberKeys::from_iter(&self.members).compute_digest(),
            retired: NodeId(retired),
            successor: sign_by_root(Identity { cluster_id, member: build_member(successor) }),
            reason: TransitionReason::Silent,
        }
    }

    fn decide_replacement(&mut self, retired: u32, successor: u32) -> bool {
        self.apply_command(Decide(self.build_transition(retired, successor)))
    }

    fn start_epoch(&mut self, transition: &Transition, signers: [u32; 3]) -> bool {
        let signatures = signers.map(|id| (NodeId(id), build_key(id).sign(transition)));
        let is_started =
            self.apply_command(LinkEpoch(ChainLink::Replacement(transition.clone(), signatures)));
        if is_started {
            self.members.retain(|member| member.id != transition.retired);
            self.members.push(transition.get_successor().clone());
        }
        is_started
    }

    fn activate_epoch(&mut self) {
        let Head { shard, epoch, .. } = self.shard.machine.version().head;
        let statement = EpochStatement { cluster_id: get_cluster_id(), shard, epoch };
        let signatures = [3, 4, 5].map(|id| (NodeId(id), build_key(id).sign(&statement)));
        assert!(self.apply_command(Command::Activation(epoch, signatures.into())));
    }
}

#[test]
fn the_members_need_format_version_5_and_a_chained_root_signed_manifest() {
    let mut fixture = Fixture::new(0);
    let members = Members(sign_by_root(build_manifest(1)).into());
    fixture.shard.leader_version = FormatVersion::V4;
    assert!(!fixture.apply_command(members.clone()));
    fixture.shard.leader_version = FormatVersion::V5;
    assert!(!fixture.apply_command(Enroll(sign_by_root(build_enrollment(6, 1)))));
    assert!(!fixture.apply_command(Members(Chain::new(build_manifest(1), &build_key(1)))));
    let old_manifest = Manifest { is_chained: false, ..build_manifest(1) };
    assert!(!fixture.apply_command(Members(sign_by_root(old_manifest).into())));
    assert_eq!([(); 2].map(|()| fixture.apply_command(members.clone())), [true, false]);
    assert!(fixture.apply_command(Members(sign_by_root(build_manifest(2)).into())));
    assert_eq!(fixture.get_roster().manifest, Some(build_manifest(2)));
}

#[test]
fn a_host_can_only_gain_identities_and_its_removal_is_final() {
    let mut fixture = Fixture::start();
    let other_address = |enrollment| Enrollment { address: "other:1".into(), ..enrollment };
    for enrollment in [
        build_enrollment(6, 1),
        build_enrollment(6, 2),
        other_address(build_enrollment(6, 3)),
        Enrollment { last_id: NodeId(9), ..build_enrollment(8, 1) },
        Enrollment { cluster_id: ClusterId([0; 32]), ..build_enrollment(8, 1) },
    ] {
        assert!(!fixture.apply_command(Enroll(sign_by_root(enrollment.clone()))), "{enrollment:?}");
    }
    assert!(!fixture.apply_command(Enroll(Signed::new(build_enrollment(8, 1), &build_key(1)))));
    assert!(fixture.apply_command(Enroll(sign_by_root(build_enrollment(6, 3)))));
    assert_eq!(
        [6, 6, 9].map(|host| fixture.apply_command(build_removal(host))),
        [true, false, true]
    );
    for host in [6, 9] {
        assert!(!fixture.apply_command(Enroll(sign_by_root(build_enrollment(host, 4)))));
    }
    assert!(!fixture.decide_replacement(1, 6));
    // The roster now takes several records.
    assert!(
        (10..40).all(|it| fixture.apply_command(Enroll(sign_by_root(build_enrollment(it, 1)))))
    );
    assert_eq!(fixture.get_roster().list_hosts().count(), 36);
}

#[test]
fn an_epoch_has_one_decision_for_an_unused_identity_of_a_host_without_a_seat() {
    let mut fixture = Fixture::start();
    let (first, forged) =
        (fixture.build_transition(1, 6), fixture.build_transition(1, 7).successor);
    let forged = Signed::new(forged.get_unverified().clone(), &build_key(1));
    for transition in [
        fixture.build_transition(7, 6),
        fixture.build_transition(1, 8),
        fixture.build_transition(1, 2_000_006),
        fixture.build_transition(1, 1_000_002),
        Transition { successor: forged, ..first.clone() },
        Transition { epoch: Epoch(3), ..first.clone() },
        Transition { cell: 1, ..first.clone() },
        Transition { previous: [0; 32], ..first.clone() },
    ] {
        assert!(!fixture.apply_command(Decide(transition.clone())), "{transition:?}");
    }
    assert_eq!(
        [(1, 6), (1, 6), (2, 7)].map(|it| fixture.decide_replacement(it.0, it.1)),
        [true, false, false]
    );
    assert!(fixture.start_epoch(&first, [1, 2, 3]));
    assert!(!fixture.decide_replacement(2, 7));
    fixture.activate_epoch();
    assert!(!fixture.decide_replacement(2, 1));
    assert!(fixture.decide_replacement(2, 1_000_001));
}

#[test]
fn any_shard_starts_an_epoch_from_a_link_of_its_outgoing_members() {
    let mut fixture = Fixture::new(1);
    let first = fixture.build_transition(1, 6);
    assert!(!fixture.start_epoch(&first, [3, 4, 5]));
    assert!(fixture.apply_command(Members(sign_by_root(build_manifest(1)).into())));
    assert!(!fixture.apply_command(Enroll(sign_by_root(build_enrollment(6, 1)))));
    assert!(!fixture.start_epoch(&first, [4, 5, 6]));
    assert!(!fixture.start_epoch(&Transition { cell: 1, ..first.clone() }, [3, 4, 5]));
    assert!(fixture.start_epoch(&first, [1, 4, 5]));
    let second = fixture.build_transition(2, 7);
    assert!(!fixture.start_epoch(&second, [4, 5, 6]));
    fixture.activate_epoch();
    assert!(!fixture.start_epoch(&first, [3, 4, 5]));
    assert!(!fixture.start_epoch(&second, [1, 4, 5]));
    assert!(fixture.start_epoch(&second, [4, 5, 6]));
    assert_eq!(*fixture.get_roster(), Roster::default());
}

#[test]
fn cell_0_orders_manifests_and_keeps_its_hold_during_a_move() {
    let mut fixture = Fixture::start();
    let copying = build_manifest(1).begin_move((11..=15).map(build_member).collect()).unwrap();
    let hold = build_hold(copying.clone(), &build_manifest(1));
    assert_eq!([(); 2].map(|()| fixture.apply_command(hold.clone())), [true, false]);
    assert!(!fixture.decide_replacement(1, 6));
    assert!(!fixture.apply_command(build_release(2)));
    assert!(!fixture.apply_command(build_hold(build_manifest(3), &build_manifest(1))));
    assert!(fixture.apply_command(build_hold(build_manifest(4), &copying)));
    assert_eq!([3, 4, 4].map(|it| fixture.apply_command(build_release(it))), [false, true, false]);
    assert!(fixture.decide_replacement(1, 6));
}

#[test]
fn a_hold_needs_the_present_members_a_new_version_and_no_decision() {
    let mut fixture = Fixture::start();
    assert!(fixture.apply_command(build_release(2)));
    let replaced = build_manifest(2).replace_member(NodeId(1), build_member(8)).unwrap();
    let reusing_id = build_manifest(2).begin_move(
        [6, 12, 13, 14, 15]
            .map(|id| Member { address: format!("other:{id}"), ..build_member(id) })
            .into(),
    );
    let unchained = Manifest { is_chained: false, ..build_manifest(3) };
    for manifest in [build_manifest(2), replaced, reusing_id.unwrap(), unchained] {
        assert!(
            !fixture.apply_command(build_hold(manifest.clone(), &build_manifest(1))),
            "{manifest:?}"
        );
    }
    assert!(fixture.decide_replacement(1, 6));
    assert!(!fixture.apply_command(build_hold(build_manifest(3), &build_manifest(1))));
}

#[test]
fn the_epoch_leaf_of_a_restore_ends_a_hold_and_keeps_the_removals() {
    let mut fixture = Fixture::start();
    assert!(fixture.apply_command(build_removal(7)));
    assert!(fixture.apply_command(build_hold(build_manifest(9), &build_manifest(1))));
    let restored = build_manifest(1).replace_member(NodeId(1), build_member(8)).unwrap();
    assert!(fixture.apply_command(Command::Epoch(sign_by_root(restored.clone()).into())));
    fixture.activate_epoch();
    fixture.members = restored.cells[0].members.clone();
    assert!(fixture.apply_command(Members(sign_by_root(restored).into())));
    assert_eq!([7, 6].map(|successor| fixture.decide_replacement(2, successor)), [false, true]);
}

#[test]
fn a_restore_under_a_new_root_key_empties_the_roster() {
    let Fixture { mut shard, .. } = Fixture::start();
    let root_key = build_key(100);
    let manifest = build_manifest(1).replace_member(NodeId(1), build_member(8)).unwrap();
    let manifest = Manifest { cluster_id: root_key.public_key().to_cluster_id(), ..manifest };
    shard.machine.set_root_key(root_key.public_key());
    shard.apply_commands(&[Command::Epoch(Chain::new(manifest, &root_key))]);
    let ShardVersion { position, head, ref state, .. } = **shard.machine.version();
    assert_eq!(
        *ShardVersion::load(position, head, state.clone()).unwrap().roster,
        Roster::default()
    );
}
