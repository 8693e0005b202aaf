"""Shows one ad. Run it beside app.sql and ca.pem: python3 example.py EDGE TOKEN"""

import asyncio
import sys
from pathlib import Path

from driftwood import Device


async def main(edge, token):
    sql, ca_pem = Path("app.sql").read_text(), Path("ca.pem").read_text()
    with Device(
        "example", witness_folder="no-backup", sql=sql, edges=[edge], ca_pem=ca_pem, token=token
    ) as device:
        device.subscribe("ads")
        async for change in device.changes("ads"):  # At once if an earlier run has synced.
            if change.added:
                ad = change.added[0]
                break
        device.add("impressions", ad.id)  # Saved, with or without a network.
        report = await device.sync()
        print(f"Showed ad {ad.id}, which is {'safe' if report.safe else 'saved'}.")


asyncio.run(main(*sys.argv[1:]))
