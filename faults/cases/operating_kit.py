"""What the cases about the operator's tools share: a cluster in which each edge has a machine of its own.

The operator's folder is `driftwood-cluster`. Machine N has `mN/cluster`, `mN/data` and `mN/witness`.
"""

import json
import os
import shutil
import socket
import ssl
import subprocess
import tomllib
from pathlib import Path

from kit import BIN, Cluster, Folder, hit, port, until

ADS = """CREATE TABLE campaigns (id TEXT PRIMARY KEY, cap BIGINT NOT NULL);
CREATE TABLE hits (id TEXT PRIMARY KEY, count COUNTER);
CREATE VIEW ads AS SELECT c.id FROM campaigns c LEFT JOIN hits h ON h.id = c.id WHERE h.count < c.cap;
GRANT ALL ON campaigns, hits, ads TO operator; GRANT SELECT ON ads TO phone; GRANT INSERT ON hits TO phone;"""
GROUP = 41000  # Each edge runs in a group of its own, by which a rule of nftables knows its packets.


def campaign(name, cap=100):
    return {"op": "insert", "variable": "campaigns", "row": {"id": name, "cap": cap}}


class Site(Cluster):
    def __init__(self, edges, sql=ADS, program=None, seats=12):
        super().__init__(sql, seats)
        self.count, self.program = edges, program
        self.peers, self.edges, self.mounts = [port() for _ in range(seats)], {}, []

    def __enter__(self):
        Folder.__enter__(self)
        try:
            self.file("app.sql", self.sql)
            subprocess.run(
                [Path(self.program or BIN) / "driftwood", "cluster", "init", *map(self.address, range(self.count))],
                cwd=self.dir,
                env=self.env,
                capture_output=True,
                check=True,
            )
            self.keys = self.dir / "driftwood-cluster"
            self.trust()
            for seat in range(self.count):
                self.give(seat)
                self.serve(seat, self.program)
            self.well()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *failure):
        if os.environ.get("LOGS"):
            for log in sorted(self.dir.glob("m*/log")):
                print(log.parent.name, *log.read_text().splitlines()[-int(os.environ["LOGS"]) :], sep="\n  ")
        for mount in self.mounts:
            subprocess.run(["umount", "--lazy", mount])
        super().__exit__(*failure)

    def trust(self):
        self.operator = tomllib.loads((self.keys / "operator.toml").read_text())["token"]
        self.tls = ssl.create_default_context(cafile=self.keys / "ca.pem")

    def address(self, seat):
        return f"127.0.0.1:{self.ports[seat]},127.0.0.1:{self.peers[seat]}"

    def machine(self, seat):
        return self.dir / f"m{seat}"

    def give(self, seat):
        """Gives a machine its files from the operator's folder."""
        shutil.copytree(self.keys / f"edges/{seat}", self.machine(seat) / f"cluster/edges/{seat}", dirs_exist_ok=True)
        for name in ("cluster.toml", "ca.pem"):
            shutil.copy(self.keys / name, self.machine(seat) / "cluster")

    def serve(self, seat, program=None, env=()):
        words = [
            "serve",
            "../app.sql",
            "--cluster",
            "cluster",
            "--edge",
            str(seat),
            "--data",
            "data",
            "--witness",
            "witness",
        ]
        with open(self.machine(seat) / "log", "ab") as log:
            self.edges[seat] = subprocess.Popen(
                [str(Path(program or BIN) / "driftwood"), *words],
                cwd=self.machine(seat),
                env=self.env | dict(env),
                group=GROUP + seat,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
            )
        self.processes.append(self.edges[seat])

    def kill(self, *seats):
        for seat in seats:
            self.edges[seat].kill()
        for seat in seats:
            self.edges[seat].wait()

    def wipe(self, seat):
        shutil.rmtree(self.machine(seat) / "data", ignore_errors=True)

    def last_words(self, seat):
        return (self.machine(seat) / "log").read_text().splitlines()[-1]

    def well(self, seconds=40):
        self.run("status", "--wait", seconds, check=True)

    def status(self):
        return json.loads(self.run("status", "--json").stdout)

    def get(self, seat, path, body=None, token=None):
        """One edge's answer, or None if it refuses or does not run."""
        try:
            code, text = self.http(path, body, token, self.urls[seat])
        except OSError:
            return None
        return json.loads(text) if code == 200 else None

    def write(self, seat, *ops):
        """Makes one write, and waits until it is safe."""
        stamp = until(lambda: self.get(seat, "/v1/write/prepare", {"ops": ops}))["stamp"]
        commit = lambda: self.get(seat, "/v1/write/commit", {"stamp": stamp, "wait": "safe"}) or {}
        assert until(lambda: commit().get("state") == "safe"), f"a write at edge {seat} did not become safe"

    def count_at(self, seat, key):
        page = self.get(seat, "/v1/read", {"relation": "hits", "key": [key]})
        return page and sum(row["count"] for row in page["rows"])

    def layout(self, seat):
        return self.ask(seat, "/v1/charter")["layout"]

    def folded(self):
        self.well()
        assert until(lambda: not any(it["unfolded_batches"] for it in self.status()["ledgers"].values()))

    def begin_growing(self, *seats):
        """Starts `cluster grow`, and returns its process once the new seats have keys."""
        command = self.start(BIN / "driftwood", "cluster", "grow", *map(self.address, seats))
        assert until(lambda: all((self.keys / f"edges/{it}/key.pem").exists() for it in seats), 30), (
            self.dir / "log"
        ).read_text()
        return command

    def grow(self, *seats):
        command = self.begin_growing(*seats)
        for seat in seats:
            self.give(seat)
            self.serve(seat)
        assert command.wait(60) == 0, (self.dir / "log").read_text()

    def backup(self):
        """Takes a backup, and keeps a copy of the cluster's folder with it."""
        self.folded()
        self.run("backup", "backup", check=True)
        shutil.copytree(self.keys, self.dir / "folder-of-the-backup")

    def fall_back(self):
        """The operator goes on with the backup's copy of the folder. The other is now `other-folder`."""
        self.keys.rename(self.dir / "other-folder")
        shutil.copytree(self.dir / "folder-of-the-backup", self.keys)
        self.trust()

    def restore(self, seats):
        """Runs `restore --all`, and gives these machines their data and the new files."""
        self.run("restore", "backup", "--all", "--data", "restored", check=True)
        for seat in seats:
            self.wipe(seat)
            (self.dir / f"restored/{seat}").rename(self.machine(seat) / "data")
            self.give(seat)

    def split(self, side, other):
        """Drops what edges of the two sides send each other. Clients reach them all. Only for use under `alone`."""
        assert [name for _, name in socket.if_nameindex() if name.startswith(("eth", "en"))] == [], (
            "run this under `alone`"
        )
        rule = lambda a, b: (
            f"meta skgid {{ {', '.join(str(GROUP + it) for it in a)} }} tcp dport {{ {', '.join(str(self.peers[it]) for it in b)} }} drop;"
        )
        rules = f"table inet split {{ chain out {{ type filter hook output priority 0; {rule(side, other)} {rule(other, side)} }}; }}"
        subprocess.run([NFT, "-f", "-"], input=rules, text=True, check=True)

    def mend(self):
        subprocess.run([NFT, "delete", "table", "inet", "split"], check=True)

    def small_disk(self, seat):
        """Moves an edge's data to a volume of 64 MB."""
        self.edges[seat].terminate()
        self.edges[seat].wait()
        data, aside = self.machine(seat) / "data", self.machine(seat) / "aside"
        data.rename(aside)
        data.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "tmpfs", data], check=True)
        self.mounts.append(data)
        shutil.copytree(aside, data, dirs_exist_ok=True)
        self.serve(seat)
        self.well()

    def fill(self, seat):
        """Fills that volume with another file, and writes until the edge has noticed."""
        subprocess.run(["dd", "if=/dev/zero", f"of={self.machine(seat)}/data/filler", "bs=4096"], capture_output=True)
        write = lambda: self.get(seat, "/v1/write", {"ops": [hit(os.urandom(100).hex()) for _ in range(200)]})
        assert until(lambda: not write() and self.ask(seat, "/v1/status")["disk_error"], 60), "the disk did not fill"


NFT = shutil.which("nft", path=os.environ["PATH"] + ":/usr/sbin")


def miss_a_seal_key(c, is_missed):
    """Edge 0 comes back alone after a finished rotation: with its key from before that, if `is_missed`."""
    path = c.machine(0) / "cluster/edges/0/seal.key"
    old = path.read_bytes()
    c.run("rotate", "seal-key", check=True)
    c.run("rotate", "seal-key", "--finish", check=True)
    c.kill(*c.edges)
    if is_missed:
        path.write_bytes(old)
    c.serve(0)
    assert until(lambda: c.get(0, "/v1/status")), "edge 0 did not start"
