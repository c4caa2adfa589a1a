"""Safety checks of outcomes, logs and resets. Each yields its violations."""

from collections import Counter
from collections.abc import Iterator

from . import log_reader
from .delivery_checks import find_repetitions
from .history import (History, Position, get_incoming_stream, get_outgoing_stream, has_takeovers,
                      is_operator, sees_whole_connections)
from .plan import NODES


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
    for outcome in history.outcomes:
        if outcome.outcome != "delivered":
            continue
        result = history.find_send_result(outcome)
        deliveries = history.deliveries_by_payload.get(result.payload_id, []) if result else []
        if not deliveries:
            yield f"{outcome} has no delivery"
        for delivery in deliveries:
            positions: list[Position | None] = [(get_incoming_stream(delivery), delivery.sequence)]
            if NODES[delivery.node].is_drivable:  # See check_renumbering_is_minimal.
                positions = history.list_candidate_positions(delivery.payload_id)
            if (not is_operator(outcome.node) and not is_operator(delivery.node)
                    and (get_outgoing_stream(outcome), outcome.sequence) not in positions):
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
    logged = (history.get_logged_positions(log_reader.DELIVERED)
              | history.get_logged_positions(log_reader.FORWARDED))
    received = history.deliveries_by_position.keys()
    for position in history.get_logged_positions(log_reader.GAP) & received:
        yield f"{position} was delivered, and logged as a gap"
    for stream, sequence in logged - received:
        if not has_takeovers(stream.robot):
            yield f"{stream}: {sequence} was logged, and not delivered"


def check_reconcile(history: History) -> Iterator[str]:
    if history.reconcile_status != 0:
        yield f"the exit status is {history.reconcile_status}; see reconcile.stderr"
    delivered = history.get_logged_positions(log_reader.DELIVERED)
    forwarded = history.get_logged_positions(log_reader.FORWARDED)
    gaps = history.get_logged_positions(log_reader.GAP)
    end_sequences = dict(history.get_logged_positions(log_reader.CLOSED))
    sent, acknowledged = (
        {(get_outgoing_stream(entry.connection), entry.sequence) for entry in history.log_entries
         if entry.kind == kind} for kind in (log_reader.SENT, log_reader.ACKNOWLEDGED))
    sender_streams = set(map(get_outgoing_stream, history.connections))
    for position in ((sent | delivered | forwarded) - acknowledged) | history.resolutions.keys():
        stream, sequence = position
        expected = "indeterminate"
        if position in delivered:  # A sender can crash before it has logged a connection.
            is_received = (stream not in sender_streams
                           and history.resolutions.get(position) == "received")
            expected = "received" if is_received else "delivered"
        elif position in forwarded:
            expected = "forwarded"
        elif position in gaps or sequence >= end_sequences.get(stream, sequence + 1):
            expected = "not_delivered"
        resolution = history.resolutions.get(position)
        if (expected == "indeterminate" and position in history.relayed_positions
                and resolution in ("delivered", "forwarded", "not_delivered")):
            expected = resolution  # check_reconciled_relayed_datagrams verifies it.
        # An operator's rows have its commands instead of the datagrams of its connections.
        if stream.robot in NODES and not is_operator(stream.robot) and resolution != expected:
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
    for delivery in history.deliveries:
        reset = resets.get(get_incoming_stream(delivery))
        if reset and delivery.node == reset.node and delivery.time > reset.time:
            yield f"{delivery} follows {reset}"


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
        has_lost_lease = NODES[record.node].robot_argument and record.status == 1
        is_expected = (record.signal, record.status) in (("SIGKILL", -9), ("SIGTERM", 0))
        if not is_expected and not has_lost_lease:
            yield str(record)
