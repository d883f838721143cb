"""Measures whether a node stays level as its network grows old, and prints the figures last.

    cargo build --release --workspace
    python3 scripts/measure_growth.py SCALE OUT [--only level,snapshots,age] [--rate N] [--base-port N]

At a SCALE of 1 there are 30 million wallets. All three parts use steady.toml on four validators and a watcher:

  level      200 million payments under a budget of 10 GiB. Then every folder is lost but for its vote journal, the nodes
             are restored from the archive, the archive is audited, and the first payment's receipt is made from it.
  snapshots  The p99 while nodes make a snapshot, in a network so old that a snapshot has every unspent output.
  age        A year-old network beside a new one: disk, memory and the time to start.

It needs Linux, and for `level` about 120 GB of disk and 60 GB of memory times SCALE. It leaves the reports and logs in OUT.
plot_growth.py draws OUT/level/report.json.
"""

import argparse
import contextlib
import json
import os
import re
import shutil
import statistics
import subprocess
import threading
import time
from datetime import datetime
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
PROGRAMS = Path(os.environ.get("PROGRAMS", ROOT / "target/release"))
VALIDATORS, WATCHER = ["north-1", "east-1", "south-1", "west-1"], "north-w1"
NODES = [*VALIDATORS, WATCHER]
# What steady.toml asks for.
RATE, SECONDS = 6_000, 33_334
# The part of a budget that does not shrink with the wallets: the last minutes of the log, and the outputs that were
# spent since the older snapshot.
FIXED_MB = 1_024


def run_lab(out, rate, seconds, *options):
    """Returns the report. The nodes' folders stay."""
    command = [PROGRAMS / "trellis-lab", "run", "--network", "networks/quick.toml", "--workload", "workloads/steady.toml"]
    command += ["--ledger-ms", 0, "--wallets", arguments.scale, "--rate", rate / RATE, "--time", seconds / SECONDS]
    command += ["--base-port", arguments.base_port, "--keep", "--out", out, *options]
    subprocess.run(list(map(str, command)), cwd=ROOT, check=False)
    report = json.loads((out / "report.json").read_text())
    verdict = "passed" if report["passed"] else f"FAILED, with {report['violations']} violations and {report['misses']}"
    figures.append(f"{out.name}: {report['phases'][0]['confirmed']:,} payments at {rate:,} a second; the run {verdict}")
    return report


def home(out, node):
    return out / "trellis-lab-data" / node


def clear(out):
    shutil.rmtree(out / "trellis-lab-data")
    for record in out.glob("*.jsonl"):
        record.unlink()


def trellis(*command):
    return subprocess.Popen([PROGRAMS / "trellis", *map(str, command)])


@contextlib.contextmanager
def voting(out):
    """Starts the nodes, and gives their processes once every validator votes."""
    logs, processes = {node: out / "logs" / f"{node}-again.log" for node in NODES}, {}
    try:
        for node, log in logs.items():
            with log.open("w") as file:
                processes[node] = subprocess.Popen([PROGRAMS / "trellis", "node", home(out, node) / "node.toml"], stderr=file)
        deadline = time.monotonic() + 600
        while not all("stage=Voting" in logs[node].read_text() for node in VALIDATORS):
            if time.monotonic() > deadline or any(process.poll() is not None for process in processes.values()):
                raise SystemExit(f"the nodes did not come to vote; see {out / 'logs'}")
            time.sleep(0.02)
        yield processes
    finally:
        for process in processes.values():
            process.terminate()
        for process in processes.values():
            process.wait()


def keep_first_payment(out):
    """The whole record would be larger than the archive. This passes it through a pipe, and keeps the first confirmation."""
    first: dict = {}

    def read():
        with (out / "exchanges.jsonl").open() as lines:
            found = next(json.loads(line) for line in lines if '"confirmed"' in line)
            first.update(id=found["id"], ledger=found["word"]["confirmed"]["ledger"])
            while lines.read(1 << 20):
                pass

    (out / "errands.jsonl").symlink_to(os.devnull)
    os.mkfifo(out / "exchanges.jsonl")
    threading.Thread(target=read, daemon=True).start()
    return first


def level(out):
    archive, scale = out / "archive", arguments.scale
    archive.mkdir()
    budget_mb, first = round(FIXED_MB + (10_240 - FIXED_MB) * scale), keep_first_payment(out)
    options = ["--archive", archive, "--disk-budget-mb", budget_mb, "--index-budget-mb", round(10_240 / 5 * scale)]
    report = run_lab(out, arguments.rate, RATE * SECONDS * scale / arguments.rate, *options)
    figures.append(f"  the budget is {budget_mb * 2**20 / 1e6:.0f} MB, and the p99 {report['phases'][0]['p99_s']} s")
    for node in NODES:
        samples = report["by_node"][node]["samples"]
        quarters = samples[len(samples) // 2 : len(samples) * 3 // 4], samples[len(samples) * 3 // 4 :]
        disk, memory = (
            " and ".join(f"{statistics.mean(sample[key] for sample in quarter):.0f}" for quarter in quarters)
            for key in ("disk_mb", "anonymous_mb")
        )
        most = max(sample["disk_mb"] for sample in samples)
        figures.append(f"  {node}: at most {most} MB of disk; in the last two quarters {disk} MB, and {memory} MB of memory")

    for node in NODES:
        data = home(out, node) / "data"
        journals = {path: path.read_bytes() for path in data.glob("store/votes-*")}
        shutil.rmtree(data)
        (data / "store").mkdir(parents=True)
        for path, contents in journals.items():
            path.write_bytes(contents)
    began = time.monotonic()
    restores = [trellis("archive", "restore", home(out, node) / "node.toml") for node in NODES]
    exit_codes = [restore.wait() for restore in restores]
    if any(exit_codes):
        raise SystemExit("a restore failed")
    with voting(out):
        figures.append(f"  from the archive, all validators vote again after {time.monotonic() - began:.1f} s")
    network = re.findall(r'^network = "(\w+)"', (home(out, WATCHER) / "node.toml").read_text(), re.MULTILINE)[0]
    clear(out)
    receipt = ["archive", "receipt", archive, first["id"], "--ledger", first["ledger"], "--firm", "north", "--out", out / "receipt.json"]
    for what, command in [("the audit", ["audit", archive]), ("the first payment's receipt", receipt)]:
        figures.append(f"  {what} {'FAILED' if trellis(*command, '--network', network).wait() else 'passed'}")
    shutil.rmtree(archive)


def snapshots(out):
    # Ten times as often as by default, so that a short run has several. The nodes get two cores each.
    cores = ["--cores", 10] if len(os.sched_getaffinity(0)) > 12 else []
    report = run_lab(out, RATE, arguments.snapshot_s, "--age-days", 365, "--snapshot-every", 800, *cores)
    spans: list[tuple[float, float]] = []
    for node in VALIDATORS:
        lines = (out / "logs" / f"{node}.log").read_text().splitlines()
        begun, ended = (
            [datetime.fromisoformat(line.split()[0]).timestamp() * 1e6 - report["start_unix_ms"] * 1e3 for line in lines if words in line]
            for words in ("making a snapshot", "made a snapshot")
        )
        spans += zip(begun, ended)
    waits: dict[bool, list[float]] = {True: [], False: []}
    for errand in map(json.loads, (out / "errands.jsonl").open()):
        since, until = errand["timed_from"], errand["ended"]
        if errand["ledger"]:
            waits[any(since < end and start < until for start, end in spans)].append((until - since) / 1e3)
    during, between = (statistics.quantiles(waits[key], n=100)[-1] for key in (True, False))
    took_s = statistics.median(end - start for start, end in spans) / 1e6
    figures.append(f"  {len(spans) // len(VALIDATORS)} snapshots of {took_s:.1f} s; the p99 is {during:.1f} ms during them, and {between:.1f} between: {during / between:.3f} times")
    clear(out)


def age(out):
    for name, days in [("new", 0), ("a-year-old", 365)]:
        loaded = run_lab(out / name, RATE, 15, "--age-days", days)["by_node"][VALIDATORS[0]]["samples"][-1]
        began = time.monotonic()
        with voting(out / name) as processes:
            took_s = time.monotonic() - began
            status = Path(f"/proc/{processes[VALIDATORS[0]].pid}/status").read_text()
        memory_mb = int(re.findall(r"RssAnon:\s*(\d+)", status)[0]) * 1024 / 1e6
        figures.append(f"  {loaded['disk_mb']} MB of disk; {loaded['anonymous_mb']} MB of memory under load, and {memory_mb:.0f} after a start, which took {took_s:.2f} s")
        clear(out / name)


parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
parser.add_argument("scale", type=float)
parser.add_argument("out", type=Path)
parser.add_argument("--only", default="level,snapshots,age")
parser.add_argument("--rate", type=int, default=RATE, help="payments a second in `level`")
parser.add_argument("--snapshot-s", type=int, default=120, help="how long `snapshots` runs")
parser.add_argument("--base-port", type=int, default=7400)
arguments = parser.parse_args()
figures: list[str] = []
try:
    for part in arguments.only.split(","):
        folder = arguments.out.resolve() / part
        folder.mkdir(parents=True)
        {"level": level, "snapshots": snapshots, "age": age}[part](folder)
finally:
    print(f"\nAt a scale of {arguments.scale}:", *figures, sep="\n")
