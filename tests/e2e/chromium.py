"""Drives Chromium through its DevTools pipe. It can reach nothing but 127.0.0.1."""

import base64
import json
import os
import select
import signal
import socket
import subprocess
from pathlib import Path
from typing import Any

from daemons import TIMEOUT_S, wait_until

FLAGS = [
    "--no-sandbox", "--disable-gpu", "--disable-dev-shm-usage", "--no-first-run",
    "--remote-debugging-pipe", "--window-size=1280,800", "--disable-background-networking",
    "--disable-component-update", "--disable-default-apps", "--disable-domain-reliability",
    "--disable-extensions", "--disable-sync", "--disable-breakpad", "--no-pings",
    "--ignore-certificate-errors", "--no-proxy-server",
    "--disable-features=MediaRouter,OptimizationHints",
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
]


class Chromium:
    def __init__(self, directory: Path, display: str | None = None) -> None:
        """It has a window on the X server `display`, and is headless without one."""
        window_flags = ["--ozone-platform=x11", "--start-maximized"] if display else ["--headless"]
        self.socket, child_socket = socket.socketpair()
        with child_socket, open(directory / "chromium.output", "wb") as output:
            # Chromium reads descriptor 3 and writes descriptor 4.
            self.popen = subprocess.Popen(
                ["sh", "-c", 'exec chromium "$@" 3<&0 4<&0 </dev/null', "sh", *FLAGS,
                 *window_flags, f"--user-data-dir={directory / 'profile'}"],
                stdin=child_socket, stdout=output, stderr=output, start_new_session=True,
                env={**os.environ, "HOME": str(directory), "DISPLAY": display or ""})
        self.buffer = b""
        self.call_count = 0
        self.exceptions: list[Any] = []  # Those that a page has not caught.

    def call_method(self, method: str, session: str | None = None, **parameters: Any) -> Any:
        self.call_count += 1
        request = {"id": self.call_count, "method": method, "params": parameters}
        request.update({"sessionId": session} if session else {})
        self.socket.sendall(json.dumps(request).encode() + b"\0")
        while (message := self.read_message()).get("id") != self.call_count:
            if message.get("method") == "Runtime.exceptionThrown":
                self.exceptions.append(message["params"]["exceptionDetails"])
        assert "error" not in message, f"{method}: {message['error']}"
        return message["result"]

    def read_message(self) -> Any:
        while b"\0" not in self.buffer:
            assert select.select([self.socket], [], [], TIMEOUT_S)[0], "Chromium does not answer"
            data = self.socket.recv(1 << 20)
            assert data, "Chromium has exited"
            self.buffer += data
        text, self.buffer = self.buffer.split(b"\0", 1)
        return json.loads(text)

    def open_tab(self, url: str) -> "Tab":
        target = self.call_method("Target.createTarget", url="about:blank")["targetId"]
        tab = Tab(self, target)
        tab.call_method("Runtime.enable")
        tab.call_method("Page.navigate", url=url)
        return tab

    def close(self) -> None:
        os.killpg(self.popen.pid, signal.SIGKILL)
        self.popen.wait()
        self.socket.close()


class Tab:
    def __init__(self, browser: Chromium, target: str) -> None:
        self.browser, self.target = browser, target
        self.session = browser.call_method("Target.attachToTarget", targetId=target,
                                           flatten=True)["sessionId"]

    def call_method(self, method: str, **parameters: Any) -> Any:
        return self.browser.call_method(method, self.session, **parameters)

    def evaluate_script(self, expression: str) -> Any:
        reply = self.call_method("Runtime.evaluate", expression=expression, returnByValue=True,
                                 awaitPromise=True)
        assert "exceptionDetails" not in reply, reply["exceptionDetails"]
        return reply["result"].get("value")

    def read_property(self, selector: str, expression: str = "innerText") -> Any:
        """Returns None unless an element with `selector` is visible."""
        return self.evaluate_script(
            f"[...document.querySelectorAll({json.dumps(selector)})]"
            f".find((element) => element.checkVisibility())?.{expression}")

    def wait_for_text(self, selector: str, text: str = "") -> None:
        wait_until(lambda: (content := self.read_property(selector)) is not None
                   and text in content, f"{selector} shows {text!r}")

    def click_element(self, selector: str) -> None:
        box = wait_until(lambda: self.read_property(f"{selector}:enabled",
                                                    "getBoundingClientRect().toJSON()"),
                         f"{selector} can be clicked")
        self.click_box(box)

    def click_box(self, box: dict[str, float], click_count: int = 1) -> None:
        """A `click_count` of 2 is the second click of a double click."""
        for event_type in ("mousePressed", "mouseReleased"):
            self.call_method("Input.dispatchMouseEvent", type=event_type, button="left",
                             clickCount=click_count, x=box["x"] + box["width"] / 2,
                             y=box["y"] + box["height"] / 2)

    def set_key(self, code: str, is_pressed: bool) -> None:
        self.call_method("Input.dispatchKeyEvent", type="keyDown" if is_pressed else "keyUp",
                         code=code)

    def save_screenshot(self, path: Path) -> None:
        path.write_bytes(base64.b64decode(self.call_method("Page.captureScreenshot")["data"]))
