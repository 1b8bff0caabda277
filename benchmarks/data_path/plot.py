"""Draws the figures of journal/early-performance.md from the CSV files in `results`."""

import csv
from itertools import takewhile
from pathlib import Path
from statistics import median

from matplotlib.figure import Figure

RESULTS_DIRECTORY = Path(__file__).with_name("results")
OUTPUT_DIRECTORY = Path(__file__).parents[2] / "journal/images"

# The title, load and column of each panel.
COMPARISON_PANELS = [
    ("Cached 4 KiB get, ops/s", "get-cached", "ops_per_s"),
    ("Uncached 4 KiB get, ops/s", "get-uncached", "ops_per_s"),
    ("4 KiB put, ops/s", "put", "ops_per_s"),
    ("Depth-1 get, p50 ms", "get-depth-1", "read_p50_ms"),
    ("Depth-1 put, p50 ms", "put-depth-1", "write_p50_ms"),
]
SYSTEM_COLORS = {"ceph": "tab:gray", "reckon": "tab:blue"}
OVERWRITE_RUNS = {"overwrite.csv": "open loop", "steady-state.csv": "saturated"}
# The label, column and target of each panel.
OVERWRITE_PANELS = [
    ("ops/s", "ops_per_s", None),
    ("write p99, ms", "write_p99_ms", 100),
    ("disk use / live data", "disk_ratio", 1.5),
]


def read_first_table(name: str) -> list[dict[str, str]]:
    header, *lines = (RESULTS_DIRECTORY / name).read_text().splitlines()
    rows = takewhile(lambda line: line.count(",") == header.count(","), lines)
    return list(csv.DictReader([header, *rows]))


def plot_comparison() -> Figure:
    rows = read_first_table("compare.csv")
    figure = Figure(figsize=(10, 3), layout="constrained")
    for axes, (title, load, column) in zip(figure.subplots(1, 5), COMPARISON_PANELS):
        for system, color in SYSTEM_COLORS.items():
            values = [float(row[column]) for row in rows
                      if (row["system"], row["load"]) == (system, load)]
            axes.bar(system.title(), median(values), color=color)
            axes.plot([system.title()] * len(values), values, "k.")
        axes.set_title(title, fontsize=10)
    return figure


def plot_overwrites() -> Figure:
    figure = Figure(figsize=(10, 3), layout="constrained")
    for axes, (label, column, target) in zip(figure.subplots(1, 3), OVERWRITE_PANELS):
        for name, run_label in OVERWRITE_RUNS.items():
            axes.plot([float(row[column]) for row in read_first_table(name)], label=run_label)
        if target is not None:
            axes.axhline(target, color="black", linestyle="--", label="target")
        axes.set(xlabel="second", ylabel=label, ylim=(0, 1.1 * axes.get_ylim()[1]))
    figure.axes[-1].legend()
    return figure


if __name__ == "__main__":
    plot_comparison().savefig(OUTPUT_DIRECTORY / "ceph-comparison.svg")
    plot_overwrites().savefig(OUTPUT_DIRECTORY / "overwrites.svg")
