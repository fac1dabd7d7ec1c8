//! The sizes of cached blocks. They are mimalloc's own, so rounding up to them wastes no memory.

use std::alloc::Layout;

const ALIGNMENT_BYTES: usize = 16;
/// Up to this size, every multiple of the alignment is a class. Above it, each power of two has four.
const LINEAR_BYTES_MAX: usize = 128;
const LINEAR_CLASS_COUNT: usize = LINEAR_BYTES_MAX / ALIGNMENT_BYTES;
/// Covers a resident state page.
const BLOCK_BYTES_MAX: usize = 16 << 10;
pub(crate) const CLASS_COUNT: usize =
    LINEAR_CLASS_COUNT + 4 * (BLOCK_BYTES_MAX / LINEAR_BYTES_MAX).ilog2() as usize;

/// An index below [`CLASS_COUNT`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct SizeClass(pub(crate) usize);

impl SizeClass {
    /// Returns the smallest class that satisfies `layout`, or `None` if such blocks are not cached.
    #[inline]
    pub(crate) fn for_layout(layout: Layout) -> Option<Self> {
        let last_offset = layout.size().wrapping_sub(1);
        if layout.align() > ALIGNMENT_BYTES || last_offset >= BLOCK_BYTES_MAX {
            return None;
        }
        // The step between classes is `1 << shift`.
        let shift = (last_offset | (LINEAR_BYTES_MAX / 2)).ilog2() - 2;
        Some(Self(4 * (shift - ALIGNMENT_BYTES.ilog2()) as usize + (last_offset >> shift)))
    }

    #[inline]
    pub(crate) fn get_size(self) -> usize {
        let doubling_count = (self.0 / 4).saturating_sub(1);
        ((self.0 - 4 * doubling_count + 1) * ALIGNMENT_BYTES) << doubling_count
    }

    #[inline]
    pub(crate) fn get_layout(self) -> Layout {
        Layout::from_size_align(self.get_size(), ALIGNMENT_BYTES).expect("a class is a valid size")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn find_class(size: usize, alignment: usize) -> Option<SizeClass> {
        SizeClass::for_layout(Layout::from_size_align(size, alignment).unwrap())
    }

    #[test]
    fn every_size_gets_the_smallest_sufficient_class() {
        for size in 1..=BLOCK_BYTES_MAX {
            let expected = (0..CLASS_COUNT).map(SizeClass).find(|class| class.get_size() >= size);
            assert!(expected.is_some(), "size {size}");
            assert_eq!(find_class(size, ALIGNMENT_BYTES), expected, "size {size}");
        }
    }

    #[test]
    fn large_and_overaligned_layouts_have_no_class() {
        assert_eq!(find_class(BLOCK_BYTES_MAX + 1, 1), None);
        assert_eq!(find_class(64, 2 * ALIGNMENT_BYTES), None);
    }
}
