"""What the cases about edges share: a cluster that can be split, restarted, wiped and given a slow disk."""

import http.client
import json
import os
import queue
import shutil
import socket
import ssl
import subprocess
import threading
import time
import tomllib
from pathlib import Path

from kit import BIN, Cluster, Folder, port, until

ADS = """CREATE TABLE contracts (id BIGINT PRIMARY KEY, active BOOLEAN NOT NULL);
CREATE TABLE campaigns (id BIGINT PRIMARY KEY, contract BIGINT NOT NULL, cap BIGINT NOT NULL, name TEXT);
CREATE TABLE impressions (campaign BIGINT PRIMARY KEY, count COUNTER);
CREATE TABLE hits (id TEXT PRIMARY KEY, count COUNTER);
CREATE VIEW ads AS SELECT c.id FROM campaigns c JOIN contracts k ON k.id = c.contract
  LEFT JOIN impressions i ON i.campaign = c.id WHERE k.active AND i.count < c.cap;
GRANT SELECT ON ads TO phone; GRANT INSERT ON impressions TO phone;
GRANT ALL ON contracts, campaigns, impressions, hits, ads TO operator;"""
GROUP = 47000  # Each edge runs in a group of its own, by which nftables knows its packets.


def contract(id, active=True):
    return {"op": "insert", "variable": "contracts", "row": {"id": id, "active": active}}


def campaign(id, cap=100, contract=1, name=None):
    return {"op": "insert", "variable": "campaigns", "row": {"id": id, "contract": contract, "cap": cap, "name": name}}


def update(table, id, **columns):
    return {"op": "update", "variable": table, "key": [id], "set": columns}


def delete(table, id):
    return {"op": "delete", "variable": table, "key": [id]}


def shown(id, amount=1):
    return {"op": "add", "variable": "impressions", "key": [id], "amount": amount}


def background(work, *args):
    thread = threading.Thread(target=work, args=args, daemon=True)
    thread.start()
    return thread


class Edges(Cluster):
    """Run it under `alone`: it sets nftables rules, and may mount folders."""

    def __init__(self, edges=3, sql=ADS, small_disks=(), **options):
        assert [name for _, name in socket.if_nameindex() if name.startswith(("en", "eth", "wl"))] == [], (
            "run this under `alone`"
        )
        super().__init__(sql, edges, **options)
        self.peer_ports, self.local, self.small_disks, self.mounts = (
            [port() for _ in self.ports],
            threading.local(),
            small_disks,
            [],
        )

    def __enter__(self):
        Folder.__enter__(self)
        try:
            self.file("app.sql", self.sql)
            self.run("cluster", "init", *map(self.address, range(len(self.ports))), check=True)
            self.keys = self.dir / "driftwood-cluster"
            self.operator = tomllib.loads((self.keys / "operator.toml").read_text())["token"]
            self.tls = ssl.create_default_context(cafile=self.keys / "ca.pem")
            for folder in map(self.data, self.small_disks):
                folder.mkdir(parents=True)
                subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "tmpfs", folder], check=True)
                self.mounts.append(folder)
            self.edges = [self.serve(seat) for seat in range(len(self.ports))]
            self.run("status", "--wait", 60, check=True)
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for folder in self.mounts:
            subprocess.run(["umount", "--lazy", folder])
        super().__exit__()

    def fill_disk(self, seat):
        """Another file takes all the room of one of the small disks. Returns once the edge has found that out."""
        subprocess.run(["cp", "--sparse=never", "/dev/zero", self.data(seat) / "other"], capture_output=True)
        rows = [campaign(10**6 + it, contract=0, name="x" * 1000) for it in range(5000)]
        assert self.call(seat, "/v1/write", {"ops": rows})[0] == 507

    def address(self, seat):
        return f"{self.host}:{self.ports[seat]},{self.host}:{self.peer_ports[seat]}{self.zones[seat]}"

    def data(self, seat):
        return self.keys / "data" / str(seat)

    def serve(self, seat):
        words = [
            BIN / "driftwood",
            "serve",
            "app.sql",
            "--cluster",
            self.keys,
            "--edge",
            seat,
            "--witness",
            self.dir / f"witness-{seat}",
            *self.options,
        ]
        with open(self.dir / f"log-{seat}", "ab") as log:
            self.processes.append(
                subprocess.Popen(
                    list(map(str, words)),
                    cwd=self.dir,
                    env=self.env,
                    group=GROUP + seat,
                    stdin=subprocess.DEVNULL,
                    stdout=log,
                    stderr=log,
                )
            )
        return self.processes[-1]

    def kill(self, *seats):
        for seat in seats:
            self.edges[seat].kill()
        for seat in seats:
            self.edges[seat].wait()

    def restart(self, *seats):
        for seat in seats:
            self.edges[seat] = self.serve(seat)

    def wipe(self, *seats):
        """Kills these edges, and destroys their data."""
        self.kill(*seats)
        for seat in seats:
            shutil.rmtree(self.data(seat))

    def nft(self, rules):
        subprocess.run(
            [shutil.which("nft", path=os.environ["PATH"] + ":/usr/sbin"), "-f", "-"], input=rules, text=True, check=True
        )

    def mute(self, *pairs, action="drop"):
        """For each pair of lists, drops what the first edges send to the second. Clients still reach every edge."""
        listed = lambda numbers: "{" + ",".join(map(str, numbers)) + "}"
        rules = "".join(
            f"meta skgid {listed(GROUP + n for n in senders)} tcp dport {listed(self.peer_ports[n] for n in receivers)} {action}\n"
            for senders, receivers in pairs
        )
        self.nft("table ip split {\n chain out {\n type filter hook output priority 0;\n" + rules + "}\n}\n")

    def split(self, side, others=None):
        others = others or [it for it in range(len(self.ports)) if it not in side]
        self.mute((side, others), (others, side))

    def slow_uplink(self, seat, kbit):
        """All that this edge sends to other edges shares one slow link. Needs tc."""
        subprocess.run(
            f"PATH=$PATH:/usr/sbin; ip link set lo mtu 1500 && tc qdisc add dev lo root handle 1: htb && "
            f"tc class add dev lo parent 1: classid 1:2 htb rate {kbit}kbit",
            shell=True,
            check=True,
        )
        self.mute(([seat], range(len(self.ports))), action="meta priority set 1:2")

    def heal(self):
        self.nft("table ip split\ndelete table ip split\n")

    def slow_disk(self, seat, seconds):
        """Each fsync of this edge takes so much longer, until the process that is returned is ended. Needs strace."""
        pid = self.edges[seat].pid
        tracer = self.start(
            "strace",
            "-f",
            "-qq",
            "-o",
            "/dev/null",
            "-p",
            pid,
            "-e",
            "trace=fsync,fdatasync",
            "-e",
            f"inject=fsync,fdatasync:delay_exit={int(seconds * 1e6)}",
        )
        assert until(
            lambda: all("TracerPid:\t0" not in it.read_text() for it in Path(f"/proc/{pid}/task").glob("*/status")), 5
        ), "strace did not attach"
        return tracer

    def call(self, seat, path, body=None, timeout=40):
        """The status and the JSON, over a connection that this thread keeps. The status is 0 if there was no answer."""
        links = self.local.__dict__.setdefault("links", {})
        link, process, used = links.pop(seat, (None, None, 0))
        if process is not self.edges[seat] or time.monotonic() > used + 20:
            link = http.client.HTTPSConnection(self.host, self.ports[seat], context=self.tls, timeout=timeout)
        try:
            link.request(
                "GET" if body is None else "POST",
                path,
                None if body is None else json.dumps(body).encode(),
                {"Authorization": f"Bearer {self.operator}"},
            )
            reply = link.getresponse()
            text = reply.read().decode()
        except (OSError, http.client.HTTPException) as error:
            return 0, {"error": {"code": type(error).__name__}}
        links[seat] = link, self.edges[seat], time.monotonic()
        return reply.status, json.loads(text) if text.startswith("{") else text

    def must(self, seat, path, body=None):
        status, answer = self.call(seat, path, body)
        assert status == 200, f"{path} at edge {seat}: {status} {answer}"
        return answer

    def write(self, seat, *ops, token=None, wait="safe"):
        """Prepares, and commits until the write has come as far as `wait`. Returns its read token."""
        after = {"token": token} if token else {}
        stamp = self.must(seat, "/v1/write/prepare", {"ops": ops} | after)["stamp"]

        def commit():
            answer = self.must(seat, "/v1/write/commit", {"stamp": stamp, "wait": wait} | after)
            return answer["state"] in (wait, "safe") and answer["token"]

        assert (done := until(commit)), f"a write at edge {seat} did not become safe"
        return done

    def read(self, seat, relation, *key, **more):
        """A page, or else {"error": ...}."""
        return self.call(seat, "/v1/read", {"relation": relation, "key": key} | more)[1]

    def ids(self, seat, relation="ads", **more):
        """None if the edge gives no page."""
        page = self.read(seat, relation, **more)
        return [row["id"] for row in page["rows"]] if "rows" in page else None

    def count(self, seat, key, **more):
        page = self.read(seat, "impressions", key, **more)
        return sum(row["count"] for row in page["rows"]) if "rows" in page else None

    def follow(self, seat, relation):
        """A list that grows by the ids which this edge's stream shows after each change."""
        link = http.client.HTTPSConnection(self.host, self.ports[seat], context=self.tls)
        link.request("GET", f"/v1/relations/{relation}/changes", headers={"Authorization": f"Bearer {self.operator}"})
        states = []

        def listen(reply):
            ids, event, is_whole = set(), None, False
            try:
                for line in reply:
                    field, _, value = line.decode().strip().partition(": ")
                    event = value if field == "event" else event
                    if field == "data" and event in ("reset", "change", "current"):
                        rows = lambda name: {row["id"] for row in json.loads(value).get(name, [])}
                        ids = set() if event == "reset" else ids - rows("removed") | rows("added")
                        is_whole = event == "current" or is_whole and event == "change"
                        states.extend([sorted(ids)] * is_whole)
            except (OSError, http.client.HTTPException):
                pass

        background(listen, link.getresponse())
        assert until(lambda: states)
        return states

    def stock(self, *ids, cap=100):
        """Lists these campaigns at every edge."""
        token = self.write(0, contract(1), *[campaign(it, cap) for it in ids])
        for seat in range(len(self.edges)):
            assert until(lambda: self.ids(seat) == list(ids))
        return token


class Proxied(Edges):
    """What other edges send to edge 2 comes `delay()` seconds late, in order."""

    delay, inner = staticmethod(lambda: 0), None

    def serve(self, seat):
        if not self.inner:
            self.inner = port()
            background(self.accept, socket.create_server((self.host, self.peer_ports[2])))
        self.options = ("--listen-peers", f"{self.host}:{self.inner}") if seat == 2 else ()
        return super().serve(seat)

    def accept(self, listener):
        while True:
            near, far = listener.accept()[0], socket.socket()
            if far.connect_ex((self.host, self.inner)):
                near.close()
            else:
                background(self.pipe, near, far, True), background(self.pipe, far, near, False)

    def pipe(self, source, target, is_late):
        waiting = queue.Queue()

        def deliver():
            try:
                while (item := waiting.get())[1]:
                    time.sleep(max(0, item[0] - time.monotonic()))
                    target.sendall(item[1])
                target.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass

        background(deliver)
        try:
            while data := source.recv(65536):
                waiting.put((time.monotonic() + is_late * self.delay(), data))
        except OSError:
            pass
        waiting.put((0, b""))


class Phone:
    """A device that stays open, and holds `ads`."""

    def __init__(self, cluster, name="phone", urls=None):
        cluster.phone(name, urls)
        self.shell = subprocess.Popen(
            [str(BIN / "driftwood"), "device", name, "--json", "--patience", "5", "shell"],
            cwd=cluster.dir,
            env=cluster.env,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
            text=True,
        )
        cluster.processes.append(self.shell)

    def __call__(self, line):
        print(line, file=self.shell.stdin, flush=True)
        return json.loads(self.shell.stdout.readline())
