"""Mixes this build with next-release/, which has an extra field in every message."""

import json
import re
import sys
from pathlib import Path

import pytest

from commands import run_command
from daemons import Daemon, Fleet, wait_until
from process_group import Process

DIRECTORY = Path(__file__).parent
LIFETIME_S = 2  # As in echo_client.py.
ROLES = ["gateway", "robot", "operator", "client"]
REQUEST_PARTS = {"LeaseRequest", "TakeoverHealth", "DirectionHealth", "OperatorState"}
STATUS_PARTS = {"LeaseStatus", "RobotIdentity"}
# By (sender, receiver): messages that a running takeover keeps sending. The gateway relays those
# between the robot and the operator.
REPEATED_MESSAGES = {
    ("operator", "robot"): {"Command", *REQUEST_PARTS},
    ("robot", "operator"): STATUS_PARTS,
    ("operator", "gateway"): {"Command", *REQUEST_PARTS},
    ("robot", "gateway"): STATUS_PARTS,
    ("gateway", "robot"): {"Command", *REQUEST_PARTS},
    ("gateway", "operator"): {"RelayedDatagram", *STATUS_PARTS},
    **{("client", role): {"SendRequest", "BatchOptions"} for role in ["robot", "operator"]},
    **{(role, "client"): {"DatagramOffer", "SendReply", "Event"} for role in ["robot", "operator"]},
}
DAEMON_RECORDS = {"received-ResponsePayload", "capability-ResponsePayload", "received-Subscription",
                  "capability-Subscription", "received-Rejection", "received-ListOffer"}
# By receiver: the records of a connection's or an attachment's start.
FIRST_RECORDS = {
    "gateway": {"received-RequestPayload", "capability-RequestPayload", "received-PathInfo",
                "received-PhaseNotice", "received-PartRequest", "received-GatewayListId"},
    "robot": {*DAEMON_RECORDS, "received-ReaderNotice"},
    "operator": DAEMON_RECORDS,
    "client": {"received-DaemonDescription", "capability-DaemonDescription",
               "received-PeerIdentity"},
}


class MixedFleet:
    """Two gateways, a robot and its operator, with a local client at each of the last two."""

    def __init__(self, fleet: Fleet, repository_root: Path) -> None:
        self.fleet = fleet
        self.upgraded_roles: set[str] = set()
        self.past_records: dict[str, set[str]] = {role: set() for role in ROLES}
        for role in ROLES:
            (fleet.directory / role).mkdir()
        robot_key, operator_key = fleet.authorize_robot("r1"), fleet.authorize_operator("alice")
        self.authority = fleet.create_authority()
        self.list_path, self.list_version = fleet.directory / "gateways.txt", 0
        self.sign_list([f"{fleet.create_key('unused').public_key}@{fleet.allocate_address()}"])
        self.gateways = [fleet.start_gateway(f"--gateways={self.list_path}", name=f"g{index}",
                                             prefix=self.get_prefix("gateway"))
                         for index in range(2)]
        self.publish_list(self.gateways)
        self.robot = fleet.start_robot(robot_key, self.gateways, "--lease-ms=60000",
                                       prefix=self.get_prefix("robot"))
        contacts = [f"--gateway={gateway.contact}" for gateway in self.gateways]
        self.operator = fleet.start_daemon(["operator", "r1", *contacts, "--timeout-s=120"],
                                           operator_key, self.get_prefix("operator"))
        self.clients = [
            fleet.start_process(f"{role}-client", *self.get_prefix("client"),
                                f"PYTHONPATH={repository_root}/bindings/python/src",
                                f"MPDGRAM_LIBRARY={fleet.binary.parent}/libmpdgram.so",
                                sys.executable, DIRECTORY / "echo_client.py", role,
                                daemon.state_directory)
            for role, daemon in [("robot", self.robot), ("operator", self.operator)]]

    def get_prefix(self, role: str) -> list[str]:
        return ["env", f"EXTRA_FIELD_DIRECTORY={self.fleet.directory / role}"]

    def sign_list(self, contacts: list[str]) -> None:
        """Writes the next version of the list, with a line and attributes of a later release."""
        self.list_version += 1
        path = self.list_path.with_suffix(".unsigned")
        path.write_text("\n".join([f"version {self.list_version}", "extra-line 1",
                                   *(f"{contact} extra=1" for contact in contacts)]))
        run_command(self.fleet.binary, "sign", "--allow-unknown-fields", "--key",
                    self.authority.path, path)
        path.replace(self.list_path)

    def publish_list(self, readers: list[Daemon]) -> None:
        self.sign_list([gateway.contact for gateway in self.gateways])
        for daemon in readers:
            daemon.wait_for_status(
                lambda status: status["gateway_list"]["version"] == self.list_version,
                f"{daemon.key.name} has the list, with the next release on {self.upgraded_roles}")

    def switch_release(self, role: str) -> None:
        """Upgrades the processes of `role` one at a time, or rolls them back."""
        self.upgraded_roles ^= {role}
        processes: list[Process] = {"gateway": self.gateways, "robot": [self.robot],
                                    "operator": [self.operator], "client": self.clients}[role]
        build_directory = self.fleet.binary.parent
        directory = build_directory / ("next-release" if role in self.upgraded_roles else "")
        pattern = re.escape(str(build_directory)) + r"(/next-release)?(?=/(lib)?mpdgram(\.so)?$)"
        for process in processes:
            exit_status = process.stop()
            process.command = [re.sub(pattern, str(directory), word) for word in process.command]
            process.start()
            if isinstance(process, Daemon):
                assert exit_status == 0
                process.wait_for_log("started with public key")
            if role == "gateway":
                process.wait_for_log("operator/alice: connected")
            self.wait_for_round_trip()

    def list_numbers(self, verb: str) -> list[int]:
        for client in self.clients:
            assert client.popen.poll() is None, client.read_log()
        log = self.clients[1].read_log()
        return [int(number) for number in re.findall(rf"^{verb} (\d+)\s", log, re.MULTILINE)]

    def wait_for_round_trip(self) -> None:
        """Waits until a command that has not been sent yet returns to the operator's client."""
        sent_number = max(self.list_numbers("sending"), default=-1)
        wait_until(lambda: max(self.list_numbers("returned"), default=-1) > sent_number,
                   f"a command returns, with the next release on {self.upgraded_roles}", 120)
        numbers = self.list_numbers("returned")
        assert numbers == sorted(set(numbers))

    def list_loss_times(self, first_number: int) -> list[float]:
        """Returns when the commands from `first_number` were sent that a later one has passed."""
        returned_numbers = self.list_numbers("returned")
        lost_numbers = set(range(first_number, returned_numbers[-1])) - set(returned_numbers)
        sends = re.findall(r"^sending (\d+) (.*)\n", self.clients[1].read_log(), re.MULTILINE)
        return [float(send_time) for number, send_time in sends if int(number) in lost_numbers]

    def list_records(self, role: str) -> set[str]:
        return {path.name for path in (self.fleet.directory / role).iterdir()}

    def check_extra_fields(self) -> None:
        """Waits until the upgraded roles have sent and received the extra fields once more."""
        expected_records: dict[str, set[str]] = {role: set() for role in ROLES}
        for (sender, receiver), names in REPEATED_MESSAGES.items():
            if sender in self.upgraded_roles:
                expected_records[sender] |= {f"sent-{name}" for name in names}
            if {sender, receiver} <= self.upgraded_roles:
                expected_records[receiver] |= {f"received-{name}" for name in names}
        if {"robot", "operator"} <= self.upgraded_roles:
            expected_records["robot"].add("capability-LeaseRequest")
            expected_records["operator"].add("capability-LeaseStatus")
        for role, records in expected_records.items():
            for name in self.list_records(role):
                self.past_records[role].add(name)
                (self.fleet.directory / role / name).unlink()
            wait_until(lambda: records <= self.list_records(role),
                       f"{role} records {records}, with the next release on {self.upgraded_roles}")


def test_takeover_runs_in_every_combination_of_releases(fleet, repository_root, real_time):
    mixed_fleet = MixedFleet(fleet, repository_root)
    mixed_fleet.wait_for_round_trip()
    combinations = set()
    # A cyclic Gray code changes one role at a time, and ends with the rollback of all. Every other
    # step restarts the gateways, which must not interrupt the takeover.
    for step in range(1, 2 ** len(ROLES) + 1):
        role = ROLES[min((step & -step).bit_length(), len(ROLES)) - 1]
        first_number = max(mixed_fleet.list_numbers("sending"))
        mixed_fleet.switch_release(role)
        mixed_fleet.publish_list([mixed_fleet.robot, mixed_fleet.operator])
        mixed_fleet.check_extra_fields()
        combinations.add(frozenset(mixed_fleet.upgraded_roles))
        if role == "gateway":
            real_time.check_losses(mixed_fleet.list_loss_times(first_number), 0, LIFETIME_S)
    assert len(combinations) == 16 and not mixed_fleet.upgraded_roles

    for role, records in FIRST_RECORDS.items():
        assert records - mixed_fleet.past_records[role] == set(), role
    for role in ROLES:
        assert "sent-Unsupported" not in mixed_fleet.past_records[role]
        assert "sent-UnsupportedMessage" not in mixed_fleet.past_records[role]
    daemons = [mixed_fleet.operator, mixed_fleet.robot, *mixed_fleet.gateways]
    for daemon in daemons:
        assert daemon.stop() == 0
    for name, log in fleet.read_logs().items():
        assert not re.search("protocol_error|unsupported|cannot decode|Traceback", log, re.I), name
    run_command(fleet.binary, "reconcile", *(daemon.state_directory for daemon in daemons))


@pytest.mark.parametrize("release_directory", ["", "next-release"])
@pytest.mark.parametrize("seed", [1, 2, 3])
def test_rolling_restart_loses_nothing_in_virtual_time(mpdgram_binary, tmp_path, release_directory,
                                                       seed):
    """A simulation has one release, so these are the cases of no and of all extra fields."""
    run_command(mpdgram_binary.parent / release_directory / "mpdgram", "sim", f"--seed={seed}",
                DIRECTORY / "rolling-upgrade.toml", "--report", tmp_path / "report.json")
    report = json.loads((tmp_path / "report.json").read_text())
    takeovers = report["takeovers"]
    assert takeovers["planned_moves"] >= 2 * takeovers["robots"] == 2 * takeovers["grants"]
    for traffic in [report, takeovers["commands"], takeovers["uplink"]]:
        assert traffic["delivered"] == traffic["offered"] > 5000


@pytest.mark.parametrize("upgraded_role", ["signer", "gateway", "robot"])
def test_gateway_list_with_extra_fields_reaches_robot(fleet, upgraded_role):
    def get_binary(role: str) -> Path:
        return fleet.binary.parent / ("next-release" if role == upgraded_role else "") / "mpdgram"

    former_authority, authority = fleet.create_authority("former"), fleet.create_authority()
    key = fleet.authorize_robot("r1")
    listed_gateway = fleet.start_gateway(name="listed")
    path = fleet.directory / "gateways.txt"
    # These values give the largest answer to a query.
    path.write_text(f"version {2**63 - 1}\nexpires never\n{listed_gateway.contact} rack=7 zone=a\n"
                    f"revoked-authority {former_authority.public_key}")
    run_command(get_binary("signer"), "sign", "--allow-unknown-fields", "--key", authority.path,
                path)
    gateway = fleet.start_gateway(f"--gateways={path}")
    robot = fleet.start_robot(key, [gateway])
    assert robot.stop() == 0 and gateway.stop() == 0
    (robot.state_directory / "learned-gateways").unlink(missing_ok=True)
    for role, daemon in [("gateway", gateway), ("robot", robot)]:
        daemon.command[0] = str(get_binary(role))
        daemon.start()

    robot.wait_for_log(f"learned version {2**63 - 1}")
    assert gateway.stop() == 0
    robot.wait_for_log(f"{listed_gateway.address}: connected")
