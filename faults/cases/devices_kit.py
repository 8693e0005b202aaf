"""What the cases about phones share: a phone that stays open, clocks that can be set, and a link that can hold or cut a
reply.
"""

import datetime
import functools
import glob
import json
import select
import shlex
import shutil
import socket
import subprocess
import sys
import threading
import time
import tomllib
from contextlib import suppress

from kit import BIN, SDK, Cluster, port, until

DAY = 86400


class Phone:
    """`driftwood device NAME shell`: one process, as a game is. Calling it runs a command, and gives the answer."""

    def __init__(self, cluster, name="phone", urls=None, token=None, holds=None, sql="app.sql"):
        self.cluster, self.name = cluster, name
        self.init(urls, token, holds, sql)
        self.open()

    def init(self, urls=None, token=None, holds=None, sql="app.sql"):
        c = self.cluster
        profile = dict(edges=urls or c.urls, token=token or c.token(self.name), ca=(c.keys / "ca.pem").read_text())
        c.file(f"{self.name}.toml", "".join(f"{k} = {json.dumps(v)}\n" for k, v in profile.items()))
        c.run(
            "device",
            self.name,
            "init",
            sql,
            "--profile",
            f"{self.name}.toml",
            *([] if holds is None else ["--subscribe", *holds]),
            check=True,
            prefix=self.prefix(),
        )

    def prefix(self):
        return self.cluster.clocked(self.name) if isinstance(self.cluster, ClockedCluster) else []

    def open(self):
        c = self.cluster
        with open(c.dir / f"{self.name}.log", "ab") as log:
            self.process = subprocess.Popen(
                [*self.prefix(), str(BIN / "driftwood"), "device", self.name, "--json", "--patience", "5", "shell"],
                cwd=c.dir,
                env=c.env,
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                stderr=log,
                encoding="utf-8",
            )
        c.processes.append(self.process)

    def close(self):
        self.process.stdin.close()
        self.process.wait(20)

    def send(self, *words):
        print(shlex.join(map(str, words)), file=self.process.stdin, flush=True)

    def answer(self):
        return json.loads(self.process.stdout.readline() or '{"error": {"message": "the process has ended"}}')

    def attempt(self, *words):
        self.send(*words)
        return self.answer()

    def __call__(self, *words):
        answer = self.attempt(*words)
        assert "error" not in answer, f"{words}: {answer} {self.log()}"
        return answer

    def sync(self, *words, seconds=30):
        """Syncs until that is safe and current."""
        reports = []
        is_done = lambda: (
            reports.append(self.attempt("sync", *words)) or reports[-1].get("safe") and reports[-1]["current"]
        )
        assert until(is_done, seconds), reports[-1]
        return reports[-1]

    def ids(self, name, column="id"):
        return [row[column] for row in self("list", name)["rows"]]

    def log(self):
        return (self.cluster.dir / f"{self.name}.log").read_text()


def insert(variable, **row):
    return {"op": "insert", "variable": variable, "row": row}


def write(cluster, *ops, seat=0):
    stamp = cluster.ask(seat, "/v1/write/prepare", {"ops": ops})["stamp"]
    assert until(lambda: cluster.ask(seat, "/v1/write/commit", {"stamp": stamp, "wait": "safe"})["state"] == "safe")


def ids(cluster, name, column="id", seat=0):
    return [row[column] for row in cluster.ask(seat, "/v1/read", {"relation": name})["rows"]]


class ClockedCluster(Cluster):
    """Each edge, by its seat, and each phone, by its name, has a wall clock of its own. Needs libfaketime."""

    def __init__(self, *args, **options):
        super().__init__(*args, **options)
        self.library = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0]
        self.shift = 1200 if time.time() % DAY > DAY - 600 else 0  # No real midnight falls within a case.
        self.first_day = datetime.date(1970, 1, 1) + datetime.timedelta((time.time() + self.shift) // DAY)

    def day(self, number):
        return str(self.first_day + datetime.timedelta(number))

    def set_clocks(self, day, *whose, is_confirmed=True):
        """An edge is first told that the day has come, since its uptime does not pass with its clock."""
        for who in whose:
            if is_confirmed and day > 0 and isinstance(who, int):
                self.confirm(day, [who])
            self.file("clock.new", f"{self.shift + round(day * DAY):+d}\n")
            (self.dir / "clock.new").rename(self.dir / f"clock-{who}")

    def clocked(self, who):
        if not (self.dir / f"clock-{who}").exists():
            self.set_clocks(0, who)
        return [
            "env",
            f"LD_PRELOAD={self.library}",
            f"FAKETIME_TIMESTAMP_FILE={self.dir}/clock-{who}",
            "FAKETIME_NO_CACHE=1",
            "FAKETIME_DONT_FAKE_MONOTONIC=1",
            "NO_FAKE_STAT=1",
        ]

    def serve(self, seat):
        return self.start(
            *self.clocked(seat),
            BIN / "driftwood",
            "serve",
            "app.sql",
            "--cluster",
            self.keys,
            "--edge",
            seat,
            *self.options,
        )

    @functools.cached_property
    def administrator(self):
        return self.token("admin", "administrator")

    def confirm(self, day, seats=None):
        """The operator's word that the day has come, which any clocks that give it then need no more."""
        for seat in seats or range(len(self.urls)):
            with suppress(OSError):
                self.http("/v1/confirm-date", {"date": self.day(day)}, self.administrator, self.urls[seat])

    def await_agreed(self, day, seats=None):
        if day > 0:
            self.confirm(day, seats)
        for seat in seats or range(len(self.urls)):
            assert until(lambda: self.ask(seat, "/v1/status").get("agreed_date") == self.day(day), 40), (
                f"edge {seat} is not on day {day}"
            )

    def pass_to(self, day, *phones):
        """Time passes, at every edge and on these phones."""
        self.set_clocks(day, *range(len(self.urls)), *phones)
        self.await_agreed(day)


# Campaign N runs on day N alone. So a phone's list says which day it takes for today.
DAILY = """CREATE TABLE campaigns (id BIGINT PRIMARY KEY, starts DATE NOT NULL, ends DATE NOT NULL);
CREATE TABLE spend (day DATE, campaign BIGINT, count COUNTER, PRIMARY KEY (day, campaign)) PARTITION BY (day) WITH (export = 'never');
CREATE VIEW ads AS SELECT id FROM campaigns WHERE CURRENT_DATE BETWEEN starts AND ends;
GRANT ALL ON campaigns, spend, ads TO operator; GRANT SELECT ON ads TO phone; GRANT INSERT ON spend TO phone;"""


def daily_campaigns(c):
    c.await_agreed(0)
    write(c, *[insert("campaigns", id=n, starts=c.day(n), ends=c.day(n)) for n in range(-10, 20)])


class Link:
    """A TCP relay to one edge. While `flows` is clear, replies wait in it. With `cut_after`, a connection drops after so many
    bytes of replies, and the link stays down."""

    def __init__(self, edge_port):
        self.edge_port, self.cut_after, self.is_down = edge_port, None, False
        self.flows, self.has_reply = threading.Event(), threading.Event()
        self.flows.set()
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.url = f"https://127.0.0.1:{self.listener.getsockname()[1]}"
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        while True:
            threading.Thread(target=self.relay, args=(self.listener.accept()[0],), daemon=True).start()

    def hold(self):
        self.flows.clear()
        self.has_reply.clear()

    def relay(self, phone):
        with suppress(OSError), phone, socket.create_connection(("127.0.0.1", self.edge_port)) as edge:
            greeted, asked, left = False, False, self.cut_after
            while not self.is_down:
                for side in select.select([phone, edge], [], [])[0]:
                    if not (data := side.recv(1 << 16)):
                        return
                    if (
                        side is phone
                    ):  # In TLS 1.3, the client's second turn holds its request. A pack comes by plain HTTP.
                        edge.sendall(data)
                        asked = greeted or data.startswith(b"GET ")
                        continue
                    greeted = True
                    if asked:
                        self.has_reply.set()
                        self.flows.wait()
                    if asked and left is not None:
                        data, left = data[:left], left - len(data)
                        self.is_down |= left <= 0
                    phone.sendall(data)


GAME = """
import datetime, json, sys
sys.path.insert(0, sys.argv[1])
from driftwood import *
date = datetime.date.fromisoformat
device = Device(sys.argv[2], **json.loads(sys.argv[3]))
for line in sys.stdin:
    try:
        answer = {"value": eval(line)}
    except DriftwoodError as error:
        answer = {"error": repr(error)}
    print(json.dumps(answer, default=lambda it: getattr(it, "__dict__", str(it))), flush=True)
"""


class Game(Phone):
    """A process with the Python SDK. Calling it evaluates an expression there."""

    def __init__(self, cluster, name="phone", urls=None, token=None, holds=(), sql=None):
        self.cluster, self.name = cluster, name
        self.options = dict(
            witness_folder=f"{name}-witness",
            sql=sql or cluster.sql,
            edges=urls or cluster.urls,
            sync_interval=None,
            token=token or cluster.token(name),
            ca_pem=(cluster.keys / "ca.pem").read_text(),
            patience=5,
        )
        self.open()
        for relation in holds:
            self(f"device.subscribe({relation!r})")

    def open(self):
        c = self.cluster
        with open(c.dir / f"{self.name}.log", "ab") as log:
            self.process = subprocess.Popen(
                [
                    *self.prefix(),
                    sys.executable,
                    "-B",
                    "-c",
                    GAME,
                    str(SDK / "python"),
                    self.name,
                    json.dumps(self.options),
                ],
                cwd=c.dir,
                env=c.env,
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                stderr=log,
                encoding="utf-8",
            )
        c.processes.append(self.process)

    def send(self, expression):
        print(expression, file=self.process.stdin, flush=True)

    def __call__(self, expression):
        return super().__call__(expression)["value"]

    def sync(self, seconds=30):
        reports = []
        is_done = lambda: (
            reports.append(self.attempt("device.sync().result()"))
            or all(map(reports[-1].get("value", {}).get, ["safe", "current"]))
        )
        assert until(is_done, seconds), reports[-1]

    def ids(self, name, column="id"):
        return self(f"[row.{column} for row in device.rows({name!r})]")


def grow(cluster, client_port=None):
    """Adds an edge, and returns its URL."""
    c, number = cluster, client_port or port()
    seat = len(tomllib.loads((c.keys / "operator.toml").read_text())["edges"])
    command = c.start(BIN / "driftwood", "cluster", "grow", f"127.0.0.1:{number},127.0.0.1:{port()}", "--timeout", 90)
    assert until(
        lambda: (c.keys / f"edges/{seat}/standing").exists() and f":{number}" in (c.keys / "cluster.toml").read_text()
    )
    time.sleep(1)
    c.edges[seat:], c.urls[seat:] = [c.serve(seat)], [f"https://127.0.0.1:{number}"]
    assert command.wait(100) == 0, (c.dir / "log").read_text()[-2000:]
    return c.urls[seat]


def retire(cluster, seat):
    cluster.run("cluster", "retire", seat, "--timeout", 90, check=True)
    cluster.edges[seat].wait(30)


def restore_all(cluster, backup, seats, keys=None):
    """Every disk is lost, and so is the cluster's folder if a copy of it is given. The edges in `seats` start from the backup."""
    c = cluster
    for edge in c.edges:
        edge.kill()
        edge.wait()
    if keys:
        shutil.rmtree(c.keys)
        shutil.copytree(keys, c.keys)
    shutil.rmtree(c.keys / "data", ignore_errors=True)
    c.run("restore", backup, "--all", check=True)
    c.edges = [c.serve(seat) for seat in seats]
    c.run("status", "--wait", 30, check=True)
