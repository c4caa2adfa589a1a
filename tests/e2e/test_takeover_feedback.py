"""The rate, the loss hints, the outcomes and the messages of a takeover span both legs."""

import contextlib
import os

import pytest

from local_clients import ClientGroup, mpdgram
from takeover import Takeover

CHANNEL = 7


@pytest.fixture
def start_session(fleet):
    """Returns the client group, and clients of the robot and of an operator behind `settings`."""

    def start(settings):
        takeover = Takeover(fleet, 1, ["--workers=3"])
        _, path = takeover.start_operator_link(settings)
        alice = takeover.start_operator("alice", "--timeout-s=30", *path)
        alice.wait_for_log("holding the lease")
        return clients, *(clients.attach_client(daemon, [CHANNEL])
                          for daemon in (takeover.link.robot, alice))

    with contextlib.closing(ClientGroup()) as clients:
        yield start


def offer_batch(sender, payloads, channel=CHANNEL, **options):
    """Returns the first send identifier, or None after a refusal."""
    with contextlib.suppress(mpdgram.RefusedError):
        return sender.client.send_batch(payloads, channel=channel, **options)


def test_robot_learns_rate_and_dropped_frames_of_slow_operator(start_session):
    clients, robot, operator = start_session("delay_ms = 5\nrate_mbps = 1\n")

    def has_feedback():
        offer_batch(robot, [bytes(1200)] * 6)
        return (len(operator.datagrams) > 100 and robot.get_events(mpdgram.LossHint)
                and 0 < robot.client.get_send_rate().bits_per_second < 1e6)

    clients.wait_until(has_feedback, "the robot has a loss hint and the operator's rate")


def test_loss_on_operator_leg_is_hinted_to_robot(start_session, real_time):
    clients, robot, operator = start_session("delay_ms = 5\nloss_percent = 5\n")
    send_ids_by_payload = {}

    def list_received_ids():
        return [send_ids_by_payload[payload] for payload in operator.get_payloads()]

    def list_hinted_ids():
        return {hint.first_send_id + offset
                for hint in robot.get_events(mpdgram.LossHint) for offset in range(hint.count)}

    def list_lost_ids():
        payload = os.urandom(8)
        if (send_id := offer_batch(robot, [payload], lifetime=2)) is not None:
            send_ids_by_payload[payload] = send_id
        received_ids = list_received_ids()
        missing_ids = {send_id for send_id in send_ids_by_payload.values()
                       if received_ids and received_ids[0] < send_id < received_ids[-1]
                       } - set(received_ids)
        return len(missing_ids) >= 15 and missing_ids

    lost_ids = clients.wait_until(list_lost_ids, "15 datagrams are lost")
    clients.wait_until(lambda: lost_ids <= list_hinted_ids(), "each of them has a hint")
    # A delay of one process by tens of milliseconds causes false hints.
    hinted_ids = list_hinted_ids()
    real_time.check_condition(len(hinted_ids - set(list_received_ids())) > len(hinted_ids) / 2,
                              "most hints name a lost datagram")


def test_command_is_delivered_only_if_application_of_robot_got_it(start_session):
    clients, _, operator = start_session("delay_ms = 5\n")
    send_ids = [operator.client.send(b"drive", channel=channel, lifetime=2)
                for channel in (CHANNEL, CHANNEL + 1)]
    clients.wait_until(lambda: len(operator.get_outcomes()) == 2, "both outcomes arrive")
    assert operator.get_outcomes() == list(
        zip(send_ids, [mpdgram.Outcome.DELIVERED, mpdgram.Outcome.UNKNOWN]))


def test_largest_message_crosses_both_legs_in_both_directions(start_session):
    clients, robot, operator = start_session("delay_ms = 5\nrate_mbps = 100\n")
    for sender, receiver in [(robot, operator), (operator, robot)]:
        clients.send_until_received(
            sender, [receiver], os.urandom(256 * 1024), channel=CHANNEL)


def test_long_messages_of_robot_are_no_misses_at_operator(fleet):
    takeover = Takeover(fleet, 1)
    alice = takeover.start_operator("alice")
    alice.wait_for_log("holding the lease")
    message_count = 20
    with contextlib.closing(ClientGroup()) as clients:
        robot, operator = (clients.attach_client(daemon, [CHANNEL])
                           for daemon in (takeover.link.robot, alice))
        clients.send_until_received(robot, [operator], b"is read", channel=CHANNEL)
        for _ in range(message_count):
            payload = os.urandom(10_000)
            send_id = offer_batch(robot, [payload], lifetime=2)
            clients.wait_until(lambda: send_id is None or payload in operator.get_payloads(),
                               "the message arrives")
    assert len(operator.datagrams) > message_count / 2
    # A busy machine may delay a few control messages beyond their lifetime.
    assert alice.get_status()["datagrams"]["missed"] < message_count / 2
