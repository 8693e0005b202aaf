"""The jobs of each part of the last check. README.md has what they cost."""

import json
import os
import random
import re
import sys
import tomllib
from argparse import Namespace
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from jobs import ROOT, Job, Share, last_line

INDEPENDENT = ROOT / "faults/independent"
# The longest first. Each is a script in `faults/independent`, and its options.
HISTORIES = [
    "run --mix heal",
    "run --mix admin",
    "run --mix wide",
    "run --mix starved",
    *["rows"] * 8,
    *["slices"] * 3,
    *["run --mix phones", "run --disks 2", "run --busy"] * 2,
    "run",
    "crossing",
    "starving",
]
# Five edges, and the load tool.
LOAD_CORES = 10


def histories(args: Namespace) -> Iterator[Job]:
    kinds = ["rows", "slices", "run", "crossing", "starving"] if args.small else HISTORIES
    for seed, kind in enumerate(kinds, args.seed):
        script, *options = kind.split()
        options += ["--seeds" if script == "run" else "--seed", str(seed), "--bin", args.bin, "--sdk", args.sdk]
        options += ["--keep", args.logs / "histories", "--scratch", args.scratch]
        yield Job(f"history-{script}-{seed}", [sys.executable, INDEPENDENT / script, *options], cores=3)


def cases(args: Namespace, name: str = "cases", control: str = "0") -> Iterator[Job]:
    def summary(lines: list[str]) -> str:
        unexpected = [line.split()[1] for line in lines if line.startswith("UNEXPECTED: ")]
        return " ".join([last_line(lines).replace("skipped", "expected failures"), *unexpected])

    some = ["old-spools-and-queues-open-whole", "import-misreads-escapes"] if args.small else []
    command = [sys.executable, ROOT / "faults/run", *some, "--bin", args.bin, "--logs", args.logs / name]
    yield Job(name, command, Share.GROWING, summary, {"CONTROL": control})


def controls(args: Namespace) -> Iterator[Job]:
    return cases(args, "controls", "1")


def sweep(args: Namespace) -> Iterator[Job]:
    def summary(lines: list[str]) -> str:
        return next((line for line in reversed(lines) if " histories, " in line), last_line(lines))

    seeds = ["--first-seed", args.seed, "--seeds", 1 if args.small else args.sweep]
    yield Job("sweep", [args.bin / "driftwood-lab", "sim", "--sweep", *seeds], Share.SPARE, summary)


def planted(args: Namespace) -> Iterator[Job]:
    def summary(lines: list[str]) -> str:
        survivors = [line.removesuffix(": SURVIVED") for line in lines if line.endswith(": SURVIVED")]
        caught = sum(line.endswith(": caught by") for line in lines)
        return " ".join([f"{caught} caught, {len(survivors)} survived, of {len(bugs)} that there are", *survivors])

    bugs = tomllib.loads((ROOT / "xtask/mutants.toml").read_text())["mutant"]
    # The others run whole modules of the simulator's tests, for up to an hour of CPU each.
    quick = [bug["name"] for bug in bugs if not any(it.endswith("::") for it in bug.get("checks", ["::"]))]
    count = 2 if args.small else args.planted
    names = [] if count >= len(bugs) else random.Random(args.seed).sample(quick, min(count, len(quick)))
    cores, mutants = len(os.sched_getaffinity(0)), ["cargo", "xtask", "mutants"]
    yield Job("planted-build", [*mutants, "--build"], Share.SPARE)
    yield Job("planted", [*mutants, "--jobs", max(1, cores // 3), *names], cores, summary)


def report_in(lines: list[str]) -> dict[str, Any] | None:
    return next((json.loads(line) for line in reversed(lines) if line.startswith('{"')), None)


def figures(lines: list[str]) -> str:
    """Of a load, by a lab of any release."""
    report = report_in(lines)
    if report is None:
        return last_line(lines)

    def shown(figure: float | None, decimals: int = 0) -> str:
        return "-" if figure is None else f"{figure:.{decimals}f}"

    slowest_ms = max(cohort["wait_p99_ms"] or 0 for cohort in report["cohorts"].values())
    kinds = report.get("findings_by_kind") or {"wrong": report["wrong_answers"] + report["backward_reads"]}
    found = kinds | {name: report[name] for name in ("lost", "doubled")}
    return (
        f"{report['syncs_finished']}/{report['syncs_due']} syncs, {shown(report['syncs_per_cpu_s'])}/CPU-s,"
        f" p99 {slowest_ms:.0f} ms, agreed {shown(report['agree_s'], 1)} s, {shown(report['edge_rss_max_mb'])} MB; "
        + ", ".join(f"{shown(count)} {name}" for name, count in found.items())
    )


def load(args: Namespace, name: str, lab: Path, workload: str, seed: int, cores: int, *options: str | Path) -> Job:
    command = [lab / "driftwood-lab", "load", ROOT / "workloads" / workload, "--seed", seed, "--json", *options]
    return Job(name, command, cores, figures)


def few_phones(args: Namespace) -> list[str]:
    return ["--scale", "0.05", "--edges", "5"] if args.small else []


def storm_with_faults(args: Namespace) -> Iterator[Job]:
    cores = len(os.sched_getaffinity(0))
    yield load(args, "storm-with-faults", args.bin, "storm-with-faults.toml", args.seed, cores, *few_phones(args))


def split_light(args: Namespace) -> Iterator[Job]:
    cores, options = len(os.sched_getaffinity(0)), ["--tool-cores", "2", *["--scale", "0.02"] * args.small]
    yield load(args, "split-light", args.bin, "scale/split-light.toml", args.seed, cores, *options)


def upgrade(args: Namespace) -> Iterator[Job]:
    def summary(lines: list[str]) -> str:
        return next((line for line in lines if line.startswith("Under load: ")), last_line(lines))

    options = [
        "--edge-program",
        args.old / "driftwood-lab",
        "--restart-with",
        args.bin / "driftwood-lab",
        "--idle",
        "1",
    ]
    # The load tool plays the phones, so they are games of its own build. The old one starts edges of its own.
    for name, lab, own in [("upgrade-old-games", args.old, options[2:]), ("upgrade-new-games", args.bin, options)]:
        yield load(args, name, lab, "upgrade.toml", args.seed, LOAD_CORES, *own, *few_phones(args))
    story = [ROOT / "faults/cases/alone", sys.executable, Path(__file__).with_name("upgrade.py")]
    yield Job("upgrade-old-data", [*story, args.bin, args.old, args.seed], 4, summary)


def installed(lines: list[str]) -> str:
    return ", ".join(found[1] for line in lines if (found := re.search("ok: (.*)", line))) or last_line(lines)


def packages(args: Namespace) -> Iterator[Job]:
    dist = args.dist or Path(os.environ.get("CARGO_TARGET_DIR", ROOT / "target")) / "dist"
    build = "" if args.dist else "cargo xtask release && "
    yield Job("packages", ["sh", "-c", f'{build}xtask/check-release.sh "$0"', dist], Share.SPARE, installed)


def from_git(_: Namespace) -> Iterator[Job]:
    yield Job("from-git", [ROOT / "xtask/check-release.sh", "--from-git"], Share.SPARE, installed)


def compare(args: Namespace) -> Iterator[Job]:
    """One tool plays this release and the old one. The first complete version speaks only with its own."""
    versions = [("new", args.bin, []), ("old", args.bin, ["--edge-program", args.old / "driftwood-lab"])]
    versions += [("first", args.first, [])] if args.first else []
    for turn in range(1 if args.small else args.rounds):
        # Each takes its turn at starting first, and so at each set of cores.
        for name, lab, options in versions[turn % len(versions) :] + versions[: turn % len(versions)]:
            seed, options = args.seed + turn, [*options, *few_phones(args)]
            yield load(args, f"storm-{name}-{seed}", lab, "storm.toml", seed, args.storm_cores, *options)


# In the order in which they get their cores.
PARTS: dict[str, tuple[str, Callable[[Namespace], Iterator[Job]]]] = {
    "split-light": ("3", split_light),
    "storm-with-faults": ("3", storm_with_faults),
    "compare": ("6", compare),
    "upgrade": ("4", upgrade),
    "histories": ("1", histories),
    "cases": ("2", cases),
    "controls": ("2", controls),
    "sweep": ("2", sweep),
    "planted": ("2", planted),
    "packages": ("5", packages),
    "from-git": ("5", from_git),
}
