"""A job is one command of a run: a step's script, a file of tests, or a single test."""

import os
import re
import shutil
import signal
import time
from collections.abc import Iterable
from dataclasses import dataclass
from enum import Enum
from pathlib import Path

ISOLATE = "scripts/runner/isolate"
# Python ignores the first two, and a shell ignores the others in the background. Tests must not inherit that.
USUAL_SIGNALS = [signal.SIGPIPE, signal.SIGXFSZ, signal.SIGINT, signal.SIGQUIT]
HUNG_AFTER_S = 1500
LAST_LINES, LONGEST_LINE = 60, 500


class Kind(Enum):
    """What a job needs of the machine. CONTRIBUTING.md describes each."""

    STEP = "step"
    PURE = "pure"
    DISK = "disk"
    SHARED = "shared"
    LAB = "lab"
    TIMED = "timed"


PRIORITIES = {Kind.STEP: ["nice", "-n10"], Kind.PURE: ["nice", "-n19", "chrt", "--idle", "0"]}


@dataclass(frozen=True)
class Cost:
    seconds: float
    cpu_seconds: float

    @property
    def cores(self) -> float:
        return max(1, self.cpu_seconds / max(1, self.seconds))


@dataclass(frozen=True)
class Job:
    kind: Kind
    name: str
    command: tuple[str, ...]
    expected: Cost

    @property
    def step(self) -> str:
        return self.name.split("/")[0]


@dataclass(frozen=True)
class Outcome:
    job: Job
    passed: bool
    cost: Cost
    log: Path
    folder: Path

    def what_failed(self) -> str:
        """The errors that tests/failures_reporter.js noted, or else the end of the log."""
        noted = self.folder / "failures"
        has_notes = noted.exists() and noted.stat().st_size > 0
        lines = lines_of(noted) if has_notes else lines_of(self.log)[-LAST_LINES:]
        return "\n".join(line[:LONGEST_LINE] for line in lines)

    def failed_tests(self) -> list[str]:
        matches = (re.match(r"\s*not ok \d+ - (.*)|test (\S+) .*\.\.\. FAILED|--- FAIL: (\S+)", line) for line in lines_of(self.log))
        return ["".join(match.groups("")) for match in matches if match]


def lines_of(path: Path) -> list[str]:
    return path.read_text(errors="replace").splitlines()


class Running:
    """A job's processes. Its temporary files go to `folder`, which stays if it fails."""

    def __init__(self, job: Job, cores: Iterable[int], is_isolated: bool, log: Path, folder: Path):
        self.job, self.cores, self.log, self.folder = job, frozenset(cores), log, folder
        self.began = time.monotonic()
        log.parent.mkdir(parents=True, exist_ok=True)
        # PostgreSQL will not run as root, so another user has to get through.
        folder.mkdir()
        folder.chmod(0o755)
        # A step downloads things, and `sudo` may ask the terminal for a password.
        self.is_step = job.kind is Kind.STEP
        command = ["taskset", "-c", ",".join(map(str, self.cores)), *PRIORITIES.get(job.kind, [])]
        command += [ISOLATE] if is_isolated and not self.is_step else []
        self.pid = os.posix_spawnp(
            command[0],
            [*command, *job.command, str(folder)],
            os.environ,
            file_actions=[
                (os.POSIX_SPAWN_OPEN, 0, os.devnull, os.O_RDONLY, 0),
                (os.POSIX_SPAWN_OPEN, 1, str(log), os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644),
                (os.POSIX_SPAWN_DUP2, 1, 2),
            ],
            setpgroup=os.getpgrp() if self.is_step else 0,
            setsigdef=USUAL_SIGNALS,
        )

    def outcome(self) -> Outcome | None:
        """None while it runs."""
        seconds = time.monotonic() - self.began
        pid, status, usage = os.wait4(self.pid, os.WNOHANG)
        if pid == 0:
            # Steps and pure jobs give way to others, so their time says nothing.
            if seconds > HUNG_AFTER_S and self.job.kind not in PRIORITIES:
                with self.log.open("a") as log:
                    print(f"it had not ended after {HUNG_AFTER_S} s, and was killed", file=log)
                self.kill()
            return None
        if not self.is_step:
            self.kill()
        if status == 0:
            shutil.rmtree(self.folder, ignore_errors=True)
        return Outcome(self.job, status == 0, Cost(seconds, usage.ru_utime + usage.ru_stime), self.log, self.folder)

    def kill(self) -> None:
        try:
            os.kill(self.pid if self.is_step else -self.pid, signal.SIGKILL)
        except ProcessLookupError:
            pass
