//! A persistent vector whose versions share one buffer.
//!
//! A frozen version never changes, so the next one appends behind it while other threads read it.

use std::alloc::{self, Layout};
use std::marker::PhantomData;
use std::mem::MaybeUninit;
use std::ops::Deref;
use std::ptr::NonNull;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

const CACHE_LINE_BYTES: usize = 64;
/// The value of `Buffer::frozen_length` while a version owns the rest of the buffer.
const CLAIMED: usize = usize::MAX;

struct Buffer<T> {
    start: NonNull<T>,
    capacity: usize,
    /// The number of initialized items, or [`CLAIMED`].
    frozen_length: AtomicUsize,
    /// Otherwise a successor could append items with a shorter lifetime than the buffer has.
    _invariant: PhantomData<*mut T>,
}

// SAFETY: several threads read the items, and any thread may drop them, as with `Arc<[T]>`.
unsafe impl<T: Send + Sync> Send for Buffer<T> {}
// SAFETY: as for `Send`. Only the one version that has claimed the buffer writes to it.
unsafe impl<T: Send + Sync> Sync for Buffer<T> {}

impl<T> Buffer<T> {
    fn compute_layout(capacity: usize) -> Layout {
        const { assert!(size_of::<T>() > 0) };
        let layout = Layout::array::<T>(capacity).and_then(|it| it.align_to(CACHE_LINE_BYTES));
        layout.expect("capacity exceeds the address space")
    }
}

impl<T> Drop for Buffer<T> {
    fn drop(&mut self) {
        // SAFETY: no version remains, so none has a claim, and `frozen_length` items are initialized.
        // `AppendVec::with_capacity` allocated the block with this layout.
        unsafe {
            NonNull::slice_from_raw_parts(self.start, *self.frozen_length.get_mut())
                .drop_in_place();
            alloc::dealloc(self.start.as_ptr().cast(), Self::compute_layout(self.capacity));
        }
    }
}

/// One version of the vector. Until it is frozen, it can append items and change its *tail*: the
/// items that it has appended. The first item starts a cache line.
pub struct AppendVec<T> {
    /// A copy of `buffer.start`, which saves a reader one cache miss.
    start: NonNull<T>,
    length: usize,
    /// Equal to `length` once it is frozen.
    tail_start: usize,
    /// The capacity of `buffer` while this version has claimed it, and 0 afterwards.
    claimed_capacity: usize,
    buffer: Arc<Buffer<T>>,
}

// SAFETY: `start` points into `buffer`, so the bounds of `Buffer` apply.
unsafe impl<T: Send + Sync> Send for AppendVec<T> {}
// SAFETY: as for `Send`.
unsafe impl<T: Send + Sync> Sync for AppendVec<T> {}

impl<T: Clone> AppendVec<T> {
    /// Creates an empty version that is not frozen.
    pub fn with_capacity(capacity: usize) -> Self {
        let capacity = capacity.max(1);
        let layout = Buffer::<T>::compute_layout(capacity);
        // SAFETY: the size of `layout` is not zero.
        let start = NonNull::new(unsafe { alloc::alloc(layout) }.cast::<T>())
            .unwrap_or_else(|| alloc::handle_alloc_error(layout));
        let buffer = Arc::new(Buffer {
            start,
            capacity,
            frozen_length: CLAIMED.into(),
            _invariant: PhantomData,
        });
        Self { start, length: 0, tail_start: 0, claimed_capacity: capacity, buffer }
    }

    /// Starts the next version, whose tail is empty. That copies the items only if this version is
    /// not frozen, or already has a successor.
    pub fn fork(&self) -> Self {
        let Buffer { capacity, frozen_length, .. } = &*self.buffer;
        let claim = frozen_length.compare_exchange(
            self.length,
            CLAIMED,
            Ordering::Acquire,
            Ordering::Relaxed,
        );
        if claim.is_err() {
            return self.copy_items(*capacity, self.length);
        }
        let buffer = Arc::clone(&self.buffer);
        Self { tail_start: self.length, claimed_capacity: *capacity, buffer, ..*self }
    }

    fn copy_items(&self, capacity: usize, tail_start: usize) -> Self {
        let mut copy = Self::with_capacity(capacity);
        copy.extend_from_slice(self);
        copy.tail_start = tail_start;
        copy
    }

    #[cold]
    fn grow_buffer(&mut self, additional_count: usize) {
        assert!(self.claimed_capacity > 0, "a frozen version cannot append");
        let capacity = (self.length + additional_count).max(self.length * 2);
        *self = self.copy_items(capacity, self.tail_start);
    }

    /// Returns the space for the next `count` items.
    #[inline]
    fn reserve_items(&mut self, count: usize) -> &mut [MaybeUninit<T>] {
        if count > self.claimed_capacity.saturating_sub(self.length) {
            self.grow_buffer(count);
        }
        // SAFETY: the range is empty, or in the part of the buffer that this version has claimed.
        unsafe { NonNull::slice_from_raw_parts(self.start.add(self.length).cast(), count).as_mut() }
    }

    /// Appends `item`, and returns its index.
    ///
    /// # Panics
    /// If this version is frozen.
    #[inline]
    pub fn push(&mut self, item: T) -> usize {
        self.reserve_items(1)[0].write(item);
        self.length += 1;
        self.length - 1
    }

    /// Like [`Self::push`] for each of `items`.
    #[inline]
    pub fn extend_from_slice(&mut self, items: &[T]) {
        self.reserve_items(items.len()).write_clone_of_slice(items);
        self.length += items.len();
    }
}

impl<T> AppendVec<T> {
    /// The index of the first item of the tail.
    #[inline]
    pub fn tail_start(&self) -> usize {
        self.tail_start
    }

    /// The items that this version has appended, or none once it is frozen.
    #[inline]
    pub fn tail_mut(&mut self) -> &mut [T] {
        let count = self.length - self.tail_start;
        // SAFETY: these items are initialized, and lie beyond the length of every other version.
        unsafe { NonNull::slice_from_raw_parts(self.start.add(self.tail_start), count).as_mut() }
    }

    /// Returns whether another version uses the same buffer.
    pub fn is_shared(&self) -> bool {
        Arc::strong_count(&self.buffer) > 1
    }

    /// Ends the changes to this version, so that its successor can share its items.
    pub fn freeze(&mut self) {
        self.tail_start = self.length;
        self.release_claim();
    }

    fn release_claim(&mut self) {
        if std::mem::take(&mut self.claimed_capacity) > 0 {
            self.buffer.frozen_length.store(self.tail_start, Ordering::Release);
        }
    }
}

impl<T> Deref for AppendVec<T> {
    type Target = [T];

    #[inline]
    fn deref(&self) -> &[T] {
        // SAFETY: these items are initialized, and only `tail_mut` of this version can change any.
        unsafe { NonNull::slice_from_raw_parts(self.start, self.length).as_ref() }
    }
}

impl<T> Drop for AppendVec<T> {
    fn drop(&mut self) {
        /// Releases the claim even if dropping an item panics.
        struct Guard<'a, T>(&'a mut AppendVec<T>);
        impl<T> Drop for Guard<'_, T> {
            fn drop(&mut self) {
                self.0.release_claim();
            }
        }
        let guard = Guard(self);
        // SAFETY: only this version has the tail, and the buffer then counts it as uninitialized.
        unsafe { std::ptr::drop_in_place(guard.0.tail_mut()) };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_successor(version: &AppendVec<Arc<u32>>, item: &Arc<u32>) -> AppendVec<Arc<u32>> {
        let mut successor = version.fork();
        successor.push(item.clone());
        successor.freeze();
        successor
    }

    #[test]
    fn only_the_first_successor_shares_the_buffer_and_every_item_is_dropped_once() {
        let items = [1, 2, 3].map(Arc::new);
        let mut first = AppendVec::with_capacity(4);
        first.push(items[0].clone());
        first.freeze();
        let mut abandoned = first.fork();
        abandoned.extend_from_slice(&items);
        assert_eq!((abandoned.tail_start(), abandoned.tail_mut().len()), (1, 3));
        drop(abandoned);
        let [second, sibling] = [1, 2].map(|index| build_successor(&first, &items[index]));
        assert_eq!(second.as_ptr(), first.as_ptr());
        assert_eq!((*first[0], first.len(), *second[1], *sibling[1]), (1, 1, 2, 3));
        drop((first, second, sibling));
        assert_eq!(items.each_ref().map(Arc::strong_count), [1; 3]);
    }

    #[test]
    fn versions_keep_their_items_while_successors_grow_on_other_threads() {
        let mut versions = vec![AppendVec::with_capacity(0)];
        for index in 0..200 {
            let (last, item) = (versions.last().unwrap(), Arc::new(index));
            let [successor, _] = std::thread::scope(|scope| {
                let threads = [(); 2].map(|()| scope.spawn(|| build_successor(last, &item)));
                threads.map(|thread| thread.join().unwrap())
            });
            versions.push(successor);
        }
        for (length, version) in (0..).zip(&versions) {
            assert!(version.iter().map(|item| **item).eq(0..length), "version {length}");
        }
    }

    #[test]
    #[should_panic(expected = "a frozen version cannot append")]
    fn frozen_version_cannot_append() {
        let mut version = AppendVec::with_capacity(4);
        version.freeze();
        version.push(1);
    }
}
