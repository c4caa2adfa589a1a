"""Each check of tools/promise_check accepts a correct history, and detects its mutation."""

import inspect
import pkgutil
from dataclasses import replace
from importlib import import_module

import pytest

from sample_history import build_history
from tools import promise_check
from tools.promise_check.catalog import PROVISIONAL_CHECKS, SAFETY_CHECKS, TIMING_CHECKS
from tools.promise_check.delivery_checks import check_gaps_are_complete
from tools.promise_check.move_checks import measure_load_imbalance
from tools.promise_check.packet_matching import CONTROL_CHANNEL
from tools.promise_check.plan import ApplicationKind
from tools.promise_check.report import ExitStatus, check_history
from tools.promise_check.timing_checks import measure_stall_detection_delay_s


@pytest.fixture(scope="module")
def history():
    return build_history()


@pytest.mark.parametrize("check", SAFETY_CHECKS | PROVISIONAL_CHECKS)
def test_safety_check_detects_only_its_mutation(history, check):
    assert list(check(history)) == []
    assert list(check((SAFETY_CHECKS | PROVISIONAL_CHECKS)[check](history))) != []


@pytest.mark.parametrize("measure", TIMING_CHECKS)
def test_timing_check_detects_only_its_mutation(history, measure):
    result = measure(history)
    assert result.is_within_limit() and result.sample_count > 0
    assert not measure(TIMING_CHECKS[measure](history)).is_within_limit()


def test_exec_needs_a_gap_unless_the_daemon_can_have_exited_before_the_report(history):
    assert history.plan.get_application_kind("robot-6") == ApplicationKind.EXEC
    without_gap = replace(history, gaps=[gap for gap in history.gaps if gap.node != "robot-6"])
    assert len(list(check_gaps_are_complete(without_gap))) == 1
    read_late = replace(without_gap, deliveries=[
        delivery._replace(receipt_time=history.shutdown_time) for delivery in history.deliveries])
    assert list(check_gaps_are_complete(read_late)) == []


def test_catalog_has_every_check():
    modules = [import_module(f"{promise_check.__name__}.{module.name}")
               for module in pkgutil.iter_modules(promise_check.__path__)
               if module.name.endswith("_checks")]
    checks = {function for module in modules
              for name, function in inspect.getmembers(module, inspect.isfunction)
              if name.startswith(("check_", "measure_"))
              and list(inspect.signature(function).parameters) == ["history"]}
    assert checks == {*SAFETY_CHECKS, *PROVISIONAL_CHECKS, *TIMING_CHECKS}


@pytest.mark.parametrize("is_safety_only", [False, True])
def test_violation_fails_the_run(history, is_safety_only):
    assert check_history(history, is_safety_only) == ExitStatus.PASSED
    mutated = replace(history, deliveries=history.deliveries * 2)
    assert check_history(mutated, is_safety_only) == ExitStatus.SAFETY_VIOLATED


def test_unexercised_check_invalidates_only_a_run_with_timing_checks(history):
    without_preemption = replace(history, deliveries=[
        delivery for delivery in history.deliveries
        if delivery.sender != "supervisor" or delivery.time < 102], command_entries={
            entry for entry in history.command_entries
            if (entry.robot, entry.sequence) in history.commands_by_sequence}, packets=[
                packet for packet in history.packets
                if packet.channel != CONTROL_CHANNEL or not 102 < packet.time < 108])
    assert check_history(without_preemption, is_safety_only=True) == ExitStatus.PASSED
    assert check_history(without_preemption, is_safety_only=False) == ExitStatus.INVALID_RUN


@pytest.mark.parametrize("size, duration_s, is_within_limit", [
    (600, 0.09, True), (600, 0.15, False), (9000, 0.19, True), (9000, 0.21, False)])
def test_only_a_burst_doubles_the_stall_timeout(history, size, duration_s, is_within_limit):
    first, second, *_ = (delivery for delivery in history.deliveries if delivery.node == "robot-5")
    stalled = replace(
        history, offers=[offer._replace(size=size) for offer in history.offers],
        deliveries=[first._replace(time=50.1), second._replace(time=50.1 + duration_s)])
    assert measure_stall_detection_delay_s(stalled).is_within_limit() == is_within_limit


@pytest.mark.parametrize("gateway_indices, large_robot_count, is_within_limit", [
    ("0001112223", 0, False), ("0011223344", 0, True),
    ("0112233444", 1, True), ("0011223344", 1, False), ("0012233444", 2, False)])
def test_balance_needs_every_move_that_reduces_a_high_load(
        history, gateway_indices, large_robot_count, is_within_limit):
    placed = replace(history, deliveries=[], events=[
        history.events[0]._replace(node=f"robot-{index}", robot=f"robot-{index}",
                                   peer=f"gateway-{gateway_index}")
        for index, gateway_index in enumerate(gateway_indices)], packets=[
        history.packets[0]._replace(node=f"robot-{index}", time=history.plan.fault_end_time - 1)
        for index in range(large_robot_count)] * 5000)
    assert measure_load_imbalance(placed).is_within_limit() == is_within_limit
