//! An oracle for flow that shares no logic with it.
//!
//! A [`History`] is drawn from a seed: views from `graphs`, over the variables of `schema`.
//! [`play`] runs it on real replicas and holders, and after every step compares them with `naive`,
//! which evaluates plans over the tables as `model` defines them.

mod damage;
mod dice;
mod graphs;
mod history;
mod holders;
mod model;
mod naive;
mod previews;
mod reached;
mod reads;
mod schema;
mod site;
mod why;
mod world;

pub use history::History;
pub use reached::Reached;
pub use schema::{FIRST_LOGICAL_SEED, TOP_SEEDS};
pub use world::{play, play_then_damage};
