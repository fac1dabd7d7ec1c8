//! The caller's choice of which moves a deleted folder prevents.

/// Which moves a deleted ancestor prevents.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum DeletionPolicy {
    /// Every move of a document that has a deleted ancestor, or would get one.
    #[default]
    RefuseAll,
    /// Only a move that would revive its document. A move into a deleted folder deletes it.
    RefuseRevival,
    /// None. It needs an admin's credential, and is for the steps after a restore.
    Override,
}
