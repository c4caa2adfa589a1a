import array
import concurrent.futures
import math
import multiprocessing
import subprocess

import pytest

import mpdgram
from loopback_pair import LIFETIME_S


def get_connection(endpoint):
    return endpoint.get_statistics().connections[0]


@pytest.mark.parametrize(
    "payload", [b"", b"a\0b", bytearray(1200), memoryview(array.array("H", [1, 2, 3]))[::2]]
)
def test_datagram_arrives_with_payload_channel_and_identity(pair, payload):
    pair.send_until_accepted(pair.robot.send, payload, channel=254)
    [datagram] = pair.wait_for_datagrams(pair.gateway, 1)
    assert (datagram.payload, datagram.channel, datagram.sequence) == (bytes(payload), 254, 0)
    assert datagram.epoch == get_connection(pair.robot).epoch
    expected_peer = mpdgram.Peer("robot-1", pair.robot_key.derive_public_key())
    assert pair.gateway.get_peer(datagram.peer) == expected_peer


@pytest.mark.parametrize("kind", ["robot", "gateway"])
def test_forked_child_closes_only_its_copy(pair, kind):
    child = multiprocessing.get_context("fork").Process(target=getattr(pair, kind).close,
                                                        daemon=True)
    child.start()
    assert pair.drive_until(lambda: child.exitcode) == 0

    pair.send_until_accepted(pair.robot.send, b"after the fork")
    assert pair.wait_for_datagrams(pair.gateway, 1)[0].payload == b"after the fork"
    assert not any(isinstance(event, mpdgram.Reset) for event in sum(pair.events.values(), []))


def test_age_starts_at_capture_time(pair):
    robot = pair.gateway.find_robot("robot-1")
    capture_time = pair.gateway.get_time() - 0.25
    pair.send_until_accepted(pair.gateway.send, robot, b"stop", capture_time=capture_time)
    [command] = pair.wait_for_datagrams(pair.robot, 1)
    assert 0.25 <= command.age_bound <= LIFETIME_S
    assert command.age_bound + command.remaining_lifetime == pytest.approx(LIFETIME_S, abs=0.01)


def test_batches_arrive_in_order_in_both_directions(pair):
    payloads = [b"first", b"", b"\0third"]
    pair.send_until_accepted(pair.robot.send_batch, list(map(bytearray, payloads)))
    pair.send_until_accepted(pair.gateway.send_batch, 0, payloads)
    for endpoint in (pair.robot, pair.gateway):
        assert [datagram.payload for datagram in pair.wait_for_datagrams(endpoint, 3)] == payloads


def test_messages_arrive_whole_with_priority_and_batch_boundaries(pair):
    payloads = [bytes(range(250)) * 24, b"middle", bytes(range(200)) * 10]
    pair.send_until_accepted(pair.robot.send_batch, payloads, priority=mpdgram.Priority.LOW)
    datagrams = pair.wait_for_datagrams(pair.gateway, 3)
    assert [datagram.payload for datagram in datagrams] == payloads
    assert {datagram.priority for datagram in datagrams} == {mpdgram.Priority.LOW}
    assert [datagram.starts_batch for datagram in datagrams] == [True, False, False]
    assert [datagram.ends_batch for datagram in datagrams] == [False, False, True]


def test_outcome_returns_the_token(pair):
    pair.send_until_accepted(pair.robot.send, b"frame", token=2**64 - 1, subchannel=7)
    assert pair.wait_for_event(pair.robot, mpdgram.OutcomeReport).first_token == 2**64 - 1
    with pytest.raises(mpdgram.RefusedError, match="invalid_argument"):
        pair.robot.send_batch([b"first", b"second"], token=2**64 - 1)


def test_outcome_and_statistics_report_a_delivery(pair):
    send_id = pair.send_until_accepted(pair.robot.send, b"frame")
    report = pair.wait_for_event(pair.robot, mpdgram.OutcomeReport)
    connection = get_connection(pair.robot)
    delivered = mpdgram.Outcome.DELIVERED
    assert report == mpdgram.OutcomeReport(0, connection.epoch, send_id, 1, delivered, 0, None)
    assert (connection.datagrams.sent, connection.datagrams.acknowledged) == (1, 1)
    assert sorted(path.name for path in connection.paths) == ["lte-a", "lte-b"]
    assert {path.remote_address for path in connection.paths} == {pair.gateway.get_listen_address()}
    assert pair.robot.get_send_rate().bits_per_second > 0
    assert pair.gateway.get_send_rate(0).bits_per_second > 0


@pytest.mark.parametrize(
    "size, options, expected_reason",
    [
        (mpdgram.MAX_MESSAGE_SIZE + 1, {}, mpdgram.RefusalReason.TOO_LARGE),
        (1, {"lifetime": 0}, mpdgram.RefusalReason.INVALID_ARGUMENT),
    ],
)
def test_refusal_raises_and_is_counted(pair, size, options, expected_reason):
    with pytest.raises(mpdgram.RefusedError, match=expected_reason.name.lower()) as refusal:
        pair.robot.send(bytes(size), **options)
    assert (refusal.value.reason, refusal.value.first_send_id) == (expected_reason, 0)
    assert pair.robot.get_statistics().datagrams.refused[expected_reason] == 1


def test_full_windows_raise_would_block_and_writable_follows(pair):
    def send_burst():
        try:
            for _ in range(1000):
                pair.robot.send_batch([bytes(1200)] * 10)
        except mpdgram.RefusedError as refusal:
            return isinstance(refusal, mpdgram.WouldBlockError)

    pair.drive_until(send_burst)
    assert pair.wait_for_event(pair.robot, mpdgram.Writable).peer == 0


@pytest.mark.parametrize(
    "options",
    [{"channel": 256}, {"priority": -1}, {"priority": 3}, {"priority": 256},
     {"lifetime": math.inf}, {"capture_time": math.nan}],
)
def test_send_option_is_never_truncated(pair, options):
    with pytest.raises(ValueError, match="out of range|priority has the unknown value"):
        pair.robot.send(b"frame", **options)


@pytest.mark.parametrize("payload", ["text", 5, None])
def test_payload_must_be_bytes_like(pair, payload):
    with pytest.raises(TypeError):
        pair.robot.send(payload)


def test_concurrent_sends_get_distinct_identifiers(pair):
    def send_datagram(_):
        try:
            return pair.robot.send(b"frame")
        except mpdgram.RefusedError as refusal:
            return refusal.first_send_id

    with concurrent.futures.ThreadPoolExecutor(4) as executor:
        assert sorted(executor.map(send_datagram, range(2000))) == list(range(2000))


def test_robot_settings_reach_gateway(pair):
    def get_settings():
        connection = get_connection(pair.gateway)
        priorities = sorted(path.priority for path in connection.paths)
        return connection.profile, connection.weight, priorities

    pair.robot.set_profile(mpdgram.Profile.ECONOMY)
    pair.robot.set_weight(5)
    pair.robot.set_path_priority("lte-b", 1)
    assert pair.drive_until(lambda: get_settings() == (mpdgram.Profile.ECONOMY, 5, [1, 3]))


def test_reported_queues_block_sends(pair):
    def is_blocked(queued_bytes):
        for path_name in ("lte-a", "lte-b"):
            pair.robot.report_path_queue(path_name, queued_bytes)
        try:
            pair.robot.send(b"frame")
        except mpdgram.RefusedError as error:
            return error.reason == mpdgram.RefusalReason.WOULD_BLOCK
        return False

    assert pair.drive_until(lambda: is_blocked(10**9))
    assert pair.drive_until(lambda: not is_blocked(0))


def test_gateway_settings_reach_robot(pair):
    pair.gateway.set_profile(0, mpdgram.Profile.LOW_LATENCY)
    pair.gateway.set_weight(0, 9)
    pair.drive_until(lambda: get_connection(pair.robot).weight == 9)
    assert get_connection(pair.robot).profile == mpdgram.Profile.LOW_LATENCY


def test_revocation_resets_connection(pair):
    pair.gateway.set_robots([])
    assert pair.wait_for_event(pair.gateway, mpdgram.Reset).reason == mpdgram.ResetReason.REVOKED


def test_unknown_peer_raises_lookup_error(pair):
    with pytest.raises(LookupError, match="robot-2"):
        pair.gateway.find_robot("robot-2")
    with pytest.raises(LookupError, match="identifier 1"):
        pair.robot.get_peer(1)


def test_with_block_closes_connection(pair):
    with pair.robot:
        pass
    reset = pair.wait_for_event(pair.gateway, mpdgram.Reset)
    assert reset.reason == mpdgram.ResetReason.CLOSED_BY_PEER
    with pytest.raises(mpdgram.ClosedError):
        pair.robot.get_time()


def test_optional_settings_take_effect(unopened_pair, tmp_path):
    pair = unopened_pair
    pair.open_gateway(
        private_key=mpdgram.PrivateKey.generate(), previous_private_keys=[pair.gateway_key]
    )
    pair.open_robot(
        paths=[mpdgram.PathConfig(name, bind="127.0.0.2", priority=7) for name in ("a", "b")],
        policy=mpdgram.TransportPolicy(profile=mpdgram.Profile.ECONOMY, weight=4),
        capture_file=tmp_path / "robot.pcap",
    )
    pair.wait_until_connected()
    connection = get_connection(pair.robot)
    assert (connection.profile, connection.weight) == (mpdgram.Profile.ECONOMY, 4)
    assert [path.priority for path in connection.paths] == [7, 7]
    assert get_connection(pair.gateway).paths[0].remote_address.startswith("127.0.0.2:")
    assert (tmp_path / "robot.pcap").exists()


@pytest.mark.parametrize(
    "settings, expected_message",
    [
        ({"paths": []}, "path"),
        ({"paths": [mpdgram.PathConfig("lte\0a")]}, "null character"),
        ({"policy": mpdgram.TransportPolicy(weight=257)}, "weight"),
        ({"policy": mpdgram.TransportPolicy(weight=2**32 + 1)}, "weight"),
        ({"policy": mpdgram.TransportPolicy(profile=256)}, "profile"),
    ],
)
def test_invalid_setting_is_named(unopened_pair, settings, expected_message):
    unopened_pair.open_gateway()
    with pytest.raises(mpdgram.Error, match=expected_message):
        unopened_pair.open_robot(**settings)


def test_robot_connects_to_exactly_one_worker(unopened_pair):
    workers = mpdgram.open_gateway_workers(unopened_pair.make_gateway_config(), 3)
    unopened_pair.endpoints += workers
    unopened_pair.open_robot()
    unopened_pair.send_until_accepted(unopened_pair.robot.send, b"frame")
    unopened_pair.drive_until(lambda: any(unopened_pair.datagrams.values()))
    assert sorted(len(worker.get_statistics().connections) for worker in workers) == [0, 0, 1]


def test_robot_learns_signed_gateway_list(unopened_pair, mpdgram_binary, tmp_path):
    pair, key_path, list_path = unopened_pair, tmp_path / "authority.key", tmp_path / "gateways"
    output = subprocess.check_output([mpdgram_binary, "keygen", "--authority", key_path], text=True)
    settings = dict(authorities=[mpdgram.PublicKey.parse(output.strip())], fleet_name="east")
    pair.open_gateway(**settings)
    pair.open_robot(**settings)
    listed_key = mpdgram.PrivateKey.generate().derive_public_key()
    address = pair.gateway.get_listen_address()
    list_path.write_text(f"version {2**40}\nfleet east\n{listed_key}@{address} zone=a\n")
    with pytest.raises(mpdgram.Error, match="not signed.*mpdgram sign"):
        pair.gateway.set_gateway_list(list_path.read_text())

    subprocess.run([mpdgram_binary, "sign", "--key", key_path, list_path], check=True)
    pair.gateway.set_gateway_list(list_path.read_text())

    pair.drive_until(lambda: [connection.gateway_list_version for connection
                              in pair.gateway.get_statistics().connections] == [2**40])
    assert pair.robot.get_statistics().gateway_list_version == 2**40
    assert pair.robot.get_peer(1) == mpdgram.Peer(address, listed_key)
