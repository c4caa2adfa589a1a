"""A fleet with a console, whose page a test operates in Chromium."""

import json
import socket
import time
from typing import Any

from chromium import Chromium
from console_pages import create_certificate
from daemons import Fleet, wait_until
from grants import Issuer
from local_clients import LIBRARY, ClientGroup

COMMAND_CHANNEL = 2
BRAKE_COMMAND = {"throttle": 0, "steering": 0, "brake": 1, "buttons": []}
PLUGIN_DIRECTORY = LIBRARY.parent / "gstreamer-1.0"
MARKUP = "<u>modem"
CAMERA = ("videotestsrc is-live=true pattern=snow "
          "! video/x-raw,format=I420,width=160,height=128,framerate=20/1 "
          "! x264enc tune=zerolatency speed-preset=ultrafast bitrate=600 threads=1 "
          "! mpdgramsink channel=10 send-slices=true lifetime=500")


class Site:
    """Two gateways, a console, and the robot r1 with a camera and a client for its commands."""

    def __init__(self, fleet: Fleet, clients: ClientGroup, browser: Chromium,
                 path_settings: str = "", uses_tls: bool = False, camera: str = CAMERA,
                 console_arguments: tuple[str, ...] = ()) -> None:
        self.fleet, self.clients, self.browser = fleet, clients, browser
        self.issuer = Issuer()
        issuers_path = fleet.directory / "issuers.txt"
        issuers_path.write_text(f"dispatch {self.issuer.public_key}\n")
        key = fleet.authorize_robot("r1")
        self.gateways = [fleet.start_gateway("--workers=1", f"--issuers={issuers_path}", name=name)
                         for name in ("gateway-0", "gateway-1")]
        self.emulator, paths = fleet.start_emulator(
            f'gateways = 2\n[[path]]\nname = "modem"\ndelay_ms = 2\n{path_settings}', self.gateways)
        paths = [argument.replace("name=modem", f"name={MARKUP}") for argument in paths]
        self.robot = fleet.start_robot(key, self.gateways, "--lease-ms=8000", *paths)
        self.application = clients.attach_client(self.robot, [COMMAND_CHANNEL])
        self.camera = fleet.start_process(
            "camera", "gst-launch-1.0", f"--gst-plugin-path={PLUGIN_DIRECTORY}", *camera.split(),
            f"socket={self.robot.state_directory}")
        address = fleet.allocate_address(socket.SOCK_STREAM)
        tls_arguments = []
        if uses_tls:
            create_certificate(fleet.directory)
            tls_arguments = [f"--certificate={fleet.directory}/tls.pem",
                             f"--certificate-key={fleet.directory}/tls.key"]
        self.console = fleet.start_process(
            "console", fleet.binary, "console", f"--listen={address}", f"--issuers={issuers_path}",
            f"--robots={fleet.robots_path}", f"--state-dir={fleet.directory / 'console'}",
            "--workers=1", "--timeout-s=60", *tls_arguments, *console_arguments,
            *(f"--gateway={item.contact}" for item in self.gateways))
        self.console.wait_for_log("started")
        self.url = f"{'https' if uses_tls else 'http'}://{address}/"
        self.tab = browser.open_tab(self.url)

    def paste_grant(self, **claims: Any) -> None:
        key = wait_until(lambda: self.tab.read_property("#public-key", "value"), "the key is shown")
        self.tab.evaluate_script("document.querySelector('#grant').select()")
        token = self.issuer.sign_grant("alice", key, **claims)
        self.tab.call_method("Input.insertText", text=token)
        self.tab.click_element(".submit-button")

    def renew_grant(self, **claims: Any) -> None:
        self.tab.click_element(".renew-button")
        self.paste_grant(**claims)

    def take_over_robot(self) -> None:
        self.tab.wait_for_text(".camera[data-state=live] .picture-age", "old")
        self.tab.click_element(".takeover-button")
        self.tab.wait_for_text(".banner", "You are driving")

    def take_commands(self) -> list[Any]:
        self.application.poll()
        commands = [json.loads(payload) for payload in self.application.get_payloads()]
        self.application.datagrams.clear()
        return commands

    def drive_with_key(self, code: str, **expected: Any) -> None:
        """Presses the key repeatedly, because a stall of the host can pause the commands."""
        self.take_commands()

        def press_key() -> bool:
            commands = []
            for is_pressed, duration_s in ((True, 0.5), (False, 0.1)):
                self.tab.set_key(code, is_pressed)
                end_time = time.monotonic() + duration_s
                while time.monotonic() < end_time:
                    commands += self.take_commands()
                    time.sleep(0.01)
            return {**BRAKE_COMMAND, "brake": 0, **expected} in commands

        wait_until(press_key, f"the robot gets {expected}")

    def wait_for_silence(self) -> None:
        def is_silent() -> bool:
            time.sleep(0.1)  # Within a command's lifetime.
            counts.append(len(self.take_commands()))
            return counts[-5:] == [0] * 5

        counts: list[int] = []
        wait_until(is_silent, "no command arrives")

    def count_acquisitions(self) -> int:
        return int(self.robot.read_log().count("alice acquired the lease"))
