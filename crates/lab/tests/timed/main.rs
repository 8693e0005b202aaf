//! The tests that hold real processes to the promise of a list within 5 s, by the wall clock.
//!
//! They have a program of their own, since cargo runs one at a time, and take turns within it.

mod attached;
mod load;

use parking_lot::{RwLock, RwLockReadGuard, RwLockWriteGuard};

static MACHINE: RwLock<()> = RwLock::new(());

/// For a run that must pass: no other test starves its edges.
fn alone() -> RwLockWriteGuard<'static, ()> {
    MACHINE.write()
}

/// For a run that must fail, and that lateness cannot make pass.
fn in_company() -> RwLockReadGuard<'static, ()> {
    MACHINE.read()
}
