"""A console, and pages that speak its protocol without a browser."""

import base64
import contextlib
import json
import socket
import ssl
import struct
import subprocess
import threading
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from websockets.client import ClientConnection
from websockets.frames import Frame, Opcode
from websockets.uri import parse_uri

from daemons import Daemon, Fleet, wait_until
from grants import Issuer

Record = dict[str, Any]


def encode_record(header: Record, payload: bytes = b"") -> bytes:
    text = json.dumps(header).encode()
    return struct.pack(">II", len(text), len(payload)) + text + payload


def decode_records(message: bytes) -> list[Record]:
    """Returns the headers, each with its payload as the member "payload"."""
    records = []
    while message:
        header_size, payload_size = struct.unpack_from(">II", message)
        header, rest = message[8:8 + header_size], message[8 + header_size:]
        records.append({**json.loads(header), "payload": rest[:payload_size]})
        message = rest[payload_size:]
    return records


def create_certificate(directory: Path) -> ssl.SSLContext:
    """Writes tls.pem and tls.key. Chromium accepts no certificate with an Ed25519 key."""
    subprocess.run(["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt",
                    "ec_paramgen_curve:P-256", "-nodes", "-subj", "/CN=test", "-addext",
                    "subjectAltName=IP:127.0.0.1", "-keyout", "tls.key", "-out", "tls.pem"],
                   cwd=directory, check=True, capture_output=True)
    return ssl.create_default_context(cafile=directory / "tls.pem")


class Page(contextlib.AbstractContextManager):
    """A thread reads the records, and acknowledges them while `is_answering`."""

    def __init__(self, address: str, origin: str | None, tls: ssl.SSLContext | None = None) -> None:
        self.key = Ed25519PrivateKey.generate()
        self.public_key = base64.b64encode(self.key.public_key().public_bytes(
            serialization.Encoding.Raw, serialization.PublicFormat.Raw)).decode()
        self.records: list[Record] = []
        self.is_answering = True
        self.confirms_items = True
        self.is_closed = False
        self.unanswered_count = 0
        self.clock_offset_ms = float("-inf")  # A lower bound of the console's clock less this one.
        self.lock = threading.RLock()
        host, port = address.rsplit(":", 1)
        self.socket = socket.create_connection((host, int(port)))
        if tls:
            self.socket = tls.wrap_socket(self.socket, server_hostname=host)
        self.protocol = ClientConnection(parse_uri(f"ws://{address}/socket"), origin=origin,
                                         max_size=None)
        self.protocol.send_request(self.protocol.connect())
        self.socket.sendall(b"".join(self.protocol.data_to_send()))
        threading.Thread(target=self.read_messages, daemon=True).start()

    def __exit__(self, *exception: object) -> None:
        with contextlib.suppress(OSError):
            self.socket.shutdown(socket.SHUT_RDWR)
        self.socket.close()

    def read_messages(self) -> None:
        with contextlib.suppress(OSError):
            while data := self.socket.recv(65536):
                with self.lock:
                    self.protocol.receive_data(data)
                    for event in self.protocol.events_received():
                        if isinstance(event, Frame) and event.opcode == Opcode.BINARY:
                            self.handle_records(decode_records(bytes(event.data)))
                    self.flush_output()
        self.is_closed = True

    def flush_output(self) -> None:
        """Ignores a failed write, because the console's last frames can still be read after it."""
        with contextlib.suppress(OSError):
            self.socket.sendall(b"".join(self.protocol.data_to_send()))

    def handle_records(self, records: list[Record]) -> None:
        if records[0]["type"] == "clock":
            self.clock_offset_ms = max(self.clock_offset_ms - 1,
                                       records[0]["sendTime"] - 1000 * time.monotonic() - 1)
            self.unanswered_count += 1
            self.set_answering(self.is_answering)
        if ids := [record["id"] for record in records if "id" in record]:
            delivered, missed = (ids, []) if self.confirms_items else ([], ids)
            self.send_record("receipts", delivered=delivered, missed=missed)
        self.records += records

    def set_answering(self, is_answering: bool) -> None:
        with self.lock:
            self.is_answering = is_answering
            while is_answering and self.unanswered_count > 0:
                self.send_record("acknowledgement", pageTime=0)
                self.unanswered_count -= 1

    def send_message(self, message: bytes) -> None:
        """Does nothing once the console has closed the connection."""
        with self.lock:
            if self.protocol.state.name == "OPEN":
                self.protocol.send_binary(message)
                self.flush_output()

    def send_record(self, record_type: str, payload: bytes = b"", **members: Any) -> None:
        self.send_message(encode_record({"type": record_type, **members}, payload))

    def list_records(self, record_type: str, **members: Any) -> list[Record]:
        return [record for record in list(self.records)
                if record["type"] == record_type and members.items() <= record.items()]

    def wait_for_record(self, record_type: str, **members: Any) -> Record:
        return wait_until(lambda: self.list_records(record_type, **members),
                          f"the page gets a record of the type {record_type} with {members}")[-1]

    def make_proof(self, grant: str, request: int = 0) -> Record:
        challenge = self.wait_for_record("challenge")
        signature = self.key.sign(b"mpdgram delegation" + base64.b64decode(challenge["operatorKey"])
                                  + struct.pack(">Q", challenge["expiryTime"]) + grant.encode())
        return {"request": request, "grant": grant, "expiryTime": challenge["expiryTime"],
                "signature": base64.b64encode(signature).decode()}

    def get_console_time(self) -> float:
        return 1000 * time.monotonic() + self.clock_offset_ms

    def request_access(self, action: str, robot: str = "r1") -> None:
        self.send_record("access", request=1, robot=robot, action=action,
                         sendTime=self.get_console_time())

    def get_state(self, robot: str = "r1") -> Record:
        records = self.list_records("state", robot=robot)
        return records[-1]["state"] if records else {}

    def wait_for_state(self, **members: Any) -> Record:
        return wait_until(lambda: members.items() <= (state := self.get_state()).items() and state,
                          f"the robot's state has {members}")

    def send_command(self, payload: bytes, channel: int, age_ms: float = 0) -> None:
        self.send_record("command", payload, robot="r1", channel=channel, priority="high",
                         lifetime=2000, captureTime=self.get_console_time() - age_ms)


class Console(Daemon):
    """It trusts `issuer`, as do the gateways, which have the file `issuers_path`."""

    def __init__(self, fleet: Fleet, gateways: list[Daemon], issuer: Issuer, issuers_path: object,
                 *arguments: object, prefix: Sequence[str] = ()) -> None:
        self.issuer = issuer
        self.address = fleet.allocate_address(socket.SOCK_STREAM)
        state_directory = fleet.directory / "console.state"
        super().__init__(fleet, [
            *prefix, fleet.binary, "console", f"--listen={self.address}", "--workers=2",
            f"--issuers={issuers_path}", f"--robots={fleet.robots_path}",
            f"--state-dir={state_directory}",
            "--timeout-s=30", *(f"--gateway={gateway.contact}" for gateway in gateways), *arguments,
        ], None, state_directory)
        fleet.add_process(self)
        self.wait_for_log("console started")

    def connect_page(self) -> Page:
        return self.fleet.enter_context(Page(self.address, f"http://{self.address}"))

    def open_page(self, name: str, **claims: Any) -> Page:
        page = self.connect_page()
        page.send_record(
            "proof", **page.make_proof(self.issuer.sign_grant(name, page.public_key, **claims)))
        page.wait_for_record("identity")
        return page
