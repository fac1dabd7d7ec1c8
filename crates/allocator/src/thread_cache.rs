//! One thread's free blocks. They are listed in arrays, so the cache never reads or writes a block.
//!
//! A stack grows when it runs empty after it was full. So a thread that only allocates or only frees
//! blocks of a class caches none of them.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;

use mimalloc::MiMalloc;

use crate::size_class::{CLASS_COUNT, SizeClass};

const CAPACITY_MIN: usize = 8;
/// With the next limit, it covers the branches and pages that an apply thread frees in one turn.
const CAPACITY_MAX: usize = 2_048;
const CLASS_BYTES_MAX: usize = 1 << 20;

struct BlockStack {
    /// An array of `capacity` elements, or null if that is 0. The first `count` are free blocks.
    blocks: Cell<*mut *mut u8>,
    count: Cell<u16>,
    capacity: Cell<u16>,
    has_overflowed: Cell<bool>,
}

struct ThreadCache([BlockStack; CLASS_COUNT]);

thread_local! {
    /// After its destructor has started, the thread uses mimalloc directly.
    static CACHE: ThreadCache = const { ThreadCache([const { BlockStack::new() }; _]) };
}

/// Removes the block of `class` that this thread freed last.
#[inline]
pub(crate) fn pop_block(class: SizeClass) -> Option<*mut u8> {
    let pop_or_grow = |stack: &BlockStack| {
        let block = stack.pop();
        if block.is_none() && stack.has_overflowed.take() {
            stack.grow_array(CAPACITY_MAX.min(CLASS_BYTES_MAX / class.get_size()));
        }
        block
    };
    CACHE.try_with(|cache| pop_or_grow(&cache.0[class.0])).ok()?
}

/// Takes `block` and returns true, unless the cache is full.
///
/// # Safety
/// `block` must be unused, and allocated by mimalloc with the layout of `class`.
#[inline]
pub(crate) unsafe fn try_push_block(class: SizeClass, block: *mut u8) -> bool {
    CACHE.try_with(|cache| cache.0[class.0].try_push(block)).unwrap_or(false)
}

impl BlockStack {
    const fn new() -> Self {
        Self {
            blocks: Cell::new(std::ptr::null_mut()),
            count: Cell::new(0),
            capacity: Cell::new(0),
            has_overflowed: Cell::new(false),
        }
    }

    #[inline]
    fn pop(&self) -> Option<*mut u8> {
        let index = self.count.get().checked_sub(1)?;
        self.count.set(index);
        // SAFETY: `try_push` wrote every element below the previous `count`.
        Some(unsafe { self.blocks.get().add(index.into()).read() })
    }

    #[inline]
    fn try_push(&self, block: *mut u8) -> bool {
        let index = self.count.get();
        if index == self.capacity.get() {
            self.has_overflowed.set(true);
            return false;
        }
        // SAFETY: `index` is below `capacity`.
        unsafe { self.blocks.get().add(index.into()).write(block) };
        self.count.set(index + 1);
        true
    }

    /// Doubles the capacity of the empty stack, up to `capacity_max`.
    #[cold]
    fn grow_array(&self, capacity_max: usize) {
        let old_capacity = usize::from(self.capacity.get());
        let capacity = (2 * old_capacity).max(CAPACITY_MIN).min(capacity_max);
        if capacity > old_capacity {
            self.free_array();
            // SAFETY: `capacity` is not zero.
            self.blocks.set(unsafe { MiMalloc.alloc(compute_array_layout(capacity)) }.cast());
            self.capacity.set(if self.blocks.get().is_null() { 0 } else { capacity as u16 });
        }
    }

    /// The stack must be empty.
    fn free_array(&self) {
        let (blocks, capacity) = (self.blocks.replace(std::ptr::null_mut()), self.capacity.take());
        if capacity > 0 {
            // SAFETY: `grow_array` allocated it with this layout.
            unsafe { MiMalloc.dealloc(blocks.cast(), compute_array_layout(capacity.into())) };
        }
    }
}

fn compute_array_layout(capacity: usize) -> Layout {
    Layout::array::<*mut u8>(capacity).expect("capacity is at most CAPACITY_MAX")
}

impl Drop for ThreadCache {
    fn drop(&mut self) {
        for (stack, class) in self.0.iter().zip((0..).map(SizeClass)) {
            while let Some(block) = stack.pop() {
                // SAFETY: `try_push_block` requires this of every cached block.
                unsafe { MiMalloc.dealloc(block, class.get_layout()) };
            }
            stack.free_array();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CLASS: SizeClass = SizeClass(CLASS_COUNT - 1);

    fn create_blocks() -> Vec<Vec<u8>> {
        (0..100).map(|_| vec![1; CLASS.get_size()]).collect()
    }

    fn count_cached_bytes() -> usize {
        CACHE.with(|cache| usize::from(cache.0[CLASS.0].count.get()) * CLASS.get_size())
    }

    #[test]
    fn cache_grows_only_with_reuse_and_up_to_its_limit() {
        let blocks = create_blocks();
        let use_empty_cache = move || {
            drop(blocks);
            assert_eq!(count_cached_bytes(), 0);
            (0..10).for_each(|_| drop(std::hint::black_box(create_blocks())));
            assert_eq!(count_cached_bytes(), CLASS_BYTES_MAX);
        };
        std::thread::spawn(use_empty_cache).join().unwrap();
    }
}
