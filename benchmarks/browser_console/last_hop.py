"""A link that carries any IP packet between this network namespace and an operator's."""

import collections
import contextlib
import ctypes
import dataclasses
import fcntl
import multiprocessing
import os
import random
import select
import struct
import subprocess
import time
from collections.abc import Iterator

NEAR_ADDRESS = "198.18.0.1"
FAR_ADDRESS = "198.18.0.2"
ONE_WAY_DELAY_S = 0.015
STALL_PERIOD_S = 4
MAX_QUEUE_DELAY_S = 0.3
TUNSETIFF = 0x400454CA
IFF_TUN_NO_PI = 0x1001
CLONE_NEWNET = 0x40000000


@dataclasses.dataclass(frozen=True)
class Conditions:
    """They apply to both directions."""

    loss_ratio: float = 0
    stall_s: float = 0  # All packets wait this long, once per STALL_PERIOD_S.
    bits_per_second: float = float("inf")


def create_namespace() -> None:
    """Moves the calling thread to a new network namespace."""
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET) != 0:
        raise OSError(ctypes.get_errno(), "cannot create a network namespace; run this as root")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def open_device(address: str) -> int:
    descriptor = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH22x", b"hop", IFF_TUN_NO_PI))
    subprocess.run(["ip", "address", "add", f"{address}/24", "dev", "hop"], check=True)
    subprocess.run(["ip", "link", "set", "hop", "txqueuelen", "10000", "up"], check=True)
    return descriptor


@dataclasses.dataclass
class Direction:
    output: int
    packets: collections.deque[tuple[float, bytes]] = dataclasses.field(
        default_factory=collections.deque)
    busy_end_time: float = 0

    def add_packet(self, packet: bytes, conditions: Conditions) -> None:
        now = time.monotonic()
        if random.random() < conditions.loss_ratio or self.busy_end_time > now + MAX_QUEUE_DELAY_S:
            return
        self.busy_end_time = (max(self.busy_end_time, now)
                              + 8 * len(packet) / conditions.bits_per_second)
        due_time = self.busy_end_time + ONE_WAY_DELAY_S
        due_time += max(conditions.stall_s - due_time % STALL_PERIOD_S, 0)
        self.packets.append((due_time, packet))

    def write_due_packets(self) -> float:
        """Returns when the next packet is due."""
        while self.packets and self.packets[0][0] <= time.monotonic():
            os.write(self.output, self.packets.popleft()[1])
        return self.packets[0][0] if self.packets else time.monotonic() + 1


class LastHop(contextlib.ExitStack):
    def __init__(self, conditions: Conditions, seed: int) -> None:
        super().__init__()
        self.near_namespace = self.enter_context(open("/proc/thread-self/ns/net"))
        near_device = open_device(NEAR_ADDRESS)
        create_namespace()
        self.far_namespace = self.enter_context(open("/proc/thread-self/ns/net"))
        far_device = open_device(FAR_ADDRESS)
        ctypes.CDLL(None).setns(self.near_namespace.fileno(), CLONE_NEWNET)
        process = multiprocessing.Process(
            target=self.forward_packets, args=(near_device, far_device, conditions, seed))
        process.start()
        self.callback(process.kill)

    @contextlib.contextmanager
    def enter_far_side(self) -> Iterator[None]:
        """Sockets and processes that start in this context are on the operator's side."""
        ctypes.CDLL(None).setns(self.far_namespace.fileno(), CLONE_NEWNET)
        try:
            yield
        finally:
            ctypes.CDLL(None).setns(self.near_namespace.fileno(), CLONE_NEWNET)

    @staticmethod
    def forward_packets(first: int, second: int, conditions: Conditions, seed: int) -> None:
        random.seed(seed)
        os.nice(-10)
        directions = {first: Direction(second), second: Direction(first)}
        while True:
            due_time = min(direction.write_due_packets() for direction in directions.values())
            for device in select.select(directions, [], [], max(due_time - time.monotonic(), 0))[0]:
                with contextlib.suppress(BlockingIOError):
                    for _ in range(32):
                        directions[device].add_packet(os.read(device, 2048), conditions)
