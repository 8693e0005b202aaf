//! The built `driftwood` command, driven as a user drives it, against real edge processes.

mod apply;
mod browser;
mod changes;
mod check;
mod cluster;
mod combined;
mod console;
mod demo;
mod deploy;
mod device;
mod explain;
mod failover;
mod files;
mod harness;
mod login;
mod mistakes;
mod old_folders;
mod operator;
mod proxies;
mod recovery;
mod rights;
mod serve;
mod status;
mod tokens;
mod trust;
mod tutorial;
