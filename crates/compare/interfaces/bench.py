"""What each interface is timed on: three edges, some rows, and an SQLite database that takes the same writes."""

import json
import os
import random
import sqlite3
import statistics
import subprocess
import time
import tomllib
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Any, NamedTuple, TypeVar

APP = Path(__file__).with_name("app.sql")
VERBS = ("insert", "update", "delete")
# A step of one row is the median of so many.
REPEATS = 101

T = TypeVar("T")


class Form(NamedTuple):
    team: int
    id: str
    site: int
    note: str
    done: bool


class Bench:
    def __init__(self, programs: Path, folder: Path, seed: int) -> None:
        self.command, self.folder, self.random = programs / "driftwood", folder, random.Random(seed)
        self.sqlite = sqlite3.connect(folder / "floor.db")
        self.sqlite.executescript(
            "PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL;"
            "CREATE TABLE forms (team, id, site, note, done, PRIMARY KEY (team, id)) WITHOUT ROWID"
        )
        self.edges: list[int] = []

    def start(self) -> None:
        words = [str(self.command), "cluster", "up", str(APP), "--json"]
        self.up = subprocess.Popen(words, cwd=self.folder, stdout=subprocess.PIPE)
        assert self.up.stdout
        self.edges = [edge["process"] for edge in json.loads(self.up.stdout.readline())["edges"]]
        self.profile = tomllib.loads((self.folder / "driftwood-cluster/operator.toml").read_text())

    def stop(self) -> None:
        self.edges = []
        self.up.terminate()
        self.up.wait()

    def run(self, *words: str) -> str:
        ended = subprocess.run([self.command, *words], cwd=self.folder, capture_output=True, text=True)
        if ended.returncode:
            raise RuntimeError(f"{words}: {ended.stderr}")
        return ended.stdout

    def draw(self, count: int) -> list[Form]:
        """Keys are random, a few sites have most forms, and a note has about 100 bytes."""
        dice = self.random

        def form() -> Form:
            site, note = int(1000 * dice.random() ** 3), dice.randbytes(dice.randrange(100)).hex()
            return Form(0, dice.randbytes(12).hex(), site, note, dice.random() < 0.8)

        return [form() for _ in range(count)]

    def write_sqlite(self, verb: str, forms: Sequence[Form]) -> None:
        with self.sqlite:
            if verb == "insert":
                self.sqlite.executemany("INSERT INTO forms VALUES (?, ?, ?, ?, ?)", forms)
            else:
                start = "UPDATE forms SET done = 1, site = -1" if verb == "update" else "DELETE FROM forms"
                self.sqlite.executemany(f"{start} WHERE team = ? AND id = ?", [it[:2] for it in forms])

    def select(self, sql: str = "SELECT * FROM forms") -> list[Any]:
        return self.sqlite.execute(sql).fetchall()

    def time(self, name: str, ours: Callable[[], T], floor: Callable[[], object] | None = None) -> T:
        """Times one step, and returns what Driftwood gave."""
        return self.time_each(name, [None], lambda _: ours(), floor and (lambda _: floor()))

    def time_each(
        self, name: str, inputs: Sequence[Any], ours: Callable[[Any], T], floor: Callable[[Any], object] | None = None
    ) -> T:
        """Prints the median time for an input, beside the floor's, and the mean CPU of the client and the edges."""
        before, taken = self._cpu_s(), []
        for given in inputs:
            began = time.perf_counter()
            outcome = ours(given)
            taken.append(time.perf_counter() - began)
        client, edges = ((now - then) / len(inputs) for now, then in zip(self._cpu_s(), before, strict=True))
        least = f"{1e3 * statistics.median(_seconds(floor, it) for it in inputs):.3f}" if floor else "-"
        figures = f"{1e3 * statistics.median(taken):>12.3f}{least:>12}{1e3 * client:>12.1f}{1e3 * edges:>12.1f}"
        print(f"{name:<36}{figures}", flush=True)
        return outcome

    def time_writes(
        self, name: str, most: int, call_rows: int, write: Callable[[str, Sequence[Form]], object]
    ) -> Iterator[str]:
        """Inserts, updates and deletes new rows, `call_rows` at a time. It pauses after each step."""

        def in_calls(to: Callable[[str, Sequence[Form]], object], verb: str) -> Callable[[list[Form]], object]:
            return lambda forms: [to(verb, forms[at : at + call_rows]) for at in range(0, len(forms), call_rows)]

        for size in sorted({1, 1000, most}):
            lots = [self.draw(size) for _ in range(REPEATS if size == 1 else 1)]
            for verb in VERBS:
                self.time_each(f"{name}: {verb} {size}", lots, in_calls(write, verb), in_calls(self.write_sqlite, verb))
                yield f"{verb} {size * len(lots)}"

    def _cpu_s(self) -> tuple[float, float]:
        fields = [Path(f"/proc/{edge}/stat").read_text().split() for edge in self.edges]
        ticks, own = sum(int(it[13]) + int(it[14]) for it in fields), os.times()
        return time.process_time() + own.children_user + own.children_system, ticks / os.sysconf("SC_CLK_TCK")


def _seconds(work: Callable[[T], object], given: T) -> float:
    began = time.perf_counter()
    work(given)
    return time.perf_counter() - began


def check(ours: object, theirs: object) -> None:
    if ours != theirs:
        raise RuntimeError("Driftwood and SQLite differ")
