"""Plots and tabulates simulated traffic against the network's size: plot_traffic.py IMAGE RUN.json...

Needs matplotlib. The runs come from simulate_scaling.sh.
"""

import json
import sys
from pathlib import Path

import matplotlib.pyplot as plt

KINDS = ["batches", "proposals", "statements", "seals", "other"]


def messages_a_ledger(run, flow):
    return flow.get("messages", 0) / run["ledgers"]


def mbit_s(run, flow):
    return flow.get("bytes", 0) * 8 / run["measure_ms"] / 1e3


PANELS = [
    ("Messages received a ledger", "median_receiver", "received", messages_a_ledger),
    ("Received, Mbit/s", "median_receiver", "received", mbit_s),
    ("Sent by the busiest, Mbit/s", "busiest_sender", "sent", mbit_s),
]


def by_kind(run, node, way, measure):
    flows = run[node]["traffic"][way]
    return [measure(run, flows.get(kind, {})) for kind in KINDS]


def print_table(runs):
    titles = [f"{title} (batches, proposals)" for title, *_ in PANELS]
    print("| validators | ledgers a second | p50, p99 s | " + " | ".join(titles) + " |")
    print("| --- " * (len(PANELS) + 3) + "|")
    for run in runs:
        rows = [by_kind(run, *panel) for _, *panel in PANELS]
        cells = [f"{sum(row):,.1f} ({row[0]:.1f}, {row[1]:.2f})" for row in rows]
        waits = ", ".join(f"{run['wait_ms'][part] / 1e3:.2f}" for part in ["p50", "p99"])
        pace = run["ledgers"] * 1e3 / run["measure_ms"]
        print(f"| {run['validators']:,} | {pace:.1f} | {waits} | {' | '.join(cells)} |")


def main(image, paths):
    runs = sorted((json.loads(Path(path).read_text()) for path in paths), key=lambda run: run["validators"])
    print_table(runs)
    sizes = [run["validators"] for run in runs]
    figure, axes = plt.subplots(1, len(PANELS), figsize=(12, 4), layout="constrained")
    for axis, (title, *panel) in zip(axes, PANELS):
        rows = [by_kind(run, *panel) for run in runs]
        axis.stackplot(sizes, *zip(*rows), labels=KINDS, alpha=0.85)
        axis.plot(sizes, [sum(row) for row in rows], "k.")
        axis.set(title=title, xlabel="validators", xlim=(0, None), xticks=[size for size in sizes if size != 40])
        axis.grid(alpha=0.3)
        axis.spines[["top", "right"]].set_visible(False)
    figure.suptitle(f"The median node and the busiest, in the simulator at {runs[0]['rate']:,} payments a second")
    figure.legend(*axis.get_legend_handles_labels(), loc="outside lower center", ncols=len(KINDS), frameon=False)
    figure.savefig(image, dpi=100)


if __name__ == "__main__":
    main(sys.argv[1], sys.argv[2:])
