//! One thread's free blocks. They are listed in arrays, so the cache never reads or writes a block.

use std::alloc::GlobalAlloc;
use std::cell::Cell;

use mimalloc::MiMalloc;

use crate::size_class::{CLASS_COUNT, SizeClass};

/// The branches of about 20 writes.
const CLASS_BLOCKS_MAX: usize = u8::MAX as usize;
/// The pages of about 20 writes. With both limits, a thread caches at most 3.3 MiB.
const CLASS_BYTES_MAX: usize = 128 << 10;

struct ThreadCache {
    block_counts: [Cell<u8>; CLASS_COUNT],
    /// A stack for each class. Its first `block_counts` elements are free blocks from mimalloc.
    blocks: [[Cell<*mut u8>; CLASS_BLOCKS_MAX]; CLASS_COUNT],
}

thread_local! {
    /// After its destructor has started, the thread uses mimalloc directly.
    static CACHE: ThreadCache = const {
        ThreadCache {
            block_counts: [const { Cell::new(0) }; _],
            blocks: [const { [const { Cell::new(std::ptr::null_mut()) }; _] }; _],
        }
    };
}

/// Removes the block of `class` that this thread freed last.
#[inline]
pub(crate) fn pop_block(class: SizeClass) -> Option<*mut u8> {
    CACHE.try_with(|cache| cache.pop_block(class)).ok()?
}

/// Takes `block` and returns true, unless the cache is full.
///
/// # Safety
/// `block` must be unused, and allocated by mimalloc with the layout of `class`.
#[inline]
pub(crate) unsafe fn try_push_block(class: SizeClass, block: *mut u8) -> bool {
    let push_block = |cache: &ThreadCache| {
        let count = usize::from(cache.block_counts[class.0].get());
        let has_capacity = count < CLASS_BLOCKS_MAX && count * class.get_size() < CLASS_BYTES_MAX;
        if has_capacity {
            cache.blocks[class.0][count].set(block);
            cache.block_counts[class.0].set(count as u8 + 1);
        }
        has_capacity
    };
    CACHE.try_with(push_block).unwrap_or(false)
}

impl ThreadCache {
    #[inline]
    fn pop_block(&self, class: SizeClass) -> Option<*mut u8> {
        let count = self.block_counts[class.0].get().checked_sub(1)?;
        self.block_counts[class.0].set(count);
        Some(self.blocks[class.0][usize::from(count)].get())
    }
}

impl Drop for ThreadCache {
    fn drop(&mut self) {
        for class in (0..CLASS_COUNT).map(SizeClass) {
            while let Some(block) = self.pop_block(class) {
                // SAFETY: `try_push_block` requires this of every cached block.
                unsafe { MiMalloc.dealloc(block, class.get_layout()) };
            }
        }
    }
}
