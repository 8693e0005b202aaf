"""A phone that writes compound tallies: the Python SDK in a process of its own, obeying one JSON command a line."""

import json
import sys
from decimal import Decimal
from typing import Any

from driftwood import Device, DriftwoodError, Write

Answer = dict[str, Any]


def as_write(op: Answer) -> Write:
    if op["op"] == "offer":
        return Write.offer(op["variable"], tuple(op["key"]), op["value"])
    row = {name: Decimal(value) if name == "paid" else value for name, value in op["row"].items()}
    return Write.insert_row(op["variable"], row)


def obey(device: Device, name: str, argument: Any = None) -> Answer:
    if name == "write":
        device.write(*map(as_write, argument))
    elif name == "sync":
        device.set_edges([argument])
        report = device.sync().result()
        return {"safe": report.safe, "current": report.current}
    elif name == "state":
        return {"rows": {held: [row._asdict() for row in device.rows(held)] for held in argument}}
    return {}


def main(settings: str, *subscriptions: str) -> None:
    options = json.loads(settings)
    del options["listens"]
    device = Device(**options, sync_interval=None)
    for name in subscriptions:
        device.subscribe(name)
    for line in sys.stdin:
        try:
            answer = {"ok": True, **obey(device, *json.loads(line))}
        except (DriftwoodError, ValueError, TypeError, OverflowError) as error:
            answer = {"ok": False, "error": "refused", "why": repr(error)}
        print(json.dumps(answer, default=lambda number: f"{number:f}"), flush=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
