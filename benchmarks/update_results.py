#!/usr/bin/python3
"""Repeat the manual's simulations, and rewrite each table that follows `<!-- table: NAME -->`."""

import argparse
import os
import re
import statistics
import threading
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

from compare_policies import POLICIES, format_cell, run_simulation

ROOT = Path(__file__).resolve().parents[1]
TABLE_PATTERN = re.compile(r"(<!-- table: (\w+) -->\n\|.*\n\|.*\n)((?:\|.*\n)+)")
REFERENCES = ["lowest-rtt + ccid2", "round-robin + ccid2"]
FIRST = "first_500ms_on_time_ratio"
NEXT = "next_500ms_on_time_ratio"
SILENT_DEATH_INDEX = 1  # Among the events of stress/path-failures.
SECONDS_PER_30_DAYS = 30 * 86400
# The robot counts that differ from the scenario's own, by the prefix of its name.
ROBOT_COUNTS = {"fleet/": 300, "single-robot/": 20, "stress/long-outage": 40, "fleet": 100}


@dataclass
class Runs:
    """The reports of one simulation, one per seed. `keys` is a path into a report."""

    reports: list[dict[str, Any]]

    def list_values(self, *keys: str | int) -> list[float]:
        values: list[Any] = self.reports
        for key in keys:
            values = [value[key] for value in values]
        return values

    def get_mean(self, *keys: str | int) -> float:
        return statistics.fmean(self.list_values(*keys))

    def format_percent(self, *keys: str | int, digits: int = 1) -> str:
        return f"{100 * self.get_mean(*keys):.{digits}f}"

    def format_worst_percent(self, *keys: str | int, digits: int = 2) -> str:
        return f"{100 * min(self.list_values(*keys)):.{digits}f}"

    def format_maximum(self, *keys: str | int) -> str:
        return f"{max(self.list_values(*keys)):.0f}"

    def format_latency(self, traffic: str) -> str:
        return ", ".join(f"{self.get_mean('traffic', traffic, 'latency_ms', quantile):.0f}"
                         for quantile in ("p50", "p99"))

    def format_fault(self, index: int) -> str:
        lost_count = self.get_mean("events", index, "lost_per_robot")
        return f"{self.format_percent('events', index, FIRST)} ({lost_count:.1f})"


class Simulator:
    """Runs each simulation once, however many tables need it."""

    def __init__(self, binary: str, seeds: Sequence[int], job_count: int) -> None:
        self._binary = binary
        self._seeds = seeds
        self._pool = ThreadPoolExecutor(job_count)
        self._lock = threading.Lock()
        self._runs: dict[tuple[str, ...], list[Future[dict[str, Any]]]] = {}

    def run_scenario(self, scenario: str, policy: str = "", *options: str) -> Runs:
        """Without `policy`, the scenario's own settings apply."""
        command = [self._binary, "sim", str(ROOT / "scenarios" / f"{scenario}.toml"),
                   *(POLICIES[policy] if policy else []), *options]
        counts = [count for prefix, count in ROBOT_COUNTS.items() if scenario.startswith(prefix)]
        command += ["--robots", str(counts[0])] if counts else []
        with self._lock:
            futures = self._runs.setdefault(tuple(command), [])
            if not futures:
                futures += [self._pool.submit(run_simulation, [*command, "--seed", str(seed)])
                            for seed in self._seeds]
        return Runs([future.result() for future in futures])


def get_scenario(label: str) -> str:
    """Return the first code span of a row's label."""
    return label.split("`")[1]


# Each function below returns the cells of the row `index`, after its `label`.
RowFunction = Callable[[Simulator, int, str], Iterable[str]]


def compare_profiles(simulator: Simulator, index: int, _: str) -> Iterable[str]:
    for policy in (["resilient"], ["resilient", "--disable", "hold"], ["low-latency"], ["economy"]):
        runs = simulator.run_scenario("fleet", *policy)
        yield [runs.format_percent("on_time_ratio", digits=2),
               *map(runs.format_latency, ("video", "telemetry", "command")),
               f"{runs.get_mean('feedback_packets_per_datagram'):.2f}",
               runs.format_percent("wire_overhead_ratio"),
               simulator.run_scenario("stress/path-failures", *policy).format_percent(
                   "events", SILENT_DEATH_INDEX, FIRST)][index]


def compare_path_failures(simulator: Simulator, index: int, _: str) -> Iterable[str]:
    run_policy = partial(simulator.run_scenario, "stress/path-failures")
    runs = run_policy("resilient")
    return [runs.format_fault(index), runs.format_worst_percent("events", index, FIRST),
            runs.format_percent("events", index, NEXT),
            *(run_policy(policy).format_fault(index) for policy in REFERENCES)]


def describe_path_deaths(simulator: Simulator, _: int, label: str) -> Iterable[str]:
    runs = simulator.run_scenario(get_scenario(label))
    return (f"{100 - 100 * runs.get_mean('events', event, FIRST):.1f}" for event in range(6))


def describe_driven_latency(simulator: Simulator, _: int, label: str) -> Iterable[str]:
    runs = simulator.run_scenario(get_scenario(label))
    return map(runs.format_latency, ("command", "control", "video"))


def compare_policies(simulator: Simulator, _: int, label: str) -> Iterable[str]:
    return (format_cell(simulator.run_scenario(get_scenario(label), policy).reports)
            for policy in ("resilient", *REFERENCES))


def describe_fleet(simulator: Simulator, _: int, label: str) -> Iterable[str]:
    runs = simulator.run_scenario(get_scenario(label))
    return [runs.format_percent("on_time_ratio", digits=2),
            runs.format_worst_percent("on_time_ratio"),
            runs.format_percent("groups", 0, "on_time_ratio", digits=2),
            runs.format_worst_percent("robot_on_time_ratio", "min", digits=1),
            f"{runs.get_mean('latency_ms', 'p99'):.0f}"]


def describe_overload(simulator: Simulator, _: int, label: str) -> Iterable[str]:
    runs = simulator.run_scenario(get_scenario(label))
    high_traffic = "control" if "control" in runs.reports[0]["traffic"] else "telemetry"
    has_groups = bool(runs.reports[0].get("groups"))
    return [str(runs.reports[0]["robots"]), runs.format_percent("on_time_ratio"),
            runs.format_percent("traffic", high_traffic, "on_time_ratio"),
            runs.format_percent("sent_on_time_ratio"),
            runs.format_percent("groups", 0, "on_time_ratio") if has_groups else "",
            f"{runs.get_mean('bottlenecks', 'backhaul', 'queue_delay_p99_ms'):.0f}",
            f"{runs.get_mean('jain_index'):.3f}"]


def describe_onset(simulator: Simulator, _: int, label: str) -> Iterable[str]:
    runs = simulator.run_scenario(get_scenario(label))
    return [*(runs.format_percent("events", 0, key, digits=0)
              for key in (FIRST, NEXT, "on_time_ratio")),
            f"{runs.get_mean('longest_gap_ms', 'p99'):.0f}"]


def compare_local_queue(simulator: Simulator, index: int, _: str) -> Iterable[str]:
    runs = simulator.run_scenario("stress/rate-dips")
    prefix = ("", "informed-")[index]
    return (f"{100 - 100 * runs.get_mean('traffic', prefix + traffic, 'on_time_ratio'):.2f}"
            for traffic in ("control", "video"))


def describe_failover(simulator: Simulator, _: int, label: str) -> Iterable[str]:
    runs = simulator.run_scenario(get_scenario(label))
    if any(runs.list_values("recoveries", 0, "unrecovered")):
        raise ValueError(f"{get_scenario(label)}: some robots delivered nothing after the failure")
    return [f"{runs.reports[0]['robots']:,}",
            runs.format_maximum("takeovers", "commands", "longest_gap_ms", "max"),
            f"{runs.get_mean('recoveries', 0, 'delay_ms', 'p50'):.0f}",
            runs.format_maximum("recoveries", 0, "delay_ms", "max")]


def describe_standby(simulator: Simulator, index: int, _: str) -> Iterable[str]:
    runs = simulator.run_scenario("metered-standby")
    groups = ("idle", "steady", "modem")
    robot_time_s = ((runs.get_mean("duration_s") - runs.get_mean("warmup_s"))
                    * runs.get_mean("robots") / len(groups))
    byte_rates = (runs.get_mean("paths", f"{groups[index]}-{path}", "wire_bytes") / robot_time_s
                  for path in ("primary", "standby"))
    return (f"{byte_rate * SECONDS_PER_30_DAYS / 1e9:.1f}" for byte_rate in byte_rates)


TABLES: dict[str, RowFunction] = {
    "profiles": compare_profiles,
    "path_failures": compare_path_failures,
    "path_deaths": describe_path_deaths,
    "driven_latency": describe_driven_latency,
    "policies": compare_policies,
    "fleets": describe_fleet,
    "overload": describe_overload,
    "onset": describe_onset,
    "local_queue": compare_local_queue,
    "failover": describe_failover,
    "standby": describe_standby,
}


def update_table(simulator: Simulator, table: re.Match[str]) -> str:
    """Return `table` with new cells. Its header and the first cell of each row remain."""
    def format_row(index: int, row: str) -> str:
        label = row.split("|")[1].strip()
        return f"| {' | '.join([label, *TABLES[table[2]](simulator, index, label)])} |\n"

    rows = table[3].splitlines()
    with ThreadPoolExecutor(len(rows)) as pool:
        return table[1] + "".join(pool.map(format_row, range(len(rows)), rows))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("page", type=Path)
    parser.add_argument("--binary", default="build/mpdgram")
    parser.add_argument("--seeds", type=int, nargs="+", required=True)
    parser.add_argument("--tables", nargs="+", choices=TABLES, default=TABLES, metavar="NAME")
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    args = parser.parse_args()

    text = args.page.read_text()
    tables = [table for table in TABLE_PATTERN.finditer(text) if table[2] in args.tables]
    if not tables:
        parser.error(f"{args.page} has none of the tables {', '.join(args.tables)}")
    simulator = Simulator(args.binary, args.seeds, args.jobs)
    with ThreadPoolExecutor(len(tables)) as pool:
        updated_tables = list(pool.map(partial(update_table, simulator), tables))
    text = args.page.read_text()  # Keeps edits that were made during the simulations.
    for table, updated_table in zip(tables, updated_tables):
        text = text.replace(table[0], updated_table)
    args.page.write_text(text)


if __name__ == "__main__":
    main()
