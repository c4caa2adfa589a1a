#!/usr/bin/python3
"""Simulate scenarios under several policies and print the results as a Markdown table."""

import argparse
import json
import os
import statistics
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

REFERENCE_OPTIONS = ["--congestion", "ccid2", "--reorder", "fixed-timeout"]
POLICIES = {
    "resilient": ["--profile", "resilient"],
    "low-latency": ["--profile", "low-latency"],
    "economy": ["--profile", "economy"],
    "lowest-rtt + ccid2": ["--scheduler", "lowest-rtt", *REFERENCE_OPTIONS],
    "round-robin + ccid2": ["--scheduler", "round-robin", *REFERENCE_OPTIONS],
}


def run_simulation(command: list[str]) -> dict[str, Any]:
    """Return the report of the `sim` command. A violation or bad input raises an exception."""
    with tempfile.TemporaryDirectory() as directory:
        report_path = Path(directory) / "report.json"
        subprocess.run([*command, "--threads", "1", "--report", str(report_path)],
                       stdout=subprocess.DEVNULL, check=True)
        report: dict[str, Any] = json.loads(report_path.read_text())
        return report


def format_cell(reports: list[dict[str, Any]]) -> str:
    """Return the mean percentage of missed deadlines, and the mean p99 latency in milliseconds."""
    miss_percent = 100 * statistics.fmean(1 - report["on_time_ratio"] for report in reports)
    latency_ms = statistics.fmean(report["latency_ms"]["p99"] for report in reports)
    return f"{miss_percent:.2f} ({latency_ms:.0f})"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", type=Path, nargs="+")
    parser.add_argument("--binary", default="build/mpdgram")
    parser.add_argument("--seeds", type=int, nargs="+", default=[1])
    parser.add_argument("--robots", type=int, help="default: each scenario's own count")
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    args = parser.parse_args()
    size_options = ["--robots", str(args.robots)] if args.robots else []

    with ThreadPoolExecutor(args.jobs) as pool:
        runs = {
            (scenario, name, seed): pool.submit(run_simulation, [
                args.binary, "sim", str(scenario), "--seed", str(seed), *size_options, *options])
            for scenario in args.scenarios
            for name, options in POLICIES.items()
            for seed in args.seeds
        }
        print("| Scenario |", " | ".join(POLICIES), "|")
        print("| --- " * (len(POLICIES) + 1) + "|")
        for scenario in args.scenarios:
            cells = [format_cell([runs[scenario, name, seed].result() for seed in args.seeds])
                     for name in POLICIES]
            print("|", scenario.stem, "|", " | ".join(cells), "|", flush=True)


if __name__ == "__main__":
    main()
