"""Checks that the holder of a grant commands and observes only what a grant permits."""

from collections.abc import Iterator

from .history import History
from .plan import NODES
from .records import Delivery, Grant
from .timing_checks import Measurement

# A daemon reads its grant or issuers file within a second. A renewal then crosses one leg.
MAX_GRANT_CHANGE_DELAY_S = 1.1


def list_uses(history: History) -> Iterator[tuple[str, Delivery]]:
    """Yield each holder with the commands that it has sent, and the datagrams that it has read."""
    for delivery in history.deliveries:
        if NODES[delivery.node].has_grant:
            yield delivery.node, delivery
        elif NODES[delivery.sender].has_grant and delivery.node == delivery.robot:
            yield delivery.sender, delivery


def is_permitted(grant: Grant, delivery: Delivery) -> bool:
    return grant.permits(delivery.robot, is_driving=delivery.node == delivery.robot)


def check_holder_stays_within_grant(history: History) -> Iterator[str]:
    """A gateway that has missed a renewal may apply an earlier grant, but none that has expired."""
    for holder, delivery in list_uses(history):
        offer_time = history.get_offer_time(delivery)
        if not any(grant.time <= delivery.time and offer_time <= grant.expiry_time
                   and is_permitted(grant, delivery) for grant in history.list_grants(holder)):
            yield f"{delivery} is outside every grant of {holder}"


def measure_grant_change_delay_s(history: History) -> Measurement:
    """On healthy paths, from a narrower grant or an issuer's removal to the last use it forbids."""
    delays = []
    for holder, delivery in list_uses(history):
        offer_time = history.get_offer_time(delivery)
        if offer_time < history.plan.crash_start_time:
            end_time = offer_time
            for grant in reversed(history.list_grants(holder)):
                if grant.time < offer_time:
                    if is_permitted(grant, delivery):
                        break
                    end_time = grant.time
            delays.append(offer_time - min([end_time, *(
                fault.start_time for fault in history.faults
                if (fault.node, fault.kind) == (holder, "REMOVE_ISSUER")
                and fault.start_time < offer_time < fault.end_time)]))
    return Measurement(max(delays, default=0), MAX_GRANT_CHANGE_DELAY_S, len(delays))
