"""Runs processes for the benchmarks and for tests/e2e."""

import contextlib
import os
import random
import signal
import socket
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import TypeVar

# Generous, because tests also run under sanitizers on busy machines. Only failures wait this long.
TIMEOUT_S = 30

Value = TypeVar("Value")


def wait_until(get_value: Callable[[], Value], description: str,
               timeout_s: float = TIMEOUT_S) -> Value:
    """Returns the first true result of `get_value`, or fails after `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while not (value := get_value()):
        assert time.monotonic() < deadline, f"timeout after {timeout_s} s: {description}"
        time.sleep(0.02)
    return value


class Process:
    """A child process whose standard output and standard error go to `log_path`."""

    def __init__(self, command: Iterable[object], log_path: Path,
                 working_directory: Path | None = None) -> None:
        self.command = [str(argument) for argument in command]
        self.log_path = log_path
        self.working_directory = working_directory
        self.start()

    def start(self) -> None:
        """Starts the process, or restarts it after it has ended."""
        with open(self.log_path, "ab") as log:
            self.log_offset = log.tell()
            self.popen = subprocess.Popen(self.command, stdin=subprocess.DEVNULL, stdout=log,
                                          stderr=log, cwd=self.working_directory)

    def read_log(self) -> str:
        """Returns the output since the latest start."""
        return self.log_path.read_bytes()[self.log_offset:].decode(errors="replace")

    def wait_for_log(self, text: str, count: int = 1) -> None:
        def has_text() -> bool:
            is_running = self.popen.poll() is None
            log = self.read_log()
            assert is_running or log.count(text) >= count, f"{self.command} exited:\n{log}"
            return log.count(text) >= count

        wait_until(has_text, f"{self.log_path.name} contains {text!r} {count} times")

    def send_signal(self, signal_number: int) -> None:
        self.popen.send_signal(signal_number)

    @contextlib.contextmanager
    def pause(self) -> Iterator[None]:
        """Stops every thread of the process for the duration of a with statement."""
        self.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, self.popen.pid, os.WSTOPPED)
        yield
        self.send_signal(signal.SIGCONT)

    def wait_for_exit(self) -> int:
        return self.popen.wait(TIMEOUT_S)

    def stop(self, signal_number: int = signal.SIGTERM) -> int:
        """Returns the exit status after `signal_number`."""
        self.send_signal(signal_number)
        return self.wait_for_exit()


def read_path_arguments(emulator: Process, robot_count: int = 1) -> list[list[str]]:
    """Returns the --path arguments that `mpdgram emulator` prints for each of its first robots."""
    emulator.wait_for_log("\n", robot_count)
    lines = emulator.read_log().splitlines()[:robot_count]
    assert all(line.startswith("robot ") for line in lines), f"{emulator.command} failed: {lines}"
    return [line.split()[2:] for line in lines]


class ProcessGroup(contextlib.ExitStack):
    """Processes with their logs in `directory`, which `close` or the `with` block kills."""

    def __init__(self, binary: Path, directory: Path) -> None:
        super().__init__()
        self.binary = binary
        self.directory = directory

    def add_process(self, process: Process) -> Process:
        self.callback(process.stop, signal.SIGKILL)
        return process

    def run_command(self, *arguments: object) -> "subprocess.CompletedProcess[str]":
        """Runs `mpdgram ARGUMENTS` to its end."""
        command = [str(argument) for argument in (self.binary, *arguments)]
        return subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_S)

    def allocate_port(self, socket_type: int = socket.SOCK_DGRAM, port_count: int = 1) -> int:
        """Returns an even port of 127.0.0.1 below the receipt ports and ephemeral ports.

        `port_count` ports from it are free, and reserved among all concurrent groups until `close`.
        """
        while True:
            first_port = random.SystemRandom().randrange(10000, 28000, 2)
            with contextlib.ExitStack() as locks, contextlib.suppress(OSError):
                for port in range(first_port, first_port + port_count):
                    lock = locks.enter_context(socket.socket(socket.AF_UNIX))
                    lock.bind(f"\0mpdgram-test-{port}")
                    # The probe follows the lock, so that it never occupies another group's port.
                    with socket.socket(type=socket_type) as probe:
                        probe.bind(("127.0.0.1", port))
                self.enter_context(locks.pop_all())
                return first_port

    def generate_key(self, file_name: str) -> str:
        """Writes a private key into `directory`, and returns its public key."""
        result = self.run_command("keygen", self.directory / file_name)
        assert result.returncode == 0, result.stderr
        return result.stdout.strip()

    def read_logs(self) -> dict[str, str]:
        """Returns the content of each log by its file name."""
        return {path.name: path.read_text(errors="replace")
                for path in self.directory.glob("*.log")}


class BenchmarkGroup(ProcessGroup):
    """A ProcessGroup whose processes run in a temporary directory."""

    def __init__(self, binary: Path) -> None:
        directory = tempfile.TemporaryDirectory()
        super().__init__(binary, Path(directory.name))
        self.enter_context(directory)
        self.process_count = 0
        # A loopback address per process lets concurrent runs use the same ports.
        self.host = socket.inet_ntoa((0x7FC00000 + os.getpid()).to_bytes(4, "big"))

    def start_mpdgram(self, command: str, *arguments: str) -> Process:
        self.process_count += 1
        log_path = self.directory / f"{command}-{self.process_count}.log"
        return self.add_process(
            Process([self.binary, command, *arguments], log_path, self.directory))
