"""The console's page in Chromium, operated as a person would."""

import contextlib
import json
import re
import signal
import socket
import sys
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest

from chromium import Chromium, Tab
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
                 path_settings: str = "", uses_tls: bool = False) -> None:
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
            "camera", "gst-launch-1.0", f"--gst-plugin-path={PLUGIN_DIRECTORY}", *CAMERA.split(),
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
            "--workers=1", "--timeout-s=60", *tls_arguments,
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


@pytest.fixture
def browser(tmp_path: Path) -> Iterator[Chromium]:
    with contextlib.closing(Chromium(tmp_path)) as instance:
        yield instance
        assert instance.exceptions == []


@pytest.fixture
def clients() -> Iterator[ClientGroup]:
    with contextlib.closing(ClientGroup()) as group:
        yield group


def test_drives_through_gateway_crash_preemption_and_expiry(fleet: Fleet, clients: ClientGroup,
                                                            browser: Chromium) -> None:
    site = Site(fleet, clients, browser)
    tab = site.tab
    site.paste_grant(aud="staging")
    tab.wait_for_text(".sign-in-message", "another audience")
    site.paste_grant()
    site.take_over_robot()
    site.drive_with_key("KeyW", throttle=1)
    tab.wait_for_text(".modem-name", MARKUP)

    site.renew_grant(validity_s=5 * 3600 + 600)
    tab.wait_for_text(".identity-expiry", "5 h")
    log = site.robot.read_log()
    crashed = max(site.gateways, key=lambda item: log.rfind(f"{item.address}: connected"))
    crashed.stop(signal.SIGKILL)
    site.gateways.remove(crashed)
    site.drive_with_key("ArrowLeft", steering=-1)
    assert site.count_acquisitions() == 1

    key = fleet.create_key("sue")
    key.path.with_suffix(".jwt").write_text(
        site.issuer.sign_grant("sue", key.public_key, role="supervisor"))
    supervisor = fleet.start_operator(key, "r1", site.gateways, "--timeout-s=60",
                                      f"--grant={key.path.with_suffix('.jwt')}")
    tab.wait_for_text(".banner", "taken by supervisor sue")
    assert supervisor.stop() == 0
    tab.wait_for_text(".takeover-button:enabled")
    site.wait_for_silence()
    assert site.count_acquisitions() == 1

    site.take_over_robot()
    site.drive_with_key("Digit4", buttons=[4])
    site.renew_grant(validity_s=5)
    tab.wait_for_text(".sign-in h1", "Sign in")
    tab.wait_for_text(".sign-in-message", "expired")
    site.wait_for_silence()
    site.paste_grant()
    tab.wait_for_text(".banner", "You are not driving")
    tab.wait_for_text(".main-camera [data-state=live]")
    assert site.count_acquisitions() == 2


def test_commands_stop_without_focus_or_picture_and_resume_only_from_rest(
        fleet: Fleet, clients: ClientGroup, browser: Chromium) -> None:
    site = Site(fleet, clients, browser)
    tab = site.tab
    site.paste_grant()
    site.take_over_robot()
    tab.evaluate_script("""
        window.gamepad = {mapping: "standard", axes: [0], buttons: []};
        navigator.getGamepads = () => [null, gamepad];""")

    def move_gamepad(value: float) -> None:
        tab.evaluate_script(f"gamepad.axes[0] = -{value}; gamepad.buttons[7] = {{value: {value}}}")

    def drive_with_gamepad() -> bool:
        for value in (0.05, 1):
            move_gamepad(value)
            time.sleep(0.1)
        return {"throttle": 1, "steering": -1, "brake": 0, "buttons": []} in site.take_commands()

    def check_brake_until_rest() -> None:
        tab.wait_for_text(".banner", "Let go of the controls")
        commands = wait_until(site.take_commands, "commands resume")
        assert commands == [BRAKE_COMMAND] * len(commands)
        wait_until(drive_with_gamepad, "the robot obeys the gamepad")

    wait_until(drive_with_gamepad, "the robot obeys the gamepad")
    other_tab = browser.open_tab(site.url)
    wait_until(lambda: tab.evaluate_script("document.hidden"), "the first tab is hidden")
    site.wait_for_silence()
    other_tab.wait_for_text(".tile-status", "Driven by alice")
    tab.call_method("Page.bringToFront")
    check_brake_until_rest()

    tab.evaluate_script("document.hasFocus = () => false; dispatchEvent(new Event('blur'))")
    tab.wait_for_text(".banner", "lost the focus")
    site.wait_for_silence()
    tab.evaluate_script("delete document.hasFocus")
    check_brake_until_rest()

    read_opacity = "getComputedStyle(document.querySelector('.frozen-mark')).opacity"
    wait_until(lambda: tab.evaluate_script(read_opacity) == "0", "a live picture has no mark")
    with site.camera.pause():
        tab.wait_for_text(".banner", "no live picture")
        assert tab.evaluate_script(read_opacity) == "1"
        tab.wait_for_text(".frozen-mark", "FROZEN")
        site.wait_for_silence()
    check_brake_until_rest()

    assert not tab.evaluate_script("dispatchEvent(new Event('contextmenu', {cancelable: true}))")
    tab.click_element(".renew-button")
    tab.wait_for_text(".banner", "a dialog has the keyboard")
    site.wait_for_silence()
    tab.set_key("Escape", True)
    tab.click_element(".cancel-button")
    check_brake_until_rest()

    browser.call_method("Target.closeTarget", targetId=tab.target)
    site.robot.wait_for_log("alice released the lease")


def test_page_shows_no_stale_state_without_console_and_reconnects_only_to_watch(
        fleet: Fleet, clients: ClientGroup, browser: Chromium) -> None:
    site = Site(fleet, clients, browser)
    site.paste_grant()
    site.take_over_robot()
    site.tab.wait_for_text(".modem")
    site.console.send_signal(signal.SIGSTOP)
    site.tab.wait_for_text(".banner", "No answer from the console")
    assert site.tab.read_property(".modem") is None
    site.console.stop(signal.SIGKILL)
    site.tab.wait_for_text(".sign-in h1", "Reconnecting")
    site.console.start()
    site.tab.wait_for_text(".main-camera [data-state=live]")
    site.tab.wait_for_text(".banner", "You are not driving")
    assert site.tab.read_property(".release-button") is None


def test_observer_sees_mark_on_concealed_picture_and_cannot_take_over(
        fleet: Fleet, clients: ClientGroup, browser: Chromium) -> None:
    site = Site(fleet, clients, browser, "loss_percent = 3")
    site.paste_grant(role="observer")
    site.tab.wait_for_text(".concealed-mark", "CONCEALED")
    assert site.tab.read_property(".takeover-button") is None


def test_wall_pages_through_fleet_in_numeric_order_and_drives_over_tls(
        fleet: Fleet, clients: ClientGroup, browser: Chromium) -> None:
    for number in range(2, 26):
        fleet.authorize_robot(f"r{number}")
    site = Site(fleet, clients, browser, uses_tls=True)
    tab = site.tab
    site.paste_grant()

    def check_wall(first_number: int, last_number: int) -> None:
        tab.wait_for_text(".robot-count", f"{first_number}–{last_number} of 25")
        assert tab.evaluate_script(
            "[...document.querySelectorAll('.tile')].map((tile) => tile.dataset.robot)"
        ) == [f"r{number}" for number in range(first_number, last_number + 1)]
        assert tab.read_property(".previous-button", "disabled") == (first_number == 1)
        assert tab.read_property(".next-button", "disabled") == (last_number == 25)

    check_wall(1, 12)
    for button, numbers in [("next", (13, 24)), ("next", (25, 25)), ("previous", (13, 24)),
                            ("previous", (1, 12))]:
        tab.click_element(f".{button}-button")
        check_wall(*numbers)
    site.take_over_robot()
    site.drive_with_key("KeyW", throttle=1)


def test_banner_warns_while_the_robot_does_not_read_the_commands(
        fleet: Fleet, clients: ClientGroup, browser: Chromium) -> None:
    site = Site(fleet, clients, browser)
    site.paste_grant()
    site.take_over_robot()
    site.tab.wait_for_text(".banner[data-level=bad]", "confirms only 0% of your commands")
    assert site.tab.read_property(".is-driving") is None
    clients.wait_until(lambda: site.tab.read_property(".is-driving .banner[data-level=good]"),
                       "the warning ends")


def read_picture(tab: Tab) -> list[int]:
    """Returns 16 by 9 pixels of the main camera."""
    return list(tab.evaluate_script("""(() => {
        const context = new OffscreenCanvas(16, 9).getContext("2d");
        context.drawImage(document.querySelector(".main-camera canvas"), 0, 0, 16, 9);
        return [...context.getImageData(0, 0, 16, 9).data];
    })()"""))


def test_demo_signs_in_and_its_robot_obeys(fleet: Fleet, browser: Chromium,
                                           repository_root: Path) -> None:
    port = fleet.allocate_port(socket.SOCK_STREAM)
    demo = fleet.start_process(
        "demo", "env", f"GST_PLUGIN_PATH={PLUGIN_DIRECTORY}",
        f"PYTHONPATH={repository_root}/bindings/python/src:{repository_root}/benchmarks",
        sys.executable, repository_root / "examples/console/demo.py", fleet.binary, "--port", port)
    fleet.callback(demo.stop)  # SIGKILL would leave its processes.
    demo.wait_for_log("Ctrl-C")
    tab = browser.open_tab(re.findall(r"http://\S+", demo.read_log())[0])
    tab.click_element("[data-robot=rover-2] .takeover-button")
    tab.wait_for_text(".banner", "You are driving")

    def measure_change(code: str) -> float:
        picture = read_picture(tab)
        tab.set_key(code, True)
        time.sleep(1)
        tab.set_key(code, False)
        time.sleep(0.1)
        return sum(abs(old - new) for old, new in zip(picture, read_picture(tab))) / len(picture)

    wait_until(lambda: measure_change("Space") < 1, "the robot stands still")
    wait_until(lambda: measure_change("KeyW") > 2, "the picture moves")

    def cut_modem() -> bool:
        for is_pressed in (True, False):
            tab.set_key("Digit2", is_pressed)
        return ("rover-2: modem-2 is cut" in demo.read_log()
                and "modem-2" in (tab.read_property(".modem[data-level=bad]:last-child") or ""))

    wait_until(cut_modem, "the page shows the failed modem")
    assert demo.stop() == 0
