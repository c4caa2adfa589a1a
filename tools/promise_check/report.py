"""Runs the checks on a history, and prints the results."""

import enum
from collections import Counter

from .catalog import PROVISIONAL_CHECKS, SAFETY_CHECKS, TIMING_CHECKS
from .history import History

MAX_EXAMPLE_COUNT = 3


class ExitStatus(enum.IntEnum):
    """Of several failures, the one with the lowest value is the result."""

    PASSED = 0
    SAFETY_VIOLATED = 1
    INVALID_RUN = 2
    TIMING_MISSED = 3


def print_counts(history: History) -> None:
    print(f"seed {history.plan.seed}: {len(history.offers)} offered, {len(history.packets)} "
          f"transmitted, {len(history.deliveries)} delivered, {len(history.gaps)} in gaps")
    for title, values in {
        "faults": [fault.kind.lower() for fault in history.faults],
        "events": [event.kind for event in history.events],
        "calls": [call.action for call in history.access_calls if call.is_accepted],
        "grants": [grant.role for grant in history.grants],
        "refusals": [result.refusal for result in history.send_results if result.refusal],
        "outcomes": [outcome.outcome for outcome in history.outcomes],
        "reconciled": list(history.resolutions.values()),
    }.items():
        counts = sorted(Counter(values).items())
        print(f"{title}: " + ", ".join(f"{name} {count}" for name, count in counts))


def report_check(name: str, detail: str, status: ExitStatus, detects_mutation: bool) -> ExitStatus:
    if status == ExitStatus.PASSED and not detects_mutation:
        status, detail = ExitStatus.INVALID_RUN, "the check did not detect its mutation"
    print(f"{status.name:16}{name.partition('_')[2]:38}{detail}", flush=True)
    return status


def check_history(history: History, is_safety_only: bool) -> ExitStatus:
    print_counts(history)
    statuses = set()
    for check, mutate in (SAFETY_CHECKS | ({} if is_safety_only else PROVISIONAL_CHECKS)).items():
        violations = list(check(history))
        status = ExitStatus.SAFETY_VIOLATED if violations else ExitStatus.PASSED
        statuses.add(report_check(check.__name__, f"{len(violations)} violations", status,
                                  is_safety_only or any(check(mutate(history)))))
        for violation in violations[:MAX_EXAMPLE_COUNT]:
            print(f"    {violation}")
    for measure, mutate in () if is_safety_only else TIMING_CHECKS.items():
        result = measure(history)
        status = ExitStatus.PASSED if result.is_within_limit() else ExitStatus.TIMING_MISSED
        detail = f"{result.value:.3g}, limit {result.limit:g}, {result.sample_count} samples"
        statuses.add(report_check(
            measure.__name__, detail, status, not measure(mutate(history)).is_within_limit()))
    return min(statuses - {ExitStatus.PASSED}, default=ExitStatus.PASSED)
