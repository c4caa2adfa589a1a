#!/usr/bin/env python3
"""Measure how long a fault interrupts a takeover, through real mpdgram daemons.

A robot with emulated paths of 20 and 35 ms sends 30 frames/s of 6 datagrams to an operator who is
10 ms from the three gateways and sends 50 commands/s. Each run prints the longest time without a
command at the robot's application, and without video at an operator's.
"""

import argparse
import itertools
import json
import random
import select
import signal
import socket
import subprocess
import time
from pathlib import Path

from single_robot import REPOSITORY_ROOT, Address, Deployment

FAULTS = ("none", "crash", "drain", "supervisor")
GATEWAY_PORTS = (7100, 7101, 7102)
COMMAND_PORTS = {"alice": 7110, "sue": 7111}
OPERATOR_FORWARD_PORT = 7120
COMMAND_INTERVAL_S = 1 / 50
FRAME_INTERVAL_S = 1 / 30
DATAGRAMS_PER_FRAME = 6
PHASE_DURATION_S = 3


class TakeoverDeployment(Deployment):
    """`receiver` is the robot's application, and `console` is that of every operator."""

    def __init__(self, binary: Path) -> None:
        super().__init__(binary)
        self.console = self.enter_context(socket.socket(type=socket.SOCK_DGRAM))
        self.console.bind((self.host, OPERATOR_FORWARD_PORT))
        self.gateways: dict[str, "subprocess.Popen[str]"] = {}
        self.gateway_arguments: list[str] = []
        self.arrivals: dict[socket.socket, list[tuple[float, bytes]]] = {
            self.receiver: [], self.console: []}

    def start_fleet(self, seed: int) -> None:
        (self.directory / "robots.txt").write_text(f"robot {self.create_key('robot.key')}\n")
        (self.directory / "operators.txt").write_text(
            f"alice {self.create_key('alice.key')}\nsue {self.create_key('sue.key')} supervisor\n")
        for port in GATEWAY_PORTS:
            address = f"{self.host}:{port}"
            self.gateway_arguments.append(f"--gateway={self.create_key(f'{port}.key')}@{address}")
            self.gateways[address] = self.start_process(
                "gateway", f"--key={port}.key", f"--state-dir={port}", "--robots=robots.txt",
                "--operators=operators.txt", f"--listen={address}", "--workers=2")
        self.start_process(
            "robot", *self.prepare_client("robot", (20, 35), seed),
            "--channel=id=1,listen={}:{},forward={}:{}".format(
                *self.channel_address, *self.receiver.getsockname()))

    def start_operator(self, name: str, seed: int) -> None:
        self.start_process(
            "operator", "robot", *self.prepare_client(name, (10,), seed),
            f"--channel=id=1,priority=high,listen={self.host}:{COMMAND_PORTS[name]},"
            f"forward={self.host}:{OPERATOR_FORWARD_PORT}")

    def prepare_client(self, name: str, delays_ms: tuple[int, ...], seed: int) -> list[str]:
        """Start an emulator with one path per delay, and return the arguments of its client."""
        (self.directory / f"{name}.toml").write_text(
            f"duration_s = 600\ngateways = {len(self.gateways)}\n" + "".join(
                f'[[path]]\nname = "p{delay_ms}"\ndelay_ms = {delay_ms}\njitter_ms = 5\n'
                "rate_mbps = 10\n" for delay_ms in delays_ms))
        emulator = self.start_process("emulator", f"{name}.toml", f"--seed={seed}",
                                      *(f"--gateway={address}" for address in self.gateways))
        assert emulator.stdout
        return [f"--key={name}.key", f"--state-dir={name}", *self.gateway_arguments,
                *emulator.stdout.readline().removeprefix("robot 0:").split()]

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

    def find_robot_gateway(self) -> "subprocess.Popen[str]":
        status = subprocess.check_output(
            [str(self.binary), "status", "--json", "robot"], cwd=self.directory)
        return self.gateways[json.loads(status)["peers"][0]["name"]]


def run_fault(binary: Path, fault: str, seed: int) -> list[int]:
    """Return the longest interruption of the commands and of the video, in ms."""
    with TakeoverDeployment(binary) as deployment:
        deployment.start_fleet(seed)
        deployment.start_operator("alice", seed)
        deployment.exchange_traffic(PHASE_DURATION_S)
        gateway = deployment.find_robot_gateway()
        deployment.exchange_traffic(1 + random.Random(seed).random())
        for arrivals in deployment.arrivals.values():
            del arrivals[:-1]
        if fault == "supervisor":
            deployment.start_operator("sue", seed)
        elif fault != "none":
            gateway.send_signal(signal.SIGKILL if fault == "crash" else signal.SIGTERM)
        deployment.exchange_traffic(PHASE_DURATION_S)
        end_time = time.monotonic()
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
    arguments = parser.parse_args()
    print("| fault | commands (ms) | video (ms) |\n| --- | --- | --- |")
    for fault in arguments.fault or FAULTS:
        runs = [run_fault(arguments.binary.resolve(), fault, seed)
                for seed in range(1, arguments.run_count + 1)]
        columns = [", ".join(map(str, sorted(column))) for column in zip(*runs)]
        print(f"| {fault} | {' | '.join(columns)} |", flush=True)


if __name__ == "__main__":
    main()
