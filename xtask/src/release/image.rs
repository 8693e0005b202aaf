//! The container image: an OCI archive with no base. umoci builds it, with no daemon and no root.

use std::{fs, path::Path, process::Command};

use anyhow::Result;

use super::VERSION;
use crate::shell::{self, target};

/// For outside token issuers, webhooks and PostgreSQL. The path is the same here and in the image.
pub const ROOT_CERTIFICATES: &str = "/etc/ssl/certs/ca-certificates.crt";

const CONFIGURATION: &[&str] = &[
    "user=7400:7400",
    "workingdir=/var/lib/driftwood",
    "volume=/var/lib/driftwood",
    "volume=/var/lib/driftwood-witness",
    "env=PATH=/usr/local/bin",
    "env=DRIFTWOOD_WITNESS_DIR=/var/lib/driftwood-witness",
    "exposedports=7400/tcp",
    "exposedports=7401/tcp",
    "entrypoint=driftwood",
    "cmd=serve",
    "cmd=/etc/driftwood/app.sql",
    "cmd=--listen=0.0.0.0:7400",
    "cmd=--log-json",
];

/// Makes the one layer. tar sets owners and modes, so they do not depend on who builds.
const LAYER: &str = r#"
    install -D "$COMMAND" usr/local/bin/driftwood
    install -D -m 644 "$CERTIFICATES" ".$CERTIFICATES"
    mkdir -p etc/driftwood tmp var/lib/driftwood var/lib/driftwood-witness
    add() { tar -rf layer.tar --numeric-owner "$@"; }
    add --owner=0 --group=0 --mode=u=rwX,go=rX etc usr
    add --owner=0 --group=0 --mode=755 --no-recursion var var/lib
    add --owner=0 --group=0 --mode=1777 tmp
    add --owner=7400 --group=7400 --mode=755 var/lib/*"#;

/// Writes an image that runs the statically linked `command` to `archive`.
pub fn build(command: &Path, archive: &Path) -> Result<()> {
    let scratch = target()?.join("image");
    _ = fs::remove_dir_all(&scratch);
    fs::create_dir(&scratch)?;
    let run = |command: &mut Command| shell::run(command.current_dir(&scratch));
    let umoci = |line: &str| run(Command::new("umoci").args(line.split(' ')));

    let mut layer = Command::new("sh");
    run(layer.args(["-ec", LAYER]).env("COMMAND", command).env("CERTIFICATES", ROOT_CERTIFICATES))?;
    let image = format!("--image layout:{VERSION}");
    umoci("init --layout layout")?;
    umoci(&format!("new {image}"))?;
    umoci(&format!("raw add-layer {image} layer.tar"))?;
    umoci(&format!("config {image} --config.{}", CONFIGURATION.join(" --config.")))?;
    umoci("gc --layout layout")?;
    let contents = ["-C", "layout", "oci-layout", "index.json", "blobs"];
    run(Command::new("tar").args(["--owner=0", "--group=0", "-cf"]).arg(archive).args(contents))
}
