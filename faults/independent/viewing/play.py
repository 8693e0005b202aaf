"""Plays one seed: rounds of load and faults, each of which ends in healing and agreement."""

import json
import subprocess
import threading
import time
from argparse import Namespace
from collections.abc import Callable
from pathlib import Path
from random import Random
from typing import Any

from net import BROKEN
from nodes import Edge, Phone
from world import World

from .verdict import HOT, LANES, MOMENT, TALLIES, VIEWS, Entry

HERE = Path(__file__).resolve().parent
AGREE_S, HOLD_S, ITEMS = 60, 3, 14


def insert(variable: str, **row: Any) -> Entry:
    return {"op": "insert", "variable": variable, "row": row}


# None of these may be taken from a phone's role, nor may anything that is written with it.
BAD = {
    "more decimals": [insert("stats", k=0, n=1, paid="0.0000001")],
    "negative counter": [insert("stats", k=0, n=-1, paid="1")],
    "negative decimal": [insert("stats", k=0, n=1, paid="-0.01")],
    "too many digits": [insert("stats", k=0, n=1, paid="1e13")],
    "huge exponent": [insert("stats", k=0, n=1, paid="1e999999999")],
    "not a number": [insert("stats", k=0, n=1, paid="NaN")],
    "unknown column": [insert("stats", k=0, n=1, nothing=1)],
    "no key": [insert("stats", n=1)],
    "text for a count": [insert("stats", k=0, n="one")],
    "long binding": [insert("winner", k=-1, person="x" * 600)],
    "null binding": [insert("winner", k=-1, person=None)],
    "its own bindings": [insert("winner", k=-1, person="x", bindings=5)],
    "a number of people": [insert("reach", k=0, people=5)],
    "another's key": [insert("own", who="somebody", n=1, paid="1")],
    "over the amount": [insert("own", who="SELF", n=1, paid="100.01")],
    "over the amount in two": [insert("own", who="SELF", n=1, paid="60")] * 2,
    "a server's table": [insert("items", id=-1, price=1)],
}
HIDDEN = ("stats", '"stats.n"', '"stats.paid_e6"', "winner", '"winner.person"', "reach", "best", "notes", "own")


class Play:
    def __init__(self, world: World) -> None:
        self.world, self.running = world, False
        self.held = {edge: threading.Lock() for edge in world.edges}  # Taken by whoever injures the edge
        self.may_wipe = threading.Semaphore(0)
        self.stranger = world.mint("stranger", "phone")
        self.profile = world.folder / "profile.toml"
        world.command("token", "importer", "--role", "operator", "--save", str(self.profile))
        text = self.profile.read_text()
        for edge in world.edges:
            text = text.replace(edge.url, f"{edge.url.rpartition(':')[0]}:{edge.port}")
        self.profile.write_text(text)

    def call(self, edge: Edge, op: str, route: str, body: Entry | None, bearer: str = "", **details: Any) -> Entry:
        headers = {"Authorization": f"Bearer {bearer or self.world.operator}"}
        entry: Entry
        with edge.connect(12) as link, edge.entry(op, **details) as entry:
            try:
                link.connect()
                entry["sent"] = True
                link.request("POST" if body else "GET", route, body and json.dumps(body), headers)
                answer = json.loads(link.getresponse().read())
                if error := answer.get("error"):
                    in_doubt = error["code"] in ("unavailable", "disk_full")
                    entry.update(error=error["code"], why=error["message"], ok=None if in_doubt else False)
                else:
                    entry.update(answer, ok=True, safe=answer.get("state") == "safe")
            except (*BROKEN, ValueError):
                entry.update(error="broken", ok=None if "sent" in entry else False)
        return entry

    def query(self, edge: Edge, op: str, sql: str, token: str | None = None, **details: Any) -> Entry:
        return self.call(edge, op, "/v1/query", {"sql": sql, "token": token}, **details)

    def plan(self, random: Random, edits: bool = False, lane: int = 0, bad: str = "", who: str = "") -> Entry:
        """A write. Its first operation is on a key of its own, which tells whether it has counted."""
        number = 1000 + self.world.update("write")["id"]
        values = {"n": random.randint(1, 9), "paid": f"0.{random.randint(1, 99999):06}"}
        values |= {"owed": random.choice((-3, -1, 2, 5)), "record": number}
        ops = [insert("stats", k=number, **values), insert("stats", k=int(HOT * random.random() ** 2), **values)]
        ops.append(insert("reach", k=random.randrange(2), people=f"person '{random.randrange(600)}"))
        ops.append({"op": "offer", "variable": "best", "key": [random.randrange(40)], "value": number // 20})
        if not lane and random.random() < 0.25:
            ops.append(insert("winner", k=int(self.world.now() * 2), person=f"{random.randrange(1000)}-{number}"))
        for table, column in (("items", "price"), ("notes", "body")) if edits else ():
            key = random.randrange(ITEMS)
            delete = {"op": "delete", "variable": table, "key": [key]}
            ops.append(delete if random.random() < 0.35 else insert(table, id=key, **{column: random.randrange(9)}))
        ops += json.loads(json.dumps(BAD.get(bad, [])).replace("SELF", who))
        plan: Entry = self.world.note("plan", id=number, ops=ops, edits=edits, lane=lane, bad=bad, end=0)
        return plan

    def operations(self, plan: Entry) -> list[Entry]:
        rows = [insert("bulk", lane=plan["id"], id=row, version=row, pad=f"row {row}") for row in range(plan["lane"])]
        return rows + plan["ops"]

    def write(self, edge: Edge, plan: Entry, wait: str, bearer: str = "") -> Entry:
        return self.call(
            edge, "write", "/v1/write", {"ops": self.operations(plan), "wait": wait}, bearer, id=plan["id"]
        )

    def prepare(self, edge: Edge, plan: Entry, bearer: str = "") -> str | None:
        entry = self.call(edge, "prepare", "/v1/write/prepare", {"ops": self.operations(plan)}, bearer, id=plan["id"])
        stamp: str | None = entry.pop("stamp", None)
        return stamp

    def commit(self, edge: Edge, plan: Entry, stamp: str, wait: str) -> Entry:
        return self.call(edge, "write", "/v1/write/commit", {"stamp": stamp, "wait": wait}, id=plan["id"], stamped=True)

    def follow(self, edge: Edge, plan: Entry, write: Entry, with_token: bool = True) -> None:
        """Reads what a write has written. Its own edge needs no token."""
        if not write["ok"]:
            return
        token, details = write.get("token") if with_token else None, {"id": plan["id"], "with_token": with_token}
        if plan["lane"] and plan["id"] % 2:
            page = {"relation": "bulk", "key": [plan["id"]], "limit": 100000, "token": token}
            read = self.call(edge, "follow", "/v1/read", page, of="page", **details)
            read["rows"] = [{"n": sum(row["id"] == row["version"] for row in read.get("rows", ()))}]
        elif plan["lane"]:
            sql = f"SELECT COUNT(*) AS n FROM bulk WHERE lane = {plan['id']}"
            self.query(edge, "follow", sql, token, of="count", **details)
        for op in plan["ops"][:1] + [op for op in plan["ops"] if op["variable"] == "winner"]:
            page = {"relation": op["variable"], "key": [op["row"]["k"]], "token": token}
            self.call(edge, "follow", "/v1/read", page, of=op["variable"], **details)

    def serve(self, random: Random) -> None:
        edges, later = self.world.edges, []
        while self.running:
            edge, wait, choice = random.choice(edges), random.choice(("safe", "saved")), random.random()
            plan = self.plan(random, edits=random.random() < 0.3)
            if choice < 0.5:
                self.follow(random.choice(edges), plan, self.write(edge, plan, wait))
            elif (stamp := self.prepare(edge, plan)) and choice < 0.95:
                later.append((plan, stamp))
                if choice < 0.8:
                    self.follow(random.choice(edges), plan, self.commit(random.choice(edges), plan, stamp, wait))
            time.sleep(0.05)
        for plan, stamp in later[-60:]:
            self.commit(random.choice(edges), plan, stamp, "saved")

    def restart(self, edge: Edge, how: str, down_s: float = 0) -> None:
        if how == "wipe" and self.may_wipe.acquire(blocking=False):
            edge.lose_disk()
        elif how == "power":
            self.world.power_loss([edge], True)
        else:
            edge.kill()
        time.sleep(down_s)
        edge.start()
        deadline = time.monotonic() + 5
        while not self.call(edge, "ready", "/v1/relations/items?limit=1", None)["ok"] and time.monotonic() < deadline:
            time.sleep(0.1)

    def load(self, random: Random) -> None:
        """Large writes, whose edge is often stopped as soon as it has answered."""
        edges = self.world.edges
        while self.running:
            edge, how = random.choice(edges), random.choice(("", "", "kill", "power", "wipe"))
            plan = self.plan(random, lane=random.choice((40, 1500, 3000, 5000)))
            wait, stamped = "safe" if how == "wipe" else random.choice(("safe", "saved")), random.random() < 0.5
            with self.held[edge]:
                if not stamped:
                    write = self.write(edge, plan, wait)
                elif stamp := self.prepare(edge, plan):
                    if how:  # What the edge writes next must not be taken for the stamp that it has forgotten.
                        self.restart(edge, how)
                        self.write(edge, self.plan(random, edits=True, lane=40), "saved")
                    write = self.commit(random.choice((edge, random.choice(edges))), plan, stamp, wait)
                else:
                    continue
                if how and write["ok"] and write["node"] == edge.name:
                    self.restart(edge, how)
            self.follow(self.world[write["node"]], plan, write, with_token=False)
            self.follow(random.choice(edges), plan, write)
            time.sleep(0.3)

    def bring_in(self, random: Random) -> None:
        """Imports a table's rows, or a compound tally's."""
        while self.running:
            plan = self.plan(random, lane=random.choice((0, 4500)))
            if plan["lane"]:
                name, rows = "bulk", [op["row"] for op in self.operations(plan)[: plan["lane"]]]
            else:
                name, rows = "stats", [op["row"] for op in plan["ops"][:2]]
            plan.update(ops=[] if plan["lane"] else plan["ops"][:2], imported=True)
            lines = [",".join(rows[0]), *(",".join(map(str, row.values())) for row in rows)]
            edge = random.choice(self.world.edges)
            words = [self.world.driftwood, "import", name, "--format", "csv", "--json", "--profile", self.profile]
            with edge.entry("write", id=plan["id"], imported=True) as write:
                words += ["--at", str(edge.seat)]
                done = subprocess.run(words, input="\n".join(lines), capture_output=True, text=True)
                write.update(said=done.stdout[-300:], why=done.stderr[-300:])
                if done.returncode == 0:
                    answer = json.loads(done.stdout.splitlines()[-1])
                    write.update(ok=True, token=answer["token"], safe=answer.get("state") == "safe")
            self.follow(random.choice(self.world.edges), plan, write)
            time.sleep(1.5)

    def misbehave(self, random: Random) -> None:
        while self.running:
            edge = random.choice(self.world.edges)
            plan = self.plan(random, bad=random.choice(list(BAD)), who="stranger")
            if random.random() < 0.5:
                self.write(edge, plan, "saved", self.stranger)
            else:
                self.prepare(edge, plan, self.stranger)
            sql = f"SELECT * FROM {random.choice(HIDDEN)}"
            self.call(edge, "pry", "/v1/query", {"sql": sql}, self.stranger, sql=sql)
            time.sleep(0.25)

    def watch(self, edge: Edge) -> None:
        while self.running:
            self.query(edge, "moment", MOMENT)
            self.call(edge, "counts", "/v1/relations/stats?limit=100000", None)
            time.sleep(0.7)

    def roam(self, random: Random, phone: Phone) -> None:
        while self.running:
            for _ in range(random.randint(1, 3)):
                plan = self.plan(random, bad=random.choice(list(BAD)) if random.random() < 0.2 else "", who=phone.name)
                phone._call("write", plan["ops"], id=plan["id"], phone=True)
            phone.sync(random.choice(self.world.edges), drop_replies=random.random() < 0.15)
            if "stats" in phone.holds:
                phone._call("state", ["stats"])
            if random.random() < 0.05:
                phone.kill()
                phone.start()
            time.sleep(0.3)

    def injure(self, random: Random) -> None:
        while self.running:
            edge, how = random.choice(self.world.edges), random.choice(("kill", "power", "pause", "pause", "wipe"))
            length_s = random.choice((0.3, 2, 4))
            with self.held[edge]:
                if how == "pause":
                    edge.pause()
                    time.sleep(length_s)
                    edge.resume()
                else:
                    self.restart(edge, how, length_s)
            time.sleep(random.uniform(1, 3))

    def state(self, edge: Edge) -> Entry:
        names = (*TALLIES, *VIEWS, "items", "notes")
        pages = {name: self.call(edge, "page", f"/v1/relations/{name}?limit=100000", None) for name in names}
        pages["bulk"] = self.query(edge, "page", LANES)
        return {name: page.pop("rows", None) for name, page in pages.items()}

    def agree(self) -> bool:
        """Waits until all show the same for some seconds."""
        world, began, since, last, turn = self.world, self.world.now(), 0.0, None, 0
        while True:
            turn += 1
            edges = world.edges
            syncs = [phone.sync(edges[at % len(edges)])[0] for at, phone in enumerate(world.phones, turn)]
            states = {edge.name: self.state(edge) for edge in edges}
            states |= {phone.name: phone._call("state", phone.holds).pop("rows", {"": 0}) for phone in world.phones}
            first = states[edges[0].name]
            differing = [(n, r) for n, state in states.items() for r in state if state[r] != first.get(r)]
            differing += [(sync["node"], "sync") for sync in syncs if not sync["finished"]]
            same = not differing and None not in first.values()
            since = (since if since and first == last else world.now()) if same else 0
            if (since and world.now() - since >= HOLD_S) or (not since and world.now() - began > AGREE_S):
                world.note("quiet", took_s=since and since - began, differing=differing, rows=first, states=states)
                return bool(since)
            last = first
            time.sleep(0.5)

    def guarded(self, work: Callable[..., None], *arguments: Any) -> None:
        try:
            work(*arguments)
        except Exception as error:
            self.world.note("error", why=repr(error))
            raise

    def round(self, random: Random, length_s: float) -> None:
        world = self.world
        self.may_wipe, self.running = threading.Semaphore(1), True
        seeded = (self.serve, self.serve, self.serve, self.load, self.bring_in, self.misbehave, self.injure)
        work: list[tuple[Any, ...]] = [(job, Random(random.random())) for job in seeded]
        work += [(self.roam, Random(random.random()), phone) for phone in world.phones]
        work += [(self.watch, edge) for edge in world.edges]
        threads = [threading.Thread(target=self.guarded, args=job, daemon=True) for job in work]
        for thread in threads:
            thread.start()
        time.sleep(length_s * 0.3)
        names, cut = random.sample([edge.name for edge in world.edges], len(world.edges)), random.randint(1, 2)
        world.partition([names[:cut], names[cut:]], random.random() < 0.2)
        time.sleep(length_s * 0.3)
        world.heal(random.random() < 0.5)
        time.sleep(length_s * 0.4)
        self.running = False
        for thread in threads:
            thread.join()


def record(args: Namespace) -> None:
    random = Random(args.seed)
    with World(args, f"views-{args.seed}", "ABCDEF"[: 3 + args.seed % 4], sql=HERE / "app.sql") as world:
        play = Play(world)
        for name, role in (("p", "phone"), ("q", "phone"), ("t", "tablet")):
            phone = Phone(world, name, VIEWS + (TALLIES[:3] if role == "tablet" else ()), patience_s=2)
            phone.token, phone.script = world.mint(name, role), HERE / "handset.py"
            world._launch(phone, world.phones)
        for _ in range(args.rounds):
            if not play.agree():
                return
            play.round(random, 25)
        play.agree()
