"""Operators that present grants, and `mpdgram grant`."""

import base64
import contextlib
import signal
import time
from collections.abc import Iterator
from typing import Any

import jwt
import pytest
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from daemons import Daemon, Fleet, Key, wait_until
from grants import Issuer, replace_file
from local_clients import ClientGroup, RecordingClient, mpdgram

ACTIVE, NONE, PENDING = (mpdgram.AccessState[name] for name in ("ACTIVE", "NONE", "PENDING"))


class Site:
    """Two gateways that trust `issuer`, and the robot sf-1 with a client."""

    def __init__(self, fleet: Fleet, clients: ClientGroup) -> None:
        self.fleet, self.clients = fleet, clients
        self.issuer = Issuer()
        self.issuers_path = fleet.directory / "issuers.txt"
        self.issuers_path.write_text(f"dispatch {self.issuer.public_key}\n")
        key = fleet.authorize_robot("sf-1")
        self.gateways = [
            fleet.start_gateway("--workers=2", f"--issuers={self.issuers_path}", name=name)
            for name in ("gateway-0", "gateway-1")]
        self.robot_daemon = fleet.start_robot(key, self.gateways, "--lease-ms=8000")
        self.robot = clients.attach_client(self.robot_daemon, [0])

    def write_grant(self, key: Key, name: str = "alice", **claims: Any) -> None:
        replace_file(key.path.with_suffix(".jwt"),
                     self.issuer.sign_grant(name, key.public_key, **claims) + "\n")

    def start_operator(self, key: Key, robot_name: str | None = None,
                       timeout_s: int = 60) -> Daemon:
        daemon: Daemon = self.fleet.start_operator(
            key, robot_name, self.gateways, f"--grant={key.path.with_suffix('.jwt')}",
            f"--timeout-s={timeout_s}")
        return daemon

    def start_console(self, key_name: str, **claims: Any) -> tuple[Daemon, RecordingClient]:
        key = self.fleet.create_key(key_name)
        self.write_grant(key, **claims)
        daemon = self.start_operator(key)
        return daemon, self.clients.attach_client(daemon, [0])

    def wait_for_access(self, console: RecordingClient, cause: str = "", **expected: Any) -> None:
        def has_access() -> bool:
            return any(cause in change.error and all(
                getattr(change, name) == value for name, value in expected.items())
                for change in console.get_events(mpdgram.AccessChange)[-1:])

        self.clients.wait_until(has_access, f"the access is {expected}, with the cause {cause!r}")

    def drive_robot(self, console: RecordingClient, payload: bytes) -> int:
        console.client.observe_robot("sf-1")
        peer: int = console.client.acquire_lease("sf-1")
        self.clients.send_until_received(console, [self.robot], payload, peer=peer)
        self.clients.send_until_received(self.robot, [console], payload)
        return peer

    def wait_for_gateways(self, text: str) -> None:
        self.clients.wait_until(lambda: all(text in item.read_log() for item in self.gateways),
                                f"each gateway logs {text!r}")


@pytest.fixture
def site(fleet: Fleet) -> Iterator[Site]:
    with contextlib.closing(ClientGroup()) as clients:
        yield Site(fleet, clients)


def test_jwt_library_verifies_grant_and_reads_issuer_key(fleet: Fleet) -> None:
    path, key = fleet.directory / "issuer.pem", fleet.create_key("alice")
    public_key = fleet.run_command("keygen", "--issuer", path).stdout.strip()
    token = fleet.run_command(
        "grant", "--issuer-key", path, "--name=alice@example.com", "--robots=sf-*,la-7",
        "--public-key", key.public_key, "--role=supervisor", "--valid-for=1h30m").stdout.strip()

    verifying_key: Any = Ed25519PublicKey.from_public_bytes(base64.b64decode(public_key))
    claims = jwt.decode(token, verifying_key, algorithms=["EdDSA"], audience="mpdgram")
    assert claims.pop("exp") - claims.pop("nbf") in (5400, 5401)
    assert claims == {"sub": "alice@example.com", "aud": "mpdgram", "key": key.public_key,
                      "robots": ["sf-*", "la-7"], "role": "supervisor"}
    assert jwt.get_unverified_header(token)["kid"] == public_key
    token = jwt.encode({"sub": "bob"}, path.read_text(), algorithm="EdDSA")
    assert jwt.decode(token, verifying_key, algorithms=["EdDSA"]) == {"sub": "bob"}
    assert path.stat().st_mode & 0o777 == 0o600


def test_grant_command_reads_foreign_key_and_names_invalid_argument(fleet: Fleet) -> None:
    issuer, path, key = Issuer(), fleet.directory / "issuer.pem", fleet.create_key("alice")
    path.write_bytes(issuer.private_key.private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8,
        serialization.NoEncryption()))
    assert fleet.run_command("keygen", "--public", path).stdout.strip() == issuer.public_key
    arguments = {"issuer-key": path, "name": "alice", "public-key": key.public_key, "robots": "*",
                 "role": "driver"}
    for name, value, cause in [
            ("issuer-key", key.path, "Ed25519 private key in PEM"), ("name", "a b", "the name"),
            ("role", "admin", "observer, driver or supervisor"), ("valid-for", "15", "15m"),
            ("robots", ",".join(["robot-1000"] * 99), "the limit is 1024")]:
        options = [f"--{item[0]}={item[1]}" for item in {**arguments, name: value}.items()]
        result = fleet.run_command("grant", *options)
        assert (result.returncode, result.stdout) == (2, "") and cause in result.stderr


def test_renewal_keeps_takeover_across_gateway_crash_and_expiry_ends_it(site: Site) -> None:
    daemon, console = site.start_console("alice", robots=["sf-*"])
    peer = site.drive_robot(console, b"first")
    site.write_grant(daemon.key, robots=["sf-*", "renewed"])
    site.wait_for_gateways("alice as driver of sf-*,renewed")
    log = site.robot_daemon.read_log()
    crashed = max(site.gateways, key=lambda item: log.rfind(f"{item.address}: connected"))
    crashed.send_signal(signal.SIGKILL)
    site.clients.send_until_received(console, [site.robot], b"second", peer=peer)
    assert site.robot_daemon.read_log().count("alice acquired the lease") == 1

    site.gateways.remove(crashed)
    while "last" not in site.gateways[0].read_log():  # A stall may outlast this grant.
        site.write_grant(daemon.key, robots=["sf-*", "last"], validity_s=3)
        end_time = time.time() + 3
        site.clients.wait_until(lambda: time.time() > end_time, "the grant expires")
    site.wait_for_access(console, "the grant has expired", lease=NONE, observation=PENDING)
    with pytest.raises(mpdgram.RefusedError):
        console.client.send(b"late", peer=peer)

    site.write_grant(daemon.key)
    site.wait_for_access(console, lease=NONE, observation=ACTIVE)
    site.drive_robot(console, b"third")


def test_removal_of_issuer_ends_takeover_although_another_line_is_invalid(site: Site) -> None:
    key = site.fleet.create_key("alice")
    site.write_grant(key)
    operator = site.start_operator(key, "sf-1")
    operator.wait_for_log("holding the lease of sf-1 as alice")
    replace_file(site.issuers_path, f"bad/name {Issuer().public_key}\nnew {Issuer().public_key}\n")
    assert operator.wait_for_exit() == 1
    assert "has ended: the grant's issuer is not in the issuers file" in operator.read_log()
    site.wait_for_gateways("issuers.txt:1: the name")


def test_issuers_file_of_0_bytes_applies_after_3_s(site: Site) -> None:
    key = site.fleet.create_key("alice")
    site.write_grant(key)
    operator = site.start_operator(key, "sf-1")
    operator.wait_for_log("holding the lease of sf-1 as alice")
    start_time = time.monotonic()
    site.issuers_path.write_text("")
    assert operator.wait_for_exit() == 1
    assert time.monotonic() - start_time >= 3
    assert "has ended: the grant's issuer is not in the issuers file" in operator.read_log()


def test_rights_follow_the_latest_grant(site: Site) -> None:
    daemon, console = site.start_console("alice", robots=["la-*"])
    console.client.observe_robot("sf-1")
    site.wait_for_access(console, "the grant does not permit", observation=PENDING)
    site.write_grant(daemon.key, role="observer")
    site.wait_for_access(console, observation=ACTIVE)
    console.client.acquire_lease("sf-1")
    site.wait_for_access(console, "the grant does not permit", lease=PENDING)
    site.write_grant(daemon.key)
    site.wait_for_access(console, lease=ACTIVE)

    replace_file(daemon.key.path.with_suffix(".jwt"), "Internal Server Error")
    daemon.wait_for_log("the previous grant stays")
    site.write_grant(daemon.key, aud="staging")
    daemon.wait_for_log("keeps the previous grant: the grant is for another audience")
    for gateway in site.gateways:
        gateway.stop(signal.SIGKILL)
        gateway.start()
    site.drive_robot(console, b"command")
    site.wait_for_gateways("admits alice")
    site.write_grant(daemon.key, robots=["la-*"])
    site.wait_for_access(console, "the grant does not permit", lease=NONE, observation=PENDING)


def test_keys_with_one_name_have_separate_leases_and_logs(site: Site) -> None:
    first_daemon, first = site.start_console("first")
    second_daemon, second = site.start_console("second", role="supervisor")
    second.client.observe_robot("sf-1")
    peer = site.drive_robot(first, b"first")
    site.clients.send_until_received(site.robot, [first, second], b"video")
    site.drive_robot(second, b"second")
    site.wait_for_access(first, "taken by supervisor alice", lease=NONE, observation=ACTIVE)
    with pytest.raises(mpdgram.RefusedError):
        first.client.send(b"preempted", peer=peer)

    names = {"operator/alice#" + base64.b64decode(daemon.key.public_key)[:8].hex()
             for daemon in (first_daemon, second_daemon)}
    wait_until(lambda: names <= {item["name"] for item in site.gateways[0].get_status()["peers"]},
               "the status has a row for each key")
    site.clients.close()
    daemons = [first_daemon, second_daemon, site.robot_daemon, *site.gateways]
    for daemon in daemons:
        assert daemon.stop() == 0
    directories = [daemon.state_directory for daemon in daemons]
    events = site.fleet.run_command("events", "--all-robots", *directories).stdout
    assert all(name in events for name in names)
    assert site.fleet.run_command("reconcile", *directories).returncode == 0


def test_operator_names_cause_at_the_one_gateway_that_refuses(site: Site) -> None:
    site.gateways.append(site.fleet.start_gateway(f"--issuers={site.issuers_path}",
                                                  "--audience=staging", name="gateway-2"))
    daemon, console = site.start_console("alice")
    site.drive_robot(console, b"command")
    cause = "unauthorized: the grant is for another audience"
    daemon.wait_for_log(f"{site.gateways[2].address}: handshake rejected ({cause}")
    daemon.wait_for_peer(lambda peer: cause in str(peer["causes"]), "the status has the cause")


def test_operator_refuses_grant_of_another_key(site: Site) -> None:
    key, other_key = site.fleet.create_key("alice"), site.fleet.create_key("bob")
    site.write_grant(other_key)
    result = site.fleet.run_command(
        "operator", "sf-1", "--key", key.path, "--grant", other_key.path.with_suffix(".jwt"),
        "--gateway", site.gateways[0].contact, "--state-dir", site.fleet.directory / "state")
    assert result.returncode == 2 and "the grant is for the public key" in result.stderr
