//! Invalid input is refused with the name of its field.

use freshledger_protocol::limits::*;
use freshledger_protocol::wire::{CertifiedRequest, ShardRequest};
use freshledger_protocol::*;

/// The field that an error must name, and the edit that causes the error.
type InvalidEdit<T> = (&'static str, fn(&mut T));

fn build_key(seed: u8) -> SigningKey {
    SigningKey::from_seed(&[seed; 32])
}

fn build_manifest() -> Manifest {
    let build_member = |id: u8| Member {
        id: NodeId(id.into()),
        public_key: PublicKey([id; 32]),
        zone: (id % 3).to_string(),
        address: format!("client:{id}"),
        peer_address: format!("peer:{id}"),
    };
    let cells = [(0b011, 1..=5), (0b100, 6..=10)].map(|(mask, ids)| Cell {
        epoch: Epoch(1),
        shards: ShardMask(mask),
        members: ids.map(build_member).collect(),
        replacements: Vec::new(),
    });
    let cluster_id = build_key(0).public_key().to_cluster_id();
    Manifest::new(cluster_id, 3, WINDOW_DEFAULT, cells.into())
}

#[test]
fn identifiers_are_validated_when_parsed_and_when_decoded() {
    let longest = "é".repeat(IDENTIFIER_BYTES_MAX / 2);
    for (text, is_valid) in [
        ("a b:c", true),
        (&longest, true),
        (&format!("{longest}x"), false),
        ("", false),
        ("a\n", false),
        ("\u{9b}", false),
    ] {
        assert_eq!(Identifier::parse("document", text).is_ok(), is_valid, "{text:?}");
        assert_eq!(decode::<Identifier>(&encode(text)).is_ok(), is_valid, "{text:?}");
    }
    let error = Identifier::parse("document", "x".repeat(257)).unwrap_err();
    assert_eq!(error.to_string(), "invalid document: 257 bytes exceed the limit of 256");
}

#[test]
fn decoding_rejects_bytes_that_are_not_canonical() {
    assert!(decode::<Role>(&[0, 0]).is_err());
    assert!(decode::<Role>(&[4]).is_err());
    assert!(decode::<Option<Role>>(&[2, 0]).is_err());
    assert!(decode::<Vec<Write>>(&[0xff; 4]).is_err());
}

#[test]
fn principals_and_roles_parse_what_they_print() {
    for text in ["anyone", "user:a:b", "service:S", "group:g"] {
        assert_eq!(text.parse::<Principal>().unwrap().to_string(), text);
    }
    for text in ["", "alice", "user:", "link:", "anyone:x", "team:x"] {
        assert_eq!(text.parse::<Principal>().unwrap_err().field, "principal");
    }
    assert!(Role::ALL.is_sorted());
    assert_eq!(Role::ALL.map(|role| role.as_str().to_uppercase().parse()), Role::ALL.map(Ok));
    assert_eq!("admin".parse::<Role>().unwrap_err().field, "role");
}

#[test]
fn listed_hash_names_a_link_but_does_not_open_it() {
    let link: Principal = "link:secret".parse().unwrap();
    assert!(!format!("{link} {link:?}").contains("secret"));
    assert!(!"lnk:secret".parse::<Principal>().unwrap_err().to_string().contains("secret"));
    assert!(link.to_string().parse::<Principal>().is_err());
    assert_eq!(Principal::parse_listed(&link.to_string()).as_ref(), Ok(&link));
    assert_eq!(Principal::parse_listed("link:secret"), Ok(link));
}

#[test]
fn malformed_listed_hash_is_not_parsed_as_a_token() {
    let link: Principal = "link:secret".parse().unwrap();
    let listed = link.to_string();
    let truncated = &listed[..listed.len() - 2];
    for text in [truncated, &format!("{truncated}zz"), &format!("{listed}00"), "link:SHA256:"] {
        let error = Principal::parse_listed(text).unwrap_err();
        assert!(error.to_string().contains("64 hexadecimal digits"), "{text}: {error}");
        assert!(text.parse::<Principal>().is_err(), "{text}");
    }
    assert_eq!(Principal::parse_listed(&listed.to_uppercase()), Ok(link));
}

#[test]
fn credential_role_cannot_be_raised() {
    let credential = Credential { id: CredentialId(1), role: CredentialRole::Reader };
    let (signed, root_key) = (Signed::new(credential, &build_key(0)), build_key(0).public_key());
    assert_eq!(signed.verify(&root_key), Ok(&credential));
    assert!(!format!("{signed:?}").to_lowercase().contains("signature"));
    let mut bytes = encode(&signed);
    bytes[4] = CredentialRole::Admin as u8;
    assert_eq!(
        decode::<SignedCredential>(&bytes).unwrap().verify(&root_key),
        Err(InvalidSignature)
    );
}

#[test]
fn manifest_needs_the_root_key_and_a_valid_layout() {
    let root_key = build_key(0).public_key();
    let open_manifest = |manifest: Manifest, seed| {
        freshledger_protocol::Chain::new(manifest, &build_key(seed)).open(&root_key).map(drop)
    };
    assert_eq!(open_manifest(build_manifest(), 0), Ok(()));
    assert_eq!(open_manifest(build_manifest(), 1), Err(ManifestError::WrongRootKey));
    let other_cluster = Manifest { cluster_id: ClusterId([0; 32]), ..build_manifest() };
    assert_eq!(open_manifest(other_cluster, 0), Err(ManifestError::WrongRootKey));
    let edits: &[InvalidEdit<Manifest>] = &[
        ("shards", |manifest| manifest.shard_count = 65),
        ("shards", |manifest| manifest.shard_count = 4),
        ("shards", |manifest| manifest.cells[1].shards = ShardMask(0b110)),
        ("window", |manifest| manifest.window = 0),
        ("window", |manifest| manifest.window = WINDOW_MAX + 1),
        ("nodes", |manifest| manifest.cells[0].members.truncate(4)),
        ("zone", |manifest| manifest.cells[0].members[1].zone = "1".into()),
        ("id", |manifest| manifest.cells[1].members[0].id = NodeId(1)),
        ("public_key", |manifest| manifest.cells[0].members[1].public_key = PublicKey([1; 32])),
        ("address", |manifest| manifest.cells[1].members[0].address = "peer:1".into()),
    ];
    for (field, edit) in edits {
        let mut manifest = build_manifest();
        edit(&mut manifest);
        let result = open_manifest(manifest, 0);
        assert!(
            matches!(&result, Err(ManifestError::Invalid(error)) if error.field == *field),
            "{field}: {result:?}"
        );
    }
}

#[test]
fn request_at_every_limit_is_valid_and_one_more_is_not() {
    let body = WriteBody::RevokeCredential { shard: ShardId(1), credential: CredentialId(1) };
    let write =
        Write { request_id: RequestId([0; 16]), base_size: 0, if_version: None, body, actor: None };
    let (object, limit) = (ObjectKey::for_membership(), SHARD_LIST_ENTRIES_MAX as u32);
    let mut shard = ShardRequest::new(ShardId(1), 0);
    shard.reads = vec![Read::Header { object }; SHARD_READS_MAX];
    shard.reads[0] = Read::List { object, start: EntryPosition::FIRST, limit };
    shard.writes = vec![write; SHARD_WRITES_MAX];
    shard.leaf_read = Some(LeafRead::Range { start: 0, count: LEAF_READ_COUNT_MAX });
    let request = CertifiedRequest {
        nonce: Nonce([0; 32]),
        manifest_version: 1,
        is_bulk: false,
        shards: vec![shard],
    };
    assert_eq!(request.validate(2), Ok(ShardMask(0b10)));
    let edits: &[InvalidEdit<Vec<ShardRequest>>] = &[
        ("shards", Vec::clear),
        ("shards", |shards| shards.extend_from_within(..)),
        ("shard", |shards| shards.push(ShardRequest::new(ShardId(200), 0))),
        ("shard", |shards| shards[0].shard = ShardId(0)),
        ("reads", |shards| shards[0].reads.extend_from_within(1..2)),
        ("writes", |shards| shards[0].writes.extend_from_within(..1)),
        ("limit", |shards| shards[0].reads.copy_within(..1, 1)),
        ("count", |shards| shards[0].leaf_read = Some(LeafRead::History { start: 0, count: 0 })),
    ];
    for (field, edit) in edits {
        let mut invalid = request.clone();
        edit(&mut invalid.shards);
        assert_eq!(invalid.validate(2).unwrap_err().field, *field);
    }
}

#[test]
fn shard_mask_holds_the_first_and_last_shard() {
    let mut mask: ShardMask = [63, 0, 5].map(ShardId).into_iter().collect();
    mask.remove(ShardId(5));
    assert_eq!(Vec::from_iter(mask.iter()), [ShardId(0), ShardId(63)]);
    assert!(mask.contains(ShardId(63)) && !mask.contains(ShardId(64)));
}
