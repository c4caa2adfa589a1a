"""Safety checks of what `delivered` and `forwarded` mean for each kind of application."""

import bisect
import math
from collections import defaultdict
from collections.abc import Iterator

from .delivery_checks import CLOCK_TOLERANCE_S
from .history import History, get_incoming_stream, get_outgoing_stream, has_takeovers, is_operator
from .log_reader import DELIVERED, FORWARDED
from .plan import CHANNELS, ApplicationKind
from .records import Delivery


def get_max_deadline(history: History, delivery: Delivery) -> float:
    result = history.results_by_payload.get(delivery.payload_id)
    capture_time = result.capture_time if result else math.inf
    return capture_time + CHANNELS[delivery.channel].lifetime_s + CLOCK_TOLERANCE_S


def get_min_deadline(history: History, delivery: Delivery) -> float:
    """The daemon wrote the header after the offer, and after its previous send call."""
    offer = history.offers_by_payload.get(delivery.payload_id)
    header_time = max(delivery.earliest_time, offer.time if offer else 0)
    return header_time + delivery.remaining_lifetime_s - CLOCK_TOLERANCE_S


def is_plain_socket(history: History, delivery: Delivery) -> bool:
    return history.plan.get_application_kind(delivery.node) == ApplicationKind.PLAIN_SOCKET


def was_read_in_time(history: History, payload_id: int) -> bool:
    """Return whether some application can have confirmed a read by the deadline."""
    return any(history.plan.get_application_kind(delivery.node) == ApplicationKind.ENDPOINT
               or (not is_plain_socket(history, delivery) and delivery.receipt_time < math.inf
                   and delivery.read_time <= get_max_deadline(history, delivery))
               for delivery in history.deliveries_by_payload.get(payload_id, ()))


def was_forwarded_in_time(history: History, payload_id: int) -> bool:
    return any(is_plain_socket(history, delivery)
               and delivery.time <= get_max_deadline(history, delivery)
               for delivery in history.deliveries_by_payload.get(payload_id, ()))


def list_claimed_payloads(history: History, outcome_name: str, log_kind: int) -> set[int]:
    """Return the payloads for which a sender got `outcome_name`, or a log has `log_kind`."""
    results = (history.find_send_result(outcome) for outcome in history.outcomes
               if outcome.outcome == outcome_name)
    deliveries = map(history.deliveries_by_position.get, history.get_logged_positions(log_kind))
    commands = {history.commands_by_sequence.get((entry.robot, entry.sequence))
                for entry in history.command_entries if entry.result == outcome_name}
    return ({record.payload_id for record in (*results, *deliveries) if record}
            | {payload_id for payload_id in commands if payload_id is not None})


def check_delivered_was_read_in_time(history: History) -> Iterator[str]:
    for payload_id in list_claimed_payloads(history, "delivered", DELIVERED):
        if not was_read_in_time(history, payload_id):
            yield f"{history.deliveries_by_payload.get(payload_id, payload_id)} is no timely read"


def check_plain_socket_is_never_delivered(history: History) -> Iterator[str]:
    """In a takeover, the daemons confirm lease messages, and an operator what a gateway relays."""
    for entry in history.log_entries:
        node, robot, *_ = entry.connection
        if (entry.kind == DELIVERED and not is_operator(node)
                and history.plan.get_application_kind(node) == ApplicationKind.PLAIN_SOCKET):
            position = (get_incoming_stream(entry.connection), entry.sequence)
            if not has_takeovers(robot) or (
                    node == robot and position in history.deliveries_by_position):
                yield f"{entry} confirms a read from a plain socket"
    for command in history.command_entries:
        if command.result == "delivered" and history.plan.get_application_kind(
                command.robot) == ApplicationKind.PLAIN_SOCKET:
            yield f"{command} confirms a read from a plain socket"


def check_forwarded_was_sent_in_time(history: History) -> Iterator[str]:
    for payload_id in list_claimed_payloads(history, "forwarded", FORWARDED):
        if not was_forwarded_in_time(history, payload_id):
            yield f"{history.deliveries_by_payload.get(payload_id, payload_id)} is no timely send"


def check_forwarded_was_logged(history: History) -> Iterator[str]:
    logged = history.get_logged_positions(FORWARDED)
    for outcome in history.outcomes:
        if (outcome.outcome == "forwarded" and not is_operator(outcome.node)
                and (get_outgoing_stream(outcome), outcome.sequence) not in logged):
            yield f"{outcome} is not in the receiver's log"


def check_exec_reads_nothing_late(history: History) -> Iterator[str]:
    for delivery in history.deliveries:
        if (history.plan.get_application_kind(delivery.node) == ApplicationKind.EXEC
                and delivery.read_time > get_max_deadline(history, delivery)):
            yield f"{delivery} was read after its deadline"


def list_unlogged_reads(history: History) -> list[Delivery]:
    """Cover orderly exits with a working disk. Omit the deliberately late or damaged receipts."""
    streams = {stream for stream, event in history.get_events("connected").items()
               if history.has_complete_log(event.node, event.time, event.time)}
    logged = history.get_logged_positions(DELIVERED) | history.get_logged_positions(FORWARDED)
    reads = [delivery for position, delivery in history.deliveries_by_position.items()
             if position[0] in streams and position not in logged]
    reads += [delivery for (robot, sequence), payload_id in history.commands_by_sequence.items()
              if not any((robot, result, sequence) in history.command_entries
                         for result in ("delivered", "forwarded"))
              for delivery in history.deliveries_by_payload.get(payload_id, ())
              if get_incoming_stream(delivery) in streams]
    return [delivery for delivery in reads
            if history.plan.get_application_kind(delivery.node) != ApplicationKind.RECEIPTS
            or (delivery.receipt_time < math.inf
                and delivery.read_time <= delivery.time + delivery.remaining_lifetime_s)]


def check_log_is_complete(history: History) -> Iterator[str]:
    """Only a datagram whose send call or receipt can have ended after its deadline is unlogged."""
    send_times = defaultdict(list)
    for other in history.deliveries:
        send_times[other.node, other.robot].append(other.time)
    for delivery in list_unlogged_reads(history):
        end_time = delivery.receipt_time
        if is_plain_socket(history, delivery):  # One thread serves a robot.
            times = send_times[delivery.node, delivery.robot]
            index = bisect.bisect(times, delivery.time)
            end_time = times[index] if index < len(times) else math.inf
        if (history.plan.get_application_kind(delivery.node) == ApplicationKind.ENDPOINT
                or end_time <= get_min_deadline(history, delivery)):
            yield f"{delivery} is not logged"
