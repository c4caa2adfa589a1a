"""An operator daemon that was started without a robot, and its clients."""

import contextlib
import itertools
import os
import signal
from collections.abc import Iterator
from typing import Any

import pytest

from daemons import Daemon, Fleet, parse_record, wait_until
from local_clients import ClientGroup, RecordingClient, mpdgram
from pipelines import CAMERA, Pipelines

ACTIVE, NONE, PENDING = (mpdgram.AccessState[name] for name in ("ACTIVE", "NONE", "PENDING"))


class Site:
    """Two gateways, the robots r1 and r2 with a client each, and the keys of four people."""

    def __init__(self, fleet: Fleet, clients: ClientGroup) -> None:
        self.fleet, self.clients = fleet, clients
        self.robot_keys = {name: fleet.authorize_robot(name) for name in ("r1", "r2", "absent")}
        self.keys = {name: fleet.authorize_operator(name) for name in ("alice", "bob")}
        with open(fleet.operators_path, "a") as operators_file:
            for name, role in (("sue", "supervisor"), ("olga", "observer")):
                self.keys[name] = fleet.create_key(name)
                operators_file.write(f"{name} {self.keys[name].public_key} {role}\n")
        self.gateways = [fleet.start_gateway("--workers=2", name=f"gateway-{index}")
                         for index in range(2)]
        self.daemons: dict[str, Daemon] = {}
        self.robots = {name: self.start_robot(name) for name in ("r1", "r2")}

    def start_robot(self, name: str, *arguments: str) -> RecordingClient:
        self.daemons[name] = self.fleet.start_robot(self.robot_keys[name], self.gateways,
                                                    "--lease-ms=8000", *arguments)
        client: RecordingClient = self.clients.attach_client(self.daemons[name], [0])
        return client

    def start_operator(self, name: str, *arguments: str) -> RecordingClient:
        """Returns a client that reads the channels 0 and 128."""
        self.daemons[name] = self.fleet.start_operator(
            self.keys[name], None, self.gateways, *(arguments or ["--timeout-s=60"]))
        client: RecordingClient = self.clients.attach_client(self.daemons[name], [0, 128])
        return client

    def wait_for_access(self, console: RecordingClient, peer: int, **expected: Any) -> Any:
        """Returns the latest AccessChange of `peer`, once it has the `expected` attributes."""

        def find_change() -> Any:
            changes = [item for item in console.get_events(mpdgram.AccessChange)
                       if item.peer == peer][-1:]
            return next((item for item in changes if all(
                getattr(item, name) == value for name, value in expected.items())), None)

        return self.clients.wait_until(find_change, f"the access is {expected}")

    def acquire_lease(self, console: RecordingClient, name: str) -> int:
        peer: int = console.client.acquire_lease(name)
        self.wait_for_access(console, peer, lease=ACTIVE)
        return peer

    def wait_for_uplink(self, console: RecordingClient, name: str, text: str = "video") -> None:
        self.clients.send_until_received(self.robots[name], [console], f"{name} {text}".encode())

    def find_gateway(self, name: str) -> Daemon:
        log = self.daemons[name].read_log()
        gateway: Daemon = max(self.gateways,
                              key=lambda item: log.rfind(f"{item.address}: connected"))
        return gateway


@pytest.fixture
def clients() -> Iterator[ClientGroup]:
    with contextlib.closing(ClientGroup()) as group:
        yield group


@pytest.fixture
def site(fleet: Fleet, clients: ClientGroup) -> Site:
    return Site(fleet, clients)


def check_senders(console: RecordingClient) -> None:
    """Each datagram has come from the robot that it names, in increasing order."""
    for name in ("r1", "r2"):
        datagrams = [item for item in console.datagrams if item.payload.startswith(name.encode())]
        assert {console.client.get_peer(item.peer).name for item in datagrams} <= {name}
        positions = [(item.epoch, item.sequence) for item in datagrams]
        assert positions == sorted(set(positions))


@pytest.mark.parametrize("is_observing", [False, True])
def test_each_command_reaches_only_its_robot_across_switches(site: Site, clients: ClientGroup,
                                                             is_observing: bool) -> None:
    console = site.start_operator("alice")
    peers = {name: site.acquire_lease(console, name) for name in site.robots}
    for name in site.robots if is_observing else ():
        console.client.observe_robot(name)
    accepted_ids = []

    def send_to_both(number: int, name: str) -> bool:
        for target, peer in peers.items():
            with contextlib.suppress(mpdgram.RefusedError):
                accepted_ids.append(console.client.send(f"{target} {number}".encode(), peer=peer,
                                                        lifetime=1))
                assert target == name
        return f"{name} {number}".encode() in site.robots[name].get_payloads()

    for number, name in zip(range(6), itertools.cycle(site.robots)):
        assert console.client.acquire_lease(name) == peers[name]
        clients.wait_until(lambda: send_to_both(number, name), f"{name} obeys")
        site.wait_for_uplink(console, name, str(number))
    console.client.release_lease()
    site.wait_for_access(console, peers["r2"], lease=NONE, error="")

    for name, robot in site.robots.items():
        assert {payload.split()[0] for payload in robot.get_payloads()} == {name.encode()}
        assert site.daemons[name].read_log().count("acquired the lease") == 4
    clients.wait_until(lambda: [item[0] for item in console.get_outcomes()] == accepted_ids,
                       "each accepted command has one outcome")
    check_senders(console)


def test_udp_channel_drops_what_was_sent_before_the_grant(fleet: Fleet, site: Site,
                                                          clients: ClientGroup) -> None:
    joystick, address = fleet.open_application(), fleet.allocate_address()
    console = site.start_operator(
        "alice", "--timeout-s=60",
        f"--channel=id=0,listen={address},forward={joystick.address},header=true,lifetime_ms=2000")

    def drive_robot(name: str) -> None:
        def is_driven() -> bool:
            joystick.send_datagram(name.encode(), address)
            joystick.receive_payloads()
            return name.encode() in site.robots[name].get_payloads()

        clients.wait_until(is_driven, f"{name} obeys")

    console.client.observe_robot("r2")
    site.acquire_lease(console, "r1")
    drive_robot("r1")
    site.wait_for_uplink(console, "r2", "observed")
    site.wait_for_uplink(console, "r2", "follows the last copy of the observed datagram")
    with site.daemons["r2"].pause():
        peer = console.client.acquire_lease("r2")
        joystick.send_datagram(b"r1", address)
    site.wait_for_access(console, peer, lease=ACTIVE)
    drive_robot("r2")

    assert set(site.robots["r2"].get_payloads()) == {b"r2"}
    records = [parse_record(data) for data in joystick.history]
    assert b"r2 observed" not in [record.payload for record in records]
    notices = [(item.type, item.name) for item in records if item.type in ("connected", "reset")]
    assert notices[0] == ("connected", "r1") and notices[-1] == ("connected", "r2")
    assert ("reset", "r1") in notices


def test_each_takeover_of_an_observed_robot_has_a_new_epoch(fleet: Fleet, site: Site,
                                                            clients: ClientGroup) -> None:
    viewer = fleet.open_application()
    console = site.start_operator("alice", "--timeout-s=60",
                                  f"--channel=id=0,forward={viewer.address},header=true")
    for name in site.robots:
        console.client.observe_robot(name)
        site.wait_for_uplink(console, name)
    epochs = []
    for index, name in enumerate(["r2", "r1", "r2"]):
        site.acquire_lease(console, name)
        site.wait_for_uplink(console, name, str(index))
        epochs.append(next(item.epoch for item in console.datagrams
                           if item.payload == f"{name} {index}".encode()))

    def has_last_epoch() -> bool:
        viewer.receive_payloads()
        return any(parse_record(data).epoch >= epochs[-1] for data in viewer.history)

    clients.wait_until(has_last_epoch, "the viewer has the last takeover's epoch")
    assert epochs == sorted(set(epochs))
    check_senders(console)
    records = [parse_record(data) for data in viewer.history]
    ended_epochs = set()
    for record in records:
        assert record.epoch not in ended_epochs
        if record.type == "reset":
            ended_epochs.add(record.epoch)
    udp_epochs = [record.epoch for record in records if record.type == "connected"]
    assert udp_epochs == sorted(set(udp_epochs)) and len(udp_epochs) >= 3


@pytest.mark.parametrize("ending", ["release", "signal"])
def test_end_of_takeover_follows_what_a_udp_application_has_written(
        fleet: Fleet, site: Site, clients: ClientGroup, ending: str) -> None:
    joystick, address = fleet.open_application(), fleet.allocate_address()
    console = site.start_operator("alice", "--timeout-s=60",
                                  f"--channel=id=0,listen={address},lifetime_ms=2000")
    operator = site.daemons["alice"]
    site.acquire_lease(console, "r1")
    robot = site.robots["r1"]

    def is_driven() -> bool:
        for _ in range(2):  # After such a burst, the daemon waits for the rest of each frame.
            joystick.send_datagram(b"drive", address)
        return b"drive" in robot.get_payloads()

    clients.wait_until(is_driven, "r1 obeys")
    joystick.send_datagram(b"stop", address)
    if ending == "release":
        console.client.release_lease()
    assert operator.stop(signal.SIGINT) == 0

    clients.wait_until(lambda: b"stop" in robot.get_payloads() or robot.get_events(mpdgram.Gap),
                       "the robot has the stop or a gap")
    assert "not_lease_holder" not in operator.read_log()


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGTERM])
def test_observer_reads_robots_and_commands_across_a_move(site: Site, clients: ClientGroup,
                                                          signal_number: int) -> None:
    driver = site.start_operator("alice")
    observer = site.start_operator("olga", "--command-channel-offset=128")
    peers = {name: observer.client.observe_robot(name) for name in site.robots}
    site.acquire_lease(driver, "r1")
    for text in ("before", "after"):
        for name in site.robots:
            site.wait_for_uplink(observer, name, text)
        clients.send_until_received(driver, [site.robots["r1"], observer], text.encode())
        if text == "before":
            site.find_gateway("r1").stop(signal_number)

    assert {(item.peer, item.channel) for item in observer.datagrams
            if item.payload in (b"before", b"after")} == {(peers["r1"], 128)}
    assert "alice" in [item.operator_name for item in observer.get_events(mpdgram.LeaseChange)]
    check_senders(observer)


def test_observer_cannot_drive_and_keeps_observing(site: Site) -> None:
    observer = site.start_operator("olga")
    peer = observer.client.observe_robot("r1")
    site.wait_for_uplink(observer, "r1")

    observer.client.acquire_lease("r1")

    site.clients.wait_until(
        lambda: any("may only observe" in item.error
                    for item in observer.get_events(mpdgram.AccessChange)), "the refusal")
    with pytest.raises(mpdgram.RefusedError, match="not_lease_holder"):
        observer.client.send(b"drive", peer=peer)
    site.wait_for_uplink(observer, "r1", "later")
    assert site.robots["r1"].datagrams == []
    assert "acquired the lease" not in site.daemons["r1"].read_log()


def test_observation_starts_when_the_robot_appears_and_ends_with_a_reset(site: Site) -> None:
    console = site.start_operator("alice")
    peer = console.client.observe_robot("absent")
    site.wait_for_access(console, peer, observation=PENDING,
                         error="it is not connected to any reachable gateway")

    site.robots["absent"] = site.start_robot("absent")

    site.wait_for_uplink(console, "absent")
    console.client.unobserve_robot("absent")
    site.clients.wait_until(lambda: mpdgram.Reset in map(type, console.events[-2:]), "a Reset")
    site.daemons["alice"].wait_for_status(lambda status: status["robots"] == [], "no robot")


def test_preempted_driver_becomes_an_observer_and_can_drive_again(site: Site) -> None:
    alice, sue = site.start_operator("alice"), site.start_operator("sue")
    alice.client.observe_robot("r1")
    peer = site.acquire_lease(alice, "r1")

    site.acquire_lease(sue, "r1")

    assert "taken by supervisor sue" in site.wait_for_access(alice, peer, lease=NONE).error
    site.wait_for_uplink(alice, "r1")
    alice.client.acquire_lease("r1")
    assert site.daemons["sue"].stop() == 0
    site.clients.send_until_received(alice, [site.robots["r1"]], b"drive", peer=peer)
    site.daemons["r1"].wait_for_log("supervisor sue released the lease")


def test_commands_change_the_access_and_report_failures(fleet: Fleet, site: Site) -> None:
    site.start_operator("alice")
    site.start_operator("bob", "--timeout-s=3")
    alice, bob = (site.daemons[name] for name in ("alice", "bob"))

    def run_command(command: str, action: str, daemon: Daemon, *names: str) -> tuple[int, str]:
        result = fleet.run_command(command, action, daemon.state_directory, *names,
                                   "--timeout-s=25")
        return result.returncode, result.stderr

    assert run_command("observe", "start", alice, "r1", "r2") == (0, "")
    assert run_command("lease", "acquire", alice, "r2") == (0, "")
    assert [(item["name"], item["lease"] != "none") for item in alice.get_status()["robots"]] == [
        ("r1", False), ("r2", True)]
    status, error = run_command("lease", "acquire", bob, "r9")
    assert status == 1 and "cannot take over r9" in error
    status, error = run_command("lease", "acquire", alice, "r 1")
    assert status != 0 and "r 1" in error
    assert run_command("lease", "release", alice) == (0, "")
    site.daemons["r2"].wait_for_log("operator alice released the lease")
    assert run_command("observe", "stop", alice, "r1", "r2") == (0, "")
    assert (alice.stop(), bob.stop()) == (0, 0)


def test_link_quality_and_status_show_a_dead_modem(fleet: Fleet, site: Site) -> None:
    emulator, paths = fleet.start_emulator(
        'gateways = 2\n[[path]]\nname = "lte-a"\ndelay_ms = 10\n'
        '[[path]]\nname = "lte-b"\ndelay_ms = 20\n'
        '[[event]]\nat_s = 0\npath = "lte-a"\nstate = "blackhole"\n', site.gateways)
    site.start_robot("absent", *paths)
    driver, observer = site.start_operator("alice"), site.start_operator("olga")
    observer.client.observe_robot("absent")
    site.acquire_lease(driver, "absent")

    def has_report(console: RecordingClient, *working_names: str) -> bool:
        return any(
            report.robot_rtt >= 0.02 and report.operator_rtt > 0 and report.bits_per_second > 0
            and len(report.paths) == 2 and working_names == tuple(
                path.name for path in report.paths
                if path.status.name not in ("FAILED", "JOINING"))
            for report in console.get_events(mpdgram.LinkQuality)[-1:])

    for console in (driver, observer):
        site.clients.wait_until(lambda: has_report(console, "lte-a", "lte-b"), "both paths work")
    emulator.send_signal(signal.SIGUSR1)
    for console in (driver, observer):
        site.clients.wait_until(lambda: has_report(console, "lte-b"), "lte-a has failed")
    wait_until(lambda: "path lte-a " in site.daemons["alice"].run_status("--robot", "absent"),
               "the status names the path")


def test_threads_do_not_grow_with_robots_or_gateways(fleet: Fleet, site: Site) -> None:
    gateways = [f"--gateway={fleet.create_key(f'g{index}').public_key}@{fleet.allocate_address()}"
                for index in range(20)]
    console = site.start_operator("alice", *gateways)
    for name in ["r1", "r2", *(f"other-{index}" for index in range(18))]:
        console.client.observe_robot(name)
    site.wait_for_uplink(console, "r2")
    assert len(os.listdir(f"/proc/{site.daemons['alice'].popen.pid}/task")) < 16


def test_video_source_shows_a_named_robot_or_the_driven_one(site: Site) -> None:
    console = site.start_operator("alice")
    for robot in site.robots.values():
        robot.client.close()
    with Pipelines() as pipelines:
        senders = {name: pipelines.start_sender(site.daemons[name], camera=camera)
                   for name, camera in (("r1", CAMERA), ("r2", CAMERA.replace("160", "176")))}
        for name in senders:
            console.client.observe_robot(name)
        named = pipelines.start_receiver(site.daemons["alice"], "robot=r2")
        following = pipelines.start_receiver(site.daemons["alice"], "")
        named.wait_for_frames()
        assert following.frames == []

        def list_checksums(pipeline: Any) -> list[int]:
            return [frame.checksum for frame in list(pipeline.frames)]

        for name, sender in senders.items():
            console.client.acquire_lease(name)
            wait_until(lambda: len(following.frames) > 0 and list_checksums(following)[-1]
                       in list_checksums(sender), f"the source shows {name}")
        assert set(list_checksums(named)) <= set(list_checksums(senders["r2"]))
