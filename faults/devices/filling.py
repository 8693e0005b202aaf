"""Fills a copy-on-write disk."""

import contextlib
import subprocess


def fill(filler):
    for _ in range(3):  # Each sync may give a little room back.
        with contextlib.suppress(OSError), open(filler, "ab", buffering=0) as file:
            while file.write(bytes(4096)):
                pass
        subprocess.run(["sync", "--file-system", filler], check=True)
