"""Programs and peers of the previous release, and the upgrade procedure of CHANGELOG.md."""

import re
import shutil
import signal
import subprocess
import sys

import pytest

from commands import build_project, run_command
from daemons import TIMEOUT_S, Link, send_until_received, wait_until
from example_programs import start_examples, wait_for_more_datagrams

pytestmark = [pytest.mark.packaging, pytest.mark.timeout(1800)]

WIRE_VERSIONS = r"with wire version 5, .* 0\.4\.0 \(wire version 4\)"


@pytest.fixture(scope="module")
def old_prefix(repository_root):
    subprocess.run(repository_root / "scripts/build-previous-release.sh", check=True)
    return repository_root / "build-previous/prefix"


@pytest.fixture(scope="module")
def new_prefix(mpdgram_binary, tmp_path_factory):
    prefix = tmp_path_factory.mktemp("installation")
    run_command("cmake", "--install", mpdgram_binary.parent, "--prefix", prefix)
    return prefix


@pytest.fixture
def old_examples(old_prefix, tmp_path):
    return shutil.copytree(old_prefix / "share/doc/mpdgram/examples", tmp_path / "examples")


@pytest.fixture
def binaries(old_prefix, mpdgram_binary):
    return {"old": old_prefix / "bin/mpdgram", "new": mpdgram_binary}


def test_old_examples_build_with_documented_cmake_call(old_prefix, old_examples, new_prefix, fleet):
    manual = (old_prefix / "share/doc/mpdgram/docs/guide/installation.md").read_text()
    pattern = r"find_package\(mpdgram .*"
    project = old_examples / "CMakeLists.txt"
    project.write_text(re.sub(pattern, re.search(pattern, manual)[0], project.read_text()))
    build_directory = build_project(old_examples, f"-DCMAKE_PREFIX_PATH={new_prefix}")
    gateway, _ = start_examples(fleet, build_directory, "adaptive_encoder")
    wait_for_more_datagrams(gateway)


@pytest.mark.parametrize("is_rebuilt", [False, True])
def test_old_c_program_runs_on_new_library(old_prefix, old_examples, new_prefix, fleet, monkeypatch,
                                           is_rebuilt):
    for compiler, source, prefix in [
        (["cc"], old_examples / "c/safe_stop.c", new_prefix if is_rebuilt else old_prefix),
        (["c++", "-std=c++20"], old_examples / "cpp/command_gateway.cpp", new_prefix),
    ]:
        run_command(*compiler, source, f"-I{prefix}/include", f"-L{prefix}/lib",
                    "-lmpdgram", "-o", old_examples / source.stem)
    monkeypatch.setenv("LD_LIBRARY_PATH", str(new_prefix / "lib"))
    _, robot = start_examples(fleet, old_examples, "safe_stop")
    robot.wait_for_log("moving: forward")


def test_old_python_example_runs_on_new_package(old_examples, new_prefix, monkeypatch):
    monkeypatch.setenv("MPDGRAM_LIBRARY", str(new_prefix / "lib/libmpdgram.so"))
    monkeypatch.setenv("PYTHONPATH", str(new_prefix / "lib/python3/dist-packages"))
    example = old_examples / "python/loopback_echo.py"
    assert "echoed" in run_command(sys.executable, example, timeout=TIMEOUT_S)


@pytest.mark.parametrize("gateway_release, robot_release", [("old", "new"), ("new", "old")])
def test_both_ends_report_the_version_mismatch(fleet, binaries, gateway_release, robot_release):
    key = fleet.authorize_robot("r1")
    fleet.binary = binaries[gateway_release]
    gateway = fleet.start_gateway()
    fleet.binary = binaries[robot_release]
    robot = fleet.start_robot(key, [gateway], is_connection_expected=False)
    robot.wait_for_log("handshake rejected (unsupported_version")
    statuses = {robot_release: robot.run_status()}
    fleet.binary = binaries[gateway_release]
    statuses[gateway_release] = wait_until(
        lambda: "unsupported_version" in (status := gateway.run_status()) and status,
        "the gateway's status has the rejection")
    assert "unsupported_version" in statuses[robot_release]
    assert re.search(WIRE_VERSIONS, statuses["new"])


def test_new_operator_names_the_versions_to_old_gateways(fleet, binaries):
    fleet.binary = binaries["old"]
    key, gateway = fleet.authorize_operator("alice"), fleet.start_gateway()
    fleet.binary = binaries["new"]
    operator = fleet.start_operator(key, "r1", [gateway], "--timeout-s=600")
    pattern = "the gateways have another wire version: .*" + WIRE_VERSIONS
    wait_until(lambda: re.search(pattern, operator.read_log()), "the operator logs why it waits")


@pytest.mark.parametrize("daemon_release, message", [
    ("old", r"daemon has client protocol version 2, but this library \(.*\) has version 3"),
    ("new", "daemon has client protocol version 3, but this library has version 2"),
])
def test_client_names_both_protocol_versions(fleet, binaries, old_prefix, new_prefix, monkeypatch,
                                             daemon_release, message):
    fleet.binary = binaries[daemon_release]
    gateway = fleet.start_gateway()
    prefix = new_prefix if daemon_release == "old" else old_prefix
    monkeypatch.setenv("MPDGRAM_LIBRARY", str(prefix / "lib/libmpdgram.so"))
    monkeypatch.setenv("PYTHONPATH", str(prefix / "lib/python3/dist-packages"))
    program = "import mpdgram as m, sys; m.open_client(m.ClientConfig(socket_path=sys.argv[1]))"
    result = subprocess.run([sys.executable, "-c", program, gateway.state_directory],
                            capture_output=True, text=True, timeout=TIMEOUT_S)
    assert re.search(message, result.stderr)


def restart_daemon(daemon, binary):
    """Does what a package upgrade does: the arguments and the state directory stay."""
    assert daemon.stop(signal.SIGTERM) == 0
    daemon.command[0] = str(binary)
    daemon.start()
    daemon.wait_for_log("started with public key")


def check_traffic(links, step):
    for link in links:
        payload = f"{link.robot.key.name} after {step}".encode()
        link.send_downlink(link.send_uplink(payload), payload)


def check_takeover(fleet, key, link):
    """Drives the robot of `link` with an operator of the robot's release."""
    fleet.binary, address = link.robot.command[0], fleet.allocate_address()
    operator = fleet.start_operator(key, link.robot.key.name, link.gateways, "--timeout-s=30",
                                    f"--channel=id=1,listen={address}")
    send_until_received(fleet.open_application(), address, link.client, b"drive")
    assert operator.stop() == 0


def test_upgraded_robot_continues_the_lease_of_its_previous_process(fleet, binaries):
    fleet.binary = binaries["old"]
    key, link = fleet.authorize_operator("alice"), fleet.start_link()
    fleet.start_operator(key, "r1", link.gateways).wait_for_log("holding the lease")
    link.robot.stop(signal.SIGKILL)
    link.robot.command[0] = str(binaries["new"])
    link.robot.start()
    link.robot.wait_for_log("operator alice lost the lease, which expired")


def test_fleet_is_upgraded_without_an_outage(fleet, binaries):
    fleet.binary = binaries["old"]
    robot_keys = [fleet.authorize_robot(f"r{index}") for index in range(6)]
    operator_key = fleet.authorize_operator("alice")
    server = fleet.open_application()
    gateways = [fleet.start_gateway(f"--channel=id=1,forward={server.address}", name=f"g{index}")
                for index in range(4)]
    links = []
    for key in robot_keys:
        address = fleet.allocate_address()
        robot = fleet.start_robot(key, gateways, f"--channel=id=1,listen={address}")
        links.append(Link(fleet.open_application(), address, robot, gateways, server))
    robots = [link.robot for link in links]

    for daemon in [*gateways[:2], *robots, *gateways[2:]]:
        restart_daemon(daemon, binaries["new"])
        check_traffic(links, daemon.key.name)
        for robot in robots:
            # With these reasons, a robot has its next gateway before the connection ends.
            reasons = re.findall(r"connection reset \((\w+)\)", robot.read_log())
            assert set(reasons) <= {"drained", "gateway_failed"}
        if daemon is robots[2]:
            check_takeover(fleet, operator_key, links[-1])
            check_takeover(fleet, operator_key, links[0])

    for daemon in [*robots, *gateways]:
        assert daemon.stop() == 0
    state_directories = [daemon.state_directory for daemon in [*robots, *gateways]]
    run_command(binaries["new"], "reconcile", *state_directories)
