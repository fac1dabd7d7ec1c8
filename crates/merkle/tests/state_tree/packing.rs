//! Packing of the ledger's own records, and of bytes that nearly look like them.

use freshledger_merkle::state::{KEY_MAX, KEY_MIN, Key, PageError, Query};
use freshledger_protocol::{
    Entry, EntryPosition, Header, Identifier, LinkHash, ObjectKey, ObjectStatus, Principal, Role,
    encode,
};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::{Index, select};
use sha2::{Digest, Sha256};

use crate::paging::MemorySource;
use crate::reference::*;

fn make_id(text: impl Into<String>) -> Identifier {
    Identifier::parse("id", text).unwrap()
}

fn make_header(document: u32, header: &Header) -> (Key, Vec<u8>) {
    (ObjectKey::for_document(&make_id(document.to_string())).to_header_key(), encode(header))
}

fn make_entry(document: u32, entry: &Entry) -> (Key, Vec<u8>) {
    let object = ObjectKey::for_document(&make_id(document.to_string()));
    (object.to_entry_key(&EntryPosition::for_principal(&entry.principal)), encode(entry))
}

fn generate_principal() -> impl Strategy<Value = Principal> {
    let id = prop_oneof![
        "[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}",
        "[0-9A-F]{8}(-[0-9A-F]{4}){3}-[0-9A-F]{12}",
        "[0-9a-fA]{8}(-[0-9a-f]{4}){3}[-_][0-9a-f]{11}[fg]",
        "[0-9a-f]{1,40}",
        "[0-9A-F]{1,40}",
        "[0-9A-HJKMNP-TV-Z]{26}",
        "[0-9a-zA-Z_-]{1,256}",
        "[ -@_|~a-z]{1,60}",
        "[ -~]{1,60}",
        "(user_|auth0\\|)?[ab]{1,3}(@example[.]com|@example[.]org)?",
        "user_[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}",
        "a{250,256}",
        "a{1,12}",
        "\\PC{1,60}",
    ];
    (id.prop_map(make_id), 0..5).prop_map(|(id, kind)| match kind {
        0 => Principal::Anyone,
        1 => Principal::User(id),
        2 => Principal::Service(id),
        3 => Principal::Link(LinkHash::from_token(&id)),
        _ => Principal::Group(id),
    })
}

fn generate_record() -> impl Strategy<Value = (Key, Vec<u8>)> {
    let generate_index = || prop_oneof![0..3_u64, any::<u64>(), Just(u64::MAX), Just(1 << 63)];
    let generate_option = || proptest::option::of(generate_index());
    let status = select(&[ObjectStatus::Active, ObjectStatus::Trashed, ObjectStatus::Deleted][..]);
    let role = proptest::option::of(select(&Role::ALL[..]));
    prop_oneof![
        (0..20_u32, status, generate_index(), generate_option()).prop_map(
            |(document, status, last_leaf_index, version)| {
                make_header(
                    document,
                    &Header { status, last_leaf_index, version, parent: None, extension: None },
                )
            }
        ),
        (0..20_u32, generate_principal(), role, generate_option()).prop_map(
            |(document, principal, role, added_index)| {
                make_entry(document, &Entry { principal, role, added_index, expires_at: None })
            }
        ),
    ]
}

/// Two records in three have one changed byte, a shorter value or a longer one.
fn generate_altered_record() -> impl Strategy<Value = (Key, Vec<u8>)> {
    let byte = prop_oneof![0..16_u8, any::<u8>()];
    (generate_record(), 0..6, any::<Index>(), byte).prop_map(
        |((mut key, mut value), change, index, byte)| {
            match change {
                0 => *index.get_mut(&mut key) = byte,
                1 => *index.get_mut(&mut value) = byte,
                2 => value.truncate(index.index(value.len())),
                3 => value.resize(value.len() + index.index(300), byte),
                _ => {}
            }
            (key, value)
        },
    )
}

proptest! {
    #[test]
    fn any_record_survives_packing(records in vec(generate_altered_record(), 1..300)) {
        let model = Model::from_iter(records);
        let (tree, source) = (build_tree(&model), MemorySource::new());
        source.store_and_evict_pages(&tree);
        prop_assert_eq!(tree.root(), compute_root(&model));
        assert_proven(&tree, &model, &[Query { first: KEY_MIN, last: KEY_MAX, limit: u32::MAX }]);
        for (key, value) in &model {
            prop_assert_eq!(tree.get(key).unwrap().unwrap(), value);
        }
        // The second proof admits the block to the cache of hot blocks, and the third reads it.
        for key in model.keys().step_by(7).flat_map(|key| [*key; 3]) {
            assert_proven(&tree, &model, &[Query::for_key(key)]);
        }
        for page in tree.list_pages(&KEY_MIN, usize::MAX) {
            prop_assert_eq!(page.verify_stored_copy(), Ok(()));
        }
    }
}

/// Returns 2,000 documents with 4 grants each. `format_id` gets 64 random hexadecimal digits.
fn make_ledger(format_id: fn(&str) -> String) -> Model {
    let mut model = Model::new();
    for document in 0..2000 {
        let (status, version) = (ObjectStatus::Active, Some(u64::from(document) << 20));
        let header = Header {
            status,
            last_leaf_index: version.unwrap(),
            version,
            parent: None,
            extension: None,
        };
        model.extend([make_header(document, &header)]);
        model.extend((0..4).map(|index| {
            let digest = Sha256::digest((4 * document + index).to_le_bytes());
            let digits = String::from_iter(digest.iter().map(|byte| format!("{byte:02x}")));
            let principal = Principal::User(make_id(format_id(&digits)));
            make_entry(
                document,
                &Entry {
                    principal,
                    role: Some(Role::Editor),
                    added_index: version,
                    expires_at: None,
                },
            )
        }));
    }
    model
}

fn format_uuid(digits: &str) -> String {
    [0..8, 8..12, 12..16, 16..20, 20..32].map(|range| &digits[range]).join("-")
}

/// Fails if a change to the ledger's types makes them fall back to literal bytes.
#[test]
fn grants_pack_to_their_size_limits() {
    let assert_size = |format_id: fn(&str) -> String, encoded_max: usize, resident_max: u64| {
        let tree = build_tree(&make_ledger(format_id));
        let pages = tree.list_pages(&KEY_MIN, usize::MAX);
        let sizes = pages.iter().map(|page| usize::from(page.summary().encoded_bytes));
        let actual = (sizes.sum::<usize>() / 8000, tree.dirty_bytes().get() / 8000);
        assert!(actual.0 <= encoded_max && actual.1 <= resident_max, "{actual:?}");
    };
    assert_size(format_uuid, 37, 47);
    assert_size(|digits| format_uuid(digits).to_uppercase(), 37, 47);
    assert_size(|digits| format!("{}@example.com", &digits[..12]), 32, 42);
    assert_size(|digits| format!("user_{}", format_uuid(digits)), 43, 53);
    assert_size(|digits| format!("{}A!{}", &digits[..17], &digits[17..34]), 52, 62);
    assert_size(|digits| format!("é{}", &digits[..22]), 46, 60);
}

#[test]
fn page_with_a_valid_checksum_is_still_compared_with_its_hashes() {
    let (tree, source) = (build_tree(&make_documents(8, 4)), MemorySource::new());
    source.store_and_evict_pages(&tree);
    let [page] = &tree.list_pages(&KEY_MIN, usize::MAX)[..] else { panic!("expected one page") };
    let last_index = usize::from(page.summary().encoded_bytes) - 1;
    let flip_bit = |index: usize| {
        source.edit_slot(0, |bytes| {
            bytes[index] ^= 1;
            let checksum = crc32fast::hash(&bytes[4..]);
            bytes[..4].copy_from_slice(&checksum.to_le_bytes());
        });
    };
    // A load checks the hash of each block, of which the first contains this byte.
    flip_bit(30);
    assert_eq!(page.load_into_cache(), Err(PageError::Corrupt { slot: 0 }));
    flip_bit(30);
    flip_bit(last_index);
    assert_eq!(page.verify_stored_copy(), Err(PageError::Corrupt { slot: 0 }));
    flip_bit(last_index);
    assert_eq!(page.verify_stored_copy(), Ok(()));
}
