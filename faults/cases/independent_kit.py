"""Plays one random history of `faults/independent` as a case."""

import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from kit import BIN, SDK, verdict

RUN = Path(__file__).resolve().parent.parent / "independent" / "run"


def play(seed: int, *options: str) -> None:
    """A history that breaks a promise is kept, since its seed does not fix how processes interleave."""
    kept = tempfile.mkdtemp(prefix="independent-", dir=os.environ.get("CASE_LOGS", "/tmp"))
    command = [sys.executable, str(RUN), f"--bin={BIN}", f"--sdk={SDK}", f"--keep={kept}", f"--seeds={seed}"]
    done = subprocess.run([*command, *options], stdout=subprocess.PIPE, text=True)
    print(done.stdout)
    verdicts = [line.partition(" ")[0] for line in done.stdout.splitlines()]
    if done.returncode and "FAILED" not in verdicts:
        raise RuntimeError("the history could not be played")
    if not done.returncode:
        shutil.rmtree(kept)
    verdict("1 passed, 0 failed, 0 skipped", done.stdout.splitlines()[-1])
