//! Stores a changed page as its difference from bytes that a slot already holds.
//!
//! A patch is a sequence of steps, each of which appends literal bytes and then a range of the slot.
//! The page's checksum and hash verify the result.

use std::iter;

use freshledger_merkle::state::{PAGE_BYTES, PageLocation};

/// A patch stays in memory, and each change of its page appends all of it to the index. This
/// admits about four writes; see `journal/compact-state.md`.
const PATCH_BYTES_MAX: usize = 255;
/// The literal's length, and the offset and length of the range.
const STEP_HEADER_BYTES: usize = 5;
/// A shorter match costs about as much as its literal bytes.
const MATCH_BYTES_MIN: usize = 8;

/// The slot in which a page starts, and the next one.
pub(super) type SlotPair = [u8; 2 * PAGE_BYTES];

/// `length` bytes of a page that equal those of a source.
#[derive(Clone, Copy)]
struct Match {
    page_offset: usize,
    source_offset: usize,
    length: usize,
}

/// Returns each literal of the page at `location` with the range of the slot that follows it. The
/// sequence ends at a malformed step.
fn list_steps(location: &PageLocation) -> impl Iterator<Item = (&[u8], Match)> {
    let (source_offset, length) = (usize::from(location.offset), usize::from(location.length));
    let whole_page = (&[][..], Match { page_offset: 0, source_offset, length });
    let (mut input, mut end) = (&location.patch[..], 0);
    let steps = iter::from_fn(move || {
        let header = input.split_off(..STEP_HEADER_BYTES)?;
        let literal = input.split_off(..usize::from(header[0]))?;
        let [source_offset, length] =
            [1, 3].map(|index| usize::from(u16::from_le_bytes([header[index], header[index + 1]])));
        end += literal.len() + length;
        Some((literal, Match { page_offset: end - length, source_offset, length }))
    });
    location.patch.is_empty().then_some(whole_page).into_iter().chain(steps).take_while(
        |(_, range)| {
            range.page_offset + range.length <= PAGE_BYTES
                && range.source_offset + range.length <= size_of::<SlotPair>()
        },
    )
}

/// Returns the page at `location`, padded with zeros, given the contents of its slot.
pub(super) fn extract_page(location: &PageLocation, slot: &SlotPair) -> [u8; PAGE_BYTES] {
    let mut page = [0; PAGE_BYTES];
    for (literal, Match { page_offset, source_offset, length }) in list_steps(location) {
        page[page_offset - literal.len()..page_offset].copy_from_slice(literal);
        page[page_offset..][..length].copy_from_slice(&slot[source_offset..][..length]);
    }
    page
}

/// Overwrites the bytes of `slot` that [`extract_page`] reads, so that it returns `page`.
pub(super) fn restore_slot(location: &PageLocation, page: &[u8], slot: &mut SlotPair) {
    for (_, Match { page_offset, source_offset, length }) in list_steps(location) {
        slot[source_offset..][..length].copy_from_slice(&page[page_offset..][..length]);
    }
}

/// Returns a location of `new_page` in the slot that holds `old_page` at `old_location`, or `None`
/// if the patch is too long. Neither page has padding.
pub(super) fn compute_patch(
    old_location: &PageLocation,
    old_page: &[u8],
    new_page: &[u8],
) -> Option<PageLocation> {
    let (mut patch, mut end) = (Vec::with_capacity(2 * PATCH_BYTES_MAX), 0);
    let mut push_step = |range: Match| {
        let literal = &new_page[end..range.page_offset];
        patch.push(u8::try_from(literal.len()).ok()?);
        patch.extend_from_slice(&(range.source_offset as u16).to_le_bytes());
        patch.extend_from_slice(&(range.length as u16).to_le_bytes());
        patch.extend_from_slice(literal);
        end = range.page_offset + range.length;
        (patch.len() <= PATCH_BYTES_MAX).then_some(())
    };
    for new in find_matches(old_page, new_page)? {
        // Only the parts of the old page that its own patch did not supply are in the slot.
        for (_, old) in list_steps(old_location) {
            let start = new.source_offset.max(old.page_offset);
            let end = (new.source_offset + new.length).min(old.page_offset + old.length);
            if start + MATCH_BYTES_MIN <= end {
                push_step(Match {
                    page_offset: new.page_offset + (start - new.source_offset),
                    source_offset: old.source_offset + (start - old.page_offset),
                    length: end - start,
                })?;
            }
        }
    }
    push_step(Match { page_offset: new_page.len(), source_offset: 0, length: 0 })?;
    Some(PageLocation { patch: patch.as_slice().into(), ..*old_location })
}

/// Returns ranges of `new` that equal `old` at the same distance from the start or from the end,
/// which are those before and after one insertion or removal. Returns `None` if too much differs.
fn find_matches(old: &[u8], new: &[u8]) -> Option<Vec<Match>> {
    let (mut matches, mut page_offset, mut literal_count) = (Vec::new(), 0, 0);
    while page_offset < new.len() {
        let offsets = [Some(page_offset), (page_offset + old.len()).checked_sub(new.len())];
        let candidates = offsets.into_iter().flatten().filter_map(|source_offset| {
            let length = count_equal_bytes(old.get(source_offset..)?, &new[page_offset..]);
            (length >= MATCH_BYTES_MIN).then_some(Match { page_offset, source_offset, length })
        });
        match candidates.max_by_key(|candidate| candidate.length) {
            Some(range) => {
                matches.push(range);
                page_offset += range.length;
            }
            None if literal_count == PATCH_BYTES_MAX => return None,
            None => (page_offset, literal_count) = (page_offset + 1, literal_count + 1),
        }
    }
    Some(matches)
}

fn count_equal_bytes(left: &[u8], right: &[u8]) -> usize {
    let words = left.as_chunks::<8>().0.iter().zip(right.as_chunks::<8>().0);
    let start = 8 * words.take_while(|(left, right)| left == right).count();
    start + left[start..].iter().zip(&right[start..]).take_while(|(a, b)| a == b).count()
}
