//! Fixed bytes of every hashed and signed structure, and of the certified request and response.
//!
//! The expected values were computed in Python, without this crate. Stored logs, saved proofs and
//! other verifiers depend on them: a change needs a new format version.

use freshledger_merkle::build_heads_tree;
use freshledger_protocol::wire::*;
use freshledger_protocol::*;
use freshledger_wire::schedule::{Class, Schedule};
use freshledger_wire::*;

const HEAD: Head =
    Head { shard: ShardId(1), epoch: Epoch(2), size: 3, log_root: [4; 32], state_root: [5; 32] };

#[track_caller]
fn assert_hex(actual: impl AsRef<[u8]>, expected: &str) {
    assert_eq!(hex::encode(actual), expected);
}

fn build_key() -> SigningKey {
    SigningKey::from_seed(&[0; 32])
}

fn build_id(text: &str) -> Identifier {
    Identifier::parse("id", text).unwrap()
}

fn build_user() -> Principal {
    Principal::User(build_id("alice"))
}

fn build_write() -> Write {
    let changes = vec![DocumentChange::Grant(build_user(), Role::Editor)];
    let body = WriteBody::Document { document: build_id("report"), changes };
    Write {
        request_id: RequestId([0xaa; 16]),
        base_size: 5,
        if_version: Some(Some(4)),
        body,
        actor: None,
    }
}

#[test]
fn principals_match_their_vectors() {
    let principals: [Principal; 5] = ["anyone", "user:alice", "service:s", "link:token", "group:g"]
        .map(|text| text.parse().unwrap());
    assert_hex(
        encode(&principals),
        "000105000000616c69636502010000007303b33cc7c5c742892ef154ce552b11321a13e9c964cc7dac01d15a\
         b9d428eb0893040100000067",
    );
    assert_hex(
        principals.each_ref().map(Principal::compute_digest).concat(),
        "6e340b9cffb37a989ca544e6bb780a2c78901d3fb33738768511a30617afa01d395fced32ca1987666678d46\
         6cdf9b8a59daf590930631eab7b6fda7c8d0be0adc94d220830d8f3e09882b1d4aa06230a7c42889c6205e6f\
         fe56fe6536540dbd3c6793a4b47077d715e09c1d71faa6f19c9fc944d5b3c6df030fec3bd2e744056ca20733\
         db7765b67c12c4330e7d4ab9cbac81dcf6c9dce4e9843365dc3444fe",
    );
    assert_eq!(
        principals.map(|principal| EntryPosition::for_principal(&principal).section),
        [1, 2, 2, 2, 1]
    );
}

#[test]
fn state_keys_match_their_vectors() {
    let document = ObjectKey::for_document(&build_id("report"));
    assert_eq!(document.compute_shard(64), ShardId(13));
    assert_hex(
        document.to_entry_key(&EntryPosition::for_principal(&build_user())),
        "00cc764c6dd6384adc88509a875665b57dd8dcf614a0b25588cd60e4e6f17f7dda02395fced32ca198766667\
         8d466cdf9b8a59daf590930631eab7b6fda7c8d0be0a",
    );
    let objects = [
        ObjectKey::for_group(&build_id("g")),
        ObjectKey::for_account(&build_user()),
        ObjectKey::for_credential(CredentialId(7)),
        ObjectKey::for_membership(),
    ];
    assert_hex(
        encode(&objects),
        "018238c84ee53f69cfba89ae0503a316229633aef4aba87d4d15b31730949b896a02065300f198433f5494ab\
         7c6fce51ac8118a25e2c0fc1e96e173cd0842035e95b0339c5364da786c95f2d693045774281aba2849a4125\
         bb70c14da1c67f1727c5b204e52d9c508c502347344d8c07ad91cbd6068afc75ff6292f062a09ca381c89e71",
    );
}

#[test]
fn state_values_match_their_vectors() {
    let header = Header {
        extension: None,
        status: ObjectStatus::Trashed,
        last_leaf_index: 9,
        version: Some(8),
        parent: None,
    };
    assert_hex(encode(&header), "010900000000000000010800000000000000");
    let grant = Entry {
        principal: build_user(),
        role: Some(Role::Editor),
        added_index: None,
        expires_at: None,
    };
    assert_hex(encode(&grant), "0105000000616c696365010200");
    assert_hex(
        encode(&Entry { added_index: Some(6), ..grant }),
        "0105000000616c6963650102010600000000000000",
    );
    assert_hex(encode(&UntrashRecord { leaf_index: 6 }), "0000010600000000000000");
    assert_hex(encode(&EntryPosition::UNTRASH), &format!("0001{}", "00".repeat(31)));
    let member =
        Entry { principal: build_user(), role: None, added_index: Some(6), expires_at: None };
    assert_hex(encode(&member), "0105000000616c69636500010600000000000000");
    assert_hex(encode(&Role::ALL), "00010203");
    assert_hex(encode(&[ObjectStatus::Active, ObjectStatus::Deleted]), "0002");
}

#[test]
fn write_leaves_match_their_vectors() {
    let credential = CredentialId(7);
    let content = LeafContent::Write {
        credential,
        write: build_write(),
        outcome: Outcome::Changed,
        previous_leaf_index: Some(4),
    };
    assert_hex(
        encode(&Leaf { format_version: FormatVersion::V1, timestamp_ms: 1000, content }),
        "01e8030000000000000007000000aaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaa0500000000000000010104000000\
         0000000000060000007265706f727401000000000105000000616c6963650200010400000000000000",
    );
    let changes = [
        DocumentChange::Revoke(build_user()),
        DocumentChange::Trash,
        DocumentChange::Untrash,
        DocumentChange::Delete,
    ];
    assert_hex(encode(&changes), "010105000000616c696365020304");
    let changes = vec![GroupChange::Add(build_user()), GroupChange::Remove(build_user())];
    let bodies = [
        WriteBody::Group { group: build_id("g"), changes },
        WriteBody::DeleteAccount(build_user()),
        WriteBody::RevokeCredential { shard: ShardId(1), credential },
    ];
    assert_hex(
        encode(&bodies),
        "01010000006702000000000105000000616c696365010105000000616c696365020105000000616c69636503\
         0107000000",
    );
    let rejections = [
        Rejection::CredentialRevoked,
        Rejection::DocumentDeleted,
        Rejection::VersionMismatch,
        Rejection::StaleBase,
        Rejection::TooManyGroups,
    ];
    assert_hex(encode(&rejections.map(Outcome::Rejected)), "02000201020202030204");
}

#[test]
fn manifest_and_membership_leaves_match_their_vectors() {
    let member = Member {
        id: NodeId(8),
        public_key: PublicKey([9; 32]),
        zone: "z".into(),
        address: "h:1".into(),
        peer_address: "h:2".into(),
    };
    let replacements = vec![Replacement { retired: member.clone(), successor: NodeId(10) }];
    let cells =
        vec![Cell { epoch: Epoch(5), shards: ShardMask(7), members: vec![member], replacements }];
    let cluster_id = ClusterId([1; 32]);
    let manifest = Manifest { version: 2, ..Manifest::new(cluster_id, 3, 4, cells) };
    assert_hex(
        encode(&LeafContent::Epoch(freshledger_protocol::Chain::new(manifest, &build_key()))),
        "0101010101010101010101010101010101010101010101010101010101010101010200000000000000030400\
         0000000000000100000005000000000000000700000000000000010000000800000009090909090909090909\
         09090909090909090909090909090909090909090909010000007a03000000683a3103000000683a32010000\
         00080000000909090909090909090909090909090909090909090909090909090909090909010000007a0300\
         0000683a3103000000683a320a0000008e65573b251af333a5b25f39324f79dcf7297deface97b03513fd647\
         4bcd9f09fbf7c7ad3dc1640baf5641519e754f4bf5a6a8044526ba12f824a2e4d33d200b",
    );
    assert_hex(
        encode(&LeafContent::Activation(Epoch(2), vec![(NodeId(8), Signature([6; 64]))])),
        "0202000000000000000100000008000000060606060606060606060606060606060606060606060606060606\
         06060606060606060606060606060606060606060606060606060606060606060606060606",
    );
    assert_hex(
        EpochStatement { cluster_id, shard: ShardId(2), epoch: Epoch(3) }.to_message(),
        "66726573686c65646765722f76312f65706f6368000101010101010101010101010101010101010101010101\
         010101010101010101020300000000000000",
    );
}

#[test]
fn heads_and_round_statements_match_their_vectors() {
    assert_hex(
        encode(&HEAD),
        "0102000000000000000300000000000000040404040404040404040404040404040404040404040404040404\
         04040404040505050505050505050505050505050505050505050505050505050505050505",
    );
    assert_hex(
        build_heads_tree(3, [&HEAD]).root(),
        "5e14cb0c57dc5b42c161abbc801e1a761176db9c6f00d3e37391f376be76d8b0",
    );
    let statement = RoundStatement {
        cluster_id: ClusterId([1; 32]),
        nonce_root: [2; 32],
        heads_root: [3; 32],
        shard_mask: ShardMask(5),
        time: None,
    };
    assert_hex(
        statement.to_message(),
        "66726573686c65646765722f76312f726f756e64000101010101010101010101010101010101010101010101\
         0101010101010101010202020202020202020202020202020202020202020202020202020202020202030303\
         03030303030303030303030303030303030303030303030303030303030500000000000000",
    );
    assert_hex(
        build_key().sign(&statement).0,
        "91f87569c214672dbfeb804073d392cd33f42fe0139a2959257b2b0df2f8a3846cfb5b747266db176c627f69\
         e0ab9a9f9f55657c66c98fe9ac7113097dfd5d03",
    );
    assert_hex(
        build_key().public_key().to_cluster_id().0,
        "139e3940e64b5491722088d9a0d741628fc826e09475d341a780acde3c4b8070",
    );
}

#[test]
fn hello_and_credential_match_their_vector() {
    let credential = Credential { id: CredentialId(7), role: CredentialRole::Writer };
    let credential = Signed::new(credential, &build_key());
    assert_hex(
        encode(&Hello { wire_version: WIRE_VERSION_MIN, credential }),
        "03000700000001f16ad768b450e4962582581aa8b6de1adee55ff62e8f564ee5dab4fba8d853fcb090aa2443\
         217d1e6a7d71b71af88c4ab529302b4168158a1598eeff9fae1c00",
    );
}

#[test]
fn certified_request_matches_its_vector() {
    let object = ObjectKey::for_document(&build_id("report"));
    let position = EntryPosition::for_principal(&build_user());
    let shards = vec![ShardRequest {
        shard: ShardId(1),
        known_size: 4,
        reads: vec![
            Read::Header { object },
            Read::Entry { object, position },
            Read::Access { object, position },
            Read::List { object, start: position, limit: 5 },
        ],
        writes: vec![build_write()],
        leaf_read: Some(LeafRead::History { start: 6, count: 7 }),
    }];
    let request =
        CertifiedRequest { nonce: Nonce([2; 32]), manifest_version: 3, is_bulk: true, shards };
    assert_hex(
        encode(&RequestFrame::new(1, Request::Certified(request))),
        "0100000000000000000202020202020202020202020202020202020202020202020202020202020202030000\
         00000000000101000000010400000000000000040000000000cc764c6dd6384adc88509a875665b57dd8dcf6\
         14a0b25588cd60e4e6f17f7dda0100cc764c6dd6384adc88509a875665b57dd8dcf614a0b25588cd60e4e6f1\
         7f7dda02395fced32ca1987666678d466cdf9b8a59daf590930631eab7b6fda7c8d0be0a0200cc764c6dd638\
         4adc88509a875665b57dd8dcf614a0b25588cd60e4e6f17f7dda02395fced32ca1987666678d466cdf9b8a59\
         daf590930631eab7b6fda7c8d0be0a0300cc764c6dd6384adc88509a875665b57dd8dcf614a0b25588cd60e4\
         e6f17f7dda02395fced32ca1987666678d466cdf9b8a59daf590930631eab7b6fda7c8d0be0a050000000100\
         0000aaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaa0500000000000000010104000000000000000006000000726570\
         6f727401000000000105000000616c696365020101060000000000000007000000",
    );
}

#[test]
fn certified_response_matches_its_vector() {
    let signatures = vec![NodeSignature {
        node: NodeId(8),
        shard_mask: ShardMask(2),
        signature: Signature([6; 64]),
        time: None,
    }];
    let response = CertifiedResponse {
        certificate: Certificate { nonce_root: [2; 32], heads_root: [3; 32], signatures },
        nonce_index: 1,
        nonce_count: 2,
        nonce_proof: vec![[7; 32]],
        heads_proof: vec![[8; 32]],
        answers: vec![ShardAnswer {
            head: HEAD,
            linked_size: 2,
            consistency_proof: vec![[9; 32]],
            state_proof: vec![10],
            write_leaf_indexes: vec![Some(2), None],
            leaves: vec![(2, vec![11])],
            leaves_proof: vec![[12; 32]],
            hints: Default::default(),
        }],
    };
    assert_hex(
        encode(&ResponseFrame { id: 1, response: Response::Certified(response), credit: None }),
        "0100000000000000000202020202020202020202020202020202020202020202020202020202020202030303\
         0303030303030303030303030303030303030303030303030303030303010000000800000002000000000000\
         0006060606060606060606060606060606060606060606060606060606060606060606060606060606060606\
         0606060606060606060606060606060606060606060100000002000000010000000707070707070707070707\
         0707070707070707070707070707070707070707070100000008080808080808080808080808080808080808\
         0808080808080808080808080801000000010200000000000000030000000000000004040404040404040404\
         0404040404040404040404040404040404040404040405050505050505050505050505050505050505050505\
         0505050505050505050502000000000000000100000009090909090909090909090909090909090909090909\
         09090909090909090909010000000a0200000001020000000000000000010000000200000000000000010000\
         000b010000000c0c0c0c0c0c0c0c0c0c0c0c0c0c0c0c0c0c0c0c0c0c0c0c0c0c0c0c0c0c0c0c",
    );
}

#[test]
fn frames_of_wire_version_2_match_their_vectors() {
    let schedule = Some(Schedule { class: Class::Restore, timeout_ms: 5_000 });
    for (frame, expected) in [
        (
            RequestFrame { id: 1, request: Request::GetManifest, schedule, declaration: None },
            "0100000000000000020288130000",
        ),
        (RequestFrame::new(1, Request::WatchMember(NodeId(8))), "01000000000000000508000000"),
    ] {
        assert_hex(encode(&frame), expected);
        assert_eq!(decode::<RequestFrame>(&encode(&frame)).unwrap(), frame);
    }
    for (response, credit, expected) in [
        (Response::Pending, Some(0), "01000000000000000500000000"),
        (
            Response::Refused(ShardMask(2), Refusal::NoQuorum),
            Some(70_000),
            "01000000000000000102000000000000000370110100",
        ),
        (Response::MemberState { is_down: true }, None, "01000000000000000601"),
    ] {
        let frame = ResponseFrame { id: 1, response, credit };
        assert_hex(encode(&frame), expected);
        assert_eq!(decode::<ResponseFrame>(&encode(&frame)).unwrap(), frame);
    }
    assert_hex(
        encode(&[Class::Narrowing, Class::Write, Class::Restore, Class::Read, Class::Bulk]),
        "0001020304",
    );
}

#[test]
fn messages_of_a_restore_match_their_vectors() {
    let (cluster_id, sizes) = (ClusterId([1; 32]), vec![7]);
    let statement =
        SizeStatement { cluster_id, epoch: Epoch(2), shards: ShardMask(4), sizes: &sizes };
    let expected = "02000000000000000400000000000000010000000700000000000000";
    let domain = hex::encode(b"freshledger/v2/quorum-sizes\0");
    assert_hex(statement.to_message(), &format!("{domain}{}{expected}", "01".repeat(32)));
    let statement = Some(SignedSizes { signer: NodeId(3), sizes, signature: Signature([5; 64]) });
    let expected = "0100000008000000000000000103000000010000000700000000000000";
    assert_hex(
        encode(&Greeting { sizes: vec![8], statement, ..Greeting::default() }),
        &format!("{expected}{}", "05".repeat(64)),
    );
    let request = FollowUpRequest { nonce: Nonce([2; 32]), reads: vec![(ShardId(9), Vec::new())] };
    assert_hex(
        encode(&Request::FollowUp(request)),
        &format!("06{}010000000900000000", "02".repeat(32)),
    );
    assert_hex(encode(&Response::GroupHints(Vec::new())), "0700000000");
    assert_hex(
        encode(&Response::StateProofs(vec![(ShardId(9), vec![10])], Default::default())),
        "080100000009010000000a",
    );
    assert_hex(
        encode(&Response::AncestorHints(vec![vec![ObjectKey {
            kind: ObjectKind::Group,
            digest: [3; 32],
        }]])),
        &format!("0d010000000100000001{}", "03".repeat(32)),
    );
    assert_hex(encode(&Refusal::NotRetained), "08");
}

#[test]
fn trailer_is_absent_or_complete() {
    let shards = vec![ShardRequest::new(ShardId(1), 4)];
    let request =
        CertifiedRequest { nonce: Nonce([2; 32]), manifest_version: 3, is_bulk: false, shards };
    let prefix = encode(&RequestFrame::new(1, Request::Certified(request.clone())));
    let schedule = Schedule { class: Class::Read, timeout_ms: 7 };
    assert_eq!(
        encode_certified_frame(1, &request, schedule, None),
        [&prefix[..], &[3, 7, 0, 0, 0]].concat()
    );
    assert!(decode::<RequestFrame>(&[&prefix[..], &[5, 7, 0, 0, 0]].concat()).is_err());
    for length in 0..12 {
        let request = [prefix.clone(), vec![0; length]].concat();
        assert_eq!(decode::<RequestFrame>(&request).is_ok(), matches!(length, 0 | 5));
        let response =
            [encode(&ResponseFrame::new(1, Response::Pending)), vec![0; length]].concat();
        assert_eq!(decode::<ResponseFrame>(&response).is_ok(), matches!(length, 0 | 4));
    }
}

#[test]
fn expiry_and_upgrade_command_have_fixed_bytes() {
    assert_hex(RequestId([0xaa; 16]).with_expiry(1000).0, "aaaaaaaaaaaaaaaae803000000000000");
    assert_hex(RequestId([0xaa; 16]).with_send_time(1000).0, "aaaaaaaaaaaaaaaae803000000000080");
    assert_hex(encode(&Command::IgnoreSendTimes), "04");
    assert_hex(encode(&Command::Upgrade(FormatVersion::V2)), "0302");
}

#[test]
fn header_of_format_version_5_has_one_encoding() {
    let prefix = "050600000000000000010500000000000000";
    let (status, extension) = (ObjectStatus::Trashed, HeaderExtension::default());
    let plain = Header {
        status,
        last_leaf_index: 6,
        version: Some(5),
        parent: None,
        extension: Some(extension),
    };
    let extension =
        HeaderExtension { link_index: Some(4), has_blocks: true, is_restricted: true, ..extension };
    let parent = Some(Box::new(Parent { document: build_id("f"), added_index: 4 }));
    let restricted = Header { parent, extension: Some(extension), ..plain };
    for (header, trailer) in [(plain, ""), (restricted, "1d04000000000000000100000066")] {
        assert_hex(encode(&header), &format!("{prefix}{trailer}"));
        assert_eq!(decode(&encode(&header)), Ok(header));
    }
    // Empty flags, an unknown flag, a parent without a link_index, and a missing link_index.
    for trailer in ["00", "20", "100100000066", "08"] {
        assert!(decode::<Header>(&hex::decode(format!("{prefix}{trailer}")).unwrap()).is_err());
    }
}

#[test]
fn records_and_writes_of_format_version_3() {
    let parent = Some(Box::new(Parent { document: build_id("f"), added_index: 4 }));
    let header = Header {
        status: ObjectStatus::Active,
        last_leaf_index: 6,
        version: Some(5),
        parent,
        extension: None,
    };
    assert_hex(encode(&header), "00060000000000000001050000000000000001000000660400000000000000");
    assert_hex(encode(&ObjectStatus::Suspended), "03");
    let entry = Entry {
        principal: build_user(),
        role: None,
        added_index: Some(5),
        expires_at: Some(UnixTime(9)),
    };
    assert_hex(encode(&entry), "0105000000616c696365000105000000000000000900000000000000");
    let changes = vec![
        DocumentChange::GrantUntil(Principal::Anyone, Role::Editor, UnixTime(9)),
        DocumentChange::SetParent(
            NewParent {
                document: build_id("f"),
                ancestor_hints: vec![ObjectKey { kind: ObjectKind::Document, digest: [7; 32] }],
            }
            .into(),
        ),
        DocumentChange::ClearParent,
    ];
    let body = WriteBody::Document { document: build_id("d"), changes };
    let write = Write { actor: Some(build_user().into()), body, ..build_write() };
    assert_hex(
        encode(&write),
        "aaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaa050000000000000001010400000000000000800105000000616c6963\
         650001000000640300000005000209000000000000000601000000660100000000070707070707070707070707\
         070707070707070707070707070707070707070707",
    );
    assert!(!Write::has_role_condition(&encode(&write)));
    assert_eq!(decode(&encode(&write)).as_ref(), Ok(&write));
    let condition =
        RoleCondition { role: Role::Owner, grantee: Principal::Anyone, valid_until_ms: 9 };
    let actor = Actor { principal: build_user(), condition: Some(condition) };
    assert_hex(encode(&actor), "810105000000616c69636503000900000000000000");
    let write = Write { actor: Some(Box::new(actor)), ..write };
    assert!(Write::has_role_condition(&encode(&write)));
    assert_eq!(decode(&encode(&write)), Ok(write));
    assert_hex(
        encode(&GroupChange::AddUntil(build_user(), UnixTime(9))),
        "020105000000616c6963650900000000000000",
    );
    assert_hex(encode(&WriteBody::SuspendAccount(build_user())), "040105000000616c696365");
    assert_hex(encode(&WriteBody::ResumeAccount(build_user())), "050105000000616c696365");
}

#[test]
fn timed_statement_and_certificate() {
    let (nonce_root, heads_root, shard_mask, time) =
        ([2; 32], [3; 32], ShardMask(5), Some(UnixTime(9)));
    let statement =
        RoundStatement { cluster_id: ClusterId([1; 32]), nonce_root, heads_root, shard_mask, time };
    assert_hex(
        statement.to_message(),
        "66726573686c65646765722f76332f74696d65642d726f756e64000101010101010101010101010101010101\
         0101010101010101010101010101010202020202020202020202020202020202020202020202020202020202\
         0202020303030303030303030303030303030303030303030303030303030303030303050000000000000009\
         00000000000000",
    );
    let signatures =
        vec![NodeSignature { node: NodeId(4), shard_mask, time, signature: Signature([6; 64]) }];
    assert_hex(
        encode(&Certificate { nonce_root, heads_root, signatures }),
        "0202020202020202020202020202020202020202020202020202020202020202030303030303030303030303\
         0303030303030303030303030303030303030303010001000400000005000000000000000606060606060606\
         0606060606060606060606060606060606060606060606060606060606060606060606060606060606060606\
         0606060606060606060606060900000000000000",
    );
}
