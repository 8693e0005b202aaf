"""The npm package, for the cases that use a browser or Node."""

import argparse
import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]


def needs_javascript(script: Path) -> bool:
    """Such a case imports the browsers' kit, or `Node` from the users' kit."""
    return bool(re.search(r"^from (clients_kit import|users_kit import .*\bNode\b)", script.read_text(), re.MULTILINE))


def bundle_javascript(options: argparse.Namespace) -> None:
    """Puts the package beside the other SDKs. If that fails, its cases cannot be played, and the others can."""
    out, log = options.sdk.parent / "javascript", options.logs / "npm.log"
    try:
        built = options.javascript or _build(options.bin, options.logs / "npm-sdk", log)
    except subprocess.CalledProcessError:
        print(f"The npm package was not built:\n{log.read_text()}", file=sys.stderr, flush=True)
    else:
        shutil.copytree(built, out, dirs_exist_ok=True)


def _build(programs: Path, sdks: Path, log: Path) -> Path:
    package = ROOT / os.environ.get("CARGO_TARGET_DIR", "target") / "npm/faults"
    library, addon = programs / "libdriftwood_sdk.so", programs / "libdriftwood_javascript.so"
    shutil.rmtree(sdks, ignore_errors=True)
    with open(log, "w") as out:
        for command in ["cargo", "xtask", "npm", "--for-faults"], [programs / "bundle", library, sdks, package, addon]:
            words = ["nice", "-n", "19", *command]
            subprocess.run(words, cwd=ROOT, stdin=subprocess.DEVNULL, stdout=out, stderr=out, check=True)
    return sdks / "javascript"
