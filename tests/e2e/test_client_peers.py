"""Which peer and connection the datagrams, sends and events of an application belong to."""

import contextlib
import multiprocessing
import re
import signal
import time

import pytest

from daemons import Link
from local_clients import ClientGroup, RecordingClient, mpdgram


@pytest.fixture
def clients():
    with contextlib.closing(ClientGroup()) as group:
        yield group


def wait_for_connections(clients, member, count):
    clients.wait_until(lambda: len(member.get_events(mpdgram.Connected)) >= count, "Connected")


def test_library_robot_receives_no_lease_request(fleet, clients, tmp_path):
    key, operator_key = fleet.authorize_robot("r1"), fleet.authorize_operator("alice")
    gateway = fleet.start_gateway()
    robot = RecordingClient(mpdgram.open_robot(mpdgram.RobotConfig(
        private_key=mpdgram.PrivateKey.load(key.path), state_directory=tmp_path / "r1",
        gateways=[mpdgram.GatewayAddress.parse(gateway.contact)], paths=[mpdgram.PathConfig("a")])))
    clients.members.append(robot)
    fleet.start_operator(operator_key, "r1", [gateway], "--timeout-s=30")
    clients.wait_until(lambda: robot.datagrams or len(robot.get_gap_sequences()) > 2, "requests")
    assert robot.datagrams == []
    assert robot.client.get_statistics().datagrams.delivered == 0


def test_peer_of_a_released_robot_does_not_reach_the_next_one(fleet, clients):
    keys = [fleet.authorize_robot(name) for name in ("r1", "r2")]
    operator_key, gateway = fleet.authorize_operator("alice"), fleet.start_gateway()
    first, second = (clients.attach_client(fleet.start_robot(key, [gateway]), [0]) for key in keys)
    operator = fleet.start_operator(operator_key, "r1", [gateway], "--timeout-s=30")
    console = clients.attach_client(operator)
    clients.send_until_received(console, [first], b"for the default peer")
    peer = console.client.find_peer("r1")
    assert operator.stop() == 0

    fleet.start_operator(operator_key, "r2", [gateway], "--timeout-s=30")
    clients.send_until_received(console, [second], b"for the default peer")
    with pytest.raises(mpdgram.RefusedError, match="not_connected"):
        console.client.send(b"for r1", peer=peer)
    assert console.client.get_peer(peer).name == "r1"


def test_each_gateway_of_a_move_keeps_its_identity(fleet, clients):
    link = fleet.start_link(2)
    robot, old_gateway = clients.attach_client(link.robot), link.gateway
    (new_gateway,) = set(link.gateways) - {old_gateway}
    server = clients.attach_client(new_gateway, [0])
    assert old_gateway.stop() == 0
    wait_for_connections(clients, robot, 2)
    reset = clients.wait_until(lambda: robot.get_events(mpdgram.Reset), "Reset")[-1]

    for event, gateway in (reset, old_gateway), (robot.get_events(mpdgram.Connected)[-1],
                                                 new_gateway):
        identity = robot.client.get_peer(event.peer)
        assert f"{identity.public_key}@{identity.name}" == gateway.contact
    clients.send_until_received(robot, [server], b"a reply follows the move", peer=reset.peer)


def test_clients_reach_a_robot_whose_rename_was_undone(link, fleet, clients):
    server, robot = clients.attach_client(link.gateway), clients.attach_client(link.robot, [0])
    for index, name in enumerate(("other", "r1")):
        fleet.robots_path.write_text(f"{name} {link.robot.key.public_key}\n")
        link.gateway.send_signal(signal.SIGHUP)
        wait_for_connections(clients, server, index + 2)
    for index, sender in enumerate((server, clients.attach_client(link.gateway))):
        peer = sender.client.find_peer("r1")
        clients.send_until_received(sender, [robot], b"stop %d" % index, peer=peer)


def test_clients_cannot_take_the_descriptors_of_robots(fleet, clients):
    keys, server = [fleet.authorize_robot(name) for name in "ab"], fleet.open_application()
    arguments = ["--workers=8", *(f"--channel=id={n},forward={server.address}" for n in range(40))]
    with pytest.raises(AssertionError, match="file descriptors") as failure:
        fleet.start_gateway(*arguments, name="failed", prefix=["prlimit", "--nofile=100"])
    limit = re.search(r"need (\d+) file descriptors", str(failure.value))[1]
    gateway = fleet.start_gateway(*arguments, prefix=["prlimit", f"--nofile={limit}"])
    clients.attach_client(gateway)
    with pytest.raises(mpdgram.Error, match="the robots need the remaining file descriptors"):
        clients.attach_client(gateway)
    for key in keys:
        fleet.start_robot(key, [gateway])
    assert len(gateway.get_status()["peers"]) == 2
    assert "Too many open files" not in gateway.read_log()


def test_new_robot_gets_the_descriptors_of_a_removed_one(fleet):
    keys = [fleet.authorize_robot("r0"), *(fleet.create_key(f"r{index}") for index in (1, 2, 3))]
    server = fleet.open_application()
    arguments = ["--workers=1", *(f"--channel=id={n},forward={server.address}" for n in range(100))]
    gateway = fleet.start_gateway(*arguments, prefix=["prlimit", "--nofile=300"])
    for key in keys:
        fleet.robots_path.write_text(f"{key.name} {key.public_key}\n")
        fleet.start_robot(key, [gateway])
    assert gateway.get_status()
    assert "Too many open files" not in gateway.read_log()


def test_refusal_without_a_connection_has_epoch_zero(link, clients):
    server = clients.attach_client(link.gateway, reply_timeout=0)
    wait_for_connections(clients, server, 1)
    assert link.robot.stop() == 0
    reset = clients.wait_until(lambda: server.get_events(mpdgram.Reset), "Reset")[-1]
    server.client.send(b"", peer=reset.peer)
    (report,) = clients.wait_until(lambda: server.get_events(mpdgram.OutcomeReport), "an outcome")
    assert (report.outcome, report.epoch) == (mpdgram.Outcome.REFUSED, 0)


def test_datagram_that_a_crashed_daemon_never_sent_has_no_sequence_number(link, clients):
    sender = clients.attach_client(link.robot, reply_timeout=0)
    sender.client.send(b"", lifetime=2)
    with link.robot.pause():
        sender.client.send(b"", lifetime=2)
        link.robot.stop(signal.SIGKILL)
    clients.wait_until(lambda: sender.get_events(mpdgram.Reset), "Reset")
    report = sender.get_events(mpdgram.OutcomeReport)[-1]
    assert (report.outcome, report.first_sequence) == (mpdgram.Outcome.UNKNOWN, None)


@pytest.mark.parametrize("method_name", ["close", "abort"])
def test_client_detaches_although_a_forked_child_has_its_sockets(link, clients, method_name):
    client = clients.attach_client(link.robot).client
    child = multiprocessing.get_context("fork").Process(target=time.sleep, args=(600,))
    child.start()
    try:
        getattr(client, method_name)()
        link.robot.wait_for_log("detached")
    finally:
        child.kill()


def test_default_peer_is_the_current_gateway(link: Link, clients: ClientGroup) -> None:
    client = clients.attach_client(link.robot).client
    assert client.get_peer(mpdgram.DEFAULT_PEER).name == link.gateway.address
    with pytest.raises(mpdgram.NotFoundError):
        clients.attach_client(link.gateway).client.get_peer(mpdgram.DEFAULT_PEER)


def test_repeated_shutdown_does_not_prolong_the_wait_for_a_poll(link, clients):
    member = clients.attach_client(link.robot)
    wait_for_connections(clients, member, 1)
    deadline = time.monotonic() + 10
    while not member.client.is_closed:
        assert time.monotonic() < deadline
        member.client.start_shutdown()
        member.client.process()
