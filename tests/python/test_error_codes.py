import errno
from unittest import mock

import pytest

import mpdgram
from mpdgram import ErrorCode, PrivateKey


def get_error_code(function, *arguments, **settings):
    with pytest.raises(mpdgram.Error) as failure:
        function(*arguments, **settings)
    return failure.value.code


@pytest.mark.parametrize(
    "settings, expected_code",
    [
        ({"max_connections": 0}, ErrorCode.INVALID_ARGUMENT),
        ({"private_key": PrivateKey(bytes(32))}, ErrorCode.INVALID_KEY),
        ({"listen": "192.0.2.1:0"}, ErrorCode.ADDRESS_UNAVAILABLE),
    ],
)
def test_invalid_gateway_setting(unopened_pair, settings, expected_code):
    assert get_error_code(unopened_pair.open_gateway, **settings) == expected_code


def test_lack_of_the_last_descriptor_leaves_no_open_endpoint(unopened_pair):
    with mock.patch("os.eventfd", side_effect=OSError(errno.EMFILE, "Too many open files")):
        assert get_error_code(unopened_pair.open_gateway) == ErrorCode.RESOURCE_EXHAUSTED
    unopened_pair.open_gateway()


def test_resource_of_another_endpoint(pair, tmp_path):
    address = pair.gateway.get_listen_address()
    assert get_error_code(pair.open_gateway) == ErrorCode.STATE_DIRECTORY_IN_USE
    assert get_error_code(pair.open_robot) == ErrorCode.STATE_DIRECTORY_IN_USE
    code = get_error_code(pair.open_gateway, listen=address, state_directory=tmp_path / "other")
    assert code == ErrorCode.ADDRESS_IN_USE
    paths = [mpdgram.PathConfig("lte", bind=address)]
    code = get_error_code(pair.open_robot, paths=paths, state_directory=tmp_path / "other")
    assert code == ErrorCode.ADDRESS_IN_USE


def test_key_failures(tmp_path):
    path = tmp_path / "key"
    assert get_error_code(PrivateKey.load, path) == ErrorCode.NOT_FOUND
    for content in ("", "text", "\0"):
        path.write_text(content)
        assert get_error_code(PrivateKey.load, path) == ErrorCode.INVALID_KEY
    assert get_error_code(PrivateKey.generate().save, path) == ErrorCode.ALREADY_EXISTS
    assert get_error_code(mpdgram.PublicKey.parse, "text") == ErrorCode.INVALID_KEY


def test_unknown_name(pair):
    assert get_error_code(pair.gateway.find_robot, "robot-2") == ErrorCode.NOT_FOUND
    assert get_error_code(pair.robot.set_path_priority, "wifi", 1) == ErrorCode.NOT_FOUND
    assert get_error_code(pair.robot.report_path_queue, "wifi", 0) == ErrorCode.NOT_FOUND


def test_setting_without_connection(unopened_pair):
    unopened_pair.open_gateway()
    assert get_error_code(unopened_pair.gateway.set_weight, 0, 2) == ErrorCode.NOT_CONNECTED
