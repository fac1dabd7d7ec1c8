//! The global allocator: a LIFO cache of free blocks for each thread, over mimalloc.
//!
//! A write frees a path and a page that another thread allocated, and allocates new ones of the same
//! sizes. Mimalloc returns each block to its owner's linked list, which costs several CPU cache
//! misses. This cache hands it to the freeing thread's next allocation. See `journal/apply-cost.md`.

#![expect(unsafe_code, reason = "`GlobalAlloc` is an unsafe trait")]

mod append_vec;
mod heap;
mod size_class;
mod thread_cache;

use std::alloc::{GlobalAlloc, Layout};

use mimalloc::MiMalloc;

pub use crate::append_vec::AppendVec;
pub use crate::heap::HeapBytes;
use crate::size_class::SizeClass;
use crate::thread_cache::{pop_block, try_push_block};

/// The allocator, for `#[global_allocator]`.
pub struct Allocator;

// SAFETY: every block comes from mimalloc. If its layout has a size class, it has the layout of that
// class, which is at least as large and as aligned, and otherwise the caller's. A cached block is in
// exactly one thread's cache and has no other user.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        match SizeClass::for_layout(layout) {
            // SAFETY: the size of a class is not zero.
            Some(class) => {
                pop_block(class).unwrap_or_else(|| unsafe { MiMalloc.alloc(class.get_layout()) })
            }
            // SAFETY: the caller's guarantees are passed on.
            None => unsafe { MiMalloc.alloc(layout) },
        }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        let class = SizeClass::for_layout(layout);
        // SAFETY: a cached block holds `layout.size()` bytes, and neither layout's size is zero.
        unsafe {
            match class.and_then(pop_block) {
                Some(block) => {
                    block.write_bytes(0, layout.size());
                    block
                }
                None => MiMalloc.alloc_zeroed(class.map_or(layout, SizeClass::get_layout)),
            }
        }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let class = SizeClass::for_layout(layout);
        // SAFETY: `block` was allocated with this class or layout, and the caller has released it.
        unsafe {
            if !class.is_some_and(|class| try_push_block(class, block)) {
                MiMalloc.dealloc(block, class.map_or(layout, SizeClass::get_layout));
            }
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: the caller guarantees that `new_size` is valid for this alignment, and that
        // `block` holds `layout.size()` bytes. A new block never overlaps a live one.
        unsafe {
            let new_layout = Layout::from_size_align_unchecked(new_size, layout.align());
            match (SizeClass::for_layout(layout), SizeClass::for_layout(new_layout)) {
                (None, None) => MiMalloc.realloc(block, layout, new_size),
                (class, new_class) if class == new_class => block,
                _ => {
                    let new_block = self.alloc(new_layout);
                    if !new_block.is_null() {
                        new_block.copy_from_nonoverlapping(block, new_size.min(layout.size()));
                        self.dealloc(block, layout);
                    }
                    new_block
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::thread;

    #[global_allocator]
    static ALLOCATOR: super::Allocator = super::Allocator;

    #[test]
    fn block_of_another_thread_is_reused_first() {
        (0..2).for_each(|_| drop(std::hint::black_box(vec![1_u8; 6_000])));
        let block = thread::spawn(|| vec![1_u8; 6_000]).join().unwrap();
        let address = block.as_ptr().addr();
        drop(block);
        let reused = Vec::<u8>::with_capacity(6_100);
        assert_eq!(reused.as_ptr().addr(), address);
    }

    #[test]
    fn zeroed_block_holds_no_earlier_contents() {
        for size in (1..20_000).step_by(3) {
            drop(std::hint::black_box(vec![1_u8; size]));
            assert!(vec![0_u8; size].iter().all(|&byte| byte == 0), "size {size}");
        }
    }

    #[test]
    fn live_blocks_keep_their_contents_across_threads_and_reallocations() {
        let mut blocks = vec![Vec::new(); 600];
        for round in 0..40 {
            let resize_blocks = move || {
                for (index, block) in blocks.iter_mut().enumerate() {
                    assert!(block.iter().all(|&byte| byte == index as u8), "block {index}");
                    let size_max = if round % 4 == 0 { 16 } else { 16 << (index % 12) };
                    block.resize(1 + (index * 7_919 + round * 104_729) % size_max, index as u8);
                    block.shrink_to_fit();
                }
                blocks
            };
            blocks = thread::spawn(resize_blocks).join().unwrap();
        }
    }
}
