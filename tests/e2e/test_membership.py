"""Changes of the gateways, while robots and operators keep running."""

import signal
import time

import pytest

from daemons import Link, send_until_received


def write_list(fleet, version, *lines):
    """Replaces the gateways file, with a BOM and CRLF as a Windows editor writes them."""
    path = fleet.directory / "gateways.new"
    path.write_text("\r\n".join([f"version {version}", "", *lines]), encoding="utf-8-sig")
    return path.replace(path.with_suffix(".txt"))


def make_unused_entry(fleet, name):
    return f"{fleet.create_key(name).public_key}@{fleet.open_application().address}"


def wait_for_list(daemon, **expected):
    daemon.wait_for_status(
        lambda status: expected.items() <= status["gateway_list"].items(), f"list has {expected}"
    )


@pytest.fixture
def operator_key(fleet):
    return fleet.authorize_operator("alice")


@pytest.fixture
def link(fleet, operator_key):
    """Two gateways, of which the robot's configuration names the first, and the list neither."""
    key, server = fleet.authorize_robot("r1"), fleet.open_application()
    path = write_list(fleet, 1, make_unused_entry(fleet, "unused"))
    arguments = [f"--gateways={path}", "--workers=2", f"--channel=id=1,forward={server.address}"]
    gateways = [fleet.start_gateway(*arguments, name=f"gateway-{index}") for index in range(2)]
    client, address = fleet.open_application(), fleet.allocate_address()
    channel = f"--channel=id=1,listen={address},forward={client.address}"
    robot = fleet.start_robot(key, gateways[:1], channel)
    wait_for_list(robot, version=1)
    return Link(client, address, robot, gateways, server)


def replace_key(fleet, gateway):
    """Restarts `gateway` with a new key and its previous one."""
    assert gateway.stop() == 0
    key = fleet.create_key("replacement")
    gateway.command[gateway.command.index("--key") + 1] = str(key.path)
    gateway.command.append(f"--previous-key={gateway.key.path}")
    gateway.contact = f"{key.public_key}@{gateway.address}"
    gateway.start()
    gateway.wait_for_log("started with public key")


def test_robot_keeps_added_gateway_despite_restart_bad_list_and_old_list(fleet, link):
    first, second = link.gateways
    write_list(fleet, 2, first.contact, second.contact)
    wait_for_list(link.robot, version=2)
    write_list(fleet, 3, make_unused_entry(fleet, "wrong"))
    wait_for_list(link.robot, version=3)
    for daemon in (link.robot, first, second):
        assert daemon.stop() == 0

    write_list(fleet, 1, first.contact)
    second.start()
    link.robot.start()
    link.send_uplink(b"through the learned gateway")
    wait_for_list(second, version=1, peers_with_newer_list=["r1"])
    wait_for_list(link.robot, version=3)


def test_status_shows_previous_key_until_robot_has_learned_the_new_one(fleet, link):
    gateway = link.gateways[0]
    replace_key(fleet, gateway)
    wait_for_list(gateway, peers_with_previous_key=["r1"])
    assert "peers with a previous key (1): r1" in gateway.run_status()
    write_list(fleet, 2, gateway.contact)
    wait_for_list(link.robot, version=2)
    wait_for_list(gateway, version=2, peers_with_previous_key=[], peers_with_older_list=[])

    gateway.stop(signal.SIGKILL)
    gateway.command.pop()
    gateway.start()
    link.send_uplink(b"under the new key")


def test_status_shows_older_list_until_robot_has_saved_the_new_one(fleet, link):
    assert link.robot.stop() == 0
    path = link.robot.state_directory / "learned-gateways"
    path.unlink()
    path.mkdir()  # No file can replace it.
    gateway = link.gateways[0]
    write_list(fleet, 2, gateway.contact)
    link.robot.start()
    link.send_uplink(b"after the restart")
    wait_for_list(link.robot, version=2)
    time.sleep(2)
    wait_for_list(gateway, peers_with_older_list=["r1"])

    path.rmdir()
    wait_for_list(gateway, peers_with_older_list=[])
    assert gateway.contact.split("@")[0] in path.read_text()


def test_robot_has_one_worker_under_all_keys_of_its_gateway(fleet):
    key, server = fleet.authorize_robot("r1"), fleet.open_application()
    previous_keys = [fleet.create_key(name) for name in "abcd"]
    gateway = fleet.start_gateway(
        "--workers=4", f"--channel=id=1,forward={server.address}",
        *[f"--previous-key={previous.path}" for previous in previous_keys])
    client, address = fleet.open_application(), fleet.allocate_address()
    source_addresses = set()
    for gateway_key in [*previous_keys, gateway.key]:
        gateway.contact = f"{gateway_key.public_key}@{gateway.address}"
        robot = fleet.start_robot(key, [gateway], f"--channel=id=1,listen={address}")
        payload = gateway_key.name.encode()
        source_addresses.add(send_until_received(client, address, server, payload))
        robot.stop(signal.SIGKILL)
    assert len(source_addresses) == 1
    assert [peer["name"] for peer in gateway.get_status()["peers"]] == ["r1"]


def test_invalid_or_unversioned_change_is_reported_and_not_published(fleet, link):
    gateway = link.gateways[0]
    for version, line, cause in [(1, gateway.contact, "not newer"), (2, "x", "gateways.txt:3")]:
        write_list(fleet, version, line)
        status = gateway.wait_for_status(lambda status: cause in str(status["problems"]), cause)
        assert status["gateway_list"]["version"] == 1
    result = fleet.run_command(*gateway.command[1:], "--check")
    assert result.returncode != 0 and "gateways.txt:3" in result.stderr


def test_one_wrong_gateway_redirects_nobody_and_is_corrected(fleet):
    key, server = fleet.authorize_robot("r1"), fleet.open_application()
    paths = [fleet.directory / f"list-{index}.txt" for index in range(3)]
    gateways = []
    for index, path in enumerate(paths):
        path.write_text(f"version 1\n{make_unused_entry(fleet, f'unused-{index}')}")
        arguments = [f"--gateways={path}", f"--channel=id=1,forward={server.address}"]
        gateways.append(fleet.start_gateway(*arguments, name=f"gateway-{index}"))
    *correct_gateways, wrong_gateway = gateways
    revocations = [f"revoked {gateway.key.public_key}" for gateway in correct_gateways]
    paths[2].write_text("\n".join(["version 1000", wrong_gateway.contact, *revocations]))
    wait_for_list(wrong_gateway, version=1000)
    for gateway, path in zip(correct_gateways, paths):
        assert gateway.stop() == 0
        path.write_text("\n".join(["version 2", *(each.contact for each in correct_gateways)]))

    client, address = fleet.open_application(), fleet.allocate_address()
    robot = fleet.start_robot(key, gateways, f"--channel=id=1,listen={address}")
    robot.wait_for_log(f"it revokes {correct_gateways[0].contact}")
    wait_for_list(robot, version=1000)
    for gateway in correct_gateways:
        gateway.start()
    robot.wait_for_log("version 1000 of the gateway list is not used")
    wrong_gateway.stop(signal.SIGKILL)
    wait_for_list(robot, version=2)
    send_until_received(client, address, server, b"through a correct gateway")


def test_operator_follows_added_gateway_and_its_new_key(fleet, link, operator_key):
    first, second = link.gateways
    console, address = fleet.open_application(), fleet.allocate_address()
    channel = f"--channel=id=1,listen={address},forward={console.address}"
    operator = fleet.start_operator(operator_key, "r1", [first], channel, "--timeout-s=30")
    send_until_received(console, address, link.client, b"through the configured gateway")
    write_list(fleet, 2, first.contact, second.contact)
    operator.wait_for_log(f"{second.address}: connected")

    replace_key(fleet, second)
    write_list(fleet, 3, first.contact, second.contact)
    for daemon in (operator, link.robot):
        wait_for_list(daemon, version=3)
    second.stop(signal.SIGKILL)
    second.command.pop()
    second.start()
    second.wait_for_log("alice: connected")
    assert first.stop() == 0
    send_until_received(console, address, link.client, b"through the learned gateway")

    assert operator.stop() == 0
    operator.start()
    send_until_received(console, address, link.client, b"after a restart")


def test_operator_waits_for_unconfirmed_list_beyond_its_timeout(fleet, link, operator_key):
    first, second = link.gateways
    write_list(fleet, 2, first.contact, second.contact)
    wait_for_list(second, version=2)
    # With 21 witnesses, of which one answers, the list applies after 6.5 s. The timeout is 5 s.
    silent_gateways = [f"--gateway={make_unused_entry(fleet, f'old{n}')}" for n in range(20)]
    operator = fleet.start_operator(operator_key, "r1", [second], *silent_gateways,
                                    f"--channel=id=1,listen={fleet.allocate_address()}")
    operator.wait_for_log("which no second gateway has confirmed")
    operator.wait_for_log("holding the lease")


def test_operator_keeps_the_gateways_of_two_fleets_apart(fleet, operator_key):
    key = fleet.authorize_robot("r1")
    gateways = []
    for version, name in enumerate(["staging", "production"], start=1):
        path = fleet.directory / f"{name}.txt"
        path.write_text(f"version {version}\n{make_unused_entry(fleet, f'unused-{name}')}")
        gateways.append(fleet.start_gateway(f"--gateways={path}", name=name))
        path.write_text(f"version {10 * version}\n{gateways[-1].contact}")
        wait_for_list(gateways[-1], version=10 * version)
    staging, production = gateways
    fleet.start_robot(key, [production])

    for gateway, version in [(production, 20), (staging, 10), (production, 20)]:
        operator = fleet.start_operator(operator_key, "r1", [gateway], "--timeout-s=30",
                                        f"--channel=id=1,listen={fleet.allocate_address()}")
        wait_for_list(operator, version=version)
        assert [peer["name"] for peer in operator.get_status()["peers"]] == [str(gateway.address)]
        operator.stop()
