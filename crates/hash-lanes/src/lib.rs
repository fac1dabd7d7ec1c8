//! SHA-256 of many independent messages at once.
//!
//! One hash is a chain of dependent instructions. With AVX-512, 16 of them run in the lanes of one
//! such chain. See `journal/write-pool.md`.

#[cfg(target_arch = "x86_64")]
mod avx512;

use freshledger_proof::{Hash, hash_padded};

/// The number of messages that one call hashes at most.
pub const LANE_COUNT: usize = 16;

const BLOCK_BYTES: usize = 64;
/// All lanes take as long for one block as the SHA instructions take for this many.
const BLOCKS_PER_PASS_MIN: usize = 6;

/// Returns the hashes of `messages`, each of which is padded as for [`hash_padded`]. The remaining
/// elements of the result are arbitrary.
///
/// # Panics
/// If there are more than [`LANE_COUNT`] messages.
#[inline]
pub fn hash_messages(messages: &[&[u8]]) -> [Hash; LANE_COUNT] {
    assert!(messages.len() <= LANE_COUNT, "{} messages exceed {LANE_COUNT} lanes", messages.len());
    let block_counts = messages.iter().map(|message| message.len() / BLOCK_BYTES);
    let (total_count, pass_count) =
        block_counts.fold((0, 0), |(total, max), count| (total + count, count.max(max)));
    let mut hashes = [Hash::default(); LANE_COUNT];
    let is_hashed = total_count >= pass_count * BLOCKS_PER_PASS_MIN
        && cfg_select! {
            target_arch = "x86_64" => avx512::try_hash_lanes(messages, pass_count, &mut hashes),
            _ => false,
        };
    if !is_hashed {
        hashes.iter_mut().zip(messages).for_each(|(hash, message)| *hash = hash_padded(message));
    }
    hashes
}

/// Appends the hash of each of the padded `messages` to `hashes`.
#[inline]
pub fn extend_hashes<'a>(hashes: &mut Vec<Hash>, messages: impl IntoIterator<Item = &'a [u8]>) {
    let mut messages = messages.into_iter().peekable();
    while messages.peek().is_some() {
        let mut lanes = [&[][..]; LANE_COUNT];
        let count = lanes.iter_mut().zip(&mut messages).map(|(lane, it)| *lane = it).count();
        hashes.extend_from_slice(&hash_messages(&lanes[..count])[..count]);
    }
}

#[cfg(test)]
mod tests {
    use freshledger_proof::append_padding;
    use sha2::{Digest, Sha256};

    use super::*;

    #[test]
    fn any_count_of_messages_with_mixed_lengths_agrees_with_sha2() {
        for (count, length_max) in
            (0..50).flat_map(|it| [1, 56, 120, 300, 5_000].map(|max| (it, max)))
        {
            let build_message = |index: usize| {
                let length = (index * 7_919 + count * 31) % length_max;
                Vec::from_iter((0..length).map(|offset| (offset * 13 + index) as u8))
            };
            let mut messages = Vec::from_iter((0..count).map(build_message));
            let expected = Vec::from_iter(messages.iter().map(|it| Hash::from(Sha256::digest(it))));
            messages.iter_mut().for_each(|message| append_padding(message, 0));
            let mut actual = Vec::new();
            extend_hashes(&mut actual, messages.iter().map(Vec::as_slice));
            assert_eq!(actual, expected, "{count} messages below {length_max} bytes");
        }
    }
}
