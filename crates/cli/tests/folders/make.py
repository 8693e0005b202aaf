#!/usr/bin/env python3
"""Writes version-N.tar.xz: the folders that a cluster and two phones leave when they are killed.

    git worktree add /tmp/old f6d1824 && (cd /tmp/old && cargo build --release)
    python3 make.py /tmp/old/target/release/driftwood 2

Version 3 was made in the same way by 33c14bf, version 6 by 9cbd458, version 7 by 64657575,
version 8 by 359c24dc, version 9 by b61d631c, and version 10 by c662031f and, as `10-of-2c0f1acd`, by 2c0f1acd.
Version 11 was made by 6d29e789. Its rows are in the fault case `rows-of-storage-version-11-open-whole`.

`old_folders.rs` checks that each archive has every kind of record.

Do not run it again to make a test pass: the point of the folders is that they never change.
"""

import base64, json, os, pathlib, shutil, socket, sqlite3, ssl, subprocess, sys, tarfile, tempfile
import threading, time, tomllib, urllib.request

DRIFTWOOD = os.path.abspath(sys.argv[1])
ARCHIVE = pathlib.Path(__file__).resolve().with_name(f"version-{sys.argv[2]}.tar.xz")
SQL = (ARCHIVE.parents[4] / "examples/pinecrest/app.sql").read_text()
LATER_SQL = SQL + """
CREATE SET seen (campaign BIGINT);
CREATE VIEW either AS SELECT c.id FROM campaigns c, contracts k
WHERE (c.contract = k.id AND c.id = 1) OR (c.contract = k.id AND c.id = 2);
GRANT SELECT, INSERT ON seen TO phone;
GRANT SELECT ON either TO phone;
GRANT ALL ON seen, either TO operator;
"""
# Of two addresses for a seat the greater wins, and as text this host is less than "127.0.0.1:". So a
# test can move the edges to any ports there, and the peers' host keeps their certificates good.
HOST = "127.0.0.10"
ADDRESSES = [f"{HOST}:{7400 + 2 * n},127.0.0.1:{7401 + 2 * n}" for n in range(6)]
edges = {}


def run(line, input=None, check=True):
    done = subprocess.run([DRIFTWOOD, *line.split()], input=input, text=True, stdout=subprocess.PIPE)
    assert done.returncode == 0 or not check, (line, done.stdout)
    return done.stdout


def start(*seats):
    for seat in seats:
        line = f"serve app.sql --cluster driftwood-cluster --edge {seat} --exit-with-parent"
        quiet = dict(stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        edges[seat] = subprocess.Popen([DRIFTWOOD, *line.split()], stdin=subprocess.PIPE, **quiet)


def kill(*seats):
    for seat in seats:
        edges[seat].kill()
        edges[seat].wait()


def post(path, body):
    profile = tomllib.loads(pathlib.Path("driftwood-cluster/operator.toml").read_text())
    headers = {"Authorization": f"Bearer {profile['token']}", "Content-Type": "application/json"}
    request = urllib.request.Request(f"https://{HOST}:7400{path}", json.dumps(body).encode(), headers)
    context = ssl.create_default_context(cadata=profile["ca"])
    context.verify_flags &= ~ssl.VERIFY_X509_STRICT
    return json.load(urllib.request.urlopen(request, context=context))


def prepare(*ops):
    return post("/v1/write/prepare", {"ops": ops})["stamp"]


def add(campaign, amount):
    return {"op": "add", "variable": "impressions", "key": [campaign], "amount": amount}


def campaigns(ids, contract, payload_bytes):
    payload = lambda id: base64.b64encode(bytes([id]) * payload_bytes).decode()
    rows = ({"id": id, "contract": contract, "cap": 10_000, "payload": payload(id)} for id in ids)
    run("import campaigns --format jsonl", "\n".join(map(json.dumps, rows)))


def relay_that_breaks(after_bytes):
    """The URL of a relay to edge 0, which passes on one connection until so much has come down."""
    listener = socket.create_server(("127.0.0.1", 0))

    def pump(source, sink, left):
        while left > 0 and (chunk := source.recv(min(left, 65536))):
            sink.sendall(chunk)
            left -= len(chunk)
        sink.shutdown(socket.SHUT_WR)

    def serve():
        phone, edge = listener.accept()[0], socket.create_connection((HOST, 7400))
        listener.close()
        threading.Thread(target=pump, args=(phone, edge, 1 << 30), daemon=True).start()
        pump(edge, phone, after_bytes)

    threading.Thread(target=serve, daemon=True).start()
    return f"https://127.0.0.1:{listener.getsockname()[1]}"


def records(folder, prefix):
    """The values under a prefix, read from a copy so that the log stays as it was left."""
    with tempfile.TemporaryDirectory() as copy:
        shutil.copytree(folder, copy, dirs_exist_ok=True)
        rows = sqlite3.connect(f"{copy}/driftwood.db").execute("SELECT key, value FROM entries")
        return [value for key, value in rows if key.startswith(bytes(prefix))]


def main():
    pathlib.Path("app.sql").write_text(SQL)
    pathlib.Path("later.sql").write_text(LATER_SQL)
    run(f"cluster init {' '.join(ADDRESSES)}")
    start(*range(6))
    run("status --wait 60")
    run("apply later.sql")
    for contract in [1, 9]:
        run(f"write insert contracts id={contract} active={str(contract == 1).lower()}")
    campaigns(range(1, 5), contract=1, payload_bytes=2000)
    # Enough for a checkpoint now, and for a download in three pieces later.
    campaigns(range(100, 172), contract=9, payload_bytes=64_000)

    # Ledger 1 publishes 5, loses its disks, and is sealed.
    run("write add impressions 1 --amount 5 --at 3")
    run("status --wait 60")
    kill(3, 4, 5)
    for seat in [3, 4, 5]:
        shutil.rmtree(f"driftwood-cluster/data/{seat}")
    start(3, 4, 5)
    while "sealed" not in run("ledger seal 1", check=False):
        time.sleep(1)

    for phone in ["phone", "new-phone"]:
        run(f"token {phone} --role phone --home 0 --save profile.toml")
        run(f"device {phone} init later.sql --profile profile.toml")
    # Folded.
    run("device phone add impressions" + " 1" * 100)
    run("device phone insert seen 1")
    run("device phone sync --at 0")
    time.sleep(7)
    run("device phone sync --at 0")
    run("status --wait 60")
    run("backup backup")

    # Safe, but with a keeper away not folded.
    kill(2)
    run("device phone add impressions 2 --amount 20")
    run("device phone sync --at 0")
    committed = prepare(add(3, 7))
    token = post("/v1/write/commit", {"stamp": committed})["token"]
    contract = {"op": "insert", "variable": "contracts", "row": {"id": 2, "active": True}}
    prepared = prepare(add(3, 30), contract)
    watch = subprocess.Popen([DRIFTWOOD, *"watch contracts --json --at 0".split()], stdout=subprocess.PIPE)
    cursor = next(it for it in map(json.loads, watch.stdout) if it["event"] == "current")["cursor"]
    watch.kill()
    held = dict(committed=committed, prepared=prepared, token=token, cursor=cursor)
    pathlib.Path("held-by-clients.json").write_text(json.dumps(held, indent=2))

    # Edits in the log, of which the phone gets one piece.
    run("write delete campaigns 4 --at 0")
    run("write update contracts 9 active=true --at 0")
    time.sleep(1)
    pieces = len(records("phone", [19, 1]))
    run(f"device phone sync --at {relay_that_breaks(3 << 20)}", check=False)
    assert len(records("phone", [19, 1])) > pieces
    status = json.loads(run("device phone status --json"))
    assert (status["safe"], status["folded"], status["holds"]["ads"]) == (102, 101, 4), status

    # On edge 0 alone.
    kill(1, 3, 4, 5)
    run("write insert campaigns id=5 contract=1 cap=10000 payload=NQ== --saved --at 0")
    run("write add impressions 5 --amount 9 --saved --at 0")
    kill(0)
    # Unsent.
    run("device phone add impressions" + " 2" * 70)
    run("device phone insert seen 2")
    run("device new-phone add impressions 3 --amount 400")

    os.remove("profile.toml")
    with tarfile.open(ARCHIVE, "w:xz") as archive:
        for name in sorted(os.listdir()):
            archive.add(name)


with tempfile.TemporaryDirectory() as desk:
    os.chdir(desk)
    os.environ["DRIFTWOOD_WITNESS_DIR"] = f"{desk}/witnesses"
    main()
