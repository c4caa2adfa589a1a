#!/usr/bin/python3
"""Print a Markdown table that compares fleet runs with simulations of the same seeds.

It takes the reports of `mpdgram check` and `mpdgram sim` in any order. Ratios are percent on time.
"""

import argparse
import collections
import json
from pathlib import Path
from typing import Any

from update_results import Runs

COLUMNS = ["Scenario", "Runs (valid)", "Mean", "`sim`", "Worst run", "Under the promise",
           "Driven robots", "Worst 1% of robots (`sim`)", "Violations"]


def format_promise(runs: Runs) -> str:
    """Return the lowest ratio of any run in either phase of the promise."""
    ratios = [phase["on_time_ratio"] for report in runs.reports
              for phase in report["promise"].values() if phase["offered"] > 0]
    return f"{100 * min(ratios):.2f}" if ratios else "does not apply"


def format_row(name: str, runs: Runs, simulations: Runs) -> list[str]:
    worst_robots = [reports.format_worst_percent("robot_on_time_ratio", "p1", digits=1)
                    for reports in (runs, simulations)]
    return [f"`{name}`", f"{len(runs.reports)} ({sum(runs.list_values('valid'))})",
            runs.format_percent("on_time_ratio", digits=2),
            simulations.format_percent("on_time_ratio", digits=2),
            runs.format_worst_percent("on_time_ratio"), format_promise(runs),
            runs.format_worst_percent("groups", 0, "on_time_ratio"),
            "{} ({})".format(*worst_robots),
            str(sum(sum(report["violations"].values()) for report in runs.reports))]


def list_settings(runs: Runs) -> set[tuple[int, int, int]]:
    return {(report["seed"], report["robots"], report["gateways"]) for report in runs.reports}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("reports", type=Path, nargs="+")
    reports: dict[str, dict[str, list[Any]]] = collections.defaultdict(
        lambda: {"run": [], "sim": []})
    for path in parser.parse_args().reports:
        report = json.loads(path.read_text())
        reports[report["scenario"]][report["mode"]].append(report)
    rows = [COLUMNS, ["---"] * len(COLUMNS)]
    for name, modes in reports.items():
        runs, simulations = Runs(modes["run"]), Runs(modes["sim"])
        if list_settings(runs) != list_settings(simulations):
            parser.error(f"{name}: the runs have (seed, robots, gateways) {list_settings(runs)}, "
                         f"but the simulations {list_settings(simulations)}")
        rows.append(format_row(name, runs, simulations))
    for row in rows:
        print("|", " | ".join(row), "|")


if __name__ == "__main__":
    main()
