"""What applications, relays and the fault injector observe, and the files that store it."""

import json
import math
import mmap
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple, get_args

RECORD_DIRECTORY = Path("records")
MAX_FILE_SIZE = 1 << 30


class Offer(NamedTuple):
    """Recorded before the send call, so that a kill cannot hide it."""

    node: str
    robot: str  # Empty for a long-lived operator's UDP application, which names none.
    payload_id: int
    channel: int
    checksum: int
    size: int
    time: float


class SendResult(NamedTuple):
    """`capture_time` is an upper bound. A UDP application has no `send_id` and no `refusal`."""

    launch_id: int
    robot: str
    payload_id: int
    capture_time: float
    send_id: int | None
    refusal: str | None
    batch_flags: list[bool] | None = None  # `starts_batch` and `ends_batch`.


class Delivery(NamedTuple):
    """The endpoint checked the deadline between `earliest_time` and `time`."""

    node: str
    robot: str
    epoch: int
    sequence: int
    sender: str
    payload_id: int
    channel: int
    checksum: int
    age_bound_s: float
    earliest_time: float
    time: float
    batch_flags: list[bool] | None = None  # As in SendResult.
    # The rest is for a UDP application, whose `time` is the arrival in its socket.
    remaining_lifetime_s: float = 0  # From the header.
    read_time: float = 0  # Precedes the receive call, or with RECEIPTS the receipt.
    receipt_time: float = math.inf  # Follows the receipt, if there is one.
    priority: int = 0  # Known where `batch_flags` are.


class Discard(NamedTuple):
    """An application with RECEIPTS has found a datagram expired, and has reported that."""

    node: str
    robot: str
    epoch: int
    sequence: int


class Gap(NamedTuple):
    node: str
    robot: str
    epoch: int
    sequence: int
    time: float


class Outcome(NamedTuple):
    """`outcome` is "delivered", "refused", "unknown", or "forwarded" for `is_forwarded`."""

    node: str
    robot: str
    epoch: int
    sequence: int | None
    launch_id: int
    send_id: int
    outcome: str
    time: float


class ConnectionEvent(NamedTuple):
    """`kind` is "connected", "reset" or "writable"."""

    node: str
    robot: str
    epoch: int
    launch_id: int
    peer: str
    kind: str
    time: float
    is_planned_move: bool


class LeaseEvent(NamedTuple):
    """A client got it after `earliest_time`, and had read every earlier datagram by `time`."""

    node: str
    robot: str
    launch_id: int
    holder: str  # Empty if nobody holds the lease.
    earliest_time: float
    time: float


class AccessCall(NamedTuple):
    """`action` is "acquire", "release", "observe" or "unobserve". A failed call may take effect."""

    node: str
    action: str
    robot: str  # Empty for "release".
    is_accepted: bool
    start_time: float
    end_time: float


class Grant(NamedTuple):
    """`time` precedes the replacement of the holder's grant file."""

    node: str
    role: str
    robots: list[str]
    time: float
    expiry_time: float

    def permits(self, robot: str, is_driving: bool) -> bool:
        return robot in self.robots and not (is_driving and self.role == "observer")


class LinkReport(NamedTuple):
    """A LinkQuality event. `usable_paths` has the names of the active and standby paths."""

    node: str
    robot: str
    usable_paths: list[str]
    time: float


class DataPacket(NamedTuple):
    """A packet with the bytes of a datagram from `offset` to `end`, as it entered a relay."""

    connection_id: int
    is_uplink: bool
    sequence: int
    offset: int
    end: int
    has_plaintext: bool
    message_number: int | None
    # Otherwise, `sequence` is the number that the next datagram to end will take.
    ends_datagram: bool
    time: float
    node: str  # The robot or operator whose relay this is.
    channel: int
    lifetime_s: float


class AppliedFault(NamedTuple):
    node: str
    kind: str
    start_time: float
    end_time: float


class ProcessExit(NamedTuple):
    """`signal` is the name of the signal that the injector sent, if it sent one."""

    node: str
    launch_id: int
    signal: str | None
    status: int
    time: float


class ClientKill(NamedTuple):
    launch_id: int
    node: str
    time: float


class Shutdown(NamedTuple):
    """Follows the idle phase, which a slow host extends until the last gaps are reported."""

    time: float


Record = (Offer | SendResult | Delivery | Gap | Outcome | ConnectionEvent | LeaseEvent
          | AccessCall | Grant | LinkReport | DataPacket | AppliedFault
          | Discard | ProcessExit | ClientKill | Shutdown)


class Recorder:
    """Appends to a mapped sparse file, which neither SIGKILL nor RLIMIT_FSIZE affects."""

    def __init__(self, name: str) -> None:
        RECORD_DIRECTORY.mkdir(exist_ok=True)
        with open(RECORD_DIRECTORY / name, "x+b") as file:
            file.truncate(MAX_FILE_SIZE)
            self._mapping = mmap.mmap(file.fileno(), 0)

    def write_record(self, record: Record) -> None:
        self._mapping.write(json.dumps([type(record).__name__, *record]).encode() + b"\n")


def read_records() -> Iterator[Record]:
    """Yield the complete records of every file, in the order of writing within each file."""
    record_types = {record_type.__name__: record_type for record_type in get_args(Record)}
    for path in sorted(RECORD_DIRECTORY.iterdir()):
        if path.stat().st_size == 0:
            continue
        with open(path, "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
            lines = mapping[:mapping.find(b"\0")].split(b"\n")[:-1]
        for fields in json.loads(b"[%b]" % b",".join(lines)):
            yield record_types[fields[0]]._make(fields[1:])
