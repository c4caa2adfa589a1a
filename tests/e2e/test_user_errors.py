"""Common mistakes on the command line, and the messages that must explain them."""

import subprocess

import pytest

SCENARIO = 'duration_s = 1\n[[path]]\nname = "a"\n'


def test_unknown_subcommand_is_named_beside_the_valid_ones(fleet):
    result = fleet.run_command("gatway", "--listen", "127.0.0.1:0")

    assert result.returncode == 2
    assert 'unknown subcommand "gatway"' in result.stderr
    assert "gateway" in result.stderr


@pytest.mark.parametrize(
    "command",
    [
        "sim scenario --report ./scenario",
        "sim --report other.toml scenario",
        "run scenario --report scenario",
        "check scenario . --report scenario",
        "emulator scenario --gateway 127.0.0.1:1 --report scenario",
        "emulator scenario --gateway 127.0.0.1:1 --report missing/report.json",
        "reconcile --output 0-0.mlog .",
    ],
)
def test_unusable_output_path_is_refused_before_any_write(fleet, monkeypatch, command):
    monkeypatch.chdir(fleet.directory)
    inputs = [fleet.directory / name for name in ("scenario", "other.toml", "0-0.mlog")]
    for path in inputs:
        path.write_text(SCENARIO)

    result = fleet.run_command(*command.split())

    assert result.returncode == 2
    assert result.stderr.startswith(("mpdgram: --report: ", "mpdgram: --output: "))
    assert {path.read_text() for path in inputs} == {SCENARIO}


def test_failed_write_to_standard_output_fails_the_command(fleet):
    command = [fleet.binary, "keygen", fleet.directory / "robot.key"]
    with open("/dev/full", "w") as output:
        result = subprocess.run(command, stdout=output, stderr=subprocess.PIPE, text=True)

    assert result.returncode == 1
    assert "cannot write to standard output" in result.stderr


def test_ipv6_metrics_address_is_refused_with_the_cause(fleet):
    result = fleet.run_command(
        "gateway", "--check", "--key", fleet.create_key("gateway").path, "--listen=127.0.0.1:7000",
        "--robots", fleet.robots_path, "--state-dir", fleet.directory, "--metrics=[::1]:9100",
    )

    assert result.returncode == 2
    assert "metrics are not served over IPv6" in result.stderr


def test_robot_without_interface_blames_the_path_in_log_and_status(fleet):
    key = fleet.authorize_robot("r1")
    robot = fleet.start_robot(
        key, [fleet.start_gateway()], "--path", "name=lte,device=absent*",
        is_connection_expected=False,
    )

    robot.wait_for_log("warning: path lte link_down (no interface")
    status = robot.run_status()
    assert "path lte link_down" in status
    assert "no answer" not in status


def test_robot_with_wrong_gateway_key_names_that_cause(fleet):
    key = fleet.authorize_robot("r1")
    gateway = fleet.start_gateway()
    gateway.contact = f"{fleet.create_key('other').public_key}@{gateway.address}"

    robot = fleet.start_robot(key, [gateway], is_connection_expected=False)

    robot.wait_for_log("its own public key differs")
    assert "its own public key differs" in robot.run_status()


def test_restarted_daemon_replaces_its_capture(fleet):
    link = fleet.start_link(robot_arguments=["--capture", fleet.directory / "robot.pcap"])
    assert link.robot.stop() == 0

    link.robot.start()

    link.robot.wait_for_log(": connected")
