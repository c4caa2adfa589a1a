"""The traffic that both kinds of application offer."""

import itertools
import time
import zlib
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from .plan import CHANNELS, MESSAGE_CHANNEL, Node, Plan
from .records import Offer, Recorder

PLAINTEXT_MARKER = b"promise-check"
PAYLOAD_ID_SIZE = 8
OVERLOAD_INTERVAL_S = 15
OVERLOAD_BATCH_COUNT = 150
FAULT_PHASE_MAX_SIZES = (1420, 1420, 1420, 1420, 6000)
LARGE_MESSAGE_INTERVAL_S = 5
MAX_MESSAGE_SIZE = 256 * 1024 + 64
MAX_UDP_PAYLOAD_SIZE = 65000
MAX_BACKLOG_S = 0.05
DATAGRAM_CHANNELS = [channel for channel in CHANNELS if channel != MESSAGE_CHANNEL]


class Batch(NamedTuple):
    robot: str
    channel: int
    payloads: list[bytes]


def get_payload_id(payload: bytes) -> int:
    return int.from_bytes(payload[:PAYLOAD_ID_SIZE], "big")


class Workload:
    """Poisson traffic. The fault phase adds messages, and bursts that fill windows."""

    def __init__(self, plan: Plan, node: Node, launch_id: int, recorder: Recorder) -> None:
        self._plan = plan
        self._node = node
        self._recorder = recorder
        self._generator = plan.make_generator("workload", launch_id)
        self._payload_ids = itertools.count(launch_id << 32)
        self._due_time = plan.start_time

    def poll_batches(self, robots: Sequence[str]) -> Iterator[Batch]:
        """Record and yield the batches that are due, each for the connection of one of `robots`."""
        now = time.time()
        self._due_time = max(self._due_time, now - MAX_BACKLOG_S)
        rate = self._node.batches_per_second * len(robots)
        is_fault_phase = self._plan.is_fault_phase(now)
        while robots and self._due_time <= now < self._plan.traffic_end_time:
            self._due_time += self._generator.expovariate(rate)
            robot = self._generator.choice(robots)
            is_burst = is_fault_phase and self._generator.random() * rate * OVERLOAD_INTERVAL_S < 1
            for _ in range(OVERLOAD_BATCH_COUNT if is_burst else 1):
                max_size = self._generator.choice(FAULT_PHASE_MAX_SIZES) if is_fault_phase else 1200
                yield self._make_batch(robot, self._generator.choice(DATAGRAM_CHANNELS), max_size)
            if is_fault_phase and self._generator.random() * rate * LARGE_MESSAGE_INTERVAL_S < 1:
                is_udp = self._node.has_udp_channels()
                yield self._make_batch(
                    robot, MESSAGE_CHANNEL, MAX_UDP_PAYLOAD_SIZE if is_udp else MAX_MESSAGE_SIZE)

    def _make_batch(self, robot: str, channel: int, max_size: int) -> Batch:
        batch = Batch(robot, channel, [])
        for _ in range(self._generator.randint(1, CHANNELS[batch.channel].max_batch_size)):
            payload_id = next(self._payload_ids)
            payload = payload_id.to_bytes(PAYLOAD_ID_SIZE, "big") + PLAINTEXT_MARKER
            padding_size = self._generator.randint(0, max_size - len(payload))
            payload += self._generator.randbytes(padding_size)
            self._recorder.write_record(Offer(self._node.name, robot, payload_id, channel,
                                              zlib.crc32(payload), len(payload), time.time()))
            batch.payloads.append(payload)
        return batch
