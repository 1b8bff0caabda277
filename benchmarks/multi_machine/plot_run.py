"""Plots throughput, p99 latency and epoch over time from the JSON report of `reckon bench`."""

import argparse
import json
from pathlib import Path

from matplotlib.figure import Figure

FLAPPING_SLO_MS = {"read": 100, "write": 500}


def plot_report(report_path: Path, output_path: Path, first_second: int) -> None:
    report = json.loads(report_path.read_text())
    series = report["series"][first_second:int(report["duration_s"])]
    seconds = [point["second"] for point in series]

    figure = Figure(figsize=(8, 5.5), layout="constrained")
    throughput_axes, latency_axes, epoch_axes = figure.subplots(3, sharex=True)
    rates = [point["ops_per_s"] / 1000 for point in series]
    throughput_axes.plot(seconds, rates, color="black")
    throughput_axes.set(ylabel="1,000 ops/s", ylim=(0, 1.15 * max(rates)))
    for kind, limit_ms in FLAPPING_SLO_MS.items():
        (line,) = latency_axes.plot(
            seconds, [point[kind]["p99_ms"] for point in series], label=kind)
        latency_axes.axhline(limit_ms, color=line.get_color(), linestyle=":")
    latency_axes.set(ylabel="p99 per second, ms", ylim=(0, None))
    latency_axes.legend(loc="center left", bbox_to_anchor=(0, 0.7))
    epoch_axes.step(seconds, [point["epoch"] for point in series], color="black")
    epoch_axes.set(ylabel="Epoch", xlabel="Seconds")
    figure.savefig(output_path, metadata={"Date": None})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("report", type=Path, help="output of `reckon bench [merge] --json`")
    parser.add_argument("output", type=Path, help="SVG file to write")
    parser.add_argument("--first-second", type=int, default=0, help="omit the warm-up before it")
    arguments = parser.parse_args()
    plot_report(arguments.report, arguments.output, arguments.first_second)


if __name__ == "__main__":
    main()
