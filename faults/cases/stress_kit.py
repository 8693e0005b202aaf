"""What the cases on storage and on memory share."""

import http.client
import itertools
import json
import os
import resource
import socket
import threading
import time
import types

from kit import until

resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
POD_MB = 1024  # An edge's limit in deploy/kubernetes/driftwood.yaml.


class Gauge:
    """Follows an edge's memory from now on, and kills it beyond `cap_mb`, as its container would."""

    def __init__(self, cluster, seat=0, cap_mb=POD_MB):
        self.cluster, self.seat, self.cap_mb, self.edge = cluster, seat, cap_mb, cluster.edges[seat]
        self.before = self.peak = cluster.memory_mb(seat)
        self.killed = False
        threading.Thread(target=self._follow, daemon=True).start()

    def _follow(self):
        while not self.killed and self.cluster.edges[self.seat] is self.edge:
            try:
                self.peak = max(self.peak, self.cluster.memory_mb(self.seat))
            except (OSError, StopIteration):
                return
            if self.peak > self.cap_mb:
                self.killed = True
                self.edge.kill()
            time.sleep(0.02)

    @property
    def growth(self):
        return self.peak - self.before

    def __str__(self):
        return f"{self.before} MB grew to {self.peak} MB" + (
            ", and the edge was killed at its limit" if self.killed else ""
        )


def insert(table, **row):
    return {"op": "insert", "variable": table, "row": row}


def call(cluster, path, body=None, seat=0, token=None, timeout=100):
    """The status and the body, or 0 and the error if there was no answer. `body` may be bytes."""
    link = http.client.HTTPSConnection("127.0.0.1", cluster.ports[seat], context=cluster.tls, timeout=timeout)
    try:
        body = json.dumps(body, separators=",:").encode() if isinstance(body, dict) else body
        link.request("POST" if body else "GET", path, body, {"Authorization": f"Bearer {token or cluster.operator}"})
        reply = link.getresponse()
        return reply.status, reply.read().decode()
    except (OSError, http.client.HTTPException) as error:
        return 0, repr(error)
    finally:
        link.close()


def connect(cluster, sends, tls=True):
    """A connection to edge 0 that has sent these bytes, and takes little at a time. None if it was turned away."""
    link = socket.socket()
    link.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16384)
    link.settimeout(10)
    try:
        link.connect(("127.0.0.1", cluster.ports[0]))
        link = cluster.tls.wrap_socket(link, server_hostname="127.0.0.1") if tls else link
        link.sendall(sends)
        return link
    except OSError:
        link.close()


def listen(cluster, relation, token=None):
    return connect(
        cluster,
        f"GET /v1/relations/{relation}/changes HTTP/1.1\r\nHost: edge\r\n"
        f"Authorization: Bearer {token or cluster.operator}\r\n\r\n".encode(),
    )


def kill(cluster, seat=0):
    cluster.edges[seat].kill()
    cluster.edges[seat].wait()


def start(cluster, seat=0, seconds=20):
    """Starts an edge again. Says "ready", "not ready", or with which words it ended."""
    edge = cluster.edges[seat] = cluster.serve(seat)
    is_ready = lambda: call(cluster, "/ready", seat=seat, timeout=5)[0] == 200
    until(lambda: edge.poll() is not None or is_ready(), seconds)
    if edge.poll() is not None:
        return (cluster.dir / "log").read_text().strip().splitlines()[-1]
    return "ready" if is_ready() else "not ready"


def frames(log, first=0, count=1 << 20):
    """Of frames of SQLite's log: whether each ends a commit, and whether it was written since the log last started again."""
    with open(log, "rb", buffering=0) as file:
        salt, end = file.read(24)[16:], min(first + count, (log.stat().st_size - 32) // 4120)
        heads = [os.pread(file.fileno(), 16, 32 + 4120 * n) for n in range(first, end)]
    return [types.SimpleNamespace(is_commit=it[4:8] != bytes(4), is_new=it[8:] in (salt, bytes(8))) for it in heads]


def kill_in_a_large_write(cluster, log, has_begun):
    """Sends a write of 7.5 MB, and kills the edge once part of it is in the log. None of it has been synced."""
    body = {"ops": [insert("items", id=1_000_000 + n, name="y" * 3000) for n in range(2500)]}
    before, writer = log.stat().st_mtime_ns, threading.Thread(target=call, args=(cluster, "/v1/write", body))
    writer.start()
    while writer.is_alive() and not (log.stat().st_mtime_ns != before and has_begun()):
        time.sleep(0.0001)
    kill(cluster)
    writer.join()
    last = list(itertools.takewhile(lambda it: it.is_new, frames(log)))[-1]
    assert not last.is_commit, "the kill came too late"
