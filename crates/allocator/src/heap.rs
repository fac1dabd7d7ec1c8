//! A heap for many long-lived buffers of a few KiB, such as cached state pages.
//!
//! Size classes round such a buffer up by a tenth, and a free block serves only its own class. This
//! heap rounds to 32 bytes and coalesces free blocks (TLSF). No memory belongs to a thread, and none
//! returns to the system. See `journal/page-heap.md`.

use std::alloc::Layout;
use std::cell::Cell;
use std::mem::MaybeUninit;
use std::ops::Deref;
use std::ptr::NonNull;
use std::sync::atomic::{AtomicU32, AtomicUsize, Ordering, fence};

use parking_lot::Mutex;
use rlsf::{GRANULARITY, Tlsf};

/// Each thread uses the arenas in turn, so that threads rarely wait for each other.
const ARENA_COUNT: usize = 8;
/// A turn has this many allocations, so that the arena's free lists stay in the thread's CPU cache.
const TURN_ALLOCATION_COUNT: usize = 32;
/// An arena grows by this size. The remainder of 1 MiB is for the global allocator's header.
const CHUNK_BYTES: usize = (1 << 20) - (4 << 10);

/// Its 16 by 64 free lists cover the sizes from 32 bytes to 2 MiB.
type Arena = Tlsf<'static, u16, u64, 16, 64>;

static ARENAS: [Mutex<Arena>; ARENA_COUNT] = [const { Mutex::new(Arena::new()) }; _];

/// A block starts with its reference count.
const COUNT_LAYOUT: Layout = Layout::new::<AtomicU32>();

/// Immutable bytes in the heap, which clones share.
// Without padding at its end, a page's handle fits in a smaller size class.
#[repr(Rust, packed(4))]
pub struct HeapBytes {
    block: NonNull<AtomicU32>,
    length: u16,
    arena_index: u8,
}

// SAFETY: the bytes never change, the count is atomic, and the last owner frees the block under the
// arena's lock.
unsafe impl Send for HeapBytes {}
// SAFETY: as for `Send`.
unsafe impl Sync for HeapBytes {}

impl HeapBytes {
    /// Copies the concatenation of `parts` to the heap.
    ///
    /// # Panics
    /// If they have 64 KiB or more.
    pub fn new<const N: usize>(parts: [&[u8]; N]) -> Self {
        let length: usize = parts.iter().map(|part| part.len()).sum();
        let length = u16::try_from(length).expect("a heap buffer is below 64 KiB");
        let size = COUNT_LAYOUT.size() + usize::from(length);
        let layout =
            Layout::from_size_align(size, COUNT_LAYOUT.align()).expect("the size is small");
        let arena_index = select_arena();
        let block = allocate_block(&ARENAS[arena_index], layout).cast::<AtomicU32>();
        // SAFETY: the new block is aligned, holds the count and all parts, and has no other user.
        unsafe {
            block.write(AtomicU32::new(1));
            let mut next = block.add(1).cast::<u8>().as_ptr();
            for part in parts {
                next.copy_from_nonoverlapping(part.as_ptr(), part.len());
                next = next.add(part.len());
            }
        }
        Self { block, length, arena_index: arena_index as u8 }
    }

    /// Returns the memory that it takes, with its header and padding.
    pub fn count_allocated_bytes(&self) -> usize {
        (COUNT_LAYOUT.size() + self.len() + GRANULARITY / 2).next_multiple_of(GRANULARITY)
    }

    fn get_reference_count(&self) -> &AtomicU32 {
        // SAFETY: `new` initialized the count, and the block stays allocated while it has an owner.
        unsafe { { self.block }.as_ref() }
    }
}

impl Clone for HeapBytes {
    fn clone(&self) -> Self {
        if self.get_reference_count().fetch_add(1, Ordering::Relaxed) > u32::MAX / 2 {
            // An overflow would free the block too early.
            std::process::abort();
        }
        Self { ..*self }
    }
}

fn select_arena() -> usize {
    static THREAD_COUNT: AtomicUsize = AtomicUsize::new(0);
    thread_local! {
        static ALLOCATION_COUNT: Cell<usize> =
            Cell::new(THREAD_COUNT.fetch_add(1, Ordering::Relaxed) * TURN_ALLOCATION_COUNT);
    }
    ALLOCATION_COUNT.replace(ALLOCATION_COUNT.get() + 1) / TURN_ALLOCATION_COUNT % ARENA_COUNT
}

fn allocate_block(arena: &Mutex<Arena>, layout: Layout) -> NonNull<u8> {
    if let Some(block) = arena.lock().allocate(layout) {
        return block;
    }
    // Filling the chunk takes its page faults before the lock.
    let chunk = vec![MaybeUninit::new(1); CHUNK_BYTES].leak();
    let mut arena = arena.lock();
    arena.insert_free_block(chunk);
    arena.allocate(layout).expect("a chunk holds any buffer")
}

impl Deref for HeapBytes {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        // SAFETY: `new` initialized these bytes, and they stay allocated while the block has an owner.
        unsafe {
            NonNull::slice_from_raw_parts(self.block.add(1).cast(), self.length.into()).as_ref()
        }
    }
}

impl Drop for HeapBytes {
    fn drop(&mut self) {
        if self.get_reference_count().fetch_sub(1, Ordering::Release) > 1 {
            return;
        }
        fence(Ordering::Acquire);
        let mut arena = ARENAS[usize::from(self.arena_index)].lock();
        // SAFETY: `new` allocated the block in this arena with this alignment, and no owner remains.
        unsafe { arena.deallocate(self.block.cast(), COUNT_LAYOUT.align()) };
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;
    use std::thread;

    use super::*;

    const LIVE_BYTES: usize = 16 << 20;
    const THREAD_COUNT: usize = 4;

    /// Replaces `buffers` one at a time by as many bytes in buffers of about `length`.
    fn replace_buffers(buffers: &mut Vec<HeapBytes>, length: usize) {
        let mut old = Vec::from_iter(std::mem::take(buffers).into_iter().enumerate());
        old.sort_by_key(|(index, _)| index * 7_919 % 104_729);
        let (mut live_bytes, mut new_bytes) = (old.iter().map(|it| it.1.len()).sum::<usize>(), 0);
        while new_bytes < LIVE_BYTES / THREAD_COUNT {
            let index = buffers.len();
            buffers.push(HeapBytes::new([&vec![index as u8; length + index % 500]]));
            new_bytes += buffers[index].len();
            while let Some((index, buffer)) =
                old.pop_if(|_| live_bytes + new_bytes > LIVE_BYTES / THREAD_COUNT)
            {
                assert!(*buffer == vec![index as u8; buffer.len()], "buffer {index} changed");
                live_bytes -= buffer.len();
            }
        }
    }

    #[test]
    fn clone_keeps_the_bytes_after_the_original_is_dropped() {
        let clone = HeapBytes::new([b"first", b"second"]).clone();
        let _others = Vec::from_iter((0..1_000).map(|_| HeapBytes::new([&[0; 11]])));
        assert_eq!(&*clone, b"firstsecond");
    }

    #[test]
    fn memory_is_reused_by_other_threads_and_for_other_sizes() {
        let (mut lists, mut used_pages) = ([const { Vec::new() }; THREAD_COUNT], HashSet::new());
        for length in (0..8_000).step_by(1_000) {
            thread::scope(|scope| {
                for buffers in &mut lists {
                    scope.spawn(move || replace_buffers(buffers, length));
                }
            });
            used_pages.extend(lists.iter().flatten().map(|buffer| buffer.as_ptr().addr() >> 14));
        }
        assert!(used_pages.len() << 14 < 2 * LIVE_BYTES, "{} pages of 16 KiB", used_pages.len());
    }
}
