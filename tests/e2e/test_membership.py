"""Changes of the gateways, while robots and operators keep running."""

import shutil
import signal
import stat

import pytest

from daemons import Link, send_until_received


def write_list(fleet, version, *lines, name="gateways", authority=None):
    """Replaces a gateways file, with a BOM and CRLF as a Windows editor writes them."""
    text = "\r\n".join([f"\ufeffversion {version}", "", *lines])
    return fleet.write_gateway_list(fleet.directory / f"{name}.txt", text, authority)


def make_unused_entry(fleet, name):
    return f"{fleet.create_key(name).public_key}@{fleet.open_application().address}"


def wait_for_list(daemon, **expected):
    daemon.wait_for_status(
        lambda status: expected.items() <= status["gateway_list"].items(), f"list has {expected}"
    )


@pytest.fixture(autouse=True)
def authorities(fleet):
    """The key that signs the lists, and a spare one."""
    return [fleet.create_authority(name) for name in ("authority", "spare")]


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


def test_gateway_with_list_of_revoked_authority_is_behind(fleet, link, authorities):
    gateway = link.gateways[0]
    write_list(fleet, 2, gateway.contact, f"revoked-authority {authorities[0].public_key}",
               authority=authorities[1])
    wait_for_list(link.robot, version=2)
    assert gateway.stop() == 0
    write_list(fleet, 1000, gateway.contact)
    gateway.start()
    link.send_uplink(b"after the restart")
    wait_for_list(gateway, version=1000, peers_with_newer_list=["r1"], peers_with_older_list=[])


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
    link.robot.wait_for_status(lambda status: "learned-gateways" in str(status["problems"]),
                               "the robot has failed to save the list")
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


def test_unusable_change_is_reported_and_not_published(fleet, link):
    gateway = link.gateways[0]
    other_authority = fleet.create_authority("other")
    signed_text = write_list(fleet, 2, gateway.contact, name="next").read_text()
    path = fleet.directory / "gateways.txt"

    def wait_for_problem(cause):
        status = gateway.wait_for_status(lambda status: cause in str(status["problems"]), cause)
        assert status["gateway_list"]["version"] == 1

    write_list(fleet, 1, gateway.contact)
    wait_for_problem("not newer")
    for text, cause in [
        ("version 2\n\nx", "gateways.txt:3"),
        (f"version 2\n{gateway.contact}", "mpdgram keygen --authority"),
        (signed_text + link.gateways[1].contact, "has changed since it was signed"),
        (write_list(fleet, 2, gateway.contact, name="next", authority=other_authority).read_text(),
         "not a configured authority"),
        (write_list(fleet, 2, gateway.contact, "fleet west", name="next").read_text(), "--fleet"),
        (write_list(fleet, 2, gateway.contact, f"revoked-authority {other_authority.public_key}",
                    name="next").read_text(), "would revoke nothing"),
    ]:
        path.write_text(text)
        wait_for_problem(cause)
        result = fleet.run_command(*gateway.command[1:], "--check")
        assert result.returncode == 2 and cause in result.stderr
    path.write_text(signed_text)
    wait_for_list(link.robot, version=2)


def test_sign_edits_file_in_place_and_refuses_mistakes(fleet, authorities):
    key_path, path, link_path = authorities[0].path, *(fleet.directory / name for name in "ab")
    text = f"\ufeff# Fleet\r\nversion 7\r\n{make_unused_entry(fleet, 'g')} zone=a".encode()
    path.write_bytes(text)
    path.chmod(0o640)
    link_path.symlink_to(path)
    assert "version 7" in fleet.run_command("sign", "--key", key_path, link_path).stdout
    assert path.read_bytes().startswith(text + b"\r\nsignature ")
    assert link_path.is_symlink() and stat.S_IMODE(path.stat().st_mode) == 0o640
    path.write_bytes(path.read_bytes().replace(b"zone=a", b"zone=b"))
    assert "version 8" in fleet.run_command("sign", "--key", key_path, path).stdout

    for wrong_key_path, wrong_text, cause in [
        (fleet.directory / "g.key", text, "expected an authority key"),
        (key_path, b"version 9\n", "has 0 gateways"),
        (key_path, text.replace(b"version 7", b"version %d" % (2**64 - 1)), "successors"),
        (key_path, text.decode().encode("utf-16"), "UTF-8"),
        (key_path, key_path.read_bytes(), "a:1"),
    ]:
        path.write_bytes(wrong_text)
        result = fleet.run_command("sign", "--key", wrong_key_path, path)
        assert result.returncode == 2 and cause in result.stderr
        assert path.read_bytes() == wrong_text
        assert key_path.read_text()[-45:].strip() not in result.stderr


def test_authority_key_is_private_and_no_daemon_key(fleet, authorities):
    key = authorities[0]
    assert stat.S_IMODE(key.path.stat().st_mode) == 0o600
    assert fleet.run_command("keygen", "--public", key.path).stdout.strip() == key.public_key
    assert fleet.run_command("keygen", "--authority", key.path).returncode == 2
    result = fleet.run_command("robot", "--key", key.path, "--check", "--state-dir=state",
                               "--path=name=a", f"--gateway={make_unused_entry(fleet, 'g')}")
    assert result.returncode == 2 and "found an authority key" in result.stderr


def test_newer_list_reinstates_gateways_that_wrong_list_has_revoked(fleet, link):
    revocations = [f"revoked {gateway.key.public_key}" for gateway in link.gateways]
    write_list(fleet, 2, make_unused_entry(fleet, "wrong"), *revocations)
    link.robot.wait_for_log(f"it revokes {link.gateways[0].contact}")
    assert link.robot.stop() == 0
    link.robot.start()
    write_list(fleet, 3, *(gateway.contact for gateway in link.gateways))
    link.send_uplink(b"after the correction")
    wait_for_list(link.robot, version=3)


@pytest.mark.parametrize("has_spare_key", [True, False], ids=["spare_key", "new_key"])
def test_fleet_recovers_from_stolen_authority_key(fleet, authorities, has_spare_key):
    """The two procedures of docs/guide/membership.md, after a thief has redirected the robot."""
    stolen_key = authorities[0 if has_spare_key else 1]
    key, server = fleet.authorize_robot("r1"), fleet.open_application()
    path = write_list(fleet, 1, make_unused_entry(fleet, "unused"))
    gateway = fleet.start_gateway(f"--gateways={path}", f"--channel=id=1,forward={server.address}")
    thief = fleet.start_gateway(name="thief")
    client, address = fleet.open_application(), fleet.allocate_address()
    robot = fleet.start_robot(key, [gateway], f"--channel=id=1,listen={address}")
    write_list(fleet, 2**63 - 1, thief.contact, f"revoked {gateway.key.public_key}",
               authority=stolen_key)
    robot.wait_for_log(f"{thief.address}: connected")
    wait_for_list(thief, peers_with_newer_list=["r1"])

    signing_key = authorities[1] if has_spare_key else fleet.create_authority("new")
    write_list(fleet, 2, gateway.contact, f"revoked-authority {stolen_key.public_key}",
               authority=signing_key)
    if not has_spare_key:
        for daemon in (gateway, robot):
            assert daemon.stop() == 0
            daemon.command.append(f"--authority={signing_key.public_key}")
            daemon.start()
            daemon.wait_for_log("started with public key")
    wait_for_list(gateway, version=2)
    robot.wait_for_log("learned version 2 ")
    send_until_received(client, address, server, b"through the fleet's gateway")


def test_robot_without_authority_keeps_stored_list_and_learns_with_one(fleet, link, authorities):
    first, second = link.gateways
    write_list(fleet, 2, second.contact, f"revoked {first.key.public_key}")
    wait_for_list(second, version=2, peers_with_older_list=[])
    wait_for_list(link.robot, version=2)
    assert link.robot.stop() == 0
    state_directory = shutil.copytree(link.robot.state_directory, fleet.directory / "copy.state",
                                      ignore=shutil.ignore_patterns("*.sock"))
    config_path = fleet.directory / "robot.toml"
    config_path.write_text(f"""
        key = "{link.robot.key.path}"
        state_dir = "{state_directory}"
        gateway = ["{first.contact}"]
        path = [{{name = "a"}}]""")
    write_list(fleet, 3, second.contact)

    robot = fleet.start_process("without", fleet.binary, "robot", "--config", config_path)
    robot.wait_for_log("no authority is configured")
    assert robot.stop() == 0
    assert f"{second.address}: connected" in robot.read_log()
    assert f"{first.address}: connected" not in robot.read_log()
    config_path.write_text(f'authority = ["{authorities[0].public_key}"]{config_path.read_text()}')
    robot = fleet.start_process("with", fleet.binary, "robot", "--config", config_path)
    robot.wait_for_log("learned version 3")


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


def test_operator_keeps_the_gateways_of_two_fleets_apart(fleet, operator_key):
    key = fleet.authorize_robot("r1")
    gateways = []
    for version, name in enumerate(["staging", "production"], start=1):
        path = write_list(fleet, version, make_unused_entry(fleet, f"unused-{name}"), name=name)
        gateways.append(fleet.start_gateway(f"--gateways={path}", name=name))
        write_list(fleet, 10 * version, gateways[-1].contact, name=name)
        wait_for_list(gateways[-1], version=10 * version)
    staging, production = gateways
    fleet.start_robot(key, [production])

    for gateway, version in [(production, 20), (staging, 10), (production, 20)]:
        operator = fleet.start_operator(operator_key, "r1", [gateway], "--timeout-s=30",
                                        f"--channel=id=1,listen={fleet.allocate_address()}")
        wait_for_list(operator, version=version)
        assert [peer["name"] for peer in operator.get_status()["peers"]] == [str(gateway.address)]
        operator.stop()
