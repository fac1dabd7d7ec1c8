//! Refuses a narrowing that would miss its target because an id has stray characters.
//!
//! Ids are exact, so `user:3 ` is not `user:3`. A narrowing of the first would succeed and leave the
//! second's access. It is sent if the ledger holds the id as given, or is proven not to hold the
//! cleaned one. A grant is a narrowing if the cleaned id has a higher role or a later expiry.

use freshledger_protocol::{
    Access, Assignment, Entry, EntryPosition, Identifier, InputError, ObjectKey, ObjectStatus,
    Principal, Read, Role, WriteBody,
};
use freshledger_verifier::ProvenRead;

use crate::Error;
use crate::call::CallContext;

/// An id with stray characters in a narrowing.
#[derive(Clone)]
pub(super) struct StrayId {
    field: &'static str,
    /// Names the id in the error. It never holds a link's token.
    description: String,
    /// Finds the id as given. `None` for an account, which has no record until it is deleted.
    exact_read: Option<Read>,
    /// Finds the cleaned id. `None` if that cannot be looked up, and is assumed to exist.
    cleaned_read: Option<Read>,
    change: ChangeKind,
}

#[derive(Clone, Copy)]
enum ChangeKind {
    /// It narrows only an id that has a record.
    Record,
    /// It also narrows a document without a record, which may be a parent or get one later.
    Status,
    /// It moves a document without a record, or into one, which is in use if it has a child.
    Folder,
    /// It narrows an entry that exceeds this access.
    Grant(Access),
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
            change: ChangeKind::Record,
        })
    }

    /// `find_object` returns the object that holds the entry of `principal`, or `None` if that is an
    /// account to delete. It is not called for an ordinary id, whose write thus hashes nothing again.
    fn for_principal(
        principal: &Principal,
        find_object: impl FnOnce() -> Option<ObjectKey>,
    ) -> Option<Self> {
        let cleaned = match principal {
            Principal::Link(link) if link.has_stray_characters() => None,
            _ => Some(clean_principal(principal)?),
        };
        let object = find_object();
        let build_read = |principal: &Principal| Some(build_entry_read(object?, principal));
        Some(Self {
            field: "principal",
            description: match principal {
                Principal::Link(_) => "the link's token".to_owned(),
                _ => format!("{:?}", principal.to_string()),
            },
            exact_read: build_read(principal),
            cleaned_read: cleaned.as_ref().and_then(build_read),
            change: ChangeKind::Record,
        })
    }

    /// Turns the stray id of an object into one for a grant of `access` to `principal` on it.
    fn to_grant(&self, principal: &Principal, access: Access) -> Self {
        let cleaned_read = self.cleaned_read.map(|it| build_entry_read(*it.object(), principal));
        Self { cleaned_read, change: ChangeKind::Grant(access), ..self.clone() }
    }

    /// Returns the tests of a moved document or of its new parent.
    fn list_for_move(field: &'static str, id: &Identifier) -> Option<[Self; 2]> {
        let record = Self::for_object(field, id, ObjectKey::for_document)?;
        let children = Read::for_children(&id.remove_stray_characters()?, EntryPosition::FIRST, 1);
        let folder =
            Self { cleaned_read: Some(children), change: ChangeKind::Folder, ..record.clone() };
        Some([record, folder])
    }

    /// For an id that the ledger does not hold as given, returns an error if the write would miss.
    /// `cleaned` answers `cleaned_read`.
    fn find_error(&self, cleaned: Option<&ProvenRead>) -> Option<InputError> {
        // Not every command takes the option, so only an id that may be intended names it.
        let may_be_intended = match (self.change, cleaned) {
            (ChangeKind::Grant(_), None) => true,
            (ChangeKind::Grant(access), Some(cleaned)) => {
                let &Entry { role, expires_at, .. } = cleaned.entries().first()?;
                Access { role, expires_at }.exceeds(access).then_some(true)?
            }
            (_, None) => self.exact_read.is_none(),
            (ChangeKind::Folder, Some(cleaned)) => {
                cleaned.reverse_records().first().map(|_| true)?
            }
            (_, Some(cleaned)) if is_found(cleaned) => false,
            (ChangeKind::Status, Some(_)) => true,
            (ChangeKind::Record, Some(_)) => return None,
        };
        let alternative = match may_be_intended {
            true => ", or confirm it with --exact-ids, with_exact_ids, or exact_ids in /v1/writes",
            false => "",
        };
        let reason = format!(
            "nothing was written: {} has outer whitespace, an invisible character or accents that \
             are not in Unicode NFC, and the ledger does not know it in that form. Correct the \
             id{alternative}",
            self.description
        );
        Some(InputError::new(self.field, reason))
    }
}

/// Returns `None` if `principal` has no id with stray characters.
fn clean_principal(principal: &Principal) -> Option<Principal> {
    match principal {
        Principal::User(id) => id.remove_stray_characters().map(Principal::User),
        Principal::Service(id) => id.remove_stray_characters().map(Principal::Service),
        Principal::Group(id) => id.remove_stray_characters().map(Principal::Group),
        Principal::Link(_) | Principal::Anyone => None,
    }
}

fn build_entry_read(object: ObjectKey, principal: &Principal) -> Read {
    Read::Entry { object, position: EntryPosition::for_principal(principal) }
}

/// Lists the ids with stray characters on which the narrowing changes of `body` depend.
pub(super) fn list_stray_ids(body: &WriteBody) -> Vec<StrayId> {
    let object = match body {
        WriteBody::Document { document, .. } => {
            StrayId::for_object("document", document, ObjectKey::for_document)
        }
        WriteBody::Group { group, .. } => StrayId::for_object("group", group, ObjectKey::for_group),
        WriteBody::DeleteAccount(account) | WriteBody::SuspendAccount(account) => {
            return Vec::from_iter(StrayId::for_principal(account, || None));
        }
        WriteBody::RevokeCredential { .. }
        | WriteBody::ActivateFormat { .. }
        | WriteBody::Index(_)
        | WriteBody::ResumeAccount(_) => return Vec::new(),
    };
    let find_entry =
        |principal| StrayId::for_principal(principal, || Some(body.compute_object_key()));
    let status = object.clone().map(|id| StrayId { change: ChangeKind::Status, ..id });
    let mut ids = Vec::new();
    for assignment in body.list_assignments() {
        match assignment {
            Assignment::Entry(principal, Some(access)) if is_limited(access) => {
                let change = ChangeKind::Grant(access);
                if let Some(object) = &object {
                    ids.push(object.to_grant(principal, access));
                    ids.extend(clean_principal(principal).map(|it| object.to_grant(&it, access)));
                }
                ids.extend(find_entry(principal).map(|id| StrayId { change, ..id }));
            }
            Assignment::Entry(_, Some(_))
            | Assignment::Status(ObjectStatus::Active)
            | Assignment::Block(_, false) => {}
            Assignment::Block(account, true) => {
                ids.extend(status.clone());
                ids.extend(StrayId::for_principal(account, || None));
            }
            Assignment::Entry(principal, None) => {
                ids.extend(object.clone());
                ids.extend(find_entry(principal));
            }
            Assignment::Status(_) | Assignment::Parent(None, true) => ids.extend(status.clone()),
            Assignment::Parent(None, false) => ids.extend(object.clone()),
            Assignment::Parent(Some(parent), _) => {
                let moved =
                    body.find_document().and_then(|it| StrayId::list_for_move("document", it));
                let parent = StrayId::list_for_move("parent", &parent.document);
                ids.extend(moved.into_iter().chain(parent).flatten());
            }
        }
    }
    ids
}

/// Fails if `body` deletes or suspends an account whose id has stray characters. That takes no read:
/// only a client [with exact ids](crate::Client::with_exact_ids) sends such a write.
pub fn validate_account_id(body: &WriteBody) -> Result<(), InputError> {
    let id = body.find_disabled_account().and_then(|it| StrayId::for_principal(it, || None));
    id.and_then(|id| id.find_error(None)).map_or(Ok(()), Err)
}

/// Returns whether any entry can exceed `access`.
fn is_limited(access: Access) -> bool {
    access.expires_at.is_some() || access.role.is_some_and(|role| role < Role::Owner)
}

impl CallContext<'_> {
    /// Fails if one of `stray_ids` is unknown as given, while its cleaned form may be in use.
    pub(super) async fn check_stray_ids(self, mut stray_ids: Vec<StrayId>) -> Result<(), Error> {
        let exact = self.read_all(stray_ids.iter().filter_map(|id| id.exact_read)).await?;
        let mut exact = exact.iter();
        stray_ids.retain(|id| !id.exact_read.and_then(|_| exact.next()).is_some_and(is_found));
        // A second step, so that an id which the ledger holds does not depend on another shard.
        let cleaned = self.read_all(stray_ids.iter().filter_map(|id| id.cleaned_read)).await?;
        let mut cleaned = cleaned.iter();
        let find_error = |id: &StrayId| id.find_error(id.cleaned_read.and_then(|_| cleaned.next()));
        stray_ids.iter().find_map(find_error).map_or(Ok(()), |error| Err(error.into()))
    }

    async fn read_all(self, reads: impl Iterator<Item = Read>) -> Result<Vec<ProvenRead>, Error> {
        self.read_many(&Vec::from_iter(reads)).await.into_iter().collect()
    }
}

fn is_found(result: &ProvenRead) -> bool {
    match result.read() {
        Read::Header { .. } => result.version().is_some(),
        _ => !result.entries().is_empty(),
    }
}
