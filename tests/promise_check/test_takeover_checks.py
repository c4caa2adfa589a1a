"""The checks of a takeover detect one wrong record, also where no outcome names the datagram."""

from dataclasses import replace

import pytest

from sample_history import build_history
from tools.promise_check import (control_checks, delivery_checks, log_reader, move_checks,
                                 outcome_checks, receipt_checks, records, relay_checks)
from tools.promise_check.history import get_incoming_stream
from tools.promise_check.plan import LEASED_ROBOT, SUPERVISOR, SWITCHED_ROBOTS


@pytest.fixture(scope="module")
def history():
    return build_history()


def find_delivery(history, node, sender, index=0):
    return [delivery for delivery in history.deliveries
            if (delivery.node, delivery.sender) == (node, sender)][index]


def replace_record(history, list_name, record, **changes):
    return replace(history, **{list_name: [
        other._replace(**changes) if other is record else other
        for other in getattr(history, list_name)]})


def is_entry_of(entry, delivery):
    return (entry.connection[:3], entry.sequence) == (delivery[:3], delivery.sequence) and (
        entry.kind in (log_reader.DELIVERED, log_reader.FORWARDED))


def count_violations(check, history):
    return len(list(check(history)))


@pytest.mark.parametrize("sender", [SUPERVISOR, "gateway-2"])
def test_datagram_of_udp_sender_is_compared_with_the_driven_robots_log(history, sender):
    delivery = find_delivery(history, LEASED_ROBOT, sender, index=-1)
    logged_as_gap = replace(history, log_entries={
        entry._replace(kind=log_reader.GAP) if is_entry_of(entry, delivery) else entry
        for entry in history.log_entries})
    assert count_violations(outcome_checks.check_log_is_accurate, logged_as_gap) == 1
    unlogged = replace(history, log_entries={
        entry for entry in history.log_entries if not is_entry_of(entry, delivery)})
    assert receipt_checks.list_unlogged_reads(unlogged) == [delivery]
    late = replace_record(history, "deliveries", delivery, time=delivery.time + 0.05)
    assert count_violations(receipt_checks.check_forwarded_was_sent_in_time, late) == 1


def test_outcome_must_name_the_packet_of_a_driven_robots_datagram(history):
    delivery = find_delivery(history, SWITCHED_ROBOTS[0], "gateway-3", index=-1)
    outcome = records.Outcome("gateway-3", *delivery[1:4], 3, 1, "delivered", delivery.time)
    history = replace(history, outcomes=[*history.outcomes, outcome], send_results=[
        result._replace(send_id=1) if result.payload_id == delivery.payload_id else result
        for result in history.send_results])
    assert count_violations(outcome_checks.check_acknowledged_was_received, history) == 0
    lower = replace_record(history, "outcomes", outcome, sequence=outcome.sequence - 1)
    assert count_violations(outcome_checks.check_acknowledged_was_received, lower) == 1


def test_unread_datagram_of_similar_size_excuses_no_resolution(history):
    delivery = find_delivery(history, "gateway-2", LEASED_ROBOT)
    offer = history.offers_by_payload[delivery.payload_id]
    unread = offer._replace(payload_id=1, size=offer.size - 5)
    mutated = replace(
        history, offers=[*history.offers, unread],
        send_results=[*history.send_results,
                      history.results_by_payload[offer.payload_id]._replace(payload_id=1)],
        relayed_datagrams={log_reader.RelayedDatagram(*delivery[1:4])},
        resolutions={(get_incoming_stream(delivery), delivery.sequence): "not_delivered"})
    assert count_violations(relay_checks.check_reconciled_relayed_datagrams, mutated) == 1


def test_datagram_reaches_one_driver(history):
    copy = find_delivery(history, SUPERVISOR, LEASED_ROBOT)._replace(node="operator-0")
    mutated = replace(history, deliveries=[*history.deliveries, copy])
    assert count_violations(delivery_checks.check_no_duplicate, mutated) == 1


def test_new_lease_lasts_from_the_handover_of_the_previous_command(history):
    """The supervisor was granted the lease after 0.9 s, so it has it at 3.3 s."""
    template = find_delivery(history, LEASED_ROBOT, SUPERVISOR)
    commands = [("gateway-2", 0, 0.9), (SUPERVISOR, 1, 1.1), ("operator-0", 3.2, 3.3)]
    mutated = replace(
        history, faults=[],
        offers=[history.offers[0]._replace(payload_id=index, time=offer_time + 10)
                for index, (_, offer_time, _) in enumerate(commands)],
        deliveries=[template._replace(payload_id=index, sender=sender, time=time + 10)
                    for index, (sender, _, time) in enumerate(commands)])
    assert count_violations(control_checks.check_lease_is_exclusive, mutated) == 1


def test_gap_of_a_relayed_loss_must_not_be_late(history):
    gap = next(gap for gap in history.gaps if gap.node == LEASED_ROBOT)
    mutated = replace_record(history, "gaps", gap, time=gap.time + 4)
    assert count_violations(relay_checks.check_relayed_losses_have_gaps, mutated) == 1


def test_loss_at_the_edge_of_a_lease_needs_a_gap(history):
    robot = SWITCHED_ROBOTS[0]
    lost = find_delivery(history, robot, "station-0", index=1)
    call = records.AccessCall("station-0", "acquire", robot, True, lost.time, lost.time)
    mutated = replace(
        history, access_calls=[*history.access_calls, call], exits=[], events=[], gaps=[],
        deliveries=[delivery for delivery in history.deliveries if delivery is not lost])
    baseline = replace(mutated, deliveries=history.deliveries)
    assert (count_violations(relay_checks.check_relayed_losses_have_gaps, mutated)
            == count_violations(relay_checks.check_relayed_losses_have_gaps, baseline) + 1)


def test_planned_move_ends_no_connection_of_an_operator(history):
    reset = next(event for event in history.events
                 if (event.node, event.kind) == ("station-0", "reset"))
    newer = reset._replace(epoch=reset.epoch + 50, is_planned_move=False)
    mutated = replace_record(history, "events", reset, is_planned_move=True)
    mutated.events.extend([newer._replace(kind="connected", time=reset.time - 0.02),
                           newer._replace(time=reset.time - 0.01)])
    assert count_violations(relay_checks.check_operator_event_order, mutated) > 0


@pytest.mark.parametrize("has_call, reset_flags, is_valid", [
    (True, [True], True), (False, [True], False), (True, [False], False), (True, [], False)])
def test_only_a_takeover_replaces_a_connection_of_an_operator(history, has_call, reset_flags,
                                                              is_valid):
    start = records.ConnectionEvent("station-0", LEASED_ROBOT, 1, 0, "", "connected", 1, False)
    events = [start, start._replace(epoch=2, time=2),
              *(start._replace(kind="reset", time=3, is_planned_move=flag) for flag in reset_flags)]
    calls = [records.AccessCall(start.node, "acquire", start.robot, True, 1.9, 1.95)] * has_call
    mutated = replace(history, events=events, gaps=[], outcomes=[], client_kills=[],
                      access_calls=calls)
    assert (count_violations(relay_checks.check_operator_event_order, mutated) == 0) == is_valid


@pytest.mark.parametrize("call_time, reset_time, is_valid", [
    (99.9, 100.1, True), (1, 100.1, False), (99.9, 150, False)])
def test_takeover_replaces_a_connection_promptly(history, call_time, reset_time, is_valid):
    start = records.ConnectionEvent("station-0", LEASED_ROBOT, 1, 0, "", "connected", 0, False)
    events = [start, start._replace(epoch=2, time=100),
              start._replace(kind="reset", time=reset_time, is_planned_move=True)]
    call = records.AccessCall(start.node, "acquire", start.robot, True, call_time, call_time)
    deliveries = [history.deliveries[0]._replace(node=start.node, time=time) for time in range(200)]
    mutated = replace(history, events=events, gaps=[], outcomes=[], client_kills=[],
                      access_calls=[call], deliveries=deliveries)
    assert (count_violations(relay_checks.check_operator_event_order, mutated) == 0) == is_valid


@pytest.mark.parametrize("node, action", [
    ("observer-0", "observe"), ("station-0", "acquire"), ("station-1", "acquire")])
def test_rolling_restart_must_not_reset_a_long_lived_operator(history, node, action):
    robot = SWITCHED_ROBOTS[1]
    calls = [records.AccessCall(node, action, robot, True, 22, 22.01)]
    reset = records.ConnectionEvent(node, robot, 1, 0, robot, "reset", 25, False)
    mutated = replace(history, access_calls=calls, events=[*history.events, reset])
    assert not move_checks.measure_unplanned_resets_in_rolling_restart(mutated).is_within_limit()
    cancellation = records.AccessCall(
        node, "unobserve" if action == "observe" else "acquire",
        robot if action == "observe" else SWITCHED_ROBOTS[0], True, 24.9, 24.91)
    cancelled = replace(mutated, access_calls=[*calls, cancellation])
    assert move_checks.measure_unplanned_resets_in_rolling_restart(cancelled).is_within_limit()
