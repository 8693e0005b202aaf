"""Times the Python SDK's `rows` beside `sqlite3`, and checks that both give the same rows.

With the SDK on the path: python3 python_rows.py APP.sql PROFILE.toml VIEW FOLDER
The device is kept in FOLDER, so only the first run needs the cluster.
"""

import asyncio
import sqlite3
import sys
import time
import tomllib
from pathlib import Path

# The package exists only in a bundle.
from driftwood import Device  # type: ignore[import-not-found]


async def main(sql: str, profile_path: str, view: str, folder: str) -> None:
    profile = tomllib.loads(Path(profile_path).read_text())
    with Device(
        f"{folder}/device", witness_folder=f"{folder}/witness", sql=Path(sql).read_text(),
        edges=profile["edges"], ca_pem=profile["ca"], token=profile["token"],
        sync_interval=None, patience=300,
    ) as device:
        device.subscribe(view)
        if not device.count(view):
            await device.sync()
        rows = device.rows(view)
        peer = sqlite3.connect("")
        peer.execute(f"CREATE TABLE copy ({', '.join(f'c{n}' for n in range(len(rows[0])))})")
        peer.executemany(f"INSERT INTO copy VALUES ({', '.join('?' * len(rows[0]))})", rows)
        peer.commit()
        del rows
        for _ in range(3):
            started = time.perf_counter()
            theirs = peer.execute("SELECT * FROM copy").fetchall()
            between = time.perf_counter()
            ours = device.rows(view)
            ours_ms, theirs_ms = 1e3 * (time.perf_counter() - between), 1e3 * (between - started)
            if ours != theirs:
                sys.exit("the rows differ")
            print(f"{len(ours)} rows: {ours_ms:.2f} ms, and {theirs_ms:.2f} ms in SQLite")
            del ours, theirs


asyncio.run(main(*sys.argv[1:]))
