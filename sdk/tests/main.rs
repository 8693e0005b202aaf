//! Each SDK, as it is shipped, in one scenario against a running cluster. They run side by side.

mod cluster;
mod player;
mod programs;
mod scenario;

use std::fs;

use driftwood_sdk_bundle::{Language, header, header_path};

use crate::programs::Programs;

#[test]
fn a_c_game_that_is_killed_offline_returns_with_exact_counts_and_the_edges_list() {
    scenario::play(&Programs::c());
}

#[test]
fn a_c_sharp_game_does_the_same() {
    scenario::play(&Programs::c_sharp());
}

#[test]
fn a_kotlin_game_does_the_same() {
    scenario::play(&Programs::kotlin());
}

#[test]
fn a_python_game_does_the_same() {
    scenario::play(&Programs::python());
}

#[test]
fn swift_is_generated_though_nothing_compiles_it() {
    let folder = programs::bundle(Language::Swift);
    let swift = fs::read_to_string(folder.path().join("Driftwood.swift")).unwrap();
    assert!(swift.contains("open class Device"));
}

#[test]
fn the_c_header_is_current() {
    let is_current = fs::read_to_string(header_path()).unwrap() == header().unwrap();
    assert!(is_current, "run `cargo xtask sdk`, and bring sdk/unity/Runtime/Native.cs into line");
}
