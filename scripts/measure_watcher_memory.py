"""Measures what a watcher keeps in memory after its indexes have fallen behind the log (bug 59).

    python3 scripts/measure_watcher_memory.py PROGRAM OUT BASE_PORT [--unpruned]

PROGRAM is a trellis-lab. It runs steady.toml for twelve minutes, on four validators and a watcher. The thread that feeds the
watcher's indexes is held still for nearly half of that time, as a long fold would hold it. The log is pruned meanwhile, so the thread
then reads the archive. With --unpruned it falls as far behind, but reads the log. It needs Linux, strace and 6 GB of disk.
"""

import ctypes
import os
import re
import shutil
import statistics
import subprocess
import sys
import time
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
WATCHER, VALIDATOR = "north-w1", "north-1"
RATE, HELD_FROM_S, HELD_UNTIL_S, END_S = 3_500, 60, 390, 720
PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT, ALL_THREADS = 17, 0x4206, 0x4207, 0x40000000


def ptrace(request, thread):
    if ctypes.CDLL(None, use_errno=True).ptrace(request, thread, None, None):
        raise OSError(ctypes.get_errno(), "ptrace")


def node_of(lab, name):
    children = (pid for task in Path(f"/proc/{lab.pid}/task").iterdir() for pid in (task / "children").read_text().split())
    return next((Path("/proc", pid) for pid in children if name in Path("/proc", pid, "cmdline").read_text()), None)


def anonymous_mb(process):
    return int(re.findall(r"RssAnon:\s+(\d+)", (process / "status").read_text())[0]) * 1024 / 1e6


def hold_the_feed(watcher):
    """Stops it while it sleeps, so that it holds no lock that others need. Returns its number."""
    feed = min(int(task.name) for task in (watcher / "task").iterdir() if (task / "comm").read_text() == "index\n")
    while "futex" not in (watcher / "task" / str(feed) / "wchan").read_text():
        time.sleep(0.001)
    ptrace(PTRACE_SEIZE, feed)
    ptrace(PTRACE_INTERRUPT, feed)
    os.waitpid(feed, ALL_THREADS)
    return feed


program, folder, port, *flags = sys.argv[1:]
out = Path(folder).resolve()
archive, trace = out / "archive", out / "opened.txt"
archive.mkdir(parents=True)
command = [program, "run", "--network", "networks/quick.toml", "--workload", "workloads/steady.toml", "--ledger-ms", 0]
command += ["--wallets", 0.01, "--rate", RATE / 6_000, "--time", (END_S + 20) / 33_334, "--base-port", port, "--out", out]
command += ["--archive", archive, "--disk-budget-mb", 5_000 if "--unpruned" in flags else 300]
# The indexes are never folded, since that makes memory swing by as much as the archive's cache takes.
command += ["--index-budget-mb", 2_000]
lab = subprocess.Popen(list(map(str, command)), cwd=ROOT)
while not ((watcher := node_of(lab, WATCHER)) and (validator := node_of(lab, VALIDATOR))):
    time.sleep(0.5)

began, samples = time.monotonic(), []
for second in range(END_S):
    time.sleep(max(0, began + second - time.monotonic()))
    if second == HELD_FROM_S:
        feed = hold_the_feed(watcher)
    if second == HELD_UNTIL_S:
        # strace comes a moment late, so the first ledgers may go uncounted.
        ptrace(PTRACE_DETACH, feed)
        strace = subprocess.Popen(["strace", "-q", "-e", "trace=openat", "-o", trace, "-p", str(feed)])
    if second == HELD_UNTIL_S + 60:
        strace.terminate()
    samples.append((anonymous_mb(watcher), anonymous_mb(validator)))
(out / "samples.txt").write_text("".join(f"{mine:.0f} {other:.0f}\n" for mine, other in samples))

# Another thread opens the archive's files. The feed tries the log first for each ledger.
misses = len(re.findall(r"store/log-.*ENOENT", trace.read_text()))
largest = max(it.stat().st_size for it in archive.glob("ledgers/*/*")) / 1e6
lab.wait()
shutil.rmtree(archive)
print(f"The indexes found {misses} ledgers gone from the log. The archive's bundles have up to {largest:.1f} MB.")
for name, column in [(WATCHER, 0), (VALIDATOR, 1)]:
    medians = (statistics.median(it[column] for it in samples[first : first + 30]) for first in range(0, END_S, 30))
    print(f"{name}, in MB for each half minute:", *(f"{it:.0f}" for it in medians))
