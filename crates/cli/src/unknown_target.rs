//! The sentences which say that the ledger did not know a command's target.

use freshledger_client::TargetStatus;
use freshledger_protocol::{
    DocumentChange, GroupChange, Identifier, ObjectKey, Principal, WriteBody,
};

use crate::quoting::quote_id;

/// An object that a command reads.
#[derive(Clone, Copy)]
pub(crate) enum ReadTarget<'a> {
    Document(&'a Identifier),
    Group(&'a Identifier),
}

impl ReadTarget<'_> {
    pub(crate) fn to_object(self) -> ObjectKey {
        match self {
            Self::Document(id) => ObjectKey::for_document(id),
            Self::Group(id) => ObjectKey::for_group(id),
        }
    }

    /// Returns the status and the sentence for this object if it has no record.
    pub(crate) fn describe_unknown(self) -> (TargetStatus, String) {
        let (status, kind, id) = match self {
            Self::Document(id) => (TargetStatus::UnknownDocument, "document", quote_id(id)),
            Self::Group(id) => {
                (TargetStatus::UnknownGroup, "group", quote_id(format!("group:{id}")))
            }
        };
        (status, format!("unknown {kind}: the ledger had no record of {id}"))
    }
}

/// Describes the `target` of a write with one change, unless it was known.
pub(crate) fn describe_write_target(body: &WriteBody, target: TargetStatus) -> Option<String> {
    match (target, body) {
        (TargetStatus::UnknownDocument, WriteBody::Document { document, changes })
            if matches!(
                changes[..],
                [DocumentChange::Grant(..)
                    | DocumentChange::GrantUntil(..)
                    | DocumentChange::SetParent(_)
                    | DocumentChange::SetRestrictedParent(_)
                    | DocumentChange::ClearRestrictedParent]
            ) =>
        {
            Some(format!("new document: {}", quote_id(document)))
        }
        (TargetStatus::UnknownGroup, WriteBody::Group { group, changes })
            if matches!(changes[..], [GroupChange::Add(_) | GroupChange::AddUntil(..)]) =>
        {
            Some(format!("new group: {}", quote_id(format!("group:{group}"))))
        }
        (TargetStatus::UnknownDocument, WriteBody::Document { document, changes }) => {
            let (_, mut text) = ReadTarget::Document(document).describe_unknown();
            if changes == &[DocumentChange::Delete]
                && Principal::parse_account(document.as_str()).is_ok()
            {
                text += "; no account was deleted, for which the command is delete-account";
            }
            Some(text)
        }
        (TargetStatus::UnknownGroup, WriteBody::Group { group, .. }) => {
            Some(ReadTarget::Group(group).describe_unknown().1)
        }
        (TargetStatus::UnknownGrant, WriteBody::Document { document, changes }) => {
            let [DocumentChange::Revoke(principal)] = &changes[..] else { return None };
            let (principal, document) = (quote_id(principal), quote_id(document));
            Some(format!(
                "unknown grant: {principal} had no grant on {document}; `acl` lists the grants"
            ))
        }
        (TargetStatus::UnknownMember, WriteBody::Group { changes, .. }) => {
            let [GroupChange::Remove(member)] = &changes[..] else { return None };
            let member = quote_id(member);
            Some(format!(
                "unknown member: {member} was not in the group; `group list` lists the members"
            ))
        }
        (TargetStatus::Untracked, WriteBody::DeleteAccount(account)) => Some(format!(
            "it is unknown whether {} was in use: the ledger has no record of an account until it is deleted",
            quote_id(account)
        )),
        (TargetStatus::Untracked, WriteBody::SuspendAccount(account)) => Some(format!(
            "it is unknown whether {} was in use: the ledger had no record of it",
            quote_id(account)
        )),
        (TargetStatus::Untracked, WriteBody::ResumeAccount(account)) => {
            Some(format!("{} was never suspended", quote_id(account)))
        }
        _ => None,
    }
}
