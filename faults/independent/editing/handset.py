"""A phone that writes rows: the Python SDK in a process of its own, obeying one JSON command a line."""

import json
import sys
from typing import Any

from driftwood import Device, DriftwoodError, Write

Answer = dict[str, Any]


def as_write(op: Answer) -> Write:
    match op["op"]:
        case "insert":
            return Write.insert_row(op["variable"], op["row"])
        case "update":
            return Write.update_row(op["variable"], tuple(op["key"]), op["set"])
        case "delete":
            return Write.delete_row(op["variable"], tuple(op["key"]))
    return Write.add(op["variable"], tuple(op["key"]), op["amount"])


def write(device: Device, key: list[Any], ops: list[Answer]) -> Answer:
    def form() -> Answer | None:
        return next((row._asdict() for row in device.rows("forms", tuple(key))), None)

    before = form()
    device.write(*map(as_write, ops))
    return {"before": before, "after": form()}


def sync(device: Device, url: str) -> Answer:
    device.set_edges([url])
    report = device.sync().result()
    return {"safe": report.safe, "current": report.current}


def read(device: Device, names: list[str]) -> Answer:
    status = device.status()
    return {
        "rows": {name: [row._asdict() for row in device.rows(name)] for name in names},
        "undelivered": [row._asdict() for row in device.undelivered()],
        "in_doubt": status.in_doubt,
    }


def discard(device: Device, number: int) -> Answer:
    device.discard(number)
    return {}


def main(settings: str, *subscriptions: str) -> None:
    options = json.loads(settings)
    del options["listens"]
    device = Device(**options, sync_interval=None)
    for name in subscriptions:
        device.subscribe(name)
    commands = {"write": write, "sync": sync, "read": read, "discard": discard, "ping": lambda _: {}}
    for line in sys.stdin:
        name, *arguments = json.loads(line)
        try:
            answer = {"ok": True, **commands[name](device, *arguments)}
        except DriftwoodError as error:
            answer = {"ok": False, "error": repr(error)}
        print(json.dumps(answer, default=str), flush=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
