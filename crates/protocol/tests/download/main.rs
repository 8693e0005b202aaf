//! Views travel from publishers to subscriptions, whole, and at the cost of the difference.

mod behaviours;
mod histories;
mod leaders;
mod network;
mod packs;
mod pinecrest;
mod slices;
mod world;
