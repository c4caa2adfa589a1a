"""The console's page in Chromium, operated as a person would."""

import contextlib
import re
import signal
import socket
import sys
import time
from collections.abc import Iterator
from pathlib import Path

import pytest

from chromium import Chromium, Tab
from console_site import BRAKE_COMMAND, CAMERA, MARKUP, PLUGIN_DIRECTORY, Site
from daemons import Fleet, wait_until
from local_clients import ClientGroup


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


def test_old_picture_of_a_slow_pipeline_is_frozen_and_stops_the_commands(
        fleet: Fleet, clients: ClientGroup, browser: Chromium) -> None:
    camera = CAMERA.replace("lifetime=500", "lifetime=2000").replace(
        "! x264enc", "! queue min-threshold-time=1300000000 max-size-time=3000000000 ! x264enc")
    site = Site(fleet, clients, browser, camera=camera)
    site.paste_grant()
    site.tab.wait_for_text(".camera[data-state=frozen] .frozen-cause", "camera and encoder take 1.")
    site.tab.wait_for_text(".frozen-cause", "or its timestamps lag")
    site.tab.click_element(".takeover-button")
    site.tab.wait_for_text(".banner", "no live picture")
    assert site.tab.evaluate_script(
        "getComputedStyle(document.querySelector('.frozen-mark')).opacity") == "1"
    assert site.take_commands() == []


def test_mark_of_a_delayed_picture_does_not_flicker(
        fleet: Fleet, clients: ClientGroup, browser: Chromium) -> None:
    # Each picture is 200 ms old when it appears, and 300 ms when the next one replaces it.
    camera = CAMERA.replace("framerate=20/1", "framerate=10/1").replace(
        "! x264enc", "! queue ! identity sync=true ts-offset=100000000 ! x264enc")
    site = Site(fleet, clients, browser, camera=camera)
    site.paste_grant()
    sample_mark = """(async () => {
        const mark = document.querySelector(".frozen-mark");
        const samples = new Set();
        for (let index = 0; index < 60; index++) {
            await new Promise((resolve) => setTimeout(resolve, 17));
            samples.add(`${mark.firstChild.textContent} ${getComputedStyle(mark).opacity}`);
        }
        return [...samples];
    })()"""
    site.tab.wait_for_text(".picture-age", "old")
    wait_until(lambda: site.tab.evaluate_script(sample_mark) == ["Delayed 1"], "the mark is steady")
    with site.camera.pause():
        site.tab.wait_for_text(".frozen-mark", "FROZEN")


def test_banner_warns_of_a_cut_downlink(
        fleet: Fleet, clients: ClientGroup, browser: Chromium) -> None:
    site = Site(fleet, clients, browser,
                '[[event]]\nat_s = 0\npath = "modem"\ndirection = "down"\nloss_percent = 100\n')
    site.paste_grant()
    site.take_over_robot()

    def is_delivery_steady() -> bool:
        end_time = time.monotonic() + 1
        while site.tab.read_property(".delivery[data-level=good]"):
            site.take_commands()
            if time.monotonic() > end_time:
                return True
            time.sleep(0.01)
        return False

    clients.wait_until(is_delivery_steady, "the page raises no false alarm")
    site.tab.evaluate_script("""import("/mpdgram/index.js").then(({Robot}) => {
        const {send} = Robot.prototype;
        window.hintCount = 0;
        Robot.prototype.send = function (channel, payload, options) {
            const onLossHint = () => (hintCount++, options.onLossHint());
            return send.call(this, channel, payload, {...options, onLossHint});
        };
    })""")
    site.emulator.send_signal(signal.SIGUSR1)
    site.tab.wait_for_text(".banner[data-level=bad]", "confirms only 0% of your commands")
    assert site.tab.evaluate_script("hintCount") > 0


def test_second_click_of_a_double_click_does_not_undo_the_first(
        fleet: Fleet, clients: ClientGroup, browser: Chromium) -> None:
    site = Site(fleet, clients, browser)
    site.paste_grant()
    site.take_over_robot()
    site.tab.evaluate_script("""
        window.clickCounts = [];
        document.querySelector(".lease-buttons").addEventListener("click", ({target, detail}) => {
            if (target.matches("button")) clickCounts.push(detail);
        })""")
    for button, other_button in [(".release-button", ".takeover-button"),
                                 (".takeover-button", ".release-button")]:
        box = site.tab.read_property(button, "getBoundingClientRect().toJSON()")
        site.tab.click_box(box)
        site.tab.wait_for_text(f"{other_button}:enabled")
        site.tab.click_box(box, click_count=2)
        other_box = site.tab.read_property(other_button, "getBoundingClientRect().toJSON()")
        assert site.tab.evaluate_script("clickCounts.splice(0)") == [1]
        assert box["right"] <= other_box["left"] or other_box["right"] <= box["left"]
    site.tab.wait_for_text(".banner", "You are driving")


def test_sign_out_ends_pending_requests_of_every_tab_and_outlasts_a_reload(
        fleet: Fleet, clients: ClientGroup, browser: Chromium) -> None:
    grant_url = f"http://{fleet.allocate_address(socket.SOCK_STREAM)}/"
    site = Site(fleet, clients, browser, console_arguments=(f"--grant-url={grant_url}",))
    key = wait_until(lambda: site.tab.read_property("#public-key", "value"), "the key is shown")
    grant = site.issuer.sign_grant("alice", key)
    tabs = [site.tab, browser.open_tab(site.url)]

    def answer_request(tab: Tab) -> None:
        wait_until(lambda: tab.evaluate_script("requests.length"), "the page requests a grant")
        tab.evaluate_script(f"requests.shift()(new Response('{grant}'))")

    for tab in tabs:
        tab.call_method("Page.enable")
        tab.call_method("Page.addScriptToEvaluateOnNewDocument", source="""
            window.requests = [];
            const fetchFile = fetch;
            window.fetch = (url) => url === "settings.json"
                ? fetchFile(url) : new Promise((resolve) => requests.push(resolve));""")
        tab.call_method("Page.reload")
        wait_until(lambda: tab.evaluate_script("'requests' in window"), "the page reloads")
    # The second tab is signed in, and the first one awaits its grant.
    answer_request(tabs[1])
    tabs[1].click_element(".sign-out-button")
    tabs[0].call_method("Page.bringToFront")
    tabs[0].wait_for_text(".sign-in h1", "Sign in")
    tabs[0].evaluate_script("window.WebSocket = class extends WebSocket {"
                            "constructor(url) { super(url); window.hasConnected = true; } }")
    answer_request(tabs[0])
    tabs[0].click_element(".sign-on-button")
    wait_until(lambda: tabs[0].evaluate_script("requests.length"), "the first attempt has ended")
    assert not tabs[0].evaluate_script("window.hasConnected")

    tabs[1].evaluate_script("delete window.requests")
    tabs[1].call_method("Page.reload")
    wait_until(lambda: tabs[1].evaluate_script("'requests' in window"), "the page reloads")
    tabs[1].wait_for_text(".sign-in h1", "Sign in")
    assert tabs[1].evaluate_script("requests.length") == 0
    answer_request(tabs[0])
    tabs[0].wait_for_text(".identity-name", "alice")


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
