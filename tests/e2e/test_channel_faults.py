"""UDP applications that stall, exit, move or share a channel with another sender."""

import time

import pytest

from channel_checks import get_drop_count, reconcile_logs, send_until_dropped
from daemons import HEADER, parse_record, send_until_received, wait_for_record, wait_until


def test_logs_state_exactly_what_a_stalled_application_got(fleet, link):
    link.send_uplink(b"before")
    send_until_dropped(link.client, link.robot_address, link.gateway, "application_stalled")
    assert "application_stalled" in link.gateway.run_status()
    link.send_uplink(b"after")

    summary = reconcile_logs(fleet, link.robot, link.gateway)
    link.server.receive_payloads()
    counts = summary["unknown"]
    assert summary["acknowledged"]["confirmed"] + counts["delivered"] == 0
    # A datagram is indeterminate if the gateway was paused across its deadline in the send call.
    assert 0 < counts["forwarded"] <= len(link.server.history)
    assert counts["forwarded"] + counts["indeterminate"] >= len(link.server.history)
    assert summary["unknown"]["not_delivered"] >= 3


def test_no_worker_starts_to_forward_to_a_stalled_application(fleet):
    keys = [fleet.authorize_robot(f"late-{index}") for index in range(4)]
    link = fleet.start_link(gateway_arguments=["--workers=4"])
    send_until_dropped(link.client, link.robot_address, link.gateway, "application_stalled")

    for key in keys:
        address = fleet.allocate_address()
        fleet.start_robot(key, link.gateways, f"--channel=id=1,listen={address}")
        send_until_dropped(link.client, address, link.gateway, "application_stalled", b"late")

    assert set(link.server.receive_payloads()) == {b"dropped"}
    send_until_received(link.client, address, link.server, b"resumed")


def test_commands_for_an_exited_application_are_gaps(fleet, link):
    reply_address = link.send_uplink(b"request")
    link.client.socket.close()
    send_until_dropped(link.server, reply_address, link.robot, "port_unreachable")

    def has_gap() -> bool:
        for _ in range(20):  # The daemon probes the closed port with at most one in 100 ms.
            link.server.send_datagram(b"dropped", reply_address)
        return "dropping datagrams" in link.robot.read_log()

    wait_until(has_gap, "the robot withholds a datagram")
    assert link.robot.get_status()["datagrams"]["delivered"] == 0
    assert reconcile_logs(fleet, link.robot, link.gateway)["unknown"]["not_delivered"] >= 1


def test_second_sender_gets_commands_only_after_the_first_has_exited(fleet, link):
    reply_address = link.send_uplink(b"first")
    second = fleet.open_application()
    send_until_received(second, link.robot_address, link.server, b"stray")
    link.send_downlink(reply_address, b"command")
    assert second.receive_payloads() == []

    link.client.socket.close()
    send_until_received(second, link.robot_address, link.server, b"restarted")
    send_until_received(link.server, reply_address, second, b"next command")


@pytest.mark.parametrize("has_header", [False, True])
def test_refusal_is_reported(fleet, has_header):
    key, address = fleet.authorize_robot("r1"), fleet.allocate_address()
    gateway, client = fleet.start_gateway(), fleet.open_application()
    channel = f"--channel=id=1,listen={address},header={str(has_header).lower()}"
    robot = fleet.start_robot(key, [gateway], channel)
    with robot.pause():
        client.send_datagram(b"stale", address)
        time.sleep(0.2)

    robot.wait_for_log("channel 1: refused 1 datagrams as expired")
    records = [parse_record(data) for data in client.receive_payloads()]
    assert [(record.type, record.count, record.payload) for record in records] == (
        [("refused", 1, b"expired")] if has_header else []
    )


def test_reply_to_an_address_that_differs_by_port_only_must_name_the_robot(fleet):
    key = fleet.authorize_robot("r1")
    server, actuator = fleet.open_application("::1"), fleet.open_application()
    gateway = fleet.start_gateway(f"--channel=id=1,forward={server.address},header=true")
    fleet.start_robot(key, [gateway], f"--channel=id=1,forward={actuator.address},header=true")
    _, reply_address = server.receive_datagram(30)

    def send_replies():
        header = HEADER.pack(1, 0, 1, 2, 0, 0, 0, 0, 0)
        for data in (b"bare", header + b"r2other", header + b"r1named"):
            server.send_datagram(data, reply_address)

    assert wait_for_record(actuator, "datagram", send_replies).payload == b"named"
    gateway.wait_for_log("a port alone does not identify a robot")
    assert get_drop_count(gateway, "unidentified_robot") >= 2


def test_application_on_another_host_moves_replies_and_exits(fleet, network, tmp_path):
    host, application_host, hosts_path = network.gateway, network.robot, tmp_path / "hosts"
    hosts_path.write_text("10.5.0.2 application.test\n")
    host.run_script(
        f"mount --bind {hosts_path} /etc/hosts",
        f"ip link add name lan up type veth peer name lan netns {application_host.holder.pid}",
        "ip address add 10.5.0.1/24 dev lan",
        "ip route add local 10.64.0.0/10 dev lo",
    )

    def set_application_address(address):
        application_host.run_script(
            "ip link set lan up",
            "ip -4 address flush dev lan",
            f"ip address add {address}/24 dev lan",
            "ip route add 10.64.0.0/10 via 10.5.0.1",
        )

    set_application_address("10.5.0.2")
    with application_host.enter_network():
        server = fleet.open_application("0.0.0.0", 6000)
    with host.enter_network():
        client = fleet.open_application()
    key, address = fleet.authorize_robot("r1"), "127.0.0.1:5000"
    channel = "--channel=id=1,forward=application.test:6000,source_network=10.64.0.0/10"
    gateway = fleet.start_gateway(channel, prefix=host.prefix)
    robot = fleet.start_robot(key, [gateway], f"--channel=id=1,listen={address}",
                              prefix=host.prefix)
    reply_address = send_until_received(client, address, server, b"before")
    status = robot.wait_for_status(
        lambda status: client.send_datagram(b"before", address) or status["datagrams"]["forwarded"],
        "a datagram is forwarded")
    assert status["datagrams"]["acknowledged"] == 0

    set_application_address("10.5.0.3")
    hosts_path.write_text("10.5.0.3 application.test\n")
    assert send_until_received(client, address, server, b"after") == reply_address
    send_until_received(server, reply_address, client, b"command")
    assert get_drop_count(gateway, "socket_error") == 0

    server.socket.close()
    send_until_dropped(client, address, gateway, "port_unreachable")


def test_name_of_both_loopback_addresses_accepts_bare_replies(fleet, network, tmp_path):
    host = network.gateway
    (tmp_path / "hosts").write_text("::1 localhost\n127.0.0.1 localhost\n")
    host.run_script(f"mount --bind {tmp_path / 'hosts'} /etc/hosts")
    with host.enter_network():
        server, client = fleet.open_application("::", 6000), fleet.open_application()
    key, address = fleet.authorize_robot("r1"), "127.0.0.1:5000"
    gateway = fleet.start_gateway("--channel=id=1,forward=localhost:6000", prefix=host.prefix)
    fleet.start_robot(key, [gateway], f"--channel=id=1,listen={address}", prefix=host.prefix)

    reply_address = send_until_received(client, address, server, b"request")
    send_until_received(server, reply_address, client, b"reply")


def test_operator_stops_and_resumes_for_a_stalled_console(fleet):
    key = fleet.authorize_operator("alice")
    link, console = fleet.start_link(), fleet.open_application()
    channel = f"--channel=id=1,forward={console.address}"
    operator = fleet.start_operator(key, "r1", link.gateways, channel)
    send_until_received(link.client, link.robot_address, console, b"before")

    send_until_dropped(link.client, link.robot_address, operator, "application_stalled")
    send_until_received(link.client, link.robot_address, console, b"after")
