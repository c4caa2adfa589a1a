"""Local clients of robot, gateway and operator daemons."""

import concurrent.futures
import contextlib
import multiprocessing
import os
import signal
import socket
import stat
import struct
import sys
import time

import pytest

from local_clients import ClientGroup, mpdgram

DELIVERED, REFUSED, UNKNOWN = mpdgram.Outcome
Reason = mpdgram.RefusalReason


@pytest.fixture
def clients():
    with contextlib.closing(ClientGroup()) as group:
        yield group


def get_refusal_reason(send, *arguments, **options):
    with pytest.raises(mpdgram.RefusedError) as refusal:
        send(*arguments, **options)
    return refusal.value.reason


def send_until_accepted(clients, sender, payloads, **options):
    """Returns the send identifiers of `payloads`."""

    def send_batch():
        with contextlib.suppress(mpdgram.RefusedError):
            first_send_id = sender.client.send_batch(payloads, **options)
            return range(first_send_id, first_send_id + len(payloads))

    return clients.wait_until(send_batch, "a batch is accepted")


def wait_for_outcomes(clients, sender, send_ids):
    clients.wait_until(lambda: set(send_ids) <= dict(sender.get_outcomes()).keys(), "outcomes")
    return [outcome for send_id, outcome in sender.get_outcomes() if send_id in send_ids]


def start_emulated_robot(fleet, path_setting):
    key, gateway = fleet.authorize_robot("r1"), fleet.start_gateway()
    _, paths = fleet.start_emulator(f'[[path]]\nname="a"\ndelay_ms=10\n{path_setting}', [gateway])
    return fleet.start_robot(key, [gateway], *paths)


def test_each_client_gets_its_channels_and_its_own_outcomes(link, clients):
    receivers = {channel: clients.attach_client(link.gateway, [channel]) for channel in (7, 8)}
    recorder = clients.attach_client(link.gateway, [7, 8])
    senders = {channel: clients.attach_client(link.robot) for channel in (7, 8)}
    batches = {channel: [bytes([channel, index]) for index in range(3)] for channel in senders}

    send_ids = {
        channel: send_until_accepted(clients, sender, batches[channel], channel=channel, lifetime=2)
        for channel, sender in senders.items()
    }
    link.send_uplink(b"a UDP channel works beside them")

    for channel, sender in senders.items():
        wait_for_outcomes(clients, sender, send_ids[channel])
        assert sender.get_outcomes() == [(send_id, DELIVERED) for send_id in send_ids[channel]]
        assert receivers[channel].get_payloads() == batches[channel]
        report = sender.get_events(mpdgram.OutcomeReport)[0]
        assert report.first_sequence == receivers[channel].datagrams[0].sequence
    assert recorder.get_payloads() == batches[7] + batches[8]
    assert recorder.client.get_statistics().datagrams.delivered == 6


def test_gateway_client_reaches_the_robots_of_every_worker(fleet, clients):
    keys = [fleet.authorize_robot(f"r{index}") for index in range(5)]
    gateway = fleet.start_gateway("--workers=3")
    server = clients.attach_client(gateway, [1])
    robots = {key: clients.attach_client(fleet.start_robot(key, [gateway]), [1]) for key in keys}
    selective = clients.attach_client(gateway, [1], robots=["r2"])

    for key, robot in robots.items():
        clients.send_until_received(robot, [server], key.name.encode(), channel=1)
        peer = server.client.find_peer(key.name)
        assert str(server.client.get_peer(peer).public_key) == key.public_key
        clients.send_until_received(server, [robot], key.name.encode(), channel=1, peer=peer)

    assert all(set(robot.get_payloads()) == {key.name.encode()} for key, robot in robots.items())
    assert all(server.client.get_peer(datagram.peer).name == datagram.payload.decode()
               for datagram in server.datagrams)
    assert set(selective.get_payloads()) == {b"r2"}
    assert len(selective.get_events(mpdgram.Connected)) == 1
    assert server.client.is_gateway_client
    assert get_refusal_reason(server.client.send, b"to whom?") == Reason.INVALID_ARGUMENT


def test_gateway_client_reaches_a_robot_under_each_gateway_key(fleet, clients):
    key, previous_keys = fleet.authorize_robot("r1"), [fleet.create_key(name) for name in "ab"]
    gateway = fleet.start_gateway(
        "--workers=8", *[f"--previous-key={previous.path}" for previous in previous_keys])
    server = clients.attach_client(gateway)

    for gateway_key in [*previous_keys, gateway.key]:
        gateway.contact = f"{gateway_key.public_key}@{gateway.address}"
        robot = fleet.start_robot(key, [gateway])
        receiver = clients.attach_client(robot, [1])
        clients.wait_until(lambda: server.get_events(mpdgram.Connected), "r1 is known")
        clients.send_until_received(server, [receiver], b"command", channel=1,
                                    peer=server.client.find_peer("r1"))
        clients.members.remove(receiver)
        assert robot.stop() == 0


def test_datagram_that_expires_before_receive_is_a_gap_and_not_delivered(link, clients):
    sender, receiver = clients.attach_client(link.robot), clients.attach_client(link.gateway, [7])
    bystander = clients.attach_client(link.gateway, [8])
    clients.members.remove(receiver)
    (send_id,) = send_until_accepted(clients, sender, [b"stale"], channel=7, lifetime=1)
    deadline = time.monotonic() + 1
    while receiver.client.poll_event():
        pass
    receiver.client.process(timeout=1)  # The client holds the datagram before it expires.

    with link.gateway.pause():  # Only the client can notice the deadline.
        time.sleep(max(0, deadline - time.monotonic()))
        assert receiver.client.receive() is None

    clients.members.append(receiver)
    assert wait_for_outcomes(clients, sender, [send_id]) == [UNKNOWN]
    sequence = sender.get_events(mpdgram.OutcomeReport)[0].first_sequence
    assert receiver.get_gap_sequences() == [sequence]
    assert bystander.get_gap_sequences() == []


def test_outcomes_are_exact_when_the_receiver_is_killed(link, fleet, clients, repository_root):
    program = f"""
import os, sys, time
sys.path.insert(0, "{repository_root}/bindings/python/src")
import mpdgram
config = mpdgram.ClientConfig(socket_path="{link.gateway.state_directory}", channels=[7])
client = mpdgram.open_client(config)
print("attached", flush=True)
while not client.receive():
    time.sleep(0.01)
    client.process()
os.kill(os.getpid(), 9)
"""
    fleet.start_process("receiver", sys.executable, "-c", program).wait_for_log("attached")
    sender = clients.attach_client(link.robot)

    send_ids = send_until_accepted(clients, sender, [b"taken", b"unread"], channel=7, lifetime=2)

    assert wait_for_outcomes(clients, sender, send_ids) == [DELIVERED, UNKNOWN]
    link.gateway.wait_for_log("detached")


def test_stalled_client_harms_no_other_and_recovers_with_exact_gaps(link, clients):
    sender = clients.attach_client(link.robot)
    healthy, stalled = (clients.attach_client(link.gateway, [7]) for _ in range(2))
    # More than the socket and the daemon buffer for one client.
    while len(healthy.datagrams) < 9000:
        with contextlib.suppress(mpdgram.RefusedError):
            sender.client.send_batch([bytes(1200)] * 8, channel=7, lifetime=1)
        healthy.client.wait_until_readable(0.005)
        healthy.poll()
    time.sleep(1)
    entries = link.gateway.wait_for_status(
        lambda status: [entry["state"] for entry in status["clients"]] == ["ok", "stalled"],
        "the second client is stalled")["clients"]
    assert [(entry["pid"], entry["channels"], entry["delivered"] > 0) for entry in entries] == [
        (os.getpid(), [7], True), (os.getpid(), [7], False)]
    assert "stalled" in link.gateway.run_status().partition("CLIENT PID")[2]

    clients.send_until_received(sender, [healthy, stalled], b"fresh", channel=7)

    assert set(stalled.get_payloads()) == {b"fresh"}
    assert len(healthy.get_gap_sequences()) < 900
    first_sequence = stalled.datagrams[0].sequence
    assert sorted(stalled.get_gap_sequences())[:first_sequence] == list(range(first_sequence))


def test_outcomes_return_the_tokens_of_the_caller(link, clients):
    sender = clients.attach_client(link.robot)
    clients.attach_client(link.gateway, [7])
    expected = {}
    for token in (2**64 - 3, 0, 500):
        send_ids = send_until_accepted(clients, sender, [b"x"] * 3, channel=7, token=token)
        expected |= {send_id: token and token + index for index, send_id in enumerate(send_ids)}

    wait_for_outcomes(clients, sender, expected)
    assert expected == {
        report.first_send_id + offset: report.first_token and report.first_token + offset
        for report in sender.get_events(mpdgram.OutcomeReport) for offset in range(report.count)}


def test_forked_child_closes_only_its_copy_of_a_client(link, clients):
    sender, receiver = clients.attach_client(link.robot), clients.attach_client(link.gateway, [7])
    child = multiprocessing.get_context("fork").Process(target=receiver.client.close)
    child.start()
    child.join()

    assert child.exitcode == 0
    clients.send_until_received(sender, [receiver], b"after the fork", channel=7)
    assert not receiver.get_events(mpdgram.Reset)


def test_messages_arrive_whole_in_both_directions(link, clients):
    robot, gateway = (clients.attach_client(daemon, [7]) for daemon in (link.robot, link.gateway))
    for size in (6000, 30000, 256 * 1024):
        clients.send_until_received(robot, [gateway], os.urandom(size), channel=7)
        clients.send_until_received(
            gateway, [robot], os.urandom(size), channel=7, peer=gateway.datagrams[0].peer)


def test_only_the_sender_of_a_lost_message_gets_its_hint(fleet, clients):
    key, gateway = fleet.authorize_robot("r1"), fleet.start_gateway()
    _, paths = fleet.start_emulator('[[path]]\nname="a"\ndelay_ms=5\nloss_percent=3\n', [gateway])
    robot = fleet.start_robot(key, [gateway], *paths)
    sender, bystander = clients.attach_client(robot), clients.attach_client(robot)
    receiver = clients.attach_client(gateway, [7])
    send_ids = {}

    def send_message():
        with contextlib.suppress(mpdgram.RefusedError):
            payload = os.urandom(6000)
            send_ids[payload] = sender.client.send(payload, channel=7, lifetime=2)
        return len(sender.get_events(mpdgram.LossHint)) >= 5 and receiver.get_gap_sequences()

    clients.wait_until(send_message, "the sender has five hints and the receiver a gap")
    wait_for_outcomes(clients, sender, send_ids.values())

    lost_ids = {send_id for send_id, outcome in sender.get_outcomes() if outcome != REFUSED}
    lost_ids -= {send_ids[payload] for payload in receiver.get_payloads()}
    hinted_ids = [hint.first_send_id + offset
                  for hint in sender.get_events(mpdgram.LossHint) for offset in range(hint.count)]
    assert set() < lost_ids <= set(hinted_ids) < set(send_ids.values())
    assert len(hinted_ids) == len(set(hinted_ids))
    assert bystander.get_events(mpdgram.LossHint) == []


def test_flood_would_block_and_writable_follows(fleet, clients):
    robot = start_emulated_robot(fleet, "rate_mbps=2")
    sender, idle = clients.attach_client(robot), clients.attach_client(robot)

    def flood_connection():
        while True:
            sender.client.send_batch([bytes(1200)] * 4)

    clients.wait_until(
        lambda: get_refusal_reason(flood_connection) == Reason.WOULD_BLOCK, "would_block")
    clients.wait_until(lambda: sender.get_events(mpdgram.Writable), "Writable follows")
    assert not idle.get_events((mpdgram.Writable, mpdgram.OutcomeReport))


def test_paused_daemon_blocks_no_send_and_freshens_no_datagram(link, clients):
    receiver = clients.attach_client(link.gateway, [7])
    sender = clients.attach_client(link.robot, reply_timeout=0.01)
    send_ids = []

    def fill_socket():
        while True:
            send_ids.append(sender.client.send(bytes(1200), channel=7))

    with link.robot.pause():
        assert get_refusal_reason(fill_socket) == Reason.WOULD_BLOCK
        time.sleep(mpdgram.DEFAULT_LIFETIME)

    assert wait_for_outcomes(clients, sender, set(send_ids)) == [REFUSED] * len(send_ids)
    assert sender.get_events(mpdgram.Writable)
    assert receiver.datagrams == []


def test_other_threads_run_while_a_send_waits_for_the_daemon(link, clients):
    sender = clients.attach_client(link.robot, reply_timeout=20)
    with concurrent.futures.ThreadPoolExecutor() as executor, link.robot.pause():
        send = executor.submit(sender.client.send, b"waits")
        time.sleep(0.2)
        assert not send.done()


def test_client_survives_a_restart_of_its_daemon(link, clients):
    receiver, sender = clients.attach_client(link.gateway, [7]), clients.attach_client(link.robot)
    receiver.is_receiving = False
    send_ids = send_until_accepted(clients, sender, [b"outstanding"], channel=7, lifetime=2)

    link.robot.stop(signal.SIGKILL)

    clients.wait_until(lambda: sender.get_events(mpdgram.Reset), "a Reset arrives")
    assert sender.get_outcomes() == [(send_ids[0], UNKNOWN)]
    assert sender.events[-1].reason == mpdgram.ResetReason.DAEMON_LOST
    clients.attach_client(link.robot, allows_absent_daemon=True)  # The socket file is stale.
    assert get_refusal_reason(sender.client.send, b"meanwhile") == Reason.NOT_CONNECTED
    link.robot.start()
    receiver.is_receiving = True
    clients.send_until_received(sender, [receiver], b"again", channel=7)
    first, second = sender.get_events(mpdgram.Connected)
    assert first.epoch < second.epoch


def test_client_may_open_before_its_daemon(link, clients, tmp_path):
    directory = tmp_path / "created-later"
    early = clients.attach_client(link.robot, socket_path=directory, allows_absent_daemon=True)
    with pytest.raises(mpdgram.Error, match="created-later") as failure:
        early.client.check_attachment()
    assert failure.value.code == mpdgram.ErrorCode.NOT_CONNECTED
    assert get_refusal_reason(early.client.send, b"early") == Reason.NOT_CONNECTED

    directory.symlink_to(link.robot.state_directory)
    receiver = clients.attach_client(link.gateway, [7])
    clients.send_until_received(early, [receiver], b"attached", channel=7)
    early.client.check_attachment()


def test_client_that_attaches_again_gets_a_gap_for_what_it_missed(link, clients):
    receiver, sender = clients.attach_client(link.robot, [7]), clients.attach_client(link.gateway)
    link.robot.stop(signal.SIGKILL)
    clients.wait_until(lambda: receiver.get_events(mpdgram.Reset), "a Reset arrives")
    clients.members.remove(receiver)  # It attaches only in `process`.
    link.robot.start()
    witness = clients.attach_client(link.robot, [7], allows_absent_daemon=True)
    clients.send_until_received(sender, [witness], b"missed", channel=7, peer=0)
    newcomer = clients.attach_client(link.robot, [7])

    clients.members.append(receiver)
    sequence = witness.datagrams[0].sequence
    clients.wait_until(lambda: sequence in receiver.get_gap_sequences(), "a Gap arrives")
    assert sequence not in newcomer.get_gap_sequences()


def test_client_may_open_while_its_daemon_is_paused(link, clients):
    receiver = clients.attach_client(link.gateway, [7])
    with link.robot.pause():
        early = clients.attach_client(link.robot, allows_absent_daemon=True)
        with pytest.raises(mpdgram.Error, match="may be paused"):
            early.client.check_attachment()
        assert get_refusal_reason(early.client.send, b"early") == Reason.NOT_CONNECTED
    clients.send_until_received(early, [receiver], b"attached", channel=7)


def test_writable_follows_would_block_while_the_daemon_is_paused(link, clients):
    sender = clients.attach_client(link.robot, reply_timeout=0)
    with link.robot.pause():
        with pytest.raises(mpdgram.WouldBlockError):
            while True:
                sender.client.send(bytes(1200))
        clients.wait_until(lambda: sender.get_events(mpdgram.Writable), "a Writable arrives")


def test_largest_message_reaches_the_operator(fleet, clients):
    operator_key, link = fleet.authorize_operator("alice"), fleet.start_link()
    daemon = fleet.start_operator(operator_key, "r1", link.gateways, "--timeout-s=30")
    sender, receiver = clients.attach_client(link.robot), clients.attach_client(daemon, [7])
    clients.send_until_received(sender, [receiver], os.urandom(256 << 10), channel=7)


def test_loss_hints_reach_only_the_sender_with_its_identifiers(fleet, clients):
    robot = start_emulated_robot(fleet, "loss_percent=10")
    other, sender = clients.attach_client(robot), clients.attach_client(robot)
    # These make the daemon's identifiers differ from the sender's.
    wait_for_outcomes(clients, other, send_until_accepted(clients, other, [b""] * 20, lifetime=1))
    send_ids = []

    def send_and_find_hint():
        send_ids.extend(send_until_accepted(clients, sender, [b"x"]))
        return sender.get_events(mpdgram.LossHint)

    hint = clients.wait_until(send_and_find_hint, "a loss is hinted at")[0]
    assert hint.first_send_id in send_ids
    assert hint.first_sequence >= 20
    assert all(event.first_sequence < 20 for event in other.get_events(mpdgram.LossHint))


def test_clients_share_the_send_rate(link, clients):
    first, second = (clients.attach_client(link.robot).client for _ in range(2))

    def has_equal_shares():
        first.request_rate_share(10**12)
        share = second.request_rate_share(10**12).bits_per_second
        return 0 < share == pytest.approx(second.get_send_rate().bits_per_second / 2, rel=0.05)

    clients.wait_until(has_equal_shares, "each client has half of the rate")
    assert first.request_rate_share(1000).bits_per_second == 1000


def test_operator_client_drives_a_robot_and_all_see_the_lease(fleet, clients):
    operator_key = fleet.authorize_operator("alice")
    link = fleet.start_link()
    robot, server = clients.attach_client(link.robot, [2]), clients.attach_client(link.gateway)
    daemon = fleet.start_operator(operator_key, "r1", link.gateways, "--timeout-s=30")
    operator = clients.attach_client(daemon, [7])

    def wait_for_holder(name, members):
        clients.wait_until(
            lambda: all([event.operator_name for event in member.get_events(mpdgram.LeaseChange)]
                        [-1:] == [name] for member in members), f"the holder is {name!r}")

    wait_for_holder("alice", [robot, server, operator])
    wait_for_holder("alice", [clients.attach_client(link.robot)])
    clients.send_until_received(robot, [operator], b"video", channel=7)
    send_ids = send_until_accepted(clients, operator, [b"left", b"right"], channel=2, lifetime=2)
    assert wait_for_outcomes(clients, operator, send_ids) == [DELIVERED] * 2
    assert robot.get_payloads() == [b"left", b"right"]
    assert operator.client.get_peer(operator.datagrams[0].peer).name == "r1"
    peer = server.client.find_peer("r1")
    assert get_refusal_reason(server.client.send, b"go", peer=peer) == Reason.NOT_LEASE_HOLDER
    check_invalid_sends(operator.client)

    daemon.stop(signal.SIGKILL)
    wait_for_holder("", [robot, server, operator])


def test_c_example_echoes_through_a_configured_socket(fleet, clients, tmp_path):
    socket_path = tmp_path / "elsewhere.sock"
    link = fleet.start_link(robot_arguments=["--client-socket", socket_path])
    example = fleet.binary.parent / "examples" / "client_echo"
    fleet.start_process("echo", example, socket_path, 7).wait_for_log(": connected")
    server = clients.attach_client(link.gateway, [7])
    peer = server.client.find_peer("r1")
    clients.send_until_received(server, [server], b"ping", channel=7, peer=peer)

    for occupied_path in (socket_path, fleet.robots_path):
        result = fleet.run_command(
            "robot", f"--gateway={link.gateway.contact}", "--path=name=a", "--key",
            link.robot.key.path, "--state-dir", tmp_path / "r2", "--client-socket", occupied_path)
        assert f"{occupied_path}: Address already in use" in result.stderr


def check_invalid_sends(client):
    assert get_refusal_reason(client.send_batch, [b"x"] * 2,
                              token=2**64 - 1) == Reason.INVALID_ARGUMENT
    assert get_refusal_reason(client.send, bytes(1 << 19)) == Reason.TOO_LARGE
    assert get_refusal_reason(client.send, bytes(1 << 23)) == Reason.TOO_LARGE
    for batch in ([], [b"x"] * (mpdgram.MAX_BATCH_SIZE + 1)):
        assert get_refusal_reason(client.send_batch, batch) == Reason.INVALID_ARGUMENT
    for options in ({"channel": 255}, {"lifetime": 3}, {"peer": 5},
                    {"capture_time": client.get_time() + 60}):
        assert get_refusal_reason(client.send, b"x", **options) == Reason.INVALID_ARGUMENT
    with pytest.raises(ValueError, match="priority"):
        client.send(b"x", priority=9)


def test_invalid_sends_are_refused(link, clients):
    check_invalid_sends(clients.attach_client(link.robot).client)


@pytest.mark.parametrize("request_bytes", [b"\xff" * 8, struct.pack("IB", 1, 99)])
def test_malformed_request_detaches_only_its_client(link, clients, monkeypatch, request_bytes):
    sender, receiver = clients.attach_client(link.robot), clients.attach_client(link.gateway, [0])
    monkeypatch.chdir(link.robot.state_directory)
    with socket.socket(socket.AF_UNIX) as connection:
        connection.connect("client.sock")
        _, (descriptor, memory), _, _ = socket.recv_fds(connection, 1024, 2)
    os.close(memory)

    with socket.socket(fileno=descriptor) as worker_link:
        worker_link.send(request_bytes)
        link.robot.wait_for_log("detached")

    clients.send_until_received(sender, [receiver], b"unharmed")


def test_attach_failures_name_their_cause(link, clients, tmp_path):
    directory = link.robot.state_directory
    for settings, message in [
        ({"socket_path": tmp_path}, "client.sock: No such file"),
        ({"socket_path": directory / "status.sock"}, "not the client socket"),
        ({"robots": ["r1"]}, "only a client of a gateway"),
        ({"reply_timeout": -1}, "reply_timeout must be"),
        ({"channels": [256]}, "channel"),
    ]:
        with pytest.raises(mpdgram.Error, match=message):
            clients.attach_client(link.robot, **settings)
    with pytest.raises(mpdgram.Error, match="128 clients are attached"):
        for _ in range(129):
            clients.attach_client(link.robot)


@pytest.mark.skipif(os.geteuid() != 0, reason="changing the user needs root")
def test_file_permissions_control_access(link, clients, monkeypatch):
    monkeypatch.chdir(link.robot.state_directory)
    os.chmod(".", 0o755)
    assert stat.S_IMODE(os.stat("client.sock").st_mode) == 0o660

    def attach_as_other_user():
        os.seteuid(65534)
        try:
            clients.attach_client(link.robot, socket_path="/proc/self/cwd/client.sock")
        finally:
            os.seteuid(0)

    attach_as_other_user()  # It still has the socket's group.
    os.chown("client.sock", 0, 54321)
    with pytest.raises(mpdgram.Error, match="Permission denied"):
        attach_as_other_user()
