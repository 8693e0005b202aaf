"""Plays one seed: rounds of load and faults, each with a stricter SQL file, and each ending in agreement."""

import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from random import Random
from typing import Any

from mixes import COMMAND_S, Mix
from record import AGREE_S, HOLD_S, Faults, cluster_status
from world import World

from .load import BANNED_LEVELS, PHONES, Load, Player
from .model import Entry

EDITORS = 4
EXTRAS = """
CREATE TABLE extras (id BIGINT PRIMARY KEY, count COUNTER);
GRANT INSERT ON extras TO phone WITH (max_amount = 1000000, max_keys = 100000);
"""
BAN = "CREATE POLICY ban{0} ON plays AS RESTRICTIVE FOR INSERT TO phone WITH CHECK (level <> {0});\n"


def later_sql(world: Any, bans: int) -> Path:
    path: Path = world.folder / f"with-{bans}-bans.sql"
    path.write_text(world.sql.read_text() + EXTRAS + "".join(map(BAN.format, BANNED_LEVELS[:bans])))
    return path


class Policies(Mix):
    """Amid each round's faults, a SQL file is applied that bans one more level."""

    def plan(self, add: Callable[..., bool], round_s: float) -> int:
        self.thread = threading.Thread(target=self.apply, daemon=True)
        add(self.random.uniform(5, round_s - 5), 0.1, self.begin())
        return 0

    def begin(self) -> Iterator[None]:
        self.thread.start()
        yield

    def apply(self) -> bool:
        world, number = self.world, self.load.round
        entry = world.note("apply", level=BANNED_LEVELS[number])
        profile = world.cluster / "operator.toml"
        command = [world.driftwood, "apply", later_sql(world, number + 1), "--profile", profile]
        done = subprocess.run(["timeout", "20", *command], capture_output=True, text=True)
        entry.update(end=world.now(), status=done.returncode, said=done.stdout + done.stderr)
        return not done.returncode

    def after_round(self) -> None:
        """The file is applied again, since it may have been on one disk only."""
        self.thread.join()
        deadline = self.world.now() + COMMAND_S
        while not self.apply() and self.world.now() < deadline:
            time.sleep(1)


def is_delivered(look: Entry) -> bool:
    return bool(look["ok"]) and all(write["reason"] == "refused" for write in look["undelivered"].values())


def agree(world: Any, load: Load, began: float) -> bool:
    """Waits until edges show the same for some seconds, and every phone is current and has nothing to send."""
    since, last, turn = None, None, 0
    while True:
        turn, looks, finished = turn + 1, [], True
        for seat, phone in enumerate(world.phones, turn):
            sync = phone.sync(world.edges[seat % len(world.edges)])[0]
            looks.append(phone._call("look"))
            phone.search_disk()
            finished &= bool(sync.get("current")) and is_delivered(looks[-1])
        rows, *others = (load.read(edge).get("rows") for edge in world.edges)
        same = finished and rows and all(other == rows for other in others)
        since = (since if since and rows == last else world.now()) if same else None
        if since and world.now() - since >= HOLD_S:
            looks += [load.browse(edge, phone.token) for edge in world.edges for phone in world.phones]
            world.note("quiet", took_s=since - began, rows=rows, looks=looks)
            return True
        if not since and world.now() - began > AGREE_S:
            world.note("quiet", took_s=None, finished=finished, status=cluster_status(world))
            return False
        last = rows
        time.sleep(0.5)


def record(args: Any) -> None:
    random = Random(args.seed)
    names = "ABCDEFG"[: Mix.sizes[args.seed % len(Mix.sizes)]]
    with World(args, f"slices-{args.seed}", names, None, Path(__file__).with_name("app.sql")) as world:
        load, faults = Load(world), Faults(world, random, disks=1)
        mix = Policies(faults, load)
        while not all("rows" in load.read(edge) for edge in world.edges) and world.now() < AGREE_S:
            time.sleep(0.2)
        load.stock(random)
        for name in PHONES:
            phone = Player(world, name)
            phone.claims, phone.token = load.mint(random, phone.claims)
            phone.sql = later_sql(world, bans=1) if name == PHONES[-1] else None
            world.note("token", node=name, life=0, claims=phone.claims)["end"] = world.now()
            world._launch(phone, world.phones)
        agreed = agree(world, load, world.now())
        faults.copies = {node: node.snapshot() for node in world.nodes.values()}
        while agreed and load.round < mix.rounds:
            work: list[tuple[Any, ...]] = [(load.serve,)] * EDITORS + [(load.visit,), (load.listen,)]
            work += [(load.roam, phone) for phone in world.phones] + [(load.hammer, edge) for edge in world.edges]
            threads = [
                threading.Thread(target=job, args=(Random(random.random()), *nodes), daemon=True)
                for job, *nodes in work
            ]
            load.running = True
            for thread in threads:
                thread.start()
            faults.play(mix)
            load.running = False
            for thread in threads:
                thread.join()
            healed = world.now()
            mix.after_round()
            agreed = agree(world, load, healed)
            load.round += 1
