"""The IP and UDP headers of --capture files, as tshark reads them."""

import subprocess

import pytest

from daemons import UdpApplication

GOOD_CHECKSUM = "1"


def read_fields(path, *fields):
    command = ["tshark", "-n", "-r", path, "-T", "fields", *(f"-e{field}" for field in fields)]
    checks = ["-o", "ip.check_checksum:TRUE", "-o", "udp.check_checksum:TRUE"]
    output = subprocess.check_output(command + checks, text=True)
    return {tuple(line.split("\t")) for line in output.splitlines()}


@pytest.mark.parametrize("host, ip_checksum", [("127.0.0.1", GOOD_CHECKSUM), ("::1", "")])
def test_both_ends_capture_the_same_packets_with_valid_headers(fleet, tmp_path, host, ip_checksum):
    port = fleet.allocate_port()
    try:
        probe = UdpApplication(host, port)
    except OSError as error:
        pytest.skip(f"cannot bind to {host}: {error}")
    probe.socket.close()
    key = fleet.authorize_robot("robot")
    gateway = fleet.start_gateway(
        "--capture", tmp_path / "gateway.pcap", "--workers", "2",
        "--channel", f"id=1,forward={fleet.open_application().address}", listen=probe.address,
    )
    robot = fleet.start_robot(
        key, [gateway], "--capture", tmp_path / "robot.pcap",
        "--channel", f"id=1,listen={fleet.allocate_address()}",
    )
    assert (robot.stop(), gateway.stop()) == (0, 0)

    fields = ["ip.checksum.status", "udp.checksum.status", "udp.srcport", "udp.payload"]
    common_packets = set.intersection(
        *(read_fields(tmp_path / name, *fields) for name in ("robot.pcap", "gateway.pcap"))
    )
    assert {packet[:2] for packet in common_packets} == {(ip_checksum, GOOD_CHECKSUM)}
    assert len({packet[2] for packet in common_packets}) == 2
