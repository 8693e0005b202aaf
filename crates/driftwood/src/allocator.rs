//! An allocator that gives large blocks back to the system as soon as they are freed.
//!
//! Once glibc has freed a large block, it takes the next from among the small ones. A download's
//! buffers then leave holes that rows move into, and the heap creeps up by a fifth. Other systems'
//! allocators need no help, so there this is only the system's own.
//!
//! Invariant: whether a block is mapped depends on its layout alone.

#![allow(unsafe_code)]

/// For `#[global_allocator]`, in a program that holds a large view. The SDKs' library uses it.
///
/// ```
/// #[global_allocator]
/// static ALLOCATOR: driftwood::Allocator = driftwood::Allocator;
///
/// let mut numbers = Vec::new();
/// (0..1_000_000).for_each(|number| numbers.push(number));
/// numbers.truncate(10);
/// numbers.shrink_to_fit();
/// assert!(numbers.into_iter().eq(0..10));
/// ```
#[cfg(all(target_os = "linux", target_env = "gnu"))]
pub struct Allocator;

#[cfg(not(all(target_os = "linux", target_env = "gnu")))]
pub use std::alloc::System as Allocator;

#[cfg(all(target_os = "linux", target_env = "gnu"))]
mod mapping {
    use std::alloc::{GlobalAlloc, Layout, System};
    use std::ptr::{copy_nonoverlapping, null_mut};

    use rustix::mm::{MapFlags, MremapFlags, ProtFlags, mmap_anonymous, mremap, munmap};

    const LARGE_BYTES: usize = 128 << 10;
    const PAGE_BYTES_MIN: usize = 4096;

    fn is_mapped(size: usize, layout: Layout) -> bool {
        size >= LARGE_BYTES && layout.align() <= PAGE_BYTES_MIN
    }

    // SAFETY: a mapping is aligned to a page and zeroed, and each block goes back where it came from.
    unsafe impl GlobalAlloc for super::Allocator {
        unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
            if !is_mapped(layout.size(), layout) {
                return unsafe { System.alloc(layout) };
            }
            let rights = ProtFlags::READ | ProtFlags::WRITE;
            let block =
                unsafe { mmap_anonymous(null_mut(), layout.size(), rights, MapFlags::PRIVATE) };
            block.unwrap_or(null_mut()).cast()
        }

        unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
            match is_mapped(layout.size(), layout) {
                true => unsafe { self.alloc(layout) },
                false => unsafe { System.alloc_zeroed(layout) },
            }
        }

        unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
            match is_mapped(layout.size(), layout) {
                true => _ = unsafe { munmap(block.cast(), layout.size()) },
                false => unsafe { System.dealloc(block, layout) },
            }
        }

        unsafe fn realloc(&self, block: *mut u8, old: Layout, size: usize) -> *mut u8 {
            match (is_mapped(old.size(), old), is_mapped(size, old)) {
                (false, false) => unsafe { System.realloc(block, old, size) },
                (true, true) => {
                    let moved =
                        unsafe { mremap(block.cast(), old.size(), size, MremapFlags::MAYMOVE) };
                    moved.unwrap_or(null_mut()).cast()
                }
                _ => unsafe {
                    let moved = self.alloc(Layout::from_size_align_unchecked(size, old.align()));
                    if !moved.is_null() {
                        copy_nonoverlapping(block, moved, size.min(old.size()));
                        self.dealloc(block, old);
                    }
                    moved
                },
            }
        }
    }
}
