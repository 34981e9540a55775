//! mimalloc, behind a small cache of freed blocks for each thread, as in tcmalloc.
//!
//! mimalloc hands out all the free blocks of a page before it uses one again. So even a block that lives for a microsecond is
//! cold in the processor's cache, and pushes something else out. Here the block that was freed last is the next to be used.
//! See journal/where-the-crowds-time-goes.md.

#![allow(unsafe_code, reason = "there is no safe way to be an allocator")]

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr;

use mimalloc::MiMalloc;

/// The sizes of small cached blocks are the first multiples of this, which is also the alignment of all.
const STEP_BYTES: usize = 16;
const SMALL_CLASSES: usize = 64;
const SMALL_BYTES: usize = SMALL_CLASSES * STEP_BYTES;

/// Above those there are four sizes to each doubling, as in mimalloc, up to one that holds any usual block of the metadata store.
const CLASSES: usize = SMALL_CLASSES + 12;

/// What a thread keeps of each class, which comes to less than 650 KiB in all. Guesses, of about a batch of calls.
const MAX_BLOCKS: usize = 31;
const MAX_CLASS_BYTES: usize = 8 << 10;

pub struct Allocator;

/// All layouts of one class are given blocks of the same layout, so any such block will do for any of them.
#[derive(Clone, Copy, PartialEq)]
struct Class(usize);

struct Stack {
    len: Cell<usize>,
    blocks: [Cell<*mut u8>; MAX_BLOCKS],
}

/// Frees a thread's blocks when it ends. None is cached after that.
struct Reaper;

thread_local! {
    static STACKS: [Stack; CLASSES] = const { [const { Stack::new() }; CLASSES] };
    static REAPER: Reaper = const { Reaper };
}

impl Class {
    fn of(layout: Layout) -> Option<Class> {
        let last = layout.size() - 1;
        let class = match last.checked_ilog2().and_then(|it| it.checked_sub(SMALL_BYTES.ilog2())) {
            None => last / STEP_BYTES,
            Some(doublings) => {
                let quarters = (last >> doublings) / (SMALL_BYTES / 4) - 4;
                SMALL_CLASSES + 4 * doublings as usize + quarters
            }
        };
        (class < CLASSES && layout.align() <= STEP_BYTES).then_some(Class(class))
    }

    fn layout(self) -> Layout {
        let size = match self.0.checked_sub(SMALL_CLASSES) {
            None => (self.0 + 1) * STEP_BYTES,
            Some(above) => (SMALL_BYTES / 4 * (5 + above % 4)) << (above / 4),
        };
        // SAFETY: the alignment is a power of two, and the size is small.
        unsafe { Layout::from_size_align_unchecked(size, STEP_BYTES) }
    }

    fn take(self) -> Option<*mut u8> {
        STACKS.with(|stacks| {
            let Stack { len, blocks } = &stacks[self.0];
            len.set(len.get().checked_sub(1)?);
            Some(blocks[len.get()].get())
        })
    }

    /// Says whether there was room.
    fn keep(self, block: *mut u8) -> bool {
        STACKS.with(|stacks| {
            let Stack { len, blocks } = &stacks[self.0];
            let has_room = len.get() < MAX_BLOCKS
                && len.get() * self.layout().size() < MAX_CLASS_BYTES
                && REAPER.try_with(|_| ()).is_ok();
            if has_room {
                blocks[len.replace(len.get() + 1)].set(block);
            }
            has_room
        })
    }
}

impl Stack {
    const fn new() -> Stack {
        Stack { len: Cell::new(0), blocks: [const { Cell::new(ptr::null_mut()) }; MAX_BLOCKS] }
    }
}

impl Drop for Reaper {
    fn drop(&mut self) {
        for class in (0..CLASSES).map(Class) {
            while let Some(block) = class.take() {
                // SAFETY: it came from mimalloc with this layout, and only the stack had it.
                unsafe { MiMalloc.dealloc(block, class.layout()) }
            }
        }
    }
}

// SAFETY: each block comes from mimalloc, with its caller's layout or with that of its class, which is no smaller and no less
// aligned. It goes back with the same. In between it belongs either to one caller or to one thread's stack.
unsafe impl GlobalAlloc for Allocator {
    #[inline(never)]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let class = Class::of(layout);
        let fresh = || unsafe { MiMalloc.alloc(class.map_or(layout, Class::layout)) };
        class.and_then(Class::take).unwrap_or_else(fresh)
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe { MiMalloc.alloc_zeroed(Class::of(layout).map_or(layout, Class::layout)) }
    }

    #[inline(never)]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let class = Class::of(layout);
        if !class.is_some_and(|class| class.keep(block)) {
            unsafe { MiMalloc.dealloc(block, class.map_or(layout, Class::layout)) }
        }
    }

    unsafe fn realloc(&self, block: *mut u8, old: Layout, size: usize) -> *mut u8 {
        let new = unsafe { Layout::from_size_align_unchecked(size, old.align()) };
        match (Class::of(old), Class::of(new)) {
            (None, None) => unsafe { MiMalloc.realloc(block, old, size) },
            (from, to) if from == to => block,
            _ => unsafe {
                let moved = self.alloc(new);
                if !moved.is_null() {
                    moved.copy_from_nonoverlapping(block, old.size().min(size));
                    self.dealloc(block, old);
                }
                moved
            },
        }
    }
}

#[cfg(test)]
mod tests {
    use std::hint::black_box;

    use super::*;

    #[test]
    fn the_block_that_was_freed_last_is_used_next() {
        let address = |bytes| {
            let block = black_box(Vec::<u8>::with_capacity(bytes));
            block.as_ptr().addr()
        };
        assert_eq!(address(100), address(112));
        assert_eq!(address(4200), address(5120));
    }

    #[test]
    fn each_size_has_the_smallest_class_that_holds_it() {
        let size_of = |class| Class(class).layout().size();
        for size in 1..20_000 {
            let class = Class::of(Layout::array::<u8>(size).unwrap()).map(|it| it.0);
            assert_eq!(class, (0..CLASSES).find(|&it| size_of(it) >= size));
        }
    }

    #[test]
    fn bytes_outlast_growing_shrinking_and_the_end_of_their_thread() {
        let bytes = |len: usize| (0..len).map(move |at| (at + len) as u8);
        let grown = move |len| {
            let mut grown = Vec::new();
            for byte in bytes(len) {
                grown.reserve_exact(1);
                grown.push(byte);
            }
            grown
        };
        let made = std::thread::spawn(move || (1..1200).map(grown).collect::<Vec<_>>());
        let mut all = made.join().unwrap();
        for vector in &mut all {
            vector.truncate(vector.len() / 2);
            vector.shrink_to_fit();
            assert!(black_box(vec![0u8; 2 * vector.len()]).iter().all(|&byte| byte == 0));
        }
        assert!((1..).zip(all).all(|(len, vector)| bytes(len).take(len / 2).eq(vector)));
    }
}
