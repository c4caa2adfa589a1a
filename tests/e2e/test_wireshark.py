"""Checks the wire format with tshark's DCCP dissector, and tests tools/wireshark/mpdgram.lua."""

import json
import struct

import pytest

from commands import run_command
from channel_checks import open_receipt_application
from daemons import TIMEOUT_S, send_until_received

REQUEST, RESPONSE, DATA, ACK, CLOSE, RESET, SYNC, SYNC_ACK = "0", "1", "2", "3", "6", "7", "8", "9"


def read_capture(capture_path, script_path, fields):
    """Returns a dictionary from each of `fields` to its list of values, for each packet."""
    command = ["tshark", "-n", "-r", capture_path, "-X", f"lua_script:{script_path}", "-T", "json"]
    command += ["-o", "dccp.check_checksum:FALSE", "-o", "udp.try_heuristic_first:TRUE"]
    command += [f"-e{field}" for field in fields]
    output = run_command(*command, timeout=TIMEOUT_S)
    layers = [packet["_source"]["layers"] for packet in json.loads(output)]
    return [{field: layer.get(field, []) for field in fields} for layer in layers]


def collect_values(packets, field):
    return [value for packet in packets for value in packet[field]]


def collect_expert_messages(packets: list[dict[str, list[str]]]) -> list[str]:
    """Omits the UDP dissector's remark on an ephemeral port that traceroute also uses."""
    return [message for message in collect_values(packets, "_ws.expert.message")
            if not message.startswith("Possible traceroute")]


def write_capture(path, option_texts):
    """Writes a pcap file with one DCCP-Ack for each string of hexadecimal options."""
    content = struct.pack("<IHHiIII", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 101)
    for text in option_texts:
        options = bytes.fromhex("780a 0102030405060708" + text)
        options += bytes(-len(options) % 4)
        dccp = struct.pack(">HHB3xB15x", 8, 49152, 6 + len(options) // 4, 7) + options + bytes(16)
        udp = struct.pack(">HHHH", 40000, 40001, 8 + len(dccp), 0) + dccp
        ip = struct.pack(">BxH4xBB2xII", 0x45, 20 + len(udp), 64, 17, 0xC0000201, 0xC0000202) + udp
        content += struct.pack("<IIII", 0, 0, len(ip), len(ip)) + ip
    path.write_bytes(content)
    return path


@pytest.fixture
def dissector_path(repository_root):
    return repository_root / "tools" / "wireshark" / "mpdgram.lua"


@pytest.fixture
def capture(fleet, tmp_path):
    """(path, gateway port) of a robot's capture of a whole connection with two subflows."""
    path = tmp_path / "robot.pcap"
    key = fleet.authorize_robot("robot")
    client, server = fleet.open_application(), open_receipt_application(fleet)
    gateway = fleet.start_gateway("--channel", f"id=7,forward={server.address},receipts=true")
    ingress = fleet.allocate_address()
    robot = fleet.start_robot(
        key, [gateway], "--capture", path, "--channel", f"id=7,listen={ingress},lifetime_ms=1000",
        "--path", "name=lte-a,priority=5", "--path", "name=lte-b,priority=5",
    )
    gateway.wait_for_peer(
        lambda peer: len([path for path in peer["paths"] if path["bytes_received"] > 1500]) == 2,
        "both subflows have carried an MTU probe",
    )
    for index in range(20):
        source = send_until_received(client, ingress, server, b"confidential %d" % index)
        send_until_received(server, source, client, b"reply %d" % index)
    for daemon in (robot, gateway):
        daemon.wait_for_status(lambda status: status["datagrams"]["acknowledged"] +
                               status["datagrams"]["forwarded"], "an outcome is reported")
    assert robot.stop() == 0
    return path, gateway.address.rsplit(":", 1)[1]


def test_tshark_dccp_dissector_accepts_capture(capture, tmp_path):
    path, port = capture
    script_path = tmp_path / "dccp_in_udp.lua"
    script_path.write_text(
        'DissectorTable.get("udp.port"):add("1-65535", '
        'DissectorTable.get("ip.proto"):get_dissector(33))'
    )
    names = "type srcport dstport seq_raw ack_raw option_type feature_number service_code".split()
    fields = ["udp.dstport", "_ws.expert.message", *(f"dccp.{name}" for name in names)]
    packets = read_capture(path, script_path, fields)

    assert b"confidential" not in path.read_bytes()
    assert collect_expert_messages(packets) == []
    types = collect_values(packets, "dccp.type")
    assert len(types) == len(packets)
    assert set(types) == {REQUEST, RESPONSE, DATA, ACK, CLOSE, RESET, SYNC, SYNC_ACK}
    assert set(collect_values(packets, "dccp.service_code")) == {str(0x3F4D5044)}
    assert set(collect_values(packets, "dccp.feature_number")) == {"1", "3", "4", "6", "10", "120"}
    assert "38" in collect_values(packets, "dccp.option_type")
    assert {packet["dccp.option_type"][0] for packet in packets} == {"120"}
    assert {packet["dccp.dstport"][0] for packet in packets if packet["udp.dstport"] == [port]} == {
        "49152"
    }

    sent_numbers = set()
    for packet in packets:
        sent_numbers.add((*packet["dccp.srcport"], *packet["dccp.seq_raw"]))
        if packet["dccp.ack_raw"]:
            assert (*packet["dccp.dstport"], *packet["dccp.ack_raw"]) in sent_numbers


def test_lua_dissector_decodes_capture(capture, dissector_path):
    path, port = capture
    names = "mp_seq.number datagram.channel datagram.lifetime path.name path.priority".split()
    present_names = "mp_key mp_join mp_hmac mp_close handshake feedback progress".split()
    present_names += ["delivery", "packed_delivery"]
    fields = [f"mpdgram.{name}" for name in names + present_names]
    packets = read_capture(path, dissector_path, ["udp.dstport", "_ws.expert.message", *fields])

    assert collect_expert_messages(packets) == []
    assert [name for name in present_names if not collect_values(packets, f"mpdgram.{name}")] == []
    assert set(collect_values(packets, "mpdgram.path.name")) == {"lte-a", "lte-b"}
    assert set(collect_values(packets, "mpdgram.path.priority")) == {"5"}
    uplink_data = [
        packet for packet in packets
        if packet["udp.dstport"] == [port] and packet["mpdgram.datagram.channel"] == ["7"]
    ]
    assert len(set(collect_values(uplink_data, "mpdgram.mp_seq.number"))) == len(uplink_data) >= 20
    assert set(collect_values(uplink_data, "mpdgram.datagram.lifetime")) == {"20000"}


OPTION_FIELDS = {
    "2e10 00 2e0904000000000002 2e040901": {"mp_seq.number": "2", "mp_prio.priority": "1"},
    "2e0c 01 02 aabbccdd 11223344": {"address_id": "2", "nonce": "11223344"},
    "2e0b 02 0001020304050607": {"key_data": "0001020304050607"},
    "2e11 03 00 aabbccdd 00 0001020304050607": {"connection_identifier": "aabbccdd"},
    "2e0c 06 03 0000001e 00000002": {"mp_rtt.type": "3", "mp_rtt.rtt": "30", "mp_rtt.age": "2"},
    "2e0c 07 02 11111111 c0000203": {"mp_addaddr.ipv4": "192.0.2.3"},
    "2e1a 07 02 11111111 20010db8000000000000000000000001 1389": {
        "mp_addaddr.ipv6": "2001:db8::1", "mp_addaddr.port": "5001",
    },
    "2e08 08 09 11111111": {"address_id": "9"},
    "2e05 0b abcd": {"mp_exp.data": "abcd"},
    "7911 00000064 000000c8 0bb8 07 002a 0a 43": {
        "send_time": "100", "datagram.deadline": "200",
        "datagram.predecessor1": "2", "datagram.predecessor2": "5",
        "datagram.ack_delay": "10",
    },
    "7b0b 05 62 0067 01 0004 00c0": {
        "feedback.slot": "3", "feedback.ack": "103", "feedback.ack_vector": "00c0",
    },
    "791c 00000064 000000c8 0bb8 07 002a 0a 4b 000570 001770 03 00000009": {
        "fragment.offset": "1392", "fragment.message_size": "6000", "fragment.slots": "3",
        "fragment.message_number": "9",
    },
    "7b0f 00 00000009 00000008 00000007": {"progress.next": "9", "progress.unresolved": "7"},
    "7b09 01 00000005 0003": {"delivery.first": "5", "delivery.run": "3"},
    "7b0b 02 0000000100000000": {"wall_time.ns": "4294967296"},
    "7c12" + "ab" * 16: {"reset_token.token": "ab" * 16},
    "7d07 00 04898004": {"subflow.number": "65545"},
    "7d0c 01 0403 0801 0d036c7465": {"path.metered": "1", "path.priority": "3", "path.name": "lte"},
    "7d0e 02 04ffffffffffffffffff01": {"challenge.token": str(2**64 - 1)},
    "7d09 03 0401 0805 0c40": {"setting.version": "5", "setting.value": "64"},
    "7d16 04 0405 090f 04fa01 0814 0d04 0464 0803 1102 0407": {
        "move.cause": "5",
        "move.load": "250",
        "move.robot_load": "20",
        "move.uplink_loss.ratio": "100",
        "move.uplink_loss.error": "3",
        "move.downlink_loss.ratio": "7",
    },
    "7d08 06 0402 088202": {"phase.phase": "2", "phase.sent_count": "258"},
    "7d0f 06 0401 0c05 1106 04d00f 089601": {"phase.slot_mask": "5", "phase.hold_wait_ms": "150"},
    "7d0e 0d 0509 048202 0d04 0402 0804": {
        "path_summaries.subflow": "258", "path_summaries.limit_rate": "4"},
    "7d08 08 0402 088202": {"operator.presence": "2", "operator.rtt": "258"},
    "7d08 05 0406 fd0100": {"close.reason": "6", "unknown_field": "63"},
}


def test_lua_dissector_decodes_option_fields(dissector_path, tmp_path):
    path = write_capture(tmp_path / "options.pcap", OPTION_FIELDS)
    fields = {f"mpdgram.{name}" for values in OPTION_FIELDS.values() for name in values}
    packets = read_capture(path, dissector_path, ["_ws.expert.message", *fields])
    for packet, (text, expected_values) in zip(packets, OPTION_FIELDS.items(), strict=True):
        assert packet["_ws.expert.message"] == [], text
        for name, expected_value in expected_values.items():
            assert packet[f"mpdgram.{name}"] == [expected_value], text


def test_lua_dissector_reports_invalid_options(dissector_path, tmp_path):
    option_texts = [
        "2e08 04 0000000001", "2e05 09 0102", "7d05 05 0480", "7d06 01 0d02aa", "7d03 63",
    ]
    path = write_capture(tmp_path / "invalid.pcap", option_texts)
    packets = read_capture(path, dissector_path, ["_ws.expert.message"])
    assert collect_values(packets, "_ws.expert.message") == [
        *["Option has an invalid length"] * 4, "Unknown suboption",
    ]
