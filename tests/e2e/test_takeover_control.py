"""Who may command a driven robot, and what its applications learn."""

import contextlib
import re
import signal
import textwrap
from pathlib import Path

import pytest

from daemons import Fleet
from local_clients import ClientGroup, mpdgram
from takeover import Takeover, send_command

STOP_CHANNEL = 9
CAMERA_CHANNEL = 10


@pytest.fixture
def clients():
    with contextlib.closing(ClientGroup()) as group:
        yield group


def test_exempt_channel_reaches_driven_robot(fleet, clients):
    takeover = Takeover(fleet, 1, robot_arguments=[f"--lease-exempt-channel={STOP_CHANNEL}"])
    link = takeover.link
    send_command(takeover.start_operator("alice"), link, b"drive")
    robot = clients.attach_client(link.robot, [STOP_CHANNEL, CAMERA_CHANNEL])
    backend = clients.attach_client(link.gateway)
    lease, = clients.wait_until(lambda: backend.get_events(mpdgram.LeaseChange), "a lease")

    clients.send_until_received(backend, [robot], b"stop", channel=STOP_CHANNEL, peer=lease.peer)

    with contextlib.suppress(mpdgram.RefusedError):
        backend.client.send(b"drive", channel=CAMERA_CHANNEL, peer=lease.peer)
    link.gateway.wait_for_status(
        lambda status: "not_lease_holder" in status["channels"]["dropped"], "the other is refused"
    )


def test_supervisor_keeps_robot_through_restarts(fleet):
    takeover = Takeover(fleet, 1)
    link = takeover.link
    sue = takeover.start_operator("sue")
    send_command(sue, link, b"before")
    takeover.start_operator("bob").wait_for_log("waiting: operator sue")

    for signal_number in (signal.SIGKILL, signal.SIGTERM):
        link.robot.stop(signal_number)
        link.robot.start()
        link.announce_client()
        send_command(sue, link, b"after %d" % signal_number)

    assert "bob" not in link.robot.read_log()
    assert sue.stop() == 0


def test_lease_continues_in_a_process_with_a_later_monotonic_clock(fleet):
    takeover = Takeover(fleet, 1)
    robot = takeover.link.robot
    alice = takeover.start_operator("alice")
    alice.wait_for_log("holding the lease")
    robot.stop(signal.SIGKILL)
    alice.stop(signal.SIGKILL)
    robot.command[:0] = "unshare --map-root-user --time --monotonic=1000 --boottime=1000".split()
    robot.start()
    robot.wait_for_log("operator alice lost the lease, which expired")


def test_robot_learns_which_channels_anyone_reads(fleet, clients):
    takeover = Takeover(fleet, 1)
    camera = clients.attach_client(takeover.link.robot)

    def wait_for_readers(channels):
        def is_reported():
            reports = camera.get_events(mpdgram.ReadChannels)
            return reports and reports[-1].channels == channels

        clients.wait_until(is_reported, f"the channels {channels} are read")

    wait_for_readers({1})
    clients.attach_client(takeover.link.gateway, [STOP_CHANNEL])
    wait_for_readers({1, STOP_CHANNEL})
    alice = takeover.start_operator("alice")
    alice.wait_for_log("holding the lease")
    clients.attach_client(alice, [CAMERA_CHANNEL])
    wait_for_readers({1, STOP_CHANNEL, CAMERA_CHANNEL})
    alice.stop()
    wait_for_readers({1, STOP_CHANNEL})


def test_driven_robot_learns_of_two_readers_that_attach_together(fleet: Fleet,
                                                                 clients: ClientGroup) -> None:
    takeover = Takeover(fleet, 1)
    camera = clients.attach_client(takeover.link.robot)
    backend = clients.attach_client(takeover.link.gateway)
    clients.attach_client(takeover.start_operator("alice"), [CAMERA_CHANNEL])
    clients.wait_until(lambda: backend.get_events(mpdgram.LeaseChange), "a lease")
    clients.wait_until(lambda: any(CAMERA_CHANNEL in report.channels
                                   for report in camera.get_events(mpdgram.ReadChannels)),
                       "the operator reads the camera")

    for _ in range(5):
        report_count = len(camera.get_events(mpdgram.ReadChannels))
        for _ in range(2):
            clients.attach_client(takeover.link.gateway, [CAMERA_CHANNEL])
        clients.wait_until(lambda: len(camera.get_events(mpdgram.ReadChannels)) > report_count,
                           "the new readers are announced")


def test_driven_robot_learns_of_reader_beside_clients_of_all_channels(fleet: Fleet,
                                                                      clients: ClientGroup) -> None:
    takeover = Takeover(fleet, 1)
    camera = clients.attach_client(takeover.link.robot)
    logger = clients.attach_client(takeover.link.gateway, range(256))
    clients.attach_client(takeover.start_operator("alice"), range(256))
    clients.wait_until(lambda: logger.get_events(mpdgram.LeaseChange), "a lease")

    for _ in range(3):
        report_count = len(camera.get_events(mpdgram.ReadChannels))
        clients.attach_client(takeover.link.gateway, [CAMERA_CHANNEL])
        clients.wait_until(lambda: len(camera.get_events(mpdgram.ReadChannels)) > report_count,
                           "the new reader is announced")


def test_new_reader_of_driven_robot_is_announced_only_for_its_channel(fleet: Fleet,
                                                                      clients: ClientGroup) -> None:
    takeover = Takeover(fleet, 1)
    camera = clients.attach_client(takeover.link.robot)
    backend = clients.attach_client(takeover.link.gateway, [STOP_CHANNEL])
    clients.attach_client(takeover.start_operator("alice"), [CAMERA_CHANNEL])
    clients.wait_until(lambda: backend.get_events(mpdgram.LeaseChange), "a lease")
    clients.wait_until(lambda: any(CAMERA_CHANNEL in report.new_channels
                                   for report in camera.get_events(mpdgram.ReadChannels)),
                       "the operator reads the camera")

    report_count = len(camera.get_events(mpdgram.ReadChannels))
    clients.attach_client(takeover.link.gateway, [STOP_CHANNEL])
    clients.wait_until(lambda: any(report.new_channels == {STOP_CHANNEL} for report in
                                   camera.get_events(mpdgram.ReadChannels)[report_count:]),
                       "only the new reader's channel is announced")


def test_planned_move_is_no_reset_for_holder_and_waiting_operator(fleet, clients, real_time):
    takeover = Takeover(fleet, 2)
    operators = []
    for name in ("alice", "bob"):
        operators.append(clients.attach_client(takeover.start_operator(name)))
        clients.wait_until(lambda: operators[-1].get_events(mpdgram.LeaseChange), "a lease")
    robot = clients.attach_client(takeover.link.robot)

    takeover.link.gateway.stop(signal.SIGTERM)

    clients.wait_until(lambda: robot.get_events(mpdgram.Reset), "the end of the move")
    for operator in operators:
        # One report may be of the old connection.
        report_count = len(operator.get_events(mpdgram.LinkQuality)) + 2
        clients.wait_until(lambda: len(operator.get_events(mpdgram.LinkQuality)) >= report_count,
                           "statuses through the new gateway")
        real_time.check_condition(not operator.get_events(mpdgram.Reset), "a move causes no Reset")


@pytest.mark.parametrize("signal_number, is_stopped", [(signal.SIGTERM, False),
                                                       (signal.SIGKILL, True)])
def test_documented_handler_stops_motors_only_for_failure(fleet, clients, signal_number,
                                                          is_stopped):
    manual = (Path(__file__).parents[2] / "docs/reference/python.md").read_text()
    handler = textwrap.dedent(re.search(r"^ +match event:.*?(?=^```)", manual, re.M | re.S).group())
    link = fleet.start_link(2)
    robot = clients.attach_client(link.robot)
    clients.wait_until(lambda: robot.get_events(mpdgram.Connected), "a connection")

    link.gateway.stop(signal_number)

    stops = []
    for event in clients.wait_until(lambda: robot.get_events(mpdgram.Reset), "a reset"):
        exec(handler, {"mpdgram": mpdgram, "event": event, "stop_motors": lambda: stops.append(1)})
    assert bool(stops) == is_stopped


def test_oversized_batch_evicts_no_sequence_number(fleet: Fleet, clients: ClientGroup) -> None:
    takeover = Takeover(fleet, 1)
    alice = takeover.start_operator("alice")
    console = clients.attach_client(alice)
    robot = clients.attach_client(takeover.link.robot, [STOP_CHANNEL])
    clients.send_until_received(console, [robot], b"ready", channel=STOP_CHANNEL)

    def send_unread_command() -> bool:
        with contextlib.suppress(mpdgram.RefusedError):
            console.client.send(b"unread", channel=STOP_CHANNEL, lifetime=2, token=1000)
            return True
        return False

    robot.is_receiving = False
    clients.wait_until(send_unread_command, "the command is accepted")
    with pytest.raises(mpdgram.RefusedError):
        console.client.send_batch([b"x"] * 40_000, channel=STOP_CHANNEL)
    alice.stop(signal.SIGKILL)

    report, = clients.wait_until(
        lambda: [report for report in console.get_events(mpdgram.OutcomeReport)
                 if report.first_token == 1000], "the command's outcome")
    assert report.outcome == mpdgram.Outcome.REFUSED or report.first_sequence is not None
