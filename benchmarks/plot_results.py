#!/usr/bin/python3
"""Simulate the manual's plots, and write them as PNG files. Needs Debian's python3-matplotlib."""

import argparse
import os
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from matplotlib.figure import Figure  # type: ignore[import]

from update_results import REFERENCES, Runs, Simulator

# Okabe and Ito's colours, which readers with a colour vision deficiency can tell apart.
COLORS = ("#0072B2", "#E69F00", "#009E73", "#D55E00")
MARKERS = ("o", "s", "^", "D")
TIMELINE_INTERVAL_MS = 100
FAULT_WINDOW_MS = (-400, 1000)
CELL_CAPACITY_ROBOT_COUNT = 20  # Of scenarios/stress/shared-cell.toml.
CELL_ROBOT_COUNTS = (10, 15, 20, 25, 30, 40, 60, 80, 100)

Points = list[tuple[float, float]]


@dataclass
class Plot:
    """`lines` has the percentages on time, by their legends."""

    title: str
    x_label: str
    lines: dict[str, Points]


def list_timeline_points(runs: Runs) -> Points:
    """Return a point for each interval around the first event, at the interval's middle."""
    fault_index = round(1000 * runs.get_mean("events", 0, "at_s") / TIMELINE_INTERVAL_MS)
    return [(start_ms + TIMELINE_INTERVAL_MS / 2,
             100 * runs.get_mean("timeline", index, "delivered")
             / runs.get_mean("timeline", index, "offered"))
            for start_ms in range(*FAULT_WINDOW_MS, TIMELINE_INTERVAL_MS)
            for index in [fault_index + start_ms // TIMELINE_INTERVAL_MS]]


def plot_path_death(simulator: Simulator) -> Plot:
    return Plot("The faster of two paths dies silently", "Time of the send after the death, ms", {
        policy: list_timeline_points(simulator.run_scenario("path-death/simultaneous", policy))
        for policy in ("resilient", *REFERENCES)})


def plot_zone_loss(simulator: Simulator) -> Plot:
    scenarios = {"One of three zones crashes": "zones/zone-loss",
                 "The region of all robots is cut off": "zones/region-outage"}
    return Plot("Many gateways fail at once",
                "Time of the send after the failure, ms",
                {legend: list_timeline_points(simulator.run_scenario(scenario))
                 for legend, scenario in scenarios.items()})


def plot_overload(simulator: Simulator) -> Plot:
    def list_points(policy: str, traffic: str) -> Points:
        return [(count / CELL_CAPACITY_ROBOT_COUNT,
                 100 * simulator.run_scenario("stress/shared-cell", policy, "--robots", str(count))
                 .get_mean("traffic", traffic, "on_time_ratio"))
                for count in CELL_ROBOT_COUNTS]

    return Plot("Robots overload one cell", "Offered load, as a multiple of the capacity", {
        "Control (high)": list_points("resilient", "control"),
        "Sensor data (normal)": list_points("resilient", "sensor"),
        "Video (low)": list_points("resilient", "video"),
        f"Control with {REFERENCES[0]}": list_points(REFERENCES[0], "control")})


PLOTS: dict[str, Callable[[Simulator], Plot]] = {
    "path-death": plot_path_death,
    "zone-loss": plot_zone_loss,
    "overload": plot_overload,
}


def write_plot(plot: Plot, path: Path) -> None:
    figure = Figure(figsize=(7.2, 3.6), layout="constrained")
    axes = figure.subplots()
    for (legend, points), color, marker in zip(plot.lines.items(), COLORS, MARKERS):
        axes.plot(*zip(*points), label=legend, color=color, marker=marker, markersize=4)
    axes.set(title=plot.title, xlabel=plot.x_label, ylabel="On time, %", ylim=(-3, 103))
    axes.spines[["top", "right"]].set_visible(False)
    axes.grid(alpha=0.3)
    axes.legend(loc="center right")
    figure.savefig(path, dpi=100, metadata={"Software": None})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--binary", default="build/mpdgram")
    parser.add_argument("--seeds", type=int, nargs="+", required=True)
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    args = parser.parse_args()

    simulator = Simulator(args.binary, args.seeds, args.jobs)
    with ThreadPoolExecutor(len(PLOTS)) as pool:
        plots = {name: pool.submit(function, simulator) for name, function in PLOTS.items()}
    for name, plot in plots.items():
        write_plot(plot.result(), args.output_directory / f"{name}.png")


if __name__ == "__main__":
    main()
