"""The mix `heal`: edges fall silent for longer than `replace-after`, and no operator helps."""

import json
import subprocess
from collections.abc import Callable, Iterator
from typing import Any

from mixes import Mix

Add = Callable[..., bool]
Edge = Any
REPLACE_AFTER_S, ELECTORS, COPIES = 5, 3, 3
# Long enough for a repair, and for the new keepers to fold before the old one returns.
LONG_S = 22, 33


class Heal(Mix):
    """Two long splits, flapping, a long pause, and the deaths of one ledger's first three keepers."""

    rounds, round_s, sizes = 7, 40, range(7, 10)

    def __init__(self, faults: Any, load: Any) -> None:
        super().__init__(faults, load)
        jobs = [self.part_one, self.part_two, self.flap, self.pause, *[self.die] * COPIES]
        self.jobs = self.random.sample(jobs, len(jobs))
        # Those of ledger 0 are the electors, of which a repair needs two.
        self.doomed = self.random.sample(self.world.edges[ELECTORS : ELECTORS + COPIES], COPIES)

    def before_rounds(self) -> None:
        self.world.command("cluster", "set", "replace-after", f"{REPLACE_AFTER_S}s")

    def plan(self, add: Add, round_s: float) -> int:
        self.jobs.pop()(add, round_s)
        if self.random.random() < 0.6:  # Otherwise other faults would hold up most repairs.
            for need in ("links", "delay", *self.world.edges[:ELECTORS]):
                add(0, LONG_S[0], iter(()), need)
        return 1  # An edge that is away counts as a lost disk.

    def after_round(self) -> None:
        self.world.edges = [edge for edge in self.world.edges if not edge.destroyed]

    def is_whole(self) -> bool:
        """Whether each ledger folds on three live keepers, and just the dead edges are away."""
        status, live = self.status(), {edge.seat for edge in self.world.edges}
        dead = sorted(edge["edge"] for edge in status["edges"] if edge["edge"] not in live)
        reports = [edge.get("status") for edge in status["edges"] if edge["edge"] in live]
        return all(report and report["away"] == dead for report in reports) and all(
            ledger["whole"] and ledger["folding"] and len(live & set(ledger["keepers"])) == COPIES
            for ledger in status["ledgers"].values()
        )

    def status(self) -> Any:
        profile = self.world.cluster / "operator.toml"
        command = [self.world.driftwood, "status", "--json", "--profile", profile]
        return json.loads(subprocess.run(command, capture_output=True, check=False).stdout)

    def keepers(self, number: int) -> list[Edge]:
        """So many of one ledger's present keepers."""
        seats = self.random.choice(list(self.status()["ledgers"].values()))["keepers"]
        return self.random.sample([e for e in self.world.edges if e.seat in seats], number)

    def part(self, add: Add, edges: list[Edge]) -> None:
        random = self.random
        sides = [[e.name for e in self.world.edges if (e in edges) == it] for it in (True, False)]
        random.shuffle(sides)
        split = self.faults.split(sides, random.random() < 0.25, random.random() < 0.5)
        add(random.uniform(1, 4), random.uniform(*LONG_S), split, "links")

    def part_one(self, add: Add, _: float) -> None:
        """Mostly, no ledger has two of its keepers on the far side."""
        self.part(add, self.keepers(1) + self.keepers(1))

    def part_two(self, add: Add, _: float) -> None:
        self.part(add, self.keepers(2))

    def pause(self, add: Add, _: float) -> None:
        (edge,) = self.keepers(1)
        add(self.random.uniform(1, 4), self.random.uniform(*LONG_S), self.faults.pause(edge), edge)

    def flap(self, add: Add, round_s: float) -> None:
        """Two edges return again and again at about the time of their repair."""
        random = self.random
        for edge in random.sample(self.world.edges, 2):
            at = random.uniform(0, 2)
            while at + (length_s := REPLACE_AFTER_S + random.uniform(2, 12)) < round_s:
                fault = random.choice((self.faults.pause, self.faults.kill, self.faults.power_cut))
                add(at, length_s, fault(edge), edge)
                at += length_s + random.uniform(0.2, 1.5)

    def die(self, add: Add, round_s: float) -> None:
        edge, at = self.doomed.pop(), self.random.uniform(1, 8)
        add(at, round_s - at, self.destroy(edge), edge)

    def destroy(self, edge: Edge) -> Iterator[None]:
        edge.destroy()
        yield
