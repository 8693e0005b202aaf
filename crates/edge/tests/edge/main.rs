//! Edges on real sockets and disks, through their public interfaces.

mod access;
mod attacks;
mod browsers;
mod disks;
mod explaining;
mod harness;
mod links;
mod operating;
mod packs;
mod policies;
mod queries;
mod reads;
mod replication;
mod slices;
mod streams;
mod writes;
