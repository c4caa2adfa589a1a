"""Runs one host's share of the daemons, emulators and applications."""

import base64
import hashlib
import json
import multiprocessing
import signal
import socket
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from process_group import Process, ProcessGroup, read_path_arguments

from .clock import answer_polls, measure_clock
from .plan import Address, Endpoint, Plan, Role
from .traffic import Source, open_receiver, receive_traffic, send_traffic

# Robots start this long before the traffic, and not earlier, so that they find all gateways.
CONNECT_DURATION_S = 6
DRAIN_DURATION_S = 1
# Host 0 answers polls for this long after the drain.
FINAL_POLL_DURATION_S = 2
OPERATOR_DELAY_MS = 10


@dataclass(frozen=True)
class HostOptions:
    host_index: int
    output_directory: Path
    state_directory: Path
    base_port: int
    seed: int
    start_time: float
    start_timeout_s: float


class HostRun(ProcessGroup):
    """A host that only has gateways may be killed, and rejoins if it is started again."""

    def __init__(self, binary: Path, plan: Plan, options: HostOptions) -> None:
        directory = options.output_directory.resolve() / f"host-{options.host_index}"
        super().__init__(binary.resolve(), directory)
        self.plan = plan
        self.options = options
        self.key_directory = options.output_directory.resolve() / f"keys-{options.host_index}"
        self.endpoints = {role: plan.list_local_endpoints(role, options.host_index)
                          for role in Role}
        # Hosts on one machine have different loopback addresses.
        address = plan.resolve_host(options.host_index)
        self.loopback_address = address if address.startswith("127.") else "127.0.0.1"
        self.listen_address = address if address.startswith("127.") else "0.0.0.0"
        self.processes: dict[str, Process] = {}
        self.emulators: list[Process] = []

    def run_traffic(self) -> None:
        plan, options = self.plan, self.options
        if self.directory.exists() and (self.endpoints[Role.ROBOT] or options.host_index == 0
                                        or self.endpoints[Role.OPERATOR]):
            raise ValueError(f"{self.directory} exists, and only a gateway's host can rejoin a run")
        for directory in self.directory, self.key_directory:
            directory.mkdir(parents=True, exist_ok=True)
        if options.host_index == 0:
            server = self.enter_context(socket.socket(type=socket.SOCK_DGRAM))
            server.bind((self.listen_address, options.base_port))
            self.start_function(answer_polls, server, options.start_time)
        start_time = self.record_clock_sample(options.start_timeout_s)
        receivers = {endpoint: self.enter_context(open_receiver(self.get_address(endpoint, 0)))
                     for endpoints in self.endpoints.values() for endpoint in endpoints}
        self.start_function(receive_traffic, receivers, plan.flows, self.directory / "deliveries")
        self.start_gateways()
        time.sleep(max(0, start_time - CONNECT_DURATION_S - time.time()))
        self.start_clients()
        time.sleep(max(0, start_time - time.time()))
        for emulator in self.emulators:
            emulator.send_signal(signal.SIGUSR1)
        self.handle_traffic_start(start_time)
        if sources := [Source(flow, endpoint.number, self.get_address(endpoint, flow.channel))
                       for endpoint in receivers for flow in plan.list_sent_flows(endpoint)]:
            send_traffic(sources, start_time, plan.duration_s,
                         options.seed * len(plan.hosts) + options.host_index,
                         self.directory / "sends")
        time.sleep(max(0, start_time + plan.duration_s + DRAIN_DURATION_S - time.time()))
        self.record_clock_sample(FINAL_POLL_DURATION_S)
        self.record_failures()
        time.sleep(FINAL_POLL_DURATION_S)

    def handle_traffic_start(self, start_time: float) -> None:
        """A subclass can schedule faults and measurements here."""

    def get_binary(self, command: object) -> Path:
        return self.binary

    def start_function(self, function: Callable[..., None], *arguments: object) -> None:
        child = multiprocessing.get_context("fork").Process(target=function, args=arguments)
        child.start()
        self.callback(child.kill)

    def start_mpdgram(self, name: str, *arguments: object) -> Process:
        self.processes[name] = self.add_process(
            Process([self.get_binary(arguments[0]), *arguments], self.directory / f"{name}.log"))
        return self.processes[name]

    def record_clock_sample(self, timeout_s: float) -> float:
        """Return the start of the traffic on this host's clock."""
        sample = measure_clock((self.plan.resolve_host(0), self.options.base_port), timeout_s)
        with open(self.directory / "clock.jsonl", "a") as file:
            print(json.dumps(sample), file=file)
        return sample.start_time

    def record_failures(self) -> None:
        failures = [f"{name} exited with status {process.popen.returncode}"
                    for name, process in self.processes.items() if process.popen.poll() is not None]
        for emulator in self.emulators:
            emulator.stop()
        (self.directory / "failures.json").write_text(json.dumps(failures))

    def get_address(self, endpoint: Endpoint, channel: int) -> Address:
        """Return where the daemon listens on `channel`. Channel 0 is the application's socket."""
        endpoints = [local for role in Role for local in self.endpoints[role]]
        return self.loopback_address, (self.options.base_port + 1 + self.plan.gateway_count
                                       + endpoints.index(endpoint) * (len(self.plan.flows) + 1)
                                       + channel)

    def get_gateway_port(self, gateway: Endpoint) -> int:
        return self.options.base_port + 1 + gateway.number

    def get_gateway_address(self, gateway: Endpoint) -> str:
        host = self.plan.resolve_host(self.plan.get_host_index(gateway))
        return f"{host}:{self.get_gateway_port(gateway)}"

    def derive_public_key(self, endpoint: Endpoint) -> str:
        """Write the test key that follows from the name of `endpoint`, unless it exists."""
        path = self.key_directory / endpoint.get_name()
        if not (public_path := path.with_suffix(".pub")).exists():
            secret = base64.b64encode(hashlib.sha256(endpoint.get_name().encode()).digest())
            path.touch(0o600)
            path.write_text(f"mpdgram-private-key:{secret.decode()}\n")
            result = self.run_command("keygen", "--public", path)
            result.check_returncode()
            public_path.write_text(result.stdout.strip())
        return public_path.read_text()

    def write_peer_file(self, role: Role) -> Path:
        endpoints = self.plan.list_endpoints(role)
        with ThreadPoolExecutor() as executor:
            keys = executor.map(self.derive_public_key, endpoints)
        path = self.key_directory / f"{role.name.lower()}s.txt"
        path.write_text("".join(map("{} {}\n".format, map(Endpoint.get_name, endpoints), keys)))
        return path

    def start_gateways(self) -> None:
        for gateway in self.endpoints[Role.GATEWAY]:
            self.start_daemon(
                gateway, f"--listen={self.listen_address}:{self.get_gateway_port(gateway)}",
                f"--robots={self.write_peer_file(Role.ROBOT)}",
                f"--operators={self.write_peer_file(Role.OPERATOR)}")

    def start_clients(self) -> None:
        gateways = [f"--gateway={self.derive_public_key(gateway)}@"
                    + self.get_gateway_address(gateway)
                    for gateway in self.plan.list_endpoints(Role.GATEWAY)]
        if robots := self.endpoints[Role.ROBOT]:
            paths = self.start_emulator(Role.ROBOT, self.plan.scenario_path)
            for robot in robots:
                self.start_daemon(robot, *gateways, *paths[robot.number])
        if operators := self.endpoints[Role.OPERATOR]:
            (scenario_path := self.directory / "operator-links.toml").write_text(
                f"duration_s = {self.plan.duration_s}\nrobots = {self.plan.robot_count}\n"
                f"gateways = {self.plan.gateway_count}\n"
                f'[[path]]\nname = "office"\ndelay_ms = {OPERATOR_DELAY_MS}\n')
            paths = self.start_emulator(Role.OPERATOR, scenario_path)
            for operator in operators:
                self.start_daemon(
                    operator, Endpoint(Role.ROBOT, operator.number).get_name(), *gateways,
                    *paths[operator.number], f"--timeout-s={self.options.start_timeout_s:.0f}")

    def start_emulator(self, role: Role, scenario_path: Path) -> list[list[str]]:
        """Return the path arguments of each robot or operator, by its number."""
        name = f"{role.name.lower()}-emulator"
        self.emulators.append(self.start_mpdgram(
            name, "emulator", scenario_path, "--wait-for-signal",
            f"--seed={self.options.seed}", f"--report={self.directory / name}.json",
            *(f"--gateway={self.get_gateway_address(gateway)}"
              for gateway in self.plan.list_endpoints(Role.GATEWAY))))
        return read_path_arguments(self.emulators[-1], self.plan.robot_count)

    def start_daemon(self, endpoint: Endpoint, *arguments: str) -> None:
        name = endpoint.get_name()
        self.derive_public_key(endpoint)
        channels = [
            "--channel=id={},priority={},batch={},listen={}:{}".format(
                flow.channel, flow.priority, json.dumps(flow.burst_bounds[1] > 1),
                *self.get_address(endpoint, flow.channel))
            for flow in self.plan.list_sent_flows(endpoint)]
        channels += [
            "--channel=id={},forward={}:{}".format(flow.channel, *self.get_address(endpoint, 0))
            for flow in self.plan.list_received_flows(endpoint)]
        self.start_mpdgram(
            name, endpoint.role.name.lower(), *arguments, f"--key={self.key_directory / name}",
            f"--state-dir={self.options.state_directory / name}", *channels)
