"""Runs jobs side by side, each once, and keeps what each has printed."""

import os
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from enum import Enum, auto
from pathlib import Path

from cores import Cores

ROOT = Path(__file__).resolve().parents[2]


class Share(Enum):
    """How a job gets its cores, if not as so many of its own."""

    # It mostly computes, and takes the time that the others leave: by `nice`, since Mono complains under SCHED_IDLE.
    SPARE = auto()
    # It is `faults/run`, which takes each core as the jobs before it have done with it.
    GROWING = auto()


def last_line(lines: list[str]) -> str:
    return next((line for line in reversed(lines) if line.strip()), "")


@dataclass
class Job:
    name: str
    command: Sequence[str | int | Path]
    cores: int | Share
    # Gives the few words that the table has for it.
    summary: Callable[[list[str]], str] = last_line
    environment: dict[str, str] = field(default_factory=dict)
    verdict: str = "not begun"
    seconds: float = 0
    lines: list[str] = field(default_factory=list)


class Runner:
    def __init__(self, logs: Path) -> None:
        self.logs, self.cores, self.all_cores = logs, Cores(), sorted(os.sched_getaffinity(0))
        self._running: set[subprocess.Popen[bytes]] = set()
        self._lock, self._is_stopped = threading.Lock(), False

    def run(self, jobs: list[Job]) -> None:
        """Starts those that need cores in order, and returns when all have ended."""
        threads = [self._aside(job) for job in jobs if job.cores is Share.SPARE]
        for job in jobs:
            if job.cores is Share.GROWING:
                threads.append(self._grow(job))
            elif isinstance(job.cores, int):
                threads.append(self.cores.start(job.cores, lambda _, job=job: self._play(job)))
        for thread in threads:
            thread.join()

    def stop(self) -> None:
        """Ends the jobs that run, and starts no other."""
        with self._lock:
            self._is_stopped, running = True, list(self._running)
        # The lab removes its folders if it is asked to end.
        for ending in (signal.SIGTERM, signal.SIGKILL):
            for process in running:
                with suppress(ProcessLookupError):
                    os.killpg(process.pid, ending)
            time.sleep(3 if running else 0)

    def _aside(self, job: Job) -> threading.Thread:
        thread = threading.Thread(target=self._play, args=(job, ["nice", "-n", "19"]))
        thread.start()
        return thread

    def _grow(self, job: Job) -> threading.Thread:
        """Returns once the job has been given every core."""
        read, write = os.pipe()
        thread = threading.Thread(target=self._play, args=(job, [], ["--lent", *self.all_cores], read))
        thread.start()

        def lend(own: list[int]) -> None:
            os.write(write, f"{own[0]}\n".encode())
            thread.join()

        lenders = [self.cores.start(1, lend) for _ in self.all_cores]

        def close() -> None:
            for lender in lenders:
                lender.join()
            os.close(read)
            os.close(write)

        closer = threading.Thread(target=close)
        closer.start()
        return closer

    def _play(
        self, job: Job, before: Sequence[str] = (), after: Sequence[str | int] = (), stdin: int = subprocess.DEVNULL
    ) -> None:
        began, log = time.monotonic(), self.logs / f"{job.name}.log"
        words = [str(word) for word in (*before, *job.command, *after)]
        with self._lock:
            if self._is_stopped:
                return
            job.verdict = "FAILED"
            with open(log, "w") as out:
                print(*words, file=out, flush=True)
                environment = os.environ | job.environment
                process = subprocess.Popen(
                    words, cwd=ROOT, env=environment, stdin=stdin, stdout=out, stderr=out, start_new_session=True
                )
            self._running.add(process)
        status = process.wait()
        with self._lock:
            self._running.remove(process)
            job.verdict = "cut short" if self._is_stopped else "FAILED" if status else "passed"
        job.seconds, job.lines = time.monotonic() - began, log.read_text(errors="replace").splitlines()[1:]
        print(f"{job.verdict} {job.name} ({job.seconds:.0f} s)", flush=True)
