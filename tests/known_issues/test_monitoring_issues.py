"""Known issues of the status, the metrics and the alerts."""

import signal
import socket
import time

from daemons import wait_until
from expected_failure import check_promise, known_issue
from monitoring import fetch_text, read_metric
from takeover import Takeover, send_command, send_until


def send_for(duration_s, *streams):
    end_time = time.monotonic() + duration_s
    send_until(lambda: time.monotonic() > end_time, "the end of the stream", *streams)


@known_issue("An outage looks healthy")
def test_robot_with_slow_uplink_is_not_ok_at_its_gateway(fleet):
    key, server = fleet.authorize_robot("r1"), fleet.open_application()
    gateway = fleet.start_gateway(f"--channel=id=1,forward={server.address}")
    emulator, paths = fleet.start_emulator("""
        path = [{name = "lte", delay_ms = 10}]
        event = [{at_s = 0, path = "lte", direction = "up", delay_ms = 400}]
        """, [gateway])
    address = fleet.allocate_address()
    fleet.start_robot(key, [gateway], *paths, f"--channel=id=1,listen={address}")
    stream = (fleet.open_application(), address, b"telemetry")
    send_until(server.receive_payloads, "a datagram arrives", stream)
    emulator.send_signal(signal.SIGUSR1)
    send_for(11, stream)
    server.receive_payloads()
    send_for(1, stream)
    assert not server.receive_payloads()
    health = gateway.get_status()["peers"][0]["health"]
    check_promise(health != "ok", "nothing has arrived for 11 s, and the robot is ok")


@known_issue("A working takeover is shown as down")
def test_robot_with_closed_command_application_is_not_shown_as_silent(fleet):
    metrics_address = fleet.allocate_address(socket.SOCK_STREAM)
    takeover = Takeover(fleet, 1, [f"--metrics={metrics_address}"])
    operator = takeover.start_operator("alice")
    send_command(operator, takeover.link, b"drive")
    takeover.link.client.socket.close()
    send_for(8, (operator.console, operator.command_address, b"drive"))
    # The rule robot:mpdgram_online needs a value above 0.
    check_promise(read_metric(metrics_address, "robot_health", robot="r1") > 0,
                  "the alert rules take the connected robot for lost")


@known_issue("False alerts")
def test_closed_application_port_is_no_uplink_miss(fleet):
    metrics_address = fleet.allocate_address(socket.SOCK_STREAM)
    link = fleet.start_link(1, [f"--metrics={metrics_address}"], robot_fields=",lifetime_ms=2000")
    link.send_uplink(b"first")
    link.server.socket.close()
    send_for(2, (link.client, link.robot_address, b"telemetry"))
    missed_count = read_metric(metrics_address, "datagrams_missed_total")
    check_promise(missed_count == 0, f"{missed_count} misses count towards UplinkMisses")


@known_issue("Wrong counters and flags")
def test_commands_of_short_connection_are_counted(fleet):
    metrics_address = fleet.allocate_address(socket.SOCK_STREAM)
    link = fleet.start_link(1, [f"--metrics={metrics_address}"])
    link.send_downlink(link.send_uplink(b"request"), b"command")
    assert link.robot.stop() == 0
    wait_until(lambda: "connection reset" in link.gateway.read_log(), "the connection has ended")
    check_promise(read_metric(metrics_address, "commands_sent_total") > 0, "no command is counted")


@known_issue("Slow connections block scrapes, and messages suppress warnings")
def test_idle_connections_delay_no_scrape(fleet):
    metrics_address = fleet.allocate_address(socket.SOCK_STREAM)
    fleet.start_gateway(f"--metrics={metrics_address}")
    for _ in range(4):
        fleet.enter_context(socket.create_connection(metrics_address.split(":")))
    start_time = time.monotonic()
    assert "mpdgram_info" in fetch_text(metrics_address, "/metrics")
    duration_s = time.monotonic() - start_time
    check_promise(duration_s < 2, f"the scrape took {duration_s:.1f} s")
