"""Every check, with a mutation of the recorded history that the check must detect.

tests/promise_check applies the mutations to a fixed history, which shows that each check can fail.
A run without --safety-only applies them too, which shows that it has exercised each check: a
history without gaps, for example, does not change when its gaps are removed.
"""

from collections.abc import Callable, Iterator
from dataclasses import replace
from typing import Any

from . import (access_checks, control_checks, delivery_checks, grant_checks, move_checks,
               numbering_checks, outcome_checks, receipt_checks, relay_checks, timing_checks)
from .history import History, is_observer, is_operator
from .log_reader import DELIVERED, FORWARDED, RelayedDatagram
from .packet_matching import MAX_COMMAND_HEADER_SIZE
from .plan import LEASED_ROBOT, STOPPED_OBSERVER, SUPERVISOR, SWITCHED_ROBOTS

Mutation = Callable[[History], History]


def repeat_record(list_name: str) -> Mutation:
    return lambda history: replace(
        history, **{list_name: getattr(history, list_name) + getattr(history, list_name)[:1]})


def remove_records(list_name: str, is_removed: Callable[[Any], object]) -> Mutation:
    return lambda history: replace(history, **{list_name: [
        record for record in getattr(history, list_name) if not is_removed(record)]})


def change_field(list_name: str, field: str, get_value: Callable[[Any], object],
                 step: int = 7) -> Mutation:
    """Return a mutation that sets `field` of one in `step` records to `get_value(record)`."""
    def mutate_history(history: History) -> History:
        records = list(getattr(history, list_name))
        records[::step] = [record._replace(**{field: get_value(record)})
                           for record in records[::step]]
        return replace(history, **{list_name: records})
    return mutate_history


def swap_log_kinds(history: History) -> History:
    """Turn logged deliveries into gaps, and gaps into deliveries."""
    return replace(history, log_entries={
        entry._replace(kind=1 - entry.kind) if entry.kind < 2 and entry.sequence < 50 else entry
        for entry in history.log_entries})


def change_log_kind(old_kind: int, new_kind: int) -> Mutation:
    return lambda history: replace(history, log_entries={
        entry._replace(kind=new_kind) if entry.kind == old_kind else entry
        for entry in history.log_entries})


def remove_tail_gaps(history: History) -> History:
    return replace(history, gaps=[
        gap for gap in history.gaps if gap.time <= history.plan.traffic_end_time - 1])


def delay_resets(history: History) -> History:
    return replace(history, events=[
        event._replace(time=event.time + 6) if event.kind == "reset" else event
        for event in history.events])


def corrupt_offers(history: History) -> History:
    return replace(history, offers=[
        offer._replace(checksum=offer.checksum ^ 1) for offer in history.offers])


def interleave_batches(history: History) -> History:
    """Let each datagram seem to continue a batch, and put another after it."""
    return replace(history, deliveries=[
        delivery._replace(batch_flags=[False, False], payload_id=payload_id)
        for delivery in history.deliveries for payload_id in (delivery.payload_id, 0)])


def move_robots_to_one_gateway(history: History) -> History:
    return replace(history, events=[event._replace(peer="gateway-0") for event in history.events])


def postpone_reads_at_first_gateway(history: History) -> History:
    return replace(history, deliveries=[
        delivery._replace(earliest_time=history.shutdown_time) if delivery.node == "gateway-0"
        else delivery for delivery in history.deliveries])


def ignore_supervisor_after_restart(history: History) -> History:
    """Give a waiting operator the commands that follow the leased robot's last SIGKILL."""
    kill_time = max(record.time for record in history.exits
                    if record.node == LEASED_ROBOT and record.signal == "SIGKILL")
    return replace(history, deliveries=[
        delivery._replace(sender="operator-0")
        if delivery.sender == SUPERVISOR and delivery.time > kill_time else delivery
        for delivery in history.deliveries])


def merge_operator_processes(history: History) -> History:
    """Let each operator seem to have kept running after it lost the lease."""
    return replace(history, exits=[
        record for record in history.exits if record.signal or not is_operator(record.node)])


def end_leases_early(history: History) -> History:
    return replace(history, lease_events=[
        event if event.holder else event._replace(time=event.time - 1)
        for event in history.lease_events])


def advance_access_calls(history: History) -> History:
    """Let each switch and release take effect a second too late."""
    return replace(history, access_calls=[
        call._replace(start_time=call.start_time - 1, end_time=call.end_time - 1)
        for call in history.access_calls])


def lose_relayed_datagrams_silently(history: History) -> History:
    return replace(history, gaps=[], deliveries=[
        delivery for delivery in history.deliveries if delivery.sequence % 20 != 0])


def deny_delivered_commands(history: History) -> History:
    """Cover all senders, because the operator with a local client may never get the lease."""
    outcomes = [outcome._replace(outcome="unknown") for outcome in history.outcomes]
    return replace(history, outcomes=outcomes, command_resolutions={
        (outcome.node, outcome.sequence): "not_delivered" for outcome in outcomes})


def deny_relayed_datagrams(history: History) -> History:
    """Cover the leased robot's delivered datagrams, because a run may have no unconfirmed one."""
    positions = [(stream, sequence) for stream, sequence in history.get_logged_positions(DELIVERED)
                 if stream.robot == LEASED_ROBOT and stream.is_uplink]
    return replace(
        history, resolutions=dict.fromkeys(positions, "not_delivered"),
        relayed_datagrams={RelayedDatagram(stream.robot, stream.epoch, sequence)
                           for stream, sequence in positions})


def shift_downlink_numbers(history: History) -> History:
    """Let the leased robot's application see numbers that leave the connection's unused."""
    return replace(history, deliveries=[
        delivery._replace(sequence=delivery.sequence + 1) if delivery.node == LEASED_ROBOT
        else delivery for delivery in history.deliveries])


SAFETY_CHECKS: dict[Callable[[History], Iterator[str]], Mutation] = {
    delivery_checks.check_no_duplicate: repeat_record("deliveries"),
    delivery_checks.check_integrity:
        change_field("deliveries", "checksum", lambda delivery: delivery.checksum ^ 1),
    delivery_checks.check_large_messages_are_whole: corrupt_offers,
    delivery_checks.check_sender_and_recipient:
        change_field("deliveries", "robot", lambda _: "robot-0"),
    delivery_checks.check_authorization: change_field("events", "robot", lambda _: "unauthorized"),
    delivery_checks.check_encryption: change_field("packets", "has_plaintext", lambda _: True),
    delivery_checks.check_no_retransmission: repeat_record("packets"),
    delivery_checks.check_order:
        change_field("deliveries", "epoch", lambda delivery: delivery.epoch - 1),
    delivery_checks.check_channel_order:
        change_field("deliveries", "payload_id", lambda delivery: delivery.payload_id - 20),
    delivery_checks.check_batches_are_contiguous: interleave_batches,
    delivery_checks.check_deadline:
        change_field("deliveries", "earliest_time", lambda delivery: delivery.time + 0.02),
    delivery_checks.check_age_bound:
        change_field("deliveries", "age_bound_s", lambda delivery: delivery.age_bound_s - 0.01),
    delivery_checks.check_gaps_are_exclusive: repeat_record("gaps"),
    delivery_checks.check_gaps_are_complete: remove_records("gaps", lambda gap: gap.sequence < 50),
    delivery_checks.check_tail_gaps: remove_tail_gaps,
    delivery_checks.check_delivered_was_transmitted:
        remove_records("packets", lambda packet: packet.sequence == 0),
    delivery_checks.check_progress:
        remove_records("deliveries", lambda delivery: delivery.node == "robot-0"),
    control_checks.check_lease_is_exclusive: ignore_supervisor_after_restart,
    control_checks.check_preemption_is_final: merge_operator_processes,
    control_checks.check_nothing_precedes_grant:
        change_field("send_results", "capture_time", lambda item: item.capture_time - 1, step=1),
    control_checks.check_commands_match_lease_events: end_leases_early,
    control_checks.check_exempt_channel_is_open:
        remove_records("deliveries", lambda delivery: delivery.sender.startswith("gateway")),
    control_checks.check_planned_move_flag:
        change_field("events", "is_planned_move", lambda _: True),
    access_checks.check_command_reaches_requested_robot: advance_access_calls,
    access_checks.check_observer_never_commands:
        change_field("offers", "node", lambda _: STOPPED_OBSERVER),
    access_checks.check_observer_reads_requested_robots:
        remove_records("access_calls", lambda call: call.robot == SWITCHED_ROBOTS[1]),
    access_checks.check_observer_confirms_nothing:
        remove_records("deliveries", lambda delivery: not is_observer(delivery.node)),
    access_checks.check_access_progress:
        remove_records("deliveries", lambda delivery: delivery.node == STOPPED_OBSERVER),
    grant_checks.check_holder_stays_within_grant:
        change_field("grants", "expiry_time", lambda grant: grant.time + 1, step=1),
    relay_checks.check_relayed_losses_have_gaps: lose_relayed_datagrams_silently,
    relay_checks.check_operator_sequence_is_complete: lose_relayed_datagrams_silently,
    relay_checks.check_relayed_batch_flags:
        change_field("deliveries", "batch_flags", lambda _: [False, False]),
    relay_checks.check_command_log_is_accurate: lambda history: replace(history, command_entries={
        entry._replace(result="gap") for entry in history.command_entries}),
    relay_checks.check_reconciled_commands: deny_delivered_commands,
    relay_checks.check_reconciled_relayed_datagrams: deny_relayed_datagrams,
    relay_checks.check_operator_resets:
        remove_records("events", lambda event: event.kind == "reset"),
    relay_checks.check_operator_event_order:
        change_field("outcomes", "epoch", lambda outcome: outcome.epoch - 1),
    numbering_checks.check_matched_was_transmitted:
        change_field("packets", "end", lambda packet: packet.end - MAX_COMMAND_HEADER_SIZE),
    numbering_checks.check_downlink_log_is_accurate: swap_log_kinds,
    numbering_checks.check_renumbering_is_minimal: shift_downlink_numbers,
    outcome_checks.check_one_outcome: remove_records("outcomes", lambda item: item.sequence == 0),
    outcome_checks.check_acknowledged_was_received:
        change_field("outcomes", "outcome", lambda _: "delivered"),
    outcome_checks.check_acknowledged_was_logged: swap_log_kinds,
    outcome_checks.check_refused_was_not_sent:
        change_field("outcomes", "outcome", lambda _: "refused"),
    outcome_checks.check_log_is_accurate: swap_log_kinds,
    outcome_checks.check_reconcile: lambda history: replace(
        history, resolutions=dict.fromkeys(history.resolutions, "not_delivered")),
    outcome_checks.check_one_reset: remove_records("events", lambda event: event.kind == "reset"),
    outcome_checks.check_client_resets:
        remove_records("events", lambda event: event.kind == "reset"),
    outcome_checks.check_no_crash: change_field("exits", "status", lambda _: -11),
    receipt_checks.check_delivered_was_read_in_time:
        change_field("deliveries", "read_time", lambda delivery: delivery.read_time + 0.15),
    receipt_checks.check_plain_socket_is_never_delivered: change_log_kind(FORWARDED, DELIVERED),
    receipt_checks.check_forwarded_was_sent_in_time:
        change_field("deliveries", "time", lambda delivery: delivery.time + 0.15),
    receipt_checks.check_forwarded_was_logged: change_log_kind(FORWARDED, DELIVERED),
    receipt_checks.check_exec_reads_nothing_late:
        change_field("deliveries", "read_time", lambda delivery: delivery.read_time + 0.15),
    receipt_checks.check_log_is_complete: swap_log_kinds,
}

# --safety-only omits these, because too few runs have shown that they raise no false alarm. Move
# one to SAFETY_CHECKS after a few hundred (journal/promise-check-timing.md).
PROVISIONAL_CHECKS: dict[Callable[[History], Iterator[str]], Mutation] = {
    delivery_checks.check_planned_move_keeps_order: postpone_reads_at_first_gateway,
    delivery_checks.check_client_gaps_are_complete: remove_records("gaps", lambda _: True),
    relay_checks.check_acknowledged_command_was_logged:
        lambda history: replace(history, command_entries=set()),
}

TIMING_CHECKS: dict[Callable[[History], timing_checks.Measurement], Mutation] = {
    timing_checks.measure_miss_ratio_with_a_healthy_path:
        remove_records("deliveries", lambda delivery: delivery.sequence % 50 == 0),
    timing_checks.measure_miss_ratio_after_path_death:
        remove_records("deliveries", lambda delivery: delivery.sequence % 50 == 0),
    timing_checks.measure_late_handover_ratio:
        change_field("deliveries", "time", lambda delivery: delivery.time + 0.05),
    timing_checks.measure_stall_detection_delay_s:
        change_field("deliveries", "time", lambda delivery: delivery.time + 0.3),
    move_checks.measure_miss_ratio_in_rolling_restart:
        remove_records("deliveries", lambda delivery: delivery.sequence == 0),
    move_checks.measure_reorder_ratio_in_rolling_restart:
        change_field("deliveries", "time", lambda delivery: delivery.time - 0.1),
    move_checks.measure_takeover_misses_in_rolling_restart:
        remove_records("deliveries", lambda delivery: delivery.sequence % 50 == 0),
    move_checks.measure_unplanned_resets_in_rolling_restart:
        change_field("events", "is_planned_move", lambda _: False, step=1),
    move_checks.measure_failover_delay_s:
        remove_records("deliveries", lambda delivery: delivery.sequence < 200),
    move_checks.measure_load_imbalance: move_robots_to_one_gateway,
    access_checks.measure_command_misses_in_switches:
        remove_records("deliveries", lambda delivery: delivery.sequence % 10 == 0),
    access_checks.measure_dead_path_report_delay_s:
        change_field("link_reports", "time", lambda report: report.time + 1, step=1),
    grant_checks.measure_grant_change_delay_s:
        change_field("grants", "robots", lambda _: [], step=1),
    numbering_checks.measure_renumbering_duration_s: shift_downlink_numbers,
    numbering_checks.measure_ambiguous_packet_ratio:
        lambda history: replace(history, packets=history.packets * 2),
    timing_checks.measure_reset_delay_s: delay_resets,
    timing_checks.measure_outcome_delay_s:
        change_field("outcomes", "time", lambda outcome: outcome.time + 5),
    timing_checks.measure_missing_writable_ratio: remove_records("events", lambda _: True),
    timing_checks.measure_unrecovered_flow_ratio:
        remove_records("deliveries", lambda delivery: delivery.node == "robot-0"),
    timing_checks.measure_unlogged_read_ratio: swap_log_kinds,
    timing_checks.measure_late_tail_gap_count: remove_tail_gaps,
}
