"""A modem manager's hints to a robot daemon, through a local client and `mpdgram path`."""

import contextlib
import signal

import pytest

from local_clients import ClientGroup, mpdgram

LONG_LIFETIME_S = 600


@pytest.fixture
def clients():
    with contextlib.closing(ClientGroup()) as group:
        yield group


@pytest.fixture
def link(fleet):
    link = fleet.start_link(robot_arguments=["--path", "name=a", "--path", "name=b,priority=5"])
    for name in "ab":
        wait_for_path(link.robot, name, lambda path: path["packets_received"] > 0)
    return link


def wait_for_path(daemon, name, predicate):
    def find_path(status):
        paths = [path for peer in status["peers"] for path in peer["paths"]]
        return next((path for path in paths if path["name"] == name and predicate(path)), None)

    return find_path(daemon.wait_for_status(find_path, f"path {name} has the expected state"))


def test_priority_reaches_the_gateway_and_expires_without_its_reporter(link, clients):
    manager = clients.attach_client(link.robot).client
    manager.set_path_priority("b", 1, lifetime=LONG_LIFETIME_S)
    wait_for_path(link.gateway, "b", lambda path: path["priority"] == 1)
    manager.set_path_priority("a", 7, lifetime=LONG_LIFETIME_S)
    manager.set_path_priority("b", 1, lifetime=4)
    manager.close()
    wait_for_path(link.gateway, "b", lambda path: path["priority"] == 5)
    wait_for_path(link.gateway, "a", lambda path: path["priority"] == 7)


def test_unavailable_path_returns_when_the_hint_expires(fleet, link):
    def run_path(*arguments):
        result = fleet.run_command("path", link.robot.state_directory, "b", *arguments)
        assert result.returncode == 0, result.stderr

    run_path("--unavailable", f"--expires-s={LONG_LIFETIME_S}")
    wait_for_path(link.robot, "b", lambda path: path["status"] == "link_down")
    link.send_uplink(b"through the other path")
    run_path("--unavailable", "--expires-s=4")
    wait_for_path(link.robot, "b", lambda path: path["status"] == "active")
    run_path("--unavailable", "--priority=2", f"--expires-s={LONG_LIFETIME_S}")
    run_path("--available")
    wait_for_path(link.robot, "b", lambda path: path["status"] != "link_down")
    wait_for_path(link.gateway, "b", lambda path: path["priority"] == 2)


@pytest.mark.parametrize("option", ["--priority=2", "--queued-bytes=1"])
def test_other_hint_keeps_the_availability(fleet, link, option):
    result = fleet.run_command("path", link.robot.state_directory, "b", option, "--expires-s=600")
    assert result.returncode == 0, result.stderr
    fleet.run_command("path", link.robot.state_directory, "a", "--priority=7", "--expires-s=600")
    wait_for_path(link.robot, "a", lambda path: path["priority"] == 7)
    assert wait_for_path(link.robot, "b", bool)["status"] != "link_down"


def test_reported_queue_diverts_datagrams_from_the_preferred_path(link, clients):
    manager, server = clients.attach_client(link.robot), clients.attach_client(link.gateway, [0])

    def is_diverted():
        manager.client.report_path_queue("b", 10**9)
        with contextlib.suppress(mpdgram.RefusedError):
            manager.client.send(b"frame", lifetime=1)
        return wait_for_path(link.robot, "a", bool)["datagrams_sent"] > 0 and server.datagrams

    clients.wait_until(is_diverted, "the path of lower priority carries a datagram")


def test_paused_daemon_does_not_block_queue_reports(link, clients):
    manager = clients.attach_client(link.robot, reply_timeout=0.02)
    link.robot.send_signal(signal.SIGSTOP)
    try:
        for _ in range(20_000):  # This exceeds the socket's buffer, and 20 ms each would be 400 s.
            manager.client.report_path_queue("b", 10**9)
    finally:
        link.robot.send_signal(signal.SIGCONT)
    with pytest.raises(mpdgram.Error, match="no path is named"):
        manager.client.set_path_priority("c", 1)


def test_invalid_requests_name_their_cause(fleet, link, clients):
    robot, gateway = (clients.attach_client(end).client for end in (link.robot, link.gateway))
    for call, message in [
        (lambda: robot.set_path_available("c", False), "no path is named"),
        (lambda: robot.set_path_priority("a", 16), "priority 16 is not between 0 and 15"),
        (lambda: robot.set_path_priority("a", 1, lifetime=601), "at most 600 s"),
        (lambda: robot.set_path_priority("a", 1, lifetime=0), "above 0"),
        (lambda: robot.acquire_lease("r1"), "not an operator"),
        (lambda: gateway.observe_robot("r1"), "not an operator"),
        (lambda: gateway.report_path_queue("a", 0), "not a robot"),
    ]:
        with pytest.raises(mpdgram.Error, match=message):
            call()
    state = link.robot.state_directory
    for arguments, status, message in [
        (("path", state, "c", "--priority=1"), 1, "no path is named"),
        (("path", state, "a"), 2, "--priority"),
        (("path", state, "a", "--available", "--unavailable"), 2, "excludes"),
        (("path", state, "a", "--priority=1", "--expires-s=601"), 2, "--expires-s"),
        (("path", state / "absent", "a", "--priority=1"), 1, "cannot attach"),
        (("lease", "acquire", state, "r1"), 1, "not an operator"),
        (("lease", "acquire", state, "r1", "r2"), 2, "r2"),
        (("observe", "start", state), 2, "ROBOT"),
    ]:
        result = fleet.run_command(*arguments)
        assert (result.returncode, message in result.stderr) == (status, True), result.stderr
