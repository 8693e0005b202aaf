#!/usr/bin/env python3
"""Says where a machine's time goes: prints a line of JSON every ten seconds, until it is ended.

Run it in a machine's folder. For each kind of thread of the edge and of the tool, a line has the milliseconds in its
own code, in the kernel, waiting for a core, and waiting for the disk. The last is sampled.
"""

import json
import os
import time
from collections import defaultdict
from pathlib import Path

PERIOD_S = 10
LOOK_S = 0.097  # Out of step with the edge's timers.
TICK_MS = 1000 // os.sysconf("SC_CLK_TCK")


def read(path: Path) -> str:
    """Empty if the thread has ended."""
    try:
        return path.read_text()
    except OSError:
        return ""


def threads(program: str) -> list[Path]:
    pid = read(Path(f"{program}.pid")).strip()
    return list(Path("/proc", pid, "task").glob("*")) if pid else []


def name_and_fields(thread: Path) -> tuple[str, list[str]]:
    head, _, tail = read(thread / "stat").rpartition(")")
    return head.partition("(")[2], tail.split()


def totals() -> dict[tuple[str, Path], list[int]]:
    """Each thread's time so far: in its own code, in the kernel, and waiting for a core."""
    found = {}
    for program in ["edge", "tool"]:
        for thread in threads(program):
            (name, fields), queued = name_and_fields(thread), read(thread / "schedstat").split()
            if fields:
                times = [int(fields[11]) * TICK_MS, int(fields[12]) * TICK_MS, int(queued[1]) // 10**6 if queued else 0]
                found[name if program == "edge" else program, thread] = times
    return found


def machine() -> list[int]:
    """The ticks of all its cores: user, nice, system, idle, iowait, irq, softirq and stolen."""
    return [int(ticks) for ticks in read(Path("/proc/stat")).split()[1:9]]


def main() -> None:
    before, machine_before = totals(), machine()
    while True:
        spent: defaultdict[str, list[int]] = defaultdict(lambda: [0, 0, 0, 0])
        until, watched, looks = time.time() // PERIOD_S * PERIOD_S + PERIOD_S, threads("edge"), 0
        on_disk: list[str] = []
        while time.time() < until:
            on_disk += [name for name, fields in map(name_and_fields, watched) if fields[:1] == ["D"]]
            looks += 1
            time.sleep(LOOK_S)
        for name in on_disk:
            spent[name][3] += 1000 * PERIOD_S // looks
        now, machine_now = totals(), machine()
        for key, times in now.items():
            for column, (total, earlier) in enumerate(zip(times, before.get(key, [0, 0, 0]), strict=True)):
                spent[key[0]][column] += total - earlier
        ticks = [total - earlier for total, earlier in zip(machine_now, machine_before, strict=True)]
        busy = {name: times for name, times in spent.items() if any(times)}
        print(json.dumps({"until": until, "machine": ticks, "threads": busy}), flush=True)
        before, machine_before = now, machine_now


if __name__ == "__main__":
    main()
