"""Plays one seed: phones and servers edit the same rows, in rounds of faults that end in agreement."""

import contextlib
import re
import subprocess
import threading
import time
from argparse import Namespace
from collections.abc import Callable, Iterator
from pathlib import Path
from random import Random
from typing import Any
from urllib.parse import quote

from mixes import Mix
from net import BROKEN
from nodes import Edge, Phone
from record import AGREE_S, HOLD_S, Faults, cluster_status
from world import World, faketime_library

from .model import HOLDS, TABLES, TEAMS, VIEWS, Entry, Row, derive, differing

HERE = Path(__file__).resolve().parent
CAST = {"p": "red", "q": "red", "r": "red", "s": "blue", "t": "chief", "u": "chief", "v": "auditor", "w": "blue"}
GUEST = "w"  # It has a team, but holds only views.
FORMS, SITES, ITEMS, CROWD, CALM_S = 8, 12, 8, 10, 12
NOTE = re.compile(rb"note-of-(red|blue)")
APART = (
    "SELECT id, 'row' AS has FROM sales WHERE id NOT IN (SELECT id FROM marks)"
    " UNION SELECT id, 'add' FROM marks WHERE id NOT IN (SELECT id FROM sales)"
)


class Restarts(Mix):
    """In one round, the edges are also stopped in good order and started again, one after another."""

    def plan(self, add: Callable[..., bool], round_s: float) -> int:
        self.round = getattr(self, "round", 0) + 1
        for turn, edge in enumerate(self.world.edges if self.round == 2 else ()):
            add(1 + 3 * turn, 0.5, self.restart(edge), edge)
        return 0

    def restart(self, edge: Edge) -> Iterator[None]:
        edge.fault("stop")
        edge.process.terminate()
        with contextlib.suppress(subprocess.TimeoutExpired):
            edge.process.wait(15)
            edge.process = None
        edge.kill()
        yield
        edge.start()


class Load:
    def __init__(self, world: World) -> None:
        self.world, self.running, self.stamps = world, False, []
        self.readers: dict[str, str] = {}
        self.idle_syncs: list[Any] = []
        for edge in world.edges:
            edge.forward = self.searching(edge.forward)

    def searching(self, forward: Callable[[Any], Any]) -> Callable[[Any], Any]:
        """Notes whose notes are in each reply to a phone."""

        def search(request: Any) -> Any:
            reply, content = forward(request)
            bearer = next((value for name, value in request[3].items() if name.lower() == "authorization"), "")
            self.found("sent", self.readers.get(bearer.removeprefix("Bearer ")), content)
            return reply, content

        return search

    def found(self, how: str, name: str | None, content: bytes) -> None:
        if name and (teams := {team.decode() for team in NOTE.findall(content)}):
            self.world.note("notes", how=how, node=name, team=CAST[name], teams=sorted(teams))

    def add_phone(self, name: str, random: Random) -> None:
        world, role = self.world, "guest" if name == GUEST else "phone" if CAST[name] in TEAMS else CAST[name]
        phone = Phone(world, name, HOLDS[role], patience_s=2)
        words = ["token", name, "--role", role, "--days", "730", "--home", str(random.randrange(len(world.edges) // 3))]
        phone.token = world.command(*words, *(["--claim", f"team={CAST[name]}"] if CAST[name] in TEAMS else []))
        phone.script, self.readers[phone.token] = HERE / "handset.py", name
        world._launch(phone, world.phones)

    def gather_crowd(self) -> None:
        """Keeps one sync each of devices that write nothing."""
        phone = Phone(self.world, "crowd", ("leaders",))
        phone.script, self.world.nodes[phone.name] = HERE / "handset.py", phone
        for number in range(CROWD):
            phone.token = self.world.mint(f"crowd-{number}", "auditor")
            phone.start()
            self.idle_syncs += phone.sync(self.world.edges[0])[1].requests[-1:]
            phone.lose_disk()
            phone.forget_witness()
        self.world.nodes.pop(phone.name).close()
        self.world.history[:] = [entry for entry in self.world.history if entry.get("node") != phone.name]

    def update(self, random: Random, team: str, forms: list[Row]) -> Entry:
        """An edit of one form, half the time with a sale. One in five inserts has a key of its own."""
        update = self.world.update("insert")
        number, key = update["id"], [team, int(FORMS * random.random() ** 1.5)]
        seen = next((form for form in forms if [form["team"], form["id"]] == key), None)
        kind = random.choice(("a", "a", "a", "b", "b", "b", "delete", "delete", "insert")) if seen else "insert"
        note, site = f"note-of-{team}-{number}-".ljust(random.choice((0, 60, 900)), "x"), random.randrange(SITES)
        if kind == "insert":
            key, seen = ([team, 1000 + number], None) if random.random() < 0.2 else (key, seen)
            row = {"team": team, "id": key[1], "born": number, "a": number, "b": number, "site": site, "note": note}
            ops = [{"op": "insert", "variable": "forms", "row": row}]
        elif kind == "delete":
            ops = [{"op": "delete", "variable": "forms", "key": key}]
        else:
            columns = {"a": number, "note": note} if kind == "a" else {"b": number, "site": site}
            ops = [{"op": "update", "variable": "forms", "key": key, "set": columns}]
        sale = {"team": team, "id": number, "item": random.randrange(ITEMS), "amount": random.randint(1, 9)}
        if sells := random.random() < 0.5:
            ops.append({"op": "insert", "variable": "sales", "row": sale})
            ops.append({"op": "add", "variable": "marks", "key": [number], "amount": 1})
            ops.append({"op": "add", "variable": "stock", "key": [sale["item"]], "amount": sale["amount"]})
        return {**update, "kind": kind, "key": key, "seen": seen, "sale": sale if sells else None, "ops": ops}

    def look(self, phone: Phone) -> Entry:
        read = phone._call("read", phone.holds, team=CAST[phone.name])
        for number in {row["write"] for row in read.get("undelivered", ()) if row["reason"] == "overruled"}:
            phone._call("discard", number)
        return read

    def roam(self, random: Random, phone: Phone) -> None:
        """Writes, and syncs at any edge unless it is offline. It now and then writes as the other team."""
        own, online_at = CAST[phone.name], 0.0
        while self.running:
            for _ in range(random.randint(0, 2) if "forms" in phone.holds else 0):
                forms = self.look(phone).get("rows", {}).get("forms", [])
                team = own if own in TEAMS and random.random() < 0.95 else random.choice(TEAMS)
                update = self.update(random, team, forms)
                phone._call("write", update["key"], update["ops"], update=update, forbidden=own not in (team, "chief"))
            if random.random() < 0.04:
                online_at = time.monotonic() + random.uniform(2, 10)
            if time.monotonic() > online_at:
                _, errand = phone.sync(self.any_edge(random), drop_replies=random.random() < 0.1)
                self.look(phone)
                if random.random() < 0.15:
                    self.world.replay(errand.requests, self.any_edge(random))
            time.sleep(random.uniform(0.1, 0.7))

    def crowd(self, edge: Edge) -> None:
        """Repeats the syncs of enough devices, and often enough, for the edge to work in ticks."""
        while self.running:
            for request in self.idle_syncs:
                with contextlib.suppress(*BROKEN):
                    Edge.forward(edge, request)
            time.sleep(0.3)

    def serve(self, random: Random) -> None:
        """A server. It edits sites and forms, commits some stamps again, and reads its sales with their tokens."""
        while self.running:
            time.sleep(random.uniform(0.1, 0.6))
            edge, wait = self.any_edge(random), random.choice(("safe", "saved"))
            if random.random() < 0.25:
                self.edit_site(edge, random.randrange(SITES), random.random() < 0.4)
                continue
            read = self.read(edge, ("forms",))
            if not read["ok"]:
                continue
            update, token = self.update(random, random.choice(TEAMS), read["rows"]["forms"]), None
            with edge._call("write", update=update, read_in=read["life"], forbidden=False) as (entry, ask):
                if random.random() < 0.6:
                    answer = ask("/v1/write", {"ops": update["ops"], "wait": wait})
                else:
                    stamp = ask("/v1/write/prepare", {"ops": update["ops"]})["stamp"]
                    self.stamps.append((update["id"], stamp))
                    answer = ask("/v1/write/commit", {"stamp": stamp, "wait": wait})
                entry["safe"], token = answer["state"] == "safe", answer["token"]
            if token and (sale := update["sale"]):
                with self.any_edge(random)._call("token_read", sale=sale["id"]) as (entry, ask):
                    routes = (f"sales?key={sale['team']}&key={sale['id']}", f"marks?key={sale['id']}")
                    entry["found"] = [len(ask(f"/v1/relations/{it}&token={quote(token)}")["rows"]) for it in routes]
            if self.stamps and random.random() < 0.15:
                number, stamp = random.choice(self.stamps)
                with self.any_edge(random)._call("commit", write=number) as (_, ask):
                    ask("/v1/write/commit", {"stamp": stamp})

    def edit_site(self, edge: Edge, site: int, deletes: bool) -> None:
        row = {"id": site, "tag": self.world.update("site")["id"]}
        op = {"op": "delete", "key": [site]} if deletes else {"op": "insert", "row": row}
        with edge._call("site") as (_, ask):
            ask("/v1/write", {"ops": [{"variable": "sites", **op}]})

    def read(self, edge: Edge, names: tuple[str, ...]) -> Entry:
        with edge._call("read", team="chief") as (entry, ask):
            pages = {name: ask(f"/v1/relations/{name}?limit=100000") for name in names}
            entry["rows"] = {name: page["rows"] for name, page in pages.items()}
            entry["current"] = all(page["current"] for page in pages.values())
        return entry

    def watch(self, edge: Edge) -> None:
        while self.running:
            self.read(edge, ("forms", "sales", "marks"))
            with edge._call("query") as (entry, ask):
                entry["apart"] = ask("/v1/query", {"sql": APART})["rows"]
            time.sleep(0.5)

    def any_edge(self, random: Random) -> Edge:
        return random.choices(self.world.edges, [0.1 if edge.paused else 1 for edge in self.world.edges])[0]

    def agree(self) -> bool:
        """Waits until all show what the first edge's tables give, for some seconds."""
        world = self.world
        began, since, last, turn = world.now(), None, None, 0
        while True:
            turn, edges = turn + 1, world.edges
            syncs = [phone.sync(edges[at % len(edges)])[0] for at, phone in enumerate(world.phones, turn)]
            reads = [*(self.read(edge, TABLES + VIEWS) for edge in edges), *map(self.look, world.phones)]
            rows = reads[0].get("rows")
            faults = [f"{it['node']} is not finished" for it in syncs if not it["finished"]]
            for read in reads:
                team = read["team"] if read["team"] in TEAMS else None
                names = differing(read["rows"], derive(rows, team)) if rows and read["ok"] else ["everything"]
                faults += [f"{read['node']} differs in {name}" for name in names]
            since = None if faults else since if since and rows == last else world.now()
            if (since and world.now() - since >= HOLD_S) or (faults and world.now() - began > AGREE_S):
                status = cluster_status(world) if faults else None
                world.note("quiet", took_s=since and since - began, faults=faults, rows=rows, status=status)
                for phone in world.phones:
                    files = (file for file in phone.disk.data.rglob("*") if file.is_file())
                    self.found("stored", phone.name, b"".join(file.read_bytes() for file in files))
                return not faults
            last = rows
            time.sleep(0.5)

    @contextlib.contextmanager
    def working(self, random: Random) -> Iterator[None]:
        work = [(self.serve, Random(random.random())) for _ in range(2)]
        work += [(self.roam, Random(random.random()), phone) for phone in self.world.phones]
        work += [(self.watch, edge) for edge in self.world.edges]
        work += [(self.crowd, edge) for edge in random.sample(self.world.edges, 2)]
        threads = [threading.Thread(target=job, args=arguments, daemon=True) for job, *arguments in work]
        self.running = True
        for thread in threads:
            thread.start()
        yield
        self.running = False
        for thread in threads:
            thread.join()


def record(args: Namespace) -> None:
    random = Random(args.seed)
    names, faketime = "ABCDEFG"[: 3 + args.seed % 5], faketime_library() if random.random() < 0.3 else None
    with World(args, f"rows-{args.seed}", names, faketime, HERE / "app.sql") as world:
        load, faults = Load(world), Faults(world, random, 1)
        mix = Restarts(faults, load)
        for name in CAST:
            load.add_phone(name, random)
        if not load.agree():
            return
        load.gather_crowd()
        with load.working(random):
            time.sleep(CALM_S)
        for _ in range(mix.rounds):
            if not load.agree():
                return
            faults.copies = faults.copies or {node: node.snapshot() for node in world.nodes.values()}
            with load.working(random):
                faults.play(mix)
        load.agree()
