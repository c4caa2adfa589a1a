"""`mpdgram bench` at a small size. The tests check its accounting, and no speed."""

import json
import re
from pathlib import Path

import pytest

from daemons import Fleet, wait_until

# The tests need deliveries within the run, of which stalls of the host can take several seconds.
RUN_OPTIONS = ["--warmup", "0.5", "--duration", "10", "--rate", "50"]


def run_benchmark(fleet, *arguments):
    result = fleet.run_command("bench", *arguments, *RUN_OPTIONS)
    assert result.returncode == 0, result.stderr
    return json.loads(result.stdout)


def test_gateway_and_bare_loop_get_the_same_load(fleet):
    report = run_benchmark(fleet, "gateway", "--robots", "4", "--workers", "2")
    for measurement in (report, report["bare_loop"]):
        assert measurement["offered"] == 2000
        assert 0 < measurement["on_time_ratio"] <= 1
        assert measurement["gateway_cpu_us_per_datagram"] > 0
        assert measurement["feedback_per_datagram"] > 0


def test_latency_includes_emulated_delay(fleet):
    report = run_benchmark(fleet, "load", "--robots", "1", "--interface", "c", "--delay-ms", "9,9")
    assert report["latency_p50_ms"] >= 9


@pytest.mark.parametrize("interface", ["gateway-daemon", "gateway-client", "local-client"])
def test_gateway_daemon_cpu_is_reported_apart_from_application(fleet, interface):
    report = run_benchmark(fleet, "load", "--robots", "8", "--interface", interface)
    assert report["on_time_ratio"] > 0
    assert 0 < report["gateway_daemon_cores"] < report["gateway_cores"]
    assert 0 < report["application_cores"] < report["gateway_cores"]


def test_daemon_benchmark_leaves_the_worker_count_to_the_gateway(fleet: Fleet) -> None:
    report = run_benchmark(fleet, "daemon", "--robots", "4")
    assert report["workers"] == "default"
    assert 0 < report["on_time_ratio"] <= 1
    assert 0 < report["gateway_daemon_cores"] < report["gateway_cores"]


def test_relay_benchmark_counts_the_deliveries_of_each_subscriber(fleet: Fleet) -> None:
    report = run_benchmark(fleet, "relay", "--robots", "2", "--observers", "1",
                           "--datagrams-per-frame", "5", "--stop-daemons")
    assert report["offered"] == 1000
    assert 0 < report["on_time_ratio"] <= 1
    for role in ("robot", "gateway", "operator"):
        assert report[f"{role}_cpu_us_per_datagram"] > 0


def test_frames_keep_the_mean_rate(fleet):
    report = run_benchmark(fleet, "load", "--robots", "4", "--datagrams-per-frame", "5")
    assert report["offered"] == 2000
    assert 0 < report["on_time_ratio"] <= 1


def test_robot_benchmark_measures_a_daemon(fleet):
    report = run_benchmark(fleet, "robot")
    assert report["on_time_ratio"] > 0
    assert report["daemon_cpu_percent"] > 0
    assert report["daemon_rss_mib"] > 1


@pytest.mark.parametrize(
    "option, value", [("--robots", "0"), ("--profile", "fast"), ("--payload", "8")]
)
def test_invalid_option_is_named(fleet, option, value):
    result = fleet.run_command("bench", "gateway", option, value)
    assert result.returncode == 2
    assert option in result.stderr


def test_no_robot_can_get_the_port_of_the_gateway_daemon(fleet: Fleet) -> None:
    """The robots bind ephemeral ports, and may do so before the daemon listens."""
    benchmark = fleet.start_process(
        "bench", "env", f"TMPDIR={fleet.directory}", fleet.binary, "bench", "load", "--robots", "1",
        "--interface", "gateway-daemon", "--warmup", "0.5", "--duration", "3", "--rate", "50")
    (port,) = wait_until(
        lambda: [int(port) for path in fleet.directory.glob("*/daemon.log")
                 for port in re.findall(r"listening on \S+:(\d+) ", path.read_text())],
        "the daemon listens")
    assert benchmark.wait_for_exit() == 0
    assert port < int(Path("/proc/sys/net/ipv4/ip_local_port_range").read_text().split()[0])
