//! A head that every later answer must extend, and the reason to trust it.

use std::ops::Deref;
use std::sync::Arc;

use freshledger_protocol::Head;

use crate::{CertifiedHead, TrustedManifest};

/// A head that a [`HeadTracker`](crate::HeadTracker) holds.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum TrustedHead {
    /// A quorum signed the head.
    Certified(CertifiedHead),
    /// The application trusts the head out of band.
    Pinned(Arc<PinnedHead>),
}

/// A head without a certificate. A third party cannot verify fork evidence that holds one.
#[derive(Debug, PartialEq, Eq)]
pub struct PinnedHead {
    pub(crate) head: Head,
    pub(crate) manifest: TrustedManifest,
}

impl TrustedHead {
    /// Returns the head.
    pub fn head(&self) -> &Head {
        match self {
            Self::Certified(certified) => certified.head(),
            Self::Pinned(pinned) => &pinned.head,
        }
    }

    /// Returns the manifest under which the head was accepted.
    pub fn manifest(&self) -> &TrustedManifest {
        match self {
            Self::Certified(certified) => certified.manifest(),
            Self::Pinned(pinned) => &pinned.manifest,
        }
    }

    /// Returns `None` for a pinned head.
    pub fn as_certified(&self) -> Option<&CertifiedHead> {
        match self {
            Self::Certified(certified) => Some(certified),
            Self::Pinned(_) => None,
        }
    }
}

impl From<CertifiedHead> for TrustedHead {
    fn from(certified: CertifiedHead) -> Self {
        Self::Certified(certified)
    }
}

impl Deref for TrustedHead {
    type Target = Head;

    fn deref(&self) -> &Head {
        self.head()
    }
}
