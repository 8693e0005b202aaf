//! The library against real edges: sockets, TLS and disks.

mod closing;
mod cluster;
mod days;
mod disk;
mod life;
mod listening;
mod network;
mod packs;
mod proxies;
mod rows;
mod slices;
mod tokens;
