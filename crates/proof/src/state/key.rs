//! The keys of the state tree.

/// The length of every key.
pub const KEY_BYTES: usize = 66;

/// `kind(1) | SHA-256 of the object id(32) | section(1) | SHA-256 of the principal(32)`.
pub type Key = [u8; KEY_BYTES];

/// The lowest key.
pub const KEY_MIN: Key = [0; KEY_BYTES];

/// The highest key.
pub const KEY_MAX: Key = [0xff; KEY_BYTES];

/// Returns the key that follows `key`, where a paged range resumes, or `None` for [`KEY_MAX`].
pub fn increment_key(key: &Key) -> Option<Key> {
    let index = key.iter().rposition(|&byte| byte != 0xff)?;
    let mut next_key = *key;
    next_key[index] += 1;
    next_key[index + 1..].fill(0);
    Some(next_key)
}
