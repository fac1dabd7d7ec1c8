//! Refuses a narrowing that would miss its target because an id has stray characters.
//!
//! Ids are exact, so `user:3 ` is not `user:3`. A narrowing of the first would succeed and leave the
//! second's access. It is sent if the ledger holds the id as given, or does not hold the cleaned one.

use freshledger_protocol::{
    DocumentChange, EntryPosition, GroupChange, Identifier, InputError, ObjectKey, Principal, Read,
    WriteBody,
};
use freshledger_verifier::ProvenRead;

use crate::Error;
use crate::call::CallContext;

/// An id with stray characters in a narrowing.
pub(super) struct StrayId {
    field: &'static str,
    /// Names the id in the error. It never holds a link's token.
    description: String,
    /// Finds the id as given. `None` for an account, which has no record until it is deleted.
    exact_read: Option<Read>,
    /// Finds the cleaned id. `None` if that cannot be looked up, and is assumed to exist.
    cleaned_read: Option<Read>,
}

impl StrayId {
    fn for_object(
        field: &'static str,
        id: &Identifier,
        compute_key: fn(&Identifier) -> ObjectKey,
    ) -> Option<Self> {
        let build_read = |id: &Identifier| Some(Read::Header { object: compute_key(id) });
        Some(Self {
            field,
            cleaned_read: build_read(&id.remove_stray_characters()?),
            exact_read: build_read(id),
            description: format!("{:?}", id.as_str()),
        })
    }

    /// `object` holds the entry of `principal`, and is `None` if that is an account to delete.
    fn for_principal(principal: &Principal, object: Option<ObjectKey>) -> Option<Self> {
        let cleaned = match principal {
            Principal::User(id) => Some(Principal::User(id.remove_stray_characters()?)),
            Principal::Service(id) => Some(Principal::Service(id.remove_stray_characters()?)),
            Principal::Group(id) => Some(Principal::Group(id.remove_stray_characters()?)),
            Principal::Link(link) if link.has_stray_characters() => None,
            Principal::Link(_) | Principal::Anyone => return None,
        };
        let build_read = |principal: &Principal| {
            Some(Read::Entry { object: object?, position: EntryPosition::for_principal(principal) })
        };
        Some(Self {
            field: "principal",
            description: match principal {
                Principal::Link(_) => "the link's token".to_owned(),
                _ => format!("{:?}", principal.to_string()),
            },
            exact_read: build_read(principal),
            cleaned_read: cleaned.as_ref().and_then(build_read),
        })
    }

    fn build_error(&self) -> InputError {
        // Any other id is proven to name nothing, and not every command takes the option.
        let alternative = match self.exact_read {
            None => ", or confirm it with --exact-ids, exact_ids or with_exact_ids",
            Some(_) => "",
        };
        let reason = format!(
            "nothing was written: {} has outer whitespace, an invisible character or accents that \
             are not in Unicode NFC, and the ledger does not know it in that form. Correct the \
             id{alternative}",
            self.description
        );
        InputError::new(self.field, reason)
    }
}

/// Lists the ids with stray characters on which the narrowing changes of `body` depend.
pub(super) fn list_stray_ids(body: &WriteBody) -> Vec<StrayId> {
    let find_entry = |principal| {
        // Checked first, so that an ordinary write does not hash its object's id again.
        StrayId::for_principal(principal, None)?;
        StrayId::for_principal(principal, Some(body.compute_object_key()))
    };
    match body {
        WriteBody::Document { document, changes } => {
            let mut narrowings = changes
                .iter()
                .filter(|change| {
                    !matches!(
                        change,
                        DocumentChange::Grant(..)
                            | DocumentChange::GrantUntil(..)
                            | DocumentChange::Untrash
                    )
                })
                .peekable();
            let object = narrowings
                .peek()
                .and_then(|_| StrayId::for_object("document", document, ObjectKey::for_document));
            let entries = narrowings.filter_map(|change| match change {
                DocumentChange::Revoke(principal) => find_entry(principal),
                DocumentChange::SetParent(parent) => {
                    StrayId::for_object("parent", &parent.document, ObjectKey::for_document)
                }
                _ => None,
            });
            object.into_iter().chain(entries).collect()
        }
        WriteBody::Group { group, changes } => {
            let mut members = changes
                .iter()
                .filter_map(|change| match change {
                    GroupChange::Remove(member) => Some(member),
                    GroupChange::Add(_) | GroupChange::AddUntil(..) => None,
                })
                .peekable();
            let object = members
                .peek()
                .and_then(|_| StrayId::for_object("group", group, ObjectKey::for_group));
            object.into_iter().chain(members.filter_map(find_entry)).collect()
        }
        WriteBody::DeleteAccount(account) | WriteBody::SuspendAccount(account) => {
            Vec::from_iter(StrayId::for_principal(account, None))
        }
        WriteBody::RevokeCredential { .. } | WriteBody::ResumeAccount(_) => Vec::new(),
    }
}

impl CallContext<'_> {
    /// Fails if one of `stray_ids` is unknown as given, while its cleaned form may be in use.
    pub(super) async fn check_stray_ids(self, stray_ids: Vec<StrayId>) -> Result<(), Error> {
        let reads = stray_ids.iter().flat_map(|id| [id.exact_read, id.cleaned_read]).flatten();
        let results = self.read_many(&Vec::from_iter(reads)).await;
        let mut results = results.into_iter().collect::<Result<Vec<_>, _>>()?.into_iter();
        let mut take_result = |_| is_found(&results.next().expect("each read has a result"));
        for id in stray_ids {
            let has_exact = id.exact_read.is_some_and(&mut take_result);
            let may_have_cleaned = id.cleaned_read.is_none_or(&mut take_result);
            if may_have_cleaned && !has_exact {
                return Err(id.build_error().into());
            }
        }
        Ok(())
    }
}

fn is_found(result: &ProvenRead) -> bool {
    match result.read() {
        Read::Header { .. } => result.version().is_some(),
        _ => !result.entries().is_empty(),
    }
}
