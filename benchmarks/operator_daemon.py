#!/usr/bin/env python3
"""Measure a long-lived operator daemon, with real daemons, emulated legs and x264 cameras.

The robots are 40 ms of round trip from the gateways, and the operator 30 ms. A picture counts when
the viewer has decoded it, and the joystick sends 50 commands/s on a UDP channel.
"""

import argparse
import json
import os
import random
import select
import signal
import socket
import statistics
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import gi  # type: ignore[import]

from process_group import TIMEOUT_S, BenchmarkGroup, Process, read_path_arguments
from single_robot import REPOSITORY_ROOT

gi.require_version("Gst", "1.0")
from gi.repository import Gst  # type: ignore[import]  # noqa: E402

CAMERA = ("videotestsrc is-live=true pattern=ball ! video/x-raw,format=I420,width=640,height=360,"
          "framerate=30/1 ! x264enc tune=zerolatency speed-preset=ultrafast bitrate=1500 threads=1 "
          "vbv-buf-capacity=100 key-int-max=300")
ROBOT_NAMES = [f"r{index}" for index in range(20)]
CAMERA_ROBOT_NAMES = ROBOT_NAMES[:2]
FIRST_GATEWAY_PORT = 7100
JOYSTICK_PORT = 7010
COMMAND_INTERVAL_S = 1 / 50
# After this time without access, a robot and the links are as idle as if there had been none.
IDLE_DURATION_S = 6


class Deployment(BenchmarkGroup):
    """The gateways, the robots, and the daemon of the operator alice with a client."""

    def __init__(self, binary: Path) -> None:
        super().__init__(binary)
        self.gateways: dict[str, Process] = {}
        self.contacts: list[str] = []
        self.joystick = self.enter_context(socket.socket(type=socket.SOCK_DGRAM))
        self.motors: dict[str, socket.socket] = {}
        self.command_times: dict[str, list[float]] = {name: [] for name in ROBOT_NAMES}
        self.picture_times: dict[str, list[float]] = {}
        self.next_command_time = time.monotonic()

    def write_keys(self, file_name: str, names: list[str]) -> None:
        (self.directory / file_name).write_text(
            "".join(f"{name} {self.generate_key(f'{name}.key')}\n" for name in names))

    def start_gateways(self, count: int, worker_count: int) -> None:
        for port in range(FIRST_GATEWAY_PORT, FIRST_GATEWAY_PORT + count):
            address = f"{self.host}:{port}"
            self.contacts.append(f"--gateway={self.generate_key(f'{port}.key')}@{address}")
            self.gateways[address] = self.start_mpdgram(
                "gateway", f"--key={port}.key", f"--state-dir={port}", "--robots=robots.txt",
                "--operators=operators.txt", f"--listen={address}", f"--workers={worker_count}")
        for gateway in self.gateways.values():
            gateway.wait_for_log("started with")

    def start_emulator(self, name: str, delays_ms: list[int], count: int) -> list[list[str]]:
        (self.directory / f"{name}.toml").write_text(
            f"duration_s = 3600\nrobots = {count}\ngateways = {len(self.gateways)}\n" + "".join(
                f'[[path]]\nname = "p{delay_ms}"\ndelay_ms = {delay_ms}\nrate_mbps = 20\n'
                for delay_ms in delays_ms))
        addresses = [f"--gateway={address}" for address in self.gateways]
        emulator = self.start_mpdgram("emulator", f"{name}.toml", *addresses)
        return read_path_arguments(emulator, count)

    def start_client_daemon(self, command: str, name: str, *arguments: str) -> Process:
        return self.start_mpdgram(command, *arguments, f"--key={name}.key", f"--state-dir={name}",
                                  *self.contacts)

    def start_pipeline(self, description: str) -> Any:
        pipeline = Gst.parse_launch(description)
        pipeline.set_state(Gst.State.PLAYING)
        self.callback(pipeline.set_state, Gst.State.NULL)
        return pipeline

    def start_fleet(self, gateway_count: int) -> None:
        import mpdgram  # The caller first selects the library.

        self.write_keys("robots.txt", ROBOT_NAMES)
        self.write_keys("operators.txt", ["alice"])
        self.start_gateways(gateway_count, 1)
        for name, paths in zip(ROBOT_NAMES, self.start_emulator("lte", [20, 30], len(ROBOT_NAMES))):
            motor = self.motors[name] = self.enter_context(socket.socket(type=socket.SOCK_DGRAM))
            motor.bind((self.host, 0))
            channel = "--channel=id=2,forward={}:{}".format(*motor.getsockname())
            self.start_client_daemon("robot", name, *paths, channel).wait_for_log(": connected")
        self.operator = self.start_client_daemon(
            "operator", "alice", *self.start_emulator("office", [15], 1)[0],
            f"--channel=id=2,priority=high,listen={self.host}:{JOYSTICK_PORT}")
        self.operator.wait_for_log(": connected")
        self.client = mpdgram.open_client(
            mpdgram.ClientConfig(socket_path=self.directory / "alice"))
        self.callback(self.client.close)
        for name in CAMERA_ROBOT_NAMES:
            self.start_pipeline(f"{CAMERA} ! mpdgramsink socket={self.directory / name}")
            self.start_viewer(name)

    def start_viewer(self, name: str) -> None:
        times = self.picture_times[name] = []

        def record_picture(pad: Any, info: Any) -> Any:
            times.append(time.monotonic())
            return Gst.PadProbeReturn.OK

        viewer = self.start_pipeline(
            f"mpdgramsrc socket={self.directory / 'alice'} robot={name} ! avdec_h264 max-threads=1 "
            "! fakesink name=display sync=false async=false")
        viewer.get_by_name("display").get_static_pad("sink").add_probe(
            Gst.PadProbeType.BUFFER, record_picture)

    def drive_until(self, is_done: Callable[[], bool]) -> None:
        """Send commands, and record their arrivals."""
        deadline = time.monotonic() + TIMEOUT_S
        while not is_done():
            now = time.monotonic()
            if now > deadline:
                raise TimeoutError(f"no progress in {TIMEOUT_S} s: {self.operator.read_log()}")
            if now >= self.next_command_time:
                self.next_command_time = max(self.next_command_time + COMMAND_INTERVAL_S, now)
                self.joystick.sendto(b"drive", (self.host, JOYSTICK_PORT))
                self.client.process()
                list(iter(self.client.poll_event, None))
            timeout_s = max(0, self.next_command_time - time.monotonic())
            readable = select.select(list(self.motors.values()), [], [], timeout_s)[0]
            for name, motor in self.motors.items():
                if motor in readable:
                    motor.recv(2048)
                    self.command_times[name].append(time.monotonic())

    def drive_for(self, duration_s: float) -> None:
        """Add a random time, so that what follows has a random phase of every timer."""
        end_time = time.monotonic() + duration_s + random.random() / 2
        self.drive_until(lambda: time.monotonic() >= end_time)
        time.sleep(random.random() * COMMAND_INTERVAL_S / 2)

    def measure_delay_ms(self, action: Callable[[], object], arrival_times: list[float]) -> float:
        """Return the time from `action` to the next of `arrival_times`."""
        arrival_times.clear()
        start_time = time.monotonic()
        action()
        self.drive_until(lambda: bool(arrival_times))
        return 1000 * (arrival_times[0] - start_time)

    def find_gateway(self, robot_name: str) -> str:
        status = self.run_command("status", "--json", self.directory / robot_name).stdout
        return str(json.loads(status)["peers"][0]["name"])


def measure_switch(deployment: Deployment, name: str) -> float:
    for other_name in ROBOT_NAMES:
        deployment.client.observe_robot(other_name)
    deployment.client.acquire_lease(next(item for item in CAMERA_ROBOT_NAMES if item != name))
    deployment.drive_for(2)
    return deployment.measure_delay_ms(lambda: deployment.client.acquire_lease(name),
                                       deployment.command_times[name])


def measure_picture(deployment: Deployment, name: str, action: Callable[[str], object],
                    silence_s: float | None = None) -> float:
    """With `silence_s`, an unrelated gateway stops that long before `action`."""
    deployment.client.release_lease()
    for other_name in ROBOT_NAMES:
        deployment.client.unobserve_robot(other_name)
    deployment.drive_for(IDLE_DURATION_S)

    def measure() -> float:
        return deployment.measure_delay_ms(lambda: action(name), deployment.picture_times[name])

    if silence_s is None:
        return measure()
    addresses = deployment.gateways.keys() - {deployment.find_gateway(name)}
    with deployment.gateways[random.choice(sorted(addresses))].pause():
        time.sleep(silence_s)
        return measure()


def measure_failover(deployment: Deployment, name: str) -> float:
    deployment.client.acquire_lease(name)
    deployment.drive_for(3)
    gateway = deployment.gateways[deployment.find_gateway(name)]
    deployment.drive_for(0.5)
    times = deployment.command_times[name]
    del times[:-1]
    gateway.send_signal(signal.SIGKILL)
    deployment.drive_for(2)
    times.append(time.monotonic())
    gateway.wait_for_exit()
    gateway.start()
    return 1000 * max(later - earlier for earlier, later in zip(times, times[1:]))


def read_cpu_time_s(process: Process) -> float:
    tasks = Path(f"/proc/{process.popen.pid}/task").iterdir()
    return sum(int((task / "schedstat").read_text().split()[0]) for task in tasks) / 1e9


def measure_cores(process: Process, duration_s: float) -> float:
    cpu_time_s = read_cpu_time_s(process)
    time.sleep(duration_s)
    return (read_cpu_time_s(process) - cpu_time_s) / duration_s


def run_idle_operators(binary: Path, operator_count: int) -> None:
    with Deployment(binary) as deployment:
        names = [f"operator-{index}" for index in range(operator_count)]
        deployment.write_keys("robots.txt", ROBOT_NAMES)
        deployment.write_keys("operators.txt", names)
        # The operators would evict the gateway's caches. Each process inherits the affinity.
        cores = sorted(os.sched_getaffinity(0))
        os.sched_setaffinity(0, cores[:1])
        deployment.start_gateways(1, 3)
        os.sched_setaffinity(0, cores[1:] or cores)
        (gateway,) = deployment.gateways.values()
        idle_cores = measure_cores(gateway, 3)
        for index, name in enumerate(names):
            deployment.start_client_daemon("operator", name, ROBOT_NAMES[index % len(ROBOT_NAMES)],
                                           "--timeout-s=3600").wait_for_log(": connected")
        time.sleep(IDLE_DURATION_S)
        # The period covers one repetition of each parked request.
        load = measure_cores(gateway, 30) - idle_cores
        if "connection reset" in gateway.read_log():
            raise RuntimeError("an operator has lost its connection")
        print(f"| {operator_count} operators whose robots are elsewhere | {load:.3f} cores |")


def run_fleet(binary: Path, gateway_count: int, run_count: int) -> None:
    with Deployment(binary) as deployment:
        deployment.start_fleet(gateway_count)
        acquire, observe = deployment.client.acquire_lease, deployment.client.observe_robot
        cases: dict[str, Callable[[str], float]] = {
            "Start to drive: first picture":
                lambda name: measure_picture(deployment, name, acquire),
            "Start to observe: first picture":
                lambda name: measure_picture(deployment, name, observe),
            "Start to drive, with a gateway that has just fallen silent":
                lambda name: measure_picture(deployment, name, acquire, 0),
            "Start to drive, with a gateway that has been silent for 5 s":
                lambda name: measure_picture(deployment, name, acquire, 5),
            "Switch to an observed robot: first command":
                lambda name: measure_switch(deployment, name),
            "The driven robot's gateway is killed: longest gap of commands":
                lambda name: measure_failover(deployment, name)}
        for title, measure in cases.items():
            values = sorted(round(measure(CAMERA_ROBOT_NAMES[run % 2])) for run in range(run_count))
            median = statistics.median(values)
            print(f"| {title} | median {median:.0f} ms of {values} |", flush=True)
        thread_count = len(os.listdir(f"/proc/{deployment.operator.popen.pid}/task"))
        print(f"| One daemon with {len(ROBOT_NAMES)} robots | {thread_count} threads, "
              f"{measure_cores(deployment.operator, 5):.3f} cores |", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build-directory", type=Path, default=REPOSITORY_ROOT / "build")
    parser.add_argument("--gateway-count", type=int, default=36)
    parser.add_argument("--run-count", type=int, default=7, help="0 skips the timed cases")
    parser.add_argument("--operator-count", type=int, default=1000, help="0 skips that case")
    arguments = parser.parse_args()
    build_directory = arguments.build_directory.resolve()
    os.environ["MPDGRAM_LIBRARY"] = str(build_directory / "libmpdgram.so")
    sys.path.insert(0, str(REPOSITORY_ROOT / "bindings" / "python" / "src"))
    Gst.init(None)
    Gst.Plugin.load_file(str(build_directory / "gstreamer-1.0" / "libgstmpdgram.so"))
    print("| Case | Result |\n| --- | --- |")
    if arguments.run_count > 0:
        run_fleet(build_directory / "mpdgram", arguments.gateway_count, arguments.run_count)
    if arguments.operator_count > 0:
        run_idle_operators(build_directory / "mpdgram", arguments.operator_count)


if __name__ == "__main__":
    main()
