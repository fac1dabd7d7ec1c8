//! The error for invalid caller input.

/// Input that breaks a rule or a limit. Nothing was changed.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("invalid {field}: {reason}")]
pub struct InputError {
    /// Name of the offending field.
    pub field: &'static str,
    /// The rule or limit that the value breaks.
    pub reason: String,
}

impl InputError {
    /// Creates an error for `field`.
    pub fn new(field: &'static str, reason: impl Into<String>) -> Self {
        Self { field, reason: reason.into() }
    }

    /// Fails if `count`, measured in `unit`, exceeds `limit`.
    pub fn check_limit(
        field: &'static str,
        count: usize,
        unit: &str,
        limit: usize,
    ) -> Result<(), Self> {
        if count > limit {
            return Err(Self::new(field, format!("{count} {unit} exceed the limit of {limit}")));
        }
        Ok(())
    }
}
