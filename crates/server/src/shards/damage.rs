//! The damage that the scrub has found and not repaired.

use std::collections::BTreeSet;
use std::fmt::Display;

use parking_lot::Mutex;

/// The names of the damaged parts of a disk. No method blocks, so the core thread may call them.
#[derive(Default)]
pub(super) struct DamageSet(Mutex<BTreeSet<String>>);

impl DamageSet {
    pub(super) fn insert(&self, name: &str, error: &dyn Display) {
        if self.0.lock().insert(name.to_owned()) {
            tracing::error!(name, %error, "the node is not active until this damage is repaired");
        }
    }

    pub(super) fn remove(&self, name: &str) {
        self.0.lock().remove(name);
    }

    pub(super) fn contains(&self, name: &str) -> bool {
        self.0.lock().contains(name)
    }

    pub(super) fn len(&self) -> usize {
        self.0.lock().len()
    }
}
