"""Unmodified UDP applications through `mpdgram robot` and `mpdgram gateway`."""

import json
import os
import signal
import time

import pytest

from daemons import check_lossless, parse_record, send_until_received, wait_for_record

LONG_LIFETIME = ",lifetime_ms=2000"


def check_both_directions(fleet, bursts):
    """Sends each of `bursts`, a list of payload sizes, up and down without any repetition."""
    link = fleet.start_link(gateway_fields=LONG_LIFETIME, robot_fields=LONG_LIFETIME)
    reply_address = link.send_uplink(b"request")
    link.send_downlink(reply_address, b"reply")
    for sizes in bursts:
        payloads = [os.urandom(size) for size in sizes]
        check_lossless(link.client, link.robot_address, link.server, payloads)
        check_lossless(link.server, reply_address, link.client, payloads)


def test_carries_every_request_and_reply(fleet):
    check_both_directions(fleet, [[0, 1, 1200, 1316], *[[1200] * 10 + [300]] * 20])


@pytest.mark.parametrize("worker_count", [1, 3])
def test_reply_reaches_only_the_robot_and_channel_of_its_port(fleet, worker_count):
    keys = [fleet.authorize_robot(f"robot-{index}") for index in range(4)]
    server = fleet.open_application()
    gateway = fleet.start_gateway(
        f"--workers={worker_count}",
        *[f"--channel=id={channel},forward={server.address}{LONG_LIFETIME}"
          for channel in (0, 254)],
    )
    clients = {}
    for key in keys:
        addresses = {channel: fleet.allocate_address() for channel in (0, 254)}
        channels = [f"--channel=id={channel},listen={addresses[channel]}" for channel in addresses]
        fleet.start_robot(key, [gateway], *channels)
        for address in addresses.values():
            client = fleet.open_application()
            clients[send_until_received(client, address, server, address.encode())] = client

    assert len(clients) == 8
    for reply_address, client in clients.items():
        check_lossless(server, reply_address, client, [reply_address.encode()])
    for client in clients.values():
        assert client.receive_payloads() == []


def test_simultaneous_frames_keep_their_source_boundaries_and_order(fleet):
    keys = [fleet.authorize_robot(f"robot-{index}") for index in range(3)]
    server, client = fleet.open_application(), fleet.open_application()
    gateway = fleet.start_gateway("--workers=1", f"--channel=id=0,forward={server.address}")
    listen_addresses = {}
    for key in keys:
        address = fleet.allocate_address()
        fleet.start_robot(key, [gateway], f"--channel=id=0,listen={address},lifetime_ms=2000")
        listen_addresses[send_until_received(client, address, server, address.encode())] = address
    sizes = [100, 100, 100, 50, 200, 200]
    expected = {
        source: [f"frame{index} {address}".encode().ljust(size) for index, size in enumerate(sizes)]
        for source, address in listen_addresses.items()
    }

    # The gateway resumes with the frames of all robots in its socket.
    with gateway.pause():
        for source, payloads in expected.items():
            for payload in payloads:
                client.send_datagram(payload, listen_addresses[source])
        time.sleep(0.02)

    received = {source: [] for source in expected}
    while sum(map(len, received.values())) < len(keys) * len(sizes):
        payload, source = server.receive_datagram(30)
        if payload.startswith(b"frame"):
            received[source].append(payload)
    assert received == expected


def test_robot_forwards_commands_to_application_that_never_sends(fleet):
    key = fleet.authorize_robot("r1")
    server, actuator = fleet.open_application(), fleet.open_application()
    gateway = fleet.start_gateway(f"--channel=id=1,forward={server.address},header=true")
    fleet.start_robot(key, [gateway], f"--channel=id=1,forward={actuator.address}")

    notice, reply_address = server.receive_datagram(30)
    assert parse_record(notice).type == "connected"
    send_until_received(server, reply_address, actuator, b"stop")


def test_datagrams_above_the_mtu_arrive_whole(fleet):
    check_both_directions(fleet, [[1472], [6000], [30000], [65000]])


@pytest.mark.parametrize("paused_daemon", ["robot", "gateway"])
def test_paused_daemon_delivers_nothing_stale(link, paused_daemon):
    reply_address = link.send_uplink(b"fresh")
    with getattr(link, paused_daemon).pause():
        for _ in range(20):
            link.client.send_datagram(b"stale", link.robot_address)
            link.server.send_datagram(b"stale", reply_address)
            time.sleep(0.005)
        time.sleep(0.16)

    link.send_uplink(b"resumed")
    link.send_downlink(reply_address, b"resumed")
    assert b"stale" not in link.server.history + link.client.history


@pytest.mark.parametrize("signal_number, count", [(signal.SIGTERM, 1), (signal.SIGKILL, 0)])
def test_header_marks_reset_of_planned_move(fleet, signal_number, count):
    link = fleet.start_link(2, gateway_fields=",header=true", robot_fields=",header=true")
    wait_for_record(link.server, "datagram",
                    lambda: link.client.send_datagram(b"address", link.robot_address))

    link.gateway.stop(signal_number)

    assert wait_for_record(link.client, "reset").count == count


def test_header_reports_name_sequence_age_gap_and_reset(fleet):
    link = fleet.start_link(gateway_fields=",header=true")
    connected = wait_for_record(link.server, "connected")

    def send_datagram():
        link.client.send_datagram(b"payload", link.robot_address)

    first = wait_for_record(link.server, "datagram", send_datagram)
    assert (first.name, first.channel, first.payload) == ("r1", 1, b"payload")
    assert first.epoch == connected.epoch
    assert first.age_us > 0
    assert 145_000 <= first.age_us + first.remaining_us <= 150_001

    with link.gateway.pause():
        send_datagram()
        time.sleep(0.2)
    assert wait_for_record(link.server, "gap", send_datagram).sequence > first.sequence

    assert link.robot.stop() == 0
    assert wait_for_record(link.server, "reset").payload == b"closed_by_peer"
    records = [parse_record(data) for data in link.server.history]
    sequences = [record.sequence + offset for record in records for offset in range(record.count)]
    assert sorted(sequences) == list(range(len(sequences)))


def test_logs_of_both_daemons_reconcile(fleet, link):
    link.send_downlink(link.send_uplink(b"request"), b"reply")
    assert link.robot.stop() == 0
    assert link.gateway.stop(signal.SIGINT) == 0

    directories = [link.robot.state_directory, link.gateway.state_directory]
    result = fleet.run_command("reconcile", *directories)
    assert result.returncode == 0, result.stderr
    assert json.loads(result.stdout)["summary"]["unknown"]["forwarded"] >= 2
