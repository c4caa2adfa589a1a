import pytest

import mpdgram


def test_saved_key_loads_and_is_never_overwritten(tmp_path):
    key = mpdgram.PrivateKey.generate()
    key.save(tmp_path / "robot.key")
    with pytest.raises(mpdgram.Error, match="robot.key.*exists"):
        mpdgram.PrivateKey.generate().save(tmp_path / "robot.key")
    assert mpdgram.PrivateKey.load(tmp_path / "robot.key") == key


def test_public_key_parses_from_a_line_of_text():
    key = mpdgram.PrivateKey.generate().derive_public_key()
    assert mpdgram.PublicKey.parse(f"{key}\r\n") == key


def test_repr_omits_private_key():
    assert repr(mpdgram.PrivateKey.generate()) == "PrivateKey()"


def test_key_of_wrong_size_is_rejected():
    with pytest.raises(ValueError, match="32 bytes"):
        mpdgram.PrivateKey(b"short")


@pytest.mark.parametrize("text", ["127.0.0.1:7000", "not-a-key@127.0.0.1:7000"])
def test_malformed_gateway_address_is_rejected(text):
    with pytest.raises(mpdgram.Error):
        mpdgram.GatewayAddress.parse(text)
