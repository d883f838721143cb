"""How busy the processors and the disk are. Most tests that fail by chance do so on a machine that is too full."""

import os
import statistics
import threading
import time
from collections.abc import Sequence
from pathlib import Path


class Gauge:
    """Measures once a second."""

    def __init__(self, cores: Sequence[int], file: Path):
        # Without what runs at a low priority.
        self.busy_cores = 0.0
        self.sync_ms = 0.0
        self._cores = {f"cpu{core}" for core in cores}
        self._samples: list[tuple[float, float, float]] = []
        threading.Thread(target=self._measure, args=[os.open(file, os.O_WRONLY | os.O_CREAT)], daemon=True).start()

    def summary(self) -> str:
        """Since the last call."""
        samples, self._samples = self._samples, []
        if not samples:
            return "no sync has ended"
        busy, niced, sync_ms = zip(*samples)
        processors = f"processors {statistics.mean(busy):.0%} busy, and {statistics.mean(niced):.0%} at low priority"
        return f"{processors}; a sync takes {statistics.median(sync_ms):.1f} ms, at worst {max(sync_ms):.0f}"

    def _ticks(self) -> list[int]:
        rows = (line.split() for line in Path("/proc/stat").read_text().splitlines())
        return [sum(column) for column in zip(*(map(int, row[1:9]) for row in rows if row[0] in self._cores))]

    def _measure(self, file: int) -> None:
        before = self._ticks()
        while True:
            time.sleep(1)
            began = time.monotonic()
            os.write(file, b".")
            os.fdatasync(file)
            sync_ms = 1000 * (time.monotonic() - began)
            after = self._ticks()
            ticks = [new - old for new, old in zip(after, before)]
            _user, niced, _system, idle, waiting, *_ = (part / max(1, sum(ticks)) for part in ticks)
            busy, before = 1 - niced - idle - waiting, after
            self.busy_cores, self.sync_ms = busy * len(self._cores), sync_ms
            self._samples.append((busy, niced, sync_ms))
