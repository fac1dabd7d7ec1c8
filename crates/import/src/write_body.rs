//! Converts the rows of one object into its write.

use freshledger_protocol::{DocumentChange, GroupChange, NewParent, Principal, WriteBody};

use crate::hierarchy::Hierarchy;
use crate::record::{Attribute, Object, Record, Value};

impl Record {
    pub(crate) fn decode_principal(&self) -> Principal {
        match self.key.decode_fields().1 {
            Attribute::Entry(Principal::Link(link)) => Principal::Link(link.assume_validated()),
            Attribute::Entry(principal) | Attribute::Block(principal) => principal,
            attribute => unreachable!("{attribute:?} has no principal"),
        }
    }

    fn to_document_change(&self, hierarchy: &Hierarchy) -> DocumentChange {
        match self.value {
            Some(Value::Entry(Some(role), expires_at)) => {
                DocumentChange::for_grant(self.decode_principal(), role, expires_at)
            }
            Some(Value::Parent(Some(ref parent), Some(is_restricted))) => {
                let (document, ancestor_hints) = (*parent.clone(), hierarchy.list_hints(parent));
                let parent = Box::new(NewParent { document, ancestor_hints });
                match is_restricted {
                    true => DocumentChange::SetRestrictedParent(parent),
                    false => DocumentChange::SetParent(parent),
                }
            }
            Some(Value::Blocked) => DocumentChange::Block(self.decode_principal()),
            Some(Value::Parent(None, Some(is_restricted))) => {
                DocumentChange::for_move(None, is_restricted)
            }
            Some(Value::Active) => DocumentChange::Untrash,
            Some(Value::Disabled) => DocumentChange::Trash,
            Some(Value::Deleted) => DocumentChange::Delete,
            _ => unreachable!("a document's row has the value {:?}", self.value),
        }
    }

    fn to_group_change(&self) -> GroupChange {
        let Some(Value::Entry(None, expires_at)) = self.value else {
            unreachable!("a group's row has the value {:?}", self.value)
        };
        GroupChange::for_member(self.decode_principal(), expires_at)
    }

    fn to_account_body(&self, account: Principal) -> WriteBody {
        match self.value {
            Some(Value::Active) => WriteBody::ResumeAccount(account),
            Some(Value::Disabled) => WriteBody::SuspendAccount(account),
            Some(Value::Deleted) => WriteBody::DeleteAccount(account),
            _ => unreachable!("an account's row has the value {:?}", self.value),
        }
    }
}

/// Returns the write of `rows`, which have one object.
pub(crate) fn build_body<'a>(
    rows: impl Iterator<Item = &'a Record> + Clone,
    hierarchy: &Hierarchy,
) -> WriteBody {
    let first = rows.clone().next().expect("a write has a row");
    match first.key.decode_fields().0 {
        Object::Document(document) => {
            let changes = rows.map(|row| row.to_document_change(hierarchy)).collect();
            WriteBody::Document { document, changes }
        }
        Object::Group(group) => {
            WriteBody::Group { group, changes: rows.map(Record::to_group_change).collect() }
        }
        Object::User(id) => first.to_account_body(Principal::User(id)),
        Object::Service(id) => first.to_account_body(Principal::Service(id)),
    }
}
