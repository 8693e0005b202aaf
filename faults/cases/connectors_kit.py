"""What the cases about `follow`, `export --to` and webhooks share: a real PostgreSQL, and a receiver."""

import glob
import http.server
import json
import os
import queue
import re
import shutil
import signal
import socket
import subprocess
import tempfile
import threading
import time
from pathlib import Path

from kit import BIN, Cluster, port, until

PG = Path(max(glob.glob("/usr/lib/postgresql/*/bin")))
# `cargo xtask faults` installs it there. It is outside the checkout, which the user `postgres` may be unable to read.
PG_18 = Path("/var/cache/driftwood/postgresql-18/bin")
AS_OWNER = dict(user="postgres", group="postgres") if os.getuid() == 0 else {}
for name in [it for it in os.environ if it.startswith("PG") or it.lower().endswith("_proxy")]:
    del os.environ[name]

CAMPAIGNS = "CREATE TABLE campaigns (id BIGINT PRIMARY KEY, cap BIGINT);"
FOLLOWED = CAMPAIGNS + "GRANT ALL ON campaigns TO operator;"
PUBLISHED = CAMPAIGNS + "CREATE PUBLICATION catalog FOR TABLE campaigns;"
BILLING = (
    FOLLOWED
    + """CREATE TABLE billing (game TEXT PRIMARY KEY, count COUNTER) WITH (export = 'only');
GRANT ALL ON billing TO operator; GRANT INSERT ON billing TO phone;"""
)
CAPPED = """CREATE TABLE campaigns (id BIGINT PRIMARY KEY, contract BIGINT NOT NULL);
CREATE TABLE contracts (id BIGINT PRIMARY KEY, spent BOOLEAN NOT NULL);
CREATE VIEW capped AS SELECT c.id FROM campaigns c JOIN contracts k ON k.id = c.contract WHERE k.spent;
GRANT ALL ON campaigns, contracts, capped TO operator;"""


class Postgres:
    """A server of its own, with the database `postgres`. With `standby_of`, a streaming copy of another."""

    def __init__(self, *settings, encoding="UTF8", standby_of=None, through=None, name="standby", at=None):
        self.settings, self.encoding, self.primary, self.through, self.name = (
            settings,
            encoding,
            standby_of,
            through,
            name,
        )
        self.port, self.process = at or port(), None
        self.url = f"postgres://postgres@127.0.0.1:{self.port}/postgres"

    def __enter__(self):
        self.dir = Path(tempfile.mkdtemp(prefix="case-pg-"))
        self.data = self.own(self.dir) / "data"
        lines = [
            f"port = {self.port}",
            "listen_addresses = '127.0.0.1'",
            f"unix_socket_directories = '{self.dir}'",
            "wal_level = logical",
            "shared_buffers = 32MB",
            *self.settings,
        ]
        if self.primary:
            self.tool(
                "pg_basebackup", "-h", self.primary.dir, "-p", self.primary.port, "-U", "postgres", "-c", "fast", "-N"
            )
            (self.data / "standby.signal").touch()
            lines.append(
                f"primary_conninfo = 'host=127.0.0.1 port={self.through or self.primary.port} user=postgres application_name={self.name}'"
            )
        else:
            self.tool("initdb", "-U", "postgres", "-A", "trust", "-E", self.encoding, "--locale=C", "-N")
        with open(self.data / "postgresql.conf", "a") as file:
            file.write("\n".join(lines) + "\n")
        return self.start()

    def __exit__(self, *_):
        self.crash()
        shutil.rmtree(self.dir)

    def own(self, path):
        AS_OWNER and shutil.chown(path, **AS_OWNER)
        return path

    def tool(self, name, *words):
        subprocess.run(
            [PG / name, "-D", self.data, *map(str, words)], cwd="/", check=True, stdout=subprocess.DEVNULL, **AS_OWNER
        )

    def start(self):
        with open(self.dir / "log", "ab") as log:
            self.process = subprocess.Popen(
                [PG / "postgres", "-D", self.data], cwd="/", stdout=log, stderr=log, **AS_OWNER
            )
        assert until(lambda: self.psql("SELECT 1").returncode == 0, 60), (self.dir / "log").read_text()
        return self

    def crash(self):
        self.process.send_signal(signal.SIGQUIT)
        self.process.wait()

    def command(self, url=None):
        return [
            PG / "psql",
            "-XAtqw",
            "-v",
            "ON_ERROR_STOP=1",
            url or f"host={self.dir} port={self.port} user=postgres client_encoding=UTF8",
        ]

    def psql(self, text, url=None, env=None, timeout=60):
        return subprocess.run(
            self.command(url), input=text, env=env, capture_output=True, encoding="utf-8", timeout=timeout
        )

    def sql(self, text, **options):
        """What psql prints for statements that must succeed."""
        done = self.psql(text, **options)
        assert done.returncode == 0, f"{text[:200]}: {done.stderr}"
        return done.stdout.strip()

    def set(self, name, value):
        self.sql(f"ALTER SYSTEM SET {name} = '{value}'; SELECT pg_reload_conf();")
        assert until(lambda: self.sql(f"SHOW {name}") == value)

    def serve_tls(self, certificate, key, rule="hostssl all all all scram-sha-256"):
        """From now on, TCP needs TLS and the password `secret`."""
        for source, name in ((certificate, "server.crt"), (key, "server.key")):
            self.own(Path(shutil.copy(source, self.data / name))).chmod(0o600)
        (self.data / "pg_hba.conf").write_text(f"local all all trust\n{rule}\n")
        self.sql("ALTER ROLE postgres PASSWORD 'secret'")
        self.set("ssl", "on")
        time.sleep(0.3)

    def billing(self):
        rows = self.psql("SELECT game, count FROM billing").stdout.splitlines()
        return {game: int(count) for game, count in (it.split("|") for it in rows)}


class Divisible(Cluster):
    """A cluster whose links between edges can be cut. Call `own_network()` first. Needs nft and setpriv."""

    def serve(self, seat):  # The group tells nft which edge has sent a packet.
        return self.start(
            "setpriv",
            "--keep-groups",
            "--regid",
            7000 + seat,
            BIN / "driftwood",
            "serve",
            "app.sql",
            "--cluster",
            self.keys,
            "--edge",
            seat,
        )

    def split(self, *side):
        peers = list(enumerate(re.findall(r'peer = "127.0.0.1:(\d+)"', (self.keys / "cluster.toml").read_text())))
        rules = [
            f"meta skgid {7000 + a} tcp dport {to} drop;"
            for a, _ in peers
            for b, to in peers
            if (a in side) != (b in side)
        ]
        assert rules
        subprocess.run(
            ["nft", "table ip split { chain out { type filter hook output priority 0; %s }; }" % " ".join(rules)],
            check=True,
        )

    def heal(self):
        subprocess.run(["nft", "delete table ip split"], check=True)


def service(cluster, *words):
    """Starts `driftwood`. `.said()` is all that it has printed."""
    path = cluster.dir / f"service-{len(cluster.processes)}.log"
    with open(path, "wb") as log:
        process = subprocess.Popen(
            [str(BIN / "driftwood"), *map(str, words)],
            cwd=cluster.dir,
            env=cluster.env,
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=log,
        )
    cluster.processes.append(process)
    process.said = lambda: " ".join(path.read_text().split())
    return process


def follow(cluster, url, *options, wait=True):
    follower = service(cluster, "follow", url, "--publication", "catalog", *options)
    assert not wait or until(lambda: "Following" in follower.said() or follower.poll() is not None, 40), follower.said()
    return follower


def bill(cluster, game, amount, seat=0):
    assert (
        "Safe"
        in cluster.run(
            "write", "add", "billing", game, "--amount", amount, "--at", seat, "--patience", 20, check=True
        ).said
    )


def certificate(folder, name, host=None, signer=None, extensions=True):
    """Makes NAME.crt and NAME.key with openssl, and returns their paths. Without a signer it signs itself."""
    crt, key = folder / f"{name}.crt", folder / f"{name}.key"
    openssl = lambda *words, **options: (
        subprocess.run(["openssl", *words], check=True, capture_output=True, **options).stdout
    )
    new = ["req", "-new", "-nodes", "-keyout", key, "-subj", f"/CN={host or name}"]
    new += ["-addext", f"subjectAltName=DNS:{host}"] if host and extensions else []
    if signer:
        openssl(
            "x509",
            "-req",
            "-days",
            "30",
            "-CA",
            signer[0],
            "-CAkey",
            signer[1],
            "-CAcreateserial",
            "-out",
            crt,
            *(["-copy_extensions", "copy"] if extensions else []),
            input=openssl(*new),
        )
    else:
        openssl(*new, "-x509", "-days", "30", "-out", crt)
    return crt, key


def delayed(target, seconds):
    """A port that passes on to `target`, with this delay each way. A target in a list may be changed."""
    listener = socket.create_server(("127.0.0.1", port()))
    spawn = lambda work, *args: threading.Thread(target=work, args=args, daemon=True).start()

    def read(source, line):
        try:
            while data := source.recv(65536):
                line.put((time.monotonic() + seconds, data))
        except OSError:
            pass
        line.put((0, b""))

    def write(line, sink):
        try:
            while (item := line.get())[1]:
                time.sleep(max(0, item[0] - time.monotonic()))
                sink.sendall(item[1])
            sink.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass

    def accept():
        while True:
            near, far = listener.accept()[0], socket.socket()
            far.connect_ex(("127.0.0.1", target[0] if isinstance(target, list) else target))
            for source, sink in ((near, far), (far, near)):
                sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                spawn(read, source, line := queue.Queue())
                spawn(write, line, sink)

    spawn(accept)
    return listener.getsockname()[1]


class Receiver(http.server.ThreadingHTTPServer):
    """Answers 503 until `is_up`. `ids` has the column `id` of each row that it has taken, and `gaps` each report of one."""

    request_queue_size = 64

    def __init__(self, at=None):
        self.is_up, self.ids, self.gaps = False, set(), []
        super().__init__(("127.0.0.1", at or port()), self.Handler)
        self.url = f"http://127.0.0.1:{self.server_port}/"

    def run(self):
        threading.Thread(target=self.serve_forever, daemon=True).start()
        return self

    def handle_error(self, *_):
        pass

    def drain(self, cluster, count):
        """Takes events until it has `count`, or for 5 s none has waited at any edge. Returns how many it has."""
        self.is_up = True
        waits = lambda: any(waiting(cluster, seat) for seat, it in enumerate(cluster.edges) if it.poll() is None)
        time.sleep(3)
        assert until(lambda: len(self.ids) == count or not until(waits, 5), 200), f"{len(self.ids)} events so far"
        return len(self.ids)

    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_POST(self):
            event, is_up = json.loads(self.rfile.read(int(self.headers["content-length"]))), self.server.is_up
            if is_up and event["type"] == "rows.missed":
                self.server.gaps.append(event["data"])
            elif is_up:
                self.server.ids.add(event["data"]["row"]["id"])
            self.wfile.write(b"HTTP/1.1 %d X\r\ncontent-length: 0\r\n\r\n" % (200 if is_up else 503))


def waiting(cluster, seat):
    """How many events of webhooks wait at one edge."""
    return sum(it["waiting"] for it in cluster.ask(seat, "/v1/status").get("webhooks", []))


def pass_through_view(cluster, count, senders):
    """`count` rows enter `capped`, are recorded by these senders, and leave it."""
    cluster.run(
        "import",
        "campaigns",
        "--format",
        "csv",
        "--patience",
        30,
        input="id,contract\n" + "".join(f"{n},1\n" for n in range(count)),
        check=True,
    )
    cluster.run("write", "insert", "contracts", "id=1", "spent=true", check=True)
    assert until(lambda: all(waiting(cluster, it) == count for it in senders), 90)
    cluster.run("write", "update", "contracts", 1, "spent=false", check=True)
    cluster.run("status", "--wait", 30, check=True)
