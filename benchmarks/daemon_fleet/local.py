"""Runs all hosts on this machine, applies the gateway events, and measures the daemons' CPU time.

Only the daemons come from the measured program, so that releases can be compared.
"""

import dataclasses
import json
import multiprocessing
import os
import shutil
import signal
import threading
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path

from process_group import Process, ProcessGroup

from .check import Run
from .host import HostOptions, HostRun
from .plan import WARMUP_S, Endpoint, Plan, Role, Table

# The application and the emulator of a robot host each have one thread.
ROBOTS_PER_HOST = 25
SIGNALS = {"kill": signal.SIGKILL, "pause": signal.SIGSTOP}


class LocalHostRun(HostRun):
    def __init__(self, binary: Path, emulator_binary: Path, plan: Plan,
                 options: HostOptions) -> None:
        super().__init__(binary, plan, options)
        self.emulator_binary = emulator_binary.resolve()

    def get_binary(self, command: object) -> Path:
        return self.emulator_binary if command == "emulator" else self.binary

    def handle_traffic_start(self, start_time: float) -> None:
        def schedule_call(time_s: float, function: Callable[..., None], *arguments: object) -> None:
            timer = threading.Timer(start_time + time_s - time.time(), function, arguments)
            timer.start()
            self.callback(timer.cancel)

        for time_s in get_steady_interval(self.plan):
            schedule_call(time_s, self.record_cpu_time)
        for event in self.plan.gateway_events:
            if gateway := self.processes.get(Endpoint(Role.GATEWAY, event["gateway"]).get_name()):
                schedule_call(event["at_s"], gateway.send_signal, SIGNALS[event["action"]])
                schedule_call(event["until_s"], end_fault, gateway, event["action"])

    def record_cpu_time(self) -> None:
        sample = {role.name: sum(read_cpu_time(self.processes[endpoint.get_name()])
                                 for endpoint in endpoints)
                  for role, endpoints in self.endpoints.items()}
        with open(self.directory / "cpu.jsonl", "a") as file:
            print(json.dumps(sample), file=file)


def end_fault(gateway: Process, action: str) -> None:
    if action == "pause":
        gateway.send_signal(signal.SIGCONT)
    else:
        gateway.wait_for_exit()
        gateway.start()


def read_cpu_time(process: Process) -> float:
    """Return the user and system time of all threads of `process`, in seconds."""
    fields = Path(f"/proc/{process.popen.pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def get_steady_interval(plan: Plan) -> tuple[float, float]:
    """Return the interval from the end of the warmup to 1 s before the first event or the end."""
    times_s = [event["at_s"] for event in plan.gateway_events + plan.path_events]
    return WARMUP_S, min([plan.duration_s, *times_s]) - 1


def write_hosts(path: Path, robot_count: int, gateway_count: int) -> None:
    roles = ["operator", *["gateway"] * gateway_count,
             *["robot"] * -(-robot_count // ROBOTS_PER_HOST)]
    path.write_text("".join(f"127.1.{index // 250}.{index % 250 + 1} {role}\n"
                            for index, role in enumerate(roles)))


def generate_keys(binary: Path, plan: Plan, directory: Path) -> None:
    """The measured program writes the keys, because their format depends on the release."""
    directory.mkdir()
    names = [endpoint.get_name() for role in Role for endpoint in plan.list_endpoints(role)]
    with ThreadPoolExecutor() as pool:
        public_keys = pool.map(ProcessGroup(binary.resolve(), directory).generate_key, names)
    for name, public_key in zip(names, public_keys):
        (directory / f"{name}.pub").write_text(public_key)


def run_host(binary: Path, emulator_binary: Path, plan: Plan, options: HostOptions) -> None:
    with LocalHostRun(binary, emulator_binary, plan, options) as host_run:
        shutil.copytree(options.output_directory / "keys", host_run.key_directory)
        host_run.run_traffic()


def run_hosts(binary: Path, emulator_binary: Path, plan: Plan, options: HostOptions) -> None:
    for event in plan.gateway_events:
        if event.get("action") not in SIGNALS or "until_s" not in event:
            raise ValueError(f"the gateway event {event} needs until_s, and the action "
                             f"{' or '.join(SIGNALS)}")
    generate_keys(binary, plan, options.output_directory / "keys")
    with ProcessPoolExecutor(len(plan.hosts), multiprocessing.get_context("fork")) as pool:
        for future in [pool.submit(run_host, binary, emulator_binary, plan,
                                   dataclasses.replace(options, host_index=index))
                       for index in range(len(plan.hosts))]:
            future.result()


def compute_cpu_costs(run: Run, directory: Path) -> Table:
    """Return the µs that each role's daemons take per datagram that the robots of that role offer
    or are offered, in the steady interval. An operator's robot is the one that it drives."""
    plan = run.plan
    samples = [[json.loads(line) for line in path.read_text().splitlines()]
               for path in directory.glob("host-*/cpu.jsonl")]
    costs: Table = {}
    for role in Role:
        robots = plan.driven_robots if role == Role.OPERATOR else range(plan.robot_count)
        count = sum(run.describe_misses(receiver, robots, *get_steady_interval(plan))["offered"]
                    for receiver in (Role.GATEWAY, Role.ROBOT))
        cpu_time_s = sum(last[role.name] - first[role.name] for first, last in samples)
        costs[role.name.lower()] = round(1e6 * cpu_time_s / count, 1) if count else None
    return costs
