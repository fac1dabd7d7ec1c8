//! The sortable form of a value in the file, and of a change in the log.

use borsh::{BorshDeserialize, BorshSerialize};
use freshledger_client::is_fence_principal;
use freshledger_protocol::{
    Access, Assignment, Identifier, ObjectKey, ObjectStatus, Principal, Role, UnixTime, WriteBody,
    decode,
};

/// What a write changes. Every variant is encoded as a tag and an id.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Object {
    Document(Identifier),
    Group(Identifier),
    User(Identifier),
    Service(Identifier),
}

impl Object {
    /// Returns `None` unless `principal` is a group or an account.
    pub(crate) fn from_principal(principal: Principal) -> Option<Self> {
        match principal {
            Principal::Group(id) => Some(Self::Group(id)),
            Principal::User(id) => Some(Self::User(id)),
            Principal::Service(id) => Some(Self::Service(id)),
            Principal::Anyone | Principal::Link(_) => None,
        }
    }

    pub(crate) fn from_body(body: &WriteBody) -> Option<Self> {
        match body {
            WriteBody::Document { document, .. } => Some(Self::Document(document.clone())),
            _ => Self::from_principal(body.to_principal()?),
        }
    }

    pub(crate) fn compute_key(&self) -> ObjectKey {
        match self {
            Self::Document(id) => ObjectKey::for_document(id),
            Self::Group(id) => ObjectKey::for_group(id),
            Self::User(id) => ObjectKey::for_account(&Principal::User(id.clone())),
            Self::Service(id) => ObjectKey::for_account(&Principal::Service(id.clone())),
        }
    }
}

/// A part of an object. The status sorts before the parent and the entries.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Attribute {
    /// Only in the log: the object was emptied by `revoke-all` or `remove-all`.
    Fence,
    /// Only in the log: the [guard](crate::fence_guard) of the service with this id.
    Guard(Identifier),
    Status,
    Parent,
    Entry(Principal),
    Block(Principal),
}

/// The first byte of the encoding of [`Attribute::Guard`].
const GUARD_TAG: u8 = 1;

/// The value of an [`Attribute`].
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) enum Value {
    Active,
    /// A document is in the trash, or an account is suspended.
    Disabled,
    Deleted,
    /// The parent, and whether the document inherits none of its grants. A row without a `no_inherit`
    /// value leaves that as it is.
    Parent(Option<Box<Identifier>>, Option<bool>),
    /// The role, which a member lacks, and the expiry.
    Entry(Option<Role>, Option<UnixTime>),
    Blocked,
}

impl Value {
    /// Returns whether every object has this value until it is written.
    pub(crate) fn is_default(&self) -> bool {
        matches!(*self, Self::Active | Self::Parent(None, None | Some(false)))
    }

    /// Returns the narrowing part of this value, if it is an entry that both narrows and widens `earlier`.
    pub(crate) fn find_narrowing_part(&self, earlier: &Self) -> Option<Self> {
        let (&Self::Entry(role, expires_at), &Self::Entry(earlier_role, earlier_expiry)) =
            (self, earlier)
        else {
            return None;
        };
        let new = Access { role, expires_at };
        let earlier = Access { role: earlier_role, expires_at: earlier_expiry };
        (new.exceeds(earlier) && earlier.exceeds(new)).then(|| intersect_entries(earlier, new))
    }

    /// Returns whether replacing `earlier` with this value may give more access, as any move may.
    /// A restriction alone does not.
    pub(crate) fn may_widen(&self, earlier: &Self) -> bool {
        match (self, earlier) {
            (&Self::Entry(role, expires_at), &Self::Entry(earlier_role, earlier_expiry)) => {
                let earlier = Access { role: earlier_role, expires_at: earlier_expiry };
                Access { role, expires_at }.exceeds(earlier)
            }
            (Self::Disabled, Self::Active) => false,
            (Self::Parent(parent, Some(true)), Self::Parent(earlier, _)) => parent != earlier,
            _ => self != earlier && *self != Self::Deleted,
        }
    }
}

/// Returns the entry that gives, at any time, no more than either `left` or `right`.
pub(crate) fn intersect_entries(left: Access, right: Access) -> Value {
    let expires_at = left.expires_at.into_iter().chain(right.expires_at).min();
    Value::Entry(left.role.min(right.role), expires_at)
}

/// Returns what `assignment` writes. A revocation, a removal or an unblock has no value.
pub(crate) fn split_assignment(assignment: Assignment<'_>) -> (Attribute, Option<Value>) {
    match assignment {
        Assignment::Status(ObjectStatus::Active) => (Attribute::Status, Some(Value::Active)),
        Assignment::Status(ObjectStatus::Deleted) => (Attribute::Status, Some(Value::Deleted)),
        Assignment::Status(_) => (Attribute::Status, Some(Value::Disabled)),
        Assignment::Parent(parent, is_restricted) => {
            let parent = parent.map(|it| it.document.clone().into());
            (Attribute::Parent, Some(Value::Parent(parent, Some(is_restricted))))
        }
        Assignment::Block(account, is_blocked) => {
            (Attribute::Block(account.clone()), is_blocked.then_some(Value::Blocked))
        }
        Assignment::Entry(principal, None) if is_fence_principal(principal) => {
            (Attribute::Fence, None)
        }
        Assignment::Entry(principal, access) => {
            let value = access.map(|access| Value::Entry(access.role, access.expires_at));
            (Attribute::Entry(principal.clone()), value)
        }
    }
}

/// An [`Object`] and an [`Attribute`], in one allocation.
///
/// Keys sort by the object's digest, as the state tree does. So one object's rows are adjacent
/// and share a write, and a node visits each state page once, however small its cache is.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub(crate) struct RecordKey {
    digest_prefix: u64,
    encoding: Box<[u8]>,
}

impl RecordKey {
    pub(crate) fn new(object_key: &ObjectKey, object: &Object, attribute: &Attribute) -> Self {
        let prefix = object_key.digest.first_chunk().expect("a digest has at least 8 bytes");
        let fields = (object, attribute);
        let mut encoding =
            Vec::with_capacity(borsh::object_length(&fields).expect("ids are short"));
        fields.serialize(&mut encoding).expect("writing to memory cannot fail");
        Self { digest_prefix: u64::from_be_bytes(*prefix), encoding: encoding.into() }
    }

    pub(crate) fn as_bytes(&self) -> &[u8] {
        &self.encoding
    }

    pub(crate) fn decode_fields(&self) -> (Object, Attribute) {
        decode(&self.encoding).expect("this process encoded the key")
    }

    pub(crate) fn find_document(&self) -> Option<Identifier> {
        let (Object::Document(document), _) = self.decode_fields() else { return None };
        Some(document)
    }

    pub(crate) fn has_same_object(&self, other: &Self) -> bool {
        other.encoding.starts_with(self.split_encoding().0)
    }

    pub(crate) fn is_fence(&self) -> bool {
        matches!(self.split_encoding().1, tag @ [_] if decode(tag) == Ok(Attribute::Fence))
    }

    pub(crate) fn is_guard(&self) -> bool {
        self.split_encoding().1[0] == GUARD_TAG
    }

    /// Returns the encodings of the object and of the attribute.
    fn split_encoding(&self) -> (&[u8], &[u8]) {
        let prefix: [u8; 5] =
            *self.encoding.first_chunk().expect("an object has a tag and a length");
        let [_tag, length @ ..] = prefix;
        let object_bytes = prefix.len() + u32::from_le_bytes(length) as usize;
        self.encoding.split_at(object_bytes)
    }
}

/// A value in the file, or a change in the log.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct Record {
    pub(crate) key: RecordKey,
    /// A row's line number, or a change's leaf index.
    pub(crate) position: u64,
    /// `None` is a change in the log that no import may overwrite.
    pub(crate) value: Option<Value>,
}

impl Record {
    pub(crate) fn is_deletion(&self) -> bool {
        self.value == Some(Value::Deleted)
    }

    /// Returns the restriction of a parent's row, if it states one.
    pub(crate) fn find_restriction(&self) -> Option<bool> {
        let Some(Value::Parent(_, is_restricted)) = self.value else { return None };
        is_restricted
    }

    /// Returns whether this is a parent's row that states no restriction.
    pub(crate) fn lacks_restriction(&self) -> bool {
        matches!(self.value, Some(Value::Parent(_, None)))
    }

    /// Sets the restriction of a parent's row that states none.
    pub(crate) fn set_default_restriction(&mut self, is_restricted: bool) {
        if let Some(Value::Parent(_, restriction)) = &mut self.value {
            restriction.get_or_insert(is_restricted);
        }
    }

    /// Makes the row of a restricted document without a parent state no restriction.
    pub(crate) fn remove_top_level_restriction(&mut self) {
        if self.has_top_level_restriction() {
            self.value = Some(Value::Parent(None, None));
        }
    }

    pub(crate) fn has_top_level_restriction(&self) -> bool {
        matches!(self.value, Some(Value::Parent(None, Some(true))))
    }

    pub(crate) fn is_subgroup(&self) -> bool {
        matches!(self.value, Some(Value::Entry(None, _))) && !self.decode_principal().is_account()
    }

    /// Returns whether this is a move, or the deletion of a document.
    pub(crate) fn changes_hierarchy(&self) -> bool {
        matches!(self.value, Some(Value::Parent(..)))
            || self.is_deletion() && self.key.find_document().is_some()
    }

    pub(crate) fn find_parent(&self) -> Option<&Identifier> {
        let Some(Value::Parent(parent, _)) = &self.value else { return None };
        parent.as_deref()
    }
}
