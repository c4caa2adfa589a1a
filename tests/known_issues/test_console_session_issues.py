"""Known issues of signing in at a console, and of renewing a grant."""

import base64
import contextlib
import itertools
import random
import time
from collections.abc import Iterator
from pathlib import Path

import pytest

import console_site
import test_console_protocol
from chromium import Chromium
from daemons import Fleet, wait_until
from expected_failure import check_promise, known_issue
from local_clients import ClientGroup


@pytest.fixture
def site(fleet: Fleet, tmp_path: Path) -> Iterator[console_site.Site]:
    with (contextlib.closing(ClientGroup()) as clients,
          contextlib.closing(Chromium(tmp_path)) as browser):
        yield console_site.Site(fleet, clients, browser)


@known_issue("One page stalls other pages' commands")
def test_renewals_of_an_observer_do_not_pause_commands(fleet: Fleet) -> None:
    generator = random.Random(1)
    with fleet.robots_path.open("a") as robots_file:
        robots_file.writelines(
            f"parked-{index} {base64.b64encode(generator.randbytes(32)).decode()}\n"
            for index in range(100_000))
    with contextlib.closing(ClientGroup()) as clients:
        site = test_console_protocol.Site(fleet, clients)
        driver = site.open_driver()
        robots = [f"parked-{index}" for index in range(99_970, 100_000)]
        observer = site.console.open_page("olga", role="observer", robots=robots)
        proof = observer.make_proof(
            site.issuer.sign_grant("olga", observer.public_key, role="observer", robots=robots))
        site.send_command(driver, b"before")

        arrival_times = [time.monotonic()]
        for _ in range(35):
            observer.send_record("proof", **proof)
        while time.monotonic() < arrival_times[0] + 1:
            site.application.datagrams.clear()
            driver.send_command(b"during", test_console_protocol.CHANNEL)
            time.sleep(0.02)
            site.application.poll()
            if site.application.datagrams:
                arrival_times.append(time.monotonic())
        arrival_times.append(time.monotonic())
    gap_s = max(end - start for start, end in itertools.pairwise(arrival_times))
    check_promise(gap_s < 0.2, f"no command arrived for {gap_s:.2f} s")


@known_issue("A takeover ends although its grant is valid")
def test_large_paste_as_a_renewal_keeps_the_lease(site: console_site.Site) -> None:
    site.paste_grant()
    site.take_over_robot()
    site.tab.click_element(".renew-button")
    site.tab.evaluate_script("document.querySelector('#grant').select()")
    site.tab.call_method("Input.insertText", text="x" * 20_000)
    site.tab.click_element(".submit-button")

    end_time = time.monotonic() + 2
    wait_until(lambda: "alice released" in site.robot.read_log() or time.monotonic() > end_time,
               "the lease ends, or 2 s pass")
    check_promise("alice released" not in site.robot.read_log(), "the lease was released")


@known_issue("The page shows outdated or unclear messages")
def test_pasted_grant_replaces_a_refused_one(site: console_site.Site) -> None:
    site.paste_grant(aud="staging")
    site.tab.wait_for_text(".sign-in-message", "another audience")
    site.tab.evaluate_script("document.querySelector('#grant').focus()")
    site.tab.call_method("Input.insertText", text="next-grant")
    text = site.tab.read_property("#grant", "value")
    check_promise(text == "next-grant", f"the field has {len(text)} characters")
