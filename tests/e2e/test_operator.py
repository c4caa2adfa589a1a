"""An operator's takeover of a robot, through gateways with several workers."""

import contextlib
import os
import shutil
import signal
import time

import pytest

from daemons import Fleet, parse_record, send_until_received, wait_for_record, wait_until
from namespaces import Network
from takeover import Takeover, send_command


@pytest.fixture
def takeover(fleet):
    """The lease outlasts stalls of the host."""
    return Takeover(fleet, 2, ["--workers=3"], ["--profile=economy", "--lease-ms=8000"])


@pytest.fixture
def link(takeover):
    return takeover.link


@pytest.fixture
def start_operator(takeover):
    return takeover.start_operator


def wait_for_lease(link, operator_name, profile, weight):
    def is_expected(peer):
        connection = peer["connection"] or {}
        state = peer["name"], peer["operator"], connection.get("profile"), connection.get("weight")
        return state == ("r1", operator_name, profile, weight)

    # The robot may move meanwhile.
    wait_until(lambda: any(map(is_expected, link.gateway.get_status()["peers"])),
               f"r1 has operator {operator_name}, {profile}, {weight}")


def test_takeover_carries_both_directions_and_release_undoes_it(link, start_operator):
    alice = start_operator("alice")
    wait_for_lease(link, "alice", "resilient", 64)

    send_command(alice, link, b"drive")
    max_size = link.robot.get_status()["peers"][0]["connection"]["max_payload_size"]
    for size in [1, 1200, max_size]:
        send_until_received(link.client, link.robot_address, alice.console, os.urandom(size))
    reply_address = link.send_uplink(b"the gateway's application still receives")
    link.server.send_datagram(b"from the gateway's application", reply_address)
    link.gateway.wait_for_status(
        lambda status: "not_lease_holder" in status["channels"]["dropped"], "the reply is dropped"
    )
    assert b"from the gateway's application" not in link.client.receive_payloads()

    assert alice.stop(signal.SIGINT) == 0
    link.gateway.wait_for_log("operator alice released the lease")
    wait_for_lease(link, None, "economy", 1)
    link.send_downlink(reply_address, b"accepted again")


def test_second_operator_is_refused_with_name_of_holder(link, start_operator):
    start_operator("alice").wait_for_log("holding the lease")

    bob = start_operator("bob", "--timeout-s=3")
    while bob.popen.poll() is None:
        bob.console.send_datagram(b"from bob", bob.command_address)
        link.client.send_datagram(b"video", link.robot_address)
        time.sleep(0.01)

    assert bob.wait_for_exit() == 1
    assert "cannot take over r1: operator alice holds its lease" in bob.read_log()
    assert link.client.receive_payloads() == []
    assert bob.console.receive_payloads() == []


def test_new_takeover_receives_nothing_from_previous_robot(link, start_operator):
    first = start_operator("alice")
    first.wait_for_log("holding the lease")
    first.stop(signal.SIGKILL)
    start_operator("bob")  # The robot answers each of these requests with a status.

    second = start_operator("alice", "--timeout-s=1", robot_name="r2")

    assert second.wait_for_exit() == 1
    assert "holds" not in second.read_log()


def test_lease_of_paused_operator_passes_to_waiting_one(link, start_operator):
    alice = start_operator("alice")
    send_command(alice, link, b"from alice")
    bob = start_operator("bob")
    bob.wait_for_log("waiting: operator alice")

    with alice.pause():
        send_command(bob, link, b"from bob")
    while alice.popen.poll() is None:
        alice.console.send_datagram(b"from alice", alice.command_address)
        time.sleep(0.002)

    assert "passed to operator bob" in alice.read_log()
    assert b"from alice" not in link.client.receive_payloads()


def test_revoked_operator_loses_lease(fleet, link, start_operator):
    start_operator("alice")
    wait_for_lease(link, "alice", "resilient", 64)
    fleet.operators_path.write_text("")
    wait_for_lease(link, None, "economy", 1)


def test_invalid_line_blocks_neither_revocation_nor_new_operator(fleet: Fleet,
                                                                 takeover: Takeover) -> None:
    takeover.start_operator("alice")
    wait_for_lease(takeover.link, "alice", "resilient", 64)
    name = "o'brien+night@example.com"
    takeover.keys[name] = fleet.create_key(name)
    fleet.operators_path.write_text(f"{name} {takeover.keys[name].public_key}\nbob mistyped\n")
    wait_for_lease(takeover.link, None, "economy", 1)
    takeover.link.gateway.wait_for_log("the previous entry of bob stays")
    send_command(takeover.start_operator(name), takeover.link, b"drive")
    wait_for_lease(takeover.link, name, "resilient", 64)


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGTERM])
def test_takeover_survives_move_to_another_gateway(link, start_operator, signal_number):
    alice = start_operator("alice", fields=",header=true")
    send_command(alice, link, b"before")
    bob = start_operator("bob")
    bob.wait_for_log("waiting: operator alice")
    first_epoch = wait_for_record(alice.console, "connected").epoch

    link.gateway.stop(signal_number)

    send_command(alice, link, b"after")
    record = wait_for_record(
        alice.console, "datagram", lambda: link.client.send_datagram(b"video", link.robot_address)
    )
    assert (record.name, record.payload) == ("r1", b"video")
    records = [parse_record(data) for data in alice.console.history]
    has_reset = ("reset", first_epoch) in [(record.type, record.epoch) for record in records]
    # A planned move keeps the epoch, unless a stall of the host makes it a failover.
    assert has_reset == (record.epoch > first_epoch)
    assert has_reset or signal_number == signal.SIGTERM
    assert link.robot.read_log().count("acquired the lease") == 1


def test_command_expires_during_pause_of_any_daemon(link, start_operator):
    alice = start_operator("alice")
    # If one gateway ran, the robot could move there, and then get the command in time.
    for index, daemons in enumerate([[alice], [link.robot], link.gateways]):
        send_command(alice, link, b"fresh %d" % index)
        with contextlib.ExitStack() as pauses:
            for daemon in daemons:
                pauses.enter_context(daemon.pause())
            alice.console.send_datagram(b"stale", alice.command_address)
            time.sleep(0.16)
    send_command(alice, link, b"last")

    assert b"stale" not in link.client.history


@pytest.mark.parametrize(
    "key_name, robot_name, expected_error",
    [
        ("other-robot", "r1", "this key is not an operator's"),
        ("unlisted", "r1", "this key is not in the gateways' operators file"),
        ("alice", "r9", "the name is not in the gateways' robots file"),
    ],
)
def test_failed_takeover_names_cause(
    fleet, link, takeover, start_operator, key_name, robot_name, expected_error
):
    takeover.keys["other-robot"] = fleet.authorize_robot("other-robot")
    takeover.keys["unlisted"] = fleet.create_key("unlisted")
    for gateway in link.gateways:
        gateway.send_signal(signal.SIGHUP)
        gateway.wait_for_log("reloaded the keys of 2 robots")

    operator = start_operator(key_name, "--timeout-s=2", robot_name=robot_name)

    assert operator.wait_for_exit() == 1
    assert expected_error in operator.read_log()
    assert "lease" not in link.robot.read_log()


@pytest.mark.parametrize("fault, expected_error", [
    ("closed_port", "the network answers with an ICMP error (Connection refused)"),
    ("silence", "that no firewall blocks UDP"),
    ("refused_send", "this host refuses to send"),
])
def test_failed_takeover_names_fault_of_local_network(fleet: Fleet, fault: str,
                                                      expected_error: str) -> None:
    address = fleet.open_application().address if fault == "silence" else fleet.allocate_address()
    if fault == "refused_send":  # The socket has no permission to broadcast.
        address = address.replace("127.0.0.1", "127.255.255.255")
    gateway = f"--gateway={fleet.create_key('gateway').public_key}@{address}"
    operator = fleet.start_daemon(["operator", "r1", gateway, "--timeout-s=60"],
                                  fleet.authorize_operator("alice"))
    operator.wait_for_log(expected_error)


def test_gateways_that_do_not_answer_arp_block_no_other_gateway(fleet: Fleet,
                                                                network: Network) -> None:
    host = network.gateway
    host.run_script("ip link add name lan up type veth peer name other", "ip link set other up",
                    "ip address add 10.9.0.1/24 dev lan",
                    "echo 600 > /proc/sys/net/ipv4/neigh/lan/mcast_solicit")
    robot_key, key = fleet.authorize_robot("r1"), fleet.authorize_operator("alice")
    gateway = fleet.start_gateway(prefix=host.prefix)
    fleet.start_robot(robot_key, [gateway], prefix=host.prefix)
    contacts = [f"--gateway={fleet.create_key(f'g{index}').public_key}@10.9.0.{index}:7000"
                for index in range(2, 62)]
    operator = fleet.start_daemon(
        ["operator", "r1", f"--gateway={gateway.contact}", *contacts, "--timeout-s=60"],
        key, host.prefix)

    wait_until(lambda: host.run_script("awk '/^Udp:/ {print $7}' /proc/net/snmp").split()[1] != "0",
               "a send buffer of the operator is full")
    operator.wait_for_log("holding the lease")
    assert operator.get_status()["socket_send_errors"] == 0


def test_takeover_survives_robot_that_returns_with_lower_epoch(link, start_operator):
    def receive_epoch(record_type):
        return wait_for_record(
            alice.console, record_type, lambda: link.client.send_datagram(b"up", link.robot_address)
        ).epoch

    epoch_ahead_of_clock = 2**50
    link.robot.stop(signal.SIGKILL)
    (link.robot.state_directory / "epoch").write_text(str(epoch_ahead_of_clock))
    link.robot.start()
    alice = start_operator("alice", fields=",header=true")
    previous_epoch = receive_epoch("datagram")
    assert previous_epoch >= epoch_ahead_of_clock

    daemons = [link.robot, *link.gateways]
    for daemon in daemons:
        daemon.stop(signal.SIGKILL)
        shutil.rmtree(daemon.state_directory)
    for daemon in daemons:
        daemon.start()

    assert receive_epoch("connected") > previous_epoch
    assert receive_epoch("datagram") > previous_epoch
    send_command(alice, link, b"drive")


def test_crash_of_all_gateways_resets_application_of_operator(link, start_operator):
    alice = start_operator("alice", fields=",header=true")
    epoch = wait_for_record(alice.console, "connected").epoch
    for gateway in link.gateways:
        gateway.stop(signal.SIGKILL)
    assert wait_for_record(alice.console, "reset").epoch == epoch
