"""Draws the wait against the rate, from the table in the book: plot_waits.py PAGE IMAGE

The table's first column is "Orders a second", and each other cell is "p50, p99" in seconds, or empty. `plot-waits` installs matplotlib and runs this.
"""

import re
import sys
from itertools import dropwhile, takewhile
from pathlib import Path

import matplotlib.pyplot as plt

RATE = "Orders a second"
KINDS = ["Within a firm", "Remittance"]
AIM_S = 1.3
TICKS_S = [0.5, 1, 2, 5, 10, 30]


def table(page):
    lines = dropwhile(lambda line: not line.startswith(f"| {RATE} |"), page.splitlines())
    rows = [[cell.strip(" *") for cell in line.split("|")[1:-1]] for line in takewhile(lambda line: line.startswith("|"), lines)]
    if not rows:
        sys.exit(f'the page has no table whose first column is "{RATE}"')
    names = [name.split(" (")[0] for name in rows[0]]
    return [dict(zip(names, row, strict=True)) for row in rows[2:]]


def points(rows, kind):
    for row in rows:
        if not row[kind]:
            continue
        waits = re.fullmatch(r"([\d.]+), ([\d.]+)", row[kind].replace("*", ""))
        if not waits:
            sys.exit(f'"{row[kind]}", under {kind} at {row[RATE]}, is not "p50, p99"')
        yield int(row[RATE].replace(",", "")), float(waits[1]), float(waits[2])


def main(page, image):
    rows = table(Path(page).read_text())
    figure, panel = plt.subplots(figsize=(7.5, 4), layout="constrained")
    panel.set_yscale("log")
    for number, kind in enumerate(KINDS):
        rates, p50s, p99s = zip(*points(rows, kind))
        panel.plot(rates, p99s, "o-", color=f"C{number}", label=f"{kind}, p99")
        panel.plot(rates, p50s, ".--", color=f"C{number}", label=f"{kind}, p50")
    panel.axhline(AIM_S, color="black", linestyle=":", label=f"The aim for the p99, {AIM_S} s")
    panel.set_yticks(TICKS_S, [f"{tick:g}" for tick in TICKS_S])
    panel.set_xticks(rates, [f"{rate:,}" for rate in rates])
    panel.minorticks_off()
    panel.set(xlabel=RATE, ylabel="Wait in seconds, on a log scale")
    panel.grid(alpha=0.3)
    panel.spines[["top", "right"]].set_visible(False)
    panel.legend(frameon=False, loc="upper left")
    figure.savefig(image, dpi=120)


if __name__ == "__main__":
    main(*sys.argv[1:])
