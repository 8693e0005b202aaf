"""Gives each case cores of its own, and keeps the table of what each case costs."""

import os
import sys
import threading
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import NamedTuple

TABLE = Path(__file__).resolve().parent.parent / "costs.txt"


class Cost(NamedTuple):
    seconds: int
    cores: int


# Until a case is in the table, it starts early and has a core to spare.
UNMEASURED = Cost(seconds=60, cores=2)


def read_costs() -> dict[str, Cost]:
    rows = (line.partition("#")[0].split() for line in TABLE.read_text().splitlines())
    return {name: Cost(int(seconds), int(cores)) for name, seconds, cores in filter(None, rows)}


def write_costs(costs: dict[str, Cost]) -> None:
    heading = [line for line in TABLE.read_text().splitlines() if line.startswith("#")]
    rows = [f"{name} {cost.seconds} {cost.cores}" for name, cost in sorted(costs.items())]
    TABLE.write_text("\n".join([*heading, *rows, ""]))


class Cores:
    """The cores that this process may use. Each has one user at a time."""

    def __init__(self, lent: Iterable[int] = ()) -> None:
        """Another program has the `lent` ones. It gives them back on standard input: by number, or all at its end."""
        self._all = os.sched_getaffinity(0)
        self._free, self._changed = self._all.difference(lent), threading.Condition()
        if self._free != self._all:
            threading.Thread(target=self._take_back, args=(self._all - self._free,), daemon=True).start()

    def _take_back(self, lent: set[int]) -> None:
        # Not through sys.stdin, whose lock would abort the interpreter's exit.
        for line in open(sys.stdin.fileno(), closefd=False):
            returned = lent.intersection(map(int, line.split(",")))
            lent -= returned
            self._release(returned)
        self._release(lent)

    def _release(self, cores: Iterable[int]) -> None:
        with self._changed:
            self._free.update(cores)
            self._changed.notify()

    def start(self, count: int, work: Callable[[list[int]], None]) -> threading.Thread:
        """Waits for `count` cores, or for all if there are fewer. `work`, and all that it starts, keeps to them."""
        count = min(count, len(self._all))
        with self._changed:
            self._changed.wait_for(lambda: len(self._free) >= count)
            own = sorted(self._free)[:count]
            self._free.difference_update(own)

        def pinned() -> None:
            try:
                os.sched_setaffinity(0, own)
                work(own)
            finally:
                self._release(own)

        thread = threading.Thread(target=pinned)
        thread.start()
        return thread
