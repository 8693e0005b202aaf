//! What the npm package calls: an addon for Node, and WebAssembly for browsers.
//!
//! Both take the same calls, as JSON, and give the same answers. Node's are served by the native
//! library, and a browser's by [`browser`], which is compiled everywhere so that the lints see it.

mod answer;
pub mod browser;
mod call;
#[cfg(not(target_family = "wasm"))]
pub mod node;
mod values;
