"""The daemons through crashes, restarts, a full disk and changes of keys."""

import os
import resource
import shutil
import signal
import subprocess

import pytest

from daemons import send_until_received, wait_until


def has_problem(status, text):
    return any(text in problem for problem in status["problems"])


@pytest.mark.parametrize("is_state_lost", [False, True])
def test_killed_gateway_resets_robot_and_keeps_its_reply_port(link, is_state_lost):
    reply_address = link.send_uplink(b"before")

    link.gateway.stop(signal.SIGKILL)
    if is_state_lost:
        shutil.rmtree(link.gateway.state_directory)
    link.gateway.start()

    link.robot.wait_for_log("connection reset")
    assert link.send_uplink(b"after") == reply_address
    link.send_downlink(reply_address, b"reply")


def test_killed_robot_reconnects(link):
    reply_address = link.send_uplink(b"before")
    link.robot.stop(signal.SIGKILL)
    link.robot.start()
    assert link.send_uplink(b"after") == reply_address


@pytest.mark.parametrize(
    "signal_number, exit_status, reason",
    [(signal.SIGKILL, -signal.SIGKILL, "gateway_failed"), (signal.SIGTERM, 0, "drained")],
)
def test_robot_moves_to_other_gateway(fleet, signal_number, exit_status, reason):
    link = fleet.start_link(gateway_count=2, gateway_arguments=["--workers=2"])
    first_gateway = link.gateway

    assert first_gateway.stop(signal_number) == exit_status

    link.robot.wait_for_log(f"{first_gateway.address}: connection reset ({reason})")
    link.send_downlink(link.send_uplink(b"request"), b"reply")


def test_failing_disk_is_reported_and_does_not_stop_delivery(link):
    def limit_file_size(size):
        limits = (size, resource.RLIM_INFINITY)
        resource.prlimit(link.gateway.popen.pid, resource.RLIMIT_FSIZE, limits)

    def is_failure_reported():
        link.send_uplink(b"needs a log record")
        return "PROBLEM: disk: cannot write the log" in link.gateway.run_status()

    limit_file_size(0)
    # The status can report the file of epochs first, before any commit of the log has failed.
    wait_until(lambda: is_failure_reported() and link.gateway.get_status()["log"]["failed_commits"],
               "the status reports the log")
    link.send_downlink(link.send_uplink(b"still delivered"), b"still delivered")

    limit_file_size(resource.RLIM_INFINITY)
    wait_until(lambda: not is_failure_reported(), "the problem disappears")
    link.gateway.wait_for_log("the delivery log is being saved again")


def test_full_standard_error_does_not_change_exit_status(fleet):
    with open("/dev/full", "w") as full_device:
        command = [fleet.binary, "status", fleet.directory / "missing"]
        exit_status = subprocess.run(command, stderr=full_device).returncode
    assert exit_status == fleet.run_command(*command[1:]).returncode > 0


def test_stalled_write_does_not_delay_revocation_or_status(fleet):
    # Robots reserve ports only on a channel where they share an IP address.
    channel = f"--channel=id=2,forward={fleet.open_application('::1').address}"
    link = fleet.start_link(gateway_arguments=[channel])
    ports_path = link.gateway.state_directory / "channel-ports"
    wait_until(ports_path.exists, "the ports are saved")
    os.mkfifo(ports_path.with_suffix(".new"))  # Without a reader, the next write blocks in open.
    key = fleet.authorize_robot("r2")
    link.gateway.wait_for_log("reloaded the keys of 2 robots")

    fleet.robots_path.write_text(f"r2 {key.public_key}\n")

    link.robot.wait_for_log("connection reset (revoked)")
    assert link.gateway.get_status()


@pytest.mark.parametrize("is_socket_refused", [False, True])
def test_gateway_starts_and_delivers_on_full_disk(fleet, is_socket_refused):
    namespace = ["unshare", "--map-root-user", "--mount"]
    if subprocess.run([*namespace, "mount", "-t", "tmpfs", "none", fleet.directory]).returncode:
        pytest.skip("mounting a small file system needs a mount namespace")
    # Without a free inode, a socket cannot be created, as on a full XFS.
    options = "size=64k,nr_inodes=2" if is_socket_refused else "size=64k"
    script = f"""mkdir "$0" && mount -t tmpfs -o {options} none "$0" &&
                head -c 65536 /dev/zero >"$0/filler" && exec "$@" """
    key = fleet.authorize_robot("r1")
    client, server = fleet.open_application(), fleet.open_application()
    address = fleet.allocate_address()
    gateway = fleet.start_gateway(
        f"--channel=id=1,forward={server.address}",
        prefix=[*namespace, "sh", "-c", script, fleet.directory / "gateway.state"],
    )
    gateway.state_directory = f"/proc/{gateway.popen.pid}/root{gateway.state_directory}"
    robot = fleet.start_robot(key, [gateway], f"--channel=id=1,listen={address}")

    send_until_received(client, address, server, b"first")
    gateway.wait_for_status(lambda status: "No space" in status["log"]["error"], "disk is full")
    gateway.wait_for_log("No space left on device")
    send_until_received(client, address, server, b"second")
    status = robot.wait_for_status(lambda status: status["datagrams"]["unknown"], "an outcome")
    assert status["datagrams"]["acknowledged"] + status["datagrams"]["forwarded"] == 0


def test_changed_robots_file_admits_and_revokes_without_signal(fleet, link):
    key = fleet.create_key("r2")
    robot = fleet.start_robot(key, link.gateways, is_connection_expected=False)
    robot.wait_for_peer(lambda peer: "unauthorized" in peer["causes"][0], "r2 is rejected")

    fleet.robots_path.write_text(f"r2 {key.public_key}\n")

    robot.wait_for_log(": connected")
    link.robot.wait_for_log("connection reset (revoked)")
    link.client.send_datagram(b"revoked", link.robot_address)
    assert link.server.receive_payloads(0.3) == []


def test_robot_with_replaced_key_keeps_its_reply_port(fleet, link):
    reply_address = link.send_uplink(b"before")
    key, address = fleet.create_key("replacement"), fleet.allocate_address()
    fleet.robots_path.write_text(f"r1 {key.public_key}\n")
    link.robot.wait_for_log("connection reset (revoked)")

    fleet.start_robot(key, link.gateways, f"--channel=id=1,listen={address}")
    assert send_until_received(link.client, address, link.server, b"after") == reply_address


def test_bad_reload_keeps_running_configuration(fleet, link):
    valid_text = fleet.robots_path.read_text()
    fleet.robots_path.write_text("# edited\nr1 not-a-key\n")
    link.gateway.send_signal(signal.SIGHUP)

    link.gateway.wait_for_status(lambda status: has_problem(status, "robots.txt:2: "), "an error")
    link.send_uplink(b"still authorized")
    assert "reset" not in link.robot.read_log()

    fleet.robots_path.write_text(valid_text)
    link.gateway.wait_for_status(lambda status: not has_problem(status, "reload"), "no error")


def test_status_names_every_invalid_file(fleet):
    fleet.authorize_robot("r1")
    fleet.create_authority()
    entry = f"{fleet.create_key('other').public_key}@{fleet.allocate_address()}"
    list_path = fleet.write_gateway_list(fleet.directory / "gateways.txt", f"version 1\n{entry}\n")
    gateway = fleet.start_gateway(f"--gateways={list_path}")

    fleet.robots_path.write_text("# edited\nr1 not-a-key\n")
    list_path.write_text(list_path.read_text().replace("version 1", "version 2"))
    gateway.send_signal(signal.SIGHUP)

    gateway.wait_for_status(lambda status: has_problem(status, "robots.txt:2: ")
                            and has_problem(status, "gateways.txt"), "both errors")


def test_gateway_accepts_robot_that_knows_its_previous_key(fleet):
    key, previous_key = fleet.authorize_robot("r1"), fleet.create_key("previous")
    gateway = fleet.start_gateway("--previous-key", previous_key.path)
    gateway.contact = f"{previous_key.public_key}@{gateway.address}"

    fleet.start_robot(key, [gateway])
    assert gateway.wait_for_peer(lambda peer: peer["connection"], "r1 is connected")["name"] == "r1"


def test_robot_leaves_gateway_whose_application_does_not_read_for_unused_one(fleet):
    key = fleet.authorize_robot("r1")
    client, address = fleet.open_application(), fleet.allocate_address()
    servers = [fleet.open_application(), fleet.open_application()]
    healthy, faulty = gateways = [
        fleet.start_gateway(f"--channel=id=1,forward={server.address}", name=f"gateway-{index}")
        for index, server in enumerate(servers)
    ]
    with healthy.pause():
        robot = fleet.start_robot(key, gateways, f"--channel=id=1,listen={address}")
        send_until_received(client, address, servers[1], b"before the stall")

    send_until_received(client, address, servers[0], b"after the move")
    robot.wait_for_log(f"{faulty.address}: connection reset (drained)")
