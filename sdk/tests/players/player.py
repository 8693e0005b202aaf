"""Carries out the commands that player.rs lists."""

import sys
from datetime import date, datetime
from decimal import Decimal
from pathlib import Path
from uuid import UUID

from driftwood import Device, DriftwoodError, Write

TAG = (
    True, -(2**62), 1.5, "é🎮", b"\x00\xff", date(1969, 12, 31),
    datetime.fromisoformat("2027-01-31T09:30:00.000001+01:00"), Decimal("-12.50"),
    Decimal("0.1234567890123456789012345678901234567891"), UUID("00112233-4455-6677-8899-aabbccddeeff"),
)


def open_device():
    return Device(
        "device", witness_folder="no-backup", sql=Path("app.sql").read_text(), edges=[sys.argv[1]],
        ca_pem=Path("ca.pem").read_text(), token=sys.argv[2], sync_interval=None, patience=600,
    )


def show(rows):
    return " ".join(f"{row.id}:{row.payload.hex()}" for row in rows)


def show_outcome(outcome):
    if isinstance(outcome, DriftwoodError):
        return type(outcome).__name__
    return "done" if outcome.safe and outcome.current else "unfinished"


class Player:
    def open(self):
        self.device = open_device()
        self.device.subscribe("ads")
        self.changes, self.syncs = self.device.changes("ads"), self.device.syncs()
        self.mirror, self.last_sync = set(), "nothing"

    def close(self):
        self.device.close()
        list(self.changes), list(self.syncs)  # Both must end.

    def intrude(self):
        open_device()

    def add(self, variable, key):
        return self.device.add(variable, int(key))

    def token(self, token):
        self.device.set_token(token)

    def today(self, minutes):
        self.device.set_utc_offset(int(minutes))
        today = self.device.today()
        return (today - today.replace(1970, 1, 1)).days

    def edge(self, url):
        self.device.set_edges([url])

    def ask(self):
        self.asked = self.device.sync()

    def outcome(self):
        return show_outcome(self.asked.result()) if self.asked.done() else "pending"

    def told(self):
        while outcome := self.syncs.poll():
            self.last_sync = show_outcome(outcome)
        return self.last_sync

    def status(self):
        status = self.device.status()
        assert f"saved={status.saved}" in repr(status)
        return f"{status.saved} {status.safe} {status.writers}"

    def rows(self):
        rows = self.device.rows("ads", limit=50)
        while len(rows) < self.device.count("ads"):
            rows += self.device.rows("ads", after=rows[-1], limit=50)
        # 0 is false in Python, and a place all the same.
        assert self.device.rows("ads", after=0) == [row for row in rows if row[0] > 0]
        return show(rows)

    def heard(self):
        while change := self.changes.poll():
            kept = set() if change.is_reset else self.mirror - set(change.removed)
            self.mirror = kept | set(change.added)
        return show(sorted(self.mirror))

    def undelivered(self):
        return " ".join(":".join(map(str, row)) for row in self.device.undelivered())

    def discard(self, write):
        self.device.discard(int(write))

    def real(self, number):
        self.device.insert_row("gauge", {"id": 1, "level": float(number)})

    def kinds(self):
        device = self.device
        device.subscribe("tags")
        device.write(Write.insert("tags", TAG), Write.insert("online", 1), Write.insert("online", 2))
        device.remove("online", 1)
        device.offer("best", 1, 42)
        assert device.rows("tags", True) == [TAG] and device.rows("tags", False) == []
        assert (device.value("best", 1), device.value("best", 2)) == (42, None)
        assert device.query("SELECT d FROM tags WHERE j = $1 AND $2 IS NULL", TAG[9], None) == [("é🎮",)]
        device.subscribe("best")
        assert device.wait_for("SELECT score FROM best WHERE score >= $1", 42, timeout=60) == [(42,)]
        assert device.wait_for("SELECT score FROM best WHERE score >= $1", 43, timeout=0.01) == []
        device.unsubscribe("tags")
        assert device.insert_row("notes", {"id": 1, "note": "leak"}).note == "leak"
        device.write(Write.insert_row("notes", {"id": 2}), Write.offer("best", 1, 41))
        device.update_row("notes", 1, {"note": None, "stars": 5})
        device.delete_row("notes", 2)
        assert [(row.id, row.note, row.stars) for row in device.rows("notes")] == [(1, None, 5)]


player = Player()
for line in sys.stdin:
    command, *arguments = line.split()
    try:
        answer = getattr(player, command)(*arguments)
    except DriftwoodError as error:
        answer = show_outcome(error)
    print("ok" if answer is None else answer, flush=True)
