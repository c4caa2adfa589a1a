"""Starts the processes of one node, and applies the plan's faults to its endpoint."""

import contextlib
import itertools
import os
import resource
import shutil
import socket
import subprocess
import sys
import time
from pathlib import Path
from signal import Signals

from .builds import Builds
from .daemon_config import make_daemon_arguments
from .gateway_list import GatewayList
from .plan import SUPERVISOR, ApplicationKind, Fault, FaultKind, Node, Plan, Role
from .records import AppliedFault, ClientKill, ProcessExit, Recorder

PROCESS_TIMEOUT_S = 120
LAUNCH_IDS_PER_NODE = 10000


def copy_live_file(source: str, destination: str) -> None:
    """Read once, up to the initial size, because a segment's padding may become a commit."""
    with contextlib.suppress(FileNotFoundError), open(source, "rb", buffering=0) as file:
        Path(destination).write_bytes(file.read(os.fstat(file.fileno()).st_size))
        shutil.copystat(source, destination)


def signal_group(process: "subprocess.Popen[bytes]", signal: Signals) -> None:
    """Also reaches the child process of a page's application."""
    if process.poll() is None:
        os.killpg(process.pid, signal)


class Injector:
    _endpoint: "subprocess.Popen[bytes]"

    def __init__(self, builds: Builds, gateway_list: GatewayList, plan: Plan, node: Node) -> None:
        self._builds = builds
        self._gateway_list = gateway_list
        self._endpoint_start_counts = itertools.count()
        self._application_start_counts = itertools.count()
        self._plan = plan
        self._node = node
        self._application_kind = plan.get_application_kind(node.name)
        self._recorder = Recorder(f"injector-{node.name}")
        self._generator = plan.make_generator("injector", node.name)
        self._launch_ids = itertools.count(node.index * LAUNCH_IDS_PER_NODE)
        self._state_directory = Path("state", node.name)
        self._backup_directory = Path("backups", node.name)
        self._relay = (self._start_child("relay", next(self._launch_ids), builds.default_directory)
                       if node.role != Role.GATEWAY else None)
        self._application = self._start_application() if node.is_daemon else None

    def apply_faults(self) -> None:
        """Start the endpoint, and return at the end of the idle phase."""
        if self._node.name == SUPERVISOR:  # The earlier phases have one driver.
            time.sleep(max(0, self._plan.fault_start_time - time.time()))
        self._endpoint = self._start_endpoint()
        self._wait_until(self._plan.restart_start_time)
        if self._node.is_daemon:
            self._wait_for_daemon_start()
        shutil.copytree(self._state_directory, self._backup_directory, copy_function=copy_live_file,
                        ignore=shutil.ignore_patterns("*.sock", "*.tmp", "*.new"))
        for fault in self._plan.faults[self._node.name]:
            self._wait_until(fault.start_time)
            start_time = time.time()
            self._apply_fault(fault)
            self._recorder.write_record(
                AppliedFault(self._node.name, fault.kind.name, start_time, time.time()))
        self._wait_until(self._plan.idle_end_time)

    def stop_processes(self) -> None:
        self._stop_endpoint(Signals.SIGTERM)
        if self._application:
            self._stop_application(self._application)
        if self._relay:
            self._relay.kill()
            if self._relay.wait() != -Signals.SIGKILL:
                raise ChildProcessError(f"the relay of {self._node.name} failed")

    def _apply_fault(self, fault: Fault) -> None:
        if fault.kind in (FaultKind.PARTITION, FaultKind.PACKET_LOSS, FaultKind.SLOW_READER):
            self._wait_until(fault.end_time)  # The relays and the application follow the plan.
        elif fault.kind == FaultKind.PAUSE:
            self._pause_process(self._endpoint, fault.end_time)
        elif fault.kind == FaultKind.PAUSE_APPLICATION and self._application:
            self._pause_process(self._application, fault.end_time)
        elif fault.kind == FaultKind.KILL_CLIENT and self._application:
            self._application.send_signal(Signals.SIGUSR1)
            if self._application.wait(PROCESS_TIMEOUT_S) != -Signals.SIGKILL:
                raise ChildProcessError(f"the client of {self._node.name} failed")
            self._recorder.write_record(
                ClientKill(self._application_launch_id, self._node.name, time.time()))
            self._wait_until(fault.end_time)
            self._application = self._start_application()
        elif fault.kind == FaultKind.REVOKE:
            self._gateway_list.publish_list(self._node)
            self._wait_until(fault.end_time)
            self._gateway_list.publish_list(None)
        elif fault.kind == FaultKind.FULL_DISK:
            # A limit just above the newest segment's content also causes a partial write.
            segments = sorted(self._state_directory.rglob("*.mlog"))
            is_partial = segments and self._generator.random() < 0.3
            self._limit_file_size(
                len(segments[-1].read_bytes().rstrip(b"\0")) + 15 if is_partial else 0)
            self._wait_until(fault.end_time)
            self._limit_file_size(resource.RLIM_INFINITY)
        else:
            is_orderly = fault.kind == FaultKind.TERMINATE
            self._stop_endpoint(Signals.SIGTERM if is_orderly else Signals.SIGKILL)
            if fault.kind in (FaultKind.KILL_WITH_EMPTY_STATE, FaultKind.KILL_WITH_OLD_STATE):
                # The checks still need the logs of the replaced directory.
                self._state_directory.rename(f"{self._state_directory}.{self._launch_id}")
            if fault.kind == FaultKind.KILL_WITH_OLD_STATE:
                shutil.copytree(self._backup_directory, self._state_directory)
            time.sleep(max(0, fault.end_time - time.time()))
            self._endpoint = self._start_endpoint()

    def _pause_process(self, process: "subprocess.Popen[bytes]", end_time: float) -> None:
        signal_group(process, Signals.SIGSTOP)
        self._wait_until(end_time)
        signal_group(process, Signals.SIGCONT)

    def _start_application(self) -> "subprocess.Popen[bytes]":
        self._application_launch_id = next(self._launch_ids)
        build_directory = self._builds.get_application_directory(
            self._node, next(self._application_start_counts))
        client_kind = "station" if self._node.is_long_lived() else "client"
        client_kind = "page" if self._node.is_page else client_kind
        return self._start_child(client_kind if self._node.has_client else "channel",
                                 self._application_launch_id, build_directory)

    def _stop_application(self, application: "subprocess.Popen[bytes]") -> None:
        if self._node.has_client:
            application.terminate()
        else:
            with socket.socket(type=socket.SOCK_DGRAM) as sender:
                sender.sendto(b"", self._node.get_application_address())
        if application.wait(PROCESS_TIMEOUT_S) != 0:
            raise ChildProcessError(f"the application of {self._node.name} failed")

    def _limit_file_size(self, size: int) -> None:
        resource.prlimit(self._endpoint.pid, resource.RLIMIT_FSIZE, (size, resource.RLIM_INFINITY))

    def _wait_until(self, end_time: float) -> None:
        """Restart the endpoint whenever it exits by itself, as an operator without a lease does."""
        while (remaining_s := end_time - time.time()) > 0:
            time.sleep(min(remaining_s, 0.2))
            if self._endpoint.poll() is not None:
                self._stop_endpoint(None)
                self._endpoint = self._start_endpoint()

    def _stop_endpoint(self, signal: Signals | None) -> None:
        if signal == Signals.SIGTERM and self._node.is_daemon:
            self._wait_for_daemon_start()
        if signal:
            self._endpoint.send_signal(signal)
        status = self._endpoint.wait(PROCESS_TIMEOUT_S)
        self._recorder.write_record(ProcessExit(
            self._node.name, self._launch_id, signal.name if signal else None, status, time.time()))

    def _wait_for_daemon_start(self) -> None:
        """A process that is still being loaded has no signal handlers."""
        deadline = time.time() + PROCESS_TIMEOUT_S
        while self._endpoint.poll() is None and time.time() < deadline:
            if subprocess.run([self._binary, "status", self._state_directory],
                              capture_output=True, check=False).returncode == 0:
                return

    def _start_endpoint(self) -> "subprocess.Popen[bytes]":
        self._state_directory.mkdir(parents=True, exist_ok=True)
        self._launch_id = next(self._launch_ids)
        build_directory = self._builds.get_endpoint_directory(
            self._node, next(self._endpoint_start_counts))
        if not self._node.is_daemon:
            return self._start_child("library", self._launch_id, build_directory)
        self._binary: Path = build_directory / "mpdgram"
        return self._start_process(build_directory, str(self._binary),
                                   *make_daemon_arguments(self._node, self._application_kind))

    def _start_child(self, kind: str, launch_id: int,
                     build_directory: Path) -> "subprocess.Popen[bytes]":
        command = [sys.executable, "-m", f"{__package__}.child", kind, self._node.name,
                   str(launch_id)]
        if kind == "channel" and self._application_kind == ApplicationKind.EXEC:
            command[:0] = [str(build_directory / "mpdgram"), "exec", "--"]
        process = self._start_process(build_directory, *command)
        if not process.stdout or not process.stdout.readline():
            raise ChildProcessError(f"the {kind} process of {self._node.name} did not start")
        return process

    def _start_process(self, build_directory: Path, *command: str) -> "subprocess.Popen[bytes]":
        # A client, and an application that checks deadlines, must have the clock of its daemon.
        shares_clock = not self._node.is_page and (
            self._node.has_client or self._node.is_long_lived()
            or self._application_kind == ApplicationKind.EXEC)
        offset_s = self._node.index * 1000 if shares_clock else self._generator.randrange(1_000_000)
        with open(f"{self._node.name}.stderr", "ab") as log:
            # The process inherits Python's ignored SIGXFSZ, so a write over the limit only fails.
            return subprocess.Popen(
                ["unshare", "--time", f"--monotonic={offset_s}", f"--boottime={offset_s}",
                 *command], stdout=subprocess.PIPE, stderr=log, restore_signals=False,
                env=os.environ | {"MPDGRAM_LIBRARY": str(build_directory / "libmpdgram.so")},
                start_new_session=True)  # A newly orphaned group with a paused member gets SIGHUP.
