"""A robot or gateway that uses the Python library, and records all that the library tells it."""

import random
import signal
import threading
import time
import zlib
from typing import Any

import mpdgram

from . import records
from .plan import CHANNELS, PATH_COUNT, FaultKind, Node, Plan, Role, format_address, list_nodes
from .workload import Batch, Workload, get_payload_id

POLL_INTERVAL_S = 0.004
MAX_SLOW_READ_INTERVAL_S = 0.2
USABLE_STATUSES = (mpdgram.PathStatus.ACTIVE, mpdgram.PathStatus.STANDBY)

Endpoint = mpdgram.Robot | mpdgram.Gateway | mpdgram.Client


def load_peer(node: Node) -> mpdgram.Peer:
    return mpdgram.Peer(node.name, mpdgram.PublicKey.parse(node.read_public_key()))


def draw_policy(node: Node, generator: random.Random) -> mpdgram.TransportPolicy:
    if node.has_default_policy:
        return mpdgram.TransportPolicy()
    if node.role == Role.GATEWAY:
        return mpdgram.TransportPolicy(stated_clock_error=0.002)
    return mpdgram.TransportPolicy(
        profile=generator.choice(list(mpdgram.Profile)),
        scheduler=generator.choice(list(mpdgram.SchedulerKind)),
        congestion=generator.choice(list(mpdgram.CongestionKind)),
        reorder=generator.choice(list(mpdgram.ReorderKind)),
        stated_clock_error=generator.choice((None, 0.002)))


def open_endpoint(node: Node, policy: mpdgram.TransportPolicy) -> mpdgram.Robot | mpdgram.Gateway:
    key = mpdgram.PrivateKey.load(f"{node.name}.key")
    state_directory = f"state/{node.name}"
    if node.role == Role.GATEWAY:
        return mpdgram.open_gateway(mpdgram.GatewayConfig(
            private_key=key, state_directory=state_directory, policy=policy,
            listen=format_address(node.get_listen_address()),
            robots=[load_peer(robot) for robot in list_nodes(Role.ROBOT)]))
    gateways = list_nodes(Role.GATEWAY)
    return mpdgram.open_robot(mpdgram.RobotConfig(
        private_key=key, state_directory=state_directory, policy=policy,
        gateways=[mpdgram.GatewayAddress(load_peer(gateway).public_key,
                                         format_address(gateway.get_listen_address()))
                  for gateway in gateways],
        paths=[mpdgram.PathConfig(f"path-{index}", via=[
            format_address(node.get_relay_address(gateway, index)) for gateway in gateways])
            for index in range(PATH_COUNT)]))


class LibraryApplication:
    _endpoint: Endpoint

    def __init__(self, plan: Plan, node: Node, launch_id: int) -> None:
        self._plan = plan
        self._node = node
        self._launch_id = launch_id
        self._generator = plan.make_generator("library", launch_id)
        self._recorder = records.Recorder(f"application-{launch_id:06}")
        self._workload = Workload(plan, node, launch_id, self._recorder)
        self._connections: set[tuple[str, int]] = set()
        self._next_read_time = 0.0
        self._poll_end_time = time.time()
        self._termination = threading.Event()
        signal.signal(signal.SIGTERM, lambda *_: self._termination.set())

    def run_loop(self) -> None:
        self._endpoint = self._open_endpoint()
        while not self._endpoint.is_closed:
            if self._termination.is_set():
                self._termination.clear()
                self._endpoint.start_shutdown()
            self._endpoint.process(POLL_INTERVAL_S)
            self._read_datagrams()
            self._send_due_batches()
            self._record_events()
            self._poll_end_time = time.time()
        self._endpoint.close()

    def _open_endpoint(self) -> Endpoint:
        return open_endpoint(self._node, draw_policy(self._node, self._generator))

    def _send_due_batches(self) -> None:
        robots = sorted({robot for robot, _ in self._connections})
        if self._node.role != Role.GATEWAY:
            robots = [self._node.get_robot_name()]
        for batch in self._workload.poll_batches(robots):
            self._send_batch(batch)

    def _get_send_options(self, robot: str) -> dict[str, Any]:
        return {}

    def _get_names(self, peer: int) -> tuple[str, str]:
        """Return the names of the connection's robot and of `peer`."""
        if self._node.role == Role.GATEWAY:
            name = self._endpoint.get_peer(peer).name
            return name, name
        return self._node.name, list_nodes(Role.GATEWAY)[peer].name

    def _read_datagrams(self) -> None:
        now = time.time()
        if not self._plan.has_fault(self._node, FaultKind.SLOW_READER, now):
            while self._read_datagram():
                pass
        elif now >= self._next_read_time:
            self._next_read_time = now + self._generator.uniform(0, MAX_SLOW_READ_INTERVAL_S)
            self._read_datagram()
        else:
            time.sleep(POLL_INTERVAL_S)

    def _read_datagram(self) -> bool:
        call_time = time.time()
        datagram = self._endpoint.receive()
        return_time = time.time()
        if datagram is None:
            return False
        robot, sender = self._get_names(datagram.peer)
        self._recorder.write_record(records.Delivery(
            self._node.name, robot, datagram.epoch, datagram.sequence, sender,
            get_payload_id(datagram.payload), datagram.channel, zlib.crc32(datagram.payload),
            datagram.age_bound, call_time, return_time,
            [datagram.starts_batch, datagram.ends_batch], priority=datagram.priority))
        return True

    def _send_batch(self, batch: Batch) -> None:
        has_initial_age = self._plan.is_fault_phase(time.time()) and self._generator.random() < 0.1
        initial_age_s = self._generator.uniform(0, 0.16) if has_initial_age else 0
        capture_time = self._endpoint.get_time() - initial_age_s
        wall_capture_time = time.time() - initial_age_s
        refusal = None
        try:
            first_send_id = self._call_send(batch, capture_time)
        except mpdgram.RefusedError as error:
            first_send_id, refusal = error.first_send_id, error.reason.name.lower()
        last_send_id = first_send_id + len(batch.payloads) - 1
        for send_id, payload in enumerate(batch.payloads, first_send_id):
            self._recorder.write_record(records.SendResult(
                self._launch_id, batch.robot, get_payload_id(payload), wall_capture_time, send_id,
                refusal, [send_id == first_send_id, send_id == last_send_id]))

    def _call_send(self, batch: Batch, capture_time: float) -> int:
        channel = CHANNELS[batch.channel]
        priority = mpdgram.Priority[channel.priority.upper()]
        if self._plan.is_fault_phase(time.time()) and self._generator.random() < 0.2:
            priority = self._generator.choice(list(mpdgram.Priority))
        options: dict[str, Any] = {
            "channel": batch.channel, "priority": priority,
            "lifetime": channel.lifetime_s, "capture_time": capture_time}
        if isinstance(self._endpoint, mpdgram.Gateway):
            return self._endpoint.send_batch(
                self._endpoint.find_robot(batch.robot), batch.payloads, **options)
        return self._endpoint.send_batch(
            batch.payloads, **options, **self._get_send_options(batch.robot))

    def _record_events(self) -> None:
        while event := self._endpoint.poll_event():
            self._record_event(event)

    def _record_event(self, event: mpdgram.Event) -> None:
        robot, peer = self._get_names(event.peer)
        connection = (self._node.name, robot, event.epoch)
        now = time.time()
        if isinstance(event, mpdgram.Gap):
            for sequence in range(event.first_sequence, event.first_sequence + event.count):
                self._recorder.write_record(records.Gap(*connection, sequence, now))
        elif isinstance(event, mpdgram.OutcomeReport):
            outcome = "forwarded" if event.is_forwarded else event.outcome.name.lower()
            for offset in range(event.count):
                self._recorder.write_record(records.Outcome(
                    *connection,
                    None if event.first_sequence is None else event.first_sequence + offset,
                    self._launch_id, event.first_send_id + offset, outcome, now))
        elif isinstance(event, mpdgram.LeaseChange):
            while self._read_datagram():
                pass
            self._recorder.write_record(records.LeaseEvent(
                self._node.name, robot, self._launch_id, event.operator_name, self._poll_end_time,
                time.time()))
        elif isinstance(event, mpdgram.LinkQuality):
            names = [path.name for path in event.paths if path.status in USABLE_STATUSES]
            self._recorder.write_record(records.LinkReport(self._node.name, robot, names, now))
        elif isinstance(event, (mpdgram.Connected, mpdgram.Reset, mpdgram.Writable)):
            kind = type(event).__name__.lower()
            self._recorder.write_record(records.ConnectionEvent(
                *connection, self._launch_id, peer, kind, now,
                isinstance(event, mpdgram.Reset) and event.is_planned_move))
            if kind == "connected":
                self._connections.add((robot, event.epoch))
            elif kind == "reset":
                self._connections.discard((robot, event.epoch))
