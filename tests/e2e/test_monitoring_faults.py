"""The status and the metrics show each fault, and only at the part of the system that has it."""

import gzip
import re
import resource
import signal
import socket
import time

import pytest

from daemons import Fleet, Link, send_until_received, wait_until
from monitoring import fetch_text, read_metric
from real_time import RealTimeChecks
from takeover import Takeover, has_cause, send_command, send_until


def start_monitored_link(fleet: Fleet) -> tuple[Link, str]:
    """Returns a link whose datagrams have a long lifetime, and its gateway's metrics address."""
    address, fields = fleet.allocate_address(socket.SOCK_STREAM), ",lifetime_ms=2000"
    return fleet.start_link(1, [f"--metrics={address}"], (), fields, fields), address


def connect_to_address(fleet: Fleet, address: str) -> socket.socket:
    host, port = address.split(":")
    connection = socket.create_connection((host, int(port)), timeout=30)
    fleet.enter_context(connection)
    return connection


def test_gateway_shows_slow_uplink_of_robot(fleet: Fleet) -> None:
    key, server = fleet.authorize_robot("r1"), fleet.open_application()
    metrics_address = fleet.allocate_address(socket.SOCK_STREAM)
    gateway = fleet.start_gateway(f"--channel=id=1,forward={server.address}",
                                  f"--metrics={metrics_address}")
    emulator, paths = fleet.start_emulator("""
        path = [{name = "lte", delay_ms = 10}]
        event = [{at_s = 0, path = "lte", direction = "up", delay_ms = 400}]
        """, [gateway])
    address = fleet.allocate_address()
    fleet.start_robot(key, [gateway], *paths, f"--channel=id=1,listen={address}")
    stream = (fleet.open_application(), address, b"telemetry")
    send_until(server.receive_payloads, "a datagram arrives", stream)

    emulator.send_signal(signal.SIGUSR1)

    send_until(lambda: has_cause(gateway, "path lte slow")
               and has_cause(gateway, "refused by their sender", "paths_too_slow")
               and read_metric(metrics_address, "uplink_refused_total", reason="paths_too_slow"),
               "the gateway has both causes", stream)


def test_robot_with_down_takeover_is_online(fleet: Fleet) -> None:
    address = fleet.allocate_address(socket.SOCK_STREAM)
    takeover = Takeover(fleet, 1, [f"--metrics={address}"])
    operator = takeover.start_operator("alice")
    send_command(operator, takeover.link, b"drive")
    takeover.link.client.socket.close()

    def is_down_and_online() -> bool:
        text = fetch_text(address, "/metrics")
        return 'robot_health{robot="r1"} 0' in text and 'robot_online{robot="r1"} 1' in text

    send_until(is_down_and_online, "the takeover is down and the robot is online",
               (operator.console, operator.command_address, b"drive"))


def test_gateway_exports_inputs_of_unreachability_alert(fleet: Fleet) -> None:
    address = fleet.allocate_address(socket.SOCK_STREAM)
    fleet.start_link(1, [f"--metrics={address}"], ["--weight=2"])
    wait_until(lambda: 'mpdgram_robot_weight{robot="r1"} 2' in fetch_text(address, "/metrics"),
               "the gateway exports the weight")
    text = fetch_text(address, "/metrics")
    assert re.search(r'^mpdgram_info\{.*wire_version="\d+"', text, re.MULTILINE)
    assert re.search(r"^mpdgram_list_queries_total \d", text, re.MULTILINE)


def test_closed_application_port_is_no_uplink_miss(fleet: Fleet) -> None:
    link, address = start_monitored_link(fleet)
    link.send_uplink(b"first")
    link.server.socket.close()

    send_until(lambda: read_metric(address, "channel_dropped_total") > 20, "the port drops",
               (link.client, link.robot_address, b"telemetry"))

    assert read_metric(address, "datagrams_missed_total") == 0
    assert read_metric(address, "datagrams_arrived_total") > 20


def test_short_connection_has_its_commands_counted_and_its_close_exported(fleet: Fleet) -> None:
    link, address = start_monitored_link(fleet)
    link.send_downlink(link.send_uplink(b"request"), b"command")

    assert link.robot.stop() == 0

    link.gateway.wait_for_log("connection reset")
    sent_count = wait_until(lambda: read_metric(address, "datagrams_sent_total"), "a command")
    assert read_metric(address, "commands_sent_total") == sent_count
    wait_until(lambda: read_metric(address, "robot_close_age_seconds", robot="r1"), "the close")


def test_close_of_robot_is_exported_after_restart_of_gateway(fleet: Fleet) -> None:
    link, address = start_monitored_link(fleet)
    link.send_uplink(b"first")
    stop_time = time.monotonic()
    assert link.robot.stop() == 0
    link.gateway.wait_for_log("connection reset")

    assert link.gateway.stop() == 0
    link.gateway.start()
    link.gateway.wait_for_log("started with public key")

    age = read_metric(address, "robot_close_age_seconds", robot="r1")
    assert 0 < age < time.monotonic() - stop_time + 1


@pytest.mark.parametrize("stop_signal", [signal.SIGTERM, signal.SIGKILL])
def test_robot_that_a_restart_revokes_is_exported(fleet: Fleet, stop_signal: int) -> None:
    link, address = start_monitored_link(fleet)
    path = link.gateway.state_directory / "robot-departures"
    wait_until(lambda: path.exists() and "r1 " in path.read_text(), "the connection is saved")

    link.gateway.stop(stop_signal)
    fleet.robots_path.write_text(fleet.robots_path.read_text().replace("r1 ", "renamed "))
    link.gateway.start()
    link.gateway.wait_for_log("started with public key")

    assert read_metric(address, "robot_revoked", robot="r1") == 1
    assert read_metric(address, "robot_revoked", robot="renamed") == 0


def test_gateway_shows_path_that_failed_before_the_connection(fleet: Fleet) -> None:
    key, address = fleet.authorize_robot("r1"), fleet.allocate_address(socket.SOCK_STREAM)
    gateway = fleet.start_gateway(f"--metrics={address}")
    fleet.start_robot(key, [gateway], "--path=name=wired", "--path=name=wifi,device=absent0",
                      "--path=name=lte,device=absent-wwan*",
                      "--path=name=modem,bind=[::1]:0")  # No route to the IPv4 gateway.

    for name in ("wifi", "lte", "modem"):
        sample = f'robot_path_usable{{robot="r1",path="{name}"}} 0'
        wait_until(lambda: sample in fetch_text(address, "/metrics"), sample)
    wait_until(lambda: has_cause(gateway, "path modem removed"), "the status has the path")
    # A link that was down from the start is no cause of `degraded`.
    assert gateway.get_status()["peers"][0]["removed_paths"] == ["modem"]


def test_commands_lost_on_operators_leg_are_no_uplink_misses(fleet: Fleet) -> None:
    address = fleet.allocate_address(socket.SOCK_STREAM)
    takeover = Takeover(fleet, 1, [f"--metrics={address}"])
    emulator, path = takeover.start_operator_link(
        'delay_ms = 2\n[[event]]\nat_s = 0\npath = "home"\ndirection = "up"\nloss_percent = 20\n')
    alice = takeover.start_operator("alice", "--timeout-s=30", *path, fields=",lifetime_ms=2000")
    send_command(alice, takeover.link, b"drive")

    emulator.send_signal(signal.SIGUSR1)

    def has_lost_commands() -> bool:
        takeover.link.client.receive_payloads()
        lost_count = read_metric(address, "commands_lost_total")
        return bool(lost_count > 20 + read_metric(address, "datagrams_missed_total"))

    send_until(has_lost_commands, "lost commands are counted",
               (alice.console, alice.command_address, b"drive"))


def test_channel_that_only_the_driver_reads_is_not_dropped(fleet: Fleet) -> None:
    address, camera_address = fleet.allocate_address(socket.SOCK_STREAM), fleet.allocate_address()
    takeover = Takeover(fleet, 1, [f"--metrics={address}"],
                        [f"--channel=id=10,listen={camera_address},lifetime_ms=2000"])
    camera, viewer = fleet.open_application(), fleet.open_application()
    alice = takeover.start_operator("alice", "--timeout-s=30",
                                    f"--channel=id=10,forward={viewer.address}")
    send_command(alice, takeover.link, b"drive")

    send_until_received(camera, camera_address, viewer, b"picture")

    assert takeover.link.gateway.stop() == 0
    assert "channel 10 is not configured" not in takeover.link.gateway.read_log()


def test_repaired_log_works_without_robots(fleet: Fleet) -> None:
    link, address = start_monitored_link(fleet)

    def has_log_state(state: int) -> bool:
        return f'service_working{{service="log"}} {state}' in fetch_text(address, "/metrics")

    process_id = link.gateway.popen.pid
    limits = resource.prlimit(process_id, resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
    send_until(lambda: has_log_state(0), "the log service fails",
               (link.client, link.robot_address, b"telemetry"))
    link.robot.stop()
    wait_until(lambda: not read_metric(address, "service_used", service="log"), "the log is unused")
    assert has_log_state(0)

    resource.prlimit(process_id, resource.RLIMIT_FSIZE, limits)

    wait_until(lambda: has_log_state(1), "the log service works")


def test_full_disk_is_exported_after_last_robot_has_left(fleet: Fleet) -> None:
    link, address = start_monitored_link(fleet)
    link.send_uplink(b"first")
    resource.prlimit(link.gateway.popen.pid, resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
    link.robot.stop()
    wait_until(lambda: read_metric(address, "log_failing"), "the log is failing")


def test_idle_and_slow_connections_delay_no_scrape(fleet: Fleet, real_time: RealTimeChecks) -> None:
    address = fleet.allocate_address(socket.SOCK_STREAM)
    fleet.start_gateway(f"--metrics={address}")
    for prefix in 5 * [b"", b"GET /met", b"GET /metrics HTTP/1.1\r\nContent-Length: 99\r\n\r\n"]:
        connect_to_address(fleet, address).sendall(prefix)
    start_time = time.monotonic()

    assert "mpdgram_info" in fetch_text(address, "/metrics")

    real_time.check_duration(start_time, 2, "the scrape")


def test_metrics_server_compresses_and_rejects_other_requests(fleet: Fleet) -> None:
    address = fleet.allocate_address(socket.SOCK_STREAM)
    fleet.start_gateway(f"--metrics={address}")

    def send_request(*parts: bytes) -> bytes:
        connection = connect_to_address(fleet, address)
        for part in parts:
            connection.sendall(part)
        with connection.makefile("rb") as response:
            return response.read()

    response = send_request(b"GET /metrics?a HTTP/1.0\r\n", b"Accept-Encoding: gzip\r\n\r\n")
    assert b"mpdgram_info" in gzip.decompress(response.partition(b"\r\n\r\n")[2])
    assert send_request(b"GET /metrics2 HTTP/1.0\r\n\r\n").startswith(b"HTTP/1.1 404")
    assert send_request(b"PUT /metrics HTTP/1.0\r\n\r\n").startswith(b"HTTP/1.1 405")
