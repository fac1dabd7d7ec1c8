//! The sortable form of a file's row, and of a change in the log.

use borsh::{BorshDeserialize, BorshSerialize};
use freshledger_protocol::{Identifier, ObjectKey, Principal, Role, decode};

/// A grant's document and principal, in one allocation.
///
/// Keys sort by the document's digest, as the state tree does. So one document's rows are adjacent
/// and share a write, and a node visits each state page once, however small its cache is.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct GrantKey {
    digest_prefix: u64,
    encoding: Box<[u8]>,
}

impl GrantKey {
    pub(crate) fn new(object: &ObjectKey, document: &Identifier, principal: &Principal) -> Self {
        let prefix = object.digest.first_chunk().expect("a digest has at least 8 bytes");
        let fields = (document, principal);
        let mut encoding =
            Vec::with_capacity(borsh::object_length(&fields).expect("ids are short"));
        fields.serialize(&mut encoding).expect("writing to memory cannot fail");
        Self { digest_prefix: u64::from_be_bytes(*prefix), encoding: encoding.into() }
    }

    pub(crate) fn as_bytes(&self) -> &[u8] {
        &self.encoding
    }

    pub(crate) fn decode_fields(&self) -> (Identifier, Principal) {
        decode(&self.encoding).expect("this process encoded the key")
    }

    pub(crate) fn has_same_document(&self, other: &Self) -> bool {
        let length = self.encoding.first_chunk().expect("the encoding starts with a length");
        let document_bytes = length.len() + u32::from_le_bytes(*length) as usize;
        other.encoding.starts_with(&self.encoding[..document_bytes])
    }
}

/// A row of the file, or a grant or revocation in the log.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct Record {
    pub(crate) key: GrantKey,
    /// A row's line number, or a change's leaf index.
    pub(crate) position: u64,
    /// The role that a row gives, or that an import granted. `None` is any other change.
    pub(crate) role: Option<Role>,
}
