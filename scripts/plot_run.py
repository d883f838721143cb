"""Plots how long each ledger of a run took to reach its clients: plot_run.py IMAGE REPORT.json WORKLOAD.toml

Needs matplotlib.
"""

import json
import sys
import tomllib

import matplotlib.pyplot as plt

image, report_path, workload_path = sys.argv[1:]
with open(report_path) as report_file, open(workload_path, "rb") as workload_file:
    report, workload = json.load(report_file), tomllib.load(workload_file)
ledgers = [ledger for ledger in report["by_ledger"] if ledger["median_heard_s"]]

figure, axes = plt.subplots(figsize=(10, 3.8), layout="constrained")
start = 0
for planned, phase in zip(workload["phase"], report["phases"]):
    end = start + planned["duration_s"] * report["options"]["scale"]["time"]
    axes.hlines(phase["p99_s"], start + 2, end - 2, color="C3", label=None if start else "p99, from due to confirmed")
    axes.text((start + end) / 2, phase["p99_s"] + 0.1, f"{phase['name']}\n{phase['p99_s']:.2f} s", ha="center", size=8)
    start = end
waits = [ledger["median_heard_s"] - ledger["close_s"] for ledger in ledgers]
axes.plot([ledger["close_s"] for ledger in ledgers], waits, label="each ledger, from proposal to its median client")
axes.axhline(5, color="grey", linestyle="--", label="the bound")
axes.set(xlabel="seconds into the run", ylabel="seconds", ylim=(0, 5.4), xlim=(0, start))
axes.legend(loc="center", fontsize=8)
figure.savefig(image, dpi=100)
