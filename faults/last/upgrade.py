#!/usr/bin/env python3
"""upgrade.py NEW OLD [SEED]: a cluster of `c662031f` is upgraded edge by edge under load, as the manual says.

NEW and OLD are folders with `driftwood`. Play it through `faults/cases/alone`. The old release leaves games with unsent
writes, prepared stamps, a read token, a backup, adds in the export's spools, events in a webhook's queues, and a
running follower. Games of both releases, a server, an editor and PostgreSQL write throughout, and each edge is read.
"""

import itertools
import json
import random
import shutil
import sqlite3
import subprocess
import sys
import threading
import time
import traceback
from collections import Counter
from collections.abc import Callable
from contextlib import closing
from pathlib import Path
from typing import Any

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "cases"))
import kit  # noqa: E402
from connectors_kit import Postgres, Receiver, waiting  # noqa: E402
from kit import Cluster, until, verdict  # noqa: E402
from stress_kit import call, insert  # noqa: E402

NEW, OLD = (Path(folder).resolve() / "driftwood" for folder in sys.argv[1:3])
SEED = int(sys.argv[3]) if sys.argv[3:] else 1
EDGES, EVENTS, CAP, UNSENT = 6, 200, 1_000_000, 5000
RESTART = 75  # An edge's exit status, if its supervisor is to start it again.
PRICES = "CREATE TABLE prices (id BIGINT PRIMARY KEY, cents BIGINT);"
SQL = f"""{(Path(__file__).resolve().parents[2] / "examples/pinecrest/app.sql").read_text()} {PRICES}
CREATE TABLE billing (game TEXT PRIMARY KEY, count COUNTER) WITH (export = 'only');
CREATE VIEW waiting AS SELECT c.id FROM campaigns c JOIN contracts k ON k.id = c.contract WHERE k.id = 2 AND k.active;
GRANT ALL ON prices, billing, waiting TO operator;"""
# Each game counts a campaign of its own. The sleepers stay offline until every edge is upgraded.
GAMES = {"old-1": 1, "old-2": 2, "updated": 3, "new": 4, "old-sleeper": 5, "updated-sleeper": 6}
SERVERS_CAMPAIGN, STAMPS_CAMPAIGN, CAPPED_CAMPAIGN = 7, 8, 9


class Site(Cluster):
    """Edges under a supervisor, and what their clients have been told."""

    def __init__(self) -> None:
        super().__init__(SQL, EDGES)
        self.programs: dict[int | str, Path] = {name: OLD for name in [*range(EDGES), *GAMES]} | {"new": NEW}
        self.counts, self.done = Counter[int](), Counter[str]()
        self.bills, self.prices, self.campaigns = 0, 0, set(range(1, 9))
        self.wrong: list[str] = []
        self.is_resting, self.threads = threading.Event(), list[threading.Thread]()

    def serve(self, seat: int) -> subprocess.Popen[bytes]:
        return self.start(self.programs[seat], "serve", "app.sql", "--cluster", self.keys, "--edge", seat)

    def command(self, program: Path, *words: object, input: str | None = None, must: bool = True) -> str | None:
        """What it printed, or None if it failed."""
        line = [program, *map(str, words)]
        done = subprocess.run(
            line, cwd=self.dir, env=self.env, input=input, capture_output=True, text=True, timeout=180
        )
        if done.returncode and must:
            raise Broken(f"{'old' if program == OLD else 'new'} {words}: {done.stdout} {done.stderr}"[:2000])
        return None if done.returncode else done.stdout

    def game(self, name: str, *words: object, must: bool = True) -> str | None:
        return self.command(self.programs[name], "device", name, *words, must=must)

    def show(self, name: str, campaign: int, times: int) -> None:
        self.game(name, "add", "impressions", *[campaign] * times)
        self.counts[campaign] += times

    def supervise(self) -> None:
        for seat, edge in enumerate(self.edges):
            if edge.poll() == RESTART:
                self.edges[seat] = self.serve(seat)
            elif (edge.returncode or 0) > 0 or edge.returncode == -6:
                raise Broken(f"edge {seat} ended with {edge.returncode}")
        time.sleep(0.1)

    def keep(self, name: str, step: Callable[[random.Random], None]) -> None:
        """Takes a step again and again, until the load rests."""

        def work() -> None:
            draws = random.Random(f"{SEED} {name}")
            try:
                while not self.is_resting.is_set():
                    step(draws)
            except Exception as error:
                self.wrong.append(f"{name}: {error if isinstance(error, Broken) else traceback.format_exc()}")

        self.threads.append(threading.Thread(target=work, daemon=True))
        self.threads[-1].start()

    def insist(self, draws: random.Random, path: str, body: dict[str, Any]) -> Any:
        """Asks random edges until one succeeds, and has called a write safe. Only a restart excuses a refusal."""
        for _ in range(600):
            status, text = call(self, path, body, seat=draws.randrange(EDGES), timeout=20)
            if status == 200 and json.loads(text).get("state", "safe") == "safe":
                return json.loads(text)
            if status not in (0, 200, 503):
                raise Broken(f"{path}: {status} {text}")
            time.sleep(0.1)
        raise Broken(f"{path} never succeeded: {status} {text}")

    def shown(self, seat: int, name: str) -> list[dict[str, Any]]:
        return self.ask(seat, "/v1/read", {"relation": name, "limit": 10_000})["rows"]

    def totals(self, seat: int) -> dict[int, int]:
        return {row["campaign"]: row["count"] for row in self.shown(seat, "impressions")}


class Broken(Exception):
    """The product has refused or failed what it must do."""


def add(variable: str, key: int | str, amount: int) -> dict[str, Any]:
    return {"op": "add", "variable": variable, "key": [key], "amount": amount}


def campaign(id: int, contract: int = 1, cap: int = CAP) -> dict[str, Any]:
    return insert("campaigns", id=id, contract=contract, cap=cap, payload="AAAA")


def stock(c: Site, receiver: Receiver) -> dict[str, Any]:
    """Leaves one of everything that the old release can leave. Returns what its clients hold."""
    rows = [campaign(id) for id in c.campaigns] + [campaign(CAPPED_CAMPAIGN, cap=UNSENT)]
    rows += [campaign(100 + n, contract=2) for n in range(EVENTS)]
    c.ask(0, "/v1/write", {"ops": [insert("contracts", id=1, active=True), *rows, add("billing", "chess", 1)]})
    c.bills = 1
    for name, own in GAMES.items():
        c.command(OLD, "token", name, "--role", "phone", "--save", f"{name}.toml")
        c.game(name, "init", "app.sql", "--profile", f"{name}.toml")
        c.show(name, own, 10)
        c.game(name, "sync")
    c.command(OLD, "export", "--to", "./bills", "--once")
    c.command(OLD, "status", "--wait", 60)
    c.command(OLD, "backup", "before-upgrade")
    held: dict[str, Any] = {"backup": dict(c.counts)}

    c.command(OLD, "webhook", "add", "waiting", receiver.url)
    c.command(OLD, "write", "insert", "contracts", "id=2", "active=true")
    assert until(lambda: sum(waiting(c, seat) == EVENTS for seat in range(EDGES)) >= 3, 90)
    c.command(OLD, "write", "update", "contracts", 2, "active=false")

    c.show("old-sleeper", CAPPED_CAMPAIGN, UNSENT // 2)
    c.show("updated-sleeper", CAPPED_CAMPAIGN, UNSENT // 2)
    prepare = {"ops": [add("impressions", STAMPS_CAMPAIGN, 1)]}
    held["stamps"] = [c.ask(seat, "/v1/write/prepare", prepare)["stamp"] for seat in range(EDGES)]
    held["token"] = c.ask(1, "/v1/write/commit", {"stamp": held["stamps"][0]})["token"]
    c.counts[STAMPS_CAMPAIGN] = EDGES
    return held


def start_load(c: Site, pg: Postgres) -> None:
    def play(name: str) -> Callable[[random.Random], None]:
        def step(draws: random.Random) -> None:
            c.show(name, GAMES[name], draws.randint(1, 50))
            c.done["syncs"] += c.game(name, "sync", "--at", draws.randrange(EDGES), must=False) is not None

        return step

    def serve(draws: random.Random) -> None:
        ops = [add("impressions", SERVERS_CAMPAIGN, 1), add("billing", "chess", 1)]
        stamp = c.insist(draws, "/v1/write/prepare", {"ops": ops})["stamp"]
        for _ in range(2):
            c.insist(draws, "/v1/write/commit", {"stamp": stamp, "wait": "safe"})
        c.counts[SERVERS_CAMPAIGN] += 1
        c.bills += 1
        c.done["stamps"] += 1

    def edit(draws: random.Random) -> None:
        c.insist(draws, "/v1/write", {"ops": [campaign(id := next(ids))], "wait": "safe"})
        c.campaigns.add(id)
        c.done["edits"] += 1
        time.sleep(0.2)

    def sell(_: random.Random) -> None:
        pg.sql(f"INSERT INTO prices VALUES ({c.prices}, 1)")
        c.prices += 1
        time.sleep(0.2)

    def read(draws: random.Random) -> None:
        status, text = call(
            c, "/v1/read", {"relation": "impressions"}, seat=(seat := draws.randrange(EDGES)), timeout=5
        )
        for row in json.loads(text)["rows"] if status == 200 else []:
            if row["count"] < highest[seat, row["campaign"]]:
                raise Broken(f"edge {seat} has gone back from {highest[seat, row['campaign']]} to {row}")
            highest[seat, row["campaign"]] = row["count"]
        c.done["reads"] += status == 200
        time.sleep(0.02)

    ids, highest = itertools.count(1000), Counter[tuple[int, int]]()
    games = {name: play(name) for name in GAMES if "sleeper" not in name}
    for name, step in (games | {"server": serve, "editor": edit, "postgresql": sell, "reader": read}).items():
        c.keep(name, step)
    c.keep("supervisor", lambda _: c.supervise())


def builds(c: Site) -> int:
    """How many builds the new `status` tells apart. It may fail meanwhile, since the export and the webhook wait."""
    line = [NEW, "status", "--json"]
    status = json.loads(subprocess.run(line, cwd=c.dir, env=c.env, capture_output=True, text=True).stdout)
    return len({edge["status"]["version"] for edge in status["edges"]})


def upgrade(c: Site, got: dict[str, object]) -> None:
    order = random.Random(SEED).sample(range(EDGES), EDGES)
    for place, seat in enumerate(order):
        before = c.done.copy()
        if not until(lambda: len(c.done - before) == 4, 60):  # noqa: B023
            raise Broken(f"with {place} edges upgraded, only these went on: {c.done - before}")
        time.sleep(4)
        if place == EDGES // 2:
            got["builds midway"] = builds(c)
            c.programs["updated"] = NEW
            # An old edge must still start from the folder that the new programs have used.
            c.edges[order[-1]].kill()
            c.edges[order[-1]].wait()
            c.edges[order[-1]] = c.serve(order[-1])
        c.programs[seat] = NEW
        c.command(NEW, "cluster", "restart", seat, "--timeout", 120)
        print(f"edge {seat} is upgraded, after {dict(c.done)}", flush=True)
    got["builds in the end"] = builds(c)


def judge(c: Site, held: dict[str, Any], got: dict[str, object], want: dict[str, object]) -> None:
    def expect(name: str, due: object, read: Callable[[], object]) -> None:
        until(lambda: read() == due, 60)
        want[name], got[name] = "exact", "exact" if (found := read()) == due else f"{found}, not {due}"[:600]

    def everywhere(read: Callable[[int], object]) -> Callable[[], object]:
        return lambda: found[0] if (found := [read(seat) for seat in range(EDGES)]) == [found[0]] * EDGES else found

    def ids(rows: list[dict[str, Any]]) -> set[int]:
        return {row["id"] for row in rows}

    def listed(name: str) -> set[int] | None:
        is_synced = c.game(name, "sync", must=False) is not None
        return (
            ids(json.loads(c.game(name, "list", "ads", "--limit", 10_000, "--json") or "")["rows"])
            if is_synced
            else None
        )

    def exported() -> object:
        c.command(NEW, "export", "--to", "./bills", "--once")
        with closing(sqlite3.connect(c.dir / "bills/export.sqlite")) as database:
            return dict(database.execute("SELECT game, count FROM billing"))

    draws = random.Random(SEED)
    c.insist(draws, "/v1/read", {"relation": "impressions", "token": held["token"]})
    for stamp in held["stamps"] * 2:
        c.insist(draws, "/v1/write/commit", {"stamp": stamp, "wait": "safe"})
    c.programs["updated-sleeper"] = NEW
    for name in GAMES:
        c.game(name, "sync")
    expect("counts", dict(c.counts), everywhere(c.totals))
    expect("edges' lists", c.campaigns, everywhere(lambda seat: ids(c.shown(seat, "ads"))))
    for name in GAMES:
        expect(f"list of {name}", c.campaigns, lambda: listed(name))  # noqa: B023
    expect("followed rows", set(range(c.prices)), everywhere(lambda seat: ids(c.shown(seat, "prices"))))
    expect("export", {"chess": c.bills}, exported)


def restore(c: Site) -> dict[int, int]:
    """The counts once the new release has restored the old one's backup."""
    for process in c.processes:
        process.kill()
        process.wait()
    shutil.rmtree(c.keys / "data")
    c.command(NEW, "restore", "before-upgrade", "--all")
    c.edges = [c.serve(seat) for seat in range(EDGES)]
    assert until(lambda: all(call(c, "/ready", seat=seat)[0] == 200 for seat in range(EDGES)), 60)
    return c.totals(0)


def play(c: Site, pg: Postgres, got: dict[str, object], want: dict[str, object]) -> None:
    def follow(program: Path) -> subprocess.Popen[bytes]:
        return c.start(program, "follow", pg.url, "--publication", "catalog")

    receiver = Receiver().run()
    pg.sql(f"{PRICES} CREATE PUBLICATION catalog FOR TABLE prices;")
    follower, held = follow(OLD), stock(c, receiver)
    start_load(c, pg)
    upgrade(c, got)
    got["old follower"] = "runs" if follower.poll() is None else "has ended"
    follower.terminate()
    follower.wait()
    time.sleep(2)
    follow(NEW)
    time.sleep(4)
    c.is_resting.set()
    for thread in c.threads:
        thread.join()

    receiver.is_up = True
    judge(c, held, got, want)
    until(lambda: len(receiver.ids) >= EVENTS, 120)
    got["events"] = len(receiver.ids)
    got["old status"] = c.command(OLD, "status", "--wait", 60) is not None
    got["restored"] = restore(c)
    want |= {"events": EVENTS, "old status": True, "restored": held["backup"]}


def main() -> None:
    kit.BIN = OLD.parent
    got: dict[str, object] = {}
    want: dict[str, object] = {"builds midway": 2, "builds in the end": 1, "old follower": "runs", "wrong": []}
    with Postgres() as pg, Site() as c:
        try:
            play(c, pg, got, want)
        except Broken as broken:
            c.wrong.append(str(broken))
        finally:
            c.is_resting.set()
            print((c.dir / "log").read_text())
        got["wrong"] = c.wrong
    print(f"Under load: {dict(c.done)}, and {c.counts.total()} impressions.")
    verdict(dict(sorted(want.items())), dict(sorted(got.items())))


main()
