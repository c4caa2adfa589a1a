"""Common mistakes on the command line, and the messages that must explain them."""

import json
import subprocess

import pytest

from daemons import Fleet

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


def check_robot_settings(fleet: Fleet, device: str = "wwan*",
                         host: str = "gw.test") -> "subprocess.CompletedProcess[str]":
    gateway = json.dumps(f"{fleet.create_key('gateway').public_key}@{host}:7000")
    path = fleet.directory / "robot.toml"
    path.write_text(f'gateway = [{gateway}]\n[[path]]\nname = "a"\ndevice = {json.dumps(device)}\n')
    result: subprocess.CompletedProcess[str] = fleet.run_command(
        "robot", "--check", "--config", path, "--key", fleet.create_key("robot").path,
        "--state-dir", fleet.directory)
    return result


@pytest.mark.parametrize(
    "device", ["wwan* ", "wwan0\r", "/dev/cdc-wdm0", "eth0:1", "wwan%d", "..", "wwan\u200b0"])
def test_check_rejects_impossible_device(fleet: Fleet, device: str) -> None:
    result = check_robot_settings(fleet, device=device)
    assert result.returncode == 2
    assert "is not a name of a network interface" in result.stderr


@pytest.mark.parametrize(
    "host", [" gw.test", "gw\u200b.test", "gw..test", "gw,gw2", "10.0.0.256", "[::g]", "a" * 64])
def test_check_rejects_impossible_host(fleet: Fleet, host: str) -> None:
    result = check_robot_settings(fleet, host=host)
    assert result.returncode == 2
    assert "is not an IP address or a host name" in result.stderr


@pytest.mark.parametrize(
    "device, host",
    [("wwan[[:digit:]]", "gw_1.Test."), ("eth0.10", "[fe80::1%eth0]"), ("br-lan", "1st-gw")])
def test_check_accepts_unusual_names(fleet: Fleet, device: str, host: str) -> None:
    assert check_robot_settings(fleet, device, host).returncode == 0


@pytest.mark.parametrize(
    "section", ["alg_section = rest\n[rest]\ndefault_properties = fips=yes",
                "providers = rest\n[rest]\nbase = base\n[base]\nactivate = 1",
                "random = rest\n[rest]\nrandom = ABSENT-DRBG"])
def test_unusable_openssl_configuration_is_an_error(
        fleet: Fleet, monkeypatch: pytest.MonkeyPatch, section: str) -> None:
    key = fleet.create_key("gateway")
    settings = ["--key", key.path, "--listen", fleet.allocate_address(), "--robots",
                fleet.robots_path, "--state-dir", fleet.directory]
    path = fleet.directory / "openssl.cnf"
    path.write_text(f"openssl_conf = init\n[init]\n{section}\n")
    monkeypatch.setenv("OPENSSL_CONF", str(path))

    for arguments in (["keygen", fleet.directory / "new.key"], ["keygen", "--public", key.path],
                      ["gateway", "--check", *settings], ["gateway", *settings]):
        result = fleet.run_command(*arguments)
        assert result.returncode == 2
        assert result.stderr.startswith("mpdgram: OpenSSL does not provide ")
    assert not (fleet.directory / "new.key").exists()
