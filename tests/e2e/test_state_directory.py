"""State directories across upgrades, backups and damage."""

import json
import shutil
import signal
from pathlib import Path
from typing import Any

import pytest

from channel_checks import open_receipt_application
from daemons import Fleet, Link, wait_for_record, wait_until


@pytest.fixture(params=["0.1.0", "0.2.0", "0.4.0"])
def release_files(request, tmp_path):
    """Keys, configuration and state of a robot and a gateway of an earlier release.

    Its program ran twice, ending with SIGTERM and then SIGKILL, and wrote reconcile.json. In 0.4.0,
    an operator drove the robot, and both had a local client.
    """
    source = Path(__file__).parent / "fixtures" / f"release-{request.param}"
    directory = shutil.copytree(source, tmp_path / "release")
    for path in directory.glob("*.key"):
        path.chmod(0o600)
    return directory


def run_reconcile(fleet, *paths, expected_status=0):
    result = fleet.run_command("reconcile", *paths)
    assert result.returncode == expected_status, result.stderr
    return json.loads(result.stdout)


@pytest.fixture
def link(fleet: Fleet) -> Link:
    """A link whose server sends receipts, which the outcome `delivered` needs."""
    key, address = fleet.authorize_robot("r1"), fleet.allocate_address()
    server = open_receipt_application(fleet)
    gateway = fleet.start_gateway(f"--channel=id=1,forward={server.address},receipts=true")
    robot = fleet.start_robot(key, [gateway], f"--channel=id=1,listen={address},lifetime_ms=2000")
    return Link(fleet.open_application(), address, robot, [gateway], server)


def send_until_acknowledged(link):
    """Returns once a datagram that was sent during the call has the outcome `delivered`."""
    sent_count = link.robot.get_status()["datagrams"]["sent"]

    def is_acknowledged():
        link.send_uplink(b"logged")
        return link.robot.get_status()["datagrams"]["acknowledged"] > sent_count

    wait_until(is_acknowledged, "a new datagram is acknowledged")


def list_datagrams(report: dict[str, Any]) -> list[tuple[object, ...]]:
    """Return the fields of each datagram and of each row with a count of 0, in order."""
    datagrams: list[tuple[object, ...]] = []
    for row in report["ranges"]:
        for offset in range(max(row["count"], 1)):
            datagrams.append((row["robot"], row["gateway"], row["epoch"], row["connection_id"],
                              row["direction"], row["first_sequence"] + offset, row["count"] == 0,
                              row["resolution"]))
    return datagrams


def get_send_ids(report: dict[str, Any], field: str) -> set[tuple[int, str, int, int]]:
    return {(row["epoch"], row["direction"], row["first_sequence"] + offset, row[field] + offset)
            for row in report["ranges"] if row[field] is not None for offset in range(row["count"])}


def test_logs_of_earlier_release_reconcile_as_they_did(fleet, release_files):
    expected_report = json.loads((release_files / "reconcile.json").read_text())
    expected_report["summary"]["unknown"].setdefault("forwarded", 0)

    report = run_reconcile(fleet, release_files)

    assert report["summary"] == expected_report["summary"]
    assert list_datagrams(report) == list_datagrams(expected_report)
    assert ({row["logged_at"] for row in report["ranges"]}
            == {row["logged_at"] for row in expected_report["ranges"]})
    send_ids, expected_ids = (get_send_ids(each, "first_send_id")
                              for each in (report, expected_report))
    assert send_ids <= expected_ids <= send_ids | get_send_ids(report, "client_send_id")


def sign_gateway_list(fleet, directory):
    """Takes the upgrade step that the error names. Returns the daemons' additional arguments."""
    if not (directory / "gateways.txt").exists():
        return []
    result = fleet.run_command("gateway", "--config", directory / "gateway.toml", "--check")
    assert result.returncode == 2 and "mpdgram keygen --authority" in result.stderr
    authority = fleet.create_authority()
    result = fleet.run_command("sign", "--key", authority.path, directory / "gateways.txt")
    assert result.returncode == 0, result.stderr
    return ["--authority", authority.public_key]


@pytest.mark.parametrize("release_files", ["0.4.0"], indirect=True)
def test_crash_of_two_workers_of_earlier_release_is_listed_once(fleet, release_files):
    segments = list(release_files.glob("gateway-state/log/*-0000000001-*.mlog"))
    assert len(segments) == 2
    for path in segments:  # The trailer that a start appends to the original file.
        path.write_bytes(path.read_bytes() + bytes.fromhex(path.stem[-16:] + "02"))

    result = fleet.run_command("events", "--json", "--all-robots", release_files)

    assert [item["event"] for item in json.loads(result.stdout)["events"]].count("crash") == 1


def test_daemons_continue_from_files_of_earlier_release(fleet, release_files):
    client, server = fleet.open_application(), fleet.open_application()
    addresses = {7000: fleet.allocate_address(), 6000: server.address,
                 5000: fleet.allocate_address()}
    old_segments = {path: path.read_bytes() for path in release_files.rglob("*.mlog")}
    old_summary = run_reconcile(fleet, release_files)["summary"]
    reserved_epoch = int((release_files / "robot-state" / "epoch").read_text())
    arguments = sign_gateway_list(fleet, release_files)
    daemons = []
    for role in ("gateway", "robot"):
        config = release_files / f"{role}.toml"
        # The stored gateway list has a checksum, so a relay setting replaces its address.
        text = config.read_text().replace('"lte-a"', '"lte-a"\nvia = ["127.0.0.1:7000"]')
        for port, address in addresses.items():
            text = text.replace(f'"127.0.0.1:{port}"', f'"{address}"')
        config.write_text(text)
        daemons.append(
            fleet.start_process(role, fleet.binary, role, "--config", config, *arguments))
        daemons[-1].wait_for_log("started with public key")

    record = wait_for_record(
        server, "datagram", lambda: client.send_datagram(b"upgraded", addresses[5000])
    )

    assert (record.name, record.payload) == ("r1", b"upgraded")
    assert record.epoch >= reserved_epoch
    for daemon in reversed(daemons):
        assert daemon.stop() == 0
        assert "damaged" not in daemon.read_log()
    for path, content in old_segments.items():
        # Recovery appends a trailer to the padded segment that a killed process has left.
        size = len(content) if content.endswith(bytes(64)) else None
        assert path.read_bytes()[:size] == content
    summary = run_reconcile(fleet, release_files)["summary"]
    assert summary["segments"] == old_summary["segments"] + 2
    assert summary["connections"] > old_summary["connections"]
    assert summary["acknowledged"]["unverified"] == 0


@pytest.mark.parametrize("release_files", ["0.2.0"], indirect=True)
def test_robot_keeps_gateway_list_of_earlier_release(fleet, release_files):
    config = release_files / "robot.toml"
    text = config.read_text().replace("127.0.0.1:5000", str(fleet.allocate_address()))
    config.write_text(text.replace('"lte-a"', f'"lte-a"\nvia = ["{fleet.allocate_address()}"]'))

    robot = fleet.start_process("robot", fleet.binary, "robot", "--config", config)
    robot.wait_for_log("started with public key")

    status = fleet.run_command("status", "--json", release_files / "robot-state")
    assert json.loads(status.stdout)["gateway_list"]["version"] == 7
    assert "damaged" not in robot.read_log()


@pytest.mark.parametrize("is_restored", [True, False], ids=["restored_backup", "lost_writes"])
def test_reconcile_tells_restored_backup_from_lost_writes(fleet, link, is_restored):
    gateway = link.gateway
    send_until_acknowledged(link)
    (segment,) = gateway.state_directory.rglob("*.mlog")
    backup = Path(shutil.copy(segment, fleet.directory / "backup"))
    send_until_acknowledged(link)
    gateway.stop(signal.SIGKILL)

    if is_restored:
        backup.replace(segment)
    else:
        segment.write_bytes(backup.read_bytes())  # As a power loss without fdatasync leaves it.
    gateway.start()
    send_until_acknowledged(link)
    assert link.robot.stop() == gateway.stop() == 0

    report = run_reconcile(fleet, fleet.directory, expected_status=0 if is_restored else 1)
    unverified_count = report["summary"]["acknowledged"]["unverified"]
    missing_count = report["summary"]["contradictions"]["acknowledged_but_missing"]
    assert (unverified_count > 0, missing_count > 0) == (is_restored, not is_restored)


def test_daemons_start_with_zeroed_state_files(link):
    gateway = link.gateway
    send_until_acknowledged(link)
    for daemon in (link.robot, gateway):
        assert daemon.stop() == 0
        for path in filter(Path.is_file, daemon.state_directory.rglob("*")):
            path.write_bytes(bytes(path.stat().st_size))

    gateway.start()
    link.robot.start()

    gateway.wait_for_log("robot-epochs:1: expected PUBLIC_KEY EPOCH; the file is damaged")
    link.send_downlink(link.send_uplink(b"request"), b"reply")
    send_until_acknowledged(link)
    assert link.robot.stop() == gateway.stop() == 0
