"""What the cases about returning phones share: Pinecrest at its real size, with a model of its tables, and a small
disk.
"""

import base64
import random
import select
import shutil
import socket
import subprocess
import threading
import time
from contextlib import suppress
from pathlib import Path

from devices_kit import Game, Link, insert, write
from kit import Cluster

PINECREST = Path("examples/pinecrest/app.sql").read_text()


class Pinecrest(Cluster):
    """Edges with 40,000 campaigns under 12,000 contracts. `contracts` and `campaigns` say what has been written."""

    def __init__(self, edges=3, campaigns=40000, seed=1, **options):
        super().__init__(PINECREST, edges, **options)
        self.size, self.random, self.contracts, self.campaigns = campaigns, random.Random(seed), {}, {}

    def __enter__(self):
        super().__enter__()
        self.edit([self.contract(n, n % 5 > 0) for n in range(self.size * 3 // 10)])
        self.edit([self.campaign(n) for n in range(self.size)])
        return self

    def contract(self, n, active):
        self.contracts[n] = active
        return insert("contracts", id=n, active=active)

    def campaign(self, n, cap=1000, contract=None):
        row = dict(
            id=n,
            contract=self.random.randrange(len(self.contracts)) if contract is None else contract,
            cap=cap,
            payload=base64.b64encode(self.random.randbytes(200)).decode(),
        )
        self.campaigns[n] = row
        return insert("campaigns", **row)

    def edit(self, ops, seat=0):
        for at in range(0, len(ops), 1000):
            write(self, *ops[at : at + 1000], seat=seat)

    def renew(self, count, seat=0):
        """Gives so many campaigns a new payload."""
        self.edit([self.campaign(n) for n in self.random.sample(sorted(self.campaigns), count)], seat)

    def ads(self):
        return sorted(n for n, row in self.campaigns.items() if self.contracts[row["contract"]])


class SmallDisk:
    """A tmpfs of its own for one phone, at `name` in the cluster's folder. Needs root."""

    def __init__(self, cluster, name, kb):
        self.path, self.kb = cluster.dir / name, kb

    def __enter__(self):
        self.path.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={self.kb}k", "tmpfs", self.path], check=True)
        return self

    def __exit__(self, *_):
        subprocess.run(["umount", "-l", self.path], check=True)

    def leave_free(self, kb):
        """Another application takes all the room but this."""
        (self.path / "photos").unlink(missing_ok=True)
        with suppress(OSError):
            (self.path / "photos").write_bytes(bytes(max(0, shutil.disk_usage(self.path).free - kb * 1024)))

    def sizes_kb(self):
        return {it.name: it.stat().st_blocks // 2 for it in self.path.rglob("driftwood.db*")} | {
            "free": shutil.disk_usage(self.path).free // 1024
        }


def game_on(disk, cluster):
    """A game that holds `ads`, with its folder and its witness on `disk`, and its log elsewhere."""
    (disk.path / "phone.log").symlink_to(cluster.dir / "phone.log")
    return Game(cluster, f"{disk.path.name}/phone", token=cluster.token(), holds=["ads"])


class SlowLink:
    """A TCP relay to one edge that carries so many bytes of replies a second. `has_pack` is set once a pack is asked for."""

    def __init__(self, edge_port, rate):
        self.edge_port, self.rate, self.has_pack = edge_port, rate, threading.Event()
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.url = f"https://127.0.0.1:{self.listener.getsockname()[1]}"
        threading.Thread(target=Link.accept, args=(self,), daemon=True).start()

    def relay(self, phone):
        with suppress(OSError), phone, socket.create_connection(("127.0.0.1", self.edge_port)) as edge:
            while True:
                for side in select.select([phone, edge], [], [])[0]:
                    if not (data := side.recv(1 << 13)):
                        return
                    (edge if side is phone else phone).sendall(data)
                    if side is edge:
                        time.sleep(len(data) / self.rate)
                    elif data.startswith(b"GET "):
                        self.has_pack.set()


class DroppingLink:
    """One phone's link to every edge. Once `lasts` is set, it has 2 Mbit/s, drops after each so many bytes, and is back at once."""

    def __init__(self, cluster, lasts=None):
        self.lasts, self.carried, self.since_drop, self.drops, self.urls = lasts, 0, 0, 0, []
        for edge_port in cluster.ports:
            listener = socket.create_server(("127.0.0.1", 0))
            self.urls.append(f"https://127.0.0.1:{listener.getsockname()[1]}")
            threading.Thread(target=self.accept, args=(listener, edge_port), daemon=True).start()

    def accept(self, listener, edge_port):
        while True:
            threading.Thread(target=self.relay, args=(listener.accept()[0], edge_port), daemon=True).start()

    def relay(self, phone, edge_port):
        with suppress(OSError), phone, socket.create_connection(("127.0.0.1", edge_port)) as edge:
            while True:
                for side in select.select([phone, edge], [], [])[0]:
                    if not (data := side.recv(1 << 12)):
                        return
                    (edge if side is phone else phone).sendall(data)
                    if self.lasts:
                        self.carried, self.since_drop = self.carried + len(data), self.since_drop + len(data)
                        time.sleep(len(data) / 250_000)
                        if self.since_drop >= self.lasts:
                            self.since_drop, self.drops = 0, self.drops + 1
                            return


def shown(campaign, amount=1):
    return {"op": "add", "variable": "impressions", "key": [campaign], "amount": amount}


def reboot(phone):
    """The phone loses power, and with it a witness that is in memory."""
    phone.process.kill()
    phone.process.wait()
    for witness in (phone.cluster.dir / "witness").glob("*.witness"):
        with suppress(FileNotFoundError):
            if witness.read_bytes().endswith(f"/{phone.name}".encode()):
                witness.unlink()
    phone.open()
