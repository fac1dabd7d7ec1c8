//! The parts of state proofs that a connection has carried: hashes and long values outside the
//! documents. They change far less often than documents do.

use freshledger_proof::Hash;
use hashbrown::HashMap;

use freshledger_protocol::DecodeError;

const SLOT_COUNT: usize = 1_024;
/// The longest value of the state tree, with its length.
const SLOT_BYTES_MAX: usize = 2_048 + 2;

/// Slots with CLOCK replacement. Both ends run it, so no frame names the slot of a new item.
#[derive(Debug, Clone, Default)]
struct Slots<T> {
    /// Each item, and whether it was referenced since the hand passed it.
    items: Vec<(T, bool)>,
    hand: usize,
}

impl<T> Slots<T> {
    /// Stores `item`, and returns its slot and the item that it replaces.
    fn insert_item(&mut self, item: T) -> (usize, Option<T>) {
        if self.items.len() < SLOT_COUNT {
            self.items.push((item, false));
            return (self.items.len() - 1, None);
        }
        loop {
            let slot = self.hand;
            self.hand = (slot + 1) % SLOT_COUNT;
            let (stored, is_referenced) = &mut self.items[slot];
            if !std::mem::take(is_referenced) {
                return (slot, Some(std::mem::replace(stored, item)));
            }
        }
    }

    fn reference_item(&mut self, slot: usize) -> Option<&T> {
        let (item, is_referenced) = self.items.get_mut(slot)?;
        *is_referenced = true;
        Some(item)
    }
}

/// The node's end: the digest of each slot's bytes.
#[derive(Debug, Clone, Default)]
pub(super) struct SentCache {
    digests: Slots<Hash>,
    /// The slot for the first bytes of a digest. A collision only causes a miss.
    index: HashMap<u32, u16>,
}

impl SentCache {
    /// Returns the slot that holds the bytes with this `digest`. Otherwise stores it, and returns `None`.
    pub(super) fn find_or_insert(&mut self, digest: &Hash) -> Option<u16> {
        let get_prefix = |&[a, b, c, d, ..]: &Hash| u32::from_le_bytes([a, b, c, d]);
        if let Some(&slot) = self.index.get(&get_prefix(digest))
            && self.digests.items[usize::from(slot)].0 == *digest
        {
            self.digests.reference_item(slot.into());
            return Some(slot);
        }
        let (slot, replaced) = self.digests.insert_item(*digest);
        if let Some(replaced) = replaced {
            self.index.remove(&get_prefix(&replaced));
        }
        self.index.insert(get_prefix(digest), slot as u16);
        None
    }
}

/// Most items are hashes, which need no allocation.
#[derive(Debug, Clone)]
enum ReceivedItem {
    Hash(Hash),
    Value(Box<[u8]>),
}

impl Default for ReceivedItem {
    fn default() -> Self {
        Self::Hash(Hash::default())
    }
}

/// The client's end.
#[derive(Debug, Clone, Default)]
pub(super) struct ReceivedCache {
    slots: Slots<ReceivedItem>,
}

impl ReceivedCache {
    pub(super) fn insert_bytes(&mut self, bytes: &[u8]) -> Result<(), DecodeError> {
        if bytes.len() > SLOT_BYTES_MAX {
            return Err(DecodeError::new(format!("{} bytes exceed a slot", bytes.len())));
        }
        let item =
            bytes.try_into().map_or_else(|_| ReceivedItem::Value(bytes.into()), ReceivedItem::Hash);
        self.slots.insert_item(item);
        Ok(())
    }

    pub(super) fn get_bytes(&mut self, slot: usize) -> Result<&[u8], DecodeError> {
        match self.slots.reference_item(slot) {
            Some(ReceivedItem::Hash(hash)) => Ok(hash),
            Some(ReceivedItem::Value(bytes)) => Ok(bytes),
            None => Err(DecodeError::new(format!("slot {slot} is empty"))),
        }
    }
}

#[cfg(test)]
mod tests {
    use freshledger_proof::log::hash_leaf;

    use super::*;

    #[test]
    fn both_ends_agree_and_frequent_items_outlast_a_stream_of_others() {
        let (mut sent, mut received) = (SentCache::default(), ReceivedCache::default());
        for index in 0..10_000_u32 {
            for (number, is_expected) in [(index % 200, index >= 200), (200 + index, false)] {
                let bytes = number.to_le_bytes();
                let slot = sent.find_or_insert(&hash_leaf(&bytes));
                assert_eq!(slot.is_some(), is_expected, "item {number} at index {index}");
                match slot {
                    Some(slot) => assert_eq!(received.get_bytes(slot.into()).unwrap(), bytes),
                    None => received.insert_bytes(&bytes).unwrap(),
                }
            }
        }
    }
}
