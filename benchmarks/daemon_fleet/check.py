"""Joins the records of all hosts, and computes the report. Times count from the traffic's start."""

import bisect
import collections
import itertools
import json
import math
import statistics
from array import array
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from pathlib import Path

from .clock import ClockSample
from .plan import DEADLINE_S, WARMUP_S, Endpoint, Plan, Role, Table
from .traffic import DELIVERY_RECORD, SEND_RECORD

VIOLATION_NAMES = ("duplicate", "corrupt", "misrouted", "out_of_order", "late")
# A fault is measured in this interval around its event, which allows for the injector's latency.
FAULT_WINDOW_S = (-0.3, 1.5)
# The limits of a valid `mpdgram run`.
MAX_SKIPPED_RATIO = 0.01
MAX_EMULATOR_RATIOS = {"late_packets": 0.01, "socket_drops": 0.001}


class HostClock:
    """Interpolates between the first and the last sample of a host."""

    def __init__(self, directory: Path) -> None:
        samples = [ClockSample(*json.loads(line))
                   for line in (directory / "clock.jsonl").read_text().splitlines()]
        self.first, last = samples[0], samples[-1]
        self.error_s = max(self.first.error_s, last.error_s)
        self.drift = ((last.start_time - self.first.start_time)
                      / (last.local_time - self.first.local_time))

    def to_scenario_time(self, local_time: float) -> float:
        return (local_time - self.first.start_time
                - self.drift * (local_time - self.first.local_time))


@dataclass
class Stream:
    """One flow of one robot, at the receivers of one role. The sequences have its indices."""

    send_times: Sequence[float]
    arrival_times: "array[float]" = field(init=False)  # Infinite for a miss.
    receivers: "array[int]" = field(init=False)

    def __post_init__(self) -> None:
        self.arrival_times = array("d", [math.inf]) * len(self.send_times)
        self.receivers = array("h", [-1]) * len(self.send_times)

    def select_offers(self, begin_s: float, end_s: float) -> slice:
        return slice(*(bisect.bisect(self.send_times, time_s) for time_s in (begin_s, end_s)))


class Run:
    def __init__(self, plan: Plan, directory: Path) -> None:
        self.plan = plan
        directories = [directory / f"host-{index}" for index in range(len(plan.hosts))]
        self.failures = [failure for path in directories
                         for failure in json.loads((path / "failures.json").read_text())]
        self.emulators = [json.loads(path.read_text())["emulator"]
                          for path in directory.glob("host-*/*-emulator.json")]
        clocks = [HostClock(path) for path in directories]
        self.clock_error_s = sum(sorted(clock.error_s for clock in clocks)[-2:])
        self.violations = dict.fromkeys(VIOLATION_NAMES, 0)
        self.send_times: dict[tuple[int, int], array[float]] = collections.defaultdict(
            lambda: array("d"))
        for path, clock in zip(directories, clocks):
            if (path / "sends").exists():
                for time, channel, robot, _, count in SEND_RECORD.iter_unpack(
                        (path / "sends").read_bytes()):
                    self.send_times[channel, robot].extend([clock.to_scenario_time(time)] * count)
        self.streams = {
            (flow.channel, robot, role.value): Stream(self.send_times[flow.channel, robot])
            for flow in plan.flows for robot in flow.robots for role in Role
            if flow.is_command == (role == Role.ROBOT)
            and (role != Role.OPERATOR or robot in plan.driven_robots)}
        for path, clock in zip(directories, clocks):
            self.add_deliveries((path / "deliveries").read_bytes(), clock)

    def add_deliveries(self, records: bytes, clock: HostClock) -> None:
        latest_indices: dict[tuple[int, int, int, int], int] = {}
        for seconds, nanoseconds, channel, robot, index, role, receiver in (
                DELIVERY_RECORD.iter_unpack(records)):
            stream = self.streams.get((channel, robot, role))
            if stream is None or index >= len(stream.send_times):
                self.violations["corrupt"] += 1
            elif role != Role.GATEWAY and receiver != robot:
                self.violations["misrouted"] += 1
            elif stream.receivers[index] >= 0:
                self.violations["duplicate"] += 1
            else:
                time_s = clock.to_scenario_time(seconds + nanoseconds * 1e-9)
                stream.arrival_times[index], stream.receivers[index] = time_s, receiver
                if time_s > stream.send_times[index] + DEADLINE_S + self.clock_error_s:
                    self.violations["late"] += 1
                if index < latest_indices.get(key := (channel, robot, role, receiver), 0):
                    self.violations["out_of_order"] += 1
                latest_indices[key] = index

    def list_streams(self, endpoint: Endpoint) -> list[Stream]:
        """`endpoint` has the role of the receivers, and the number of the robot."""
        return [stream for flow in self.plan.flows
                if (stream := self.streams.get((flow.channel, endpoint.number, endpoint.role)))]

    def list_arrival_times(self, endpoint: Endpoint, begin_s: float, end_s: float) -> list[float]:
        """Return one time for each datagram that was offered in the interval."""
        return [time_s for stream in self.list_streams(endpoint)
                for time_s in stream.arrival_times[stream.select_offers(begin_s, end_s)]]

    def find_gateway(self, robot: int, time_s: float) -> int | None:
        """Return the gateway that delivered last of what `robot` offered in the second before."""
        deliveries = [
            delivery for stream in self.list_streams(Endpoint(Role.GATEWAY, robot))
            for offers in [stream.select_offers(time_s - 1, time_s)]
            for delivery in zip(stream.arrival_times[offers], stream.receivers[offers])
            if delivery[1] >= 0]
        return max(deliveries)[1] if deliveries else None

    def describe_misses(self, role: Role, robots: Iterable[int], begin_s: float,
                        end_s: float) -> Table:
        offered_count, lost_counts, gaps_ms = 0, [], []
        for robot in robots:
            times = self.list_arrival_times(Endpoint(role, robot), begin_s, end_s)
            offered_count += len(times)
            lost_counts.append(times.count(math.inf))
            times = sorted([begin_s + DEADLINE_S, *filter(math.isfinite, times), end_s])
            gaps_ms.append(1000 * max(later - earlier
                                      for earlier, later in itertools.pairwise(times)))
        return {"robots": len(lost_counts), "offered": offered_count,
                "on_time_ratio": 1 - sum(lost_counts) / offered_count if offered_count else None,
                "lost": describe_values(lost_counts), "longest_gap_ms": describe_values(gaps_ms)}

    def describe_event(self, event: Table) -> Table:
        begin_s, end_s = (event["at_s"] + offset_s for offset_s in FAULT_WINDOW_S)
        affected = {robot for robot in self.plan.get_robots(event)
                    if "path" in event or self.find_gateway(robot, begin_s) == event["gateway"]}
        driven = set(self.plan.driven_robots)
        groups = {"commands": (Role.ROBOT, affected & driven),
                  "operator_uplink": (Role.OPERATOR, affected & driven),
                  "other_robots": (Role.GATEWAY, affected - driven),
                  "unaffected_robots":
                      (Role.GATEWAY, set(range(self.plan.robot_count)) - affected - driven)}
        return {"event": event, **{name: self.describe_misses(role, robots, begin_s, end_s)
                                   for name, (role, robots) in groups.items()}}

    def list_invalid_reasons(self) -> list[str]:
        plan = self.plan
        scheduled_count = plan.duration_s * sum(
            flow.rate_pps * len(flow.robots) for flow in plan.flows)
        skipped_ratio = 1 - sum(map(len, self.send_times.values())) / scheduled_count
        invalid_reasons = list(self.failures)
        if skipped_ratio > MAX_SKIPPED_RATIO:
            invalid_reasons.append(f"applications skipped {skipped_ratio:.1%} of their traffic")
        packet_count = sum(emulator["forwarded_packets"] for emulator in self.emulators)
        for key, max_ratio in MAX_EMULATOR_RATIOS.items():
            count = sum(emulator[key] for emulator in self.emulators)
            if count > max_ratio * packet_count:
                invalid_reasons.append(f"the emulators had {count} {key} in {packet_count} packets")
        return invalid_reasons

    def make_report(self) -> Table:
        plan = self.plan
        groups = {"uplink": (Role.GATEWAY, range(plan.robot_count)),
                  "commands": (Role.ROBOT, plan.driven_robots),
                  "operator_uplink": (Role.OPERATOR, plan.driven_robots)}
        return {"violations": self.violations, "invalid_reasons": self.list_invalid_reasons(),
                "clock_error_ms": 1000 * self.clock_error_s,
                "traffic": {name: self.describe_misses(role, robots, WARMUP_S, plan.duration_s)
                            for name, (role, robots) in groups.items()},
                "events": [self.describe_event(event)
                           for event in plan.path_events + plan.gateway_events]}


def describe_values(values: Sequence[float]) -> Table | None:
    if not values:
        return None
    return {"mean": statistics.mean(values), "p50": statistics.median(values), "max": max(values)}


def format_misses(name: str, misses: Table) -> str:
    if not misses["offered"]:
        return f"  {name:18} no traffic"
    return ("  {:18}{robots:5} robots,{on_time_ratio:8.2%} on time; lost: mean {lost[mean]:.1f}, "
            "max {lost[max]}; longest gap: p50 {longest_gap_ms[p50]:.0f}, "
            "max {longest_gap_ms[max]:.0f} ms").format(name, **misses)


def format_report(report: Table) -> str:
    lines = ["whole run", *itertools.starmap(format_misses, report["traffic"].items())]
    for event in report["events"]:
        lines.append(", ".join(f"{key} = {value}" for key, value in event["event"].items()))
        lines += [format_misses(name, misses) for name, misses in event.items() if name != "event"]
    violations = {name: count for name, count in report["violations"].items() if count > 0}
    lines.append(f"violations {violations or 'none'}; times between two hosts are within "
                 f"{report['clock_error_ms']:.1f} ms")
    return "\n".join(lines + [f"INVALID RUN: {reason}" for reason in report["invalid_reasons"]])
