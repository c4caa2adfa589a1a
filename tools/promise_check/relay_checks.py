"""Safety checks of what passes between the drivable robots and their operators."""

import bisect
import math
from collections import Counter, defaultdict
from collections.abc import Iterator
from typing import NamedTuple

from .control_checks import can_be_new_takeover
from .delivery_checks import can_have_missed_expiry, find_repetitions
from .history import (History, Position, get_incoming_stream, get_outgoing_stream, is_operator,
                      is_supervisor)
from .plan import LEASE_DURATION_S, NODES
from .receipt_checks import was_forwarded_in_time, was_read_in_time
from .records import ConnectionEvent, Delivery, Discard, Gap, Offer, Outcome

ACTIVITY_INTERVAL_S = 0.1
# A stalled host delivers in no interval, so it extends the time that a notice may take.
NOTICE_ACTIVITY_INTERVAL_COUNT = 15
# A connection that carries no status for this long has been reset.
FINAL_GAP_TIMEOUT_S = 10.0
# An application that reads two events within this time may have read both long after their causes.
MAX_BACKLOG_READ_TIME_S = 1.5

Flow = tuple[str, str, int]  # A sender, a robot and a channel.


class Loss(NamedTuple):
    """`offer` was transmitted, and is missing between two deliveries of its channel."""

    offer: Offer
    previous: Delivery
    successor: Delivery


def is_relayed(delivery: Delivery) -> bool:
    return is_operator(delivery.node) or is_operator(delivery.sender)


def get_position(record: Delivery | Gap) -> tuple[int, int]:
    return record.epoch, record.sequence


def group_transmitted_offers(history: History) -> dict[Flow, list[Offer]]:
    """Return the offers that a delivery or an outcome shows to have left their node."""
    robots = {delivery.payload_id: delivery.robot for delivery in history.deliveries}
    for outcome in history.outcomes:
        result = history.find_send_result(outcome)
        if result and outcome.outcome != "refused" and outcome.sequence:
            robots[result.payload_id] = outcome.robot
    offers = defaultdict(list)
    for offer in history.offers:
        if offer.payload_id in robots:
            offers[offer.node, robots[offer.payload_id], offer.channel].append(offer)
    return offers


def group_losses(history: History) -> dict[tuple[str, str], list[Loss]]:
    """Return the losses by receiver and robot, in the order of their successors."""
    offers_by_flow = group_transmitted_offers(history)
    latest_deliveries: dict[tuple[str, Flow], Delivery] = {}
    losses: dict[tuple[str, str], list[Loss]] = defaultdict(list)
    for delivery in filter(is_relayed, history.deliveries):
        flow = (delivery.sender, delivery.robot, delivery.channel)
        offers = offers_by_flow[flow]
        previous = latest_deliveries.get((delivery.node, flow), delivery)
        latest_deliveries[delivery.node, flow] = delivery
        start = bisect.bisect(offers, previous.payload_id, key=lambda offer: offer.payload_id)
        end = bisect.bisect_left(offers, delivery.payload_id, key=lambda offer: offer.payload_id)
        losses[delivery.node, delivery.robot] += [
            Loss(offer, previous, delivery) for offer in offers[start:end]]
    return losses


def is_unobserved(history: History, loss: Loss) -> bool:
    """Return whether an observation has started between the two deliveries, and none spans them."""
    start_time, end_time = history.get_offer_time(loss.previous), loss.successor.time
    requests = history.requests[loss.successor.node, "observe", loss.successor.robot]
    return (any(start_time <= request.call_end_time and request.start_time <= end_time
                for request in requests)
            and not any(request.call_end_time < start_time
                        and end_time < min(request.cancel_time, request.end_time)
                        for request in requests))


def is_interrupted(history: History, loss: Loss) -> bool:
    """Return whether a reset, a restart or a new observation can have replaced the gap."""
    previous, successor = loss.previous, loss.successor
    start_time = history.get_offer_time(previous)
    if (history.find_exit(successor.node, start_time).time <= successor.time
            or history.has_client_kill(successor.node, start_time, successor.time)):
        return True
    if (is_operator(successor.sender)
            and history.find_exit(successor.sender, start_time).time <= successor.time):
        return True
    if is_operator(successor.node):
        return history.has_reset(previous, successor) or is_unobserved(history, loss)
    return any(event.node == successor.node and event.kind == "reset"
               and previous.epoch <= event.epoch < successor.epoch and not event.is_planned_move
               for event in history.events)


def is_at_lease_edge(history: History, loss: Loss) -> bool:
    return is_operator(loss.successor.sender) and can_be_new_takeover(
        history, loss.previous, loss.successor)


def can_lack_final_gap(history: History, loss: Loss) -> bool:
    """Return whether the count of an ended takeover's commands need not have reached the receiver.

    A gateway forwards no count after a narrower grant, and an observer learns of no command of a
    supervisor that has not got the lease. A reset or an exit can precede the gap.
    """
    successor = loss.successor
    end_time = successor.time + FINAL_GAP_TIMEOUT_S
    return (any(grant.node == successor.sender for grant in history.grants)
            or (is_operator(successor.node) and is_supervisor(successor.sender))
            or min(history.find_exit(node, loss.offer.time).time
                   for node in (successor.node, successor.robot)) <= end_time
            or history.has_client_kill(successor.node, successor.time, end_time)
            or any(event[:2] == successor[:2] and event.kind == "reset"
                   and successor.time <= event.time <= end_time for event in history.events))


def list_active_times(history: History, node: str) -> list[float]:
    return sorted({delivery.time // ACTIVITY_INTERVAL_S * ACTIVITY_INTERVAL_S
                   for delivery in history.deliveries if delivery.node == node})


def get_notice_deadline(active_times: list[float], cause_time: float) -> float:
    index = bisect.bisect(active_times, cause_time) + NOTICE_ACTIVITY_INTERVAL_COUNT
    return max(cause_time + LEASE_DURATION_S,
               active_times[index] if index < len(active_times) else math.inf)


def check_relayed_losses_have_gaps(history: History) -> Iterator[str]:
    """Each loss soon has a gap number of its own, between the two deliveries that surround it.

    At the edge of a lease, its gap may also follow the first command of the next lease.
    """
    notice_times: dict[tuple[str, str], dict[tuple[int, int], float]] = defaultdict(dict)
    notices: list[Gap | Discard] = [*history.gaps, *history.discards]
    for gap in notices:
        notice_times[gap[:2]][gap.epoch, gap.sequence] = gap.time if isinstance(gap, Gap) else 0
    for receiver, losses in group_losses(history).items():
        unused_gaps = sorted(notice_times[receiver])
        active_times = list_active_times(history, receiver[0])
        for loss in sorted(losses, key=lambda loss: is_at_lease_edge(history, loss)):
            if is_interrupted(history, loss):
                continue
            index = bisect.bisect(unused_gaps, get_position(loss.previous))
            if is_at_lease_edge(history, loss):
                if index < len(unused_gaps):
                    del unused_gaps[index]
                elif not (can_lack_final_gap(history, loss)
                          or can_have_missed_expiry(history, loss.successor)):
                    yield f"{loss.offer} was lost at the edge of a lease, without a gap or a reset"
            elif index < len(unused_gaps) and unused_gaps[index] < get_position(loss.successor):
                time = notice_times[receiver][unused_gaps.pop(index)]
                if time > get_notice_deadline(active_times, loss.successor.time):
                    yield f"{loss.offer} was lost before {loss.successor}, and reported at {time}"
            elif not can_have_missed_expiry(history, loss.successor):
                yield f"{loss.offer} was lost before {loss.successor}, without a gap or a reset"


def check_operator_sequence_is_complete(history: History) -> Iterator[str]:
    """An operator's applications read all channels, so each number is delivered or in a gap."""
    known: list[Delivery | Gap | Discard] = [*history.deliveries, *history.gaps, *history.discards]
    positions = {record[:4] for record in known if is_operator(record.node)}
    latest_deliveries: dict[tuple[str, str, int], Delivery] = {}
    for delivery in history.deliveries:
        if is_operator(delivery.node):
            connection = delivery[:3]
            previous = latest_deliveries.get(connection, delivery)
            latest_deliveries[connection] = delivery
            missing = [sequence for sequence in range(previous.sequence, delivery.sequence)
                       if (*connection, sequence) not in positions]
            if (missing and not can_have_missed_expiry(history, delivery)
                    and not history.has_reset(previous, delivery)):
                yield f"{missing} before {delivery} are neither delivered nor in a gap"


def check_relayed_batch_flags(history: History) -> Iterator[str]:
    for delivery in filter(is_relayed, history.deliveries):
        result = history.results_by_payload.get(delivery.payload_id)
        if (result and result.batch_flags is not None
                and delivery.batch_flags not in (None, result.batch_flags)):
            yield f"{delivery} has other batch flags than {result}"


def is_resolution_true(history: History, payload_id: int, resolution: str | None) -> bool:
    if resolution == "delivered":
        return was_read_in_time(history, payload_id)
    if resolution == "forwarded":
        return was_forwarded_in_time(history, payload_id)
    return resolution != "not_delivered" or all(
        map(history.can_be_observed, history.deliveries_by_payload.get(payload_id, ())))


def check_command_log_is_accurate(history: History) -> Iterator[str]:
    """A robot logs no gap for a command that was read, and no more reads than there were."""
    read_counts = Counter(delivery.node for delivery in history.deliveries
                          if is_operator(delivery.sender))
    yield from find_repetitions((entry.robot, entry.sequence) for entry in history.command_entries)
    for entry in history.command_entries:
        payload_id = history.commands_by_sequence.get((entry.robot, entry.sequence))
        if entry.result != "gap":
            read_counts[entry.robot] -= 1
        elif payload_id in history.deliveries_by_payload:
            yield f"{entry} was delivered"
    yield from (f"{robot} has logged {-count} more commands than it has read"
                for robot, count in read_counts.items() if count < 0)


def check_acknowledged_command_was_logged(history: History) -> Iterator[str]:
    """The robot's log has each command that an operator was told it has, also after a SIGKILL."""
    for outcome in history.outcomes:
        if (is_operator(outcome.node) and outcome.outcome in ("delivered", "forwarded")
                and (outcome.robot, outcome.outcome, outcome.sequence)
                not in history.command_entries):
            yield f"{outcome} is not in the robot's log"


def check_reconciled_commands(history: History) -> Iterator[str]:
    """The one row of an unknown command agrees with what the robot's application has read."""
    yield from (f"{command} has the rows {resolution}"
                for command, resolution in history.command_resolutions.items() if "," in resolution)
    for outcome in history.outcomes:
        result = history.find_send_result(outcome)
        if result and outcome.outcome in ("unknown", "forwarded") and is_operator(outcome.node):
            resolution = history.command_resolutions.get((outcome.node, outcome.sequence))
            if resolution is None and outcome.sequence and history.has_complete_log(
                    outcome.node, result.capture_time, outcome.time):
                yield f"{outcome} has no row"
            if not is_resolution_true(history, result.payload_id, resolution):
                yield f"{outcome} is falsely resolved as {resolution}"


def check_reconciled_relayed_datagrams(history: History) -> Iterator[str]:
    """The row of an unconfirmed relayed datagram agrees with what the applications have read."""
    for outcome in history.outcomes:
        result = history.find_send_result(outcome)
        if result and outcome.sequence is not None and NODES[outcome.node].is_drivable:
            resolution = history.resolutions.get((get_outgoing_stream(outcome), outcome.sequence))
            if not is_resolution_true(history, result.payload_id, resolution):
                yield f"{outcome} is falsely resolved as {resolution}"
    # A UDP application gets no outcomes, so a gateway's delivery or the packet names the payload.
    payload_ids: dict[Position | None, set[int]] = defaultdict(set)
    for payload_id, deliveries in history.deliveries_by_payload.items():
        if NODES[deliveries[0].sender].is_drivable:
            positions: list[Position | None] = [
                (get_incoming_stream(delivery), delivery.sequence)
                for delivery in deliveries if not is_operator(delivery.node)]
            positions = positions or history.list_candidate_positions(payload_id)
            for position in positions:
                payload_ids[position].add(payload_id)
            if (all(position and history.resolutions.get(position) == "not_delivered"
                    for position in positions)
                    and not is_resolution_true(history, payload_id, "not_delivered")):
                yield f"{deliveries} at {positions} is falsely resolved as not_delivered"
    for position in history.relayed_positions:
        resolution = history.resolutions.get(position)
        if resolution in ("delivered", "forwarded") and not any(
                is_resolution_true(history, payload_id, resolution)
                for payload_id in payload_ids[position]):
            yield f"{position} is falsely resolved as {resolution}"


class OperatorConnections:
    """The open connections of operators' applications, which outlast the robots' planned moves.

    Only a takeover may start a connection beside an open one. That one then ends as in a planned
    move, and nothing else does.
    """

    def __init__(self, history: History) -> None:
        self.current: dict[tuple[str, str], ConnectionEvent] = {}
        self.replaced: dict[tuple[str, str, int], ConnectionEvent] = {}
        self._unused_calls = [call for call in history.access_calls if call.action == "acquire"]
        self._active_times = {node: list_active_times(history, node)
                              for node in {call.node for call in self._unused_calls}}
        self._reset_deadlines: dict[tuple[str, str, int], float] = {}

    def _get_deadline(self, node: str, cause_time: float) -> float:
        return get_notice_deadline(self._active_times[node], cause_time)

    def _take_acquire_call(self, start: ConnectionEvent, record: ConnectionEvent) -> bool:
        """Use up a call that can have replaced the connection `start` with `record`."""
        is_backlog = record.time - start.time < MAX_BACKLOG_READ_TIME_S
        call = next((call for call in self._unused_calls
                     if (call.node, call.robot) == record[:2] and call.start_time <= record.time
                     and record.time <= self._get_deadline(call.node, call.end_time)
                     and (is_backlog or call.end_time >= start.time)), None)
        if call:
            self._unused_calls.remove(call)
        return call is not None

    def check_start(self, record: ConnectionEvent, may_lack_reset: bool) -> Iterator[str]:
        start = self.current.get(record[:2])
        self.current[record[:2]] = record
        if start and not may_lack_reset:
            if record.epoch > start.epoch and self._take_acquire_call(start, record):
                self.replaced[start[:3]] = start
                self._reset_deadlines[start[:3]] = self._get_deadline(record.node, record.time)
            else:
                yield f"{record} precedes the reset of {start}"

    def check_record(self, record: ConnectionEvent | Delivery | Gap | Outcome) -> Iterator[str]:
        start, is_replaced = self.current.get(record[:2]), record[:3] in self.replaced
        if not is_replaced and (not start or start.epoch != record.epoch):
            yield f"{record} is outside its connection"
        elif isinstance(record, ConnectionEvent) and record.kind == "reset":
            if record.is_planned_move != is_replaced:
                yield f"{record} must be a planned move exactly if a takeover has replaced it"
            if is_replaced:
                del self.replaced[record[:3]]
                if record.time > self._reset_deadlines[record[:3]]:
                    yield f"{record} is long after the start of the next connection"
            else:
                del self.current[record[:2]]


def check_operator_resets(history: History) -> Iterator[str]:
    """At an operator's UDP application, each connection ends with a reset, or with a SIGKILL."""
    records: list[ConnectionEvent | Delivery] = [*history.events, *history.deliveries]
    connections = OperatorConnections(history)
    for record in sorted((record for record in records if is_operator(record.node)
                          and not NODES[record.node].has_client), key=lambda record: record.time):
        if isinstance(record, ConnectionEvent) and record.kind == "connected":
            start = connections.current.get(record[:2])
            process_exit = history.find_exit(record.node, start.time if start else 0)
            yield from connections.check_start(
                record, process_exit.signal == "SIGKILL" and process_exit.time <= record.time)
        else:
            yield from connections.check_record(record)
    yield from (f"{start} has no reset"
                for start in [*connections.current.values(), *connections.replaced.values()]
                if history.find_exit(start.node, start.time).signal != "SIGKILL")


def check_operator_event_order(history: History) -> Iterator[str]:
    """An operator's client has one connection per robot, except at the start of a takeover."""
    records: list[ConnectionEvent | Gap | Outcome] = [
        *history.events, *history.gaps, *history.outcomes]
    connections = OperatorConnections(history)
    for record in sorted((record for record in records if record.epoch != 0
                          and is_operator(record.node) and NODES[record.node].has_client),
                         key=lambda record: record.time):
        if isinstance(record, ConnectionEvent) and record.kind == "connected":
            start = connections.current.get(record[:2])
            yield from connections.check_start(
                record, start is not None and start.launch_id != record.launch_id)
        else:
            yield from connections.check_record(record)
    yield from (f"{start} has no reset" for start in connections.replaced.values()
                if not history.has_client_kill(start.node, start.time, math.inf))
