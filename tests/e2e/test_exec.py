"""`mpdgram exec` with real programs. tests/preload covers each call of its library."""

import contextlib
import os
import select
import shutil
import socket
import struct
import subprocess
import sys
import time
import tomllib
from collections.abc import Callable
from pathlib import Path

import pytest

from channel_checks import RECEIPT_HEADER, RECEIPT_MAGIC, get_drop_count, reconcile_logs
from daemons import Fleet, UdpApplication, wait_until
from local_clients import ClientGroup, mpdgram

LIVE_NS, EXPIRED_NS = 3600 * 10**9, -10**9

PYTHON_READER = """
import socket, sys
receiver = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
receiver.bind(("127.0.0.1", int(sys.argv[1])))
with open(sys.argv[2], "wb", buffering=0) as output:
    while True:
        output.write(receiver.recv(2000))
"""
ASYNCIO_READER = """
import asyncio, sys
class Reader(asyncio.DatagramProtocol):
    output = open(sys.argv[2], "wb", buffering=0)
    def datagram_received(self, data, address):
        self.output.write(data)
loop = asyncio.new_event_loop()
loop.run_until_complete(loop.create_datagram_endpoint(Reader, ("127.0.0.1", int(sys.argv[1]))))
loop.run_forever()
"""
NODE_READER = """
const [port, path] = process.argv.slice(1);
require("dgram").createSocket("udp4").bind(Number(port), "127.0.0.1")
    .on("message", data => require("fs").appendFileSync(path, data));
"""
SLOW_READER = """
import select, socket, sys, time
receiver = socket.socket(type=socket.SOCK_DGRAM)
receiver.bind(("127.0.0.1", int(sys.argv[1])))
select.select([receiver], [], [])
print("readable", flush=True)
time.sleep(3)
print("received", receiver.recv(2000), flush=True)
"""
PYTHON_COMMAND = [sys.executable, "-c", PYTHON_READER, "{port}", "{output}"]
READERS = {
    "python": PYTHON_COMMAND,
    "asyncio": [sys.executable, "-c", ASYNCIO_READER, "{port}", "{output}"],
    "node": ["node", "-e", NODE_READER, "{port}", "{output}"],
    "gstreamer": ["gst-launch-1.0", "udpsrc", "address=127.0.0.1", "port={port}", "!", "filesink",
                  "buffer-mode=unbuffered", "location={output}"],
    **{f"ffmpeg_fifo_{size}": [
        "ffmpeg", "-nostdin", "-y", "-probesize", "32", "-f", "data", "-i",
        f"udp://127.0.0.1:{{port}}?localaddr=127.0.0.1&fifo_size={size}", "-map", "0", "-c", "copy",
        "-flush_packets", "1", "-f", "data", "{output}"] for size in (0, 1000)},
    "empty_environment": ["env", "-i", *PYTHON_COMMAND],
}


def read_host_time_ns() -> int:
    return (time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW) + max(
        time.clock_gettime_ns(time.CLOCK_BOOTTIME) - time.monotonic_ns() for _ in range(10)))


def read_clock_id() -> int:
    boot_id = Path("/proc/sys/kernel/random/boot_id").read_text().strip().replace("-", "")
    offsets_path = Path("/proc/self/timens_offsets")
    offsets = offsets_path.read_text().split()[-2:] if offsets_path.exists() else ["0", "0"]
    return (int(boot_id[-16:], 16) + int(offsets[0]) * 10**9 + int(offsets[1])) % 2**64


class MockChannel:
    """Follows docs/reference/channel-formats.md. A datagram's token is its payload."""

    def __init__(self, fleet: Fleet) -> None:
        self.address = fleet.allocate_address()
        self.port = self.address.rsplit(":", 1)[1]
        self.application: UdpApplication = fleet.open_application()
        self._receipts: set[tuple[str, bytes]] = set()

    def encode_datagram(self, payload: bytes, lifetime_ns: int) -> bytes:
        return RECEIPT_HEADER.pack(RECEIPT_MAGIC, 2, 0, self.application.socket.getsockname()[1],
                                   max(lifetime_ns, 0) // 1000, read_clock_id(),
                                   read_host_time_ns() + lifetime_ns, payload) + payload

    def send_datagram(self, payload: bytes, lifetime_ns: int = LIVE_NS) -> None:
        self.application.send_datagram(self.encode_datagram(payload, lifetime_ns), self.address)

    def collect_receipts(self) -> set[tuple[str, bytes]]:
        for receipt in self.application.receive_payloads():
            self._receipts |= {(["read", "expired"][receipt[1]], token.rstrip(b"\0"))
                               for token, in struct.iter_unpack("16s", receipt[2:])}
        return self._receipts


@pytest.fixture
def channel(fleet: Fleet) -> MockChannel:
    return MockChannel(fleet)


def read_output(path: Path) -> bytes:
    return path.read_bytes() if path.exists() else b""


def compile_program(path: Path, source: str, *options: str) -> Path:
    subprocess.run(["cc", "-x", "c", "-", "-o", path, *options], input=source.encode(), check=True)
    return path


@pytest.mark.parametrize("reader", READERS)
def test_paused_program_reads_no_late_datagram(fleet: Fleet, mpdgram_binary: Path, tmp_path: Path,
                                               channel: MockChannel, reader: str) -> None:
    output_path = tmp_path / "output"
    command = [word.replace("{port}", channel.port).replace("{output}", str(output_path))
               for word in READERS[reader]]
    process = fleet.start_process("reader", mpdgram_binary, "exec", "--", *command)
    wait_until(lambda: channel.send_datagram(b"ready;") or read_output(output_path), "it reads")

    stale_payloads = [b"stale %d;" % index for index in range(20)]
    with process.pause():
        for payload in stale_payloads:
            channel.send_datagram(payload, 100_000_000)
        expiry_ns = read_host_time_ns() + 100_000_000
        channel.send_datagram(b"live;")
        wait_until(lambda: read_host_time_ns() > expiry_ns, "the datagrams expire")

    wait_until(lambda: channel.send_datagram(b"ready;") or b"live;" in read_output(output_path),
               "it reads the live datagram")
    assert set(read_output(output_path).split(b";")[:-1]) == {b"ready", b"live"}
    expected_receipts = {("read", b"ready;"), ("read", b"live;"),
                         *(("expired", payload) for payload in stale_payloads)}
    wait_until(lambda: channel.collect_receipts() >= expected_receipts, "all receipts arrive")
    assert channel.collect_receipts() == expected_receipts


def test_blocking_read_outlasts_the_datagram_that_select_has_reported(
        fleet: Fleet, mpdgram_binary: Path, channel: MockChannel) -> None:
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
    assert "received" in reader.read_log()


def test_wrapped_program_gives_delivered_and_gaps_and_plain_socket_gives_forwarded(
        fleet: Fleet, mpdgram_binary: Path, tmp_path: Path) -> None:
    address, output_path = fleet.allocate_address(), tmp_path / "output"
    reader = fleet.start_process("reader", mpdgram_binary, "exec", "--", sys.executable, "-c",
                                 PYTHON_READER, address.split(":")[1], output_path)
    link = fleet.start_link(gateway_arguments=[f"--channel=id=2,forward={address},receipts=true"])
    gateway = link.gateway
    clients = fleet.enter_context(contextlib.closing(ClientGroup()))
    sender = clients.attach_client(link.robot)

    def send_datagram(channel: int, payload: bytes, lifetime_s: float) -> None:
        link.server.receive_payloads()
        with contextlib.suppress(mpdgram.RefusedError):
            sender.client.send(payload, channel=channel, lifetime=lifetime_s, token=10**channel)

    def get_results(channel: int) -> set[tuple[mpdgram.Outcome, bool]]:
        return {(report.outcome, report.is_forwarded)
                for report in sender.get_events(mpdgram.OutcomeReport)
                if report.first_token == 10**channel}

    def expire_datagram() -> int:
        with reader.pause():
            send_datagram(2, b"stale;", 0.3)
            expiry_ns = read_host_time_ns() + 300_000_000
            wait_until(lambda: read_host_time_ns() > expiry_ns, "the datagram expires")
        return get_drop_count(gateway, "application_expired")

    delivered, forwarded = (mpdgram.Outcome.DELIVERED, False), (mpdgram.Outcome.UNKNOWN, True)
    clients.wait_until(lambda: send_datagram(1, b"", 2) or forwarded in get_results(1), "forwarded")
    clients.wait_until(lambda: send_datagram(2, b"live;", 2) or delivered in get_results(2),
                       "delivered")
    clients.wait_until(expire_datagram, "the gateway counts an expired datagram")

    assert delivered not in get_results(1) and forwarded not in get_results(2)
    assert sender.client.get_statistics().datagrams.forwarded > 0
    summary = reconcile_logs(fleet, link.robot, gateway)
    assert summary["unknown"]["forwarded"] > 0 and summary["unknown"]["not_delivered"] > 0
    assert set(read_output(output_path).split(b";")[:-1]) == {b"live"}
    assert summary["acknowledged"]["confirmed"] <= read_output(output_path).count(b";")


def read_packaged_receipts() -> str:
    """Returns the `receipts` field of the command channel in the packaged robot.toml."""
    path = Path(__file__).parents[2] / "packaging/config/robot.toml"
    channel, = (item for item in tomllib.loads(path.read_text())["channel"] if "forward" in item)
    return f",receipts={str(channel['receipts']).lower()}" if "receipts" in channel else ""


class ChannelLink:
    """A robot whose client sends to a UDP channel of the gateway, which has `fields`."""

    def __init__(self, fleet: Fleet, fields: str) -> None:
        self.address = fleet.allocate_address()
        self.port = self.address.split(":")[1]
        link = fleet.start_link(
            gateway_arguments=[f"--channel=id=2,forward={self.address}{fields}"])
        self.gateway, self.robot = link.gateway, link.robot
        self.clients = fleet.enter_context(contextlib.closing(ClientGroup()))
        self._sender = self.clients.attach_client(link.robot)

    def send_datagram(self, payload: bytes, lifetime_s: float = 2) -> None:
        with contextlib.suppress(mpdgram.RefusedError):
            self._sender.client.send(payload, channel=2, lifetime=lifetime_s)

    def send_until(self, condition: Callable[[], object], description: str) -> None:
        self.clients.wait_until(lambda: self.send_datagram(b"live;") or condition(), description)


@pytest.mark.parametrize("fields", [read_packaged_receipts(), ""])
def test_packaged_and_default_channels_protect_wrapped_program(
        fleet: Fleet, mpdgram_binary: Path, tmp_path: Path, fields: str) -> None:
    link, output_path = ChannelLink(fleet, fields), tmp_path / "output"
    reader = fleet.start_process("reader", mpdgram_binary, "exec", "--", sys.executable, "-c",
                                 PYTHON_READER, link.port, output_path)
    link.send_until(lambda: read_output(output_path), "it reads")

    def expire_datagram() -> int:
        with reader.pause():
            link.send_datagram(b"stale;", 0.3)
            expiry_ns = read_host_time_ns() + 300_000_000
            wait_until(lambda: read_host_time_ns() > expiry_ns, "the datagram expires")
        assert b"stale" not in read_output(output_path)
        return get_drop_count(link.gateway, "application_expired")

    link.clients.wait_until(expire_datagram, "the gateway counts an expired datagram")
    assert set(read_output(output_path).split(b";")[:-1]) == {b"live"}


def test_gap_notices_of_discarded_datagrams_precede_reset(fleet: Fleet, mpdgram_binary: Path,
                                                          tmp_path: Path) -> None:
    link, output_path = ChannelLink(fleet, ",header=true,receipts=true"), tmp_path / "output"
    record = struct.Struct(">xB2xI8xQ")  # The type, count and sequence number of a header.
    program = PYTHON_READER.replace("recv(2000)", f"recv(2000)[:{record.size}]")
    reader = fleet.start_process("reader", mpdgram_binary, "exec", "--", sys.executable, "-c",
                                 program, link.port, output_path)

    def list_types() -> list[int]:
        return [kind for kind, _, _ in record.iter_unpack(read_output(output_path))]

    link.send_until(lambda: 0 in list_types(), "it reads a datagram")
    with reader.pause():
        stall_count = get_drop_count(link.gateway, "application_stalled")
        link.clients.wait_until(lambda: link.send_datagram(b"stale", 0.3) or get_drop_count(
            link.gateway, "application_stalled") > stall_count, "the socket is stalled")
        link.robot.stop()
        expiry_ns = read_host_time_ns() + 300_000_000
        wait_until(lambda: read_host_time_ns() > expiry_ns, "the datagrams expire")
    wait_until(lambda: 3 in list_types(), "it reads the reset")

    records = list(record.iter_unpack(read_output(output_path)))[:list_types().index(3)]
    first = next(sequence for kind, _, sequence in records if kind == 0)
    sequences = {number for kind, count, sequence in records if kind in (0, 1)
                 for number in range(max(sequence, first), sequence + count)}
    assert sequences == set(range(first, max(sequences) + 1))


def test_packaged_channel_sends_nothing_to_plain_socket_and_says_why(fleet: Fleet) -> None:
    link = ChannelLink(fleet, read_packaged_receipts())
    with socket.socket(type=socket.SOCK_DGRAM) as receiver:
        receiver.bind(("127.0.0.1", int(link.port)))
        link.send_until(lambda: "runs under mpdgram exec" in link.gateway.read_log()
                        or select.select([receiver], [], [], 0)[0], "the gateway decides")
        assert not select.select([receiver], [], [], 0)[0]


def test_daemon_names_application_that_reads_without_receipts(fleet: Fleet,
                                                              tmp_path: Path) -> None:
    link = ChannelLink(fleet, ",receipts=true")
    fleet.start_process("reader", sys.executable, "-c", PYTHON_READER, link.port, tmp_path / "out")
    link.send_until(lambda: "reads without receipts" in link.gateway.read_log(), "it warns")


def test_announcement_lasts_while_a_descriptor_of_the_socket_is_in_use(fleet: Fleet) -> None:
    program = """
import os, socket
def open_socket():
    receiver = socket.socket(type=socket.SOCK_DGRAM)
    receiver.setblocking(False)
    return use_socket(receiver)
def use_socket(receiver):
    try:
        receiver.recv(1)
    except BlockingIOError:
        return receiver
def is_announced(inode):
    return socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM).connect_ex(
        f"\\0mpdgram-exec/{inode}/0") == 0
first = open_socket()
inode = os.fstat(first.fileno()).st_ino
use_socket(first.dup()).close()
open_socket().close()
assert is_announced(inode)
first.close()
for _ in range(200):
    open_socket().close()
assert not is_announced(inode) and len(os.listdir("/proc/self/fd")) < 10
"""
    result = fleet.run_command("exec", "--", sys.executable, "-c", program)
    assert (result.returncode, result.stderr) == (0, "")


def test_inherited_socket_is_announced_before_its_first_use(mpdgram_binary: Path) -> None:
    program = """
import os, socket
os.closerange(3, 1024)
socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM).connect(f"\\0mpdgram-exec/{os.fstat(0).st_ino}/0")
"""
    with socket.socket(type=socket.SOCK_DGRAM) as receiver:
        receiver.bind(("127.0.0.1", 0))
        subprocess.run([mpdgram_binary, "exec", "--", sys.executable, "-c", program],
                       stdin=receiver.fileno(), check=True, timeout=60)


def run_reader(mpdgram_binary: Path, channel: MockChannel, program: str,
               *launcher: str) -> subprocess.CompletedProcess[str]:
    """Runs the Python `program` on a socket, its standard input, with two queued datagrams."""
    with socket.socket(type=socket.SOCK_DGRAM) as receiver:
        receiver.bind(("127.0.0.1", int(channel.port)))
        receiver.setblocking(False)
        channel.send_datagram(b"old", EXPIRED_NS)
        channel.send_datagram(b"new")
        return subprocess.run(
            [mpdgram_binary, "exec", "--", *launcher, sys.executable, "-c",
             "import ctypes, os, socket; libc = ctypes.CDLL('libc.so.6')\n" + program],
            stdin=receiver.fileno(), capture_output=True, text=True, check=True)


@pytest.mark.parametrize("call", ["recv(0, data, 99, 0)", "read(0, data, 99)",
                                  "__recv_chk(0, data, 99, 99, 0)"])
def test_function_from_handle_of_libc_is_wrapped(mpdgram_binary: Path, channel: MockChannel,
                                                 call: str) -> None:
    program = f"data = ctypes.create_string_buffer(99); libc.{call}; print(data.value)"
    result = run_reader(mpdgram_binary, channel, program)
    assert (result.stdout, result.stderr) == ("b'new'\n", "")


def test_library_with_another_clock_changes_no_deadline_and_finds_functions_of_libc(
        mpdgram_binary: Path, channel: MockChannel, tmp_path: Path) -> None:
    path = compile_program(tmp_path / "library.so", """
        #define _GNU_SOURCE
        #include <dlfcn.h>
        #include <time.h>
        int clock_gettime(clockid_t clock, struct timespec* time) {
          int (*next)(clockid_t, struct timespec*) = dlsym(RTLD_NEXT, "clock_gettime");
          int result = next(clock, time);
          time->tv_sec += 86400;
          return result;
        }
        long read(int descriptor, void* data, size_t size) {
          long (*next)(int, void*, size_t) = dlsym(dlopen("libc.so.6", RTLD_LAZY), "read");
          return next(descriptor, data, size);
        }""", "-shared", "-fPIC")
    result = run_reader(mpdgram_binary, channel, "print(os.read(0, 99))",
                        "env", f"LD_PRELOAD={path}")
    assert (result.stdout, result.stderr) == ("b'new'\n", "")


@pytest.mark.parametrize("program, cause", [
    ("libc.fdopen(0, b'r')", "stdio"),
    ("libc.splice(0, None, os.pipe()[1], None, 99, 0)", "splice"),
    ("receiver = socket.socket(fileno=0); receiver.setsockopt(socket.SOL_SOCKET, 42, 0)\n"
     "receiver.recv(99, socket.MSG_PEEK)", "SO_PEEK_OFF"),
    ("del os.environ['LD_PRELOAD']; os.system('true')", "system or popen"),
    ("del os.environ['LD_PRELOAD']; libc.popen(b'true', b'r')", "system or popen"),
])
def test_bypass_is_named(mpdgram_binary: Path, channel: MockChannel, program: str,
                         cause: str) -> None:
    assert cause in run_reader(mpdgram_binary, channel, program).stderr


@pytest.mark.parametrize("start_child", [
    "subprocess.run(command, env={}, stdin=0)",
    "os.waitpid(os.posix_spawn(command[0], command, {'LD_PRELOAD': 'libm.so.6'}), 0)",
    "os.waitpid(os.posix_spawnp(command[0], command, {}), 0)",
    "os.execve(os.open(command[0], os.O_RDONLY), command, {})",
    "os.environ.clear(); os.execv(command[0], command)",
    "os.environ.clear(); libc.execl(*encoded_command, None)",
    "os.environ.clear(); libc.execlp(*encoded_command, None)",
    "libc.execle(*encoded_command, None, (ctypes.c_char_p * 1)())",
])
def test_child_with_other_environment_reads_inherited_socket(
        mpdgram_binary: Path, channel: MockChannel, start_child: str) -> None:
    program = ("import ctypes, os, subprocess, sys; libc = ctypes.CDLL(None)\n"
               "child = 'import os; print(os.read(0, 99), os.environ[\"MPDGRAM_EXEC_PORTS\"])'\n"
               "command = [sys.executable, '-c', child]\n"
               "encoded_command = map(str.encode, [command[0], *command])\n" + start_child)
    with socket.socket(type=socket.SOCK_DGRAM) as receiver:
        receiver.bind(("127.0.0.1", int(channel.port)))
        channel.send_datagram(b"old", EXPIRED_NS)
        channel.send_datagram(b"new")
        output = subprocess.check_output(
            [mpdgram_binary, "exec", "--port", channel.port, "--", sys.executable, "-c", program],
            stdin=receiver.fileno(), text=True)
    assert output == f"b'new' {channel.port}\n"
    assert channel.collect_receipts() == {("expired", b"old"), ("read", b"new")}


def test_port_option_excludes_other_sockets_and_names_missing_header(
        mpdgram_binary: Path, channel: MockChannel) -> None:
    def read_socket(port: str, data: bytes) -> subprocess.CompletedProcess[bytes]:
        with socket.socket(type=socket.SOCK_DGRAM) as receiver:
            receiver.bind(("127.0.0.1", int(channel.port)))
            channel.application.send_datagram(data, channel.address)
            return subprocess.run(
                [mpdgram_binary, "exec", "--port=9", "--port", port, "--", "dd", "count=1",
                 "status=none"], stdin=receiver.fileno(), capture_output=True, check=True)

    datagram = channel.encode_datagram(b"new", LIVE_NS)
    assert read_socket("10", datagram).stdout == datagram
    assert not channel.collect_receipts()
    assert read_socket(channel.port, datagram).stdout == b"new"
    result = read_socket(channel.port, b"plain")
    assert result.stdout == b"plain" and b"needs receipts = true" in result.stderr


def test_arguments_and_exit_status_are_unchanged(fleet: Fleet) -> None:
    arguments = ["--", "--help", "[a,b]", "", "++", "exec", "--port=1"]
    result = fleet.run_command("exec", "--", "sh", "-c", 'printf "%s\\n" "$@"; exit 7', "sh",
                               *arguments)
    assert (result.returncode, result.stdout.splitlines(), result.stderr) == (7, arguments, "")


@pytest.mark.parametrize("arguments, expected_message", [
    ([], 'needs a program after "--"'),
    (["--"], 'needs a program after "--"'),
    (["sh", "-c", "true"], 'the program must follow "--"'),
    (["--port=0", "--", "true"], "--port"),
    ([*["--port=1"] * 65, "--", "true"], "the limit is 64"),
    (["--", "no-such-program"], 'no program "no-such-program" is in PATH'),
    (["--", "/etc/passwd"], "Permission denied"),
])
def test_bad_command_is_named(fleet: Fleet, arguments: list[str], expected_message: str) -> None:
    result = fleet.run_command("exec", *arguments)
    assert result.returncode == 2 and expected_message in result.stderr


def create_unwrappable_program(path: Path, kind: str) -> Path:
    if kind == "Go":
        return Path(str(shutil.which("promtool")))
    options = {"statically": ["-static"], "musl": ["-Wl,--dynamic-linker=/lib/ld-musl-x.so.1"]}
    source = "int io_uring_queue_init() { return 0; }" if kind == "io_uring" else ""
    compile_program(path, source + "int main() { return 0; }", *options.get(kind, []))
    if kind == "architecture":
        content = path.read_bytes()
        path.write_bytes(content[:18] + struct.pack("H", 243) + content[20:])  # EM_RISCV
    elif kind in ("setuid", "setgid"):
        path.chmod(0o4700 if kind == "setuid" else 0o2710)
    elif kind == "capabilities":
        if os.geteuid() != 0:
            pytest.skip("file capabilities need root")
        os.setxattr(path, "security.capability", struct.pack("<5I", 0x02000001, 1 << 10, 0, 0, 0))
    return path


@pytest.mark.parametrize("kind", ["statically", "Go", "musl", "architecture", "setuid", "setgid",
                                  "capabilities", "io_uring"])
def test_unwrappable_program_or_interpreter_is_refused(fleet: Fleet, tmp_path: Path,
                                                       kind: str) -> None:
    path = create_unwrappable_program(tmp_path / "program", kind)
    script_path = tmp_path / "script"
    for first_line in [None, f"#! {path} -x", f"#!/usr/bin/env -S A=1 {path}\n"]:
        script_path.write_text(first_line or "")
        script_path.chmod(0o700)
        result = fleet.run_command("exec", "--", script_path if first_line else path)
        assert result.returncode == 2 and "cannot wrap" in result.stderr
        assert kind in result.stderr.split(f"{path} ")[1]
        assert ("its interpreter" in result.stderr) == bool(first_line)


def test_stripped_program_that_sets_up_io_uring_is_refused(fleet: Fleet, tmp_path: Path) -> None:
    instructions = {"x86_64": "mov $425, %eax; syscall", "aarch64": "mov x8, 425; svc 0"}
    source = f'int main() {{ __asm__("{instructions[os.uname().machine]}"); }}'
    path = compile_program(tmp_path / "program", source, "-s")
    result = fleet.run_command("exec", "--", path)
    assert result.returncode == 2 and "io_uring" in result.stderr
    assert "io_uring" in fleet.run_command("exec", "--", "env", path).stderr


def test_truncated_program_causes_error_and_no_crash(fleet: Fleet, tmp_path: Path) -> None:
    path = compile_program(tmp_path / "program", "int main() { return 0; }")
    content = path.read_bytes()
    for size in [4, 20, 64, 100]:
        path.write_bytes(content[:size])
        assert fleet.run_command("exec", "--", path).returncode == 2


def test_unwrappable_child_is_named(fleet: Fleet, tmp_path: Path) -> None:
    path = create_unwrappable_program(tmp_path / "program", "statically")
    for launcher in [["sh", "-c"], ["env"]]:
        result = fleet.run_command("exec", "--", *launcher, path)
        assert result.returncode == 0 and f"{path} is statically linked" in result.stderr


def test_io_uring_fails_with_explanation(fleet: Fleet) -> None:
    program = ("import ctypes, errno; libc = ctypes.CDLL(None, use_errno=True)\n"
               "assert libc.syscall(425, 0, 0) == -1 and ctypes.get_errno() == errno.ENOSYS\n"
               "assert libc.io_uring_queue_init(8, None, 0) == -errno.ENOSYS")
    result = fleet.run_command("exec", "--", sys.executable, "-c", program)
    assert result.returncode == 0 and result.stderr.count("io_uring is disabled") == 1


def test_program_of_this_build_runs_wrapped(fleet: Fleet, mpdgram_binary: Path) -> None:
    """In the builds with sanitizers, their runtimes must accept the library."""
    result = fleet.run_command("exec", "--", mpdgram_binary, "exec", "--", "printenv", "LD_PRELOAD")
    assert result.stdout == f"{mpdgram_binary.parent}/libmpdgram-preload.so\n"


def test_library_needs_only_libc(mpdgram_binary: Path) -> None:
    output = subprocess.check_output(
        ["readelf", "--dynamic", mpdgram_binary.with_name("libmpdgram-preload.so")], text=True)
    libraries = {line.split("[")[1].split(".")[0] for line in output.splitlines()
                 if "(NEEDED)" in line}
    assert "libc" in libraries and libraries <= {"libc", "libdl", "libpthread",
                                                 "ld-linux-aarch64"}


def test_missing_or_unusable_library_is_named(mpdgram_binary: Path, tmp_path: Path) -> None:
    directory = tmp_path / "with space"
    directory.mkdir()
    command = [shutil.copy(mpdgram_binary, directory), "exec", "--", "true"]
    assert b"cannot read the library" in subprocess.run(command, capture_output=True).stderr
    shutil.copy(mpdgram_binary.with_name("libmpdgram-preload.so"), directory)
    assert b"allows no space" in subprocess.run(command, capture_output=True).stderr
