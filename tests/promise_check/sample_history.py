"""A small history of a correct system, which exercises every check of tools/promise_check."""

import itertools
from collections.abc import Sequence
from dataclasses import dataclass, field

from tools.promise_check import log_reader, records
from tools.promise_check.history import History, Stream, is_operator
from tools.promise_check.packet_matching import CONTROL_CHANNEL
from tools.promise_check.plan import (CHANNELS, EXEMPT_CHANNEL, LEASED_ROBOT, MESSAGE_CHANNEL,
                                      NODES, SUPERVISOR, SWITCHED_ROBOTS, ApplicationKind, Plan)

# The phases start at 20 s (restarts), 40 s (crashes), 50 s (faults), 80 s (recovery) and 111 s.
PLAN = Plan(seed=3, start_time=0.0, fault_phase_s=30.0)
SHUTDOWN_TIME = 117.5
TRANSIT_S = 0.12
COMMAND_CHANNEL = 3
LOG_KINDS = {"delivered": log_reader.DELIVERED, "forwarded": log_reader.FORWARDED,
             "not_delivered": log_reader.GAP}


def list_times(start_time: float, end_time: float, rate: float) -> list[float]:
    return [start_time + index / rate for index in range(round((end_time - start_time) * rate))]


@dataclass
class Connection:
    robot: str
    gateway: str
    epoch: int
    sequences: dict[bool, itertools.count] = field(
        default_factory=lambda: {True: itertools.count(), False: itertools.count()})

    def get_logged_connection(self, node: str) -> log_reader.LoggedConnection:
        return log_reader.LoggedConnection(node, self.robot, self.epoch, self.epoch)


class HistoryBuilder:
    """Each node has one application, whose launch identifier is the node's index."""

    def __init__(self) -> None:
        self.history = History(PLAN, [], [], [], [], [], [], [], [], [], [], [], [], [], [], [],
                               set(), set(), set(), SHUTDOWN_TIME)
        self._epochs = itertools.count(100)
        self._payload_ids = itertools.count(1000)
        self._launch_ids = itertools.count(1000)

    def add_exit(self, node: str, signal: str | None, status: int, time: float) -> None:
        self.history.exits.append(
            records.ProcessExit(node, next(self._launch_ids), signal, status, time))

    def add_event(self, connection: Connection, node: str, kind: str, time: float,
                  is_planned_move: bool = False) -> None:
        peer = connection.gateway if node == connection.robot else connection.robot
        self.history.events.append(records.ConnectionEvent(
            node, connection.robot, connection.epoch, NODES[node].index, peer, kind, time,
            is_planned_move))

    def add_lease_event(self, robot: str, holder: str, time: float) -> None:
        self.history.lease_events.append(
            records.LeaseEvent(robot, robot, NODES[robot].index, holder, time - 0.01, time))

    def add_call(self, node: str, action: str, robot: str, time: float) -> None:
        self.history.access_calls.append(
            records.AccessCall(node, action, robot, True, time - 0.01, time))

    def add_connection(self, robot: str, gateway: str, time: float) -> Connection:
        connection = Connection(robot, gateway, next(self._epochs))
        for node in robot, gateway:
            self.add_event(connection, node, "connected", time)
        return connection

    def add_resets(self, connection: Connection, time: float) -> None:
        for node in connection.robot, connection.gateway:
            self.add_event(connection, node, "reset", time)

    def add_offer(self, connection: Connection, sender: str, time: float, channel: int = 1,
                  size: int = 600, refusal: str | None = None) -> records.Offer:
        """The payload identifier also serves as the checksum and as the send identifier."""
        payload_id = next(self._payload_ids)
        offer = records.Offer(sender, connection.robot, payload_id, channel, payload_id, size, time)
        is_udp = NODES[sender].has_udp_channels()
        self.history.offers.append(offer)
        self.history.send_results.append(records.SendResult(
            NODES[sender].index, connection.robot, payload_id, time, None if is_udp else payload_id,
            refusal, None if is_udp else [True, True]))
        return offer

    def add_datagram(self, connection: Connection, sender: str, time: float, channel: int = 1,
                     size: int = 600, is_lost: bool = False, is_acknowledged: bool = True,
                     subscribers: Sequence[str] = ()) -> None:
        """The operators in `subscribers` get a relayed copy."""
        history, offer = self.history, self.add_offer(connection, sender, time, channel, size)
        is_uplink = sender == connection.robot
        transmitter, receiver = ((connection.robot, connection.gateway) if is_uplink
                                 else (connection.gateway, connection.robot))
        sequence, arrival_time = next(connection.sequences[is_uplink]), time + TRANSIT_S
        header_size = 27 if is_operator(sender) else 9 if subscribers else 0
        history.packets.append(records.DataPacket(
            connection.epoch, is_uplink, sequence, 0, size + header_size, False, None, True, time,
            connection.robot, CONTROL_CHANNEL if is_operator(sender) else channel,
            CHANNELS[channel].lifetime_s))
        for node in receiver, *subscribers:
            position = (node, connection.robot, connection.epoch, sequence)
            if is_lost:
                history.gaps.append(records.Gap(*position, arrival_time))
            else:
                history.deliveries.append(records.Delivery(
                    *position, sender, offer.payload_id, channel, offer.checksum, TRANSIT_S + 0.02,
                    arrival_time + 0.015, arrival_time + 0.016, None, 0.01, arrival_time + 0.017,
                    arrival_time + 0.018))
        is_plain = PLAN.get_application_kind(receiver) == ApplicationKind.PLAIN_SOCKET
        resolution = "not_delivered" if is_lost else "forwarded" if is_plain else "delivered"
        outcome = resolution if is_acknowledged and not is_lost else "unknown"
        is_acknowledged = outcome == "delivered"
        kinds = [(transmitter, log_reader.SENT), (receiver, LOG_KINDS[resolution])]
        for node, kind in kinds + [(transmitter, log_reader.ACKNOWLEDGED)] * is_acknowledged:
            history.log_entries.add(
                log_reader.LogEntry(connection.get_logged_connection(node), kind, sequence))
        reported_sequence = offer.payload_id if is_operator(sender) else sequence
        if is_operator(sender):
            history.command_entries.add(log_reader.CommandEntry(
                receiver, "gap" if is_lost else resolution, reported_sequence))
        if not is_acknowledged:
            history.resolutions[
                Stream(connection.robot, connection.epoch, is_uplink), sequence] = resolution
            if is_operator(sender):
                history.command_resolutions[sender, reported_sequence] = resolution
        if not NODES[sender].has_udp_channels():
            history.outcomes.append(records.Outcome(
                sender, connection.robot, connection.epoch, reported_sequence, NODES[sender].index,
                offer.payload_id, outcome, time + 0.2))

    def add_traffic(self, connection: Connection, start_time: float, end_time: float) -> None:
        """Add datagrams in both directions. One in ten is lost, and one lacks its report."""
        for index, time in enumerate(list_times(start_time, end_time, 10)):
            for sender in connection.robot, connection.gateway:
                self.add_datagram(connection, sender, time, is_lost=index % 10 == 3,
                                  is_acknowledged=index % 10 != 5)

    def add_takeover(self, connection: Connection, operator: str, start_time: float,
                     end_time: float, observers: Sequence[str] = ()) -> None:
        for node in operator, *observers:
            self.add_event(connection, node, "connected", start_time)
        for index, time in enumerate(list_times(start_time, end_time - 0.5, 10)):
            has_faults = time > PLAN.fault_start_time
            self.add_datagram(connection, operator, time, COMMAND_CHANNEL, 100 + index % 9 * 70,
                              is_lost=has_faults and index == 3, is_acknowledged=index != 5)
            self.add_datagram(connection, connection.robot, time, size=600 + index % 9 * 40,
                              subscribers=[operator, *observers])
            if index == 20:
                self.add_datagram(connection, connection.gateway, time + 0.05, EXEMPT_CHANNEL)


def add_moving_robot(builder: HistoryBuilder) -> Connection:
    """robot-0 makes a planned move at 21 s, and loses its gateway at 42 s."""
    first = builder.add_connection("robot-0", "gateway-0", 4.9)
    second = builder.add_connection("robot-0", "gateway-1", 21)
    builder.add_event(first, "robot-0", "reset", 21.2, is_planned_move=True)
    builder.add_event(first, "gateway-0", "reset", 21.2)
    builder.add_exit("gateway-1", "SIGKILL", -9, 42)
    builder.add_event(second, "robot-0", "reset", 42.1)
    third = builder.add_connection("robot-0", "gateway-0", 42.1)
    for connection, start_time, end_time in (first, 5, 6), (second, 21, 22), (second, 35, 41.8), (
            third, 42.1, 48):
        for time in list_times(start_time, end_time, 40):
            builder.add_datagram(connection, "robot-0", time)
    builder.add_datagram(third, "robot-0", 60, MESSAGE_CHANNEL, size=100_000)
    builder.add_offer(third, "robot-0", 61, refusal="would_block")
    builder.add_event(third, "robot-0", "writable", 61.1)
    return third


def add_leased_robot(builder: HistoryBuilder) -> Connection:
    """The supervisor preempts operator-1, outlasts a restart of the robot, and releases it."""
    first = builder.add_connection(LEASED_ROBOT, "gateway-2", 1)
    builder.add_takeover(first, "operator-1", 20, 28)
    builder.add_event(first, "operator-1", "reset", 50)
    builder.add_takeover(first, "operator-1", 86, 98)
    builder.add_event(first, "operator-1", "reset", 98)
    builder.add_exit("operator-1", None, 1, 98.1)
    builder.add_takeover(first, SUPERVISOR, 98, 102)
    builder.add_exit(LEASED_ROBOT, "SIGKILL", -9, 102)
    builder.add_event(first, SUPERVISOR, "reset", 102.1)
    builder.add_event(first, "gateway-2", "reset", 102.1)
    second = builder.add_connection(LEASED_ROBOT, "gateway-2", 102.1)
    builder.add_takeover(second, SUPERVISOR, 102.2, 108)
    builder.history.faults.append(records.AppliedFault(SUPERVISOR, "TERMINATE", 108, 111))
    builder.add_event(second, SUPERVISOR, "reset", 108.1)
    builder.add_takeover(second, "operator-1", 109, 111)
    builder.add_event(second, "operator-1", "reset", 112)
    return second


def add_switched_robots(builder: HistoryBuilder) -> list[Connection]:
    """Both are observed while station-1 switches between them. station-2 preempts it there."""
    first, second = (builder.add_connection(robot, gateway, 1)
                     for robot, gateway in zip(SWITCHED_ROBOTS, ("gateway-3", "gateway-4")))
    for station, connection, start_time, end_time, observer in (
            ("station-0", first, 1.5, 3.5, ""), ("station-1", first, 87, 90, "observer-0"),
            ("station-1", second, 90, 92, "observer-1"), ("station-2", second, 92, 94, "")):
        if station != "station-2":  # A gateway's application commands a robot without a lease.
            builder.add_datagram(connection, connection.gateway, start_time - 0.2, COMMAND_CHANNEL)
        builder.add_call(station, "acquire", connection.robot, start_time - 0.1)
        if observer:
            builder.add_call(observer, "observe", connection.robot, start_time)
            builder.add_call(observer, "unobserve", connection.robot, end_time)
        builder.add_takeover(connection, station, start_time, end_time, [observer] * bool(observer))
        for node in filter(None, (station, observer)):
            builder.add_event(connection, node, "reset", end_time)
        if station != "station-1":
            builder.add_call(station, "release", "", end_time - 0.1)
        if connection is first:
            builder.add_lease_event(first.robot, station, start_time)
            builder.add_lease_event(first.robot, "", end_time)
    builder.history.link_reports.extend(
        records.LinkReport("station-0", first.robot, ["path-2"] * (time < 5.3), time)
        for time in list_times(4.7, 7, 2))
    return [first, second]


def add_grant_holders(builder: HistoryBuilder) -> Connection:
    """Each holder drives switched-2 in turn, and has its grant renewed meanwhile."""
    connection = builder.add_connection(SWITCHED_ROBOTS[2], "gateway-2", 1)
    for holder, start_time in ("holder", 10), ("page", 87):
        builder.history.grants.extend(
            records.Grant(holder, "driver", [connection.robot], time, time + 5)
            for time in (start_time - 1, start_time + 1))
        builder.add_call(holder, "acquire", connection.robot, start_time - 0.1)
        builder.add_lease_event(connection.robot, holder, start_time)
        builder.add_takeover(connection, holder, start_time, start_time + 3)
        builder.add_call(holder, "release", "", start_time + 2.9)
        builder.add_event(connection, holder, "reset", start_time + 3)
        builder.add_lease_event(connection.robot, "", start_time + 3)
    return connection


def build_history() -> History:
    builder = HistoryBuilder()
    connections = [add_moving_robot(builder), *(
        builder.add_connection(f"robot-{index}", f"gateway-{index % 5 - (index == 7)}", 45)
        for index in range(1, 10))]
    builder.history.faults.append(records.AppliedFault("robot-5", "PAUSE_APPLICATION", 50, 50.5))
    for time in list_times(49.6, 49.95, 40):
        builder.add_datagram(connections[5], "gateway-0", time)
    for connection in connections:
        builder.add_traffic(connection, 87, 88)
        builder.add_datagram(connection, connection.robot, 110.9, is_lost=True)
    for connection in (*connections, add_leased_robot(builder), *add_switched_robots(builder),
                       add_grant_holders(builder)):
        builder.add_resets(connection, SHUTDOWN_TIME + 0.1)
    for node in NODES:
        builder.add_exit(node, "SIGTERM", 0, SHUTDOWN_TIME + 0.2)
    history = builder.history
    for record_list in history.deliveries, history.events, history.exits:
        record_list.sort(key=lambda record: record.time)
    return history
