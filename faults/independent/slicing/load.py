"""The load: editors, readers and writers over HTTP, and phones that roam and change their claims."""

import collections
import contextlib
import json
import threading
import time
from random import Random
from typing import Any

from net import BROKEN
from nodes import Phone, Refused

from .model import KEYS, MARK, PAYLOAD, SECRET, VARIABLES, VIEWS, Claims, Entry, Row, tag, tags_in

Edge = Any
GAMES, COUNTRIES, TEAMS, PHONES = ("chess", "go", "shogi", "ludo"), ("DE", "FR", "JP"), range(1, 9), "pqrst"
CAMPAIGNS, NOTES = range(1, 161), range(1, 81)
BANNED_LEVELS = (9, 8, 7)  # Each round's SQL file bans one more.


class Player(Phone):
    def __init__(self, world: Any, name: str) -> None:
        super().__init__(world, name, holds=(), patience_s=2)
        self.script, self.claims = world.sql.with_name("game.py"), {"sub": name}
        self._searching = threading.Lock()

    def kill(self, kind: str = "kill") -> None:
        with self._searching:  # A disk cannot be unmounted while it is being searched.
            super().kill(kind)

    def search_disk(self) -> None:
        with self._searching, self.entry("search") as entry, contextlib.suppress(OSError):
            if self.process:
                files = [file for folder in (self.disk.data, self.witness) for file in folder.rglob("*")]
                entry.update(tags=tags_in(b" ".join(f.read_bytes() for f in files if f.is_file())), ok=True)


class Load:
    def __init__(self, world: Any) -> None:
        self.world, self.running, self.round = world, False, 0
        self._claims: dict[str, Claims] = {}
        self._sent: collections.Counter[int] = collections.Counter()
        for edge in world.edges:
            self._tap(edge)

    def _tap(self, edge: Edge) -> None:
        """Records the tags in each reply to a phone, with the claims that asked for it."""
        forward = edge.forward

        def forward_and_search(request: Any) -> Any:
            reply, content = forward(request)
            headers = {name.lower(): value for name, value in request[3].items()}
            claims = self._claims.get(headers.get("authorization", "").removeprefix("Bearer "))
            if claims and (tags := tags_in(content)):
                self.world.note("reply", edge=edge.name, claims=claims, tags=tags)["end"] = self.world.now()
            return reply, content

        edge.forward = forward_and_search

    def mint(self, random: Random, earlier: Claims) -> tuple[Claims, str]:
        """A token for the same subject, in which some claims differ, and one may be missing."""
        fresh = {"game": random.choice(GAMES), "country": random.choice(COUNTRIES)}
        claims: Claims = {**fresh, "teams": random.sample(TEAMS, random.randint(0, 2))}
        claims |= {name: value for name, value in earlier.items() if name == "sub" or random.random() < 0.4}
        if random.random() < 0.15:
            del claims[random.choice(("game", "country", "teams"))]
        words = [f"--claim={name}={json.dumps(value)}" for name, value in claims.items() if name != "sub"]
        token = self.world.command("token", claims["sub"], "--role", "phone", *words)
        self._claims[token] = claims
        return claims, token

    def edit(self, random: Random, kind: str, table: str, number: int) -> Entry:
        """A campaign is aimed at only two of the games, so the others may never see it."""
        key = [GAMES[(number + random.randrange(2)) % len(GAMES)], number] if table == "targets" else [number]
        update: Entry = self.world.update(kind, table=table, key=key, row=None)
        secret, country = tag(SECRET, update["id"]), random.choice((None, *COUNTRIES))
        payload = tag(PAYLOAD, update["id"]) + random.randbytes(random.choice((0, 30, 150))).hex()
        columns: Row = {"secret": secret}
        if table == "campaigns":
            columns |= {"country": country, "cap": self._sent[number] + random.randint(0, 25), "payload": payload}
        elif table == "notes":
            games = ",".join([secret, *random.sample(GAMES, random.choice((0, 0, 1, 2)))])
            owner, team = random.choice((None, None, *PHONES)), random.choice((None, *TEAMS))
            columns = {"owner": owner, "team": team, "games": games, "payload": payload}
        if kind == "insert":
            update["row"] = dict(zip(KEYS[table], key, strict=True)) | columns
        elif kind == "update":  # The row moves between slices, and keeps its payload.
            update["row"] = {"country": country}
        return update

    def play(self, random: Random, game: str, level: int = 0, is_early: bool = False) -> Entry:
        """An add to a campaign, and to a key of its own. An early one needs the first later SQL file."""
        campaign, amount = skewed(random, CAMPAIGNS) if game in GAMES else 0, random.randint(1, 6)
        self._sent[campaign] += amount
        update: Entry = self.world.update("play", game=game, level=level, campaign=campaign, amount=amount)
        return update | {"mark": tag(MARK, update["id"]), "is_early": is_early}

    def play_as(self, random: Random, claims: Claims, is_ahead: bool = False) -> Entry:
        game = claims["game"] if "game" in claims and random.random() < 0.9 else random.choice(GAMES)
        level = random.choice(BANNED_LEVELS[: self.round + 1][-2:]) if random.random() < 0.2 else 0
        level = 0 if is_ahead and not self.round else level  # Its own file has the first ban already.
        return self.play(random, game, level, is_ahead and random.random() < 0.15)

    def write(self, edge: Edge, update: Entry, wait: str) -> None:
        with edge._call("write", update=update) as (entry, ask):
            entry["safe"] = ask("/v1/write", {"ops": operations(update), "wait": wait})["state"] == "safe"

    def stock(self, random: Random) -> None:
        for table, numbers in (("campaigns", CAMPAIGNS), ("targets", [*CAMPAIGNS] * 2), ("notes", NOTES)):
            for number in numbers:
                self.write(self.world.edges[0], self.edit(random, "insert", table, number), "saved")

    def read(self, edge: Edge) -> Entry:
        with edge._call("read") as (entry, ask):
            rows = {name: ask(f"/v1/relations/{name}?limit=100000")["rows"] for name in VARIABLES}
            return {**entry, "rows": rows}  # Only an agreement's rows are kept in the history.
        return dict(entry)

    def browse(self, edge: Edge, token: str) -> Entry:
        with edge._call("browse", claims=self._claims[token]) as (entry, _), edge.connect() as link:
            link.connect()
            entry["life"] = edge.life
            entry["views"] = {v: ask_as(link, token, f"/v1/relations/{v}?limit=100000")["rows"] for v in VIEWS}
        return dict(entry)

    def serve(self, random: Random) -> None:
        while self.running:
            table = random.choice(list(KEYS))
            kind = random.choice(["insert", "insert", "delete"] + ["update"] * 2 * (table == "campaigns"))
            update = self.edit(random, kind, table, skewed(random, NOTES if table == "notes" else CAMPAIGNS))
            self.write(self._any_edge(random), update, random.choice(("safe", "safe", "saved")))
            time.sleep(random.uniform(0, 0.2))

    def hammer(self, random: Random, edge: Edge) -> None:
        """Keeps an edge busy enough to commit through its redo log, with keys of nobody's slice."""
        while self.running:
            self.write(edge, self.play(random, "nobody"), "saved")
            time.sleep(0.08)

    def visit(self, random: Random) -> None:
        """A client over HTTP with a phone's role, whose writes no device has checked."""
        while self.running:
            claims, token = self.mint(random, {"sub": "web"})
            for _ in range(4):
                edge, update = self._any_edge(random), self.play_as(random, claims)
                with edge._call("write", update=update, claims=claims) as (entry, _), edge.connect() as link:
                    link.connect()
                    entry.update(life=edge.life, sent=True)
                    entry["safe"] = ask_as(link, token, "/v1/write", {"ops": operations(update)})["state"] == "safe"
                self.browse(edge, token)
                time.sleep(0.2)

    def listen(self, random: Random) -> None:
        """Streams a slice, and resumes at any edge, now and then with other claims. Records each whole state."""
        (claims, token), view = self.mint(random, {"sub": "listener"}), random.choice(("ads", "inbox"))
        cursor: dict[str, str] = {}
        rows: list[Row] = []
        edge = self._any_edge(random)
        while self.running:
            if random.random() < 0.4:
                claims, token = self.mint(random, claims)
            else:
                edge = self._any_edge(random)
            draft, is_whole, gap, until = list(rows), True, False, time.monotonic() + 3
            with edge.connect(timeout=2) as link, contextlib.suppress(*BROKEN):
                link.request("GET", f"/v1/relations/{view}/changes", headers=bearer(token) | cursor)
                event: dict[str, str] = {}
                for line in link.getresponse():
                    name, _, event[name] = line.decode().rstrip("\n").partition(": ")
                    if line != b"\n":
                        continue
                    kind, data = event.get("event"), json.loads(event.get("data", "{}"))
                    is_whole = kind == "current" or (is_whole and kind != "reset")
                    gap |= any(row not in draft for row in data.get("removed", ()))
                    draft = [row for row in draft if kind != "reset" and row not in data.get("removed", ())]
                    draft += data.get("added", ())
                    if is_whole and "id" in event:
                        cursor, rows = {"Last-Event-ID": event["id"]}, list(draft)
                        details = {"node": edge.name, "claims": claims, "views": {view: rows}, "gap": gap}
                        self.world.note("stream", ok=True, **details)["end"] = self.world.now()
                    event = {}
                    if time.monotonic() > until:
                        break
            time.sleep(0.1)

    def roam(self, random: Random, phone: Player) -> None:
        offline_until = 0.0
        while self.running:
            if random.random() < 0.04:  # Writes then pile up, under several tokens and an old file.
                offline_until = time.monotonic() + random.uniform(2, 8)
            for _ in range(random.randint(0, 3)):
                update = self.play_as(random, phone.claims, is_ahead=bool(phone.sql))
                phone._call("record", operations(update), update=update)
            if random.random() < 0.15:
                claims, token = self.mint(random, phone.claims)
                self.world.note("token", node=phone.name, life=phone.life, claims=claims)["end"] = self.world.now()
                phone.claims, phone.token = claims, token
                phone._call("set_token", token)
            look = phone._call("look")
            for mark, write in look.get("undelivered", {}).items():
                if write["reason"] == "refused" and random.random() < 0.1 and look["life"] == phone.life:
                    phone._call("discard", write["number"], mark=mark)
            if random.random() < 0.6 and time.monotonic() > offline_until:
                phone.sync(self._any_edge(random), drop_replies=random.random() < 0.15)
                phone._call("look")
                phone.search_disk()
            time.sleep(random.uniform(0.05, 0.4))

    def _any_edge(self, random: Random) -> Edge:
        """Seldom a paused one, or every client would soon be waiting for it."""
        edges = self.world.edges
        return random.choices(edges, [1 if edge.process and not edge.paused else 0.1 for edge in edges])[0]


def skewed(random: Random, keys: range) -> int:
    return keys[int(len(keys) * random.random() ** 2)]


def bearer(token: str) -> dict[str, str]:
    return {"Authorization": f"Bearer {token}"}


def ask_as(link: Any, token: str, route: str, body: Entry | None = None) -> Entry:
    link.request("POST" if body else "GET", route, body and json.dumps(body), bearer(token))
    answer: Entry = json.loads(link.getresponse().read())
    if "error" in answer:
        raise Refused(answer["error"]["code"], answer["error"]["message"])
    return answer


def operations(update: Entry) -> list[Entry]:
    if update["kind"] == "play":
        keys = {"impressions": [update["campaign"]], "plays": [update["game"], update["level"], update["mark"]]}
        keys |= {"extras": [update["id"]]} if update["is_early"] else {}
        return [{"op": "add", "variable": name, "key": key, "amount": update["amount"]} for name, key in keys.items()]
    details = {
        "insert": {"row": update["row"]},
        "update": {"key": update["key"], "set": update["row"]},
        "delete": {"key": update["key"]},
    }
    return [{"op": update["kind"], "variable": update["table"], **details[update["kind"]]}]
