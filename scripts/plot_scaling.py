"""Plots and tabulates what a validator pays, against the network's size: plot_scaling.py IMAGE REPORT.json...

Needs matplotlib. Reports of one rate make one line.
"""

import json
import sys
from collections import defaultdict
from pathlib import Path
from statistics import median

import matplotlib.pyplot as plt

PEAK_PER_S = 6_000


def figures(report):
    """Each is the median validator's, unless its name says otherwise."""
    validators = [node for name, node in report["by_node"].items() if "-w" not in name]
    rate = PEAK_PER_S * report["options"]["scale"]["rate"]
    sent = [node["sent_bytes_per_payment"] * rate * 8 / 1e6 for node in validators]
    return {
        "CPU, % of a core": report["cpu_us_per_payment"] * rate / 1e4,
        "Received, Mbit/s": report["received_bytes_per_payment"] * rate * 8 / 1e6,
        "Messages received a ledger": report["messages_per_ledger"],
        "Sent, Mbit/s": median(sent),
        "Sent by the busiest, Mbit/s": max(sent),
        "Anonymous memory, MB": report["anonymous_rss_mb"],
    }, rate


def main(image, paths):
    lines = defaultdict(list)
    for report in sorted((json.loads(Path(path).read_text()) for path in paths), key=lambda report: report["validators"]):
        row, rate = figures(report)
        lines[rate].append((report, row))
    print("| payments a second | validators | " + " | ".join(row) + " | p99, s | passed |")
    print("| --- " * (len(row) + 4) + "|")
    for rate, points in sorted(lines.items()):
        for report, row in points:
            cells = [f"{value:,.0f}" if value >= 20 else f"{value:.1f}" for value in row.values()]
            verdict = f"{report['phases'][0]['p99_s']:.2f} | {'yes' if report['passed'] else 'no'}"
            print(f"| {rate:,.0f} | {report['validators']} | {' | '.join(cells)} | {verdict} |")

    figure, panels = plt.subplots(2, 3, figsize=(11, 6), layout="constrained")
    for panel, name in zip(panels.flat, row):
        for rate, points in sorted(lines.items()):
            sizes, values = [report["validators"] for report, _ in points], [row[name] for _, row in points]
            panel.plot(sizes, values, marker="o", label=f"{rate:,.0f} payments a second")
        panel.set(title=name, xlabel="validators", xlim=(0, None), ylim=(0, 1.1 * panel.dataLim.ymax))
        panel.set_xticks(sorted({report["validators"] for points in lines.values() for report, _ in points}))
        panel.grid(alpha=0.3)
        panel.spines[["top", "right"]].set_visible(False)
    figure.suptitle("What the median validator pays")
    figure.legend(*panel.get_legend_handles_labels(), loc="outside lower center", ncols=len(lines), frameon=False)
    figure.savefig(image, dpi=100)


if __name__ == "__main__":
    main(sys.argv[1], sys.argv[2:])
