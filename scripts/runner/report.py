"""What a run prints, and the table of times that orders the next one."""

import time
from pathlib import Path

from job import Cost, Kind, Outcome

# Quicker pure jobs are only counted, since there are over a thousand.
WORTH_A_LINE_S = 5


def read_times(path: Path) -> dict[str, Cost]:
    rows = (line.split("\t") for line in path.read_text().splitlines())
    return {name: Cost(float(seconds), float(cpu_seconds)) for name, seconds, cpu_seconds in rows}


class Report:
    def __init__(self, folder: Path):
        self.folder, self.began = folder, time.monotonic()
        self.outcomes: list[Outcome] = []

    def say(self, text: str) -> None:
        minutes, seconds = divmod(int(time.monotonic() - self.began), 60)
        print(f"{minutes:2}:{seconds:02}  {text}", flush=True)

    def add(self, outcome: Outcome) -> None:
        self.outcomes.append(outcome)
        job, cost = outcome.job, outcome.cost
        with (self.folder / "jobs.txt").open("a") as jobs:
            print(job.name, "ok" if outcome.passed else "FAILED", file=jobs)
        if outcome.passed and job.kind is Kind.PURE and cost.cpu_seconds < WORTH_A_LINE_S:
            return
        self.say(f"{'ok' if outcome.passed else 'FAILED':6} {cost.seconds:4.0f} s, CPU {cost.cpu_seconds:4.0f} s  {job.name}")
        if not outcome.passed:
            explain(outcome)
        elif job.kind is not Kind.STEP:
            # A pure job gives way to all others, so its time says little.
            seconds = min(cost.seconds, cost.cpu_seconds) if job.kind is Kind.PURE else cost.seconds
            with (self.folder / "times.tsv").open("a") as times:
                print(job.name, round(seconds), round(cost.cpu_seconds), sep="\t", file=times)

    def finish(self, steps: list[str], unknown: list[str]) -> bool:
        """Whether all passed. `unknown` are the names that matched no job. A log that is cut short keeps its end."""
        failures = [it for it in self.outcomes if not it.passed]
        for outcome in failures:
            explain(outcome)
        print("==== summary")
        failed = {it.job.step for it in failures} | {name.split("/")[0] for name in unknown}
        for step in steps:
            own = [it for it in self.outcomes if it.job.step == step]
            jobs = [it.cost for it in own if it.job.kind is not Kind.STEP]
            verdict, cpu_seconds = "FAILED" if step in failed else "ok", sum(it.cost.cpu_seconds for it in own)
            print(f"{step:12} {verdict:6} {len(jobs):4} jobs of {sum(it.seconds for it in jobs):5.0f} s in all, CPU {cpu_seconds:5.0f} s")
        for outcome in failures:
            print(f"FAILED: scripts/test {outcome.job.name}", *outcome.failed_tests(), sep="\n    ")
        for name in unknown:
            print(f"FAILED: no job is called {name}")
        print(f"{time.monotonic() - self.began:.0f} s in all; the logs are in {self.folder}")
        print(f"steps: {len(steps) - len(failed)} passed, {len(failed)} failed")
        return not failed


def explain(failure: Outcome) -> None:
    print(f"==== what failed in {failure.job.name}", failure.what_failed(), sep="\n")
    print(f"==== its log is {failure.log}, and its files are in {failure.folder}", flush=True)
