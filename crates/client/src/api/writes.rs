//! The calls that write.

use freshledger_protocol::{
    CredentialId, DocumentChange, GroupChange, Identifier, Principal, Role, UnixTime, WriteBody,
};
use freshledger_verifier::WriteRequest;

use super::write_pipeline::WritePipeline;
use crate::{Client, Error, Receipt};

impl Client {
    /// Performs one write, given as a [`WriteBody`] or a [`WriteRequest`].
    pub async fn write(&self, request: impl Into<WriteRequest>) -> Result<Receipt, Error> {
        WritePipeline::new(self).write_one(request.into()).await
    }

    /// Performs any number of writes, and returns a result for each, in order.
    ///
    /// They keep their order where one depends on another, and a deletion or a widening is not sent if
    /// it depends on a write that has failed. `docs/reference/agent.md` lists the dependencies. For a bulk
    /// load, use [`Self::with_bulk_priority`] and keep two or more calls of tens of thousands of writes
    /// in progress.
    pub async fn write_many(&self, requests: Vec<WriteRequest>) -> Vec<Result<Receipt, Error>> {
        WritePipeline::new(self).write_many(requests).await
    }

    /// Sets the role of `principal` on `document`, replacing any earlier role and expiry.
    pub async fn grant(
        &self,
        document: &Identifier,
        principal: &Principal,
        role: Role,
    ) -> Result<Receipt, Error> {
        self.change_document(document, DocumentChange::Grant(principal.clone(), role)).await
    }

    /// Like [`Self::grant`], but the grant gives no access from `expires_at` on.
    pub async fn grant_until(
        &self,
        document: &Identifier,
        principal: &Principal,
        role: Role,
        expires_at: UnixTime,
    ) -> Result<Receipt, Error> {
        self.change_document(
            document,
            DocumentChange::GrantUntil(principal.clone(), role, expires_at),
        )
        .await
    }

    /// Makes `document` inherit the roles, the trash and the deletion of `parent`, instead of any
    /// earlier parent's. A restricted document stays so, unless the move is a request with
    /// [`WriteRequest::lift_restriction`]. It first reads the old and the new ancestors, and fails with
    /// [`Error::InvalidInput`] for a deleted one, a cycle or more than 100.
    pub async fn set_parent(
        &self,
        document: &Identifier,
        parent: &Identifier,
    ) -> Result<Receipt, Error> {
        self.change_document(document, DocumentChange::for_parent(Some(parent.clone()))).await
    }

    /// Like [`Self::set_parent`], but `document` inherits no roles: only the trash, the deletion and
    /// the blocks.
    pub async fn set_restricted_parent(
        &self,
        document: &Identifier,
        parent: &Identifier,
    ) -> Result<Receipt, Error> {
        self.change_document(document, DocumentChange::for_move(Some(parent.clone()), true)).await
    }

    /// Denies a user's or service's `account` access to `document` and its descendants, whatever their
    /// grants. No write with that actor and a [required role](Self::with_required_role) applies to them
    /// afterward. For a document with children, that takes 650 ms and needs every cell.
    pub async fn block(
        &self,
        document: &Identifier,
        account: &Principal,
    ) -> Result<Receipt, Error> {
        self.change_document(document, DocumentChange::Block(account.clone())).await
    }

    /// Ends the block of `account` on `document`. A block on an ancestor still applies.
    pub async fn unblock(
        &self,
        document: &Identifier,
        account: &Principal,
    ) -> Result<Receipt, Error> {
        self.change_document(document, DocumentChange::Unblock(account.clone())).await
    }

    /// Removes the parent of `document`, and keeps its restriction. It fails with [`Error::InvalidInput`] if an ancestor is deleted.
    pub async fn clear_parent(&self, document: &Identifier) -> Result<Receipt, Error> {
        self.change_document(document, DocumentChange::ClearParent).await
    }

    /// Removes the grant of `principal` on `document`.
    pub async fn revoke(
        &self,
        document: &Identifier,
        principal: &Principal,
    ) -> Result<Receipt, Error> {
        self.change_document(document, DocumentChange::Revoke(principal.clone())).await
    }

    /// Moves `document` to the trash and keeps its ACL.
    pub async fn trash(&self, document: &Identifier) -> Result<Receipt, Error> {
        self.change_document(document, DocumentChange::Trash).await
    }

    /// Restores `document` from the trash.
    pub async fn untrash(&self, document: &Identifier) -> Result<Receipt, Error> {
        self.change_document(document, DocumentChange::Untrash).await
    }

    /// Deletes `document` permanently.
    pub async fn delete(&self, document: &Identifier) -> Result<Receipt, Error> {
        self.change_document(document, DocumentChange::Delete).await
    }

    /// Deletes a user's or service's `account` permanently.
    pub async fn delete_account(&self, account: &Principal) -> Result<Receipt, Error> {
        self.write(WriteBody::DeleteAccount(account.clone())).await
    }

    /// Denies `account` all access until it is resumed. Like a deletion, it needs every cell.
    pub async fn suspend_account(&self, account: &Principal) -> Result<Receipt, Error> {
        self.write(WriteBody::SuspendAccount(account.clone())).await
    }

    /// Ends the suspension of `account`.
    pub async fn resume_account(&self, account: &Principal) -> Result<Receipt, Error> {
        self.write(WriteBody::ResumeAccount(account.clone())).await
    }

    /// Adds `member`, an account or a group, to `group`, whose id has no `group:` prefix. It fails with
    /// [`Error::InvalidInput`] for a cycle of groups, or more than 16 levels.
    pub async fn add_member(
        &self,
        group: &Identifier,
        member: &Principal,
    ) -> Result<Receipt, Error> {
        self.change_group(group, GroupChange::Add(member.clone())).await
    }

    /// Like [`Self::add_member`], but the membership gives no access from `expires_at` on.
    pub async fn add_member_until(
        &self,
        group: &Identifier,
        member: &Principal,
        expires_at: UnixTime,
    ) -> Result<Receipt, Error> {
        self.change_group(group, GroupChange::AddUntil(member.clone(), expires_at)).await
    }

    /// Removes `member` from `group`, whose id has no `group:` prefix.
    pub async fn remove_member(
        &self,
        group: &Identifier,
        member: &Principal,
    ) -> Result<Receipt, Error> {
        self.change_group(group, GroupChange::Remove(member.clone())).await
    }

    /// Revokes `credential` on every shard, and returns each shard's result. Needs an admin.
    ///
    /// The credential can still write to a shard whose result is an error, so repeat the call then.
    pub async fn revoke_credential(&self, credential: CredentialId) -> Vec<Result<Receipt, Error>> {
        let build_request = |shard| WriteBody::RevokeCredential { shard, credential }.into();
        self.write_many(self.manifest().shards().iter().map(build_request).collect()).await
    }

    async fn change_document(
        &self,
        document: &Identifier,
        change: DocumentChange,
    ) -> Result<Receipt, Error> {
        self.write(WriteBody::Document { document: document.clone(), changes: vec![change] }).await
    }

    async fn change_group(
        &self,
        group: &Identifier,
        change: GroupChange,
    ) -> Result<Receipt, Error> {
        self.write(WriteBody::Group { group: group.clone(), changes: vec![change] }).await
    }
}
