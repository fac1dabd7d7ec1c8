//! The users of a document's grants or of a group.

/// Consecutive user indexes, modulo the number of users.
#[derive(Debug, Clone, Copy)]
pub(crate) struct UserRange {
    first: u64,
    pub(crate) count: u64,
    modulus: u64,
}

impl UserRange {
    pub(crate) fn new(first: u64, count: u64, user_count: u64) -> Self {
        Self { first, count, modulus: user_count }
    }

    pub(crate) fn contains(&self, user: u64) -> bool {
        self.find_offset(user).is_some()
    }

    pub(crate) fn get_user(&self, offset: u64) -> u64 {
        (self.first + offset) % self.modulus
    }

    pub(crate) fn find_offset(&self, user: u64) -> Option<u64> {
        let offset = (user + self.modulus - self.first) % self.modulus;
        (offset < self.count).then_some(offset)
    }
}
