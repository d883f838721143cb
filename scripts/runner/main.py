"""Runs the chosen steps, and the jobs that they declare. scripts/test starts it, from the repository's root."""

import bisect
import contextlib
import itertools
import os
import re
import signal
import subprocess
import sys
import tempfile
import time
from fnmatch import fnmatchcase
from pathlib import Path

from gauge import Gauge
from job import ISOLATE, Cost, Job, Kind, Running
from report import Report, read_times
from schedule import Moment, Schedule

TICK_S, STATUS_EVERY_S = 0.05, 60
TIMES = read_times(Path("scripts/runner/times.tsv"))
# For a job that the table lacks.
USUAL_PURE_COST, USUAL_COST = Cost(1, 1), Cost(60, 90)


class Run:
    def __init__(self, wanted: list[str], report: Report):
        self.wanted, self.report = wanted, report
        self.waiting: dict[Kind, list[Job]] = {kind: [] for kind in Kind}
        self.running: list[Running] = []
        self.numbers = itertools.count()
        # `job` in scripts/tools.sh appends to it.
        self.declared, self.bytes_read = Path(os.environ["TEST_RUN"], "jobs"), 0
        self.declared.touch()
        self.scratch = Path(tempfile.mkdtemp(prefix="trellis-test-"))
        self.scratch.chmod(0o755)
        cores = sorted(os.sched_getaffinity(0))
        self.gauge = Gauge(cores, self.declared.with_name("synced"))
        trial = subprocess.run([ISOLATE, "true"], capture_output=True, text=True, check=False)
        if trial.returncode != 0:
            report.say(f"networks will run one at a time, since this machine allows no namespaces: {trial.stderr.strip()}")
        self.schedule = Schedule(cores, is_isolated=trial.returncode == 0)

    def add(self, kind: Kind, name: str, *command: str) -> None:
        job = Job(kind, name, command, TIMES.get(name, USUAL_PURE_COST if kind is Kind.PURE else USUAL_COST))
        # The longest is last, and so starts first. A job that takes two cores counts double.
        bisect.insort_left(self.waiting[kind], job, key=lambda it: it.expected.seconds * it.expected.cores)

    def take_declared_jobs(self) -> None:
        with self.declared.open("rb") as file:
            file.seek(self.bytes_read)
            for line in itertools.takewhile(lambda it: it.endswith(b"\n"), file):
                self.bytes_read += len(line)
                kind, name, script = line.decode().rstrip().split("\t")
                if any(is_named(name, pattern) for pattern in self.wanted):
                    self.add(Kind(kind), name, "bash", "-euo", "pipefail", script)

    def take_outcomes(self) -> None:
        for running in list(self.running):
            if outcome := running.outcome():
                self.running.remove(running)
                self.report.add(outcome)

    def start_what_fits(self) -> None:
        moment = Moment(time.monotonic(), self.waiting, self.running, self.gauge.busy_cores, self.gauge.sync_ms)
        for kind, queue in self.waiting.items():
            while queue and (cores := self.schedule.cores_for(queue[-1], moment)):
                if kind in (Kind.LAB, Kind.TIMED) and not moment.count(Kind.LAB, Kind.TIMED):
                    # What earlier jobs wrote must not reach the disk in the middle of these.
                    subprocess.run(["sync", "--file-system", ".", self.scratch], check=True)
                job = queue.pop()
                log = self.report.folder / (re.sub(r"[^\w/.-]+", ".", job.name)[-250:] + ".log")
                self.running.append(Running(job, cores, self.schedule.is_isolated, log, self.scratch / str(next(self.numbers))))

    def say_status(self) -> None:
        names = [it.job.name for it in self.running if it.job.kind is not Kind.PURE]
        waiting = ", ".join(f"{len(queue)} {kind.value}" for kind, queue in self.waiting.items() if queue) or "none"
        self.report.say(f"---- {self.gauge.summary()}; waiting: {waiting}; running: {len(self.running) - len(names)} pure {' '.join(names)}")

    def to_the_end(self) -> None:
        next_status = time.monotonic() + STATUS_EVERY_S
        try:
            while self.running or any(self.waiting.values()):
                self.start_what_fits()
                time.sleep(TICK_S)
                # In this order, so that a step that has ended has no job left unread.
                self.take_outcomes()
                self.take_declared_jobs()
                if time.monotonic() > next_status:
                    next_status += STATUS_EVERY_S
                    self.say_status()
        finally:
            for running in self.running:
                running.kill()
            # It stays if it has the files of a failure.
            with contextlib.suppress(OSError):
                self.scratch.rmdir()


def is_named(job: str, pattern: str) -> bool:
    return fnmatchcase(job, pattern) or fnmatchcase(job, f"{pattern}/*")


def main(wanted: list[str]) -> int:
    files = {file.stem.split("-", 1)[1]: file for file in sorted(Path("scripts/steps").glob("*.sh"))}
    steps = list(dict.fromkeys(name.split("/")[0] for name in wanted or files))
    if unknown := [step for step in steps if step not in files]:
        print(f"there is no step called {unknown[0]}; see scripts/steps", file=sys.stderr)
        return 2
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    report = Report(Path(f"out/test/{time.strftime('%Y%m%d-%H%M%S')}-{os.getpid()}"))
    report.say(f"the logs are in {report.folder}")
    run = Run(wanted or steps, report)
    for step in steps:
        run.add(Kind.STEP, step, "env", f"STEP={step}", "bash", "-euo", "pipefail", "-c", 'source scripts/tools.sh; source "$0"', str(files[step]))
    run.to_the_end()
    unknown = [name for name in wanted if not any(is_named(it.job.name, name) for it in report.outcomes)]
    return 0 if report.finish(steps, unknown) else 1


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
