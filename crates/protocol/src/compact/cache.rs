//! The parts of state proofs that a connection has carried: hashes outside the documents, and the
//! buckets of the account filter. They change far less often than documents do.

use freshledger_proof::Hash;

use crate::DecodeError;

const SET_COUNT: usize = 128;
const WAY_COUNT: usize = 8;
const SLOT_COUNT: usize = SET_COUNT * WAY_COUNT;
/// The longest value of the state tree, with its length.
const SLOT_BYTES_MAX: usize = 2_048 + 2;

/// The node's end: a set-associative cache of the digest of each slot's bytes. Its first use
/// allocates it.
#[derive(Debug, Clone, Default)]
pub(super) struct SentCache {
    /// Each digest with its way, most recently used first.
    sets: Vec<[(Option<Hash>, u8); WAY_COUNT]>,
}

impl SentCache {
    /// Returns the slot of the bytes with this `digest`, and whether it held them already.
    pub(super) fn assign_slot(&mut self, digest: &Hash) -> (u16, bool) {
        self.sets.resize(SET_COUNT, std::array::from_fn(|way| (None, (WAY_COUNT - 1 - way) as u8)));
        let set_index = usize::from(digest[0]) % SET_COUNT;
        let set = &mut self.sets[set_index];
        let rank = set.iter().position(|(other, _)| other.as_ref() == Some(digest));
        set[..=rank.unwrap_or(WAY_COUNT - 1)].rotate_right(1);
        set[0].0 = Some(*digest);
        ((usize::from(set[0].1) * SET_COUNT + set_index) as u16, rank.is_some())
    }
}

/// The client's end: the bytes in each slot. Its first use allocates it.
#[derive(Debug, Clone, Default)]
pub(super) struct ReceivedCache(Vec<Vec<u8>>);

impl ReceivedCache {
    pub(super) fn set_bytes(&mut self, slot: usize, bytes: &[u8]) -> Result<(), DecodeError> {
        self.0.resize(SLOT_COUNT, Vec::new());
        let stored = self.0.get_mut(slot).filter(|_| bytes.len() <= SLOT_BYTES_MAX);
        let stored = stored.ok_or_else(|| DecodeError::new("slot or length exceeds the cache"))?;
        bytes.clone_into(stored);
        Ok(())
    }

    pub(super) fn get_bytes(&self, slot: usize) -> Result<&[u8], DecodeError> {
        let bytes = self.0.get(slot).filter(|bytes| !bytes.is_empty());
        bytes.map(Vec::as_slice).ok_or_else(|| DecodeError::new(format!("slot {slot} is empty")))
    }
}
