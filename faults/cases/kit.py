"""What the cases share: a cluster on loopback in a temporary folder, and a verdict.

A case exits with 0 if the product behaves rightly, 1 if not, and 2 if it could not be played.
"""

import json
import os
import random
import shutil
import signal
import socket
import ssl
import subprocess
import sys
import tempfile
import time
import tomllib
import traceback
import urllib.error
import urllib.request
from pathlib import Path

sys.dont_write_bytecode = True
BIN = Path(sys.argv[1]).resolve()
SDK = Path(os.environ.get("CASE_SDK", BIN.parent / "sdk"))
CONTROL = os.environ.get("CONTROL") == "1"  # Leave the trigger out: the case must then pass.
_taken = set()


def _not_played(*failure):
    traceback.print_exception(*failure)
    sys.stdout.flush()
    os._exit(2)


sys.excepthook = _not_played


def port():
    while True:
        number = random.randrange(26000, 27000)
        with socket.socket() as probe:
            if number not in _taken and probe.connect_ex(("127.0.0.1", number)) != 0:
                _taken.add(number)
                return number


def verdict(expected, got, ok=None):
    print(f"expected: {expected}\ngot:      {got}")
    sys.exit(0 if (expected == got if ok is None else ok) else 1)


def until(test, seconds=20):
    end = time.monotonic() + seconds
    while not (result := test()) and time.monotonic() < end:
        time.sleep(0.1)
    return result


class Folder:
    """A temporary folder, and the processes that were started in it."""

    def __enter__(self):
        self.dir, self.processes = Path(tempfile.mkdtemp(prefix="case-")), []
        self.env = {k: v for k, v in os.environ.items() if not k.startswith("DRIFTWOOD_")}
        self.env["DRIFTWOOD_WITNESS_DIR"] = str(self.dir / "witness")
        return self

    def __exit__(self, *_):
        for process in reversed(self.processes):
            process.kill()
            process.wait()
        shutil.rmtree(self.dir)

    def file(self, name, content):
        (self.dir / name).write_bytes(content.encode() if isinstance(content, str) else content)
        return name

    def run(self, *words, check=False, input=None, prefix=()):
        """Runs `driftwood`. `.said` is all that it printed, on one line."""
        done = subprocess.run(
            [*prefix, BIN / "driftwood", *map(str, words)],
            cwd=self.dir,
            env=self.env,
            input=input,
            capture_output=True,
            encoding="utf-8",
            timeout=120,
        )
        done.said = " ".join((done.stdout + done.stderr).split())
        assert not (check and done.returncode), f"{words}: {done.said}"
        return done

    def start(self, *words):
        with open(self.dir / "log", "ab") as log:
            self.processes.append(
                subprocess.Popen(
                    list(map(str, words)), cwd=self.dir, env=self.env, stdin=subprocess.DEVNULL, stdout=log, stderr=log
                )
            )
        return self.processes[-1]


class Cluster(Folder):
    def __init__(self, sql, edges=1, host="127.0.0.1", serve=(), zones=""):
        self.sql, self.host, self.options = sql, host, serve
        self.zones = [f"@{it}" for it in zones] or [""] * edges
        self.ports = [port() for _ in range(edges)]
        self.urls = [f"https://{host}:{it}" for it in self.ports]

    def __enter__(self):
        super().__enter__()
        try:
            self.file("app.sql", self.sql)
            self.run(
                "cluster",
                "init",
                *[f"{self.host}:{it},{self.host}:{port()}{zone}" for it, zone in zip(self.ports, self.zones)],
                check=True,
            )
            self.keys = self.dir / "driftwood-cluster"
            self.operator = tomllib.loads((self.keys / "operator.toml").read_text())["token"]
            self.tls = ssl.create_default_context(cafile=self.keys / "ca.pem")
            self.edges = [self.serve(seat) for seat in range(len(self.ports))]
            self.run("status", "--wait", 30, check=True)
        except BaseException:
            self.__exit__()
            raise
        return self

    def serve(self, seat):
        return self.start(BIN / "driftwood", "serve", "app.sql", "--cluster", self.keys, "--edge", seat, *self.options)

    def http(self, path, body=None, token=None, url=None):
        """The status, and the body as text."""
        request = urllib.request.Request(
            (url or self.urls[0]) + path,
            body and json.dumps(body).encode(),
            {"Authorization": f"Bearer {token or self.operator}"},
        )
        opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=self.tls)
        )
        try:
            reply = opener.open(request, timeout=20)
        except urllib.error.HTTPError as error:
            reply = error
        return reply.status, reply.read().decode()

    def ask(self, seat, path, body=None):
        """One edge's answer, which must be a success."""
        status, text = self.http(path, body, url=self.urls[seat])
        assert status == 200, f"{path}: {status} {text}"
        return json.loads(text)

    def cut_off(self, seat):
        """Freezes every other edge, and waits until this one has noticed."""
        for other in self.edges[:seat] + self.edges[seat + 1 :]:
            other.send_signal(signal.SIGSTOP)
        time.sleep(5)

    def memory_mb(self, seat, field="VmRSS"):
        lines = Path(f"/proc/{self.edges[seat].pid}/status").read_text().splitlines()
        return next(int(it.split()[1]) // 1024 for it in lines if it.startswith(field))

    def rows(self, name):
        return [json.loads(it) for it in self.run("export", name, check=True).stdout.split("\n") if it]

    def token(self, subject="phone-1", role="phone"):
        return self.run("token", subject, "--role", role, "--force", check=True).stdout.strip()

    def phone(self, name="phone", urls=None, token=None):
        """Makes a device's folder, and returns a function that runs `driftwood device` on it."""
        profile = dict(edges=urls or self.urls, token=token or self.token(name), ca=(self.keys / "ca.pem").read_text())
        self.file(f"{name}.toml", "".join(f"{k} = {json.dumps(v)}\n" for k, v in profile.items()))
        self.run("device", name, "init", "app.sql", "--profile", f"{name}.toml", check=True)
        return lambda *words, **options: self.run("device", name, "--patience", 5, *words, **options)


def own_network(hosts="", resolv=""):
    """Runs the case again where there is only loopback, with its own names. Needs root and `unshare`."""
    if "CASE_NAMES" not in os.environ:
        with tempfile.TemporaryDirectory(prefix="names-") as names:
            Path(names, "hosts").write_text("127.0.0.1 localhost\n" + hosts)
            Path(names, "resolv.conf").write_text(resolv or "nameserver 127.0.0.1\n")
            script = (
                'ip link set lo up && mount --bind "$CASE_NAMES/hosts" /etc/hosts && '
                'mount --bind "$CASE_NAMES/resolv.conf" /etc/resolv.conf || exit 2; exec "$@"'
            )
            code = subprocess.call(
                ["unshare", "--net", "--mount", "sh", "-c", script, "sh", sys.executable, *sys.argv],
                env=os.environ | {"CASE_NAMES": names},
            )
        sys.exit(code)


ITEMS = """CREATE TABLE items (id BIGINT PRIMARY KEY, name TEXT, stock BIGINT, price DOUBLE PRECISION, active BOOLEAN, picture BYTEA);
CREATE TABLE hits (id TEXT PRIMARY KEY, count COUNTER);
GRANT ALL ON items, hits TO operator; GRANT SELECT ON items TO phone; GRANT INSERT ON hits TO phone;"""


def hit(key, amount=1):
    return {"op": "add", "variable": "hits", "key": [key], "amount": amount}


def hits(cluster, seat, key):
    return cluster.ask(seat, "/v1/read", {"relation": "hits", "key": [key]})["rows"][0]["count"]


def imported(cluster, name, content, *columns):
    """These columns of `items` once only this file is in it, or else the refusal."""
    for row in cluster.rows("items"):
        cluster.run("write", "delete", "items", row["id"], check=True)
    done = cluster.run("import", "items", cluster.file(name, content))
    return done.said if done.returncode else [[row[it] for it in columns] for row in cluster.rows("items")]


def computed(expression):
    """The expression's value in a view, or "refused" if `check` fails or warns."""
    sql = f"CREATE TABLE t (id BIGINT PRIMARY KEY); CREATE VIEW v AS SELECT id, {expression} AS x FROM t; GRANT ALL ON t, v TO operator;"
    with Folder() as f:
        done = f.run("check", f.file("app.sql", sql))
    if done.returncode or "warn" in done.said.lower():
        return "refused"
    with Cluster(sql) as c:
        c.run("write", "insert", "t", "id=1", check=True)
        return c.rows("v")[0]["x"]
