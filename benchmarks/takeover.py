#!/usr/bin/env python3
"""Measure how long a fault interrupts a takeover, through real mpdgram daemons.

A robot with emulated paths of 20 and 35 ms sends 30 frames/s of 6 datagrams to an operator who is
10 ms from the three gateways and sends 50 commands/s. Each run prints the longest time without a
command at the robot's application, and without video at an operator's.

The fault `path` makes the robot's faster path drop all packets. `operator-path` does that to the
operator, who then has a second path of 25 ms.

The faults `no-receive` and `no-send` cut the gateway off in one direction. They need nftables and
a network namespace of their own: unshare --map-root-user --net benchmarks/takeover.py
"""

import argparse
import contextlib
import itertools
import json
import multiprocessing
import os
import random
import select
import signal
import socket
import statistics
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

from process_group import Process, read_path_arguments
from single_robot import REPOSITORY_ROOT, Address, Deployment

GATEWAY_FAULTS = ("crash", "pause", "no-receive", "no-send", "drain")
# The client whose first path fails.
PATH_FAULTS = {"path": "robot", "operator-path": "alice"}
FAULTS = ("none", *GATEWAY_FAULTS, "supervisor", *PATH_FAULTS)
SIGNALS = {"crash": signal.SIGKILL, "pause": signal.SIGSTOP, "drain": signal.SIGTERM}
# The port of a packet that a firewall compares with the gateway's.
FILTERED_PORTS = {"no-receive": "dport", "no-send": "sport"}
GATEWAY_PORTS = (7100, 7101, 7102)
COMMAND_PORTS = {"alice": 7110, "sue": 7111}
OPERATOR_FORWARD_PORT = 7120
COMMAND_INTERVAL_S = 1 / 50
FRAME_INTERVAL_S = 1 / 30
DATAGRAMS_PER_FRAME = 6
PHASE_DURATION_S = 3
FIRST_OTHER_ROBOT_PORT = 8000
OTHER_ROBOT_INTERVAL_S = 1 / 50
# Until then, rebalancing has the other robots contact the other gateways often.
OTHER_ROBOT_SETTLING_S = 10


class TakeoverDeployment(Deployment):
    """`receiver` is the robot's application, and `console` is that of every operator."""

    def __init__(self, binary: Path) -> None:
        super().__init__(binary)
        self.console = self.enter_context(socket.socket(type=socket.SOCK_DGRAM))
        self.console.bind((self.host, OPERATOR_FORWARD_PORT))
        self.gateways: dict[str, Process] = {}
        self.emulators: dict[str, Process] = {}
        self.gateway_arguments: list[str] = []
        self.other_robot_lines = ""
        self.arrivals: dict[socket.socket, list[tuple[float, bytes]]] = {
            self.receiver: [], self.console: []}

    def start_fleet(self, seed: int) -> None:
        robot_line = f"robot {self.generate_key('robot.key')}\n"
        (self.directory / "operators.txt").write_text(
            f"alice {self.generate_key('alice.key')}\n"
            f"sue {self.generate_key('sue.key')} supervisor\n")
        for port in GATEWAY_PORTS:
            address = f"{self.host}:{port}"
            (self.directory / f"{port}.txt").write_text(robot_line)
            self.gateway_arguments.append(f"--gateway={self.generate_key(f'{port}.key')}@{address}")
            self.gateways[address] = self.start_mpdgram(
                "gateway", f"--key={port}.key", f"--state-dir={port}", f"--robots={port}.txt",
                "--operators=operators.txt", f"--listen={address}", "--workers=2")
        self.start_mpdgram(
            "robot", *self.prepare_client("robot", (20, 35), seed),
            "--channel=id=1,listen={}:{},forward={}:{}".format(
                *self.channel_address, *self.receiver.getsockname()))

    def start_other_robots(self, robot_count: int, gateway_address: str) -> None:
        """Start robots that only `gateway_address` knows, so that none of them leaves it."""
        names = [f"other-{index}" for index in range(robot_count)]
        self.other_robot_lines = "".join(
            f"{name} {self.generate_key(f'{name}.key')}\n" for name in names)
        self.authorize_other_robots(gateway_address)
        addresses = [(self.host, FIRST_OTHER_ROBOT_PORT + index) for index in range(robot_count)]
        path_arguments = self.start_emulator("other", (20, 35), 1, robot_count)
        for name, paths, (host, port) in zip(names, path_arguments, addresses):
            self.start_mpdgram("robot", *self.get_client_arguments(name), *paths,
                               f"--channel=id=2,listen={host}:{port}")
        sender = multiprocessing.Process(target=send_other_traffic, args=(addresses,))
        sender.start()
        self.callback(sender.kill)

    def authorize_other_robots(self, gateway_address: str) -> None:
        with open(self.directory / f"{gateway_address.rpartition(':')[2]}.txt", "a") as file:
            file.write(self.other_robot_lines)
        self.gateways[gateway_address].send_signal(signal.SIGHUP)

    def start_operator(self, name: str, seed: int, delays_ms: tuple[int, ...] = (10,)) -> None:
        self.start_mpdgram(
            "operator", "robot", *self.prepare_client(name, delays_ms, seed),
            f"--channel=id=1,priority=high,listen={self.host}:{COMMAND_PORTS[name]},"
            f"forward={self.host}:{OPERATOR_FORWARD_PORT}")

    def prepare_client(self, name: str, delays_ms: tuple[int, ...], seed: int) -> list[str]:
        return self.get_client_arguments(name) + self.start_emulator(name, delays_ms, seed)[0]

    def get_client_arguments(self, name: str) -> list[str]:
        return [f"--key={name}.key", f"--state-dir={name}", *self.gateway_arguments]

    def start_emulator(self, name: str, delays_ms: tuple[int, ...], seed: int,
                       client_count: int = 1) -> list[list[str]]:
        """Start an emulator with one path per delay, and return each client's path arguments.

        SIGUSR1 makes its first path fail.
        """
        (self.directory / f"{name}.toml").write_text(
            f"duration_s = 600\nrobots = {client_count}\ngateways = {len(self.gateways)}\n"
            + "".join(f'[[path]]\nname = "p{delay_ms}"\ndelay_ms = {delay_ms}\njitter_ms = 5\n'
                      "rate_mbps = 10\n" for delay_ms in delays_ms)
            + f'[[event]]\nat_s = 0.1\npath = "p{delays_ms[0]}"\nstate = "blackhole"\n')
        emulator = self.emulators[name] = self.start_mpdgram(
            "emulator", f"{name}.toml", f"--seed={seed}", "--wait-for-signal",
            *(f"--gateway={address}" for address in self.gateways))
        return read_path_arguments(emulator, client_count)

    def cut_off_gateway(self, gateway_address: str, port_field: str) -> None:
        """Start a firewall rule, without pausing the traffic for it."""
        table = f"ip mpdgram_benchmark_{self.host.replace('.', '_')}"
        self.callback(subprocess.check_call, ["nft", f"delete table {table}"])
        self.enter_context(subprocess.Popen(["nft", (
            f"add table {table}; add chain {table} input {{ type filter hook input priority 0; }};"
            f"add rule {table} input ip {port_field[0]}addr {self.host} udp {port_field} "
            f"{gateway_address.rpartition(':')[2]} drop")]))

    def exchange_traffic(self, duration_s: float) -> None:
        commands: list[tuple[bytes, Address]] = [
            (name.encode(), (self.host, port)) for name, port in COMMAND_PORTS.items()]
        command_time = frame_time = time.monotonic()
        end_time = command_time + duration_s
        while (now := time.monotonic()) < end_time:
            if now >= command_time:
                command_time += COMMAND_INTERVAL_S
                for payload, address in commands:
                    self.sender.sendto(payload, address)
            if now >= frame_time:
                frame_time += FRAME_INTERVAL_S
                for _ in range(DATAGRAMS_PER_FRAME):
                    self.sender.sendto(bytes(1200), self.channel_address)
            timeout_s = max(0, min(command_time, frame_time, end_time) - now)
            for receiver in select.select(list(self.arrivals), [], [], timeout_s)[0]:
                self.arrivals[receiver].append((time.monotonic(), receiver.recv(2048)))

    def find_robot_gateway(self) -> str:
        status = self.run_command("status", "--json", self.directory / "robot").stdout
        return str(json.loads(status)["peers"][0]["name"])


def send_other_traffic(addresses: list[Address]) -> None:
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        start_time = time.monotonic()
        for index, address in enumerate(itertools.cycle(addresses)):
            send_time = start_time + index * OTHER_ROBOT_INTERVAL_S / len(addresses)
            time.sleep(max(0, send_time - time.monotonic()))
            sender.sendto(bytes(1200), address)


@contextlib.contextmanager
def use_cpus(cpus: set[int]) -> Iterator[None]:
    """Restrict this process, and for good those that it starts meanwhile, to `cpus`."""
    previous_cpus = os.sched_getaffinity(0)
    os.sched_setaffinity(0, cpus)
    yield
    os.sched_setaffinity(0, previous_cpus)


def run_fault(binary: Path, fault: str, seed: int, other_robot_count: int,
              other_robot_cpus: set[int]) -> list[int]:
    """Return the longest interruption of the commands and of the video, in ms."""
    with TakeoverDeployment(binary) as deployment:
        deployment.start_fleet(seed)
        deployment.start_operator("alice", seed, (10, 25) if fault == "operator-path" else (10,))
        deployment.exchange_traffic(PHASE_DURATION_S)
        gateway = deployment.find_robot_gateway()
        if other_robot_count > 0:
            with use_cpus(other_robot_cpus):
                deployment.start_other_robots(other_robot_count, gateway)
            deployment.exchange_traffic(OTHER_ROBOT_SETTLING_S)
            for other_gateway in deployment.gateways.keys() - {gateway}:
                deployment.authorize_other_robots(other_gateway)
            if deployment.find_robot_gateway() != gateway:
                raise RuntimeError(f"{fault}, seed {seed}: the robot moved before the fault")
        deployment.exchange_traffic(1 + random.Random(seed).random())
        for arrivals in deployment.arrivals.values():
            del arrivals[:-1]
        if fault == "supervisor":
            deployment.start_operator("sue", seed)
        elif fault in FILTERED_PORTS:
            deployment.cut_off_gateway(gateway, FILTERED_PORTS[fault])
        elif fault in PATH_FAULTS:
            deployment.emulators[PATH_FAULTS[fault]].send_signal(signal.SIGUSR1)
        elif fault in SIGNALS:
            deployment.gateways[gateway].send_signal(SIGNALS[fault])
        deployment.exchange_traffic(PHASE_DURATION_S)
        end_time = time.monotonic()
        if (deployment.find_robot_gateway() == gateway) == (fault in GATEWAY_FAULTS):
            raise RuntimeError(f"{fault}, seed {seed}: the robot is at the wrong gateway")
    senders = [name for name, _ in itertools.groupby(
        payload for _, payload in deployment.arrivals[deployment.receiver])]
    if senders != ([b"alice", b"sue"] if fault == "supervisor" else [b"alice"]):
        raise RuntimeError(f"{fault}, seed {seed}: the robot obeyed {senders}")
    return [get_longest_interval_ms([arrival_time for arrival_time, _ in arrivals] + [end_time])
            for arrivals in deployment.arrivals.values()]


def get_longest_interval_ms(times: list[float]) -> int:
    return round(1000 * max(later - earlier for earlier, later in itertools.pairwise(times)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--fault", action="append", choices=FAULTS, help="default: each")
    parser.add_argument("--binary", type=Path, default=REPOSITORY_ROOT / "build" / "mpdgram")
    parser.add_argument("--run-count", type=int, default=5)
    parser.add_argument("--other-robots", type=int, default=0, metavar="COUNT",
                        help="robots on the same gateway, which send 50 datagrams/s each")
    parser.add_argument("--other-robot-cpus", type=int, nargs="+", default=[], metavar="CPU",
                        help="run the other robots and their emulator on these CPUs, and the "
                             "measured processes on the rest; default: all share all CPUs")
    arguments = parser.parse_args()
    other_robot_cpus = set(arguments.other_robot_cpus) or os.sched_getaffinity(0)
    if not (measured_cpus := os.sched_getaffinity(0) - set(arguments.other_robot_cpus)):
        parser.error("--other-robot-cpus leaves no CPU for the measured processes")
    os.sched_setaffinity(0, measured_cpus)
    if socket.if_nameindex() == [(1, "lo")]:  # In a new network namespace it is down.
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    print("| fault | commands (ms) | video (ms) |\n| --- | --- | --- |")
    for fault in arguments.fault or FAULTS:
        runs = [run_fault(arguments.binary.resolve(), fault, seed, arguments.other_robots,
                          other_robot_cpus)
                for seed in range(1, arguments.run_count + 1)]
        columns = [f"median {statistics.median(column):.0f} of {sorted(column)}"
                   for column in zip(*runs)]
        print(f"| {fault} | {' | '.join(columns)} |", flush=True)


if __name__ == "__main__":
    main()
