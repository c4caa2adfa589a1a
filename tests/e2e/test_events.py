"""`mpdgram events` on the logs of running daemons."""

import contextlib
import json
import re
import signal
import time
from datetime import datetime, timedelta
from pathlib import Path

import pytest

from daemons import Fleet, wait_until
from local_clients import ClientGroup, mpdgram
from takeover import Takeover

RELEASE_FILES = Path(__file__).parent / "fixtures" / "release-0.1.0"

OUTAGE_SCENARIO = """
[[path]]
name = "lte-a"
delay_ms = 10
[[path]]
name = "lte-b"
delay_ms = 15
[[event]]
at_s = 0.5
until_s = 0.9
path = "lte-a"
state = "blackhole"
"""


def list_events(fleet, *arguments):
    result = fleet.run_command("events", "--json", *arguments)
    assert result.returncode == 0, result.stderr
    return json.loads(result.stdout)["events"]


def wait_for_event(fleet, daemon, repeat_action=lambda: None, **fields):
    """Returns the first event with `fields` about r1 in the log of `daemon`."""
    arguments = [] if daemon.key.name == "r1" else ["--robot=r1"]

    def find_event():
        repeat_action()
        result = fleet.run_command("events", "--json", daemon.state_directory, *arguments)
        events = json.loads(result.stdout)["events"] if result.returncode == 0 else []
        return next((event for event in events if fields.items() <= event.items()), None)

    return wait_until(find_event, f"{daemon.key.name} has logged {fields}")


def test_outage_of_400_ms_is_in_the_logs_of_both_ends(fleet):
    key, address = fleet.authorize_robot("r1"), fleet.allocate_address()
    client, server = fleet.open_application(), fleet.open_application()
    gateway = fleet.start_gateway(f"--channel=id=1,forward={server.address}")
    emulator, paths = fleet.start_emulator(OUTAGE_SCENARIO, [gateway])
    robot = fleet.start_robot(key, [gateway], f"--channel=id=1,listen={address}", *paths)
    for daemon in (robot, gateway):
        event = wait_for_event(fleet, daemon, subject="lte-a", detail="up")
    start_time = datetime.fromisoformat(event["time"]) + timedelta(milliseconds=1)

    def is_outage_logged_by_both():
        client.send_datagram(b"video", address)
        server.receive_payloads()
        events = list_events(fleet, fleet.directory, "--since", start_time.isoformat())
        return {event["logged_by"] for event in events if event["subject"] == "lte-a"
                and event["detail"] != "up"} == {"robot", "gateway"}

    emulator.send_signal(signal.SIGUSR1)
    for _ in range(200):  # An outage without traffic has no effect to log.
        client.send_datagram(b"video", address)
        server.receive_payloads()
        time.sleep(0.005)

    wait_until(is_outage_logged_by_both, "both ends have logged the outage of lte-a")


def test_gateway_crash_is_listed_with_its_effects(fleet, link):
    gateway = link.gateway
    wait_for_event(fleet, gateway, event="connected")

    gateway.stop(signal.SIGKILL)
    wait_for_event(fleet, link.robot, lambda: link.client.send_datagram(b"x", link.robot_address),
                   event="refused", subject="not_connected")
    fleet.robots_path.write_text(f"r2 {fleet.create_key('r2').public_key}\n")
    gateway.start()
    wait_for_event(fleet, link.robot, event="rejected", detail="unauthorized")

    events = iter((event["logged_by"], event["event"], event["subject"] or event["detail"])
                  for event in list_events(fleet, fleet.directory))
    for expected_event in [("gateway", "connected", None), ("gateway", "crash", None),
                           ("robot", "peer", "unreachable"), ("robot", "reset", "timeout")]:
        assert expected_event in events


def test_leases_are_listed_with_the_cause_of_their_end(fleet):
    keys = [fleet.authorize_operator(name) for name in ("alice", "bob")]
    link = fleet.start_link()
    causes = [(signal.SIGTERM, "released"), (signal.SIGKILL, "expired")]
    for key, (signal_number, cause) in zip(keys, causes):
        channel = f"--channel=id=1,listen={fleet.allocate_address()}"
        operator = fleet.start_operator(key, "r1", link.gateways, channel)
        wait_for_event(fleet, link.robot, event="lease", subject=key.name, detail="acquired")

        operator.stop(signal_number)

        for daemon in (link.robot, link.gateway):
            wait_for_event(fleet, daemon, event="lease", subject=key.name, detail=cause)


def test_robot_option_selects_one_of_several(fleet):
    keys = [fleet.authorize_robot(name) for name in ("r1", "r2")]
    gateway = fleet.start_gateway()
    for key in keys:
        robot = fleet.start_robot(key, [gateway], "--path", f"name=modem-{key.name}")
        wait_until(lambda: "modem" in fleet.run_command(
            "events", gateway.state_directory, "--robot", key.name).stdout, "the path is logged")
        assert robot.stop() == 0

    assert "choose one with --robot" in fleet.run_command("events", fleet.directory).stderr
    events = list_events(fleet, gateway.state_directory, "--all-robots", "--since=1h")
    assert {(event["robot"], event["gateway"], event["subject"])
            for event in events if event["event"] == "path"} == {
        (name, "gateway.state", f"modem-{name}") for name in ("r1", "r2")}
    assert list_events(fleet, fleet.directory, "--all-robots", "--until=1h") == []
    table = fleet.run_command("events", fleet.directory, "--all-robots").stdout
    assert re.search(rf"gateway +r2 +{gateway.address} +connected", table)
    for selector in ("r2", keys[1].public_key):
        events = list_events(fleet, fleet.directory, f"--robot={selector}")
        assert {event["subject"] for event in events if event["event"] == "path"} == {"modem-r2"}
        assert {event["logged_by"] for event in events} == {"robot", "gateway"}


def test_time_range_limits_the_events_of_the_first_release(fleet):
    events = list_events(fleet, RELEASE_FILES)
    assert sum(event["count"] for event in events if event["event"] == "gap") == 2

    for event_time in {event["time"] for event in events}:
        expected_events = [event for event in events if event["time"] == event_time]
        assert expected_events != events
        time_range = ["--since", event_time, "--until", event_time]
        assert list_events(fleet, RELEASE_FILES, *time_range) == expected_events


@pytest.mark.parametrize("arguments, expected_error", [
    (["--since=yesterday"], "expected a time such as"),
    (["--since=1h", "--until=2h"], "--since is later than --until"),
    (["--robot=r9"], 'no connection of the robot "r9"'),
])
def test_bad_query_names_the_cause(fleet, arguments, expected_error):
    result = fleet.run_command("events", RELEASE_FILES, *arguments)

    assert result.returncode == 2
    assert expected_error in result.stderr


def test_fleet_timeline_tells_gateways_apart_and_lists_a_crash_once(fleet):
    def wait_for_text(gateway, text):
        arguments = ["events", gateway.state_directory, "--all-robots"]
        wait_until(lambda: text in fleet.run_command(*arguments).stdout, f"{text} is logged")

    robots = []
    for index in range(2):
        (fleet.directory / f"host-{index}").mkdir()
        keys = [fleet.authorize_robot(f"r{index}{suffix}") for suffix in "ab"]
        gateway = fleet.start_gateway("--workers=8", name=f"host-{index}/gateway")
        for key in keys:
            robots.append(fleet.start_robot(key, [gateway]))
            wait_for_text(gateway, key.name)
    # The logs of both robots' workers then cover a common time, as in any busy gateway.
    assert robots[-2].stop() == 0
    wait_for_text(gateway, "reset")
    gateway.stop(signal.SIGKILL)
    gateway.start()

    def list_crashes():
        events = list_events(fleet, *fleet.directory.glob("host-*"), "--all-robots")
        return [(event["robot"], event["gateway"]) for event in events if event["event"] == "crash"]

    assert wait_until(list_crashes, "the crash is listed") == [(None, "host-1/gateway.state")]


def test_refusals_of_a_lease_are_listed_and_counted(fleet: Fleet) -> None:
    takeover = Takeover(fleet, 1)
    gateway = takeover.link.gateway
    takeover.start_operator("alice").wait_for_log("holding the lease")
    with contextlib.closing(ClientGroup()) as clients:
        client = clients.attach_client(gateway).client
        for _ in range(5):
            with pytest.raises(mpdgram.RefusedError, match="not_lease_holder"):
                client.send(b"go", peer=client.find_peer("r1"), channel=7)
    assert gateway.stop() == 0

    events = list_events(fleet, gateway.state_directory, "--robot=r1")
    assert sum(event["count"] for event in events
               if (event["event"], event["subject"]) == ("refused", "not_lease_holder")) == 5
    result = fleet.run_command("reconcile", gateway.state_directory)
    assert json.loads(result.stdout)["summary"]["refused"] >= 5


def test_crash_of_operator_with_two_links_is_listed_once(fleet: Fleet) -> None:
    takeover = Takeover(fleet, 2)
    for stop_signal in (signal.SIGKILL, signal.SIGTERM):
        operator = takeover.start_operator("alice", "--timeout-s=60")
        wait_until(lambda: any(operator.state_directory.rglob("*.mlog")), "the log has a segment")
        operator.wait_for_log("holding the lease")
        operator.stop(stop_signal)
    assert [item["event"] for item in list_events(fleet, operator.state_directory)].count(
        "crash") == 1


@pytest.mark.parametrize("stop_signal", [signal.SIGTERM, signal.SIGKILL], ids=["stop", "crash"])
def test_crash_before_the_first_commit_is_listed(fleet: Fleet, stop_signal: signal.Signals) -> None:
    key = fleet.authorize_robot("r1")
    gateway = fleet.start_gateway()
    gateway.stop(stop_signal)
    gateway.start()
    robot = fleet.start_robot(key, [gateway])
    gateway.wait_for_log("r1: connected")
    assert (robot.stop(), gateway.stop()) == (0, 0)
    kinds = [item["event"] for item in list_events(fleet, gateway.state_directory, "--all-robots")]
    assert "connected" in kinds
    assert kinds.count("crash") == (stop_signal == signal.SIGKILL)
