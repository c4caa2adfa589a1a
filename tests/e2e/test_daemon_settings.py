"""Keys, configuration files, and the errors of a daemon that cannot start."""

import os
import stat

import pytest

from daemons import send_until_received


def test_keygen_creates_private_file_and_never_overwrites_it(fleet):
    key = fleet.create_key("robot")

    assert len(key.public_key) == 44
    assert stat.S_IMODE(key.path.stat().st_mode) == 0o600
    assert fleet.run_command("keygen", key.path).returncode == 2
    assert fleet.run_command("keygen", "--public", key.path).stdout == key.public_key + "\n"


def test_daemons_run_from_files_with_byte_order_mark_and_crlf(fleet):
    fleet.authorize_robot("robot")
    gateway_key = fleet.create_key("gateway")
    client, server = fleet.open_application(), fleet.open_application()
    gateway_address, channel_address = fleet.allocate_address(), fleet.allocate_address()
    settings = {
        "gateway": f"""
            listen = "{gateway_address}"
            robots = "robots.txt"
            workers = 2
            [[channel]]
            id = 1
            forward = "{server.address}"
            """,
        "robot": f"""
            gateway = ["{gateway_key.public_key}@{gateway_address}"]
            profile = "economy"
            path = [{{name = "a"}}, {{name = "b", bind = "127.0.0.2", priority = 1}}]
            channel = ["id=1,listen={channel_address}"]
            """,
    }
    for role, text in settings.items():
        path = fleet.directory / f"{role}.toml"
        common = f'key = "{role}.key"\nstate_dir = "{role}"\nclock_error_ms = 1'
        path.write_text(common + text, encoding="utf-8-sig", newline="\r\n")
        assert fleet.run_command(role, "--config", path, "--check").returncode == 0
        assert not (fleet.directory / role).exists()
        fleet.start_process(role, fleet.binary, role, "--config", path)

    send_until_received(client, channel_address, server, b"request")


def list_gateway_arguments(fleet, state_directory):
    key = fleet.create_key("second")
    return ["gateway", "--listen=127.0.0.1:0", "--key", key.path, "--robots", fleet.robots_path,
            "--state-dir", state_directory]


@pytest.mark.parametrize(
    "file_name, text, expected_error",
    [
        ("robots.txt", "\n\nr1\n", "robots.txt:3: expected the two fields NAME PUBLIC_KEY"),
        ("second.key", "\nnot a key\n", "second.key:2: "),
        ("gateway.toml", "\nworkers = 0\n", "gateway.toml:2: workers: expected an integer from 1"),
        ("gateway.toml", "\n\n[[channel\n", "gateway.toml:3: "),
        ("gateway.toml", "[[channel]]\nid = 1\nport = 2\n", "gateway.toml:3: port: unknown key"),
    ],
)
def test_bad_file_is_reported_with_line_and_cause(fleet, file_name, text, expected_error):
    arguments = list_gateway_arguments(fleet, fleet.directory / "state")
    (fleet.directory / "gateway.toml").touch()
    (fleet.directory / file_name).write_text(text)

    result = fleet.run_command(*arguments, "--config", fleet.directory / "gateway.toml")

    assert result.returncode == 2
    assert expected_error in result.stderr


def test_second_daemon_leaves_state_directory_to_the_first(fleet):
    gateway = fleet.start_gateway()

    result = fleet.run_command(*list_gateway_arguments(fleet, gateway.state_directory))

    assert result.returncode == 1
    assert str(gateway.state_directory) in result.stderr
    assert gateway.get_status()["public_key"] == gateway.key.public_key


def test_gateway_raises_soft_descriptor_limit_and_reports_low_hard_limit(fleet):
    key = fleet.authorize_robot("r1")
    server = fleet.open_application()
    channels = [f"--channel=id={index},forward={server.address},header=true" for index in range(99)]

    arguments = [*list_gateway_arguments(fleet, fleet.directory / "state"), *channels]
    limited = fleet.start_process("limited", "prlimit", "--nofile=64:64", fleet.binary, *arguments)
    assert limited.wait_for_exit() == 1
    assert "file descriptors, but the limit is 64" in limited.read_log()

    gateway = fleet.start_gateway("--workers=1", *channels, prefix=["prlimit", "--nofile=64:256"])
    fleet.start_robot(key, [gateway])
    assert len({server.receive_datagram(30)[1] for _ in channels}) == len(channels)


@pytest.mark.parametrize("max_core_count", [1, 2])
def test_default_worker_count_follows_the_usable_cores(fleet, max_core_count):
    cores = [str(core) for core in os.sched_getaffinity(0)][:max_core_count]
    gateway = fleet.start_gateway(prefix=["taskset", "--cpu-list", ",".join(cores)])
    assert gateway.get_status()["workers"] == len(cores)
