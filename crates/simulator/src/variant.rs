//! The broken variants of the replica and of the verifier, behind one switch.

type ReplicaVariant = freshledger_replica::BrokenVariant;
type VerifierVariant = freshledger_verifier::BrokenVariant;

/// A version of the system that lacks one safety rule.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Variant {
    /// The nodes lack the rule.
    Replica(ReplicaVariant),
    /// The clients lack the rule.
    Verifier(VerifierVariant),
}

impl Variant {
    /// Iterates over every variant, with its identifier.
    pub fn iter_all() -> impl Iterator<Item = (&'static str, Self)> {
        let replica_variants =
            ReplicaVariant::ALL.iter().map(|&variant| (variant.name(), variant.into()));
        replica_variants
            .chain(VerifierVariant::ALL.iter().map(|&variant| (variant.name(), variant.into())))
    }

    /// Selects the variant that the calling thread runs; `None` is the real system.
    pub fn set_enabled(variant: Option<Self>) {
        let (replica_variant, verifier_variant) = match variant {
            Some(Self::Replica(variant)) => (Some(variant), None),
            Some(Self::Verifier(variant)) => (None, Some(variant)),
            None => (None, None),
        };
        ReplicaVariant::set_enabled(replica_variant);
        VerifierVariant::set_enabled(verifier_variant);
    }
}

impl From<ReplicaVariant> for Variant {
    fn from(variant: ReplicaVariant) -> Self {
        Self::Replica(variant)
    }
}

impl From<VerifierVariant> for Variant {
    fn from(variant: VerifierVariant) -> Self {
        Self::Verifier(variant)
    }
}
