"""The load: HTTP clients and roaming phones. Every call goes into the world's history."""

import collections
import contextlib
import itertools
import json
import time
from urllib.parse import quote

from judge import DIGITS, FIRST_MARK, TABLES, VARIABLES
from net import BROKEN

CAMPAIGNS, CONTRACTS = range(1, 25), range(1, 9)
FIRST_TWIN_MARK = 50_000


class Load:
    def __init__(self, world):
        self.world, self.stamps, self.running = world, [], False
        self._marks, self._sent = itertools.count(), collections.Counter()
        self._streams, self.replays, self.twins = itertools.count(), False, ()

    def add(self, random, by_twin=False):
        """A twin's digit has a key to itself, so it can be read even if totals merge by max."""
        key, amount = _skewed(random, CAMPAIGNS), random.randint(1, 6)
        self._sent[key] += amount
        number = next(self._marks)
        mark, digit = (FIRST_TWIN_MARK + number, 0) if by_twin else divmod(number, DIGITS)
        return self.world.update("add", amounts=[[key, amount], [FIRST_MARK + mark, 4**digit]])

    def edit(self, random, kind, table, key):
        """Caps lie near the counts, so that campaigns reach them and come back."""
        update = self.world.update(kind, table=table, key=key, row={})
        if kind != "delete" and table == "contracts":
            update["row"] = {"active": random.random() < 0.8, "tag": update["id"]}
        elif kind != "delete" and table == "campaigns":
            update["row"] = {
                "contract": random.choice(CONTRACTS),
                "cap": max(1, self._sent[key] + random.randint(-5, 40)),
                "payload": f"{update['id']:048d}",
            }
        elif kind == "insert":  # A member of the set is inserted only once.
            update["key"] = update["id"]
        return update

    def stock(self, random):
        for table, keys in (("contracts", CONTRACTS), ("campaigns", CAMPAIGNS)):
            for key in keys:
                self.write(self.world.edges[0], self.edit(random, "insert", table, key), "safe")

    def write(self, edge, update, wait, stamp=None):
        with edge._call("commit" if stamp else "write", update=update) as (entry, ask):
            if stamp:
                answer = ask("/v1/write/commit", {"stamp": stamp, "wait": wait})
            else:
                answer = ask("/v1/write", {"ops": _operations(update), "wait": wait})
            entry["safe"] = answer["state"] == "safe"
            return answer["token"]

    def write_stamped(self, random, edge, update, wait):
        """Commits at up to three edges, or leaves the stamp to be committed much later."""
        stamp = token = None
        with edge._call("prepare", update=update) as (_, ask):
            stamp = ask("/v1/write/prepare", {"ops": _operations(update)})["stamp"]
        if stamp:
            self.stamps.append((update, stamp))
            for _ in range(random.choice((0, 1, 1, 2, 2, 3))):
                token = self.write(self._any_edge(random), update, wait, stamp) or token
        return token

    def read(self, edge):
        """The variables, the views, and the variables again, over one connection."""
        with edge._call("read") as (entry, ask):

            def rows(*names):
                return {name: ask(f"/v1/relations/{name}?limit=100000")["rows"] for name in names}

            before, views = rows(*VARIABLES), rows("ads", "budgets")
            entry.update(before=before, rows={**views, **rows(*VARIABLES)})
        return entry

    def follow(self, random, update, token):
        """Reads the write's key at two edges, each time with the last token."""
        table = update.get("table", "impressions")
        key, earlier = update.get("key") or update["amounts"][0][0], None
        for _ in range(2):
            details = {"update": update, "earlier": earlier}
            with self._any_edge(random)._call("token_read", **details) as (entry, ask):
                answer = ask(f"/v1/relations/{table}?key={key}&token={quote(token)}")
                token = answer["token"]
                earlier = entry["found"] = answer["rows"]

    def serve(self, random):
        """One HTTP client. It often reads first, so that the record shows what an edit had seen."""
        while self.running:
            edge, wait = self._any_edge(random), random.choice(("safe", "saved"))
            table = random.choice(("impressions",) * 3 + ("campaigns",) + TABLES)
            if table == "impressions":
                update = self.add(random)
            elif table == "members":
                members = self.read(edge).get("rows", {}).get("members")
                removes = members and random.random() < 0.5
                key = random.choice(members)["id"] if removes else None
                update = self.edit(random, "delete" if removes else "insert", table, key)
            else:
                self.read(edge)
                kind = random.choice(("insert", "insert", "update", "update", "delete"))
                key = _skewed(random, CAMPAIGNS if table == "campaigns" else CONTRACTS)
                update = self.edit(random, kind, table, key)
            if random.random() < 0.35:
                token = self.write_stamped(random, edge, update, wait)
            else:
                token = self.write(edge, update, wait)
            if token and random.random() < 0.3:
                self.follow(random, update, token)
            if self.stamps and random.random() < 0.1:
                old, stamp = random.choice(self.stamps)
                self.write(self._any_edge(random), old, wait, stamp)
            time.sleep(random.uniform(0, 0.4))

    def hammer(self, edge):
        """Keeps an edge busy enough to commit through its redo log. Only one campaign is counted."""
        while self.running:
            mark, digit = divmod(next(self._marks), DIGITS)
            self._sent[CAMPAIGNS[-1]] += 1
            amounts = [[CAMPAIGNS[-1], 1], [FIRST_MARK + mark, 4**digit]]
            self.write(edge, self.world.update("add", amounts=amounts), "saved")
            time.sleep(0.05)

    def watch(self, edge):
        while self.running:
            time.sleep(0.6 if self.read(edge)["ok"] else 0.05)

    def listen(self, random):
        """Streams `campaigns`, and resumes at one edge after another. Records each whole state."""
        cursor, rows, refusals, life = None, [], 0, next(self._streams)
        while self.running:
            if refusals > 8:  # Its edge may have lost its disk, so start again without it.
                cursor, rows, refusals, life = None, [], 0, next(self._streams)
            refusals, edge, draft, gap = refusals + 1, self._any_edge(random), list(rows), False
            until, is_whole = time.monotonic() + random.uniform(0.5, 4), True
            for kind, data, position in self._events(edge, cursor):
                if kind == "reset":
                    draft = []
                is_whole = kind == "current" or (is_whole and kind != "reset")
                gap |= any(row not in draft for row in data.get("removed", ()))
                draft = [row for row in draft if row not in data.get("removed", ())]
                draft += data.get("added", ())
                if is_whole and position:
                    cursor, rows, refusals = position, list(draft), 0
                    details = {"edge": edge.name, "campaigns": rows, "gap": gap, "ok": True}
                    entry = self.world.note("stream", node="listener", life=life, **details)
                    entry["end"] = self.world.now()
                if time.monotonic() > until:
                    break
            time.sleep(0.1)

    def _events(self, edge, cursor):
        headers = {"Authorization": f"Bearer {self.world.operator}"}
        headers |= {"Last-Event-ID": cursor} if cursor else {}
        with edge.connect(timeout=2) as link, contextlib.suppress(*BROKEN):
            link.request("GET", "/v1/relations/campaigns/changes", headers=headers)
            event = {}
            for line in link.getresponse():
                name, _, value = line.decode().rstrip("\n").partition(": ")
                event[name] = value
                if line == b"\n":
                    if "data" in event:
                        yield event["event"], json.loads(event["data"]), event.get("id")
                    event = {}

    def look(self, phone):
        return phone.read(CAMPAIGNS, VARIABLES)

    def roam(self, random, phone):
        while self.running:
            for _ in range(random.randint(0, 3)):
                update = self.add(random, phone in self.twins)
                phone._call("record", update["amounts"], update=update)
            self.look(phone)
            if random.random() < 0.7:
                _, errand = phone.sync(self._any_edge(random), drop_replies=random.random() < 0.1)
                self.look(phone)
                if self.replays and random.random() < 0.3:
                    self.world.replay(errand.requests, self._any_edge(random))
            time.sleep(random.uniform(0.1, 0.8))

    def _any_edge(self, random):
        """Seldom a paused one, or every client would soon be waiting for it."""
        edges = self.world.edges
        return random.choices(edges, [0.1 if edge.paused else 1 for edge in edges])[0]


def _skewed(random, keys):
    return keys[int(len(keys) * random.random() ** 2)]


def _operations(update):
    kind = update["kind"]
    if kind == "add":
        add = {"op": "add", "variable": "impressions"}
        return [{**add, "key": [key], "amount": amount} for key, amount in update["amounts"]]
    key, row = update["key"], update["row"]
    details = {
        "insert": {"row": {"id": key, **row}},
        "update": {"key": [key], "set": row},
        "delete": {"key": [key]},
    }
    return [{"op": kind, "variable": update["table"], **details[kind]}]
