"""The console's page in a window, with an X server's keyboard. Synthetic events lose no `keyup`."""

import contextlib
import ctypes
import re
import subprocess
import time
from collections.abc import Callable, Iterator
from typing import Any

import pytest

from chromium import Chromium
from console_site import BRAKE_COMMAND, Site
from daemons import TIMEOUT_S, Fleet, wait_until
from local_clients import ClientGroup

WIDTH, HEIGHT = 1024, 700
MENU_BUTTON = (WIDTH - 22, 63)
PAGE_CENTER = (WIDTH // 2, HEIGHT // 2)
COMMANDS_PER_SECOND = 50
# Half of the timeout of a key without any evidence. tests/web checks the exact limits.
MAX_LATE_COMMAND_COUNT = 5 * COMMANDS_PER_SECOND
# The delay and the interval of the repeats, in ms.
USUAL_REPEATS, SLOW_REPEATS, NO_REPEATS = (250, 33), (1000, 500), None
CORE_KEYBOARD = 0x100
ASYNCHRONOUS_GRAB_MODE = 1


class Desktop:
    """An X server with a window manager."""

    def __init__(self, fleet: Fleet) -> None:
        server = fleet.start_process("xvfb", "Xvfb", "-displayfd", 1, "-noreset", "-screen", 0,
                                     f"{WIDTH}x{HEIGHT}x24")
        fleet.callback(server.stop)  # SIGKILL would leave its socket.
        self.display = ":" + wait_until(lambda: re.findall(r"^(\d+)\n", server.read_log(), re.M),
                                        "Xvfb starts")[0]
        manager = fleet.start_process(
            "openbox", "env", f"DISPLAY={self.display}", f"HOME={fleet.directory}", "openbox",
            "--startup", "echo started")
        manager.wait_for_log("started")
        self.xlib = ctypes.CDLL("libX11.so.6")
        self.xlib.XOpenDisplay.restype = ctypes.c_void_p
        self.connection = ctypes.c_void_p(self.xlib.XOpenDisplay(self.display.encode()))
        assert self.connection
        fleet.callback(self.xlib.XCloseDisplay, self.connection)

    def send_input(self, *arguments: object) -> None:
        subprocess.run(["env", f"DISPLAY={self.display}", "xdotool", *map(str, arguments)],
                       check=True, timeout=TIMEOUT_S)

    def call_xlib(self, function: str, *arguments: object) -> int:
        result: int = getattr(self.xlib, function)(self.connection, *arguments)
        self.xlib.XSync(self.connection, 0)
        return result

    def set_repeats(self, repeats: tuple[int, int] | None) -> None:
        self.call_xlib("XAutoRepeatOn" if repeats else "XAutoRepeatOff")
        if repeats:
            self.call_xlib("XkbSetAutoRepeatRate", CORE_KEYBOARD, *repeats)

    @contextlib.contextmanager
    def grab_keyboard(self) -> Iterator[None]:
        """As another program can, without any event for the page."""
        window = ctypes.c_ulong(self.call_xlib("XDefaultRootWindow"))
        assert self.call_xlib("XGrabKeyboard", window, 0, ASYNCHRONOUS_GRAB_MODE,
                              ASYNCHRONOUS_GRAB_MODE, ctypes.c_ulong(0)) == 0
        yield
        self.call_xlib("XUngrabKeyboard", ctypes.c_ulong(0))

    @contextlib.contextmanager
    def open_browser_menu(self) -> Iterator[None]:
        self.send_input("mousemove", *MENU_BUTTON, "click", 1, "sleep", 0.3)
        yield
        self.send_input("mousemove", *PAGE_CENTER, "click", 1)

    @contextlib.contextmanager
    def drag_element(self, x: int, y: int) -> Iterator[None]:
        self.send_input("mousemove", x, y, "mousedown", 1)
        for offset in (10, 40, 80):
            self.send_input("sleep", 0.1, "mousemove", x + offset, y + offset)
        yield
        self.send_input("mouseup", 1)


class Driver:
    """A person at the desktop, whose page holds the lease."""

    def __init__(self, desktop: Desktop, site: Site) -> None:
        self.desktop, self.site = desktop, site

    def read_commands(self, count: int) -> list[Any]:
        """Returns fewer than `count` if the commands pause."""
        commands: list[Any] = []
        end_time = time.monotonic() + 3 * count / COMMANDS_PER_SECOND
        while len(commands) < count and time.monotonic() < end_time:
            commands += self.site.take_commands()
            time.sleep(0.01)
        return commands

    def reach_full_throttle(self, keys: str) -> None:
        """Holds W, and then sends `keys`. A stall of the host can pause the commands."""
        def press_keys() -> bool:
            self.desktop.send_input("mousemove", *PAGE_CENTER, "keyup", "w", "keyup", "a", "sleep",
                                    0.1, "keydown", "w", *keys.split())
            self.site.take_commands()
            commands = self.read_commands(30)
            return bool(commands) and commands[-1]["throttle"] == 1

        wait_until(press_keys, f"W and '{keys}' give full throttle")

    def check_lost_release(self, keys: str, divert_input: Callable[[], Any]) -> None:
        self.reach_full_throttle(keys)
        with divert_input():
            self.desktop.send_input("keyup", "w", "keyup", "a")
        self.site.take_commands()
        throttle_counts: list[int] = []

        def is_stopped() -> bool:
            commands = self.read_commands(5)
            throttle_counts.append(sum(command["throttle"] > 0 for command in commands))
            assert sum(throttle_counts) <= MAX_LATE_COMMAND_COUNT
            return bool(commands) and commands[-1]["throttle"] == 0

        wait_until(is_stopped, "the throttle ends")


@pytest.fixture
def driver(fleet: Fleet) -> Iterator[Driver]:
    desktop = Desktop(fleet)
    with (contextlib.closing(ClientGroup()) as clients,
          contextlib.closing(Chromium(fleet.directory, desktop.display)) as browser):
        site = Site(fleet, clients, browser)
        site.paste_grant()
        site.take_over_robot()
        yield Driver(desktop, site)
        assert browser.exceptions == []


def test_throttle_ends_when_the_release_of_its_key_is_lost(driver: Driver) -> None:
    desktop, tab = driver.desktop, driver.site.tab
    logo = tab.evaluate_script("[32, outerHeight - innerHeight + screenY + 26]")
    desktop.set_repeats(USUAL_REPEATS)
    driver.check_lost_release("", desktop.grab_keyboard)
    tab.wait_for_text(".banner", "Braking: press W again")
    assert wait_until(driver.site.take_commands, "commands arrive")[-1] == BRAKE_COMMAND
    driver.check_lost_release("keydown a", desktop.grab_keyboard)
    driver.check_lost_release("key a", desktop.open_browser_menu)
    desktop.set_repeats(NO_REPEATS)
    driver.check_lost_release("", lambda: desktop.drag_element(*logo))


def test_held_keys_give_steady_throttle(driver: Driver) -> None:
    for repeats, keys in [(USUAL_REPEATS, "keydown a"), (USUAL_REPEATS, "key a"),
                          (SLOW_REPEATS, ""), (NO_REPEATS, "")]:
        driver.desktop.set_repeats(repeats)

        def is_throttle_steady() -> bool:
            driver.reach_full_throttle(keys)
            throttles = [command["throttle"] for command in driver.read_commands(80)]
            return len(throttles) >= 80 and set(throttles) == {1}

        wait_until(is_throttle_steady, f"the throttle is steady with {repeats} and '{keys}'")
