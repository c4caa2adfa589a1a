"""The nodes, channels, addresses and process faults of a run. All follow from the seed."""

import enum
import itertools
import math
import random
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

Address = tuple[str, int]

# A run has its own network namespace, so its ports are fixed.
HOST = "127.0.0.1"
PATH_COUNT = 3
LEASE_DURATION_S = 3.0
LEASED_ROBOT = "leased"
SWITCHED_ROBOTS = ("switched-0", "switched-1", "switched-2")
SUPERVISOR = "supervisor"
STOPPED_OBSERVER = "observer-0"
EXEMPT_CHANNEL = 1
REVOKED_GATEWAY = "gateway-4"  # In every run. Other revocations are random.
REVOCATION_DURATION_S = 4.0

# The phases of a run, in seconds: path deaths only, a rolling restart of the gateways, a crash of
# each gateway in turn, all faults, constant load (only with the timing checks), only
# PREEMPTION_FAULTS, no traffic.
PATH_PHASE_S = 20.0
RESTART_INTERVAL_S = 4.0
CRASH_INTERVAL_S = 2.0
CONSTANT_PHASE_S = 31.0
RECOVERY_PHASE_S = 31.0
IDLE_PHASE_S = 6.0
PATH_DEATH_OFFSETS_S = (5.0, 10.0, 15.0)
PATH_DEATH_DURATION_S = 2.0
ZONE_FAULT_INTERVAL_S = 8.0


class Channel(NamedTuple):
    priority: str
    lifetime_s: float
    max_batch_size: int


MESSAGE_CHANNEL = 4
COMMAND_CHANNEL_OFFSET = 16  # An observer gets the driver's commands on higher channels.
CHANNELS = {1: Channel("high", 0.15, 1), 2: Channel("normal", 0.06, 1), 3: Channel("low", 0.15, 6),
            MESSAGE_CHANNEL: Channel("low", 1.0, 1)}


class Role(enum.Enum):
    GATEWAY = "gateway"
    ROBOT = "robot"
    OPERATOR = "operator"


class Permission(enum.Enum):
    """The value ends the key's line in the operators file."""

    DEFAULT = ""
    SUPERVISOR = "supervisor"
    OBSERVER = "observer"


class ApplicationKind(enum.Enum):
    ENDPOINT = enum.auto()  # A local client, or a program with the library.
    PLAIN_SOCKET = enum.auto()
    RECEIPTS = enum.auto()  # Handles the header of `receipts = true` itself.
    EXEC = enum.auto()  # The program of PLAIN_SOCKET, under `mpdgram exec`.


UDP_KINDS = (ApplicationKind.PLAIN_SOCKET, ApplicationKind.RECEIPTS, ApplicationKind.EXEC)


class FaultKind(enum.Enum):
    KILL = enum.auto()
    KILL_WITH_EMPTY_STATE = enum.auto()
    KILL_WITH_OLD_STATE = enum.auto()
    TERMINATE = enum.auto()
    PAUSE = enum.auto()
    PARTITION = enum.auto()
    FULL_DISK = enum.auto()
    SLOW_READER = enum.auto()
    PAUSE_APPLICATION = enum.auto()
    KILL_CLIENT = enum.auto()
    REVOKE = enum.auto()  # In the signed gateway list, until a newer one reinstates the key.
    PACKET_LOSS = enum.auto()  # On every path to a gateway.


ZONE_FAULT_KINDS = (FaultKind.KILL, FaultKind.PARTITION, FaultKind.PAUSE, FaultKind.TERMINATE,
                    FaultKind.PACKET_LOSS)


class Fault(NamedTuple):
    kind: FaultKind
    start_time: float
    end_time: float


# Times count from the recovery phase. The supervisor comes and leaves while the operators are
# partitioned. It then preempts one that is connected, and the robot restarts twice under it.
PREEMPTION_FAULTS = {
    "operator-0": [Fault(FaultKind.PARTITION, 12, 16)],
    "operator-1": [Fault(FaultKind.PARTITION, 12, 16)],
    SUPERVISOR: [Fault(FaultKind.TERMINATE, 0, 12.2), Fault(FaultKind.TERMINATE, 14.5, 18),
                 Fault(FaultKind.TERMINATE, 28, RECOVERY_PHASE_S)],
    LEASED_ROBOT: [Fault(FaultKind.KILL, 22, 22), Fault(FaultKind.TERMINATE, 25, 25)],
}


@dataclass(frozen=True)
class Node:
    """An endpoint: a daemon with a UDP application or a local client, or a library program."""

    index: int
    name: str
    role: Role
    is_daemon: bool
    batches_per_second: float
    is_authorized: bool = True
    has_default_policy: bool = True
    has_client: bool = False
    zone: str = ""
    is_drivable: bool = False
    permission: Permission = Permission.DEFAULT
    robot_argument: str = ""  # Of `mpdgram operator`.
    downlink_bits_per_second: float = math.inf  # Of each path.
    has_grant: bool = False  # In place of a line in the operators file.
    is_page: bool = False  # Its daemon is a console, and its client a page.
    profile: str = ""  # Of a robot's daemon. Empty for the default.

    def is_long_lived(self) -> bool:
        """Return whether this is an operator daemon whose clients choose its robots."""
        return self.role == Role.OPERATOR and not self.robot_argument

    def has_takeovers(self) -> bool:
        """Return whether this is an operator, or a robot that operators take over."""
        return self.is_drivable or self.role == Role.OPERATOR

    def has_udp_channels(self) -> bool:
        return self.is_daemon and not self.has_client

    def list_fault_kinds(self) -> list[FaultKind]:
        is_applicable = {FaultKind.SLOW_READER: not self.has_udp_channels() and not self.is_page,
                         FaultKind.PAUSE_APPLICATION: self.is_daemon,
                         FaultKind.KILL_CLIENT: self.has_client,
                         FaultKind.REVOKE: self.is_daemon and self.role == Role.GATEWAY,
                         FaultKind.PACKET_LOSS: False}
        return [kind for kind in FaultKind if is_applicable.get(kind, True)]

    def read_public_key(self) -> str:
        return Path(f"{self.name}.pub").read_text()

    def get_robot_name(self) -> str:
        """Return the robot whose traffic this robot or operator carries, if it has only one."""
        return self.robot_argument if self.role == Role.OPERATOR else self.name

    def get_listen_address(self) -> Address:
        return HOST, 7000 + self.index

    def get_application_address(self) -> Address:
        return HOST, 7100 + self.index

    def get_channel_address(self, channel: int) -> Address:
        return HOST, 8000 + 10 * self.index + channel

    def get_relay_address(self, gateway: "Node", path_index: int) -> Address:
        return HOST, 10000 + 100 * self.index + 10 * gateway.index + path_index


NODES = {node.name: node for node in (
    Node(0, "gateway-0", Role.GATEWAY, False, 20, zone="a"),
    Node(1, "gateway-1", Role.GATEWAY, False, 20, has_default_policy=False, zone="b"),
    Node(2, "gateway-2", Role.GATEWAY, True, 20, zone="a"),
    Node(3, "gateway-3", Role.GATEWAY, True, 20, zone="a"),
    Node(4, "gateway-4", Role.GATEWAY, True, 20, has_client=True, zone="b"),
    Node(5, "robot-0", Role.ROBOT, False, 250),
    Node(6, "robot-1", Role.ROBOT, False, 100),
    Node(7, "robot-2", Role.ROBOT, False, 30, has_default_policy=False),
    Node(8, "robot-3", Role.ROBOT, False, 30, has_default_policy=False),
    Node(9, "robot-4", Role.ROBOT, False, 5, has_default_policy=False),
    Node(10, "robot-5", Role.ROBOT, True, 250),
    Node(11, "robot-6", Role.ROBOT, True, 30),
    Node(12, "robot-7", Role.ROBOT, True, 5),
    Node(13, "robot-8", Role.ROBOT, True, 100, has_client=True),
    Node(14, "robot-9", Role.ROBOT, True, 5, has_client=True),
    Node(15, LEASED_ROBOT, Role.ROBOT, True, 30, is_drivable=True),
    Node(16, "unauthorized", Role.ROBOT, False, 5, is_authorized=False),
    Node(17, "operator-0", Role.OPERATOR, True, 20, robot_argument=LEASED_ROBOT),
    Node(18, "operator-1", Role.OPERATOR, True, 20, has_client=True, robot_argument=LEASED_ROBOT),
    Node(19, SUPERVISOR, Role.OPERATOR, True, 20, permission=Permission.SUPERVISOR,
         robot_argument=LEASED_ROBOT),
    Node(20, SWITCHED_ROBOTS[0], Role.ROBOT, True, 20, has_client=True, is_drivable=True),
    Node(21, SWITCHED_ROBOTS[1], Role.ROBOT, True, 20, is_drivable=True),
    Node(22, "station-0", Role.OPERATOR, True, 30, has_client=True),
    Node(23, "station-1", Role.OPERATOR, True, 30),
    Node(24, "station-2", Role.OPERATOR, True, 20, has_client=True,
         permission=Permission.SUPERVISOR),
    Node(25, STOPPED_OBSERVER, Role.OPERATOR, True, 5, has_client=True,
         permission=Permission.OBSERVER),
    Node(26, "observer-1", Role.OPERATOR, True, 5, has_client=True,
         permission=Permission.OBSERVER, downlink_bits_per_second=150e3),
    Node(27, SWITCHED_ROBOTS[2], Role.ROBOT, True, 20, has_client=True, is_drivable=True,
         profile="low-latency"),
    Node(28, "holder", Role.OPERATOR, True, 20, has_client=True, has_grant=True),
    Node(29, "page", Role.OPERATOR, True, 20, has_client=True, has_grant=True, is_page=True),
)}


def list_nodes(role: Role) -> list[Node]:
    """Return the authorized nodes that have `role`."""
    return [node for node in NODES.values() if node.role == role and node.is_authorized]


def list_gateways(node: Node) -> list[Node]:
    """Return the gateways that `node` knows. A takeover needs gateways that are daemons."""
    return [gateway for gateway in list_nodes(Role.GATEWAY)
            if gateway.is_daemon or not node.has_takeovers()]


def format_address(address: Address) -> str:
    return "{}:{}".format(*address)


GATEWAY_NAMES = {format_address(node.get_listen_address()): node.name
                 for node in list_nodes(Role.GATEWAY)}


class Plan:
    """Times are on the wall clock, because each endpoint has its own monotonic clock offset."""

    def __init__(self, seed: int, start_time: float, fault_phase_s: float,
                 constant_phase_s: float = 0) -> None:
        self.seed = seed
        self.start_time = start_time
        gateway_count = len(list_nodes(Role.GATEWAY))
        self.restart_start_time = start_time + PATH_PHASE_S
        self.crash_start_time = self.restart_start_time + gateway_count * RESTART_INTERVAL_S
        self.fault_start_time = self.crash_start_time + gateway_count * CRASH_INTERVAL_S
        self.fault_end_time = self.fault_start_time + fault_phase_s
        self.recovery_start_time = self.fault_end_time + constant_phase_s
        self.traffic_end_time = self.recovery_start_time + RECOVERY_PHASE_S
        self.idle_end_time = self.traffic_end_time + IDLE_PHASE_S
        self.zone_faults = list(self._draw_zone_faults())
        self.faults = {name: sorted(self._draw_faults(node), key=lambda fault: fault.start_time)
                       for name, node in NODES.items()}
        if constant_phase_s:
            self.faults[SUPERVISOR].append(
                Fault(FaultKind.TERMINATE, self.fault_end_time, self.recovery_start_time))
        for name, faults in PREEMPTION_FAULTS.items():
            self.faults[name] += [
                Fault(kind, self.recovery_start_time + start_s, self.recovery_start_time + end_s)
                for kind, start_s, end_s in faults]

    def make_generator(self, *labels: object) -> random.Random:
        return random.Random(repr((self.seed, labels)))

    def get_application_kind(self, node_name: str) -> ApplicationKind:
        """Each seed has every kind, and three consecutive seeds have each on every node."""
        node = NODES[node_name]
        if not node.has_udp_channels():
            return ApplicationKind.ENDPOINT
        return UDP_KINDS[(node.index + self.seed) % len(UDP_KINDS)]

    def is_fault_phase(self, time: float) -> bool:
        return self.fault_start_time <= time < self.fault_end_time

    def is_constant_phase(self, time: float) -> bool:
        return self.fault_end_time <= time < self.recovery_start_time

    def has_fault(self, node: Node, kind: FaultKind, time: float) -> bool:
        return any(fault.kind == kind and fault.start_time <= time < fault.end_time
                   for fault in self.faults[node.name])

    def _draw_zone_faults(self) -> Iterator[tuple[str, Fault]]:
        """The zones take turns, after the faults that every run has."""
        generator = self.make_generator("zones")
        zones = sorted({gateway.zone for gateway in list_nodes(Role.GATEWAY)})
        for index in itertools.count():
            start_time = (self.fault_start_time + REVOCATION_DURATION_S
                          + index * ZONE_FAULT_INTERVAL_S + generator.uniform(1, 2))
            end_time = start_time + generator.choice((0.5, 2, 5)) * generator.uniform(0.5, 1)
            if end_time >= self.fault_end_time:
                return
            yield (zones[index % len(zones)],
                   Fault(generator.choice(ZONE_FAULT_KINDS), start_time, end_time))

    def _draw_faults(self, node: Node) -> Iterator[Fault]:
        generator = self.make_generator("faults", node.name)
        kinds = node.list_fault_kinds()
        if node.name == SUPERVISOR:  # Operators drive only while it is absent.
            kinds += [FaultKind.TERMINATE] * len(kinds)
        if node.role == Role.GATEWAY:
            restart_time = self.restart_start_time + node.index * RESTART_INTERVAL_S
            yield Fault(FaultKind.TERMINATE, restart_time, restart_time)
            crash_time = self.crash_start_time + node.index * CRASH_INTERVAL_S
            yield Fault(FaultKind.KILL, crash_time, crash_time + CRASH_INTERVAL_S / 2)
        if node.name == STOPPED_OBSERVER:  # The drivers must lose nothing in this phase.
            for kind, offset_s in (FaultKind.PAUSE_APPLICATION, 7), (FaultKind.PAUSE, 14):
                pause_time = self.restart_start_time + offset_s
                yield Fault(kind, pause_time, pause_time + RESTART_INTERVAL_S)
        end_time = self.fault_start_time
        if node.has_udp_channels():  # Even the shortest run has stalled applications.
            end_time += 0.5
            yield Fault(FaultKind.PAUSE_APPLICATION, self.fault_start_time, end_time)
        if node.name == REVOKED_GATEWAY:
            end_time += REVOCATION_DURATION_S
            yield Fault(FaultKind.REVOKE, end_time - REVOCATION_DURATION_S, end_time)
        zone_faults = [fault for zone, fault in self.zone_faults if zone == node.zone]
        yield from zone_faults
        while True:
            start_time = end_time + generator.uniform(1, 12)
            # These span the deadline, the failover time and the connection timeout.
            duration_s = 8 if node.name == SUPERVISOR else generator.choice((0.2, 1, 5))
            end_time = start_time + duration_s * generator.uniform(0.3, 1.3)
            if end_time >= self.fault_end_time:
                return
            if any(fault.start_time < end_time and start_time < fault.end_time
                   for fault in zone_faults):
                end_time = start_time
            else:
                yield Fault(generator.choice(kinds), start_time, end_time)
