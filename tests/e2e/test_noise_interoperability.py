"""Connects to a gateway process with dissononce, an independent implementation of Noise.

The client follows docs/reference/security.md and shares no code with the gateway.
"""

import base64
import hashlib
import hmac
import os
import shutil
import signal
import struct

import pytest
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDFExpand
from dissononce.dh.x25519.private import PrivateKey
from dissononce.extras.meta.protocol.factory import NoiseProtocolFactory

from daemons import wait_until
from wire_fields import CRITICAL_FLAG, decode_fields, encode_field, encode_fields

REQUEST, RESPONSE, ACK, RESET = 0, 1, 3, 7
CHANGE_L, CHANGE_R, INIT_COOKIE, MULTIPATH = 32, 34, 36, 46
CONFIRMS = {CHANGE_L: 35, CHANGE_R: 33}
CONNECTION, RESET_TOKEN, CONTROL, HANDSHAKE = 120, 124, 125, 126
MULTIPATH_CAPABLE, EXTENSION = 10, 120
MP_KEY, EXPERIMENTAL_KEY_TYPE, KEY_DATA_SIZE = 3, 255, 64
PATH_INFO, DEFAULT_PRIORITY = 1, 3
FIRST_SUBFLOW, GATEWAY_PORT = 8, 49152
CIPHERS = ["AESGCM", "ChaChaPoly"]
GENERATION_SHIFT = 22
EPOCH = 77
UNKNOWN_FIELD, UNSUPPORTED_CODE = 1000, 4
# The Ack that follows the Request is the first packet of a key generation.
REQUEST_NUMBER = (5 << GENERATION_SHIFT) - 1


def derive_secret(key, label, index=0):
    return HKDFExpand(SHA256(), 32, label + struct.pack(">Q", index)).derive(key)


def append_mac(key, packet):
    return packet + hmac.digest(key, packet, "sha256")[:16]


def encode_header(packet_type, number, fields, options):
    """Returns a DCCP header with the type-specific `fields` and (type, body) `options`."""
    tail = fields + b"".join(bytes([kind, len(body) + 2]) + body for kind, body in options)
    tail += bytes(-len(tail) % 4)
    word_count = (16 + len(tail)) // 4
    prefix = struct.pack(">HHB3xBx", FIRST_SUBFLOW, GATEWAY_PORT, word_count, 2 * packet_type + 1)
    return prefix + number.to_bytes(6, "big") + tail


class Packet:
    def __init__(self, data):
        self.data = data
        self.type = data[8] >> 1
        self.number = int.from_bytes(data[10:16], "big")
        self.header, self.body = data[:4 * data[4]], data[4 * data[4]:]
        self.options = []
        remainder = self.header[28 if self.type in (RESPONSE, RESET) else 24:]
        while remainder:
            size = remainder[1] if remainder[0] >= 32 else 1
            self.options.append((remainder[0], remainder[2:size]))
            remainder = remainder[size:]

    def get_option(self, option_type):
        return dict(self.options)[option_type]


class Client:
    def __init__(self, fleet, key, gateway, cipher):
        self.socket = fleet.open_application()
        self.gateway_address = gateway.address
        self.gateway_key = base64.b64decode(gateway.key.public_key)
        self.cipher_index = CIPHERS.index(cipher)
        self.protocol = NoiseProtocolFactory().get_noise_protocol(f"Noise_IK_25519_{cipher}_SHA256")
        self.noise = self.protocol.create_handshakestate()
        key_pair = self.protocol.dh.generate_keypair(
            PrivateKey(base64.b64decode(key.path.read_text().partition(":")[2]))
        )
        steering = hashlib.sha256(b"mpdgram steering" + key_pair.public.data)
        self.request_id = steering.digest()[:1] + os.urandom(7)
        self.noise.initialize(
            self.protocol.pattern,
            True,
            b"mpdgram1" + self.request_id,
            s=key_pair,
            rs=self.protocol.dh.create_public(self.gateway_key),
        )

    def exchange_packets(self, data, reply_type):
        def send_once():
            self.socket.send_datagram(data, self.gateway_address)
            while datagram := self.socket.receive_datagram(0.5):
                if (reply := Packet(datagram[0])).type == reply_type:
                    return reply
            return None

        return wait_until(send_once, f"a packet of type {reply_type} arrives")

    def send_request(self, extra_field, reply_type):
        header_key = os.urandom(32)
        message = bytearray()
        fields = encode_fields({1: EPOCH, 3: 1, 4: header_key, 6: bytes([9, 8, 7])})
        self.noise.write_message(fields + extra_field, message)
        key_prefix = bytes([MP_KEY, 0, *self.request_id[4:], EXPERIMENTAL_KEY_TYPE])
        options = [
            (CONNECTION, self.request_id),
            (CHANGE_R, bytes([MULTIPATH_CAPABLE, 0])),
            (CHANGE_R, bytes([EXTENSION, 5])),
            (MULTIPATH, key_prefix + message[:KEY_DATA_SIZE]),
            (HANDSHAKE, bytes([self.cipher_index]) + message[KEY_DATA_SIZE:]),
        ]
        request = append_mac(header_key, encode_header(REQUEST, REQUEST_NUMBER, b"?MPD", options))
        request = append_mac(derive_secret(self.gateway_key, b"mpdgram gateway mac"), request)
        self.response = self.exchange_packets(request, reply_type)
        assert self.response.data == append_mac(header_key, self.response.header)

    def open_response(self):
        key_data = self.response.get_option(MULTIPATH)[-KEY_DATA_SIZE:]
        payload = bytearray()
        states = self.noise.read_message(key_data + self.response.get_option(HANDSHAKE), payload)
        self.robot_secret, self.gateway_secret = (state._key for state in states)
        fields = decode_fields(payload)
        self.connection_id, self.reset_token = fields[1].to_bytes(8, "big"), fields[2]

    def encode_ack(self, number):
        options = [
            (CONNECTION, self.connection_id),
            (INIT_COOKIE, self.response.get_option(INIT_COOKIE)),
            (CONTROL, bytes([PATH_INFO]) + encode_fields({1: DEFAULT_PRIORITY, 3: b"python"})),
            *((CONFIRMS[kind], body) for kind, body in self.response.options if kind in CONFIRMS),
        ]
        header = encode_header(ACK, number, struct.pack(">Q", self.response.number), options)
        key = derive_packet_key(self.robot_secret, number)
        return header + self.protocol.cipher.encrypt(key, number, header, b"")

    def open_packet(self, packet):
        key = derive_packet_key(self.gateway_secret, packet.number)
        return self.protocol.cipher.decrypt(key, packet.number, packet.header, packet.body)


def derive_packet_key(sender_secret, number):
    subflow_secret = derive_secret(sender_secret, b"mpdgram subflow", FIRST_SUBFLOW)
    return derive_secret(subflow_secret, b"mpdgram packet", number >> GENERATION_SHIFT)


@pytest.mark.parametrize("cipher", CIPHERS)
def test_independent_client_derives_the_gateways_keys_and_reset_token(fleet, cipher):
    key = fleet.authorize_robot("robot")
    gateway = fleet.start_gateway("--channel", f"id=1,forward={fleet.open_application().address}")
    client = Client(fleet, key, gateway, cipher)

    client.send_request(encode_field(UNKNOWN_FIELD, bytes(150)), RESPONSE)
    client.open_response()
    assert client.connection_id[0] == client.request_id[0]
    assert client.connection_id != client.request_id
    ack = client.exchange_packets(client.encode_ack(REQUEST_NUMBER + 1), ACK)
    assert client.open_packet(ack) == b""

    gateway.stop(signal.SIGKILL)
    shutil.rmtree(gateway.state_directory)
    client.socket.receive_payloads()
    gateway.start()
    reset = client.exchange_packets(client.encode_ack(REQUEST_NUMBER + 2), RESET)
    assert reset.get_option(RESET_TOKEN) == client.reset_token


def test_gateway_rejects_unknown_critical_field_with_authentic_reset(fleet):
    key = fleet.authorize_robot("robot")
    client = Client(fleet, key, fleet.start_gateway(), CIPHERS[0])
    client.send_request(encode_field(UNKNOWN_FIELD, 1, CRITICAL_FLAG), RESET)
    assert decode_fields(client.response.get_option(HANDSHAKE)) == {1: UNSUPPORTED_CODE}
