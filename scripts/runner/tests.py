"""The runner's own tests. A runner that lost a failure would make every other test worthless."""

import os
import re
import shutil
import subprocess
import tempfile
import unittest
from dataclasses import dataclass
from pathlib import Path

from job import Cost, Job, Kind
from schedule import Moment, Schedule

SCRIPTS = Path(__file__).parent.parent


class Runs(unittest.TestCase):
    """Whole runs, of made-up steps."""

    def setUp(self) -> None:
        self.root = Path(tempfile.mkdtemp())
        self.addCleanup(shutil.rmtree, self.root)
        shutil.copytree(SCRIPTS, self.root / "scripts", ignore=shutil.ignore_patterns("??-*.sh"))

    def play(self, *wanted: str, **steps: str) -> subprocess.CompletedProcess[str]:
        for name, text in steps.items():
            (self.root / f"scripts/steps/10-{name}.sh").write_text(text)
        environment = {"PATH": f"{self.root}:{os.environ['PATH']}", "TMPDIR": str(self.root)}
        return subprocess.run([self.root / "scripts/test", *wanted], env=environment, capture_output=True, text=True, check=False)

    def test_a_failed_job_of_any_kind_fails_the_run_and_is_named(self) -> None:
        kinds = [kind.value for kind in Kind if kind is not Kind.STEP]
        run = self.play(good="job shared fine true", **{kind: f"job {kind} fine true; job {kind} bad false" for kind in kinds})
        self.assertEqual(run.returncode, 1)
        self.assertCountEqual(re.findall("^FAILED: scripts/test (.*)", run.stdout, re.MULTILINE), [f"{kind}/bad" for kind in kinds])
        self.assertTrue(run.stdout.endswith("steps: 1 passed, 5 failed\n"))

    def test_steps_and_jobs_stop_at_their_first_failing_command(self) -> None:
        run = self.play(step="false; true", job="twice() { false; true; }; job pure twice twice")
        self.assertTrue(run.stdout.endswith("steps: 0 passed, 2 failed\n"))

    def test_only_a_failed_job_keeps_its_files(self) -> None:
        self.play(a='leave() { touch "$TMPDIR/$1"; $1; }; job pure good leave true; job pure bad leave false')
        self.assertEqual([it.name for it in self.root.glob("trellis-test-*/*/*")], ["false"])

    def test_a_name_runs_only_its_job_and_must_have_one(self) -> None:
        self.assertEqual(self.play("a/api", a="job pure api true; job pure api_too false").returncode, 0)
        self.assertEqual(self.play("a/mistyped").returncode, 1)

    def test_what_is_done_once_also_fails_once(self) -> None:
        step = "attempt() { echo >>attempts; false; }; once it attempt"
        self.assertTrue(self.play(a=step, b=step).stdout.endswith("steps: 0 passed, 2 failed\n"))
        self.assertEqual((self.root / "attempts").read_text(), "\n")

    def test_without_namespaces_networks_take_turns(self) -> None:
        (self.root / "unshare").symlink_to("/bin/false")
        run = self.play(a="alone() { mkdir taken; sleep 1; rmdir taken; }; for kind in shared lab timed; do job $kind $kind-1 alone; job $kind $kind-2 alone; done")
        self.assertEqual(run.returncode, 0, run.stdout)


@dataclass
class Started:
    job: Job
    cores: frozenset[int]
    began = 0.0


def job(kind: Kind, cores: float = 1) -> Job:
    return Job(kind, "a/b", (), Cost(100, 100 * cores))


def started(*waiting: Job, cores: int = 32, busy_cores: float = 0, sync_ms: float = 1) -> list[Started]:
    """Those that start before any has ended."""
    schedule = Schedule(range(cores), is_isolated=True)
    running: list = []
    queues = {kind: [it for it in waiting if it.kind is kind] for kind in Kind}
    for queue in reversed(queues.values()):
        while queue and (given := schedule.cores_for(queue[0], Moment(100, queues, running, busy_cores, sync_ms))):
            running.append(Started(queue.pop(0), frozenset(given)))
    return running


class Schedules(unittest.TestCase):
    def test_no_network_starts_beside_a_build_or_a_heavy_writer(self) -> None:
        for first in (Kind.STEP, Kind.DISK):
            running = started(job(first), job(Kind.SHARED), job(Kind.LAB), job(Kind.TIMED))
            self.assertEqual([it.job.kind for it in running], [first])

    def test_shared_jobs_leave_three_tenths_of_the_cores_free(self) -> None:
        running = started(*[job(Kind.SHARED, 3), job(Kind.PURE), job(Kind.LAB), job(Kind.TIMED)] * 30)
        self.assertEqual([it.job.kind for it in running], [Kind.SHARED] * 7 + [Kind.PURE])
        self.assertEqual(len(started(*[job(Kind.SHARED)] * 30, busy_cores=23)), 1)

    def test_fewer_networks_share_a_slow_disk(self) -> None:
        self.assertEqual([len(started(*[job(Kind.SHARED)] * 30, sync_ms=ms)) for ms in (1, 50)], [16, 8])

    def test_timed_jobs_have_cores_that_nothing_else_gets(self) -> None:
        running = started(*[job(Kind.PURE), job(Kind.LAB), job(Kind.TIMED)] * 30)
        self.assertEqual([it.job.kind for it in running], [Kind.TIMED] * 2 + [Kind.LAB] * 4 + [Kind.PURE] * 8)
        self.assertEqual([it.cores for it in running], [frozenset(range(8))] * 2 + [frozenset(range(8, 32))] * 4 + [frozenset(range(16, 32))] * 8)
        without_the_lab = started(*[job(Kind.PURE), job(Kind.TIMED)] * 30)
        self.assertEqual([it.cores for it in without_the_lab], [frozenset(range(16))] * 4 + [frozenset(range(16, 32))] * 8)

    def test_on_a_small_machine_a_timed_job_runs_alone(self) -> None:
        self.assertEqual([it.job.kind for it in started(*[job(Kind.PURE), job(Kind.TIMED)] * 3, cores=16)], [Kind.TIMED])


if __name__ == "__main__":
    unittest.main()
