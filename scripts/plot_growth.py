"""Plots each node's disk and memory, and the p99, over a long run: plot_growth.py IMAGE REPORT.json

Needs matplotlib.
"""

import json
import sys

import matplotlib.pyplot as plt

image, report_path = sys.argv[1:]
with open(report_path) as report_file:
    report = json.load(report_file)

figure, (disk, memory, waits) = plt.subplots(3, figsize=(10, 7), sharex=True, layout="constrained")
for name, node in report["by_node"].items():
    times = [sample["at_s"] for sample in node["samples"]]
    disk.plot(times, [sample["disk_mb"] for sample in node["samples"]], label=name)
    memory.plot(times, [sample["anonymous_mb"] for sample in node["samples"]])
if budget_mb := report["options"]["disk_budget_mb"]:
    disk.axhline(budget_mb * 2**20 / 1e6, color="grey", linestyle="--", label="the budget")
p99s = sorted((int(at_s), p99_s) for at_s, p99_s in report["phases"][0]["p99_s_by_time"].items())
waits.plot(*zip(*p99s))
disk.set(ylabel="data folder, MB", ylim=0)
disk.legend(fontsize=8)
memory.set(ylabel="anonymous memory, MB", ylim=0)
waits.set(ylabel="p99 of 5 s, seconds", yscale="log", xlabel="seconds into the first phase")
figure.savefig(image, dpi=80)
