//! Generates the Rust types from `proto/`. protox compiles the files, so no `protoc` is needed.

use std::{env, fmt::Write, fs, path::PathBuf};

use protox::prost_reflect::{DescriptorPool, MessageDescriptor};

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo::rerun-if-changed=proto");
    let files = protox::compile(["common.proto", "device.proto", "edge.proto"], ["proto"])?;
    let pool = DescriptorPool::from_file_descriptor_set(files.clone())?;
    fs::write(PathBuf::from(env::var("OUT_DIR")?).join("nesting.rs"), nesting(&pool)?)?;
    prost_build::Config::new().bytes(["."]).btree_map(["."]).compile_fds(files)?;
    Ok(())
}

/// The code that tells `bounded.rs` what each field holds. Types are numbered in the pool's order.
fn nesting(pool: &DescriptorPool) -> Result<String, std::fmt::Error> {
    let messages = Vec::from_iter(pool.all_messages());
    let number_of = |message: &MessageDescriptor| messages.iter().position(|it| it == message);
    let (mut arms, mut impls) = (String::new(), String::new());
    for (outer, message) in messages.iter().enumerate() {
        for field in message.fields() {
            if let Some(inner) = field.kind().as_message().and_then(number_of) {
                writeln!(arms, "({outer}, {}) => Contents::Message({inner}),", field.number())?;
            } else if field.is_packed() {
                writeln!(arms, "({outer}, {}) => Contents::Numbers,", field.number())?;
            } else if field.is_list() {
                writeln!(arms, "({outer}, {}) => Contents::ListedBytes,", field.number())?;
            }
        }
        if message.parent_message().is_none() {
            let path = message.full_name().replacen("driftwood", "crate", 1).replace('.', "::");
            writeln!(impls, "impl Bounded for {path} {{ const TYPE: usize = {outer}; }}")?;
        }
    }
    Ok(format!(
        "fn contents(outer: usize, field: u32) -> Contents {{
            match (outer, field) {{ {arms} _ => Contents::Other }}
        }}
        {impls}"
    ))
}
