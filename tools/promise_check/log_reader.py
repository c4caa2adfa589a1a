"""Reads delivery logs, by the description in docs/reference/logs.md alone."""

import io
import struct
import zlib
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

SEGMENT_HEADER = struct.Struct(">8sHBHQQQI")
FRAME_HEADER = struct.Struct(">IIH")
DELIVERED, GAP, SENT, ACKNOWLEDGED, REFUSED, OPENED, CLOSED, EVENT = range(8)
FORWARDED = 0x40  # DELIVERED with this tag bit.
IMPLIED_CONNECTION, IMPLIED_SEQUENCE, IMPLIED_SEND_ID = 0x08, 0x10, 0x20
NAMES_CLIENT, LISTS_COUNTERS = 0x40, 0xC0
COMMANDS_EVENT = 6
KEY_SIZE = 32
KEY_PREFIX_SIZE = 8


class LoggedConnection(NamedTuple):
    node: str
    robot: str
    epoch: int
    connection_id: int


class LogEntry(NamedTuple):
    """For the `kind` CLOSED, `sequence` is the first one from which nothing was delivered."""

    connection: LoggedConnection
    kind: int
    sequence: int


class RelayedDatagram(NamedTuple):
    """A robot's datagram that the operator has not confirmed to the gateway."""

    robot: str
    epoch: int
    sequence: int


class CommandEntry(NamedTuple):
    """What a robot has logged of a command. `sequence` is that of the operator's outcome."""

    robot: str
    result: str  # "delivered", "forwarded" or "gap".
    sequence: int


class Logs(NamedTuple):
    entries: set[LogEntry]
    relayed_datagrams: set[RelayedDatagram]
    command_entries: set[CommandEntry]


def get_node_name(peer_name: str) -> str:
    """A gateway logs ROLE/NAME for an operator, and ROLE/NAME#KEY for the holder of a grant."""
    return peer_name.rpartition("/")[2].partition("#")[0]


def read_integer(stream: io.BytesIO) -> int:
    """Read an unsigned LEB128 integer."""
    byte = stream.read(1)[0]
    return byte if byte < 0x80 else byte & 0x7F | read_integer(stream) << 7


def read_frames(content: bytes) -> Iterator[bytes]:
    offset = SEGMENT_HEADER.size
    while offset + FRAME_HEADER.size <= len(content):
        size, checksum, _ = FRAME_HEADER.unpack_from(content, offset)
        offset += FRAME_HEADER.size + size
        payload = content[offset - size:offset]
        if not payload or zlib.crc32(payload) != checksum:
            return
        yield payload


class SegmentReader:
    def __init__(self, path: Path, node: str) -> None:
        self._content = path.read_bytes()
        self._node = node
        self._connections: dict[int, LoggedConnection] = {}
        self.relayed_datagrams: set[tuple[int, int, int]] = set()  # With the robot's key prefix.
        self.command_entries: set[CommandEntry] = set()
        self.robots_by_key_prefix: dict[int, str] = {}

    def read_entries(self) -> Iterator[LogEntry]:
        for payload in read_frames(self._content):
            yield from self._read_commit(payload)

    def _read_commit(self, payload: bytes) -> Iterator[LogEntry]:
        stream = io.BytesIO(payload)
        read_integer(stream)  # The time.
        number = end_sequence = 0
        while tag_bytes := stream.read(1):
            tag, kind = tag_bytes[0], tag_bytes[0] & 7
            number = number if tag & IMPLIED_CONNECTION else read_integer(stream)
            if kind == OPENED:
                self._connections[number] = self._read_connection(stream)
                continue
            if kind == EVENT:
                self._read_event(stream)
                continue
            count_or_reason = read_integer(stream)
            if kind == CLOSED:
                yield LogEntry(self._connections[number], kind, read_integer(stream))
            elif kind == REFUSED:
                read_integer(stream)  # The reason.
            else:
                first_sequence = end_sequence if tag & IMPLIED_SEQUENCE else read_integer(stream)
                end_sequence = first_sequence + count_or_reason
                kind = tag & FORWARDED if kind == DELIVERED else kind
                for sequence in range(first_sequence, end_sequence):
                    yield LogEntry(self._connections[number], kind, sequence)
            if kind == SENT and tag & LISTS_COUNTERS == LISTS_COUNTERS:
                stream.read((count_or_reason + 1) // 2)
            elif kind in (SENT, REFUSED) and not tag & IMPLIED_SEND_ID:
                if tag & NAMES_CLIENT:
                    read_integer(stream)
                read_integer(stream)

    def _read_event(self, stream: io.BytesIO) -> None:
        kind = read_integer(stream)
        subject = stream.read(read_integer(stream))
        detail = stream.read(read_integer(stream))
        offsets = range(read_integer(stream))
        read_integer(stream)  # The age.
        if kind == COMMANDS_EVENT and subject == b"relayed":
            key_prefix, epoch, first_sequence, *_ = map(int, detail.split())
            self.relayed_datagrams.update(
                (key_prefix, epoch, first_sequence + offset) for offset in offsets)
        elif kind == COMMANDS_EVENT and subject in (b"delivered", b"forwarded", b"gap"):
            self.command_entries.update(
                CommandEntry(self._node, subject.decode(), int(detail.split()[0]) + offset)
                for offset in offsets)

    def _read_connection(self, stream: io.BytesIO) -> LoggedConnection:
        connection_id, epoch = read_integer(stream), read_integer(stream)
        key_prefix = int.from_bytes(stream.read(2 * KEY_SIZE)[:KEY_PREFIX_SIZE], "big")
        peer = get_node_name(stream.read(read_integer(stream)).decode())
        _, _, is_gateway, *_ = SEGMENT_HEADER.unpack_from(self._content)
        robot = peer if is_gateway else self._node
        self.robots_by_key_prefix[key_prefix] = robot
        return LoggedConnection(self._node, robot, epoch, connection_id)


def read_logs(state_root: Path) -> Logs:
    """Read the logs of each `state_root`/NODE or NODE.SUFFIX."""
    readers = [SegmentReader(path, directory.stem) for directory in state_root.iterdir()
               for path in directory.glob("**/log/*.mlog")]
    entries = {entry for reader in readers for entry in reader.read_entries()}
    robots = {key_prefix: robot for reader in readers
              for key_prefix, robot in reader.robots_by_key_prefix.items()}
    return Logs(entries,
                {RelayedDatagram(robots[key_prefix], epoch, sequence) for reader in readers
                 for key_prefix, epoch, sequence in reader.relayed_datagrams},
                {entry for reader in readers for entry in reader.command_entries})
