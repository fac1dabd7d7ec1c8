//! The requests of the write endpoints, and the write that each stands for.

use std::time::Duration;

use freshledger_client::WriteRequest;
use freshledger_protocol::{DocumentChange, GroupChange, WriteBody};
use serde::{Deserialize, Deserializer};

use crate::deadline::Deadline;
use crate::input::{
    Account, Batch, Document, Expiry, Grantee, Group, IfVersion, Member, Parent, RoleName,
};
use crate::json_types::{Keyword, Optional, RawFields, ScalarObject};

/// The fields that every write has.
pub(crate) struct WriteOptions {
    if_version: IfVersion,
    actor: Optional<Grantee>,
    require_role: Optional<RoleName>,
    pub(super) deadline_ms: Deadline,
    /// The index of each change whose `expires_at` is a duration, and that duration.
    relative_expiries: Vec<(usize, Duration)>,
    lifts_restriction: bool,
}

impl WriteOptions {
    /// Takes the `expires_at` of each of the write's changes, in order.
    pub(super) fn record_expiries<'a>(
        &mut self,
        expiries: impl IntoIterator<Item = Option<&'a Expiry>>,
    ) {
        let expiries = expiries.into_iter().enumerate();
        self.relative_expiries =
            expiries.filter_map(|(index, expiry)| Some((index, expiry?.0.duration?))).collect();
    }

    /// Takes the write's `actions`, of which the last with `no_inherit` decides the restriction.
    pub(super) fn record_restriction<'a>(
        &mut self,
        actions: impl DoubleEndedIterator<Item = &'a DocumentAction>,
    ) {
        let restriction = actions.rev().find_map(|action| match action {
            DocumentAction::SetParent { no_inherit, .. }
            | DocumentAction::ClearParent { no_inherit } => no_inherit.0,
            _ => None,
        });
        self.lifts_restriction = restriction == Some(false);
    }

    pub(super) fn build_request(self, body: WriteBody) -> WriteRequest {
        let mut request = WriteRequest::from(body).with_relative_expiries(self.relative_expiries);
        if self.lifts_restriction {
            request = request.lift_restriction();
        }
        if let Some(version) = self.if_version.0 {
            request = request.if_version(version);
        }
        if let Some(role) = self.require_role.0 {
            request = request.with_required_role(role.0);
        }
        match self.actor.0 {
            Some(actor) => request.with_actor(actor.0),
            None => request,
        }
    }
}

/// Defines a request with the given fields and those of [`WriteOptions`], which Serde cannot flatten
/// into a structure that denies unknown fields. Its `into_parts` returns both.
macro_rules! define_input {
    ($name:ident { $($(#[$attribute:meta])* $field:ident: $type:ty),* }) => {
        #[derive(Deserialize)]
        #[serde(deny_unknown_fields)]
        pub(crate) struct $name {
            $($(#[$attribute])* $field: $type,)*
            #[serde(default)]
            if_version: IfVersion,
            #[serde(default)]
            actor: Optional<Grantee>,
            #[serde(default)]
            require_role: Optional<RoleName>,
            #[serde(default)]
            deadline_ms: Deadline,
        }

        impl $name {
            pub(super) fn into_parts(self) -> ($($type,)* WriteOptions) {
                let Self { $($field,)* if_version, actor, require_role, deadline_ms } = self;
                let (relative_expiries, lifts_restriction) = (Vec::new(), false);
                ($($field,)* WriteOptions { if_version, actor, require_role, deadline_ms, relative_expiries, lifts_restriction })
            }
        }
    };
}

define_input!(GrantInput {
    document: Document,
    principal: Grantee,
    role: RoleName,
    #[serde(default)]
    expires_at: Optional<Expiry>
});
define_input!(RevokeInput { document: Document, principal: Grantee });
define_input!(ParentInput {
    document: Document,
    parent: Parent,
    #[serde(default)]
    no_inherit: Optional<bool>
});
define_input!(ClearParentInput {
    document: Document,
    #[serde(default)]
    no_inherit: Optional<bool>
});
define_input!(BlockInput { document: Document, principal: Account });
define_input!(DocumentInput { document: Document });
define_input!(AccountInput {
    principal: Account,
    #[serde(default)]
    exact_ids: bool
});
define_input!(AdditionInput {
    group: Group,
    principal: Member,
    #[serde(default)]
    expires_at: Optional<Expiry>
});
define_input!(RemovalInput { group: Group, principal: Member });
define_input!(DocumentWrite { document: Document, changes: Vec<ScalarObject<DocumentAction>> });
define_input!(GroupWrite { group: Group, changes: Vec<ScalarObject<GroupAction>> });
define_input!(AccountWrite { account: Account });

/// One atomic write, in the form in which the change feed reports it.
pub(crate) enum WriteInput {
    Document(DocumentWrite),
    Group(GroupWrite),
    DeleteAccount(AccountWrite),
    SuspendAccount(AccountWrite),
    ResumeAccount(AccountWrite),
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum WriteKind {
    Document,
    Group,
    DeleteAccount,
    SuspendAccount,
    ResumeAccount,
}

/// Serde's internally tagged enum would first build a tree of all values, up to 40 times their size.
impl<'de> Deserialize<'de> for WriteInput {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut fields = RawFields::deserialize(deserializer)?;
        match fields.take_field::<Keyword<WriteKind>, D::Error>("kind")?.0 {
            WriteKind::Document => fields.parse_fields().map(Self::Document),
            WriteKind::Group => fields.parse_fields().map(Self::Group),
            WriteKind::DeleteAccount => fields.parse_fields().map(Self::DeleteAccount),
            WriteKind::SuspendAccount => fields.parse_fields().map(Self::SuspendAccount),
            WriteKind::ResumeAccount => fields.parse_fields().map(Self::ResumeAccount),
        }
    }
}

/// Variants without fields have braces, because Serde ignores unknown fields of unit variants. A
/// `delete` with a `principal` is a mistaken revocation, and must not delete the document.
#[derive(Deserialize)]
#[serde(deny_unknown_fields, tag = "action", rename_all = "snake_case")]
pub(crate) enum DocumentAction {
    Grant {
        principal: Grantee,
        role: RoleName,
        #[serde(default)]
        expires_at: Optional<Expiry>,
    },
    Revoke {
        principal: Grantee,
    },
    Trash {},
    Untrash {},
    Delete {},
    SetParent {
        parent: Parent,
        #[serde(default)]
        no_inherit: Optional<bool>,
    },
    ClearParent {
        #[serde(default)]
        no_inherit: Optional<bool>,
    },
    Block {
        principal: Account,
    },
    Unblock {
        principal: Account,
    },
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, tag = "action", rename_all = "snake_case")]
pub(crate) enum GroupAction {
    Add {
        principal: Member,
        #[serde(default)]
        expires_at: Optional<Expiry>,
    },
    Remove {
        principal: Member,
    },
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct WritesInput {
    pub(super) writes: Batch<WriteInput>,
    #[serde(default)]
    pub(super) exact_ids: bool,
    #[serde(default)]
    pub(super) actor: Optional<Grantee>,
    #[serde(default)]
    pub(super) require_role: Optional<RoleName>,
    #[serde(default)]
    pub(super) deadline_ms: Deadline,
}

impl From<DocumentAction> for DocumentChange {
    fn from(action: DocumentAction) -> Self {
        match action {
            DocumentAction::Grant { principal, role, expires_at } => {
                Self::for_grant(principal.0, role.0, expires_at.0.map(|expiry| expiry.0.time))
            }
            DocumentAction::Revoke { principal } => Self::Revoke(principal.0),
            DocumentAction::Trash {} => Self::Trash,
            DocumentAction::Untrash {} => Self::Untrash,
            DocumentAction::Delete {} => Self::Delete,
            DocumentAction::SetParent { parent, no_inherit } => {
                Self::for_move(Some(parent.0), no_inherit.0 == Some(true))
            }
            DocumentAction::Block { principal } => Self::Block(principal.0),
            DocumentAction::Unblock { principal } => Self::Unblock(principal.0),
            DocumentAction::ClearParent { no_inherit } => {
                Self::for_move(None, no_inherit.0 == Some(true))
            }
        }
    }
}

impl From<GroupAction> for GroupChange {
    fn from(action: GroupAction) -> Self {
        match action {
            GroupAction::Add { principal, expires_at } => {
                Self::for_member(principal.0, expires_at.0.map(|expiry| expiry.0.time))
            }
            GroupAction::Remove { principal } => Self::Remove(principal.0),
        }
    }
}

impl WriteInput {
    pub(super) fn into_parts(self) -> (WriteBody, WriteOptions) {
        let (build_body, write): (fn(_) -> _, _) = match self {
            Self::Document(write) => {
                let (Document(document), actions, mut options) = write.into_parts();
                options.record_expiries(actions.iter().map(|action| match &action.0 {
                    DocumentAction::Grant { expires_at, .. } => expires_at.0.as_ref(),
                    _ => None,
                }));
                options.record_restriction(actions.iter().map(|action| &action.0));
                let changes = actions.into_iter().map(|action| action.0.into()).collect();
                return (WriteBody::Document { document, changes }, options);
            }
            Self::Group(write) => {
                let (Group(group), actions, mut options) = write.into_parts();
                options.record_expiries(actions.iter().map(|action| match &action.0 {
                    GroupAction::Add { expires_at, .. } => expires_at.0.as_ref(),
                    _ => None,
                }));
                let changes = actions.into_iter().map(|action| action.0.into()).collect();
                return (WriteBody::Group { group, changes }, options);
            }
            Self::DeleteAccount(write) => (WriteBody::DeleteAccount, write),
            Self::SuspendAccount(write) => (WriteBody::SuspendAccount, write),
            Self::ResumeAccount(write) => (WriteBody::ResumeAccount, write),
        };
        let (Account(account), options) = write.into_parts();
        (build_body(account), options)
    }
}
