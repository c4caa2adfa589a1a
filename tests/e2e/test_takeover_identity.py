"""A takeover stays with one robot, and a robot with one operator."""

import itertools
import signal
import subprocess

import pytest

from daemons import Fleet, send_until_received, wait_until
from takeover import Takeover, has_cause, send_command, send_until

DUPLICATE_CAUSE = "two running robots use"
SECOND_PROCESS_CAUSE = "a second running process uses"


def start_clone(takeover, gateway, is_connection_expected=True):
    return takeover.start_other_robot(takeover.link.robot.key._replace(name="clone"), [gateway],
                                      is_connection_expected)


def find_other_gateway(link):
    """Returns the robot's own gateway if there is no other."""
    return next((item for item in link.gateways if item is not link.gateway), link.gateway)


def check_isolation_until(is_done, description, link, operator, other_robot):
    send_until(
        is_done, description,
        (operator.console, operator.command_address, b"drive"),
        (link.client, link.robot_address, b"video"),
        (other_robot.application, other_robot.uplink_address, b"other video"),
    )
    other_robot.application.receive_payloads(0.2)
    assert other_robot.application.history == []
    assert b"other video" not in operator.console.history
    assert "acquired the lease" not in other_robot.read_log()


def test_clone_gets_no_command_and_is_reported_everywhere(fleet):
    takeover = Takeover(fleet, 2)
    link, alice = takeover.link, takeover.start_operator("alice")
    send_command(alice, link, b"before")

    clone = start_clone(takeover, find_other_gateway(link))

    daemons = [alice, link.robot, clone, *link.gateways]
    check_isolation_until(
        lambda: b"drive" in link.client.history
        and all(DUPLICATE_CAUSE in daemon.read_log() for daemon in daemons),
        "every daemon logs the duplicate", link, alice, clone,
    )
    assert all(has_cause(daemon, DUPLICATE_CAUSE) for daemon in daemons)


def test_rejected_clone_gets_no_command_and_is_reported_everywhere(fleet: Fleet) -> None:
    takeover = Takeover(fleet, 1)
    link, alice = takeover.link, takeover.start_operator("alice")
    send_command(alice, link, b"before")

    clone = start_clone(takeover, link.gateway, is_connection_expected=False)

    def is_reported() -> bool:
        if ": connected" in clone.read_log():  # The robot has stalled, and seemed to have crashed.
            return "duplicate_key" in link.robot.read_log()
        return (b"drive" in link.client.history and has_cause(clone, "duplicate_key")
                and all(DUPLICATE_CAUSE in daemon.read_log() and has_cause(daemon, DUPLICATE_CAUSE)
                        for daemon in [alice, link.robot, link.gateway]))

    check_isolation_until(is_reported, "every daemon reports the duplicate", link, alice, clone)


def test_clone_at_a_gateway_that_answers_late_ends_the_takeover(fleet: Fleet) -> None:
    takeover = Takeover(fleet, 2)
    link, late_gateway = takeover.link, find_other_gateway(takeover.link)
    clone = start_clone(takeover, late_gateway)
    late_gateway.popen.send_signal(signal.SIGSTOP)
    clone.popen.send_signal(signal.SIGSTOP)  # It would move to the other gateway.
    alice = takeover.start_operator("alice")
    send_command(alice, link, b"drive")
    alice.popen.send_signal(signal.SIGSTOP)
    for process in (late_gateway, clone):
        process.popen.send_signal(signal.SIGCONT)
    send_until_received(clone.application, clone.uplink_address, link.server, b"connected")
    alice.popen.send_signal(signal.SIGCONT)

    check_isolation_until(alice.popen.poll, "the operator fails", link, alice, clone)
    assert f"has ended: {DUPLICATE_CAUSE}" in alice.read_log()


def test_clone_at_the_same_gateway_is_reported_without_operator(fleet):
    takeover = Takeover(fleet, 1)
    link = takeover.link
    clone = start_clone(takeover, link.gateway, is_connection_expected=False)
    # After a stall of the host, either robot may have the connection.
    wait_until(lambda: any("duplicate_key" in robot.read_log() for robot in [link.robot, clone]),
               "a robot is rejected")
    link.gateway.wait_for_log(SECOND_PROCESS_CAUSE)
    wait_until(lambda: has_cause(link.gateway, SECOND_PROCESS_CAUSE), "the status has the cause")


def test_second_operator_process_with_the_same_key_is_told_the_cause(fleet: Fleet) -> None:
    takeover = Takeover(fleet, 1)
    first = takeover.start_operator("alice")
    send_command(first, takeover.link, b"before")
    takeover.keys["copy"] = takeover.keys["alice"]._replace(name="copy")
    second = takeover.start_operator("copy")
    wait_until(lambda: any("another running process uses this" in operator.read_log()
                           for operator in [first, second]), "an operator is rejected")
    takeover.link.gateway.wait_for_log(SECOND_PROCESS_CAUSE)


def test_clone_does_not_inherit_takeover_of_crashed_robot(fleet):
    takeover = Takeover(fleet, 1)
    link, alice = takeover.link, takeover.start_operator("alice")
    send_command(alice, link, b"before")

    link.robot.stop(signal.SIGKILL)
    clone = start_clone(takeover, link.gateway)

    check_isolation_until(alice.popen.poll, "the operator fails", link, alice, clone)
    assert "another robot answers as r1" in alice.read_log()


def test_takeover_survives_restart_under_another_host_name(fleet: Fleet) -> None:
    prefix = ["unshare", "--map-current-user", "--keep-caps", "--uts",
              "sh", "-c", 'hostname renamed && exec "$@"', "sh"]
    if subprocess.run([*prefix, "true"], capture_output=True).returncode != 0:
        pytest.skip("this host cannot create a UTS namespace")
    takeover = Takeover(fleet, 1)
    link, alice = takeover.link, takeover.start_operator("alice")
    send_command(alice, link, b"before")

    link.robot.stop()
    link.robot.command = [*prefix, *link.robot.command]
    link.robot.start()

    link.robot.wait_for_log("started with public key")
    link.announce_client()
    send_command(alice, link, b"after")


def test_takeover_survives_restart_in_a_new_container(fleet: Fleet) -> None:
    """Each start mounts the same volume below a new root file system."""
    unshare = ["unshare", "--map-current-user", "--keep-caps", "--mount"]
    if subprocess.run([*unshare, "true"], capture_output=True).returncode != 0:
        pytest.skip("this host cannot create a mount namespace")
    takeover = Takeover(fleet, 1)
    link, root = takeover.link, fleet.directory / "root"
    root.mkdir()
    volume = link.robot.state_directory
    command = [part.replace(str(volume), f"{root}/container/state") for part in link.robot.command]

    def restart_robot(inode_offset: int) -> None:
        link.robot.stop()
        script = (f"mount -t tmpfs tmpfs {root}; cd {root}; touch $(seq {inode_offset}); "
                  f'mkdir -p container/state; mount --bind {volume} container/state; exec "$@"')
        link.robot.command = [*unshare, "sh", "-ec", script, "sh", *command]
        link.robot.start()
        link.robot.wait_for_log("started with public key")
        link.announce_client()

    restart_robot(1)
    alice = takeover.start_operator("alice")
    send_command(alice, link, b"before")
    restart_robot(2)
    send_command(alice, link, b"after")


def test_swapped_keys_do_not_redirect_takeover(fleet):
    other_key = fleet.authorize_robot("r2")
    takeover = Takeover(fleet, 1)
    link, alice = takeover.link, takeover.start_operator("alice")
    other_robot = takeover.start_other_robot(other_key, link.gateways)
    send_command(alice, link, b"before")

    fleet.robots_path.write_text(f"r1 {other_key.public_key}\nr2 {link.robot.key.public_key}\n")

    check_isolation_until(alice.popen.poll, "the operator fails", link, alice, other_robot)
    assert "reassigned in the robots file" in alice.read_log()


def test_supervisor_preempts_operator_without_overlap_but_no_supervisor(fleet):
    takeover = Takeover(fleet, 2, ["--workers=3"], ["--lease-ms=60000"])
    link, alice = takeover.link, takeover.start_operator("alice")
    send_command(alice, link, b"alice")

    sue = takeover.start_operator("sue")
    send_until(
        lambda: alice.popen.poll() and b"sue" in link.client.history, "the supervisor drives",
        (alice.console, alice.command_address, b"alice"),
        (sue.console, sue.command_address, b"sue"),
        (link.client, link.robot_address, b"video"),
    )

    assert [sender for sender, _ in itertools.groupby(link.client.history)] == [b"alice", b"sue"]
    assert "the lease of r1 was taken by supervisor sue" in alice.read_log()
    assert "operator alice lost the lease to a supervisor" in link.robot.read_log()
    sam = takeover.start_operator("sam")
    wait_until(lambda: has_cause(sam, "sue holds its lease"), "the second supervisor waits")
    sam.wait_for_log("waiting: operator sue")
    assert "sam" not in link.robot.read_log().split()
