//! The position of a record within its object.

use borsh::{BorshDeserialize, BorshSerialize};
use freshledger_proof::Hash;

use crate::{Identifier, Principal};

/// The position of a record inside its object: the last 33 bytes of its state key.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct EntryPosition {
    /// 0 for the object's own records, 1 for `anyone` and groups, 2 for users, services and links,
    /// 3 for blocks, 4 and 128 for reverse records, 6 for departure records, and 7 for a former parent.
    pub section: u8,
    /// The principal's digest. In section 0, a tag byte and zeros.
    pub digest: Hash,
}

impl EntryPosition {
    /// The position of the header.
    pub const HEADER: Self = Self { section: 0, digest: [0; 32] };
    /// The position of a document's [untrash record](crate::UntrashRecord). Only a
    /// [`Read::Access`] covers it.
    pub const UNTRASH: Self = {
        let mut position = Self::HEADER;
        position.digest[0] = 1;
        position
    };
    /// The lowest position of an entry.
    pub const FIRST: Self = Self { section: 1, digest: [0; 32] };
    /// The highest position of a grant to `anyone` or to a group.
    pub const LAST_INDIRECT: Self = Self { section: 1, digest: [0xff; 32] };
    /// The highest position of an entry.
    pub const LAST: Self = Self { section: 2, digest: [0xff; 32] };

    /// The lowest position of a [`BlockRecord`](crate::BlockRecord).
    pub const FIRST_BLOCK: Self = Self { section: 3, digest: [0; 32] };
    /// The lowest position of a [reverse record](crate::ReverseRecord).
    pub const FIRST_REVERSE: Self = Self { section: 4, digest: [0; 32] };
    /// The lowest position of the reverse record of a document's child. In a check's proof, this section
    /// shares one sibling hash with [`Self::ANCESTOR_HINTS`].
    pub const FIRST_CHILD: Self = Self { section: 128, digest: [0; 32] };
    /// The lowest position of a [departure record](crate::ReverseRecord).
    pub const FIRST_DEPARTURE: Self = Self { section: 6, digest: [0; 32] };
    /// The position of a [record](crate::ReverseRecord) that names the parent which a deleted document had,
    /// so that a client can prune that parent's reverse record without a read before the deletion.
    pub const FORMER_PARENT: Self = Self { section: 7, digest: [0; 32] };

    /// The position of a document's [`ancestor_hints`](crate::NewParent::ancestor_hints). No read
    /// covers it.
    pub const ANCESTOR_HINTS: Self = Self { section: u8::MAX, digest: [0; 32] };

    /// Returns the position of `principal`'s grant or membership.
    pub fn for_principal(principal: &Principal) -> Self {
        let is_indirect = matches!(principal, Principal::Anyone | Principal::Group(_));
        Self { section: if is_indirect { 1 } else { 2 }, digest: principal.compute_digest() }
    }

    /// Returns the position of the block of `account`.
    pub fn for_block(account: &Principal) -> Self {
        Self { digest: account.compute_digest(), ..Self::FIRST_BLOCK }
    }

    /// Returns the position, in this one's section, of the reverse or departure record for `target`.
    pub fn with_target(self, target: &Identifier) -> Self {
        Self { digest: Principal::Group(target.clone()).compute_digest(), ..self }
    }

    /// Returns the highest position of this one's section.
    pub fn to_section_end(self) -> Self {
        Self { digest: [0xff; 32], ..self }
    }
}
