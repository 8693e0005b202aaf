"""A phone that holds slices: the Python SDK in a process of its own, obeying one JSON command a line."""

import base64
import json
import sys
from typing import Any

from driftwood import Device, DriftwoodError, Write

VIEWS = ("ads", "inbox", "scores")
Answer = dict[str, Any]


class Game:
    def __init__(self, options: dict[str, Any]) -> None:
        del options["listens"]
        self.device, self.token = Device(**options, sync_interval=None), options["token"]
        for view in VIEWS:
            self.device.subscribe(view)

    def claims(self) -> Answer:
        payload = json.loads(base64.urlsafe_b64decode(self.token.split(".")[1] + "=="))
        return {name: payload[name] for name in ("sub", "game", "country", "teams") if name in payload}

    def ping(self) -> Answer:
        return {}

    def set_token(self, token: str) -> Answer:
        self.device.set_token(token)
        self.token = token
        return {}

    def record(self, adds: list[Answer]) -> Answer:
        writes = (Write.add(add["variable"], tuple(add["key"]), add["amount"]) for add in adds)
        return {"number": self.device.write(*writes)}

    def discard(self, number: int) -> Answer:
        self.device.discard(number)
        return {}

    def sync(self, url: str) -> Answer:
        self.device.set_edges([url])
        report = self.device.sync().result()
        return {"safe": report.safe, "current": report.current}

    def look(self) -> Answer:
        undelivered: Answer = {}
        after = 0
        while page := self.device.undelivered(after):
            undelivered |= {r.key3: {"number": r.write, "reason": r.reason} for r in page if r.variable == "plays"}
            after = page[-1].write
        views = {view: [row._asdict() for row in self.device.rows(view)] for view in VIEWS}
        status = self.device.status()
        return {"views": views, "undelivered": undelivered, "doubts": status.in_doubt + status.forks}


def main(options: str) -> None:
    game = Game(json.loads(options))
    for line in sys.stdin:
        name, *arguments = json.loads(line)
        try:
            answer = {"ok": True, **getattr(game, name)(*arguments)}
        except DriftwoodError as error:
            answer = {"ok": False, "error": repr(error)}
        print(json.dumps(answer | {"claims": game.claims()}), flush=True)


if __name__ == "__main__":
    main(sys.argv[1])
