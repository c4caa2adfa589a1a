"""Every daemon of a takeover reports what does not arrive, with the cause and the remedy."""

import contextlib
import itertools
import re
import signal
import time

import pytest

from daemons import Daemon, Fleet, UdpApplication
from local_clients import ClientGroup
from takeover import Takeover, has_cause, send_command, send_until


def wait_for_cause(takeover, operator, *texts):
    link = takeover.link
    daemons = [operator, link.gateway, link.robot]
    send_until(
        lambda: all(has_cause(daemon, *texts) for daemon in daemons), f"every status has {texts}",
        (operator.console, operator.command_address, b"drive"),
        (link.client, link.robot_address, b"video"),
    )
    for daemon in daemons:
        daemon.wait_for_log(texts[-1])


def test_takeover_is_refused_unless_lifetime_covers_both_legs(fleet):
    takeover = Takeover(fleet, 1)
    _, path = takeover.start_operator_link("delay_ms = 80\n")

    alice = takeover.start_operator("alice", "--timeout-s=4", *path)

    assert alice.wait_for_exit() == 1
    error = alice.read_log().partition("cannot take over r1")[2]
    assert "the round trips of both legs" in error and "clock_error_ms" in error
    assert "lease" not in takeover.link.robot.read_log()

    bob = takeover.start_operator("bob", "--timeout-s=30", *path, fields=",lifetime_ms=1000")
    send_command(bob, takeover.link, b"drive")
    wait_for_cause(takeover, bob, "datagrams to the operator did not arrive", "clock_error_ms")


def test_takeover_starts_at_round_trip_above_500_ms(fleet: Fleet) -> None:
    takeover = Takeover(fleet, 1)
    _, path = takeover.start_operator_link("delay_ms = 300\n")

    alice = takeover.start_operator("alice", "--timeout-s=30", *path, fields=",lifetime_ms=2000")

    send_command(alice, takeover.link, b"drive")


def test_takeover_is_refused_if_only_commands_are_too_slow(fleet: Fleet) -> None:
    clock_error = "--clock-error-ms=1"
    takeover = Takeover(fleet, 1, [clock_error], [clock_error])
    _, path = takeover.start_operator_link("up = {delay_ms = 200}\ndown = {delay_ms = 10}\n")

    sue = takeover.start_operator("sue", "--timeout-s=4", clock_error, *path)

    assert sue.wait_for_exit() == 1
    assert "the round trips of both legs" in sue.read_log()
    assert "lease" not in takeover.link.robot.read_log()


def test_distance_that_grows_during_takeover_is_reported(fleet):
    takeover = Takeover(fleet, 1)
    emulator, path = takeover.start_operator_link(
        'delay_ms = 5\n[[event]]\nat_s = 0.1\npath = "home"\ndelay_ms = 80\n'
    )
    alice = takeover.start_operator("alice", "--timeout-s=30", *path, fields=",lifetime_ms=70")
    send_command(alice, takeover.link, b"before")

    emulator.send_signal(signal.SIGUSR1)

    wait_for_cause(takeover, alice, "commands did not arrive", "raise lifetime_ms")


def test_commands_without_application_on_robot_are_reported(fleet):
    takeover = Takeover(fleet, 1)
    address = fleet.allocate_address()
    alice = takeover.start_operator("alice", "--timeout-s=30", f"--channel=id=2,listen={address}")
    alice.command_address = address
    wait_for_cause(takeover, alice, "commands did not arrive", "no application on the robot")


def test_stalled_viewer_is_reported_by_every_daemon(fleet: Fleet) -> None:
    takeover = Takeover(fleet, 1)
    alice, link = takeover.start_operator("alice"), takeover.link
    send_command(alice, link, b"drive")
    send_until(lambda: all(has_cause(daemon, "no application on the operator station reads")
                           for daemon in (alice, link.gateway, link.robot)),
               "every status has the cause", (link.client, link.robot_address, bytes(1000)))


def find_max_miss_percent(operator: Daemon, *streams: tuple[UdpApplication, str, bytes]) -> int:
    """Sends `streams` for 6 s. Returns the largest share that the operator's status then has."""
    end_time = time.monotonic() + 6
    send_until(lambda: time.monotonic() > end_time, "the end of the streams", *streams)
    return get_max_miss_percent(operator)


def get_max_miss_percent(operator: Daemon) -> int:
    return max(map(int, re.findall(r"(\d+)% of the .*? did not arrive", operator.run_status())),
               default=0)


def test_stalled_client_beside_working_application_misses_no_command(fleet: Fleet) -> None:
    takeover = Takeover(fleet, 1)
    alice, link = takeover.start_operator("alice", fields=",lifetime_ms=1000"), takeover.link
    send_command(alice, link, b"drive")
    with contextlib.closing(ClientGroup()) as clients:
        clients.attach_client(link.robot, [1])
        assert find_max_miss_percent(alice, (alice.console, alice.command_address, b"drive"),
                                     (link.client, link.robot_address, b"state")) < 30


@pytest.mark.parametrize("impairment", ["loss_percent = 2", "rate_mbps = 0.3"])
def test_channel_that_operator_does_not_read_adds_no_misses(fleet: Fleet, impairment: str) -> None:
    key, operator_key = fleet.authorize_robot("r1"), fleet.authorize_operator("alice")
    gateway, address = fleet.start_gateway(), fleet.allocate_address()
    _, paths = fleet.start_emulator(f'[[path]]\nname = "lte"\ndelay_ms = 5\n{impairment}\n',
                                    [gateway])
    fleet.start_robot(key, [gateway], *paths, f"--channel=id=2,listen={address},priority=low")
    alice = fleet.start_operator(operator_key, "r1", [gateway], "--timeout-s=30",
                                 f"--channel=id=1,listen={fleet.allocate_address()}")
    alice.wait_for_log("holding the lease")
    camera_stream = (fleet.open_application(), address, bytes(1000))
    assert find_max_miss_percent(alice, camera_stream, camera_stream) < 30


def test_loss_of_read_messages_is_not_diluted_by_unread_channel(fleet: Fleet) -> None:
    """The path loses 90% of the messages, which have 44 packets, and 5% of the other datagrams."""
    key, operator_key = fleet.authorize_robot("r1"), fleet.authorize_operator("alice")
    gateway, viewer = fleet.start_gateway(), fleet.open_application()
    scan_address, state_address = fleet.allocate_address(), fleet.allocate_address()
    _, paths = fleet.start_emulator('[[path]]\nname = "lte"\ndelay_ms = 5\nloss_percent = 5\n',
                                    [gateway])
    fleet.start_robot(key, [gateway], *paths, f"--channel=id=2,listen={state_address}",
                      f"--channel=id=1,listen={scan_address},lifetime_ms=500")
    alice = fleet.start_operator(operator_key, "r1", [gateway], "--timeout-s=30",
                                 f"--channel=id=1,forward={viewer.address}")
    alice.wait_for_log("holding the lease")
    sensor, round_indices = fleet.open_application(), itertools.count()

    def send_scan_and_check_share() -> bool:
        viewer.receive_payloads()
        if next(round_indices) % 20 != 0:
            return False
        sensor.send_datagram(bytes(60_000), scan_address)
        return get_max_miss_percent(alice) >= 60

    send_until(send_scan_and_check_share, "the missed share is 60%",
               (sensor, state_address, b"state"))


def test_robot_without_lease_support_is_named_as_cause(fleet, mpdgram_binary):
    robot_key, operator_key = fleet.authorize_robot("r1"), fleet.authorize_operator("alice")
    gateway = fleet.start_gateway("--workers=2")
    fleet.start_process(
        "robot", mpdgram_binary.parent / "examples" / "safe_stop", robot_key.path,
        fleet.directory / "robot", gateway.key.public_key, gateway.address, "lo",
    )
    operator = fleet.start_operator(operator_key, "r1", [gateway], "--timeout-s=30")
    operator.wait_for_log("does not answer lease requests")
