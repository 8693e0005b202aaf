//! `cargo xtask fuzz-api`: Schemathesis, on `docs/openapi.json`, against a real edge.

use std::{
    fs,
    path::Path,
    process::{Command, Stdio},
    thread,
    time::Duration,
};

use anyhow::{Context, Result, bail};
use driftwood_packages::python_program;

use crate::shell::{self, cargo, root};

#[derive(clap::Args)]
pub struct Options {
    /// Random requests for each operation.
    #[arg(long, default_value_t = 500)]
    examples: u32,
}

pub fn run(options: &Options) -> Result<()> {
    let folder = root().join("target/fuzz-api");
    let schemathesis = python_program(&folder.join("python"), "schemathesis", "4.0")?;
    shell::run(&mut cargo("build --package driftwood-cli"))?;
    let data = folder.join("edge");
    _ = fs::remove_dir_all(&data);
    let serve = "run --quiet --package driftwood-cli -- serve crates/fuzz/src/app.sql \
                 --listen 127.0.0.1:0 --exit-with-parent --data";
    // It stops when this end of its standard input closes.
    let mut edge =
        cargo(serve).arg(&data).env("DRIFTWOOD_LOG", "warn").stdin(Stdio::piped()).spawn()?;
    let (url, token) = await_profile(&data.join("operator.toml"))?;
    let outcome = shell::run(
        Command::new(schemathesis)
            .current_dir(&folder)
            .arg("--config-file")
            .arg(root().join("fuzz/schemathesis.toml"))
            .arg("run")
            .arg(root().join("docs/openapi.json"))
            .args(["--url", &url, "--header", &format!("Authorization: Bearer {token}")])
            .args(["--max-examples", &options.examples.to_string(), "--tls-verify"])
            .arg(data.join("ca.pem")),
    );
    edge.wait()?;
    outcome
}

/// The edge's URL and the operator's token. The edge listens before it writes them.
fn await_profile(path: &Path) -> Result<(String, String)> {
    for _ in 0..600 {
        thread::sleep(Duration::from_millis(100));
        if let Ok(text) = fs::read_to_string(path) {
            let field = |name| {
                let line = text.lines().find(|line| line.starts_with(name));
                line.and_then(|line| line.split('"').nth(1)).context("the profile is incomplete")
            };
            return Ok((field("edges")?.to_owned(), field("token")?.to_owned()));
        }
    }
    bail!("the edge did not start")
}
