"""One run: robots with two modems, a gateway, and an operator or pages behind the last hop."""

import dataclasses
import multiprocessing
import os
import signal
import subprocess
import time
from collections.abc import Callable
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any

from process_group import BenchmarkGroup, Process, read_path_arguments, wait_until

from . import applications
from .last_hop import NEAR_ADDRESS, Conditions, LastHop
from .page_server import ORIGIN, PageServer

WARM_UP_S = 5
DRAIN_S = 1
CHROMIUM = ["chromium", "--headless", "--no-sandbox", "--ignore-certificate-errors",
            "--enable-logging=stderr", "--disable-popup-blocking", "--no-proxy-server",
            "--disable-background-networking", "--disable-background-timer-throttling",
            "--disable-renderer-backgrounding", "--disable-gpu"]


@dataclasses.dataclass(frozen=True)
class Case:
    hop: Conditions = Conditions()
    modem_loss_percent: float = 0
    sends_slices: bool = False
    robot_count: int = 1  # Each has a page.
    channels: tuple[int, ...] = (10, 11)
    picture_size: tuple[int, int] = (640, 360)


@dataclasses.dataclass
class Recording:
    """The measured interval starts at `start_time`."""

    start_time: float = 0
    sent_frames: list[applications.FrameRecord] = dataclasses.field(default_factory=list)
    # For each viewer: the frame, the time at which it was shown, and whether it was concealed.
    shown_frames: list[list[tuple[applications.FrameRecord, float, bool]]] = dataclasses.field(
        default_factory=list)
    command_times: list[float] = dataclasses.field(default_factory=list)
    received_commands: list[tuple[float, float]] = dataclasses.field(default_factory=list)
    daemon_cores: float = 0  # Of the console or the operator, like the next two.
    daemon_threads: int = 0
    daemon_megabytes: float = 0


def read_process_status(process: Process) -> tuple[float, int, float]:
    """Returns its CPU seconds, threads and resident megabytes."""
    fields = Path(f"/proc/{process.popen.pid}/stat").read_text().split()
    return ((int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK"), int(fields[19]),
            int(fields[23]) * os.sysconf("SC_PAGE_SIZE") / 1e6)


class Run(BenchmarkGroup):
    def __init__(self, binary: Path, case: Case, duration_s: float, seed: int) -> None:
        super().__init__(binary)
        self.case = case
        self.duration_s = duration_s
        self.seed = seed
        self.recording = Recording()
        self.hop = self.enter_context(LastHop(case.hop, seed))
        self.names = [f"robot-{index}" for index in range(case.robot_count)]

    def start_application(self, function: Callable[..., Any],
                          *arguments: object) -> Callable[[], Any]:
        """Returns a function that stops the application, and returns its result."""
        def run_function(connection: Connection) -> None:
            connection.send(function(connection, *arguments))

        near_end, far_end = multiprocessing.Pipe()
        process = multiprocessing.Process(target=run_function, args=(far_end,))
        process.start()
        far_end.close()
        self.callback(process.kill)

        def take_result() -> Any:
            near_end.send(None)
            return near_end.recv()

        return take_result

    def start_fleet(self) -> str:
        """Returns the --gateway argument."""
        (self.directory / "robots").write_text(
            "".join(f"{name} {self.generate_key(name + '.key')}\n" for name in self.names))
        (self.directory / "operators").write_text(f"alice {self.generate_key('alice.key')}\n")
        issuer = self.run_command("keygen", "--issuer", self.directory / "issuer.pem").stdout
        (self.directory / "issuers").write_text(f"platform {issuer}")
        address = f"{NEAR_ADDRESS}:7000"
        contact = f"--gateway={self.generate_key('gateway.key')}@{address}"
        self.start_mpdgram(
            "gateway", "--key=gateway.key", "--state-dir=gateway", f"--listen={address}",
            "--robots=robots", "--operators=operators", "--issuers=issuers")
        (self.directory / "modems.toml").write_text(
            f"duration_s = 3600\nrobots = {len(self.names)}\n" + "".join(
                f'[[path]]\nname = "lte-{delay_ms}"\ndelay_ms = {delay_ms}\nrate_mbps = 20\n'
                f"loss_percent = {self.case.modem_loss_percent}\n" for delay_ms in (20, 30)))
        emulator = self.start_mpdgram("emulator", "modems.toml", f"--seed={self.seed}",
                                      f"--gateway={address}")
        for name, paths in zip(self.names, read_path_arguments(emulator, len(self.names))):
            robot = self.start_mpdgram("robot", f"--key={name}.key", f"--state-dir={name}",
                                       contact, *paths)
            robot.wait_for_log(": connected")
        return contact

    def record_route(self, uses_pages: bool) -> Recording:
        contact = self.start_fleet()
        robots = [self.directory / name for name in self.names]
        take_frames = self.start_application(
            applications.run_cameras, robots, self.case.channels, self.case.picture_size,
            self.case.sends_slices)
        take_commands = self.start_application(applications.receive_commands, robots)
        (self.record_pages if uses_pages else self.record_operator)(contact, take_frames)
        self.recording.received_commands = take_commands()
        return self.recording

    def measure_daemon(self, daemon: Process, start_time: float) -> None:
        self.recording.start_time = start_time
        time.sleep(max(start_time - time.time(), 0))
        start_cpu_s = read_process_status(daemon)[0]
        time.sleep(self.duration_s)
        cpu_s, self.recording.daemon_threads, self.recording.daemon_megabytes = (
            read_process_status(daemon))
        self.recording.daemon_cores = (cpu_s - start_cpu_s) / self.duration_s
        time.sleep(DRAIN_S)

    def record_operator(self, contact: str, take_frames: Callable[[], Any]) -> None:
        with self.hop.enter_far_side():
            operator = self.start_mpdgram("operator", self.names[0], "--key=alice.key",
                                          "--state-dir=alice", contact)
        operator.wait_for_log("acquired the lease")
        socket_path = self.directory / "alice"
        take_shown = self.start_application(applications.run_native_viewer, socket_path,
                                            self.case.channels)
        take_times = self.start_application(applications.send_native_commands, socket_path)
        self.measure_daemon(operator, time.time() + WARM_UP_S)
        self.recording.sent_frames = take_frames()
        self.recording.command_times = take_times()
        frames = {(frame.channel, frame.key): frame for frame in self.recording.sent_frames}
        self.recording.shown_frames = [[
            (frames[shown.channel, shown.key], shown.time, False)
            for shown in take_shown() if (shown.channel, shown.key) in frames]]

    def make_plan(self, index: int, public_key: str) -> dict[str, object]:
        grant = self.run_command(
            "grant", "--issuer-key", self.directory / "issuer.pem", f"--name=driver-{index}",
            f"--public-key={public_key}", f"--robots={self.names[index]}", "--role=driver",
            "--valid-for=1h")
        return {"url": f"wss://{NEAR_ADDRESS}:8443/socket", "grant": grant.stdout,
                "robot": self.names[index], "channels": self.case.channels,
                "conceals": self.case.sends_slices, "opensPage": index + 1 < len(self.names)}

    def record_pages(self, contact: str, take_frames: Callable[[], Any]) -> None:
        subprocess.run(["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj",
                        "/CN=console", "-keyout", "tls.key", "-out", "tls.pem"],
                       cwd=self.directory, check=True, capture_output=True)
        console = self.start_mpdgram(
            "console", contact, "--issuers=issuers", "--state-dir=console", f"--origin={ORIGIN}",
            f"--listen={NEAR_ADDRESS}:8443", "--certificate=tls.pem", "--certificate-key=tls.key")
        console.wait_for_log("started")
        with self.hop.enter_far_side():
            server = self.enter_context(
                PageServer(len(self.names), WARM_UP_S + self.duration_s + DRAIN_S, self.make_plan))
            browser = Process(["setsid", *CHROMIUM, f"--user-data-dir={self.directory}/profile",
                               "--remote-debugging-port=0", ORIGIN], self.directory / "browser.log")
        self.callback(browser.wait_for_exit)
        self.callback(os.killpg, browser.popen.pid, signal.SIGKILL)
        end_time = wait_until(lambda: server.end_time, "each page has its lease", timeout_s=180)
        self.measure_daemon(console, end_time - DRAIN_S - self.duration_s)
        wait_until(lambda: len(server.results) == len(self.names), "each page has its result")
        self.recording.sent_frames = take_frames()
        frames = {(frame.channel, frame.presentation_ms): frame
                  for frame in self.recording.sent_frames}
        for result in server.results:
            self.recording.command_times += result["commandTimes"]
            self.recording.shown_frames.append([
                (frames[channel, round(presentation_ms)], shown_time, is_concealed)
                for channel, presentation_ms, shown_time, is_concealed in result["frames"]])
