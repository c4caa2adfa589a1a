"""A page of `mpdgram console`. It runs the page's library in Node.js, and records its reports."""

import base64
import json
import queue
import signal
import subprocess
import threading
import time
import zlib
from pathlib import Path
from typing import Any

import mpdgram

from . import records
from .access_requester import AccessRequester
from .grant_issuer import get_grant_path
from .plan import CHANNELS, COMMAND_CHANNEL_OFFSET, SWITCHED_ROBOTS, Node, Plan, format_address
from .station_application import WRONG_ROBOT_RATIO
from .workload import Workload, get_payload_id

POLL_INTERVAL_S = 0.004
CONNECT_INTERVAL_S = 0.2
MAX_STALL_INTERVAL_S = 4
# These span a datagram's lifetime, and the silence after which the console releases the lease.
STALL_DURATIONS_S = (0.03, 0.1, 0.14, 0.4, 0.4, 1, 3.5)
MIN_INTERRUPTION_S = 1
# Epochs increase within one load of a page, so records prefix them with its launch identifier.
EPOCH_BIT_COUNT = 48


def measure_clock_offset() -> float:
    """Return the wall clock's lead over the monotonic one. A preemption only raises a sample."""
    return min(-time.monotonic() + time.time() for _ in range(100))


class PageApplication:
    """Has the access calls of mpdgram.Client, for an AccessRequester."""

    def __init__(self, plan: Plan, node: Node, launch_id: int) -> None:
        self._plan = plan
        self._node = node
        self._launch_id = launch_id
        self._generator = plan.make_generator("page", launch_id)
        self._recorder = records.Recorder(f"application-{launch_id:06}")
        self._workload = Workload(plan, node, launch_id, self._recorder)
        self._requester = AccessRequester(plan, node, launch_id, self._recorder)
        self._clock_offset = measure_clock_offset()
        self._page = subprocess.Popen(
            ["node", Path(__file__).with_name("page.mjs"),
             f"ws://{format_address(node.get_listen_address())}/socket", f"{node.name}.key"],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)
        self._reports: queue.SimpleQueue[list[Any]] = queue.SimpleQueue()
        self._reader = threading.Thread(target=self._read_reports)
        self._stop_signals: list[int] = []
        self._is_open = False
        self._connect_time: float | None = 0  # None unless the connection has ended.
        self._grant = ""
        self._epochs: dict[str, int] = {}  # Of the robots that have not been reset since.
        self._reply: bool | None = None
        self._answered_call_time = 0.0
        self._driven_robot = SWITCHED_ROBOTS[0]
        self._stall_time = plan.fault_start_time
        for number in signal.SIGTERM, signal.SIGUSR1:
            signal.signal(number, lambda number, _: self._stop_signals.append(number))

    def run_loop(self) -> None:
        self._reader.start()
        while not self._stop_signals:
            self._record_reports()
            self._follow_grant()
            if self._is_open:
                self._requester.make_due_call(self)
                self._send_due_batches()
                self._stall_hop()
        if signal.SIGUSR1 in self._stop_signals:
            self._page.kill()
        elif self._page.stdin:
            self._page.stdin.close()
        self._reader.join()
        while not self._reports.empty():
            self._record_report(*self._reports.get())
        self._record_close(time.time())
        if signal.SIGUSR1 in self._stop_signals:
            signal.raise_signal(signal.SIGKILL)

    def acquire_lease(self, robot: str) -> None:
        self._call_access(robot, "acquireLease")
        self._driven_robot = robot

    def release_lease(self, _robot: str) -> None:
        for robot in SWITCHED_ROBOTS:
            self._call_access(robot, "releaseLease")

    def observe_robot(self, robot: str) -> None:
        self._call_access(robot, "observe")

    def unobserve_robot(self, robot: str) -> None:
        self._call_access(robot, "unobserve")

    def _call_access(self, robot: str, method: str) -> None:
        self._reply, call_time = None, time.time()
        self._make_call("access", robot, method)
        while self._reply is None:
            self._record_reports()
        if not self._reply:
            raise mpdgram.Error(f"{method} has failed")
        self._answered_call_time = call_time

    def _make_call(self, *fields: object) -> None:
        print(json.dumps(fields), file=self._page.stdin)

    def _follow_grant(self) -> None:
        grant = get_grant_path(self._node).read_text()
        if self._connect_time is not None and self._connect_time <= time.time():
            self._connect_time, self._grant = None, grant
            self._make_call("open", grant, SWITCHED_ROBOTS, [
                *CHANNELS, *(channel + COMMAND_CHANNEL_OFFSET for channel in CHANNELS)])
        elif self._is_open and grant != self._grant:
            self._grant = grant
            self._make_call("renew", grant)

    def _send_due_batches(self) -> None:
        is_wrong = self._generator.random() < WRONG_ROBOT_RATIO
        robots = self._generator.sample(SWITCHED_ROBOTS, 1) if is_wrong else [self._driven_robot]
        for batch in self._workload.poll_batches(robots):
            channel = CHANNELS[batch.channel]
            for payload in batch.payloads:
                self._make_call("send", batch.robot, str(get_payload_id(payload)), batch.channel,
                                base64.b64encode(payload).decode(),
                                {"lifetimeMs": channel.lifetime_s * 1000,
                                 "priority": channel.priority})

    def _stall_hop(self) -> None:
        if self._stall_time <= time.time() < self._plan.fault_end_time:
            duration_s = self._generator.choice(STALL_DURATIONS_S)
            if duration_s >= MIN_INTERRUPTION_S:  # The next call can replace a state that says so.
                self._record_interruption(time.time() + duration_s)
            for direction in self._generator.choice((["up"], ["down"], ["up", "down"])):
                self._make_call("stall", direction, duration_s)
            self._stall_time = (time.time() + duration_s
                                + self._generator.uniform(0, MAX_STALL_INTERVAL_S))

    def _read_reports(self) -> None:
        for line in self._page.stdout or ():
            if line.endswith("\n"):
                self._reports.put(json.loads(line))

    def _record_reports(self) -> None:
        if self._page.poll() is not None:
            raise ChildProcessError(f"page.mjs has exited with status {self._page.returncode}")
        time.sleep(POLL_INTERVAL_S)
        while not self._reports.empty():
            self._record_report(*self._reports.get())

    def _record_report(self, kind: str, monotonic_time: float, *fields: Any) -> None:
        now = monotonic_time + self._clock_offset
        match kind, *fields:
            case "datagram", robot, epoch, sequence, channel, text, age_ms, earliest_time:
                payload = base64.b64decode(text)
                self._recorder.write_record(records.Delivery(
                    *self._enter_epoch(robot, epoch, now), sequence, robot, get_payload_id(payload),
                    channel, zlib.crc32(payload), age_ms / 1000,
                    earliest_time + self._clock_offset, now))
            case "gap", robot, epoch, first_sequence, count:
                connection = self._enter_epoch(robot, epoch, now)
                for sequence in range(first_sequence, first_sequence + count):
                    self._recorder.write_record(records.Gap(*connection, sequence, now))
            case "sent", robot, payload_id:
                self._recorder.write_record(records.SendResult(
                    self._launch_id, robot, int(payload_id), now, int(payload_id), None))
            case "outcome", robot, payload_id, outcome, sequence:
                self._recorder.write_record(records.Outcome(
                    self._node.name, robot, 0, sequence, self._launch_id, int(payload_id), outcome,
                    now))
            case "reset", robot, epoch:
                self._enter_epoch(robot, epoch, now)
                self._record_event(robot, self._epochs.pop(robot), "reset", now)
            case "reply", is_accepted:
                self._reply = is_accepted
            case "state", _, error if "silent" in error:
                self._record_interruption(now)
            case ["open"]:
                self._is_open, self._answered_call_time = True, now
            case ["close"]:
                self._record_close(now)

    def _enter_epoch(self, robot: str, epoch: int, now: float) -> tuple[str, str, int]:
        """The library names an epoch only in its datagrams, its gaps and its reset."""
        epoch += self._launch_id << EPOCH_BIT_COUNT
        if self._epochs.get(robot) != epoch:
            self._epochs[robot] = epoch
            self._record_event(robot, epoch, "connected", now)
        return self._node.name, robot, epoch

    def _record_event(self, robot: str, epoch: int, kind: str, now: float) -> None:
        self._recorder.write_record(records.ConnectionEvent(
            self._node.name, robot, epoch, self._launch_id, robot, kind, now, False))

    def _record_close(self, now: float) -> None:
        if self._is_open:
            self._record_interruption(now)
        self._is_open, self._connect_time = False, time.time() + CONNECT_INTERVAL_S

    def _record_interruption(self, end_time: float) -> None:
        """The console may have released the lease, but not before the latest answered call."""
        self._recorder.write_record(records.AppliedFault(
            self._node.name, "INTERRUPTION", self._answered_call_time, end_time))
