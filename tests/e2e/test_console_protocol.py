"""`mpdgram console` with real daemons, and pages without a browser."""

import contextlib
import itertools
import json
import os
import shutil
import signal
import ssl
import tempfile
from collections.abc import Iterator, Sequence
from pathlib import Path

import pytest

from console_pages import Console, Page, Record, create_certificate, encode_record
from daemons import Fleet, wait_until
from grants import Issuer, replace_file
from local_clients import ClientGroup, mpdgram

CHANNEL = 5


class Site:
    """The robot r1 with a local client, its gateway, and a console."""

    def __init__(self, fleet: Fleet, clients: ClientGroup, *console_arguments: object,
                 gateway_arguments: Sequence[str] = (), lease_ms: int = 60000) -> None:
        self.clients = clients
        self.payload_numbers = itertools.count()
        self.issuer = Issuer()
        self.issuers_path = fleet.directory / "issuers.txt"
        self.issuers_path.write_text(f"platform {self.issuer.public_key}\n")
        key = fleet.authorize_robot("r1")
        self.gateway = fleet.start_gateway(f"--issuers={self.issuers_path}", *gateway_arguments)
        # Only a release can end the default lease during a test.
        self.robot = fleet.start_robot(key, [self.gateway], f"--lease-ms={lease_ms}")
        self.application = clients.attach_client(self.robot, [CHANNEL])
        self.console = Console(fleet, [self.gateway], self.issuer, self.issuers_path,
                               *console_arguments)

    def open_driver(self, name: str = "alice", **claims: object) -> Page:
        page = self.console.open_page(name, **claims)
        page.send_record("subscription", robot="r1", channel=CHANNEL, mode="datagrams")
        page.request_access("acquire")
        page.wait_for_state(lease="active")
        return page

    def send_command(self, page: Page, payload: bytes) -> None:
        self.clients.wait_until(
            lambda: payload in self.application.get_payloads()
            or page.send_command(payload, CHANNEL), f"{payload!r} arrives")

    def send_until_received(self, page: Page, prefix: bytes) -> dict[int, bytes]:
        """Returns the payloads by their send identifiers."""
        payloads = {}

        def send_once() -> bool:
            with contextlib.suppress(mpdgram.RefusedError):
                payload = b"%s %d" % (prefix, next(self.payload_numbers))
                send_id = self.application.client.send(payload, channel=CHANNEL, lifetime=1)
                payloads[send_id] = payload
            return sum(record["payload"].startswith(prefix)
                       for record in page.list_records("datagram")) >= 10

        self.clients.wait_until(send_once, f"the page gets {prefix!r}")
        return payloads

    def wait_for_outcomes(self, payloads: dict[int, bytes]) -> set[bytes]:
        """Returns the payloads that count as delivered."""
        self.clients.wait_until(
            lambda: payloads.keys() <= dict(self.application.get_outcomes()).keys(),
            "each datagram has its outcome")
        outcomes = dict(self.application.get_outcomes())
        return {payload for send_id, payload in payloads.items()
                if outcomes[send_id] == mpdgram.Outcome.DELIVERED}


@pytest.fixture
def clients() -> Iterator[ClientGroup]:
    with contextlib.closing(ClientGroup()) as group:
        yield group


@pytest.fixture
def site(fleet: Fleet, clients: ClientGroup) -> Site:
    return Site(fleet, clients)


def test_only_the_drivers_receipt_makes_a_datagram_delivered(site: Site) -> None:
    driver = site.open_driver()
    observer = site.console.open_page("olga", role="observer")
    observer.send_record("subscription", robot="r1", channel=CHANNEL, mode="datagrams")
    observer.request_access("observe")
    driver.confirms_items = False
    assert site.wait_for_outcomes(site.send_until_received(observer, b"late")) == set()
    driver.confirms_items = True
    delivered = wait_until(
        lambda: site.wait_for_outcomes(site.send_until_received(driver, b"seen")),
        "a datagram is delivered")
    assert delivered <= {record["payload"] for record in driver.list_records("datagram")}


def test_each_page_has_only_its_own_rights(site: Site) -> None:
    driver = site.open_driver()
    second_tab = site.console.open_page("alice")
    stranger = site.console.open_page("bob", robots=["r2"])
    assert second_tab.wait_for_record("identity")["robotNames"] == ["r1"]
    assert stranger.wait_for_record("identity")["robotNames"] == []
    second_tab.request_access("acquire")
    second_tab.wait_for_state(lease="pending", holder="alice")
    stranger.request_access("observe")
    assert "does not cover" in stranger.wait_for_record("reply")["error"]
    for page in (second_tab, stranger):
        page.send_command(b"other", CHANNEL)
        assert page.wait_for_record("outcome")["reason"] == "not_lease_holder"
    driver.send_command(b"delayed", CHANNEL, age_ms=2001)
    assert driver.wait_for_record("outcome", firstCommand=0)["reason"] == "expired"
    site.send_command(driver, b"go")
    assert set(site.application.get_payloads()) == {b"go"}
    pages = site.console.get_status()["pages"]
    assert sorted(page["name"] for page in pages) == ["alice", "alice", "bob"]
    assert "DRIVES" in site.console.run_status()


def test_silent_page_closed_page_and_stopped_console_release_the_lease(site: Site) -> None:
    silent_page = site.open_driver("alice")
    silent_page.set_answering(False)
    site.robot.wait_for_log("alice released")
    silent_page.set_answering(True)
    assert "silent" in silent_page.wait_for_state(lease="none")["error"]
    site.open_driver("bob").__exit__()
    site.robot.wait_for_log("bob released")
    page = site.open_driver("carol")
    assert site.console.stop() == 0
    site.robot.wait_for_log("carol released")
    assert page.wait_for_record("close")["code"] == "stopping"


def test_expired_lease_ends_the_takeover(fleet: Fleet, clients: ClientGroup) -> None:
    site = Site(fleet, clients, lease_ms=3000)
    page = site.console.open_page("alice")

    def acquire_lease() -> bool:
        if page.get_state().get("lease", "none") == "none":  # A stalled host can end it.
            page.request_access("acquire")
        return bool(page.get_state().get("lease") == "active")

    wait_until(acquire_lease, "the page holds the lease")
    with site.gateway.pause():
        wait_until(lambda: page.get_state()["lease"] != "active", "the lease expires")
        state = page.get_state()
    assert state["lease"] == "none" and "the lease has expired" in state["error"]


def test_renewal_keeps_the_lease_and_removing_the_issuer_ends_it(site: Site) -> None:
    page = site.open_driver()
    next_issuer = Issuer()
    issuers = [f"platform {site.issuer.public_key}\n", f"next {next_issuer.public_key}\n"]

    def set_issuers(lines: list[str], count: int) -> None:
        replace_file(site.issuers_path, "".join(lines))
        for daemon in (site.gateway, site.console):
            daemon.wait_for_log("issuers", count)

    set_issuers(issuers, 1)
    grant = next_issuer.sign_grant("alice", page.public_key)
    page.send_record("proof", **page.make_proof(grant, 7))
    page.wait_for_record("identity", request=7)
    site.gateway.wait_for_log(next_issuer.public_key)
    set_issuers(issuers[1:], 2)
    site.send_command(page, b"renewed")
    assert site.robot.read_log().count("acquired") == 1 and not page.list_records("reset")
    replace_file(site.issuers_path, issuers[0])
    assert page.wait_for_record("close")["code"] == "expired"


def test_epochs_continue_those_of_the_pages_earlier_connections(site: Site) -> None:
    page = site.console.connect_page()
    grant = site.issuer.sign_grant("alice", page.public_key)
    page.send_record("proof", **page.make_proof(grant), latestEpoch=2**50)
    page.wait_for_record("identity")
    page.request_access("observe")
    page.wait_for_state(observation="active")
    assert page.list_records("state")[-1]["epoch"] > 2**50


def test_robots_epoch_does_not_reach_the_page(site: Site) -> None:
    assert site.robot.stop() == 0
    (site.robot.state_directory / "epoch").write_text(f"{2**54}\n")
    site.robot.start()
    site.robot.wait_for_log(": connected")
    page = site.console.open_page("alice")
    page.request_access("observe")
    page.wait_for_state(observation="active")
    grant = site.issuer.sign_grant("alice", page.public_key)
    epoch = page.list_records("state")[-1]["epoch"]
    assert 0 < epoch < 2**53
    page.send_record("proof", **page.make_proof(grant, 7), latestEpoch=epoch)
    page.wait_for_record("identity", request=7)


def test_connection_needs_the_origin_and_a_fresh_proof(fleet: Fleet, site: Site) -> None:
    port = site.console.address.split(":")[1]
    for origin in (None, "null", f"http://rebound.example:{port}"):
        page = fleet.enter_context(Page(site.console.address, origin))
        wait_until(lambda: page.is_closed, "the console closes the connection")
        assert page.protocol.handshake_exc.response.status_code == 403
    holder, replayer, thief = (site.console.connect_page() for _ in range(3))
    grant = site.issuer.sign_grant("alice", holder.public_key)
    replayer.wait_for_record("challenge")
    replayer.send_record("proof", **holder.make_proof(grant))
    thief.send_record("proof", **thief.make_proof(grant))
    for page in (replayer, thief):
        assert page.wait_for_record("close")["code"] == "unauthorized"
    assert site.console.get_status()["pages"] == []


def test_oversized_and_flooding_input_ends_only_that_page(site: Site) -> None:
    driver = site.open_driver()
    stranger = site.console.connect_page()
    stranger.wait_for_record("challenge")
    stranger.send_message(bytes(4097))
    oversized, flooding, garbled = (site.console.open_page(name) for name in ("a", "b", "c"))
    oversized.send_message(bytes(80 * 1024 + 1))
    garbled.send_message(b"garbage")
    record = encode_record({"type": "keyframeRequest", "robot": "r1", "channel": 1})
    wait_until(lambda: flooding.send_message(1000 * record) or flooding.list_records("close"),
               "the flood is refused")
    assert flooding.wait_for_record("close")["code"] == "limit_exceeded"
    assert garbled.wait_for_record("close")["code"] == "protocol_error"
    for page in (stranger, oversized):
        assert wait_until(lambda: page.protocol.close_rcvd, "the page is closed").code == 1009
    site.send_command(driver, b"go")


def test_logs_resolve_the_commands_of_a_crashed_console(fleet: Fleet, site: Site) -> None:
    site.open_driver("bob").__exit__()
    site.robot.wait_for_log("bob released")
    page = site.open_driver()
    wait_until(lambda: page.send_command(b"go", CHANNEL) or site.application.poll()
               or page.list_records("outcome", outcome="delivered"), "a command is delivered")
    first_sequence = page.list_records("outcome", outcome="delivered")[0]["firstSequence"]

    def list_command_rows(*directories: Path) -> list[Record]:
        result = fleet.run_command("reconcile", "--format=json", *directories)
        assert result.returncode == 0, result.stderr
        return [row for row in json.loads(result.stdout)["ranges"]
                if abs(row["first_sequence"] - first_sequence) < 10_000]

    def has_logged_takeover() -> bool:
        # A copy counts as crashed, so a takeover that is in it gets a row with a count of 0.
        copy_directory = Path(tempfile.mkdtemp(dir=fleet.directory))
        for segment_path in site.console.state_directory.rglob("*.mlog"):
            shutil.copy(segment_path, copy_directory)
        return any(copy_directory.iterdir()) and bool(list_command_rows(copy_directory))

    def kill_console_after_read() -> bool:
        page.send_command(b"last", CHANNEL)
        with site.console.pause():  # A running console could log the command's outcome.
            site.application.poll()
            if b"last" in site.application.get_payloads():
                site.console.stop(signal.SIGKILL)
        return site.console.popen.returncode is not None

    wait_until(has_logged_takeover, "the console has committed the takeover")
    wait_until(kill_console_after_read, "the last command arrives")
    daemons = (site.robot, site.gateway)
    site.clients.close()
    assert [daemon.stop() for daemon in daemons] == [0, 0]
    rows = list_command_rows(*(daemon.state_directory for daemon in (site.console, *daemons)))
    delivered_count = sum(row["count"] for row in rows if row["resolution"] == "delivered")
    assert delivered_count >= site.application.get_payloads().count(b"last") > 0, rows
    assert all("alice" in row["robot"] for row in rows)


def test_logs_resolve_the_commands_whose_outcomes_a_page_has_not_read(
        fleet: Fleet, site: Site) -> None:
    page = site.open_driver()
    numbers = itertools.count()

    def send_until_received() -> int:
        """Returns the number of the next command."""
        payloads = set()

        def send_once() -> bool:
            payloads.add(payload := b"%d" % next(numbers))
            page.send_command(payload, CHANNEL)
            return not payloads.isdisjoint(site.application.get_payloads())

        site.clients.wait_until(send_once, "a command arrives")
        count = max(map(int, payloads)) + 1
        site.clients.wait_until(
            lambda: sum(record["count"] for record in page.list_records("outcome")) == count,
            "the console has written every outcome")
        return count

    read_count = send_until_received()
    clock_count = len(page.list_records("clock"))
    wait_until(lambda: len(page.list_records("clock")) > clock_count + 2, "later messages arrive")
    page.set_answering(False)  # For the console, the page reads nothing from here on.
    send_until_received()
    page.__exit__()
    site.robot.wait_for_log("alice released")
    site.application.poll()
    payloads = site.application.get_payloads()
    site.clients.close()
    daemons = (site.console, site.robot, site.gateway)
    assert [daemon.stop() for daemon in daemons] == [0, 0, 0]
    result = fleet.run_command("reconcile", *(daemon.state_directory for daemon in daemons))
    listed_numbers = {row["client_send_id"] + offset for row in json.loads(result.stdout)["ranges"]
                      if row["client"] == 2 and row["resolution"] == "delivered"
                      for offset in range(row["count"])}
    unread_numbers = {number for number in map(int, payloads) if number >= read_count}
    known_numbers = {record["firstCommand"] + offset for offset in range(read_count)
                     for record in page.list_records("outcome", outcome="delivered")
                     if offset < record["count"]} & set(range(read_count))
    assert unread_numbers <= listed_numbers <= set(map(int, payloads)) - known_numbers


def test_every_worker_keeps_the_gateways_that_one_page_has_learned(
        fleet: Fleet, clients: ClientGroup) -> None:
    authority = fleet.create_authority()
    list_path = fleet.write_gateway_list(
        fleet.directory / "gateways.txt",
        f"version 1\n{fleet.generate_key('unused.key')}@{fleet.open_application().address}\n")
    site = Site(fleet, clients, f"--authority={authority.public_key}",
                gateway_arguments=[f"--gateways={list_path}"])
    successor = fleet.start_gateway(f"--issuers={site.issuers_path}", name="successor")
    site.open_driver()
    fleet.write_gateway_list(list_path, f"version 2\n{site.gateway.contact}\n{successor.contact}\n")
    successor.wait_for_log("operator/alice")
    site.console.wait_for_log("learned version 2")
    site.gateway.stop(signal.SIGKILL)
    site.console.open_page("bob")  # It is the first page of the second worker.
    successor.wait_for_log("operator/bob")


@contextlib.contextmanager
def stall_reads(path: Path) -> Iterator[None]:
    """Replaces `path` by a FIFO, whose reads block until the end of the with statement."""
    fifo_path = path.with_name("fifo")
    os.mkfifo(fifo_path)
    with open(fifo_path, "r+b", buffering=0):
        fifo_path.replace(path)
        yield
        path.unlink()


def test_worker_destroys_closed_pages_while_the_disk_stalls(
        fleet: Fleet, clients: ClientGroup) -> None:
    """A core reads its worker's gateway list, so the thread that waits for the disk gets none."""
    authority = fleet.create_authority()
    absent_gateway = f"{fleet.generate_key('unused.key')}@{fleet.open_application().address}"
    list_path = fleet.write_gateway_list(fleet.directory / "gateways.txt",
                                         f"version 1\n{absent_gateway}\n")
    site = Site(fleet, clients, f"--authority={authority.public_key}",
                gateway_arguments=[f"--gateways={list_path}"])
    driver = site.open_driver()

    def count_timers() -> int:
        """Each page's core has some."""
        count = 0
        for path in Path(f"/proc/{site.console.popen.pid}/fd").iterdir():
            with contextlib.suppress(FileNotFoundError):
                count += "timerfd" in os.readlink(path)
        return count

    timer_count = count_timers()
    with stall_reads(site.console.state_directory / "pages/2/last-run"):
        # The workers take the slots in turn, so the driver's gets the second and the fourth page.
        for page in [site.console.open_page("bob") for _ in range(4)]:
            page.__exit__()
        wait_until(lambda: count_timers() == timer_count, "the closed pages' cores are destroyed")
        fleet.write_gateway_list(list_path, f"version 2\n{site.gateway.contact}\n")
        site.console.wait_for_log("learned version 2")
    site.send_command(driver, b"go")
    assert site.console.stop() == 0


def test_page_opens_while_the_disk_stalls(fleet: Fleet, site: Site) -> None:
    assert site.console.stop() == 0
    site.gateway.contact = site.gateway.contact.replace("127.0.0.1", "localhost")
    site.console = Console(fleet, [site.gateway], site.issuer, site.issuers_path)
    driver = site.open_driver()
    with (stall_reads(site.console.state_directory / "gateway-addresses"),
          stall_reads(site.console.state_directory / "pages/1/gateway-addresses")):
        site.console.open_page("bob")
        site.send_command(driver, b"go")


def test_tls_reloads_its_certificate_and_a_full_console_says_so(
        fleet: Fleet, clients: ClientGroup) -> None:
    tls = create_certificate(fleet.directory)
    site = Site(fleet, clients, "--max-pages=1", f"--certificate={fleet.directory}/tls.pem",
                f"--certificate-key={fleet.directory}/tls.key")

    def open_page() -> Page | None:
        with contextlib.suppress(ssl.SSLCertVerificationError):
            address = site.console.address
            page = fleet.enter_context(Page(address, f"https://{address}", tls))
            grant = site.issuer.sign_grant("alice", page.public_key)
            page.send_record("proof", **page.make_proof(grant))
            return page
        return None

    first_page = open_page()
    first_page.wait_for_record("identity")
    tls = create_certificate(fleet.directory)
    site.console.send_signal(signal.SIGHUP)
    assert wait_until(open_page, "the new certificate").wait_for_record("close")["code"] == "full"
    assert not first_page.is_closed


@pytest.mark.parametrize("settings, expected_error", [
    ("", ""),
    ('listen = "0.0.0.0:8443"', "needs --certificate"),
    ('origin = ["*"]', "expected an origin"),
    ('certificate = "issuers"', "must be given together"),
    ('certificate = "issuers"\ncertificate_key = "issuers"', "expected a certificate chain"),
    ('certificate = "issuers"\ncertificate_key = "missing"', "missing: cannot read"),
])
def test_check_validates_the_settings(fleet: Fleet, settings: str, expected_error: str) -> None:
    (fleet.directory / "issuers").write_text(f"platform {Issuer().public_key}\n")
    path = fleet.directory / "console.toml"
    path.write_text(f'gateway = ["{fleet.generate_key("gateway.key")}@127.0.0.1:7000"]\n'
                    f'issuers = "issuers"\nstate_dir = "state"\n{settings}\n')
    result = fleet.run_command("console", "--config", path, "--check")
    assert (result.returncode == 0) == (expected_error == "") and expected_error in result.stderr
