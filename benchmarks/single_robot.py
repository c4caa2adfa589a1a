#!/usr/bin/env python3
"""Measure deadline misses of a plain UDP application through real mpdgram daemons.

Each run sends 200 datagrams/s of 1,200 bytes through `mpdgram robot`, `mpdgram emulator` and
`mpdgram gateway`. A miss is a datagram that the receiving socket does not get within 150 ms.
The scenario supplies the network and the duration. The exit status is 1 if a datagram arrives
twice, out of order or changed, or if an emulator was overloaded.
"""

import argparse
import dataclasses
import json
import os
import random
import select
import signal
import socket
import statistics
import sys
import time
import tomllib
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from process_group import TIMEOUT_S, BenchmarkGroup, Process, read_path_arguments

REPOSITORY_ROOT = Path(__file__).resolve().parents[1]
RATE_PPS = 200
DATAGRAM_SIZE = 1200
INDEX_SIZE = 4
DEADLINE_S = 0.150
# After the first delivery, the other paths need time to join.
JOIN_DURATION_S = 1
DRAIN_DURATION_S = 1
PROBE = b"probe"

Address = tuple[str, int]


@dataclasses.dataclass
class RunResult:
    case: str
    seed: int
    miss_percent: float
    p99_latency_ms: float
    invalid_datagram_count: int
    is_emulator_valid: bool


class Deployment(BenchmarkGroup):
    """A gateway, an emulator and a robot between two UDP sockets."""

    def __init__(self, binary: Path) -> None:
        super().__init__(binary)
        self.channel_address: Address = (self.host, 7001)
        self.sender = self.enter_context(socket.socket(type=socket.SOCK_DGRAM))
        self.receiver = self.enter_context(socket.socket(type=socket.SOCK_DGRAM))
        self.sender.bind((self.host, 0))
        self.receiver.bind((self.host, 7002))

    def start_daemons(self, scenario: Path, seed: int, profile: str) -> Process:
        """Return the emulator, which waits for SIGUSR1, once datagrams pass through it."""
        gateway_address = f"{self.host}:7000"
        gateway_key = self.generate_key("gateway.key")
        (self.directory / "robots.txt").write_text(f"robot {self.generate_key('robot.key')}\n")
        self.start_mpdgram(
            "gateway", "--key=gateway.key", "--state-dir=gateway", "--robots=robots.txt",
            f"--listen={gateway_address}", f"--channel=id=1,forward={self.host}:7002")
        emulator = self.start_mpdgram(
            "emulator", str(scenario), f"--seed={seed}", "--robots=1",
            f"--gateway={gateway_address}", "--wait-for-signal")
        path_arguments = read_path_arguments(emulator)[0]
        self.start_mpdgram(
            "robot", "--key=robot.key", "--state-dir=robot", f"--profile={profile}",
            f"--gateway={gateway_key}@{gateway_address}", *path_arguments,
            "--channel=id=1,listen={}:{}".format(*self.channel_address))
        self.wait_for_connection()
        return emulator

    def wait_for_connection(self) -> None:
        deadline = time.monotonic() + TIMEOUT_S
        while not select.select([self.receiver], [], [], 0.05)[0]:
            if time.monotonic() > deadline:
                raise TimeoutError(f"no datagram arrived within {TIMEOUT_S} s: {self.read_logs()}")
            self.sender.sendto(PROBE, self.channel_address)


class Measurement:
    """Sends numbered datagrams, and checks those that arrive against the sender's own clock."""

    def __init__(self, deployment: Deployment) -> None:
        self.deployment = deployment
        self.send_times: list[float] = []
        self.latencies: list[float] = []
        self.next_index = 0
        self.invalid_datagram_count = 0

    def send_datagrams(self, start_time: float, datagram_count: int) -> None:
        for index in range(datagram_count):
            self.receive_until(start_time + index / RATE_PPS)
            self.send_times.append(time.monotonic())
            self.deployment.sender.sendto(make_payload(index), self.deployment.channel_address)
        self.receive_until(time.monotonic() + DRAIN_DURATION_S)

    def receive_until(self, end_time: float) -> None:
        receiver = self.deployment.receiver
        while select.select([receiver], [], [], max(0, end_time - time.monotonic()))[0]:
            payload = receiver.recv(2 * DATAGRAM_SIZE)
            index = int.from_bytes(payload[:INDEX_SIZE], "big")
            if self.next_index <= index < len(self.send_times) and payload == make_payload(index):
                self.latencies.append(time.monotonic() - self.send_times[index])
                self.next_index = index + 1
            elif payload != PROBE:
                self.invalid_datagram_count += 1


def make_payload(index: int) -> bytes:
    return index.to_bytes(INDEX_SIZE, "big") * (DATAGRAM_SIZE // INDEX_SIZE)


def run_case(binary: Path, scenario: Path, seed: int, profile: str) -> RunResult:
    duration_s = tomllib.loads(scenario.read_text(encoding="utf-8-sig"))["duration_s"]
    datagram_count = round(duration_s * RATE_PPS)
    with Deployment(binary) as deployment:
        emulator = deployment.start_daemons(scenario, seed, profile)
        time.sleep(JOIN_DURATION_S)
        measurement = Measurement(deployment)
        emulator.send_signal(signal.SIGUSR1)
        phase_s = random.Random(seed).random() / RATE_PPS
        measurement.send_datagrams(time.monotonic() + phase_s, datagram_count)
        is_emulator_valid = emulator.stop() == 0
    latencies = sorted(measurement.latencies)
    on_time_count = sum(latency <= DEADLINE_S for latency in latencies)
    return RunResult(
        case=scenario.stem,
        seed=seed,
        miss_percent=100 * (1 - on_time_count / datagram_count),
        p99_latency_ms=1000 * latencies[int(0.99 * len(latencies))] if latencies else 0,
        invalid_datagram_count=measurement.invalid_datagram_count,
        is_emulator_valid=is_emulator_valid)


def print_table(results: list[RunResult]) -> None:
    print("| case | mean misses | worst run | p99 latency | invalid datagrams | overloaded runs |")
    print("| --- | --- | --- | --- | --- | --- |")
    for case in dict.fromkeys(result.case for result in results):
        runs = [result for result in results if result.case == case]
        print(f"| {case}"
              f" | {statistics.fmean(run.miss_percent for run in runs):.3f}%"
              f" | {max(run.miss_percent for run in runs):.3f}%"
              f" | {statistics.fmean(run.p99_latency_ms for run in runs):.0f} ms"
              f" | {sum(run.invalid_datagram_count for run in runs)}"
              f" | {sum(not run.is_emulator_valid for run in runs)} of {len(runs)} |")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "scenarios", nargs="*", type=Path, help="default: scenarios/single-robot/*.toml",
        default=sorted(REPOSITORY_ROOT.glob("scenarios/single-robot/*.toml")))
    parser.add_argument("--binary", type=Path, default=REPOSITORY_ROOT / "build" / "mpdgram")
    parser.add_argument("--profile", default="resilient")
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--seed-count", type=int, default=10)
    parser.add_argument("--jobs", type=int, default=2 * len(os.sched_getaffinity(0)),
                        help="concurrent runs; default: two per core")
    parser.add_argument("--json", action="store_true", help="print each run instead of a table")
    return parser.parse_args()


def main() -> int:
    arguments = parse_arguments()
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.seed_count)
    binary = arguments.binary.resolve()
    pool = ProcessPoolExecutor(arguments.jobs)
    try:
        futures = [pool.submit(run_case, binary, scenario.resolve(), seed, arguments.profile)
                   for seed in seeds for scenario in arguments.scenarios]
        results = [future.result() for future in futures]
    finally:
        pool.shutdown(cancel_futures=True)
    if arguments.json:
        print(json.dumps([dataclasses.asdict(result) for result in results], indent=2))
    else:
        print_table(results)
    return int(any(run.invalid_datagram_count or not run.is_emulator_valid for run in results))


if __name__ == "__main__":
    sys.exit(main())
