"""`mpdgram emulator` as a stand-alone UDP relay."""

import json
import re
import signal
import subprocess
import sys
import time

import pytest

from daemons import send_until_received

SCENARIO = """
duration_s = 600
warmup_s = 0
path = [{name = "a", delay_ms = 40}, {name = "b", delay_ms = 40}]
event = [{at_s = 0, path = "a", state = "blackhole"}]
"""


@pytest.fixture
def scenario_path(tmp_path):
    (tmp_path / "scenario.toml").write_text(SCENARIO)
    return tmp_path / "scenario.toml"


def test_applies_events_from_the_start_signal_and_reports_traffic(fleet, scenario_path):
    client, server = fleet.open_application(), fleet.open_application()
    report_path = fleet.directory / "network.json"
    emulator = fleet.start_process(
        "emulator", fleet.binary, "emulator", scenario_path, "--gateway", server.address,
        "--wait-for-signal", "--report", report_path)
    emulator.wait_for_log("via=", count=2)
    relay_a, relay_b = re.findall(r"via=(\S+)", emulator.read_log())

    source = send_until_received(client, relay_a, server, b"request")
    start_time = time.monotonic()
    assert send_until_received(server, source, client, b"reply") == relay_a
    assert time.monotonic() - start_time >= 0.039

    emulator.send_signal(signal.SIGUSR1)
    emulator.wait_for_log("the scenario has started")
    client.send_datagram(b"a" * 100, relay_a)
    client.send_datagram(b"b" * 200, relay_b)
    while (payload := server.receive_datagram(30)[0]) == b"request":
        pass
    assert payload == b"b" * 200

    exit_status = emulator.stop()
    report = json.loads(report_path.read_text())
    assert exit_status == (0 if report["valid"] else 1)
    assert [path["wire_bytes"] for path in report["paths"].values()] == [128, 228]


@pytest.mark.parametrize("arguments, expected_error", [
    (["--gateway", "7000"], "--gateway"),
    (["--gateway", "{0}"], "repeated"),
    (["--listen", "{0}"], "cannot bind"),
    (["--report-queues", "x" * 200], "--report-queues"),
    (["--listen", "127.0.0.1:65535"], "exceed port 65535"),
])
def test_rejects_bad_arguments(fleet, scenario_path, arguments, expected_error):
    address = fleet.open_application().address
    result = fleet.run_command("emulator", scenario_path, "--gateway", address,
                               *(argument.format(address) for argument in arguments))
    assert result.returncode == 2
    assert expected_error in result.stderr


def test_benchmark_measures_the_emulated_loss_through_daemons(fleet, repository_root):
    path = fleet.directory / "outage.toml"
    path.write_text("""
        duration_s = 2
        path = [{name = "a", delay_ms = 5}]
        event = [{at_s = 1, path = "a", loss_percent = 100}]
    """)
    result = subprocess.run(
        [sys.executable, repository_root / "benchmarks" / "single_robot.py", path,
         "--binary", fleet.binary, "--seed-count=1", "--jobs=1", "--json"],
        stdout=subprocess.PIPE)
    [run] = json.loads(result.stdout)
    assert 40 < run["miss_percent"] < 100
    assert run["invalid_datagram_count"] == 0


def test_path_arguments_have_the_priority_and_the_metered_flag(fleet):
    _, (_, primary, _, backup) = fleet.start_emulator(
        'path = [{name = "a"}, {name = "b", priority = 1, metered = true}]', [fleet.start_gateway()]
    )
    assert "priority" not in primary and "metered" not in primary
    assert backup.endswith(",priority=1,metered=true")
