"""Known issues of `mpdgram exec`."""

import sys
from pathlib import Path

from daemons import Fleet, wait_until
from expected_failure import check_promise, known_issue
from test_exec import MockChannel

SLOW_READER = """
import select, socket, sys, time
receiver = socket.socket(type=socket.SOCK_DGRAM)
receiver.bind(("127.0.0.1", int(sys.argv[1])))
select.select([receiver], [], [])
print("readable", flush=True)
time.sleep(3)
print("received", receiver.recv(2000), flush=True)
"""


@known_issue("A blocking read fails under `mpdgram exec`")
def test_blocking_read_outlasts_the_datagram_that_select_has_reported(
        fleet: Fleet, mpdgram_binary: Path) -> None:
    channel = MockChannel(fleet)
    reader = fleet.start_process("reader", mpdgram_binary, "exec", "--", sys.executable, "-c",
                                 SLOW_READER, channel.port)

    def send_until_logged(payload: bytes, lifetime_ns: int, *texts: str) -> None:
        def has_text() -> bool:
            channel.send_datagram(payload, lifetime_ns)
            return any(text in reader.read_log() for text in texts)

        wait_until(has_text, f"the reader prints one of {texts}")

    send_until_logged(b"expires", 500_000_000, "readable")
    wait_until(lambda: any(kind == "expired" for kind, _ in channel.collect_receipts()) or
               "received" in reader.read_log(), "the reader calls recv")
    send_until_logged(b"live", 60 * 10**9, "received", "BlockingIOError")
    check_promise("received" in reader.read_log(), "recv raised BlockingIOError")
