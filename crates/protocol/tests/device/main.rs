//! The device's core against real edges, on storage in memory.

mod backlog;
mod cluster;
mod crossing;
mod currency;
mod days;
mod delivery;
mod forks;
mod gaps;
mod histories;
mod hostile;
mod identity;
mod limits;
mod losses;
mod past_levels;
mod phone;
mod policies;
mod reading;
mod releases;
mod resumed;
mod sealed;
mod sets;
mod slices;
mod starts;
mod unjudged;
mod upgrades;
mod whole;
