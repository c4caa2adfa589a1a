"""An operator's applications get the robot's stream with the guarantees of one connection."""

import contextlib
import shutil
import signal

import pytest

from local_clients import ClientGroup, mpdgram
from takeover import Takeover

CHANNEL = 7


@pytest.fixture
def clients():
    with contextlib.closing(ClientGroup()) as group:
        yield group


def test_epoch_does_not_decrease_after_operator_crashes_and_loses_its_disk(fleet, clients):
    takeover = Takeover(fleet, 1)
    alice = takeover.start_operator("alice")
    robot, viewer = (clients.attach_client(daemon, [CHANNEL])
                     for daemon in (takeover.link.robot, alice))
    clients.send_until_received(robot, [viewer], b"first", channel=CHANNEL)

    alice.popen.send_signal(signal.SIGSTOP)
    takeover.link.gateway.wait_for_log("timeout")
    alice.popen.send_signal(signal.SIGCONT)
    clients.wait_until(lambda: viewer.get_events(mpdgram.Reset), "the operator's leg is reset")
    clients.send_until_received(robot, [viewer], b"second", channel=CHANNEL)
    alice.stop(signal.SIGKILL)
    shutil.rmtree(alice.state_directory)
    takeover.start_operator("alice")
    clients.send_until_received(robot, [viewer], b"third", channel=CHANNEL)

    epochs = [datagram.epoch for datagram in viewer.datagrams]
    assert epochs == sorted(epochs) and epochs[0] < epochs[-1]


def test_new_reader_gets_first_answer_or_gap(fleet, clients):
    takeover = Takeover(fleet, 1)
    alice = takeover.start_operator("alice")
    robot = clients.attach_client(takeover.link.robot, [CHANNEL])
    for channel in range(10, 16):
        console = clients.attach_client(alice, [channel])
        clients.send_until_received(console, [robot], bytes([channel]), channel=CHANNEL)
        robot.client.send(b"answer", channel=channel, lifetime=2)
        clients.wait_until(lambda: console.datagrams or console.get_events(mpdgram.Gap),
                           "the answer arrives or is in a gap")


def test_largest_message_passes_in_both_directions(fleet, clients):
    takeover = Takeover(fleet, 1)
    robot, console = (clients.attach_client(daemon, [CHANNEL])
                      for daemon in (takeover.link.robot, takeover.start_operator("alice")))
    for sender, receiver in ((robot, console), (console, robot)):
        clients.send_until_received(sender, [receiver], b"ready", channel=CHANNEL)
        clients.send_until_received(sender, [receiver], bytes(262_208), channel=CHANNEL)
        with pytest.raises(mpdgram.RefusedError) as refusal:
            sender.client.send(bytes(262_209), channel=CHANNEL, lifetime=2)
        assert refusal.value.reason == mpdgram.RefusalReason.TOO_LARGE
