"""Runs two gateways, three simulated robots with two emulated modems each, a console and a sign-on
service, all on loopback. scripts/demo.sh --console builds what it needs, and starts it.
"""

import argparse
import contextlib
import signal
import socket
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import parse_qs, urlsplit

from process_group import Process, ProcessGroup, read_path_arguments

ROBOT_NAMES = ["rover-1", "rover-2", "rover-3"]
MODEM_SETTINGS = {"modem-1": "delay_ms = 14\njitter_ms = 3\nrate_mbps = 12",
                  "modem-2": "delay_ms = 24\njitter_ms = 4\nrate_mbps = 8"}
OUTAGE_S = 6
GATEWAY_BUTTON = 3
DRIVER_HINT = "Press 1 or 2 to cut a modem, and 3 to crash the gateway"


def start_sign_on_service(group: ProcessGroup, console_origin: str) -> str:
    """Returns the URL of a service that lets the console's page drive, whoever has opened it.

    A real service authenticates the person, and looks up the role and the robots.
    """

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            key = parse_qs(urlsplit(self.path).query).get("key", [""])[0]
            result = group.run_command(
                "grant", "--issuer-key", group.directory / "issuer.pem", "--name=guest",
                f"--public-key={key}", "--robots=rover-*", "--role=driver")
            self.send_response(200 if result.returncode == 0 else 400)
            self.send_header("Access-Control-Allow-Origin", console_origin)
            self.send_header("Access-Control-Allow-Credentials", "true")
            self.end_headers()
            self.wfile.write((result.stdout or result.stderr).encode())

        def log_request(self, *arguments: object, **options: object) -> None:
            pass

    server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    group.callback(server.shutdown)
    return f"http://127.0.0.1:{server.server_port}/grant"


class Demo:
    def __init__(self, group: ProcessGroup, port: int) -> None:
        self.group = group
        self.address = f"http://127.0.0.1:{port}"
        self.gateways: dict[str, Process] = {}  # By address.
        self.robots: dict[str, Process] = {}
        self.applications: dict[str, Process] = {}
        self.modems: dict[str, list[Process]] = {}
        self.handled_line_counts = dict.fromkeys(ROBOT_NAMES, 0)
        self.repairs: dict[Process, tuple[float, Callable[[], None]]] = {}

        (group.directory / "robots.txt").write_text("".join(
            f"{name} {group.generate_key(f'{name}.key')}\n" for name in ROBOT_NAMES))
        issuer = group.run_command("keygen", "--issuer", group.directory / "issuer.pem")
        (group.directory / "issuers.txt").write_text(f"demo {issuer.stdout}")
        key_files = ["--robots=robots.txt", "--issuers=issuers.txt"]
        contacts = [self.start_gateway(f"gateway-{number}", key_files) for number in (1, 2)]
        self.console = self.start_mpdgram(
            "console", "console", *contacts, *key_files, "--state-dir=console", "--workers=1",
            f"--listen=127.0.0.1:{port}", "--camera-channel=10", "--camera-channel=11",
            f"--grant-url={start_sign_on_service(group, self.address)}")
        self.console.wait_for_log("started")
        for index, name in enumerate(ROBOT_NAMES):
            self.start_robot(name, contacts, 2.1 * index)
        for application in self.applications.values():
            application.wait_for_log("running")

    def start_process(self, name: str, *command: object) -> Process:
        directory = self.group.directory
        return self.group.add_process(Process(command, directory / f"{name}.log", directory))

    def start_mpdgram(self, name: str, *arguments: object) -> Process:
        return self.start_process(name, self.group.binary, *arguments)

    def start_gateway(self, name: str, key_files: list[str]) -> str:
        """Returns the argument by which robots and the console find it."""
        address = f"127.0.0.1:{self.group.allocate_port()}"
        public_key = self.group.generate_key(f"{name}.key")
        self.gateways[address] = self.start_mpdgram(
            name, "gateway", f"--key={name}.key", f"--state-dir={name}", f"--listen={address}",
            "--workers=1", *key_files)
        self.gateways[address].wait_for_log("started")
        return f"--gateway={public_key}@{address}"

    def start_robot(self, name: str, contacts: list[str], road_angle: float) -> None:
        """Each modem is an emulator of its own, so that pausing that process cuts it silently."""
        self.modems[name], paths = [], []
        for modem, settings in MODEM_SETTINGS.items():
            (self.group.directory / f"{modem}.toml").write_text(
                f'duration_s = 60\ngateways = 2\n[[path]]\nname = "{modem}"\n{settings}\n')
            self.modems[name].append(self.start_mpdgram(
                f"{name}-{modem}", "emulator", f"{modem}.toml", "--wait-for-signal",
                *(f"--gateway={address}" for address in self.gateways)))
            paths += read_path_arguments(self.modems[name][-1])[0]
        self.robots[name] = self.start_mpdgram(
            name, "robot", f"--key={name}.key", f"--state-dir={name}", *contacts, *paths)
        self.robots[name].wait_for_log(": connected")
        self.applications[name] = self.start_process(
            f"{name}-application", sys.executable, Path(__file__).with_name("simulated_robot.py"),
            name, f"--road-angle={road_angle}", f"--driver-hint={DRIVER_HINT}")

    def inject_fault(self, name: str, button: int) -> None:
        end_time = time.monotonic() + OUTAGE_S
        if 1 <= button <= len(MODEM_SETTINGS):
            modem = self.modems[name][button - 1]
            modem.send_signal(signal.SIGSTOP)
            self.repairs[modem] = end_time, lambda: modem.send_signal(signal.SIGCONT)
            print(f"{name}: modem-{button} is cut for {OUTAGE_S} s", flush=True)
        elif button == GATEWAY_BUTTON:
            log = self.robots[name].read_log()
            address = max(self.gateways, key=lambda item: log.rfind(f"{item}: connected"))
            gateway = self.gateways[address]
            gateway.stop(signal.SIGKILL)
            self.repairs[gateway] = end_time, gateway.start
            print(f"{name}: its gateway has crashed, and restarts in {OUTAGE_S} s", flush=True)

    def handle_buttons(self) -> None:
        for name, application in self.applications.items():
            lines = application.read_log().splitlines()
            for line in lines[self.handled_line_counts[name]:]:
                if line.startswith("button "):
                    self.inject_fault(name, int(line.split()[1]))
            self.handled_line_counts[name] = len(lines)
        for process, (end_time, repair_process) in list(self.repairs.items()):
            if time.monotonic() >= end_time:
                del self.repairs[process]
                repair_process()


def main() -> None:
    parser = argparse.ArgumentParser(prog="demo.sh --console", description=__doc__)
    parser.add_argument("binary", type=Path, help=argparse.SUPPRESS)
    parser.add_argument("--port", type=int, help="of the console (default: a free one)")
    arguments = parser.parse_args()
    for signal_number in (signal.SIGTERM, signal.SIGHUP):
        signal.signal(signal_number, signal.default_int_handler)
    with (contextlib.suppress(KeyboardInterrupt),
          tempfile.TemporaryDirectory(prefix="mpdgram-demo-") as directory,
          ProcessGroup(arguments.binary.resolve(), Path(directory)) as group):
        demo = Demo(group, arguments.port or group.allocate_port(socket.SOCK_STREAM))
        print(f"Open {demo.address} in Chrome, Edge or Chromium, and click Take over.\n"
              f"Drive with W, A, S and D, the arrow keys or a gamepad. {DRIVER_HINT}.\n"
              f"The keys and logs are in {directory}. Ctrl-C ends the demo.", flush=True)
        while demo.console.popen.poll() is None:
            demo.handle_buttons()
            time.sleep(0.05)
        sys.exit(f"the console has exited:\n{demo.console.read_log()}")


if __name__ == "__main__":
    main()
