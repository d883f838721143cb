"""Makes the runs of journal/measurements/results-of-the-first-target.md, and draws their table and their plot.

    cargo build --release --workspace
    python3 scripts/results.py run OUT [NAME...]                 on this machine, one after another
    python3 scripts/results.py plan OUT --hosts FILE [NAME...]   for separate machines; docs/lab.md says how to start each plan
    python3 scripts/results.py draw OUT [NAME...]                prints the table again, and writes OUT/p99.png

Without names, `run` takes all that one machine can run, and `plan` all that are on meridian.toml, since a list of hosts
fits only one network. A run has a fresh seed, and leaves OUT/NAME/report.json. To repeat one beside its first result, add
a suffix, as in peak.2. On separate machines, collect each run's results under OUT/NAME/collected, and describe any faults
from outside in OUT/NAME/outside.toml. `draw` then checks the run first. It needs matplotlib.
"""

import argparse
import json
import os
import random
import shutil
import subprocess
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
LAB = Path(os.environ.get("LAB", ROOT / "target/release/trellis-lab"))
# What stellar-core was given: 200,000 accounts and a ledger every 3 s, for a minute.
LIKE_STELLAR = "--wallets 0.00667 --time 0.1"
# The network, the workload and the options of each run.
RUNS = {
    "peak": ("meridian", "peak", ""),
    "outside": ("meridian", "peak-outside", "--time 0.5"),
    "upgrade": ("meridian", "upgrade", "--time 0.7"),
    "faults": ("meridian", "peak-faults", ""),
    "faults-hedging": ("meridian", "peak-faults", "--hedging-clients"),
    "cuts": ("meridian", "peak-cuts", ""),
    "cuts-hedging": ("meridian", "peak-cuts", "--hedging-clients"),
    "liars": ("meridian", "peak-liars", ""),
    "rebuilds": ("meridian", "peak-rebuilds", ""),
    "summit": ("meridian", "summit", ""),
    "capacity": ("four", "capacity", "--rate 1.6"),
    "like-baseline": ("meridian", "peak", "--time 0.1"),
    "like-stellar-2000": ("four", "peak", f"{LIKE_STELLAR} --rate 0.3334"),
    "like-stellar-6000": ("four", "peak", LIKE_STELLAR),
}
# Their faults or their rates are more than one machine can give.
ONLY_ON_SEPARATE_MACHINES = {"outside", "summit", "capacity"}


def lab(*command):
    """A run that misses a bound exits with 1, and is a result like any other."""
    status = subprocess.run([LAB, *map(str, command)], cwd=ROOT, check=False).returncode
    if status > 1:
        raise SystemExit(status)


def options(name):
    network, workload, own = RUNS[name.partition(".")[0]]
    chosen = ["--network", f"networks/{network}.toml", "--workload", f"workloads/{workload}.toml", *own.split()]
    if workload == "upgrade":
        chosen += ["--old-program", arguments.old_program]
    return [*chosen, "--seed", random.randrange(10**6), "--out", out / name, *for_the_lab]


def check(folder):
    faults = ["--outside", folder / "outside.toml"] if (folder / "outside.toml").exists() else []
    lab("check", "--plan", folder / "plan.json", "--out", folder, *faults, folder / "collected")


def read_reports(names):
    paths = {name: out / name / "report.json" for name in names}
    return {name: json.loads(path.read_text()) for name, path in paths.items() if path.exists()}


def print_table(reports):
    print("\n| Run | Phase | Confirmed | p50 | p99 | p99.9 | Slowest | Worst firm's p99 |\n|" + " --- |" * 8)
    for name, report in reports.items():
        for phase in report["phases"]:
            waits = " | ".join(f"{phase[key]:.2f}" for key in ("p50_s", "p99_s", "p999_s", "max_s", "worst_firm_p99_s"))
            lacking = "" if phase["confirmed"] == phase["due"] else f" of {phase['due']:,}"
            print(f"| {name} | {phase['name']} | {phase['confirmed']:,}{lacking} | {waits} |")
    print()
    for name, report in reports.items():
        costs = f"{report['cpu_us_per_payment']:.1f} µs a payment and {report['anonymous_rss_mb']:.0f} MB"
        print(f"- {name}: {report['violations']} broken promises and {len(report['misses'])} missed bounds; {costs}")


def plot(reports):
    import matplotlib.pyplot as plt

    figure, panels = plt.subplots(len(reports), figsize=(10, 2.3 * len(reports)), layout="constrained", squeeze=False)
    for axes, (name, report) in zip(panels[:, 0], reports.items()):
        start = 0
        for number, phase in enumerate(report["phases"]):
            waits = list(phase["p99_s_by_time"].values())
            edges = [start + 5 * step for step in range(len(waits) + 1)]
            axes.stairs(waits, edges, baseline=None, linewidth=2, color=f"C{number}")
            axes.text((start + edges[-1]) / 2, 0.21, f"{phase['name']}: {phase['p99_s']:.2f} s", ha="center", size=8, color=f"C{number}")
            start = edges[-1]
        axes.axhline(5, color="grey", linestyle="--", linewidth=1)
        axes.set(title=name, ylabel="p99 of each 5 s, in seconds", yscale="log", xlim=(0, start), ylim=(0.2, 40))
        axes.set_yticks([0.5, 1, 2, 5, 10, 20], labels=["0.5", "1", "2", "5", "10", "20"])
        axes.minorticks_off()
        axes.grid(axis="y", alpha=0.3)
    panels[-1, 0].set_xlabel("when the payments fell due, in seconds")
    figure.savefig(out / "p99.png", dpi=100)


parser = argparse.ArgumentParser(description=__doc__, epilog="Any other option, written as --name=value, goes to trellis-lab.",
                                 formatter_class=argparse.RawDescriptionHelpFormatter)
parser.add_argument("action", choices=["run", "plan", "draw"])
parser.add_argument("out", type=Path)
parser.add_argument("names", nargs="*", help=", ".join(RUNS))
parser.add_argument("--hosts", type=Path, help="the list that `trellis-lab hosts` prints")
parser.add_argument("--old-program", default=LAB, help="the trellis-lab to upgrade from; by default, the same")
arguments, for_the_lab = parser.parse_known_intermixed_args()
out = arguments.out.resolve()

if arguments.action == "plan":
    if not arguments.hosts:
        parser.error("a plan needs --hosts")
    for name in arguments.names or [name for name, (network, *_) in RUNS.items() if network == "meridian"]:
        lab("plan", "--hosts", arguments.hosts.resolve(), *options(name))
elif arguments.action == "run":
    names = arguments.names or [name for name in RUNS if name not in ONLY_ON_SEPARATE_MACHINES]
    for name in names:
        lab("run", *options(name))
        # The lab keeps the nodes' folders after a miss, and they would fill the disk.
        shutil.rmtree(out / name / "trellis-lab-data", ignore_errors=True)
    print_table(read_reports(names))
else:
    names = arguments.names or sorted(folder.name for folder in out.iterdir() if folder.is_dir())
    for name in names:
        if (out / name / "collected").exists():
            check(out / name)
    reports = read_reports(names)
    print_table(reports)
    plot(reports)
