"""The X25519 keys that identify robots and gateways."""

from ctypes import create_string_buffer
from dataclasses import dataclass, field

from ._library import FilePath, blocking_library, check_status, encode_text, library
from ._structs import KEY_SIZE, KEY_TEXT_SIZE
from .errors import InvalidArgumentError


@dataclass(frozen=True)
class _Key:
    data: bytes = field(repr=False)

    def __post_init__(self) -> None:
        if not isinstance(self.data, bytes) or len(self.data) != KEY_SIZE:
            raise InvalidArgumentError(f"the data of a key must be {KEY_SIZE} bytes")


class PublicKey(_Key):
    """A public key. Its `str` is the base64 text that `mpdgram keygen` prints."""

    @classmethod
    def parse(cls, text: str) -> "PublicKey":
        key = create_string_buffer(KEY_SIZE)
        check_status(library.mpdgram_parse_public_key(encode_text(text.strip()), key))
        return cls(key.raw)

    def __str__(self) -> str:
        text = create_string_buffer(KEY_TEXT_SIZE)
        check_status(library.mpdgram_format_public_key(self.data, text))
        return bytes.decode(text.value)

    def __repr__(self) -> str:
        return f"PublicKey.parse({str(self)!r})"


class PrivateKey(_Key):
    """A private key. No two endpoints may share one. Its `repr` omits the key."""

    @classmethod
    def generate(cls) -> "PrivateKey":
        key = create_string_buffer(KEY_SIZE)
        check_status(library.mpdgram_generate_private_key(key))
        return cls(key.raw)

    @classmethod
    def load(cls, path: FilePath) -> "PrivateKey":
        key = create_string_buffer(KEY_SIZE)
        check_status(blocking_library.mpdgram_load_private_key(encode_text(path), key))
        return cls(key.raw)

    def save(self, path: FilePath) -> None:
        """Create `path` with mode 0600. Raises Error if the file exists."""
        check_status(blocking_library.mpdgram_save_private_key(encode_text(path), self.data))

    def derive_public_key(self) -> PublicKey:
        key = create_string_buffer(KEY_SIZE)
        check_status(library.mpdgram_derive_public_key(self.data, key))
        return PublicKey(key.raw)


@dataclass(frozen=True)
class Peer:
    """The authenticated identity of the other end of a connection."""

    name: str
    public_key: PublicKey
