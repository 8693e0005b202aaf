"""Times a table that devices write, through the command, HTTP and the Python SDK, beside SQLite.

Every write also goes to SQLite, and the rows are compared. See docs/reference/lab.md.
"""

import argparse
import csv
import http.client
import importlib
import json
import shutil
import ssl
import subprocess
import sys
import tempfile
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from bench import APP, REPEATS, Bench, Form, check

BY_SITE = "SELECT site, COUNT(*) AS forms FROM forms GROUP BY site"
CHANGE = "CREATE VIEW by_site AS " + BY_SITE + "; GRANT SELECT ON by_site TO operator;"


def fill(bench: Bench, rows: int) -> None:
    forms = bench.draw(rows)
    with open(bench.folder / "in.csv", "w", newline="") as file:
        csv.writer(file, quoting=csv.QUOTE_NONNUMERIC).writerows([Form._fields, *forms])
    bench.time("import", lambda: bench.run("import", "forms", "in.csv"), lambda: bench.write_sqlite("insert", forms))
    bench.run("status", "--wait=120")


def time_http(bench: Bench, options: argparse.Namespace) -> None:
    trust = ssl.create_default_context(cadata=bench.profile["ca"])
    edge = http.client.HTTPSConnection(bench.profile["edges"][0].removeprefix("https://"), context=trust)
    headers = {"authorization": f"Bearer {bench.profile['token']}"}

    def post(route: str, **body: object) -> Any:
        edge.request("POST", route, json.dumps(body).encode(), headers)
        if "error" in (reply := json.load(edge.getresponse())):
            raise RuntimeError(reply)
        return reply

    def write(verb: str, forms: Sequence[Form]) -> None:
        change = {"set": {"done": True, "site": -1}} if verb == "update" else {}
        fields = ({"row": it._asdict()} if verb == "insert" else {"key": it[:2], **change} for it in forms)
        post("/v1/write", wait="safe", ops=[{"op": verb, "variable": "forms", **it} for it in fields])

    def read(**request: object) -> list[Form]:
        pages = [post("/v1/read", relation="forms", **request)]
        while pages[-1]["next"]:
            pages.append(post("/v1/read", relation="forms", after=pages[-1]["next"], **request))
        return [Form(**row) for page in pages for row in page["rows"]]

    def snapshot() -> int:
        edge.request("GET", "/v1/relations/forms/changes", headers=headers)
        lines = iter(edge.getresponse().readline, b"event: current\n")
        return sum(len(json.loads(line[5:]).get("added", [])) for line in lines if line.startswith(b"data:"))

    for step in bench.time_writes("HTTP", options.most, 2000, write):
        if step.startswith("update"):
            check(read(search="site = -1", limit=100_000), bench.select("SELECT * FROM forms WHERE site = -1"))
    time_keys(bench, "HTTP", lambda key: read(key=key))
    rows = bench.time("HTTP: read all", lambda: read(limit=100_000), bench.select)
    check(rows, bench.select())
    answer = bench.time("HTTP: query, GROUP BY", lambda: post("/v1/query", sql=BY_SITE), lambda: bench.select(BY_SITE))
    check(len(answer["rows"]), len(bench.select(BY_SITE)))
    check(bench.time("HTTP: stream's snapshot", snapshot, bench.select), len(rows))
    edge.close()


def time_keys(bench: Bench, name: str, read: Any) -> None:
    keys = bench.random.choices(bench.select("SELECT team, id FROM forms"), k=REPEATS)

    def select(key: tuple[int, str]) -> list[Any]:
        return bench.sqlite.execute("SELECT * FROM forms WHERE team = ? AND id = ?", key).fetchall()

    check(bench.time_each(f"{name}: read a key", keys, read, select), select(keys[-1]))


def time_python(bench: Bench, options: argparse.Namespace) -> None:
    bundle = [options.programs / "bundle", options.programs / "libdriftwood_sdk.so", bench.folder / "sdk"]
    subprocess.run(bundle, check=True, capture_output=True)
    sys.path.insert(0, str(bench.folder / "sdk/python"))
    sdk = importlib.import_module("driftwood")
    token = bench.run("token", "tablet", "--role=worker", "--claim=team=0").strip()

    def open_device() -> Any:
        return sdk.Device(
            bench.folder / "device", witness_folder=bench.folder / "witness", sql=APP.read_text(), token=token,
            edges=bench.profile["edges"][:1], ca_pem=bench.profile["ca"], sync_interval=None, patience=600,
        )

    def sync() -> None:
        while not ((report := device.sync().result()).safe and report.current):
            pass

    def write(verb: str, forms: Sequence[Form]) -> None:
        if verb == "insert":
            device.write(*(sdk.Write.insert_row("forms", it._asdict()) for it in forms))
        elif verb == "update":
            device.write(*(sdk.Write.update_row("forms", it[:2], {"done": True, "site": -1}) for it in forms))
        else:
            device.write(*(sdk.Write.delete_row("forms", it[:2]) for it in forms))

    def listen() -> Any:
        with device.changes("forms") as changes:
            return next(changes).added

    device = open_device()
    device.subscribe("forms")
    device.subscribe("to_do")
    bench.time("Python: first sync", sync)
    for step in bench.time_writes("Python", options.most, 1000, write):
        bench.time(f"Python: sync after {step}", sync)
        check(device.rows("forms"), bench.select())
    bench.time_each("Python: sync, nothing new", range(5), lambda _: sync())
    time_keys(bench, "Python", lambda key: device.rows("forms", key))
    check(bench.time("Python: read all", lambda: device.rows("forms"), bench.select), bench.select())
    answer = bench.time("Python: query, GROUP BY", lambda: device.query(BY_SITE), lambda: bench.select(BY_SITE))
    check(sorted(answer), bench.select(BY_SITE))
    check(bench.time("Python: listener's first change", listen, bench.select), bench.select())
    device.close()
    device = bench.time("Python: open", open_device, bench.select)
    device.close()


def time_commands(bench: Bench, options: argparse.Namespace) -> None:
    def copy() -> None:
        bench.sqlite.execute("VACUUM INTO ?", [str(bench.folder / "copy.db")])

    def export() -> None:
        bench.run("export", "forms", "out.csv")

    def write_csv() -> None:
        with open(bench.folder / "floor.csv", "w", newline="") as file:
            csv.writer(file).writerows(bench.sqlite.execute("SELECT * FROM forms"))

    bench.run("status", "--wait=120")
    bench.time_each("status", range(3), lambda _: bench.run("status"))
    bench.time("export", export, write_csv)
    exported = (bench.folder / "out.csv").read_text()
    check(exported.count("\n") - 1, len(bench.select()))
    bench.time("backup", lambda: bench.run("backup", "backup"), copy)
    (bench.folder / "next.sql").write_text(APP.read_text() + CHANGE)
    bench.time("apply, of a new view", lambda: bench.run("apply", "next.sql"), lambda: bench.select(BY_SITE))
    bench.stop()
    bench.time("start, of three edges", bench.start)
    bench.stop()
    shutil.rmtree(bench.folder / "driftwood-cluster/data")
    bench.time("restore --all", lambda: bench.run("restore", "backup", "--all"))
    bench.start()
    export()
    check((bench.folder / "out.csv").read_text(), exported)


def main() -> None:
    parts = {"http": time_http, "python": time_python, "commands": time_commands}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("programs", type=lambda it: Path(it).resolve(), help="a release build of the workspace")
    parser.add_argument("--rows", type=int, default=200_000, help="how many the table has to begin with")
    parser.add_argument("--most", type=int, default=100_000, help="the rows of the largest writes")
    parser.add_argument("--only", choices=parts, nargs="+", default=list(parts))
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    print(f"{'In milliseconds':<36}{'Driftwood':>12}{'SQLite':>12}{'client CPU':>12}{'edges CPU':>12}")
    with tempfile.TemporaryDirectory() as folder:
        bench = Bench(options.programs, Path(folder), options.seed)
        bench.start()
        try:
            fill(bench, options.rows)
            for name in options.only:
                parts[name](bench, options)
        finally:
            bench.stop()


main()
