//! The library against real edges: sockets, TLS and disks.

mod closing;
mod cluster;
mod disk;
mod link;
mod listening;
mod network;
mod packs;
mod relay;
mod tokens;
