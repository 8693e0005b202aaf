#!/usr/bin/env python3
"""The check after a release's last change. It runs each thing once, and reports it as it fell. See README.md."""

import argparse
import os
import re
import shutil
import signal
import sys
import tempfile
import threading
from collections import defaultdict
from pathlib import Path

sys.dont_write_bytecode = True
os.environ.update(PYTHONDONTWRITEBYTECODE="1", RUST_BACKTRACE="0")
sys.path.insert(1, str(Path(__file__).resolve().parents[1] / "harness"))
from bench import python_sdk  # noqa: E402
from jobs import Job, Runner  # noqa: E402
from parts import INDEPENDENT, LOAD_CORES, PARTS  # noqa: E402

# Each judge's table of promises and checks. They are read first, so that a change there cannot cost a run its report.
_TABLES = (INDEPENDENT / "README.md").read_text().split("| Promise | Check | How |\n|---|---|---|\n")[1:]
JUDGES = dict(zip(["run", "slices", "rows"], _TABLES, strict=True))


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add, names = parser.add_argument, sorted({number for number, _ in PARTS.values()}) + list(PARTS)
    add("parts", nargs="+", choices=names, metavar="PART", help=f"any of {', '.join(names)}")
    add("--seed", type=int, required=True, help="the first seed, chosen beforehand; the others follow it")
    add("--bin", type=Path, default="target/release", help="a release build of the workspace")
    add("--old", type=Path, help="the same of c662031f, for parts 4 and 6")
    add("--first", type=Path, help="the same of the first complete version, for part 6")
    add("--dist", type=Path, help="what `cargo xtask release` has built; by default part 5 builds it")
    add("--logs", type=Path, help="a new folder for all that is printed and recorded; by default a temporary one")
    add("--minutes", type=float, help="end what still runs after so long, and print the tables")
    add("--sweep", type=int, default=80, metavar="N", help="simulated histories of each kind (default: 80)")
    add("--planted", type=int, default=40, metavar="N", help="planted bugs, drawn by the seed (default: 40)")
    add("--rounds", type=int, default=3, metavar="N", help="runs of each version in part 6 (default: 3)")
    add("--storm-cores", type=int, default=LOAD_CORES, metavar="N", help="for each; give all, to run one at a time")
    add("--small", action="store_true", help="rehearse: a little of each")
    args = parser.parse_args()
    args.parts = [name for name, (number, _) in PARTS.items() if {name, number} & {*args.parts}]
    if not args.old and {"upgrade", "compare"} & {*args.parts}:
        parser.error("parts 4 and 6 need --old")
    for name in ("bin", "old", "first", "dist", "logs"):
        setattr(args, name, getattr(args, name) and getattr(args, name).resolve())
    for folder in filter(None, (args.bin, args.old, args.first)):
        if not (folder / "driftwood-lab").is_file():
            parser.error(f"{folder} has no driftwood-lab: run `cargo build --release --workspace`")
    if args.logs and args.logs.exists():
        parser.error(f"{args.logs} exists, and an earlier run's logs are not replaced")
    return args


def keep_programs(built: Path, copy: Path) -> Path:
    """Part 5 builds the command again, in the place of the one that the other parts run."""
    copy.mkdir()
    for name in ("driftwood", "driftwood-lab", "bundle", "libdriftwood_sdk.so", "python"):
        if (built / name).exists():
            (shutil.copytree if (built / name).is_dir() else shutil.copy2)(built / name, copy / name)
    return copy


def print_promises(histories: list[Job]) -> None:
    """For each promise, in how many histories it was judged, and the seeds of those that broke it."""
    print(f"\n{'histories':<10}{'checked':>8}{'held':>6}  promise, and the seeds that broke it")
    for script, table in JUDGES.items():
        own = [job for job in histories if job.name.startswith(f"history-{script}-")]
        # One that could not be played to its end shows what it has broken, and not that anything held.
        judged = [job for job in own if any(re.match("(passed|FAILED) ", line) for line in job.lines)]
        whole = [job for job in judged if not any(line.startswith("ERROR ") for line in job.lines)]
        broken = defaultdict(set)
        for job in judged:
            for found in filter(None, (re.match(r"    (\w+), \d+ times:", line) for line in job.lines)):
                broken[found[1]].add(job.name)
        rows = [row.split("|")[1:3] for row in table.split("\n\n")[0].splitlines()]
        listed = {promise.strip(): re.findall(r"`(\w+)`", checks) for promise, checks in rows}
        unlisted = {check: [check] for check in broken if not any(check in it for it in listed.values())}
        for promise, checks in (listed | unlisted).items() if own else []:
            breakers = set().union(*(broken.get(check, ()) for check in checks))
            held = sum(job.name not in breakers for job in whole)
            seeds = "".join(f" BROKEN {name.rpartition('-')[2]}" for name in sorted(breakers))
            print(f"{script:<10}{held + len(breakers):>8}{held:>6}  {promise}{seeds}")


def print_table(jobs: list[Job], histories: list[Job]) -> None:
    print()
    if held := [job for job in histories if job.verdict == "passed"]:
        longest_s = max(job.seconds for job in held)
        print(f"{'passed':<10}{'histories':<24}{longest_s:>5.0f} s  {len(held)} of {len(histories)}")
    for job in sorted((job for job in jobs if job not in held), key=lambda job: job.name):
        print(f"{job.verdict:<10}{job.name:<24}{job.seconds:>5.0f} s  {job.summary(job.lines)[:300]}")


def main() -> None:
    args = parse_options()
    args.logs = args.logs or Path(tempfile.mkdtemp(prefix="last-check-"))
    args.logs.mkdir(parents=True, exist_ok=True)
    print(f"Logs are in {args.logs}.", flush=True)
    with tempfile.TemporaryDirectory() as own, tempfile.TemporaryDirectory(dir="/dev/shm") as scratch:
        args.bin, args.scratch = keep_programs(args.bin, Path(own) / "bin"), scratch
        args.sdk = python_sdk(args.bin, Path(own)) if "histories" in args.parts else None
        jobs = [job for name in args.parts for job in PARTS[name][1](args)]
        runner = Runner(args.logs)
        for ending in (signal.SIGINT, signal.SIGTERM, signal.SIGALRM):
            signal.signal(ending, lambda *_: threading.Thread(target=runner.stop).start())
        signal.alarm(round(60 * (args.minutes or 0)))
        runner.run(jobs)
    if histories := [job for job in jobs if job.name.startswith("history-")]:
        print_promises(histories)
    print_table(jobs, histories)
    sys.exit(any(job.verdict != "passed" for job in jobs))


if __name__ == "__main__":
    main()
