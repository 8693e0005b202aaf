//! Faults for real processes, with no root and no hooks in the code under test.
//!
//! A [`Machine`] is one process and its disk, seen from outside. It kills, pauses, wipes and
//! restores by itself. The other faults happen inside the process, which must be a program that
//! links this library and calls [`enter`] first. There, `calls` stands between the code and the C
//! library, and [`Wires`] between an edge and its sockets. Both obey the machine's `dials`.
//!
//! [`Cluster`](crate::load::cluster::Cluster) runs each edge on a machine. A phone takes one of its
//! own. `journal/injecting-faults.md` says what is real and what is emulated.

mod calls;
mod dials;
mod machine;
mod unsynced;
mod wires;

pub use self::{
    calls::enter,
    dials::Conditions,
    machine::{Machine, State},
    wires::Wires,
};
