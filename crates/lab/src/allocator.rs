//! A fast allocator for the tools, which the edges that they measure do not get.
//!
//! One program is both the tool and its edges. Phones free on one thread what they took on another,
//! and glibc then gives pages back and faults them in again, which interrupts every core.
//!
//! Invariant: a process chooses at its first allocation, and never changes.

#![allow(unsafe_code, reason = "each call has the contract of the one that it passes on")]

use std::{
    alloc::{GlobalAlloc, Layout, System},
    sync::LazyLock,
};

use mimalloc::MiMalloc;

/// It must be the allocator of the `driftwood` command.
const SHIPPED: System = System;

static IS_MEASURED: LazyLock<bool> = LazyLock::new(crate::fault::is_on_a_machine);

/// For `#[global_allocator]`: the shipped one on a [`Machine`](crate::fault::Machine), and mimalloc elsewhere.
pub struct Allocator;

// SAFETY: all of a process's calls go to the same allocator.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        unsafe { if *IS_MEASURED { SHIPPED.alloc(layout) } else { MiMalloc.alloc(layout) } }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe {
            if *IS_MEASURED { SHIPPED.alloc_zeroed(layout) } else { MiMalloc.alloc_zeroed(layout) }
        }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        unsafe {
            if *IS_MEASURED {
                SHIPPED.dealloc(block, layout)
            } else {
                MiMalloc.dealloc(block, layout)
            }
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        unsafe {
            if *IS_MEASURED {
                SHIPPED.realloc(block, layout, size)
            } else {
                MiMalloc.realloc(block, layout, size)
            }
        }
    }
}
