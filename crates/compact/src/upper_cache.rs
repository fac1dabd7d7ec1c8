//! The hashes near the root of each shard's state tree that a gateway's connection has carried.
//!
//! The encoder maps each position in the tree to a slot, so a subtree's new hash replaces its old one.
//! `journal/second-target-costs.md` has the measurements.

use std::hint::black_box;

use freshledger_proof::Hash;
use freshledger_proof::state::ProofPart;
use freshledger_protocol::limits::SHARD_COUNT_MAX;
use freshledger_protocol::{DecodeError, ShardId};

use super::primitives::{Reader, Writer};

const SLOT_BITS: u32 = 13;
const SLOT_COUNT: usize = 1 << SLOT_BITS;
/// Is added to a slot that the following hash replaces.
const NEW_FLAG: u16 = 1 << SLOT_BITS;
/// An encoder allocates a shard's 256 KiB after this many of its proofs, so a rare reader costs none.
const PROOF_COUNT_MIN: u32 = 64;

/// One shard's slots, which are equal at both ends of a connection. Each is zero at first.
#[derive(Debug, Clone, Default)]
pub(super) struct UpperSlots {
    /// Empty until the first use.
    hashes: Vec<Hash>,
    /// An encoder's proofs until then.
    proof_count: u32,
}

/// The slots of each shard.
#[derive(Debug, Clone, Default)]
pub(super) struct UpperCache(Vec<UpperSlots>);

impl UpperCache {
    fn find_slots(&mut self, shard: ShardId) -> Option<&mut UpperSlots> {
        if (self.0.len()..SHARD_COUNT_MAX.into()).contains(&shard.index()) {
            self.0.resize_with(shard.index() + 1, UpperSlots::default);
        }
        self.0.get_mut(shard.index())
    }

    /// Counts a proof of `shard` with `parts`, and returns the slots if its encoding uses them.
    pub(super) fn begin_proof(
        &mut self,
        shard: ShardId,
        parts: &[ProofPart],
    ) -> Option<&mut UpperSlots> {
        let slots = has_upper_hash(parts).then(|| self.find_slots(shard))??;
        if slots.proof_count < PROOF_COUNT_MIN {
            slots.proof_count += 1;
            return None;
        }
        slots.allocate_hashes();
        // These loads overlap their cache misses, which each comparison would otherwise wait for.
        black_box(parts.iter().fold(0, |sum, part| match *part {
            ProofPart::UpperHash { position, .. } => sum ^ slots.hashes[compute_slot(position)][0],
            _ => sum,
        }));
        Some(slots)
    }

    /// Reads the fields of [`UpperSlots::write_hash`], and returns the hash.
    pub(super) fn read_hash(
        &mut self,
        reader: &mut Reader,
        shard: ShardId,
    ) -> Result<&Hash, DecodeError> {
        let descriptor: u16 = reader.read_value()?;
        let (slots, slot) = (self.find_slots(shard), usize::from(descriptor & !NEW_FLAG));
        let Some(slots) = slots.filter(|_| slot < SLOT_COUNT) else {
            return Err(DecodeError::new(format!("shard {shard} has no slot {slot}")));
        };
        slots.allocate_hashes();
        if descriptor & NEW_FLAG != 0 {
            let bytes = reader.read_bytes(size_of::<Hash>() as u64)?;
            slots.hashes[slot].copy_from_slice(bytes);
        }
        Ok(&slots.hashes[slot])
    }
}

impl UpperSlots {
    fn allocate_hashes(&mut self) {
        if self.hashes.is_empty() {
            self.hashes = vec![Hash::default(); SLOT_COUNT];
        }
    }

    /// Writes the slot of `position`, and `hash` unless the slot holds it.
    pub(super) fn write_hash(&mut self, writer: &mut Writer, position: u32, hash: &Hash) {
        let slot = compute_slot(position);
        if self.hashes[slot] == *hash {
            return writer.0.extend_from_slice(&(slot as u16).to_le_bytes());
        }
        self.hashes[slot] = *hash;
        writer.0.extend_from_slice(&(slot as u16 | NEW_FLAG).to_le_bytes());
        writer.0.extend_from_slice(hash);
    }
}

/// Returns whether `parts` list hashes near the root. A proof's first value may precede them.
pub(super) fn has_upper_hash(parts: &[ProofPart]) -> bool {
    let mut hashes = parts.iter().filter(|part| !matches!(part, ProofPart::Value { .. }));
    matches!(hashes.next(), Some(ProofPart::UpperHash { .. }))
}

/// Fibonacci hashing spreads consecutive positions evenly.
fn compute_slot(position: u32) -> usize {
    (position.wrapping_mul(0x9E37_79B9) >> (u32::BITS - SLOT_BITS)) as usize
}
