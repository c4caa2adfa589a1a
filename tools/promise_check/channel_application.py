"""A UDP application behind a daemon's channels. It outlives the daemon's restarts."""

import math
import select
import socket
import struct
import threading
import time
import zlib
from collections import Counter, defaultdict

import mpdgram

from . import records
from .access_requester import AccessRequester
from .plan import CHANNELS, GATEWAY_NAMES, Address, ApplicationKind, Node, Plan, Role
from .workload import Batch, Workload, get_payload_id

CHANNEL_HEADER = struct.Struct(">BBBBIQQII")
RECEIPT_HEADER = struct.Struct(">10xHI16x16s")
READ_RECEIPT, EXPIRED_RECEIPT = b"\2\0", b"\2\1"
FORGED_RECEIPT_RATIO = 0.02
DATAGRAM_TYPE = 0
GAP_TYPE = 1
EVENT_KINDS = {2: "connected", 3: "reset"}
SO_TIMESTAMPNS = 35
SO_RXQ_OVFL = 40
POLL_INTERVAL_S = 0.004


class ChannelApplication:
    def __init__(self, plan: Plan, node: Node, launch_id: int) -> None:
        self._plan = plan
        self._node = node
        self._kind = plan.get_application_kind(node.name)
        self._generator = plan.make_generator("receipts", launch_id)
        self._launch_id = launch_id
        self._recorder = records.Recorder(f"application-{launch_id:06}")
        self._workload = Workload(plan, node, launch_id, self._recorder)
        self._socket = socket.socket(type=socket.SOCK_DGRAM)
        for option, value in ((socket.SO_RCVBUF, 1 << 24), (SO_TIMESTAMPNS, 1), (SO_RXQ_OVFL, 1)):
            self._socket.setsockopt(socket.SOL_SOCKET, option, value)
        self._socket.bind(node.get_application_address())
        self._latest_send_times: dict[str, tuple[float, float]] = {}
        self._notice_counts: dict[tuple[object, ...], Counter[int]] = defaultdict(Counter)
        # A gateway's application keeps sending to the last address that it saw for each robot.
        self._destinations: dict[str, dict[int, Address]] = {}
        if node.role != Role.GATEWAY:
            self._destinations[node.get_robot_name()] = {
                channel: node.get_channel_address(channel) for channel in CHANNELS}

    def run_loop(self) -> None:
        """Run until an empty datagram arrives, which follows everything that the daemon sent."""
        if self._node.is_long_lived():
            threading.Thread(target=self._request_access, daemon=True).start()
        while True:
            if select.select([self._socket], [], [], POLL_INTERVAL_S)[0]:
                call_time = time.time()
                try:
                    message, ancillary, _, source = self._socket.recvmsg(
                        65536, 128, socket.MSG_DONTWAIT)
                except BlockingIOError:  # Under `mpdgram exec`, the datagram has expired meanwhile.
                    continue
                options = {option: value for _, option, value in ancillary}
                if SO_RXQ_OVFL in options:
                    raise OSError("the receive buffer overflowed; raise net.core.rmem_max")
                if not message:
                    return
                seconds, nanoseconds = struct.unpack("ll", options[SO_TIMESTAMPNS])
                self._record_message(message, source, seconds + nanoseconds / 1e9, call_time)
            robots = [robot for robot, addresses in self._destinations.items()
                      if len(addresses) == len(CHANNELS)]
            for batch in self._workload.poll_batches(robots):
                self._send_batch(batch)

    def _request_access(self) -> None:
        """Switch between robots as another program would, while the main thread keeps sending."""
        requester = AccessRequester(self._plan, self._node, self._launch_id,
                                    records.Recorder(f"requester-{self._launch_id:06}"))
        with mpdgram.open_client(mpdgram.ClientConfig(
                socket_path=f"state/{self._node.name}/client.sock",
                allows_absent_daemon=True)) as client:
            while time.time() < self._plan.traffic_end_time:
                client.process(POLL_INTERVAL_S)
                while client.poll_event():
                    pass
                requester.make_due_call(client)

    def _send_batch(self, batch: Batch) -> None:
        for payload in batch.payloads:
            self._socket.sendto(payload, self._destinations[batch.robot][batch.channel])
            self._recorder.write_record(records.SendResult(
                self._launch_id, batch.robot, get_payload_id(payload), time.time(), None, None))

    def _record_message(self, message: bytes, source: Address, arrival_time: float,
                        call_time: float) -> None:
        offset = RECEIPT_HEADER.size if self._kind == ApplicationKind.RECEIPTS else 0
        _, message_type, channel, name_size, count, epoch, sequence, age_us, remaining_us = (
            CHANNEL_HEADER.unpack_from(message, offset))
        body = message[offset + CHANNEL_HEADER.size:]
        name, payload = body[:name_size].decode(), body[name_size:]
        peer = GATEWAY_NAMES.get(name, name)
        if self._node.role == Role.GATEWAY:
            robot = peer
            self._destinations.setdefault(robot, {})[channel] = source
        else:
            robot = self._node.get_robot_name() or peer
        # One thread serves a robot, so it checked this deadline after its previous send call.
        # The segments of one call have one timestamp.
        earliest_time, latest_time = self._latest_send_times.get(robot, (0.0, 0.0))
        if arrival_time != latest_time:
            earliest_time = latest_time
        self._latest_send_times[robot] = (earliest_time, arrival_time)
        connection = (self._node.name, robot, epoch)
        if message_type == DATAGRAM_TYPE:
            delivery = records.Delivery(
                *connection, sequence, peer, get_payload_id(payload), channel, zlib.crc32(payload),
                age_us / 1e6, earliest_time, arrival_time, None, remaining_us / 1e6, call_time,
                time.time() if self._kind == ApplicationKind.EXEC else math.inf)
            self._recorder.write_record(
                self._send_receipt(message, source, delivery) if offset else delivery)
        elif message_type == GAP_TYPE:
            for missing_sequence in range(sequence, sequence + count):
                if self._count_notice(channel, (*connection, message_type, missing_sequence)):
                    self._recorder.write_record(
                        records.Gap(*connection, missing_sequence, arrival_time))
        elif message_type in EVENT_KINDS:
            if self._count_notice(channel, (*connection, message_type, count)):
                self._recorder.write_record(records.ConnectionEvent(
                    *connection, self._launch_id, peer, EVENT_KINDS[message_type], arrival_time,
                    count == 1))

    def _send_receipt(self, message: bytes, source: Address,
                      delivery: records.Delivery) -> records.Delivery | records.Discard:
        """Claim half of the expired datagrams as read, and damage some tokens during the faults."""
        port, remaining_us, token = RECEIPT_HEADER.unpack_from(message)
        destination, now = (source[0], port), time.time()
        if now > delivery.time + remaining_us / 1e6 and self._generator.random() < 0.5:
            self._socket.sendto(EXPIRED_RECEIPT + token, destination)
            return records.Discard(*delivery[:4])
        if self._plan.is_fault_phase(now) and self._generator.random() < FORGED_RECEIPT_RATIO:
            receipt_type = self._generator.choice((READ_RECEIPT, EXPIRED_RECEIPT))
            self._socket.sendto(receipt_type + token[:-1] + bytes([token[-1] ^ 1]), destination)
            return delivery
        self._socket.sendto(READ_RECEIPT + token, destination)
        return delivery._replace(read_time=now, receipt_time=time.time())

    def _count_notice(self, channel: int, notice: tuple[object, ...]) -> bool:
        """Return False for the copy of a notice that another channel has already had as often."""
        counts = self._notice_counts[notice]
        previous_max_count = max(counts.values(), default=0)
        counts[channel] += 1
        return counts[channel] > previous_max_count
