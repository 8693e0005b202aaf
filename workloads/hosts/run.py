#!/usr/bin/env python3
"""Plays a workload on real machines: prints each machine's steps, and checks their histories afterwards.

It reaches no machine itself. docs/operating/scale.md describes a whole run.
"""

import argparse
import json
import math
import os
import random
import shlex
import shutil
import subprocess
import sys
import tomllib
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Any

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[1]
PROGRAMS = ["driftwood", "driftwood-lab"]
INJECTED = {"kill", "pause", "power_loss", "wipe_disk", "destroy", "partition"}


@dataclass
class Fault:
    """One occurrence. Times count from the start of the load. A partition names one side."""

    kind: str
    at_s: float
    until_s: float
    machines: list[int]


def plan_faults(workload: dict[str, Any], count: int, seed: int) -> list[Fault]:
    """The workload's faults among `count` machines, with the defaults of workloads/README.md."""
    draws, duration_s, faults = random.Random(seed), workload.get("duration_s", 60), []
    for given in workload.get("fault", []):
        kind, at_s = given.get("kind", "kill"), given.get("at_s", 0)
        while at_s <= duration_s:
            hit = list({edge % count for edge in given.get("on", [0])})
            if given.get("share", 0) > 0:
                hit = draws.sample(range(count), math.ceil(round(count * given["share"], 6)))
            draws.shuffle(hit)
            until_s = at_s if kind == "destroy" else min(at_s + given.get("for_s", 10), duration_s)
            sides = min(given.get("sides", 1), len(hit))
            faults += [Fault(kind, at_s, until_s, sorted(hit[side::sides])) for side in range(sides)]
            at_s += given.get("every_s", 0) or math.inf
    return sorted(faults, key=lambda fault: fault.at_s)


def timetable(faults: list[Fault], seat: int, peers: list[str]) -> str:
    """The lines that machine.sh injects. Both sides of a partition drop what they send to the other."""
    lines = []
    for number, fault in enumerate(faults):
        line, side = f"{number} {fault.kind} {fault.at_s} {fault.until_s}", set(fault.machines)
        if fault.kind == "partition":
            others = [peer for other, peer in enumerate(peers) if (other in side) != (seat in side)]
            lines.append(f"{line} {' '.join(others)}\n")
        elif seat in side:
            lines.append(f"{line}\n")
    return "".join(lines)


def copy_from(source: Path, names: list[str], target: Path) -> None:
    for name in names:
        (target / name).parent.mkdir(parents=True, exist_ok=True)
        if (source / name).is_dir():
            shutil.copytree(source / name, target / name)
        else:
            shutil.copy(source / name, target / name)


def make_folder(args: argparse.Namespace, seat: int, edges: list[dict[str, str]], faults: list[Fault]) -> None:
    """All that one machine needs. The CA's key stays behind."""
    folder, cluster = args.run / f"machine-{seat}", args.run / "cluster"
    copy_from(cluster, ["cluster.toml", "ca.pem", f"edges/{seat}"], folder / "edge")
    copy_from(cluster, ["cluster.toml", "ca.pem", "authority/token.key"], folder / "keys")
    copy_from(HERE, ["machine.sh", "sample.py"], folder)
    copy_from(ROOT / "examples/pinecrest", ["app.sql"], folder)
    shutil.copy(args.workload, folder / "workload.toml")
    shutil.copytree(args.run / "bin", folder / "bin", copy_function=os.link)
    (folder / "timetable").write_text(timetable(faults, seat, [edge["peer"] for edge in edges]))
    client_port, peer_port = (edges[seat][kind].rsplit(":", 1)[1] for kind in ["client", "peer"])
    terms = shlex.join(["--scale", args.scale, "--seed", str(args.seed)])
    (folder / "settings").write_text(
        f"SEAT={seat}\nLISTEN=0.0.0.0:{client_port}\nLISTEN_PEERS=0.0.0.0:{peer_port}\n"
        f"SETTLE_S={args.settle_s}\nTERMS=({terms})\n"
    )


def print_steps(args: argparse.Namespace, hosts: list[str]) -> None:
    run = shlex.quote(str(args.run))

    def on_each(title: str, command: str) -> None:
        print(f"\n# {title}")
        for seat, host in enumerate(hosts):
            print(command.format(run=run, host=shlex.quote(host), folder=f"machine-{seat}"), "& started+=($!)")
        print("await_all")

    print('set -e\nawait_all() { for job in "${started[@]}"; do wait "$job"; done; started=(); }')
    on_each("Give each machine its folder.", "scp -qpr {run}/{folder} {host}:")
    on_each("Start the edges.", "ssh {host} {folder}/machine.sh serve")
    on_each("Load the catalog, and install the phones.", "ssh {host} {folder}/machine.sh install")
    print(f"{run}/bin/driftwood cluster set replace-after {shlex.quote(args.replace_after)} --cluster {run}/cluster")
    on_each("Make the edits that the phones miss.", "ssh {host} {folder}/machine.sh age")
    print(f"\nstart=$(($(date +%s) + {args.lead_s}))")
    on_each("Play the load, and inject the faults.", "ssh {host} {folder}/machine.sh play $start")
    on_each("Collect the histories.", "scp -qpr {host}:{folder}/results {run}/{folder}/")
    on_each("Stop the edges.", "ssh {host} {folder}/machine.sh stop")
    print(f"\n{shlex.quote(sys.argv[0])} check {run}")


def steps(args: argparse.Namespace) -> None:
    lines = (line.split("#")[0].strip() for line in args.hosts.read_text("utf-8-sig").splitlines())
    addresses = [line for line in lines if line]
    if not addresses:
        sys.exit(f"{args.hosts} names no host")
    workload = tomllib.loads(args.workload.read_text("utf-8-sig"))
    args.seed = workload.get("seed", 1) if args.seed is None else args.seed
    args.scale = args.scale or f"{len(addresses)}/{workload.get('edges', 5)}"
    planned = plan_faults(workload, len(addresses), args.seed)
    faults = [fault for fault in planned if fault.kind in INJECTED]
    if not all((args.programs / name).is_file() for name in PROGRAMS):
        sys.exit(f"{args.programs} lacks the programs; run `cargo build --release --workspace`")

    args.run.mkdir(parents=True)
    copy_from(args.programs, PROGRAMS, args.run / "bin")
    init = [args.run / "bin/driftwood", "cluster", "init", "--cluster", args.run / "cluster", *addresses]
    subprocess.run(init, check=True, stdout=subprocess.DEVNULL)
    edges = tomllib.loads((args.run / "cluster/cluster.toml").read_text())["edges"]
    (args.run / "faults.json").write_text(json.dumps([asdict(fault) for fault in faults]))
    for seat in range(len(edges)):
        make_folder(args, seat, edges, faults)

    print(f"#!/bin/bash\n# {args.workload.name} on {len(edges)} machines, at scale {args.scale}, with seed {args.seed}")
    for fault in planned:
        note = "" if fault.kind in INJECTED else " (NOT injected)"
        print(f"# {fault.at_s} to {fault.until_s} s: {fault.kind}{note} on machines {fault.machines}")
    print_steps(args, [edge["client"].rsplit(":", 1)[0] for edge in edges])


def declare_faults(run: Path) -> str:
    """The faults file of `attach check`, with the times that the machines recorded."""
    records = [line.split() for path in run.glob("machine-*/results/faults") for line in path.read_text().splitlines()]
    declared = []
    for number, fields in enumerate(json.loads((run / "faults.json").read_text())):
        fault = Fault(**fields)
        times = [[float(time) for time in record[1:]] for record in records if int(record[0]) == number]
        if not times:
            print(f"no machine injected the {fault.kind} at {fault.at_s} s", file=sys.stderr)
            continue
        began, ended, over = zip(*times, strict=True)
        declared.append(
            f'[[fault]]\nkind = "{fault.kind}"\nmachines = {fault.machines}\n'
            f"from = {min(began)}\nuntil = {min(ended)}\nover = {max(over)}\n"
        )
    return "\n".join(declared)


def check(args: argparse.Namespace) -> None:
    run: Path = args.run
    histories = sorted(run.glob("machine-*/results/history"))
    if not histories:
        sys.exit(f"{run} has no results; copy each machine's `results` into its folder there")
    (run / "faults.toml").write_text(declare_faults(run))
    options: list[str | Path] = ["--faults", run / "faults.toml", "--json"]
    if tables := next(run.glob("machine-*/results/tables"), None):
        options += ["--tables", tables]
    sys.exit(subprocess.run([run / "bin/driftwood-lab", "attach", "check", *histories, *options]).returncode)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    first = commands.add_parser("steps", help="make a folder for each machine, and print the steps as a shell script")
    first.set_defaults(command=steps)
    first.add_argument("hosts", type=Path, help="a file with a HOST or HOST@ZONE on each line")
    first.add_argument("workload", type=Path)
    first.add_argument("run", type=Path, help="the folder to make")
    first.add_argument("--scale", help="multiplies the phones (default: the hosts' share of the workload's edges)")
    first.add_argument("--seed", type=int, help="in place of the workload's")
    first.add_argument("--replace-after", default="60s", help="the cluster's setting (default: 60s)")
    first.add_argument("--lead-s", type=int, default=60, help="how long machines get to draw the plan (default: 60)")
    first.add_argument("--settle-s", type=int, default=90, help="from the load's end to the last reads (default: 90)")
    first.add_argument("--programs", type=Path, default=ROOT / "target/release", help="(default: target/release)")
    last = commands.add_parser("check", help="check the histories that have been collected")
    last.set_defaults(command=check)
    last.add_argument("run", type=Path)
    args = parser.parse_args()
    try:
        args.command(args)
    except (OSError, UnicodeError, tomllib.TOMLDecodeError, subprocess.CalledProcessError) as error:
        sys.exit(str(error))


if __name__ == "__main__":
    main()
