"""Every daemon of a takeover reports what does not arrive, with the cause and the remedy."""

import signal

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


def test_robot_without_lease_support_is_named_as_cause(fleet, mpdgram_binary):
    robot_key, operator_key = fleet.authorize_robot("r1"), fleet.authorize_operator("alice")
    gateway = fleet.start_gateway("--workers=2")
    fleet.start_process(
        "robot", mpdgram_binary.parent / "examples" / "safe_stop", robot_key.path,
        fleet.directory / "robot", gateway.key.public_key, gateway.address, "lo",
    )
    operator = fleet.start_operator(operator_key, "r1", [gateway], "--timeout-s=30")
    operator.wait_for_log("does not answer lease requests")
