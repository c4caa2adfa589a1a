"""Safety checks of outcomes, logs and resets. Each yields its violations."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator

from . import log_reader, records
from .delivery_checks import find_repetitions
from .history import (History, get_incoming_stream, get_outgoing_stream, is_operator,
                      sees_whole_connections)
from .plan import CHANNELS, LEASED_ROBOT, NODES

MAX_READ_DELAY_S = 0.05  # Of an application that is running.
READ_TIMEOUT_S = 1.25 - MAX_READ_DELAY_S  # A daemon waits 1.25 s for a read.
MAX_OVERDUE_SEND_COUNT = 3  # Send calls that a pause or an unmeasured delay makes late.
MAX_SEND_CALL_S = 0.015  # Of a daemon that is not paused. Covers delays that go unmeasured.
MAX_SEND_CPU_TIME_S = 0.001


def check_one_outcome(history: History) -> Iterator[str]:
    results = [result for result in history.send_results if result.send_id is not None]
    yield from find_repetitions((item.launch_id, item.robot, item.send_id) for item in results)
    report_counts: Counter[tuple[int, str, int | None]] = Counter(
        (outcome.launch_id, outcome.robot, outcome.send_id) for outcome in history.outcomes)
    for result in results:
        count = report_counts.pop((result.launch_id, result.robot, result.send_id), 0)
        count += result.refusal is not None
        if count > 1 or (count == 0 and result.launch_id not in history.killed_launch_ids):
            yield f"{result} has {count} outcomes"
    yield from (f"{key} has an outcome but no send" for key in report_counts)


def check_acknowledged_was_received(history: History) -> Iterator[str]:
    """`delivered` means that the application got it, also behind a daemon or through a relay."""
    deliveries = {delivery.payload_id: delivery for delivery in history.deliveries}
    for outcome in history.outcomes:
        if outcome.outcome != "delivered":
            continue
        result = history.results_by_send_id.get((outcome.launch_id, outcome.robot, outcome.send_id))
        if not result or not (delivery := deliveries.get(result.payload_id)):
            yield f"{outcome} has no delivery"
        elif not is_operator(outcome.node) and (
                (outcome.epoch, outcome.sequence) != (delivery.epoch, delivery.sequence)):
            yield f"{outcome} names another position than {delivery}"


def check_acknowledged_was_logged(history: History) -> Iterator[str]:
    """Covers what library applications were told, and what every sender logged."""
    acknowledged = {(get_outgoing_stream(outcome), outcome.sequence)
                    for outcome in history.outcomes
                    if outcome.outcome == "delivered" and not is_operator(outcome.node)}
    acknowledged |= {(get_outgoing_stream(entry.connection), entry.sequence)
                     for entry in history.log_entries
                     if entry.kind == log_reader.ACKNOWLEDGED and entry.connection.robot in NODES}
    for position in acknowledged - history.get_logged_positions(log_reader.DELIVERED):
        yield f"{position} is not in the receiver's log"


def check_refused_was_not_sent(history: History) -> Iterator[str]:
    refused = {(outcome.launch_id, outcome.robot, outcome.send_id)
               for outcome in history.outcomes if outcome.outcome == "refused"}
    for delivery in history.deliveries:
        if result := history.results_by_payload.get(delivery.payload_id):
            if result.refusal or (result.launch_id, result.robot, result.send_id) in refused:
                yield f"{result} was refused, and arrived as {delivery}"
    # A reset follows all outcomes, so every transmitted datagram must be among them.
    streams = {get_outgoing_stream(reset) for reset in history.get_events("reset").values()
               if not NODES[reset.node].is_daemon}
    reported = {(get_outgoing_stream(outcome), outcome.sequence) for outcome in history.outcomes}
    for position in history.transmitted_positions:
        if position[0] in streams and position not in reported:
            yield f"{position} was transmitted, but is no accepted datagram"


def check_log_is_accurate(history: History) -> Iterator[str]:
    logged = history.get_logged_positions(log_reader.DELIVERED)
    received = history.deliveries_by_position.keys()
    for position in history.get_logged_positions(log_reader.GAP) & received:
        yield f"{position} was delivered, and logged as a gap"
    for stream, sequence in logged - received:
        # Lease messages and relayed datagrams use sequence numbers that no application sees.
        if stream.robot in NODES and NODES[stream.robot].get_robot_name() != LEASED_ROBOT:
            yield f"{stream}: {sequence} was logged, and not delivered"


def is_read_too_late(history: History, delivery: records.Delivery) -> bool:
    """Return whether `delivery` entered the socket of a UDP application that stayed paused."""
    return NODES[delivery.node].has_udp_channels() and any(
        fault.node == delivery.node and fault.kind == "PAUSE_APPLICATION"
        and fault.start_time - MAX_READ_DELAY_S < delivery.time < fault.end_time - READ_TIMEOUT_S
        for fault in history.faults)


def get_pause_duration(history: History, delivery: records.Delivery) -> float:
    """Return for how long the node of `delivery` was paused right after it, or 0."""
    return max((fault.end_time - fault.start_time for fault in history.faults
                if fault.node == delivery.node and fault.kind == "PAUSE"
                and delivery.earliest_time - MAX_READ_DELAY_S < fault.start_time
                < delivery.time + MAX_READ_DELAY_S), default=0.0)


def get_max_call_duration(history: History, delivery: records.Delivery) -> float:
    """Return the time between the send calls that one thread made before and after `delivery`."""
    next_time = min(
        (other.time for other in history.deliveries if other.time > delivery.time
         and other.node == delivery.node and other.robot == delivery.robot),
        default=math.inf)
    return next_time - delivery.earliest_time + MAX_SEND_CPU_TIME_S


def get_scheduling_delay(history: History, node: str, time: float) -> float:
    """Return for how long a thread of `node` can have waited for a core next to `time`."""
    return sum(delay.duration_s for delay in history.scheduling_delays if delay.node == node
               and delay.start_time - delay.duration_s - MAX_SEND_CALL_S < time
               < delay.end_time + MAX_SEND_CALL_S)


def check_log_is_complete(history: History) -> Iterator[str]:
    """A process that exits in order, and whose disk worked, has logged all of its deliveries."""
    streams = {stream for stream, event in history.get_events("connected").items()
               if history.has_complete_log(event.node, event.time, event.time)}
    logged = history.get_logged_positions(log_reader.DELIVERED)
    send_calls = defaultdict(list)
    for delivery in history.deliveries:
        send_calls[delivery.node, delivery.time].append(delivery)
    overdue_sends = set()
    for position in history.deliveries_by_position.keys() - logged:
        delivery = history.deliveries_by_position[position]
        if position[0] not in streams or is_read_too_late(history, delivery):
            continue
        if NODES[delivery.node].has_udp_channels():
            pause_s = get_pause_duration(history, delivery)
            if pause_s > READ_TIMEOUT_S:
                continue  # The daemon cannot tell whether the read was in time.
            # Nor can it if the first deadline of a send call passes during that call.
            remaining_s = min(CHANNELS[other.channel].lifetime_s - other.age_bound_s
                              for other in send_calls[delivery.node, delivery.time])
            max_call_s = get_max_call_duration(history, delivery)
            delay_s = get_scheduling_delay(history, delivery.node, delivery.time)
            if remaining_s < min(max_call_s, delay_s + MAX_SEND_CPU_TIME_S):
                continue
            if remaining_s < min(max_call_s, pause_s + delay_s + MAX_SEND_CALL_S):
                overdue_sends.add((delivery.node, delivery.time))
                if len(overdue_sends) <= MAX_OVERDUE_SEND_COUNT:
                    continue
        yield f"{position} was delivered, and not logged"


def check_reconcile(history: History) -> Iterator[str]:
    if history.reconcile_status != 0:
        yield f"the exit status is {history.reconcile_status}; see reconcile.stderr"
    delivered = history.get_logged_positions(log_reader.DELIVERED)
    gaps = history.get_logged_positions(log_reader.GAP)
    end_sequences = dict(history.get_logged_positions(log_reader.CLOSED))
    sent, acknowledged = (
        {(get_outgoing_stream(entry.connection), entry.sequence) for entry in history.log_entries
         if entry.kind == kind} for kind in (log_reader.SENT, log_reader.ACKNOWLEDGED))
    for position in ((sent | delivered) - acknowledged) | history.resolutions.keys():
        stream, sequence = position
        expected = "indeterminate"
        if position in delivered:
            expected = "delivered"
        elif position in gaps or sequence >= end_sequences.get(stream, sequence + 1):
            expected = "not_delivered"
        resolution = history.resolutions.get(position)
        if (expected == "indeterminate" and position in history.relayed_positions
                and resolution in ("delivered", "not_delivered")):
            expected = resolution  # check_reconciled_relayed_datagrams verifies it.
        if stream.robot in NODES and resolution != expected:
            yield f"{position} is resolved as {resolution}, expected {expected}"
        if resolution == "not_delivered" and position in history.deliveries_by_position:
            yield f"{position} was delivered, and is resolved as not_delivered"


def check_one_reset(history: History) -> Iterator[str]:
    """Each end sees one start and one reset of a connection, and no delivery after the reset."""
    yield from find_repetitions((get_incoming_stream(event), event.kind) for event in history.events
                                if event.kind != "writable" and sees_whole_connections(event.node))
    resets = history.get_events("reset")
    for stream, event in history.get_events("connected").items():
        if stream not in resets and history.find_exit(event.node, event.time).signal != "SIGKILL":
            yield f"{event} has no reset"
    for (stream, _), delivery in history.deliveries_by_position.items():
        if stream in resets and delivery.time > resets[stream].time:
            yield f"{delivery} follows {resets[stream]}"


def check_client_resets(history: History) -> Iterator[str]:
    """A local client gets one reset after each start of a connection, even if its daemon dies."""
    connections: set[tuple[int, str, int]] = set()
    for event in history.events:
        if NODES[event.node].has_client and event.kind != "writable":
            connection = (event.launch_id, event.robot, event.epoch)
            if (connection in connections) == (event.kind == "reset"):
                connections ^= {connection}
            else:
                yield f"{event} is repeated or has no connection"
    yield from (f"{connection} has no reset" for connection in connections
                if connection[0] not in history.killed_launch_ids)


def check_no_crash(history: History) -> Iterator[str]:
    for record in history.exits:
        has_lost_lease = is_operator(record.node) and record.status == 1
        is_expected = (record.signal, record.status) in (("SIGKILL", -9), ("SIGTERM", 0))
        if not is_expected and not has_lost_lease:
            yield str(record)
