"""Everything that a run observed, with the indexes that the checks share."""

import json
import math
import subprocess
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field, replace
from functools import cached_property
from pathlib import Path
from typing import Any, NamedTuple

from . import log_reader, records
from .packet_matching import Candidates, match_packets
from .plan import COMMAND_CHANNEL_OFFSET, NODES, Permission, Plan, Role

# Commands count from a random 52-bit number, and the datagrams of a connection from 0.
MIN_COMMAND_SEQUENCE = 1 << 24
# Twice the time for which a gateway serves an observer that was paused before it could stop.
OBSERVATION_TIMEOUT_S = 6.0
GRANT_RELOAD_DELAY_S = 1.5


class Stream(NamedTuple):
    """One direction of one connection."""

    robot: str
    epoch: int
    is_uplink: bool


class Request(NamedTuple):
    """Bounds on the time during which a long-lived operator had a call's lease or observation."""

    start_time: float
    call_end_time: float
    cancel_time: float  # The start of the first call, fault or grant that can have ended it.
    end_time: float


Position = tuple[Stream, int]
CommandId = tuple[str, int | None]  # An operator, and the sequence number in its outcome.
ConnectionRecord = (records.Delivery | records.Gap | records.Outcome | records.ConnectionEvent
                    | records.Discard | log_reader.LoggedConnection)


def get_incoming_stream(record: ConnectionRecord) -> Stream:
    return Stream(record.robot, record.epoch, record.node != record.robot)


def get_outgoing_stream(record: ConnectionRecord) -> Stream:
    return Stream(record.robot, record.epoch, record.node == record.robot)


def is_operator(node: str) -> bool:
    return NODES[node].role == Role.OPERATOR


def is_supervisor(node: str) -> bool:
    return NODES[node].permission == Permission.SUPERVISOR


def is_observer(node: str) -> bool:
    return NODES[node].permission == Permission.OBSERVER


def can_cancel(call: records.AccessCall, earlier_call: records.AccessCall) -> bool:
    if earlier_call.action == "observe":
        return call.action == "unobserve" and call.robot == earlier_call.robot
    return call.action in ("acquire", "release") and call.robot != earlier_call.robot


def has_takeovers(node: str) -> bool:
    """Its lease messages use sequence numbers that no application sees. `node` may be a key."""
    return node not in NODES or NODES[node].has_takeovers()


def sees_whole_connections(node: str) -> bool:
    """An operator or a local client can attach and detach during a robot's connection."""
    return not is_operator(node) and not NODES[node].has_client


@dataclass(frozen=True)
class History:
    """Each node's records are in the order in which it observed them."""

    plan: Plan
    offers: list[records.Offer]
    send_results: list[records.SendResult]
    deliveries: list[records.Delivery]
    gaps: list[records.Gap]
    outcomes: list[records.Outcome]
    events: list[records.ConnectionEvent]
    lease_events: list[records.LeaseEvent]
    access_calls: list[records.AccessCall]
    grants: list[records.Grant]
    link_reports: list[records.LinkReport]
    packets: list[records.DataPacket]
    faults: list[records.AppliedFault]
    discards: list[records.Discard]
    exits: list[records.ProcessExit]
    client_kills: list[records.ClientKill]
    log_entries: set[log_reader.LogEntry]
    relayed_datagrams: set[log_reader.RelayedDatagram]
    command_entries: set[log_reader.CommandEntry]
    shutdown_time: float
    reconcile_status: int = 0
    resolutions: dict[Position, str] = field(default_factory=dict)
    command_resolutions: dict[CommandId, str] = field(default_factory=dict)

    @cached_property
    def offers_by_payload(self) -> dict[int, records.Offer]:
        return {offer.payload_id: offer for offer in self.offers}

    @cached_property
    def results_by_payload(self) -> dict[int, records.SendResult]:
        return {result.payload_id: result for result in self.send_results}

    @cached_property
    def results_by_send_id(self) -> dict[tuple[int, str, int | None], records.SendResult]:
        return {(result.launch_id, result.robot, result.send_id): result
                for result in self.send_results}

    @cached_property
    def candidate_packets(self) -> Candidates:
        return match_packets(self.packets, self.offers_by_payload, self.deliveries)

    @cached_property
    def deliveries_by_position(self) -> dict[Position, records.Delivery]:
        """By the position in packets and logs. Omits the copies that gateways relay."""
        deliveries = {}
        for delivery in self.deliveries:
            if not has_takeovers(delivery.node):
                deliveries[get_incoming_stream(delivery), delivery.sequence] = delivery
            elif NODES[delivery.node].is_drivable:
                positions = self.list_candidate_positions(delivery.payload_id)
                if len(positions) == 1 and positions[0]:
                    deliveries[positions[0]] = delivery
        for outcome in self.outcomes:
            if (has_takeovers(outcome.robot) and NODES[outcome.node].role == Role.GATEWAY
                    and (result := self.find_send_result(outcome))
                    and outcome.sequence is not None):
                for delivery in self.deliveries_by_payload.get(result.payload_id, ()):
                    deliveries[get_outgoing_stream(outcome), outcome.sequence] = delivery
        return deliveries

    @cached_property
    def commands_by_sequence(self) -> dict[tuple[str, int], int]:
        """The payloads of the clients' commands, by robot and the sequence number in its log."""
        return {(outcome.robot, outcome.sequence): result.payload_id for outcome in self.outcomes
                if is_operator(outcome.node) and outcome.sequence
                and (result := self.find_send_result(outcome))}

    @cached_property
    def gaps_by_position(self) -> dict[Position, records.Gap]:
        return {(get_incoming_stream(gap), gap.sequence): gap
                for gap in self.gaps if not has_takeovers(gap.node)}

    @cached_property
    def read_positions(self) -> set[Position]:
        """Includes what an application has discarded itself, and so knows of without a gap."""
        return self.deliveries_by_position.keys() | {
            (get_incoming_stream(discard), discard.sequence)
            for discard in self.discards if not has_takeovers(discard.node)}

    @cached_property
    def deliveries_by_payload(self) -> dict[int, list[records.Delivery]]:
        """Omits what was only observed, which must decide no outcome."""
        deliveries = defaultdict(list)
        for delivery in self.deliveries:
            if not self.is_observed(delivery):
                deliveries[delivery.payload_id].append(delivery)
        return dict(deliveries)

    @cached_property
    def requests(self) -> dict[tuple[str, str, str], list[Request]]:
        """By node, action ("acquire" or "observe") and robot."""
        requests = defaultdict(list)
        for call in self.access_calls:
            if call.action in ("acquire", "observe"):
                cancellations = [
                    other for other in self.access_calls if other.node == call.node
                    and other.start_time > call.start_time and can_cancel(other, call)]
                terminations = [fault for fault in self.faults if fault.node == call.node
                                and fault.kind in ("TERMINATE", "INTERRUPTION")
                                and fault.end_time > call.start_time]
                requests[call.node, call.action, call.robot].append(Request(
                    call.start_time, call.end_time,
                    min([self.find_grant_end(call.node, call.action, call.robot, call.start_time),
                         *(other.start_time for other in cancellations),
                         *(fault.start_time for fault in terminations)]),
                    min([self.find_exit(call.node, call.end_time).time,
                         *(other.end_time for other in cancellations if other.is_accepted)])))
        return requests

    @cached_property
    def connections(self) -> set[log_reader.LoggedConnection]:
        return {entry.connection for entry in self.log_entries}

    @cached_property
    def transmitted_positions(self) -> set[Position]:
        """The datagrams that a relay saw, on the connections that some log identifies."""
        return set(filter(None, map(self.find_position, self.packets)))

    @cached_property
    def relayed_positions(self) -> set[Position]:
        return {(Stream(robot, epoch, True), sequence)
                for robot, epoch, sequence in self.relayed_datagrams}

    @cached_property
    def killed_launch_ids(self) -> set[int]:
        return ({record.launch_id for record in self.exits if record.signal == "SIGKILL"}
                | {kill.launch_id for kill in self.client_kills})

    @cached_property
    def _streams(self) -> dict[tuple[int, bool], Stream]:
        return {(item.connection_id, is_uplink): Stream(item.robot, item.epoch, is_uplink)
                for item in self.connections for is_uplink in (False, True)}

    @cached_property
    def _logged_positions_by_kind(self) -> dict[int, set[Position]]:
        streams = {connection: get_incoming_stream(connection) for connection in self.connections}
        positions = defaultdict(set)
        for connection, kind, sequence in self.log_entries:
            positions[kind].add((streams[connection], sequence))
        return positions

    def list_grants(self, node: str) -> list[records.Grant]:
        return [grant for grant in self.grants if grant.node == node]

    def find_grant_end(self, node: str, action: str, robot: str, start_time: float) -> float:
        """Return the first time from which some gateway may refuse a request of `start_time`."""
        grants = [grant for grant in self.list_grants(node) if grant.expiry_time > start_time]
        end_times = [fault.start_time for fault in self.faults
                     if (fault.node, fault.kind) == (node, "REMOVE_ISSUER")
                     and fault.end_time + GRANT_RELOAD_DELAY_S > start_time]
        for grant, renewal_time in zip(grants, [*(item.time for item in grants[1:]), math.inf]):
            if not grant.permits(robot, action == "acquire"):
                end_times.append(grant.time)
            if renewal_time + GRANT_RELOAD_DELAY_S > grant.expiry_time:
                end_times.append(grant.expiry_time)
        return min(end_times, default=math.inf)

    def find_position(self, packet: records.DataPacket) -> Position | None:
        """Return None if no log identifies the packet's connection."""
        stream = self._streams.get((packet.connection_id, packet.is_uplink))
        return (stream, packet.sequence) if stream else None

    def list_candidate_positions(self, payload_id: int) -> list[Position | None]:
        return list(map(self.find_position, self.candidate_packets.get(payload_id, ())))

    def get_events(self, kind: str) -> dict[Stream, records.ConnectionEvent]:
        """Return the events of `kind` at nodes that see whole connections, by incoming stream."""
        return {get_incoming_stream(event): event for event in self.events
                if event.kind == kind and sees_whole_connections(event.node)}

    def get_logged_positions(self, kind: int) -> set[Position]:
        """Return the positions that the receivers logged with the record type `kind`."""
        return self._logged_positions_by_kind[kind]

    def is_observed(self, delivery: records.Delivery) -> bool:
        """Return whether `delivery` is certainly a copy for someone who does not drive."""
        if not is_operator(delivery.node) or not NODES[delivery.node].is_long_lived():
            return False
        return is_observer(delivery.node) or is_operator(delivery.sender) or not any(
            request.start_time <= delivery.time
            for request in self.requests[delivery.node, "acquire", delivery.robot])

    def can_be_observed(self, delivery: records.Delivery) -> bool:
        return any(request.start_time <= delivery.time
                   and self.get_offer_time(delivery) <= request.end_time + OBSERVATION_TIMEOUT_S
                   for request in self.requests[delivery.node, "observe", delivery.robot])

    def find_send_result(self, outcome: records.Outcome) -> records.SendResult | None:
        return self.results_by_send_id.get((outcome.launch_id, outcome.robot, outcome.send_id))

    def get_offer_time(self, delivery: records.Delivery) -> float:
        """Return a lower bound on the time at which any daemon had `delivery`."""
        offer = self.offers_by_payload.get(delivery.payload_id)
        return offer.time if offer else delivery.time

    def get_send_end_time(self, delivery: records.Delivery) -> float:
        """Return a time that follows every access call that preceded the send of `delivery`."""
        if NODES[delivery.sender].has_client:  # It has one thread, and may backdate captures.
            return self.get_offer_time(delivery)
        result = self.results_by_payload.get(delivery.payload_id)
        return result.capture_time if result else delivery.time

    def find_exit(self, node: str, time: float) -> records.ProcessExit:
        """Return the exit of the endpoint process that `node` ran at `time`."""
        return next(
            (record for record in self.exits if record.node == node and record.time >= time),
            records.ProcessExit(node, -1, None, 0, math.inf))  # The run has not ended.

    def has_fault(self, node: str, kind: str, start_time: float, end_time: float) -> bool:
        return any(fault.node == node and fault.kind == kind and fault.start_time <= end_time
                   and start_time <= fault.end_time for fault in self.faults)

    def has_reset(self, previous: records.Delivery, delivery: records.Delivery) -> bool:
        """Return whether an operator's application was reset or killed between two deliveries."""
        return (previous.epoch != delivery.epoch
                or self.has_client_kill(delivery.node, previous.time, delivery.time)
                or any(event[:3] == delivery[:3] and event.kind == "reset"
                       and previous.time <= event.time <= delivery.time for event in self.events))

    def has_client_kill(self, node: str, start_time: float, end_time: float) -> bool:
        return any(kill.node == node and start_time <= kill.time <= end_time
                   for kill in self.client_kills)

    def has_complete_log(self, node: str, start_time: float, end_time: float) -> bool:
        """Return whether one process ran in this interval, with a disk, and exited in order."""
        process_exit = self.find_exit(node, start_time)
        return (process_exit.time >= end_time and process_exit.signal == "SIGTERM"
                and not self.has_fault(node, "FULL_DISK", start_time, process_exit.time))

    def has_pause(self, node: str, start_time: float, end_time: float) -> bool:
        return any(self.has_fault(node, kind, start_time, end_time)
                   for kind in ("PAUSE", "PAUSE_APPLICATION"))


def add_resolutions(history: History, binary: Path) -> History:
    result = subprocess.run([binary, "reconcile", "state"], capture_output=True, check=False)
    Path("reconcile.stderr").write_bytes(result.stderr)
    names = {path.read_text(): path.stem for path in Path().glob("*.pub")}
    resolutions = {}
    command_rows: dict[CommandId, list[str]] = defaultdict(list)
    for row in json.loads(result.stdout)["ranges"]:
        robot = names.get(row["robot"], log_reader.get_node_name(row["robot"]))
        if robot in NODES and not is_operator(robot):
            stream = Stream(robot, row["epoch"], row["direction"] == "up")
            for offset in range(row["count"]):
                resolutions[stream, row["first_sequence"] + offset] = row["resolution"]
        elif robot in NODES and row["direction"] == "up":
            first_sequence = row["first_sequence"]
            if first_sequence >= MIN_COMMAND_SEQUENCE:
                for sequence in range(first_sequence, first_sequence + row["count"]):
                    command_rows[robot, sequence].append(row["resolution"])
    return replace(history, reconcile_status=result.returncode, resolutions=resolutions,
                   command_resolutions={command: ",".join(rows)
                                        for command, rows in command_rows.items()})


def identify_commands(deliveries: list[records.Delivery],
                      offers: list[records.Offer]) -> Iterator[records.Delivery]:
    """Neither a robot's client nor an observer has a command's operator as its peer."""
    senders = {offer.payload_id: offer.node for offer in offers if is_operator(offer.node)}
    for delivery in deliveries:
        node, sender = NODES[delivery.node], senders.get(delivery.payload_id)
        if sender and node.has_client and node.is_drivable:
            yield delivery._replace(sender=sender)
        elif sender and node.is_long_lived() and delivery.channel > COMMAND_CHANNEL_OFFSET:
            yield delivery._replace(sender=sender,
                                    channel=delivery.channel - COMMAND_CHANNEL_OFFSET)
        else:
            yield delivery


def load_history(plan: Plan) -> History:
    groups: dict[type, list[Any]] = defaultdict(list)
    for record in records.read_records():
        groups[type(record)].append(record)
    return History(
        plan, groups[records.Offer], groups[records.SendResult],
        list(identify_commands(groups[records.Delivery], groups[records.Offer])),
        groups[records.Gap], groups[records.Outcome], groups[records.ConnectionEvent],
        groups[records.LeaseEvent], groups[records.AccessCall], groups[records.Grant],
        groups[records.LinkReport], groups[records.DataPacket], groups[records.AppliedFault],
        groups[records.Discard], groups[records.ProcessExit], groups[records.ClientKill],
        *log_reader.read_logs(Path("state")),
        min((shutdown.time for shutdown in groups[records.Shutdown]), default=math.inf))
