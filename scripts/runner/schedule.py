"""Which job may start, and on which cores. journal/time-of-the-tests.md has the reasons for the numbers.

A run has three parts. First the steps build, beside the `disk` jobs. Then the `shared` jobs run, and last the `lab` and
`timed` ones. `pure` jobs take what is left over throughout.
"""

from collections.abc import Sequence
from dataclasses import dataclass

from job import Job, Kind, Running

Cores = Sequence[int]

# Real processes miss their time limits on a machine that is fuller.
BUSY_SHARE = 0.7
# Networks also share the disk, on which each ledger takes a dozen syncs. While those are slow, half as many run.
CORES_FOR_A_SHARED_JOB, SLOW_SYNC_MS = 2, 10
# A network is busiest as it starts.
GAP_BETWEEN_STARTS_S = 0.5
# Two timed jobs share these, unless together they would keep more than three of them busy. When the lab is over, each number doubles.
CORES_FOR_TIMED, TIMED_JOBS_AT_ONCE, MOST_TIMED_WEIGHT = 8, 2, 3
# On fewer, the lab's load would take fewer threads.
CORES_FOR_THE_LAB = 24
CORES_FOR_A_LAB_JOB = 8


@dataclass(frozen=True)
class Moment:
    now: float
    waiting: dict[Kind, list[Job]]
    running: list[Running]
    # As measured lately, without the steps and the pure jobs.
    busy_cores: float
    sync_ms: float

    def count(self, *kinds: Kind) -> int:
        return sum(it.job.kind in kinds for it in self.running)

    def weight(self, *kinds: Kind) -> float:
        return sum(it.job.expected.cores for it in self.running if it.job.kind in kinds)

    def has(self, *kinds: Kind) -> bool:
        return self.count(*kinds) > 0 or any(self.waiting[kind] for kind in kinds)


class Schedule:
    def __init__(self, cores: Cores, is_isolated: bool):
        self.cores, self.is_isolated = cores, is_isolated
        self.reserves_cores = is_isolated and len(cores) >= CORES_FOR_TIMED + CORES_FOR_THE_LAB
        self.for_the_lab = cores[CORES_FOR_TIMED:] if self.reserves_cores else cores
        self.never_timed = cores[2 * CORES_FOR_TIMED :] if self.reserves_cores else cores

    def cores_for(self, job: Job, moment: Moment) -> Cores | None:
        """None if the job must wait."""
        match job.kind:
            case Kind.STEP | Kind.DISK:
                return self.cores
            case Kind.PURE:
                return self.for_pure(moment)
        if moment.has(Kind.STEP, Kind.DISK) or not self.is_isolated and moment.count(Kind.SHARED, Kind.LAB, Kind.TIMED):
            return None
        if any(moment.now - it.began < GAP_BETWEEN_STARTS_S for it in moment.running if it.job.kind is not Kind.PURE):
            return None
        if job.kind is Kind.SHARED:
            return self.cores if self.has_room_to_share(job, moment) else None
        if moment.has(Kind.SHARED) or not self.reserves_cores and moment.count(Kind.PURE, Kind.TIMED):
            return None
        if job.kind is Kind.LAB:
            return self.for_the_lab if moment.count(Kind.LAB) * CORES_FOR_A_LAB_JOB < len(self.cores) else None
        if not self.reserves_cores:
            return None if moment.has(Kind.LAB) else self.cores
        return self.reserved_for(job, moment)

    def reserved_for(self, job: Job, moment: Moment) -> Cores | None:
        jobs, scale = moment.count(Kind.TIMED), 1 if moment.has(Kind.LAB) else 2
        fits = jobs < scale * TIMED_JOBS_AT_ONCE and moment.weight(Kind.TIMED) + job.expected.cores <= scale * MOST_TIMED_WEIGHT
        return self.cores[: scale * CORES_FOR_TIMED] if fits or jobs == 0 else None

    def has_room_to_share(self, job: Job, moment: Moment) -> bool:
        jobs, busy = moment.count(Kind.SHARED), max(moment.weight(Kind.SHARED), moment.busy_cores)
        most_jobs = len(self.cores) // CORES_FOR_A_SHARED_JOB // (2 if moment.sync_ms > SLOW_SYNC_MS else 1)
        return jobs == 0 or jobs < most_jobs and busy + job.expected.cores <= BUSY_SHARE * len(self.cores)

    def for_pure(self, moment: Moment) -> Cores | None:
        if not moment.has(Kind.SHARED, Kind.LAB, Kind.TIMED):
            room = float(len(self.cores))
        elif moment.has(Kind.STEP, Kind.DISK):
            # These may still be running when the networks start.
            room = len(self.cores) / 2
        elif moment.has(Kind.SHARED):
            room = BUSY_SHARE * len(self.cores) - max(moment.weight(Kind.SHARED), moment.busy_cores)
        else:
            room = len(self.cores) / 4 if self.reserves_cores else 0
        if moment.weight(Kind.PURE) + 1 > room:
            return None
        return self.never_timed if moment.has(Kind.STEP, Kind.TIMED) else self.cores
